//! What the live residual alone can show of a multilevel method.

use freewheel_certificate::Tolerance;
use freewheel_iteration::Method;
use freewheel_strategy::{Live, Next, Purpose};

use crate::job::{Job, residual};

/// Follows a run whose residual is a function of the lap, each of two sweeps, with a snapshot only when the strategy asks for one.
/// Returns the lap at which it was ended, unless it reached the tolerance or 200 laps.
fn follow(job: &mut Job, norm: impl Fn(i32) -> f64, is_upset: impl Fn(i32) -> bool) -> Option<i32> {
    (1..200).take_while(|&lap| norm(lap) > 1e-8).find(|&lap| {
        job.sweeps = 2.0 * f64::from(lap);
        job.strategy.observe(Live {
            rounds: 2 * lap as u64,
            laps: lap as u64,
            sweeps: job.sweeps,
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

fn wetland() -> Job {
    Job::new("wetland:side=100", Tolerance::relative(1e-8))
}

/// They stand still while switches turn and after, go round cycles, and run away.
const FAILURES: [fn(i32) -> f64; 5] = [
    |_| 0.5,
    |_| 2e-4,
    |lap| [8.0, 0.7][lap as usize % 2],
    |lap| [2e-3, 4e-2, 3e-4][lap as usize % 3],
    |lap| 1e-3 * 1.2_f64.powi(lap),
];

#[test]
fn a_nonlinear_run_that_fails_starts_again_within_fifty_sweeps_and_then_steps_down_as_soon() {
    for norm in FAILURES {
        let mut job = wetland();
        assert_eq!(follow(&mut job, norm, |_| false), Some(19));
        assert!(job.has_said("stood still") && job.strategy.guess().is_some());
        assert_eq!(job.method(), Method::NonlinearTiers);
        assert_eq!((follow(&mut job, norm, |_| false), job.method()), (Some(19), Method::GridTiers));
        assert_eq!(job.strategy.sweeps(), 76.0, "the sweeps of both runs count");
    }
}

#[test]
fn faults_never_make_it_step_down() {
    for norm in FAILURES {
        assert_eq!(follow(&mut wetland(), norm, |lap| lap % 15 == 0), None);
        let mut job = wetland();
        (0..5).for_each(|_| _ = follow(&mut job, norm, |lap| lap == 3));
        assert_eq!(job.method(), Method::NonlinearTiers);
    }
}

#[test]
fn a_nonlinear_run_that_gains_slowly_and_unevenly_is_left_alone_but_not_one_that_crawls_for_good() {
    let (mut job, uneven) = (wetland(), |lap: i32| [1.0, 30.0, 0.2][lap as usize % 3] * 0.9_f64.powi(lap));
    assert_eq!((follow(&mut job, uneven, |_| false), job.snapshots), (None, 0));
    assert!(follow(&mut wetland(), crawl, |_| false).is_some_and(|lap| lap <= 25));
}

/// Each block may have solved its own patch, so that the live residual is tiny.
#[test]
fn three_snapshots_that_are_the_same_show_that_a_nonlinear_run_has_come_to_rest_astray() {
    let mut job = wetland();
    assert_ne!(job.runs([3e-2; 10]), Next::CarryOn);
    assert_eq!(job.snapshots, 3);
    assert_eq!(wetland().runs((0..10).map(|snapshot| 3e-2 * 0.7_f64.powi(snapshot))), Next::CarryOn);
}
