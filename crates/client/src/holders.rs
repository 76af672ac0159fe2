//! Asking whichever worker holds a block of a dataset.

use std::{
    collections::{BTreeMap, BTreeSet},
    convert::Infallible,
    ops::Range,
    sync::{Arc, Mutex},
};

use axum::http::Method;
use bytes::Bytes;
use freewheel_model::{BlockId, Grid, Hash, Layout, Slab, Tile};
use freewheel_protocol::{BlobName, RowList};
use futures::future::try_join_all;

use super::{Call, Client, detours::Way, escaped};
use crate::{
    Error, ErrorKind, Result, blocking, hedge,
    json::{Extent, GetBlock, GetIds, GetPlaces, GetPositions, Hashed, Pinned, Place, Runs},
};

/// The places of a model with more blocks than the first are asked for by pages of the second, since most readers need few.
const MOST_UNPAGED: usize = 1024;
const PAGE: u32 = 256;

type Places = tokio::sync::Mutex<Option<Arc<Vec<Place>>>>;

pub(super) struct Holders {
    pub(super) client: Client,
    layout: Arc<Layout>,
    pinned: Pinned,
    /// Where the blocks lie, by site and page. A site is asked only when one of them is wanted, so one that is cut off spoils no other's.
    places: BTreeMap<(u16, Option<u32>), Places>,
    /// Workers that have let us down are asked last.
    suspects: Mutex<BTreeSet<String>>,
}

/// Which workers can answer a call about a block.
#[derive(Clone, Copy, PartialEq)]
enum Whom {
    AnyHolder,
    HomeFirst,
    /// The same, or for want of any, one that has the [list](RowList) of its rows.
    Listers,
}

pub(super) fn places_call(dataset: u64, site: &str) -> Call {
    Call::get(format!("/v1/datasets/{dataset}/sites/{}", escaped(site)))
}

fn page_of(layout: &Layout, block: BlockId) -> (u16, Option<u32>) {
    (layout.block(block).site, (layout.blocks.len() > MOST_UNPAGED).then_some(block.0 / PAGE))
}

impl Client {
    /// A blob that a worker is fetching from the peer with this API. The peers' own port has no detours for blobs.
    pub async fn blob_round_a_cut(
        &self,
        api: &str,
        BlobName { dataset, block, hash }: BlobName,
        fetch: impl Future<Output = Result<Bytes>>,
    ) -> Result<Bytes> {
        let by_detour = async {
            let call = Call::get(format!("/v1/datasets/{dataset}/blocks/{block}")).query(Hashed { hash });
            let bytes = self.bytes_from(api, &call.bulk(Bytes::new())).await.map_err(Error::unavailable)?;
            let wrong = Error::unavailable(format!("{api} gave the wrong bytes"));
            blocking(move || if Hash::of(&bytes) == hash { Ok(bytes) } else { Err(wrong) }).await
        };
        self.or_by_detour(&Way::direct(api), fetch, |_| Some(by_detour)).await
    }
}

impl Holders {
    pub fn new(client: &Client, layout: &Arc<Layout>, pinned: Pinned) -> Result<Self> {
        if pinned.blocks.len() != layout.blocks.len() {
            return Err(Error::conflict(format!("dataset {} is not of this model", pinned.dataset)));
        }
        let pages = BTreeSet::from_iter(layout.block_ids().map(|block| page_of(layout, block)));
        let places = pages.into_iter().map(|page| (page, Places::default())).collect();
        Ok(Self { client: client.clone(), layout: layout.clone(), pinned, places, suspects: Mutex::default() })
    }

    pub fn pinned(&self) -> &Pinned {
        &self.pinned
    }

    /// The block's bytes, which have the pinned hash.
    pub async fn bytes(&self, block: BlockId) -> Result<Bytes> {
        let hash = self.pinned.blob(block).hash;
        let call = Call::get(self.path(block)).query(Hashed { hash }).bulk(Bytes::new());
        self.ask(block, &call, move |bytes| (Hash::of(&bytes) == hash).then_some(bytes)).await
    }

