//! The rows of a symmetric tile as four numbers for each cell: its diagonal, and its couplings below, east and south.
//!
//! The other three couplings are those of the cells above, west and north, so no column index is needed. Each column
//! of cells says only which of its layers are active, and which columns lie beside it. The rows that are read back
//! are bit for bit those that were given.

use std::{ops::Range, sync::OnceLock};

use bytemuck::{Pod, Zeroable};

use super::{Sparse, stencil_cursor::StencilCursor};
use crate::{
    Result, Slab, Stencil,
    error::{ensure, invalid},
};

#[derive(Debug)]
pub struct Stencils {
    /// In order of points.
    pub(super) stacks: Slab<Stack>,
    /// For each point. One whose row is not stored has only its couplings to those that are.
    pub(super) halves: Slab<Half>,
    rows: u32,
    pub(super) expansion: OnceLock<Sparse>,
}

/// The later half of a [`Stencil`]: the diagonal, below, east and south.
pub(super) type Half = [f64; 4];
pub(super) const DIAGONAL: usize = 0;
pub(super) const BELOW: usize = 1;
pub(super) const EAST: usize = 2;
pub(super) const SOUTH: usize = 3;

/// The active cells under one place, which are consecutive points.
#[derive(Clone, Copy, Debug, Pod, Zeroable)]
#[repr(C)]
pub(super) struct Stack {
    /// The row number of its cell in layer 0, whether or not that is active.
    pub top: u64,
    /// A bit for each active layer.
    pub layers: u64,
    pub points: [u32; 2],
    /// The stacks to the north, west, east and south, or [`NO_STACK`].
    pub beside: [u32; 4],
}

pub(super) const NO_STACK: u32 = u32::MAX;

impl Stack {
    pub const MOST_LAYERS: u32 = u64::BITS;

    pub fn points(&self) -> Range<u32> {
        self.points[0]..self.points[1]
    }

    /// The row number of each of its points.
    fn ids(&self) -> impl Iterator<Item = u64> {
        bits(self.layers).map(|bit| self.top + u64::from(bit.trailing_zeros()))
    }

    /// The point in the layer that has this bit, if it is active.
    #[inline(always)]
    pub fn point_in(&self, bit: u64) -> Option<u32> {
        let above = self.layers & (bit - 1);
        // Counting bits is slow on the oldest processors, and most often all the layers above are active.
        let count = if above == bit - 1 { bit.trailing_zeros() } else { above.count_ones() };
        (self.layers & bit != 0).then_some(self.points[0] + count)
    }
}

/// Each bit that is set, from the lowest.
pub(super) fn bits(mut mask: u64) -> impl Iterator<Item = u64> {
    std::iter::from_fn(move || {
        let lowest = mask & mask.wrapping_neg();
        mask ^= lowest;
        (lowest != 0).then_some(lowest)
    })
}

impl Stencils {
    /// Folds the stencil of each stored row. It gives them back if that would lose anything, as when they are not symmetric.
    pub(super) fn fold(stacks: Slab<Stack>, stencils: impl Iterator<Item = Stencil>) -> Result<Self, Vec<Stencil>> {
        let points = stacks.last().map_or(0, |stack| stack.points[1] as usize);
        let (mut earlier, mut halves) = (Vec::with_capacity(points), Vec::with_capacity(points));
        stencils.for_each(|[north, west, above, half @ ..]| {
            earlier.push([north, west, above]);
            halves.push(half);
        });
        halves.resize(points, [0.0; 4]);
        match Self::match_up(&stacks, &earlier, &mut halves) {
            Some(()) => {
                Ok(Self { stacks, halves: halves.into(), rows: earlier.len() as u32, expansion: OnceLock::new() })
            }
            None => Err(Vec::from_iter(
                earlier.into_iter().zip(halves).map(|([a, b, c], [d, e, f, g])| [a, b, c, d, e, f, g]),
            )),
        }
    }

    /// Finds each row's `earlier` entries among the halves, or puts them there if the other cell's row is not stored.
    fn match_up(stacks: &[Stack], earlier: &[[f64; 3]], halves: &mut [Half]) -> Option<()> {
        let rows = earlier.len() as u32;
        for stack in stacks.iter().take_while(|stack| stack.points[0] < rows) {
            let beside = stack.beside.map(|index| stacks.get(index as usize));
            for (point, bit) in stack.points().zip(bits(stack.layers)) {
                let [north, west, east, south] = beside.map(|stack| stack?.point_in(bit));
                let ([to_north, to_west, to_above], [_, to_below, to_east, to_south]) =
                    (earlier[point as usize], halves[point as usize]);
                let above = (point > stack.points[0]).then(|| point - 1);
                for (other, slot, value) in [(north, SOUTH, to_north), (west, EAST, to_west), (above, BELOW, to_above)]
                {
                    match other {
                        Some(other) if other >= rows => halves[other as usize][slot] = value,
                        _ => (value == other.map_or(0.0, |other| halves[other as usize][slot])).then_some(())?,
                    }
                }
                let onward =
                    [(point + 1 < stack.points[1], to_below), (east.is_some(), to_east), (south.is_some(), to_south)];
                onward.iter().all(|&(leads_to_a_cell, value)| leads_to_a_cell || value == 0.0).then_some(())?;
            }
        }
        (rows > 0).then_some(())
    }

