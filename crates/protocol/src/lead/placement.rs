//! Which worker runs each of a model's units at this site, and which keeps the second copy.
//!
//! No answer is better than its stalest block, so work goes by measured speed: each unit to the worker that would then
//! finish a sweep soonest. A unit stays where it is unless a move gains much, since a move costs it its set-up.

use std::collections::BTreeMap;

use freewheel_iteration::{Method, Role, UnitId};
use freewheel_model::Layout;

use super::members::{CRAWL, Members, SLUGGISH};
use crate::WorkerId;

/// A move must shorten the slowest worker's sweep to this share.
const WORTH_MOVING: f64 = 0.8;
/// A worker that is within this factor of an even share gives work only to one that has none. Measured speeds are never
/// so exact that evening out a whole site would pay.
const EVEN_ENOUGH: f64 = 1.5;
/// How much better a worker must be to be chosen over one that has the rows already.
const COPY_PENALTY: f64 = 1.1;

pub(super) struct Placement {
    pub method: Method,
    /// Those of every site, in order of unit.
    pub roles: Vec<Role>,
    pub units: BTreeMap<UnitId, Place>,
}

#[derive(Clone, Copy, Debug, Default)]
pub(super) struct Place {
    weight: f64,
    /// Where it should run. It may still be running elsewhere while its rows are copied.
    pub home: Option<WorkerId>,
    pub mirror: Option<WorkerId>,
}

pub(super) struct Proposal {
    moves: BTreeMap<UnitId, WorkerId>,
    /// By what factor the slowest worker's sweep would be shorter.
    pub gain: f64,
    /// Some worker that has nothing to do would have something.
    pub employs_the_idle: bool,
}

/// Each usable worker's share of the work.
struct Loads(BTreeMap<WorkerId, Load>);

struct Load {
    speed: f64,
    weight: f64,
    units: Vec<UnitId>,
}

impl Placement {
    /// Blocks stay where they were under the `former` method.
    pub fn new(layout: &Layout, site: &str, method: Method, former: Option<Self>) -> Self {
        let (roles, former) = (method.roles(layout), former.map(|former| former.units).unwrap_or_default());
        let place = |role: &Role| {
            let kept = former.get(&role.unit).filter(|_| role.unit.block().is_some()).copied().unwrap_or_default();
            (role.unit, Place { weight: role.weight, ..kept })
        };
        let units = roles.iter().filter(|role| layout.sites[usize::from(role.site)] == site).map(place).collect();
        Self { method, roles, units }
    }

    /// Gives a home to every unit that lacks one. A block goes to a worker that has its rows, if any has.
    pub fn settle(&mut self, members: &Members, lead: WorkerId, holders: impl Fn(UnitId) -> Vec<WorkerId>) {
        for place in self.units.values_mut() {
            place.home.take_if(|home| members.usable_profile(*home).is_none());
        }
        let mut loads = self.loads(members, lead);
        // Upper tiers first, while there is the most choice.
        for (&unit, place) in self.units.iter_mut().rev().filter(|(_, place)| place.home.is_none()) {
            let holders = holders(unit);
            let among_holders = loads.soonest(unit, place.weight, |id| holders.contains(&id).then_some(1.0));
            place.home = among_holders.or_else(|| loads.soonest(unit, place.weight, |_| Some(1.0))).map(|(id, _)| id);
            place.home.into_iter().for_each(|home| loads.add(home, unit, place.weight));
        }
        self.choose_mirrors(members, lead, holders);
    }

    /// The moves that would follow from taking units off the slowest worker for as long as that helps.
    pub fn propose(&self, members: &Members, lead: WorkerId, holders: impl Fn(UnitId) -> Vec<WorkerId>) -> Proposal {
        let (mut loads, mut moves) = (self.loads(members, lead), BTreeMap::new());
        let (sweep_before, idle_before) = (loads.sweep(), loads.idle());
        let even = loads.0.values().map(|load| load.weight).sum::<f64>()
            / loads.0.values().map(|load| load.speed).sum::<f64>();
        // However light an upper unit is, every block waits for it.
        let crawl = CRAWL * members.brisk_speed();
        let mut is_urgent = false;
        for (&unit, place) in self.units.iter().filter(|(unit, _)| unit.block().is_none()) {
            if let Some(from) = place.home.filter(|home| loads.0[home].speed < crawl)
                && let Some((to, _)) = loads.soonest(unit, place.weight, |_| Some(1.0))
            {
                loads.shift(unit, place.weight, from, to);
                moves.insert(unit, to);
                is_urgent = true;
            }
        }
        for _ in 0..self.units.len() {
            let slowest = loads.0.iter().max_by(|(_, a), (_, b)| a.finish(0.0).total_cmp(&b.finish(0.0)));
            let Some((&from, load)) = slowest else { break };
            let may_take = |id| id != from && (load.finish(0.0) > EVEN_ENOUGH * even || loads.0[&id].units.is_empty());
            let options = load.units.iter().filter_map(|&unit| {
                let (weight, holders) = (self.units[&unit].weight, holders(unit));
                let penalty = |id| may_take(id).then(|| if holders.contains(&id) { 1.0 } else { COPY_PENALTY });
                let (to, finish) = loads.soonest(unit, weight, penalty)?;
                (finish < WORTH_MOVING * load.finish(0.0)).then(|| (unit, to, finish.max(load.finish(-weight)), finish))
            });
            let Some((unit, to, ..)) = options.min_by(|a, b| a.2.total_cmp(&b.2).then(a.3.total_cmp(&b.3))) else {
                break;
            };
            loads.shift(unit, self.units[&unit].weight, from, to);
            moves.insert(unit, to);
        }
        let gain = if is_urgent { f64::INFINITY } else { sweep_before / loads.sweep() };
        Proposal { moves, gain, employs_the_idle: loads.idle() < idle_before }
    }

