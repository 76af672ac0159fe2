//! Faces whose flow takes no notice of the water beneath. Such a one holds the level above it, as a drain would, and none below.

use freewheel_model::{
    Equation,
    kind::{
        Row,
        groundwater::{Beyond, Term, Upper},
    },
};

/// A method that comes from above stops a hair short of a face's cap: by the noise, and at most by this part of the flow.
const SHORT_OF_THE_CAP: f64 = 1e-3;

/// Whether a term is such a face, seen from above. `x` has the head of each entry, and is left as it was.
pub(super) fn is_one(term: Term, row: Row, x: &mut [f64], noise: f64) -> bool {
    let (entry, foot) = match term {
        Term::Face { beyond: Beyond::Entry(entry), extent, .. } => (entry, extent.bottom),
        Term::Fall { beyond: Beyond::Entry(entry), is_upper: true, fall } => {
            if fall.upper != Upper::Convertible && !term.answers_to_the_head_beyond(row, x) {
                return true;
            }
            (entry, fall.lip)
        }
        _ => return false,
    };
    let below = x[entry];
    if below - foot >= x[row.own] - below {
        return false;
    }
    let flow = term.flow(row, x).out.value();
    x[entry] = below.min(foot);
    let most = term.flow(row, x).out.value();
    x[entry] = below;
    flow > noise && most - flow <= noise.min(SHORT_OF_THE_CAP * flow)
}

/// Under `PERCHED`, a confined cell may keep the water beneath it moving with no source at all.
pub(super) fn is_under_a_lid(equation: Equation) -> bool {
    let is_lid = |term| matches!(term, Term::Fall { is_upper: false, fall, .. } if fall.upper != Upper::Convertible);
    equation.nonlinear.is_some_and(|(_, row)| Term::all(row).any(is_lid))
}
