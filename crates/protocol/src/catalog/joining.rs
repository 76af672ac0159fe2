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
use crate::{Entry, Outcome, Page};

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Joining {
    /// How many confirmations there had been.
    pub at: u64,
    /// How many there had been when one machine could last start the cluster alone.
    pub alone_until: u64,
}

/// How far a worker has got with the [writes](crate::Config::enrolment) that put it on the roster.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Enrolment {
    /// It reads the roster's first page. If every newcomer read all of it, the store would send the square of the fleet.
    Glancing,
    /// That did not rule out a lone machine, so it reads all.
    Surveying,
    Noting(Joining),
}

impl Enrolment {
    /// What follows once this step's write has held.
    pub fn after(self, write: &Outcome) -> Self {
        let roster = write.entries.iter().filter(|entry| entry.key.starts_with(keys::WORKERS));
        let may_go_on = self == Self::Glancing && roster.clone().count() >= Page::FIRST as usize;
        let roster = Vec::from_iter(roster.filter_map(|entry| serde_json::from_slice(&entry.value).ok()));
        // A lineage that cannot be read stops whoever claims to coordinate, with the reason.
        let at = Catalog::decode(&write.entries).map_or(0, |catalog| catalog.lineage.confirmations());
        match alone_until(&roster, &write.entries) {
            None if may_go_on => Self::Surveying,
            until => Self::Noting(Joining { at, alone_until: until.unwrap_or(at) }),
        }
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

#[cfg(test)]
mod tests {
    use super::*;
    use crate::WorkerId;

    /// Its workers are spread over so many machines, and each has noted 7.
    fn read_of(workers: u32, machines: u32) -> Outcome {
        let entry = |number: u32| {
            let (id, machine) = (WorkerId::at(([10; 4], number as u16).into()), (number % machines).to_string());
            let (site, api, folder, inode) = Default::default();
            let worker = Registration {
                id,
                site,
                machine,
                api,
                folder,
                inode,
                joining: Some(Joining { at: 9, alone_until: 7 }),
            };
            Entry { key: keys::worker(id), value: super::super::json(&worker), revision: 1 }
        };
        Outcome { held: true, revision: 1, entries: (0..workers).map(entry).collect(), space: None }
    }

    #[test]
    fn the_whole_roster_is_read_only_if_its_first_page_is_full_and_does_not_rule_out_a_lone_machine() {
        let noting = |alone_until| Enrolment::Noting(Joining { at: 0, alone_until });
        assert_eq!(Enrolment::Glancing.after(&read_of(Page::FIRST, 3)), noting(7));
        assert_eq!(Enrolment::Glancing.after(&read_of(Page::FIRST - 1, 1)), noting(0));
        assert_eq!(Enrolment::Glancing.after(&read_of(Page::FIRST, 1)), Enrolment::Surveying);
        assert_eq!(Enrolment::Surveying.after(&read_of(40, 1)), noting(0));
    }
}
