//! Whether the whole site is at work, so that what it lacks now it will go on lacking.
//!
//! Only the roster can tell. A lead's own list lacks the workers that have yet to start.

use std::collections::{BTreeMap, BTreeSet};

use super::members::Members;
use crate::{Registration, WorkerId};

#[derive(Default)]
pub(super) struct Attendance {
    /// The site's workers and their machines, as last read.
    roster: Option<BTreeMap<WorkerId, String>>,
    /// Addresses on it from which a worker has moved, taking its folder along.
    vacated: BTreeSet<WorkerId>,
    /// Whether some other site has two machines or more on the roster.
    has_a_larger_site: bool,
    has_another_site: bool,
    has_asked: bool,
}

impl Attendance {
    pub fn roster(&self) -> Option<&BTreeMap<WorkerId, String>> {
        self.roster.as_ref()
    }

    /// The workers on the roster that have a disk of their own, with their machines and whether they are alive.
    pub fn disks<'a>(&'a self, members: &'a Members) -> Option<impl Iterator<Item = (&'a str, bool)>> {
        let disk = |(id, machine): (&WorkerId, &'a String)| {
            let is_alive = members.alive.contains_key(id);
            (is_alive || !self.vacated.contains(id)).then_some((machine.as_str(), is_alive))
        };
        Some(self.roster.as_ref()?.iter().filter_map(disk))
    }

    /// A lone machine beside a larger site leaves it to that one to know a backup. So its disks need not be waited for.
    pub fn is_a_bystander(&self) -> bool {
        self.has_a_larger_site && self.has_one_machine()
    }

    /// One that has joined has its seat only a little later.
    pub fn knows_of_another_site(&self) -> bool {
        self.has_another_site
    }

    fn has_one_machine(&self) -> bool {
        self.roster.as_ref().is_some_and(|roster| BTreeSet::from_iter(roster.values()).len() == 1)
    }

    pub fn listed(&self) -> Option<impl Iterator<Item = WorkerId>> {
        Some(self.roster.as_ref()?.keys().copied())
    }

    pub fn is_full(&self, members: &Members) -> bool {
        self.roster.as_ref().is_some_and(|roster| roster.keys().all(|id| members.alive.contains_key(id)))
    }

    /// At once in a new term, and then whenever the store `is_read` anyway, until it lists just those who are alive.
    /// A lone machine must also know what becomes of the other sites.
    pub fn wants_the_roster(&mut self, is_read: bool, members: &Members) -> bool {
        let agrees = self
            .roster
            .as_ref()
            .is_some_and(|roster| roster.keys().eq(members.alive.keys()) && roster.keys().eq(&members.known));
        !std::mem::replace(&mut self.has_asked, true) || (is_read && (!agrees || self.has_one_machine()))
    }

    pub fn ask_again(&mut self) {
        self.has_asked = false;
    }

    /// `workers` are in the order in which they started. One of format 2 names no folder, and was never a witness.
    pub fn note_moves<'a>(&mut self, workers: impl DoubleEndedIterator<Item = &'a Registration>) {
        let mut later = BTreeMap::<_, BTreeSet<_>>::new();
        let has_moved = |worker: &&'a Registration| {
            let folders = later.entry(&worker.machine).or_default();
            worker.folder.id.map_or(!folders.is_empty(), |folder| !folders.insert(folder))
        };
        self.vacated = workers.rev().filter(has_moved).map(|worker| worker.id).collect();
    }

    pub fn note_other_sites<'a>(&mut self, mut workers: impl Iterator<Item = &'a Registration>) {
        let mut first_machines = BTreeMap::new();
        self.has_a_larger_site =
            workers.any(|it| *first_machines.entry(&it.site).or_insert(&it.machine) != &it.machine);
        self.has_another_site = !first_machines.is_empty();
    }

    /// Returns whether that is news.
    pub fn handle_roster(&mut self, roster: &BTreeMap<WorkerId, String>) -> bool {
        self.roster.replace(roster.clone()).as_ref() != Some(roster)
    }
}
