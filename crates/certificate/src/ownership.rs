//! Whether the blocks are the parts of one system: no row has two owners, and each halo is made of its neighbours' rows.
//!
//! Blocks are stored one at a time, and no process ever sees them all. Each may be sound by itself while two own the same
//! row, and then their residuals add up to that of no vector at all. So every tally carries two checksums, whose sums over
//! all blocks are known in advance if the system is properly cut.
//!
//! **Rows.** A run of consecutive rows `a..b` counts as `H(b) − H(a)`. These terms telescope, so the runs of all blocks sum
//! to `H(n) − H(0)` if they hold each of `n` rows exactly once, and otherwise only by a collision of hashes.
//!
//! **Tiles.** On a grid the blocks need not own every cell, since an inactive one has no equation. There each block shows
//! that its rows lie in its own tile, and the tiles are checked to be disjoint.
//!
//! **Halos.** A block adds the row numbers that it imports from a neighbour, and the neighbour subtracts those that it
//! exports, which are its own. The sum is zero if every pair agrees.

use freewheel_model::{BlockId, Grid, Layout, Patch, Tile};
use serde::{Deserialize, Serialize};

use crate::checksum::Checksum;

/// Where the layout allows a block's rows to be.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Territory {
    /// Anywhere, provided that the blocks share out all the rows between them.
    Anywhere,
    Tile(Grid, Tile),
}

/// How stored blocks fail to make up one system. No snapshot of them can ever be valid.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Miscut {
    #[error("the model's blocks do not own each of its rows exactly once")]
    Rows,
    #[error("some block's halo is not made of the rows that its neighbours own and send to it")]
    Halos,
}

/// The two checksums, of one block or summed over several.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Ownership {
    rows: Checksum,
    halos: Checksum,
}

impl Territory {
    pub fn of(layout: &Layout, block: BlockId) -> Self {
        let tile = layout.grid.zip(layout.block(block).tile.clone());
        tile.map_or(Self::Anywhere, |(grid, tile)| Self::Tile(grid, tile))
    }
}

impl Ownership {
    /// Relies on the block's own rows being in strictly ascending order, which [`Patch::decode`] checks.
    pub fn of(patch: &Patch, territory: &Territory) -> Self {
        let all = patch.ids.listed();
        let (block, own) = (patch.block, &all[..patch.own_rows()]);
        let rows = match territory {
            Territory::Tile(grid, tile) if lie_in(own, grid, tile) => Checksum::of_tile(block, grid, tile),
            _ => runs_of(own),
        };
        let ids = |points: &[u32]| Vec::from_iter(points.iter().map(|&point| all[point as usize]));
        let mut halos = Checksum::default();
        for neighbour in &patch.neighbours {
            halos += Checksum::of_halo(neighbour.block, block, &ids(&neighbour.imports[0]));
            halos -= Checksum::of_halo(block, neighbour.block, &ids(&neighbour.exports[0]));
        }
        Self { rows, halos }
    }

    pub fn merge(&mut self, other: Self) {
        self.rows += other.rows;
        self.halos += other.halos;
    }

    /// Judges the sum over all of the layout's blocks.
    pub fn check(self, layout: &Layout) -> Result<(), Miscut> {
        let expected = match layout.grid {
            Some(grid) => disjoint_tiles(layout, &grid).ok_or(Miscut::Rows)?,
            None => Checksum::of_run(0..layout.unknowns),
        };
        if self.rows != expected {
            Err(Miscut::Rows)
        } else if self.halos != Checksum::default() {
            Err(Miscut::Halos)
        } else {
            Ok(())
        }
    }
}

/// Halves the list until each part is a run, so that a long run costs no more than a single row.
fn runs_of(ascending: &[u64]) -> Checksum {
    let (first, last) = (ascending[0], ascending[ascending.len() - 1]);
    if last - first == ascending.len() as u64 - 1 {
        return Checksum::of_run(first..last.wrapping_add(1));
    }
    let (before, after) = ascending.split_at(ascending.len() / 2);
    let mut sum = runs_of(before);
    sum += runs_of(after);
    sum
}

/// Each row of the grid crosses the tile in one range of row numbers. Those ranges must hold all of the list.
fn lie_in(ascending: &[u64], grid: &Grid, Tile { rows, columns }: &Tile) -> bool {
    let before = |row, column| ascending.partition_point(|&id| id < grid.top(row, column));
    let inside = |row| before(row, columns.end).saturating_sub(before(row, columns.start));
    columns.end <= grid.columns && rows.clone().map(inside).sum::<usize>() == ascending.len()
}

/// The sum that the blocks of a grid must have, unless two of their tiles share a place.
fn disjoint_tiles(layout: &Layout, grid: &Grid) -> Option<Checksum> {
    let tiles: Vec<_> = layout.blocks.iter().map(|block| block.tile.as_ref()).collect::<Option<_>>()?;
    let mut sum = Checksum::default();
    layout.block_ids().zip(&tiles).for_each(|(block, tile)| sum += Checksum::of_tile(block, grid, tile));
    Tile::are_disjoint(tiles).then_some(sum)
}
