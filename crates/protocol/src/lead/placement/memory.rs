//! Keeping units off workers that have no memory for them.
//!
//! Homes are chosen by speed alone, and then checked here. Only arrivals are turned away: a unit that is running stays.

use std::collections::BTreeMap;

use freewheel_iteration::UnitId;

use super::{Candidate, Placement, loads::Loads};
use crate::{WorkerId, room::FreeMemory};

impl Placement {
    /// A unit that fits nowhere keeps its home, for its data's sake, but is *cramped* and does not start. Returns whether any
    /// has a new home. Rather than wait, it takes refuge on one of the `slow` workers that are no candidates.
    pub fn respect_memory(
        &mut self,
        mut free: FreeMemory,
        candidates: &[Candidate],
        slow: &[WorkerId],
        host_of: impl Fn(UnitId) -> Option<WorkerId>,
        holders: impl Fn(UnitId) -> Vec<WorkerId>,
    ) -> bool {
        let (mut loads, mut has_moved) = (Loads::new(candidates, self.grain).bearing(self.units.iter()), false);
        for (&unit, place) in &self.units {
            host_of(unit).into_iter().for_each(|host| free.charge(host, place.bytes));
        }
        // A unit that is running elsewhere must not take the room of one that has nowhere to run.
        let is_running = |unit: UnitId| host_of(unit).is_some_and(|host| loads.find(host).is_some());
        let (running, waiting): (Vec<_>, Vec<_>) = self.units.iter_mut().partition(|(unit, _)| is_running(**unit));
        let mut turned_away = Vec::new();
        for (&unit, place) in waiting {
            place.is_cramped = false;
            turned_away.extend(place.home.filter(|&home| !free.claim(home, place.bytes)).map(|_| (unit, place)));
        }
        for (unit, place) in turned_away {
            let has_room = |&at: &usize| free.has(loads[at].id, place.bytes);
            let holder = holders(unit).into_iter().filter_map(|holder| loads.find(holder)).find(has_room);
            let other = holder.or_else(|| loads.soonest((0..loads.len()).filter(has_room), place.weight));
            place.is_cramped = other.is_none();
            let refuges = holders(unit).into_iter().filter(|it| slow.contains(it)).chain(slow.iter().copied());
            let mut refuges = refuges.filter(|_| place.is_cramped && host_of(unit).is_none());
            place.refuge = refuges.find(|&refuge| free.claim(refuge, place.bytes));
            if let Some(other) = other {
                free.charge(loads[other].id, place.bytes);
                loads[other].add(unit, place.weight);
                (place.home, has_moved) = (Some(loads[other].id), true);
            }
        }
        for (&unit, place) in running {
            place.is_cramped = false;
            if place.home != host_of(unit) && !place.home.is_some_and(|home| free.claim(home, place.bytes)) {
                (place.home, has_moved) = (host_of(unit), true);
            }
        }
        has_moved
    }

    /// What the units that are at home on each worker need.
    pub fn memory_by_home(&self) -> BTreeMap<WorkerId, u64> {
        let mut needs = BTreeMap::new();
        for (home, bytes) in self.units.values().filter_map(|place| Some((place.home?, place.bytes))) {
            let need: &mut u64 = needs.entry(home).or_default();
            *need = need.saturating_add(bytes);
        }
        needs
    }
}
