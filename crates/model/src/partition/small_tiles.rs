//! Cutting a grid into tiles so small that their edges would not otherwise lie on the lines of any coarse grid.

use super::{Census, Cutting, tiles::tiles};
use crate::{BlockInfo, Grid, Layout, Result, Tile};

/// The narrowest spacing of a coarse grid's lines.
const SPACING: u32 = 4;

impl Layout {
    /// The same grid with its tiles' edges on coarse lines, and the overlap to reach the next. Multigrid on the grid needs both.
    /// Small tiles are then uneven, and there may be room for fewer. `census` is the one that it was cut by.
    pub fn on_coarse_lines(self, census: Option<&Census>, cutting: &Cutting) -> Result<Self> {
        let mut corners = self.blocks.iter().flat_map(|block| &block.tile).map(|it| it.rows.start | it.columns.start);
        let are_aligned = corners.all(|corner| corner.is_multiple_of(SPACING));
        let Some(grid) = self.grid.filter(|_| !are_aligned || self.overlap <= SPACING) else { return Ok(self) };
        let blocks = self.blocks.len() as u32;
        if let Some(census) = census.filter(|census| census.active_cells() < grid.cells()) {
            let mut census = census.clone();
            while census.step < SPACING {
                census = census.coarsened();
            }
            let layout = Self::of_census(&census, &Cutting { blocks: Some(blocks), ..cutting.clone() })?;
            return Ok(Self { overlap: layout.overlap.max(SPACING + 1), ..layout });
        }
        let squares = Grid { rows: grid.rows.div_ceil(SPACING), columns: grid.columns.div_ceil(SPACING), ..grid };
        let (sites, tiles) = tiles(squares, &cutting.sites, blocks, false)?;
        let block = |(site, squares): (u16, Tile)| {
            let tile = super::census::places_of(&squares, SPACING, grid);
            BlockInfo::of_tile(site, tile.area() * u64::from(grid.layers), grid, tile)
        };
        Self::of_tiles(grid, sites, tiles.into_iter().map(block).collect(), SPACING + 1)
    }
}
