//! Making sure that every site's copy of a Zarr store is the same, before its workers make their blocks from it.

use std::collections::{BTreeMap, BTreeSet};

use freewheel_layered::Inventory;
use freewheel_model::{Cutting, Hash, Layout, Tile};
use futures::future::try_join_all;

use super::{Call, Client, Layered, ReadBy, Transport};
use crate::{
    Error, Result, blocking,
    json::{TakeInventory, Worker},
};

/// How many of a site's workers share the hashing of a copy that is not sealed.
const MOST_PARTS: usize = 64;

type Parts = Vec<(String, Inventory)>;

impl Client {
    /// Cuts a model, compares the copies of its store, and notes in the layout what they hold.
    pub(super) async fn cut_and_compare(&self, model: Layered, cutting: Cutting) -> Result<Layout> {
        // Workers that are threads of this process have one copy, and will be given no other night.
        if model.read_by == ReadBy::Client || matches!(self.shared.transport, Transport::Embedded(_)) {
            return self.cut_layered(model, cutting).await;
        }
        // Which chunks a site needs matters only if it lacks some. Usually it has all, and nothing need wait for the cut.
        let (mut origin, sites) = (model.origin.clone(), cutting.sites.clone());
        let sites = BTreeSet::from_iter(sites.iter().map(|site| site.name.as_str()));
        let (layout, parts) =
            tokio::join!(self.cut_layered(model, cutting), self.inventories(&origin.store, sites, |_| Vec::new()));
        let layout = layout?;
        let hashes = blocking(move || {
            Ok(parts
                .ok()
                .filter(|parts| Inventory::are_complete(parts))
                .and_then(|parts| Inventory::compare(&parts).ok()))
        });
        let hashes = match hashes.await? {
            Some(hashes) => hashes,
            None => self.compare_copies(&layout, &origin.store).await?,
        };
        origin.variables = hashes.into_iter().map(|(name, hash)| (name, Some(hash))).collect();
        Ok(Layout { origin: Some(origin), ..layout })
    }

    /// The hash of each variable of a store that fits this layout, unless its copies differ.
    pub(super) async fn compare_copies(&self, layout: &Layout, store: &str) -> Result<BTreeMap<String, Hash>> {
        let needs = |site: &str| {
            let tiles = layout.blocks_at(site).filter_map(|block| layout.tile(block));
            tiles.map(|(grid, tile)| grid.around(tile, layout.overlap + 1)).collect()
        };
        let mut patience = self.patience();
        loop {
            match self.inventories(store, layout.distinct_sites(), needs).await {
                Err(error) => patience.endure(error).await?,
                Ok(parts) => return blocking(move || Ok(Inventory::compare(&parts)?)).await,
            }
        }
    }

    async fn inventories(
        &self,
        store: &str,
        sites: BTreeSet<&str>,
        needs: impl Fn(&str) -> Vec<Tile>,
    ) -> Result<Parts> {
        let (cluster, mut parts) = (self.cluster().await?, Vec::new());
        for site in sites {
            let (workers, tiles) = (quick(cluster.workers.iter().filter(|worker| worker.site == site)), needs(site));
            if workers.is_empty() {
                return Err(Error::unavailable(format!("no worker at {site} can read the store")));
            }
            for (part, worker) in workers.iter().enumerate() {
                let take = TakeInventory {
                    path: store.into(),
                    tiles: tiles.clone(),
                    part: [part as u32, workers.len() as u32],
                };
                let (call, api) = (Call::post("/v1/inventories", &take).slow(), &worker.api);
                parts.push(async move { Ok::<_, Error>((site.to_owned(), self.json_from(api, &call).await?)) });
            }
        }
        try_join_all(parts).await
    }
}

/// Those that can take equal shares of some work without holding it up.
pub(super) fn quick<'a>(workers: impl Iterator<Item = &'a Worker>) -> Vec<&'a Worker> {
    let mut workers = Vec::from_iter(workers.filter(|worker| worker.alive));
    workers.sort_by(|a, b| (a.set_aside.is_some().cmp(&b.set_aside.is_some())).then(b.speed.total_cmp(&a.speed)));
    let Some(&best) = workers.first() else { return workers };
    workers.retain(|worker| 2.0 * worker.speed >= best.speed && worker.set_aside.is_some() == best.set_aside.is_some());
    workers.truncate(MOST_PARTS);
    workers
}
