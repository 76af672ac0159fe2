//! The cells of a plain matrix's rows, where the matrix is that of a layered grid but is not numbered as a [`Grid`] is:
//! its inactive cells were removed, or it goes layer by layer as in MODFLOW, or in any order that the user tells us.
//!
//! The rows keep the user's numbers everywhere. Their cells serve only to cut the system into tiles, and to let multigrid
//! on grids take it. No certificate reads them, so a wrong embedding could cost time but never a right answer.

mod directions;
mod offsets;
mod recognition;

use std::ops::Range;

use crate::{
    Census, Grid, Layout, Result, Tile,
    error::{ensure, invalid},
    matrix::Matrix,
    parallel::{self, CHUNK},
};

pub(crate) struct Embedding {
    pub grid: Grid,
    /// The user's row, column and layer of the grid's first cell.
    origin: [u32; 3],
    /// Each row's cell, by its number in the grid.
    cells: Vec<u64>,
    /// The rows in order of cell.
    by_cell: Vec<u32>,
}

/// In place of a row, for a cell that has none.
pub(crate) const VACANT: u32 = u32::MAX;

impl Embedding {
    /// Puts each row at the [row, column, layer] that `cell_of` gives, in the least grid that holds them all.
    ///
    /// It refuses two rows in one cell, and an entry that couples cells which share no face.
    pub fn new(matrix: &Matrix, threads: usize, cell_of: impl Fn(usize) -> [u32; 3] + Sync) -> Result<Self> {
        let pieces = || parallel::pieces(matrix.rows(), 8 * CHUNK);
        let wider = |[least, most]: [[u32; 3]; 2], [low, high]: [[u32; 3]; 2]| {
            [
                std::array::from_fn(|axis| least[axis].min(low[axis])),
                std::array::from_fn(|axis| most[axis].max(high[axis])),
            ]
        };
        const EMPTY: [[u32; 3]; 2] = [[u32::MAX; 3], [0; 3]];
        let bounds = parallel::map(threads, pieces(), |rows| rows.map(|row| [cell_of(row); 2]).fold(EMPTY, wider));
        let [least, most] = bounds.into_iter().fold(EMPTY, wider);
        let grid_from = |origin: [u32; 3]| {
            let [rows, columns, layers] = std::array::from_fn(|axis| (most[axis] - origin[axis]).saturating_add(1));
            Grid { rows, columns, layers }
        };
        // A window of a large map is cut as if it were the whole map.
        let is_window = is_mostly_empty(grid_from([0; 3]), matrix.rows()) && !most.contains(&u32::MAX);
        let origin = if is_window { least } else { [0; 3] };
        let grid @ Grid { rows, columns, layers } = grid_from(origin);
        let cell_of = |row| {
            let cell = cell_of(row);
            std::array::from_fn(|axis| cell[axis] - origin[axis])
        };
        ensure!(
            grid.cells() <= Layout::MAX_UNKNOWNS && rows.max(columns).max(layers) <= i32::MAX as u32,
            "a grid of {layers} layers, {rows} rows and {columns} columns is too large; cells count from 0"
        );
        let number = |[row, column, layer]: [u32; 3]| grid.top(row, column) + u64::from(layer);
        let cells = parallel::map(threads, pieces(), |rows| Vec::from_iter(rows.map(&cell_of).map(number))).concat();
        let mut by_cell = Vec::from_iter(0..matrix.rows() as u32);
        // The stable sort finds the runs that are in order already, of which there is usually one for each layer.
        by_cell.sort_by_key(|&row| cells[row as usize]);
        let embedding = Self { grid, origin, cells, by_cell };
        parallel::try_map(threads, pieces(), |mut ranks| ranks.try_for_each(|rank| embedding.check(matrix, rank)))?;
        Ok(embedding)
    }

    /// For a full grid that is numbered one layer after another.
    pub fn by_layers(matrix: &Matrix, Grid { rows, columns, .. }: Grid, threads: usize) -> Result<Self> {
        Self::new(matrix, threads, |row| {
            let line = row as u32 / columns;
            [line % rows, row as u32 % columns, line / rows]
        })
    }

