//! The catalog: every model, job and series that the cluster has agreed on, and how it is written in the store.
//!
//! Records are JSON, for an operator to read. Layouts and manifests are large, and are binary.
//!
//! A job that ended some time ago is *archived*. Its record moves to where nobody reads it unasked, its manifests move to
//! the workers' disks, and a line in the [`ArchiveIndex`] is all that a coordinator keeps of it.

mod deletions;
mod delta;
mod derivation;
mod early_rows;
mod index;
pub mod job_key;
pub mod keys;
mod kinds;
mod lineage;
mod members;
mod numbers;
mod records;
mod references;
mod series;
mod tokens;
mod tombstones;
mod voters;

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
};

use bytes::Bytes;
pub use deletions::Deletions;
pub(crate) use delta::{Delta, Deltas};
pub use derivation::{Derivation, Difference};
use freewheel_model::Layout;
pub use index::{ArchiveIndex, ArchivedJob};
pub use kinds::{Among, JobKind, JobLine};
pub use lineage::{Leap, Lineage, Mark};
pub use numbers::{Doubt, Enrolled, FolderTag, Numbers, SiteRecord, SiteRoster};
pub use records::{
    Checkpoint, Dataset, Enclosing, Event, FolderRecord, FormerModel, JobRecord, JobState, Manifest, Milestone,
    ModelRecord, OwnMatrix, Registration, Report, Statistics,
};
pub use references::{Reference, Target};
use serde::Serialize;
pub use series::{
    Conduct, Keep, Making, Member, MemberInput, Membership, SeriesRecord, SeriesSpec, SeriesState, Start,
};
pub use tokens::{Owner, Role, Token, Tokens, User};
pub use tombstones::{Change, KeyDigest, Tombstone};
pub(crate) use voters::{Claim, choose};
pub use voters::{StoreDistance, Voter, VoterId, Voters};

use crate::{DatasetId, Entry, JobId, ModelId, SeriesId};

#[derive(Clone, Debug, Default)]
pub struct Catalog {
    pub models: BTreeMap<ModelId, Arc<ModelRecord>>,
    pub layouts: BTreeMap<ModelId, Arc<Layout>>,
    pub jobs: BTreeMap<JobId, Arc<JobRecord>>,
    /// A batch has its plan only if that was read too.
    pub series: BTreeMap<SeriesId, Arc<SeriesRecord>>,
    /// Those that an earlier version stored with all their [members] in one entry.
    unpaged: BTreeSet<SeriesId>,
    /// By their keys, and only as they are read. They are written [past the catalog](Member::has_extract).
    pub extracts: BTreeMap<String, Bytes>,
    pub manifests: BTreeMap<DatasetId, Manifest>,
    pub archive: ArchiveIndex,
    /// What has lately become of keys and names.
    pub tombstones: BTreeMap<KeyDigest, Arc<Tombstone>>,
    pub lineage: Arc<Lineage>,
    /// The oldest first.
    pub leaps: Vec<Leap>,
    pub numbers: Option<Arc<Numbers>>,
    pub deletions: Arc<Deletions>,
    pub tokens: Arc<Tokens>,
    pub folders: Arc<BTreeSet<FolderTag>>,
    /// By site.
    pub rosters: Arc<BTreeMap<String, SiteRoster>>,
    pub voters: Arc<Voters>,
}

#[derive(Clone, Debug, thiserror::Error)]
#[error("the store's entry {0} cannot be read; was it written by another version of Freewheel?")]
pub struct UnreadableEntry(pub String);

impl Catalog {
    /// The part of the catalog that these entries hold. Entries from outside the catalog are passed over.
    pub fn decode(entries: &[Entry]) -> Result<Self, UnreadableEntry> {
        let mut catalog = Self::default();
        let entries = entries.iter().filter(|entry| entry.key.starts_with(keys::CATALOG));
        let (plans, others): (Vec<_>, Vec<_>) = entries.partition(|entry| entry.key.starts_with(keys::PLANS));
        for entry in others.into_iter().chain(plans) {
            catalog.include(entry).ok_or_else(|| UnreadableEntry(entry.key.clone()))?;
        }
        Ok(catalog)
    }

