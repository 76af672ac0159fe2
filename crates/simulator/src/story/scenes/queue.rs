//! The limits on jobs side by side hold when the coordinator changes.

use std::time::Duration;

use freewheel_protocol::JobState;

use super::{order, play, problem, see_certified, submit};
use crate::{Order, Source, world::Death};

/// The store is slow, so a coordinator that dies has ended some jobs and started others without having recorded either.
#[test]
// N9: a new coordinator takes up every run that it finds.
#[should_panic(expected = "jobs run on one model")]
fn no_more_than_six_jobs_run_on_one_model_under_a_new_coordinator() {
    play(0..12, &[3], async |simulation, client, dice| {
        let (basin, nodes) =
            (problem(simulation, "basin:side=8,seed=1", 3), Vec::from_iter(simulation.world().nodes()));
        nodes.iter().for_each(|&node| simulation.world().set_slowdown(node, 10.0));
        let mut jobs = Vec::new();
        for night in 0..14 {
            jobs.push(submit(client, &Order { rhs: Source::Night(night), ..order(&night.to_string(), &basin) }).await?);
        }
        let count = |state| simulation.auditor().catalog.jobs.values().filter(|job| job.state == state).count();
        simulation.world().fleet.transaction = Duration::from_secs(1);
        while count(JobState::Converged) == 0 {
            simulation.sleep(Duration::from_millis(10)).await;
        }
        simulation.sleep(dice.seconds(0.2, 1.0)).await;
        let coordinator = simulation.world().seated("coordinator")[0];
        simulation.world().crash(coordinator, Death::Killed);
        simulation.world().fleet.transaction = Duration::from_millis(10);
        for _ in 0..500 {
            simulation.sleep(Duration::from_millis(10)).await;
            assert!(count(JobState::Running) <= 6, "{} jobs run on one model", count(JobState::Running));
        }
        for job in jobs {
            see_certified(client, job).await?;
        }
        Ok(())
    });
}
