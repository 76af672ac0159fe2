//! A worker's disk: what is synced, what a crash may yet undo, and what faults have taken.

use std::{
    collections::{BTreeMap, BTreeSet, btree_map::Entry},
    sync::Arc,
    time::Duration,
};

use bytes::Bytes;
use freewheel_model::Hash;
use freewheel_protocol::{BlobName, Input, Lineage, RowList, Shipment, VoterId};

use super::{Cue, Happening, Node, Sighting, World, replica::Replica};
use crate::Dice;

#[derive(Default)]
pub(crate) struct Disk {
    pub synced: BTreeMap<BlobName, Bytes>,
    /// Synced blobs that have gone bad. Nobody can know until they are read.
    pub rotten: BTreeSet<BlobName>,
    /// Synced blobs that a fault took, and when.
    pub destroyed: BTreeMap<BlobName, (Duration, Bytes)>,
    pub lineage: Lineage,
    /// How many confirmations that had when it was first written.
    since: u64,
    /// It is given one when its worker first starts on it.
    pub voter_id: Option<VoterId>,
    pub replica: Replica,
    pub is_full: bool,
    /// Every read and write gives an error, and nothing on it is harmed.
    pub is_failing: bool,
    /// Nothing is synced before this time.
    pub stalled_until: Duration,
    /// No read ends, and this is when the first began.
    pub reads_hang: bool,
    hung_read: Option<Duration>,
    /// When a write of the lineage began, if one has stalled.
    pub(super) remembering_since: Option<Duration>,
    /// The same for its replica.
    pub(super) replicating_since: Option<Duration>,
    /// With the time at which each write began.
    unsynced: BTreeMap<BlobName, (Duration, Bytes)>,
    /// Deletions are not synced either.
    unlinked: Vec<(BlobName, Bytes)>,
}

/// What a disk held at some time. The default is an empty one.
#[derive(Clone, Default)]
pub(crate) struct Image(BTreeMap<BlobName, Bytes>, Lineage, u64, Option<VoterId>, Replica);

impl Disk {
    /// Each change that was not synced is as likely lost as not.
    pub(super) fn crash(&mut self, dice: &mut Dice) {
        (self.hung_read, self.remembering_since, self.replicating_since) = (None, None, None);
        let unsynced = std::mem::take(&mut self.unsynced).into_iter().map(|(name, (_, bytes))| (name, bytes));
        let doubtful = unsynced.chain(self.unlinked.drain(..));
        self.synced.extend(doubtful.filter(|_| dice.chance(0.5)));
    }

    /// Checks every blob, as a worker does when it starts. Gives those that are sound, and those that cannot be read.
    pub(super) fn scrub(&mut self, now: Duration) -> (Vec<BlobName>, Vec<BlobName>) {
        let names = Vec::from_iter(self.synced.keys().copied());
        match self.is_failing {
            true => (Vec::new(), names),
            false => (names.into_iter().filter(|&name| self.read(now, name).is_some()).collect(), Vec::new()),
        }
    }

    /// How long it has been over its oldest read or write.
    pub(super) fn wait(&self, now: Duration) -> Duration {
        self.unsynced
            .values()
            .map(|(since, _)| *since)
            .chain(self.hung_read)
            .chain(self.remembering_since)
            .chain(self.replicating_since)
            .min()
            .map_or(Duration::ZERO, |since| now - since)
    }

    pub(super) fn is_writing(&self, name: &BlobName) -> bool {
        self.unsynced.contains_key(name)
    }

    /// Begins a read, and says whether it will ever end.
    pub(super) fn begin_reading(&mut self, now: Duration) -> bool {
        self.hung_read = self.hung_read.or(self.reads_hang.then_some(now));
        !self.reads_hang
    }

    pub(super) fn remembers_since(&self) -> Option<u64> {
        (self.lineage.confirmations() > 0).then_some(self.since)
    }

    pub fn image(&self) -> Image {
        Image(self.synced.clone(), self.lineage.clone(), self.since, self.voter_id, self.replica.clone())
    }

    pub fn restore(&mut self, now: Duration, Image(blobs, lineage, since, voter_id, replica): Image) {
        (self.lineage, self.since, self.voter_id, self.replica) = (lineage, since, voter_id, replica);
        let taken = std::mem::replace(&mut self.synced, blobs);
        self.destroyed.extend(taken.into_iter().map(|(name, bytes)| (name, (now, bytes))));
        self.rotten.clear();
    }

    #[cfg(test)]
    pub fn lose_blobs(&mut self, now: Duration) {
        let Image(_, lineage, since, voter_id, replica) = self.image();
        self.restore(now, Image(Default::default(), lineage, since, voter_id, replica));
    }

