//! What a user may ask of an answer.

use serde::{Deserialize, Serialize};

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum Norm {
    #[default]
    Two,
    Max,
}

/// Asks for `‖b − A x‖ ≤ max(relative · ‖b‖, absolute, reduction · ‖b − A x₀‖)`, unless all three factors are 0; and for
/// `‖x − A⁻¹ b‖∞ ≤ max_error`, if that is given.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Tolerance {
    pub relative: f64,
    pub absolute: f64,
    pub reduction: f64,
    pub norm: Norm,
    pub max_error: Option<f64>,
}

impl Tolerance {
    pub fn relative(relative: f64) -> Self {
        Self { relative, ..Self::default() }
    }

    /// Fills in what a user has left out. The usual relative tolerance applies unless another aim is named.
    pub fn of(
        relative: Option<f64>,
        absolute: Option<f64>,
        reduction: Option<f64>,
        norm: Option<Norm>,
        max_error: Option<f64>,
    ) -> Self {
        let relative = relative.unwrap_or(if reduction.or(max_error).is_some() { 0.0 } else { 1e-8 });
        let (absolute, reduction) = (absolute.unwrap_or(0.0), reduction.unwrap_or(0.0));
        Self { relative, absolute, reduction, norm: norm.unwrap_or_default(), max_error }
    }

    pub fn validate(self) -> Result<Self, String> {
        let Self { relative, absolute, reduction, max_error, .. } = self;
        if !(0.0..1.0).contains(&relative) {
            Err(format!("the relative tolerance is {relative}, but must be at least 0 and less than 1; 1e-8 is usual"))
        } else if !(0.0..f64::INFINITY).contains(&absolute) {
            Err(format!("the absolute tolerance is {absolute}, but must be finite and at least 0"))
        } else if !(0.0..1.0).contains(&reduction) {
            Err(format!("the reduction is {reduction}, but must be at least 0 and less than 1"))
        } else if let Some(error) = max_error.filter(|&error| !(error > 0.0 && error.is_finite())) {
            Err(format!("the largest error is {error}, but must be finite and more than 0"))
        } else if !self.limits_residual() && max_error.is_none() {
            Err("both tolerances are 0, which rounding cannot meet; give a positive one, such as 1e-8".into())
        } else {
            Ok(self)
        }
    }

    pub fn limits_residual(self) -> bool {
        self.relative > 0.0 || self.absolute > 0.0 || self.reduction > 0.0
    }

    /// The largest residual that meets it, given the norms of `b` and of the starting residual.
    pub fn limit(self, rhs: f64, start: f64) -> f64 {
        (self.relative * rhs).max(self.absolute).max(self.reduction * start)
    }
}
