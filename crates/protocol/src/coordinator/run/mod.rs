//! The job that is running, and how far its present run has come.

mod record;
mod starting;
mod verdicts;

use std::{sync::Arc, time::Duration};

use freewheel_model::Layout;

use super::{
    Coordinator,
    diagnosis::Diagnosis,
    newton::Newton,
    sites::Sites,
    snapshot::Snapshot,
    supervisor::Supervisor,
    target::Target,
    timing::Timing,
    vigil::{HoldUp, Vigil},
};
use crate::{
    Activity, Event, JobRecord, JobState, Time,
    notice::{Aim, Progress, RunOrder, Subject},
};

pub(super) struct Run {
    pub order: RunOrder,
    pub layout: Arc<Layout>,
    pub progress: Progress,
    pub snapshot: Option<Snapshot>,
    pub timing: Timing,
    pub supervisor: Supervisor,
    pub is_last_method: bool,
    /// Some block of the vector that it started from could not be found, and started from zero.
    pub has_lost_its_guess: bool,
    pub vigil: Vigil,
    pub job: JobSoFar,
}

/// What outlasts a run.
pub(super) struct JobSoFar {
    /// A time, and the job's elapsed seconds then.
    clock: (Time, f64),
    /// They wait for the next write of the record, so that they do not stand in the last one's way.
    events: Vec<Event>,
    pub stuck_after: Duration,
    /// The last method gets a second chance, since nothing follows it.
    reprieved: bool,
    /// The residual norm of the vector from which a stalled method last started again.
    refined_from: f64,
    polishings: u32,
    pub shown_target: Option<Target>,
    pub diagnosis: Diagnosis,
    /// Some method has failed it.
    pub has_failed: bool,
    pub newton: Newton,
}

impl Run {
    pub fn elapsed_s(&self, now: Time) -> f64 {
        self.job.clock.1 + (now - self.job.clock.0).as_secs_f64()
    }

    pub fn is_underway(&self) -> bool {
        self.progress.rounds > 1
    }

    pub fn is_linearised(&self) -> bool {
        self.order.method.linearises(&self.layout)
    }

    /// Whether it may soon give up, and so should keep each vector that is its best so far.
    pub fn is_troubled(&self) -> bool {
        self.job.has_failed || self.supervisor.is_worried(self.progress.rounds)
    }

    pub fn all_have_swept(&self) -> bool {
        self.progress.blocks as usize == self.layout.blocks.len()
    }

    pub fn sweeps(&self) -> f64 {
        self.job.newton.sweeps + self.progress.sweeps as f64 / self.layout.blocks.len() as f64
    }

    pub fn activity(&self, now: Time) -> Activity {
        let relative = (self.progress.residual_squared / self.progress.scale_squared).sqrt();
        let estimated_relative_residual = Some(relative)
            .filter(|relative| self.all_have_swept() && relative.is_finite() && self.order.aim == Aim::Solution);
        Activity {
            job: self.order.job,
            elapsed_s: self.elapsed_s(now),
            sweeps: self.sweeps(),
            estimated_relative_residual,
        }
    }

    pub fn note(&mut self, now: Time, text: String) {
        tracing::info!(job = %self.order.job, "{text}");
        self.job.events.push(Event { elapsed_s: self.elapsed_s(now), text });
    }
}

impl Coordinator {
    pub(super) fn tend_run(&mut self, now: Time, sites: &Sites) {
        let job = self.next_job(sites);
        self.run.take_if(|run| Some(run.order.job) != job);
        // A run that outranks ours was ordered by an earlier coordinator, and its workers will not go back.
        let outranking =
            sites.highest_run().filter(|theirs| Some(theirs.rank()) > self.latest_run.map(|ours| ours.rank()));
        self.latest_run = outranking.or(self.latest_run);
        let (Some(job), true) = (job, self.ledger.has_room()) else { return };
        if self.run.is_none() {
            self.start(now, job, sites);
        } else if outranking.is_some() || self.has_lost_its_origin(sites) {
            self.restart(now, None, true);
        }
        self.abandon_lost_centre(now, sites);
        self.follow_the_record(now);
        self.observe(now, sites);
        if self.ledger.wanted.jobs.contains_key(&job) && self.run.is_some() {
            self.tend_snapshot(now, sites);
            self.keep_record(now, sites);
        }
    }

    /// Most runs can do without their guess. But a successor must take its slopes where its neighbours took theirs, and
    /// a starting residual must be measured at the start.
    fn has_lost_its_origin(&mut self, sites: &Sites) -> bool {
        let is_measuring = self.subject() == Some(Subject::Guess);
        let Some(run) = self.run.as_mut().filter(|run| run.is_linearised() || is_measuring) else { return false };
        let (RunOrder { job, guess, .. }, is_linearised) = (run.order, run.is_linearised());
        let has_gaps_moved = run.job.newton.handle_gaps(sites.missing(&run.layout, guess.as_slice()));
        // An earlier coordinator may have gone on to a checkpoint that it never recorded, and that is gone.
        is_linearised && has_gaps_moved || guess != self.job(job).and_then(JobRecord::best_guess)
    }

    fn observe(&mut self, now: Time, sites: &Sites) {
        let guess = self.indispensable_guess();
        let Some(run) = &mut self.run else { return };
        run.progress = sites.progress(run.order.run);
        // The record knows nothing of the time since the last coordinator's last write.
        let witnessed_s = run.order.began_s + run.progress.age_s;
        if witnessed_s.is_finite() && witnessed_s > run.elapsed_s(now) {
            run.job.clock = (now, witnessed_s);
        }
        if run.all_have_swept() {
            run.timing.observe(now, &run.progress);
        }
        let mut missing =
            sites.missing(&run.layout, &Vec::from_iter([run.order.rows, run.order.rhs].into_iter().chain(guess)));
        // A new coordinator has yet to find a site absent, but a job that was paused for it must not seem to resume.
        let is_paused = self.ledger.wanted.jobs.get(&run.order.job).is_some_and(|job| job.state == JobState::Paused);
        missing.extend(sites.blocks_out_of_reach(&run.layout, is_paused));
        missing.sort();
        missing.dedup();
        run.has_lost_its_guess |= !sites.missing(&run.layout, run.order.guess.as_slice()).is_empty();
        let is_storing = run.snapshot.as_ref().is_some_and(|snapshot| snapshot.order.keep);
        let trouble = sites.storage_trouble(&run.layout, self.copies).filter(|_| is_storing || !run.all_have_swept());
        let hold_up = match trouble {
            _ if !missing.is_empty() => Some(HoldUp::Missing(missing)),
            trouble => trouble.map(|trouble| HoldUp::Waiting(format!("waiting, because {trouble}"))),
        };
        let observation = run.vigil.observe(now, sites, &run.layout, &run.progress, hold_up);
        if observation.upset {
            run.supervisor.handle_upset();
        }
        run.snapshot.iter_mut().for_each(|snapshot| snapshot.is_doubtful |= observation.is_unsettled);
        run.job.newton.is_unsettled |= observation.is_unsettled;
        observation.events.into_iter().for_each(|event| run.note(now, event));
    }
}
