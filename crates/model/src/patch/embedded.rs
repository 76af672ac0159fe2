//! Patches of a matrix that has an [`Embedding`] in a grid. They are tiles, whose points go by the user's row numbers.

use super::TilePoints;
use crate::{
    BlockId, Entries, Layout, Patch,
    embedding::{Embedding, VACANT},
    matrix::Matrix,
};

impl Embedding {
    /// The row number of each point, and the points.
    pub fn points<'a>(&self, layout: &'a Layout, block: BlockId) -> (Vec<u64>, TilePoints<'a>) {
        let (grid, own) = layout.any_tile(block).expect("the layout is of this embedding");
        let window = grid.around(own, layout.overlap + 1);
        let mut shells = vec![Vec::new(); layout.overlap as usize + 2];
        for ((row, column), under) in window.places().zip(self.rows_in(&window).chunks_exact(grid.layers as usize)) {
            shells[own.distance(row, column) as usize].extend(under.iter().filter(|&&row| row != VACANT));
        }
        let (mut ids, mut within) = (Vec::new(), Vec::new());
        for mut shell in shells {
            shell.sort_unstable();
            ids.extend(shell.into_iter().map(|row: u32| u64::from(row)));
            within.push(ids.len() as u32);
        }
        let cells = ids.iter().map(|&row| self.cell(row)).collect();
        (ids, TilePoints::of_cells(layout, block, cells, within).expect("each row was put at its distance"))
    }

    pub fn patch(&self, matrix: &Matrix, layout: &Layout, block: BlockId) -> Patch {
        let (ids, points) = self.points(layout, block);
        let (window, point_of_cell) = points.point_of_each_cell();
        let (layers, south) = (self.grid.layers as usize, self.grid.top(1, 0) as i64);
        let (mut starts, mut columns, mut values) = (vec![0], Vec::new(), Vec::new());
        for (&id, (row, column, layer)) in ids.iter().zip(points.stored_cells()) {
            let here = window.index(row, column) * layers + layer as usize;
            for (other, value) in matrix.row(id as u32) {
                // A step along a line of the grid is as long in the window. One to the next line is shorter.
                let step = self.cell(other.into()) as i64 - self.cell(id) as i64;
                let step =
                    if step.abs() == south { step.signum() * (window.columns.len() * layers) as i64 } else { step };
                columns.push(point_of_cell[here.wrapping_add_signed(step as isize)]);
                values.push(value);
            }
            starts.push(columns.len() as u32);
        }
        Patch {
            ids: ids.into(),
            cells: Some(points.cells.clone()),
            ..points.with_entries(Entries::sparse(starts, columns, values))
        }
    }
}
