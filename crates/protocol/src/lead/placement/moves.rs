//! Which units move, once it has been [decided](crate::lead::arrears) that some should.

use std::collections::BTreeSet;

use freewheel_iteration::UnitId;

use super::{
    Candidate, Placement,
    loads::{Load, Loads, least},
};
use crate::{WorkerId, lead::arrears::SLACK};

/// A block moves only to a worker that would then sweep in this share of the time that its old one took.
const WORTH_MOVING: f64 = 0.9;
const NEARLY_EVEN: f64 = 1.2;

/// Limits on the length of a giver's sweep.
struct Limits {
    good_enough: f64,
    /// A block whose rows must be copied moves later than the rest, and so upsets a job a second time.
    worth_copying: f64,
}

impl Placement {
    /// Takes units from these workers until they are nearly as quick as the rest. Returns whether any has moved.
    pub fn relieve(
        &mut self,
        laggards: &BTreeSet<WorkerId>,
        candidates: &[Candidate],
        holders: impl Fn(UnitId) -> Vec<WorkerId>,
    ) -> bool {
        let mut loads = Loads::new(candidates).bearing(self.units.iter());
        let (givers, mut takers): (Vec<_>, Vec<_>) = (0..loads.len()).partition(|&at| laggards.contains(&loads[at].id));
        // No snapshot can pass until the last successor has settled, and a sluggish one takes that much longer.
        takers.retain(|&taker| loads[taker].is_brisk);
        let sluggish = givers.iter().map(|&giver| &loads[giver]).filter(|load| !load.is_brisk);
        let upper_units: Vec<_> = sluggish.flat_map(|load| &load.units).filter(|it| it.tier > 0).copied().collect();
        upper_units.iter().for_each(|&unit| self.house_upper_unit(unit, &mut loads));
        let even = self.even_sweep(candidates);
        let limits = Limits { good_enough: NEARLY_EVEN * even, worth_copying: SLACK * even };
        self.shift(&mut loads, givers, &takers, limits, holders) || !upper_units.is_empty()
    }

    /// Gives the brisk among these workers their share, if they have under half of it. Returns whether any has moved.
    pub fn employ(
        &mut self,
        is_newcomer: impl Fn(WorkerId) -> bool,
        candidates: &[Candidate],
        holders: impl Fn(UnitId) -> Vec<WorkerId>,
    ) -> bool {
        let mut loads = Loads::new(candidates).bearing(self.units.iter());
        let even = self.even_sweep(candidates);
        let wants_work = |load: &Load| load.is_brisk && load.sweep_with(0.0) < even / 2.0 && is_newcomer(load.id);
        let (takers, givers): (Vec<_>, Vec<_>) = (0..loads.len()).partition(|&at| wants_work(&loads[at]));
        !takers.is_empty()
            && self.shift(&mut loads, givers, &takers, Limits { good_enough: even, worth_copying: even }, holders)
    }

    /// Gives sluggish workers' excess to brisk ones that have the rows. Returns whether any has moved.
    pub fn unburden_the_sluggish(
        &mut self,
        candidates: &[Candidate],
        holders: impl Fn(UnitId) -> Vec<WorkerId>,
    ) -> bool {
        let mut loads = Loads::new(candidates).bearing(self.units.iter());
        let (takers, givers): (Vec<_>, Vec<_>) = (0..loads.len()).partition(|&at| loads[at].is_brisk);
        let limits = Limits { good_enough: SLACK * self.even_sweep(candidates), worth_copying: f64::INFINITY };
        self.shift(&mut loads, givers, &takers, limits, holders)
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
