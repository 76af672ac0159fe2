//! Letting the workers *march*: take a simulation's time steps by themselves, while the certificates follow behind.
//!
//! The coordinator lists a few steps ahead. The [leads](crate::lead) call each, the [blocks](crate::host) go on from the
//! values that they froze, and the tallies are [judged](judging) in order. Only some steps are stored, and one write
//! [commits](committing) each of those with all the steps before it. The job that is recorded as running is always the first
//! step that has yet to be committed.
//!
//! Nothing is promised of a step until then, so a march may be dropped at any time. Whatever is out of the ordinary ends it:
//! a miss, a slow step, a fault. The next step is then a job like any other, with its ladder of methods.

mod committing;
mod judging;

use std::{collections::VecDeque, sync::Arc, time::Duration};

use freewheel_certificate::{Certificate, Norm};

use super::{Coordinator, run::Run, sites::Sites};
use crate::{
    JobId, JobOptions, JobRecord, JobState, Manifest, Membership, RunId, Time,
    notice::{MarchOrder, MarchStep, RunOrder, Summing},
};

/// A longer step has time for reports and checkpoints, and the protocol costs it next to nothing.
const LONGEST_STEP: Duration = Duration::from_secs(10);
/// A step is slow if it takes so many times as long as those before it, and a second more.
const SLOW: u32 = 8;
/// So many steps may be listed and not yet judged. It is the most only where all their heads are this few.
const STEPS_AHEAD: [u64; 2] = [4, 16];
const HEADS_AHEAD: u64 = 1 << 21;
/// Groups double from one step to this many, so that a march which is soon dropped has still got somewhere.
const MOST_IN_A_GROUP: usize = 32;
const LONGEST_GROUP: Duration = Duration::from_secs(10);
/// The forcings that were made for a group's steps stay stored until it is committed.
const MOST_FORCINGS_IN_A_GROUP: usize = 4;
/// How long the tiers of a single site may take over an accord.
const ACCORD: Duration = Duration::from_millis(300);

pub(super) struct March {
    /// From the running job's on.
    steps: VecDeque<Step>,
    /// As the workers were last told it.
    pub order: Arc<MarchOrder>,
    /// That of its series.
    attempt: u32,
    /// It takes no more steps, and ends once those that have passed are committed.
    is_stopping: bool,
    /// Units have moved, so values that are held in memory may be gone.
    pub is_upset: bool,
    /// When a step was last judged, and how long steps have lately taken.
    judged_at: Time,
    usual: Duration,
    /// How many steps the group that is being formed may have, and when it began.
    group: (usize, Time),
    /// The norm that would have passed in the latest step.
    limit: f64,
}

struct Step {
    /// As it is queued, or would be. One that repeats the forcing before it gets no record until it needs one.
    record: JobRecord,
    is_recorded: bool,
    order: MarchStep,
    passed: Option<Passed>,
}

struct Passed {
    certificate: Certificate,
    frozen: Manifest,
    sums: Option<Manifest>,
    took: Duration,
    sweeps: f64,
}

impl Step {
    fn place(&self) -> Membership {
        self.record.member.expect("only members march")
    }
}

impl March {
    /// The first of its steps that has yet to be judged, and the one after its last.
    pub fn unjudged(&self) -> std::ops::Range<u32> {
        let first = self.steps.front().map_or(0, |step| step.place().index);
        first + self.judged() as u32..first + self.steps.len() as u32
    }

    fn judged(&self) -> usize {
        self.steps.iter().take_while(|step| step.passed.is_some()).count()
    }

    /// A stored step is verified against the heads before it, so those are stored too.
    fn end_group_at(&mut self, last: usize) {
        self.steps[last].order.ends_a_group = true;
        self.steps.range_mut(last.saturating_sub(1)..=last).for_each(|step| step.order.keep = true);
    }

    fn stop(&mut self) {
        self.steps.truncate(self.judged());
        self.steps.len().checked_sub(1).into_iter().for_each(|last| self.end_group_at(last));
        self.is_stopping = true;
    }

    /// The workers hold the last two steps that have passed, since the next may miss and so end the group.
    fn wanted(&self) -> impl Iterator<Item = MarchStep> {
        let first_held = self.judged().saturating_sub(2);
        self.steps.iter().enumerate().filter(move |(at, it)| *at >= first_held || it.order.keep).map(|(_, it)| it.order)
    }
}

/// Whether the workers can go from the one step to the other with no new set-up and no other aim.
fn are_alike(step: &JobRecord, next: &JobRecord) -> bool {
    let traits = |it: &JobRecord| (it.model, it.method, it.matrix(), it.options);
    traits(step) == traits(next)
}

