//! Sending a dataset, each block straight to the worker that will use it. A block is made again for each try.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
};

use axum::http::Method;
use bytes::Bytes;
use freewheel_model::{BlockId, Hash, Layout};
use futures::{
    FutureExt, StreamExt,
    future::{BoxFuture, join_all, try_join_all},
    stream,
};

use super::{Call, Client, Progress, blocks_at_once};
use crate::{
    Error, Result,
    json::{Extent, Hashed, Pinned, Place, PutRows, PutVector},
};

pub(super) struct Parcel {
    client: Client,
    layout: Arc<Layout>,
    dataset: u64,
    contents: Contents,
    make: Box<dyn Fn(BlockId) -> BoxFuture<'static, Result<Bytes>> + Send + Sync>,
    /// The blocks that some worker has taken.
    sent: BTreeMap<BlockId, Hash>,
}

enum Contents {
    Rows,
    Vector { rows: Pinned, extent: Extent },
}

impl Parcel {
    pub fn rows<F>(
        client: &Client,
        layout: &Arc<Layout>,
        dataset: u64,
        make: impl Fn(BlockId) -> F + Send + Sync + 'static,
    ) -> Self
    where
        F: Future<Output = Result<Bytes>> + Send + 'static,
    {
        let (client, layout, make) = (client.clone(), layout.clone(), Box::new(move |block| make(block).boxed()));
        Self { client, layout, dataset, contents: Contents::Rows, make, sent: BTreeMap::new() }
    }

    pub fn vector<F>(
        client: &Client,
        layout: &Arc<Layout>,
        dataset: u64,
        rows: Pinned,
        extent: Extent,
        make: impl Fn(BlockId) -> F + Send + Sync + 'static,
    ) -> Self
    where
        F: Future<Output = Result<Bytes>> + Send + 'static,
    {
        Self { contents: Contents::Vector { rows, extent }, ..Self::rows(client, layout, dataset, make) }
    }

    /// Sends every block that the cluster does not have. Called again, it replaces those lost with their worker.
    pub async fn deliver(&mut self, progress: &Progress) -> Result<Pinned> {
        let mut patience = self.client.patience();
        loop {
            let before = self.sent.len();
            match self.round(progress).await {
                Ok(()) => return Ok(Pinned { dataset: self.dataset, blocks: self.sent.values().copied().collect() }),
                Err(error) if error.is_passing() && self.sent.len() > before => patience.renew(),
                Err(error) => patience.endure(error).await?,
            }
        }
    }

    async fn round(&mut self, progress: &Progress) -> Result<()> {
        let sites = self.layout.sites.iter().map(|site| self.client.places(self.dataset, site));
        let mut places = try_join_all(sites.collect::<Vec<_>>()).await?.concat();
        if !places.iter().map(|place| BlockId(place.block)).eq(self.layout.block_ids()) {
            return Err(Error::unavailable("some site has not yet heard of the upload"));
        }
        places.retain(|place| {
            let sent = self.sent.get(&BlockId(place.block));
            !place.copies.iter().any(|copy| Some(&copy.hash) == sent)
        });
        let layouts = self.offer_layout(&places).await;
        // Neighbouring blocks share a home and a site, so taking them in order would keep only a few workers busy.
        places.sort_by_key(|place| place.block.reverse_bits());

        let (mut sent, mut outcome) = (Vec::new(), Ok(()));
        let (blocks, to_send) = (self.layout.blocks.len(), places.len());
        let sends: Vec<_> = places.iter().map(|place| self.send(place, &layouts)).collect();
        let mut sends = stream::iter(sends).buffer_unordered(blocks_at_once());
        while let Some(result) = sends.next().await {
            match result {
                Ok(receipt) => sent.push(receipt),
                Err(error) if error.is_passing() => outcome = Err(error),
                Err(error) => return Err(error),
            }
            progress.0(blocks - to_send + sent.len(), blocks);
        }
        drop(sends);
        self.sent.extend(sent);
        outcome
    }

    /// The hash by which each home knows the layout, if rows are to be checked against it.
    async fn offer_layout(&self, places: &[Place]) -> BTreeMap<String, Result<Hashed>> {
        let homes = places.iter().filter(|_| matches!(self.contents, Contents::Rows));
        let homes: BTreeSet<_> = homes.filter_map(|place| place.home.clone()).collect();
        let call = Call::post("/v1/layouts", &self.layout);
        let offers = join_all(homes.iter().map(|home| self.client.json_from(home, &call)).collect::<Vec<_>>()).await;
        homes.into_iter().zip(offers).collect()
    }

    async fn send(&self, place: &Place, layouts: &BTreeMap<String, Result<Hashed>>) -> Result<(BlockId, Hash)> {
        let (block, mirror) = (BlockId(place.block), place.mirror);
        let homeless =
            || Error::unavailable(format!("no worker at {} can take block {block}", self.layout.site_of(block)));
        let home = place.home.as_ref().ok_or_else(homeless)?;
        let put = |kind| Call::new(Method::PUT, format!("/v1/datasets/{}/blocks/{block}/{kind}", self.dataset));
        let call = match self.contents {
            Contents::Rows => put("rows").query(PutRows { layout: layouts[home].clone()?.hash, mirror }),
            Contents::Vector { ref rows, extent } => {
                put("values").query(PutVector { extent, rows: rows.dataset, rows_hash: rows.blob(block).hash, mirror })
            }
        };
        let Hashed { hash } = self.client.json_from(home, &call.bulk((self.make)(block).await?)).await?;
        Ok((block, hash))
    }
}
