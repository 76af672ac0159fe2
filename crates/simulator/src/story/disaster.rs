//! Results get their spares, in a storm or in peace. Then a rack or a site is lost, or disks run short, once or twice.

use std::{collections::BTreeSet, rc::Rc, time::Duration};

use freewheel_certificate::Tolerance;
use freewheel_iteration::Method;
use freewheel_protocol::{BlobName, Input, JobId, JobOptions, Pool, Reply, Request, Room};
use futures::future::try_join;

use super::{faults, repair::destroy, users::draw_order};
use crate::{Breach, Client, Dice, Fleet, Node, Order, Problem, Simulation, Source, audit::require};

/// From when the last fault has healed, until what is said of every result must be true...
const NOTICE: Duration = Duration::from_secs(10);
/// ...and until each has all its spares.
const BOUND: Duration = Duration::from_secs(60);
/// The others stand in for a site that has been silent for this long.
const ABSENCE: Duration = Duration::from_secs(10);
const GLANCE: Duration = Duration::from_millis(150);

#[derive(Clone, Copy, Debug)]
enum Disaster {
    Rack,
    TwoMachines,
    Site,
    SiteRebuilt,
    ShortDisks,
}

pub(super) fn reshape(fleet: &mut Fleet, dice: &mut Dice) {
    (fleet.racks, fleet.blocks) = (dice.pick(&[0, 2, 2, 3]), 1);
    let sites = dice.pick(&[1, 2, 3, 3, 3]);
    fleet.sites.resize(sites.max(fleet.sites.len()), vec![(1, 1.0); dice.count(2..=4)]);
    fleet.sites[0].extend(vec![(1, 1.0); dice.count(0..=2)]);
}

pub(super) async fn outlast(simulation: &Simulation, client: &Client, mut dice: Dice) -> Result<(), Breach> {
    let (is_stormy, (_, storm)) = (dice.chance(0.5), faults::storm(simulation, dice.fork()));
    let storm = async { if is_stormy { storm.await.map(drop) } else { Ok(()) } };
    let (endless, ()) = try_join(work(simulation, client, is_stormy, dice.fork()), storm).await?;
    // A storm may take more than any promise allows, and rot shows only later.
    simulation.world().note_fault(Duration::ZERO);
    let mut results = await_spares(simulation, client, !is_stormy).await?;
    if let Some(job) = endless {
        client.cancel(job).await?;
    }
    for _ in 0..dice.count(1..=2) {
        let sites = BTreeSet::from_iter(nodes_of(simulation).into_iter().map(|node| simulation.world()[node].site));
        let mut disasters = vec![Disaster::ShortDisks];
        if sites.len() > 1 {
            disasters.extend([Disaster::Rack, Disaster::TwoMachines, Disaster::Site, Disaster::SiteRebuilt]);
        } else if simulation.world().fleet.racks > 0 && simulation.world().fleet.sites.len() == 1 && !is_stormy {
            disasters.push(Disaster::Rack);
        }
        let disaster = dice.pick(&disasters);
        simulation.auditor().count(format!("disasters: {disaster:?}"));
        disaster.strike(simulation, &mut dice).await;
        for &job in &results {
            read(simulation, client, job).await?;
        }
        let left = await_spares(simulation, client, false).await?;
        require!(Durable, left.is_superset(&results), "after {disaster:?}, only {left:?} are left of {results:?}");
        results = left;
    }
    Ok(())
}

