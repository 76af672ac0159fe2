//! All that passes between a [`Worker`](crate::Worker) and whoever drives it: the runtime, or the simulator.

use std::{sync::Arc, time::Duration};

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::{
    BlobName, Computed, Culprit, Lineage, Mark, Refusal, Reply, Request, RequestId, Room, Task, TransactionId,
    UnreadableEntry, WorkerId, keys,
};

#[derive(Clone, Debug)]
pub struct Config {
    pub id: WorkerId,
    pub site: String,
    /// Workers that can fail together share this name. Copies go to different machines.
    pub machine: String,
    /// Machines that can fail together share this name. Those with an empty one are taken for one rack.
    pub rack: String,
    /// Where clients reach this worker.
    pub api: String,
    /// Empty, unless this is a *guest*, which only computes. Then they are workers of its site, through any of which it can join.
    pub guest_of: Vec<WorkerId>,
    /// How fast each of its threads computes while all do, in any unit that the whole cluster shares.
    pub speed: f64,
    /// How many tasks it runs at once.
    pub threads: usize,
    /// On how many machines data must be before it counts as stored: 2 in a cluster, 1 in a single process.
    pub copies: usize,
    /// Whether what cannot be made again gets one more copy at its site, in the background.
    pub makes_third_copies: bool,
    /// The most that copies of results may take of the link to each other site. With 0, none leaves its site.
    pub off_site_bytes_per_s: f64,
    /// The least time between checkpoints of the jobs that this worker coordinates.
    pub checkpoint_interval: Duration,
    /// How long it takes over reading and checking all of its blobs, which it does over and over.
    pub scrub_interval: Duration,
    /// How long a site must have been silent, or unable to store, before the work that waits for it moves unasked.
    /// With `None`, as long as that move would take.
    pub relocate_after: Option<Duration>,
    /// How many of the jobs that ended last are kept out of the archive, where they are quicker to read and start from.
    pub recent_jobs: usize,
    /// Whether the jobs that it coordinates run strictly in turn, in the order in which they were submitted.
    // Off by default: see `Worker::one_job_at_a_time` in crates/cli/src/commands/worker.rs.
    pub one_job_at_a_time: bool,
    pub folder: crate::FolderRecord,
    /// See [`Registration::inode`](crate::Registration::inode).
    pub inode: Option<u64>,
    /// How many confirmations the first [`Lineage`] on its disk had, if it has kept one ever since.
    pub remembers_since: Option<u64>,
    /// The name by which its disk may be made a [voter](crate::Voters), and then those of the folders that it has taken
    /// over. None if it has no disk.
    pub voter_ids: Vec<crate::VoterId>,
    pub store_distance: crate::StoreDistance,
    /// Drawn at random for each start.
    pub nonce: u64,
    /// In Unix time, by its machine's clock, which may be wrong. It only keeps numbers apart across a restore.
    pub started_at: Duration,
}

impl Config {
    /// Enough for the scenarios that a series runs at once, and the one that is being read.
    pub const RECENT_JOBS: usize = 4;
    /// Four fifths of a link of 200 Mbit/s.
    pub const OFF_SITE_BYTES_PER_S: f64 = 20e6;

    pub fn is_guest(&self) -> bool {
        self.id.is_guest()
    }

    /// Its entry on the roster.
    pub fn registration(&self) -> crate::Registration {
        let Self { id, site, machine, api, folder, inode, voter_ids, store_distance, .. } = self.clone();
        crate::Registration { id, site, machine, api, folder, inode, voter_ids, store_distance }
    }

    /// Writes that entry, if it still has this revision, and otherwise reads it.
    pub fn enrolment(&self, revision: u64) -> Transaction {
        let key = keys::worker(self.id);
        let entry = crate::catalog::json(&self.registration());
        Transaction {
            guard: Some((key.clone(), revision)),
            writes: vec![(key.clone(), Some(entry)), (keys::returning(self.id), None)],
            reads: [keys::SEATS, keys::LINEAGE].map(String::from).into(),
            otherwise: vec![key],
            ..Transaction::default()
        }
    }
}

