//! An operator's worst mistake: the store is put back as it was before a job, or empty. No worker may delete anything
//! on its word, and once the true store is back, all must be as it was.

use std::{collections::BTreeSet, time::Duration};

use freewheel_protocol::{MemoryStore, Transaction};
use futures::future::{Either, select};

use super::trials::start_job;
use crate::{Breach, Client, Dice, Node, Simulation, world::Death};

/// For every worker to have heard of a job's end and written that down, over the worst network here.
const TIME_TO_HEAR: Duration = Duration::from_secs(3);
/// Longer than any transaction is on its way.
const TIME_TO_LAND: Duration = Duration::from_secs(6);

pub(super) async fn restore_the_store(simulation: &Simulation, client: &Client, mut dice: Dice) -> Result<(), Breach> {
    let mut backups = vec![MemoryStore::default()];
    let mut back_up = || backups.push(simulation.world().store.contents.clone());
    client.await_cluster().await?;
    back_up();
    let (order, job) = start_job(simulation, client, &mut dice).await?;
    if !simulation.auditor().catalog.jobs[&job.id].state.has_ended() {
        back_up();
    }
    client.see_through(job).await?;
    simulation.sleep(TIME_TO_HEAR).await;

    let mut backup = dice.pick(&backups);
    // Its revision soon passes the true one, if only because other clusters share it.
    for _ in 0..dice.pick(&[0, 1000, 1000]) {
        backup.transact(Transaction { writes: vec![("other".into(), Some("".into()))], ..Transaction::default() });
    }
    let (veterans, restarts) = (Vec::from_iter(simulation.world().nodes()), dice.pick(&[0.0, 0.5, 1.0]));
    let held = || {
        let world = simulation.world();
        BTreeSet::from_iter(veterans.iter().flat_map(|&node| world[node].disk.synced.keys().copied()))
    };
    let held_before = held();
    simulation.auditor().note_fault(format_args!("restoring the store, and restarting {restarts} of the workers"));
    {
        let world = &mut *simulation.world();
        world.store.set_aside = Some(std::mem::replace(&mut world.store.contents, backup));
        for &node in veterans.iter().filter(|_| dice.chance(restarts)) {
            world.crash(node, Death::Killed);
            world.start(node);
        }
        // Workers with empty disks know no better, and may come to coordinate the others.
        for site in (0..world.fleet.sites.len()).cycle().take(dice.count(0..=4)) {
            world.add_machine(site, 1, 1.0);
        }
    }
    let loading = std::pin::pin!(client.load(&order.problem));
    if let Either::Left(_) = select(loading, std::pin::pin!(simulation.sleep(dice.seconds(1.0, 15.0)))).await {
        simulation.sleep(TIME_TO_HEAR).await;
    }

    let everyone: Vec<Node> = simulation.world().nodes().collect();
    for node in everyone {
        let mut world = simulation.world();
        world.crash(node, Death::Killed);
        world[node].retired = !veterans.contains(&node);
    }
    simulation.sleep(TIME_TO_LAND).await;
    tracing::info!("HEALED the store");
    simulation.auditor().strays = &held() - &held_before;
    let world = &mut *simulation.world();
    world.store.contents = world.store.set_aside.take().expect("it was set aside");
    veterans.into_iter().for_each(|node| world.start(node));
    simulation.auditor().count("stores restored from a backup");
    Ok(())
}
