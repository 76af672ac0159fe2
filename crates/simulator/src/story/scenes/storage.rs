//! How soon copies are made, and bad ones found.

use std::time::Duration;

use freewheel_protocol::{BlobName, Reply, Request};

use super::{far_lead, order, play, problem, see_certified, submit};
use crate::{
    Fleet, Node, Simulation,
    world::{Cue, Death, Image, SCRUB_INTERVAL},
};

const STALL: Duration = Duration::from_secs(20);

#[test]
fn a_result_goes_to_a_bystander_when_its_mirror_is_stalled() {
    play(0..4, &[4], async |simulation, client, _| {
        let order = order("hedged", &problem(simulation, "cube:side=6,seed=1", 1));
        let model = client.load(&order.problem).await?;
        let dataset = simulation.auditor().catalog.models[&model].rows.id;
        let Ok(Reply::Locations(places)) = client.ask(Request::Locate { site: Fleet::site_name(0), dataset }).await?
        else {
            panic!("the model is nowhere")
        };
        let (mirror, stalled_at) = (Node::of(places[0].mirror.expect("it has a mirror")), simulation.now());
        simulation.world()[mirror].disk.stalled_until = stalled_at + STALL;

        let job = see_certified(client, submit(client, &order).await?).await?;
        assert!(simulation.now() < stalled_at + STALL, "the job waited for the stalled disk");
        let result = simulation.auditor().names(job.result.expect("it is certified").id)[0];
        assert!(!simulation.world()[mirror].disk.synced.contains_key(&result), "the stall was not in the way");
        Ok(())
    });
}

/// New blobs come all the while, so that each round is longer than the last and in another order.
#[test]
fn a_copy_that_rots_unread_is_noticed_within_two_rounds() {
    play(0..4, &[3], async |simulation, client, dice| {
        let (cube, victim) = (problem(simulation, "cube:side=4,seed=1", 3), Node(dice.count(0..=2) as u16));
        let mut rotting = Vec::new();
        for job in 0..12 {
            let job = see_certified(client, submit(client, &order(&job.to_string(), &cube)).await?).await?;
            let result = simulation.auditor().names(job.result.expect("it is certified").id);
            let held = result.into_iter().find(|name| simulation.world()[victim].disk.synced.contains_key(name));
            rotting.extend(held.map(|name| (name, simulation.now())));
            simulation.world()[victim].disk.rotten.extend(held);
            simulation.sleep(dice.seconds(0.5, 5.0)).await;
        }
        simulation.sleep(2 * SCRUB_INTERVAL).await;

        assert!(rotting.len() >= 6, "only {} copies rotted", rotting.len());
        for (name, rotted_at) in rotting {
            let noticed_after = simulation.world()[victim].disk.destroyed.get(&name).map(|(at, _)| *at - rotted_at);
            assert!(noticed_after.is_some_and(|it| it <= 2 * SCRUB_INTERVAL), "noticed after {noticed_after:?}");
            assert!(copies(simulation, name) >= 2, "{name:?} was not made again");
        }
        Ok(())
    });
}

/// Until they are, one more fault pauses the job.
#[test]
fn copies_are_made_again_at_once_when_a_worker_comes_back_without_them() {
    play(0..6, &[3], async |simulation, client, dice| {
        client.load(&problem(simulation, "cube:side=4,seed=1", 3)).await?;
        let (victim, now) = (Node(dice.count(0..=2) as u16), simulation.now());
        let held = Vec::from_iter(simulation.world()[victim].disk.synced.keys().copied());
        simulation.world().crash(victim, Death::Killed);
        simulation.world()[victim].disk.restore(now, Image::default());
        simulation.world().start(victim);

        let is_back = |reply| matches!(reply, Ok(Reply::Cluster(view)) if view.sites[0].short_of_copies > 0);
        while !is_back(client.ask_once(Request::Cluster).await?) {}
        simulation.sleep(Duration::from_millis(1000)).await;
        assert!(!held.is_empty() && held.iter().all(|&name| copies(simulation, name) >= 2));
        Ok(())
    });
}

/// A lead that returns to office has the orders of its last term, until the coordinator gives it others.
#[test]
fn no_worker_is_released_on_orders_that_are_older_than_its_blobs() {
    play(0..4, &[2, 2], async |simulation, client, _| {
        client.load(&problem(simulation, "cube:side=4,seed=1", 2)).await?;
        let former = far_lead(simulation);
        let life = simulation.world().pause(former);
        simulation.sleep(Duration::from_secs(3)).await;
        simulation.world().resume(former, life);
        client.load(&problem(simulation, "cube:side=4,seed=2", 2)).await?;

        let (leaver, site) = (far_lead(simulation), simulation.world()[former].site);
        let coordinator = simulation.world().seated("coordinator")[0];
        simulation.world().crash(coordinator, Death::PowerLoss);
        simulation.world().drain(leaver);
        simulation.wait_for(Some(Cue::Elected), STALL).await;
        simulation.sleep(Duration::from_millis(50)).await;
        simulation.world().add_machine(site, 1, 1.0);
        // The auditor counts the copies as it leaves.
        while !simulation.world()[leaver].retired {
            simulation.sleep(Duration::from_millis(100)).await;
        }
        Ok(())
    });
}

fn copies(simulation: &Simulation, name: BlobName) -> usize {
    let world = simulation.world();
    world.nodes().filter(|&node| world[node].disk.synced.contains_key(&name)).count()
}
