//! Deciding which block owns each unknown, and which site holds each block.

mod shares;
mod tiles;

pub use shares::SiteShare;

use crate::Layout;

/// The overlap that suits the tiles of a thin grid.
pub const DEFAULT_OVERLAP: u32 = 8;

/// How many blocks suit a system and so many workers.
pub fn default_blocks(unknowns: u64, workers: usize) -> u32 {
    /// Small enough to move between machines in a moment, and large enough that the overlap adds only a fifth.
    const USUAL_ROWS: u64 = 256_000;
    /// Below this a block's messages cost more than its arithmetic.
    const FEWEST_ROWS: u64 = 16_000;
    let even = unknowns.div_ceil(USUAL_ROWS).next_multiple_of(workers.max(1) as u64);
    even.min(unknowns / FEWEST_ROWS).clamp(1, Layout::MAX_BLOCKS.into()) as u32
}
