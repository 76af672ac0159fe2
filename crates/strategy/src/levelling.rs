//! Keeping the level of a [drained island](freewheel_model::DrainedPart) whose flows balance.
//!
//! Nothing in its equations holds it, and the rough cycles of the nonlinear tiers may leave it anywhere. So once they are seen to have
//! such an island away from its level, the job starts again in Newton's steps. On a night that lifts it to its drains, they carry on.

use freewheel_iteration::Method;

use crate::{Aim, Next, Sighting, Strategy, ladder::Chances, newton::Newton};

/// Whether the job has started again for that. A successor does not know, and at worst does so once more.
#[derive(Clone, Copy, Default, PartialEq)]
pub(crate) enum Levelling {
    #[default]
    NotBegun,
    InPlaceOfTiers,
    /// Newton's steps could not finish, and the tiers have taken up what they left.
    HandedBack,
}

impl<V: Copy + PartialEq> Strategy<V> {
    pub(crate) fn has_lost_a_level(&self, sighting: &Sighting) -> bool {
        let is_rough = self.stage.method == Method::NonlinearTiers && self.stage.aim.is_solution();
        is_rough && self.levelling != Levelling::HandedBack && sighting.residual.has_an_island_astray()
    }

    pub(crate) fn level(&mut self) -> Next {
        let method = self.accurate_method();
        self.news.push(format!(
            "nothing holds the level of some cells under their drains, so the job started again by {method}"
        ));
        (self.findings.best, self.findings.checkpoint, self.findings.enclosing) = (None, None, None);
        (self.stage.method, self.levelling, self.chances) = (method, Levelling::InPlaceOfTiers, Chances::default());
        self.turn_to(Aim::Solution)
    }

    /// The tiers solve some aquifers that no other method does, and an island must not cost the mainland its answer.
    pub(crate) fn hand_back(&mut self) -> Option<Next> {
        let is_due = self.levelling == Levelling::InPlaceOfTiers && self.stage.aim.is_solution();
        is_due.then(|| {
            self.news.push("Newton's steps could not finish, so the job went back to nonlinear-tiers".into());
            (self.levelling, self.newton) = (Levelling::HandedBack, Newton::default());
            self.change_method(Method::NonlinearTiers, true)
        })
    }
}