#[allow(clippy::large_enum_variant, reason = "each is handled as it comes")]
pub enum Input {
    /// Frames may be lost, repeated and reordered, and may hold anything at all.
    Frame {
        from: WorkerId,
        frame: Bytes,
    },
    /// A [shipment](Output::Ship) could not even be offered to this worker. That tells a cut from a backlog.
    Unreached(WorkerId),
    /// The connection to a peer broke or was refused. Only a hint, which saves waiting for a timeout.
    Disconnected(WorkerId),
    Computed(Computed),
    /// An earlier start of this worker crashed by its own doing, in a task for this culprit. Given once for each crash,
    /// at its start.
    Crashed(Culprit, String),
    /// A blob is synced on this worker's disk: one that it saved, or that a peer or a client sent.
    Saved(BlobName),
    /// A commission has ended. Its blobs are also told of one by one, as they are [saved](Self::Saved).
    Made(crate::CommissionId, Result<crate::Made, Refusal>),
    /// A blob could not be written, whoever sent it.
    SaveFailed {
        reason: String,
    },
    /// A blob was read, and matches its hash.
    Loaded(BlobName, Bytes),
    /// A blob turned out to be missing or corrupt, whoever tried to read it. It is no longer on the disk.
    Lost(BlobName),
    /// A lineage with so many confirmations is synced on this worker's disk.
    Remembered(u64),
    /// This is how far the replica of the catalog on its disk goes. Given at its start, and once for each
    /// [`Output::Replicate`]. A worker that is never given any keeps no replica.
    Replicated {
        mark: Mark,
        has_failed: bool,
    },
    /// A blob could not be read, whoever tried. Its file is kept, since that says nothing of what is in it.
    Unreadable(BlobName),
    /// A write failed, and not for want of room. What the disk holds may have gone too.
    DiskFailed,
    /// Every transaction gets one outcome. `None` means unknown: it may have taken effect, or may yet.
    Transacted(TransactionId, Option<Outcome>),
    /// Gets exactly one [`Output::Reply`], after `patience` at the latest.
    Request {
        id: RequestId,
        request: Box<Request>,
        patience: Duration,
    },
    /// A new measurement of [`Config::speed`].
    Speed(f64),
    /// A new [`Config::threads`], as when another worker has started on the same cores.
    Threads(usize),
    /// Best given just before each poll. A worker that is never given any is taken to be well.
    Vitals(Vitals),
    /// What it may use from now on.
    Room(Room),
    /// It has this much memory, and is about to pass its limit. It must let go of something at once.
    Outgrown {
        at_bytes: u64,
        /// A client's request holds or wants much of that, so the jobs are not to blame.
        is_for_a_request: bool,
    },
    /// Hand over all work and data, and then say [`Output::Drained`].
    Drain,
    /// Stop draining, unless that is done.
    Stay,
}

/// How a worker's processor and disk are serving it. Its lead finds sick machines by these.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Vitals {
    /// For how long it has had something to compute or to pass on, since it started.
    pub busy_s: f64,
    /// What a thread of its got done in that time, on average. A second at its [`Config::speed`] adds that speed.
    pub work: f64,
    /// The longest that a read or a write has been kept waiting since the last vitals, or is being kept.
    pub disk_wait_s: f64,
}

