//! The blobs that this worker has: on its disk, on their way there, and in memory.

use std::{
    collections::{BTreeMap, BTreeSet},
    ops::Range,
    sync::Arc,
    time::Duration,
};

use bytes::Bytes;
use freewheel_model::{Hash, Patch};

use super::doubts::Doubts;
use crate::{
    BlobName, Dataset, DatasetId, Lineage, Manifest, Output, Time, WorkerId,
    notice::{Live, Review, Warm, Witnessed, numbered},
    worker::Outputs,
};

/// How long after a copy is offered, or a write fails, it is tried again.
pub(super) const RETRY: Duration = Duration::from_secs(1);
/// How long a failed write makes this worker a poor place for copies.
const TROUBLE_LASTS: Duration = Duration::from_secs(5);

pub(super) struct Shelf {
    /// Only what the driver has said is synced. This is the worker's receipt.
    on_disk: BTreeSet<BlobName>,
    pub doubts: Doubts,
    /// The history of the store that these blobs belong to, as far as this worker has heard it.
    pub lineage: Arc<Lineage>,
    /// How many of that history's confirmations the disk has.
    pub witnessed: u64,
    /// How many the disk first had, and how many there were by the first orders since the start.
    remembers_since: Option<u64>,
    first_heard: Option<u64>,
    /// The same by the first reply to a client, which may come long before any orders.
    first_replied: u64,
    /// The datasets that a review has found neither live nor deleted.
    unclaimed: BTreeSet<DatasetId>,
    /// It has been asked about a window of the archive while it could delete nothing.
    has_missed_a_review: bool,
    /// The horizon of the latest list that included that history. A list with a higher one is later, and must include it too.
    horizon: Option<u64>,
    saving: BTreeSet<BlobName>,
    loading: BTreeSet<BlobName>,
    in_memory: BTreeMap<BlobName, Bytes>,
    /// Those of them that have been checked as patches, and found sound or not.
    pub patches: BTreeMap<BlobName, Option<Arc<Patch>>>,
    offered: BTreeMap<(BlobName, WorkerId), Time>,
    trouble: Option<(String, Time)>,
}

impl Shelf {
    pub fn new(holdings: Vec<BlobName>, lineage: Lineage, remembers_since: Option<u64>) -> Self {
        Self {
            remembers_since,
            first_heard: None,
            first_replied: u64::MAX,
            unclaimed: BTreeSet::new(),
            on_disk: holdings.into_iter().collect(),
            witnessed: lineage.confirmations(),
            doubts: Doubts::default(),
            lineage: Arc::new(lineage),
            horizon: None,
            has_missed_a_review: false,
            saving: Default::default(),
            loading: Default::default(),
            in_memory: Default::default(),
            patches: Default::default(),
            offered: Default::default(),
            trouble: Default::default(),
        }
    }

    pub fn note_reply(&mut self, lineage: &Lineage) {
        self.first_replied = self.first_replied.min(lineage.confirmations());
    }

    pub fn witness(&self) -> Witnessed {
        let first_heard = self.first_heard.map(|first| first.min(self.first_replied));
        let (first_heard, heard) = first_heard.map_or((0, 0), |first| (first, self.lineage.confirmations()));
        // A disk that was emptied learns the version of a backup before any coordinator has trusted that.
        let first_known = self.remembers_since.map_or(first_heard, |since| first_heard.min(since + 1));
        Witnessed { synced: self.witnessed, heard, first_heard, first_known }
    }

    pub fn on_disk(&self) -> &BTreeSet<BlobName> {
        &self.on_disk
    }

    /// The blobs on disk whose datasets have these numbers.
    pub fn numbered(&self, numbers: Range<u64>) -> impl Iterator<Item = BlobName> {
        numbered(&self.on_disk, numbers)
    }

    pub fn unclaimed(&self) -> u32 {
        self.unclaimed.len() as u32
    }

    /// With those that cannot be read.
    fn files(&self, numbers: Range<u64>) -> impl Iterator<Item = BlobName> {
        self.numbered(numbers.clone()).chain(numbered(&self.doubts.unreadable, numbers))
    }

