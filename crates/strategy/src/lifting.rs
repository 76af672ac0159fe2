//! A second chance for the cells that Newton's steps have dried in a time step.
//!
//! A time step starts from its past and not [from above](crate::descent). Where the water is rising, the slopes there are those of
//! thin water, so the first steps may dry a well's cell before the water arrives. The nonlinear tiers and the last resort try such
//! a cell wet again as they go. One of Newton's steps remembers nothing of the last, so here the job does it: when they have
//! settled, the fallen rows are lifted to their neighbours, and the steps go on from there.
//!
//! A well that has failed for good reason looks the same. It falls again, and may take a sound one with it. So the rows have
//! grades, and each further lift leaves out the grade that was hardest to keep up. There are eight, which bounds the lifts.
//! The solution from before a lift is kept. The job goes back to it if the steps do not settle again, or if more wells have failed.
//!
//! The tiers' own trial is blind to a well under a dry layer. For such a well alone they hand their vector to Newton's steps.

use freewheel_iteration::Method;
use freewheel_model::kind::{Claim, HigherRoot};

use crate::{Aim, Checkpoint, Next, Settled, Sighting, Strategy, descent::Descent};

impl<V: Copy + PartialEq> Strategy<V> {
    pub(crate) fn is_lifting(&self) -> bool {
        self.stage.lifts != 0
    }

    pub(crate) fn must_lift(&self, sighting: &Sighting) -> bool {
        let is_hidden = matches!(sighting.higher_root, HigherRoot::Fallen { claim: Claim::Hidden, .. });
        let is_beyond_the_tiers = self.stage.method == Method::NonlinearTiers && is_hidden && self.spent_grades == 0;
        (self.is_linearised() || is_beyond_the_tiers) && self.grades_to_lift(sighting) != 0
    }

    /// Rows that had their chance in an earlier time step get another only along with some that did not.
    fn grades_to_lift(&self, sighting: &Sighting) -> u8 {
        match sighting.higher_root {
            HigherRoot::Fallen { grades, claim, .. } if claim != Claim::Spent => grades & !self.spent_grades,
            _ => 0,
        }
    }

    /// Whether more wells have failed than before the last lift.
    pub(crate) fn has_lost_wells(&self, sighting: &Sighting) -> bool {
        self.findings.settled.is_some_and(|settled| failed_wells(sighting) > settled.failed_wells)
    }

    pub(crate) fn lift(&mut self, sighting: &Sighting, checkpoint: Checkpoint<V>) -> Next {
        let (method, grades) = (self.stage.method, self.grades_to_lift(sighting));
        match self.findings.settled {
            Some(settled) if self.has_lost_wells(sighting) => self.go_back_to(settled),
            _ => self.lift_from(Settled { checkpoint, method, grades, failed_wells: failed_wells(sighting) }),
        }
    }

    /// The method has failed. If that was after a lift, the job still has a solution.
    pub(crate) fn undo_lift(&mut self) -> Option<Next> {
        let settled = self.findings.settled.filter(|_| self.stage.aim.is_solution())?;
        Some(self.go_back_to(settled))
    }

    fn go_back_to(&mut self, settled: Settled<V>) -> Next {
        self.news.push("trying dry cells wet did no good, so the job went back to the solution that it had".into());
        self.findings.checkpoint = Some(settled.checkpoint);
        (self.stage.method, self.stage.polishes) = (settled.method, None);
        self.chances.renew();
        if settled.grades & !self.spent_grades != 0 {
            return self.lift_from(settled);
        }
        if self.descent == Descent::InPlaceOfTiers && settled.method == Method::NonlinearTiers {
            self.descent = Descent::Begun;
        }
        // It is let go, so that the job cannot come back here for ever.
        (self.findings.settled, self.spent_grades, self.stage.lifts) = (None, u8::MAX, 0);
        (self.findings.best, self.findings.enclosing) = (None, None);
        self.turn_to(Aim::Solution)
    }

    /// Its vector must have become the checkpoint.
    fn lift_from(&mut self, settled: Settled<V>) -> Next {
        if self.stage.method == Method::NonlinearTiers {
            (self.stage.method, self.descent) = (self.accurate_method(), Descent::InPlaceOfTiers);
        }
        if self.spent_grades == 0 {
            let method = self.stage.method;
            self.news.push(format!(
                "some dry cells could be wet in this time step, so they were tried wet again, by {method}"
            ));
        }
        (self.findings.settled, self.stage.lifts) = (Some(settled), settled.grades & !self.spent_grades);
        self.spent_grades |= 1 << self.stage.lifts.trailing_zeros();
        (self.findings.best, self.findings.enclosing) = (None, None);
        self.turn_to(Aim::Solution)
    }
}

fn failed_wells(sighting: &Sighting) -> u32 {
    if let HigherRoot::Fallen { wells, .. } = sighting.higher_root { wells } else { 0 }
}