/// The residual norm that the tolerance allowed a certified step.
pub(super) fn limit_of(Certificate { residual, criterion, .. }: &Certificate) -> Option<f64> {
    let is_plain = criterion.tolerance.norm == Norm::Two && criterion.tolerance.max_error.is_none();
    criterion.demands(residual).next().filter(|_| is_plain).map(|demand| demand.limit)
}

impl Coordinator {
    /// Prepares a run that has just been ordered, if it is of a time step: by the step before, and as a march if it can be.
    pub(super) fn follow_last_step(&mut self, now: Time, id: JobId) -> Option<()> {
        let job = self.ledger.wanted.jobs.get(&id).filter(|job| job.is_time_step())?.clone();
        let place @ Membership { series, index } = job.member?;
        let before = self.member_job(Membership { series, index: index.checked_sub(1)? })?;
        let certificate = before.certificate.filter(|_| job.from_job == Some(before.id))?;
        let limit = limit_of(&certificate).filter(|_| before.options == job.options)?;
        let (usual, was_easy) = (
            Duration::try_from_secs_f64(before.elapsed_s).ok()?,
            before.method == job.method && !certificate.residual.levels().may_be_free(),
        );
        let next = self.member_job(Membership { series, index: index + 1 });
        let JobOptions { tolerance, audit, time_limit_s, .. } = job.options;
        let may_march = was_easy
            && usual < LONGEST_STEP
            && (job.state, job.report, tolerance.reduction, audit) == (JobState::Queued, None, 0.0, false)
            && time_limit_s.is_none_or(|limit| limit > (SLOW * LONGEST_STEP).as_secs_f64())
            && next.is_none_or(|next| are_alike(&job, next));
        let attempt = self.attempt_that_may_march(place).filter(|_| may_march);

        let run = self.runs.get_mut(&id).filter(|run| !run.is_linearised())?;
        if run.order.method.lets_blocks_rest() {
            run.timing.aim_at(limit, run.layout.active());
        }
        let (attempt, snapshot) = (attempt?, self.ledger.take_snapshot_number(job.statistics.is_some()));
        let RunOrder { rhs, summing, .. } = run.order;
        let order = MarchStep { job: id, run: run.order.run, rhs, snapshot, keep: true, ends_a_group: true, summing };
        let first = Step { record: JobRecord::clone(&job), is_recorded: true, order, passed: None };
        let (steps, order, group) = ([first].into(), Arc::default(), (2, now));
        let (is_stopping, is_upset) = (false, false);
        run.march = Some(March { steps, order, attempt, is_stopping, is_upset, judged_at: now, usual, group, limit });
        self.list_steps(id, true)
    }

    /// Takes the place of a run's snapshots. It may end the job, and give the run to a later step.
    pub(super) fn tend_march(&mut self, now: Time, mut id: JobId, sites: &Sites) -> Option<()> {
        let march = self.runs.get(&id)?.march.as_ref()?;
        if march.is_upset || !march.steps.iter().all(|step| self.has_its_place(step, march.attempt)) {
            return self.drop_march(now, id);
        }
        self.judge_steps(now, id, sites);
        while let Some(next) = self.commit_group(now, id, sites) {
            id = next;
        }
        let march = self.runs.get_mut(&id)?.march.as_mut()?;
        let waited = now - march.judged_at;
        if march.judged() == march.steps.len() {
            if waited > LONGEST_STEP || march.steps.is_empty() {
                return self.drop_march(now, id);
            }
        } else if waited > SLOW * march.usual + Duration::from_secs(1) || waited > 2 * LONGEST_STEP {
            self.stop_march(now, id, None);
        }
        self.list_steps(id, false)
    }

    fn has_its_place(&self, step: &Step, attempt: u32) -> bool {
        let place = step.place();
        self.series(place.series).is_ok_and(|series| series.spec.attempt == attempt)
            && match step.is_recorded {
                true => self.member_job(place).is_some_and(|job| job.id == step.record.id && !job.state.has_ended()),
                false => self.is_vacant(place),
            }
    }

    /// Ends a march at the first step that has yet to pass. That was slow, or else `missed` by some factor.
    fn stop_march(&mut self, now: Time, id: JobId, missed: Option<f64>) -> Option<()> {
        let march = self.runs.get_mut(&id)?.march.as_mut()?;
        let place = march.steps.get(march.judged())?.place();
        tracing::debug!(target: "timeline", missed, "stopped marching at step {}", place.index);
        march.stop();
        march.judged_at = now;
        let has_none_left = march.steps.is_empty();
        self.marches_of(place.series)?.note_setback(place.index, missed);
        has_none_left.then(|| self.drop_march(now, id))?
    }

    /// Goes back to the running job's own step, by a run that outranks all that the workers may have gone on to.
    fn drop_march(&mut self, now: Time, id: JobId) -> Option<()> {
        self.runs.get_mut(&id)?.march = None;
        tracing::debug!(target: "timeline", "dropped a march");
        self.steer(now, id, |strategy| strategy.restart(false));
        None
    }

