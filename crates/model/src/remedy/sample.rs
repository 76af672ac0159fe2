//! What a few rows say of how a matrix is scaled.

use crate::{hash::mix, matrix::Matrix};

const ROWS: u64 = 1024;
/// Borders, wells and fixed heads may be odd. A scaling makes a third or more of all rows so.
const FEW: f64 = 0.15;

pub(super) struct Sample {
    /// For each sampled row, and for its column: by what part of the diagonal the other entries outweigh it.
    row_excesses: Vec<f64>,
    column_excesses: Vec<f64>,
    /// Whether nearly all couplings have the opposite sign to their diagonal, as in an M-matrix.
    pub is_diffusive: bool,
}

impl Sample {
    pub fn of(matrix: &Matrix) -> Self {
        let (mut row_excesses, mut column_excesses, mut pulls, mut pushes) = (Vec::new(), Vec::new(), 0.0, 0.0);
        for row in (0..ROWS).map(|k| (mix(k + 1) % matrix.rows() as u64) as u32) {
            let (diagonal, mut row_sum, mut column_sum) = (matrix.get(row, row), 0.0, 0.0);
            // A dense row says as much by its first entries.
            for (column, value) in matrix.row(row).take(ROWS as usize) {
                row_sum += value / diagonal;
                column_sum += matrix.get(column, row) * matrix.get(column, column).signum() / diagonal.abs();
                *if value / diagonal < 0.0 { &mut pulls } else { &mut pushes } += f64::from(column != row);
            }
            row_excesses.push(-row_sum);
            column_excesses.push(-column_sum);
        }
        Self { row_excesses, column_excesses, is_diffusive: pushes <= FEW * pulls }
    }

    /// Whether few rows have an excess over `margin`, and whether few columns have.
    pub fn fits(&self, margin: f64) -> [bool; 2] {
        let fits = |all: &Vec<f64>| all.iter().filter(|&&excess| excess > margin).count() as f64 <= FEW * ROWS as f64;
        [&self.row_excesses, &self.column_excesses].map(fits)
    }

    /// Whether every row, or every column, has this much to spare.
    pub fn is_dominant(&self, margin: f64) -> bool {
        [&self.row_excesses, &self.column_excesses].iter().any(|all| all.iter().all(|&excess| excess <= -margin))
    }
}

/// Whether nearly all rows, just as they are given, balance flows through conductances.
pub(crate) fn is_diffusive(matrix: &Matrix) -> bool {
    const ROUNDING: f64 = 1e-12;
    let sample = Sample::of(matrix);
    sample.is_diffusive && sample.fits(ROUNDING)[0]
}

/// Whether whole zones have their unknowns in different units, and whether they have their equations so. That shows only
/// along their borders, as rows or columns that far outweigh their diagonals, so it takes a large sample.
pub(super) fn zones_of_units(matrix: &Matrix) -> [bool; 2] {
    const STEP: f64 = 10.0;
    let (rows, mut found) = (matrix.rows() as u64, [false; 2]);
    for row in (0..rows.min(32 * ROWS)).map(|k| (mix(k + 1) % rows) as u32) {
        let most = STEP * matrix.get(row, row).abs();
        for (column, value) in matrix.row(row).take(32) {
            found[0] |= value.abs() > most;
            found[1] |= matrix.get(column, row).abs() > most;
        }
    }
    found
}

/// Whether, in most rows, the couplings differ from their mirror images as upwind ones do at a Péclet number over 1.
pub(crate) fn is_advective(matrix: &Matrix) -> bool {
    let is_skewed = |&row: &u32| {
        let (mut skew, mut size) = (0.0, 0.0);
        for (column, value) in matrix.row(row).filter(|&(column, _)| column != row).take(ROWS as usize) {
            let (pull, back) = (value.abs(), matrix.get(column, row).abs());
            (skew, size) = (skew + (pull - back).abs(), size + pull + back);
        }
        3.0 * skew > size
    };
    2 * (0..ROWS).map(|k| (mix(k + 1) % matrix.rows() as u64) as u32).filter(is_skewed).count() as u64 > ROWS
}
