//! What is left of a deletion or a cancellation, so that a request which comes late does not undo it, or do it again.
//!
//! A request that was held up looks just like one that is sent now and meant. So wherever a *tombstone* shows that it
//! could be either, it must say what it follows, which no request from before can: a submission names the deleted job,
//! a deletion gives the model's number, and any other change gives the catalog's [version](Catalog::version).

use freewheel_model::{Gallery, Hash};
use serde::{Deserialize, Serialize};

use super::Catalog;
use crate::{JobId, Refusal, SeriesSpec};

/// Stands for a job's key or a [`Change`]. The archive's index has only a key's hash, and this is the start of that.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct KeyDigest(pub(super) u64);

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(untagged)]
pub enum Tombstone {
    /// What a name [meant](crate::Request::HoldName) to an earlier request or, up to format 8, a key's deleted job.
    Number(u64),
    /// The deleted job that a key had, and the first version of the catalog that lacks it.
    Job { job: JobId, version: u64 },
    /// The first version of the catalog that has some [`Change`].
    Change { version: u64 },
}

/// What a request by name must not have been overtaken by.
#[derive(Clone, Copy)]
pub enum Change<'a> {
    /// Of any model with this name.
    ModelDeleted(&'a str),
    GalleryModelDeleted(&'a str, &'a Gallery),
    /// A series with this very plan was cancelled, deleted or replaced, or lost an answer by a deletion.
    SeriesUndone(&'a SeriesSpec),
    /// An attempt at a series with this name.
    SeriesBegun(&'a SeriesSpec),
    /// The token with this name was revoked or replaced.
    TokenChanged(&'a str),
    /// The latest of those whose tombstones have been dropped. Its own stays.
    Forgotten,
    /// The same, of the deletions of jobs.
    ForgottenJob,
}

impl Change<'_> {
    /// No job's key has a line break, so none has the same.
    pub fn digest(self) -> KeyDigest {
        KeyDigest::of(&match self {
            Self::ModelDeleted(name) => format!("deleted\n{name}"),
            Self::GalleryModelDeleted(name, gallery) => format!("deleted\n{name}\n{gallery}"),
            Self::SeriesUndone(spec) => format!("undone\n{}\n{}", spec.name, spec.as_recorded().plan),
            Self::SeriesBegun(spec) => format!("begun\n{}", spec.name),
            Self::TokenChanged(name) => format!("token\n{name}"),
            Self::Forgotten => "forgotten\n".into(),
            Self::ForgottenJob => "forgotten\njob".into(),
        })
    }

    fn describe(self) -> String {
        let series = |spec: &SeriesSpec| if spec.is_batch() { "this batch".into() } else { spec.name.clone() };
        match self {
            Self::ModelDeleted(name) | Self::GalleryModelDeleted(name, _) => {
                format!("a model called {name} has been deleted")
            }
            Self::SeriesUndone(spec) => {
                format!("{} has been cancelled, replaced, or had answers deleted", series(spec))
            }
            Self::SeriesBegun(spec) => format!("{} has been begun again", series(spec)),
            Self::TokenChanged(name) => format!("the token of {name} has been revoked or replaced"),
            Self::Forgotten | Self::ForgottenJob => {
                "the changes since the version that it follows have been forgotten".into()
            }
        }
    }
}

impl KeyDigest {
    pub fn of(key: &str) -> Self {
        Hash::of(key.as_bytes()).into()
    }
}

impl From<Hash> for KeyDigest {
    fn from(hash: Hash) -> Self {
        Self(u64::from_le_bytes(hash.0.as_chunks().0[0]))
    }
}

impl Catalog {
    pub fn deleted_job(&self, key: &str) -> Option<JobId> {
        match **self.tombstones.get(&KeyDigest::of(key))? {
            Tombstone::Number(job) | Tombstone::Job { job: JobId(job), .. } => Some(JobId(job)),
            Tombstone::Change { .. } => None,
        }
    }

    /// Rises with every change.
    pub fn version(&self) -> u64 {
        self.lineage.confirmations()
    }

    /// Refuses a request that may have been sent before this change. `follows` is the version that its sender had seen.
    pub fn check_follows(&self, change: Change, follows: Option<u64>) -> Result<(), Refusal> {
        if let Some(follows) = follows.filter(|&follows| follows > self.version()) {
            return Err(Refusal::Invalid(format!("there has been no version {follows}; read it from /v1/catalog")));
        }
        let is_unseen = |&change: &Change| self.is_after(change, follows);
        [change].into_iter().chain(follows.map(|_| Change::Forgotten)).find(is_unseen).map_or(Ok(()), |change| {
            Err(Refusal::Stale(format!(
                "{}, and this request may be from before that. If it is meant, run the command again, or give the API \
                 `?follows=` with the `version` from /v1/catalog",
                change.describe()
            )))
        })
    }

    fn is_after(&self, change: Change, follows: Option<u64>) -> bool {
        let tombstone = self.tombstones.get(&change.digest()).map(|it| **it);
        matches!(tombstone, Some(Tombstone::Change { version }) if Some(version) > follows)
    }

    /// Refuses a submission that may have been sent before its key's job was deleted.
    pub fn check_not_late(&self, key: &str, replaces: Option<JobId>, follows: Option<u64>) -> Result<(), Refusal> {
        if follows.is_some() && self.is_after(Change::ForgottenJob, follows) {
            return Err(Refusal::Conflict(format!(
                "the key {key} may have had a job that was deleted long ago, and this may be a late repeat of its \
                 submission. To have a new job, run the command again, or give the API a newer `follows`"
            )));
        }
        self.deleted_job(key).filter(|&job| Some(job) != replaces).map_or(Ok(()), |job| {
            Err(Refusal::Conflict(format!(
                "the key {key} had job {job}, which has been deleted, and this may be a late repeat of its submission. \
                 To have a new job, run the command again, or give the API `\"replaces\": {job}`"
            )))
        })
    }
}
