//! Repair does not wait for quiet. Every scene has an archive that is not empty, and a job that never stops.

use std::{rc::Rc, time::Duration};

use freewheel_certificate::Tolerance;
use freewheel_iteration::Method;
use freewheel_protocol::{BlobName, JobOptions, JobRecord, Reply, Request, Transaction, keys};

use super::{order, play, problem, see_certified, submit};
use crate::{
    Breach, Client, Dice, Node, Order, Simulation,
    world::{Death, Image, SCRUB_INTERVAL},
};

/// From when a loss could be known until every copy is back.
const BOUND: Duration = Duration::from_secs(10);
/// Until a disk that hangs is given up.
const HANG: Duration = Duration::from_secs(20);

struct Stage<'a> {
    simulation: &'a Simulation,
    client: &'a Client,
    results: Vec<JobRecord>,
    blobs: Vec<BlobName>,
    endless: Order,
    victim: Node,
}

impl<'a> Stage<'a> {
    async fn set(simulation: &'a Simulation, client: &'a Client, dice: &mut Dice, jobs: usize) -> Result<Self, Breach> {
        let (cube, mut results) = (problem(simulation, "cube:side=4,seed=1", 3), Vec::new());
        for key in 0..jobs {
            results.push(see_certified(client, submit(client, &order(&key.to_string(), &cube)).await?).await?);
        }
        let result = |job: &JobRecord| simulation.auditor().names(job.result.expect("it is certified").id);
        let blobs = results.iter().flat_map(result).collect();
        let usual = order("endless", &problem(simulation, "basin:side=40", 2));
        let (method, tolerance) = (Some(Method::GaussSeidel), Tolerance::relative(1e-13));
        let endless = Order { options: JobOptions { method, tolerance, ..usual.options }, ..usual };
        submit(client, &endless).await?;
        simulation.sleep(Duration::from_secs(3)).await;
        // A new lead looks at everything anyway.
        let world = simulation.world();
        let victim = dice.pick(&Vec::from_iter(world.nodes().filter(|node| !world.seated("lead/").contains(node))));
        Ok(Self { simulation, client, results, blobs, endless, victim })
    }

    fn destroy(&self, node: Node) {
        let mut world = self.simulation.world();
        let now = world.now;
        world.crash(node, Death::Killed);
        world[node].disk.restore(now, Image::default());
    }

    fn is_whole(&self) -> bool {
        let world = self.simulation.world();
        let sound = || world.nodes().map(|node| &world[node].disk).filter(|disk| !disk.is_failing && !disk.reads_hang);
        self.blobs.iter().all(|name| sound().filter(|disk| disk.synced.contains_key(name)).count() >= 2)
    }

    /// Once the site has said that something is short, it may not take that back too soon.
    async fn see_repaired(&self, within: Duration) -> Result<(), Breach> {
        let (deadline, mut has_noticed) = (self.simulation.now() + within, false);
        while !self.is_whole() {
            assert!(self.simulation.now() < deadline, "a confirmed block still has one copy");
            if let Ok(Reply::Cluster(view)) = self.client.ask_once(Request::Cluster).await? {
                let is_short = view.sites[0].short_of_copies > 0;
                assert!(is_short || !has_noticed || self.is_whole(), "it says that every copy is in place");
                has_noticed |= is_short;
            }
        }
        let auditor = self.simulation.auditor();
        let is_running = |job: &JobRecord| job.key == self.endless.key && !job.state.has_ended();
        assert!(auditor.counts.contains_key("jobs archived") && auditor.catalog.jobs.values().any(|it| is_running(it)));
        Ok(())
    }

    async fn wait_until(&self, within: Duration, what: &str, condition: impl Fn() -> bool) {
        let deadline = self.simulation.now() + within;
        while !condition() {
            assert!(self.simulation.now() < deadline, "waited in vain for {what}");
            self.simulation.sleep(Duration::from_millis(50)).await;
        }
    }
}

#[test]
fn a_machine_that_comes_back_empty_is_sent_the_archive() {
    play(0..4, &[2], async |simulation, client, dice| {
        let stage = Stage::set(simulation, client, dice, 7).await?;
        stage.destroy(stage.victim);
        simulation.sleep(Duration::from_secs(5)).await;
        simulation.world().start(stage.victim);
        stage.see_repaired(BOUND).await
    });
}

/// No other disk can take a copy at first, as if all were busy with other repairs.
#[test]
fn a_repair_of_the_archive_that_was_held_up_is_taken_up_again() {
    play(0..4, &[3], async |simulation, client, dice| {
        let stage = Stage::set(simulation, client, dice, 7).await?;
        let set_full = |is_full| (0..3).for_each(|node| simulation.world()[Node(node)].disk.is_full = is_full);
        set_full(true);
        stage.destroy(stage.victim);
        simulation.sleep(Duration::from_secs(20)).await;
        set_full(false);
        stage.see_repaired(3 * BOUND).await
    });
}

