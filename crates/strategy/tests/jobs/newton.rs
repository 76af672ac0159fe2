//! Newton's method, one run a step.

use freewheel_certificate::{Side, Tolerance};
use freewheel_iteration::Method;
use freewheel_strategy::{Aim, Findings, Live, Next, Purpose, Sighting};

use crate::{
    bounds::fence,
    job::{AGAIN, Job, ROUNDING, gives_up, residual},
};

const NEXT_STEP: Next = Next::Begin { set_up_anew: true };

fn job() -> Job {
    let mut job = Job::new("wetland:side=100", Tolerance::relative(1e-10));
    while !job.strategy.is_linearised() {
        assert_eq!(job.strategy.handle_unsuited(), AGAIN);
    }
    job
}

#[test]
fn a_step_ends_once_news_has_gone_round_and_its_live_residual_has_fallen_a_hundredfold() {
    let mut job = job();
    let ends = [(1, 0.5), (2, 1e-3), (3, 1e-2), (4, 4e-3)].map(|(rounds, residual)| {
        job.strategy.observe(Live { rounds, residual, rhs: 1.0, ..Live::default() });
        job.strategy.has_stepped()
    });
    assert_eq!(ends, [false, false, false, true]);
}

#[test]
fn each_step_starts_from_the_end_of_the_last_even_if_that_is_worse_and_never_from_its_middle() {
    let mut job = job();
    assert_eq!((job.steps_to(0.1), job.steps_to(3.0)), (NEXT_STEP, NEXT_STEP));
    assert_eq!((job.runs([1e-3]), job.strategy.guess()), (Next::CarryOn, Some(2)));
}

#[test]
fn steps_that_get_nowhere_give_way_to_the_last_method_or_end_the_job() {
    let mut job = job();
    assert!((0..21).all(|_| job.strategy.is_linearised() && job.steps_to(0.1) == NEXT_STEP));
    assert_eq!(job.method(), Method::GaussSeidel);

    let mut job =
        Job::resumed("wetland:side=100", Tolerance::relative(1e-10), Some(Method::Tiers), Findings::default());
    assert!((0..20).all(|_| job.steps_to(0.1) == NEXT_STEP));
    assert_eq!(job.steps_to(0.1), Next::Begin { set_up_anew: false });
    assert!(job.has_said("did not settle"));
    assert_eq!((job.method(), job.strategy.stage().polishes), (Method::GaussSeidel, Some(Method::Tiers)));
    // It has one more run, from the job's own start. Each ends as soon as a standstill can be told.
    let mut stand_still = || {
        assert_eq!(job.runs([0.1; 13]), Next::CarryOn);
        job.runs([0.1])
    };
    assert_eq!(stand_still(), Next::Begin { set_up_anew: false });
    assert!(gives_up(stand_still(), "may have no solution, and are furthest from one at "));

    // Only an aquifer is polished.
    let mut job =
        Job::resumed("fishery:side=100", Tolerance::relative(1e-10), Some(Method::Tiers), Findings::default());
    assert!((0..20).all(|_| job.steps_to(0.1) == NEXT_STEP));
    assert!(gives_up(job.steps_to(0.1), "did not settle"));
}

#[test]
fn steps_that_only_crawl_give_way_too() {
    let mut job = job();
    let steps =
        (0..100).take_while(|&step| job.strategy.is_linearised() && job.steps_to(0.99f64.powi(step)) == NEXT_STEP);
    assert_eq!((steps.count(), job.method()), (21, Method::GaussSeidel));
}

#[test]
fn a_step_that_blows_up_is_taken_again_after_a_takeover_and_otherwise_by_another_method() {
    let mut job = job();
    let first = job.method();
    assert_eq!(job.steps_to(0.1), NEXT_STEP);
    job.strategy.handle_takeover();
    assert_eq!((job.steps_to(1e20), job.method()), (AGAIN, first));
    assert_eq!((job.steps_to(1e20), job.strategy.guess()), (AGAIN, Some(1)));
    assert_ne!(job.method(), first);
}

#[test]
fn the_last_method_starts_afresh_once_if_it_cannot_finish_what_the_steps_began() {
    let mut job = job();
    (0..21).for_each(|_| _ = job.steps_to(0.1));
    assert!(job.method() == Method::GaussSeidel && job.strategy.guess().is_some());
    assert_eq!((job.strategy.handle_unsuited(), job.strategy.guess()), (AGAIN, None));
    assert!(gives_up(job.strategy.handle_unsuited(), "none is left"));
}

#[test]
fn the_last_method_is_soon_given_up_if_only_luck_could_meet_the_tolerance() {
    let rounds_at = |norm: f64| {
        let mut job = Job::new("wetland:side=100", Tolerance::relative(1.01 * ROUNDING));
        let mut rounds = 0;
        for snapshot in 0.. {
            rounds += 10 * u32::from(job.method() == Method::GaussSeidel);
            // It wanders, and so never stands still.
            if let Next::GiveUp(_) = job.steps_to(norm * f64::from(1 + snapshot % 2)) {
                break;
            }
        }
        rounds
    };
    assert!(rounds_at(0.05 * ROUNDING) < 300);
    assert!(rounds_at(1e-3) > 1000);
}

