//! Numbers on a layered grid, laid out so that every kernel is a loop over contiguous memory.
//!
//! A grid row is stored as two *runs*: its even columns, then its odd ones. A run holds one layer after another, each
//! padded with zeros. The cells of one colour of the smoother are then one run, as are the cells above the next coarser
//! row, and the neighbours of a run's cells in any one direction are a run too, shifted. Rows of zeros lie around the
//! grid, so no kernel has a special case for an edge.

use std::marker::PhantomData;

use bytemuck::Pod;
use bytes::{Buf, BytesMut};

use super::CACHE_LINE_BYTES;

/// Each layer of a run is a multiple of this long.
pub(crate) const LANES: usize = 8;
/// The Galerkin product looks two rows beyond the grid, and shifting a run can reach into a third.
const GUARD_ROWS: usize = 3;

/// A step across the grid, in rows, columns and layers.
pub(crate) type Offset = [isize; 3];

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Extent {
    pub rows: usize,
    pub columns: usize,
    pub layers: usize,
}

impl Extent {
    pub fn cells(self) -> usize {
        self.rows * self.columns * self.layers
    }

    /// The even rows and columns and the last ones, so that every other lies between two.
    pub fn coarser(self) -> Self {
        Self { rows: self.rows / 2 + 1, columns: self.columns / 2 + 1, layers: self.layers }
    }

    /// Where a cell comes in the natural order: by row, then column, then layer.
    pub fn index(self, row: usize, column: usize, layer: usize) -> usize {
        (row * self.columns + column) * self.layers + layer
    }

    /// Every (row, column), in the natural order.
    pub fn places(self) -> impl Iterator<Item = (usize, usize)> + use<> {
        (0..self.rows).flat_map(move |row| (0..self.columns).map(move |column| (row, column)))
    }

    /// The length of one layer of a run: room for a coarser row, and at least one zero.
    pub(crate) fn stride(self) -> usize {
        (self.columns / 2 + 2).next_multiple_of(LANES)
    }

    pub(crate) fn run(self) -> usize {
        self.stride() * self.layers
    }

    /// Where a cell of a column lies in its row's two runs.
    pub(crate) fn in_row(self, column: usize, layer: usize) -> usize {
        column % 2 * self.run() + layer * self.stride() + column / 2
    }
}

/// One number for each cell, in each of some planes.
pub(crate) struct Field<T> {
    pub extent: Extent,
    stride: usize,
    run: usize,
    plane: usize,
    /// Applied to row numbers. All ones unless the field is [rolling](Self::rolling).
    row_mask: isize,
    memory: BytesMut,
    numbers: PhantomData<T>,
}

impl<T: Pod> Field<T> {
    pub fn zeros(extent: Extent, planes: usize) -> Self {
        let (stride, run) = (extent.stride(), extent.run());
        let plane = (extent.rows + GUARD_ROWS) * 2 * run;
        let bytes = (planes * plane + GUARD_ROWS * 2 * run) * size_of::<T>();
        let mut memory = BytesMut::zeroed(bytes + CACHE_LINE_BYTES);
        memory.advance(memory.as_ptr().align_offset(CACHE_LINE_BYTES));
        memory.truncate(bytes);
        Self { extent, stride, run, plane, row_mask: -1, memory, numbers: PhantomData }
    }

    /// A field that holds only the last few `rows` that were written. Other rows alias those.
    pub fn rolling(extent: Extent, planes: usize, rows: usize) -> Self {
        let rows = rows.next_power_of_two();
        let window = Self::zeros(Extent { rows, ..extent }, planes);
        Self { extent, row_mask: rows as isize - 1, ..window }
    }

    /// Everything, padding included.
    #[inline]
    pub fn all(&self) -> &[T] {
        bytemuck::cast_slice(&self.memory)
    }

    #[inline]
    pub fn all_mut(&mut self) -> &mut [T] {
        bytemuck::cast_slice_mut(&mut self.memory)
    }

    pub fn clear(&mut self) {
        self.memory.fill(0);
    }

    /// Where the run starts that holds the cell `at`, and every second cell to its east.
    #[inline]
    fn start(&self, plane: usize, [row, column, layer]: Offset) -> usize {
        let runs = 2 * ((row & self.row_mask) + GUARD_ROWS as isize) + (column & 1);
        (plane * self.plane)
            .wrapping_add_signed(runs * self.run as isize + layer * self.stride as isize + (column >> 1))
    }

    /// The run that starts at a cell. Where it leaves the grid sideways it holds zeros, and where it leaves above or
    /// below it holds numbers from another run.
    #[inline]
    pub fn run(&self, plane: usize, at: Offset) -> &[T] {
        &self.all()[self.start(plane, at)..][..self.run]
    }

    #[inline]
    pub fn run_mut(&mut self, plane: usize, at: Offset) -> &mut [T] {
        let (start, length) = (self.start(plane, at), self.run);
        &mut self.all_mut()[start..][..length]
    }

    /// Both runs of a row.
    #[inline]
    pub fn row(&self, plane: usize, row: usize) -> &[T] {
        &self.all()[self.start(plane, [row as isize, 0, 0])..][..2 * self.run]
    }

    #[inline]
    pub fn row_mut(&mut self, plane: usize, row: usize) -> &mut [T] {
        let (start, length) = (self.start(plane, [row as isize, 0, 0]), 2 * self.run);
        &mut self.all_mut()[start..][..length]
    }

    /// A row of each of the first planes.
    pub fn rows_mut<const PLANES: usize>(&mut self, row: usize) -> [&mut [T]; PLANES] {
        let starts: [usize; PLANES] = std::array::from_fn(|plane| self.start(plane, [row as isize, 0, 0]));
        let rows = starts.map(|start| start..start + 2 * self.run);
        self.all_mut().get_disjoint_mut(rows).expect("planes lie apart")
    }

    /// Where a cell of the first plane lies in [`all`](Self::all).
    #[inline]
    pub fn position(&self, row: usize, column: usize, layer: usize) -> usize {
        self.start(0, [row as isize, column as isize, layer as isize])
    }

    #[inline]
    pub fn get(&self, plane: usize, row: usize, column: usize, layer: usize) -> T {
        self.all()[plane * self.plane + self.position(row, column, layer)]
    }

    #[inline]
    pub fn get_mut(&mut self, plane: usize, row: usize, column: usize, layer: usize) -> &mut T {
        let position = plane * self.plane + self.position(row, column, layer);
        &mut self.all_mut()[position]
    }

    /// Sets the first plane from numbers in the natural order.
    pub fn load(&mut self, natural: impl IntoIterator<Item = T>) {
        let (extent, stride, mut natural) = (self.extent, self.stride, natural.into_iter());
        for (row, column) in extent.places() {
            let top = self.position(row, column, 0);
            let line = self.all_mut()[top..].iter_mut().step_by(stride).take(extent.layers);
            line.zip(&mut natural).for_each(|(cell, value)| *cell = value);
        }
    }

    /// The first plane's cells under one place.
    #[inline]
    pub fn line(&self, row: usize, column: usize) -> impl Iterator<Item = T> {
        let (line, stride) = (&self.all()[self.position(row, column, 0)..], self.stride);
        (0..self.extent.layers).map(move |layer| line[layer * stride])
    }
}

#[inline]
pub(crate) fn plus(a: Offset, b: Offset) -> Offset {
    [a[0] + b[0], a[1] + b[1], a[2] + b[2]]
}
