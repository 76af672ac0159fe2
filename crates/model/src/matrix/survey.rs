//! One streaming pass over a matrix that checks its values, and finds out whether it is symmetric and whether it is
//! a grid.
//!
//! Looking up each entry's mirror image would miss the cache on every entry of a shuffled matrix. Instead the entries
//! above the diagonal add a hash and those below subtract one, and the sum is zero if they match (multiset hashing:
//! Clarke et al. 2003). Only a matrix that is not symmetric to the last bit needs the look-ups.

use super::Matrix;
use crate::{
    Grid, Result,
    error::ensure,
    hash::mix,
    parallel::{self, CHUNK},
};

#[derive(Clone, Copy, Debug)]
pub(crate) struct Survey {
    pub nonzeros: u64,
    pub longest_row: u64,
    pub symmetric: bool,
    pub symmetric_pattern: bool,
    /// Present only if the matrix keeps a [`Grid`]'s contract exactly.
    pub grid: Option<Grid>,
}

#[derive(Default)]
struct Tally {
    nonzeros: u64,
    longest_row: u64,
    pattern_imbalance: u64,
    value_imbalance: u64,
    /// The first four distinct distances from the diagonal, then zeros. A grid has three at most.
    offsets: [u32; 4],
}

impl Survey {
    pub fn of(matrix: &Matrix, threads: usize) -> Result<Self> {
        let mut all = Tally::default();
        for tally in parallel::try_map(threads, parallel::pieces(matrix.rows(), CHUNK), |rows| Tally::of(matrix, rows))?
        {
            all.nonzeros += tally.nonzeros;
            all.longest_row = all.longest_row.max(tally.longest_row);
            all.pattern_imbalance = all.pattern_imbalance.wrapping_add(tally.pattern_imbalance);
            all.value_imbalance = all.value_imbalance.wrapping_add(tally.value_imbalance);
            tally.offsets.into_iter().for_each(|offset| all.note(offset));
        }
        Ok(Self {
            nonzeros: all.nonzeros,
            longest_row: all.longest_row,
            symmetric: all.value_imbalance == 0 || is_nearly_symmetric(matrix, threads),
            symmetric_pattern: all.pattern_imbalance == 0,
            grid: grid_with(all.offsets, matrix.rows() as u32).filter(|&grid| never_wraps(matrix, grid, threads)),
        })
    }
}

impl Tally {
    fn of(matrix: &Matrix, rows: std::ops::Range<usize>) -> Result<Self> {
        let mut tally = Self::default();
        for row in rows.start as u32..rows.end as u32 {
            let mut has_diagonal = false;
            tally.longest_row = tally.longest_row.max(matrix.entries(row as usize).len() as u64);
            for (column, value) in matrix.row(row) {
                ensure!(
                    value.is_finite(),
                    "the entry in row {row}, column {column} (counting from 0) is {value}; every entry must be finite"
                );
                has_diagonal |= column == row;
                let sign = (i64::from(column) - i64::from(row)).signum() as u64;
                let place = mix(u64::from(row.min(column)) << 32 | u64::from(row.max(column)));
                tally.pattern_imbalance = tally.pattern_imbalance.wrapping_add(sign.wrapping_mul(place));
                let entry = mix(place ^ value.to_bits());
                tally.value_imbalance = tally.value_imbalance.wrapping_add(sign.wrapping_mul(entry));
                tally.nonzeros += 1;
                tally.note(row.abs_diff(column));
            }
            ensure!(
                has_diagonal,
                "row {row} (counting from 0) has no nonzero diagonal entry, so it cannot be relaxed; \
                 if it is an inactive cell, drop it or give it a diagonal of 1"
            );
        }
        Ok(tally)
    }

    #[inline]
    fn note(&mut self, offset: u32) {
        if self.offsets[3] == 0 && !self.offsets.contains(&offset) {
            self.offsets.rotate_right(1);
            self.offsets[0] = offset;
        }
    }
}

fn is_nearly_symmetric(matrix: &Matrix, threads: usize) -> bool {
    /// Against the diagonal, because an entry that is itself the result of cancellation has no digits of its own.
    const ROUNDING: f64 = 1e-13;
    every_row(matrix, threads, |row| {
        let diagonal = matrix.get(row, row).abs();
        matrix
            .row(row)
            .all(|(column, value)| (value - matrix.get(column, row)).abs() <= ROUNDING * diagonal.max(value.abs()))
    })
}

/// The grid whose faces lie at these distances from the diagonal.
fn grid_with(offsets: [u32; 4], unknowns: u32) -> Option<Grid> {
    let mut steps: Vec<_> = offsets.into_iter().filter(|&offset| offset > 1).collect();
    steps.sort_unstable();
    let (east, south) = match steps[..] {
        [] => (1, 1),
        [south] => (1, south),
        [east, south] if offsets[3] == 0 => (east, south),
        _ => return None,
    };
    let grid = Grid { rows: unknowns / south, columns: south / east, layers: east };
    (south.is_multiple_of(east) && unknowns.is_multiple_of(south)).then_some(grid)
}

/// Whether no coupling runs from the end of one line of cells to the start of the next.
fn never_wraps(matrix: &Matrix, grid: Grid, threads: usize) -> bool {
    every_row(matrix, threads, |row| {
        let (place, layer) = (row / grid.layers, row % grid.layers);
        let mut faces = grid.faces(place / grid.columns, place % grid.columns, layer).into_iter();
        matrix.row(row).all(|(column, _)| faces.any(|face| face == u64::from(column)))
    })
}

fn every_row(matrix: &Matrix, threads: usize, holds: impl Fn(u32) -> bool + Sync) -> bool {
    let pieces = parallel::pieces(matrix.rows(), CHUNK);
    !parallel::map(threads, pieces, |mut rows| rows.all(|row| holds(row as u32))).contains(&false)
}
