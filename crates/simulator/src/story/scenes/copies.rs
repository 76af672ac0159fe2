//! One count of copies, by machine, rack and site: for receipts, short disks, drains and the verdict of loss.

use std::{collections::BTreeSet, rc::Rc, time::Duration};

use freewheel_iteration::Method;
use freewheel_protocol::{BlobName, Input, JobId, JobRecord, Loss, Pool, Reply, Request, Room};

use super::{order, play, play_in_racks, problem, see_certified, submit};
use crate::{
    Breach, Client, Fleet, Node, Order, Simulation, Source,
    story::{repair::destroy, sickness::Sickness},
    world::{Death, Image, SCRUB_INTERVAL},
};

/// Ample for any repair, and for a silent site to be found absent.
const A_WHILE: Duration = Duration::from_secs(30);

#[test]
fn a_late_copy_does_not_confirm_a_result_in_one_rack() {
    play_in_racks(0..8, &[10], 2, async |simulation, client, dice| {
        let cube = problem(simulation, "cube:side=6,seed=1", 20);
        let model = client.load(&cube).await?;
        for key in 0..3 {
            let job = client.submit(model, &Rc::new(order(&key.to_string(), &cube))).await?;
            for _ in 0..2 {
                let stalled = Node(dice.count(0..=9) as u16);
                simulation.world()[stalled].disk.stalled_until = simulation.now() + Duration::from_secs(5);
            }
            let job = see_certified(client, job).await?;
            simulation.auditor().judge_racks(job.id, &simulation.world())?;
            simulation.sleep(A_WHILE).await;
        }
        Ok(())
    });
}

#[test]
fn a_rack_whose_one_disk_hangs_is_not_waited_for() {
    play_in_racks(0..4, &[3], 2, async |simulation, client, _| {
        certify(simulation, client, "before", 3).await?;
        let ends = simulation.now() + 2 * A_WHILE;
        simulation.world()[Node(1)].disk.stalled_until = ends;
        certify(simulation, client, "during", 3).await?;
        assert!(simulation.now() < ends - A_WHILE);
        Ok(())
    });
}

/// The auditor holds each deletion against the copies that are left.
#[test]
fn short_disks_keep_the_only_copies_of_their_rack_and_of_their_site() {
    for (machines, short) in [(&[4][..], [1, 3]), (&[3, 2], [3, 4])] {
        play_in_racks(0..3, machines, 2, async move |simulation, client, _| {
            let job = certify(simulation, client, "kept", 4).await?;
            simulation.sleep(A_WHILE).await;
            short.into_iter().for_each(|node| run_short(simulation, Node(node)));
            simulation.sleep(A_WHILE).await;
            simulation.auditor().judge_spares(job.id, &simulation.world())
        });
    }
}

#[test]
fn the_spares_of_a_short_disk_move_to_one_with_room() {
    let statistics = play_in_racks(0..3, &[5, 3], 2, async |simulation, client, _| {
        let job = certify(simulation, client, "moved", 8).await?;
        simulation.sleep(A_WHILE).await;
        [1, 5].into_iter().for_each(|node| run_short(simulation, Node(node)));
        simulation.sleep(A_WHILE).await;
        simulation.auditor().judge_spares(job.id, &simulation.world())
    });
    assert!(statistics.counts.contains_key("spares that gave way"));
}

#[test] // T1201
fn on_short_disks_replaced_nights_go_but_for_the_newest_that_has_its_spares() {
    play(0..3, &[3, 3], async |simulation, client, _| {
        let (cube, mut nights) = (problem(simulation, "cube:side=4,seed=1", 4), Vec::new());
        for night in 0..9 {
            if night == 3 {
                (0..6).for_each(|node| run_short(simulation, Node(node)));
                simulation.sleep(A_WHILE).await;
            }
            let mut order = order(&night.to_string(), &cube);
            order.options.keep_last = std::num::NonZeroU32::new(3);
            nights.push(see_certified(client, submit(client, &order).await?).await?.id);
            if night != 2 && night < 6 {
                simulation.auditor().expect_deletion(nights[night].0);
            }
            simulation.sleep(A_WHILE).await;
            assert!(simulation.auditor().catalog.job_lines().count() <= 3 + 1, "after night {night}");
        }
        let kept = BTreeSet::from_iter(simulation.auditor().catalog.job_lines().map(|job| job.id));
        assert!(kept.into_iter().eq([2, 6, 7, 8].map(|night| nights[night])));
        Ok(())
    });
}