/// Certifies a few nights, and perhaps begins a job that will not end.
async fn work(
    simulation: &Simulation,
    client: &Client,
    is_stormy: bool,
    mut dice: Dice,
) -> Result<Option<JobId>, Breach> {
    let fleet = simulation.world().fleet.clone();
    client.await_cluster().await?;
    let workers = nodes_of(simulation).len() as u32;
    while !is_stormy && client.cluster().await?.sites.iter().map(|site| site.workers).sum::<u32>() < workers {}
    let mut sites = fleet.shares();
    sites.truncate(dice.pick(&[1, 2, 3, 3]));
    let order = |name: &str, blocks, method, tolerance, dice: &mut Dice| {
        let problem = Rc::new(Problem::from_gallery(name, name.parse().expect("it is in the gallery"), blocks, &sites));
        let drawn = draw_order(name.into(), &problem, None, &fleet, dice);
        let (tolerance, audit) = (Tolerance::relative(tolerance), false);
        let options = JobOptions { tolerance, time_limit_s: None, method, audit, keep_last: None, ..drawn.options };
        Order { rhs: Source::Default, guess: Source::Default, options, ..drawn }
    };
    let night = order("cube:side=4,seed=1", sites.len() + dice.count(0..=4), None, 1e-4, &mut dice);
    let (model, mut endless) = (client.load(&night.problem).await?, None);
    if dice.chance(0.05) {
        let mut order = order("basin:side=40", sites.len().max(2), Some(Method::GaussSeidel), 1e-13, &mut dice);
        order.options.priority = night.options.priority;
        endless = Some(client.submit(client.load(&order.problem).await?, &order.into()).await?.id);
        simulation.sleep(NOTICE).await;
    }
    for key in 0..dice.count(1..=7) {
        let rhs = Source::File(night.problem.rhs.iter().map(|value| value + dice.between(0.0, 1.0)).collect());
        let order = Rc::new(Order { key: key.to_string(), rhs, ..night.clone() });
        let job = client.see_through(client.submit(model, &order).await?).await?;
        if !is_stormy {
            if fleet.racks > 0 && fleet.mishaps == 0.0 && job.result.is_some() {
                simulation.auditor().judge_racks(job.id, &simulation.world())?;
            }
            if fleet.mishaps == 0.0 {
                simulation.auditor().judge_manifests(&simulation.world())?;
            }
            glance(simulation, client, true).await?;
        }
    }
    Ok(endless)
}

/// Asks what each result would survive. Gives those that are said to have all their spares.
async fn glance(simulation: &Simulation, client: &Client, is_peaceful: bool) -> Result<BTreeSet<JobId>, Breach> {
    let Ok(Reply::Safety(safety)) = client.ask_once(Request::Safety(None)).await? else { return Ok(BTreeSet::new()) };
    // Rot takes a copy only when that is read.
    let last_loss = |node: Node| simulation.world()[node].disk.destroyed.values().map(|&(at, _)| at).max();
    let calm_from = nodes_of(simulation).into_iter().filter_map(last_loss).fold(simulation.calm_from(), Duration::max);
    let is_known = is_peaceful || simulation.now() > calm_from + NOTICE;
    let claims = Vec::from_iter(safety.results.iter().filter_map(|it| Some((it.job, it.survival?))));
    for &(job, claim) in claims.iter().filter(|_| is_known) {
        simulation.auditor().judge_claim(job, claim, &simulation.world())?;
    }
    let safe = claims.iter().filter(|(_, it)| it.is_readable && (it.site_with_equations || !safety.copies_off_site));
    Ok(safe.map(|&(job, _)| job).collect())
}

/// Waits until every result of which nothing is lost has its spares, and is said to. Gives those results.
async fn await_spares(simulation: &Simulation, client: &Client, is_peaceful: bool) -> Result<BTreeSet<JobId>, Breach> {
    let began = simulation.now();
    loop {
        let said_to_be_safe = glance(simulation, client, is_peaceful).await?;
        let verdict = (|| {
            let (auditor, world) = (simulation.auditor(), simulation.world());
            let certified = auditor.catalog.jobs.values().filter(|job| job.result.is_some()).map(|job| job.id);
            let whole = BTreeSet::from_iter(certified.filter(|&job| auditor.is_whole(job, &world)));
            require!(Durable, world.nodes().all(|node| world[node].disk.rotten.is_empty()), "rot goes unnoticed");
            whole.iter().try_for_each(|&job| auditor.judge_spares(job, &world))?;
            require!(
                TrueAnswers,
                whole.is_subset(&said_to_be_safe),
                "{whole:?} are safe, not only {said_to_be_safe:?}"
            );
            Ok(whole)
        })();
        if verdict.is_ok() || simulation.now() > simulation.calm_from().max(began) + BOUND {
            return verdict;
        }
        simulation.sleep(GLANCE.max((simulation.now() - began) / 10)).await;
    }
}

