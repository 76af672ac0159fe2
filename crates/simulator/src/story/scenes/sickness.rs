//! What a machine that is sick for good may cost a job, in simulated time.

use std::{ops::Range, pin::pin, rc::Rc, time::Duration};

use freewheel_protocol::{ModelId, Reply, Request};
use futures::future::{Either, select};

use super::{far_lead, order, play, problem, see_certified, submit};
use crate::{Breach, Client, Fleet, Node, Order, Problem, Simulation, Source, story::sickness::Sickness, world::World};

const MOST_DELAY: Duration = Duration::from_secs(2);

/// From its submission to its certificate.
async fn time_a_job(simulation: &Simulation, client: &Client, order: &Order) -> Result<Duration, Breach> {
    let (model, began) = (client.load(&order.problem).await?, simulation.now());
    see_certified(client, client.submit(model, &Rc::new(order.clone())).await?).await?;
    Ok(simulation.now() - began)
}

fn night(basin: &Rc<Problem>, night: u32) -> Order {
    Order { rhs: Source::Night(night), ..order(&night.to_string(), basin) }
}

fn assert_no_long_delay(sickness: Sickness, seeds: Range<u64>) {
    play(seeds, &[4, 4, 4], async move |simulation, client, dice| {
        let basin = problem(simulation, "basin:side=12,seed=1", 12);
        let calm = time_a_job(simulation, client, &night(&basin, 1)).await?;
        let strike = async {
            simulation.sleep(calm / 2).await;
            sickness.strike(simulation, 20.0, dice)
        };
        let second = night(&basin, 2);
        let (struck, _) = futures::join!(time_a_job(simulation, client, &second), strike);
        let (struck, next) = (struck?, time_a_job(simulation, client, &night(&basin, 3)).await?);
        assert!(
            struck.max(next) < calm + MOST_DELAY,
            "held up by {sickness:?}: {struck:?} and {next:?}, against {calm:?}"
        );
        Ok(())
    });
}

#[test]
fn no_sickness_holds_a_job_up_for_long() {
    Sickness::ALL.into_iter().for_each(|sickness| assert_no_long_delay(sickness, 0..2));
}

#[test]
fn a_cut_between_sites_holds_no_job_up_for_long_on_many_seeds() {
    std::thread::scope(|scope| {
        for first in (0..60).step_by(5) {
            scope.spawn(move || assert_no_long_delay(Sickness::SitesCut, first..first + 5));
        }
    });
}

/// Under a fault that lasts, a job that waited for it would never end.
async fn assert_ends_soon(
    simulation: &Simulation,
    client: &Client,
    model: ModelId,
    order: Order,
) -> Result<(), Breach> {
    let solve = async { see_certified(client, client.submit(model, &Rc::new(order)).await?).await };
    match select(pin!(solve), pin!(simulation.sleep(Duration::from_secs(20)))).await {
        Either::Left((job, _)) => job.map(drop),
        Either::Right(_) => panic!("the job waited for what was sick"),
    }
}

/// The site has two machines of one slot, and one of so many, which sickens.
fn assert_machine_is_not_waited_for(slots: usize, sicken: fn(&mut World, Node)) {
    play(0..3, &[2], async move |simulation, client, _| {
        simulation.world().add_machine(0, slots, 1.0);
        simulation.sleep(Duration::from_secs(5)).await;
        let on_disk = problem(simulation, "basin:side=12,seed=1", 32);
        let model = client.load(&on_disk).await?;
        time_a_job(simulation, client, &order("in memory", &problem(simulation, "basin:side=12,seed=2", 32))).await?;
        (2..2 + slots as u16).for_each(|slot| sicken(&mut simulation.world(), Node(slot)));
        assert_ends_soon(simulation, client, model, night(&on_disk, 1)).await
    });
}

fn hang_syncs(world: &mut World, slot: Node) {
    world[slot].disk.stalled_until = world.now + Duration::from_secs(1_000_000);
}

fn hang_disk(world: &mut World, slot: Node) {
    hang_syncs(world, slot);
    world[slot].disk.reads_hang = true;
}

#[test]
fn a_hung_disk_is_not_waited_for_on_a_machine_like_the_others() {
    assert_machine_is_not_waited_for(1, hang_disk);
}

#[test]
fn a_hung_disk_is_not_waited_for_though_most_of_the_workers_share_it() {
    assert_machine_is_not_waited_for(6, hang_disk);
    assert_machine_is_not_waited_for(6, hang_syncs);
}

