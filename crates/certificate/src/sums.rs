//! What is summed over the rows of a residual. Every sum can be formed in parts, and the parts merged in any order.

use std::{convert::identity, ops::AddAssign};

pub(crate) use freewheel_groundwater::tile::balances::BATCH;
use multiversion::multiversion;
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
    pub failing_cells: u64,
    pub rhs: SumOfSquares,
    pub residual: SumOfSquares,
    pub rounding: SumOfSquares,
    /// The residuals of the rows that are [at rest](freewheel_model::kind::Kind::is_at_rest).
    pub trickle: SumOfSquares,
    pub levels: crate::Levels,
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
            failing_cells: 0,
            rhs: SumOfSquares::default(),
            residual: SumOfSquares::default(),
            rounding: SumOfSquares::default(),
            trickle: SumOfSquares::default(),
            levels: crate::Levels::default(),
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

/// Rows that wait to be summed together, which the processor does several at a time.
pub(crate) struct Batch {
    ids: [u64; BATCH],
    /// The other fields of each [`Row`], in their order.
    columns: [[f64; BATCH]; 6],
    rows: usize,
}

impl Batch {
    pub const EMPTY: Self = Self { ids: [0; BATCH], columns: [[0.0; BATCH]; 6], rows: 0 };

    #[inline(always)]
    pub fn push(&mut self, Row { id, rhs, value, diagonal, largest_entry, residual, rounding }: Row, sums: &mut Sums) {
        self.ids[self.rows] = id;
        for (column, field) in self.columns.iter_mut().zip([rhs, value, diagonal, largest_entry, residual, rounding]) {
            column[self.rows] = field;
        }
        self.rows += 1;
        if self.rows == BATCH {
            self.empty_into(sums);
        }
    }

    pub fn empty_into(&mut self, sums: &mut Sums) {
        let rows = std::mem::take(&mut self.rows);
        include(sums, |at| self.ids[at], self.columns.each_ref().map(|it| &it[..rows]));
    }
}

/// The `columns` are the fields of some [`Row`]s after their ids.
#[multiversion(targets("x86_64+avx512f+avx512vl+avx512bw+avx512dq", "x86_64+avx2"))]
pub(crate) fn include(sums: &mut Sums, id_of: impl Fn(usize) -> u64, columns: [&[f64]; 6]) {
    let [rhs, values, diagonals, largest_entries, residuals, roundings] = columns;
    sums.rows += rhs.len() as u64;
    raise(&mut sums.largest_rhs, sums.rhs.include_all(rhs));
    raise(&mut sums.largest_rounding, sums.rounding.include_all(roundings));
    if sums.residual.include_all(residuals) > sums.worst_residual.abs() {
        let worst = (0..rhs.len()).fold(0, |worst, at| {
            if residuals[at].abs() > residuals[worst].abs() || residuals[worst].is_nan() { at } else { worst }
        });
        sums.consider_worst(id_of(worst), residuals[worst]);
    }
    let mut quotients = [0.0; BATCH];
    for (most, sizes) in [(&mut sums.scaled.computed, residuals), (&mut sums.scaled.rounding, roundings)] {
        quotients.iter_mut().zip(sizes).zip(diagonals).for_each(|((it, size), diagonal)| *it = size / diagonal);
        *most = reduce(&quotients, *most, f64::abs, raise);
    }
    sums.equilibrated.include([residuals, roundings, rhs], largest_entries);
    sums.imbalance += reduce(residuals, 0.0, identity, f64::add_assign);
    sums.total.computed += reduce(residuals, 0.0, f64::abs, f64::add_assign);
    sums.total.rounding += reduce(roundings, 0.0, identity, f64::add_assign);
    sums.least_value = reduce(values, sums.least_value, identity, lower);
    sums.greatest_value = reduce(values, sums.greatest_value, identity, raise);
}

impl Sums {
    pub fn merge(&mut self, other: Self) {
        self.rows += other.rows;
        self.failing_cells += other.failing_cells;
        self.rhs.merge(other.rhs);
        self.residual.merge(other.residual);
        self.rounding.merge(other.rounding);
        self.trickle.merge(other.trickle);
        self.levels.merge(other.levels);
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

/// Joins a term for each value, in lanes that do not wait for each other. Each lane begins at `start`.
#[inline(always)]
pub(crate) fn reduce(values: &[f64], start: f64, term: impl Fn(f64) -> f64, join: impl Fn(&mut f64, f64)) -> f64 {
    let (mut all, (whole, rest)) = (start, values.as_chunks::<16>());
    if !whole.is_empty() {
        let mut lanes = [start; 16];
        for values in whole {
            (0..16).for_each(|lane| join(&mut lanes[lane], term(values[lane])));
        }
        // Hidden, or else the compiler would choose narrow vectors for the loop above, to suit the one below.
        let mut lanes = std::hint::black_box(lanes);
        for half in [8, 4, 2, 1] {
            for lane in 0..half {
                let other = lanes[lane + half];
                join(&mut lanes[lane], other);
            }
        }
        all = lanes[0];
    }
    rest.iter().for_each(|&value| join(&mut all, term(value)));
    all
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
