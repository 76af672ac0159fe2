//! Whether the whole site is at work, so that what it lacks now it will go on lacking.
//!
//! Only the roster can tell. A lead's own list lacks the workers that have yet to start.

use std::collections::{BTreeMap, BTreeSet};

use super::members::Members;
use crate::{Enrolled, Registration, SiteRoster, WorkerId, notice::RosterCount};

#[derive(Default)]
pub(super) struct Attendance {
    /// The site's workers and their machines, as last read.
    roster: Option<BTreeMap<WorkerId, String>>,
    /// Addresses on it from which a worker has moved, taking its folder along.
    vacated: BTreeSet<WorkerId>,
    /// Of all sites.
    count: RosterCount,
    /// The site's own, for the catalog.
    pub enrolled: Option<SiteRoster>,
    has_asked: bool,
}

impl Attendance {
    pub fn roster(&self) -> Option<&BTreeMap<WorkerId, String>> {
        self.roster.as_ref()
    }

    pub fn count(&self) -> Option<&RosterCount> {
        (self.count.workers > 0).then_some(&self.count)
    }

    pub fn is_older_than(&self, revision: u64) -> bool {
        self.count.revision < revision
    }

    /// How many workers on the site's roster have a disk of their own.
    pub fn disks(&self, members: &Members) -> usize {
        let has_one = |id: &WorkerId| members.alive.contains_key(id) || !self.vacated.contains(id);
        self.listed().into_iter().flatten().filter(has_one).count()
    }

    pub fn listed(&self) -> Option<impl Iterator<Item = WorkerId>> {
        Some(self.roster.as_ref()?.keys().copied())
    }

    pub fn is_full(&self, members: &Members) -> bool {
        self.roster.as_ref().is_some_and(|roster| roster.keys().all(|id| members.alive.contains_key(id)))
    }

    /// At once in a new term, and then whenever the store `is_read` anyway, until it lists just those who are alive.
    /// A worker that has started since may have another folder.
    pub fn wants_the_roster(&mut self, is_read: bool, members: &Members) -> bool {
        let agrees = self
            .roster
            .as_ref()
            .is_some_and(|roster| roster.keys().eq(members.alive.keys()) && roster.keys().eq(&members.known));
        let has_one_started = || members.alive.values().any(|member| self.count.revision < member.incarnation.0);
        !std::mem::replace(&mut self.has_asked, true) || (is_read && (!agrees || has_one_started()))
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

    /// Takes the workers of every site, as of this revision of the store.
    pub fn note_count(&mut self, roster: &[Registration], revision: u64) {
        let folders = BTreeSet::from_iter(roster.iter().map(|it| (&it.site, &it.machine, it.folder.id.ok_or(it.id))));
        let mut count = RosterCount { revision, workers: folders.len() as u32, ..Default::default() };
        folders.iter().for_each(|&(site, ..)| *count.workers_by_site.entry(site.clone()).or_default() += 1);
        count.folders = BTreeSet::from_iter(roster.iter().filter_map(|it| it.folder.id).map(Into::into)).into();
        for (site, _) in BTreeSet::from_iter(roster.iter().map(|it| (&it.site, &it.machine))) {
            *count.machines.entry(site.clone()).or_default() += 1;
        }
        self.count = count;
    }

    pub fn note_enrolled<'a>(&mut self, workers: impl Iterator<Item = &'a Registration>) {
        let mut enrolled = Vec::from_iter(workers.map(|Registration { id, machine, api, folder, .. }| Enrolled {
            id: *id,
            machine: machine.clone(),
            api: api.clone(),
            folder: folder.id.map(Into::into),
        }));
        enrolled.sort_by_key(|worker| worker.id);
        // An unchanged one keeps its allocation, so that it is compared by its address.
        self.enrolled = self.enrolled.take().filter(|known| **known == enrolled).or(Some(enrolled.into()));
    }

    /// Returns whether that is news.
    pub fn handle_roster(&mut self, roster: &BTreeMap<WorkerId, String>) -> bool {
        self.roster.replace(roster.clone()).as_ref() != Some(roster)
    }
}
