//! Whoever confirms a change, and whoever must come to a restore that is called whole, have a disk in common.

use std::time::Duration;

use freewheel_protocol::{KeyDigest, MemoryStore, Request, Transaction};

use super::{play, problem};
use crate::{
    Breach, Client, Dice, Node, Simulation,
    story::lost_store::{outage, restore},
    world::Death,
};

const TIME_TO_NOTICE: Duration = Duration::from_secs(20);

#[test]
fn what_any_majority_has_confirmed_outlasts_a_restore_to_which_the_others_come_first() {
    for sites in [&[5][..], &[3, 3]] {
        play(0..12, sites, async |simulation, client, dice| {
            client.load(&problem(simulation, "cube:side=4,seed=1", 2)).await?;
            let nodes = Vec::from_iter(simulation.world().nodes());
            let mut survivors = simulation.world().voters();
            for _ in 0..survivors.len() / 2 {
                survivors.remove(dice.count(0..=survivors.len() - 1));
            }
            let down = Vec::from_iter(nodes.into_iter().filter(|node| !survivors.contains(node)));
            stop(simulation, &down).await;
            confirm_and_restore(simulation, client, &down, dice).await
        });
    }
}

#[test]
fn so_does_what_was_confirmed_by_machines_that_the_others_never_heard_of() {
    play(0..8, &[5], async |simulation, client, dice| {
        let nodes = Vec::from_iter(simulation.world().nodes());
        let (old, new) = nodes.split_at(3);
        stop(simulation, new).await;
        simulation.world().store.contents.transact(Transaction::forgetting(new.iter().map(|node| node.id())));
        outage(simulation, TIME_TO_NOTICE).await;
        client.load(&problem(simulation, "cube:side=4,seed=1", 2)).await?;
        stop(simulation, &old[..1]).await;
        // The votes pass to the new machines, one at a time.
        for (&node, &next) in new.iter().zip(&old[1..]) {
            let now = simulation.now();
            simulation.world()[node].disk.restore(now, Default::default());
            simulation.world().start(node);
            outage(simulation, TIME_TO_NOTICE).await;
            stop(simulation, &[next]).await;
        }
        confirm_and_restore(simulation, client, old, dice).await
    });
}

#[test]
fn a_restore_is_whole_with_any_majority_of_the_voters() {
    play(0..8, &[3, 3, 3], async |simulation, client, dice| {
        client.load(&problem(simulation, "cube:side=4,seed=1", 2)).await?;
        let nodes = Vec::from_iter(simulation.world().nodes());
        let mut voters = simulation.world().voters();
        outage(simulation, TIME_TO_NOTICE).await;
        let told = simulation.world().store.version();
        stop(simulation, &nodes).await;
        simulation.world().store.contents = MemoryStore::default();
        (5..9).rev().for_each(|last| _ = voters.remove(dice.count(0..=last)));
        let survey = restore(simulation, None, &voters[1..], &voters, dice.fork()).await?;
        assert!(survey.is_whole() && survey.offers.len() == 5 && survey.best.lineage.confirmations() == told);
        simulation.auditor().judge_restore(told, &simulation.world())?;
        nodes.iter().for_each(|&node| simulation.world().start(node));
        client.await_cluster().await.map(drop)
    });
}

async fn stop(simulation: &Simulation, nodes: &[Node]) {
    nodes.iter().for_each(|&node| simulation.world().crash(node, Death::PowerLoss));
    outage(simulation, TIME_TO_NOTICE).await;
}

async fn confirm_and_restore(
    simulation: &Simulation,
    client: &Client,
    first: &[Node],
    dice: &mut Dice,
) -> Result<(), Breach> {
    client.ask(Request::HoldName { request: KeyDigest::of("a change"), number: 1 }).await?.ok();
    let told = simulation.world().store.version();
    client.ask(Request::Witness(told)).await?.expect("those that are up confirm it");
    assert!(first.iter().all(|&node| simulation.world()[node].disk.lineage.confirmations() < told));

    let nodes = Vec::from_iter(simulation.world().nodes());
    stop(simulation, &nodes).await;
    simulation.world().store.contents = MemoryStore::default();
    let survey = restore(simulation, None, first, &nodes, dice.fork()).await?;
    let version = survey.best.lineage.confirmations();
    assert!(version >= told, "version {told} was told, and {version} restored");
    simulation.auditor().judge_restore(version, &simulation.world())?;
    nodes.iter().for_each(|&node| simulation.world().start(node));
    client.await_cluster().await.map(drop)
}
