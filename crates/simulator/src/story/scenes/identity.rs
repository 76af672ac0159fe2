//! An address that passes to another site, and a store that could be restored at any moment.

use std::{collections::BTreeSet, time::Duration};

use freewheel_model::{BlockId, Hash};
use freewheel_protocol::{BlobName, Catalog, DatasetId, Reply, Request, keys};

use super::{order, play, problem, see_certified, submit};
use crate::{Fleet, Node, Simulation, world::Death};

#[test]
fn an_address_that_passes_to_another_site_belongs_to_that_site_alone() {
    play(0..16, &[3, 3], async |simulation, client, dice| {
        see_certified(client, submit(client, &order("before", &problem(simulation, "cube:side=8,seed=1", 6))).await?)
            .await?;
        // A lead or not, and from the site with the later term or the other.
        let mover = Node(dice.count(0..=5) as u16);
        simulation.world().crash(mover, Death::Killed);
        let site = {
            let world = &mut *simulation.world();
            let now = world.now;
            world[mover].disk.restore(now, Default::default());
            world[mover].former_site = Some((world[mover].site, now));
            world[mover].site = 1 - world[mover].site;
            world.start(mover);
            world[mover].site
        };
        simulation.sleep(Duration::from_secs(10)).await;

        for other in [0, 1] {
            let answer = client.ask(Request::Workers { site: Fleet::site_name(other) }).await?;
            let Ok(Reply::Workers(workers, _)) = answer else { panic!("{answer:?}") };
            assert_eq!(workers.iter().filter(|worker| worker.alive).count(), if other == site { 4 } else { 2 });
            assert_eq!(workers.iter().any(|worker| worker.id == mover.id()), other == site);
        }
        let job = submit(client, &order("after", &problem(simulation, "cube:side=8,seed=2", 6))).await?;
        see_certified(client, job).await.map(drop)
    });
}

fn catalog(simulation: &Simulation) -> Catalog {
    Catalog::decode(&simulation.world().store.contents.read(keys::CATALOG)).expect("it can be read")
}

#[test]
fn an_end_is_witnessed_only_once_most_voters_have_it_in_their_lineages_and_their_replicas() {
    play(0..8, &[2, 2, 2], async |simulation, client, dice| {
        let job = submit(client, &order("witnessed", &problem(simulation, "cube:side=8,seed=1", 6))).await?;
        see_certified(client, job).await?;
        let (lineage, mut voters) = (catalog(simulation).lineage, simulation.world().voters());
        assert_eq!(voters.len(), 5);
        voters.rotate_left(dice.count(0..=4));
        for &slow in &voters[..3] {
            simulation.world()[slow].disk.stalled_until = simulation.now() + Duration::from_millis(300);
        }

        assert!(client.ask(Request::Witness(lineage.confirmations())).await?.is_ok());
        let world = simulation.world();
        let disks = voters.iter().map(|&node| &world[node].disk);
        let version = lineage.confirmations();
        assert!(disks.filter(|it| it.lineage.includes(&lineage) && it.replica.mark.version >= version).count() >= 3);
        Ok(())
    });
}

/// The table of docs/guarantees.md. It does not ask who the voters are.
#[test]
fn a_cluster_answers_without_any_machines_that_the_manual_says_it_can() {
    // Each is a set of machines, as bits.
    let any_one = |machines: u32| (0..machines).map(|it| 1_u32 << it);
    let any_site = |size: u32| (0..3).map(move |it| ((1_u32 << size) - 1) << (it * size));
    let and_one_more = |machines: u32| move |lost: u32| any_one(machines).map(move |it| it | lost);
    let rows: [(&[usize], Vec<u32>); 5] = [
        (&[3, 3, 3], any_site(3).flat_map(and_one_more(9)).collect()),
        (&[2, 2, 2], any_one(6).flat_map(and_one_more(6)).collect()),
        (&[3, 3], any_one(6).chain([0b111_000]).collect()),
        (&[2, 2], any_one(4).chain([0b11_00]).collect()),
        (&[4], any_one(4).collect()),
    ];
    for (sites, losses) in rows {
        for lost in BTreeSet::from_iter(losses) {
            play(0..1, sites, async move |simulation, client, _| {
                let nodes = Vec::from_iter(simulation.world().nodes().filter(|node| lost >> node.0 & 1 == 1));
                nodes.iter().for_each(|&node| simulation.world().crash(node, Death::Killed));
                let witness = || Request::Witness(catalog(simulation).lineage.confirmations());
                let deadline = simulation.now() + Duration::from_secs(20);
                while client.ask_once(witness()).await?.is_err() {
                    assert!(simulation.now() < deadline, "{sites:?} does not answer without {nodes:?}");
                    simulation.sleep(Duration::from_millis(100)).await;
                }
                Ok(())
            });
        }
    }
}

