//! The coordinator's copy of the catalog, and the only way that it is written.
//!
//! Every write is a compare-and-swap on the coordinator's write before it, the first on its claim, and one is
//! outstanding at a time. So none is made after another coordinator's claim, or on a store that was rolled back. If one
//! is refused, or its outcome is unknown, the coordinator gives up its office: the next claim fences that write off, and
//! reads what really happened. Clients are told only what is [`Ledger::agreed`].

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
    time::Duration,
};

use bytes::Bytes;

use super::numbering::Numbering;
use crate::{
    ArchivedJob, Catalog, Dataset, DatasetId, Deletions, Delta, Deltas, JobId, JobRecord, Manifest, Outcome, Output,
    Refusal, SeriesId, SnapshotNumber, StoreSpace, Term, Transaction, TransactionId, UnreadableEntry,
    catalog::in_step_with, keys, name_bytes, worker::Outputs,
};

/// No one step of the coordinator takes more numbers than this.
const NUMBERS_PER_STEP: u64 = 8;
/// Keeps a write well within what the store accepts.
const MOST_CHANGES: usize = 32;
/// What is large counts as one change for each so many bytes.
const BYTES_PER_CHANGE: usize = 64 << 10;
/// A write is given no more manifests once it has so many new hashes.
const MOST_HASHES: usize = 4096;
/// Records that have been read back from the archive are kept until there are this many.
const MOST_RECALLED: usize = 256;

pub(super) struct Ledger {
    pub term: Term,
    /// Names this reign in the catalog's [`Lineage`](crate::Lineage).
    token: u64,
    /// The store's revision at its latest write.
    revision: u64,
    pub agreed: Catalog,
    /// What the catalog is to become.
    pub wanted: Catalog,
    writing: Option<(TransactionId, Catalog)>,
    /// Whether the next is a confirmation even if it changes nothing.
    must_confirm: bool,
    /// Changes to `wanted` since the last write began.
    changes: usize,
    /// How many hashes its new manifests have.
    new_hashes: usize,
    /// Entries for the next write that are not kept in memory.
    attachments: BTreeMap<String, Option<Bytes>>,
    /// Its latest confirmations, for the workers' replicas, and the deletions as of the last.
    pub deltas: Deltas,
    replicated_deletions: Option<Arc<Deletions>>,
    pub writes_begun: u64,
    pub writes_confirmed: u64,
    pub numbering: Numbering,
    opening: Opening,
    /// As the latest answer from the store had it.
    space: Option<StoreSpace>,
    /// Records from the archive, and those that the next write is to read.
    pub recalled: BTreeMap<JobId, Arc<JobRecord>>,
    to_recall: BTreeSet<JobId>,
    /// Those that the outstanding write reads, and those that were missing or damaged when they were last read.
    recalling: BTreeSet<JobId>,
    unreadable: BTreeSet<JobId>,
}

/// A claim reads only the records of models and jobs. The [bulk](keys::BULK) is read in office.
enum Opening {
    Due,
    Reading(TransactionId),
    /// Its first numbers.
    Reserving,
    Unreadable(UnreadableEntry),
    Done,
}

impl Ledger {
    pub fn new(term: Term, nonce: u64, unix_time: Duration, catalog: Catalog) -> Self {
        let (agreed, wanted) = (catalog.clone(), catalog);
        let (token, revision) = (nonce ^ term.0, term.0);
        let numbering = Numbering::take_over(&agreed, revision, unix_time, token);
        // Tombstones outlast models, so only a new cluster has nothing to read.
        let opening = if agreed.is_new() { Opening::Reserving } else { Opening::Due };
        Self {
            term,
            token,
            revision,
            agreed,
            wanted,
            writing: None,
            must_confirm: false,
            changes: 0,
            new_hashes: 0,
            attachments: BTreeMap::new(),
            deltas: Deltas::default(),
            replicated_deletions: None,
            writes_begun: 0,
            writes_confirmed: 0,
            numbering,
            opening,
            space: None,
            recalled: BTreeMap::new(),
            to_recall: BTreeSet::new(),
            recalling: BTreeSet::new(),
            unreadable: BTreeSet::new(),
        }
    }

