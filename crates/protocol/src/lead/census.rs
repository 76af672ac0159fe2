//! Which live worker has which blob.
//!
//! Nobody records where copies ought to be. Each worker says what its disk really holds, so one that comes back with an
//! old or an empty disk is simply not counted for what it lacks.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
};

use freewheel_model::{BlockId, Hash};

use super::members::Member;
use crate::{BlobName, DatasetId, MAX_BLOCKS, WorkerId, notice::Scope, post::Post};

#[derive(Default)]
pub(super) struct Census {
    /// Sorted.
    copies: Vec<(BlobName, WorkerId)>,
    /// For each dataset, where the copies of each block begin, up to the last that has any.
    starts: BTreeMap<DatasetId, Vec<u32>>,
    made: BTreeMap<WorkerId, Arc<BTreeSet<BlobName>>>,
}

impl Census {
    /// A worker that has just started tells of all its blobs, but only those within the `scope` are counted.
    pub fn take(
        holders: &BTreeMap<WorkerId, Member>,
        scope: &Scope,
        post: &Post,
        is_to_go: impl Fn(&(BlobName, WorkerId)) -> bool,
    ) -> Self {
        let holdings = |&id| Some(post.heard(id)?.holdings.as_ref()?.blobs.iter().map(move |&name| (name, id)));
        let all = || holders.keys().filter_map(holdings);
        let mut copies = Vec::with_capacity(all().map(|copies| copies.len()).sum());
        copies.extend(all().flatten().filter(|copy| scope.covers(copy.0.dataset) && !is_to_go(copy)));
        copies.sort_unstable();
        let mut starts = BTreeMap::<_, Vec<_>>::new();
        for (at, (name, _)) in (0..).zip(&copies).filter(|(_, (name, _))| name.block.index() < MAX_BLOCKS) {
            starts.entry(name.dataset).or_default().resize(name.block.index() + 1, at);
        }
        let made = |&id| Some((id, post.heard(id)?.holdings.as_ref()?.made.clone()));
        Self { copies, starts, made: holders.keys().filter_map(made).collect() }
    }

    pub fn of(&self, dataset: DatasetId) -> &[(BlobName, WorkerId)] {
        let later = &self.copies[self.copies.partition_point(|(name, _)| name.dataset < dataset)..];
        &later[..later.partition_point(|(name, _)| name.dataset == dataset)]
    }

    pub fn includes(&self, worker: WorkerId) -> bool {
        self.made.contains_key(&worker)
    }

    pub fn len(&self) -> usize {
        self.copies.len()
    }

    /// Copies of a block under any hash. Two hosts may have frozen it differently, or a client sent it twice.
    pub fn versions(&self, dataset: DatasetId, block: BlockId) -> &[(BlobName, WorkerId)] {
        let search = || self.copies.partition_point(|(name, _)| (name.dataset, name.block) < (dataset, block));
        let from =
            self.starts.get(&dataset).and_then(|it| it.get(block.index())).map_or_else(search, |&at| at as usize);
        let count =
            self.copies[from..].iter().take_while(|(name, _)| (name.dataset, name.block) == (dataset, block)).count();
        &self.copies[from..from + count]
    }

    pub fn any_hash(&self, dataset: DatasetId, block: BlockId) -> Option<Hash> {
        self.versions(dataset, block).first().map(|(name, _)| name.hash)
    }

    /// The version of a block that some worker has made from its recipe. To have its number is not enough.
    pub fn made_hash(&self, dataset: DatasetId, block: BlockId) -> Option<Hash> {
        let is_its_makers = |(name, holder): &&(BlobName, WorkerId)| self.made[holder].contains(name);
        self.versions(dataset, block).iter().find(is_its_makers).map(|(name, _)| name.hash)
    }

    pub fn holders(&self, name: BlobName) -> impl Iterator<Item = WorkerId> + Clone {
        self.versions(name.dataset, name.block).iter().filter(move |(held, _)| *held == name).map(|&(_, holder)| holder)
    }
}
