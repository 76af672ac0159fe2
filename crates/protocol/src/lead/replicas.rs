//! Which of a site's workers keep a replica of the catalog, and how far those have got.
//!
//! A few are enough, so what a write costs does not grow with the site.

use std::{cmp::Reverse, collections::BTreeSet, time::Duration};

use super::Lead;
use crate::{
    Term, Time, WorkerId,
    notice::{Notice, Replicated},
    post::Post,
};

/// The coordinator chooses the site's [voters](crate::Voters) among these.
const REPLICAS: usize = 3;
/// A site is shown as short of copies once a version has been in too few for this long.
const LONGEST_LAG: Duration = Duration::from_secs(10);

impl Lead {
    /// Chooses who keeps one, and passes the coordinator's deltas on to them. A voter keeps one for as long as it votes.
    /// Of the others, one in each rack comes first, and then the lead, since it can reach the store.
    pub(super) fn direct_replicas(&mut self, post: &mut Post) {
        let mut candidates = Vec::from_iter(self.replicas(post));
        candidates.sort_by_cached_key(|&(id, _, replica)| {
            let (stays, is_prompt) = (self.members.usable_profile(id).is_some(), self.has_a_prompt_disk(id, post));
            let is_well = is_prompt && self.members.keeper_profile(id).is_some();
            (
                replica.is_failing,
                !stays,
                !is_well,
                !self.is_a_voter(id),
                id != post.me(),
                !self.replicating.contains(&id),
                Reverse(replica.version),
            )
        });
        let voters = Vec::from_iter(candidates.iter().map(|&(id, ..)| id).filter(|&id| self.is_a_voter(id)));
        let mut machines = BTreeSet::new();
        candidates.retain(|&(_, machine, _)| machines.insert(machine));
        let rack_of = |&(id, _, replica): &(_, _, Replicated)| {
            self.members.well_profile(id).filter(|_| !replica.is_failing).map(|profile| &profile.rack)
        };
        let mut racks = BTreeSet::new();
        candidates.sort_by_cached_key(|it| !rack_of(it).is_some_and(|rack| !rack.is_empty() && racks.insert(rack)));
        let chosen = BTreeSet::from_iter(candidates.into_iter().take(REPLICAS).map(|(id, ..)| id).chain(voters));
        self.replicating.difference(&chosen).for_each(|&id| post.tell(id, Notice::Replicate(Term::default())));
        for &id in &chosen {
            post.tell(id, Notice::Replicate(self.term));
            let has = post.heard(id).and_then(|heard| heard.replicated).map_or(0, |replica| replica.version);
            for delta in Vec::from_iter(post.library.deltas.beyond(has).cloned()) {
                post.tell(id, Notice::Delta(delta));
            }
        }
        self.replicating = chosen;
    }

    /// `None` if no worker here could keep one.
    pub(super) fn best_replica(&self, post: &Post) -> Option<u64> {
        self.replicas(post).map(|(.., replica)| replica.version).max()
    }

    pub(super) fn catalog_version(&self) -> u64 {
        self.planned.as_ref().map_or(0, |orders| orders.live.lineage.confirmations())
    }

    /// Whether others have all of the catalog that a leaver has, or may have had in a former folder, and would refuse a
    /// store with less.
    pub(super) fn can_spare_the_replica_of(&self, leaver: WorkerId, post: &Post) -> bool {
        let (Some(began), Some(_)) = (self.leaving.get(&leaver), self.best_replica(post)) else { return true };
        let Some(own) = post.heard(leaver).and_then(|heard| heard.replicated) else { return false };
        let known = began.version.min(self.catalog_version());
        let version = known.max(own.version);
        let vouches = |&id: &WorkerId| {
            let witnessed = post.heard(id).and_then(|heard| heard.witnessed);
            post.has_answered_since(id, began.since) && witnessed.is_some_and(|it| it.synced >= known)
        };
        if self.are_enough_without(leaver, self.members.alive.keys().copied()) {
            return self.are_enough_without(leaver, self.replicas_with(version, post).into_iter().filter(vouches));
        }
        // The last machines of a site leave the catalog to another.
        let is_empty = self.planned.as_ref().is_some_and(|orders| orders.models.is_empty());
        is_empty || self.voting.best_staying >= Some(version)
    }

    pub(super) fn watch_replicas(&mut self, now: Time, post: &Post) {
        let (latest, can_be_enough) =
            (self.catalog_version(), self.are_enough(self.replicas_with(0, post).into_iter()));
        let lags = |&(version, _): &(u64, Time)| {
            can_be_enough && !self.are_enough(self.replicas_with(version.min(latest), post).into_iter())
        };
        self.unreplicated = self.unreplicated.filter(lags).or_else(|| Some((latest, now)).filter(lags));
    }

    pub(super) fn is_short_of_replicas(&self, now: Time) -> bool {
        self.unreplicated.is_some_and(|(_, since)| now >= since + LONGEST_LAG)
    }

    fn replicas_with(&self, version: u64, post: &Post) -> Vec<WorkerId> {
        self.replicas(post).filter(|(.., replica)| replica.version >= version).map(|(id, ..)| id).collect()
    }

    fn replicas(&self, post: &Post) -> impl Iterator<Item = (WorkerId, &str, Replicated)> {
        let members = self.members.alive.iter();
        members.filter_map(|(&id, member)| Some((id, member.profile.machine.as_str(), post.heard(id)?.replicated?)))
    }
}