    /// Whether the whole catalog has been read and numbers reserved, without which nothing else may be done. The nearest
    /// member of the store can answer the read by itself, since the guard shows that nothing has been written since the claim.
    pub fn open(&mut self, may_write: bool, out: &mut Outputs) -> bool {
        if may_write && self.has_been_read() && self.is_write_due() {
            self.write(&BTreeSet::new(), out);
        }
        if let Opening::Due = self.opening {
            let (guard, reads) = (Some((keys::RESERVATION.into(), self.revision)), keys::BULK.map(String::from).into());
            let read = Transaction { guard, reads, may_lag: true, ..Transaction::default() };
            self.opening = Opening::Reading(out.transact(|_| read));
        }
        if let Opening::Unreadable(entry) = &self.opening {
            out.push(Output::StoreUnreadable(entry.clone()));
        }
        matches!(self.opening, Opening::Done)
    }

    /// Whether it lacks only its first numbers.
    pub fn has_been_read(&self) -> bool {
        matches!(self.opening, Opening::Reserving)
    }

    /// Until then, the read of the bulk takes the place of whatever is wanted.
    pub fn can_be_edited(&self) -> bool {
        matches!(self.opening, Opening::Reserving | Opening::Done)
    }

    /// Whether this job's record is in memory, if there is such a job. If not, it is read with the next write.
    pub fn has_at_hand(&mut self, id: JobId) -> Result<bool, Refusal> {
        if self.wanted.jobs.contains_key(&id) || self.recalled.contains_key(&id) || !self.wanted.archive.contains(id) {
            return Ok(true);
        }
        let is_queued = self.to_recall.len() < MOST_CHANGES;
        self.to_recall.extend(is_queued.then_some(id));
        // It is read again in case it has been mended, but no write is made for that.
        if self.unreadable.contains(&id) {
            return Err(Refusal::Storage(format!(
                "etcd's record of job {id} is missing or cannot be read; an operator can delete that job"
            )));
        }
        if is_queued {
            self.touch();
        }
        Ok(false)
    }

    /// Moves a job to the archive with the next write, whenever that is. A write of its own might stand in a job's way.
    pub fn archive(&mut self, job: ArchivedJob) {
        self.wanted.jobs.remove(&job.id);
        self.wanted.archive.add(job);
    }

    pub fn delete_job(&mut self, id: JobId) {
        // Its manifests go in the same write.
        self.changes += self.wanted.jobs.remove(&id).map_or(0, |job| job.audited.len());
        self.edit().archive.remove(id);
        self.recalled.remove(&id);
        self.unreadable.remove(&id);
    }

    pub fn delete_series(&mut self, id: SeriesId) {
        // Its pages go in the same write.
        let series = self.edit().series.remove(&id);
        self.count_bytes(series.map_or(0, |series| series.most_stored_bytes()));
        self.attachments.remove(&keys::plan(id));
    }

    /// Refuses new work while there is still room to end and delete the old. A store that is full takes no write at all.
    pub fn check_room_in_store(&self) -> Result<(), Refusal> {
        let Some(space) = self.space.filter(StoreSpace::is_short) else { return Ok(()) };
        let [used, quota] = [space.used_bytes, space.quota_bytes].map(name_bytes);
        Err(Refusal::Storage(format!(
            "etcd has filled over half of its quota of {quota}, counting the room that compacting needs, and holds {used}, \
             so no new work is taken; delete old batches, jobs and models"
        )))
    }

    /// Whether there are numbers left, and room in the next write, for one more step.
    pub fn has_room(&self) -> bool {
        self.numbering.free.end - self.numbering.free.start >= NUMBERS_PER_STEP && self.changes < MOST_CHANGES
    }

    pub fn take_number(&mut self) -> u64 {
        self.numbering.free.next().expect("each step begins with numbers to spare")
    }

