//! What a middle block or a top can tell of the frames under it from the layout alone.

use std::collections::BTreeMap;

use freewheel_model::{BlockId, Grid, Layout};
use freewheel_numerics::grid::Shape;

use super::Geometry;
use crate::hierarchy::CoarsePoint;

/// Where nearly every square holds several lenses, each in another layer, or the layers have a strong grain, whole columns
/// are a wasteful coarse level. Frames may have this many times the coarse points of even ground, taken together, so that
/// one awkward tile does not send the rest to a slower method.
const MOST_EXCESS: usize = 8;

pub(crate) struct Territory {
    /// How many coarse points its frames may have in all, with repeats.
    pub most_points: usize,
    /// Present if a point's id is its cell in this grid.
    grid: Option<Grid>,
    /// For each block within, the frames outside that reach its tile.
    visitors: BTreeMap<BlockId, Vec<Shape>>,
}

impl Territory {
    /// `None` if the system does not suit frames.
    pub fn new(layout: &Layout, is_within: impl Fn(BlockId) -> bool) -> Option<Self> {
        let geometry = Geometry::of(layout)?;
        let shapes = layout.block_ids().map(|block| (block, geometry.shape(block)));
        let (within, outside): (Vec<_>, Vec<_>) = shapes.partition(|&(block, _)| is_within(block));
        let visitors = |(block, shape): &(BlockId, Shape)| {
            (*block, outside.iter().filter(|(_, other)| other.reaches(shape)).map(|(_, it)| it.clone()).collect())
        };
        let corners: usize = within.iter().map(|(_, shape)| shape.corners()).sum();
        Some(Self {
            most_points: MOST_EXCESS * geometry.grid.layers as usize * corners,
            grid: layout.grid,
            visitors: within.iter().map(visitors).collect(),
        })
    }

    /// Whether it can tell which points the frames outside [may use](Self::is_visited), with no word from them.
    pub fn foresees_claims(&self) -> bool {
        self.grid.is_some()
    }

    /// Whether a frame outside may use one of its points. Of other tiles' points, a frame uses only those on coarse lines.
    pub fn is_visited(&self, point: &CoarsePoint) -> bool {
        let Some((grid, visitors)) = self.grid.zip(self.visitors.get(&point.owner)) else { return false };
        let (row, column, _) = grid.cell(point.id);
        visitors.iter().any(|shape| shape.is_on_line([row, column]) && shape.index([row, column]).is_some())
    }
}
