//! Which rows a block stores and who owns them: all that a vector needs to know of a patch.

use super::TilePoints;
use crate::{BlockId, Layout, Neighbour, Patch, Slab};

#[derive(Clone, Debug, PartialEq)]
pub struct Outline {
    /// The row number of each stored row, the block's own first.
    pub ids: Slab<u64>,
    pub own_rows: usize,
    /// The other stored rows, by owner.
    pub overlap: Vec<(BlockId, Slab<u32>)>,
}

impl Outline {
    /// A copy, so that the rest of the patch can be freed.
    pub fn of(patch: &Patch) -> Self {
        Self::within(patch, patch.overlap())
    }

    /// The same of the points within a distance of the block, which may be one more than its overlap.
    pub fn within(patch: &Patch, distance: usize) -> Self {
        Self::new(&patch.ids.listed(), &patch.within[..=distance], &patch.neighbours)
    }

    /// On a grid with no inactive cells, a block's outline follows from the layout alone.
    pub fn of_tile(layout: &Layout, block: BlockId) -> Option<Self> {
        (layout.grid.is_some() && !layout.has_holes()).then(|| Self::of_points(&TilePoints::new(layout, block)))
    }

    pub fn of_points(points: &TilePoints) -> Self {
        Self::new(&points.cells, &points.within[..points.within.len() - 1], &points.neighbours())
    }

    fn new(ids: &[u64], within: &[u32], neighbours: &[Neighbour]) -> Self {
        let overlap = within.len() - 1;
        let stored = |neighbour: &Neighbour| -> (_, Slab<u32>) {
            (neighbour.block, neighbour.imports[..overlap].iter().flat_map(|shell| shell.iter().copied()).collect())
        };
        Self {
            ids: ids[..within[overlap] as usize].to_vec().into(),
            own_rows: within[0] as usize,
            overlap: neighbours.iter().map(stored).filter(|(_, points)| !points.is_empty()).collect(),
        }
    }
}