    pub fn take_snapshot_number(&mut self, has_sums: bool) -> SnapshotNumber {
        let number = SnapshotNumber(self.take_number());
        has_sums.then(|| self.take_number());
        number
    }

    /// No number from here on has been given out.
    pub fn horizon(&self) -> u64 {
        self.numbering.free.start
    }

    pub fn edit(&mut self) -> &mut Catalog {
        self.changes += 1;
        &mut self.wanted
    }

    /// To be called for anything large that the next write is to hold.
    pub fn count_bytes(&mut self, bytes: usize) {
        self.changes += bytes / BYTES_PER_CHANGE;
    }

    /// Sets or deletes an entry with the next write.
    pub fn attach(&mut self, key: String, value: Option<Bytes>) {
        self.changes += 2;
        self.count_bytes(value.as_ref().map_or(0, Bytes::len));
        self.attachments.insert(key, value);
    }

    pub fn edit_job(&mut self, id: JobId) -> Option<&mut JobRecord> {
        // A record is one entry of the next write, however often it is edited.
        let is_unedited = self
            .base()
            .jobs
            .get(&id)
            .is_some_and(|old| self.wanted.jobs.get(&id).is_some_and(|new| Arc::ptr_eq(old, new)));
        self.changes = (self.changes + usize::from(is_unedited)).max(1);
        let job = Arc::make_mut(self.wanted.jobs.get_mut(&id)?);
        assert!(!job.state.has_ended(), "a job ends once");
        job.version += 1;
        Some(job)
    }

    /// Manifests are large, so a write adds those of many small jobs, but of only one large one.
    pub fn has_room_for_manifests(&self) -> bool {
        self.has_room() && self.new_hashes < MOST_HASHES
    }

    pub fn pin(&mut self, id: DatasetId, manifest: Manifest) -> Dataset {
        if !self.wanted.manifests.contains_key(&id) {
            (self.changes, self.new_hashes) = (self.changes + 1, self.new_hashes + manifest.len());
        }
        let manifest = self.wanted.manifests.entry(id).or_insert(manifest);
        Dataset { id, hash: freewheel_model::Hash::of_list(manifest.iter()) }
    }

    /// What the next write will start from.
    fn base(&self) -> &Catalog {
        self.writing.as_ref().map_or(&self.agreed, |(_, catalog)| catalog)
    }

    /// Asks for a write even if nothing has changed, whose success proves that this coordinator is still the one.
    pub fn touch(&mut self) {
        self.changes = self.changes.max(1);
    }

    /// Has the workers refuse every backup that was made until now.
    pub fn outdate_backups(&mut self) {
        self.must_confirm = true;
        self.touch();
    }

    /// Each state that the store may be in, now or later.
    pub fn possible_catalogs(&self) -> impl Iterator<Item = &Catalog> {
        [&self.agreed, &self.wanted].into_iter().chain(self.writing.as_ref().map(|(_, catalog)| catalog))
    }

    /// It is another whenever a model has come to or gone from any of those.
    pub fn edition(&self) -> (u64, u64, usize) {
        (self.writes_begun, self.writes_confirmed, self.changes)
    }

    pub fn is_write_due(&self) -> bool {
        self.writing.is_none() && (self.changes > 0 || self.numbering.is_short() || self.numbering.wants_a_write)
    }

