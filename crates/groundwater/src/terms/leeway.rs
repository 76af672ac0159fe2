//! How far a cell's head may move before its slopes must be taken again.

use std::ops::Range;

use super::{Extent, NEARLY_DRY, SEALED, Term};

/// Conductances are in proportion to a wet thickness, which may change by this part of itself.
const DRIFT: f64 = 0.1;

impl Term {
    /// See [`Kind::leeway`](freewheel_numerics::kind::Kind::leeway). `own` is the cell's extent, if it has one.
    #[inline(always)]
    pub(super) fn leeway(self, own: Option<Extent>, head: f64) -> Range<f64> {
        let levels = |extent: Extent, parts: [f64; 2]| {
            [extent.bottom + parts[0] * extent.thickness, extent.bottom + parts[1] * extent.thickness]
        };
        match (self, own) {
            (Self::Cell(extent), _) => {
                let ([dry, full], height) = (levels(extent, [SEALED, 1.0]), head - extent.bottom);
                let lowest = extent.bottom + (1.0 - DRIFT) * height.min(extent.thickness);
                let highest = if head < full { extent.bottom + (1.0 + DRIFT) * height } else { f64::INFINITY };
                if head < dry { f64::NEG_INFINITY..dry } else { lowest..highest }
            }
            (Self::Boundary { floor, .. }, _) => between(&[floor], head),
            (Self::Support { level, .. }, _) => between(&[level.next_up()], head),
            (Self::Evapotranspiration { surface, depth, .. }, _) => between(&[surface - depth, surface], head),
            (Self::Fall { is_upper, fall, .. }, _) => between(&fall.switches(is_upper), head),
            (Self::Store { extent, .. }, _) => between(&levels(extent, [0.0, 1.0]), head),
            (Self::Well { .. }, Some(extent)) => between(&levels(extent, [0.0, NEARLY_DRY]), head),
            _ => between(&[], head),
        }
    }
}

/// What two leeways have in common.
#[inline(always)]
pub(super) fn overlap(one: Range<f64>, other: Range<f64>) -> Range<f64> {
    // Written so, each is one instruction.
    (if other.start > one.start { other.start } else { one.start })..(if other.end < one.end {
        other.end
    } else {
        one.end
    })
}

/// From the last switch at or below the head, to the first above it.
#[inline(always)]
fn between(switches: &[f64], head: f64) -> Range<f64> {
    let mut leeway = f64::NEG_INFINITY..f64::INFINITY;
    for &switch in switches {
        leeway = overlap(leeway, if switch <= head { switch..f64::INFINITY } else { f64::NEG_INFINITY..switch });
    }
    leeway
}
