//! Whether blocks list each other as neighbours.
//!
//! A block waits for letters from all that it lists, so if one of those does not list it in return, no snapshot is ever
//! completed and the certificate's own checks are never reached. But no process sees all blocks. So each adds a hash for
//! every link as it leaves, and subtracts one for every link as it arrives, and the sums go up with the run's progress.

use freewheel_model::{BlockId, Hash, Layout, Patch};
use serde::{Deserialize, Serialize};

#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct Mutuality {
    /// Says which blocks have been counted. While units move, one may be counted twice and another not at all.
    blocks: u64,
    links: u64,
}

impl Mutuality {
    pub fn of(patch: &Patch) -> Self {
        let (me, others) = (patch.block, patch.neighbours.iter().map(|neighbour| neighbour.block));
        let links = others.map(|other| hash(me, other).wrapping_sub(hash(other, me))).fold(0, u64::wrapping_add);
        Self { blocks: hash(me, me), links }
    }

    pub fn include(&mut self, other: Self) {
        (self.blocks, self.links) = (self.blocks.wrapping_add(other.blocks), self.links.wrapping_add(other.links));
    }

    /// False until each block has been counted exactly once.
    pub fn is_broken(self, layout: &Layout) -> bool {
        self.links != 0 && self.blocks == layout.block_ids().map(|it| hash(it, it)).fold(0, u64::wrapping_add)
    }
}

fn hash(from: BlockId, to: BlockId) -> u64 {
    u64::from_le_bytes(Hash::of([from.0, to.0].map(u32::to_le_bytes).as_flattened()).0.as_chunks().0[0])
}
