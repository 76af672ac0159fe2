//! Whether the last resort should go on from what other methods have made of a nonlinear aquifer.
//!
//! It may be able to finish that, and yet not to start by itself. But steps that did not settle may also have left the heads anywhere.

use freewheel_certificate::Residual;
use freewheel_iteration::Method;

use crate::{Next, Strategy, hopeless::has_met_the_floor};

/// A vector with a smaller relative residual than this was no bad start.
const NEARLY_SOLVED: f64 = 1e-6;

#[derive(Clone, Copy, Default)]
pub(crate) struct Inheritance {
    is_in_use: bool,
}

impl<V: Copy + PartialEq> Strategy<V> {
    pub(crate) fn hand_down_to_last_resort(&mut self) {
        if self.layout.nonlinear.is_some() && self.layout.is_water_balance() && self.stage.aim.is_solution() {
            self.chances.inheritance.is_in_use = self.findings.checkpoint.is_some();
        }
    }

    /// The last resort has failed. It gets one more run, if that would be its first from the job's own start.
    pub(crate) fn disinherit(&mut self) -> Option<Next> {
        let is_last_resort = self.stage.method == Method::GaussSeidel && self.stage.aim.is_solution();
        // Stiff boundaries may put the floor far above that, and no other start leads below it.
        let is_near = |best: &Residual| best.relative() <= NEARLY_SOLVED || has_met_the_floor(best);
        let is_far = self.findings.best.is_none_or(|it| !is_near(&it) || it.may_have_run_away());
        (is_last_resort && is_far && std::mem::take(&mut self.chances.inheritance.is_in_use)).then(|| {
            self.news.push("gauss-seidel could not finish what other methods had begun, so it started afresh".into());
            self.findings.checkpoint = None;
            self.restart(false)
        })
    }
}
