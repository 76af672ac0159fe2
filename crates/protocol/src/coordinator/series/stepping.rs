//! What only a simulation has: steps that repeat the forcing before them, and [marches](crate::coordinator::march).
//!
//! A repeat needs no chore and nothing stored. The coordinator makes its job from the job before it, with the same dataset.

use std::{collections::BTreeMap, ops::Range, sync::Arc};

use freewheel_model::Forcing;

use crate::{
    JobId, JobRecord, Making, Member, Membership, Repeat, SeriesId, SeriesRecord, Statistics, coordinator::Coordinator,
};

/// The driver is asked about so many steps at a time, once half as many are left.
const FORESIGHT: u32 = 512;
/// The first step is its model's own, and so has no forcing for the second to repeat.
const FIRST_REPEAT: u32 = 2;
/// A step that passes with less to spare than this part of its limit makes the next more cautious.
const NEAR: f64 = 0.6;
const MOST_CAUTION: f64 = 100.0;
/// So many steps that pass make up for one setback.
const PASSES_PER_SETBACK: u32 = 4;

/// What is known of the steps that are to come.
#[derive(Default)]
pub(super) struct Foresight {
    until: u32,
    repeats: BTreeMap<u32, Repeat>,
}

/// How a simulation's marches have fared.
pub(in crate::coordinator) struct Marches {
    /// By what factor the workers aim lower than they would in a job of its own.
    pub caution: f64,
    /// None begins before this step.
    resume_at: u32,
    /// In passes that have yet to be made up for.
    setbacks: u32,
}

impl Default for Marches {
    fn default() -> Self {
        Self { caution: 1.0, resume_at: 0, setbacks: 0 }
    }
}

impl Marches {
    /// `nearness` is the step's residual as a part of its limit.
    pub fn note_pass(&mut self, nearness: f64) {
        self.caution = (self.caution * if nearness > NEAR { 1.5 } else { 0.97 }).clamp(1.0, MOST_CAUTION);
        self.setbacks = self.setbacks.saturating_sub(1);
    }

    /// The step is to be a job of its own, and so are ever more after it if this goes on.
    pub fn note_setback(&mut self, index: u32, missed_by: Option<f64>) {
        let factor = missed_by.filter(|&it| it > 1.0).map_or(1.0, |it| (2.0 * it).min(4.0));
        self.caution = (self.caution * factor).min(MOST_CAUTION);
        self.resume_at = index + (1 << (self.setbacks.div_ceil(PASSES_PER_SETBACK)).min(8));
        self.setbacks = (self.setbacks + PASSES_PER_SETBACK).min(8 * PASSES_PER_SETBACK);
    }
}

impl Foresight {
    /// The steps to ask about, if it is time to.
    pub fn wanted(&self, turn: u32, length: u32) -> Option<Range<u32>> {
        let first = self.until.max(turn).max(FIRST_REPEAT);
        (first < length.min(turn + FORESIGHT / 2)).then(|| first..length.min(first + FORESIGHT))
    }

    /// With no answers, each of the steps is made by itself.
    pub fn learn(&mut self, steps: Range<u32>, repeats: &[Option<Repeat>], front: u32) {
        self.repeats = self.repeats.split_off(&front);
        self.repeats.extend(steps.clone().zip(repeats).filter_map(|(index, it)| Some((index, it.clone()?))));
        self.until = self.until.max(steps.end);
    }

    /// Whether a step repeats the last, if that is known.
    fn repeats(&self, index: u32) -> Option<bool> {
        (index < self.until.max(FIRST_REPEAT)).then(|| self.repeats.contains_key(&index))
    }
}

impl SeriesRecord {
    /// Whether it is a simulation whose steps need no other to be made.
    pub(super) fn is_made_ahead(&self) -> bool {
        self.spec.is_chain && self.spec.conduct.as_ref().is_some_and(|it| it.making == Making::Ahead)
    }
}

impl Coordinator {
    pub(in crate::coordinator) fn marches_of(&mut self, series: SeriesId) -> Option<&mut Marches> {
        Some(&mut self.conductor.attempts.get_mut(&series)?.marches)
    }