    pub fn carry_out(&mut self, proposal: Proposal) {
        for (unit, to) in proposal.moves {
            self.units.get_mut(&unit).expect("a proposal moves known units").home = Some(to);
        }
    }

    /// A worker's blocks are mirrored on many others, so that when it fails they share its work.
    fn choose_mirrors(&mut self, members: &Members, lead: WorkerId, holders: impl Fn(UnitId) -> Vec<WorkerId>) {
        let suits = |home: WorkerId, mirror: WorkerId| {
            let usable = members.usable_profile(mirror).filter(|profile| profile.trouble.is_none());
            usable.is_some_and(|profile| Some(profile.machine.as_str()) != members.machine_of(home))
        };
        let (mut mirrored, mut pairs) = (BTreeMap::<_, f64>::new(), BTreeMap::<_, f64>::new());
        let mut lacking = Vec::new();
        for (&unit, place) in self.units.iter_mut().filter(|(unit, _)| unit.block().is_some()) {
            let Some(home) = place.home else { continue };
            place.mirror.take_if(|mirror| !suits(home, *mirror));
            place.mirror = place.mirror.or_else(|| holders(unit).into_iter().find(|&holder| suits(home, holder)));
            match place.mirror {
                Some(mirror) => {
                    *mirrored.entry(mirror).or_default() += 1.0;
                    *pairs.entry((home, mirror)).or_default() += 1.0;
                }
                None => lacking.push((home, place)),
            }
        }
        let mean = (lacking.len() as f64 + mirrored.values().sum::<f64>()) / members.alive.len() as f64;
        for (home, place) in lacking {
            let burden = |id, speed: f64| {
                let (all, of_home) = (mirrored.get(&id).unwrap_or(&0.0), pairs.get(&(home, id)).unwrap_or(&0.0));
                (all + mean * (of_home + 1.0)) / speed
            };
            let candidates = members.usable().filter(|&(id, _)| suits(home, id));
            let burdens =
                candidates.map(|(id, profile)| (id, burden(id, profile.speed * spare_share(id == lead, members))));
            place.mirror = burdens.min_by(|a, b| a.1.total_cmp(&b.1)).map(|(id, _)| id);
            if let Some(mirror) = place.mirror {
                *mirrored.entry(mirror).or_default() += 1.0;
                *pairs.entry((home, mirror)).or_default() += 1.0;
            }
        }
    }

    fn loads(&self, members: &Members, lead: WorkerId) -> Loads {
        let speed = |id, speed: f64| speed * spare_share(id == lead, members);
        let idle = |(id, profile): (_, &crate::notice::Profile)| {
            (id, Load { speed: speed(id, profile.speed), weight: 0.0, units: Vec::new() })
        };
        let mut loads = Loads(members.usable().map(idle).collect());
        for (&unit, place) in &self.units {
            place.home.into_iter().for_each(|home| loads.add(home, unit, place.weight));
        }
        loads
    }
}

/// How much of its time a worker has for units and copies. A lead of a few workers has most, and of hundreds none.
fn spare_share(is_lead: bool, members: &Members) -> f64 {
    if is_lead { 0.9 / (1.0 + (members.alive.len() as f64 / 50.0).powi(2)) } else { 1.0 }
}

impl Load {
    fn finish(&self, extra_weight: f64) -> f64 {
        (self.weight + extra_weight) / self.speed
    }
}

impl Loads {
    /// The worker that would finish soonest with this unit added, among those that have a `penalty`.
    fn soonest(&self, unit: UnitId, weight: f64, penalty: impl Fn(WorkerId) -> Option<f64>) -> Option<(WorkerId, f64)> {
        let least_speed = match unit.block() {
            Some(_) => 0.0,
            None => SLUGGISH * self.0.values().map(|load| load.speed).fold(0.0, f64::max),
        };
        let candidates = self.0.iter().filter(|(_, load)| load.speed >= least_speed);
        let finishes = candidates.filter_map(|(&id, load)| Some((id, penalty(id)? * load.finish(weight))));
        finishes.min_by(|a, b| a.1.total_cmp(&b.1))
    }

    fn add(&mut self, worker: WorkerId, unit: UnitId, weight: f64) {
        let load = self.0.get_mut(&worker).expect("homes are usable");
        load.weight += weight;
        load.units.push(unit);
    }

    fn shift(&mut self, unit: UnitId, weight: f64, from: WorkerId, to: WorkerId) {
        let load = self.0.get_mut(&from).expect("homes are usable");
        load.weight -= weight;
        load.units.retain(|&other| other != unit);
        self.add(to, unit, weight);
    }

    /// How long the slowest worker takes over a sweep.
    fn sweep(&self) -> f64 {
        self.0.values().map(|load| load.finish(0.0)).fold(0.0, f64::max)
    }

    fn idle(&self) -> usize {
        self.0.values().filter(|load| load.units.is_empty()).count()
    }
}
