//! What the live residual alone can show of a multilevel method.

use freewheel_certificate::Tolerance;
use freewheel_iteration::Method;
use freewheel_strategy::{Live, Next, Purpose};

use crate::job::{Job, residual};

/// Follows a run whose residual is a function of the lap, each of two sweeps, with a snapshot only when the strategy asks for one.
/// Returns the lap at which it was ended, unless it reached the tolerance or 200 laps.
fn follow(job: &mut Job, norm: impl Fn(i32) -> f64, is_upset: impl Fn(i32) -> bool) -> Option<i32> {
    (1..200).take_while(|&lap| norm(lap) > 1e-8).find(|&lap| {
        job.strategy.observe(Live {
            rounds: 2 * lap as u64,
            laps: lap as u64,
            sweeps: 2.0 * f64::from(lap),
            residual: norm(lap),
            rhs: 1.0,
            scale: 1.0,
            ..Live::default()
        });
        if is_upset(lap) {
            job.strategy.handle_upset();
        }
        job.strategy.wants_checkpoint() && job.shows(residual(norm(lap)), Purpose::Checkpoint) != Next::CarryOn
    })
}

fn job() -> Job {
    Job::new("basin:side=100", Tolerance::relative(1e-8))
}

/// Three digits at once, and then next to nothing.
fn crawl(lap: i32) -> f64 {
    0.1_f64.powi(lap).max(1e-3 * 0.99_f64.powi(lap))
}

#[test]
fn a_grid_method_that_crawls_is_replaced_within_a_dozen_laps_and_its_work_is_kept() {
    let mut job = job();
    assert_eq!((follow(&mut job, crawl, |_| false), job.method()), (Some(11), Method::Tiers));
    assert_eq!((job.snapshots, job.strategy.guess()), (2, Some(2)));
    assert!(job.has_said("converged too slowly"));
}

#[test]
fn a_method_that_gains_steadily_or_is_nearly_done_costs_no_snapshot() {
    for norm in [|lap| 0.75_f64.powi(lap), |lap| 0.1_f64.powi(3 * lap).max(1e-7 * 0.95_f64.powi(lap))] {
        let mut job = job();
        assert_eq!((follow(&mut job, norm, |_| false), job.snapshots), (None, 0));
    }
}

#[test]
fn a_crawl_among_faults_is_not_held_against_the_method() {
    assert_eq!(follow(&mut job(), crawl, |lap| lap % 7 == 0), None);
}

/// On a slow link the live residual is of stale values, and may crawl while the true one falls.
#[test]
fn a_snapshot_that_shows_a_great_gain_condemns_no_method() {
    let mut job = job();
    for lap in 1..=11 {
        let (laps, rounds) = (lap as u64, 2 * lap as u64);
        job.strategy.observe(Live { laps, rounds, residual: crawl(lap), rhs: 1.0, scale: 1.0, ..Live::default() });
        if job.strategy.wants_checkpoint() {
            let norm = if job.snapshots == 0 { crawl(lap) } else { 1e-4 * crawl(lap) };
            let _ = job.shows(residual(norm), Purpose::Checkpoint);
        }
    }
    assert_eq!(job.method(), Method::GridTiers, "it stepped down on a snapshot that had gained four digits");
}

#[test]
fn the_algebraic_method_may_crawl_and_has_its_work_stored_only_as_it_gains() {
    let mut job = Job::new("mesh:side=40", Tolerance::relative(1e-8));
    assert_eq!((job.method(), follow(&mut job, crawl, |_| false), job.snapshots), (Method::Tiers, None, 1));
}

#[test]
fn a_nonlinear_run_that_stands_still_starts_again_from_its_vector_but_not_while_switches_turn_nor_for_ever() {
    let mut job = Job::new("wetland:side=100", Tolerance::relative(1e-8));
    assert_eq!(follow(&mut job, |_| 0.5, |_| false), None);
    for level in [2e-4, 1e-4] {
        assert!(follow(&mut job, |_| level, |_| false).is_some_and(|lap| lap < 15));
        assert!(
            job.has_said("stood still") && job.method() == Method::NonlinearTiers && job.strategy.guess().is_some()
        );
    }
    assert_eq!(follow(&mut job, |_| 1e-4, |_| false), None);
}

/// As on the province's coast, where the residual may swell fortyfold over forty laps before it falls again.
#[test]
fn a_nonlinear_run_that_dwells_for_a_while_is_left_alone_but_not_one_that_crawls_for_good() {
    let wetland = || Job::new("wetland:side=100", Tolerance::relative(1e-8));
    let dwell = |lap: i32| 1e-5 * 1.1_f64.powi(lap.min(40)) * 0.85_f64.powi((lap - 40).max(0));
    assert_eq!(follow(&mut wetland(), dwell, |_| false), None);
    assert!(follow(&mut wetland(), crawl, |_| false).is_some_and(|lap| lap < 110));
}

#[test]
fn a_nonlinear_run_that_goes_round_a_cycle_steps_down_but_not_one_that_wanders() {
    let method_after = |norm: fn(i32) -> f64| {
        let mut job = Job::new("wetland:side=100", Tolerance::relative(1e-8));
        let _ = job.runs((0..15).map(norm));
        job.method()
    };
    assert_eq!(method_after(|turn| [8.0, 37.0][turn as usize % 2]), Method::GridTiers);
    assert_eq!(method_after(|turn| [8.0, 37.0][turn as usize % 2] * 0.999_f64.powi(turn)), Method::NonlinearTiers);
    assert_eq!(method_after(|turn| [0.2, 0.4][turn as usize % 2]), Method::NonlinearTiers);
}
