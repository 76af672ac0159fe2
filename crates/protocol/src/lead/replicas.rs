//! Which of a site's workers keep a replica of the catalog, and how far those have got.
//!
//! A few are enough, so what a write costs does not grow with the site.

use std::{
    cmp::Reverse,
    collections::{BTreeMap, BTreeSet},
};

use super::Lead;
use crate::{
    Term, WorkerId,
    notice::{Notice, Replicated},
    post::Post,
};

/// Two are waited for, so one can be replaced, or be slow, at no cost to any client.
const REPLICAS: usize = 3;

/// The latest version that is in the replicas of one machine of a site, and of two if it has two that are well.
pub(super) struct Reach {
    pub once: u64,
    pub twice: u64,
}

impl Lead {
    /// Chooses who keeps one, and passes the coordinator's deltas on to them. The lead comes first, since it can reach the store.
    pub(super) fn direct_replicas(&mut self, post: &mut Post) {
        let mut candidates = Vec::from_iter(self.replicas(post));
        candidates.sort_by_cached_key(|&(id, _, replica)| {
            let is_well = self.members.usable_profile(id).is_some() && self.has_a_prompt_disk(id, post);
            (replica.is_failing, !is_well, id != post.me(), !self.replicating.contains(&id), Reverse(replica.version))
        });
        let mut machines = BTreeSet::new();
        let apart = candidates.into_iter().filter(|&(_, machine, _)| machines.insert(machine));
        let chosen = BTreeSet::from_iter(apart.take(REPLICAS).map(|(id, ..)| id));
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

    /// `None` if no disk takes a replica. Nothing waits then, or disks that are all full could never be given room.
    pub(super) fn reach_of_replicas(&self, post: &Post) -> Option<Reach> {
        let (mut machines, mut working, mut well) = (BTreeMap::new(), 0, 0);
        for (id, machine, replica) in self.replicas(post) {
            let best = machines.entry(machine).or_insert(0);
            *best = replica.version.max(*best);
            let works = self.replicating.contains(&id) && !replica.is_failing;
            working += usize::from(works);
            well += usize::from(works && self.has_a_prompt_disk(id, post));
        }
        let mut versions = Vec::from_iter(machines.into_values());
        versions.sort_by_key(|&version| Reverse(version));
        (working > 0).then(|| Reach { once: versions[0], twice: versions[usize::from(well > 1)] })
    }

    fn replicas(&self, post: &Post) -> impl Iterator<Item = (WorkerId, &str, Replicated)> {
        let members = self.members.alive.iter();
        members.filter_map(|(&id, member)| Some((id, member.profile.machine.as_str(), post.heard(id)?.replicated?)))
    }
}
