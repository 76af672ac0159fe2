//! Faults that never heal by themselves, and leave a way round. So every promise must be kept as if there were none.

use std::time::Duration;

use futures::future::try_join;

use super::users;
use crate::{
    Breach, Dice, Node, Simulation,
    world::{Death, World},
};

/// Longer than any story.
pub(super) const FOR_GOOD: Duration = Duration::from_secs(1_000_000);
/// Two to keep the copies, besides the one that is sick.
const LEAST_MACHINES: usize = 3;

#[derive(Clone, Copy, Debug, PartialEq)]
pub(super) enum Sickness {
    HungSync,
    /// Reads hang too.
    HungDisk,
    FullDisk,
    PairCut,
    PairCutOneWay,
    LeadLosesItsRoute,
    /// Two sites lose each other, and both still reach the third.
    SitesCut,
    CrawlingWorker,
    CrawlingLead,
    CrawlingCoordinator,
}

use Sickness::*;

impl Sickness {
    pub const ALL: [Self; 10] = [
        HungSync,
        HungDisk,
        FullDisk,
        PairCut,
        PairCutOneWay,
        LeadLosesItsRoute,
        SitesCut,
        CrawlingWorker,
        CrawlingLead,
        CrawlingCoordinator,
    ];

    /// Returns the victim.
    pub fn strike(self, simulation: &Simulation, slowdown: f64, dice: &mut Dice) -> Node {
        let world = &mut *simulation.world();
        let (nodes, leads) = (Vec::from_iter(world.nodes()), world.seated("lead/"));
        let candidates = match self {
            LeadLosesItsRoute | CrawlingLead => leads,
            CrawlingCoordinator => world.seated("coordinator"),
            CrawlingWorker => nodes.iter().copied().filter(|node| !leads.contains(node)).collect(),
            _ => Vec::new(),
        };
        let victim = dice.pick(if candidates.is_empty() { &nodes } else { &candidates });
        let (site, machine, now) = (world[victim].site, world[victim].machine, world.now);
        let those = |world: &World, is_one: &dyn Fn(usize) -> bool| {
            Vec::from_iter(world.nodes().filter(|&node| is_one(world[node].site)))
        };
        let mates = those(world, &|other| other == site).into_iter().filter(|&node| world[node].machine != machine);
        let mate = dice.pick(&Vec::from_iter(mates));
        let cut = match self {
            HungSync | HungDisk => {
                (world[victim].disk.stalled_until, world[victim].disk.reads_hang) = (now + FOR_GOOD, self == HungDisk);
                None
            }
            FullDisk => {
                world[victim].disk.is_full = true;
                None
            }
            CrawlingWorker | CrawlingLead | CrawlingCoordinator => {
                world[victim].throttle = slowdown;
                None
            }
            PairCut | PairCutOneWay => Some((vec![victim], vec![mate])),
            LeadLosesItsRoute => Some((vec![victim], those(world, &|other| other != site))),
            SitesCut => Some((those(world, &|other| other == site), those(world, &|other| other == (site + 1) % 3))),
        };
        let back = cut.clone().filter(|_| self != PairCutOneWay).map(|(from, to)| (to, from));
        world.network.cuts.extend(cut.into_iter().chain(back));
        simulation.auditor().note_fault(format_args!("{self:?} of {victim}, whose mate is {mate}"));
        simulation.auditor().count(format!("sicknesses: {self:?}"));
        victim
    }
}

pub(super) fn add_spare_machines(simulation: &Simulation) {
    let sites = simulation.world().fleet.sites.clone();
    for (site, machines) in sites.iter().enumerate() {
        (machines.len()..LEAST_MACHINES).for_each(|_| simulation.world().add_machine(site, 1, 1.0));
    }
}

/// Users work while something sickens. Only when they are done is it mended.
pub(super) async fn work_through(simulation: &Simulation, mut dice: Dice) -> Result<(), Breach> {
    let sites = simulation.world().fleet.sites.clone();
    add_spare_machines(simulation);
    let possible = Sickness::ALL.into_iter().filter(|&sickness| sickness != SitesCut || sites.len() == 3);
    let (sickness, begins) = (dice.pick(&Vec::from_iter(possible)), dice.seconds(0.1, 3.0));
    let work = users::work(simulation, begins + Duration::from_secs(2), dice.fork());
    let strike = async {
        simulation.sleep(begins).await;
        Ok(sickness.strike(simulation, dice.scale(20.0, 200.0), &mut dice))
    };
    let ((), victim) = try_join(work, strike).await?;

    let world = &mut *simulation.world();
    world.network.cuts.clear();
    world.crash(victim, Death::Killed);
    let slot = &mut world[victim];
    (slot.throttle, slot.disk.is_full, slot.disk.reads_hang) = (1.0, false, false);
    slot.disk.stalled_until = Duration::ZERO;
    world.note_fault(Duration::ZERO);
    world.start(victim);
    Ok(())
}
