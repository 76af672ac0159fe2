//! Solving a cell whose wells take nearly all that can reach it.
//!
//! Its inflow hardly grows as its head falls, and once its faces are capped does not grow at all. The slopes must be symmetric, and
//! so cannot say that. By them a well that is 1% short would take hundreds of steps to fail, and one that is 0.01% short far more.
//! So such a cell is relaxed by its true derivative.

use super::{Extent, Groundwater, Kind, Row, Term, own_extent};

/// On even ground a face that passes this times `K t²` has a derivative of about 0.8 of its slope. At 2 it is capped.
const EASY_INFLOW: f64 = 0.4;
const MOST_STEPS: usize = 16;

impl Term {
    /// If this sums to more than 0 over a cell's terms, its wells take more than reaches it easily.
    #[inline(always)]
    pub(super) fn strain(self, own: Extent, head: f64) -> f64 {
        match self {
            Self::Well { rate } => rate,
            Self::Face { near, far, wall, .. } => {
                -EASY_INFLOW * own.conducting(head).value().powi(2) / (near + far + wall)
            }
            // Its slope is the true derivative.
            Self::Upstream { .. } => f64::NEG_INFINITY,
            _ => 0.0,
        }
    }
}

pub(super) fn is_strained(row: Row, head: f64) -> bool {
    let own = own_extent(row).filter(|_| Term::all(row).any(|term| matches!(term, Term::Well { .. })));
    own.is_some_and(|own| Term::all(row).fold(0.0, |sum, term| sum + term.strain(own, head)) > 0.0)
}

/// [Relaxes](Kind::relax) a strained cell, unless nothing bounds its step. If that overshoots, further steps keep within it.
pub(super) fn relax(row: Row, rhs: f64, x: &[f64], room: &mut [f64]) -> Option<(f64, f64)> {
    let mut heads = x.to_vec();
    // The residual at a head, and where Newton's step leads from there.
    let mut step_from = |head: f64| {
        heads[row.own] = head;
        room.fill(0.0);
        Groundwater.derivatives(row, &heads, room);
        let residual = rhs - Groundwater.value(row, &heads).value();
        (residual, head + residual / room[row.own].abs())
    };
    let (residual, next) = step_from(x[row.own]);
    let mut to = Some(Groundwater.restrain(row, x[row.own], next)).filter(|to| to.is_finite())?;
    let (mut short, mut past) = (x[row.own], to);
    for _ in 0..MOST_STEPS {
        let (left, next) = step_from(to);
        *if left / residual > 0.0 { &mut short } else { &mut past } = to;
        if left.abs() <= 0.5 * residual.abs() || short == past {
            return Some((to, residual));
        }
        to = if (next - short) * (next - past) < 0.0 { next } else { short.midpoint(past) };
    }
    Some((short, residual))
}
