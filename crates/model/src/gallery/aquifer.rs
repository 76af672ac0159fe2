//! Steady groundwater flow on a layered grid, by finite volumes with harmonic means at the faces, as in MODFLOW.

use super::Source;
use crate::{BlockId, Census, Grid, Layout, Patch, Result, SiteShare, Slab, Tile, error::ensure, patch::TilePoints};

pub(super) const CELL_AREA: f64 = 100.0 * 100.0;

/// The ground, and what flows into it. Windows list their cells in order of row number.
pub(super) trait Aquifer: Sync {
    const HAS_INACTIVE_CELLS: bool = false;

    fn grid(&self) -> Grid;
    fn cells(&self, window: &Tile) -> Vec<Cell>;
    /// The right-hand side.
    fn inflows(&self, window: &Tile) -> Vec<f64>;
    /// How many layers are active under each place, from the top.
    fn depths(&self, window: &Tile) -> Vec<u32> {
        vec![self.grid().layers; window.area() as usize]
    }
}

/// A cell's conductances. An inactive one has none.
#[derive(Clone, Copy, Default)]
pub(super) struct Cell {
    pub across: f64,
    pub down: f64,
    /// The conductance to a body of water whose head is given.
    pub bed: f64,
}

impl Cell {
    /// A cell 100 m wide, whose vertical conductivity is a tenth of its horizontal one.
    pub fn of_layer(conductivity: f64, thickness: f64) -> Self {
        Self { across: conductivity * thickness, down: 0.1 * conductivity * CELL_AREA / thickness, bed: 0.0 }
    }
}

pub(super) fn series(a: f64, b: f64) -> f64 {
    if a == 0.0 { 0.0 } else { 2.0 * a * b / (a + b) }
}

fn points_of<'a>(aquifer: &impl Aquifer, layout: &'a Layout, block: BlockId) -> TilePoints<'a> {
    let (grid, tile) = layout.tile(block).expect("the layout fits");
    let window = grid.around(tile, layout.overlap + 1);
    let depths = aquifer.depths(&window);
    TilePoints::of_active(layout, block, |row, column, layer| layer < depths[window.index(row, column)])
}

impl<A: Aquifer> Source for A {
    fn unknowns(&self) -> u64 {
        self.grid().cells()
    }

    fn layout(&self, sites: &[SiteShare], blocks: u32) -> Result<Layout> {
        Layout::of_grid(self.grid(), sites, blocks)
    }

    fn census(&self, threads: usize) -> Result<Option<Census>> {
        let grid = self.grid();
        let count = |window: &Tile| {
            let depths = self.depths(window);
            Ok(Census::count(grid, window, |row, column, layer| layer < depths[window.index(row, column)]))
        };
        A::HAS_INACTIVE_CELLS.then(|| Census::take(grid, threads, count)).transpose()
    }

    fn fits(&self, layout: &Layout) -> Result<()> {
        ensure!(layout.grid == Some(self.grid()), "its grid has another shape");
        Ok(())
    }

    fn patch(&self, layout: &Layout, block: BlockId) -> Patch {
        let points = points_of(self, layout, block);
        let grid = self.grid();
        let window = grid.around(&points.stored(), 1);
        let cells = self.cells(&window);
        let (east, south) = (grid.layers as usize, window.columns.len() * grid.layers as usize);
        points.patch(|row, column, layer| {
            let here = window.index(row, column) * east + layer as usize;
            let cell = cells[here];
            let across =
                |inside: bool, there: usize| if inside { series(cell.across, cells[there].across) } else { 0.0 };
            let down = |inside: bool, there: usize| if inside { series(cell.down, cells[there].down) } else { 0.0 };
            let links = [
                across(row > 0, here.wrapping_sub(south)),
                across(column > 0, here.wrapping_sub(east)),
                down(layer > 0, here.wrapping_sub(1)),
                0.0,
                down(layer + 1 < grid.layers, here + 1),
                across(column + 1 < grid.columns, here + east),
                across(row + 1 < grid.rows, here + south),
            ];
            let diagonal = links.iter().sum::<f64>() + cell.bed;
            let mut stencil = links.map(|link| -link);
            stencil[3] = if diagonal == 0.0 { 1.0 } else { diagonal };
            stencil
        })
    }

    fn rhs(&self, layout: &Layout, block: BlockId) -> Slab<f64> {
        let points = points_of(self, layout, block);
        points.in_order(&self.inflows(&points.stored()))
    }
}
