//! Which history of the catalog is the true one.
//!
//! A store that was restored from a backup looks sound, and its revision soon passes any that a worker has seen. Its
//! catalog would then deny newer jobs, and bring back deleted ones. So the catalog counts its
//! *confirmations*, which are its changes and its reservations of numbers, and by whose hand, as a timeline history does in PostgreSQL.
//! Each worker keeps on its disk the longest lineage that it has heard of, and serves no store whose own does not
//! include it. A client is told nothing until most of the [voters](crate::Voters) have its lineage.

use serde::{Deserialize, Serialize};

use crate::{Catalog, DatasetId, Outcome};

/// A lineage travels in every briefing, so only the latest reigns are named.
const MOST_REIGNS: usize = 32;

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Lineage {
    /// The oldest first.
    reigns: Vec<Reign>,
}

/// The confirmations that one coordinator made, counted from the cluster's first.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
struct Reign {
    /// Random, because a restored store gives out the same terms again.
    token: u64,
    from: u64,
    to: u64,
}

/// One version of the catalog, in one history. The default is the start of them all.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Mark {
    pub version: u64,
    /// That of the reign which wrote it.
    token: u64,
}

/// What the lineage after a restore has forgotten: which of the histories before it was kept.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Leap {
    pub from: Lineage,
    /// The first version after it.
    pub to: u64,
}

impl Lineage {
    /// More confirmations than a worker that missed a restore can have heard of beyond the others.
    pub(crate) const LEAP: u64 = 1_000_000_000;

    /// One that includes every history, since it has forgotten all that is not far beyond the `latest` version that is known.
    /// No store from before includes it in turn.
    pub(crate) fn after_a_restore(latest: u64, token: u64) -> Self {
        let from = latest + Self::LEAP;
        Self { reigns: vec![Reign { token, from, to: from + 1 }] }
    }

    /// Whether this history went through `earlier`. Of two that have forked, neither includes the other.
    pub fn includes(&self, earlier: &Self) -> bool {
        self.has(earlier.mark())
    }

    pub fn has(&self, Mark { version, token }: Mark) -> bool {
        let is_forgotten = version <= self.reigns.first().map_or(0, |first| first.from);
        is_forgotten || self.reigns.iter().any(|reign| reign.token == token && reign.to >= version)
    }

    /// Where it ends.
    pub fn mark(&self) -> Mark {
        self.reigns.last().map_or_else(Mark::default, |last| Mark { version: last.to, token: last.token })
    }

    /// How many confirmations there have been in this history.
    pub fn confirmations(&self) -> u64 {
        self.reigns.last().map_or(0, |reign| reign.to)
    }

    pub fn has_forked_from(&self, other: &Self) -> bool {
        !self.includes(other) && !other.includes(self)
    }

    /// Whether a disk with this lineage knows of something that a store does not, whose own lineage has just been read.
    pub fn is_ahead_of(&self, store: &Outcome, newest_on_disk: Option<DatasetId>) -> bool {
        Catalog::decode(&store.entries).is_ok_and(|catalog| {
            // The disk may have lost its lineage. A store that is new would still give out the numbers of its files.
            let would_reuse =
                |dataset: DatasetId| catalog.is_new() && dataset.0 >= catalog.reserved_below(store.revision);
            !catalog.lineage.includes(self) || newest_on_disk.is_some_and(would_reuse)
        })
    }

    pub(crate) fn add_confirmation(&mut self, token: u64) {
        let count = self.confirmations();
        let from = self.reigns.pop_if(|reign| reign.token == token).map_or(count, |reign| reign.from);
        self.reigns.push(Reign { token, from, to: count + 1 });
        self.reigns.drain(..self.reigns.len().saturating_sub(MOST_REIGNS));
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn confirmed_by(tokens: impl IntoIterator<Item = u64>) -> Lineage {
        let mut lineage = Lineage::default();
        tokens.into_iter().for_each(|token| lineage.add_confirmation(token));
        lineage
    }

    #[test]
    fn a_backup_does_not_include_what_came_after_it_however_far_it_goes_on() {
        let (backup, original) = (confirmed_by([1, 1]), confirmed_by([1, 1, 1, 2]));
        assert!(original.includes(&backup) && !backup.includes(&original));
        let restored = confirmed_by([1, 1, 3, 3, 3, 3]);
        assert!(!restored.includes(&original) && !original.includes(&restored));
        assert!(!restored.includes(&confirmed_by([1, 1, 1])));
    }

    #[test]
    fn a_worker_may_return_after_any_number_of_coordinators() {
        let now = confirmed_by(0..100);
        assert!((0..=100).all(|reigns| now.includes(&confirmed_by(0..reigns))));
    }
}
