//! Keeping the level of a [drained island](freewheel_model::DrainedPart) whose flows balance.
//!
//! Nothing in its equations holds it. The coarse cells of a grid may span both it and its neighbours, whose corrections then carry it
//! anywhere. So once a grid's method is seen to have such an island away from its level, the job starts again by one that follows
//! the cells' connections. On a night that lifts it to its drains, the grid's method carries on.

use freewheel_iteration::Method;
use freewheel_model::Layout;

use crate::{Aim, Next, Sighting, Strategy, ladder::Chances};

fn may_lose_levels(method: Method) -> bool {
    matches!(method, Method::NonlinearTiers | Method::GridTiers)
}

/// The methods to start again by, best first. Even if the user chose another, since that would certify any level.
pub(crate) fn levellers(layout: &Layout) -> Vec<Method> {
    Method::ladder(layout).into_iter().filter(|&method| !may_lose_levels(method)).collect()
}

impl<V: Copy + PartialEq> Strategy<V> {
    /// If so, the vector must not be certified whatever its residual.
    pub fn has_lost_a_level(&self, sighting: &Sighting) -> bool {
        may_lose_levels(self.stage.method) && self.stage.aim.is_solution() && sighting.residual.has_an_island_astray()
    }

    pub(crate) fn level(&mut self) -> Next {
        let method = self.levellers.first().copied().unwrap_or(Method::GaussSeidel);
        self.news.push(format!(
            "nothing holds the level of some cells under their drains, so the job started again by {method}; \
             a general head among them would spare it that"
        ));
        (self.findings.best, self.findings.checkpoint, self.findings.enclosing) = (None, None, None);
        (self.stage.method, self.chances) = (method, Chances::default());
        self.turn_to(Aim::Solution)
    }
}
