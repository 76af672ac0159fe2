//! Judging each new record of a job against the last, and each answer to a client against the records.

use std::time::Duration;

use freewheel_certificate::{Norm, Tolerance};
use freewheel_protocol::{Dataset, JobId, JobRecord, JobState, Report, Request};

use super::{Auditor, Breach, Promise, require, residual::Equations};
use crate::{Order, Source, world::World};

const LONG: Duration = Duration::from_secs(10);

impl Auditor {
    pub(super) fn judge_job(&mut self, job: &JobRecord, world: &World) -> Result<(), Breach> {
        let JobRecord { id, version, state, method, message, .. } = job;
        let residual = job.report.map_or(f64::NAN, |report| report.residual.relative());
        tracing::info!("job {id} v{version}: {state:?} by {method}, residual {residual:.1e}, {message:?}");

        let (order, asked_at) = (self.order_of(job), self.orders[&job.key].1);
        let last = self.history.get(id).and_then(|history| history.last()).map(|(_, last)| last.clone());
        match &last {
            Some(last) => judge_succession(last, job)?,
            None => self.judge_acknowledgement(job, asked_at, world)?,
        }
        if let Some(report) = job.report.filter(|_| job.report != last.as_ref().and_then(|last| last.report)) {
            self.count("reports");
            let vector = job.audited.iter().chain(&job.result).find(|vector| vector.id.0 == report.snapshot.0);
            require!(ConsistentReports, vector.is_some() || !job.options.audit, "job {id}'s report has no vector");
            vector.map_or(Ok(()), |&vector| self.judge_report(&report, vector, &order, world))?;
        }
        if job.state == JobState::Paused && last.as_ref().is_none_or(|last| last.state != JobState::Paused) {
            self.count("jobs paused");
            require!(
                Pauses,
                !job.missing_blocks.is_empty() && message.is_some(),
                "job {id} paused and did not say why"
            );
        }
        if job.state == JobState::Queued && last.as_ref().is_some_and(|last| last.state == JobState::Running) {
            self.count("jobs that gave way to another");
        }
        let is_running = |other: &JobRecord| other.id != job.id && other.state == JobState::Running;
        if job.state == JobState::Converged && self.catalog.jobs.values().any(|other| is_running(other)) {
            self.count("jobs certified beside another");
        }
        self.judge_amplification(job, last.as_ref(), asked_at)?;
        self.judge_events(job, last.as_ref(), world)?;
        self.judge_end(job, &order, asked_at, world)
    }

    fn judge_acknowledgement(&mut self, job: &JobRecord, asked_at: Duration, world: &World) -> Result<(), Breach> {
        let twin = self.catalog.jobs.values().find(|other| other.key == job.key);
        require!(EndsOnce, twin.is_none(), "the key {} was given two jobs", job.key);
        if self.history.values().any(|history| history[0].1.key == job.key) {
            // No simulated user asks for a deleted job to be replaced. A series says for itself which members it wants.
            require!(EndsOnce, job.member.is_some(), "the key {} brought a deleted job back", job.key);
            self.count("jobs submitted again after they were deleted");
        }
        let model = self.catalog.models.get(&job.model);
        let model = model.ok_or_else(|| Promise::Durable.broken(format!("job {} has no model", job.id)))?;
        // A step that repeats a forcing rests on the receipts of the first step that had it.
        let has_it = |first: &&JobRecord| job.is_time_step() && first.rhs == job.rhs;
        let first = self.history.values().map(|history| &history[0].1).find(has_it).map(|it| self.orders[&it.key].1);
        let (asked_at, rows) = (first.unwrap_or(asked_at), model.rows);
        if first.is_some() {
            self.count("steps that repeat a forcing");
        }
        let is_uploaded = matches!(self.orders[&job.key].0.guess, Source::File(_));
        let mut datasets =
            [rows, job.rhs].into_iter().chain(job.guess.filter(|_| is_uploaded && !job.state.has_ended()));
        datasets.try_for_each(|dataset| self.judge_stored(dataset, asked_at, world))
    }

