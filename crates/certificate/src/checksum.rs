//! A hash of a set that can be summed in any order (Bellare and Micciancio 1997).
//!
//! It guards against accidents, not against a worker that lies.

use std::ops::{AddAssign, Range, SubAssign};

use freewheel_model::{BlockId, Grid, Hash, Tile, mix};
use serde::{Deserialize, Serialize};

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Checksum(u128);

impl Checksum {
    /// Stands for "`block` used these stored rows and this right-hand side".
    pub fn of_input(block: BlockId, rows: Hash, rhs: Hash) -> Self {
        Self::of(&[&block.0.to_le_bytes(), &rows.0, &rhs.0])
    }

    /// Stands for "these rows of `from`, in this order, appear in the equations of `to`". No rows stand for nothing.
    pub fn of_halo(from: BlockId, to: BlockId, ids: &[u64]) -> Self {
        if ids.is_empty() {
            return Self::default();
        }
        Self::of(&[&from.0.to_le_bytes(), &to.0.to_le_bytes(), bytemuck::cast_slice(ids)])
    }

    /// Stands for "those rows had these values".
    pub fn of_border(from: BlockId, to: BlockId, values: &[f64]) -> Self {
        Self::of(&[&from.0.to_le_bytes(), &to.0.to_le_bytes(), bytemuck::cast_slice(values)])
    }

    /// Stands for "all the rows of `block` are cells of this tile".
    pub fn of_tile(block: BlockId, grid: &Grid, Tile { rows, columns }: &Tile) -> Self {
        let numbers = [block.0, grid.columns, grid.layers, rows.start, rows.end, columns.start, columns.end];
        Self::of(&[bytemuck::cast_slice(&numbers)])
    }

    /// Stands for each of these rows, once. Two runs that meet have the sum of the run that they make together.
    ///
    /// In a scattered numbering every row is a run, so this hash must be much cheaper than BLAKE3.
    pub fn of_run(rows: Range<u64>) -> Self {
        let end = |row: u64| u128::from(mix(row)) << 64 | u128::from(mix(!mix(row)));
        Self(end(rows.end).wrapping_sub(end(rows.start)))
    }

    fn of(parts: &[&[u8]]) -> Self {
        let (mut hasher, mut bytes) = (blake3::Hasher::new(), [0; 16]);
        for part in parts {
            hasher.update(part);
        }
        hasher.finalize_xof().fill(&mut bytes);
        Self(u128::from_le_bytes(bytes))
    }
}

impl SubAssign for Checksum {
    fn sub_assign(&mut self, other: Self) {
        self.0 = self.0.wrapping_sub(other.0);
    }
}

impl AddAssign for Checksum {
    fn add_assign(&mut self, other: Self) {
        self.0 = self.0.wrapping_add(other.0);
    }
}
