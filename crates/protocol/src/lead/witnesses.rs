//! How much of the store's history is on the disks of a site's workers, each of which would refuse a backup with less.
//!
//! A sick disk is not waited for, and after a restart its worker cannot tell what it has missed. So two rules meet: a
//! client is told only what enough machines have synced, and after a stop of the whole cluster the coordinator
//! [trusts](crate::coordinator) the store only once one of any such machines must have started, and so accepted it.
//! A backup from before the roster [grew](super::growth) needs fewer machines, so a disk from that time is waited for.

use std::{
    cmp::Reverse,
    collections::{BTreeMap, BTreeSet},
};

use super::Lead;
use crate::{
    WorkerId,
    notice::{Notice, SiteSynced, SiteWitnessed, Veterans, Witnessed},
    post::Post,
    worker::Directory,
};

/// A disk that has lately kept its worker waiting for so long is not waited for.
const SLOW_DISK_S: f64 = 1.0;
/// A machine is a witness although so many of its workers are not. So more must have started for it to count as present.
const SPARED_WORKERS: usize = 1;

/// Whether every site has said that it has so many confirmations. To do without a site is for the coordinator to decide.
pub(crate) fn have_all_witnessed(count: u64, directory: &Directory, post: &Post) -> bool {
    let leads = BTreeSet::from_iter(directory.leads.values().map(|lead| lead.worker));
    let has_witnessed = |&lead: &WorkerId| {
        let report = post.heard(lead).and_then(|heard| heard.site_synced.as_ref());
        report.is_some_and(|it| it.count >= count && it.sites.iter().eq(directory.leads.keys()))
    };
    // An address may have passed to the lead of another site.
    !leads.is_empty() && leads.len() == directory.leads.len() && leads.iter().all(has_witnessed)
}

impl Lead {
    pub(super) fn report_witnesses(&mut self, coordinator: WorkerId, directory: &Directory, post: &mut Post) {
        let is_only_site = directory.has_one_site();
        let Some(heard) = self.witnesses(post).map(|it| it.heard).max() else { return };
        let vouches = heard > 0 || (self.would_know_a_backup(is_only_site, post) && !self.attendance.is_a_bystander());
        let synced = if self.mustering.is_empty() { self.synced_enough(heard, is_only_site, post) } else { 0 };
        let (grown_at, roster, veterans) = (self.growth.grown_at(), self.growth.roster(), self.veterans(post));
        let workers = self.enrolled(post);
        post.tell(
            coordinator,
            Notice::SiteWitnessed(SiteWitnessed { synced, heard, vouches, grown_at, roster, workers, veterans }),
        );
        let is_trusted = directory.orders(post).is_some_and(|orders| orders.live.is_trusted());
        let count = if is_trusted && synced != SiteWitnessed::PASSED_OVER { synced } else { 0 };
        let report = SiteSynced { count, sites: directory.leads.keys().cloned().collect() };
        directory.leads.values().for_each(|lead| post.tell(lead.worker, Notice::SiteSynced(report.clone())));
    }

    fn would_know_a_backup(&self, is_only_site: bool, post: &Post) -> bool {
        // Workers with empty disks have nothing to take back, and must be able to go on without those that are gone.
        self.witnesses(post).all(|it| it.is_new) || self.has_enough_machines(is_only_site)
    }

    /// A worker is counted before it has orders, or it could later stand in for another that knew more.
    fn enrolled(&self, post: &Post) -> u32 {
        let read_at = self.growth.roster().map_or(0, |(revision, _)| revision);
        let has_joined_since = |id: &&WorkerId| {
            self.attendance.roster().is_none_or(|roster| !roster.contains_key(id))
                && (self.members.alive.contains_key(id) || post.incarnation_of(**id).is_some_and(|it| it.0 > read_at))
        };
        let listed = self.attendance.disks(&self.members).map_or(0, Iterator::count);
        (listed + self.members.known.iter().filter(has_joined_since).count()) as u32
    }