    fn include(&mut self, Entry { key, value, .. }: &Entry) -> Option<()> {
        if key == keys::LINEAGE {
            return serde_json::from_slice(value).ok().map(|lineage| self.lineage = lineage);
        }
        if key == keys::LEAPS {
            return serde_json::from_slice(value).ok().map(|leaps| self.leaps = leaps);
        }
        if key == keys::NUMBERS {
            return serde_json::from_slice(value).ok().map(|numbers| self.numbers = Some(numbers));
        }
        if key == keys::FOLDERS {
            return serde_json::from_slice(value).ok().map(|folders| self.folders = folders);
        }
        if key == keys::ROSTERS {
            return serde_json::from_slice(value).ok().map(|rosters| self.rosters = rosters);
        }
        if key == keys::VOTERS {
            return serde_json::from_slice(value).ok().map(|voters| self.voters = voters);
        }
        if key == keys::TOKENS {
            return serde_json::from_slice(value).ok().map(|tokens| self.tokens = tokens);
        }
        if key.starts_with(keys::EXTRACTS) {
            self.extracts.insert(key.clone(), value.clone());
            return Some(());
        }
        if let Some(name) = key.strip_prefix(keys::SERIES) {
            return self.include_series(name, value);
        }
        let (kind, number) = key.split_at(key.rfind('/')? + 1);
        let number = number.parse().ok()?;
        match kind {
            keys::MODELS => drop(self.models.insert(ModelId(number), serde_json::from_slice(value).ok()?)),
            keys::ARCHIVE_INDEX => drop(self.archive.pages.insert(JobId(number), index::decode_page(value)?)),
            keys::JOBS | keys::ARCHIVED_JOBS => {
                drop(self.jobs.insert(JobId(number), serde_json::from_slice(value).ok()?))
            }
            keys::PLANS => {
                Arc::make_mut(self.series.get_mut(&SeriesId(number))?).spec.plan =
                    String::from_utf8(value.to_vec()).ok()?
            }
            keys::TOMBSTONES => drop(self.tombstones.insert(KeyDigest(number), serde_json::from_slice(value).ok()?)),
            keys::DELETIONS => {
                drop(Arc::make_mut(&mut self.deletions).pages.insert(number, postcard::from_bytes(value).ok()?))
            }
            keys::LAYOUTS => drop(self.layouts.insert(ModelId(number), postcard::from_bytes(value).ok()?)),
            keys::MANIFESTS => drop(self.manifests.insert(DatasetId(number), postcard::from_bytes(value).ok()?)),
            _ => return None,
        }
        Some(())
    }

    /// A version since which a read of these prefixes has always given this. That is known only of a job that has ended.
    pub fn unchanged_since(&self, prefixes: &[String]) -> Option<u64> {
        let (&id, job) = self.jobs.first_key_value()?;
        job.ended_in.filter(|_| prefixes.iter().all(|it| *it == keys::job(id) || *it == keys::archived_job(id)))
    }

    /// Every dataset that some record outside the archive needs, and the model that it belongs to.
    pub fn datasets(&self) -> impl Iterator<Item = (DatasetId, ModelId)> {
        let of_models = self.models.values().flat_map(|model| model.datasets().map(|it| (it.id, model.id)));
        of_models.chain(self.jobs.values().flat_map(|job| job.datasets().map(|(dataset, model)| (dataset.id, model))))
    }

    /// Those of them that the other may not need.
    pub(crate) fn datasets_beyond(&self, other: &Self) -> impl Iterator<Item = DatasetId> {
        let of_models = unshared(&self.models, &other.models).flat_map(|(_, model)| model.datasets());
        of_models.chain(self.jobs.values().flat_map(|job| job.datasets().map(|it| it.0))).map(|it| it.id)
    }

    /// Adds the [bulk](keys::BULK) to the [records](keys::CLAIMED) that came with a claim.
    pub(crate) fn with_bulk(self, entries: &[Entry]) -> Result<Self, UnreadableEntry> {
        let Self { models, jobs, lineage, numbers, voters, .. } = self;
        Ok(Self { models, jobs, lineage, numbers, voters, ..Self::decode(entries)? })
    }