#[test]
fn a_result_that_is_archived_just_as_a_machine_dies_is_repaired() {
    play(0..24, &[3], async |simulation, client, dice| {
        let stage = Stage::set(simulation, client, dice, 4).await?;
        let mut later = Vec::new();
        for key in 0..4 {
            let order = Rc::new(Order { key: format!("later {key}"), ..stage.endless.clone() });
            later.push(submit(client, &order).await?.id);
        }
        for job in later {
            client.cancel(job).await?;
        }
        simulation.sleep(dice.seconds(0.001, 1.0)).await;
        stage.destroy(stage.victim);
        simulation.sleep(Duration::from_secs(3)).await;
        stage.see_repaired(BOUND).await
    });
}

#[test]
fn the_files_of_an_archived_job_go_soon_after_it_is_deleted() {
    play(0..4, &[2], async |simulation, client, dice| {
        let stage = Stage::set(simulation, client, dice, 7).await?;
        client.delete_job(stage.results[0].id).await?;
        let is_gone = || (0..2).all(|node| !simulation.world()[Node(node)].disk.synced.contains_key(&stage.blobs[0]));
        stage.wait_until(BOUND, "the files to go", is_gone).await;
        Ok(())
    });
}

#[test]
fn the_archive_on_a_disk_that_hangs_is_copied_again() {
    play(0..4, &[3], async |simulation, client, dice| {
        let stage = Stage::set(simulation, client, dice, 7).await?;
        simulation.world()[stage.victim].disk.reads_hang = true;
        simulation.world()[stage.victim].disk.stalled_until = Duration::from_secs(1000);
        stage.wait_until(SCRUB_INTERVAL + HANG + BOUND, "the copies", || stage.is_whole()).await;
        stage.see_repaired(BOUND).await
    });
}

#[test]
fn a_worker_whose_disk_hangs_is_drained_by_way_of_the_other_copies() {
    play(0..2, &[3], async |simulation, client, _| {
        client.load(&problem(simulation, "basin:side=40", 96)).await?;
        let lead = simulation.world().seated("lead/")[0];
        // Of two holders that seem well, the one with the lower number is asked first.
        let victim = Node(u16::from(lead == Node(0)));
        simulation.world()[victim].disk.reads_hang = true;
        simulation.world()[victim].disk.stalled_until = Duration::from_secs(1000);
        simulation.world().drain(victim);
        simulation.sleep(HANG + BOUND).await;
        assert!(simulation.world()[victim].retired);
        Ok(())
    });
}

#[test]
fn all_that_is_on_a_disk_that_fails_is_copied_again() {
    play(0..4, &[3], async |simulation, client, dice| {
        let stage = Stage::set(simulation, client, dice, 7).await?;
        simulation.world()[stage.victim].disk.is_failing = true;
        stage.see_repaired(SCRUB_INTERVAL + BOUND).await
    });
}

#[test]
fn last_copies_that_cannot_be_read_are_not_called_lost_and_keep_their_worker_until_they_can() {
    play(0..6, &[2], async |simulation, client, dice| {
        let stage = Stage::set(simulation, client, dice, 7).await?;
        let (keeper, loser) = (stage.victim, Node(1 - stage.victim.0));
        simulation.world()[keeper].disk.is_failing = true;
        stage.destroy(loser);
        simulation.world().start(loser);
        simulation.world().add_machine(0, 1, 1.0);
        simulation.world().drain(keeper);
        simulation.world().note_fault(3 * BOUND);
        simulation.sleep(3 * BOUND).await;
        let Ok(Reply::Losses(losses)) = client.ask(Request::Losses { enrolled_sites: None }).await? else {
            panic!("nobody tells of losses")
        };
        assert!(losses.len() >= 7 && losses.iter().all(|loss| !loss.is_for_good), "{losses:?}");
        assert!(!simulation.world()[keeper].retired);

        simulation.world()[keeper].disk.is_failing = false;
        stage.wait_until(3 * BOUND, "it to leave", || simulation.world()[keeper].retired).await;
        assert!(stage.is_whole());
        Ok(())
    });
}

