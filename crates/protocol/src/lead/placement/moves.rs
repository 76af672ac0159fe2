//! Which units move, once it has been [decided](crate::lead::arrears) that some should.

use std::collections::BTreeSet;

use freewheel_iteration::UnitId;

use super::{
    Candidate, Placement,
    loads::{Loads, least},
};
use crate::WorkerId;

/// How much better a worker must be to be chosen over one that has the rows already.
const COPY_PENALTY: f64 = 1.4;
/// A block moves only to a worker that would then sweep in this share of the time that its old one took.
const WORTH_MOVING: f64 = 0.9;
const NEARLY_EVEN: f64 = 1.2;

impl Placement {
    /// Takes units from these workers until they are nearly as quick as the rest. Returns whether any has moved.
    pub fn relieve(
        &mut self,
        laggards: &BTreeSet<WorkerId>,
        candidates: &[Candidate],
        holders: impl Fn(UnitId) -> Vec<WorkerId>,
    ) -> bool {
        let mut loads = Loads::new(candidates).bearing(self.units.iter());
        let (givers, takers): (Vec<_>, Vec<_>) = (0..loads.len()).partition(|&at| laggards.contains(&loads[at].id));
        let sluggish = givers.iter().map(|&giver| &loads[giver]).filter(|load| !load.is_brisk);
        let upper_units: Vec<_> = sluggish.flat_map(|load| &load.units).filter(|it| it.tier > 0).copied().collect();
        upper_units.iter().for_each(|&unit| self.house_upper_unit(unit, &mut loads));
        let good_enough = NEARLY_EVEN * self.even_sweep(candidates);
        self.shift(&mut loads, givers, &takers, good_enough, holders) || !upper_units.is_empty()
    }

    /// Gives these workers their share, from those that have the most.
    pub fn employ(
        &mut self,
        newcomers: &BTreeSet<WorkerId>,
        candidates: &[Candidate],
        holders: impl Fn(UnitId) -> Vec<WorkerId>,
    ) -> bool {
        let mut loads = Loads::new(candidates).bearing(self.units.iter());
        let (takers, givers): (Vec<_>, Vec<_>) = (0..loads.len()).partition(|&at| newcomers.contains(&loads[at].id));
        self.shift(&mut loads, givers, &takers, self.even_sweep(candidates), holders)
    }

    /// Moves one block after another from the slowest of the givers, until that is `good_enough` or nothing helps.
    fn shift(
        &mut self,
        loads: &mut Loads,
        mut givers: Vec<usize>,
        takers: &[usize],
        good_enough: f64,
        holders: impl Fn(UnitId) -> Vec<WorkerId>,
    ) -> bool {
        let mut has_moved = false;
        while let Some(giver) = least(givers.iter().copied(), |giver| -loads[giver].sweep_with(0.0))
            && loads[giver].sweep_with(0.0) > good_enough
        {
            let mut options = Vec::new();
            for &block in loads[giver].units.iter().filter(|unit| unit.block().is_some()) {
                let weight = self.units[&block].weight;
                let held = holders(block).into_iter().filter_map(|holder| loads.find(holder));
                let held = held.filter(|holder| takers.contains(holder)).map(|taker| (taker, 1.0));
                let soonest = loads.soonest(takers.iter().copied(), weight).map(|taker| (taker, COPY_PENALTY));
                for (taker, penalty) in held.chain(soonest) {
                    let sweep = loads[taker].sweep_with(weight);
                    let is_worthwhile = sweep < WORTH_MOVING * loads[giver].sweep_with(0.0);
                    options.extend(is_worthwhile.then_some((block, taker, penalty * sweep)));
                }
            }
            match least(options.into_iter(), |(.., cost)| cost) {
                Some((block, taker, _)) => {
                    self.rehouse(block, loads, taker);
                    has_moved = true;
                }
                None => givers.retain(|&other| other != giver),
            }
        }
        has_moved
    }
}
