//! Making sure that every site's copy of a Zarr store is the same, before its workers make their blocks from it.

use std::collections::BTreeMap;

use freewheel_layered::Inventory;
use freewheel_model::{Hash, Layout};
use futures::future::try_join_all;

use super::{Call, Client, Transport, assembly::origin};
use crate::{Error, Result, blocking, json::TakeInventory};

/// How many of a site's workers share the hashing of a copy that is not sealed.
const MOST_PARTS: usize = 64;

impl Client {
    /// Compares the copies of a layout's store, and notes in the layout what they hold.
    pub(super) async fn pin_store(&self, layout: &mut Layout) -> Result<()> {
        // Workers that are threads of this process have one copy, and will be given no other night.
        if matches!(self.shared.transport, Transport::Embedded(_)) {
            return Ok(());
        }
        let mut origin = origin(layout)?.clone();
        let hashes = self.compare_copies(layout, &origin.store).await?;
        origin.variables = hashes.into_iter().map(|(name, hash)| (name, Some(hash))).collect();
        layout.origin = Some(origin);
        Ok(())
    }

    /// The hash of each variable of a store that fits this layout, unless its copies differ.
    pub(super) async fn compare_copies(&self, layout: &Layout, store: &str) -> Result<BTreeMap<String, Hash>> {
        let mut patience = self.patience();
        loop {
            match self.compare_copies_once(layout, store).await {
                Err(error) => patience.endure(error).await?,
                same => return same,
            }
        }
    }

    async fn compare_copies_once(&self, layout: &Layout, store: &str) -> Result<BTreeMap<String, Hash>> {
        let (grid, cluster) = (layout.grid.expect("it has an origin"), self.cluster().await?);
        let mut parts = Vec::new();
        for site in layout.distinct_sites() {
            let workers = cluster.workers.iter().filter(|worker| worker.site == *site && worker.alive);
            let workers = Vec::from_iter(workers.take(MOST_PARTS));
            if workers.is_empty() {
                return Err(Error::unavailable(format!("no worker at {site} can read the store")));
            }
            let tiles = layout.blocks_at(site).filter_map(|block| layout.block(block).tile.as_ref());
            let tiles = Vec::from_iter(tiles.map(|tile| grid.around(tile, layout.overlap + 1)));
            for (part, worker) in workers.iter().enumerate() {
                let part = [part as u32, workers.len() as u32];
                let take = TakeInventory { path: store.into(), tiles: tiles.clone(), part };
                let (call, api) = (Call::post("/v1/inventories", &take).slow(), &worker.api);
                parts.push(async move { Ok::<_, Error>((site.to_owned(), self.json_from(api, &call).await?)) });
            }
        }
        let parts = try_join_all(parts).await?;
        blocking(move || Ok(Inventory::compare(&parts)?)).await
    }
}
