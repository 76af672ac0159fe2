//! Repair does not wait for quiet: one machine goes, with an archive that is not empty and a job that never stops.

use std::{collections::BTreeSet, rc::Rc, time::Duration};

use freewheel_certificate::Tolerance;
use freewheel_iteration::Method;
use freewheel_protocol::{BlobName, Config, JobOptions, Reply, Request};

use super::sickness::add_spare_machines;
use crate::{
    Breach, Client, Dice, Fleet, Node, Order, Problem, Simulation, Source,
    audit::require,
    world::{Death, Image, SCRUB_INTERVAL},
};

/// From when a loss could be known until every copy is back.
const BOUND: Duration = Duration::from_secs(15);
/// For a lead to be replaced, and for the coordinator to hear from the next.
const NOTICE: Duration = Duration::from_secs(5);
/// Until a disk that hangs is given up.
const HANG: Duration = Duration::from_secs(20);

#[derive(Clone, Copy, Debug)]
enum Loss {
    Destroyed,
    BackEmpty,
    HungDisk,
    FailedDisk,
    Drained,
}

pub(super) async fn lose_a_machine(simulation: &Simulation, client: &Client, mut dice: Dice) -> Result<(), Breach> {
    add_spare_machines(simulation);
    client.await_cluster().await?;
    let (confirmed, endless) = fill_the_archive(simulation, client, &mut dice).await?;
    let endless = client.submit(client.load(&endless.problem).await?, &endless).await?.id;
    simulation.sleep(dice.seconds(0.1, 4.0)).await;

    let loss = dice.pick(&[Loss::Destroyed, Loss::BackEmpty, Loss::HungDisk, Loss::FailedDisk, Loss::Drained]);
    let (site, victims) = {
        let world = simulation.world();
        let target = &world[dice.pick(&Vec::from_iter(world.nodes()))];
        (target.site, Vec::from_iter(world.nodes().filter(|&node| world[node].machine == target.machine)))
    };
    simulation.auditor().note_fault(format_args!("{loss:?} of {victims:?}"));
    simulation.auditor().count(format!("losses: {loss:?}"));
    let known_at = simulation.now() + loss.inflict(simulation, &victims, &mut dice).await + NOTICE;

    let rarest = || confirmed.iter().find(|name| sound_copies(name, simulation) < 2);
    while let Some(name) = rarest() {
        require!(Durable, simulation.now() < known_at + BOUND, "after {loss:?}, {name:?} is still short of a copy");
        let is_known = simulation.now() >= known_at;
        if let Ok(Reply::Cluster(view)) = client.ask_once(Request::Cluster).await? {
            let is_whole = |it: &freewheel_protocol::SiteView| {
                it.name == Fleet::site_name(site) && it.reachable && it.short_of_copies == 0
            };
            let is_false = is_known && view.sites.iter().any(is_whole) && rarest().is_some();
            require!(TrueAnswers, !is_false, "after {loss:?}, every copy is said to be in place but {name:?} is not");
        }
        simulation.sleep(Duration::from_millis(100)).await;
    }
    while matches!(loss, Loss::Drained) && victims.iter().any(|&node| !simulation.world()[node].retired) {
        require!(Progress, simulation.now() < known_at + BOUND, "{victims:?} are still draining");
        simulation.sleep(Duration::from_millis(100)).await;
    }
    if !simulation.auditor().catalog.jobs[&endless].state.has_ended() {
        simulation.auditor().count("repairs while a job ran");
    }
    if !matches!(loss, Loss::BackEmpty) {
        victims.iter().for_each(|&node| destroy(simulation, node, true));
    }
    client.cancel(endless).await?;
    Ok(())
}

/// Gives the blobs of some results and of their model, and a job that will not end.
async fn fill_the_archive(
    simulation: &Simulation,
    client: &Client,
    dice: &mut Dice,
) -> Result<(Vec<BlobName>, Rc<Order>), Breach> {
    let sites = simulation.world().fleet.shares();
    let order = |key: String, name: &str, blocks, method, tolerance| {
        let problem = Problem::from_gallery(name, name.parse().expect("it is in the gallery"), blocks, &sites);
        let options = JobOptions {
            tolerance: Tolerance::relative(tolerance),
            time_limit_s: None,
            status_share: None,
            method,
            audit: false,
            priority: Default::default(),
            keep_last: None,
        };
        Order {
            key,
            problem: problem.into(),
            rhs: Source::Default,
            guess: Source::Default,
            options,
            member: None,
            weight: None,
        }
    };
    let quick = order(String::new(), "cube:side=4,seed=1", sites.len() + dice.count(0..=3), None, 1e-4);
    let model = client.load(&quick.problem).await?;
    for key in 0..Config::RECENT_JOBS + dice.count(1..=3) {
        let order = Rc::new(Order { key: key.to_string(), ..quick.clone() });
        client.see_through(client.submit(model, &order).await?).await?;
    }
    let auditor = simulation.auditor();
    let (model, results) = (&auditor.catalog.models[&model], auditor.catalog.jobs.values().filter_map(|it| it.result));
    let confirmed = results.chain([model.rows, model.rhs]).flat_map(|dataset| auditor.names(dataset.id)).collect();
    let endless = order("endless".into(), "basin:side=40", sites.len().max(2), Some(Method::GaussSeidel), 1e-13);
    Ok((confirmed, endless.into()))
}

impl Loss {
    /// Returns how long it is before anybody could know.
    async fn inflict(self, simulation: &Simulation, victims: &[Node], dice: &mut Dice) -> Duration {
        let unnoticed = match self {
            Self::HungDisk => SCRUB_INTERVAL + HANG,
            // A real worker also probes its disk.
            Self::FailedDisk => SCRUB_INTERVAL,
            _ => Duration::ZERO,
        };
        simulation.world().note_fault(unnoticed);
        for &node in victims {
            match self {
                Self::Destroyed | Self::BackEmpty => destroy(simulation, node, matches!(self, Self::Destroyed)),
                Self::HungDisk => {
                    let disk = &mut simulation.world()[node].disk;
                    (disk.stalled_until, disk.reads_hang) = (super::sickness::FOR_GOOD, true);
                }
                Self::FailedDisk => simulation.world()[node].disk.is_failing = true,
                Self::Drained => simulation.world().drain(node),
            }
        }
        if let Self::BackEmpty = self {
            simulation.sleep(dice.seconds(0.05, 3.0)).await;
            victims.iter().for_each(|&node| simulation.world().start(node));
        }
        unnoticed
    }
}

pub(super) fn destroy(simulation: &Simulation, node: Node, is_for_good: bool) {
    let world = &mut *simulation.world();
    let now = world.now;
    world.crash(node, Death::PowerLoss);
    world[node].disk.restore(now, Image::default());
    world[node].retired |= is_for_good;
}

/// On how many machines a blob could be read.
fn sound_copies(name: &BlobName, simulation: &Simulation) -> usize {
    let world = simulation.world();
    let sound = world.nodes().map(|node| &world[node]).filter(|it| !it.disk.is_failing && !it.disk.reads_hang);
    BTreeSet::from_iter(sound.filter(|it| it.disk.synced.contains_key(name)).map(|it| it.machine)).len()
}
