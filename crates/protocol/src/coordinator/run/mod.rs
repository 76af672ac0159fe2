//! A job that is running, and how far its present run has come.

mod record;
mod starting;
mod steering;

use std::{sync::Arc, time::Duration};

use freewheel_model::{BlockId, Layout};
use freewheel_strategy::{Live, Strategy};

use super::{
    Coordinator,
    march::March,
    sites::Sites,
    snapshot::Snapshot,
    timing::Timing,
    vigil::{HoldUp, Vigil},
};
use crate::{
    Activity, Dataset, Event, JobId, JobState, Time,
    notice::{Aim, Guessing, Progress, RunOrder, Subject},
};

pub(super) struct Run {
    pub order: RunOrder,
    pub layout: Arc<Layout>,
    pub progress: Progress,
    pub snapshot: Option<Snapshot>,
    pub march: Option<March>,
    /// The workers came to it by themselves.
    pub has_marched: bool,
    pub timing: Timing,
    pub vigil: Vigil,
    has_been_underway: bool,
    /// Since when it has lacked memory that it has no hope of getting.
    pub starving_since: Option<Time>,
    /// The blocks of its guess that have no copy. Only the coordinator that began the run knows what they were then.
    gaps: Option<Vec<BlockId>>,
    pub job: JobSoFar,
}

/// What outlasts a run.
pub(super) struct JobSoFar {
    pub strategy: Strategy<Dataset>,
    /// A time, and the job's elapsed seconds then.
    clock: (Time, f64),
    /// How long it had run when it was submitted.
    pub head_start_s: f64,
    /// They wait for the next write of the record, so that they do not stand in the last one's way.
    events: Vec<Event>,
    pub stuck_after: Duration,
    /// How often a worker has dropped its set-up as too large, while its site lacked nobody.
    pub sheddings: u32,
}

impl Run {
    pub fn elapsed_s(&self, now: Time) -> f64 {
        self.job.clock.1 + (now - self.job.clock.0).as_secs_f64()
    }

    /// In a march the time limit is that of the step which the workers are in.
    pub fn restart_clock(&mut self, now: Time) {
        self.job.clock = (now, 0.0);
    }

    /// The share of the workers' computing that has gone to snapshots.
    pub fn detection_share(&self) -> f64 {
        Some(self.progress.detection_s / self.progress.busy_s).filter(|it| it.is_finite()).unwrap_or(0.0)
    }

    /// Once it is, it stays so, though a block that has just moved has made no round.
    pub fn is_underway(&self) -> bool {
        self.has_been_underway || self.progress.rounds > 1 || self.has_marched
    }

    pub fn is_linearised(&self) -> bool {
        self.job.strategy.is_linearised()
    }

    pub fn all_have_swept(&self) -> bool {
        self.progress.blocks as usize == self.layout.blocks.len()
    }

    pub fn guessing(&self) -> Guessing {
        match self.is_linearised() {
            true => Guessing::Strict { gaps: self.gaps.clone().unwrap_or_default() },
            false => Guessing::Loose { checkpoint: self.job.strategy.origin().map(|origin| origin.vector.id) },
        }
    }

    pub fn activity(&self, now: Time) -> Activity {
        let relative = (self.progress.estimate_squared() / self.progress.scale_squared).sqrt();
        let estimated_relative_residual = Some(relative)
            .filter(|relative| self.all_have_swept() && relative.is_finite() && self.order.aim == Aim::Solution);
        Activity {
            job: self.order.job,
            elapsed_s: self.elapsed_s(now),
            sweeps: self.job.strategy.sweeps(),
            estimated_relative_residual,
        }
    }

    pub fn note(&mut self, now: Time, text: String) {
        tracing::info!(job = %self.order.job, "{text}");
        self.job.events.push(Event { elapsed_s: self.elapsed_s(now), text });
    }

