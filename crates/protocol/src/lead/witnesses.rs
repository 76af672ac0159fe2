//! How much of the store's history is on the disks of a site's workers, each of which would refuse a backup with less.
//!
//! A sick disk is not waited for, and after a restart its worker cannot tell what it has missed. So two rules meet: a
//! client is told only what enough machines have synced, and after a stop of the whole cluster the coordinator
//! [trusts](crate::coordinator) the store only once one of any such machines must have started, and so accepted it.
//!
//! The site that vouches may itself have been down. So each site deletes nothing until its own machines would know.

use std::{
    cmp::Reverse,
    collections::{BTreeMap, BTreeSet},
};

use super::Lead;
use crate::{
    WorkerId,
    notice::{Notice, SiteWitnessed, Witnessed},
    post::Post,
};

/// A disk that has lately kept its worker waiting for so long is not waited for.
const SLOW_DISK_S: f64 = 1.0;

impl Lead {
    pub(super) fn report_witnesses(&self, coordinator: WorkerId, is_only_site: bool, post: &mut Post) {
        let Some(heard) = self.witnesses(post).map(|it| it.heard).max() else { return };
        let vouches = heard > 0 || self.would_know_a_backup(is_only_site, post);
        let synced = if self.mustering.is_empty() { self.synced_enough(is_only_site, post) } else { 0 };
        post.tell(coordinator, Notice::SiteWitnessed(SiteWitnessed { synced, heard, vouches }));
    }

    /// By the site's own machines, and not on the word of another site.
    pub(super) fn would_know_a_backup(&self, is_only_site: bool, post: &Post) -> bool {
        // Workers with empty disks have nothing to take back, and must be able to go on without those that are gone.
        let are_all_new = self.witnesses(post).next().is_some() && self.witnesses(post).all(|it| it.is_new);
        self.witnesses(post).any(|it| it.has_been_cleared) || are_all_new || self.has_enough_machines(is_only_site)
    }

    fn witnesses(&self, post: &Post) -> impl Iterator<Item = Witnessed> {
        self.members.alive.keys().filter_map(|&id| post.heard(id)?.witnessed)
    }

    /// How many confirmations are on every disk that is well, and on so many machines that no restart can miss them all.
    fn synced_enough(&self, is_only_site: bool, post: &Post) -> u64 {
        let is_prompt = |id: WorkerId| {
            let pulse = post.heard(id).and_then(|heard| heard.pulse.as_ref());
            !self.members.aside.contains_key(&id) && pulse.is_none_or(|pulse| pulse.disk_lately_s < SLOW_DISK_S)
        };
        let (mut machines, mut on_well_disks) = (BTreeMap::new(), u64::MAX);
        for (&id, member) in &self.members.alive {
            let synced = post.heard(id).and_then(|heard| heard.witnessed).map_or(0, |it| it.synced);
            machines.entry(&member.profile.machine).and_modify(|it| *it = synced.min(*it)).or_insert(synced);
            if member.profile.trouble.is_none() && is_prompt(id) {
                on_well_disks = on_well_disks.min(synced);
            }
        }
        let mut counts = Vec::from_iter(machines.into_values());
        counts.sort_by_key(|&count| Reverse(count));
        let enrolled = self.attendance.roster().map_or(0, |roster| BTreeSet::from_iter(roster.values()).len());
        let enough = match counts.len() {
            // One sick machine is not waited for, however many are down.
            up @ 3.. => enrolled.max(up).div_ceil(2).min(up - 1),
            up if is_only_site => up,
            // Of a pair one will do where there are other sites, since the other may not then start alone.
            _ => 1,
        };
        on_well_disks.min(counts[enough - 1])
    }

    /// Whether most of the machines on the roster are here, or one of a pair if there is no other site.
    fn has_enough_machines(&self, is_only_site: bool) -> bool {
        let Some(roster) = self.attendance.roster() else { return false };
        let here = roster.iter().filter(|(id, _)| self.members.alive.contains_key(id));
        let (present, all) = (BTreeSet::from_iter(here.map(|(_, it)| it)), BTreeSet::from_iter(roster.values()));
        2 * present.len() > all.len() || all.len() - present.len() <= usize::from(is_only_site)
    }
}
