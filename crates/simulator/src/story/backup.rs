//! An operator's worst mistake: the store is put back as it was before a job, or empty. No worker may delete anything
//! on its word, no number may be used again, and once the true store is back,
//! all must be as it was.

use std::{collections::BTreeSet, rc::Rc, time::Duration};

use freewheel_protocol::{Catalog, Lineage, MemoryStore, Reply, Request, Transaction, keys};
use futures::future::{Either, select, try_join};

use super::trials::start_job;
use crate::{Breach, Client, Dice, Node, Problem, Simulation, audit::require, world::Death};

/// For every worker to have heard of a job's end and written that down, over the worst network here.
const TIME_TO_HEAR: Duration = Duration::from_secs(3);
/// Longer than any transaction is on its way.
pub(super) const TIME_TO_LAND: Duration = Duration::from_secs(6);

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

/// Nobody is left to refuse the backup. Every disk has hung since it was made, but one, which has lost its lineage or is forgotten.
pub(super) async fn go_on_from_a_backup(
    simulation: &Simulation,
    client: &Client,
    mut dice: Dice,
) -> Result<(), Breach> {
    client.await_cluster().await?;
    simulation.sleep(TIME_TO_LAND).await;
    let (fleet, delay) = (simulation.world().fleet.clone(), dice.seconds(0.01, 8.0));
    let back_up = async {
        simulation.sleep(delay).await;
        Ok(simulation.world().store.contents.clone())
    };
    let work = async { client.see_through(start_job(simulation, client, &mut dice).await?.1).await };
    let (backup, _) = try_join(back_up, work).await?;
    let mut lost = use_numbers(client, Problem::draw("lost", &fleet.shares(), &fleet, &mut dice)).await?;
    simulation.sleep(TIME_TO_HEAR).await;

    let nodes = Vec::from_iter(simulation.world().nodes());
    let held = || {
        let world = simulation.world();
        BTreeSet::from_iter(nodes.iter().flat_map(|&node| world[node].disk.synced.keys().copied()))
    };
    let stop = async || {
        simulation.world().note_fault(TIME_TO_LAND);
        nodes.iter().for_each(|&node| simulation.world().crash(node, Death::Killed));
        simulation.sleep(TIME_TO_LAND).await;
    };
    simulation.auditor().note_fault(format_args!("restoring the store, which no worker can tell"));
    stop().await;
    let (held_before, known, witness) = (held(), catalog_in(&backup), dice.pick(&nodes));
    lost.extend(&numbers_in(&simulation.world().store.contents) - &numbers_in(&backup));
    let checkpoints = known.jobs.values().filter(|job| !job.state.has_ended()).filter_map(|job| job.checkpoint);
    simulation.auditor().replaceable = checkpoints.map(|it| it.vector.id).collect();
    let is_forgotten = fleet.sites[simulation.world()[witness].site].len() > 2 && dice.chance(0.5);
    {
        let world = &mut *simulation.world();
        world.store.set_aside = Some(std::mem::replace(&mut world.store.contents, backup));
        world.store.contents.transact(Transaction::forgetting(is_forgotten.then(|| witness.id())));
        nodes.iter().for_each(|&node| world[node].disk.lineage = Lineage::clone(&known.lineage));
        world[witness].disk.lineage = Lineage::default();
    }
    let mut fresh = BTreeSet::new();
    for name in &["later", "latest"][..dice.count(1..=2)] {
        nodes.iter().filter(|&&node| !is_forgotten || node != witness).for_each(|&node| simulation.world().start(node));
        client.await_cluster().await?;
        fresh.extend(use_numbers(client, Problem::draw(name, &fleet.shares(), &fleet, &mut dice)).await?);
        simulation.sleep(dice.seconds(3.0, 10.0)).await;
        stop().await;
    }
    fresh.extend(numbers_in(&simulation.world().store.contents));
    let reused = &fresh & &lost;
    require!(TrueAnswers, reused.is_empty(), "the numbers {reused:?} were given out twice");

    tracing::info!("HEALED the store");
    simulation.auditor().strays = &held() - &held_before;
    simulation.auditor().replaceable.clear();
    simulation.auditor().count("backups accepted");
    let world = &mut *simulation.world();
    world.store.contents = world.store.set_aside.take().expect("it was set aside");
    for &node in &nodes {
        world[node].disk.lineage = Lineage::default();
        world.start(node);
    }
    Ok(())
}

/// Loads a model, and begins more uploads for it than one reservation has numbers for.
async fn use_numbers(client: &Client, problem: Problem) -> Result<BTreeSet<u64>, Breach> {
    let (model, mut numbers) = (client.load(&Rc::new(problem)).await?, BTreeSet::new());
    for key in 0..60 {
        if let Ok(Reply::Uploads { rhs, guess }) =
            client.ask(Request::BeginUpload { key: format!("upload {key}"), model }).await?
        {
            numbers.extend([rhs.0, guess.0]);
        }
    }
    Ok(numbers)
}

pub(super) fn catalog_in(store: &MemoryStore) -> Catalog {
    Catalog::decode(&store.read(keys::CATALOG)).expect("it can be read")
}

/// Those of models, jobs, datasets and snapshots.
pub(super) fn numbers_in(store: &MemoryStore) -> BTreeSet<u64> {
    let catalog = catalog_in(store);
    let snapshots = catalog.jobs.values().flat_map(|job| &job.history).map(|it| it.snapshot.0);
    let datasets = catalog.datasets().flat_map(|(dataset, model)| [dataset.0, model.0]);
    catalog.jobs.keys().map(|job| job.0).chain(snapshots).chain(datasets).collect()
}