    /// The writes that turn `before` into this, but for the lineage and the accounts.
    pub(crate) fn changes_since(&self, before: &Self) -> Vec<(String, Option<Bytes>)> {
        let mut writes = changes(&before.models, &self.models, keys::model, json);
        writes.extend(changes(&before.jobs, &self.jobs, keys::job, json));
        writes.extend(changes(&before.tombstones, &self.tombstones, keys::tombstone, json));
        writes.extend((self.tokens != before.tokens).then(|| (keys::TOKENS.into(), Some(json(&self.tokens)))));
        writes.extend((self.folders != before.folders).then(|| (keys::FOLDERS.into(), Some(json(&self.folders)))));
        writes.extend((self.rosters != before.rosters).then(|| (keys::ROSTERS.into(), Some(json(&self.rosters)))));
        writes.extend((self.voters != before.voters).then(|| self.voters.writes()).into_iter().flatten());
        writes.extend(self.series_changes_since(before));
        writes.extend(changes(&before.archive.pages, &self.archive.pages, keys::archive_page, index::encode_page));
        // A job is archived only once its end is committed, so `before` has its last record.
        let archived = self.archive.beyond(&before.archive);
        writes.extend(archived.map(|job| (keys::archived_job(job.id), Some(json(&before.jobs[&job.id])))));
        writes.extend(before.archive.beyond(&self.archive).map(|job| (keys::archived_job(job.id), None)));
        writes.extend(changes(&before.layouts, &self.layouts, keys::layout, crate::post::encode));
        writes.extend(changes(&before.manifests, &self.manifests, keys::manifest, crate::post::encode));
        writes
    }

    /// The same for its accounts of numbers, of which no client is told.
    pub(crate) fn accounts_since(&self, before: &Self) -> Vec<(String, Option<Bytes>)> {
        let mut writes = changes(&before.deletions.pages, &self.deletions.pages, keys::deletions, crate::post::encode);
        writes.extend((self.numbers != before.numbers).then(|| (keys::NUMBERS.into(), Some(json(&self.numbers)))));
        writes
    }

    /// The same for a replica, which has had none of them since it had these deletions, or has some that are not known.
    /// It may then lack the voters too, since an upgrade names the first without a confirmation.
    pub(crate) fn accounts_for_replicas(&self, had: Option<Arc<Deletions>>) -> crate::Writes {
        let mut unknown = Vec::from_iter(had.is_none().then(|| (keys::DELETIONS.into(), None)));
        if had.is_none() && !self.voters.current.is_empty() {
            unknown.extend(self.voters.writes());
        }
        let before = Self { deletions: had.unwrap_or_default(), ..Self::default() };
        unknown.into_iter().chain(self.accounts_since(&before)).collect()
    }

    /// Counts one more confirmation by the reign with this token, and returns the write that records it.
    pub(crate) fn confirm(&mut self, token: u64) -> (String, Option<Bytes>) {
        Arc::make_mut(&mut self.lineage).add_confirmation(token);
        (keys::LINEAGE.into(), Some(json(&self.lineage)))
    }
}

pub(crate) fn json(record: &impl Serialize) -> Bytes {
    serde_json::to_vec(record).expect("records have a JSON form").into()
}

/// Tells whether each key that it is given is among these. Both come in order, so it need not search.
pub(crate) fn in_step_with<K: Ord>(keys: impl Iterator<Item = K>) -> impl FnMut(K) -> bool {
    let mut keys = keys.peekable();
    move |key| {
        while keys.next_if(|other| *other < key).is_some() {}
        keys.peek() == Some(&key)
    }
}

/// The entries that the other does not have. An unchanged entry is the very same allocation, so nothing needs comparing.
fn unshared<'a, K: Ord + Copy, V: ?Sized>(
    one: &'a BTreeMap<K, Arc<V>>,
    other: &BTreeMap<K, Arc<V>>,
) -> impl Iterator<Item = (&'a K, &'a Arc<V>)> {
    let identity = |(&key, value): (&K, &Arc<V>)| (key, Arc::as_ptr(value).addr());
    let mut is_shared = in_step_with(other.iter().map(identity));
    one.iter().filter(move |&entry| !is_shared(identity(entry)))
}

fn changes<K: Ord + Copy, V: ?Sized>(
    before: &BTreeMap<K, Arc<V>>,
    after: &BTreeMap<K, Arc<V>>,
    key: fn(K) -> String,
    encode: fn(&Arc<V>) -> Bytes,
) -> Vec<(String, Option<Bytes>)> {
    let (written, mut stays) = (unshared(after, before), in_step_with(after.keys()));
    let deleted = before.keys().filter(|&id| !stays(id));
    written.map(|(&id, value)| (key(id), Some(encode(value)))).chain(deleted.map(|&id| (key(id), None))).collect()
}
