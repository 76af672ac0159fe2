//! Sending a dataset, each block straight to the worker that will use it. A block is made again for each try.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
};

use axum::http::Method;
use bytes::Bytes;
use freewheel_model::{BlockId, Hash, Layout};
use freewheel_protocol::{Dataset, Refusal};
use futures::{
    FutureExt, StreamExt,
    future::{BoxFuture, join_all, try_join_all},
    stream,
};

use super::{Call, Client, Progress, blocks_at_once, holders::places_call, homes::Homes};
use crate::{
    Error, Result,
    json::{Extent, Hashed, Pinned, Place, PutRows, PutVector},
};

/// Datasets that a coordinator has reserved. It is the only one that knows of them until they are whole.
pub(super) struct Reservation {
    pub client: Client,
    pub layout: Arc<Layout>,
    /// The call that made it, which has the same answer for as long as it stands.
    pub call: Call,
    pub answer: serde_json::Value,
}

pub(super) struct Parcel<'a> {
    reservation: &'a Reservation,
    dataset: u64,
    homes: Homes<'a>,
    contents: Contents,
    make: Box<dyn Fn(BlockId) -> BoxFuture<'static, Result<Bytes>> + Send + Sync>,
    /// The blocks that some worker has taken.
    sent: BTreeMap<BlockId, Hash>,
}

/// The hash by which each home knows the layout, or its failure.
type Greetings = BTreeMap<String, Result<Hashed>>;

pub(super) enum Contents {
    Rows,
    Vector { rows: Pinned, extent: Extent },
}

impl Client {
    /// Where each block of a dataset is, or should go.
    pub(super) async fn places_to_upload(&self, layout: &Layout, dataset: u64) -> Result<Vec<Place>> {
        let calls: Vec<_> = layout.distinct_sites().into_iter().map(|site| places_call(dataset, site)).collect();
        let sites = calls.iter().map(|call| self.ask_once::<Vec<Place>>(call));
        // A site takes a reservation that was forgotten for a deleted dataset. Its coordinator can say what has happened.
        let forgotten =
            |error: Error| if error.is_of_a_deletion() { Error::unavailable(Refusal::UploadExpired) } else { error };
        let mut places = try_join_all(sites.collect::<Vec<_>>()).await.map_err(forgotten)?.concat();
        places.retain(|place| BlockId(place.block) != Dataset::MANIFEST);
        places.sort_by_key(|place| place.block);
        let are_whole = places.iter().map(|place| BlockId(place.block)).eq(layout.block_ids());
        if are_whole { Ok(places) } else { Err(Error::unavailable("some site has not yet heard of the upload")) }
    }
}

impl Reservation {
    pub fn parcel<F: Future<Output = Result<Bytes>> + Send + 'static>(
        &self,
        dataset: u64,
        contents: Contents,
        make: impl Fn(BlockId) -> F + Send + Sync + 'static,
    ) -> Parcel<'_> {
        let make = Box::new(move |block| make(block).boxed());
        Parcel { reservation: self, dataset, homes: Homes::new(self, dataset), contents, make, sent: BTreeMap::new() }
    }

    pub async fn places(&self, dataset: u64) -> Result<Vec<Place>> {
        self.client.places_to_upload(&self.layout, dataset).await
    }

    /// What a worker found deleted may be this very upload's rows, if the reservation has been forgotten.
    pub async fn explain(&self, deletion: Error) -> Error {
        self.check().await.err().unwrap_or(deletion)
    }

    pub async fn check(&self) -> Result<()> {
        let stands = self.client.ask::<serde_json::Value>(self.call.clone()).await? == self.answer;
        if stands { Ok(()) } else { Err(Refusal::UploadExpired.into()) }
    }
}

