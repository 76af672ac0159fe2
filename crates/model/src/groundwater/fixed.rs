//! Which rows of a layered model are of fixed heads, once their coefficients have been edited.
//!
//! A tile knows that, but edited rows are no tile, and a free cell with no free neighbour looks just the same. So they list them in their annex.

use bytes::Bytes;

use crate::Patch;

/// No other sort of annex can be read from one that begins so.
const MARK: &[u8] = b"\0\0\xff\xff\xff\xff\xff\xffFIXED";

/// The unknowns, among a block's points.
pub struct FixedHeads(pub Vec<u64>);

impl FixedHeads {
    /// From a block's stored rows, if they have the list.
    pub fn of(rows: &Bytes) -> Option<Self> {
        postcard::from_bytes(Patch::annex(rows)?.strip_prefix(MARK)?).ok().map(Self)
    }

    /// The stored form of a block that has been edited.
    pub fn encode_with(&self, edited: &Patch) -> Bytes {
        edited.encode_with_annex(&postcard::to_extend(&self.0, MARK.to_vec()).expect("they are plain data"))
    }
}
