//! Which solution a job returns, where there are several: the one that is reached by coming down from above.
//!
//! A water table may balance with a cell wet, and also with that cell dry and its well failed. A run that starts dry, or low
//! enough to dry on the way, stays so, and its residual is as small as the wet solution's. The rough cycles of the nonlinear tiers
//! may dry a cell from any start. So a vector in which some row has a higher root is an answer only if it was reached from the
//! kind's own start, in accurate steps. Any other is set aside, and the job starts again in that way, once.

use freewheel_iteration::Method;

use crate::{Aim, Next, Sighting, Strategy, newton::Newton};

/// Whether the job has started again. A successor does not know, and at worst does so once more.
#[derive(Clone, Copy, Default, PartialEq)]
pub(crate) enum Descent {
    #[default]
    NotBegun,
    InPlaceOfTiers,
    Begun,
}

impl<V: Copy + PartialEq> Strategy<V> {
    /// Whether the vector may be the wrong solution, and so must not be certified whatever its residual.
    pub fn distrusts(&self, sighting: &Sighting) -> bool {
        let began_from_above = self.findings.guess.is_none() && self.ladder[0] != Method::NonlinearTiers;
        sighting.has_higher_root && !began_from_above && self.descent == Descent::NotBegun
    }

    pub(crate) fn descend(&mut self) -> Next {
        // Even if the user chose the nonlinear tiers, since a second start by them may end as dry. Whatever suits them suits the grid's.
        let next = self.methods_left().first().copied().unwrap_or(Method::GridTiers);
        let accurate = (self.stage.method == Method::NonlinearTiers).then_some(next);
        let method = accurate.unwrap_or(self.stage.method);
        self.news.push(format!("some dry cells could be wet, so the job started again from above, by {method}"));
        (self.findings.best, self.findings.checkpoint, self.findings.enclosing) = (None, None, None);
        self.descent = if accurate.is_some() { Descent::InPlaceOfTiers } else { Descent::Begun };
        self.stage.method = method;
        self.turn_to(Aim::Solution)
    }

    /// If accurate steps find no solution above, some cells must dry, and the tiers have shown that they can settle which.
    pub(crate) fn return_to_tiers(&mut self) -> Option<Next> {
        (self.descent == Descent::InPlaceOfTiers && self.stage.aim.is_solution()).then(|| {
            self.news.push("no wetter solution was found, so the job went back to nonlinear-tiers".into());
            (self.descent, self.newton) = (Descent::Begun, Newton::default());
            self.change_method(Method::NonlinearTiers, true)
        })
    }
}