impl Parcel<'_> {
    /// Takes the place of one that has been delivered, and from which it differs only in these blocks.
    pub fn after(self, mut earlier: Self, changed: &BTreeSet<BlockId>) -> Self {
        earlier.sent.retain(|block, _| !changed.contains(block));
        Self { sent: earlier.sent, ..self }
    }

    /// Sends every block that the cluster does not have. Called again, it replaces those lost with their worker.
    pub async fn deliver(&mut self, progress: &Progress) -> Result<Pinned> {
        let mut patience = self.reservation.client.patience();
        loop {
            let before = self.sent.len();
            match self.round(progress).await {
                Ok(()) => return Ok(Pinned { dataset: self.dataset, blocks: self.sent.values().copied().collect() }),
                Err(error) if error.is_passing() && self.sent.len() > before => patience.renew(),
                Err(error) if error.is_of_a_deletion() => return Err(self.reservation.explain(error).await),
                Err(error) => patience.endure(error).await?,
            }
            self.reservation.check().await?;
        }
    }

    async fn round(&mut self, progress: &Progress) -> Result<()> {
        let mut places = self.reservation.places(self.dataset).await?;
        self.homes.go_round_failures(&mut places)?;
        places.retain(|place| self.sent.get(&BlockId(place.block)).is_none_or(|&sent| !place.has(sent)));
        // Neighbouring blocks share a home and a site, so taking them in order would keep only a few workers busy.
        places.sort_by_key(|place| place.block.reverse_bits());
        let mut sent = Vec::new();
        let outcome = self.homes.watch_over(&places, self.send_all(&places, &mut sent, progress)).await;
        self.sent.extend(sent);
        outcome
    }

    async fn send_all(&self, places: &[Place], sent: &mut Vec<(BlockId, Hash)>, progress: &Progress) -> Result<()> {
        let (greetings, blocks, mut outcome) =
            (self.greet_homes(places).await, self.reservation.layout.blocks.len(), Ok(()));
        let sends: Vec<_> = places.iter().map(|place| self.send(place, &greetings)).collect();
        let mut sends = stream::iter(sends).buffer_unordered(blocks_at_once());
        while let Some(result) = sends.next().await {
            match result {
                Ok(receipt) => sent.push(receipt),
                Err(error) if error.is_passing() => outcome = Err(error),
                Err(error) => return Err(error),
            }
            progress.0(blocks - places.len() + sent.len(), blocks);
        }
        outcome
    }

    /// Rows are checked against the layout, so each of their homes is sent it first.
    async fn greet_homes(&self, places: &[Place]) -> Greetings {
        let homes = places.iter().filter(|_| matches!(self.contents, Contents::Rows));
        let homes: BTreeSet<_> = homes.filter_map(|place| place.home.clone()).collect();
        let (client, call) = (&self.reservation.client, Call::post("/v1/layouts", &self.reservation.layout));
        let offers = Vec::from_iter(homes.iter().map(|home| self.homes.ask(home, client.json_from(home, &call))));
        let offers = join_all(offers).await;
        homes.into_iter().zip(offers).collect()
    }

    async fn send(&self, place: &Place, greetings: &Greetings) -> Result<(BlockId, Hash)> {
        let (Reservation { client, layout, .. }, block, mirror) =
            (self.reservation, BlockId(place.block), place.mirror);
        let homeless = || Error::unavailable(format!("no worker at {} can take block {block}", layout.site_of(block)));
        let home = place.home.as_ref().ok_or_else(homeless)?;
        let put = |kind| Call::new(Method::PUT, format!("/v1/datasets/{}/blocks/{block}/{kind}", self.dataset));
        let call = match self.contents {
            Contents::Rows => put("rows").query(PutRows { layout: greetings[home].clone()?.hash, mirror }),
            Contents::Vector { ref rows, extent } => {
                put("values").query(PutVector { extent, rows: rows.dataset, rows_hash: rows.blob(block).hash, mirror })
            }
        };
        // A block is not made for a home that has failed, and a failure to make it is not the home's.
        self.homes.ask(home, async { Ok(()) }).await?;
        let call = call.bulk((self.make)(block).await?);
        let Hashed { hash } = self.homes.ask(home, client.json_from(home, &call)).await?;
        Ok((block, hash))
    }
}
