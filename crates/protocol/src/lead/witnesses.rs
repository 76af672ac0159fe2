//! How much of the store's history is on the disks of a site's workers, each of which would refuse a backup with less.
//!
//! A sick disk is not waited for, and after a restart its worker cannot tell what it has missed. So two rules meet: a
//! client is told only what enough machines have synced, and after a stop of the whole cluster the coordinator
//! [trusts](crate::coordinator) the store only once one of any such machines must have started, and so accepted it.
//! A backup from before the roster [grew](super::growth) needs fewer machines, so a disk from that time is waited for.
//!
//! The site that vouches may itself have been down. So each site deletes nothing until its own machines would know.
//! Most of them may have been down too, so what a backup could lack is kept until all have started.

use std::{
    cmp::Reverse,
    collections::{BTreeMap, BTreeSet},
};

use super::Lead;
use crate::{
    WorkerId,
    notice::{Clearance, Notice, SiteWitnessed, Witnessed},
    post::Post,
};

/// A disk that has lately kept its worker waiting for so long is not waited for.
const SLOW_DISK_S: f64 = 1.0;
/// A machine is a witness although so many of its workers are not. So more must have started for it to count as present.
const SPARED_WORKERS: usize = 1;

impl Lead {
    pub(super) fn report_witnesses(&mut self, coordinator: WorkerId, is_only_site: bool, post: &mut Post) {
        let Some(heard) = self.witnesses(post).map(|it| it.heard).max() else { return };
        let vouches = heard > 0 || (self.clearance > Clearance::Nothing && !self.attendance.is_a_bystander());
        let synced = if self.mustering.is_empty() { self.synced_enough(heard, is_only_site, post) } else { 0 };
        let grown_at = self.growth.grown_at();
        post.tell(coordinator, Notice::SiteWitnessed(SiteWitnessed { synced, heard, vouches, grown_at }));
    }

    /// By the site's own machines, and not on the word of another site.
    pub(super) fn raise_clearance(&mut self, is_only_site: bool, post: &Post) {
        if self.clearance == Clearance::All {
            return;
        }
        // Workers with empty disks have nothing to take back, and must be able to go on without those that are gone.
        let are_all_new = self.witnesses(post).next().is_some() && self.witnesses(post).all(|it| it.is_new);
        let earned =
            if self.attendance.disks(&self.members).is_some_and(|mut disks| disks.all(|(_, is_alive)| is_alive)) {
                Clearance::All
            } else if self.clearance == Clearance::Settled || are_all_new || self.has_enough_machines(is_only_site) {
                Clearance::Settled
            } else {
                Clearance::Nothing
            };
        let clearance = self.witnesses(post).map(|it| it.clearance).fold(earned, Clearance::max);
        if clearance > self.clearance {
            (self.clearance, self.plan_is_stale) = (clearance, true);
        }
    }

    /// Why the site's disks are filling up.
    pub(super) fn obstacle_to_deleting(&self) -> Option<String> {
        (self.clearance == Clearance::Nothing && self.attendance.roster().is_some()).then(|| {
            format!(
                "it frees no room, since {} has restarted with half of its machines or fewer, and only the rest may know \
                 whether etcd is up to date; start them, or `freewheel forget` those that are gone for good",
                self.site
            )
        })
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
