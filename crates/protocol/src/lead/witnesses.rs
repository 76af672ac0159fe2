//! How much of the store's history is on the disks of a site's workers, each of which would refuse a backup with less.

use super::Lead;
use crate::{WorkerId, notice::Notice, post::Post};

/// A disk that has lately kept its worker waiting for so long is not waited for.
const SLOW_DISK_S: f64 = 1.0;

impl Lead {
    pub(super) fn report_witnesses(&self, coordinator: WorkerId, post: &mut Post) {
        if !self.mustering.is_empty() || self.members.alive.is_empty() {
            return;
        }
        let is_prompt = |&id: &WorkerId| {
            let pulse = post.heard(id).and_then(|heard| heard.pulse.as_ref());
            !self.members.aside.contains_key(&id) && pulse.is_none_or(|pulse| pulse.disk_lately_s < SLOW_DISK_S)
        };
        let witnessed = |id| post.heard(id).and_then(|heard| heard.witnessed).unwrap_or(0);
        let able = self.members.alive.iter().filter(|(_, member)| member.profile.trouble.is_none()).map(|(&id, _)| id);
        // If every disk is slow, one must do. If none can be written, the user must still be able to learn why.
        let count = able.clone().filter(is_prompt).map(witnessed).min().or_else(|| able.map(witnessed).max());
        post.tell(coordinator, Notice::SiteWitnessed(count.unwrap_or(u64::MAX)));
    }
}
