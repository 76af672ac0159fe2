//! How soon copies are made, and bad ones found.

use std::{collections::BTreeSet, time::Duration};

use freewheel_protocol::{BlobName, Guess, JobSpec, Reply, Request, Rhs};
use futures::future::try_join;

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
        let Ok(Reply::Locations(places)) =
            client.ask(Request::Locate { site: Fleet::site_name(0), dataset, blocks: None }).await?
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

/// One site has given its receipts, and loses a holder while the first load still waits for the other site.
#[test]
fn a_load_that_joins_another_is_not_confirmed_on_a_machine_that_died_before_it() {
    play(0..4, &[4, 2], async |simulation, client, _| {
        let (basin, stall) = (problem(simulation, "basin:side=8", 2), Duration::from_millis(900));
        let nodes = Vec::from_iter(simulation.world().nodes());
        for &node in &nodes[4..] {
            simulation.world()[node].disk.stalled_until = simulation.now() + stall;
        }
        let join = async {
            simulation.sleep(stall - Duration::from_millis(50)).await;
            let leads = simulation.world().seated("lead/");
            let is_holder = |node: &Node| !leads.contains(node) && !simulation.world()[*node].disk.synced.is_empty();
            destroy(simulation, nodes[..4].iter().copied().find(is_holder).expect("a block has two holders"));
            simulation.sleep(Duration::from_millis(1)).await;
            client.load(&basin).await
        };
        try_join(client.load(&basin), join).await.map(drop)
    });
}

/// It is asked to drain while its first copies are being synced, and its lead still takes it for empty.
#[test]
fn a_worker_does_not_leave_with_copies_that_came_after_its_release() {
    play(0..40, &[2], async |simulation, client, dice| {
        client.load(&problem(simulation, "basin:side=8", 4)).await?;
        let nodes = Vec::from_iter(simulation.world().nodes());
        let victim = nodes.into_iter().find(|node| !simulation.world().seated("lead/").contains(node));
        destroy(simulation, victim.expect("one of two is not the lead"));
        simulation.sleep(Duration::from_secs(3)).await;
        simulation.world().add_machine(0, 1, 1.0);
        simulation.wait_for(Some(Cue::Saving), STALL).await;
        let sync = simulation.world().fleet.sync;
        simulation.sleep(sync.mul_f64(dice.between(0.0, 0.5))).await;
        simulation.world().drain(Node(2));
        simulation.sleep(Duration::from_millis(500)).await;
        Ok(())
    });
}

/// A coordinator that is cut off from all but the store takes its seat back again and again. Its last orders that anybody
/// has heard still have a night that was never acknowledged.
#[test]
fn a_dead_dataset_is_not_made_again_on_the_orders_of_an_earlier_term() {
    play(0..6, &[3, 3], async |simulation, client, _| {
        let basin = problem(simulation, "basin:side=8", 4);
        let (model, patience) = (client.load(&basin).await?, Duration::from_millis(70));
        let newest = simulation.auditor().catalog.models[&model].rhs.id;
        let night = JobSpec {
            key: "dropped".into(),
            model,
            rhs: Rhs::Gallery(basin.on_night(1).expect("it is from the gallery").0),
            guess: Guess::Zero,
            options: order("dropped", &basin).options,
            member: None,
            replaces: None,
            follows: None,
            original: None,
            is_by_name: false,
            kind: Default::default(),
            inactive_wells: None,
            departure: None,
            problem: None,
        };
        let alone = simulation.world().seated("coordinator");
        // No receipt is to be on its way when the cut comes.
        let nodes = Vec::from_iter(simulation.world().nodes());
        nodes.iter().for_each(|&node| simulation.world()[node].disk.stalled_until = simulation.now() + patience);
        let _reply = simulation.world().call(alone[0], Request::Submit(night), patience);
        simulation.sleep(patience).await;
        let others = Vec::from_iter(simulation.world().nodes().filter(|node| !alone.contains(node)));
        simulation.auditor().note_fault(format_args!("Isolate of {alone:?}"));
        simulation.world().network.cuts.extend([(alone.clone(), others.clone()), (others.clone(), alone)]);
        let (mut held, mut deleted) = (BTreeSet::new(), BTreeSet::new());
        for _ in 0..3000 {
            simulation.sleep(Duration::from_millis(10)).await;
            let world = simulation.world();
            let holds = |node: &Node| world[*node].disk.synced.keys().any(|it| it.dataset > newest);
            let holders = BTreeSet::from_iter(others.iter().copied().filter(holds));
            assert!(holders.is_disjoint(&deleted), "the night has come back");
            deleted.extend(&held - &holders);
            held = holders;
        }
        assert!(!deleted.is_empty(), "it was never deleted");
        Ok(())
    });
}

fn destroy(simulation: &Simulation, victim: Node) {
    simulation.auditor().note_fault(format_args!("Destroy of {victim}"));
    let (now, mut world) = (simulation.now(), simulation.world());
    world.crash(victim, Death::PowerLoss);
    world[victim].disk.restore(now, Image::default());
    world[victim].retired = true;
}
