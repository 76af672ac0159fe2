//! How far a cell's head may move before its slopes must be taken again.

use std::ops::Range;

use super::{Extent, LEAST_WET, NEARLY_DRY, Term};

/// Conductances are in proportion to a wet thickness, which may change by this part of itself.
const DRIFT: f64 = 0.1;

impl Term {
    /// See [`Kind::leeway`](crate::kind::Kind::leeway). `own` is the cell's extent, if it has one.
    pub(super) fn leeway(self, own: Option<Extent>, head: f64) -> Range<f64> {
        let levels = |extent: Extent, parts: [f64; 2]| parts.map(|part| extent.bottom + part * extent.thickness);
        match (self, own) {
            (Self::Cell(extent), _) => {
                let ([dry, full], height) = (levels(extent, [LEAST_WET, 1.0]), head - extent.bottom);
                let lowest = extent.bottom + (1.0 - DRIFT) * height.min(extent.thickness);
                let highest = if head < full { extent.bottom + (1.0 + DRIFT) * height } else { f64::INFINITY };
                if head < dry { f64::NEG_INFINITY..dry } else { lowest..highest }
            }
            (Self::Boundary { floor, .. }, _) => between(&[floor], head),
            (Self::Evapotranspiration { surface, depth, .. }, _) => between(&[surface - depth, surface], head),
            (Self::Fall { lip, is_upper: true, dries: true, .. }, _) => between(&[lip], head),
            (Self::Fall { top, is_upper: false, .. }, _) => between(&[top], head),
            (Self::Store { extent, .. }, _) => between(&levels(extent, [0.0, 1.0]), head),
            (Self::Well { .. }, Some(extent)) => between(&levels(extent, [0.0, NEARLY_DRY]), head),
            _ => between(&[], head),
        }
    }
}

/// From the last switch at or below the head, to the first above it. The switches are in rising order.
fn between(switches: &[f64], head: f64) -> Range<f64> {
    let (below, above) = switches.split_at(switches.partition_point(|&switch| switch <= head));
    *below.last().unwrap_or(&f64::NEG_INFINITY)..*above.first().unwrap_or(&f64::INFINITY)
}
