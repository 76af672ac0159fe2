//! What is said of one frozen vector: when its snapshot was tallied, and when it is checked again.

use freewheel_certificate as certificate;
use freewheel_model::Hash;
use freewheel_protocol as protocol;
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

/// What one consistent snapshot showed.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct Report {
    /// Higher in every later report.
    pub snapshot: u64,
    #[serde(flatten)]
    pub residual: Residual,
    /// No unknown is further than this from the exact solution. Present once some job on the model has had `max_error`.
    pub error_bound: Option<f64>,
    /// The mean over blocks.
    pub sweeps: f64,
    /// The share of the workers' computing that has gone to snapshots.
    pub detection_share: f64,
    /// Seconds into the job at which the snapshot was called.
    pub called_s: f64,
    /// When its residual was known.
    pub tallied_s: f64,
    /// When its vector was stored, if it was kept.
    pub stored_s: Option<f64>,
}

/// The residual `b − A x` of one consistent vector.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct Residual {
    pub unknowns: u64,
    /// `‖b − A x‖₂`.
    pub absolute_residual: f64,
    /// That over `outer_flows` if it is present, and otherwise over `rhs_norm`. The absolute residual if the divisor is 0.
    pub relative_residual: f64,
    pub rhs_norm: f64,
    /// In a groundwater model, the 2-norm of the cells' net gains from wells, recharge, boundaries and storage.
    pub outer_flows: Option<f64>,
    /// The largest of those gains or losses.
    pub largest_outer_flow: Option<f64>,
    /// How far the exact absolute residual, or one computed in float64 in any order, can be from ours.
    pub rounding_bound: f64,
    /// `‖D⁻¹ (b − A x)‖₂` over `‖D⁻¹ b‖₂`, where `D` has the size of each row's largest entry. A job that ended in
    /// format 4 or earlier has none, and was not held to it.
    pub equilibrated_residual: Option<f64>,
    /// How far the exact value of that can be from ours.
    pub equilibrated_rounding_bound: Option<f64>,
    pub worst_row: u64,
    /// That row's residual. Its size is `‖b − A x‖∞`.
    pub worst_residual: f64,
    /// `‖b‖∞`.
    pub largest_rhs: f64,
    /// The sum of the rows' residuals: in a groundwater model, the error of the water budget.
    pub budget_error: f64,
    /// How many cells are too dry to give all that wells and negative recharge would take. The job's `shortfall` lists the
    /// wells. Null in a record of format 4 or earlier.
    pub failing_cells: Option<u64>,
    #[schema(value_type = String)]
    pub matrix_hash: Hash,
    #[schema(value_type = String)]
    pub rhs_hash: Hash,
    #[schema(value_type = String)]
    pub vector_hash: Hash,
}

/// A residual computed afresh from what is stored.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct Verification {
    pub job: u64,
    pub snapshot: u64,
    /// A result must meet the job's tolerance, rounding included. Any other snapshot must agree with its report.
    pub verified: bool,
    pub residual: Residual,
    /// What the job said of this snapshot, if it still remembers.
    pub reported_relative_residual: Option<f64>,
    /// The largest residual that meets the job's tolerance, in its norm, if it has one for the residual.
    pub limit: Option<f64>,
    pub error_bound: Option<f64>,
    /// If it is a solution, and may have water that nothing holds: whether the rule for those levels moves no head by 0.1 mm.
    /// A result of format 11 or earlier is verified either way.
    #[serde(default)]
    pub levels_confirmed: Option<bool>,
}

impl Residual {
    /// What a relative tolerance in this norm is relative to.
    pub fn scale(&self, norm: certificate::Norm) -> f64 {
        match norm {
            certificate::Norm::Two => self.outer_flows.unwrap_or(self.rhs_norm),
            certificate::Norm::Max => self.largest_outer_flow.unwrap_or(self.largest_rhs),
        }
    }
}

impl From<protocol::Report> for Report {
    fn from(report: protocol::Report) -> Self {
        let protocol::Report {
            snapshot,
            residual,
            error_bound,
            called_s,
            tallied_s,
            stored_s,
            sweeps,
            detection_share,
            ..
        } = report;
        Self {
            snapshot: snapshot.0,
            residual: residual.into(),
            error_bound,
            sweeps,
            detection_share,
            called_s,
            tallied_s,
            stored_s,
        }
    }
}

impl From<certificate::Residual> for Residual {
    fn from(residual: certificate::Residual) -> Self {
        Self {
            unknowns: residual.rows,
            absolute_residual: residual.norm,
            relative_residual: residual.relative(),
            rhs_norm: residual.rhs_norm,
            outer_flows: residual.outer_flows.map(|flows| flows.norm),
            largest_outer_flow: residual.outer_flows.map(|flows| flows.largest),
            rounding_bound: residual.rounding_bound,
            equilibrated_residual: residual.equilibrated.map(|it| it.relative().computed),
            equilibrated_rounding_bound: residual.equilibrated.map(|it| it.relative().rounding),
            worst_row: residual.worst_row,
            worst_residual: residual.worst_residual,
            largest_rhs: residual.largest_rhs,
            budget_error: residual.imbalance,
            failing_cells: residual.failing_cells,
            matrix_hash: residual.matrix_hash,
            rhs_hash: residual.rhs_hash,
            vector_hash: residual.vector_hash,
        }
    }
}
