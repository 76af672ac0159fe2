//! The verdict: is a residual under the tolerance, for anyone who recomputes it?

use freewheel_model::Hash;
use serde::{Deserialize, Serialize};

/// Asks for `‖b − A x‖₂ ≤ max(relative · ‖b‖₂, absolute)`.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Tolerance {
    pub relative: f64,
    pub absolute: f64,
}

/// The residual `b − A x` of one consistent vector.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Residual {
    pub rows: u64,
    /// `‖b − A x‖₂`, as we computed it.
    pub norm: f64,
    /// `‖b‖₂`.
    pub rhs_norm: f64,
    /// How far the exact norm, or one computed in float64 with terms in any order, can be from ours.
    pub rounding_bound: f64,
    pub worst_row: u64,
    pub worst_residual: f64,
    /// The sum of the rows' residuals: in a groundwater model, the error of the water budget.
    pub imbalance: f64,
    pub matrix_hash: Hash,
    pub rhs_hash: Hash,
    pub vector_hash: Hash,
}

/// A residual that meets a tolerance. [`Residual::certify`] is the only way to make one.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
#[non_exhaustive]
pub struct Certificate {
    pub residual: Residual,
    pub tolerance: Tolerance,
}

impl Tolerance {
    pub fn validate(self) -> Result<Self, String> {
        let Self { relative, absolute } = self;
        if !(0.0..1.0).contains(&relative) {
            Err(format!("the relative tolerance is {relative}, but must be at least 0 and less than 1; 1e-8 is usual"))
        } else if !(0.0..f64::INFINITY).contains(&absolute) {
            Err(format!("the absolute tolerance is {absolute}, but must be finite and at least 0"))
        } else if relative == 0.0 && absolute == 0.0 {
            Err("both tolerances are 0, which rounding cannot meet; give a positive one, such as 1e-8".into())
        } else {
            Ok(self)
        }
    }

    /// The largest norm that meets it.
    pub fn limit(self, rhs_norm: f64) -> f64 {
        (self.relative * rhs_norm).max(self.absolute)
    }
}

impl Residual {
    /// `‖b − A x‖₂ / ‖b‖₂`, or the plain norm if `b` is 0.
    pub fn relative(&self) -> f64 {
        if self.rhs_norm > 0.0 { self.norm / self.rhs_norm } else { self.norm }
    }

    pub fn is_finite(&self) -> bool {
        [self.norm, self.rhs_norm, self.rounding_bound, self.imbalance, self.relative()].iter().all(|x| x.is_finite())
    }

    pub fn certify(self, tolerance: Tolerance) -> Option<Certificate> {
        // The two norms are rounded too, here and by a checker: each by at most half a unit for every row summed.
        let slack = 1.0 + 2.0 * (self.rows as f64 + 16.0) * f64::EPSILON;
        let passes = self.is_finite() && (self.norm + self.rounding_bound) * slack <= tolerance.limit(self.rhs_norm);
        passes.then_some(Certificate { residual: self, tolerance })
    }
}