    fn veterans(&self, post: &Post) -> BTreeMap<u64, Veterans> {
        let mut veterans = BTreeMap::<_, Veterans>::new();
        let Some(orders) = self.planned.as_ref().filter(|orders| !orders.doubted.is_empty()) else { return veterans };
        for witness in self.witnesses(post) {
            for &version in orders.doubted.iter().filter(|it| (witness.first_known..witness.heard).contains(it)) {
                let count = veterans.entry(version).or_default();
                count.with_their_disks += 1;
                count.never_stopped += u32::from(witness.first_heard <= version);
            }
        }
        veterans
    }

    fn witnesses(&self, post: &Post) -> impl Iterator<Item = Witnessed> {
        self.members.alive.keys().filter_map(|&id| post.heard(id)?.witnessed)
    }

    /// How many confirmations are on every disk that is well, and on so many machines that no restart can miss them all.
    fn synced_enough(&self, heard: u64, is_only_site: bool, post: &Post) -> u64 {
        let is_prompt = |id: WorkerId| {
            let pulse = post.heard(id).and_then(|heard| heard.pulse.as_ref());
            !self.members.aside.contains_key(&id) && pulse.is_none_or(|pulse| pulse.disk_lately_s < SLOW_DISK_S)
        };
        let (mut machines, mut on_well_disks) = (BTreeMap::<_, Vec<_>>::new(), u64::MAX);
        let mut not_blank = BTreeMap::<_, Vec<_>>::new();
        for (&id, member) in &self.members.alive {
            let synced = post.heard(id).and_then(|heard| heard.witnessed).map_or(0, |it| it.synced);
            machines.entry(&member.profile.machine).or_default().push(synced);
            let unless_blank = if self.growth.is_blank(member, synced) { u64::MAX } else { synced };
            not_blank.entry(&member.profile.machine).or_default().push(unless_blank);
            if member.profile.trouble.is_none() && is_prompt(id) {
                on_well_disks = on_well_disks.min(synced);
            }
        }
        let of_machine = |mut counts: Vec<u64>| {
            counts.sort_unstable();
            counts[SPARED_WORKERS.min(counts.len() - 1)]
        };
        let mut counts = Vec::from_iter(machines.into_values().map(of_machine));
        counts.sort_by_key(|&count| Reverse(count));
        let not_blank = not_blank.into_values().map(of_machine).filter(|&count| count < u64::MAX).collect();
        let on_awaited_disks = on_well_disks.min(self.growth.limit(&self.members, not_blank).unwrap_or(u64::MAX));
        if self.attendance.is_a_bystander() {
            // Even a sick disk will do once it has caught up, since there may be no other in reach.
            let on_sick_disks = if counts[0] < heard { SiteWitnessed::PASSED_OVER } else { counts[0] };
            return if on_awaited_disks < u64::MAX { on_awaited_disks } else { on_sick_disks };
        }
        let enrolled = self.attendance.roster().map_or(0, |roster| BTreeSet::from_iter(roster.values()).len());
        let enough = match counts.len() {
            // One sick machine is not waited for, however many are down.
            up @ 3.. => enrolled.max(up).div_ceil(2).min(up - 1),
            up if is_only_site => up,
            // Of a pair one will do where there are other sites, since the other may not then start alone.
            _ => 1,
        };
        on_awaited_disks.min(counts[enough - 1])
    }

    /// Whether most of the machines on the roster are present, or one of a pair if there is no other site.
    fn has_enough_machines(&self, is_only_site: bool) -> bool {
        let Some(disks) = self.attendance.disks(&self.members) else { return false };
        let mut machines = BTreeMap::<_, (usize, usize)>::new();
        for (machine, is_alive) in disks {
            let (started, enrolled) = machines.entry(machine).or_default();
            (*started, *enrolled) = (*started + usize::from(is_alive), *enrolled + 1);
        }
        let is_present = |&&(started, enrolled): &&_| started > SPARED_WORKERS || started == enrolled;
        let (present, all) = (machines.values().filter(is_present).count(), machines.len());
        let is_only_site = is_only_site && !self.attendance.knows_of_another_site();
        2 * present > all || (present > 0 && all - present <= usize::from(is_only_site))
    }
}
