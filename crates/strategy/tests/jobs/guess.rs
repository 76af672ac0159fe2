//! A guess that leads a nonlinear job astray.

use freewheel_certificate::Tolerance;
use freewheel_iteration::Method;
use freewheel_strategy::{Findings, Next};

use crate::job::{AGAIN, Job};

fn job(method: Option<Method>, guess: Option<u32>) -> Job {
    Job::resumed("wetland:side=100", Tolerance::relative(1e-10), method, Findings { guess, ..Findings::default() })
}

#[test]
fn a_method_that_gets_nowhere_from_a_guess_is_tried_without_it_and_has_it_back_before_it_steps_down() {
    let mut job = job(None, Some(77));
    for guess in [None, Some(77)] {
        assert_eq!(job.runs([30.0; 500]), Next::Begin { set_up_anew: true });
        assert_eq!((job.method(), job.strategy.guess()), (Method::NonlinearTiers, guess));
    }
    assert_eq!((job.runs([30.0; 500]), job.method()), (AGAIN, Method::GridTiers));
    (0..21).for_each(|_| _ = job.steps_to(30.0));
    assert_eq!(job.method(), Method::GaussSeidel);
}

#[test]
fn newtons_steps_that_cycle_or_overshoot_from_a_guess_are_taken_again_without_it_unless_they_came_near() {
    for (norms, is_set_aside) in [(&[30.0; 21][..], true), (&[1e6], true), (&[1e-3; 21], false), (&[1e-3, 1e6], false)]
    {
        let mut job = job(Some(Method::Tiers), Some(77));
        norms.iter().for_each(|&norm| _ = job.steps_to(norm));
        assert_eq!(job.strategy.guess().is_none(), is_set_aside);
    }
}

#[test]
fn a_time_step_keeps_to_its_past() {
    let mut job = job(None, Some(77));
    job.strategy = job.strategy.of_a_time_step(true);
    assert_eq!((job.runs([30.0; 500]), job.method(), job.strategy.guess()), (AGAIN, Method::GridTiers, Some(77)));
}

#[test]
fn nonlinear_tiers_that_the_user_has_named_do_not_wander_from_a_guess_for_long() {
    let mut job = job(Some(Method::NonlinearTiers), Some(77));
    assert_eq!(job.runs([4.0, 1.0, 90.0].repeat(10)), Next::Begin { set_up_anew: true });
    assert_eq!(job.strategy.guess(), None);
}
