//! Why no fault can make a job step down or give up.
//!
//! An *attempt* is all that a job does by one method: its runs, Newton's steps, refinements, polishings and fences. Only an
//! attempt that was calm from its start can fail. If any other ends badly, it is made again from the best stored vector, with
//! all its second chances. So no judge has to know what a fault does to the thing that it counts.
//!
//! Slowness is no fault, since the judges count [rounds](crate::Live::rounds) and not time. A job that is hopeless therefore
//! ends behind a slow link or on a busy cluster, as it does anywhere else.
//!
//! What a vector shows of the equations themselves is no failure of an attempt, and needs no calm.

use freewheel_certificate::{Quantity, Residual};

use crate::{Next, Strategy, diagnosis::Diagnosis, hopeless, newton::Newton};

/// The bounds on rounding of two vectors that both solve a system differ by less than this factor.
const SPREAD_OF_FLOORS: f64 = 2.0;

impl<V: Copy + PartialEq> Strategy<V> {
    /// The residual may be rising for reasons that are no fault of the method's.
    pub fn handle_upset(&mut self) {
        self.chances.is_upset = true;
        // Most faults are got over, and then it would be a waste to start again.
        self.supervisor.handle_upset();
        self.pace.handle_upset();
    }

    /// Some blocks have been taken over, and have started again from what was stored. Until they have caught up, no vector
    /// shows how near the floor the method can come.
    pub fn handle_takeover(&mut self) {
        self.handle_upset();
        self.newton.steps_since_stride = 0;
    }

    /// Why no calm attempt could meet the tolerance either, if a would-be solution of an upset one shows that.
    pub(crate) fn hopeless_despite_faults(&self, residual: &Residual) -> Option<String> {
        (self.chances.is_upset && residual.is_finite()).then_some(())?;
        let criterion = self.criterion();
        let mut demands =
            Vec::from_iter(criterion.demands(residual).filter(|demand| matches!(demand.on, Quantity::Residual(_))));
        let of_the_whole = hopeless::inconsistency(residual, &demands).filter(|_| self.layout.closed);
        self.diagnosis.inconsistency(&demands, &self.layout).or(of_the_whole).or_else(|| {
            let is_solved = hopeless::has_met_the_floor(residual) && !residual.may_have_run_away();
            demands.retain(|demand| demand.size.rounding > SPREAD_OF_FLOORS * demand.limit);
            hopeless::below_rounding(residual, &demands, None).filter(|_| is_solved && self.chances.pocket.is_none())
        })
    }

    /// The attempt has ended badly. Every step down, and every giving up on a verdict, is the `consequence` of a call to this.
    pub(crate) fn condemn(&mut self, consequence: impl FnOnce(&mut Self) -> Next) -> Next {
        if !self.chances.is_upset {
            return consequence(self);
        }
        self.news.push("went back to the best stored vector, since a fault may have spoilt the live one".into());
        self.chances.renew();
        // Trouble has the matrix looked at, and what that shows may shorten the patience.
        (self.newton, self.diagnosis) = (Newton::default(), Diagnosis::default());
        match self.aim_around_centre() {
            None if self.stage.aim.centre().is_some() => self.reconsider(),
            _ => self.change_method(self.stage.polishes.unwrap_or(self.stage.method), false),
        }
    }
}
