//! Steady groundwater flow on a layered grid of squares, as [the assembler](crate::groundwater) has it.

use super::Source;
use crate::{
    BlockId, Census, Grid, Layout, Patch, Result, SiteShare, Slab, Tile,
    error::{ensure, invalid},
    groundwater::{
        self, Flaw, Formulation, Stress,
        tile::{At, Ground, Presence},
    },
    has_lenses,
    patch::TilePoints,
};

pub(super) const CELL_WIDTH: f64 = 100.0;
pub(super) const CELL_AREA: f64 = CELL_WIDTH * CELL_WIDTH;
/// The usual vertical conductivity, over that sideways.
pub(super) const ANISOTROPY: f64 = 0.1;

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

/// A grid of squares, as a function gives its cells and another their boundaries. A cell with no thickness is inactive.
pub(super) struct Squares<C, B> {
    pub width: f64,
    pub cell: C,
    pub boundary: B,
}

impl<C: Fn(At) -> groundwater::Cell, B: Fn(At) -> Option<Stress>> Squares<C, B> {
    pub fn patch(&self, points: &TilePoints) -> Patch {
        points
            .aquifer(self, Formulation::Standard, |_, flaw| invalid!("a cell {flaw}"))
            .expect("the gallery's cells are valid")
    }
}

impl<C: Fn(At) -> groundwater::Cell, B: Fn(At) -> Option<Stress>> Ground for Squares<C, B> {
    #[inline(always)]
    fn presence(&self, at: At) -> Presence {
        if (self.cell)(at).thickness() > 0.0 { Presence::Active } else { Presence::Inactive }
    }

    #[inline(always)]
    fn cell(&self, at: At) -> std::result::Result<groundwater::Cell, Flaw> {
        Ok((self.cell)(at))
    }

    fn widths(&self, _: [u32; 2]) -> [f64; 2] {
        [self.width; 2]
    }

    #[inline(always)]
    fn stresses(&self, at: At, _: bool, mut meet: impl FnMut(Stress, u16)) {
        (self.boundary)(at).into_iter().for_each(|stress| meet(stress, 0));
    }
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
        let ground = |at| cell(at).ground(A::WIDTH * A::WIDTH, A::ANISOTROPY);
        Squares { width: A::WIDTH, cell: ground, boundary: |at| cell(at).boundary() }.patch(&points)
    }

    fn rhs(&self, layout: &Layout, block: BlockId) -> Slab<f64> {
        let points = points_of(self, layout, block);
        points.in_order(&self.inflows(&points.stored()))
    }
}