    /// A guess only saves time, unless the tolerance is relative to its residual and that is not yet known.
    fn is_measuring_its_guess(&self) -> bool {
        self.job.strategy.subject() == Subject::Guess
    }

    /// Most runs can do without their guess. But a successor must take its slopes where its neighbours took theirs, and
    /// a starting residual must be measured at the start.
    fn has_lost_its_origin(&mut self, sites: &Sites) -> bool {
        if !self.is_linearised() && !self.is_measuring_its_guess() {
            return false;
        }
        let gaps = Some(sites.missing(&self.layout, self.order.guess.as_slice()));
        let have_gaps_moved = std::mem::replace(&mut self.gaps, gaps) != self.gaps;
        // An earlier coordinator may have gone on to a checkpoint that it never recorded, and that is gone.
        self.is_linearised() && have_gaps_moved || self.order.guess != self.job.strategy.guess().map(|guess| guess.id)
    }

    /// Or a fence beside it, which must not be handed on to the result with a gap.
    fn has_lost_its_centre(&self, sites: &Sites) -> bool {
        let enclosing = self.job.strategy.findings().enclosing.filter(|_| !self.order.aim.is_solution());
        let fences = enclosing.into_iter().flat_map(|it| it.fences()).map(|fence| fence.id);
        !sites.missing(&self.layout, &Vec::from_iter(fences.chain(self.order.centre()))).is_empty()
    }

    fn live(&self) -> Live {
        let Progress { rounds, sweeps, residual_squared, rhs_squared, scale_squared, .. } = self.progress;
        Live {
            rounds,
            laps: self.vigil.laps(),
            sweeps: sweeps as f64 / self.layout.blocks.len() as f64,
            residual: residual_squared.sqrt(),
            rhs: rhs_squared.sqrt(),
            scale: scale_squared.sqrt(),
            has_guess: self.order.guess.is_some(),
            has_missed_often: self.timing.has_missed_often(),
        }
    }
}

impl Coordinator {
    pub(super) fn tend_runs(&mut self, now: Time, sites: &Sites) {
        let ended =
            Vec::from_iter(self.runs.keys().copied().filter(|&id| self.job(id).is_none_or(|it| it.state.has_ended())));
        ended.iter().for_each(|id| drop(self.runs.remove(id)));
        self.tracks.hear(now, sites);
        // An earlier coordinator may have put a job's track to another use. The job then queues again, since two jobs on one
        // track would outrank each other for ever.
        let is_held_by = |id: JobId, latest: RunOrder| latest.job == id && !latest.is_vacant;
        self.runs.retain(|&id, run| is_held_by(id, self.tracks[run.order.track].latest));
        self.tend_queue(now, sites);
        let jobs = Vec::from_iter(self.runs.keys().copied());
        for &id in &jobs {
            if self.ledger.has_room() {
                self.tend_run(now, id, sites);
            }
        }
        if self.runs.len() < jobs.len() {
            self.tend_queue(now, sites);
        }
    }

    fn tend_run(&mut self, now: Time, id: JobId, sites: &Sites) {
        let Some(run) = self.runs.get_mut(&id) else { return };
        // A run that outranks ours was ordered by an earlier coordinator, and its workers will not go back.
        // Nor need the record have the survey that it ordered.
        let is_outdated =
            self.tracks[run.order.track].latest != run.order || run.order.levelling != run.job.strategy.levelling();
        if is_outdated || run.has_lost_its_origin(sites) {
            self.steer(now, id, |strategy| strategy.restart(true));
        }
        self.follow_shedding(now, id, sites);
        let has_lost_its_centre = self.runs.get(&id).is_some_and(|run| run.has_lost_its_centre(sites));
        self.steer(
            now,
            id,
            |strategy| if has_lost_its_centre { strategy.abandon_centre() } else { strategy.reconsider() },
        );
        self.observe(now, id, sites);
        if self.runs.get(&id).is_some_and(|run| run.march.is_some()) {
            self.keep_record(now, id, sites);
            self.tend_march(now, id, sites);
        } else if self.ledger.wanted.jobs.contains_key(&id) && self.runs.contains_key(&id) {
            self.tend_snapshot(now, id, sites);
            self.keep_record(now, id, sites);
        } else if let Some(draft) = self.drafts.jobs.get(&id).filter(|draft| draft.record.member.is_none()) {
            if let Some(run) = self.runs.get_mut(&id).filter(|_| draft.unsubmitted.is_some()) {
                run.job.head_start_s = run.elapsed_s(now);
            }
            // Its tally is read once the job is admitted, and so has its vectors pinned.
            self.call_snapshot(now, id, sites);
        }
    }

