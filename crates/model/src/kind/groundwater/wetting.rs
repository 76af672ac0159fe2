//! Finding the wet solution, where the standard formulation has a dry one too.
//!
//! A face's conductance there vanishes with the wet thickness on either side. So a cell that an iteration has dried by
//! mistake draws no water from its neighbours, however high they stand, and is in balance. MODFLOW avoids that by coming down
//! from above in accurate steps. A method that takes rough steps must instead ask each dry cell whether it could be wet.

use super::{Beyond, Groundwater, HigherRoot, Kind, NEARLY_DRY, Row, Term, own_extent};

/// The inflow from a neighbour, `2 t T (T − t) / (t + T)`, is greatest at this ratio of the wet thicknesses `t` and `T`.
const GREATEST_INFLOW: f64 = std::f64::consts::SQRT_2 - 1.0;

/// For a dry cell under the standard formulation, about the head at which it would gain most from its neighbours.
pub(super) fn trial_head(row: Row, x: &[f64]) -> Option<f64> {
    let (head, own) = (x[row.own], own_extent(row)?);
    (head - own.bottom < NEARLY_DRY * own.thickness).then_some(())?;
    let beyond_faces = Term::all(row).filter_map(|term| match term {
        Term::Face { beyond: Beyond::Entry(entry), .. } => Some(x[entry]),
        Term::Face { beyond: Beyond::Fixed(head), .. } => Some(head),
        _ => None,
    });
    let height = GREATEST_INFLOW * (beyond_faces.reduce(f64::max)? - own.bottom).min(own.thickness);
    Some(if height > NEARLY_DRY * own.thickness { own.bottom + height } else { head })
}

/// The trial holds the cells above and beneath where they are, though they would rise with this one. So in a model of several
/// layers it loses to them all that it gains, and to fail it proves nothing.
pub(super) fn higher_root(row: Row, rhs: f64, x: &mut [f64]) -> HigherRoot {
    if !trial_head(row, x).is_some_and(|trial| trial > x[row.own]) {
        return HigherRoot::Absent;
    }
    // A time step is meant to start from its past.
    let is_steady = !Term::all(row).any(|term| matches!(term, Term::Store { .. }));
    let has_failed_well = is_steady && Term::all(row).any(|term| matches!(term, Term::Well { rate } if rate > 0.0));
    if has_failed_well || Groundwater.under_higher_root(row, rhs, x).is_some() {
        HigherRoot::Likely
    } else if is_steady {
        HigherRoot::Possible
    } else {
        HigherRoot::Absent
    }
}
