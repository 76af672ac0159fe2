//! What a lead tells the coordinator of its site's disks as a whole: how many there are, how far the best replica goes, and
//! how many have known the catalog since each version that is [in doubt](crate::Doubt).

use std::collections::BTreeMap;

use super::Lead;
use crate::{
    WorkerId,
    notice::{Notice, SiteWitnessed, Veterans},
    post::Post,
};

impl Lead {
    pub(super) fn report_witnesses(&self, coordinator: WorkerId, post: &mut Post) {
        let report = SiteWitnessed {
            replicated: self.best_replica(post),
            roster: self.attendance.count().cloned(),
            workers: self.enrolled(post),
            veterans: self.veterans(post),
        };
        post.tell(coordinator, Notice::SiteWitnessed(report));
        self.attendance.enrolled.iter().for_each(|roster| post.tell(coordinator, Notice::SiteRoster(roster.clone())));
    }

    /// A worker is counted before it has orders, or it could later stand in for another that knew more.
    fn enrolled(&self, post: &Post) -> u32 {
        let read_at = self.attendance.count().map_or(0, |roster| roster.revision);
        let has_joined_since = |id: &&WorkerId| {
            self.attendance.roster().is_none_or(|roster| !roster.contains_key(id))
                && (self.members.alive.contains_key(id) || post.incarnation_of(**id).is_some_and(|it| it.0 > read_at))
        };
        (self.attendance.disks(&self.members) + self.members.known.iter().filter(has_joined_since).count()) as u32
    }

    fn veterans(&self, post: &Post) -> BTreeMap<u64, Veterans> {
        let mut veterans = BTreeMap::<_, Veterans>::new();
        let Some(orders) = self.planned.as_ref().filter(|orders| !orders.doubted.is_empty()) else { return veterans };
        for witness in self.members.alive.keys().filter_map(|&id| post.heard(id)?.witnessed) {
            for &version in orders.doubted.iter().filter(|it| (witness.first_known..witness.heard).contains(it)) {
                let count = veterans.entry(version).or_default();
                count.with_their_disks += 1;
                count.never_stopped += u32::from(witness.first_heard <= version);
            }
        }
        veterans
    }
}