#[test]
fn a_worker_whose_disk_hung_waits_for_the_others_before_it_trusts_the_store() {
    for sites in [&[3][..], &[2, 2], &[4, 3, 2]] {
        play(0..2, sites, async |simulation, client, dice| {
            let cube = problem(simulation, "cube:side=4,seed=1", 3);
            let job = see_certified(client, submit(client, &order("deleted", &cube)).await?).await?;
            simulation.sleep(Duration::from_secs(1)).await;
            let nodes = Vec::from_iter(simulation.world().nodes());
            let (sick, backup) = (dice.pick(&nodes), simulation.world().store.contents.clone());
            simulation.world()[sick].disk.stalled_until = simulation.now() + Duration::from_secs(1000);
            client.delete_job(job.id).await?;
            assert!(client.ask(Request::Witness(catalog(simulation).lineage.confirmations())).await?.is_ok());
            assert!(simulation.now() < Duration::from_secs(20), "the disk was waited for");

            nodes.iter().for_each(|&node| simulation.world().crash(node, Death::Killed));
            simulation.sleep(Duration::from_secs(1)).await;
            {
                let world = &mut *simulation.world();
                world.store.set_aside = Some(std::mem::replace(&mut world.store.contents, backup));
                world.start(sick);
            }
            let before = catalog(simulation).lineage;
            simulation.sleep(Duration::from_secs(20)).await;
            assert_eq!(catalog(simulation).lineage, before, "it has written to the backup");
            Ok(())
        });
    }
}

#[test]
fn nothing_is_witnessed_while_most_voters_disks_hang() {
    play(0..2, &[5], async |simulation, client, _| {
        let cube = problem(simulation, "cube:side=4,seed=1", 3);
        let job = see_certified(client, submit(client, &order("deleted", &cube)).await?).await?;
        // A simulated disk shows no wait if a write from before its hang ends meanwhile.
        simulation.sleep(Duration::from_secs(1)).await;
        let never = simulation.now() + Duration::from_secs(1000);
        let hang = |node: Node| simulation.world()[node].disk.stalled_until = never;
        let voters = simulation.world().voters();
        let nodes = Vec::from_iter(simulation.world().nodes());
        let witness = || Request::Witness(catalog(simulation).lineage.confirmations());
        nodes.into_iter().filter(|node| !voters[..2].contains(node)).for_each(hang);
        client.delete_job(job.id).await?;
        assert!(client.ask(witness()).await?.is_ok());
        assert!(simulation.now() < Duration::from_secs(20), "a minority of the voters was waited for");

        hang(voters[0]);
        client.delete_model(job.model).await?;
        let until = simulation.now() + Duration::from_secs(10);
        while simulation.now() < until {
            assert!(client.ask_once(witness()).await?.is_err(), "one voter of three was enough");
        }
        Ok(())
    });
}

#[test]
fn blobs_of_another_history_are_not_taken_for_what_a_recipe_makes() {
    play(0..4, &[2], async |simulation, client, _| {
        let earlier = problem(simulation, "cube:side=8,seed=1", 1);
        let model = client.load(&earlier).await?;
        let rows = catalog(simulation).models[&model].rows.id;
        // Its rows, under each number that the next model could be given.
        let planted = rows.0 + 3..rows.0 + 300;
        for node in [0, 1].map(Node) {
            let world = &mut *simulation.world();
            let disk = &world[node].disk.synced;
            let bytes = disk.iter().find(|(name, _)| name.dataset == rows).expect("it has a copy").1.clone();
            let named = |number| BlobName { dataset: DatasetId(number), block: BlockId(0), hash: Hash::of(&bytes) };
            planted.clone().for_each(|number| world.upload(node, named(number), bytes.clone(), None));
        }
        simulation.sleep(Duration::from_secs(2)).await;
        assert!([0, 1].iter().all(|&node| simulation.world()[Node(node)].disk.synced.len() > planted.clone().count()));
        let later = client.load(&problem(simulation, "cube:side=8,seed=2", 1)).await?;
        let models = catalog(simulation).models;
        assert!(planted.contains(&models[&later].rows.id.0) && models[&later].rows.hash != models[&model].rows.hash);
        Ok(())
    });
}
