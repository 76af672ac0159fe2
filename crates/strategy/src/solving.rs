//! Judging a would-be solution that has not been certified.

use freewheel_certificate::{Demand, Residual};

use crate::{
    Checkpoint, Next, Purpose, Sighting, Strategy, Worth, hopeless,
    levelling::Cause,
    supervisor::{Verdict, is_swamped},
};

/// The part that such a vector is to play.
#[derive(Clone, Copy, PartialEq)]
pub(crate) enum Role {
    /// It has overflowed, or has run so far away that it rounds to a small residual. That would pass for the best.
    Mirage,
    /// It is the checkpoint, and the next run is to [put its levels right](crate::levelling).
    Unlevelled(Cause),
    Status,
    /// Later runs start from it.
    Checkpoint,
    /// It is the checkpoint too, and all that it lacks is a bound on its own error.
    Centre,
}

impl Role {
    pub fn worth(self) -> Worth {
        match self {
            Self::Mirage => Worth::Nothing,
            Self::Status => Worth::Telling,
            Self::Unlevelled(_) | Self::Checkpoint | Self::Centre => Worth::Keeping,
        }
    }
}

impl<V: Copy + PartialEq> Strategy<V> {
    pub(crate) fn role_of(&self, sighting @ Sighting { residual, .. }: &Sighting) -> Role {
        let has_run_away = is_swamped(residual) && self.findings.best.is_some() && !self.is_linearised();
        let meets_all = |demands: Vec<Demand>| demands.into_iter().all(|demand| residual.meets(demand));
        if !residual.is_finite() || has_run_away {
            Role::Mirage
        } else if let Some(cause) = self.cause_to_survey(residual, &self.demands(residual)) {
            Role::Unlevelled(cause)
        } else if self.demands_on_centre(residual).is_some_and(meets_all) {
            Role::Centre
        } else if self.is_checkpoint(sighting) {
            Role::Checkpoint
        } else {
            Role::Status
        }
    }

    fn is_checkpoint(&self, sighting @ Sighting { residual, .. }: &Sighting) -> bool {
        // A linearised run's checkpoint is its origin, where a successor takes its slopes. Only the step's end replaces it.
        if self.is_linearised() {
            return self.ends_step(sighting);
        }
        let may_be_last =
            self.is_troubled() || hopeless::below_rounding(residual, &self.demands(residual), None).is_some();
        let is_wanted = may_be_last || sighting.is_stored_anyway || sighting.purpose == Purpose::Checkpoint;
        is_wanted && self.gauged(residual).norm < self.fallback_norm(residual)
    }

    pub(crate) fn judge_solution(&mut self, sighting: &Sighting, stored: impl Fn() -> V) -> Next {
        let (residual, role) = (sighting.residual, self.role_of(sighting));
        let pocket = residual.overdrawn_pocket(self.tolerance);
        self.chances.pocket = if residual.is_finite() { pocket } else { self.chances.pocket };
        if let Some(part) = residual.part_without_solution(self.tolerance) {
            // That is so of the equations, so no fault and no method has a part in it.
            return Next::GiveUp(hopeless::lopsided(part, &self.layout));
        } else if let Some(pocket) = pocket.filter(|&pocket| hopeless::stays_cut_off(pocket, &residual)) {
            return Next::GiveUp(hopeless::cut_off(pocket, &self.layout));
        } else if let Role::Unlevelled(cause) = role {
            return self.survey(cause, stored(), &residual);
        }
        let (demands, norm) = (self.demands(&residual), self.gauged(&residual).norm);
        let verdict = self.supervise(&residual, &demands, self.fallback_norm(&residual));
        if role != Role::Mirage && self.findings.best.is_none_or(|best| norm < self.gauged(&best).norm) {
            self.findings.best = Some(residual);
        }
        if role.worth() == Worth::Keeping {
            self.findings.checkpoint = Some(Checkpoint { vector: stored(), residual_norm: norm });
        }
        if role == Role::Centre {
            self.begin_enclosing(&residual)
        } else if let Some(why) = self.hopeless_despite_faults(&residual) {
            self.give_up(why)
        } else if self.needs_exact_zero() && self.live.has_guess && self.guess().is_none() {
            self.restart(false)
        } else if self.turns_to_tailoring(&verdict, &residual, &demands) {
            Next::CarryOn
        } else if self.has_polishing_met_its_floor(&verdict, &residual, &demands) {
            self.follow(Verdict::Rough)
        } else {
            let verdict = self.spare_for_tailoring(verdict, &residual);
            self.note_budget(sighting, &demands);
            self.follow_step(verdict, sighting)
        }
    }

    /// It can then be refined, and need not first use up the patience of a last resort.
    fn has_polishing_met_its_floor(&mut self, verdict: &Verdict, residual: &Residual, demands: &[Demand]) -> bool {
        (self.stage.polishes.is_some() && self.layout.nonlinear.is_none() && *verdict == Verdict::CarryOn)
            && self.supervisor.stays_rough_near_the_floor(residual, demands)
            && self.vector_to_refine().is_some()
    }

    /// Whether `b` has turned out to be 0, under a tolerance that is relative to it. That allows no residual at all, so
    /// the answer is `x = 0`, which an iteration from a guess would approach for ever.
    pub(crate) fn needs_exact_zero(&self) -> bool {
        let tolerance = self.tolerance;
        let is_only_relative = tolerance.relative > 0.0 && tolerance.absolute == 0.0 && tolerance.reduction == 0.0;
        is_only_relative && self.findings.best.is_some_and(|best| best.largest_rhs == 0.0)
    }

    /// What the run is trying to meet: the tolerance, or first what it takes to be a centre.
    fn demands(&self, residual: &Residual) -> Vec<Demand> {
        self.demands_on_centre(residual).unwrap_or_else(|| self.criterion().demands(residual).collect())
    }

    /// About the residual of the vector that a new run would start from.
    fn fallback_norm(&self, residual: &Residual) -> f64 {
        self.findings.checkpoint.map_or(from_scratch(residual), |checkpoint| checkpoint.residual_norm)
    }
}

/// The same, where nothing is stored. A run's first sweeps may well be worse than zero, whose residual is `b`.
pub(crate) fn from_scratch(residual: &Residual) -> f64 {
    10.0 * residual.yardstick()
}
