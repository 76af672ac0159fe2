//! Filling a store that was lost or rolled back, from the best of the workers' replicas, a backup and what it still has.
//!
//! The operator's command and the workers meet only in the store, so it takes no lead, and no link between workers.
//!
//! 1. The command writes a [`Plan`]. No worker registers while that stands. Each [offers](take_part) what its disk knows.
//! 2. The command [surveys](Survey) the offers. Unless told to accept a loss, it goes on only if they show that no client
//!    was told of a later version than the best that it can have. If it does not go on, it opens the store as it was.
//!    That is safe even if the store is out of date, since the [voters](crate::Voters) would refuse it.
//! 3. It empties the catalog, and has that version written.
//! 4. It gives the catalog a [lineage](crate::Lineage::after_a_restore) that every worker accepts, and ends the plan.
//!
//! Every write is guarded by the plan's revision. So any step may be repeated, and a late write does nothing.

mod command;
mod offering;
mod survey;

use std::{collections::BTreeMap, time::Duration};

use bytes::Bytes;
pub use command::{Obstacle, Restore, Uncancellable, cancel_restore};
use freewheel_model::Hash;
pub use offering::{Offer, take_part};
use serde::{Deserialize, Serialize};
pub use survey::{Source, Summary, Survey};

use crate::{Catalog, Entry, Mark, Outcome, Transaction, WorkerId, Writes, keys};

/// Between two looks at the store.
const PAUSE: Duration = Duration::from_millis(250);
/// These keep a write well within what the store accepts.
const MOST_BYTES: usize = 1 << 20;
const MOST_ENTRIES: usize = 1024;

/// The store, as those who restore it meet it.
pub trait RestoredStore {
    /// `None` if the outcome is unknown.
    fn transact(&self, transaction: &Transaction) -> impl Future<Output = Option<Outcome>>;
    fn sleep(&self, duration: Duration) -> impl Future<Output = ()>;
    /// Shuts out any part of the store that may have another history of it. Returns whether there was one.
    fn shut_out_strays(&self, strays: Strays) -> impl Future<Output = Result<bool, Obstacle>>;
    /// Frees the room of all that was deleted or written over, up to this revision.
    fn compact(&self, revision: u64) -> impl Future<Output = ()>;
}

/// The parts of a store that do not show the plan and the lineage as most do.
#[derive(Clone, Copy, PartialEq)]
pub enum Strays {
    Differing,
    DifferingOrSilent,
}

/// Every entry of a cluster's catalog, at one version: a backup, or a worker's replica.
#[derive(Clone, Debug, Default, PartialEq)]
pub struct Backup {
    pub cluster: Hash,
    pub entries: BTreeMap<String, Bytes>,
}

impl Backup {
    pub fn apply(&mut self, writes: Writes) {
        for (key, value) in writes {
            match value {
                Some(value) => drop(self.entries.insert(key, value)),
                None => crate::memory_store::delete(&mut self.entries, &key),
            }
        }
    }

    /// The part of the catalog under these prefixes.
    pub fn read(&self, prefixes: &[&str]) -> Result<Catalog, crate::UnreadableEntry> {
        let wanted = self.entries.iter().filter(|(key, _)| prefixes.iter().any(|prefix| key.starts_with(prefix)));
        let entry = |(key, value): (&String, &Bytes)| Entry { key: key.clone(), value: value.clone(), revision: 0 };
        Catalog::decode(&Vec::from_iter(wanted.map(entry)))
    }

    pub fn summary(&self) -> Option<Summary> {
        Summary::of(self.read(&Summary::KEYS).ok()?)
    }

    /// Writes it to the store while the plan has this revision. The lineage comes last, and shows that all is there.
    async fn upload(&self, store: &impl RestoredStore, revision: u64) -> Option<()> {
        let entries = self.entries.iter().map(|(key, value)| (key.clone(), value.clone()));
        let (lineage, others) = entries.partition(|(key, _)| key == keys::LINEAGE);
        put_all(store, revision, others).await?;
        put_all(store, revision, lineage).await
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
struct Plan {
    /// Tells one run of the command from another.
    token: u64,
    /// Whose catalog the store has, if any.
    cluster: Option<Hash>,
    stage: Stage,
    /// Whether some run has begun to replace the catalog. The store can then no longer be opened as it was.
    #[serde(default)]
    has_written: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
enum Stage {
    Gathering,
    /// This worker is to write its replica, if that is still the one that it offered.
    Uploading(WorkerId, Mark),
    Done,
}

impl Plan {
    fn has_begun_to_fill(self) -> bool {
        match self.stage {
            Stage::Gathering => self.has_written,
            Stage::Uploading(..) => true,
            Stage::Done => false,
        }
    }

    /// With its revision.
    fn among(entries: &[Entry]) -> Option<(Self, u64)> {
        let entry = entries.iter().find(|entry| entry.key == keys::RESTORE_PLAN)?;
        Some((serde_json::from_slice(&entry.value).ok()?, entry.revision))
    }
}

/// `None` if the plan has changed.
async fn put_all(store: &impl RestoredStore, revision: u64, mut entries: Vec<(String, Bytes)>) -> Option<()> {
    while !entries.is_empty() {
        let (mut writes, mut bytes) = (vec![(keys::RESTORE_PROGRESS.into(), Some(Bytes::new()))], 0);
        while let Some((key, value)) = entries.pop_if(|_| bytes < MOST_BYTES && writes.len() < MOST_ENTRIES) {
            bytes += value.len();
            writes.push((key, Some(value)));
        }
        let guard = Some((keys::RESTORE_PLAN.into(), revision));
        insist(store, &Transaction { guard, writes, ..Transaction::default() }).await.held.then_some(())?;
    }
    Some(())
}

async fn read(store: &impl RestoredStore, prefixes: &[&str]) -> Vec<Entry> {
    let reads = prefixes.iter().copied().map(String::from).collect();
    insist(store, &Transaction { reads, ..Transaction::default() }).await.entries
}

/// For a transaction that may be repeated.
async fn insist(store: &impl RestoredStore, transaction: &Transaction) -> Outcome {
    loop {
        match store.transact(transaction).await {
            Some(outcome) => return outcome,
            None => store.sleep(PAUSE).await,
        }
    }
}
