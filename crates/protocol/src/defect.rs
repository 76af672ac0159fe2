//! Work that fails through a defect of the program or of its blocks, and would fail alike wherever it was moved.
//!
//! Moving it is the cure for a fault, but here it would take down one worker after another. So a host gives such work up
//! and says why, its lead passes that on, and the coordinator ends the job, or refuses what waits for the dataset.
//! A worker that is killed from outside reports nothing, so faults never end a job.
//!
//! A job starts before it is committed. If it kills the coordinator by then, it comes back under a new number. So its
//! deaths are held against its *submission*, which stays the same.

use std::collections::BTreeMap;

use freewheel_model::Hash;
use serde::{Deserialize, Serialize};

use crate::{DatasetId, Guess, JobId, JobSpec, Rhs};

/// One death may be the machine's doing.
pub const MOST_DEATHS: u32 = 2;
const MOST_KEPT: usize = 16;
const MOST_REASON_BYTES: usize = 400;

/// Why some work has been given up.
#[derive(Clone, Debug, thiserror::Error)]
#[error("{0}")]
pub struct Defect(pub String);

/// The job, the submission or the dataset that a task is for. No two of those have the same number.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Culprit(pub u64);

impl Culprit {
    /// A key that is used again after a deletion, or for other work, has a clean slate. `None` for a job that does not start
    /// until its predecessor has ended.
    pub(crate) fn of_submission(spec: &JobSpec, rhs: Hash) -> Option<Self> {
        let gallery = if let Rhs::Gallery(gallery) = &spec.rhs { Some(gallery.to_string()) } else { None };
        let work = (&spec.key, spec.replaces, spec.model, spec.options, rhs, gallery);
        let hash = Hash::of(&postcard::to_stdvec(&work).expect("these can be encoded"));
        // No number that is given out has the highest bit.
        let number = u64::from_le_bytes(hash.0.as_chunks().0[0]) | 1 << 63;
        (spec.guess != Guess::Predecessor).then_some(Self(number))
    }
}

impl From<JobId> for Culprit {
    fn from(job: JobId) -> Self {
        Self(job.0)
    }
}

impl From<DatasetId> for Culprit {
    fn from(dataset: DatasetId) -> Self {
        Self(dataset.0)
    }
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
struct Evidence {
    strikes: u32,
    why: String,
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct Defects(BTreeMap<Culprit, Evidence>);

impl Defects {
    /// A broken invariant or an unsound block is not given a second try.
    pub fn note_failure(&mut self, culprit: Culprit, why: &str) {
        self.add(culprit, MOST_DEATHS, why);
    }

    pub fn note_death(&mut self, culprit: Culprit, why: &str) {
        self.add(culprit, 1, why);
    }

    pub fn sum<'a>(all: impl IntoIterator<Item = &'a Self>) -> Self {
        let mut sum = Self::default();
        all.into_iter().flat_map(|it| &it.0).for_each(|(&culprit, it)| sum.add(culprit, it.strikes, &it.why));
        sum
    }

    /// Keeps a report short by forgetting the oldest culprits, but none whose work is still wanted: it would be begun again.
    pub fn trimmed(mut self, is_wanted: impl Fn(Culprit) -> bool) -> Self {
        let surplus = self.0.len().saturating_sub(MOST_KEPT);
        self.0.extract_if(.., |&culprit, _| !is_wanted(culprit)).take(surplus).for_each(drop);
        self
    }

    /// Why this work is given up, if it is.
    pub fn verdict(&self, culprit: impl Into<Culprit>) -> Option<&str> {
        self.0.get(&culprit.into()).filter(|defect| defect.strikes >= MOST_DEATHS).map(|defect| &*defect.why)
    }

    fn add(&mut self, culprit: Culprit, strikes: u32, why: &str) {
        let why = why[..why.floor_char_boundary(MOST_REASON_BYTES)].into();
        let defect = self.0.entry(culprit).or_insert(Evidence { strikes: 0, why });
        defect.strikes = defect.strikes.saturating_add(strikes);
    }
}
