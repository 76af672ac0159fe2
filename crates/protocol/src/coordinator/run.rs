//! The job that is running: choosing it, starting and restarting its run, and keeping its record true.

use std::{sync::Arc, time::Duration};

use freewheel_iteration::Method;
use freewheel_model::Layout;

use super::{
    Coordinator,
    diagnosis::Diagnosis,
    newton::Newton,
    sites::{Sites, name_blocks},
    snapshot::Snapshot,
    supervisor::{Patience, Supervisor, Verdict},
    target::Target,
    timing::Timing,
    vigil::{HoldUp, STUCK, Vigil},
};
use crate::{
    Activity, Event, JobId, JobRecord, JobState, Report, RunId, SetupId, Time,
    notice::{Aim, Progress, RunOrder, Subject},
};

/// How long a new coordinator waits to hear whether a run is under way, before it starts one.
const HEARING: Duration = Duration::from_millis(1500);

/// A method that stalls after gaining many digits has met rounding, and can gain more on the error that is left. It may
/// start again for as long as each start improves on the last by this factor.
const REFINEMENT_GAIN: f64 = 0.1;

pub(super) struct Run {
    pub order: RunOrder,
    pub layout: Arc<Layout>,
    pub progress: Progress,
    pub snapshot: Option<Snapshot>,
    pub timing: Timing,
    pub supervisor: Supervisor,
    pub is_last_method: bool,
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
        let relative = (self.progress.residual_squared / self.progress.rhs_squared).sqrt();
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
        self.leave_finished_search(now);
        self.observe(now, sites);
        if self.ledger.wanted.jobs.contains_key(&job) && self.run.is_some() {
            self.tend_snapshot(now, sites);
            self.keep_record(now);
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

    /// Jobs run in order. One that is not yet acknowledged may start meanwhile, if nothing else is waiting.
    fn next_job(&self, sites: &Sites) -> Option<JobId> {
        let current = self.run.as_ref().map(|run| run.order.job);
        let recorded = self.ledger.wanted.jobs.values().filter(|job| !job.state.has_ended());
        let first = recorded.min_by_key(|job| (job.state == JobState::Queued && Some(job.id) != current, job.id));
        first.map(|job| job.id).or_else(|| {
            let (&id, draft) = self.drafts.jobs.first_key_value()?;
            // A guess that is still on its way would be taken for lost.
            let (layout, guess) = (&self.ledger.wanted.layouts[&draft.record.model], draft.record.guess);
            let awaited = guess.filter(|guess| draft.needs.contains(&guess.id) && current != Some(id));
            awaited.is_none_or(|guess| sites.stored(layout, guess.id, draft.wait.since).is_some()).then_some(id)
        })
    }

    fn start(&mut self, now: Time, id: JobId, sites: &Sites) {
        let job = self.job(id).expect("it was just chosen");
        let (layout, inherited) =
            (self.ledger.wanted.layouts[&job.model].clone(), self.latest_run.filter(|run| run.job == id));
        let is_old = id.0 < self.first_number;
        if is_old && inherited.is_none() && sites.unreachable(&layout).is_some() && now < self.took_office + HEARING {
            return;
        }
        let so_far = JobSoFar {
            clock: (now, job.elapsed_s),
            events: Vec::new(),
            stuck_after: STUCK,
            reprieved: false,
            refined_from: f64::INFINITY,
            shown_target: None,
            diagnosis: Diagnosis::default(),
            has_failed: false,
            newton: Newton::new(),
        };
        let (method, was_running) = (job.method, is_old && job.state != JobState::Queued);
        let order = inherited.unwrap_or_else(|| self.new_order(id, method, Aim::Solution, false, so_far.clock.1));
        self.begin(now, order, layout, so_far);
        if let (Some(run), true) = (&mut self.run, was_running) {
            let how = if inherited.is_some() { "took the job over" } else { "resumed the job from what was stored" };
            run.note(now, format!("worker {} became coordinator, and {how}", self.me));
            run.supervisor.handle_upset();
            run.job.newton.is_unsettled = inherited.is_some();
        }
    }

    /// A new run from the best stored vector, by this method or else the same one.
    pub(super) fn restart(&mut self, now: Time, method: Option<Method>, set_up_anew: bool) {
        let run = self.run.take().expect("only a run is restarted");
        let (RunOrder { job, aim, .. }, method) = (run.order, method.unwrap_or(run.order.method));
        let order = self.new_order(job, method, aim, set_up_anew, run.elapsed_s(now));
        self.begin(now, order, run.layout, run.job);
    }

    /// A new run with another aim. What the methods did on one matrix says nothing of another.
    pub(super) fn turn_to(&mut self, now: Time, aim: Aim) {
        let run = self.run.take().expect("only a run is turned");
        let chosen = self.job(run.order.job).and_then(|job| job.options.method);
        let method = match run.order.aim {
            Aim::WitnessByComparison => chosen.unwrap_or_else(|| Method::ladder(&run.layout)[0]),
            _ => run.order.method,
        };
        let order = self.new_order(run.order.job, method, aim, false, run.elapsed_s(now));
        self.begin(now, order, run.layout, JobSoFar { reprieved: false, shown_target: None, ..run.job });
    }

    fn new_order(&mut self, id: JobId, method: Method, aim: Aim, set_up_anew: bool, began_s: f64) -> RunOrder {
        let job = self.job(id).expect("only a known job runs");
        let (model, rows, rhs) = (job.model, self.ledger.wanted.models[&job.model].rows.id, job.rhs.id);
        let guess = job.best_guess();
        let set_up_anew = set_up_anew || method.linearises(&self.ledger.wanted.layouts[&model]);
        let guess = guess.filter(|_| aim == Aim::Solution);
        let matrix = |model, aim| (model, aim == Aim::WitnessByComparison);
        let fits = |last: &RunOrder| (matrix(last.model, last.aim), last.method) == (matrix(model, aim), method);
        let kept = self.latest_run.filter(|last| fits(last) && !set_up_anew);
        let setup = kept.map_or_else(|| SetupId(self.ledger.take_number()), |last| last.setup);
        RunOrder {
            job: id,
            model,
            method,
            setup,
            run: RunId(self.ledger.take_number()),
            rows,
            rhs,
            guess,
            aim,
            began_s,
        }
    }

    fn begin(&mut self, now: Time, order: RunOrder, layout: Arc<Layout>, mut job: JobSoFar) {
        job.newton.handle_run();
        let later = self.methods_after(order, &layout);
        let can_be_polished =
            later.contains(&Method::GaussSeidel) && order.aim == Aim::Solution && layout.nonlinear.is_none();
        let (patience, is_last_method) = (Patience::with_methods_left(later.len()), later.is_empty());
        let supervisor = Supervisor::new(patience, layout.closed, can_be_polished);
        let bias = self.learnt_bias.filter(|(setup, _)| *setup == order.setup).map(|(_, bias)| bias);
        let (progress, timing, vigil) =
            (Progress::of(order.run), Timing::new(now, bias, layout.blocks.len()), Vigil::new(now));
        tracing::debug!(target: "timeline", "ordered run {}", order.run);
        self.latest_run = Some(order);
        self.run =
            Some(Run { order, layout, progress, snapshot: None, timing, supervisor, is_last_method, vigil, job });
    }

    fn methods_after(&self, order: RunOrder, layout: &Layout) -> Vec<Method> {
        let is_chosen = self.job(order.job).is_some_and(|job| job.options.method.is_some());
        Method::ladder(layout)
            .into_iter()
            .skip_while(|&method| method != order.method)
            .skip(1)
            .filter(|_| !is_chosen)
            .collect()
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
        let missing =
            sites.missing(&run.layout, &Vec::from_iter([run.order.rows, run.order.rhs].into_iter().chain(guess)));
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

    /// Starts the next step of Newton's method from the checkpoint, whose residual has this norm.
    pub(super) fn step_on(&mut self, now: Time, norm: f64) {
        let run = self.run.as_ref().expect("only a run takes steps");
        // Every other method would take the same steps.
        let last = self.methods_after(run.order, &run.layout).last().copied();
        let run = self.run.as_mut().expect("only a run takes steps");
        run.job.newton.sweeps = run.sweeps();
        if run.job.newton.goes_on(norm) {
            self.restart(now, None, true);
        } else if let Some(last) = last {
            run.note(now, format!("Newton's steps did not settle, so the job stepped down to {last}"));
            self.restart(now, Some(last), true);
        } else {
            self.give_up(now, "Newton's steps did not settle; the equations may have no solution".into());
        }
    }

    pub(super) fn follow(&mut self, now: Time, verdict: Verdict) {
        let run = self.run.as_ref().expect("only a run is judged");
        let (method, next) = (run.order.method, self.methods_after(run.order, &run.layout).first().copied());
        let stored_norm =
            self.job(run.order.job).and_then(|job| job.checkpoint).map(|checkpoint| checkpoint.residual_norm);
        let run = self.run.as_mut().expect("only a run is judged");
        let is_excused =
            verdict == Verdict::Failed("diverged") && run.is_linearised() && run.job.newton.excuses_divergence();
        let verdict = if is_excused { Verdict::Rewind } else { verdict };
        run.job.has_failed |= matches!(verdict, Verdict::Failed("diverged" | "stalled"));
        match (verdict, next) {
            (Verdict::CarryOn, _) => {}
            (Verdict::Rewind, _) => {
                run.note(now, "went back to the best stored vector, since a fault had spoilt the live one".into());
                self.restart(now, None, false);
            }
            (Verdict::Rough, _) => {
                run.note(
                    now,
                    format!("the {method} method left some rows rough, so the job stepped down to gauss-seidel"),
                );
                self.restart(now, Some(Method::GaussSeidel), false);
            }
            (Verdict::Stalled, _) => {
                if run.is_linearised() && run.job.newton.forgives_stall() {
                    return;
                }
                let gained = |&norm: &f64| {
                    norm < REFINEMENT_GAIN * run.job.refined_from.min(run.progress.rhs_squared.sqrt() * 1e-4)
                };
                let Some(norm) = stored_norm.filter(gained) else {
                    return self.follow(now, Verdict::Failed("stalled"));
                };
                run.job.refined_from = norm;
                run.note(
                    now,
                    format!("the {method} method reached its floor, so it started again from its best vector"),
                );
                self.restart(now, None, false);
            }
            (Verdict::Failed(how), Some(next)) => {
                run.note(now, format!("the {method} method {how}, so the job stepped down to {next}"));
                self.restart(now, Some(next), false);
            }
            (Verdict::Failed("diverged"), None) if !std::mem::replace(&mut run.job.reprieved, true) => {
                self.restart(now, None, false)
            }
            (Verdict::Failed(how), None) => {
                let best = self.ledger.wanted.jobs.get(&run.order.job).and_then(|job| job.best);
                let advice = run.job.diagnosis.likely_cause(best.map(|best| best.residual));
                self.give_up(now, format!("the {method} method {how}, and none is left to try; {advice}"));
            }
            (Verdict::Hopeless(why), _) => self.give_up(now, why),
        }
    }

    /// The latest report may be of a vector that has diverged, so the message tells of the best.
    fn give_up(&mut self, now: Time, mut why: String) {
        if self.run.as_ref().is_some_and(|run| run.order.aim != Aim::Solution) {
            why = format!(
                "no bound on the error could be proved, for want of a witness: {why}. A tolerance on the residual needs none"
            );
        }
        let best = self.edit_running_job(now).best.map(|Report { residual, .. }| {
            format!(
                ". The best relative residual was {:.1e}, largest in row {}",
                residual.relative(),
                residual.worst_row
            )
        });
        self.end(now, JobState::NotCertified, Some(why + &best.unwrap_or_default()));
    }

    fn keep_record(&mut self, now: Time) {
        let Some(run) = &mut self.run else { return };
        let job = &self.ledger.wanted.jobs[&run.order.job];
        if let Some(limit) = job.options.time_limit_s.filter(|&limit| run.elapsed_s(now) >= limit) {
            return self.give_up(now, format!("the time limit of {limit} s ran out"));
        }
        if run.progress.unsuited {
            let is_loss = run.order.method.restarts_after_a_loss();
            return self
                .follow(now, if is_loss { Verdict::Rewind } else { Verdict::Failed("does not suit this system") });
        }
        if run.vigil.is_stuck(now, run.job.stuck_after) {
            run.job.stuck_after *= 2;
            run.note(now, "set everything up anew, since some block had stopped hearing from its neighbours".into());
            return self.restart(now, None, true);
        }
        let (state, message, missing) = match run.vigil.lasting_hold_up(now).cloned() {
            Some(HoldUp::Missing(blocks)) => (JobState::Paused, Some(advice_on(&blocks)), blocks),
            Some(HoldUp::Waiting(what)) => (JobState::Running, Some(what), Vec::new()),
            None => (JobState::Running, None, Vec::new()),
        };
        let has_old_news = run.job.events.first().is_some_and(|event| run.elapsed_s(now) > event.elapsed_s + 1.0);
        if (job.state, &job.message, &job.missing_blocks, job.method) != (state, &message, &missing, run.order.method)
            || has_old_news
        {
            let job = self.edit_running_job(now);
            (job.state, job.message, job.missing_blocks) = (state, message, missing);
        }
    }

    /// The running job's record, brought up to date.
    pub(super) fn edit_running_job(&mut self, now: Time) -> &mut JobRecord {
        let run = self.run.as_mut().expect("a job is running");
        let job = self.ledger.edit_job(run.order.job).expect("it has been acknowledged");
        (job.elapsed_s, job.method) = (run.elapsed_s(now), run.order.method);
        run.job.events.drain(..).for_each(|event| job.add_event(event));
        job
    }

    pub(super) fn end(&mut self, now: Time, state: JobState, message: Option<String>) {
        tracing::debug!(target: "timeline", "ended");
        self.edit_running_job(now).end(state, message);
        self.run = None;
    }
}

fn advice_on(missing: &[freewheel_model::BlockId]) -> String {
    format!(
        "no copy of {} can be reached. Start a worker that held one, or load the same model again under the same name \
         (and, if the job had edits or a right-hand side from a file, submit it again with the same key). The job then resumes",
        name_blocks(missing)
    )
}