/// At first no disk has room for its copies. The auditor counts them as it leaves.
#[test]
fn a_drain_that_misses_its_first_chance_ends_though_new_results_never_stop_coming() {
    play(0..2, &[4], async |simulation, client, dice| {
        let stage = Stage::set(simulation, client, dice, 7).await?;
        let cube = &problem(simulation, "cube:side=4,seed=1", 3);
        let model = client.load(cube).await?;
        let set_full = |is_full| (0..4).for_each(|node| simulation.world()[Node(node)].disk.is_full = is_full);
        set_full(true);
        simulation.world().drain(stage.victim);
        simulation.sleep(2 * BOUND).await;
        set_full(false);
        let deadline = simulation.now() + 3 * BOUND;
        let user = async |user| {
            for job in (0..).take_while(|_| !simulation.world()[stage.victim].retired) {
                assert!(simulation.now() < deadline, "the drain has not ended");
                see_certified(client, client.submit(model, &Rc::new(order(&format!("{user} {job}"), cube))).await?)
                    .await?;
            }
            Ok(())
        };
        futures::future::try_join_all((0..2).map(user)).await.map(drop)
    });
}

#[test]
fn a_worker_hands_over_its_blocks_of_another_site_which_can_then_have_them_back() {
    play(0..2, &[3, 3], async |simulation, client, _| {
        let model = client.load(&problem(simulation, "cube:side=4,seed=1", 2)).await?;
        let rows = simulation.auditor().catalog.models[&model].rows.id;
        let holder = |name| (3..6).map(Node).find(|&node| simulation.world()[node].disk.synced.contains_key(&name));
        let names = simulation.auditor().names(rows);
        let (name, far) = names.into_iter().find_map(|name| Some((name, holder(name)?))).expect("both sites have some");
        let bytes = simulation.world()[far].disk.synced[&name].clone();
        simulation.world().upload(Node(0), name, bytes, None);
        simulation.sleep(Duration::from_secs(1)).await;
        simulation.world().drain(Node(0));
        simulation.sleep(BOUND).await;
        let copies = |nodes: std::ops::Range<u16>| {
            nodes.filter(|&it| simulation.world()[Node(it)].disk.synced.contains_key(&name)).count()
        };
        assert!(simulation.world()[Node(0)].retired && copies(1..3) == 2);

        let now = simulation.now();
        for node in (3..6).map(Node) {
            // Most of the voters are there by now, and keep their votes.
            simulation.world().crash(node, Death::PowerLoss);
            simulation.world()[node].disk.lose_blobs(now);
            simulation.world().start(node);
        }
        simulation.sleep(BOUND).await;
        assert!(copies(3..6) >= 2);
        Ok(())
    });
}

/// The result is certified between its two terms, and the workers that have it are down when the second begins.
#[test]
fn nothing_is_called_lost_by_a_worker_that_leads_again() {
    play(0..4, &[4], async |simulation, client, _| {
        let basin = problem(simulation, "cube:side=4,seed=1", 4);
        see_certified(client, submit(client, &order("earlier", &basin)).await?).await?;
        let lead = simulation.world().seated("lead/")[0];
        simulation.world().crash(lead, Death::Killed);
        let job = see_certified(client, submit(client, &order("between", &basin)).await?).await?;
        simulation.world().start(lead);
        simulation.sleep(Duration::from_secs(2)).await;
        (0..4).map(Node).filter(|&node| node != lead).for_each(|node| simulation.world().crash(node, Death::Killed));
        simulation.sleep(BOUND).await;
        let Ok(Reply::Losses(losses)) = client.ask(Request::Losses { enrolled_sites: None }).await? else {
            panic!("no losses were listed")
        };
        assert!(!losses.iter().any(|it| it.job == Some(job.id) && it.is_for_good), "an intact result is called lost");
        (0..4).for_each(|node| simulation.world().start(Node(node)));
        Ok(())
    });
}

