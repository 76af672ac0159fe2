//! Where the coarse lines and each block's frame lie. All of it follows from the layout.

use freewheel_model::{BlockId, Grid, Layout, Patch};
use freewheel_numerics::grid::{Extent, Shape};

use crate::hierarchy::CoarsePoint;

/// Coarse lines further apart than this cannot follow thin barriers, and the sweeps double.
const WIDEST_SPACING: u32 = 16;
/// Closer than this, the coarse problem is not much easier than the whole.
const NARROWEST_SPACING: u32 = 4;
/// The kernels run along rows, and would spend a narrower grid's time on padding.
const FEWEST_COLUMNS: u32 = 8;

/// Whether a system is a symmetric grid, cut along lines that can be coarse ones, with a coarse cell of overlap.
pub(crate) fn suits(layout: &Layout) -> bool {
    Geometry::of(layout).is_some()
}

pub(super) struct Geometry<'a> {
    pub layout: &'a Layout,
    grid: Grid,
    spacing: u32,
}

impl<'a> Geometry<'a> {
    pub fn of(layout: &'a Layout) -> Option<Self> {
        let grid =
            layout.grid.filter(|grid| layout.symmetric && !layout.has_holes() && grid.columns >= FEWEST_COLUMNS)?;
        let mut bits = WIDEST_SPACING | 1 << layout.overlap.checked_ilog2()?;
        for block in &layout.blocks {
            let tile = block.tile.as_ref()?;
            bits |= tile.rows.start | tile.columns.start;
        }
        let spacing = 1 << bits.trailing_zeros();
        (spacing >= NARROWEST_SPACING).then_some(Self { layout, grid, spacing })
    }

    pub fn shape(&self, block: BlockId) -> Shape {
        let tile = self.layout.block(block).tile.as_ref().expect("every block has a tile");
        let [rows, columns, layers] = [self.grid.rows, self.grid.columns, self.grid.layers].map(|count| count as usize);
        let wide = |range: &std::ops::Range<u32>| range.start as usize..range.end as usize;
        Shape::new(Extent { rows, columns, layers }, wide(&tile.rows), wide(&tile.columns), self.spacing as usize)
    }

    /// A frame's coarse cells in the natural order.
    pub fn coarse_points(&self, patch: &Patch, shape: &Shape) -> Vec<CoarsePoint> {
        let near = std::iter::once(patch.block).chain(patch.neighbours.iter().map(|neighbour| neighbour.block));
        let shapes: Vec<_> = near.map(|block| (block, self.shape(block))).collect();
        let fine = |line: usize, length: u32| (line as u32 * self.spacing).min(length - 1);
        let mut points = Vec::with_capacity(shape.coarse_extent().cells());
        for row in shape.rows.coarse().map(|line| fine(line, self.grid.rows)) {
            for column in shape.columns.coarse().map(|line| fine(line, self.grid.columns)) {
                let owner = shapes.iter().find(|(_, shape)| shape.owns((row as usize, column as usize)));
                let owner = owner.expect("a frame lies within its patch").0;
                let ids = self.grid.top(row, column)..self.grid.top(row, column + 1);
                points.extend(ids.map(|id| CoarsePoint { id, owner }));
            }
        }
        points
    }
}
