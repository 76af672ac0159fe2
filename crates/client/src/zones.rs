//! Budgets by zone. The client reads the array of zones, and the workers at each site sum the flows of their own blocks.

use std::{collections::BTreeMap, sync::Arc};

use axum::http::Method;
use freewheel_layered::results::{Content, ZoneAccounts, ZoneRuns, Zones};
use freewheel_model::BlockId;
use futures::{StreamExt, TryStreamExt, stream};

use super::{Call, Progress, Reader, blocks_at_once};
use crate::{
    Error, Result, blocking,
    json::{ZoneBudget, ZoneOrder},
};

/// Few enough that a worker answers before a second is asked.
const BLOCKS_PER_ORDER: usize = 4;

impl Reader {
    pub async fn zone_budgets(&self, zones: &Arc<Zones>, progress: &Progress) -> Result<Vec<ZoneBudget>> {
        self.grid_for(&Content::Flows).await?;
        let mut by_home = BTreeMap::<_, Vec<_>>::new();
        for block in self.layout.block_ids() {
            by_home.entry((self.layout.site_of(block), self.rows.home(block).await?)).or_default().push(block);
        }
        // Every home's first order comes before any home's second.
        let mut batches =
            Vec::from_iter(by_home.values().flat_map(|blocks| blocks.chunks(BLOCKS_PER_ORDER).enumerate()));
        batches.sort_by_key(|&(turn, _)| turn);
        let orders = Vec::from_iter(batches.iter().map(|(_, blocks)| self.order_zones(zones.clone(), blocks)));
        let (mut orders, mut parts) =
            (stream::iter(orders).buffer_unordered(blocks_at_once().max(by_home.len())), BTreeMap::new());
        while let Some(found) = orders.try_next().await? {
            parts.extend(found);
            progress.0(parts.len(), self.layout.blocks.len());
        }
        // In order of block, so that the sums are the same to the bit each time.
        let mut all = ZoneAccounts::default();
        parts.into_values().for_each(|part| all.merge(part));
        Ok(ZoneBudget::all(all, &self.layout.legend))
    }

    async fn order_zones(&self, zones: Arc<Zones>, blocks: &[BlockId]) -> Result<Vec<(BlockId, ZoneAccounts)>> {
        let (job, snapshot) = (self.job.id, self.snapshot());
        let tiles =
            Vec::from_iter(blocks.iter().filter_map(|&block| Some((block, self.layout.tile(block)?.1.clone()))));
        let order = blocking(move || {
            let blocks = tiles.iter().map(|(block, tile)| Ok((*block, zones.around(tile)?))).collect::<Result<_>>()?;
            Ok(postcard::to_stdvec(&ZoneOrder { job, snapshot, blocks }).expect("it is plain data"))
        });
        let call = Call::new(Method::POST, "/v1/zone-budgets").bulk(order.await?.into());
        self.rows.ask_home_first(blocks[0], &call, |bytes| postcard::from_bytes(&bytes).ok()).await
    }

    /// To be called at the worker that was given these blocks.
    pub async fn sum_zones(&self, blocks: Vec<(BlockId, ZoneRuns)>) -> Result<Vec<(BlockId, ZoneAccounts)>> {
        let grid = self.grid_for(&Content::Flows).await?;
        let tile = |(block, _): &(BlockId, _)| self.layout.blocks.get(block.index())?.tile.clone();
        let tiles = blocks.iter().map(tile).collect::<Option<Vec<_>>>().filter(|it| it.len() <= BLOCKS_PER_ORDER);
        let tiles = tiles.ok_or(Error::invalid("those are too many blocks, or not the model's"))?;
        let rims = &self.rims(&tiles).await?;
        let sum = |((block, zones), tile): ((BlockId, ZoneRuns), _)| async move {
            let around = grid.around(&tile, 1);
            let pieces = self.pieces_of(block, &Content::Flows, &[tile], rims).await?;
            blocking(move || Ok((block, zones.account(&pieces[0], &around, grid.layers)?))).await
        };
        futures::future::try_join_all(Vec::from_iter(blocks.into_iter().zip(tiles).map(sum))).await
    }
}