    /// Starts a job's run again if workers have left it, as they may have in an earlier coordinator's march.
    pub(super) fn recall_workers(&mut self, now: Time, id: JobId) -> bool {
        let Some(run) = self.runs.get_mut(&id).filter(|run| run.progress.is_abandoned) else { return false };
        run.note(now, "went back to what was stored, since workers had moved on too soon".into());
        self.steer(now, id, |strategy| strategy.restart(false));
        true
    }

    /// Adds steps once half of those ahead have been judged, and tells the workers of whatever they must know.
    fn list_steps(&mut self, id: JobId, is_new: bool) -> Option<()> {
        let run = self.runs.get(&id)?;
        let most = (HEADS_AHEAD / run.layout.active().max(1)).clamp(STEPS_AHEAD[0], STEPS_AHEAD[1]) as usize;
        let march = run.march.as_ref()?;
        let being_stored = march.steps.iter().filter(|step| step.order.keep && step.passed.is_some()).count();
        let (ahead, series) = (march.unjudged().len(), march.steps.front()?.place().series);
        // A job that waits for room gets its turn when the march ends.
        let is_waiting = |job: &Arc<JobRecord>| {
            job.state == JobState::Queued && !job.awaits_predecessor() && !self.runs.contains_key(&job.id)
        };
        if !march.is_stopping
            && ahead <= (most / 2).max(STEPS_AHEAD[0] as usize - 1)
            && being_stored <= most
            && (is_new || !self.ledger.wanted.jobs.values().any(is_waiting))
        {
            (ahead..most).try_for_each(|_| self.add_step(id));
        }

        let caution = self.marches_of(series)?.caution;
        let run = self.runs.get_mut(&id)?;
        let march = run.march.as_mut()?;
        if march.unjudged().is_empty() {
            march.end_group_at(march.steps.len() - 1);
        }
        // Steps that are over may stay on the list, as long as there is nothing else to tell.
        let has_news = march.wanted().any(|step| !march.order.steps.contains(&step))
            || march.order.steps.iter().any(|step| step.keep && !march.wanted().any(|it| it == *step));
        has_news.then(|| run.give_march_order(caution))?
    }

    fn add_step(&mut self, id: JobId) -> Option<()> {
        let march = self.runs.get(&id)?.march.as_ref().filter(|_| self.ledger.has_room())?;
        let last = march.steps.back()?;
        let place = Membership { index: last.place().index + 1, ..last.place() };
        let spec = &self.series(place.series).ok()?.spec;
        let (is_kept, kept) =
            (spec.keeps(place.index), march.steps.iter().filter(|it| spec.keeps(it.place().index)).count());
        self.has_room_for_results(place.series, kept as u32 + u32::from(is_kept)).then_some(())?;
        let last = self.runs.get(&id)?.march.as_ref()?.steps.back()?;
        let (mut record, is_recorded) = match self.member_job(place) {
            Some(job) => (Some(job).filter(|it| it.awaits_predecessor() && are_alike(&last.record, it))?.clone(), true),
            None => (self.repeat_of(&last.record)?, false),
        };
        let before = record.adds_to(&last.record).then(|| last.order.snapshot.sums());
        let summing = record.statistics.as_ref().map(|it| Summing { duration: it.weight.duration, before });
        let snapshot = self.ledger.take_snapshot_number(summing.is_some());
        record.id = if is_recorded { record.id } else { JobId(snapshot.0) };
        let run = RunId(snapshot.0);
        let order =
            MarchStep { job: record.id, run, rhs: record.rhs.id, snapshot, keep: false, ends_a_group: false, summing };
        let march = self.runs.get_mut(&id)?.march.as_mut()?;
        march.steps.push_back(Step { record, is_recorded, order, passed: None });
        is_kept.then(|| march.end_group_at(march.steps.len() - 1));
        Some(())
    }
}

impl Run {
    fn give_march_order(&mut self, caution: f64) -> Option<()> {
        let march = self.march.as_ref()?;
        let (tolerance, limit) = (march.steps.front()?.record.options.tolerance, march.limit / caution);
        if self.all_have_swept() {
            self.timing.equilibrated_limit = self.equilibrated_limit(tolerance) / caution;
        }
        self.timing.aim_at(limit, self.layout.active());
        // Between sites an accord would cost a crossing, and the tops have just had one in which nothing changed.
        let patience = if self.layout.distinct_sites().len() == 1 { ACCORD } else { Duration::ZERO };
        let order = MarchOrder { steps: march.wanted().collect(), noise: self.noise(tolerance, limit), patience };
        self.march.as_mut()?.order = Arc::new(order);
        Some(())
    }
}
