//! The residual of a whole frozen vector, in every norm that a verdict may need.

use freewheel_model::Hash;
use serde::{Deserialize, Serialize};

use crate::{Equilibrated, Norm, OuterFlows, Size, sums::Sums, tolerance::USUAL};

/// The residual `r = b − A x` of one consistent vector.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Residual {
    pub rows: u64,
    /// `‖r‖₂`, as we computed it.
    pub norm: f64,
    /// `‖b‖₂`.
    pub rhs_norm: f64,
    /// Present in a groundwater model, where they take the place of `b` in all that is relative.
    pub outer_flows: Option<OuterFlows>,
    /// How far the exact norm, or one computed in float64 with terms in any order, can be from ours.
    pub rounding_bound: f64,
    pub worst_row: u64,
    pub worst_residual: f64,
    /// `‖b‖∞`, and the largest of the rows' bounds on rounding.
    pub largest_rhs: f64,
    pub largest_rounding: f64,
    /// `maxᵢ |rᵢ / aᵢᵢ|`.
    pub scaled: Size,
    /// Absent from a record of format 4 or earlier, whose verdict did not rest on it.
    pub equilibrated: Option<Equilibrated>,
    /// `‖r‖₁`.
    pub total: Size,
    /// The sum of the rows' residuals: in a groundwater model, the error of the water budget.
    pub imbalance: f64,
    /// The least and the greatest entry of `x`.
    pub least_value: f64,
    pub greatest_value: f64,
    /// How many rows [fall short](freewheel_model::kind::Kind::falls_short). No verdict rests on it, and a record of format 4
    /// or earlier lacks it.
    pub failing_cells: Option<u64>,
    pub matrix_hash: Hash,
    pub rhs_hash: Hash,
    pub vector_hash: Hash,
}

impl Residual {
    /// From the sums over all rows, and the hashes of the matrix, the right-hand side and the vector.
    pub(crate) fn of(sums: Sums, outer_flows: Option<OuterFlows>, hashes: [Hash; 3]) -> Self {
        let [matrix_hash, rhs_hash, vector_hash] = hashes;
        Self {
            rows: sums.rows,
            norm: sums.residual.root(),
            rhs_norm: sums.rhs.root(),
            outer_flows: outer_flows.map(|flows| flows.with_trickle(sums.trickle.root())),
            rounding_bound: sums.rounding.root(),
            worst_row: sums.worst_row,
            worst_residual: sums.worst_residual,
            largest_rhs: sums.largest_rhs,
            largest_rounding: sums.largest_rounding,
            scaled: sums.scaled,
            equilibrated: Some(sums.equilibrated.norms(sums.rows)),
            total: sums.total,
            imbalance: sums.imbalance,
            least_value: sums.least_value,
            greatest_value: sums.greatest_value,
            failing_cells: Some(sums.failing_cells),
            matrix_hash,
            rhs_hash,
            vector_hash,
        }
    }

    /// The 2-norm over its [scale](Self::scale), or the plain norm if that is 0.
    pub fn relative(&self) -> f64 {
        let scale = self.scale(Norm::Two);
        if scale > 0.0 { self.norm / scale } else { self.norm }
    }

    /// The same over the [yardstick](Self::yardstick), whatever the model: what an iteration from zero has gained.
    pub fn relative_to_rhs(&self) -> f64 {
        if self.yardstick() > 0.0 { self.norm / self.yardstick() } else { self.norm }
    }

    /// What a method's gains and losses are measured by: `‖b‖₂`. But an aquifer's vanishes where its water stands at the datum, so there
    /// it is kept well above the rounding. No verdict rests on it.
    pub fn yardstick(&self) -> f64 {
        self.rhs_norm.max(if self.is_in_place() { self.floor(Norm::Two) / USUAL } else { 0.0 })
    }

    pub fn is_finite(&self) -> bool {
        let Self { norm, rhs_norm, rounding_bound, imbalance, scaled, total, .. } = *self;
        let sizes = [scaled.computed, scaled.rounding, total.computed, total.rounding];
        [norm, rhs_norm, rounding_bound, imbalance, self.scale(Norm::Two), self.relative()]
            .iter()
            .chain(&sizes)
            .all(|x| x.is_finite())
            && self.equilibrated.is_none_or(|it| it.is_finite())
    }

    pub fn size(&self, norm: Norm) -> Size {
        match norm {
            Norm::Two => Size { computed: self.norm, rounding: self.rounding_bound },
            Norm::Max => Size { computed: self.worst_residual.abs(), rounding: self.largest_rounding },
        }
    }

    /// The larger of the 2-norm and the equilibrated 2-norm, which has this [weight](crate::Criterion::weight_of_equilibrated).
    /// It goes on falling when a few huge rows have met their rounding.
    pub fn weighted(&self, weight: f64) -> Size {
        let Size { computed, rounding } = self.equilibrated.unwrap_or_default().two.residual;
        Size { computed: self.norm.max(weight * computed), rounding: self.rounding_bound.max(weight * rounding) }
    }

    /// What a relative tolerance is relative to: the outer flows of a groundwater model, and otherwise `b`.
    pub fn scale(&self, norm: Norm) -> f64 {
        match (self.outer_flows, norm) {
            (Some(flows), Norm::Two) => flows.norm,
            (Some(flows), Norm::Max) => flows.largest,
            (None, _) => self.rhs_size(norm),
        }
    }

    pub fn rhs_size(&self, norm: Norm) -> f64 {
        match norm {
            Norm::Two => self.rhs_norm,
            Norm::Max => self.largest_rhs,
        }
    }

    /// The exact norm is at least this, and so is one that a checker computes.
    pub fn at_least(&self, norm: Norm) -> f64 {
        let (Size { computed, rounding }, slack) = (self.size(norm), self.slack());
        (computed / slack - rounding * slack).max(0.0) / slack
    }

    /// The exact value of one of its sizes is at most this, and so is one that a checker computes.
    pub fn at_most(&self, size: Size) -> f64 {
        (size.computed + size.rounding) * self.slack()
    }

    /// Norms are rounded too, here and by a checker: each by at most half a unit for every row summed. The spare units
    /// cover the few operations that a verdict adds.
    fn slack(&self) -> f64 {
        1.0 + 2.0 * (self.rows as f64 + 16.0) * f64::EPSILON
    }
}
