//! Choosing the overlap: the widest that does not make patches much larger than their blocks.

use super::tiles::alignment;
use crate::{BlockId, Layout, parallel, patch::Partitioned};

/// The widest overlap that is chosen for anything but a grid.
pub const DEFAULT_OVERLAP: u32 = 8;

/// How many entries the patches of so many blocks, with so many entries of their own, may hold.
fn budget(entries: u64, blocks: usize) -> u64 {
    /// Too few to matter beside the cost of a message.
    const FREE_ENTRIES: u64 = 50_000;
    entries + entries * 3 / 5 + FREE_ENTRIES * blocks as u64
}

/// The overlap for a layout whose blocks are tiles. Multigrid on the grid needs one whole cell of its coarse grid,
/// with the lines on both sides of it.
pub(crate) fn for_tiles(layout: &Layout) -> u32 {
    let tiles = || layout.block_ids().filter_map(|block| layout.any_tile(block));
    let entries = |overlap| -> u64 {
        tiles().map(|(grid, tile)| 7 * grid.around(tile, overlap).area() * u64::from(grid.layers)).sum()
    };
    let affordable =
        (2..=DEFAULT_OVERLAP).rev().find(|&overlap| entries(overlap) <= budget(entries(0), layout.blocks.len()));
    let coarse_cell =
        layout.symmetric.then(|| alignment(tiles().map(|(_, tile)| tile.area()).sum(), layout.blocks.len()) + 1);
    affordable.max(coarse_cell).unwrap_or(1)
}

/// Judged from a sample of the blocks. It is 0 where one step reaches much of the graph.
pub(crate) fn for_graph(partitioned: Partitioned, threads: usize) -> u32 {
    const SAMPLES: usize = 8;
    let blocks = partitioned.blocks.count();
    let sample = (0..blocks).step_by(blocks.div_ceil(SAMPLES));
    let entries_within = parallel::map(threads, sample, |block| {
        let mut totals: Vec<u64> = Vec::new();
        partitioned.grow(BlockId(block as u32), |distance, shell| {
            let entries: usize = shell.iter().map(|&row| partitioned.graph.entries(row as usize).len()).sum();
            totals.push(totals.last().unwrap_or(&0) + entries as u64);
            distance < DEFAULT_OVERLAP as usize && totals[distance] <= 2 * budget(totals[0], 1)
        });
        totals
    });
    let entries = |overlap: u32| entries_within.iter().map(|totals| totals.get(overlap as usize)).sum::<Option<u64>>();
    let budget = budget(entries(0).unwrap_or(0), entries_within.len());
    // Layers past the fourth save few sweeps, so they must fit in half the allowance.
    let allowed = |overlap| if overlap <= 4 { budget } else { budget.midpoint(entries(0).unwrap_or(0)) };
    let is_affordable = |&overlap: &u32| entries(overlap).is_some_and(|entries| entries <= allowed(overlap));
    (1..=DEFAULT_OVERLAP).rev().find(is_affordable).unwrap_or(0)
}