    /// Stores a manifest as a blob. After a failure it is left to the lead to ask another worker.
    pub fn file(&mut self, now: Time, dataset: DatasetId, manifest: &Manifest, out: &mut Outputs) {
        let is_filed = |name: &BlobName| (name.dataset, name.block) == (dataset, Dataset::MANIFEST);
        let held = self.numbered(dataset.0..dataset.0.saturating_add(1)).chain(self.saving.iter().copied());
        if held.filter(is_filed).count() == 0 && self.trouble(now).is_none() {
            let name = Dataset { id: dataset, hash: Hash::of_list(manifest.iter()) }.manifest_blob();
            self.save(name, Dataset::encode_manifest(manifest), None, out);
        }
    }

    pub fn trouble(&self, now: Time) -> Option<String> {
        self.trouble.as_ref().filter(|(_, when)| now < *when + TROUBLE_LASTS).map(|(reason, _)| reason.clone())
    }

    pub fn is_loading(&self) -> bool {
        !self.loading.is_empty()
    }

    pub fn is_saved_or_saving(&self, name: &BlobName) -> bool {
        self.on_disk.contains(name) || self.saving.contains(name)
    }

    pub fn save(&mut self, name: BlobName, bytes: Bytes, mirror: Option<WorkerId>, out: &mut Outputs) {
        if !self.on_disk.contains(&name) {
            self.saving.insert(name);
        }
        out.push(Output::Save { name, bytes, mirror });
    }

    pub fn handle_saved(&mut self, name: BlobName) {
        tracing::debug!(target: "timeline", "saved dataset {}", name.dataset);
        self.saving.remove(&name);
        self.on_disk.insert(name);
        self.doubts.handle_saved(name);
    }

    pub fn handle_failure(&mut self, now: Time, reason: String) {
        self.saving.clear();
        self.trouble = Some((reason, now));
    }

    pub fn handle_disk_failure(&mut self, now: Time) {
        self.doubts.handle_failed_write(now, &self.on_disk);
    }

    pub fn handle_loaded(&mut self, name: BlobName, bytes: Bytes) {
        if self.loading.remove(&name) {
            tracing::debug!(target: "timeline", "loaded dataset {}", name.dataset);
        }
        self.in_memory.insert(name, bytes);
    }

    /// Returns the blob's bytes if the disk has lost them and memory has not. They may be the last that there are.
    pub fn handle_lost(&mut self, name: BlobName) -> Option<Bytes> {
        self.doubts.forget(name);
        self.take_off(name)
    }

    /// The same for one that cannot be read, and whether that is news.
    pub fn handle_unreadable(&mut self, now: Time, name: BlobName) -> (bool, Option<Bytes>) {
        (self.doubts.handle_unreadable(now, name, &self.on_disk), self.take_off(name))
    }

    fn take_off(&mut self, name: BlobName) -> Option<Bytes> {
        self.loading.remove(&name);
        let was_on_disk = self.on_disk.remove(&name);
        self.in_memory.get(&name).filter(|_| was_on_disk).cloned()
    }

    /// The blob's bytes if they are in memory. If they are only on disk, starts reading them.
    pub fn fetch(&mut self, name: BlobName, out: &mut Outputs) -> Option<Bytes> {
        let bytes = self.in_memory.get(&name).cloned();
        if bytes.is_none() && self.on_disk.contains(&name) && self.loading.insert(name) {
            out.push(Output::Load(name));
        }
        bytes
    }

    /// Keeps the blobs that are in use, and reads ahead those that should be `warm`.
    pub fn keep_in_memory(&mut self, warm: Option<&Warm>, out: &mut Outputs, in_use: impl Fn(&BlobName) -> bool) {
        let is_warm = |name: &BlobName| warm.is_some_and(|warm| warm.includes(name));
        self.keep_only(|name| is_warm(name) || in_use(name));
        let datasets = warm.iter().flat_map(|warm| [warm.datasets.rows.0, warm.datasets.rhs.0]);
        let blobs = datasets.flat_map(|number| self.numbered(number..number.saturating_add(1)));
        for name in Vec::from_iter(blobs.filter(is_warm)) {
            self.fetch(name, out);
        }
    }

    pub fn keep_only(&mut self, is_wanted: impl Fn(&BlobName) -> bool) {
        self.in_memory.retain(|name, _| is_wanted(name));
        self.patches.retain(|name, _| self.in_memory.contains_key(name));
    }

