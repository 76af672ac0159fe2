//! Whether the whole site is at work, so that what it lacks now it will go on lacking.
//!
//! Only the roster can tell. A lead's own list lacks the workers that have yet to start, and keeps those that have retired.

use std::collections::{BTreeMap, BTreeSet};

use super::members::Members;
use crate::{Registration, WorkerId};

#[derive(Default)]
pub(super) struct Attendance {
    /// The site's workers and their machines, as last read.
    roster: Option<BTreeMap<WorkerId, String>>,
    /// Addresses on it from which a worker has moved, taking its folder along.
    vacated: BTreeSet<WorkerId>,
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

    pub fn is_full(&self, members: &Members) -> bool {
        self.roster.as_ref().is_some_and(|roster| roster.keys().all(|id| members.alive.contains_key(id)))
    }

    /// At once in a new term, and then whenever the store `is_read` anyway, until it lists just those who are alive.
    pub fn wants_the_roster(&mut self, is_read: bool, members: &Members) -> bool {
        let agrees = self.roster.as_ref().is_some_and(|roster| roster.keys().eq(members.alive.keys()));
        !std::mem::replace(&mut self.has_asked, true) || (is_read && !agrees)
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

    /// Returns whether that is news.
    pub fn handle_roster(&mut self, roster: &BTreeMap<WorkerId, String>) -> bool {
        self.roster.replace(roster.clone()).as_ref() != Some(roster)
    }
}
