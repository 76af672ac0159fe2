//! How the roster has grown, counted in the confirmations of the [`Lineage`](crate::Lineage).
//!
//! A backup has the roster of its time, on which fewer machines may start the cluster than now. One may do so alone if
//! no site has two, or if it is of a pair that is the whole cluster. A disk that has hung since then accepts that backup.
//!
//! Only a worker that joins can end such a time. So each notes when the last one ended, and any that together rule it
//! out show that there has been none since the latest of them joined.

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};

use super::{Catalog, Registration, keys};
use crate::{Entry, Outcome};

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Joining {
    /// How many confirmations there had been.
    pub at: u64,
    /// How many there had been when one machine could last start the cluster alone.
    pub alone_until: u64,
}

impl Joining {
    /// By the [write](crate::Config::enrolment) that put a worker on the roster.
    pub fn found_by(write: &Outcome) -> Self {
        let roster = write.entries.iter().filter(|entry| entry.key.starts_with(keys::WORKERS));
        let roster = Vec::from_iter(roster.filter_map(|entry| serde_json::from_slice(&entry.value).ok()));
        // A lineage that cannot be read stops whoever claims to coordinate, with the reason.
        let at = Catalog::decode(&write.entries).map_or(0, |catalog| catalog.lineage.confirmations());
        Self { at, alone_until: alone_until(&roster, &write.entries).unwrap_or(at) }
    }
}

/// No backup with more confirmations than this lets one machine start the cluster. `None` if even a new one may.
/// `entries` were read with the roster, and have the seats and the [sites](keys::SITES).
pub(crate) fn alone_until(roster: &[Registration], entries: &[Entry]) -> Option<u64> {
    let mut noted = Vec::from_iter(roster.iter().filter_map(|worker| Some((worker.joining?.alone_until, worker))));
    noted.sort_by_key(|&(count, _)| count);
    let (mut sites, mut machines, mut as_a_pair) = (BTreeSet::new(), BTreeSet::new(), None);
    for (count, worker) in noted {
        sites.insert(&worker.site);
        machines.insert((&worker.site, &worker.machine));
        match machines.len() {
            all if all == sites.len() => {}
            2 => as_a_pair = as_a_pair.or(Some(count)),
            _ => return Some(count),
        }
    }
    // A pair that has once had another site beside it starts only together. Since when, only that site has noted.
    let under = |prefix| entries.iter().filter(move |entry| entry.key.starts_with(prefix));
    let by_sites = under(keys::SITES).filter_map(|entry| serde_json::from_slice(&entry.value).ok());
    as_a_pair.filter(|_| under(keys::LEAD_SEATS).count() > 1).map(|count| by_sites.fold(count, u64::max))
}
