//! How a system is cut into blocks and shared among sites: small enough for every worker to hold.

use std::{fmt, ops::Range};

use serde::{Deserialize, Serialize};

/// A block of unknowns. It keeps its id when it moves to another machine.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct BlockId(pub u32);

impl BlockId {
    pub fn index(self) -> usize {
        self.0 as usize
    }
}

impl fmt::Display for BlockId {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.0.fmt(f)
    }
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Layout {
    pub unknowns: u64,
    pub nonzeros: u64,
    /// Whether A equals its transpose, to rounding.
    pub symmetric: bool,
    /// Present if the unknowns are the cells of a layered grid, and the blocks are tiles of it.
    pub grid: Option<Grid>,
    /// How many layers of its neighbours' rows are stored with each block.
    pub overlap: u32,
    pub sites: Vec<String>,
    /// A site's blocks are consecutive, and blocks with close ids tend to be close in the system.
    pub blocks: Vec<BlockInfo>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct BlockInfo {
    /// An index into [`Layout::sites`].
    pub site: u16,
    /// How many rows the block owns. Never zero.
    pub rows: u32,
    /// The shortest range of row numbers that holds them all.
    pub span: Range<u64>,
    pub tile: Option<Tile>,
}

/// Cell (row, column, layer) is unknown `(row * columns + column) * layers + layer`, and is coupled only to the six
/// cells that share a face with it. An inactive cell has a row with nothing but a diagonal.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Grid {
    pub rows: u32,
    pub columns: u32,
    pub layers: u32,
}

/// A rectangle of a grid, through all its layers.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Tile {
    pub rows: Range<u32>,
    pub columns: Range<u32>,
}

impl Layout {
    pub fn block(&self, id: BlockId) -> &BlockInfo {
        &self.blocks[id.index()]
    }

    pub fn block_ids(&self) -> impl Iterator<Item = BlockId> + use<> {
        (0..self.blocks.len() as u32).map(BlockId)
    }

    pub fn site_of(&self, id: BlockId) -> &str {
        &self.sites[usize::from(self.block(id).site)]
    }

    pub fn blocks_at<'a>(&'a self, site: &'a str) -> impl Iterator<Item = BlockId> + 'a {
        self.block_ids().filter(move |&id| self.site_of(id) == site)
    }
}
