//! The last resort of a job whose vector is as good as float64 allows, and whose error is still not bounded closely enough.
//!
//! An amplification takes every row to be as bad as the worst. A witness that is tailored to the vector is 100 to 1,000 times
//! tighter, and costs about one more solve. So no job fails for its `max_error` before it has tried one.

use freewheel_certificate::{Demand, Proof, Quantity, Residual};

use crate::{Strategy, enclosing::TAILORED_AT, ladder::REFINEMENT_GAIN, supervisor::Verdict};

pub(crate) const TAILORING: &str =
    "began to tailor a witness to its answer, since the model's amplification cannot bound its error closely enough";

#[derive(Default)]
pub(crate) struct Tailoring {
    /// The next vector that can be a centre is to be one.
    pub is_wanted: bool,
    /// The residual norm at which it was last wanted.
    wanted_at: Option<f64>,
    /// The least error that a tailored witness has proved, though that was not enough.
    pub radius: Option<f64>,
    /// The job's own method has taken the vector back from a polishing that failed.
    has_taken_back: bool,
}

impl<V: Copy + PartialEq> Strategy<V> {
    /// Returns whether the run is to go on to a centre, whatever the verdict on this vector.
    pub(crate) fn turns_to_tailoring(&mut self, verdict: &Verdict, residual: &Residual, demands: &[Demand]) -> bool {
        let is_at_its_end = self.may_tailor(residual, demands)
            && match verdict {
                Verdict::Hopeless(_) => true,
                Verdict::Stalled(_) => self.vector_to_refine().is_none(),
                Verdict::Rough => self.chances.polishings > 0,
                _ => self.stage.polishes.is_some() && self.supervisor.stays_rough_near_the_floor(residual, demands),
            };
        if is_at_its_end {
            (self.chances.tailoring.is_wanted, self.chances.tailoring.wanted_at) = (true, Some(residual.norm));
            self.diagnosis.handle_trouble();
        }
        is_at_its_end
    }

    /// Polishing may drift off the floor and fail there, on a vector that is no centre or a poor one. That is a scratch,
    /// once: the job's own method goes back to the best vector, and a witness is tailored there.
    pub(crate) fn spare_for_tailoring(&mut self, verdict: Verdict, residual: &Residual) -> Verdict {
        let has_failed = match verdict {
            Verdict::Stalled(_) => self.vector_to_refine().is_none(),
            _ => verdict == Verdict::Diverged,
        };
        let may_take_back = self.stage.polishes.is_some() && !self.chances.tailoring.has_taken_back;
        if !(has_failed && may_take_back && self.rests_on_a_witness()) {
            return verdict;
        }
        (self.chances.tailoring.has_taken_back, self.chances.tailoring.is_wanted) = (true, true);
        self.diagnosis.handle_trouble();
        Verdict::Scratched(residual.norm)
    }

    fn rests_on_a_witness(&self) -> bool {
        let is_by_witness = self.findings.amplification.is_some_and(|it| it.proof == Proof::Witness);
        is_by_witness && self.tolerance.max_error.is_some() && self.stage.aim.is_solution()
    }

    /// Whether the vector lacks only a bound that a witness could give, and is far better than any for which one was tried.
    fn may_tailor(&self, residual: &Residual, demands: &[Demand]) -> bool {
        let lacks_only_a_bound = demands.iter().all(|&demand| demand.on == Quantity::Error || residual.meets(demand));
        self.rests_on_a_witness()
            && (lacks_only_a_bound && residual.norm <= limit_on_centre(residual))
            && self.chances.tailoring.wanted_at.is_none_or(|norm| residual.norm < REFINEMENT_GAIN * norm)
    }
}

/// On the 2-norm of the residual of a witness's centre.
pub(crate) fn limit_on_centre(residual: &Residual) -> f64 {
    (TAILORED_AT * residual.rhs_norm).max(2.0 * residual.rounding_bound)
}