/// Finds every blob of a result and of its equations as a reader would, by asking the sites.
async fn read(simulation: &Simulation, client: &Client, job: JobId) -> Result<(), Breach> {
    let (mut unread, deadline) = (simulation.auditor().blobs_of(job).concat(), simulation.now() + BOUND);
    while let Some(&sought @ BlobName { dataset, .. }) = unread.first() {
        require!(Durable, simulation.now() < deadline, "no site can give {sought:?} of job {job}");
        for site in client.cluster().await?.sites.into_iter().filter(|site| site.reachable) {
            let answer = client.ask_once(Request::Copies { site: site.name, dataset, blocks: None }).await?;
            let (Ok(Reply::Locations(locations)), world) = (answer, simulation.world()) else { continue };
            unread.retain(|name| {
                let mut holders = locations.iter().filter(|it| it.block == name.block).flat_map(|it| &it.copies);
                name.dataset != dataset
                    || !holders.any(|(_, it)| world[Node::of(it.worker)].disk.synced.contains_key(name))
            });
        }
    }
    if let Ok(Reply::Losses(losses)) = client.ask(Request::Losses { enrolled_sites: None }).await? {
        let is_given_up = losses.iter().any(|loss| loss.job == Some(job) && loss.is_for_good);
        require!(TrueAnswers, !is_given_up, "the result of job {job} is said to be lost, and has just been read");
    }
    simulation.auditor().count("results read after a disaster");
    Ok(())
}

fn nodes_of(simulation: &Simulation) -> Vec<Node> {
    simulation.world().nodes().collect()
}

impl Disaster {
    async fn strike(self, simulation: &Simulation, dice: &mut Dice) {
        let (nodes, world) = (nodes_of(simulation), || simulation.world());
        let [target, other] = [(); 2].map(|()| dice.pick(&nodes));
        let (site, share_that_is_short) = (world()[target].site, dice.pick(&[0.3, 1.0]));
        let is_struck = |&node: &Node| {
            let world = world();
            match self {
                Self::Rack => world[node].site == site && world.rack_of(node) == world.rack_of(target),
                Self::TwoMachines => [target, other].iter().any(|&it| world[it].machine == world[node].machine),
                Self::Site | Self::SiteRebuilt => world[node].site == site,
                Self::ShortDisks => dice.chance(share_that_is_short),
            }
        };
        let victims = Vec::from_iter(nodes.iter().copied().filter(is_struck));
        simulation.auditor().note_fault(format_args!("{self:?} of {victims:?}"));
        if let Self::ShortDisks = self {
            return run_short(simulation, &victims, dice).await;
        }
        victims.iter().for_each(|&node| destroy(simulation, node, !matches!(self, Self::SiteRebuilt)));
        match self {
            Self::SiteRebuilt => {
                let lasts = dice.seconds(0.1, 40.0);
                world().note_fault(lasts);
                simulation.sleep(lasts).await;
                return victims.iter().for_each(|&node| world().start(node));
            }
            Self::Site => world().note_fault(ABSENCE),
            _ => {
                for site in BTreeSet::from_iter(victims.iter().map(|&node| world()[node].site)) {
                    (0..2).for_each(|_| world().add_machine(site, 1, 1.0));
                }
                world().note_fault(Duration::ZERO);
            }
        }
        world().forget(victims);
    }
}

/// Leads are paused meanwhile, so that two may each be making room.
async fn run_short(simulation: &Simulation, victims: &[Node], dice: &mut Dice) {
    let tell = |disk: fn(Node) -> Option<Pool>| {
        victims
            .iter()
            .for_each(|&it| simulation.world().tell(it, Input::Room(Room { disk: disk(it), ..Room::default() })));
    };
    simulation.auditor().short_disks.extend(victims);
    tell(|node| Some(Pool { name: node.0.into(), bytes: 100 << 20 }));
    for _ in 0..dice.count(0..=3) {
        simulation.sleep(dice.seconds(0.0005, 0.5)).await;
        let (lead, lasts) = (dice.pick(&simulation.world().seated("lead/")), dice.seconds(0.3, 4.0));
        let life = simulation.world().pause(lead);
        simulation.world().note_fault(lasts);
        simulation.sleep(lasts).await;
        simulation.world().resume(lead, life);
    }
    simulation.sleep(dice.seconds(1.0, 8.0)).await;
    tell(|_| None);
    // Until then an order to delete may be on its way.
    simulation.world().note_fault(NOTICE);
    simulation.sleep(NOTICE).await;
}