#[test]
fn third_copies_do_not_wait_for_a_backlog_between_sites() {
    play(0..3, &[3, 3], async |simulation, client, _| {
        simulation.world().network.holds_shipments_up = true;
        let mut blobs = Vec::new();
        for key in 0..20 {
            blobs.extend(result_of(simulation, &certify(simulation, client, &key.to_string(), 2).await?));
        }
        // The third copies that this takes must be made again, the oldest too.
        destroy(simulation, Node(2), false);
        simulation.world().start(Node(2));
        simulation.sleep(A_WHILE).await;
        assert!(blobs.iter().all(|&name| holders(simulation, name).len() == 3));
        Ok(())
    });
}

#[test]
fn spares_go_round_a_link_that_is_cut() {
    play(0..4, &[2, 2, 2], async |simulation, client, _| {
        client.load(&problem(simulation, "cube:side=4,seed=1", 12)).await?;
        cut(simulation, vec![Node(0), Node(1)], vec![Node(2), Node(3)]);
        let job = certify(simulation, client, "round about", 12).await?;
        simulation.sleep(3 * A_WHILE).await;
        simulation.auditor().judge_spares(job.id, &simulation.world())
    });
}

#[test]
fn a_drain_leaves_a_result_on_as_many_machines_and_racks() {
    play_in_racks(0..6, &[6], 2, async |simulation, client, dice| {
        let mut jobs = Vec::new();
        for key in 0..12 {
            jobs.push(certify(simulation, client, &key.to_string(), 6).await?.id);
        }
        simulation.sleep(A_WHILE).await;
        assert!(is_drained(simulation, Node(dice.count(0..=5) as u16)).await);
        jobs.iter().try_for_each(|&job| simulation.auditor().judge_spares(job, &simulation.world()))
    });
}

#[test]
fn a_drain_gives_third_copies_to_a_slow_worker_if_no_other_can_take_them() {
    play(0..6, &[4], async |simulation, client, dice| {
        let names = result_of(simulation, &certify(simulation, client, "kept", 8).await?);
        simulation.sleep(A_WHILE).await;
        let mut endless = order("endless", &problem(simulation, "basin:side=12,seed=1", 8));
        (endless.options.method, endless.options.tolerance.relative) = (Some(Method::GaussSeidel), 1e-30);
        submit(client, &endless).await?;
        simulation.sleep(Duration::from_secs(2)).await;
        let slow = Sickness::CrawlingWorker.strike(simulation, 30.0, dice);
        let is_aside = async || {
            let view = client.ask(Request::Workers { site: Fleet::site_name(0) }).await?;
            Ok(
                matches!(view, Ok(Reply::Workers(all, _)) if all.iter().any(|it| it.id == slow.id() && it.aside.is_some())),
            )
        };
        while !is_aside().await? {
            simulation.sleep(Duration::from_millis(200)).await;
        }
        let leaver = (0..4).map(Node).find(|&node| node != slow && node != lead(simulation)).expect("there are four");
        assert!(names.iter().any(|&name| !holders(simulation, name).contains(&slow)));
        assert!(is_drained(simulation, leaver).await);
        for name in names {
            assert_eq!(holders(simulation, name).into_iter().filter(|&node| node != leaver).count(), 3, "{name:?}");
        }
        Ok(())
    });
}

#[test]
fn the_last_replicas_stay_while_the_store_is_out_of_reach() {
    play(0..4, &[6], async |simulation, client, _| {
        certify(simulation, client, "recorded", 3).await?;
        simulation.sleep(A_WHILE).await;
        let lead = lead(simulation);
        let version = simulation.world().store.version();
        simulation.world().store.out_of_reach.extend((0..6).map(Node));
        let leavers = Vec::from_iter(replicas(simulation, version).into_iter().filter(|&node| node != lead));
        for &leaver in &leavers {
            is_drained(simulation, leaver).await;
            assert!(replicas(simulation, version).len() >= 2);
        }
        simulation.world().store.out_of_reach.clear();
        simulation.sleep(A_WHILE).await;
        assert!(leavers.iter().all(|&leaver| simulation.world()[leaver].retired));
        Ok(())
    });
}