pub enum Output {
    /// Best effort. A frame is at most [`MAX_FRAME_BYTES`](crate::MAX_FRAME_BYTES) long.
    Send {
        to: WorkerId,
        frame: Bytes,
    },
    /// Run this on a thread of its own, and answer [`Input::Computed`]. At most [`Config::threads`] are outstanding, and
    /// so many more [express](crate::express_threads) ones.
    Compute(Task),
    /// Write and sync, and at the same time offer the bytes to `mirror`. Harmless if either has them already.
    Save {
        name: BlobName,
        bytes: Bytes,
        mirror: Option<WorkerId>,
    },
    /// A block's values, which are near those that it will soon [save](Self::Save) with this mirror. The driver may send some of
    /// their bits ahead, and then has less to send.
    SendBase {
        block: freewheel_model::BlockId,
        values: Bytes,
        to: WorkerId,
    },
    /// Answer [`Input::Loaded`], [`Input::Lost`] or [`Input::Unreadable`].
    Load(BlobName),
    /// Read a blob, and answer [`Input::Lost`] or [`Input::Unreadable`] unless it is sound.
    Check(BlobName),
    /// The same, past any cache, and answer [`Input::Saved`] if it is sound.
    Recheck(BlobName),
    /// Offer a blob from the disk to a peer. Best effort, and may be repeated while it is under way.
    Copy {
        name: BlobName,
        to: WorkerId,
    },
    /// All that is to be sent to other sites now. Begin what is not under way, go on with the rest at its new pace, and give
    /// up whatever is not among them. Best effort, and repeated while any is left.
    Ship(Vec<Shipment>),
    Delete(BlobName),
    /// All that are under way. Begin the new ones, drop those that are no longer listed, and answer [`Input::Made`].
    Commissions(Arc<[crate::Commission]>),
    /// All the chores that are wanted now. Begin the new ones, drop those that are no longer listed, and
    /// [say](Request::EndChore) how each has ended, until that is answered.
    Chores(Arc<[crate::Chore]>),
    /// Keep this on the disk for the next start, unless a longer one is there, and answer [`Input::Remembered`]. If the
    /// write fails, say [`Input::SaveFailed`] and go on trying.
    Remember(Arc<Lineage>),
    /// Answer [`Input::Replicated`]. One is outstanding at a time.
    Replicate(ReplicaWrite),
    Transact(TransactionId, Transaction),
    Reply(RequestId, Result<Reply, Refusal>),
    Drained,
    /// The store has forgotten something that it confirmed. End the worker, and leave its disk as it is.
    StoreRolledBack,
    /// Nobody of this build can coordinate. End the worker, so that the operator hears why.
    StoreUnreadable(UnreadableEntry),
}

/// A crash leaves the replica at some version that it had, and at the last that was answered or a later one.
#[derive(Debug)]
pub enum ReplicaWrite {
    /// Brings the replica to this version.
    Append(Writes, Mark),
    /// Adds to a draft, or begins one anew. Nothing need be synced.
    Draft { writes: Writes, is_first: bool },
    /// Brings the draft to this version, and puts it in the replica's place.
    Replace(Writes, Mark),
    /// Writes nothing, but reads all of the replica from the disk, to learn how far it is sound.
    Scrub,
}

/// Keys with their new values. `None` deletes the entry, or all that are beneath a key which ends in a slash.
pub type Writes = Vec<(String, Option<Bytes>)>;

/// A blob from the disk, to be offered to a worker of another site.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Shipment {
    pub name: BlobName,
    /// Send not these rows, but their [list](crate::RowList::blob_of).
    pub is_row_list: bool,
    pub to: WorkerId,
    pub site: String,
    pub bytes_per_s: u64,
}

/// An atomic, linearizable step of the store that holds what must be agreed.
#[derive(Clone, Debug, Default)]
pub struct Transaction {
    /// A key, and the revision at which it must last have been written. 0 means that it must be absent.
    pub guard: Option<(String, u64)>,
    /// Made only if the guard holds. No entry is touched twice.
    pub writes: Writes,
    /// Key prefixes, read after the writes if the guard holds.
    pub reads: Vec<String>,
    /// Read after those.
    pub page: Option<Page>,
    /// A prefix whose entries are read last, without their values.
    pub listed: Option<&'static str>,
    /// Key prefixes, read if it does not.
    pub otherwise: Vec<String>,
    /// Reads may be answered by the nearest member alone, as of any revision no older than the last that this worker saw.
    pub may_lag: bool,
    /// `reads` are of this earlier revision, in a store that keeps those. The outcome is unknown once that has been compacted.
    pub as_of: Option<u64>,
}

