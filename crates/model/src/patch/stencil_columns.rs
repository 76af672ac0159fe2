//! Reading [`Stencils`](super::stencils::Stencils) a whole column of cells at a time, for code that knows the grid and has no use for sparse rows.

use std::ops::Range;

use super::stencils::{EAST, Half, SOUTH, Stack};
use crate::{Entries, Patch, Stencil};

/// The columns whose rows are stored, numbered in order of points.
#[derive(Clone, Copy)]
pub struct StencilColumns<'a> {
    stacks: &'a [Stack],
    halves: &'a [Half],
    count: usize,
}

/// The stored rows under one place.
#[derive(Clone, Copy)]
pub struct StencilColumn<'a> {
    halves: &'a [Half],
    stack: &'a Stack,
    north: Option<&'a Stack>,
    west: Option<&'a Stack>,
}

impl Patch {
    /// `None` if the rows are not kept as stencils.
    pub fn stencil_columns(&self) -> Option<StencilColumns<'_>> {
        let Entries::Stencils(stencils) = &self.entries else { return None };
        let count = stencils.stacks.partition_point(|stack| (stack.points[0] as usize) < self.stored_rows());
        Some(StencilColumns { stacks: &stencils.stacks, halves: &stencils.halves, count })
    }
}

impl<'a> StencilColumns<'a> {
    #[inline(always)]
    pub fn get(self, number: usize) -> StencilColumn<'a> {
        let stack = &self.stacks[number];
        let [north, west] = [0, 1].map(|side| self.stacks.get(stack.beside[side] as usize));
        StencilColumn { halves: self.halves, stack, north, west }
    }

    #[inline(always)]
    pub fn iter(self) -> impl Iterator<Item = StencilColumn<'a>> {
        (0..self.count).map(move |number| self.get(number))
    }
}

impl StencilColumn<'_> {
    #[inline(always)]
    pub fn points(&self) -> Range<usize> {
        self.stack.points[0] as usize..self.stack.points[1] as usize
    }

    /// The numbers of the columns to the north, west, east and south. A number is past the last column's where no
    /// rows are stored.
    #[inline(always)]
    pub fn beside(&self) -> [usize; 4] {
        self.stack.beside.map(|number| number as usize)
    }

    /// Calls `visit` from the top down, with each cell's point, the layers of the active cell above it, of itself and of the
    /// one below, and its stencil. A cell stands in for a neighbour that it lacks, and the entry for that is 0.
    #[inline(always)]
    pub fn for_each_cell(&self, mut visit: impl FnMut(usize, [usize; 3], Stencil)) {
        let (Self { halves, stack, north, west }, points) = (*self, self.points());
        // Nearly every column has the same layers as its neighbours, whose cells then need no looking for.
        let level =
            |other: Option<&Stack>| other.filter(|it| it.layers == stack.layers).map(|it| it.points[0] as usize);
        let level = level(north).zip(level(west));
        let (mut left, mut above, mut to_above) = (stack.layers, stack.layers.trailing_zeros(), 0.0);
        for (down, &[diagonal, to_below, to_east, to_south]) in halves[points.clone()].iter().enumerate() {
            let layer = left.trailing_zeros();
            left &= left - 1;
            let below = if left == 0 { layer } else { left.trailing_zeros() };
            let towards = |other: Option<&Stack>, entry: usize| {
                other.and_then(|other| other.point_in(1 << layer)).map_or(0.0, |other| halves[other as usize][entry])
            };
            let [to_north, to_west] = match level {
                Some((north, west)) => [halves[north + down][SOUTH], halves[west + down][EAST]],
                None => [towards(north, SOUTH), towards(west, EAST)],
            };
            let stencil = [to_north, to_west, to_above, diagonal, to_below, to_east, to_south];
            visit(points.start + down, [above as usize, layer as usize, below as usize], stencil);
            (above, to_above) = (layer, to_below);
        }
    }
}
