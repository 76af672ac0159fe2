//! Who keeps the second copy of each block, and so takes it over when its machine fails.
//!
//! A machine's blocks are mirrored on many workers, so that none of them inherits much. They are in other racks than its own.

use std::collections::BTreeMap;

use freewheel_iteration::UnitId;

use super::{
    Placement,
    loads::{Loads, about_least, least},
};
use crate::{WorkerId, lead::copies::is_lopsided};

/// The whole job waits while a successor sets up and settles, which a sluggish one does no quicker for being idle.
const SLUGGISH_PENALTY: f64 = 2.0;
/// The blocks of a large site take turns at so many of its workers. To weigh all for each would take the square of its size.
const MOST_WEIGHED: usize = 96;

impl Placement {
    pub(super) fn choose_mirrors(&mut self, loads: &Loads, holders: impl Fn(UnitId) -> Vec<WorkerId>) {
        let mut disks = vec![0; loads.len()];
        loads.iter().filter(|load| load.can_store).for_each(|load| disks[load.rack] += 1);
        let all: usize = disks.iter().sum();
        let suits = |home: usize, mirror: usize| {
            let (home, mirror) = (&loads[home], &loads[mirror]);
            let may_share_its_rack = is_lopsided(disks[home.rack], all);
            mirror.can_store && mirror.machine != home.machine && (mirror.rack != home.rack || may_share_its_rack)
        };
        let mut mirrored = vec![0.0; loads.len()];
        // By machine: the weights of its blocks that have a mirror, with that mirror; and those that lack one.
        let mut estates = BTreeMap::<_, (Vec<_>, Vec<_>)>::new();
        for (&unit, place) in self.units.iter_mut().take_while(|(unit, _)| unit.block().is_some()) {
            let Some(home) = place.home.and_then(|home| loads.find(home)) else { continue };
            let suitable = |id| loads.find(id).filter(|&mirror| suits(home, mirror));
            let mirror = place.mirror.and_then(suitable).or_else(|| holders(unit).into_iter().find_map(suitable));
            place.mirror = mirror.map(|mirror| loads[mirror].id);
            let (willed, lacking) = estates.entry(loads[home].machine).or_default();
            match mirror {
                Some(mirror) => {
                    mirrored[mirror] += place.weight;
                    willed.push((mirror, place.weight));
                }
                None => lacking.push((home, place)),
            }
        }
        let mut turn = 0;
        for (willed, lacking) in estates.into_values().filter(|(_, lacking)| !lacking.is_empty()) {
            let mut inherited = vec![0.0; loads.len()];
            willed.into_iter().for_each(|(mirror, weight)| inherited[mirror] += weight);
            for (home, place) in lacking {
                let after_takeover = |index: usize| {
                    let penalty = if loads[index].is_brisk { 1.0 } else { SLUGGISH_PENALTY };
                    penalty * loads[index].sweep_with(inherited[index] + place.weight)
                };
                turn += 1;
                let every = |step| (turn % step..loads.len()).step_by(step).filter(|&mirror| suits(home, mirror));
                let step = loads.len().div_ceil(MOST_WEIGHED);
                let able = about_least(every(if every(step).next().is_some() { step } else { 1 }), after_takeover);
                // Among those that could take it over, the one with the least to store.
                let storing = |index: usize| loads[index].sweep_with(mirrored[index] + inherited[index] + place.weight);
                if let Some(mirror) = least(able.into_iter(), storing) {
                    place.mirror = Some(loads[mirror].id);
                    mirrored[mirror] += place.weight;
                    inherited[mirror] += place.weight;
                }
            }
        }
    }
}
