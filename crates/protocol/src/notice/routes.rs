//! Where a site's units are. Every worker is told, so it is kept as runs of units with one host.

use std::collections::BTreeMap;

use freewheel_iteration::UnitId;
use serde::{Deserialize, Serialize};

use crate::{SetupId, Term, TrackId, WorkerId};

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct SiteRoutes {
    /// The lead's term, and a count within it. They may come by several ways, and in any order.
    pub edition: (Term, u64),
    pub tracks: BTreeMap<TrackId, Routes>,
}

/// Of one track. Letters for any other unit go to the lead.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Routes {
    pub setup: SetupId,
    /// How many there are at the site.
    pub units: u32,
    /// In order: the first unit, how many follow it, and their host.
    runs: Vec<(UnitId, u32, WorkerId)>,
}

impl Routes {
    /// The `hosts` are in order of unit.
    pub fn new(setup: SetupId, hosts: impl Iterator<Item = (UnitId, WorkerId)>) -> Self {
        let mut runs = Vec::new();
        for (unit, host) in hosts {
            match runs.last_mut() {
                Some((first, more, theirs)) if *theirs == host && steps(*first, unit) == Some(*more + 1) => *more += 1,
                _ => runs.push((unit, 0, host)),
            }
        }
        Self { setup, units: runs.iter().map(|(_, more, _)| more + 1).sum(), runs }
    }

    pub fn host_of(&self, unit: UnitId) -> Option<WorkerId> {
        let (first, more, host) = self.runs[self.runs.partition_point(|run| run.0 <= unit).checked_sub(1)?];
        (steps(first, unit)? <= more).then_some(host)
    }
}

fn steps(from: UnitId, to: UnitId) -> Option<u32> {
    to.index.checked_sub(from.index).filter(|_| from.tier == to.tier)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_run_ends_at_a_gap_at_another_host_and_at_another_tier() {
        let unit = |tier, index| UnitId { tier, index };
        let hosts = [(0, 1, 7), (0, 2, 7), (0, 4, 7), (0, 5, 8), (1, 6, 8)];
        let hosts =
            BTreeMap::from(hosts.map(|(tier, at, port)| (unit(tier, at), WorkerId::at(([10; 4], port).into()))));
        let routes = Routes::new(SetupId(1), hosts.clone().into_iter());
        assert_eq!(routes.runs.len(), 4);
        for unit in (0..3).flat_map(|tier| (0..8).map(move |index| unit(tier, index))) {
            assert_eq!(routes.host_of(unit), hosts.get(&unit).copied());
        }
    }
}
