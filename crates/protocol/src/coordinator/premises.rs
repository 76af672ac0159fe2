//! What some tolerances need before any vector can be judged: the starting residual, or the matrix's amplification.
//!
//! Each is proved by a snapshot and then recorded, the first with the job and the second with the model. What is still
//! lacking follows from the catalog, so a new coordinator carries on from whatever was recorded.
//!
//! For the amplification the matrix is weighed first, while the run goes on. Only if it is not dominant enough does the
//! run turn aside to solve for a witness, on the same set-up where it can. That is put off until there is an answer to
//! [tailor it to](super::enclosing), while all goes well.

use std::sync::Arc;

use freewheel_certificate::{Amplification, Criterion, Dominance, Residual};
use freewheel_model::inspection::Island;

use super::{Coordinator, diagnosis::Diagnosis, sites::Sites, supervisor::Verdict};
use crate::{
    Dataset, DatasetId, JobId, JobState, Time,
    notice::{Aim, Subject},
};

pub(super) const SEEKING_WITNESS: &str =
    "began to solve for a witness, which bounds the error of every job on this model";

impl Coordinator {
    pub(super) fn criterion(&self, id: JobId) -> Criterion {
        let job = self.job(id).expect("only a known job is judged");
        let amplification = self.ledger.wanted.models[&job.model].amplification;
        let enclosure = job.enclosing.and_then(|enclosing| enclosing.enclosure);
        Criterion { tolerance: job.options.tolerance, start: job.start, amplification, enclosure }
    }

    /// What the running job's next snapshot must be of.
    pub(super) fn subject(&self) -> Option<Subject> {
        let (order, diagnosis) = self.run.as_ref().map(|run| (run.order, &run.job.diagnosis))?;
        let Criterion { tolerance, start, amplification, enclosure } = self.criterion(order.job);
        Some(match order.aim {
            Aim::Solution if tolerance.reduction > 0.0 && start.is_none() => Subject::Guess,
            Aim::Solution if self.needs_fences() => Subject::Iterate,
            Aim::Solution
                if tolerance.max_error.is_some() && amplification.is_none() && diagnosis.dominance().is_none() =>
            {
                Subject::Matrix
            }
            Aim::Solution if matches!(diagnosis, Diagnosis::Wanted) => Subject::Matrix,
            _ if enclosure.is_some() => Subject::Centre,
            _ => Subject::Iterate,
        })
    }

    /// A guess only saves time, unless the tolerance is relative to its residual and that is not yet known.
    pub(super) fn indispensable_guess(&self) -> Option<DatasetId> {
        self.run.as_ref()?.order.guess.filter(|_| self.subject() == Some(Subject::Guess))
    }

    pub(super) fn handle_start(&mut self, now: Time, residual: Residual) {
        let job = self.edit_running_job(now);
        let is_zero = (residual.least_value, residual.greatest_value) == (0.0, 0.0);
        if !job.guess.map_or(is_zero, |guess| guess.hash == residual.vector_hash) {
            // An earlier coordinator had gone on to a checkpoint that it never recorded.
            self.restart(now, None, false);
        } else if residual.is_finite() {
            job.start = Some(residual.at_least(job.options.tolerance.norm));
        } else {
            let why = "the residual of the starting guess overflows, so nothing can be relative to it";
            self.end(now, JobState::NotCertified, Some(why.into()));
        }
    }

    pub(super) fn handle_matrix(&mut self, now: Time, dominance: Dominance, islands: Vec<Island>) {
        let run = self.run.as_mut().expect("only a run has snapshots");
        run.job.diagnosis = Diagnosis::Known { dominance, islands };
        let (job, singularity) = (run.order.job, run.job.diagnosis.singularity().filter(|_| !dominance.is_nonlinear));
        let Criterion { tolerance, amplification, .. } = self.criterion(job);
        match singularity {
            _ if tolerance.max_error.is_none() || amplification.is_some() => {}
            Some(why) => {
                self.end(now, JobState::NotCertified, Some(format!("no bound on the error can be proved: {why}")))
            }
            None => self.seek_amplification(now, dominance),
        }
    }

    fn seek_amplification(&mut self, now: Time, dominance: Dominance) {
        let run = self.run.as_mut().expect("only a run has snapshots");
        match Amplification::by_dominance(dominance, self.ledger.wanted.models[&run.order.model].rows.hash) {
            Some(amplification) => self.record(amplification, None),
            None if dominance.is_nonlinear => {
                let why = "no bound on the error can be proved, since the map contracts by less than float64 can show; \
                           give a tolerance on the residual instead";
                self.end(now, JobState::NotCertified, Some(why.into()));
            }
            None if run.can_tailor() => {}
            None => {
                run.note(now, SEEKING_WITNESS.into());
                self.turn_to(now, if dominance.has_like_signs { Aim::WitnessByComparison } else { Aim::Witness });
            }
        }
    }

    /// The snapshot stays until a witness is stored, so that anybody can check it later.
    pub(super) fn conclude_witness(&mut self, now: Time, sites: &Sites) -> Option<()> {
        let run = self.run.as_mut()?;
        let (trial, enclosure) = run.snapshot.as_ref()?.tallied.as_ref().map(|it| (it.residual, it.enclosure))?;
        // The tiers leave their rounding on the weakest rows, and there it may stay.
        let prove =
            if run.timing.has_missed_often() { Amplification::by_rough_witness } else { Amplification::by_witness };
        if let Some(amplification) = prove(&trial) {
            let witness = self.store_snapshot(sites)?;
            let run = self.run.as_mut()?;
            run.note(now, format!("found a witness in {:.0} sweeps", run.sweeps() - run.job.newton.sweeps));
            self.record(amplification, Some(witness));
            self.handle_witness(now, enclosure);
            return Some(());
        }
        let demand = Amplification::demand_on_witness(&trial);
        let verdict = run.judge(now, &trial, &[demand], 10.0 * trial.rhs_norm)?.1;
        // There is no report to write, but watchers should see that time passes.
        self.edit_running_job(now);
        let disproved = || Verdict::Hopeless("the matrix is not an H-matrix, so it has none".into());
        self.follow(now, if trial.meets(demand) { disproved() } else { verdict });
        Some(())
    }

    /// Turns the run to what the records call for. An inherited one may be seeking something else.
    pub(super) fn follow_the_record(&mut self, now: Time) {
        let Some(order) = self.run.as_ref().map(|run| run.order) else { return };
        let Criterion { tolerance, amplification, .. } = self.criterion(order.job);
        let is_seeking = matches!(order.aim, Aim::Witness | Aim::WitnessByComparison) && amplification.is_none();
        let aim = self.aim_around_centre().unwrap_or(Aim::Solution);
        if aim != order.aim && !is_seeking {
            self.turn_to(now, aim);
        } else if order.aim == Aim::Solution
            && tolerance.max_error.is_some()
            && amplification.is_none()
            && let Some(dominance) = self.run.as_ref().and_then(|run| run.job.diagnosis.dominance())
        {
            self.seek_amplification(now, dominance);
        }
    }

    fn record(&mut self, amplification: Amplification, witness: Option<Dataset>) {
        let id = self.run.as_ref().expect("only a run proves anything").order.model;
        let model = Arc::make_mut(self.ledger.edit().models.get_mut(&id).expect("a job keeps its model"));
        (model.amplification, model.witness) = (Some(amplification), witness);
    }
}
