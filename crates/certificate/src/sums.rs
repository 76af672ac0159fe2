//! What is summed over the rows of a residual. Every sum can be formed in parts, and the parts merged in any order.

use serde::{Deserialize, Serialize};

use crate::{lanes::{self, BATCH}, norm::SumOfSquares};

/// One row of `b − A x`.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Row {
    pub id: u64,
    pub rhs: f64,
    /// The row's own unknown, and its coefficient.
    pub value: f64,
    pub diagonal: f64,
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
    pub imbalance: f64,
    pub worst_row: u64,
    pub worst_residual: f64,
    pub largest_rhs: f64,
    pub largest_rounding: f64,
    pub scaled: Size,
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
            imbalance: 0.0,
            worst_row: 0,
            worst_residual: 0.0,
            largest_rhs: 0.0,
            largest_rounding: 0.0,
            scaled: Size::default(),
            total: Size::default(),
            least_value: f64::INFINITY,
            greatest_value: f64::NEG_INFINITY,
        }
    }
}

/// The figures of up to [`BATCH`] rows, each kind in a list of its own.
struct Batch {
    ids: [u64; BATCH],
    rhs: [f64; BATCH],
    values: [f64; BATCH],
    diagonals: [f64; BATCH],
    residuals: [f64; BATCH],
    roundings: [f64; BATCH],
}

impl Sums {
    #[inline(always)]
    pub fn of(rows: usize, mut row: impl FnMut(usize) -> Row) -> Self {
        let (mut sums, zeros) = (Self::default(), [0.0; BATCH]);
        let mut batch =
            Batch { ids: [0; BATCH], rhs: zeros, values: zeros, diagonals: zeros, residuals: zeros, roundings: zeros };
        for first in (0..rows).step_by(BATCH) {
            let count = BATCH.min(rows - first);
            for at in 0..count {
                let Row { id, rhs, value, diagonal, residual, rounding } = row(first + at);
                (batch.ids[at], batch.rhs[at], batch.values[at]) = (id, rhs, value);
                (batch.diagonals[at], batch.residuals[at], batch.roundings[at]) = (diagonal, residual, rounding);
            }
            sums.include(&batch, count);
        }
        sums
    }

    fn include(&mut self, batch: &Batch, count: usize) {
        let [rhs, values, residuals, roundings] =
            [&batch.rhs, &batch.values, &batch.residuals, &batch.roundings].map(|list| &list[..count]);
        let largest_scaled = |list: &[f64; BATCH]| {
            let scaled: [f64; BATCH] = std::array::from_fn(|at| list[at] / batch.diagonals[at]);
            lanes::greatest(&scaled[..count], f64::abs)
        };
        self.rows += count as u64;
        raise(&mut self.largest_rhs, self.rhs.include(rhs));
        raise(&mut self.largest_rounding, self.rounding.include(roundings));
        if self.residual.include(residuals) > self.worst_residual.abs() {
            batch.ids.iter().zip(residuals).for_each(|(&id, &residual)| self.consider_worst(id, residual));
        }
        self.imbalance += lanes::sum(residuals, |residual| residual);
        raise(&mut self.scaled.computed, largest_scaled(&batch.residuals));
        raise(&mut self.scaled.rounding, largest_scaled(&batch.roundings));
        self.total.computed += lanes::sum(residuals, f64::abs);
        self.total.rounding += lanes::sum(roundings, |rounding| rounding);
        lower(&mut self.least_value, -lanes::greatest(values, |value| -value));
        raise(&mut self.greatest_value, lanes::greatest(values, |value| value));
    }

    pub fn merge(&mut self, other: Self) {
        self.rows += other.rows;
        self.rhs.merge(other.rhs);
        self.residual.merge(other.residual);
        self.rounding.merge(other.rounding);
        self.imbalance += other.imbalance;
        self.consider_worst(other.worst_row, other.worst_residual);
        raise(&mut self.largest_rhs, other.largest_rhs);
        raise(&mut self.largest_rounding, other.largest_rounding);
        raise(&mut self.scaled.computed, other.scaled.computed);
        raise(&mut self.scaled.rounding, other.scaled.rounding);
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
