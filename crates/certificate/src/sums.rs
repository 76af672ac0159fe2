//! What is summed over the rows of a residual. Every sum can be formed in parts, and the parts merged in any order.

use serde::{Deserialize, Serialize};

use crate::{equilibrated::EquilibratedSums, norm::SumOfSquares};

/// One row of `b − A x`.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Row {
    pub id: u64,
    pub rhs: f64,
    /// The row's own unknown, and its coefficient.
    pub value: f64,
    pub diagonal: f64,
    pub largest_entry: f64,
    pub residual: f64,
    /// How far the exact residual, or one computed in float64 with its terms in any order, can be from ours.
    pub rounding: f64,
}

/// A norm of the residual as we computed it, and the same norm of the rows' bounds on rounding.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Size {
    pub computed: f64,
    pub rounding: f64,
}

/// The sums over some rows. A maximum passes over NaN, but the sums of squares do not, and a verdict needs them finite.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) struct Sums {
    pub rows: u64,
    pub rhs: SumOfSquares,
    pub residual: SumOfSquares,
    pub rounding: SumOfSquares,
    /// The residuals of the rows that are [at rest](freewheel_model::kind::Kind::is_at_rest).
    pub trickle: SumOfSquares,
    pub imbalance: f64,
    pub worst_row: u64,
    pub worst_residual: f64,
    pub largest_rhs: f64,
    pub largest_rounding: f64,
    pub scaled: Size,
    pub equilibrated: EquilibratedSums,
    pub total: Size,
    pub least_value: f64,
    pub greatest_value: f64,
}

impl Default for Sums {
    fn default() -> Self {
        Self {
            rows: 0,
            rhs: SumOfSquares::default(),
            residual: SumOfSquares::default(),
            rounding: SumOfSquares::default(),
            trickle: SumOfSquares::default(),
            imbalance: 0.0,
            worst_row: 0,
            worst_residual: 0.0,
            largest_rhs: 0.0,
            largest_rounding: 0.0,
            scaled: Size::default(),
            equilibrated: EquilibratedSums::default(),
            total: Size::default(),
            least_value: f64::INFINITY,
            greatest_value: f64::NEG_INFINITY,
        }
    }
}

impl Sums {
    #[inline(always)]
    pub fn include(&mut self, row @ Row { id, rhs, value, diagonal, residual, rounding, .. }: Row) {
        self.rows += 1;
        self.rhs.include(rhs);
        self.residual.include(residual);
        self.rounding.include(rounding);
        self.imbalance += residual;
        self.consider_worst(id, residual);
        raise(&mut self.largest_rhs, rhs.abs());
        raise(&mut self.largest_rounding, rounding);
        raise(&mut self.scaled.computed, (residual / diagonal).abs());
        raise(&mut self.scaled.rounding, (rounding / diagonal).abs());
        self.equilibrated.include(row);
        self.total.computed += residual.abs();
        self.total.rounding += rounding;
        lower(&mut self.least_value, value);
        raise(&mut self.greatest_value, value);
    }

    pub fn merge(&mut self, other: Self) {
        self.rows += other.rows;
        self.rhs.merge(other.rhs);
        self.residual.merge(other.residual);
        self.rounding.merge(other.rounding);
        self.trickle.merge(other.trickle);
        self.imbalance += other.imbalance;
        self.consider_worst(other.worst_row, other.worst_residual);
        raise(&mut self.largest_rhs, other.largest_rhs);
        raise(&mut self.largest_rounding, other.largest_rounding);
        raise(&mut self.scaled.computed, other.scaled.computed);
        raise(&mut self.scaled.rounding, other.scaled.rounding);
        self.equilibrated.merge(other.equilibrated);
        self.total.computed += other.total.computed;
        self.total.rounding += other.total.rounding;
        lower(&mut self.least_value, other.least_value);
        raise(&mut self.greatest_value, other.greatest_value);
    }

    #[inline]
    fn consider_worst(&mut self, row: u64, residual: f64) {
        if residual.abs() > self.worst_residual.abs() {
            (self.worst_row, self.worst_residual) = (row, residual);
        }
    }
}

/// One instruction, where `f64::max` takes several to treat NaN alike on both sides.
#[inline]
pub(crate) fn raise(most: &mut f64, value: f64) {
    *most = if value > *most { value } else { *most };
}

#[inline]
pub(crate) fn lower(least: &mut f64, value: f64) {
    *least = if value < *least { value } else { *least };
}
