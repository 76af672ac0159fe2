//! The coordinator's copy of the catalog, and the only way that it is written.
//!
//! Every write is a compare-and-swap on the coordinator's write before it, the first on its claim, and one is
//! outstanding at a time. So none is made after another coordinator's claim, or on a store that was rolled back. If one
//! is refused, or its outcome is unknown, the coordinator gives up its office: the next claim fences that write off, and
//! reads what really happened. Clients are told only what is [`Ledger::agreed`].

use std::{collections::BTreeSet, sync::Arc};

use bytes::Bytes;

use crate::{
    Catalog, Dataset, DatasetId, JobId, JobRecord, Manifest, Outcome, Term, Transaction, TransactionId, keys,
    worker::Outputs,
};

/// A write at revision `r` reserves this many numbers, from `r` times this. A later coordinator has a later revision.
const NUMBERS_PER_REVISION: u64 = 100;
/// No one step of the coordinator takes more numbers than this.
const NUMBERS_PER_STEP: u64 = 8;
/// Keeps a write well within what the store accepts.
const MOST_CHANGES: usize = 32;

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
    /// Changes to `wanted` since the last write began.
    changes: usize,
    pub writes_begun: u64,
    pub writes_confirmed: u64,
    numbers: std::ops::Range<u64>,
}

impl Ledger {
    pub fn new(term: Term, nonce: u64, catalog: Catalog) -> Self {
        let (agreed, wanted, numbers) = (catalog.clone(), catalog, reserved_by(term.0));
        let (token, revision) = (nonce ^ term.0, term.0);
        Self {
            term,
            token,
            revision,
            agreed,
            wanted,
            writing: None,
            changes: 0,
            writes_begun: 0,
            writes_confirmed: 0,
            numbers,
        }
    }

    /// Whether there are numbers left, and room in the next write, for one more step.
    pub fn has_room(&self) -> bool {
        self.numbers.end - self.numbers.start >= NUMBERS_PER_STEP && self.changes < MOST_CHANGES
    }

    pub fn take_number(&mut self) -> u64 {
        self.numbers.next().expect("each step begins with numbers to spare")
    }

    /// No number from here on has been given out.
    pub fn horizon(&self) -> u64 {
        self.numbers.start
    }

    pub fn edit(&mut self) -> &mut Catalog {
        self.changes += 1;
        &mut self.wanted
    }

    pub fn edit_job(&mut self, id: JobId) -> Option<&mut JobRecord> {
        let job = Arc::make_mut(self.edit().jobs.get_mut(&id)?);
        assert!(!job.state.has_ended(), "a job ends once");
        job.version += 1;
        Some(job)
    }

    /// Manifests are large, so a write should add those of one model or job at most.
    pub fn has_room_for_manifests(&self) -> bool {
        let base = self.writing.as_ref().map_or(&self.agreed, |(_, catalog)| catalog);
        self.has_room() && self.wanted.manifests.keys().all(|dataset| base.manifests.contains_key(dataset))
    }

    pub fn pin(&mut self, id: DatasetId, manifest: Manifest) -> Dataset {
        let manifest = self.edit().manifests.entry(id).or_insert(manifest);
        Dataset { id, hash: freewheel_model::Hash::of_list(manifest.iter()) }
    }

    /// Asks for a write even if nothing has changed, whose success proves that this coordinator is still the one.
    pub fn touch(&mut self) {
        self.changes = self.changes.max(1);
    }

    /// Each state that the store may be in, now or later.
    pub fn possible_catalogs(&self) -> impl Iterator<Item = &Catalog> {
        [&self.agreed, &self.wanted].into_iter().chain(self.writing.as_ref().map(|(_, catalog)| catalog))
    }

    /// `also_needed` are datasets that no record mentions yet.
    pub fn write(&mut self, also_needed: impl Iterator<Item = DatasetId>, out: &mut Outputs) {
        if self.writing.is_some() || (self.changes == 0 && !self.is_short_of_numbers()) {
            return;
        }
        let needed: BTreeSet<_> = self.wanted.datasets().map(|(dataset, _)| dataset).chain(also_needed).collect();
        let unneeded = self.wanted.manifests.extract_if(.., |dataset, _| !needed.contains(dataset));
        self.changes = usize::from(unneeded.take(MOST_CHANGES).count() == MOST_CHANGES);

        if self.wanted.confirms_more_than(&self.agreed) {
            Arc::make_mut(&mut self.wanted.lineage).add_confirmation(self.token);
        }
        let mut writes = self.wanted.changes_since(&self.agreed);
        writes.push((keys::RESERVATION.into(), Some(Bytes::new())));
        let guard = Some((keys::RESERVATION.into(), self.revision));
        let id =
            out.transact(|_| Transaction { guard, writes, reads: Vec::new(), otherwise: vec![keys::SEATS.into()] });
        self.writing = Some((id, self.wanted.clone()));
        self.writes_begun += 1;
    }

    /// False if this was the outstanding write, and it is not known to have been made.
    pub fn handle_outcome(&mut self, id: TransactionId, held: Option<&Outcome>) -> bool {
        let Some((_, catalog)) = self.writing.take_if(|(writing, _)| *writing == id) else { return true };
        let Some(outcome) = held else { return false };
        (self.agreed, self.revision) = (catalog, outcome.revision);
        tracing::debug!(target: "timeline", "committed");
        self.writes_confirmed += 1;
        if self.is_short_of_numbers() {
            self.numbers = reserved_by(outcome.revision);
        }
        true
    }

    fn is_short_of_numbers(&self) -> bool {
        self.numbers.end - self.numbers.start < NUMBERS_PER_REVISION / 3
    }
}

pub(crate) fn reserved_by(revision: u64) -> std::ops::Range<u64> {
    revision * NUMBERS_PER_REVISION..(revision + 1) * NUMBERS_PER_REVISION
}
