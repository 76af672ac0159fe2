//! What a coupled model needs besides jobs: the store's own inputs, and a place for the [sheets](Sheet) that replace those.
//!
//! A sheet is only in memory. Its client still has it, and sends it again if a job is refused for the want of it.

use std::{
    collections::BTreeMap,
    sync::{Arc, Mutex, MutexGuard},
    time::Duration,
};

use axum::{
    Json,
    body::Body,
    extract::{Query, State},
};
use bytes::Bytes;
use freewheel_layered::{Aquifer, Inputs, Sheet, memory_limit};
use freewheel_model::{Hash, Origin, Slab};
use freewheel_node::MAX_BLOB_BYTES;
use freewheel_protocol::{Commission, ModelId};
use futures::future::try_join_all;
use tokio::time::Instant;
use utoipa_axum::routes;

use super::{Gateway, Routes, Worker, blocks::receive};
use crate::{
    Client, Error, Result, blocking,
    client::SheetHolders,
    json::{Forced, GetInput, Hashed, PutSheet},
};

/// After it was last used.
const KEPT: Duration = Duration::from_secs(600);
/// Sheets may take so small a part of the memory.
const SHARE: u64 = 8;

/// Each by its hash, with the time of its last use.
#[derive(Default)]
pub(super) struct Sheets(Arc<Mutex<Held>>);
type Held = BTreeMap<Hash, (Instant, Bytes)>;

pub(super) fn routes() -> Routes {
    Routes::new().routes(routes!(inputs)).routes(routes!(input_values)).routes(routes!(put_sheet, sheet))
}

/// The variables of a model's Zarr store that a coupled model may set. It is private to a release of Freewheel.
#[utoipa::path(post, path = "/v1/inputs", tag = "transfer",
    request_body(content = Object, content_type = "application/json"), responses((status = 200, body = Object)))]
async fn inputs(State(gateway): Worker, Json(origin): Json<Origin>) -> Result<Json<Inputs>> {
    blocking(move || Ok(Aquifer::reopen(&origin)?.inputs()?)).await.map(Json).map_err(|error| gateway.locate(error))
}

/// One of them in one window and step, as little-endian float64. It is private to a release of Freewheel.
#[utoipa::path(post, path = "/v1/inputs/values", tag = "transfer",
    request_body(content = Object, content_type = "application/json"),
    responses((status = 200, content_type = "application/octet-stream", body = String)))]
async fn input_values(State(gateway): Worker, Json(get): Json<GetInput>) -> Result<Bytes> {
    let (GetInput { origin, variable, system, step, window }, _turn) = (get, gateway.makings.acquire().await);
    let read = move || Ok(Slab::from(Aquifer::reopen(&origin)?.values_of(&variable, system, step, &window)?));
    Ok(blocking(read).await.map_err(|error| gateway.locate(error))?.bytes().clone())
}

/// Holds one block's values of a variable in memory, for jobs whose changes name them. It is private to a release of Freewheel.
#[utoipa::path(put, path = "/v1/sheets", tag = "transfer", params(PutSheet),
    request_body(content = String, content_type = "application/octet-stream"), responses((status = 200, body = Hashed)))]
async fn put_sheet(State(gateway): Worker, Query(put): Query<PutSheet>, body: Body) -> Result<Json<Hashed>> {
    let _turn = gateway.turns.acquire().await;
    let bytes = receive(body, MAX_BLOB_BYTES.min((memory_limit() / SHARE) as usize)).await?;
    let (hash, bytes) = blocking(move || Ok((Hash::of(&bytes), Sheet::decode(bytes.clone()).map(|_| bytes)?))).await?;
    gateway.sheets.put(hash, bytes, put.replaces);
    Ok(Json(Hashed { hash }))
}

/// Such values, for another worker that is making their block. It is private to a release of Freewheel.
#[utoipa::path(get, path = "/v1/sheets", tag = "transfer", params(Hashed),
    responses((status = 200, content_type = "application/octet-stream", body = String)))]
async fn sheet(State(gateway): Worker, Query(Hashed { hash }): Query<Hashed>) -> Result<Bytes> {
    gateway.sheets.get(hash).ok_or_else(Error::lost_sheet)
}

fn lock(held: &Mutex<Held>) -> MutexGuard<'_, Held> {
    held.lock().expect("no holder panics")
}

impl Sheets {
    fn put(&self, hash: Hash, bytes: Bytes, replaces: Option<Hash>) {
        let mut held = lock(&self.0);
        if held.is_empty() {
            self.expire_meanwhile();
        }
        replaces.map(|former| held.remove(&former));
        let mut total = held.values().map(|(_, it)| it.len()).sum::<usize>() + bytes.len();
        while total as u64 > memory_limit() / SHARE
            && let Some((&oldest, _)) = held.iter().min_by_key(|(_, (used, _))| used)
        {
            total -= held.remove(&oldest).map_or(0, |(_, it)| it.len());
        }
        held.insert(hash, (Instant::now(), bytes));
    }

    fn get(&self, hash: Hash) -> Option<Bytes> {
        let mut held = lock(&self.0);
        let (used, bytes) = held.get_mut(&hash)?;
        *used = Instant::now();
        Some(bytes.clone())
    }

    /// Until none is left.
    fn expire_meanwhile(&self) {
        let held = Arc::downgrade(&self.0);
        tokio::spawn(async move {
            loop {
                tokio::time::sleep(KEPT / 4).await;
                let Some(held) = held.upgrade() else { return };
                let mut held = lock(&held);
                held.retain(|_, (used, _)| used.elapsed() < KEPT);
                if held.is_empty() {
                    return;
                }
            }
        });
    }
}

impl Gateway {
    /// Gives a job's changes the sheets of a commission's blocks.
    pub(super) async fn with_sheets(&self, client: &Client, mut forced: Forced, of: &Commission) -> Result<Forced> {
        let (model, holders) = (ModelId(forced.model), tokio::sync::OnceCell::new());
        let find_holders = async || {
            let rows = self.pinned(self.numbered_model(model).await?.rows, model).await?;
            SheetHolders::new(client, &self.layout(model).await?, rows)
        };
        let find = async |(block, hash)| {
            let bytes = match self.sheets.get(hash) {
                Some(bytes) => bytes,
                None => holders.get_or_try_init(&find_holders).await?.fetch(block, hash).await?,
            };
            Ok::<_, Error>(Sheet::decode(bytes)?)
        };
        for (variable, sent) in forced.departure.changes.iter_mut().filter_map(|change| change.sent_mut()) {
            let needed = sent.needed(variable, |block| of.blocks.iter().any(|it| it.0 == block));
            sent.sheets = Some(try_join_all(Vec::from_iter(needed.into_iter().map(&find))).await?.into());
        }
        Ok(forced)
    }
}
