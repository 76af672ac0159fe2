//! Giving units new homes when the load is far from even.

use std::collections::{BTreeMap, BTreeSet};

use freewheel_iteration::UnitId;

use super::{
    Candidate, Placement,
    loads::{DISPENSABLE, Load, Loads, least},
};
use crate::{WorkerId, lead::lateness::SLACK};

/// A block moves only to a worker that would then sweep in this share of the time that its old one took.
const WORTH_MOVING: f64 = 0.9;
const NEARLY_EVEN: f64 = 1.2;
/// The same where the paces have just been measured, and what is then far enough from that to be mended.
const EVEN_BY_PACE: f64 = 1.05;
const UNEVEN_BY_PACE: f64 = 1.15;

/// Limits on the length of a giver's sweep.
struct Limits {
    good_enough: f64,
    /// A block whose rows must be copied moves later than the rest, and so upsets a job a second time.
    worth_copying: f64,
}

impl Placement {
    /// Relieves the `stragglers` and any others that have far more than their share, and gives a share to brisk workers
    /// that have under half of it. The job waits while such a one sets up, so a site does without any that `is_doubted` if
    /// it can. Returns whether any unit has a new home.
    pub fn even_out(
        &mut self,
        stragglers: &BTreeSet<WorkerId>,
        is_doubted: impl Fn(WorkerId) -> bool,
        candidates: &[Candidate],
        holders: impl Fn(UnitId) -> Vec<WorkerId>,
    ) -> bool {
        let mut loads = Loads::new(candidates, self.grain).bearing(self.units.iter());
        let sluggish = loads.iter().filter(|load| !load.is_brisk && stragglers.contains(&load.id));
        let upper_units: Vec<_> = sluggish.flat_map(|load| &load.units).filter(|it| it.tier > 0).copied().collect();
        upper_units.iter().for_each(|&unit| self.house_upper_unit(unit, false, &mut loads));

        let even = self.even_sweep(candidates);
        let is_overloaded =
            |&at: &usize| stragglers.contains(&loads[at].id) || loads[at].sweep_with(0.0) > SLACK * even;
        let (overloaded, mut takers): (Vec<_>, Vec<_>) = (0..loads.len()).partition(is_overloaded);
        // No snapshot can pass until the last successor has settled, and a sluggish one takes that much longer.
        takers.retain(|&taker| loads[taker].is_brisk);
        let dispensable = DISPENSABLE * loads.iter().map(|load| load.speed).sum::<f64>();
        takers.retain(|&taker| !is_doubted(loads[taker].id) || loads[taker].speed > dispensable);
        let limits = Limits { good_enough: NEARLY_EVEN * even, worth_copying: SLACK * even };
        let has_relieved = self.shift(&mut loads, overloaded, &takers, limits, &holders);

        takers.retain(|&taker| loads[taker].sweep_with(0.0) < even / 2.0);
        let givers = (0..loads.len()).filter(|giver| !takers.is_empty() && !takers.contains(giver)).collect();
        let limits = Limits { good_enough: even, worth_copying: even };
        self.shift(&mut loads, givers, &takers, limits, &holders) || has_relieved || !upper_units.is_empty()
    }

    /// Relieves the hosts that take `least_excess_s` longer than the mean over their blocks, and returns those. Each one's speed
    /// is in blocks a second, with whatever else it has to do. A block goes only to one of its `takers`.
    pub fn relieve(
        &mut self,
        hosts: &[Candidate],
        least_excess_s: f64,
        takers: impl Fn(UnitId) -> Vec<WorkerId>,
    ) -> Vec<WorkerId> {
        let hosts = Vec::from_iter(hosts.iter().map(|&host| Candidate { speed: host.speed * self.grain, ..host }));
        let blocks = self.units.iter().take_while(|(unit, _)| unit.block().is_some());
        let mut loads = Loads::new(&hosts, self.grain).bearing(blocks);
        let sum = |of: fn(&Load) -> f64| loads.iter().map(of).sum::<f64>();
        let even = sum(|load| load.speed * load.sweep_with(0.0)) / sum(|load| load.speed);
        let (late, others): (Vec<_>, Vec<_>) = (0..loads.len())
            .partition(|&at| loads[at].sweep_with(0.0) > (even + least_excess_s).max(UNEVEN_BY_PACE * even));
        let before = Vec::from_iter(late.iter().map(|&at| (at, loads[at].units.len())));
        let copies_by_speed = self.line.len() as f64 / sum(|load| load.speed);
        let limits = Limits { good_enough: EVEN_BY_PACE * even, worth_copying: f64::INFINITY };
        self.shift(&mut loads, late, &others, limits, takers);
        // A block that has gone to its mirror needs another. Its old home has the rows, but would end last if it took them all.
        // Nor does a giver stay the mirror of more than its share, since it is as slow to take in results.
        let givers = before.into_iter().filter(|&(at, units)| loads[at].units.len() < units).map(|(at, _)| &loads[at]);
        let mut shares = BTreeMap::from_iter(givers.map(|load| (load.id, copies_by_speed * load.speed)));
        let mut sound = Vec::new();
        for (&unit, place) in self.units.iter_mut().filter(|(_, place)| place.mirror != place.home) {
            match place.mirror.and_then(|mirror| shares.get_mut(&mirror)) {
                Some(share) if *share < 1.0 => place.mirror = None,
                share => {
                    share.into_iter().for_each(|share| *share -= 1.0);
                    sound.push((unit, place.mirror));
                }
            }
        }
        self.choose_mirrors(&loads, |_| Vec::new());
        sound.into_iter().for_each(|(unit, mirror)| _ = self.units.entry(unit).and_modify(|it| it.mirror = mirror));
        shares.into_keys().collect()
    }

    /// Moves one block after another from the slowest of the givers, until that is good enough or nothing helps.
    fn shift(
        &mut self,
        loads: &mut Loads,
        mut givers: Vec<usize>,
        takers: &[usize],
        limits: Limits,
        holders: impl Fn(UnitId) -> Vec<WorkerId>,
    ) -> bool {
        let mut has_moved = false;
        while let Some(giver) = least(givers.iter().copied(), |giver| -loads[giver].sweep_with(0.0))
            && loads[giver].sweep_with(0.0) > limits.good_enough
        {
            let sweep = loads[giver].sweep_with(0.0);
            let blocks = loads[giver].units.iter().copied().filter(|unit| unit.block().is_some());
            let after = |(block, taker): (UnitId, usize)| loads[taker].sweep_with(self.units[&block].weight);
            let best = |moves: &mut dyn Iterator<Item = _>| {
                least(moves, after).filter(|&each| after(each) < WORTH_MOVING * sweep)
            };
            let mut to_holders = blocks.clone().flat_map(|block| {
                let holders = holders(block).into_iter().filter_map(|holder| loads.find(holder));
                holders.filter(|holder| takers.contains(holder)).map(move |holder| (block, holder))
            });
            let soonest = |block| Some((block, loads.soonest(takers.iter().copied(), self.units[&block].weight)?));
            let mut to_anyone = blocks.clone().filter(|_| sweep > limits.worth_copying).filter_map(soonest);
            match best(&mut to_holders).or_else(|| best(&mut to_anyone)) {
                Some((block, taker)) => {
                    self.rehouse(block, loads, taker);
                    has_moved = true;
                }
                None => givers.retain(|&other| other != giver),
            }
        }
        has_moved
    }
}
