//! A time step in which cells have dried that might be wet.

use freewheel_certificate::Tolerance;
use freewheel_iteration::Method;
use freewheel_model::kind::{Claim, HigherRoot};
use freewheel_strategy::{Findings, Next, Purpose, Sighting};

use crate::job::{AGAIN, Job, residual};

fn fallen() -> Sighting {
    Sighting {
        is_of_solution: true,
        purpose: Purpose::Finish,
        residual: residual(1e-12),
        clearance: None,
        enclosure: None,
        higher_root: HigherRoot::Fallen { grades: 0b100, claim: Claim::Plain, wells: 1 },
        is_stored_anyway: false,
    }
}

fn job(method: Option<Method>, guess: Option<u32>, is_its_past: bool) -> Job {
    let findings = Findings { guess, ..Findings::default() };
    let job = Job::resumed("wetland:side=100", Tolerance::relative(1e-10), method, findings);
    Job { strategy: job.strategy.of_a_time_step(is_its_past), ..job }
}

#[test]
fn newtons_steps_lift_them_once_and_go_on_from_there() {
    for past in [None, Some(77)] {
        let mut job = job(Some(Method::GridTiers), past, past.is_some());
        assert!(job.strategy.distrusts(&fallen()));
        assert_eq!((job.sights(fallen()), job.strategy.guess()), (AGAIN, Some(1)));
        let too_soon = Sighting { purpose: Purpose::Status, ..fallen() };
        assert!(job.strategy.stage().lifts != 0 && job.strategy.distrusts(&too_soon));
        assert_eq!(job.sights(too_soon), Next::CarryOn);
        assert_eq!((job.steps_to(0.5), job.strategy.guess()), (Next::Begin { set_up_anew: true }, Some(3)));
        assert!(job.strategy.stage().lifts == 0 && !job.strategy.distrusts(&fallen()));
    }
}

#[test]
fn each_further_lift_leaves_out_the_hardest_grade_and_old_news_calls_for_none() {
    let of = |claim| Sighting { higher_root: HigherRoot::Fallen { grades: 0b1000_0101, claim, wells: 3 }, ..fallen() };
    let mut job = job(Some(Method::GridTiers), Some(77), true);
    assert!(!job.strategy.distrusts(&of(Claim::Spent)));
    for grades in [0b1000_0101, 0b1000_0100, 0b1000_0000] {
        assert_eq!((job.sights(of(Claim::Plain)), job.strategy.stage().lifts), (AGAIN, grades));
        let _ = job.steps_to(0.5);
    }
    assert!(!job.strategy.distrusts(&of(Claim::Plain)));
}

#[test]
fn the_nonlinear_tiers_have_tried_them_already_and_set_aside_only_a_guess_that_is_not_the_past() {
    assert!(!job(None, None, false).strategy.distrusts(&fallen()));
    assert!(!job(None, Some(77), true).strategy.distrusts(&fallen()));
    let mut job = job(None, Some(77), false);
    assert_eq!((job.sights(fallen()), job.strategy.guess(), job.method()), (AGAIN, None, Method::NonlinearTiers));
    assert!(!job.strategy.distrusts(&fallen()));
}

#[test]
fn what_their_trial_cannot_see_they_hand_to_newtons_steps_and_take_back_if_those_do_not_settle() {
    let hidden =
        Sighting { higher_root: HigherRoot::Fallen { grades: 0b110, claim: Claim::Hidden, wells: 2 }, ..fallen() };
    let mut job = job(None, Some(77), true);
    assert_eq!((job.sights(hidden), job.strategy.guess(), job.method()), (AGAIN, Some(1), Method::GridTiers));
    (0..21).for_each(|_| _ = job.steps_to(0.1));
    assert_eq!(job.method(), Method::NonlinearTiers);
    assert!(!job.strategy.distrusts(&hidden));
}

fn with_failed(wells: u32) -> Sighting {
    Sighting { higher_root: HigherRoot::Fallen { grades: 0b110, claim: Claim::Plain, wells }, ..fallen() }
}

#[test]
fn a_lift_that_does_not_settle_is_undone() {
    let mut job = job(Some(Method::GridTiers), Some(77), true);
    assert_eq!(job.sights(with_failed(2)), AGAIN);
    for lifts in [0b100, 0] {
        (0..21).for_each(|_| assert!(matches!(job.steps_to(0.1), Next::Begin { .. })));
        assert_eq!((job.strategy.guess(), job.strategy.stage().lifts), (Some(1), lifts));
    }
    assert!(!job.strategy.distrusts(&with_failed(2)));
}

#[test]
fn a_lift_that_loses_a_well_is_undone_even_by_a_successor() {
    let mut first = job(Some(Method::GridTiers), Some(77), true);
    let _ = (first.sights(with_failed(2)), first.steps_to(0.5));
    let findings = *first.strategy.findings();
    let next = Job::resumed("wetland:side=100", Tolerance::relative(1e-10), Some(Method::GridTiers), findings);
    let next = Job { strategy: next.strategy.of_a_time_step(true), snapshots: 2, ..next };
    for (mut job, lifts) in [(first, &[0b100, 0][..]), (next, &[0b110, 0b100, 0])] {
        for &lifts in lifts {
            assert!(job.strategy.distrusts(&with_failed(3)));
            assert_eq!(job.sights(with_failed(3)), AGAIN);
            assert_eq!((job.strategy.guess(), job.strategy.stage().lifts), (Some(1), lifts));
            let _ = job.steps_to(0.5);
        }
        assert!(!job.strategy.distrusts(&with_failed(2)));
    }
}