    fn read(&mut self, now: Duration, name: BlobName) -> Option<Bytes> {
        if self.rotten.remove(&name) {
            self.destroyed.insert(name, (now, self.synced.remove(&name)?));
        }
        self.synced.get(&name).cloned()
    }
}

impl World {
    pub(super) fn save(&mut self, node: Node, name: BlobName, bytes: Bytes, mirror: Option<Node>) {
        assert_eq!(Hash::of(&bytes), name.hash, "a blob's name has the hash of its bytes");
        if let Some(mirror) = mirror {
            self.send_blob(node, mirror, name, bytes.clone());
        }
        let took = self.fleet.sync.mul_f64(self.dice.between(0.3, 1.7));
        let (took, life) = (took + self[node].disk.stalled_until.saturating_sub(self.now), self.life(node));
        let now = self.now;
        if let Entry::Vacant(write) = self[node].disk.unsynced.entry(name) {
            write.insert((now, bytes));
            self.schedule(took, node, life, Happening::Synced(name));
            self.give(Cue::Saving);
        }
    }

    pub(super) fn finish_saving(&mut self, node: Node, name: BlobName) -> Input {
        let disk = &mut self[node].disk;
        let (_, bytes) = disk.unsynced.remove(&name).expect("it was being written");
        if disk.is_failing {
            self.schedule(Duration::ZERO, node, self.life(node), Happening::Input(Input::DiskFailed));
            return Input::SaveFailed { reason: "the disk gives errors".into() };
        }
        if disk.is_full && !disk.synced.contains_key(&name) {
            return Input::SaveFailed { reason: "the disk is full".into() };
        }
        tracing::debug!("saved block {} of dataset {}", name.block, name.dataset);
        disk.synced.insert(name, bytes);
        Input::Saved(name)
    }

    /// Writes that were stalled may end in any order, and the runtime's then all write the latest.
    pub(super) fn finish_remembering(&mut self, node: Node, lineage: Arc<Lineage>) -> Input {
        let disk = &mut self[node].disk;
        disk.remembering_since = None;
        if !disk.lineage.includes(&lineage) {
            if disk.is_full {
                self.schedule(Duration::from_secs(1), node, self.life(node), Happening::Remembered(lineage));
                return Input::SaveFailed { reason: "the disk is full".into() };
            }
            if lineage.includes(&disk.lineage) {
                disk.since = disk.remembers_since().unwrap_or(lineage.confirmations());
                disk.lineage = Lineage::clone(&lineage);
            }
        }
        Input::Remembered(disk.lineage.confirmations())
    }

    pub(super) fn finish_reading(&mut self, node: Node, name: BlobName) -> Input {
        let now = self.now;
        if self[node].disk.is_failing && self[node].disk.synced.contains_key(&name) {
            return Input::Unreadable(name);
        }
        self[node].disk.read(now, name).map_or(Input::Lost(name), |bytes| Input::Loaded(name, bytes))
    }

    pub(super) fn copy(&mut self, node: Node, name: BlobName, to: Node) {
        match self.finish_reading(node, name) {
            Input::Loaded(_, bytes) => self.send_blob(node, to, name, bytes),
            lost => self.schedule(Duration::ZERO, node, self.life(node), Happening::Input(lost)),
        }
    }

    pub(super) fn ship(&mut self, node: Node, shipment: Shipment) {
        match self.finish_reading(node, shipment.name) {
            Input::Loaded(name, bytes) => {
                let (name, bytes) = match shipment.is_row_list {
                    true => RowList::blob_of(name, bytes).expect("only rows are listed"),
                    false => (name, bytes),
                };
                self.sightings.push(Sighting::Shipped(node, shipment.clone()));
                self.send_shipment(node, &shipment, name, bytes);
            }
            lost => self.schedule(Duration::ZERO, node, self.life(node), Happening::Input(lost)),
        }
    }

    pub(super) fn delete(&mut self, node: Node, name: BlobName) {
        let disk = &mut self[node].disk;
        disk.rotten.remove(&name);
        disk.unlinked.extend(disk.synced.remove_entry(&name));
        self.sightings.push(Sighting::Deleted(node, name));
    }

    /// A client sends a blob.
    pub fn upload(&mut self, node: Node, name: BlobName, bytes: Bytes, mirror: Option<Node>) {
        let delay = self.dice.seconds(0.001, 0.03);
        self.schedule(delay, node, None, Happening::Offered { name, bytes, mirror, site: self[node].site });
    }
}
