//! What a solve reports.

use std::ffi::c_int;

use freewheel_solver::{Reason, Residual, Route, Shortfall, Solved};

use crate::options;

/// Values of `verdict`. The tolerance is met, rounding included.
pub const FREEWHEEL_CERTIFIED: c_int = 1;
/// The tolerance is finer than float64 can prove.
pub const FREEWHEEL_ROUNDING: c_int = 2;
/// No route made any more progress.
pub const FREEWHEEL_STALLED: c_int = 3;
/// The monitor or the time limit ended the solve.
pub const FREEWHEEL_STOPPED: c_int = 4;
/// `max_error` cannot be proved of this matrix.
pub const FREEWHEEL_NO_ERROR_BOUND: c_int = 5;

/// The residual of the vector that a solve left in `x`. It is a certificate only if `verdict` is `FREEWHEEL_CERTIFIED`.
#[repr(C)]
pub struct freewheel_certificate {
    pub verdict: c_int,
    pub route: c_int,
    pub steps: i64,
    /// `|b - A x|` in the 2-norm, and that over `|b|` unless `b` is 0.
    pub absolute_residual: f64,
    pub relative_residual: f64,
    /// How far the exact absolute residual, or one computed in float64 in any order, can be from ours.
    pub rounding_bound: f64,
    /// No unknown is further than this from the exact solution. It is infinite unless `max_error` was certified.
    pub error_bound: f64,
    /// If a `reduction` was certified, the least that `|b - A x0|` can be. Otherwise 0.
    pub starting_residual: f64,
    pub rhs_norm: f64,
    /// The sum of the rows' residuals: in a groundwater model, the error of the water budget.
    pub budget_error: f64,
    /// The largest of the rows' residuals, and its row, counted from 0.
    pub worst_residual: f64,
    pub worst_row: i64,
    /// BLAKE3 hashes of `A`, `b` and `x`.
    pub matrix_hash: [u8; 32],
    pub rhs_hash: [u8; 32],
    pub vector_hash: [u8; 32],
}

impl freewheel_certificate {
    fn new(verdict: c_int, residual: Residual, route: Option<Route>, steps: u32) -> Self {
        Self {
            verdict,
            route: options::number(route),
            steps: steps.into(),
            absolute_residual: residual.norm,
            relative_residual: residual.relative(),
            rounding_bound: residual.rounding_bound,
            error_bound: f64::INFINITY,
            starting_residual: 0.0,
            rhs_norm: residual.rhs_norm,
            budget_error: residual.imbalance,
            worst_residual: residual.worst_residual,
            worst_row: residual.worst_row as i64,
            matrix_hash: residual.matrix_hash.0,
            rhs_hash: residual.rhs_hash.0,
            vector_hash: residual.vector_hash.0,
        }
    }
}

impl From<Solved> for freewheel_certificate {
    fn from(Solved { certificate, route, steps }: Solved) -> Self {
        Self {
            error_bound: certificate.criterion.error_bound(&certificate.residual).unwrap_or(f64::INFINITY),
            starting_residual: certificate.criterion.start.unwrap_or(0.0),
            ..Self::new(FREEWHEEL_CERTIFIED, certificate.residual, route, steps)
        }
    }
}

impl From<Shortfall> for freewheel_certificate {
    fn from(Shortfall { reason, residual, route, steps }: Shortfall) -> Self {
        let verdict = match reason {
            Reason::Rounding => FREEWHEEL_ROUNDING,
            Reason::Stalled | Reason::NoMemory => FREEWHEEL_STALLED,
            Reason::Stopped => FREEWHEEL_STOPPED,
            Reason::NoErrorBound => FREEWHEEL_NO_ERROR_BOUND,
        };
        Self::new(verdict, residual, route, steps)
    }
}