#[test]
fn the_replicas_are_in_two_racks() {
    play_in_racks(0..4, &[6], 2, async |simulation, client, _| {
        let rack_of = |node| simulation.world().rack_of(node);
        let racks = [0, 1].map(|rack| Vec::from_iter((0..6).map(Node).filter(|&node| rack_of(node) == Some(rack))));
        let annex = racks.into_iter().find(|it| simulation.world().has_most_voters_without(it)).expect("one has fewer");
        annex.iter().for_each(|&node| simulation.world().crash(node, Death::Killed));
        certify(simulation, client, "in the hall", 3).await?;
        annex.iter().for_each(|&node| simulation.world().start(node));
        simulation.sleep(A_WHILE).await;
        let version = simulation.world().store.version() + 1;
        certify(simulation, client, "in both", 3).await?;
        assert_eq!(BTreeSet::from_iter(replicas(simulation, version).into_iter().map(rack_of)).len(), 2);
        Ok(())
    });
}

#[test]
fn a_site_of_three_racks_works_without_any_one() {
    play_in_racks(0..3, &[6], 3, async |simulation, client, _| {
        for rack in 0..3 {
            simulation.sleep(A_WHILE).await;
            let lost = Vec::from_iter((0..6).map(Node).filter(|&node| simulation.world().rack_of(node) == Some(rack)));
            assert!(simulation.world().has_most_voters_without(&lost), "rack {rack} has most voters");
            lost.iter().for_each(|&node| simulation.world().crash(node, Death::Killed));
            certify(simulation, client, &format!("without rack {rack}"), 3).await?;
            lost.iter().for_each(|&node| simulation.world().start(node));
        }
        Ok(())
    });
}

#[test]
fn a_site_that_holds_no_blocks_can_be_drained_to_its_last_machine() {
    play(0..3, &[3, 2], async |simulation, client, _| {
        let (name, sites) = ("cube:side=4,seed=1", simulation.world().fleet.shares());
        let cube = crate::Problem::from_gallery(name, name.parse().expect("it is in the gallery"), 2, &sites[..1]);
        client.load(&Rc::new(cube)).await?;
        assert!(is_drained(simulation, Node(3)).await && is_drained(simulation, Node(4)).await);
        Ok(())
    });
}

#[test]
fn rot_in_the_replicas_is_mended_within_two_rounds() {
    play(0..4, &[3], async |simulation, client, _| {
        certify(simulation, client, "sound", 3).await?;
        for node in (0..3).map(Node) {
            simulation.world()[node].disk.replica.rot_from_here();
        }
        certify(simulation, client, "behind the rot", 3).await?;
        let version = simulation.world().store.version();
        simulation.sleep(2 * SCRUB_INTERVAL).await;
        assert_eq!(replicas(simulation, version).len(), 3);
        Ok(())
    });
}

#[test]
fn a_worker_stays_while_its_unmounted_disk_has_the_last_spare_of_a_destroyed_site() {
    play(0..4, &[5, 2], async |simulation, client, _| {
        let job = certify(simulation, client, "crossed", 6).await?;
        simulation.sleep(A_WHILE).await;
        let (name, keeper) = a_spare_at(simulation, &job, 0);
        simulation.world().crash(keeper, Death::Killed);
        [5, 6].into_iter().for_each(|node| destroy(simulation, Node(node), false));
        let disk = start_on_another_disk(simulation, keeper);
        assert!(!is_drained(simulation, keeper).await);

        let now = simulation.now();
        simulation.world().crash(keeper, Death::Killed);
        simulation.world()[keeper].disk.restore(now, disk);
        simulation.world().start(keeper);
        // The other machines have the rest of that site's blocks.
        assert!(is_drained(simulation, keeper).await && holders(simulation, name).len() >= 2);
        Ok(())
    });
}

#[test]
fn a_checkpoint_that_went_with_its_site_holds_up_no_drain_there() {
    play(0..4, &[2, 3], async |simulation, client, _| {
        let mut slow = order("slow", &problem(simulation, "cube:side=16,seed=1", 4));
        (slow.options.method, slow.options.audit) = (Some(Method::GaussSeidel), true);
        let mut job = submit(client, &slow).await?;
        while job.audited.is_empty() {
            job = client.watch(&job).await?.unwrap_or(job);
        }
        client.cancel(job.id).await?;
        assert!(simulation.auditor().catalog.jobs[&job.id].result.is_none());
        see_certified(client, submit(client, &order("crossed", &slow.problem)).await?).await?;
        simulation.sleep(A_WHILE).await;
        (2..5).for_each(|node| drop(start_on_another_disk(simulation, Node(node))));
        simulation.sleep(A_WHILE).await;
        assert!(losses(client).await?.is_empty() && is_drained(simulation, Node(2)).await);
        Ok(())
    });
}

