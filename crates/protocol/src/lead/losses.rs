//! Telling a blob that is lost from one that is only out of reach, so that a reader knows whether to wait.
//!
//! The verdict only decides what clients are told. Nothing is deleted for it, and a copy that turns up overturns it.

use std::{collections::BTreeSet, time::Duration};

use freewheel_model::{BlockId, Hash};

use super::members::Members;
use crate::{BlobName, DatasetId, Time, notice::Storage, post::Post};

/// A site that is starting up has workers of which its lead knows nothing yet. It is whole once none has come for this long.
const SETTLING: Duration = Duration::from_secs(15);

#[derive(Default)]
pub(super) struct Losses {
    /// Datasets from this number on were stored under this lead, so it has met all of their holders.
    first_horizon: Option<u64>,
    known_workers: usize,
    settled_at: Time,
}

/// A block of a dataset: with this hash, or with any.
type Sought = (DatasetId, BlockId, Option<Hash>);

impl Losses {
    /// Which of the missing blocks are lost.
    pub fn judge(
        &mut self,
        now: Time,
        storage: &Storage,
        members: &Members,
        post: &Post,
    ) -> BTreeSet<(DatasetId, BlockId)> {
        self.first_horizon.get_or_insert(storage.horizon);
        if std::mem::replace(&mut self.known_workers, members.known.len()) != members.known.len() {
            self.settled_at = now + SETTLING;
        }
        let is_lost = |&(dataset, block): &(DatasetId, BlockId)| {
            let hash = post.library.manifests.get(&dataset).and_then(|manifest| manifest.get(block.index()));
            self.is_lost(now, (dataset, block, hash.copied()), members, post)
        };
        let missing = storage.missing.iter().flat_map(|(&dataset, blocks)| blocks.iter().map(move |&it| (dataset, it)));
        missing.filter(is_lost).collect()
    }

    /// Whether every worker, alive or not, last said that it lacks this block.
    pub fn is_lost(&self, now: Time, (dataset, block, hash): Sought, members: &Members, post: &Post) -> bool {
        let [first, last] =
            [[0; 32], [u8::MAX; 32]].map(|any| BlobName { dataset, block, hash: hash.unwrap_or(Hash(any)) });
        let lacks = |&id| {
            let holdings = post.heard(id).and_then(|heard| heard.holdings.as_ref());
            holdings.is_some_and(|it| it.scope.covers(dataset) && it.blobs.range(first..=last).next().is_none())
        };
        let has_met_all = self.first_horizon.is_some_and(|horizon| dataset.0 >= horizon) || now >= self.settled_at;
        has_met_all && members.known.iter().all(lacks)
    }

    /// Whether a blob that is missing may yet be judged lost, merely because time has passed.
    pub fn is_pending(&self, planned_at: Time, storage: &Storage) -> bool {
        planned_at < self.settled_at + Duration::from_secs(1) && !storage.missing.is_empty()
    }
}
