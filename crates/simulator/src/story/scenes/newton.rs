//! Every block of a step of Newton's must take its slopes at the same origin, and so must its successor.

use std::time::Duration;

use freewheel_certificate::Tolerance;
use freewheel_protocol::{JobOptions, JobRecord, Location, Reply, Request};

use super::{far_lead, order, play, problem, see_certified, submit, tells_of};
use crate::{
    Breach, Client, Dice, Fleet, Node, Order, Simulation,
    world::{Cue, Death},
};

/// Orders overtake hashes on their way to a lead, and a new one is owed those of every model before the origin's.
#[test]
fn a_new_lead_starts_no_block_before_it_knows_the_origin() {
    play(0..3, &[3, 3], async |simulation, client, dice| {
        client.load(&wetland(simulation).problem).await?;
        for seed in 0..6 {
            client.load(&problem(simulation, &format!("cube:side=10,seed={seed}"), 100)).await?;
        }
        let job = reach_the_third_step(simulation, client, dice).await?;
        let lead = far_lead(simulation);
        simulation.world().crash(lead, Death::Killed);

        see_each_step_gain(client, job).await
    });
}

/// The sites are apart meanwhile, so the coordinator never hears that a block of the origin had no copy.
#[test]
fn a_successor_waits_for_an_origin_that_is_out_of_sight() {
    play(0..3, &[3, 3], async |simulation, client, dice| {
        let job = reach_the_third_step(simulation, client, dice).await?;
        let (lead, origin) = (far_lead(simulation), job.checkpoint.expect("two steps have been taken").vector.id);
        let site = simulation.world()[lead].site;
        let (far, near): (Vec<_>, Vec<_>) = (0..6).map(Node).partition(|&node| simulation.world()[node].site == site);
        let Ok(Reply::Locations(places)) =
            client.ask(Request::Locate { site: Fleet::site_name(site), dataset: origin, blocks: None }).await?
        else {
            panic!("the origin is nowhere")
        };
        let host_of = |place: &Location| Node::of(place.home.as_ref().expect("it has a home").worker);
        let place = places.iter().find(|place| host_of(place) != lead).expect("the lead has not every block");
        let (host, name) = (host_of(place), simulation.auditor().names(origin)[place.block.index()]);
        {
            let world = &mut *simulation.world();
            world.network.cuts = vec![(far.clone(), near.clone()), (near, far.clone())];
            world.store.out_of_reach.extend(far.iter().filter(|&&node| node != host));
            for &node in far.iter().filter(|&&node| node != host) {
                let disk = &mut world[node].disk;
                disk.rotten.extend(disk.synced.contains_key(&name).then_some(name));
            }
            world.pause(host);
        }
        simulation.sleep(Duration::from_secs(2)).await;
        simulation.world().crash(host, Death::Killed);
        simulation.world().start(host);
        simulation.sleep(Duration::from_secs(2)).await;
        simulation.world().network.cuts.clear();
        simulation.world().store.out_of_reach.clear();
        see_each_step_gain(client, job).await
    });
}

#[test]
fn a_step_whose_origin_has_lost_a_block_is_taken_again_without_it() {
    play(0..3, &[2, 4], async |simulation, client, dice| {
        let job = reach_the_third_step(simulation, client, dice).await?;
        let origin = job.checkpoint.expect("two steps have been taken").vector.id;
        let lost = *simulation.auditor().names(origin).last().expect("it has blocks");
        let holders = {
            let mut world = simulation.world();
            let holders = Vec::from_iter(world.nodes().filter(|&node| world[node].disk.synced.contains_key(&lost)));
            for &node in &holders {
                world.crash(node, Death::Killed);
                world[node].disk.rotten.insert(lost);
            }
            holders
        };
        simulation.sleep(dice.seconds(0.01, 1.0)).await;
        holders.into_iter().for_each(|node| simulation.world().start(node));

        let job = see_certified(client, job).await?;
        assert!(!tells_of(&job, "went back"), "{:?}", job.events);
        Ok(())
    });
}

#[test]
fn a_result_does_not_rest_on_a_fence_that_was_lost_before_it() {
    play(0..3, &[3], async |simulation, client, _| {
        let order = order("fenced", &problem(simulation, "wetland:side=8,seed=1", 4));
        let tolerance = Tolerance { max_error: Some(1e-2), ..Tolerance::default() };
        let job = submit(client, &Order { options: JobOptions { tolerance, ..order.options }, ..order }).await?;
        let above = loop {
            if let Some(above) = simulation.auditor().catalog.jobs[&job.id].enclosing.and_then(|it| it.fence_above) {
                break above;
            }
            simulation.wait_for(Some(Cue::Committed), Duration::from_secs(1)).await;
        };
        let lost = simulation.auditor().names(above.id)[0];
        for node in (0..3).map(Node) {
            let world = &mut *simulation.world();
            world.crash(node, Death::Killed);
            let disk = &mut world[node].disk;
            disk.rotten.extend(disk.synced.contains_key(&lost).then_some(lost));
            world.start(node);
        }
        let job = see_certified(client, job).await?;
        assert!(!job.fences.expect("it keeps its fences").contains(&above), "{:?}", job.events);
        Ok(())
    });
}

/// As in peace.
async fn see_each_step_gain(client: &Client, job: JobRecord) -> Result<(), Breach> {
    let job = see_certified(client, job).await?;
    let steps = Vec::from_iter(job.history.iter().map(|milestone| milestone.absolute_residual));
    assert!(steps.is_sorted_by(|before, after| after < before), "{steps:?} after {:?}", job.events);
    Ok(())
}

/// Only the ends of its steps are reported.
fn wetland(simulation: &Simulation) -> Order {
    let order = order("steps", &problem(simulation, "wetland:side=20,seed=1", 6));
    Order { options: JobOptions { status_share: Some(0.0), ..order.options }, ..order }
}

async fn reach_the_third_step(simulation: &Simulation, client: &Client, dice: &mut Dice) -> Result<JobRecord, Breach> {
    let job = submit(client, &wetland(simulation)).await?;
    let recorded = || JobRecord::clone(&simulation.auditor().catalog.jobs[&job.id]);
    while recorded().history.len() < 2 {
        simulation.wait_for(Some(Cue::Committed), Duration::from_secs(1)).await;
    }
    simulation.sleep(dice.seconds(0.08, 0.25)).await;
    Ok(recorded())
}