#[test]
fn nothing_is_called_lost_while_the_site_of_its_spare_is_off() {
    play(0..4, &[2, 2, 2], async |simulation, client, _| {
        let job = certify(simulation, client, "crossed", 12).await?;
        simulation.sleep(A_WHILE).await;
        [4, 5].into_iter().for_each(|node| simulation.world().crash(Node(node), Death::PowerLoss));
        [2, 3].into_iter().for_each(|node| drop(start_on_another_disk(simulation, Node(node))));
        simulation.sleep(A_WHILE).await;
        assert_eq!(verdict(client, job.id).await?, Some(false));
        // Nor while only one of its machines is back, and has lost its disk.
        start_on_another_disk(simulation, Node(4));
        simulation.sleep(A_WHILE).await;
        assert_eq!(verdict(client, job.id).await?, Some(false));
        start_on_another_disk(simulation, Node(5));
        simulation.sleep(A_WHILE).await;
        assert_eq!(verdict(client, job.id).await?, Some(true));
        Ok(())
    });
}

#[test]
fn a_dead_machine_keeps_no_later_result_from_being_replaced() {
    play(0..3, &[5, 5], async |simulation, client, _| {
        simulation.world().network.is_closed_to_spares = true;
        (0..10).for_each(|node| simulation.world().crash(Node(node), Death::Killed));
        (0..10).for_each(|node| simulation.world().start(Node(node)));
        let cube = problem(simulation, "cube:side=4,seed=1", 8);
        client.load(&cube).await?;
        simulation.sleep(A_WHILE).await;
        let seated = ["lead/", "coordinator"].map(|seat| simulation.world().seated(seat)).concat();
        let others = Vec::from_iter((5..10).map(Node).filter(|it| !seated.contains(it)));
        simulation.world().crash(others[0], Death::Killed);
        simulation.sleep(A_WHILE).await;
        for key in ["monday", "tuesday", "wednesday"] {
            let mut order = order(key, &cube);
            order.options.keep_last = std::num::NonZeroU32::new(1);
            let job = see_certified(client, submit(client, &order).await?).await?;
            if key != "wednesday" {
                simulation.auditor().expect_deletion(job.id.0);
            }
            simulation.world().crash(others[1], Death::Killed);
            simulation.sleep(A_WHILE).await;
            simulation.world().start(others[1]);
            simulation.sleep(A_WHILE).await;
        }
        assert_eq!(simulation.auditor().catalog.job_lines().count(), 1);
        simulation.world().start(others[0]);
        Ok(())
    });
}

#[test]
fn spares_on_a_disk_that_hangs_cross_again() {
    play(0..4, &[4, 2], async |simulation, client, _| {
        let job = certify(simulation, client, "crossed", 12).await?;
        simulation.sleep(A_WHILE).await;
        let (name, keeper) = a_spare_at(simulation, &job, 0);
        simulation.world()[keeper].disk.reads_hang = true;
        simulation.sleep(SCRUB_INTERVAL + 3 * A_WHILE).await;
        assert!(holders(simulation, name).into_iter().any(|it| it.0 < 4 && it != keeper));
        simulation.world()[keeper].disk.reads_hang = false;
        Ok(())
    });
}

#[test]
fn so_does_a_manifest_of_which_that_disk_has_its_sites_only_copy() {
    play(0..4, &[3, 4], async |simulation, client, _| {
        let (name, sites) = ("cube:side=4,seed=1", simulation.world().fleet.shares());
        let cube = crate::Problem::from_gallery(name, name.parse().expect("it is in the gallery"), 8, &sites[..1]);
        let (cube, mut jobs) = (Rc::new(cube), Vec::new());
        for night in 0..8 {
            jobs.push(see_certified(client, submit(client, &order(&night.to_string(), &cube)).await?).await?);
        }
        simulation.sleep(A_WHILE).await;
        let manifest = jobs[0].result.expect("it is certified").manifest_blob();
        let keepers = || Vec::from_iter(holders(simulation, manifest).into_iter().filter(|it| it.0 >= 3));
        let sick = keepers();
        assert!(!sick.is_empty(), "the manifest has not crossed");
        sick.iter().for_each(|&node| simulation.world()[node].disk.reads_hang = true);
        simulation.sleep(SCRUB_INTERVAL + 3 * A_WHILE).await;
        assert!(keepers().len() > sick.len(), "it is only on {sick:?}");
        sick.iter().for_each(|&node| simulation.world()[node].disk.reads_hang = false);
        Ok(())
    });
}