impl Transaction {
    /// Takes these workers off the roster.
    pub fn forgetting(workers: impl IntoIterator<Item = WorkerId>) -> Self {
        let entries = workers.into_iter().map(|worker| (keys::worker(worker), None));
        Self { writes: entries.chain([(keys::DEPARTURE.into(), Some(Bytes::new()))]).collect(), ..Self::default() }
    }

    /// The same for one that may have [left for now](Self::leaving_for_now) already.
    pub fn forgetting_for_good(worker: WorkerId) -> Self {
        let mut forgetting = Self::forgetting([worker]);
        forgetting.writes.push((keys::returning(worker), None));
        forgetting
    }

    /// Takes a worker of this site off the roster, and has its lead expect it back.
    pub fn leaving_for_now(worker: WorkerId, site: &str) -> Self {
        let mut leaving = Self::forgetting([worker]);
        leaving.writes.push((keys::returning(worker), Some(site.to_owned().into())));
        leaving
    }
}

/// The first `limit` entries with a prefix, beginning at the key `from`.
#[derive(Clone, Debug)]
pub struct Page {
    pub prefix: &'static str,
    pub from: String,
    pub limit: u32,
}

impl Page {
    /// An entry may have most of a megabyte, and a limit can be given only in entries.
    pub const FIRST: u32 = 16;
    pub const GROWTH: u32 = 8;
    pub const LONGEST: u32 = 256;

    pub(crate) fn first_of(prefix: &'static str) -> Self {
        Self { prefix, from: prefix.into(), limit: Self::FIRST }
    }

    /// How many entries to ask for after some with values of these lengths.
    pub fn next_limit(lengths: impl ExactSizeIterator<Item = usize>) -> u32 {
        const BYTES: usize = 4 << 20;
        let (count, largest) = (lengths.len() as u32, lengths.max().unwrap_or(0));
        ((BYTES / largest.max(1)) as u32).min(Self::GROWTH * count).clamp(1, Self::LONGEST)
    }

    /// The next, unless these entries were the last.
    pub(crate) fn after(self, entries: &[Entry]) -> Option<Self> {
        let from = format!("{}\0", entries.get(self.limit as usize - 1)?.key);
        Some(Self { from, limit: Self::next_limit(entries.iter().map(|entry| entry.value.len())), ..self })
    }

    /// After a failure, since large entries may follow small ones.
    pub(crate) fn shrink(&mut self) {
        self.limit = self.limit.div_ceil(Self::GROWTH);
    }
}

#[derive(Clone, Debug)]
pub struct Outcome {
    pub held: bool,
    /// The store's revision afterwards. Each transaction that changes anything raises it.
    pub revision: u64,
    pub entries: Vec<Entry>,
    /// As the driver last measured it, if the store has a limit. While it is short, each of the coordinator's writes
    /// measures it afresh.
    pub space: Option<StoreSpace>,
}

#[derive(Clone, Copy, Debug)]
pub struct StoreSpace {
    pub used_bytes: u64,
    pub quota_bytes: u64,
    /// At the measurement before.
    pub was_short: bool,
}

impl StoreSpace {
    /// The other half is for work that is under way, for old versions of entries, and for gaps in the store's file.
    pub fn is_short(&self) -> bool {
        // The figure wavers by the pages that are being rewritten, and a refusal should not come and go with that.
        let margin = if self.was_short { (self.quota_bytes / 6).min(32 << 20) } else { 0 };
        // Compacting may copy every large entry before it frees one, and twice a half would be all.
        let for_compacting = (self.quota_bytes / 8).min(32 << 20);
        self.used_bytes + for_compacting > self.quota_bytes / 2 - margin
    }
}

#[derive(Clone, Debug)]
pub struct Entry {
    pub key: String,
    pub value: Bytes,
    /// When it was last written.
    pub revision: u64,
}
