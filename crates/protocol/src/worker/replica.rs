//! Keeping a replica of the catalog on this worker's disk, from which a store that is lost can be [restored](crate::Restore).
//!
//! It follows the coordinator's [deltas](Deltas), and knows nothing of what the keys mean. If it has missed one, it reads
//! the store a page at a time into a draft. The pages are of different versions, so the deltas that came meanwhile are
//! written over them, and only then does the draft take the old replica's place.
//!
//! It is read back in each round of the scrub. What lies beyond any rot counts as missed.

use std::{sync::Arc, time::Duration};

use super::Outputs;
use crate::{
    Catalog, Deltas, Lineage, Mark, Outcome, Output, Page, ReplicaWrite, Time, Transaction, TransactionId, Writes,
    keys, notice::Replicated,
};

/// A delta that is known to be committed, and has not come in this time, is not coming.
const GAP: Duration = Duration::from_millis(500);
const RETRY: Duration = Duration::from_secs(1);
/// How long a failed write makes this worker a poor place for a replica.
const FAILURE_LASTS: Duration = Duration::from_secs(30);

#[derive(Default)]
pub(super) struct Replica {
    /// What is on the disk. `None` if the driver keeps no replica.
    synced: Option<Mark>,
    /// The latest version on the disk that is known to be of this worker's lineage.
    vouched: u64,
    /// What it will have once `unwritten` is written, and whether that is from this start.
    head: Mark,
    is_head_fresh: bool,
    unwritten: Writes,
    is_writing: bool,
    is_scrubbing: bool,
    /// The driver reads it at the start too.
    scrubbed_at: Time,
    failed_at: Option<Time>,
    behind_since: Option<Time>,
    draft: Option<Draft>,
}

struct Draft {
    /// The next to read. `None` once all are read.
    page: Option<Page>,
    /// With what was known of the store's history when it was asked for.
    reading: Option<(TransactionId, Arc<Lineage>)>,
    next_read: Time,
    /// That of the latest page.
    read_at: Option<Mark>,
}

impl Draft {
    fn new(next_read: Time) -> Self {
        Self { page: Some(Page::first_of(keys::CATALOG)), reading: None, next_read, read_at: None }
    }
}

impl Replica {
    pub fn state(&self, now: Time) -> Option<Replicated> {
        let is_failing = self.failed_at.is_some_and(|at| now < at + FAILURE_LASTS);
        self.synced.map(|_| Replicated { version: self.vouched, is_failing })
    }

    pub fn handle_written(&mut self, now: Time, mark: Mark, has_failed: bool) {
        let (before, was_scrubbed) = (self.synced.replace(mark), std::mem::take(&mut self.is_scrubbing));
        let failed_at = has_failed.then_some(now).or(self.failed_at.filter(|_| was_scrubbed));
        if before.is_none_or(|before| was_scrubbed && before != mark) || has_failed {
            *self = Self { synced: Some(mark), head: mark, scrubbed_at: self.scrubbed_at, ..Self::default() };
        }
        (self.is_writing, self.failed_at) = (false, failed_at);
    }

    pub fn scrub(&mut self, now: Time, interval: Duration, out: &mut Outputs) {
        let is_due = now >= self.scrubbed_at.saturating_add(interval);
        if is_due && !self.is_writing && self.synced.is_some_and(|mark| mark.version > 0) {
            (self.is_scrubbing, self.scrubbed_at) = (true, now);
            self.write(ReplicaWrite::Scrub, out);
        }
    }

    pub fn poll(&mut self, now: Time, is_wanted: bool, lineage: &Arc<Lineage>, deltas: &Deltas, out: &mut Outputs) {
        let Some(synced) = self.synced else { return };
        if lineage.has(synced) || (self.is_head_fresh && self.draft.is_none()) {
            self.vouched = synced.version;
        }
        if !is_wanted || self.failed_at.is_some_and(|at| now < at + RETRY) {
            return;
        }
        if self.draft.as_ref().is_none_or(|draft| draft.read_at.is_some()) && !self.follow(now, lineage, deltas) {
            (self.draft, self.behind_since) = (Some(Draft::new(now)), None);
        }
        if self.is_writing {
            return;
        }
        let write = match &mut self.draft {
            Some(draft @ Draft { page: Some(_), reading: None, .. }) if now >= draft.next_read => {
                let (reads, page, may_lag) = (vec![keys::LINEAGE.into()], draft.page.clone(), draft.read_at.is_some());
                let read = Transaction { reads, page, may_lag, ..Transaction::default() };
                draft.reading = Some((out.transact(|_| read), lineage.clone()));
                return;
            }
            Some(Draft { page: None, read_at: Some(last), .. }) if last.version <= self.head.version => {
                // Until this is written, the disk has the old replica, which may be of another history.
                (self.draft, self.synced) = (None, Some(Mark::default()));
                ReplicaWrite::Replace(std::mem::take(&mut self.unwritten), self.head)
            }
            None if self.head != synced => ReplicaWrite::Append(std::mem::take(&mut self.unwritten), self.head),
            _ => return,
        };
        self.write(write, out);
    }

    /// Takes in the deltas that are committed. False if one has been missed.
    fn follow(&mut self, now: Time, lineage: &Lineage, deltas: &Deltas) -> bool {
        while let Some(delta) = deltas.committed_from(self.head, lineage).filter(|_| self.head.version > 0) {
            self.unwritten.extend(delta.writes.iter().cloned());
            (self.head, self.is_head_fresh, self.behind_since) = (delta.to, true, None);
        }
        if self.head == lineage.mark() || (self.is_head_fresh && self.head.version > lineage.confirmations()) {
            self.behind_since = None;
            return true;
        }
        let is_near = self.head.version > 0 && lineage.confirmations() <= self.head.version + Deltas::MOST;
        is_near && now < *self.behind_since.get_or_insert(now) + GAP
    }

    /// Returns whether the transaction was its own.
    pub fn handle_outcome(&mut self, now: Time, id: TransactionId, read: Option<&Outcome>, out: &mut Outputs) -> bool {
        let Some(draft) = &mut self.draft else { return false };
        let Some((_, known)) = draft.reading.take_if(|(reading, _)| *reading == id) else { return false };
        let Some((lineage, entries)) = read.and_then(|read| read.entries.split_at_checked(1)) else {
            draft.page.iter_mut().for_each(Page::shrink);
            draft.next_read = now + GAP;
            return true;
        };
        // A store that has been rolled back must not take the replica with it.
        let lineage = Catalog::decode(lineage).unwrap_or_default().lineage;
        if !lineage.includes(&known) || !lineage.has(draft.read_at.unwrap_or_default()) {
            *draft = Draft::new(now + RETRY);
            return true;
        }
        let is_first = draft.read_at.replace(lineage.mark()).is_none();
        draft.page = draft.page.take().and_then(|page| page.after(entries));
        if is_first {
            (self.head, self.is_head_fresh, self.unwritten) = (lineage.mark(), true, Vec::new());
        }
        let writes = entries.iter().map(|entry| (entry.key.clone(), Some(entry.value.clone()))).collect();
        self.write(ReplicaWrite::Draft { writes, is_first }, out);
        true
    }

    fn write(&mut self, write: ReplicaWrite, out: &mut Outputs) {
        self.is_writing = true;
        out.push(Output::Replicate(write));
    }
}