#[test]
fn a_model_whose_spares_are_on_a_disk_that_hangs_is_not_called_lost() {
    play(0..4, &[4, 2], async |simulation, client, _| {
        let cube = problem(simulation, "cube:side=4,seed=1", 12);
        let uploaded = Rc::new(crate::Problem { gallery: None, ..crate::Problem::clone(&cube) });
        let job = see_certified(client, submit(client, &order("crossed", &uploaded)).await?).await?;
        simulation.sleep(A_WHILE).await;
        let rows = simulation.auditor().catalog.models[&job.model].rows.id;
        let names = simulation.auditor().names(rows);
        let here = |name| Vec::from_iter(holders(simulation, name).into_iter().filter(|it| it.0 < 4));
        let keeper = names.into_iter().map(here).find(|it| it.len() == 1).expect("the model has crossed")[0];
        simulation.world()[keeper].disk.reads_hang = true;
        (4..6).for_each(|node| simulation.world().crash(Node(node), Death::Killed));
        simulation.sleep(SCRUB_INTERVAL + 3 * A_WHILE).await;
        let enrolled_sites = Some(vec![crate::Fleet::site_name(0)]);
        let Ok(Reply::Losses(losses)) = client.ask(Request::Losses { enrolled_sites }).await? else {
            panic!("no losses were listed")
        };
        assert!(losses.iter().any(|it| it.job.is_none()) && losses.iter().all(|it| !it.is_for_good), "{losses:?}");
        simulation.world()[keeper].disk.reads_hang = false;
        (4..6).for_each(|node| simulation.world().start(Node(node)));
        Ok(())
    });
}

#[test]
fn a_cut_path_does_not_hold_up_the_drain_of_another_machine() {
    play(0..4, &[4], async |simulation, client, _| {
        for night in 0..12 {
            certify(simulation, client, &night.to_string(), 24).await?;
        }
        let others = Vec::from_iter((0..4).map(Node).filter(|&it| it != lead(simulation)));
        cut(simulation, vec![others[0]], vec![others[1]]);
        certify(simulation, client, "cut", 24).await?;
        simulation.sleep(A_WHILE / 3).await;
        assert!(is_drained(simulation, others[2]).await);
        Ok(())
    });
}

#[test]
fn a_right_hand_side_that_has_rotted_everywhere_is_called_lost() {
    play(0..4, &[3], async |simulation, client, _| {
        let cube = problem(simulation, "cube:side=4,seed=1", 3);
        let rhs = Source::File(cube.rhs.iter().map(|value| value + 1.0).collect());
        let job = see_certified(client, submit(client, &Order { rhs, ..order("own", &cube) }).await?).await?;
        let name = simulation.auditor().names(job.rhs.id)[0];
        // A worker that had it in memory would save it again.
        (0..3).for_each(|node| simulation.world().crash(Node(node), Death::Killed));
        (0..3).for_each(|node| simulation.world().start(Node(node)));
        simulation.sleep(A_WHILE).await;
        holders(simulation, name).into_iter().for_each(|node| _ = simulation.world()[node].disk.rotten.insert(name));
        simulation.sleep(A_WHILE).await;
        let (model, blocks) = (job.model, vec![name.block]);
        let loss =
            Loss { model, job: Some(job.id), is_of_evidence: true, blocks, is_for_good: true, dataset: name.dataset };
        assert_eq!(losses(client).await?, [loss]);
        assert_eq!(client.cluster().await?.sites[0].short_of_copies, 1);
        Ok(())
    });
}

#[test]
fn a_copy_reaches_the_other_rack_through_the_one_machine_that_has_a_path() {
    play_in_racks(0..8, &[6], 2, async |simulation, client, _| {
        certify(simulation, client, "before", 20).await?;
        let job = certify_across_a_cut(simulation, client, lead(simulation)).await?;
        simulation.auditor().judge_racks(job, &simulation.world())
    });
}

#[test]
fn any_worker_can_be_the_way_round_a_cut() {
    for bridge in (0..6).map(Node) {
        play(0..4, &[6], async move |simulation, client, _| {
            certify(simulation, client, "before", 20).await?;
            certify_across_a_cut(simulation, client, bridge).await.map(drop)
        });
    }
}

