//! The tracks: the latest run that anyone has ordered on each, and so which set-ups the workers are keeping.
//!
//! A track has one run at a time, and each outranks the last. Its units stay when a job ends, so the next job with the
//! same matrix and method begins without a set-up.

use std::{collections::BTreeMap, ops::Index};

use super::sites::Sites;
use crate::{JobRecord, SetupId, Time, TrackId, notice::RunOrder};

#[derive(Default)]
pub(super) struct Tracks(BTreeMap<TrackId, Track>);

pub(super) struct Track {
    /// The highest-ranking run that anyone has ordered, whether or not it is still going.
    pub latest: RunOrder,
    /// When a job was last seen on it.
    pub used_at: Time,
    /// Its set-up has served more than one job.
    pub is_proven: bool,
    /// How far off the live residual was in the latest snapshot, as it will be in the next job on the same set-up.
    learnt_bias: Option<(SetupId, f64)>,
    /// A set-up of which some unit has failed, and which no later job may take over.
    spoilt: Option<SetupId>,
}

impl Track {
    /// This bounds the jobs that run at once, and with them the slots of the post.
    pub const MOST: usize = 16;
}

impl Tracks {
    pub fn iter(&self) -> impl Iterator<Item = &Track> + Clone {
        self.0.values()
    }

    pub fn latest(&self, track: TrackId) -> Option<RunOrder> {
        self.0.get(&track).map(|track| track.latest)
    }

    /// The run that a job has been given last, if the workers still have it.
    pub fn latest_run_of(&self, job: &JobRecord) -> Option<RunOrder> {
        let runs = self.iter().map(|track| track.latest).filter(|run| run.job == job.id && !run.is_vacant);
        runs.max_by_key(|run| run.run)
            .filter(|run| (run.model, run.past) == (job.model, job.past().map(|past| past.id)))
    }

    /// A track on which the workers keep nothing.
    pub fn vacant(&self) -> Option<TrackId> {
        (0..Track::MOST as u64).map(TrackId).find(|&track| self.latest(track).is_none_or(|run| run.is_vacant))
    }

    /// Takes in the runs of earlier coordinators.
    pub fn hear(&mut self, now: Time, sites: &Sites) {
        sites.runs().for_each(|run| self.order(now, run));
    }

    /// Does nothing unless the run outranks the track's latest.
    pub fn order(&mut self, now: Time, run: RunOrder) {
        let new = Track { latest: run, used_at: now, is_proven: false, learnt_bias: None, spoilt: None };
        let track = self.0.entry(run.track).or_insert(new);
        if run.rank() > track.latest.rank() {
            let last = std::mem::replace(&mut track.latest, run);
            (track.used_at, track.is_proven) =
                (now, run.setup == last.setup && (track.is_proven || run.job != last.job));
        }
    }

    pub fn spoil(&mut self, run: &RunOrder) {
        self.0.entry(run.track).and_modify(|track| track.spoilt = Some(run.setup));
    }

    pub fn is_spoilt(&self, run: &RunOrder) -> bool {
        self.0.get(&run.track).is_some_and(|track| track.spoilt == Some(run.setup))
    }

    pub fn note_use(&mut self, now: Time, track: TrackId) {
        self.0.entry(track).and_modify(|track| track.used_at = now);
    }

    pub fn learn_bias(&mut self, run: &RunOrder, bias: f64) {
        self.0.entry(run.track).and_modify(|track| track.learnt_bias = Some((run.setup, bias)));
    }

    pub fn bias_for(&self, run: &RunOrder) -> Option<f64> {
        self.0.get(&run.track)?.learnt_bias.filter(|(setup, _)| *setup == run.setup).map(|(_, bias)| bias)
    }
}

impl Index<TrackId> for Tracks {
    type Output = Track;

    fn index(&self, track: TrackId) -> &Track {
        &self.0[&track]
    }
}
