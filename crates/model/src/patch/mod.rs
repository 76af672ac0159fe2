//! The stored rows of one block: its own, and those that overlap from its neighbours.

mod check;
mod embedded;
mod format;
mod grown;
mod outline;
mod ranged;
mod tiled;

pub(crate) use grown::{GrownPoints, Partitioned};
pub use outline::Outline;
pub(crate) use ranged::Ranges;
pub use tiled::TilePoints;

use crate::{BlockId, Remedy, Slab, kind::Terms};

/// Rows of A exactly as they were given, with columns renumbered to the patch's own *points*.
///
/// Points are ordered by their distance from the block, and then by row number. Distance 0 is the block's own rows.
/// Distances 1 to `overlap` have their rows stored too. Distance `overlap + 1` appears only as columns.
///
/// Distance counts steps in the graph of A + Aᵀ. On a grid it is the larger of the distances in rows and in columns,
/// so that the points within any distance are the active cells of a tile. In a small world it counts steps in the graph of A alone, so a
/// block may export to a neighbour from which it imports nothing.
///
/// A block's right-hand side has a value for each stored row. Its guess and its result have one for each own row.
#[derive(Clone, Debug, PartialEq)]
pub struct Patch {
    pub block: BlockId,
    /// `within[k]` points lie at distance `k` or less. Has `overlap + 2` entries.
    pub within: Vec<u32>,
    /// Each point's row number in the whole system.
    pub ids: Slab<u64>,
    /// Each point's number in the layout's [`underlying`](crate::Layout::underlying) grid, if it has one.
    pub cells: Option<Slab<u64>>,
    /// Compressed sparse rows. A row's entries come in order of row number, with no repeats and a nonzero diagonal.
    pub starts: Slab<u32>,
    pub columns: Slab<u32>,
    pub values: Slab<f64>,
    /// Every block that owns one of the points, and on a grid every other tile as near, in order of id. The relation is
    /// mutual.
    pub neighbours: Vec<Neighbour>,
    /// Present in all of a system's patches, or in none.
    pub remedy: Option<Remedy>,
    /// The terms of each stored row, if the system is nonlinear.
    pub terms: Option<Terms>,
}

/// What two nearby blocks hold of each other. One's `exports` are the other's `imports`, in the same order.
#[derive(Clone, Debug, PartialEq)]
pub struct Neighbour {
    pub block: BlockId,
    /// `imports[k - 1]`: the neighbour's own points at distance `k` from this block, for `k` in `1..=overlap + 1`.
    pub imports: Vec<Slab<u32>>,
    /// `exports[k - 1]`: this block's own points at distance `k` from the neighbour.
    pub exports: Vec<Slab<u32>>,
}

impl Patch {
    pub fn overlap(&self) -> usize {
        self.within.len() - 2
    }

    /// Each point's cell, if the system is a grid in any order. A column's cells need not be consecutive points.
    pub fn cells(&self) -> &Slab<u64> {
        self.cells.as_ref().unwrap_or(&self.ids)
    }

    pub fn own_rows(&self) -> usize {
        self.within[0] as usize
    }

    pub fn stored_rows(&self) -> usize {
        self.starts.len() - 1
    }

    /// The points at exactly this distance from the block.
    pub fn shell(&self, distance: usize) -> std::ops::Range<u32> {
        distance.checked_sub(1).map_or(0, |nearer| self.within[nearer])..self.within[distance]
    }

    /// The columns and values of one stored row.
    pub fn row(&self, point: usize) -> (&[u32], &[f64]) {
        let entries = self.starts[point] as usize..self.starts[point + 1] as usize;
        (&self.columns[entries.clone()], &self.values[entries])
    }

    /// Each stored row in turn, at much less cost than asking for each.
    pub fn rows(&self) -> impl Iterator<Item = (&[u32], &[f64])> + Clone {
        let (columns, values) = (&*self.columns, &*self.values);
        let spans = self.starts.windows(2).map(|ends| ends[0] as usize..ends[1] as usize);
        spans.map(move |span| (&columns[span.clone()], &values[span]))
    }

    /// The diagonal entry of each stored row in turn.
    pub fn diagonals(&self) -> impl Iterator<Item = f64> {
        self.rows().enumerate().map(|(point, row)| diagonal_of(point, row))
    }

    /// The diagonal entry of one stored row.
    pub fn diagonal(&self, point: usize) -> f64 {
        diagonal_of(point, self.row(point))
    }
}

#[inline]
fn diagonal_of(point: usize, (columns, values): (&[u32], &[f64])) -> f64 {
    columns.iter().position(|&column| column as usize == point).map_or(0.0, |at| values[at])
}
