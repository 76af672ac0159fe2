//! Proving a model's amplification, which a bound on the error needs and which then serves every later job.
//!
//! The matrix is weighed first, while the run goes on. Only if it is not dominant enough does the job turn aside to solve
//! for a witness, on the same set-up where it can. While all goes well, that is put off until there is an answer to
//! [tailor it to](crate::enclosing).

use freewheel_certificate::{Amplification, Dominance, Residual};
use freewheel_model::inspection::Island;

use crate::{
    Aim, Checkpoint, Next, Sighting, Stage, Strategy, diagnosis::Diagnosis, solving::from_scratch, supervisor::Verdict,
};

pub(crate) const SEEKING_WITNESS: &str =
    "began to solve for a witness, which bounds the error of every job on this model";
/// A witness is mostly the matrix's slowest mode, on which plain relaxation may take thousands of times as long as on the answer.
const PLAIN_ROUNDS: u64 = 100;

impl<V: Copy + PartialEq> Strategy<V> {
    /// What a snapshot of the matrix showed.
    pub fn handle_matrix(&mut self, dominance: Dominance, islands: Vec<Island>) -> Next {
        self.diagnosis = Diagnosis::Known { dominance, islands };
        match self.diagnosis.singularity(&self.layout).filter(|_| !dominance.is_nonlinear) {
            _ if !self.needs_amplification() => Next::CarryOn,
            Some(why) => Next::GiveUp(format!("no bound on the error can be proved: {why}")),
            None => self.seek_amplification(dominance),
        }
    }

    /// Takes what the model has been proved to have, perhaps by a job that is running beside this one.
    pub fn adopt_amplification(&mut self, amplification: Option<Amplification>, witness: Option<V>) {
        if amplification.is_some() {
            (self.findings.amplification, self.findings.witness) = (amplification, witness);
        }
    }

    pub(crate) fn needs_amplification(&self) -> bool {
        self.tolerance.max_error.is_some() && self.findings.amplification.is_none()
    }

    pub(crate) fn seek_amplification(&mut self, dominance: Dominance) -> Next {
        self.findings.amplification = Amplification::by_dominance(dominance, self.matrix_hash);
        if self.findings.amplification.is_some() || self.can_tailor() {
            Next::CarryOn
        } else if dominance.is_nonlinear {
            let why = "no bound on the error can be proved, since the map contracts by less than float64 can show; \
                       give a tolerance on the residual instead";
            Next::GiveUp(why.into())
        } else {
            self.news.push(SEEKING_WITNESS.into());
            self.turn_to(if dominance.has_like_signs { Aim::WitnessByComparison } else { Aim::Witness })
        }
    }

    /// The tiers leave their rounding on the weakest rows, and there it may stay. Then a rough witness has to do.
    pub(crate) fn amplification_by(&self, trial: &Residual) -> Option<Amplification> {
        if self.live.has_missed_often {
            Amplification::by_rough_witness(trial)
        } else {
            Amplification::by_witness(trial)
        }
    }

    /// Whether the next run starts from this attempt at a witness. A method that is in trouble has often left
    /// only a few weak rows rough, and the slower one that follows should not have to find the rest again.
    pub(crate) fn is_origin_of_witness(&self, Sighting { residual: trial, .. }: &Sighting) -> bool {
        let to_beat = self.origin().map_or(trial.rhs_norm, |origin| origin.residual_norm);
        self.is_troubled() && trial.norm < to_beat
    }

    fn may_polish_witness(&self) -> bool {
        self.stage.method.lets_blocks_rest() && self.findings.attempt.is_some() && !self.chances.has_polished_witness
    }

    /// As for a solution, but only once. If that gains too little, the job's own method goes on.
    fn polish_witness(&mut self) -> Next {
        self.chances.has_polished_witness = true;
        self.begin_polishing(&format!("the {} method left some rows of the witness rough", self.stage.method))
    }

    /// The witness is the model's, and no part of the answer, for which the job goes back to its own method.
    fn hand_witness_to_tiers(&mut self) -> Option<Next> {
        let is_slow = self.live.rounds >= PLAIN_ROUNDS && self.stage.polishes.is_none();
        let method = self.tiers_for_witness.take_if(|_| is_slow)?;
        self.news.push(format!("the plain method was slow to find a witness, so the {method} method began to seek it"));
        Some(self.begin(Stage { method, polishes: Some(self.stage.method), ..self.stage }, false))
    }

    /// A witness is stored, so that anybody can check it later.
    pub(crate) fn judge_witness(&mut self, sighting: &Sighting, stored: impl Fn() -> V) -> Next {
        let trial = &sighting.residual;
        if let Some(amplification) = self.amplification_by(trial) {
            self.news.push(format!("found a witness in {:.0} sweeps", self.live.sweeps));
            (self.findings.amplification, self.findings.witness) = (Some(amplification), Some(stored()));
            return self.handle_witness(sighting.enclosure);
        }
        if self.is_origin_of_witness(sighting) {
            self.findings.attempt = Some(Checkpoint { vector: stored(), residual_norm: trial.norm });
        }
        let demand = Amplification::demand_on_witness(trial);
        let verdict = self.supervise(trial, &[demand], from_scratch(trial));
        let is_rough = self.supervisor.stays_rough_near_the_floor(trial, &[demand]);
        if let Some(own) = self.stage.polishes.filter(|_| is_rough || verdict != Verdict::CarryOn) {
            return self.change_method(own, false);
        }
        let disproved = || Verdict::Hopeless("the matrix is not an H-matrix, so it has none".into());
        match verdict {
            _ if trial.meets(demand) => self.follow(disproved()),
            Verdict::CarryOn if is_rough && self.may_polish_witness() => self.polish_witness(),
            Verdict::CarryOn => self.hand_witness_to_tiers().unwrap_or(Next::CarryOn),
            // A job that has an amplification can do without a witness of its own, and leaves no method for its sake.
            _ if self.findings.amplification.is_some() => self.handle_witness(None),
            _ => self.follow(verdict),
        }
    }
}
