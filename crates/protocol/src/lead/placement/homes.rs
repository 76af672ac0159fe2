//! Finding homes for the units that have none.

use std::collections::{BTreeMap, BTreeSet};

use freewheel_iteration::UnitId;

use super::{
    Candidate, Placement,
    loads::{Load, Loads, about_least, least},
    runs,
};
use crate::{WorkerId, lead::members::THREADS_FOR_A_LEAD};

/// With so many blocks on each worker, a middle block's children are on one or two. Their shares would fill a link to any other.
const BLOCKS_FOR_A_FAMILY: usize = 32;

impl Placement {
    /// A unit that has lost its home goes to its standby, if it has one.
    pub fn fall_back_on(&mut self, standbys: &BTreeMap<UnitId, WorkerId>, candidates: &[Candidate]) {
        let candidates = BTreeSet::from_iter(candidates.iter().map(|candidate| candidate.id));
        for (unit, place) in &mut self.units {
            place.home = place.home.filter(|home| candidates.contains(home)).or(standbys.get(unit).copied());
        }
    }

    /// Every block waits for its upper units. So each gets a thread of a brisk worker with little else to do, near its children.
    pub(super) fn house_upper_units(&mut self, loads: &mut Loads) {
        let upper_units = self.units.iter().rev().take_while(|(unit, _)| unit.block().is_none());
        let homeless = upper_units.filter(|(_, place)| place.home.is_none()).map(|(&unit, _)| unit);
        // The heirs of a lost worker are chosen by their load, or its neighbour would get them all.
        let is_first = self.units.iter().all(|(unit, place)| unit.tier == 0 || place.home.is_none());
        let are_families_whole = is_first && self.line.len() >= BLOCKS_FOR_A_FAMILY * loads.len();
        for unit in homeless.collect::<Vec<_>>() {
            self.house_upper_unit(unit, are_families_whole, loads);
        }
    }

    pub(super) fn house_upper_unit(&mut self, unit: UnitId, are_families_whole: bool, loads: &mut Loads) {
        let (place, must_be_nearest) = (self.units[&unit], are_families_whole && unit.tier == 1);
        // Where along the line each worker's blocks lie, if they are dealt out by speed.
        let speed = |load: &Load| if load.is_brisk || !must_be_nearest { load.speed } else { 0.0 };
        let (all, mut before) = (loads.iter().map(speed).sum::<f64>(), 0.0);
        let mut middle = |speed: f64| {
            before += speed;
            (before - speed / 2.0) / all
        };
        let along: Vec<_> = loads.iter().map(|load| middle(speed(load))).collect();

        let brisk = || (0..loads.len()).filter(|&index| loads[index].is_brisk);
        let upper_units = |index: usize| {
            loads[index].units.iter().filter(|unit| unit.block().is_none()).count() / loads[index].threads as usize
        };
        let fewest = brisk().map(upper_units).min();
        let free = brisk().filter(|&index| Some(upper_units(index)) == fewest);
        // A top is near nobody in particular, and takes the very best. But a large one's shares, which all pass through the
        // lead, would queue on any link to that.
        let choice = if self.roles.iter().any(|role| role.unit == unit && role.parent.is_none()) {
            let can_bear_it =
                |&index: &usize| loads[index].is_lead && loads[index].threads >= f64::from(THREADS_FOR_A_LEAD);
            brisk().find(can_bear_it).filter(|_| are_families_whole).or_else(|| loads.soonest(free, place.weight))
        } else if must_be_nearest {
            least(brisk(), |index| (along[index] - place.along).abs())
        } else {
            let quick = about_least(free, |index| loads[index].sweep_with(place.weight));
            least(quick.into_iter(), |index| (along[index] - place.along).abs())
        };
        choice.into_iter().for_each(|to| self.rehouse(unit, loads, to));
    }

    /// A block whose rows are stored goes to a worker that has them: by choice, to the one that has its neighbours'.
    pub(super) fn house_stored_blocks(&mut self, loads: &mut Loads, holders: impl Fn(UnitId) -> Vec<WorkerId>) {
        let homeless = self.homeless_blocks();
        let weight = homeless.iter().map(|(_, block)| self.units[block].weight).sum();
        let even_sweep = loads.share_out(homeless.len(), weight).sweep;
        for (position, block) in homeless {
            let weight = self.units[&block].weight;
            let neighbours = [position.wrapping_sub(1), position + 1].into_iter().filter_map(|at| self.line.get(at));
            let theirs: Vec<_> = neighbours.flat_map(|&neighbour| holders(neighbour)).collect();
            let own: Vec<_> = holders(block).into_iter().filter_map(|holder| loads.find(holder)).collect();
            let suits = |&index: &usize| {
                theirs.contains(&loads[index].id) && loads[index].sweep_with(weight / 2.0) <= even_sweep
            };
            let choice = loads.soonest(own.iter().copied().filter(suits), weight);
            if let Some(to) = choice.or_else(|| loads.soonest(own.into_iter(), weight)) {
                self.rehouse(block, loads, to);
            }
        }
    }

    /// The line is cut into one run for each worker, as long as its speed allows.
    pub(super) fn house_new_blocks(&mut self, loads: &mut Loads) {
        let homeless = self.homeless_blocks();
        let weights: Vec<_> = homeless.iter().map(|(_, block)| self.units[block].weight).collect();
        for (to, run) in runs::cut(&weights, loads).into_iter().enumerate() {
            homeless[run].iter().for_each(|&(_, block)| self.rehouse(block, loads, to));
        }
    }

    /// The blocks that have no home, with their positions in the line.
    fn homeless_blocks(&self) -> Vec<(usize, UnitId)> {
        self.line.iter().copied().enumerate().filter(|(_, block)| self.units[block].home.is_none()).collect()
    }
}