    fn judge_report(&mut self, report: &Report, vector: Dataset, order: &Order, world: &World) -> Result<(), Breach> {
        self.count("reports recomputed");
        let (equations, snapshot) = (Equations::of(order), report.snapshot);
        let x = self.gather(vector, &equations, world)?;
        let residual = equations.residual(&x);
        for (norm, said) in [(Norm::Two, report.residual.norm), (Norm::Max, report.residual.worst_residual.abs())] {
            let found = residual.norm(norm);
            let agrees = (found - said).abs() <= 1e-12 * found + residual.rounding;
            require!(ConsistentReports, agrees, "snapshot {snapshot} has a residual of {found:e}, not {said:e}");
        }
        report.error_bound.map_or(Ok(()), |bound| self.judge_error(&equations, &x, bound))
    }

    fn judge_error(&mut self, equations: &Equations, x: &[f64], bound: f64) -> Result<(), Breach> {
        if equations.problem.is_wild {
            return Ok(());
        }
        self.count("error bounds checked");
        let error = equations.error(x);
        // The solution that it is measured from is rounded too.
        let holds = error.is_some_and(|error| error <= bound * (1.0 + 1e-6));
        require!(Certified, holds, "an error of {error:?} was bounded by {bound:e}");
        Ok(())
    }

    pub(super) fn judge_tolerance(&mut self, id: JobId, x: &[f64], order: &Order) -> Result<(), Breach> {
        let Tolerance { relative, absolute, reduction, norm, max_error, .. } = order.options.tolerance;
        let (equations, zero) = (Equations::of(order), vec![0.0; x.len()]);
        let guess = match &order.guess {
            Source::File(guess) => guess,
            Source::ResultOf(earlier) => &self.results[earlier],
            _ => &zero,
        };
        let [found, of_guess] = [x, guess].map(|x| equations.residual(x).norm(norm));
        let limit = absolute.max(relative * equations.scale(x).norm(norm)).max(reduction * of_guess);
        let is_waived = [relative, absolute, reduction] == [0.0; 3] && max_error.is_some();
        require!(Certified, found <= limit || is_waived, "job {id} converged at {found:e}, over {limit:e}");
        if reduction > 0.0 {
            self.count("results judged by their reduction");
        }
        max_error.map_or(Ok(()), |bound| self.judge_error(&equations, x, bound))
    }

    /// An amplification is proved once. It counts from the moment that it is committed, whatever becomes of its job.
    fn judge_amplification(
        &mut self,
        job: &JobRecord,
        last: Option<&JobRecord>,
        asked_at: Duration,
    ) -> Result<(), Breach> {
        let Some(&proved_at) = self.amplified_at.get(&job.model) else { return Ok(()) };
        if let Some(report) = job.report.filter(|_| job.report != last.and_then(|last| last.report)) {
            let is_bounded = report.error_bound.is_some() || !report.residual.is_finite();
            require!(Certified, is_bounded, "job {} reported no bound, though its model has an amplification", job.id);
            self.count("reports after an amplification");
        }
        let seeks = job.events.iter().any(|event| event.text.contains("solve for a witness"));
        require!(Progress, !seeks || asked_at <= proved_at, "job {} sought an amplification again", job.id);
        Ok(())
    }

    /// Setting everything up anew is the last resort of a job that stands still. It would hide any bug that stops one.
    fn judge_events(&mut self, job: &JobRecord, last: Option<&JobRecord>, world: &World) -> Result<(), Breach> {
        for event in job.events.iter().filter(|event| last.is_none_or(|last| !last.events.contains(event))) {
            let is_excused = world.longest_fault > LONG && world.now < world.calm_from + LONG;
            require!(Progress, is_excused || !event.text.contains("up anew"), "job {}: {}", job.id, event.text);
        }
        if last.is_none_or(|last| last.method != job.method) {
            self.note_steps_down(job);
        }
        Ok(())
    }

