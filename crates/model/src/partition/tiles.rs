//! Cutting a full grid into tiles of whole columns, in time proportional to the number of tiles.
//!
//! Each site gets a band of grid rows, so it borders at most two others along one straight line each. A band is cut
//! into strips and a strip into tiles. A strip with one tile more is that much taller, so any number of tiles come
//! out equal in area. They are numbered along a Hilbert curve, so any run of ids is a compact region.

use std::ops::Range;

use super::shares::{Part, SiteShare, blocks_by_site, divide};
use crate::{BlockInfo, Grid, Layout, Result, Tile, error::ensure};

impl Layout {
    /// Cuts a grid into `blocks` near-square tiles, or into as many as it has room for.
    ///
    /// The matrix is taken to be symmetric and not closed, with every face open. Correct those fields if not.
    pub fn tiled(grid: Grid, sites: &[SiteShare], blocks: u32, overlap: u32) -> Result<Self> {
        let unknowns = grid.cells();
        ensure!((1..=Self::MAX_UNKNOWNS).contains(&unknowns), "a grid cannot have {unknowns} cells");
        let (sites, tiles) = tiles(grid, sites, blocks, true)?;
        let block =
            |(site, tile): SitedTile| BlockInfo::of_tile(site, tile.area() * u64::from(grid.layers), grid, tile);
        Self::of_tiles(grid, sites, tiles.into_iter().map(block).collect(), overlap)
    }

    pub(super) fn of_tiles(grid: Grid, sites: Vec<String>, blocks: Vec<BlockInfo>, overlap: u32) -> Result<Self> {
        let unknowns = grid.cells();
        let layout = Self { unknowns, symmetric: true, grid: Some(grid), overlap, sites, blocks, ..Self::default() };
        let nonzeros = grid.full_nonzeros().min(7 * layout.active());
        layout.validate().map(|()| Self { nonzeros, ..layout })
    }

    /// The same, with the overlap that suits the tiles.
    pub fn of_grid(grid: Grid, sites: &[SiteShare], blocks: u32) -> Result<Self> {
        let layout = Self::tiled(grid, sites, blocks, super::DEFAULT_OVERLAP)?;
        Ok(Self { overlap: super::overlap::for_tiles(&layout), ..layout })
    }
}

pub(super) const WIDEST_ALIGNMENT: u32 = 16;

type SitedTile = (u16, Tile);

/// The sites that get a tile, and the tiles in order of id. They are more even if they need not be `aligned`.
pub(crate) fn tiles(
    grid: Grid,
    sites: &[SiteShare],
    blocks: u32,
    aligned: bool,
) -> Result<(Vec<String>, Vec<SitedTile>)> {
    if grid.columns > grid.rows {
        // Bands run the short way, to keep the cuts between sites small.
        let (names, tiles) = tiles(Grid { rows: grid.columns, columns: grid.rows, ..grid }, sites, blocks, aligned)?;
        let turn = |(site, Tile { rows, columns })| (site, Tile { rows: columns, columns: rows });
        return Ok((names, tiles.into_iter().map(turn).collect()));
    }
    let sites = &sites[..sites.len().min(grid.rows as usize)];
    let mut blocks = u64::from(blocks).min(grid.whole().area()) as u32;
    let (names, counts, bands) = loop {
        let (names, counts) = blocks_by_site(sites, blocks)?;
        let band = |&count: &u32| Part { weight: count.into(), least: count.div_ceil(grid.columns) };
        let bands: Vec<_> = counts.iter().map(band).collect();
        if bands.iter().map(|band| band.least).sum::<u32>() <= grid.rows {
            break (names, counts, bands);
        }
        blocks -= 1;
    };

    let step = if aligned { alignment(grid.whole().area(), blocks as usize) } else { 1 };
    let mut tiles = Vec::new();
    for (site, (rows, &count)) in divide(grid.rows, &bands, step).zip(&counts).enumerate() {
        let band = Tile { rows, columns: 0..grid.columns };
        let mut own = cut_band(&band, count, step);
        own.sort_by_cached_key(|tile| position_along_curve(&band, tile));
        tiles.extend(own.into_iter().map(|tile| (site as u16, tile)));
    }
    Ok((names, tiles))
}

/// Tiles' edges lie at multiples of this, so that they can be the lines of a coarse grid. That moves an edge by at most
/// a sixteenth of a tile's side, or an eighth if tiles are tiny.
pub(super) fn alignment(area: u64, blocks: usize) -> u32 {
    let side = (area / blocks as u64).isqrt();
    1 << (side / 8).clamp(4, WIDEST_ALIGNMENT.into()).min(side / 4).max(1).ilog2()
}

fn cut_band(band: &Tile, count: u32, step: u32) -> Vec<Tile> {
    let (height, width) = (band.rows.len() as u32, band.columns.len() as u32);
    let square = (f64::from(count) * f64::from(height) / f64::from(width)).sqrt().round() as u32;
    let strips = square.clamp(count.div_ceil(width), count.min(height));
    let counts = divide(count, &vec![Part { weight: 1.0, least: 1 }; strips as usize], 1)
        .map(|tiles| Part { weight: tiles.len() as f64, least: 1 })
        .collect::<Vec<_>>();
    let mut tiles = Vec::new();
    for (rows, count) in divide(height, &counts, step).zip(&counts) {
        let rows = band.rows.start + rows.start..band.rows.start + rows.end;
        let equal = vec![Part { weight: 1.0, least: 1 }; count.weight as usize];
        tiles.extend(divide(width, &equal, step).map(|columns| Tile { rows: rows.clone(), columns }));
    }
    tiles
}

/// The band is seen as a row of squares, each filled by a Hilbert curve that ends where the next begins.
pub(super) fn position_along_curve(band: &Tile, tile: &Tile) -> u64 {
    const SIDE: u64 = 1 << 12;
    let axis = |band: &Range<u32>, tile: &Range<u32>| {
        let length = band.len() as f64;
        (length, (f64::from(tile.start - band.start) + tile.len() as f64 / 2.0) / length)
    };
    let (down, across) = (axis(&band.rows, &tile.rows), axis(&band.columns, &tile.columns));
    let (long, short) = if down.0 > across.0 { (down, across) } else { (across, down) };
    let along = (long.1 * (long.0 / short.0).round() * SIDE as f64) as u64;
    let (mut x, mut y, mut position) = (along % SIDE, (short.1 * SIDE as f64) as u64, along / SIDE);
    for half in (0..SIDE.ilog2()).rev().map(|level| 1 << level) {
        let quadrant;
        (quadrant, x, y) = match (x >= half, y >= half) {
            (false, false) => (0, y, x),
            (false, true) => (1, x, y - half),
            (true, true) => (2, x - half, y - half),
            (true, false) => (3, half - 1 - y, 2 * half - 1 - x),
        };
        position = 4 * position + quadrant;
    }
    position
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn tiles_that_need_not_be_aligned_are_even_to_a_tenth() {
        for (side, blocks) in [(1732, 96), (1000, 37), (15_812, 8000)] {
            let grid = Grid { rows: side, columns: side, layers: 8 };
            let (_, tiles) = tiles(grid, &SiteShare::equal(["a", "b", "c"]), blocks, false).unwrap();
            let largest = tiles.iter().map(|(_, tile)| tile.area()).max().unwrap();
            assert!(largest as f64 * f64::from(blocks) < 1.1 * grid.whole().area() as f64, "side {side}");
        }
    }
}
