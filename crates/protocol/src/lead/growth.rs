//! Which of a site's machines could start the cluster on a backup from when the roster was [shorter](Joining).
//!
//! No witness that has joined since would be asked about that backup. So those machines are waited for, however sick.

use std::collections::{BTreeMap, BTreeSet};

use super::members::{Member, Members};
use crate::{Joining, Outcome, Registration, WorkerId, catalog::alone_until, notice::RosterCount};

/// By the roster as it was last read.
#[derive(Default)]
pub(super) struct Growth {
    count: RosterCount,
    alone_until: Option<u64>,
    joinings: BTreeMap<WorkerId, Joining>,
    /// When each of the site's machines joined.
    machines: BTreeMap<String, u64>,
    /// The same, the earliest first.
    machines_joined_at: Vec<u64>,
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
        let folders = BTreeSet::from_iter(roster.iter().map(|it| (&it.machine, it.folder.id.ok_or(it.id))));
        let mut count = RosterCount { revision: read.revision, workers: folders.len() as u32, ..Default::default() };
        for (site, _) in BTreeSet::from_iter(roster.iter().map(|it| (&it.site, &it.machine))) {
            *count.machines.entry(site.clone()).or_default() += 1;
        }
        Self {
            count,
            alone_until: alone_until(roster, &read.entries),
            joinings: at_site().filter_map(|worker| Some((worker.id, worker.joining?))).collect(),
            machines,
            machines_joined_at,
        }
    }

    pub fn roster(&self) -> Option<&RosterCount> {
        (self.count.workers > 0).then_some(&self.count)
    }

    pub fn is_older_than(&self, revision: u64) -> bool {
        self.count.revision < revision
    }

    /// While one machine may start alone, a worker that joins at any site can change that. One that returns without a
    /// restart may have been read between its two writes.
    pub fn wants_the_roster(&self, members: &Members) -> bool {
        let is_joining = |id| !self.joinings.contains_key(id);
        self.alone_until.is_none() || self.is_stale(members) || members.alive.keys().any(is_joining)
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

    /// An empty disk has nothing to take back. Nor has one that has had no news since it joined, if the roster was long
    /// enough with it: on a backup from just before, its worker would join again. Not so if it only has a new address,
    /// since that backup has its machine already.
    pub fn is_blank(&self, member: &Member, synced: u64) -> bool {
        let is_as_it_joined = member.profile.joining.is_some_and(|joining| joining.at == synced)
            && self.machines.get(&member.profile.machine).is_none_or(|&at| at >= synced);
        synced == 0 || (is_as_it_joined && self.alone_until.is_some_and(|until| until <= synced))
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