#[test]
fn the_last_method_is_diverging_if_it_undoes_its_gains() {
    let (tolerance, chosen) = (Tolerance::relative(1e-10), Some(Method::GaussSeidel));
    let mut job = Job::resumed("wetland:side=100", tolerance, chosen, Findings::default());
    assert_eq!(job.runs([1e-2, 1e-5, 1e-8]), Next::CarryOn);
    assert_eq!(job.runs([3.0, 30.0, 300.0]), AGAIN);
}

#[test]
fn the_last_method_keeps_its_patience_once_it_has_nearly_met_the_tolerance() {
    let mut job = Job::new("wetland:side=100", Tolerance::relative(1.045 * ROUNDING));
    let mut rounds = 0;
    for snapshot in 0.. {
        rounds += 10 * u32::from(job.method() == Method::GaussSeidel);
        // Only the sweeps come so near, and not at once.
        let floor = if rounds > 10 { 0.05 } else { 0.09 };
        if let Next::GiveUp(_) = job.steps_to(floor * ROUNDING * (1.0 + 0.1 * f64::from(snapshot % 2))) {
            break;
        }
    }
    assert!(rounds > 1000, "{rounds}");
}

#[test]
fn the_last_method_does_not_start_afresh_from_a_high_floor() {
    let mut stiff = residual(ROUNDING);
    stiff.outer_flows =
        serde_json::from_value(serde_json::json!({"norm": 1e3 * ROUNDING, "largest": 1e3 * ROUNDING})).unwrap();
    let mut job = Job::new("wetland:side=100", Tolerance::relative(1.5e-3));
    let ending = (0..1000).map(|_| job.shows(stiff, Purpose::Finish)).find(|next| matches!(next, Next::GiveUp(_)));
    assert!(gives_up(ending.unwrap(), "gauss-seidel method stalled") && !job.has_said("afresh"));
}

#[test]
fn a_first_fence_that_only_luck_would_find_is_soon_sought_further_out() {
    let tolerance = Tolerance::of(None, None, None, None, Some(0.5));
    let mut job = Job::resumed("wetland:side=100", tolerance, Some(Method::Tiers), Findings::default());
    let shift = |job: &Job| match job.strategy.stage().aim {
        Aim::Fence { fence, .. } => Some(fence.shift),
        _ => None,
    };
    let first = (0..20).find_map(|_| (job.steps_to(ROUNDING), shift(&job)).1).unwrap();
    (0..3).for_each(|_| _ = job.steps_to(5.0 * ROUNDING));
    assert_eq!(shift(&job), Some(2.0 * first));
}

/// Ends a step at the floor, with its worst row so many times its rounding. Returns whether that became the centre.
fn is_centre(job: &mut Job, roughness: f64) -> bool {
    let mut rough = residual(ROUNDING);
    rough.scaled.computed = roughness * rough.scaled.rounding;
    let _ = job.shows(rough, Purpose::Finish);
    !job.strategy.stage().aim.is_solution()
}

fn bounded_job() -> Job {
    let tolerance = Tolerance::of(None, None, None, None, Some(0.5));
    Job::resumed("wetland:side=100", tolerance, Some(Method::Tiers), Findings::default())
}

/// Shows both fences, far further apart than is allowed.
fn fences_fail(job: &mut Job) -> Next {
    let mut next = Next::CarryOn;
    for side in [Side::Above, Side::Below] {
        let clearance = fence(side, 10.0).clearance.map(|mut it| {
            it.reach = 1e3;
            it
        });
        next = job.sights(Sighting { clearance, ..fence(side, 10.0) });
    }
    next
}

#[test]
fn a_step_that_is_far_rougher_than_an_earlier_one_is_not_the_centre() {
    let mut job = bounded_job();
    assert_eq!([3e2, 3e2, 2e5, 1e3].map(|roughness| is_centre(&mut job, roughness)), [false, false, false, true]);
}

#[test]
fn the_second_centre_is_the_first_step_that_is_fine_enough_and_is_not_the_last() {
    let mut job = bounded_job();
    assert!((0..3).any(|_| is_centre(&mut job, 2e5)));
    assert_eq!(fences_fail(&mut job), AGAIN);
    assert_eq!([2e4, 2e4, 2e3].map(|roughness| is_centre(&mut job, roughness)), [false, false, true]);

    assert_eq!(fences_fail(&mut job), AGAIN);
    assert_eq!([2e3, 20.0, 0.5].map(|roughness| is_centre(&mut job, roughness)), [false, false, true]);
    assert!(gives_up(fences_fail(&mut job), "too far apart"));
}
