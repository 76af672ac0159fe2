//! Deciding which block owns each unknown, and which site holds each block.
//!
//! A grid is cut into tiles through its shortest axis, by a census of its active cells if it has any others. A small world is cut into runs of rows. Anything else goes to
//! the graph partitioner.

mod bisection;
mod census;
mod clusters;
mod graph;
mod groups;
pub(crate) mod overlap;
mod profile;
mod seams;
mod shares;
mod small_tiles;
mod small_world;
mod tiles;
mod trimmed;
mod weights;

use std::sync::Arc;

pub use census::{Census, Count};
pub(crate) use groups::Groups;
pub use overlap::DEFAULT_OVERLAP;
pub(crate) use seams::seams;
pub use shares::SiteShare;
use shares::blocks_by_site;
pub(crate) use small_world::{is_small_world, small_world_blocks};
pub(crate) use tiles::tiles;

use crate::{Grid, Layout, Result, matrix::Matrix, parallel};

/// How to cut a system. What is `None` is chosen to suit it. The cut does not depend on `threads`.
#[derive(Clone, Debug)]
pub struct Cutting {
    pub sites: Vec<SiteShare>,
    /// Fewer are made if there are not rows enough.
    pub blocks: Option<u32>,
    /// The most blocks that may be chosen.
    pub most_blocks: u32,
    pub overlap: Option<u32>,
    /// How many workers will share the blocks. Used only to choose their number.
    pub workers: usize,
    pub threads: usize,
    /// The layout of the model that is being loaded again.
    pub stored: Option<Arc<Layout>>,
}

impl Default for Cutting {
    /// For one site, named `local`, with one worker.
    fn default() -> Self {
        Self {
            sites: SiteShare::equal(["local"]),
            blocks: None,
            most_blocks: Layout::MAX_BLOCKS,
            overlap: None,
            workers: 1,
            threads: parallel::all_cores(),
            stored: None,
        }
    }
}

impl Cutting {
    /// How many blocks are wanted of a system with so many rows.
    pub fn blocks_for(&self, rows: u64) -> u32 {
        self.blocks.unwrap_or_else(|| default_blocks(rows, self.workers).min(self.most_blocks))
    }
}

/// How many blocks suit a system and so many workers.
pub fn default_blocks(unknowns: u64, workers: usize) -> u32 {
    /// Small enough to move between machines in a moment, and large enough that the overlap adds only a fifth.
    const USUAL_ROWS: u64 = 256_000;
    /// Below this a block's messages cost more than its arithmetic.
    const FEWEST_ROWS: u64 = 16_000;
    /// Among more, the upper tiers and the choice of each task weigh too. Blocks then grow, up to twofold, while each core keeps enough.
    const MANY: u64 = 1024;
    const ENOUGH_A_CORE: u64 = 8;
    let (workers, usual) = (workers.max(1) as u64, unknowns.div_ceil(USUAL_ROWS));
    let wanted = MANY.max(ENOUGH_A_CORE * workers).clamp(usual / 2, usual);
    let even = ((wanted + workers / 2) / workers).max(1) * workers;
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
}

/// The sites that get any of so many blocks, and the site of each block.
pub(crate) fn sited(sites: &[SiteShare], blocks: u32) -> Result<(Vec<String>, Vec<u16>)> {
    blocks_by_site(sites, blocks).map(|(sites, counts)| (sites, site_of_block(&counts)))
}

fn site_of_block(blocks_by_site: &[u32]) -> Vec<u16> {
    (0..=u16::MAX).zip(blocks_by_site).flat_map(|(site, &count)| std::iter::repeat_n(site, count as usize)).collect()
}

/// How a matrix that is a grid is cut into tiles.
#[derive(Clone, Copy)]
pub(crate) enum GridCut {
    Upright(Grid),
    /// Its short axis is the slowest, as when MODFLOW numbers one layer after another.
    ByLayers(Grid),
}

impl GridCut {
    /// `None` if tiles would be [needles](are_needles).
    pub fn choose(seen: Grid, blocks: u32) -> Option<Self> {
        let is_upright = seen.layers <= seen.rows.min(seen.columns).saturating_mul(2).max(16);
        let grid = if is_upright { seen } else { Grid { rows: seen.columns, columns: seen.layers, layers: seen.rows } };
        let cut = if is_upright { Self::Upright(grid) } else { Self::ByLayers(grid) };
        (!are_needles(grid.whole().area(), grid.layers, blocks)).then_some(cut)
    }
}

/// Whether tiles of this area of a grid would have far more surface than the graph partitioner's blocks.
pub(crate) fn are_needles(area: u64, layers: u32, blocks: u32) -> bool {
    u64::from(layers) > 16 * (area / u64::from(blocks.max(1))).isqrt()
}
