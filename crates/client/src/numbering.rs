//! Comparing which unknowns the blocks of two models own. Only runs of row numbers travel.

use std::sync::Arc;

use freewheel_model::{BlockId, Layout};
use futures::{StreamExt, TryStreamExt, stream};

use super::{Client, blocks_at_once, holders::Holders};
use crate::{
    Error, Result,
    json::{Extent, Pinned},
};

impl Client {
    /// The first block that differs, given the layouts and the rows of two models that are cut alike.
    pub async fn block_with_other_unknowns(&self, models: [(&Arc<Layout>, Pinned); 2]) -> Result<Option<BlockId>> {
        let [(layout, rows), (other_layout, other_rows)] = models;
        let (rows, other_rows) = (&Holders::new(self, layout, rows)?, &Holders::new(self, other_layout, other_rows)?);
        let is_evident = |block| {
            let info = layout.block(block);
            let is_one_run = info.span.end - info.span.start == u64::from(info.rows);
            is_one_run || rows.full_tile(block).is_some_and(|tile| Some(tile) == other_rows.full_tile(block))
        };
        let compare = |block| async move {
            let (ids, others) = tokio::try_join!(rows.ids(block, Extent::Own), other_rows.ids(block, Extent::Own))?;
            Ok::<_, Error>((*ids != *others).then_some(block))
        };
        let comparisons = Vec::from_iter(layout.block_ids().filter(|&block| !is_evident(block)).map(compare));
        let mut comparisons = stream::iter(comparisons).buffered(blocks_at_once());
        while let Some(differing) = comparisons.try_next().await? {
            if differing.is_some() {
                return Ok(differing);
            }
        }
        Ok(None)
    }
}
