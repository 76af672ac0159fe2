//! Stepping down, going back, refining, polishing and giving up, on a linear system.

use std::iter::repeat_n;

use freewheel_certificate::{Norm, Residual, Tolerance};
use freewheel_iteration::Method;
use freewheel_strategy::{Findings, Next, Purpose};

use crate::job::{AGAIN, Job, ROUNDING, gives_up, residual};

const BASIN: &str = "basin:side=100";
const RUNAWAY: [f64; 4] = [1e-2, 1e3, 1e6, 1e9];

fn job() -> Job {
    Job::new(BASIN, Tolerance::relative(1e-10))
}

#[test]
fn a_method_that_keeps_gaining_is_left_alone() {
    assert_eq!(job().runs((0..60).map(|snapshot| 0.7_f64.powi(snapshot))), Next::CarryOn);
}

#[test]
fn a_method_that_diverges_gives_way_to_the_next_which_starts_from_its_best_vector() {
    let mut job = job();
    assert_eq!(job.runs([1e-1, 1e-3, 1e-2, 1e3, 1e6]), AGAIN);
    assert_eq!((job.method(), job.strategy.guess()), (Method::Tiers, Some(2)));
    assert!(job.has_said("the grid-tiers method diverged, so the job stepped down to tiers"));
}

#[test]
fn tiers_that_run_away_or_swing_about_are_tried_with_ever_shorter_steps() {
    for residuals in [RUNAWAY.to_vec(), vec![30.0; 500]] {
        let mut job = job();
        assert_eq!((job.runs(RUNAWAY), job.method()), (AGAIN, Method::Tiers));
        for halvings in 1..=3 {
            assert_eq!((job.runs(residuals.clone()), job.method()), (AGAIN, Method::Tiers));
            assert_eq!(job.strategy.stage().halvings, halvings);
        }
        assert_eq!((job.runs(RUNAWAY), job.method()), (AGAIN, Method::Plain));
    }
}

#[test]
fn a_swing_that_a_fault_has_touched_does_not_shorten_the_steps() {
    let mut job = job();
    assert_eq!((job.runs(RUNAWAY), job.method()), (AGAIN, Method::Tiers));
    job.strategy.handle_takeover();
    for halvings in [0, 1] {
        assert_eq!((job.runs([30.0; 500]), job.strategy.stage().halvings), (AGAIN, halvings));
    }
}

#[test]
fn a_method_that_would_not_fit_in_memory_is_passed_over() {
    let mut job = job();
    job.strategy = job.strategy.without(|method| method <= Method::Tiers);
    assert_eq!((job.method(), job.runs(RUNAWAY), job.method()), (Method::GridTiers, AGAIN, Method::Plain));
}

#[test]
fn growth_after_an_upset_is_not_held_against_the_method() {
    let mut job = job();
    assert_eq!(job.runs([1e-3]), Next::CarryOn);
    job.strategy.handle_upset();
    assert_eq!((job.runs([1e3]), job.method()), (AGAIN, Method::GridTiers));
    assert!(job.has_said("went back to the best stored vector"));
}

#[test]
fn the_ladder_ends_and_the_message_tells_of_the_best_residual_and_not_the_last() {
    let (mut job, mut methods) = (job(), Vec::new());
    let end = loop {
        methods.push(job.method());
        match job.runs(RUNAWAY) {
            AGAIN if methods.len() < 10 => {}
            end => break end,
        }
    };
    assert!(methods.is_sorted() && methods.ends_with(&[Method::Krylov, Method::GaussSeidel, Method::GaussSeidel]));
    assert!(gives_up(end, "The best relative residual was 1.0e-2, largest in row 7"));
}

#[test]
fn a_method_that_the_user_chose_is_never_replaced() {
    let mut job = Job::resumed(BASIN, Tolerance::relative(1e-10), Some(Method::Tiers), Findings::default());
    assert!(gives_up(job.runs(repeat_n(0.5, 500)), "the tiers method stalled, and none is left to try"));
}

#[test]
fn a_method_that_stalls_after_many_digits_starts_again_for_as_long_as_that_helps() {
    let mut job = job();
    for floor in [1e-6, 1e-8] {
        assert_eq!((job.runs(repeat_n(floor, 50)), job.method()), (AGAIN, Method::GridTiers));
    }
    assert_eq!((job.runs(repeat_n(0.5e-8, 50)), job.method()), (AGAIN, Method::Tiers));
}

#[test]
fn a_refinement_that_lost_part_of_its_guess_is_tried_again() {
    let mut job = job();
    assert_eq!(job.runs(repeat_n(1e-6, 50)), AGAIN);
    job.strategy.handle_spoilt_guess();
    assert_eq!((job.runs(repeat_n(1e-6, 50)), job.method()), (AGAIN, Method::GridTiers));
}

#[test]
fn rough_rows_are_polished_and_the_method_returns_if_that_is_not_enough() {
    let mut job = Job::new(BASIN, Tolerance { norm: Norm::Max, ..Tolerance::relative(2.0 * ROUNDING) });
    assert_eq!(job.runs(repeat_n(5.0 * ROUNDING, 5)), AGAIN);
    assert!(job.has_said("reached its floor"));
    assert_eq!(job.runs(repeat_n(5.0 * ROUNDING, 5)), AGAIN);
    assert_eq!((job.method(), job.strategy.stage().polishes), (Method::GaussSeidel, Some(Method::GridTiers)));
    assert_eq!((job.runs([1e-3]), job.method(), job.strategy.stage().polishes), (AGAIN, Method::GridTiers, None));
}

#[test]
fn a_tolerance_below_rounding_ends_the_job_at_once_with_one_that_can_be_met() {
    let mut job = Job::new(BASIN, Tolerance::relative(1e-16));
    assert!(gives_up(job.runs([1e-3, ROUNDING]), "a relative tolerance of 2e-14 or more"));
    assert_eq!(job.strategy.guess(), Some(2));
}

#[test]
fn a_vector_that_has_run_away_and_rounds_to_no_residual_is_not_the_best() {
    let mut job = job();
    assert_eq!(job.runs([1e-2]), Next::CarryOn);
    assert_eq!(job.shows(Residual { rounding_bound: 1e5, ..residual(0.0) }, Purpose::Checkpoint), AGAIN);
    assert_eq!((job.strategy.guess(), job.strategy.findings().best), (Some(1), Some(residual(1e-2))));
}

#[test]
fn a_right_hand_side_of_zero_drops_the_guess() {
    let findings = Findings { guess: Some(99), ..Findings::default() };
    let mut job = Job::resumed(BASIN, Tolerance::relative(1e-8), None, findings);
    assert_eq!(job.shows(Residual { rhs_norm: 0.0, largest_rhs: 0.0, ..residual(1e-3) }, Purpose::Status), AGAIN);
    assert_eq!(job.strategy.guess(), None);
}
