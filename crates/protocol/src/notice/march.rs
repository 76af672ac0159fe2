//! Notices by which the workers take a simulation's time steps by themselves.

use std::{collections::BTreeMap, time::Duration};

use serde::{Deserialize, Serialize};

use super::{RunOrder, SnapshotOrder, Subject, Summing};
use crate::{DatasetId, JobId, RunId, SnapshotNumber, TrackId};

/// The time steps that a track's workers may take without further orders, and those whose values they must still hold.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct MarchOrder {
    /// In their order. Each that has yet to be judged goes on from the one before it.
    pub steps: Vec<MarchStep>,
    /// These two are as in a [`SnapshotOrder`]. With no patience, no accord is sought.
    pub noise: f64,
    pub patience: Duration,
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct MarchStep {
    pub job: JobId,
    pub run: RunId,
    pub rhs: DatasetId,
    /// Its only one.
    pub snapshot: SnapshotNumber,
    /// Store the frozen values. May be turned on for as long as the step is listed.
    pub keep: bool,
    /// It is to be committed, so any sums are stored too.
    pub ends_a_group: bool,
    pub summing: Option<Summing>,
}

/// For each track, the run that it is said of.
pub(crate) type RunsByTrack = BTreeMap<TrackId, RunId>;

impl MarchOrder {
    pub fn after(&self, run: RunId) -> Option<&MarchStep> {
        self.steps.iter().find(|step| step.run > run)
    }

    pub fn snapshot_of(&self, run: RunId) -> Option<SnapshotOrder> {
        let &MarchStep { snapshot: number, keep, .. } = self.steps.iter().find(|step| step.run == run)?;
        // Trimming only makes a stored vector smaller.
        let (noise, patience) = (if keep { self.noise } else { 0.0 }, self.patience);
        Some(SnapshotOrder { number, keep, noise, is_pressing: true, patience, subject: Subject::Iterate })
    }
}

impl RunOrder {
    /// The order for the step that goes on from this snapshot.
    pub fn followed_by(self, MarchStep { job, run, rhs, summing, .. }: MarchStep, snapshot: SnapshotNumber) -> Self {
        let heads = Some(snapshot.into());
        Self { job, submission: None, run, rhs, past: heads, guess: heads, summing, began_s: 0.0, ..self }
    }

    pub fn is_of_a_time_step(&self) -> bool {
        self.past.or(self.sent_past).is_some()
    }
}
