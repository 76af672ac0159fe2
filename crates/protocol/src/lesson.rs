//! What a worker has learnt of work that took more memory than its [estimate](crate::footprint).
//!
//! A lesson is in the units of those estimates, so it holds however wrong they are. And it names the set-ups that taught
//! it, so it binds no others. One that names several holds only while all of them are there: the site is then cramped, the
//! queue takes one of them away, and whichever is too large by itself teaches a lesson of its own.

use std::collections::BTreeSet;

use freewheel_iteration::Method;
use serde::{Deserialize, Serialize};

use crate::{
    ModelId,
    notice::{Orders, RunOrder},
};

/// The share of a load that proved too much, which a worker takes from then on.
const MARGIN: f64 = 0.8;

/// All that the memory of a set-up depends on.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Workload {
    pub model: ModelId,
    /// It has none while it is only read ahead. A worker may then be killed for storing any model, which says nothing of
    /// a job on this one.
    pub method: Option<Method>,
}

/// What one worker has been given.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Load {
    pub mix: BTreeSet<Workload>,
    /// The sum of its units' estimates.
    pub bytes: u64,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Lesson {
    /// The most that the worker takes, while its site has all of this mix.
    pub most: Load,
    pub teacher: Teacher,
    /// What the worker really had then.
    pub at_bytes: u64,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Teacher {
    /// It came near a limit that it knows of, and dropped its set-ups.
    Shedding,
    /// It was killed several times in a row while it grew.
    Kills,
}

impl Lesson {
    pub fn new(too_much: Load, teacher: Teacher, at_bytes: u64) -> Self {
        Self { most: Load { bytes: (MARGIN * too_much.bytes as f64) as u64, ..too_much }, teacher, at_bytes }
    }

    /// The workload that is to blame, if it was the only one.
    pub(crate) fn culprit(&self) -> Option<Workload> {
        self.most.mix.first().copied().filter(|_| self.most.mix.len() == 1)
    }
}

impl RunOrder {
    pub(crate) fn workload(&self) -> Workload {
        Workload { model: self.model, method: Some(self.method) }
    }
}

impl Orders {
    /// Of all the set-ups that are to be held.
    pub(crate) fn workloads(&self) -> impl Iterator<Item = Workload> {
        self.works().filter(|work| !work.run.is_vacant).map(|work| work.run.workload())
    }
}