    fn observe(&mut self, now: Time, id: JobId, sites: &Sites) {
        let is_outranked = self.is_outranked(id, sites);
        let Some(run) = self.runs.get_mut(&id) else { return };
        let guess = run.order.guess.filter(|_| run.is_measuring_its_guess());
        // Without it a step that was sent would start from time 0.
        let job = self.ledger.wanted.jobs.get(&id);
        let sent_past =
            job.filter(|job| self.ledger.wanted.is_step_from_its_guess(job)).and_then(|job| job.guess).map(|it| it.id);
        run.has_been_underway |= run.progress.rounds > 1;
        run.progress = sites.progress(run.order.run);
        // The record knows nothing of the time since the last coordinator's last write.
        let witnessed_s = run.order.began_s + run.progress.age_s;
        if witnessed_s.is_finite() && witnessed_s > run.elapsed_s(now) {
            run.job.clock = (now, witnessed_s);
        }
        if run.all_have_swept() && run.march.is_none() {
            run.timing.observe(now, &run.progress);
        }
        let mut missing = sites.missing(
            &run.layout,
            &Vec::from_iter(
                [run.order.rows, run.order.rhs]
                    .into_iter()
                    .chain(guess)
                    .chain(run.order.past.or(sent_past))
                    .chain(run.order.sums_before()),
            ),
        );
        // A new coordinator has yet to find a site absent, but a job that was paused for it must not seem to resume.
        let is_paused = self.ledger.wanted.jobs.get(&run.order.job).is_some_and(|job| job.state == JobState::Paused);
        missing.extend(sites.blocks_out_of_reach(&run.layout, is_paused));
        missing.sort();
        missing.dedup();
        if !sites.missing(&run.layout, run.order.guess.as_slice()).is_empty() {
            run.job.strategy.handle_spoilt_guess();
        }
        let is_storing = run.march.is_some() || run.snapshot.as_ref().is_some_and(|snapshot| snapshot.order.keep);
        let trouble = sites.storage_trouble(&run.layout, self.copies).filter(|_| is_storing || !run.all_have_swept());
        let hold_up = match trouble {
            _ if !missing.is_empty() => Some(HoldUp::Missing(missing)),
            Some(trouble) => Some(HoldUp::Waiting(format!("waiting, because {trouble}"))),
            None => sites.lack_of_memory(&run.layout, run.order.method).map(|account| {
                HoldUp::Waiting(format!(
                    "waiting for memory: at {account}. Start the workers that are down, or add some"
                ))
            }),
        };
        let hold_up = hold_up.or(is_outranked.then(|| HoldUp::Waiting("yielding to jobs of a higher priority".into())));
        run.vigil.note_awaited(now, sites.awaited(id, &run.layout));
        let observation = run.vigil.observe(now, sites, &run.layout, &run.progress, hold_up);
        if run.march.is_none() {
            run.job.strategy.observe(run.live());
        }
        if observation.upset {
            run.job.strategy.handle_upset();
        }
        if observation.is_unsettled {
            run.snapshot.iter_mut().for_each(|snapshot| snapshot.is_doubtful = true);
            run.march.iter_mut().for_each(|march| march.is_upset = true);
            run.job.strategy.handle_takeover();
        }
        observation.events.into_iter().for_each(|event| run.note(now, event));
    }
}
