//! What a host tells its lead of its disk: all of the working set, and of the archive only what the lead asks about.

use std::sync::Arc;

use super::Host;
use crate::{
    BlobName,
    notice::{Scope, numbered},
};

impl Host {
    /// Keeps the old allocations if nothing has changed, so that telling them again compares only pointers.
    pub(super) fn take_inventory(&mut self) {
        let scope = Scope::new(&self.briefing.live, &self.briefing.review);
        let blobs = scope.ranges().flat_map(|numbers| self.shelf.numbered(numbers)).collect();
        if *self.holdings.blobs != blobs {
            self.holdings.blobs = Arc::new(blobs);
        }
        let made = self.made.values().filter_map(|(name, _)| *name).collect();
        if *self.holdings.made != made {
            self.holdings.made = Arc::new(made);
        }
        let unreadable = scope.ranges().flat_map(|numbers| numbered(&self.shelf.doubts.unreadable, numbers)).collect();
        if *self.holdings.unreadable != unreadable {
            self.holdings.unreadable = Arc::new(unreadable);
        }
        self.holdings.newest = self.newest_dataset();
        if *self.holdings.scope != scope {
            self.holdings.scope = Arc::new(scope);
        }
    }

    /// Call it before a blob joins the shelf or leaves it.
    pub(super) fn note_surprise(&mut self, name: BlobName, will_be_held: bool) {
        let is_news = self.shelf.on_disk().contains(&name) != will_be_held;
        let is_archived =
            name.dataset.0 < self.briefing.live.archived_below && self.briefing.live.omits(name.dataset.0);
        let review = &self.briefing.review;
        let is_in_view = review.kept.contains(&name.dataset.0) || review.tended.contains(&name.dataset.0);
        let is_expected = will_be_held && (is_in_view || review.is_unclaimed(name.dataset));
        self.holdings.arrivals += u64::from(is_news && will_be_held);
        // Any loss counts, since the blob may be on its way into the archive.
        self.holdings.surprises += u64::from(is_news && (is_archived || !will_be_held) && !is_expected);
    }
}
