//! Where the coarse lines and each block's frame lie. All of it follows from the layout.

use freewheel_model::{BlockId, Grid, Layout};
use freewheel_numerics::grid::{Frame, Shape};

/// Coarse lines further apart than this cannot follow thin barriers, and the sweeps double.
const WIDEST_SPACING: u32 = 16;
/// Closer than this, the coarse problem is not much easier than the whole.
const NARROWEST_SPACING: u32 = 4;
/// A narrower grid is hardly more than a line.
const FEWEST_COLUMNS: u32 = 8;

/// Whether a system is a symmetric grid, cut along lines that can be coarse ones, whose patches reach the next lines.
pub(crate) fn suits(layout: &Layout) -> bool {
    Geometry::of(layout).is_some()
}

pub(super) struct Geometry<'a> {
    layout: &'a Layout,
    pub grid: Grid,
    spacing: u32,
}

impl<'a> Geometry<'a> {
    pub fn of(layout: &'a Layout) -> Option<Self> {
        let fits = |grid: &Grid| grid.columns >= FEWEST_COLUMNS && grid.layers as usize <= Frame::MOST_LAYERS;
        let grid = layout.any_grid().filter(|grid| (layout.symmetric || layout.is_adjoint) && fits(grid))?;
        // A tile ends one place short of a line, so the ring beyond that line is one more than a spacing away.
        let mut bits = WIDEST_SPACING | 1 << layout.overlap.checked_sub(1)?.checked_ilog2()?;
        for block in &layout.blocks {
            let tile = block.tile.as_ref()?;
            let edges = [(&tile.rows, grid.rows), (&tile.columns, grid.columns)];
            edges.iter().for_each(|&(own, length)| bits |= own.start | if own.end < length { own.end } else { 0 });
        }
        let spacing = 1 << bits.trailing_zeros();
        (spacing >= NARROWEST_SPACING).then_some(Self { layout, grid, spacing })
    }

    pub fn is_symmetric(&self) -> bool {
        self.layout.symmetric
    }

    pub fn shape(&self, block: BlockId) -> Shape {
        let tile = self.layout.block(block).tile.as_ref().expect("every block has a tile");
        Shape::new(tile.rows.clone(), tile.columns.clone(), self.spacing)
    }
}
