//! The layout of a grid that has inactive cells: tiles that are trimmed to the active ones, and cost the same.

use std::borrow::Cow;

use super::{
    Census, Cutting, DEFAULT_OVERLAP,
    bisection::{Piece, bisect},
    overlap,
    shares::blocks_by_site,
    tiles::{alignment, position_along_curve},
};
use crate::{BlockInfo, Layout, Result, Tile, error::ensure};

/// A block is made from arrays over its whole tile, however few of the cells are active. Unless the user chose the
/// number of blocks, a tile has at most this many cells, which is 16 times the usual. A huge model's may be twice that.
const LARGEST_TILE: u64 = 1 << 22;

impl Layout {
    /// Cuts a grid whose active cells have been counted. The matrix is taken to be as for [`tiled`](Self::tiled).
    pub fn of_census(census: &Census, cutting: &Cutting) -> Result<Self> {
        let (grid, active) = (census.grid, census.active_cells());
        ensure!(active > 0, "no cell of the grid is active");
        let mut blocks = cutting.blocks_for(active);
        if active == grid.cells() {
            return Self::of_grid(grid, &cutting.sites, blocks);
        }
        let largest = LARGEST_TILE * if active > u64::from(blocks) * (LARGEST_TILE / 10) { 2 } else { 1 };
        loop {
            let (step, sites, tiles) = trimmed_tiles(census, cutting, blocks)?;
            let mut areas = tiles.iter().filter_map(|block| block.tile.as_ref()).map(Tile::area);
            let may_have_more =
                cutting.blocks.is_none() && tiles.len() == blocks as usize && 2 * blocks <= cutting.most_blocks;
            if may_have_more && areas.any(|area| area * u64::from(grid.layers) > largest) {
                blocks *= 2;
                continue;
            }
            let layout = Self::of_tiles(grid, sites, tiles, DEFAULT_OVERLAP)?;
            // More than a cell of the coarse grid would not be used.
            return Ok(Self { overlap: overlap::for_tiles(&layout).min(DEFAULT_OVERLAP.max(step + 1)), ..layout });
        }
    }
}

/// The number that the tiles' edges are multiples of, the sites that get a tile, and the blocks.
fn trimmed_tiles(census: &Census, cutting: &Cutting, blocks: u32) -> Result<(u32, Vec<String>, Vec<BlockInfo>)> {
    let blocks = u64::from(blocks).min(census.occupied()) as u32;
    let (sites, counts) = blocks_by_site(&cutting.sites, blocks)?;
    let census = aligned(census, blocks);
    let mut pieces = bisect(&census, &counts, cutting.threads);
    let rows_for_a_cost = census.active_cells() as f64 / pieces.iter().map(|piece| piece.cost).sum::<f64>();

    let (mut rest, mut tiles) = (&mut pieces[..], Vec::new());
    for (site, count) in (0..=u16::MAX).zip(counts) {
        let own = rest.split_off_mut(..count as usize).expect("there is a piece for each block");
        let territory = own.iter().fold(own[0].squares.clone(), |all, piece| all.hull(&piece.squares));
        own.sort_by_cached_key(|piece| position_along_curve(&territory, &piece.squares));
        tiles.extend(own.iter().map(|Piece { squares, cost }| BlockInfo {
            cost: ((cost * rows_for_a_cost) as u32).max(1),
            ..BlockInfo::of_tile(site, census.total(squares).cells, census.grid, census.places(squares))
        }));
    }
    Ok((census.step, sites, tiles))
}

/// The census by squares as wide as tiles of this size should be aligned, if that leaves a square for each.
fn aligned(census: &Census, blocks: u32) -> Cow<'_, Census> {
    let step = alignment(census.occupied() * u64::from(census.step).pow(2), blocks as usize);
    let mut census = Cow::Borrowed(census);
    while census.step < step {
        match census.coarsened() {
            coarser if coarser.occupied() >= blocks.into() => census = Cow::Owned(coarser),
            _ => break,
        }
    }
    census
}
