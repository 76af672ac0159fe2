//! A scheduler lends nodes to the fleet's sites, mistreats them, and takes them back without notice.
//!
//! The auditor sees no guest's disk. So every promise is judged as if those had been wiped already.

use std::time::Duration;

use freewheel_protocol::{Reply, Request};
use futures::future::{join_all, try_join3};

use super::{chain, crowd, faults, repair::destroy, series, switches, users};
use crate::{
    Breach, Client, Dice, Fleet, Node, Simulation,
    audit::require,
    world::{Cue, Death, Image},
};

const TIME_TO_COUNT: Duration = Duration::from_secs(60);

#[derive(Clone, Copy, Debug)]
enum Mishap {
    Killed,
    PowerLoss,
    /// At the same address, with an empty disk.
    Restart,
    Pause,
    Isolate,
    IsolateOneWay,
    CutOnePath,
    FullDisk,
    StalledDisk,
    Rot,
}

const MISHAPS: [Mishap; 10] = {
    use Mishap::*;
    [Killed, PowerLoss, Restart, Pause, Isolate, IsolateOneWay, CutOnePath, FullDisk, StalledDisk, Rot]
};

/// With one block a site, guests would seldom be given any.
pub(super) fn reshape(fleet: &mut Fleet, dice: &mut Dice) {
    fleet.blocks = fleet.blocks.max(dice.pick(&[2, 4, 8]));
}

pub(super) async fn work_with_guests(simulation: &Simulation, client: &Client, mut dice: Dice) -> Result<(), Breach> {
    let (last_fault, storm) = faults::storm(simulation, dice.fork());
    let (until, kind, users_dice) = (last_fault.max(dice.seconds(2.0, 6.0)), dice.count(0..=9), dice.fork());
    let work = async {
        match kind {
            0 => chain::step_through(simulation, users_dice, false).await,
            1 => series::step_through(simulation, until, users_dice).await,
            2 => switches::work_through(simulation, until, users_dice).await,
            3 => crowd::work(simulation, until, users_dice).await,
            _ => users::work(simulation, until, users_dice).await,
        }
    };
    let allocations = Vec::from_iter((0..dice.count(1..=4)).map(|_| allocate(simulation, until, dice.fork())));
    try_join3(work, storm, async { Ok(join_all(allocations).await) }).await?;
    restart_the_stranded(simulation);
    see_that_all_are_counted(simulation, client).await?;
    see_that_nothing_is_left(simulation, client).await
}

async fn allocate(simulation: &Simulation, until: Duration, mut dice: Dice) {
    simulation.sleep(until.mul_f64(dice.between(0.0, 1.0).powi(3))).await;
    let (site, mut guests) = (dice.count(0..=simulation.world().fleet.sites.len() - 1), Vec::new());
    for _ in 0..dice.count(1..=5) {
        simulation.auditor().note_fault(format_args!("a guest joins site {site}"));
        simulation.world().note_fault(Duration::ZERO);
        guests.push(simulation.world().add_guest(site, dice.pick(&[0.3, 0.5, 0.5, 1.0, 5.0])));
        simulation.sleep(dice.seconds(0.001, 0.3)).await;
    }
    for _ in 0..dice.count(0..=3) {
        simulation.sleep(dice.seconds(0.1, 2.0)).await;
        if dice.chance(0.5) {
            simulation
                .wait_for(Some(dice.pick(&[Cue::Saving, Cue::Proposed, Cue::Elected])), Duration::from_secs(1))
                .await;
        }
        let (mishap, share) = (dice.pick(&MISHAPS), dice.pick(&[0.3, 0.5, 1.0]));
        let victims = Vec::from_iter(guests.iter().copied().filter(|_| dice.chance(share)));
        // Some are away for so long that they are forgotten.
        let lasts = if dice.chance(0.1) { dice.seconds(15.0, 50.0) } else { dice.seconds(0.05, 4.0) };
        simulation.auditor().note_fault(format_args!("{mishap:?} of guests {victims:?} for {lasts:.2?}"));
        simulation.auditor().count(format!("mishaps of guests: {mishap:?}"));
        mishap.inflict(simulation, victims, lasts, &mut dice).await;
    }
}