    /// Any dataset that leaves the catalog, or was never in it, is recorded as deleted unless it is `in_use`.
    pub fn write(&mut self, in_use: &BTreeSet<DatasetId>, out: &mut Outputs) {
        assert!(self.writing.is_none(), "one write is outstanding at a time");
        let needed: BTreeSet<_> = self.wanted.datasets().map(|(dataset, _)| dataset.0).collect();
        let mut is_needed = in_step_with(needed.iter().copied());
        self.wanted.manifests.retain(move |dataset, _| is_needed(dataset.0));
        (self.changes, self.new_hashes) = (0, 0);

        let version = self.wanted.version() + 1;
        for (id, job) in self.wanted.jobs.iter_mut().filter(|(_, job)| job.state.has_ended() && job.ended_in.is_none())
        {
            if self.agreed.jobs.get(id).is_none_or(|before| !before.state.has_ended()) {
                Arc::make_mut(job).ended_in = Some(version);
            }
        }
        let mut writes = self.wanted.changes_since(&self.agreed);
        writes.extend(std::mem::take(&mut self.attachments));
        // Even a report: a backup without it would show a client an earlier one again.
        if std::mem::take(&mut self.must_confirm) || self.numbering.is_short() || !writes.is_empty() {
            writes.push(self.wanted.confirm(self.token));
        }
        self.numbering.prepare(&self.agreed, &mut self.wanted, needed, in_use);
        let [from, to] = [&self.agreed, &self.wanted].map(|catalog| catalog.lineage.mark());
        if from != to {
            let had = self.replicated_deletions.replace(self.wanted.deletions.clone());
            let writes = [writes.clone(), self.wanted.accounts_for_replicas(had)].concat();
            self.deltas.insert(Arc::new(Delta { term: self.term, from, to, writes }));
        }
        writes.extend(self.wanted.accounts_since(&self.agreed));
        self.wanted.note_paging(&self.agreed);
        writes.push((keys::RESERVATION.into(), Some(Bytes::new())));
        let guard = Some((keys::RESERVATION.into(), self.revision));
        self.recalling = std::mem::take(&mut self.to_recall);
        let reads = self.recalling.iter().copied().map(keys::archived_job).collect();
        let otherwise = vec![keys::SEATS.into()];
        let id = out.transact(|_| Transaction { guard, writes, reads, otherwise, ..Transaction::default() });
        self.writing = Some((id, self.wanted.clone()));
        self.writes_begun += 1;
    }

    /// False if this was the outstanding write, and it is not known to have been made.
    pub fn handle_outcome(&mut self, id: TransactionId, held: Option<&Outcome>) -> bool {
        self.space = held.map_or(self.space, |outcome| outcome.space);
        if matches!(self.opening, Opening::Reading(reading) if reading == id) {
            return held.is_some_and(|outcome| self.handle_bulk(outcome));
        }
        let Some((_, catalog)) = self.writing.take_if(|(writing, _)| *writing == id) else { return true };
        let Some(outcome) = held else { return false };
        (self.agreed, self.revision) = (catalog, outcome.revision);
        tracing::debug!(target: "timeline", "committed");
        self.writes_confirmed += 1;
        self.handle_recalled(outcome);
        self.numbering.handle_commit();
        if let Opening::Reserving = self.opening {
            self.opening = Opening::Done;
        }
        true
    }

    fn handle_recalled(&mut self, outcome: &Outcome) {
        if self.recalled.len() >= MOST_RECALLED {
            self.recalled.clear();
        }
        for id in std::mem::take(&mut self.recalling).into_iter().filter(|&id| self.wanted.archive.contains(id)) {
            let key = keys::archived_job(id);
            let entry = outcome.entries.iter().find(|entry| entry.key == key);
            if let Some(record) = entry.and_then(|entry| serde_json::from_slice(&entry.value).ok()) {
                self.unreadable.remove(&id);
                self.recalled.insert(id, record);
            } else if self.unreadable.insert(id) {
                tracing::warn!("etcd's entry {key} is missing or cannot be read");
            }
        }
    }

    /// False if a manifest is missing.
    fn handle_bulk(&mut self, outcome: &Outcome) -> bool {
        let catalog = match self.agreed.clone().with_bulk(&outcome.entries) {
            Ok(catalog) => catalog,
            Err(entry) => {
                self.opening = Opening::Unreadable(entry);
                return true;
            }
        };
        (self.agreed, self.wanted, self.opening) = (catalog.clone(), catalog, Opening::Reserving);
        self.agreed.datasets().all(|(dataset, _)| self.agreed.manifests.contains_key(&dataset))
    }
}