    /// Whether counting the grid's cells would take far longer than cutting the matrix by its graph.
    pub fn is_mostly_empty(&self) -> bool {
        is_mostly_empty(self.grid, self.cells.len())
    }

    pub fn cell(&self, row: u64) -> u64 {
        self.cells[row as usize]
    }

    /// The row of each of a window's cells, in order of cell, or [`VACANT`].
    pub fn rows_in(&self, window: &Tile) -> Vec<u32> {
        let width = window.columns.len() * self.grid.layers as usize;
        let mut rows = vec![VACANT; window.rows.len() * width];
        for (line, found) in window.rows.clone().zip(rows.chunks_exact_mut(width)) {
            let first = self.grid.top(line, window.columns.start);
            for &row in self.rows_along(line, &window.columns) {
                found[(self.cell(row.into()) - first) as usize] = row;
            }
        }
        rows
    }

    pub fn census(&self, threads: usize) -> Result<Census> {
        let (grid, layers) = (self.grid, self.grid.layers as usize);
        Census::take(grid, threads, |window| {
            let rows = self.rows_in(window);
            let is_active = |row, column, layer| rows[window.index(row, column) * layers + layer as usize] != VACANT;
            Ok(Census::count(grid, window, is_active))
        })
    }

    /// The shortest range of row numbers that holds a tile that is not empty.
    pub fn span(&self, tile: &Tile) -> Range<u64> {
        let rows = tile.rows.clone().flat_map(|line| self.rows_along(line, &tile.columns));
        let (first, last) = rows.fold((u32::MAX, 0), |(first, last), &row| (first.min(row), last.max(row)));
        first.into()..u64::from(last) + 1
    }

    /// The rows whose cells lie under some places of one line of the grid.
    fn rows_along(&self, line: u32, columns: &Range<u32>) -> &[u32] {
        let before = |column| self.by_cell.partition_point(|&row| self.cell(row.into()) < self.grid.top(line, column));
        &self.by_cell[before(columns.start)..before(columns.end)]
    }

    /// Checks the row that comes at this rank in order of cell.
    fn check(&self, matrix: &Matrix, rank: usize) -> Result<()> {
        let row = self.by_cell[rank];
        let [previous, next] = [rank.wrapping_sub(1), rank + 1].map(|rank| self.by_cell.get(rank).copied());
        if let Some(twin) = next.filter(|&next| self.cell(next.into()) == self.cell(row.into())) {
            return Err(invalid!("rows {row} and {twin} are both given the cell {}", self.name(row)));
        }
        let (line, column, layer) = self.grid.cell(self.cell(row.into()));
        let [north, west, .., east, south] = self.grid.faces(line, column, layer);
        let place = self.grid.top(line, column)..self.grid.top(line, column + 1);
        let shares_a_face = |other: u32| {
            let (cell, is_near) = (self.cell(other.into()), other == row || [previous, next].contains(&Some(other)));
            (is_near && place.contains(&cell)) || [north, west, east, south].contains(&cell)
        };
        match matrix.row(row).find(|&(other, _)| !shares_a_face(other)) {
            Some((other, _)) => Err(invalid!(
                "row {row} has an entry in column {other}, but their cells {} and {} share no face",
                self.name(row),
                self.name(other)
            )),
            None => Ok(()),
        }
    }

    fn name(&self, row: u32) -> String {
        let (line, column, layer) = self.grid.cell(self.cell(row.into()));
        let (line, column, layer) = (line + self.origin[0], column + self.origin[1], layer + self.origin[2]);
        format!("(layer {layer}, row {line}, column {column})")
    }
}

fn is_mostly_empty(grid: Grid, rows: usize) -> bool {
    /// So many cells are counted in a fraction of a second.
    const FEW_CELLS: u64 = 1 << 26;
    grid.cells() > FEW_CELLS.max(1024 * rows as u64)
}
