//! Routes that take single blocks from a client. Nothing is stored before it has been checked.

use std::sync::Arc;

use axum::{
    Extension, Json,
    body::Body,
    extract::{Path, Query, State},
};
use bytes::Bytes;
use freewheel_model::{Hash, Layout, Outline, Patch, StoredRhs};
use freewheel_node::{
    MAX_BLOB_BYTES,
    containment::{Suspect, contain_future},
};
use utoipa_axum::routes;

use super::{
    Routes, Worker,
    blocks::{BlockPath, name, receive, row_ids},
};
use crate::{
    Client, Error, Result, blocking,
    json::{Extent, Hashed, PutRows, PutVector},
};

pub(super) fn routes() -> Routes {
    Routes::new().routes(routes!(offer_layout)).routes(routes!(put_rows)).routes(routes!(put_vector))
}

/// Tells this worker a layout, so that it can check the rows that follow. Answers with the hash of the body.
#[utoipa::path(post, path = "/v1/layouts", tag = "transfer",
    request_body(content = Object, content_type = "application/json"), responses((status = 200, body = Hashed)))]
async fn offer_layout(State(gateway): Worker, body: Bytes) -> Result<Json<Hashed>> {
    let layout: Layout = serde_json::from_slice(&body).map_err(Error::invalid)?;
    layout.validate()?;
    let hash = Hash::of(&body);
    gateway.offered_layouts.insert(hash, Arc::new(layout));
    Ok(Json(Hashed { hash }))
}

/// Stores one block's rows on this worker.
#[utoipa::path(put, path = "/v1/datasets/{dataset}/blocks/{block}/rows", tag = "transfer",
    params(("dataset" = u64, Path), ("block" = u32, Path), PutRows),
    request_body(content = String, content_type = "application/octet-stream"), responses((status = 200, body = Hashed)))]
async fn put_rows(
    State(gateway): Worker,
    Extension(client): Extension<Client>,
    Path(at): BlockPath,
    Query(put): Query<PutRows>,
    body: Body,
) -> Result<Json<Hashed>> {
    gateway.check_may_store(&client, &[at.0]).await?;
    let _turn = gateway.turns.acquire().await;
    let bytes = receive(body, MAX_BLOB_BYTES).await?;
    let layout = gateway.offered_layouts.get(&put.layout).ok_or(Error::unavailable("send the layout first"))?;
    let (whole, encoded, worker) = (bytes.clone(), bytes.clone(), gateway.clone());
    let hash = blocking(move || Ok(Hash::of(&whole))).await?;
    let check = blocking(move || {
        let patch = Patch::decode(encoded)?;
        patch.fits(&layout)?;
        if patch.block.0 != at.1 {
            return Err(Error::invalid(format!("these are the rows of block {}, not of block {}", patch.block, at.1)));
        }
        worker.check_site(&layout, patch.block)?;
        Ok(Outline::of(&patch))
    });
    // A crash may take the coordinator with it, and the next try then has another dataset. So it is counted by the rows.
    let outline = contain_future(Suspect::request(&[&hash.0]), check).await??;
    gateway.handle.save(name(at, hash), bytes, put.mirror).await?;
    gateway.outlines.insert(hash, outline);
    Ok(Json(Hashed { hash }))
}

/// Stores one block of a vector on this worker, as little-endian float64 in the order of the block's `ids`.
#[utoipa::path(put, path = "/v1/datasets/{dataset}/blocks/{block}/values", tag = "transfer",
    params(("dataset" = u64, Path), ("block" = u32, Path), PutVector),
    request_body(content = String, content_type = "application/octet-stream"), responses((status = 200, body = Hashed)))]
async fn put_vector(
    State(gateway): Worker,
    Extension(client): Extension<Client>,
    Path(at): BlockPath,
    Query(put): Query<PutVector>,
    body: Body,
) -> Result<Json<Hashed>> {
    gateway.check_may_store(&client, &[at.0]).await?;
    let _turn = gateway.turns.acquire().await;
    let ids = row_ids(&gateway, name((put.rows, at.1), put.rows_hash), put.extent).await?;
    // A layered model's forcing has its withdrawals too, of which a row may have any number.
    let most = if matches!(put.extent, Extent::Stored) { MAX_BLOB_BYTES } else { ids.bytes().len() + 1024 };
    let bytes = receive(body, most).await?;
    let stored = StoredRhs::decode(bytes.clone(), ids.len()).filter(|stored| stored.variation.is_none());
    let stored = stored
        .filter(|stored| (stored.annex.is_none() && stored.pumps.is_none()) || matches!(put.extent, Extent::Stored));
    let values = stored.ok_or_else(|| Error::invalid(format!("block {} needs {} values", at.1, ids.len())))?.values;
    let whole = bytes.clone();
    let hash = blocking(move || match values.iter().position(|value| !value.is_finite()) {
        Some(bad) => {
            Err(Error::invalid(format!("the value for row {} is {}; all must be finite", ids[bad], values[bad])))
        }
        None => Ok(Hash::of(&whole)),
    })
    .await?;
    gateway.handle.save(name(at, hash), bytes, put.mirror).await?;
    Ok(Json(Hashed { hash }))
}
