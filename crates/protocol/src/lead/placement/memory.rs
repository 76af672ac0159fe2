//! Keeping units off workers that have no memory for them.
//!
//! Homes are chosen by speed alone, and then checked here. Only arrivals are turned away: a unit that is running stays.

use std::collections::BTreeMap;

use freewheel_iteration::UnitId;

use super::Placement;
use crate::WorkerId;

impl Placement {
    /// `rooms` is each candidate's memory. A unit that fits nowhere keeps its home, for its data's sake, but is *cramped*
    /// and does not start. Returns whether any has a new home.
    pub fn respect_memory(
        &mut self,
        rooms: &BTreeMap<WorkerId, u64>,
        host_of: impl Fn(UnitId) -> Option<WorkerId>,
        holders: impl Fn(UnitId) -> Vec<WorkerId>,
    ) -> bool {
        let (mut free, mut has_moved) = (rooms.clone(), false);
        for (&unit, place) in &self.units {
            if let Some(free) = host_of(unit).and_then(|host| free.get_mut(&host)) {
                *free = free.saturating_sub(place.bytes);
            }
        }
        // A unit that is running elsewhere must not take the room of one that has nowhere to run.
        let is_running = |unit: UnitId| host_of(unit).is_some_and(|host| rooms.contains_key(&host));
        let (running, waiting): (Vec<_>, Vec<_>) = self.units.iter_mut().partition(|(unit, _)| is_running(**unit));
        let mut turned_away = Vec::new();
        for (&unit, place) in waiting {
            place.is_cramped = false;
            turned_away.extend(place.home.filter(|&home| !claim(&mut free, home, place.bytes)).map(|_| (unit, place)));
        }
        for (unit, place) in turned_away {
            let roomiest = free.iter().max_by_key(|(_, free)| **free).map(|(&worker, _)| worker);
            let other = holders(unit).into_iter().chain(roomiest).find(|&other| claim(&mut free, other, place.bytes));
            (place.home, place.is_cramped) = (other.or(place.home), other.is_none());
            has_moved |= other.is_some();
        }
        for (&unit, place) in running {
            place.is_cramped = false;
            if place.home != host_of(unit) && !place.home.is_some_and(|home| claim(&mut free, home, place.bytes)) {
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

/// Takes so much of a worker's free memory, if it has that much.
fn claim(free: &mut BTreeMap<WorkerId, u64>, worker: WorkerId, bytes: u64) -> bool {
    free.get_mut(&worker).filter(|free| **free >= bytes).map(|free| *free -= bytes).is_some()
}
