//! A guess that leads a nonlinear job astray.
//!
//! Neither the nonlinear tiers nor Newton's steps converge from everywhere. From a poor guess they may go round a cycle, at some
//! timings and not at others, where the kind's own start takes a few steps. So trouble that comes before the job has been near a
//! solution is first held against the guess. If the method does no better without it, the job takes it up again.

use freewheel_certificate::Residual;
use freewheel_iteration::Method;

use crate::{Next, Strategy, newton::Newton, strategy::SWITCHES_HAVE_TURNED, supervisor::RUINOUS_GROWTH};

/// In rounds, as long as a method may stall if another is left to try.
const LONGEST_WANDERING: u64 = 200;

/// A successor does not know, and at worst sets the guess aside once more.
#[derive(Clone, Copy, Default, PartialEq)]
pub(crate) enum Suspicion {
    #[default]
    None,
    SetAside,
    Cleared,
}

impl<V: Copy + PartialEq> Strategy<V> {
    /// A time step has no other start than its past.
    pub fn of_a_time_step(self, is_time_step: bool) -> Self {
        let suspicion = if is_time_step { Suspicion::Cleared } else { self.suspicion };
        Self { suspicion, ..self }
    }

    /// The user's guess, unless the job is doing without it.
    pub(crate) fn guess_in_use(&self) -> Option<V> {
        self.findings.guess.filter(|_| self.suspicion != Suspicion::SetAside)
    }

    /// The method has failed. Begins another run of it, if that may have been for its start.
    pub(crate) fn start_elsewhere(&mut self) -> Option<Next> {
        let has_come_near = self.findings.best.is_some_and(|best| best.relative() < SWITCHES_HAVE_TURNED);
        let has_a_choice = self.findings.guess.is_some();
        if has_come_near || !has_a_choice || self.layout.nonlinear.is_none() || !self.stage.aim.is_solution() {
            return None;
        }
        let (suspicion, news) = match self.suspicion {
            Suspicion::None => (Suspicion::SetAside, "went astray from the guess, so it started again without it"),
            Suspicion::SetAside => (Suspicion::Cleared, "did no better without the guess, so it took that up again"),
            Suspicion::Cleared => return None,
        };
        self.news.push(format!("the {} method {news}", self.stage.method));
        (self.suspicion, self.findings.checkpoint, self.newton) = (suspicion, None, Newton::default());
        self.chances.renew();
        Some(self.restart(true))
    }

    /// A step of Newton's has ended here. From so far out the way back is longer than the way from no guess, if there is one.
    pub(crate) fn flee_overshoot(&mut self, end: &Residual) -> Option<Next> {
        self.flee_if(end.rhs_norm > 0.0 && end.norm > RUINOUS_GROWTH * end.yardstick())
    }

    /// A method that the user has named has long patience, but that is not owed to the guess.
    pub(crate) fn flee_wandering(&mut self) -> Option<Next> {
        self.flee_if(self.stage.method == Method::NonlinearTiers && self.live.rounds > LONGEST_WANDERING)
    }

    fn flee_if(&mut self, is_astray: bool) -> Option<Next> {
        (is_astray && self.suspicion == Suspicion::None).then(|| self.start_elsewhere()).flatten()
    }
}
