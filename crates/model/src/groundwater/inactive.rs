//! Which rows of [an aquifer on any grid](super::Unstructured) are of inactive cells.
//!
//! As it is loaded, they alone are `1 · x = 0`. A time step adds storage to that, so edited rows list them in their annex.

use bytes::Bytes;

use crate::{Patch, Result, StoredRhs, error::invalid};

/// The positions of the inactive cells among a block's own rows, in order.
pub struct InactiveRows(Vec<u32>);

impl InactiveRows {
    /// From a block's stored rows and its model's own right-hand side.
    pub fn of(rows: &Bytes, rhs: &Bytes) -> Result<Self> {
        let damaged = || invalid!("a block does not fit its model; load the model again");
        if let Some(annex) = Patch::annex(rows).filter(|annex| !annex.is_empty()) {
            return postcard::from_bytes(&annex).map(Self).map_err(|_| damaged());
        }
        let patch = Patch::decode(rows.clone())?;
        let b = StoredRhs::decode(rhs.clone(), patch.stored_rows()).ok_or_else(damaged)?.values;
        let mut rows = patch.cursor();
        let is_inactive = |&point: &usize| b[point] == 0.0 && !patch.has_terms(point) && rows.row(point).1 == [1.0];
        Ok(Self((0..patch.own_rows()).filter(is_inactive).map(|point| point as u32).collect()))
    }

    pub fn contains(&self, position: u32) -> bool {
        self.0.binary_search(&position).is_ok()
    }

    /// The stored form of the same block once it has been edited.
    pub fn encode_with(&self, edited: &Patch) -> Bytes {
        edited.encode_with_annex(&postcard::to_stdvec(&self.0).expect("they are plain data"))
    }
}
