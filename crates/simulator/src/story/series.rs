//! Time steps, as the protocol sees them: each job starts from the result of the last, which may be on another model that
//! is cut alike, and has a right-hand side that follows from that result. Whatever has been read may be discarded.
//!
//! The edits themselves are made by the API's servers, which are not simulated. Here the client makes them.

use std::{rc::Rc, time::Duration};

use freewheel_certificate::Tolerance;
use freewheel_protocol::{JobOptions, JobRecord, JobState};

use crate::{Breach, Client, Dice, Order, Problem, Simulation, Source, audit::require};

const LEAST_STEPS: usize = 3;
const MOST_STEPS: usize = 8;

/// They go on at least until a time.
pub(super) async fn step_through(simulation: &Simulation, until: Duration, mut dice: Dice) -> Result<(), Breach> {
    let client = Client::new(simulation, dice.fork());
    // Storage over the step's length, for steps of two lengths.
    let shifts = [dice.scale(0.01, 0.1), dice.scale(0.2, 10.0)];
    let sites = simulation.world().fleet.shares();
    let problems = Vec::from_iter(Problem::draw_alike(&shifts, &sites, &mut dice).into_iter().map(Rc::new));
    let (discards, mut last) = (dice.chance(0.5), None::<(JobRecord, Vec<f64>)>);
    client.await_cluster().await?;
    for step in (0..MOST_STEPS).take_while(|&step| step < LEAST_STEPS || simulation.now() < until) {
        let length = dice.count(0..=1);
        let (problem, shift) = (problems[length].clone(), shifts[length]);
        let (rhs, guess) = last.as_ref().map_or((Source::Default, Source::Default), |(job, x)| {
            (Source::File(problem.rhs.iter().zip(x).map(|(b, x)| b + shift * x).collect()), Source::ResultOf(job.id))
        });
        let tolerance = Tolerance::relative(dice.scale(1e-9, 1e-4));
        let options = JobOptions {
            tolerance,
            time_limit_s: None,
            status_share: None,
            method: None,
            audit: dice.chance(0.5),
            priority: Default::default(),
            keep_last: None,
        };
        let order =
            Rc::new(Order { key: format!("step-{step}"), problem, rhs, guess, options, member: None, weight: None });

        let job = client.submit(client.load(&order.problem).await?, &order).await?;
        let former = last.take().map(|(job, _)| job);
        if former.as_ref().is_some_and(|former| former.model != job.model) {
            simulation.auditor().count("steps from a result on another model");
        }
        if let Some(former) = former.filter(|_| discards) {
            // Its result is the guess of a job that has not ended.
            client.delete_job(former.id).await?;
            simulation.auditor().count("steps discarded");
        }
        let job = client.see_through(job).await?;
        require!(Progress, job.state == JobState::Converged, "step {step} ended as {:?}: {:?}", job.state, job.message);
        let x = client.fetch(&order.problem, job.result.expect("it has converged"));
        last = Some((job, x));
    }
    Ok(())
}
