//! No fixed time is too short for a large job, whose every step takes long.

use std::{rc::Rc, time::Duration};

use freewheel_iteration::Method;
use freewheel_protocol::{JobOptions, JobRecord, JobState, Reply, Request};

use super::{order, play, problem, see_certified, submit, tells_of};
use crate::{Breach, Client, Order, Simulation, Source, world::Death};

#[test]
fn a_job_that_takes_a_minute_to_set_up_is_not_set_up_anew() {
    play(0..1, &[2], async |simulation, client, _| {
        let basin = problem(simulation, "basin:side=48,seed=1", 6);
        client.load(&basin).await?;
        // The auditor's limits on time are for tasks of milliseconds.
        simulation.world().calm_from = Duration::from_secs(3000);
        simulation.world().fleet.task = Duration::from_secs(5);
        let job = see_certified(client, submit(client, &order("slow", &basin)).await?).await?;
        assert!(!tells_of(&job, "anew"), "{:?}", job.events);
        Ok(())
    });
}

#[test]
fn a_night_keeps_its_run_and_its_time_limit_however_long_its_review_takes() {
    play(0..1, &[2, 2], async |simulation, client, _| {
        let basin = problem(simulation, "basin:side=24,seed=1", 4);
        let (model, rhs) = (client.load(&basin).await?, Vec::from_iter(basin.rhs.iter().map(|b| 0.5 * b)));
        let night = order("night", &basin);
        let options = JobOptions { time_limit_s: Some(30.0), ..night.options };
        let night = Rc::new(Order { rhs: Source::File(rhs.clone()), options, ..night });
        let making = client.night(model, &night, &rhs);
        client.make(making.clone()).await?;
        let drafted = simulation.world().jobs_with_runs()[0].id;
        for _ in 0..30 {
            simulation.sleep(Duration::from_secs(3)).await;
            assert_eq!(client.ask(Request::KeepMaking(making.nonce)).await?, Ok(Reply::Done));
        }
        assert_eq!(see_certified(client, client.submit(model, &night).await?).await?.id, drafted);
        Ok(())
    });
}

/// A job whose sweeps take about a second, and which cannot be certified in time.
async fn submit_endless(simulation: &Simulation, client: &Client, limit_s: f64) -> Result<JobRecord, Breach> {
    let basin = problem(simulation, "basin:side=24,seed=1", 8);
    client.load(&basin).await?;
    simulation.world().calm_from = Duration::from_secs(3000);
    simulation.world().fleet.task = Duration::from_millis(500);
    let endless = order("endless", &basin);
    let options = JobOptions { time_limit_s: Some(limit_s), method: Some(Method::GaussSeidel), ..endless.options };
    submit(client, &Order { options, ..endless }).await
}

async fn see_it_end_with_a_vector(client: &Client, mut job: JobRecord) -> Result<(), Breach> {
    while !job.state.has_ended() {
        job = client.watch(&job).await?.unwrap_or(job);
    }
    assert_eq!((job.state, job.message.is_some_and(|it| it.contains("time limit"))), (JobState::NotCertified, true));
    assert!(job.checkpoint.is_some());
    Ok(())
}

#[test]
fn a_job_whose_sweeps_are_long_has_a_vector_to_offer_when_its_time_runs_out() {
    play(0..3, &[2, 2], async |simulation, client, _| {
        see_it_end_with_a_vector(client, submit_endless(simulation, client, 40.0).await?).await
    });
}

#[test]
fn so_has_one_whose_last_checkpoint_was_spoilt_by_a_takeover() {
    play(0..3, &[3, 3], async |simulation, client, _| {
        let job = submit_endless(simulation, client, 240.0).await?;
        // The checkpoint is called with an eighth of the time left.
        simulation.sleep(Duration::from_millis(210_200)).await;
        let leads = simulation.world().seated("lead/");
        let host = simulation.world().nodes().find(|node| !leads.contains(node)).expect("most workers do not lead");
        simulation.world().crash(host, Death::Killed);
        see_it_end_with_a_vector(client, job).await
    });
}