/// Of every other machine, only the `bridge` keeps its paths to the rest.
async fn certify_across_a_cut(simulation: &Simulation, client: &Client, bridge: Node) -> Result<JobId, Breach> {
    let (hall, annex) = (0..6).map(Node).filter(|&it| it != bridge).partition(|it| it.0 % 2 == bridge.0 % 2);
    cut(simulation, hall, annex);
    let job = submit(client, &order("cut", &problem(simulation, "cube:side=4,seed=1", 20))).await?;
    simulation.sleep(2 * A_WHILE).await;
    assert!(simulation.auditor().catalog.jobs[&job.id].result.is_some(), "the job has not ended");
    Ok(job.id)
}

#[test]
fn short_disks_keep_the_spares_that_a_new_site_has_no_room_for() {
    play(0..3, &[3, 2, 2], async |simulation, client, _| {
        let (name, sites) = ("cube:side=4,seed=1", simulation.world().fleet.shares());
        let cube = crate::Problem::from_gallery(name, name.parse().expect("it is in the gallery"), 8, &sites[..1]);
        [5, 6].into_iter().for_each(|node| simulation.world().crash(Node(node), Death::Killed));
        simulation.sleep(A_WHILE).await;
        let job = see_certified(client, submit(client, &order("crossed", &Rc::new(cube))).await?).await?;
        simulation.sleep(A_WHILE).await;
        simulation.auditor().judge_spares(job.id, &simulation.world())?;
        simulation.world().network.holds_shipments_up = true;
        [5, 6].into_iter().for_each(|node| simulation.world().start(Node(node)));
        simulation.sleep(A_WHILE).await;
        (3..7).for_each(|node| run_short(simulation, Node(node)));
        simulation.sleep(A_WHILE).await;
        simulation.auditor().judge_spares(job.id, &simulation.world())
    });
}

#[test]
fn spares_that_have_crossed_still_count_once_no_more_may() {
    play(0..4, &[5, 2], async |simulation, client, _| {
        let job = certify(simulation, client, "crossed", 6).await?;
        simulation.sleep(A_WHILE).await;
        simulation.world().network.is_closed_to_spares = true;
        (0..7).for_each(|node| simulation.world().crash(Node(node), Death::Killed));
        (0..7).for_each(|node| simulation.world().start(Node(node)));
        simulation.sleep(A_WHILE).await;
        let (_, keeper) = a_spare_at(simulation, &job, 0);
        simulation.world().crash(keeper, Death::Killed);
        // It may be a voter, as the next two are, and nothing is known without most of those.
        simulation.sleep(A_WHILE).await;
        [5, 6].into_iter().for_each(|node| drop(start_on_another_disk(simulation, Node(node))));
        simulation.sleep(A_WHILE).await;
        assert_eq!(verdict(client, job.id).await?, Some(false));
        start_on_another_disk(simulation, keeper);
        assert!(!is_drained(simulation, keeper).await);
        Ok(())
    });
}

#[test]
fn spares_cross_a_link_that_is_cut_but_for_its_leads() {
    cross_between_the_leads(&[2, 2, 2]);
}

#[test]
fn they_do_so_with_no_third_site_and_from_a_lead_that_has_no_copy() {
    cross_between_the_leads(&[6, 6]);
}

fn cross_between_the_leads(sites: &'static [usize]) {
    let size = sites[0] as u16;
    play(0..4, sites, async move |simulation, client, _| {
        client.load(&problem(simulation, "cube:side=4,seed=1", 24)).await?;
        let leads = simulation.world().seated("lead/");
        for pair in (0..size).flat_map(|one| (size..2 * size).map(move |other| [one, other].map(Node))) {
            if !pair.iter().all(|node| leads.contains(node)) {
                cut(simulation, vec![pair[0]], vec![pair[1]]);
            }
        }
        let job = certify(simulation, client, "round about", 24).await?;
        simulation.sleep(3 * A_WHILE).await;
        simulation.auditor().judge_spares(job.id, &simulation.world())
    });
}

