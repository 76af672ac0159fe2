//! Reading a patch's sparse rows as the cells of a grid.
//!
//! A frame wants positive diagonals, and no row at all for an inactive cell: an identity row at a coarse place would
//! pin the active cells that interpolate from it. So signs are turned here, and inactive cells are solved here.

use std::{ops::Range, sync::Arc};

use freewheel_model::{Layout, Patch, Tile};
use freewheel_numerics::grid::{Cell, ReadCells, ReadValues};

/// A cell is at a sharp edge if its couplings to the east and to the south differ by this factor.
const SHARP: f64 = 30.0;

pub(super) struct Cells {
    patch: Arc<Patch>,
    stored: Tile,
    layers: usize,
    /// The top point of each of the stored places.
    tops: Vec<u32>,
    /// Whether any active cell's diagonal is positive, and whether any is negative.
    signs: [bool; 2],
    /// A bit for each point, once any is inactive.
    inactive: Vec<u64>,
    /// How many cells are at a sharp edge, or are coupled as no groundwater model is.
    odd: usize,
}

impl Cells {
    pub fn new(layout: &Layout, patch: Arc<Patch>) -> Self {
        let (grid, own) = layout.grid.zip(layout.block(patch.block).tile.as_ref()).expect("the layout is of a grid");
        let (stored, layers) = (grid.around(own, layout.overlap), grid.layers as usize);
        // Points come by distance and then in the natural order, and counting them is quicker than reading their ids.
        let mut next: Vec<u32> = [0].into_iter().chain(patch.within.iter().copied()).collect();
        let top = |(row, column)| {
            let next = &mut next[own.distance(row, column) as usize];
            std::mem::replace(next, *next + grid.layers)
        };
        let tops = stored.places().map(top).collect();
        Self { patch, stored, layers, tops, signs: [false; 2], inactive: Vec::new(), odd: 0 }
    }

    #[inline]
    pub fn points(&self, row: usize, column: usize) -> Range<usize> {
        let top = self.tops[self.stored.index(row as u32, column as u32)] as usize;
        top..top + self.layers
    }

    /// Reads the matrix, and notes its signs, edges and inactive cells on the way. This must come first.
    pub fn survey(&mut self) -> impl ReadCells {
        |row, column, line: &mut [Cell]| {
            let points = self.points(row, column);
            self.read_line(points.clone(), line);
            for (point, cell) in points.zip(line) {
                if cell.diagonal == 0.0 {
                    self.inactive.resize(self.patch.stored_rows().div_ceil(64), 0);
                    self.inactive[point / 64] |= 1 << (point % 64);
                } else {
                    self.signs[usize::from(cell.diagonal < 0.0)] = true;
                    make_positive(cell);
                    let (stronger, weaker) = (cell.east.min(cell.south), cell.east.max(cell.south));
                    self.odd += usize::from(weaker != 0.0 && stronger < SHARP * weaker);
                }
            }
        }
    }

    pub fn matrix(&self) -> impl ReadCells {
        |row, column, line: &mut [Cell]| {
            self.read_line(self.points(row, column), line);
            line.iter_mut().for_each(make_positive);
        }
    }

    #[inline]
    fn read_line(&self, points: Range<usize>, line: &mut [Cell]) {
        let entries = self.patch.starts[points.start] as usize..self.patch.starts[points.end] as usize;
        if entries.len() == 7 * self.layers - 2 {
            read_full_line(&self.patch.values[entries], line);
        } else {
            points.zip(line).for_each(|(point, cell)| *cell = self.read_cell(point));
        }
    }

    fn read_cell(&self, point: usize) -> Cell {
        let (columns, values) = self.patch.row(point);
        if values.iter().filter(|&&value| value != 0.0).count() == 1 {
            return Cell::default();
        }
        let (mut cell, id, layers) = (Cell::default(), self.patch.ids[point], self.layers as u64);
        for (&column, &value) in columns.iter().zip(values) {
            match self.patch.ids[column as usize].checked_sub(id) {
                None => {}
                Some(0) => cell.diagonal = value,
                Some(step) if step < layers => cell.below = value,
                Some(step) if step == layers => cell.east = value,
                Some(_) => cell.south = value,
            }
        }
        cell
    }

    /// Whether all are active, and edges are as rare as faults and channels make them.
    pub fn are_plain(&self) -> bool {
        self.inactive.is_empty() && self.odd * 32 < self.patch.stored_rows()
    }

    pub fn have_one_sign(&self) -> bool {
        self.signs != [true; 2]
    }

    pub fn rhs(&self, rhs: &[f64]) -> impl ReadValues {
        let sign = if self.signs[1] { -1.0 } else { 1.0 };
        move |row, column, line: &mut [f64]| {
            for (point, b) in self.points(row, column).zip(line) {
                *b = if self.is_inactive(point) { 0.0 } else { sign * rhs[point] };
            }
        }
    }

    /// Sets the inactive cells among the own rows.
    pub fn solve_inactive(&self, rhs: &[f64], own: &mut [f64]) {
        for point in (0..own.len().min(64 * self.inactive.len())).filter(|&point| self.is_inactive(point)) {
            own[point] = rhs[point] / self.patch.row(point).1.iter().sum::<f64>();
        }
    }

    pub fn is_inactive(&self, point: usize) -> bool {
        self.inactive.get(point / 64).is_some_and(|bits| bits >> (point % 64) & 1 == 1)
    }
}

#[inline]
fn make_positive(cell: &mut Cell) {
    if cell.diagonal < 0.0 {
        *cell = Cell { diagonal: -cell.diagonal, below: -cell.below, east: -cell.east, south: -cell.south };
    }
}

/// With every face open, each entry's place is known without its column: north, west, above unless it is the top cell,
/// the diagonal, below unless it is the bottom one, east, south.
#[inline]
fn read_full_line(values: &[f64], line: &mut [Cell]) {
    let (bottom, upper) = line.split_last_mut().expect("a grid has a layer");
    for (cell, &[diagonal, below, east, south, ..]) in upper.iter_mut().zip(values[2..].as_chunks::<7>().0) {
        *cell = Cell { diagonal, below, east, south };
    }
    let &[diagonal, east, south] = values.last_chunk().expect("a full line has five entries or more");
    *bottom = Cell { diagonal, below: 0.0, east, south };
}