    /// Takes stored arrays, and checks that they give sound rows for a patch with so many points `within` each distance.
    /// Also returns each point's row number.
    pub(super) fn open(stacks: Slab<Stack>, halves: Slab<Half>, within: &[u32]) -> Result<(Self, Vec<u64>)> {
        let mut ids = Vec::with_capacity(halves.len());
        for stack in stacks.iter() {
            let points = [ids.len(), ids.len() + stack.layers.count_ones() as usize];
            let is_next = stack.points.map(|point| point as usize) == points && points[1] <= halves.len();
            ensure!(is_next && stack.layers != 0 && stack.top < 1 << 63, "its columns of cells are miscounted");
            ids.extend(stack.ids());
        }
        let rows = within[within.len() - 2];
        ensure!(
            ids.len() == halves.len() && within.is_sorted() && rows as usize <= ids.len(),
            "its points are miscounted"
        );
        ensure!(
            halves.as_flattened().iter().fold(true, |all, value| all & value.is_finite()),
            "an entry is not finite"
        );
        if let Some(point) = halves[..rows as usize].iter().position(|half| half[DIAGONAL] == 0.0) {
            return Err(invalid!("row {} has no diagonal", ids[point]));
        }
        let mut distance = 0;
        for stack in stacks.iter().take_while(|stack| stack.points[0] < rows) {
            distance += within[distance..].partition_point(|&end| end <= stack.points[0]);
            let [north, west, east, south] = stack.beside.map(|index| stacks.get(index as usize));
            let mut previous = None;
            for other in [north, west, Some(stack), east, south].into_iter().flatten() {
                let [first, last] = [other.points[0], other.points[1] - 1].map(|point| Some(ids[point as usize]));
                let is_sound =
                    first > std::mem::replace(&mut previous, last) && other.points[1] <= within[distance + 1];
                ensure!(is_sound, "row {}'s columns are out of order or out of reach", ids[stack.points[0] as usize]);
            }
        }
        Ok((Self { stacks, halves, rows, expansion: OnceLock::new() }, ids))
    }

    /// The same cells, with other values in the place of those of the expanded rows.
    pub(super) fn with_values(&self, values: &[f64]) -> Option<Self> {
        let (mut cursor, mut values) = (self.cursor(), values.iter().copied());
        let mut replace = |old: f64| if old == 0.0 { 0.0 } else { values.next().expect("there is one for each entry") };
        Self::fold(self.stacks.clone(), (0..self.rows).map(|point| cursor.stencil(point).1.map(&mut replace))).ok()
    }

    pub(super) fn with_doubled_diagonals(&self, rows: &[u32]) -> Self {
        let mut halves = self.halves.to_vec();
        rows.iter().for_each(|&row| halves[row as usize][DIAGONAL] *= 2.0);
        Self { stacks: self.stacks.clone(), halves: halves.into(), rows: self.rows, expansion: OnceLock::new() }
    }

    /// About the sum of the squares of some rows' entries.
    pub(super) fn squares(&self, rows: Range<usize>) -> f64 {
        let add = |sums: Half, half: &Half| std::array::from_fn(|slot| sums[slot] + half[slot] * half[slot]);
        let [diagonal, below, east, south] = self.halves[rows].iter().fold([0.0; 4], add);
        diagonal + 2.0 * (below + east + south)
    }

    pub(super) fn expand(&self) -> Sparse {
        let (mut cursor, most) = (self.cursor(), 7 * self.rows as usize);
        let (mut starts, mut columns, mut values) = (vec![0], Vec::with_capacity(most), Vec::with_capacity(most));
        for point in 0..self.rows {
            let row = cursor.row(point);
            columns.extend_from_slice(row.0);
            values.extend_from_slice(row.1);
            starts.push(columns.len() as u32);
        }
        Sparse { starts: starts.into(), columns: columns.into(), values: values.into() }
    }

    pub(super) fn cursor(&self) -> StencilCursor<'_> {
        StencilCursor::new(&self.stacks, &self.halves)
    }
}