#[test]
fn nothing_is_called_lost_while_a_worker_on_the_roster_has_yet_to_start() {
    play(0..2, &[7], async |simulation, client, _| {
        let job =
            see_certified(client, submit(client, &order("late", &problem(simulation, "cube:side=4,seed=1", 4))).await?)
                .await?;
        let name = simulation.auditor().names(job.result.expect("it is certified").id)[0];
        // A third copy that was being written might outlast the crash.
        simulation.sleep(BOUND).await;
        // Its copies are moved to two disks that do not vote, or nothing would be answered without them.
        let voters = simulation.world().voters();
        let late = Vec::from_iter((0..7).map(Node).filter(|node| !voters.contains(node)).take(2));
        let early = Vec::from_iter((0..7).map(Node).filter(|node| !late.contains(node)));
        // The former lead is known to the next in any case.
        let lead = simulation.world().seated("lead/")[0];
        (0..7).for_each(|node| simulation.world().crash(Node(node), Death::Killed));
        let copies = Vec::from_iter((0..7).filter_map(|node| simulation.world()[Node(node)].disk.synced.remove(&name)));
        late.iter().for_each(|&node| drop(simulation.world()[node].disk.synced.insert(name, copies[0].clone())));
        early.iter().for_each(|&node| simulation.world().start(node));
        simulation.sleep(BOUND).await;
        if late.contains(&lead) {
            early.iter().for_each(|&node| simulation.world().crash(node, Death::Killed));
            early.iter().for_each(|&node| simulation.world().start(node));
        }
        let is_lost = async || match client.ask(Request::Losses { enrolled_sites: None }).await? {
            Ok(Reply::Losses(losses)) => Ok(losses.iter().find(|it| it.job == Some(job.id)).map(|it| it.is_for_good)),
            other => panic!("{other:?}"),
        };
        simulation.sleep(4 * BOUND).await;
        assert_eq!(is_lost().await?, Some(false));

        for node in late {
            let now = simulation.now();
            simulation.world()[node].disk.restore(now, Image::default());
            simulation.world().start(node);
        }
        simulation.sleep(BOUND).await;
        assert_eq!(is_lost().await?, Some(true));
        Ok(())
    });
}

#[test]
fn a_worker_that_was_written_off_under_an_earlier_lead_holds_no_verdict_back() {
    play(0..12, &[4], async |simulation, client, _| {
        let basin = problem(simulation, "cube:side=4,seed=1", 4);
        let job = see_certified(client, submit(client, &order("lost", &basin)).await?).await?;
        let lead = simulation.world().seated("lead/")[0];
        simulation.world().crash(lead, Death::Killed);
        let forget = Transaction { writes: vec![(keys::worker(lead.id()), None)], ..Transaction::default() };
        simulation.world().store.contents.transact(forget);
        simulation.sleep(BOUND).await;
        let others = Vec::from_iter((0..4).map(Node).filter(|&node| node != lead));
        let name = simulation.auditor().names(job.result.expect("it is certified").id)[0];
        let holders = others.into_iter().filter(|&node| simulation.world()[node].disk.synced.contains_key(&name));
        for node in Vec::from_iter(holders) {
            let now = simulation.now();
            simulation.world().crash(node, Death::Killed);
            simulation.world()[node].disk.restore(now, Image::default());
            simulation.world().start(node);
        }
        simulation.sleep(2 * BOUND).await;
        let Ok(Reply::Losses(losses)) = client.ask(Request::Losses { enrolled_sites: None }).await? else {
            panic!("no losses were listed")
        };
        assert!(losses.iter().any(|it| it.job == Some(job.id) && it.is_for_good), "{losses:?}");
        Ok(())
    });
}

/// The archive is first reviewed while the coordinator waits for more machines, when nothing may be deleted.
#[test]
fn what_could_not_be_collected_in_one_review_of_the_archive_is_in_another() {
    play(0..2, &[4], async |simulation, client, _| {
        let (cube, mut jobs) = (problem(simulation, "cube:side=4,seed=1", 4), Vec::new());
        for key in 0..7 {
            jobs.push(see_certified(client, submit(client, &order(&key.to_string(), &cube)).await?).await?);
        }
        let dead = simulation.auditor().names(jobs[0].result.expect("it is certified").id)[0];
        let bytes = (0..4).find_map(|node| simulation.world()[Node(node)].disk.synced.get(&dead).cloned());
        client.delete_job(jobs[0].id).await?;
        simulation.sleep(BOUND).await;
        (0..4).for_each(|node| simulation.world().crash(Node(node), Death::Killed));
        let voters = simulation.world().voters();
        let bystander = (0..4).map(Node).find(|node| !voters.contains(node)).expect("three vote");
        let early = [bystander, voters[0]];
        // The two that start lack nothing, or the archive would be reviewed again for that.
        let all = Vec::from_iter((0..4).flat_map(|node| simulation.world()[Node(node)].disk.synced.clone()));
        early.iter().for_each(|&node| simulation.world()[node].disk.synced.extend(all.clone()));
        // A deletion is not synced, so a crash can undo it.
        simulation.world()[bystander].disk.synced.insert(dead, bytes.expect("it had a copy"));
        early.iter().for_each(|&node| simulation.world().start(node));
        simulation.sleep(2 * BOUND).await;
        let is_kept = || simulation.world()[bystander].disk.synced.contains_key(&dead);
        assert!(is_kept(), "it was deleted on the word of a store that nobody has vouched for");

        simulation.world().forget(voters[1..].to_vec());
        simulation.sleep(2 * BOUND).await;
        assert!(!is_kept());
        Ok(())
    });
}
