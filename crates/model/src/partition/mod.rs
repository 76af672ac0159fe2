//! Deciding which block owns each unknown, and which site holds each block.
//!
//! A grid is cut into tiles through its shortest axis. A small world is cut into runs of rows. Anything else goes to
//! the graph partitioner.

mod clusters;
mod graph;
mod groups;
pub(crate) mod overlap;
mod shares;
mod small_world;
mod tiles;

pub(crate) use groups::Groups;
pub use overlap::DEFAULT_OVERLAP;
pub use shares::SiteShare;
use shares::blocks_by_site;
pub(crate) use small_world::is_small_world;
pub(crate) use tiles::tiles;

use crate::{Grid, Layout, Result, matrix::Matrix, parallel};

/// How to cut a system. What is `None` is chosen to suit it. The cut does not depend on `threads`.
#[derive(Clone, Debug)]
pub struct Cutting {
    pub sites: Vec<SiteShare>,
    /// Fewer are made if there are not rows enough.
    pub blocks: Option<u32>,
    pub overlap: Option<u32>,
    /// How many workers will share the blocks. Used only to choose their number.
    pub workers: usize,
    pub threads: usize,
}

impl Default for Cutting {
    /// For one site, named `local`, with one worker.
    fn default() -> Self {
        Self {
            sites: SiteShare::equal(["local"]),
            blocks: None,
            overlap: None,
            workers: 1,
            threads: parallel::all_cores(),
        }
    }
}

/// How many blocks suit a system and so many workers.
pub fn default_blocks(unknowns: u64, workers: usize) -> u32 {
    /// Small enough to move between machines in a moment, and large enough that the overlap adds only a fifth.
    const USUAL_ROWS: u64 = 256_000;
    /// Below this a block's messages cost more than its arithmetic.
    const FEWEST_ROWS: u64 = 16_000;
    let even = unknowns.div_ceil(USUAL_ROWS).next_multiple_of(workers.max(1) as u64);
    even.min(unknowns / FEWEST_ROWS).clamp(1, Layout::MAX_BLOCKS.into()) as u32
}

/// Which block owns each row, and which site holds each block.
pub(crate) struct Owners {
    pub sites: Vec<String>,
    pub site_of_block: Vec<u16>,
    pub block_of_row: Vec<u32>,
}

impl Owners {
    pub fn given(block_of_row: Vec<u32>, sites: &[SiteShare]) -> Result<Self> {
        let (sites, site_of_block) = sited(sites, block_of_row.iter().max().map_or(0, |last| last.saturating_add(1)))?;
        Ok(Self { sites, site_of_block, block_of_row })
    }

    pub fn of_graph(graph: &Matrix, sites: &[SiteShare], blocks: u32, threads: usize) -> Result<Self> {
        let (sites, counts) = blocks_by_site(sites, blocks)?;
        Ok(Self { sites, site_of_block: site_of_block(&counts), block_of_row: graph::owners(graph, &counts, threads)? })
    }

    /// For a grid whose short axis is its rows or its columns, as when MODFLOW numbers one layer after another.
    pub fn of_turned_grid(grid: Grid, sites: &[SiteShare], blocks: u32, threads: usize) -> Result<Self> {
        let through_rows = grid.rows <= grid.columns;
        let plan = Grid { rows: grid.rows.max(grid.columns), columns: grid.layers, layers: 1 };
        let (sites, tiles) = tiles(plan, sites, blocks, false)?;
        let mut owner = vec![0; plan.cells() as usize];
        for (block, (_, tile)) in (0..).zip(&tiles) {
            tile.places().for_each(|(row, column)| owner[plan.top(row, column) as usize] = block);
        }
        let mut block_of_row = vec![0; grid.cells() as usize];
        parallel::map(threads, (0..).zip(block_of_row.chunks_mut(grid.top(1, 0) as usize)), |(row, slice)| {
            for (column, line) in (0..).zip(slice.chunks_mut(grid.layers as usize)) {
                let start = plan.top(if through_rows { column } else { row }, 0) as usize;
                line.copy_from_slice(&owner[start..][..line.len()]);
            }
        });
        Ok(Self { sites, site_of_block: tiles.iter().map(|&(site, _)| site).collect(), block_of_row })
    }
}

/// The sites that get any of so many blocks, and the site of each block.
pub(crate) fn sited(sites: &[SiteShare], blocks: u32) -> Result<(Vec<String>, Vec<u16>)> {
    blocks_by_site(sites, blocks).map(|(sites, counts)| (sites, site_of_block(&counts)))
}

fn site_of_block(blocks_by_site: &[u32]) -> Vec<u16> {
    (0..=u16::MAX).zip(blocks_by_site).flat_map(|(site, &count)| std::iter::repeat_n(site, count as usize)).collect()
}

/// How a matrix that is a grid should be cut.
pub(crate) enum GridCut {
    Tiles,
    Turned,
    /// Tiles would be needles, with far more surface than the graph partitioner's blocks.
    Graph,
}

impl GridCut {
    pub fn choose(grid: Grid, blocks: u32) -> Self {
        let shortest = grid.rows.min(grid.columns);
        let upright = grid.layers <= shortest.saturating_mul(2).max(16);
        let depth = u64::from(if upright { grid.layers } else { shortest });
        let tile_side = (grid.cells() / depth / u64::from(blocks.max(1))).isqrt();
        match (depth <= 16 * tile_side, upright) {
            (true, true) => Self::Tiles,
            (true, false) => Self::Turned,
            (false, _) => Self::Graph,
        }
    }
}