impl Mishap {
    async fn inflict(self, simulation: &Simulation, victims: Vec<Node>, lasts: Duration, dice: &mut Dice) {
        let (world, now) = (|| simulation.world(), simulation.now());
        let last = || {
            world().note_fault(lasts);
            simulation.sleep(lasts)
        };
        let mut others = Vec::from_iter(world().nodes());
        others.extend(world().guests().filter(|guest| !victims.contains(guest)));
        match self {
            Self::Killed | Self::PowerLoss | Self::Restart => {
                let death = if matches!(self, Self::PowerLoss) { Death::PowerLoss } else { Death::Killed };
                for &guest in &victims {
                    world().crash(guest, death);
                    world()[guest].disk.restore(now, Image::default());
                    world()[guest].retired |= !matches!(self, Self::Restart);
                }
                last().await;
                victims.iter().for_each(|&guest| world().start(guest));
            }
            Self::Pause => {
                let lives = Vec::from_iter(victims.iter().map(|&guest| (guest, world().pause(guest))));
                last().await;
                lives.into_iter().for_each(|(guest, life)| world().resume(guest, life));
            }
            Self::Isolate | Self::IsolateOneWay | Self::CutOnePath => {
                let others = if matches!(self, Self::CutOnePath) { vec![dice.pick(&others)] } else { others };
                let both = [(victims.clone(), others.clone()), (others, victims)];
                let cuts = if matches!(self, Self::IsolateOneWay) { vec![dice.pick(&both)] } else { both.into() };
                world().network.cuts.extend(cuts.clone());
                last().await;
                faults::remove_once(&mut world().network.cuts, &cuts);
            }
            Self::FullDisk => {
                victims.iter().for_each(|&guest| world()[guest].disk.is_full = true);
                last().await;
                victims.iter().for_each(|&guest| world()[guest].disk.is_full = false);
            }
            Self::StalledDisk => {
                victims.iter().for_each(|&guest| world()[guest].disk.stalled_until = now + lasts);
                last().await;
            }
            Self::Rot => {
                for guest in victims {
                    let disk = &mut world()[guest].disk;
                    disk.rotten.extend(disk.synced.keys().filter(|_| dice.chance(0.5)));
                }
            }
        }
    }
}

/// If all the workers that a guest was told of have been replaced at once, it must be told of the new ones.
fn restart_the_stranded(simulation: &Simulation) {
    let world = &mut *simulation.world();
    let is_stranded = |&guest: &Node| !world.nodes().any(|node| node < guest && world[node].site == world[guest].site);
    for guest in Vec::from_iter(world.guests().filter(is_stranded)) {
        world.crash(guest, Death::Killed);
        world.start(guest);
    }
}

/// Whatever has happened, each site's lead comes to list just the guests that are running.
async fn see_that_all_are_counted(simulation: &Simulation, client: &Client) -> Result<(), Breach> {
    let (deadline, sites) = (simulation.now() + TIME_TO_COUNT, simulation.world().fleet.sites.len());
    for site in 0..sites {
        let running = {
            let world = simulation.world();
            Vec::from_iter(world.guests().filter(|&guest| world[guest].site == site))
        };
        loop {
            let Ok(Reply::Workers(listed, _)) = client.ask(Request::Guests { site: Fleet::site_name(site) }).await?
            else {
                continue;
            };
            if listed.iter().any(|guest| guest.sweeps > 0) {
                simulation.auditor().count("sites whose guests have swept");
            }
            let listed = Vec::from_iter(listed.iter().map(|guest| Node::of(guest.id)));
            if listed == running {
                break;
            }
            require!(Progress, simulation.now() < deadline, "site {site} has guests {running:?}, and lists {listed:?}");
            simulation.sleep(Duration::from_secs(1)).await;
        }
    }
    Ok(())
}

async fn see_that_nothing_is_left(simulation: &Simulation, client: &Client) -> Result<(), Breach> {
    let guests = Vec::from_iter(simulation.world().guests());
    let litter = || {
        let (world, needed) = (simulation.world(), simulation.auditor().needed());
        let mut held = guests.iter().flat_map(|&guest| world[guest].disk.synced.keys().map(move |&name| (guest, name)));
        held.find(|(_, name)| !needed.contains(&name.dataset))
    };
    outwait(simulation, "a guest has a blob that nothing needs", litter).await?;
    guests.iter().for_each(|&guest| destroy(simulation, guest, true));
    simulation.world().note_fault(Duration::ZERO);
    see_that_all_are_counted(simulation, client).await?;
    let hoarder = || {
        let world = simulation.world();
        world.nodes().find(|&node| world.peers(node).into_iter().any(|peer| world[peer].is_guest))
    };
    outwait(simulation, "a worker still has links to guests", hoarder).await
}

async fn outwait<T: std::fmt::Debug>(
    simulation: &Simulation,
    flaw: &str,
    find: impl Fn() -> Option<T>,
) -> Result<(), Breach> {
    let deadline = simulation.now() + super::TIME_TO_TIDY;
    while let Some(found) = find() {
        require!(Tidy, simulation.now() < deadline, "{flaw}: {found:?}");
        simulation.sleep(Duration::from_secs(1)).await;
    }
    Ok(())
}
