//! Telling a blob that is lost from one that is only out of reach, so that a reader knows whether to wait.
//!
//! The verdict only decides what clients are told. Nothing is deleted for it, and a copy that turns up overturns it.

use std::{collections::BTreeSet, time::Duration};

use freewheel_model::BlockId;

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

impl Losses {
    pub fn judge(
        &mut self,
        now: Time,
        storage: &Storage,
        members: &Members,
        post: &Post,
    ) -> BTreeSet<(DatasetId, BlockId)> {
        let first_horizon = *self.first_horizon.get_or_insert(storage.horizon);
        if std::mem::replace(&mut self.known_workers, members.known.len()) != members.known.len() {
            self.settled_at = now + SETTLING;
        }
        let down = members.known.iter().filter(|id| !members.alive.contains_key(id)).map(|&id| post.heard(id));
        let last_holdings: Vec<_> = down.map(|heard| heard?.holdings.as_ref()).collect();
        let is_lost = |&(dataset, block): &(DatasetId, BlockId)| {
            let Some(manifest) = post.library.manifests.get(&dataset) else { return false };
            let name = manifest.get(block.index()).map(|&hash| BlobName { dataset, block, hash });
            (dataset.0 >= first_horizon || now >= self.settled_at)
                && name
                    .is_some_and(|name| last_holdings.iter().all(|it| it.is_some_and(|it| !it.blobs.contains(&name))))
        };
        let missing = storage.missing.iter().flat_map(|(&dataset, blocks)| blocks.iter().map(move |&it| (dataset, it)));
        missing.filter(is_lost).collect()
    }

    /// Whether a blob that is missing may yet be judged lost, merely because time has passed.
    pub fn is_pending(&self, planned_at: Time, storage: &Storage) -> bool {
        planned_at < self.settled_at + Duration::from_secs(1) && !storage.missing.is_empty()
    }
}
