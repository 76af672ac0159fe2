//! Steady groundwater flow on a layered grid of squares, as [the assembler](crate::groundwater) has it.

use super::Source;
use crate::{
    BlockId, Census, Grid, Layout, Patch, Result, SiteShare, Slab, Stencil, Tile,
    error::ensure,
    groundwater::{self, Balance, Face, Stress},
    has_lenses,
    patch::TilePoints,
};

pub(super) const CELL_WIDTH: f64 = 100.0;
pub(super) const CELL_AREA: f64 = CELL_WIDTH * CELL_WIDTH;
/// The usual vertical conductivity, over that sideways.
pub(super) const ANISOTROPY: f64 = 0.1;
const VALID: &str = "the gallery's cells are valid";

/// The ground, and what flows into it. Windows list their cells in order of row number.
pub(super) trait Aquifer: Sync {
    const HAS_INACTIVE_CELLS: bool = false;
    const WIDTH: f64 = CELL_WIDTH;
    const ANISOTROPY: f64 = ANISOTROPY;

    fn grid(&self) -> Grid;
    fn cells(&self, window: &Tile) -> Vec<Cell>;
    /// The right-hand side.
    fn inflows(&self, window: &Tile) -> Vec<f64>;
    /// How many layers are active under each place, from the top.
    fn depths(&self, window: &Tile) -> Vec<u32> {
        vec![self.grid().layers; window.area() as usize]
    }
}

/// A confined cell. One with no thickness is inactive.
#[derive(Clone, Copy, Default)]
pub(super) struct Cell {
    /// Sideways.
    pub conductivity: f64,
    pub thickness: f64,
    /// The conductance to a body of water whose head is given.
    pub bed: f64,
}

impl Cell {
    pub fn of_layer(conductivity: f64, thickness: f64) -> Self {
        Self { conductivity, thickness, bed: 0.0 }
    }

    /// As the assembler knows it. `anisotropy` is its vertical conductivity over that sideways.
    #[inline]
    pub fn ground(self, area: f64, anisotropy: f64) -> groundwater::Cell {
        let k = [self.conductivity, self.conductivity, anisotropy * self.conductivity];
        groundwater::Cell { top: self.thickness, area, k, ..Default::default() }
    }

    /// Its head is left out, since [`Aquifer::inflows`] has what that brings.
    pub fn boundary(self) -> Option<Stress> {
        (self.bed > 0.0).then_some(Stress::GeneralHead { head: 0.0, conductance: self.bed })
    }
}

/// Makes the equation of one cell of a grid of squares. `ground` gives any cell of the grid, unless it is inactive.
#[inline]
pub(super) fn assemble(
    balance: &mut Balance,
    (grid, width): (Grid, f64),
    place: [u32; 3],
    ground: impl Fn([u32; 3]) -> Option<groundwater::Cell>,
    stress: Option<Stress>,
) -> Stencil {
    let own = ground(place).expect("only an active cell has a row");
    balance.begin(own);
    let stencil = balance.cross_layered(|axis, step| {
        let (lengths, mut beside) = ([grid.rows, grid.columns, grid.layers], place);
        beside[axis] = place[axis].checked_add_signed(step).filter(|&index| index < lengths[axis])?;
        let other = ground(beside)?;
        let face = match axis {
            2 => Face::between_layers(step, &own, &other),
            _ => Face::between_rectangles(axis, [width; 2], [width; 2], 0.0),
        };
        Some((face, other))
    });
    stress
        .into_iter()
        .try_for_each(|stress| balance.meet(stress))
        .and_then(|()| balance.end_layered(stencil))
        .expect(VALID)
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
        let read = |window: &Tile| Ok(self.cells(window).iter().map(|cell| cell.conductivity).collect());
        Ok(Layout { has_lenses: has_lenses(self.grid(), read)?, ..Layout::of_grid(self.grid(), sites, blocks)? })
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
        let cell =
            |[row, column, layer]: [u32; 3]| cells[window.index(row, column) * grid.layers as usize + layer as usize];
        let ground = |place| {
            Some(cell(place))
                .filter(|cell| cell.thickness > 0.0)
                .map(|cell| cell.ground(A::WIDTH * A::WIDTH, A::ANISOTROPY))
        };
        let mut balance = Balance::default();
        points.patch(|row, column, layer| {
            let place = [row, column, layer];
            assemble(&mut balance, (grid, A::WIDTH), place, ground, cell(place).boundary())
        })
    }

    fn rhs(&self, layout: &Layout, block: BlockId) -> Slab<f64> {
        let points = points_of(self, layout, block);
        points.in_order(&self.inflows(&points.stored()))
    }
}
