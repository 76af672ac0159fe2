//! The numbers of a block's own rows, as a blob of their own.
//!
//! They are all that is needed of a model to read a block of a result, and on a grid take a thousandth of its rows' bytes.
//! So they leave a site first. A list is kept in the dataset of the rows, and goes when that does.

use bytes::Bytes;
use freewheel_model::{BlockId, Hash, Layout, Outline, Patch, Slab};
use serde::{Deserialize, Serialize};

use crate::BlobName;

#[derive(Serialize, Deserialize)]
pub struct RowList {
    /// That of the rows which it was made from.
    rows: Hash,
    /// For each run of consecutive numbers: how far it begins after the last one's end, and its length.
    runs: Vec<(u64, u32)>,
}

impl RowList {
    const FIRST: u32 = 1 << 30;

    /// Whether a result can be read with these lists alone. No other site has the manifests of a model that lies at one,
    /// and only its equations tell which cells of an aquifer from tables are inactive.
    pub fn is_enough_for(layout: &Layout) -> bool {
        !layout.is_aquifer && layout.block_ids().any(|block| layout.site_of(block) != layout.site_of(BlockId(0)))
    }

    /// The block under which this one's list is stored.
    pub fn block_for(block: BlockId) -> BlockId {
        BlockId(Self::FIRST | block.0)
    }

    /// The block whose list is stored under this one, if any is.
    pub fn listed_by(block: BlockId) -> Option<BlockId> {
        block.0.checked_sub(Self::FIRST).filter(|&it| it < Layout::MAX_BLOCKS).map(BlockId)
    }

    /// Makes the blob, unless these bytes are no rows.
    pub fn blob_of(rows: BlobName, bytes: Bytes) -> Option<(BlobName, Bytes)> {
        let Outline { ids, own_rows, .. } = Outline::of(&Patch::decode(bytes).ok()?);
        let mut end = 0;
        let run = |run: &[u64]| {
            let gap = run[0].wrapping_sub(std::mem::replace(&mut end, run[0] + run.len() as u64));
            (gap, run.len() as u32)
        };
        let runs = ids[..own_rows].chunk_by(|one, next| one + 1 == *next).map(run).collect();
        let bytes = crate::post::encode(&Self { rows: rows.hash, runs });
        Some((BlobName { block: Self::block_for(rows.block), hash: Hash::of(&bytes), ..rows }, bytes))
    }

    /// `None` unless these bytes list the rows with this hash.
    pub fn numbers(rows: Hash, bytes: &[u8]) -> Option<Slab<u64>> {
        let Self { runs, .. } = postcard::from_bytes(bytes).ok().filter(|list: &Self| list.rows == rows)?;
        let (count, mut end) = (runs.iter().map(|&(_, length)| u64::from(length)).sum::<u64>(), 0_u64);
        let run = |(gap, length): (u64, u32)| {
            let start = end.wrapping_add(gap);
            end = start.saturating_add(length.into());
            start..end
        };
        (count <= Layout::MAX_POINTS).then(|| runs.into_iter().flat_map(run).collect())
    }
}