    /// Part of a block of a vector. It is the holder that checks the hash, of the whole.
    pub async fn part(&self, block: BlockId, Range { start, end }: Range<usize>) -> Result<Bytes> {
        let get = GetBlock { hash: self.pinned.blob(block).hash, start: Some(start), end: Some(end) };
        let call = Call::get(self.path(block)).query(get).bulk(Bytes::new());
        self.ask(block, &call, move |bytes| (bytes.len() == (end - start) * size_of::<f64>()).then_some(bytes)).await
    }

    /// The values at some positions in a block of a vector. It is the holder that checks the hash.
    pub async fn pick(&self, block: BlockId, positions: Slab<u32>) -> Result<Slab<f64>> {
        let call =
            Call::new(Method::POST, self.path(block) + "/picks").query(Hashed { hash: self.pinned.blob(block).hash });
        let (call, wanted) = (call.bulk(positions.bytes().clone()), positions.len());
        self.ask(block, &call, move |bytes| Slab::from_bytes(bytes).filter(|values| values.len() == wanted)).await
    }

    /// The row numbers of a block, if this dataset is a model's rows.
    pub async fn ids(&self, block: BlockId, extent: Extent) -> Result<Slab<u64>> {
        let (layout, info) = (self.layout.clone(), self.layout.block(block).clone());
        if let (Some((grid, tile)), Extent::Own) = (self.full_tile(block), extent) {
            let line = move |row| grid.top(row, tile.columns.start)..grid.top(row, tile.columns.end);
            return blocking(move || Ok(tile.rows.flat_map(line).collect())).await;
        }
        let call = Call::get(self.path(block) + "/runs").query(GetIds { hash: self.pinned.blob(block).hash, extent });
        let accept = move |bytes: Bytes| {
            postcard::from_bytes::<Runs>(&bytes)
                .ok()?
                .ids(layout.unknowns)
                .filter(|ids| ids.len() >= info.rows as usize)
        };
        let whom = if matches!(extent, Extent::Own) { Whom::Listers } else { Whom::AnyHolder };
        self.ask_in_turn(block, whom, &call.bulk(Bytes::new()), accept).await
    }

    /// Where these unknowns come among a block's own rows, if this dataset is a model's rows.
    /// With `active_in`, which is that model, an inactive cell comes nowhere even if it has a row.
    pub async fn positions(
        &self,
        block: BlockId,
        unknowns: &[u64],
        active_in: Option<u64>,
    ) -> Result<Vec<Option<u32>>> {
        let aquifer = active_in.filter(|_| self.layout.is_aquifer);
        if let Some((grid, tile)) = self.full_tile(block).filter(|_| aquifer.is_none()) {
            let position = |(row, column, layer)| {
                tile.contains(row, column).then(|| tile.index(row, column) as u32 * grid.layers + layer)
            };
            return Ok(unknowns.iter().map(|&unknown| position(grid.cell(unknown))).collect());
        }
        let (path, hash) = (self.path(block) + "/positions", self.pinned.blob(block).hash);
        let call = Call::new(Method::POST, path)
            .query(GetPositions { hash, aquifer })
            .bulk(Slab::from(unknowns.to_vec()).bytes().clone());
        let wanted = unknowns.len();
        let whom = if aquifer.is_none() { Whom::Listers } else { Whom::AnyHolder };
        let found = self.ask_in_turn(block, whom, &call, move |bytes| {
            Slab::<u32>::from_bytes(bytes).filter(|it| it.len() == wanted)
        });
        Ok(found.await?.iter().map(|&position| (position != u32::MAX).then_some(position)).collect())
    }