    fn judge_end(&mut self, job: &JobRecord, order: &Order, asked_at: Duration, world: &World) -> Result<(), Breach> {
        let (id, options) = (job.id, order.options);
        let is_converged = job.state == JobState::Converged;
        require!(Certified, job.result.is_some() == is_converged, "job {id} is {:?} with {:?}", job.state, job.result);
        if let Some(result) = job.result {
            let x = self.gather(result, &Equations::of(order), world)?;
            self.judge_tolerance(id, &x, order)?;
            self.results.insert(id, x);
            self.judge_stored(result, asked_at, world)?;
            self.count(format!("jobs certified by {}", job.method));
            if job.certificate.is_some_and(|certificate| certificate.criterion.enclosure.is_some()) {
                self.count(if order.problem.terms.is_some() {
                    "results fenced in"
                } else {
                    "results with a tailored witness"
                });
            }
            order
                .problem
                .terms
                .iter()
                .for_each(|terms| self.count(format!("jobs certified of kind {}", terms.kind.name())));
        } else if job.state == JobState::Cancelled {
            let was_asked = self.cancelled.contains(&id) || self.has_ended_series_of(job);
            require!(EndsOnce, was_asked, "job {id} was cancelled unasked");
            self.count("jobs cancelled");
        } else if job.state == JobState::NotCertified {
            if !options.time_limit_s.is_some_and(|limit| job.elapsed_s >= limit) {
                self.note_setback(job, job.method, Some(job.message.as_deref().unwrap_or_default()));
            }
            self.count("jobs not certified");
        }
        Ok(())
    }

    fn gather(&self, vector: Dataset, equations: &Equations, world: &World) -> Result<Vec<f64>, Breach> {
        let blobs = self.fetch(vector.id, world);
        let blobs = blobs.ok_or_else(|| Promise::Durable.broken(format!("no disk has all of vector {}", vector.id)))?;
        Ok(equations.gather(&blobs))
    }

    /// A submission was refused on the ground that its job has been deleted.
    pub fn judge_late_repeat(&mut self, id: JobId) -> Result<(), Breach> {
        let is_gone = self.deleted.contains(&id.0) && !self.catalog.jobs.contains_key(&id);
        require!(TrueAnswers, is_gone, "a repeat was refused, though job {id} had not been deleted");
        self.count("repeats that a deletion overtook");
        Ok(())
    }

    pub fn judge_reply(&self, request: &Request, asked_at: Duration, job: &JobRecord) -> Result<(), Breach> {
        let (id, history) = (job.id, self.history.get(&job.id).map_or(&[][..], Vec::as_slice));
        require!(TrueAnswers, history.iter().any(|(_, record)| record == job), "told of a job {id} never committed");
        let least_version = match request {
            Request::Watch { after_version, .. } => after_version + u64::from(!job.state.has_ended()),
            _ => history.iter().rfind(|(when, _)| *when < asked_at).map_or(0, |(_, record)| record.version),
        };
        require!(TrueAnswers, job.version >= least_version, "told of job {id} as it no longer was");
        Ok(())
    }
}

fn judge_succession(last: &JobRecord, job: &JobRecord) -> Result<(), Breach> {
    let id = job.id;
    require!(EndsOnce, !last.state.has_ended(), "job {id} was {:?}, and is now {:?}", last.state, job.state);
    require!(ConsistentReports, last.version < job.version, "job {id} went from v{} to v{}", last.version, job.version);
    let [before, after] = [last, job].map(|job| job.report.map(|report| report.snapshot));
    let rises = before < after || last.report == job.report;
    require!(ConsistentReports, rises, "job {id} reported snapshot {after:?} after {before:?}");
    Ok(())
}
