//! Who runs and who waits, when faults come between. The auditor checks the limits at every commit.

use std::{rc::Rc, time::Duration};

use freewheel_protocol::{JobOptions, JobRecord, JobState, Priority};
use futures::future::try_join_all;

use super::{order, play, problem, see_certified, submit};
use crate::{Breach, Client, Node, Order, Problem, Simulation, Source, world::Death};

fn count(simulation: &Simulation, state: JobState) -> usize {
    simulation.auditor().catalog.jobs.values().filter(|job| job.state == state).count()
}

/// So many nights on each of so many models, all submitted at once.
async fn submit_nights(
    simulation: &Simulation,
    client: &Client,
    models: u32,
    nights: u32,
) -> Result<Vec<JobRecord>, Breach> {
    let mut orders = Vec::new();
    for seed in 1..=models {
        let basin = problem(simulation, &format!("basin:side=8,seed={seed}"), 4);
        let model = client.load(&basin).await?;
        let night = |night| Order { rhs: Source::Night(night), ..order(&format!("{seed}-{night}"), &basin) };
        orders.extend((0..nights).map(|number| (model, Rc::new(night(number)))));
    }
    try_join_all(orders.iter().map(|(model, order)| client.submit(*model, order))).await
}

async fn see_all_certified(client: &Client, jobs: Vec<JobRecord>) -> Result<(), Breach> {
    for job in jobs {
        see_certified(client, job).await?;
    }
    Ok(())
}

fn nodes_apart_from_the_coordinator(simulation: &Simulation) -> Vec<Node> {
    let world = simulation.world();
    let site = world[world.seated("coordinator")[0]].site;
    world.nodes().filter(|&node| world[node].site != site).collect()
}

/// The store is slow, so a coordinator that dies has ended some jobs and started others without having recorded either.
#[test]
fn no_more_than_six_jobs_run_on_one_model_under_a_new_coordinator() {
    play(0..12, &[3], async |simulation, client, dice| {
        let (basin, nodes) =
            (problem(simulation, "basin:side=8,seed=1", 3), Vec::from_iter(simulation.world().nodes()));
        nodes.iter().for_each(|&node| simulation.world().set_slowdown(node, 10.0));
        let mut jobs = Vec::new();
        for night in 0..14 {
            jobs.push(submit(client, &Order { rhs: Source::Night(night), ..order(&night.to_string(), &basin) }).await?);
        }
        let count = |state| count(simulation, state);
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
        see_all_certified(client, jobs).await
    });
}

/// Paused jobs hold nobody up, so the queued ones start and pause too. They must not all resume.
#[test]
fn no_more_than_six_jobs_on_one_model_resume_when_a_site_comes_back() {
    play(0..2, &[2, 2], async |simulation, client, _| {
        let jobs = submit_nights(simulation, client, 1, 12).await?;
        let lost = nodes_apart_from_the_coordinator(simulation);
        lost.iter().for_each(|&node| simulation.world().crash(node, Death::Killed));
        while count(simulation, JobState::Paused) < 7 {
            simulation.sleep(Duration::from_millis(100)).await;
        }
        lost.iter().for_each(|&node| simulation.world().start(node));
        see_all_certified(client, jobs).await
    });
}

/// They have every track, and the higher priority. Their site is left with one machine, so none of them can end.
#[test]
fn jobs_that_cannot_store_their_results_keep_none_at_another_site_from_ending() {
    play(0..2, &[2, 2], async |simulation, client, _| {
        let far = nodes_apart_from_the_coordinator(simulation);
        let home = 1 - simulation.world()[far[0]].site;
        let (gallery, sites) = ("cube:side=4,seed=1".parse().unwrap(), simulation.world().fleet.shares());
        let small = order("small", &Rc::new(Problem::from_gallery("small", gallery, 2, &sites[home..=home])));
        let small = Order { options: JobOptions { priority: Priority::Low, ..small.options }, ..small };
        client.load(&small.problem).await?;
        // Or the first of them may end before the last has been acknowledged.
        let nodes = Vec::from_iter(simulation.world().nodes());
        nodes.iter().for_each(|&node| simulation.world().set_slowdown(node, 10.0));
        let jobs = submit_nights(simulation, client, 3, 7).await?;
        nodes.iter().for_each(|&node| simulation.world().set_slowdown(node, 1.0));
        let leads = simulation.world().seated("lead/");
        let victim = far.into_iter().find(|node| !leads.contains(node)).expect("the site has two workers");
        let life = simulation.world().pause(victim);

        let job = submit(client, &small).await?;
        simulation.sleep(Duration::from_secs(8)).await;
        assert_eq!(simulation.auditor().catalog.jobs[&job.id].state, JobState::Converged);
        assert!(count(simulation, JobState::Running) >= 15, "the others were not in its way");
        simulation.world().resume(victim, life);
        see_all_certified(client, jobs).await
    });
}
