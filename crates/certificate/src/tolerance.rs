//! What a user may ask of an answer.

use serde::{Deserialize, Serialize};

use crate::Residual;

/// The relative tolerance, unless one is named.
pub(crate) const USUAL: f64 = 1e-8;
/// A residual within this factor of its bound on rounding is as small as float64 heads allow.
const FLOOR: f64 = 2.0;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum Norm {
    #[default]
    Two,
    Max,
}

/// Asks for `‖b − A x‖ ≤ max(relative · ‖b‖, absolute, reduction · ‖b − A x₀‖)`, unless all three factors are 0; and for
/// `‖x − A⁻¹ b‖∞ ≤ max_error`, if that is given. In a groundwater model the [outer flows](crate::OuterFlows) stand for `b`
/// in `relative · ‖b‖`.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Tolerance {
    pub relative: f64,
    pub absolute: f64,
    pub reduction: f64,
    pub norm: Norm,
    // Off by default: see `JobRequest::max_error` in crates/wire/src/json/request.rs.
    pub max_error: Option<f64>,
    /// The relative tolerance is the usual one, which the user did not name, and so [gives way to rounding](Self::settled_by).
    /// So does the reduction [of a time step](Self::of_a_time_step).
    pub is_default: bool,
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
        let is_default = relative.or(reduction).or(max_error).is_none();
        let relative = relative.unwrap_or(if reduction.or(max_error).is_some() { 0.0 } else { USUAL });
        let (absolute, reduction) = (absolute.unwrap_or(0.0), reduction.unwrap_or(0.0));
        Self { relative, absolute, reduction, norm: norm.unwrap_or_default(), max_error, is_default }
    }

    /// The heads before a time step may solve it already, which leaves nothing to reduce.
    pub fn of_a_time_step(self) -> Self {
        Self { is_default: self.is_default || self.reduction > 0.0, ..self }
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

    /// What it comes to for a vector with this residual, given the starting one.
    ///
    /// An aquifer at rest has no flows to be relative to, and one that lies high above its datum may have too few. So
    /// where none was named, an absolute tolerance at float64's floor is added, which the certificate then shows.
    /// The floor includes what trickles through sealed cells, which on an island has nowhere to go.
    /// A vector that may have run away has a floor as high as you like, so there it is at most `relative · ‖b‖`. For heads that are in
    /// place no such limit is fair, since the datum may make `b` as small as you like.
    pub fn settled_by(self, residual: &Residual, start: f64) -> Self {
        let least = residual.floor(self.norm) + residual.trickle(self.norm);
        let most = if residual.is_in_place() { f64::MAX } else { self.relative * residual.rhs_size(self.norm) };
        let floor = (FLOOR * least).min(most);
        let gives_way =
            self.is_default && floor > self.relative * residual.scale(self.norm) && floor > self.reduction * start;
        Self { absolute: if gives_way { floor.max(self.absolute) } else { self.absolute }, is_default: false, ..self }
    }

    /// The largest residual that meets it, given the residual's [scale](Residual::scale) and the starting residual.
    pub fn limit(self, scale: f64, start: f64) -> f64 {
        (self.relative * scale).max(self.absolute).max(self.reduction * start)
    }
}
