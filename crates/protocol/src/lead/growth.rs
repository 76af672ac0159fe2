//! Which of a site's machines could start the cluster on a backup from when the roster was [shorter](Joining).
//!
//! No witness that has joined since would be asked about that backup. So those machines are waited for, however sick.

use std::collections::{BTreeMap, BTreeSet};

use super::members::{Member, Members};
use crate::{Catalog, Joining, Outcome, Registration, WorkerId, catalog::alone_until, notice::RosterCount};

/// By the roster as it was last read.
#[derive(Default)]
pub(super) struct Growth {
    count: RosterCount,
    read_at: u64,
    outdated_by: u64,
    alone_until: Option<u64>,
    joinings: BTreeMap<WorkerId, Joining>,
    /// When each of the site's machines joined, the earliest first.
    machines_joined_at: Vec<u64>,
    /// For each of the site's workers, how many confirmations there were when it last had its machine to itself, or 0.
    unshared_until: BTreeMap<WorkerId, u64>,
}

impl Growth {
    pub fn of(site: &str, roster: &[Registration], read: &Outcome) -> Self {
        let at_site = || roster.iter().filter(|worker| worker.site == site);
        let mut machines = BTreeMap::new();
        for worker in at_site() {
            let joined_at = machines.entry(worker.machine.clone()).or_insert(u64::MAX);
            *joined_at = worker.joining.map_or(u64::MAX, |it| it.at).min(*joined_at);
        }
        let mut machines_joined_at = Vec::from_iter(machines.values().copied());
        machines_joined_at.sort_unstable();
        let folders = BTreeSet::from_iter(roster.iter().map(|it| (&it.site, &it.machine, it.folder.id.ok_or(it.id))));
        let mut count = RosterCount { revision: read.revision, workers: folders.len() as u32, ..Default::default() };
        folders.iter().for_each(|&(site, ..)| *count.workers_by_site.entry(site.clone()).or_default() += 1);
        count.folders = BTreeSet::from_iter(roster.iter().filter_map(|it| it.folder.id).map(Into::into)).into();
        for (site, _) in BTreeSet::from_iter(roster.iter().map(|it| (&it.site, &it.machine))) {
            *count.machines.entry(site.clone()).or_default() += 1;
        }
        Self {
            count,
            read_at: Catalog::decode(&read.entries).map_or(0, |catalog| catalog.version()),
            outdated_by: 0,
            alone_until: alone_until(roster, &read.entries),
            joinings: at_site().filter_map(|worker| Some((worker.id, worker.joining?))).collect(),
            machines_joined_at,
            unshared_until: unshared_until(at_site()),
        }
    }

    pub fn roster(&self) -> Option<&RosterCount> {
        (self.count.workers > 0).then_some(&self.count)
    }

    pub fn is_older_than(&self, revision: u64) -> bool {
        self.count.revision < revision
    }

    /// While one machine may start alone, a worker that joins at any site can change that. One that returns without a
    /// restart may have been read between its two writes. One that has started since may have another folder.
    pub fn wants_the_roster(&self, members: &Members) -> bool {
        let is_joining = |id| !self.joinings.contains_key(id);
        let has_one_started = members.alive.values().any(|member| self.is_older_than(member.incarnation.0));
        self.alone_until.is_none() || has_one_started || members.alive.keys().any(is_joining)
    }

    /// How many confirmations there were when the roster last grew. A disk needs one more to be passed over.
    pub fn grown_at(&self) -> Option<u64> {
        self.machines_joined_at.iter().copied().filter(|&at| at < u64::MAX).chain(self.alone_until).max()
    }

    /// Whether a member has joined since. It may have been forgotten in between, which the roster would not show.
    fn is_stale(&self, members: &Members) -> bool {
        let is_unknown = |id, member: &Member| self.joinings.get(id) != member.profile.joining.as_ref();
        members.alive.iter().any(|(id, member)| member.incarnation.0 > self.count.revision && is_unknown(id, member))
    }

    /// How many confirmations there were when the roster was read.
    pub fn read_at(&self) -> u64 {
        self.read_at
    }

    /// True once for each later version, since a worker may have left the roster before it.
    pub fn is_newly_outdated(&mut self, version: u64) -> bool {
        version > self.read_at && std::mem::replace(&mut self.outdated_by, version) != version
    }

    /// Whether a disk with so many confirmations would accept a backup on which its worker is a whole machine.
    pub fn could_pass_for_its_machine(&self, id: WorkerId, synced: u64) -> bool {
        synced > 0 && self.unshared_until.get(&id).is_none_or(|&until| synced <= until)
    }

    /// The most that may be told, given how many confirmations the machines have that are not blank.
    pub fn limit(&self, members: &Members, mut counts: Vec<u64>) -> Option<u64> {
        counts.sort_unstable();
        let could_start = |machines: usize, count: u64| match machines {
            1 => self.alone_until.is_none_or(|until| count <= until) || self.is_stale(members),
            // They were most of the site until it had twice as many. If they still are, they are not passed over anyway.
            _ => self.machines_joined_at.get(2 * machines - 1).is_some_and(|&until| count <= until),
        };
        (1..).zip(counts).find(|&(machines, count)| could_start(machines, count)).map(|(_, count)| count)
    }
}

/// A worker that has had several addresses goes by its folder.
fn unshared_until<'a>(workers: impl Iterator<Item = &'a Registration> + Clone) -> BTreeMap<WorkerId, u64> {
    let folder_of = |worker: &Registration| worker.folder.id.ok_or(worker.id);
    let mut machines = BTreeMap::<_, BTreeMap<_, u64>>::new();
    for worker in workers.clone() {
        let joined_at = machines.entry(&worker.machine).or_default().entry(folder_of(worker)).or_insert(u64::MAX);
        *joined_at = worker.joining.map_or(u64::MAX, |it| it.at).min(*joined_at);
    }
    let until = |worker: &Registration| {
        let (folders, own) = (&machines[&worker.machine], folder_of(worker));
        let next = folders.iter().filter(|(folder, _)| **folder != own).map(|(_, &at)| at).min().unwrap_or(u64::MAX);
        (worker.id, if next >= folders[&own] { next } else { 0 })
    };
    workers.map(until).collect()
}