    /// The block's tile, if all its cells are active.
    pub fn full_tile(&self, block: BlockId) -> Option<(Grid, Tile)> {
        let (grid, tile) = self.layout.tile(block)?;
        (tile.area() * u64::from(grid.layers) == u64::from(self.layout.block(block).rows)).then(|| (grid, tile.clone()))
    }

    /// Makes a call of the block's holders until one gives an answer that is accepted.
    pub async fn ask<T: Send + 'static>(
        &self,
        block: BlockId,
        call: &Call,
        accept: impl Fn(Bytes) -> Option<T> + Clone + Send + Sync + 'static,
    ) -> Result<T> {
        self.ask_in_turn(block, Whom::AnyHolder, call, accept).await
    }

    /// The same, but first of the block's home, which has parts of its rows in memory.
    pub async fn ask_home_first<T: Send + 'static>(
        &self,
        block: BlockId,
        call: &Call,
        accept: impl Fn(Bytes) -> Option<T> + Clone + Send + Sync + 'static,
    ) -> Result<T> {
        self.ask_in_turn(block, Whom::HomeFirst, call, accept).await
    }

    /// The same for a call that needs only the numbers of the block's rows.
    pub async fn ask_listers<T: Send + 'static>(
        &self,
        block: BlockId,
        call: &Call,
        accept: impl Fn(Bytes) -> Option<T> + Clone + Send + Sync + 'static,
    ) -> Result<T> {
        self.ask_in_turn(block, Whom::Listers, call, accept).await
    }

    /// Finds where a block lies, for a later call. It never returns, so that nothing comes to wait for it.
    pub async fn look_ahead(&self, block: BlockId) -> Infallible {
        self.places_near(block, None).await.ok();
        std::future::pending().await
    }

    /// The addresses of those that have the block, its home first.
    pub async fn of(&self, block: BlockId) -> Result<Vec<String>> {
        Ok(self.holders(block, &self.places_near(block, None).await?, Whom::HomeFirst))
    }

    /// The address of the block's home, as far as is known, or else of a worker that stands in for it.
    pub async fn home(&self, block: BlockId) -> Result<Option<String>> {
        let places = self.places_near(block, None).await?;
        let home = places.iter().find(|place| place.block == block.0).and_then(|place| place.home.clone());
        Ok(home.or_else(|| self.holders(block, &places, Whom::Listers).into_iter().next()))
    }

    /// The site that answers for each block: its own, unless another stands in for that.
    pub async fn serving_sites(&self) -> Result<Vec<String>> {
        let ones = BTreeMap::from_iter(self.layout.block_ids().map(|block| (page_of(&self.layout, block), block)));
        try_join_all(Vec::from_iter(ones.into_values().map(|block| self.places_near(block, None)))).await?;
        let (mut sites, mut workers) = (Vec::new(), Vec::new());
        for block in self.layout.block_ids() {
            let places = self.places_near(block, None).await?;
            let is_at_home = places.iter().any(|place| place.block == block.0 && place.home.is_some());
            let stand_in = if is_at_home { None } else { self.home(block).await? };
            if stand_in.is_some() && workers.is_empty() {
                workers = self.client.cluster().await?.workers;
            }
            let stand_in = stand_in.and_then(|api| workers.iter().find(|worker| worker.api == api));
            sites.push(stand_in.map_or(self.layout.site_of(block), |worker| &worker.site).to_owned());
        }
        Ok(sites)
    }

    async fn ask_in_turn<T: Send + 'static>(
        &self,
        block: BlockId,
        whom: Whom,
        call: &Call,
        accept: impl Fn(Bytes) -> Option<T> + Clone + Send + Sync + 'static,
    ) -> Result<T> {
        let (mut patience, mut stale) = (self.client.patience(), None);
        loop {
            let places = self.places_near(block, stale).await?;
            let holders = self.holders(block, &places, whom);
            if let Some(place) = places.iter().find(|place| holders.is_empty() && place.block == block.0 && place.lost)
            {
                return Err(Error::lost(self.pinned.blob(block), place.may_be_unmounted));
            }
            match self.ask_once(&holders, call, accept.clone()).await {
                Ok(answer) => return Ok(answer),
                Err(error) if error.is_of_a_deletion() => return Err(error),
                Err(error) if matches!(error.kind, ErrorKind::Unavailable | ErrorKind::NotFound) => {
                    let site = self.layout.site_of(block);
                    patience
                        .endure(Error::unavailable(format!("block {block}, at {site}, cannot be read: {error}")))
                        .await?;
                }
                Err(error) => return Err(error),
            }
            stale = Some(places);
        }
    }

    /// The race is to begin an answer. A race to finish one would send every block twice when the link is the limit.
    async fn ask_once<T: Send + 'static>(
        &self,
        holders: &[String],
        call: &Call,
        accept: impl FnOnce(Bytes) -> Option<T> + Send + 'static,
    ) -> Result<T> {
        let begin = |at: usize| async move { Ok((at, self.client.stream_from(&holders[at], call).await?)) };
        let (winner, begun) = hedge::first_success((0..holders.len()).map(begin).collect()).await?;
        self.suspect(&holders[..winner]);
        let wrong = Error::unavailable(format!("{} gave the wrong bytes", holders[winner]));
        let answer = async {
            let bytes = self.client.rest_of(begun, call).await?;
            blocking(move || accept(bytes).ok_or(wrong)).await
        };
        answer.await.inspect_err(|_| self.suspect(&holders[winner..=winner]))
    }

    fn suspect(&self, holders: &[String]) {
        self.suspects.lock().expect("no holder of the lock panics").extend(holders.iter().cloned());
    }

    fn holders(&self, block: BlockId, places: &[Place], whom: Whom) -> Vec<String> {
        let place = places.iter().find(|place| place.block == block.0);
        let copies = place.iter().flat_map(|place| &place.copies);
        let home = place.and_then(|place| place.home.as_ref()).filter(|_| whom != Whom::AnyHolder);
        let right = copies.filter(|copy| copy.hash == self.pinned.blob(block).hash);
        let mut holders: Vec<_> = right.map(|copy| copy.api.clone()).collect();
        if holders.is_empty() && whom == Whom::Listers {
            let lists = places.iter().filter(|place| place.block == RowList::block_for(block).0);
            holders.extend(lists.flat_map(|place| &place.copies).map(|copy| copy.api.clone()));
        }
        let (suspects, turn) = (self.suspects.lock().expect("no holder of the lock panics"), block.index());
        // Those that stand in may be at several sites, and an export by site must keep to one.
        let first = turn.checked_rem(holders.len()).filter(|_| whom != Whom::Listers).unwrap_or(0);
        holders.rotate_left(first);
        holders.sort_by_key(|api| (suspects.contains(api), Some(api) != home));
        holders
    }

    /// The places at the block's site: any but those known to be stale.
    async fn places_near(&self, block: BlockId, stale: Option<Arc<Vec<Place>>>) -> Result<Arc<Vec<Place>>> {
        let key @ (_, page) = page_of(&self.layout, block);
        let mut known = self.places[&key].lock().await;
        if let Some(places) = known.as_ref().filter(|known| !stale.is_some_and(|stale| Arc::ptr_eq(known, &stale))) {
            return Ok(places.clone());
        }
        let call = places_call(self.pinned.dataset, self.layout.site_of(block));
        let (start, end) = page.map(|page| (page * PAGE, (page + 1) * PAGE)).unzip();
        let places = self.client.ask(call.query(GetPlaces { anywhere: Some(true), start, end })).await?;
        Ok(known.insert(Arc::new(places)).clone())
    }

    fn path(&self, block: BlockId) -> String {
        format!("/v1/datasets/{}/blocks/{block}", self.pinned.dataset)
    }
}
