//! Keeping the dry cells of an island from giving it water, which nothing would take away again.
//!
//! A cell that starts under its support draws water from it. If it is as low as the water beside it, their face is open, and the support
//! fills the whole island to its own level. So it starts on its support.
//!
//! There it still passes a trickle. To balance that, a step would leave a film of water on it, and the next would pour far more than a trickle
//! down the slope. So a row that is at rest is taken to be solved.

use freewheel_model::{
    DrainedPart, Patch,
    kind::{Kind, Row},
};

use super::labels;

/// The level, or that of the support under the cell if it is higher.
pub(super) fn supported(patch: &Patch, point: usize, level: f64) -> f64 {
    patch.support_under(point, level).map_or(level, |support| level.max(support))
}

/// Lifts the own cells of islands onto their supports. Most guesses are the ends of earlier runs, so it leaves the cells that a solution
/// may have under them: by a hair, to feed a trickle, or by any depth if the right-hand side takes water, as a lower fence's does.
pub(crate) fn lift_onto_supports(patch: &Patch, b: &[f64], x: &mut [f64]) {
    for (point, _) in labels(patch).iter().enumerate().filter(|&(point, &island)| island > 0 && b[point] >= 0.0) {
        let lifted = supported(patch, point, x[point]);
        if lifted > x[point] + DrainedPart::NEAR {
            x[point] = lifted;
        }
    }
}

/// Whether to take a row as solved. A block does not know which of its copies are on islands, but it has a remedy if the model has any.
pub(crate) fn is_left_at_rest(patch: &Patch, rhs: f64, kind: &dyn Kind, row: Row, x: &[f64]) -> bool {
    patch.remedy.is_some() && rhs == 0.0 && kind.is_at_rest(row, x)
}
