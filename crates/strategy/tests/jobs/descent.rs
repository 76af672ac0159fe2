//! A vector that may be the lower of several solutions.

use freewheel_certificate::Tolerance;
use freewheel_iteration::Method;
use freewheel_model::kind::HigherRoot;
use freewheel_strategy::{Findings, Next, Purpose, Sighting};

use crate::job::{AGAIN, Job, residual};

/// It meets the tolerance, but some row has a higher root.
fn dry() -> Sighting {
    Sighting {
        is_of_solution: true,
        purpose: Purpose::Finish,
        residual: residual(1e-12),
        clearance: None,
        enclosure: None,
        higher_root: HigherRoot::Likely,
        is_stored_anyway: false,
    }
}

fn job(method: Option<Method>, guess: Option<u32>) -> Job {
    Job::resumed("wetland:side=100", Tolerance::relative(1e-10), method, Findings { guess, ..Findings::default() })
}

#[test]
fn it_is_an_answer_only_once_the_guess_and_all_that_came_of_it_have_been_set_aside() {
    assert!(!job(Some(Method::Tiers), None).strategy.distrusts(&dry()));
    let mut job = job(Some(Method::Tiers), Some(77));
    let _ = job.steps_to(0.1);
    assert!(job.strategy.distrusts(&dry()));
    assert_eq!((job.sights(dry()), job.strategy.guess()), (AGAIN, None));
    assert!(!job.strategy.distrusts(&dry()));
}

#[test]
fn what_the_nonlinear_tiers_leave_dry_is_sought_by_newtons_steps_and_by_them_again_if_those_do_not_settle() {
    for chosen in [None, Some(Method::NonlinearTiers)] {
        let mut job = job(chosen, None);
        assert_eq!((job.sights(dry()), job.method()), (AGAIN, Method::GridTiers));
        (0..21).for_each(|_| _ = job.steps_to(0.1));
        assert_eq!(job.method(), Method::NonlinearTiers);
        assert!(!job.strategy.distrusts(&dry()));
    }
}

#[test]
fn a_cell_that_could_be_wet_only_with_its_neighbours_casts_doubt_on_a_guess_and_not_on_the_nonlinear_tiers() {
    let doubtful = Sighting { higher_root: HigherRoot::Possible, ..dry() };
    assert!(!job(None, None).strategy.distrusts(&doubtful));
    let mut job = job(None, Some(77));
    assert_eq!((job.sights(doubtful), job.strategy.guess(), job.method()), (AGAIN, None, Method::NonlinearTiers));
    assert!(!job.strategy.distrusts(&doubtful));
    assert_eq!((job.sights(dry()), job.method()), (AGAIN, Method::GridTiers));
}

#[test]
fn it_casts_doubt_too_on_what_a_step_down_inherits_from_them() {
    let doubtful = Sighting { higher_root: HigherRoot::Possible, ..dry() };
    let mut job = job(None, None);
    let _ = job.runs([1e-3]);
    assert_eq!((job.strategy.handle_unsuited(), job.method()), (AGAIN, Method::GridTiers));
    let _ = job.steps_to(1e-5);
    assert!(!job.strategy.distrusts(&Sighting { higher_root: HigherRoot::Absent, ..dry() }));
    assert_eq!((job.sights(doubtful), job.strategy.guess(), job.method()), (AGAIN, None, Method::GridTiers));
    assert!(!job.strategy.distrusts(&doubtful));
    (0..21).for_each(|_| _ = job.steps_to(0.1));
    assert_eq!(job.method(), Method::NonlinearTiers);
}

#[test]
fn but_a_step_down_that_inherits_nothing_has_come_from_above() {
    let mut job = job(None, None);
    assert_eq!((job.strategy.handle_unsuited(), job.strategy.guess()), (AGAIN, None));
    let _ = job.steps_to(1e-5);
    assert!(!job.strategy.distrusts(&Sighting { higher_root: HigherRoot::Possible, ..dry() }));
}

#[test]
fn a_job_that_had_come_down_to_its_last_resort_starts_again_with_newtons_steps() {
    // Steps that never come near are taken without the guess too, and then with it again.
    for (norm, attempts) in [(1e-3, 1), (0.1, 3)] {
        let mut job = job(None, Some(77));
        assert_eq!((job.strategy.handle_unsuited(), job.method()), (AGAIN, Method::GridTiers));
        (0..21 * attempts).for_each(|_| _ = job.steps_to(norm));
        assert_eq!(job.method(), Method::GaussSeidel);
        assert_eq!((job.sights(dry()), job.method()), (AGAIN, Method::GridTiers));
    }
}

#[test]
fn cells_that_a_fault_may_have_dried_are_not_held_against_the_nonlinear_tiers() {
    let mut job = job(None, None);
    job.strategy.handle_takeover();
    assert_eq!((job.sights(dry()), job.strategy.guess(), job.method()), (AGAIN, None, Method::NonlinearTiers));
    assert!(job.strategy.distrusts(&dry()));
    assert_eq!((job.sights(dry()), job.method()), (AGAIN, Method::GridTiers));
}

#[test]
fn a_night_on_which_wells_really_fail_ends_though_no_solve_is_calm() {
    let mut job = job(None, None);
    for method in [Method::NonlinearTiers, Method::GridTiers] {
        job.strategy.handle_takeover();
        assert_eq!((job.sights(dry()), job.method()), (AGAIN, method));
    }
    job.strategy.handle_takeover();
    assert!(!job.strategy.distrusts(&dry()));
}

#[test]
fn a_method_that_gets_nowhere_from_a_guess_is_tried_without_it_and_has_it_back_before_it_steps_down() {
    let mut job = job(None, Some(77));
    for guess in [None, Some(77)] {
        assert_eq!(job.runs([30.0; 500]), Next::Begin { set_up_anew: true });
        assert_eq!((job.method(), job.strategy.guess()), (Method::NonlinearTiers, guess));
        let doubtful = Sighting { higher_root: HigherRoot::Possible, ..dry() };
        assert_eq!(job.strategy.distrusts(&doubtful), guess.is_some());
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
