//! The briefings of a site's workers, while they are being put together.

use std::collections::BTreeMap;

use crate::{BlobName, WorkerId, notice::Briefing};

/// Copies that one worker is asked for at a time, so that repairs leave it time to iterate.
const COPIES_AT_ONCE: usize = 6;

#[derive(Default)]
pub(super) struct Plan {
    pub briefings: BTreeMap<WorkerId, Briefing>,
}

impl Plan {
    pub fn of(&mut self, worker: WorkerId) -> &mut Briefing {
        self.briefings.entry(worker).or_default()
    }

    /// Asks a holder to copy a blob, unless it has enough to copy already. So the most urgent must be asked for first.
    pub fn copy(&mut self, name: BlobName, mut holders: impl Iterator<Item = WorkerId>, to: WorkerId) {
        let Some(from) = holders.next() else { return };
        let copies = &mut self.of(from).copies;
        if copies.len() < COPIES_AT_ONCE && !copies.contains(&(name, to)) {
            copies.push((name, to));
        }
    }
}