#[test]
fn spares_at_a_silent_site_keep_their_result_from_being_replaced_once_no_more_may_cross() {
    play(0..4, &[3, 3], async |simulation, client, _| {
        let cube = problem(simulation, "cube:side=4,seed=1", 1);
        let night = async |key| {
            let mut order = order(key, &cube);
            order.options.keep_last = std::num::NonZeroU32::new(1);
            see_certified(client, submit(client, &order).await?).await
        };
        let crossed = night("monday").await?.id;
        simulation.sleep(A_WHILE).await;
        simulation.world().network.is_closed_to_spares = true;
        (0..6).for_each(|node| simulation.world().crash(Node(node), Death::Killed));
        for site in [0..3, 3..6] {
            site.for_each(|node| simulation.world().start(Node(node)));
            simulation.sleep(A_WHILE).await;
        }
        (3..6).for_each(|node| simulation.world().crash(Node(node), Death::Killed));
        simulation.sleep(A_WHILE).await;
        night("tuesday").await?;
        simulation.world().note_fault(30 * A_WHILE);
        simulation.sleep(30 * A_WHILE).await;
        assert!(simulation.auditor().catalog.jobs.contains_key(&crossed));
        (3..6).for_each(|node| simulation.world().start(Node(node)));
        Ok(())
    });
}

fn cut(simulation: &Simulation, one: Vec<Node>, other: Vec<Node>) {
    simulation.world().network.cuts.extend([(one.clone(), other.clone()), (other, one)]);
    simulation.world().note_fault(4 * A_WHILE);
}

async fn certify(simulation: &Simulation, client: &Client, key: &str, blocks: usize) -> Result<JobRecord, Breach> {
    see_certified(client, submit(client, &order(key, &problem(simulation, "cube:side=4,seed=1", blocks))).await?).await
}

async fn losses(client: &Client) -> Result<Vec<Loss>, Breach> {
    match client.ask(Request::Losses { enrolled_sites: None }).await? {
        Ok(Reply::Losses(losses)) => Ok(losses),
        other => panic!("{other:?}"),
    }
}

/// Whether a result is said to be lost for good, if it is missed.
async fn verdict(client: &Client, job: JobId) -> Result<Option<bool>, Breach> {
    Ok(losses(client).await?.iter().find(|loss| loss.job == Some(job)).map(|loss| loss.is_for_good))
}

/// Returns the moment that it has left, or after a while.
async fn is_drained(simulation: &Simulation, node: Node) -> bool {
    let deadline = simulation.now() + 2 * A_WHILE;
    simulation.world().drain(node);
    while !simulation.world()[node].retired && simulation.now() < deadline {
        simulation.sleep(Duration::from_millis(2)).await;
    }
    simulation.world()[node].retired
}

/// Returns the disk that it had, which may only be unmounted.
fn start_on_another_disk(simulation: &Simulation, node: Node) -> Image {
    let (disk, newest) = (simulation.world()[node].disk.image(), simulation.auditor().needed().pop_last());
    destroy(simulation, node, false);
    simulation.world()[node].folder.replaced_at = newest.map_or(0, |dataset| dataset.0 + 1);
    simulation.world().start(node);
    disk
}

fn run_short(simulation: &Simulation, node: Node) {
    simulation.auditor().short_disks.insert(node);
    let disk = Some(Pool { name: node.0.into(), bytes: 100 << 20 });
    simulation.world().tell(node, Input::Room(Room { disk, ..Room::default() }));
}

fn result_of(simulation: &Simulation, job: &JobRecord) -> Vec<BlobName> {
    simulation.auditor().names(job.result.expect("it is certified").id)
}

/// A block of another site, with the one worker of this site that has it.
fn a_spare_at(simulation: &Simulation, job: &JobRecord, site: usize) -> (BlobName, Node) {
    let spare = |name| {
        let mut here = holders(simulation, name);
        here.retain(|&node| simulation.world()[node].site == site);
        (here.len() == 1).then(|| (name, here[0]))
    };
    result_of(simulation, job).into_iter().find_map(spare).expect("the result has crossed")
}

fn holders(simulation: &Simulation, name: BlobName) -> Vec<Node> {
    let world = simulation.world();
    world.nodes().filter(|&node| world[node].disk.synced.contains_key(&name)).collect()
}

/// Those from which this version of the catalog could be restored.
fn replicas(simulation: &Simulation, version: u64) -> Vec<Node> {
    let world = simulation.world();
    world.nodes().filter(|&node| world[node].disk.replica.sound_version() >= version).collect()
}

fn lead(simulation: &Simulation) -> Node {
    simulation.world().seated("lead/")[0]
}