#[test]
fn a_processor_that_crawls_is_not_waited_for_though_most_of_the_workers_share_it() {
    assert_machine_is_not_waited_for(6, |world, slot| world[slot].throttle = 100.0);
}

/// One of them is the coordinator. A detour has one relay, and these two would need one at each end.
fn assert_two_leads_with_no_way_out_are_not_waited_for(machines: &[usize]) {
    play(0..3, machines, async |simulation, client, _| {
        let basin = problem(simulation, "basin:side=8,seed=1", 6);
        let model = client.load(&basin).await?;
        let coordinator = simulation.world().seated("coordinator")[0];
        for lead in [coordinator, far_lead(simulation)] {
            let world = &mut *simulation.world();
            let far = Vec::from_iter(world.nodes().filter(|&node| world[node].site != world[lead].site));
            world.network.cuts.extend([(vec![lead], far.clone()), (far, vec![lead])]);
        }
        assert_ends_soon(simulation, client, model, night(&basin, 1)).await
    });
}

#[test]
fn two_leads_with_no_way_out_are_not_waited_for_beside_a_third_site() {
    assert_two_leads_with_no_way_out_are_not_waited_for(&[3, 3, 3]);
}

#[test]
fn two_leads_with_no_way_out_are_not_waited_for_though_there_is_no_third_site() {
    assert_two_leads_with_no_way_out_are_not_waited_for(&[3, 3]);
}

#[test]
fn a_site_that_is_cut_off_as_a_whole_keeps_its_lead() {
    play(0..2, &[3, 3], async |simulation, _, _| {
        simulation.sleep(Duration::from_secs(5)).await;
        let leads = simulation.world().seated("lead/");
        let [north, east] = [0..3, 3..6].map(|site| Vec::from_iter(site.map(Node)));
        simulation.world().network.cuts.extend([(north.clone(), east.clone()), (east, north)]);
        simulation.sleep(Duration::from_secs(30)).await;
        assert_eq!(simulation.world().seated("lead/"), leads);
        Ok(())
    });
}

#[test]
fn what_a_hung_disk_holds_is_copied_again() {
    play(0..3, &[4], async |simulation, client, dice| {
        let basin = problem(simulation, "basin:side=12,seed=1", 8);
        let model = client.load(&basin).await?;
        let victim = Sickness::HungDisk.strike(simulation, 1.0, dice);
        time_a_job(simulation, client, &night(&basin, 1)).await?;
        simulation.sleep(Duration::from_secs(30)).await;

        let (auditor, world) = (simulation.auditor(), simulation.world());
        for name in auditor.names(auditor.catalog.models[&model].rows.id) {
            let sound = world.nodes().filter(|&node| node != victim && world[node].disk.synced.contains_key(&name));
            assert!(sound.count() >= 2, "{name:?} has one copy that can be read");
        }
        Ok(())
    });
}

#[test]
fn a_worker_that_is_set_aside_says_why_and_is_taken_back_once_it_is_well() {
    play(0..3, &[4], async |simulation, client, dice| {
        let basin = problem(simulation, "basin:side=12,seed=1", 8);
        see_certified(client, submit(client, &night(&basin, 1)).await?).await?;
        let victim = Sickness::FullDisk.strike(simulation, 1.0, dice);
        let view_after = async |number| {
            time_a_job(simulation, client, &night(&basin, number)).await?;
            simulation.sleep(Duration::from_secs(1)).await;
            let Ok(Reply::Workers(workers, _)) = client.ask(Request::Workers { site: Fleet::site_name(0) }).await?
            else {
                panic!("the site has no workers")
            };
            Ok(workers.into_iter().find(|worker| worker.id == victim.id()).expect("it is listed"))
        };
        let sick = view_after(2).await?;
        assert!(sick.aside.is_some_and(|why| why.contains("disk")) && sick.units.is_empty());
        // A reader must still be told of its copies, in case the other holder's disk hangs.
        let dataset = simulation.auditor().catalog.models.values().next().expect("one is loaded").rows.id;
        let places = client.ask(Request::Locate { site: Fleet::site_name(0), dataset, blocks: None }).await?;
        assert!(
            matches!(&places, Ok(Reply::Locations(all)) if all.iter().all(|it| it.copies.len() >= 2)),
            "{places:?}"
        );

        simulation.world()[victim].disk.is_full = false;
        simulation.sleep(Duration::from_secs(20)).await;
        let well = view_after(3).await?;
        assert!(well.aside.is_none() && !well.units.is_empty());
        Ok(())
    });
}