    /// The attempt of a series, if a march may begin at this step of it.
    pub(in crate::coordinator) fn attempt_that_may_march(&self, place: Membership) -> Option<u32> {
        let (series, attempt) = (self.series(place.series).ok()?, self.conductor.attempts.get(&place.series)?);
        let has_more = place.index + 1 < series.spec.length;
        (series.is_made_ahead() && has_more && place.index >= attempt.marches.resume_at).then_some(series.spec.attempt)
    }

    /// The steps that a series' march has listed, and has yet to judge.
    pub(super) fn marching_steps(&self, series: SeriesId) -> Range<u32> {
        let is_its = |id: &JobId| self.job(*id).and_then(|job| job.member).is_some_and(|it| it.series == series);
        let march = self.runs.iter().find_map(|(id, run)| run.march.as_ref().filter(|_| is_its(id)));
        march.map_or(0..0, |march| march.unjudged())
    }

    /// Whether a vacant place needs a chore, if that is known. A repeat does only if the job before it is of no use.
    pub(super) fn must_be_made(&self, series: &SeriesRecord, index: u32) -> Option<bool> {
        if !series.is_made_ahead() || !self.conductor.attempts.get(&series.id)?.foresight.repeats(index)? {
            return Some(true);
        }
        let before = Membership { series: series.id, index: index - 1 };
        let is_of_use = self.member_job(before).is_some_and(|job| self.repeat_of(job).is_some());
        Some(self.is_vacant(Membership { index, ..before }) && !self.is_vacant(before) && !is_of_use)
    }

    /// The job of the step after this one, but for its number, if that is a repeat and has no job yet.
    pub(in crate::coordinator) fn repeat_of(&self, job: &JobRecord) -> Option<JobRecord> {
        let before = job.member.filter(|_| job.is_time_step())?;
        let place = Membership { index: before.index + 1, ..before };
        let (series, attempt) = (self.series(place.series).ok()?, self.conductor.attempts.get(&place.series)?);
        let Repeat { timetable, weight } = attempt.foresight.repeats.get(&place.index)?.clone();
        // A new attempt makes its first forcing anew, in case the last has been lost.
        let is_of_use = (attempt.number, job.model) == (series.spec.attempt, series.model())
            && job.key == series.key_of(before.index);
        (is_of_use && self.is_vacant(place)).then(|| JobRecord {
            key: series.key_of(place.index),
            member: Some(place),
            forcing: Some(Forcing::TimeStep(place.index)),
            timetable,
            statistics: weight.map(Statistics::of),
            ..job.queued_again(&self.ledger.wanted.layouts[&job.model])
        })
    }

    pub(in crate::coordinator) fn admit_repeat(&mut self, record: JobRecord) {
        self.note_member(record.member.expect("a repeat is a member"), Member::queued(record.id));
        self.ledger.edit().jobs.insert(record.id, Arc::new(record));
    }

    /// Queues the step after a certified one, if that is a repeat. Returns its number.
    pub(super) fn queue_repeat(&mut self, id: JobId) -> Option<JobId> {
        let job = self.ledger.wanted.jobs.get(&id).filter(|job| job.result.is_some() && self.ledger.has_room())?;
        let (series, record) = (self.place_of(job)?.0.id, self.repeat_of(job)?);
        let id = self.has_room_for_results(series, 1).then(|| JobId(self.ledger.take_number()))?;
        self.admit_repeat(JobRecord { id, ..record });
        Some(id)
    }

    /// Whether its reader has kept up well enough for so many more.
    pub(in crate::coordinator) fn has_room_for_results(&mut self, id: SeriesId, count: u32) -> bool {
        let series = self.ledger.wanted.series.get(&id).cloned().filter(|_| self.conductor.attempts.contains_key(&id));
        let Some((series, conduct)) = series.as_ref().and_then(|it| Some((it, it.spec.conduct.as_ref()?))) else {
            return false;
        };
        !conduct.is_paced || self.room_in_window(series, conduct) >= count
    }
}
