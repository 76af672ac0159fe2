//! A hash of a set that can be summed in any order (Bellare and Micciancio 1997).
//!
//! It guards against accidents, not against a worker that lies.

use freewheel_model::{BlockId, Hash};
use serde::{Deserialize, Serialize};

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Checksum(u128);

impl Checksum {
    /// Stands for "`block` used these stored rows and this right-hand side".
    pub fn of_input(block: BlockId, rows: Hash, rhs: Hash) -> Self {
        Self::of(&[&block.0.to_le_bytes(), &rows.0, &rhs.0])
    }

    /// Stands for "these rows of `from` had these values in the equations of `to`".
    pub fn of_border(from: BlockId, to: BlockId, ids: &[u64], values: &[f64]) -> Self {
        Self::of(&[&from.0.to_le_bytes(), &to.0.to_le_bytes(), bytemuck::cast_slice(ids), bytemuck::cast_slice(values)])
    }

    fn of(parts: &[&[u8]]) -> Self {
        let (mut hasher, mut bytes) = (blake3::Hasher::new(), [0; 16]);
        for part in parts {
            hasher.update(part);
        }
        hasher.finalize_xof().fill(&mut bytes);
        Self(u128::from_le_bytes(bytes))
    }
}

impl std::ops::AddAssign for Checksum {
    fn add_assign(&mut self, other: Self) {
        self.0 = self.0.wrapping_add(other.0);
    }
}
