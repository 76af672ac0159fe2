//! Making sure that every site's copy of a Zarr store is the same, before its workers make their blocks from it.

use freewheel_layered::Inventory;
use freewheel_model::Layout;
use futures::future::try_join_all;

use super::{Call, Client, assembly::origin};
use crate::{Error, Result, blocking, json::TakeInventory};

/// How many of a site's workers share the hashing of a copy that is not sealed.
const MOST_PARTS: usize = 64;

impl Client {
    pub(super) async fn compare_copies(&self, layout: &Layout) -> Result<()> {
        if layout.sites.len() < 2 {
            return Ok(());
        }
        let mut patience = self.patience();
        loop {
            match self.compare_copies_once(layout).await {
                Err(error) => patience.endure(error).await?,
                same => return same,
            }
        }
    }

    async fn compare_copies_once(&self, layout: &Layout) -> Result<()> {
        let (origin, grid, cluster) = (origin(layout)?, layout.grid.expect("it has an origin"), self.cluster().await?);
        let mut parts = Vec::new();
        for site in &layout.sites {
            let workers = cluster.workers.iter().filter(|worker| worker.site == *site && worker.alive);
            let workers = Vec::from_iter(workers.take(if origin.seals.is_empty() { MOST_PARTS } else { 1 }));
            if workers.is_empty() {
                return Err(Error::unavailable(format!("no worker at {site} can read the store")));
            }
            let tiles = layout.blocks_at(site).filter_map(|block| layout.block(block).tile.as_ref());
            let tiles = Vec::from_iter(tiles.map(|tile| grid.around(tile, layout.overlap + 1)));
            for (part, worker) in workers.iter().enumerate() {
                let part = [part as u32, workers.len() as u32];
                let take = TakeInventory { path: origin.store.clone(), tiles: tiles.clone(), part };
                let (call, api) = (Call::post("/v1/inventories", &take).slow(), &worker.api);
                parts.push(async move { Ok::<_, Error>((site.clone(), self.json_from(api, &call).await?)) });
            }
        }
        let parts = try_join_all(parts).await?;
        blocking(move || Ok(Inventory::compare(&parts)?)).await
    }
}
