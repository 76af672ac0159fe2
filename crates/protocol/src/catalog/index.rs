//! The index to the archive: the little that a coordinator must know of each old job without reading its record.
//!
//! It is kept in pages, so that a new coordinator reads few keys and a change rewrites only one of them.

use std::{collections::BTreeMap, sync::Arc};

use freewheel_model::Hash;
use serde::{Deserialize, Serialize, de::DeserializeOwned};

use crate::{DatasetId, JobId, JobKind, JobState, ModelId, Owner, post::encode};

const JOBS_PER_PAGE: usize = 128;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ArchivedJob {
    pub id: JobId,
    /// The hash of its key.
    pub key: Hash,
    pub model: ModelId,
    pub state: JobState,
    /// Those that are kept for its sake alone, and its model's if that is derived and so may rest.
    pub datasets: Vec<DatasetId>,
    pub result: Option<DatasetId>,
    /// It was submitted under a [rule](crate::JobOptions::keep_last) that lets later results replace it.
    pub is_expendable: bool,
    /// A page lists the owners after its jobs, and then the kinds. One of an earlier format may end before either.
    #[serde(skip)]
    pub owner: Owner,
    #[serde(skip)]
    pub kind: Option<JobKind>,
}

pub(super) fn encode_page(page: &Arc<Vec<ArchivedJob>>) -> bytes::Bytes {
    let (owners, kinds): (Vec<_>, Vec<_>) = page.iter().map(|job| (&job.owner, job.kind)).unzip();
    encode(&(page, owners, kinds))
}

pub(super) fn decode_page(bytes: &[u8]) -> Option<Arc<Vec<ArchivedJob>>> {
    let (mut page, rest) = postcard::take_from_bytes::<Vec<ArchivedJob>>(bytes).ok()?;
    let (owners, rest) = take_column(rest, page.len())?;
    let (kinds, _) = take_column(rest, page.len())?;
    page.iter_mut().zip(owners.into_iter().zip(kinds)).for_each(|(job, more)| (job.owner, job.kind) = more);
    Some(page.into())
}

fn take_column<T: Clone + DeserializeOwned>(bytes: &[u8], jobs: usize) -> Option<(Vec<Option<T>>, &[u8])> {
    let taken = if bytes.is_empty() { Ok((vec![None; jobs], bytes)) } else { postcard::take_from_bytes(bytes) };
    taken.ok().filter(|(column, _)| column.len() == jobs)
}

#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct ArchiveIndex {
    /// Each page is named after the first job that was put in it.
    pub(super) pages: BTreeMap<JobId, Arc<Vec<ArchivedJob>>>,
}

impl ArchiveIndex {
    pub fn jobs(&self) -> impl DoubleEndedIterator<Item = &ArchivedJob> {
        self.pages.values().flat_map(|page| page.iter())
    }

    pub(crate) fn contains(&self, id: JobId) -> bool {
        self.get(id).is_some()
    }

    pub(crate) fn get(&self, id: JobId) -> Option<&ArchivedJob> {
        self.jobs().rfind(|job| job.id == id)
    }

    pub fn with_key(&self, key: &str) -> Option<JobId> {
        let key = Hash::of(key.as_bytes());
        self.jobs().find(|job| job.key == key).map(|job| job.id)
    }

    pub(crate) fn add(&mut self, job: ArchivedJob) {
        let with_room = self.pages.iter().rev().find(|(_, page)| page.len() < JOBS_PER_PAGE).map(|(&name, _)| name);
        Arc::make_mut(self.pages.entry(with_room.unwrap_or(job.id)).or_default()).push(job);
    }

    pub fn remove(&mut self, id: JobId) {
        for page in self.pages.values_mut().filter(|page| page.iter().any(|job| job.id == id)) {
            Arc::make_mut(page).retain(|job| job.id != id);
        }
        self.pages.retain(|_, page| !page.is_empty());
    }

    /// The jobs that are here and not in the other. Only the pages that differ are looked at.
    pub(crate) fn beyond<'a>(&'a self, other: &'a Self) -> impl Iterator<Item = &'a ArchivedJob> {
        let changed = self.pages.iter().filter(|(name, page)| other.pages.get(name) != Some(page));
        changed.flat_map(|(name, page)| {
            let is_new = |id: JobId| other.pages.get(name).is_none_or(|theirs| theirs.iter().all(|job| job.id != id));
            page.iter().filter(move |job| is_new(job.id))
        })
    }
}
