//! Reading a frame's equations, which stay with the caller, into the layout of the kernels.

use super::Shape;
use crate::grid::{
    coarsening::RingLines,
    storage::{BELOW, DIAGONAL, EAST, FACES, Field, SOUTH, Stencil},
};

/// A cell's diagonal entry, which is positive, and its couplings to the three cells after it. All zero if it is
/// inactive.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub struct Cell {
    pub diagonal: f64,
    pub below: f64,
    pub east: f64,
    pub south: f64,
}

/// Gives the cells under a (row, column) of the whole grid. It is asked about a frame, but for the ring's last row and
/// column.
pub trait ReadCells: FnMut(usize, usize, &mut [Cell]) {}
impl<F: FnMut(usize, usize, &mut [Cell])> ReadCells for F {}

/// Gives a vector's values under a (row, column) of the whole grid. It is asked about the places within a frame's ring.
pub trait ReadValues: FnMut(usize, usize, &mut [f64]) {}
impl<F: FnMut(usize, usize, &mut [f64])> ReadValues for F {}

pub(super) struct Reader<'a> {
    shape: &'a Shape,
    ring: RingLines,
    cells: Vec<Cell>,
    line: Vec<f64>,
}

impl<'a> Reader<'a> {
    pub fn new(shape: &'a Shape) -> Self {
        let cells = vec![Cell::default(); shape.columns.all.len() * shape.layers];
        Self { shape, ring: shape.ring_lines(0), cells, line: vec![0.0; shape.layers] }
    }

    /// The ring's cells are coupled only inwards, and have no leak.
    pub fn matrix(mut self, mut read: impl ReadCells) -> Stencil<f64> {
        let mut a = Stencil::zeros(self.shape.extent(), FACES);
        (0..a.extent().rows).for_each(|row| self.matrix_row(&mut a, row, &mut read));
        for (row, column) in self.shape.ring().into_iter().map(|place| self.shape.local(place)) {
            for layer in 0..self.shape.layers {
                let mut sum = a.entries.get(EAST, row, column, layer) + a.entries.get(SOUTH, row, column, layer);
                sum += column.checked_sub(1).map_or(0.0, |west| a.entries.get(EAST, row, west, layer));
                sum += row.checked_sub(1).map_or(0.0, |north| a.entries.get(SOUTH, north, column, layer));
                *a.entries.get_mut(DIAGONAL, row, column, layer) = -sum;
            }
        }
        a
    }

    pub fn matrix_row(&mut self, a: &mut Stencil<f64>, row: usize, read: &mut impl ReadCells) {
        let Self { shape, ring, cells, .. } = self;
        for (column, line) in cells.chunks_exact_mut(shape.layers).enumerate() {
            let (on_row, on_column) = (ring.rows.contains(&row), ring.columns.contains(&column));
            if on_row && (row > 0 || on_column) || on_column && column > 0 {
                line.fill(Cell::default());
                continue;
            }
            read(shape.rows.all.start + row, shape.columns.all.start + column, line);
            if on_row {
                line.iter_mut().for_each(|cell| *cell = Cell { south: cell.south, ..Cell::default() });
            } else if on_column {
                line.iter_mut().for_each(|cell| *cell = Cell { east: cell.east, ..Cell::default() });
            }
        }
        let stride = a.extent().stride();
        let [diagonal, below, east, south] = a.entries.rows_mut(row).map(|row| row.chunks_exact_mut(stride));
        for (i, (((diagonal, below), east), south)) in diagonal.zip(below).zip(east).zip(south).enumerate() {
            let Some(cells) = cells.get(i..) else { break };
            let outs = diagonal.iter_mut().zip(below).zip(east).zip(south);
            for ((((diagonal, below), east), south), cell) in outs.zip(cells.iter().step_by(2 * shape.layers)) {
                (*diagonal, *below, *east, *south) = (cell.diagonal, cell.below, cell.east, cell.south);
            }
        }
        const { assert!(DIAGONAL == 0 && BELOW == 1 && EAST == 2 && SOUTH == 3) };
    }

    /// Leaves the ring as it is.
    pub fn values_row(&mut self, field: &mut Field<f64>, row: usize, read: &mut impl ReadValues) {
        let Self { shape, ring, line, .. } = self;
        let (extent, stride, out) = (field.extent, field.extent.stride(), field.row_mut(0, row));
        for column in (0..extent.columns).filter(|column| !ring.rows.contains(&row) && !ring.columns.contains(column)) {
            read(shape.rows.all.start + row, shape.columns.all.start + column, line);
            let top = extent.in_row(column, 0);
            line.iter().enumerate().for_each(|(layer, &value)| out[top + layer * stride] = value);
        }
    }
}