    /// The blobs of these rows that are in memory and have not been checked.
    pub fn unchecked(&self, rows: DatasetId) -> impl Iterator<Item = (&BlobName, &Bytes)> {
        self.in_memory.iter().filter(move |(name, _)| name.dataset == rows && !self.patches.contains_key(name))
    }

    pub fn offer(&mut self, now: Time, copies: &[(BlobName, WorkerId)], out: &mut Outputs) {
        self.offered.retain(|_, when| now < *when + RETRY);
        for &(name, to) in copies.iter().filter(|(name, _)| self.on_disk.contains(name)) {
            self.offered.entry((name, to)).or_insert_with(|| {
                out.push(Output::Copy { name, to });
                now
            });
        }
    }

    /// Deletes a spare.
    pub fn give_up(&mut self, name: BlobName, out: &mut Outputs) {
        if self.on_disk.remove(&name) {
            out.push(Output::Delete(name));
        }
    }

    /// A guest's blobs are only a cache, so it needs no licence to delete them, and keeps no history.
    pub fn keep_only_the_working_set(&mut self, live: &Live, out: &mut Outputs) {
        let unneeded = self.files(0..live.horizon).filter(|name| live.omits(name.dataset.0)).collect();
        self.delete(unneeded, out);
    }

    /// A list from earlier in this disk's history is old news, and one from another history is no licence at all.
    /// Returns whether the archive must be reviewed again, for what could not be collected the last time.
    pub fn discard_dead(&mut self, live: &Live, review: &Review, out: &mut Outputs) -> bool {
        if self.follow_history(live, out) {
            self.collect(live, review, out);
            return std::mem::take(&mut self.has_missed_a_review);
        }
        self.has_missed_a_review |= !review.window.is_empty();
        false
    }

    /// Returns whether this list is a licence to delete.
    fn follow_history(&mut self, live: &Live, out: &mut Outputs) -> bool {
        if !live.lineage.includes(&self.lineage) {
            if !self.lineage.includes(&live.lineage) || self.horizon.is_some_and(|horizon| live.horizon > horizon) {
                out.push(Output::StoreRolledBack);
            }
            return false;
        }
        self.horizon = self.horizon.max(Some(live.horizon));
        if live.lineage != self.lineage {
            self.lineage = live.lineage.clone();
            out.push(Output::Remember(live.lineage.clone()));
        }
        let is_licence = live.is_trusted();
        self.first_heard = self.first_heard.or(is_licence.then(|| self.lineage.confirmations()));
        is_licence
    }

    fn collect(&mut self, live: &Live, review: &Review, out: &mut Outputs) {
        let in_view = Vec::from_iter(self.files(review.window.clone()));
        self.unclaimed.retain(|dataset| dataset.0 < live.archived_below && !review.window.contains(&dataset.0));
        self.unclaimed.extend(in_view.iter().map(|name| name.dataset).filter(|&it| review.is_unclaimed(it)));
        let recent = self.files(live.archived_below..live.horizon).filter(|name| live.omits(name.dataset.0));
        let recorded = in_view.into_iter().filter(|name| review.is_deleted(name.dataset));
        self.delete(recent.chain(recorded).collect(), out);
    }

    fn delete(&mut self, names: BTreeSet<BlobName>, out: &mut Outputs) {
        for name in names {
            self.on_disk.remove(&name);
            self.doubts.forget(name);
            out.push(Output::Delete(name));
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_worker_has_known_the_store_since_its_first_reply_if_that_came_before_its_orders() {
        let (mut shelf, mut lineage) = (Shelf::new(Vec::new(), Lineage::default(), None), Lineage::default());
        lineage.add_confirmation(1);
        shelf.note_reply(&lineage);
        assert_eq!(shelf.witness().heard, 0, "only orders make it vouch");
        (0..2).for_each(|_| lineage.add_confirmation(2));
        let live = Live { horizon: 10, lineage: lineage.into(), ..Live::default() };
        shelf.discard_dead(&live, &Review::default(), &mut Outputs::default());
        let Witnessed { first_heard, first_known, heard, .. } = shelf.witness();
        assert_eq!((first_heard, first_known, heard), (1, 1, 3));
    }
}
