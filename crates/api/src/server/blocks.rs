//! Routes that say where single blocks are, and read or examine those that this worker holds.

use std::{collections::BTreeMap, sync::Arc, time::Duration};

use axum::{
    Json,
    body::Body,
    extract::{Path, Query, State},
};
use bytes::Bytes;
use freewheel_certificate::{Equations, Fence, Frozen};
use freewheel_iteration::repeat_survey;
use freewheel_layered::Pulse;
use freewheel_model::{
    BlockId, Hash, Outline, Patch, Slab, StoredRhs, groundwater::InactiveRows, inspection::BlockFindings,
    kind::groundwater::FaceRule,
};
use freewheel_node::MAX_BLOB_BYTES;
use freewheel_protocol::{BlobName, DatasetId, ModelId, RowList};
use futures::TryStreamExt;
use tokio::time::timeout;
use utoipa_axum::routes;

use super::{Gateway, Routes, Worker};
use crate::{
    Error, ErrorKind, Result, blocking,
    json::{Check, Checked, Extent, GetBlock, GetIds, GetPlaces, GetPositions, Hashed, Place, Runs},
};

/// A client that stalls in mid-block must give up its turn.
const SILENCE_LIMIT: Duration = Duration::from_secs(120);

pub(super) type BlockPath = Path<(u64, u32)>;

pub(super) fn routes() -> Routes {
    Routes::new()
        .routes(routes!(places))
        .routes(routes!(block))
        .routes(routes!(pick))
        .routes(routes!(ids))
        .routes(routes!(runs))
        .routes(routes!(positions))
        .routes(routes!(check))
        .routes(routes!(findings))
}

pub(super) fn name((dataset, block): (u64, u32), hash: Hash) -> BlobName {
    BlobName { dataset: DatasetId(dataset), block: BlockId(block), hash }
}

pub(super) async fn receive(body: Body, max_bytes: usize) -> Result<Bytes> {
    let unfit = || Error::invalid(format!("the body was cut short, or is longer than {max_bytes} bytes"));
    let stalled = |_| Error::unavailable("the rest of the body did not arrive");
    let (mut chunks, mut received, mut length) = (body.into_data_stream(), Vec::new(), 0);
    while let Some(chunk) = timeout(SILENCE_LIMIT, chunks.try_next()).await.map_err(stalled)?.map_err(|_| unfit())? {
        Pulse::beat();
        length += chunk.len();
        if length > max_bytes {
            return Err(unfit());
        }
        received.push(chunk);
    }
    Ok(if received.len() == 1 { received.remove(0) } else { received.concat().into() })
}

/// Where a site's blocks of a dataset are, or should go.
#[utoipa::path(get, path = "/v1/datasets/{dataset}/sites/{site}", tag = "transfer",
    params(("dataset" = u64, Path), ("site" = String, Path), GetPlaces), responses((status = 200, body = Vec<Place>)))]
async fn places(
    State(gateway): Worker,
    Path((dataset, site)): Path<(u64, String)>,
    Query(get): Query<GetPlaces>,
) -> Result<Json<Vec<Place>>> {
    let blocks = get.start.or(get.end).map(|_| get.start.unwrap_or(0)..get.end.unwrap_or(u32::MAX));
    let locations = match get.anywhere {
        Some(true) => gateway.readable_locations(&site, DatasetId(dataset), blocks).await?,
        _ => gateway.locations(&site, DatasetId(dataset), blocks).await?,
    };
    let may_be_unmounted =
        locations.iter().any(|it| it.is_lost) && gateway.may_be_unmounted(DatasetId(dataset)).await?;
    let places = locations.into_iter().map(Place::from);
    Ok(Json(places.map(|place| Place { may_be_unmounted: may_be_unmounted && place.lost, ..place }).collect()))
}

/// One block from this worker's disk, or part of one, if the whole has this hash.
#[utoipa::path(get, path = "/v1/datasets/{dataset}/blocks/{block}", tag = "transfer",
    params(("dataset" = u64, Path), ("block" = u32, Path), GetBlock),
    responses((status = 200, content_type = "application/octet-stream", body = String)))]
async fn block(State(gateway): Worker, Path(at): BlockPath, Query(get): Query<GetBlock>) -> Result<Bytes> {
    let _turn = gateway.loads.acquire().await;
    let (bytes, offset) =
        (gateway.handle.load(name(at, get.hash)).await?, |at: usize| at.saturating_mul(size_of::<f64>()));
    let part = bytes.get(get.start.map_or(0, offset)..get.end.map_or(bytes.len(), offset));
    // A slice would keep the whole block in memory until it has been sent.
    part.map(|part| if part.len() == bytes.len() { bytes.clone() } else { Bytes::copy_from_slice(part) })
        .ok_or(Error::invalid("that range is not within the block"))
}

/// Some values of one block of a vector. The body has their positions in the block, as little-endian uint32.
#[utoipa::path(post, path = "/v1/datasets/{dataset}/blocks/{block}/picks", tag = "transfer",
    params(("dataset" = u64, Path), ("block" = u32, Path), Hashed),
    request_body(content = String, content_type = "application/octet-stream"),
    responses((status = 200, content_type = "application/octet-stream", body = String)))]
async fn pick(State(gateway): Worker, Path(at): BlockPath, Query(of): Query<Hashed>, body: Bytes) -> Result<Bytes> {
    let _turn = gateway.loads.acquire().await;
    let values = Slab::<f64>::from_bytes(gateway.handle.load(name(at, of.hash)).await?);
    let picked = values.zip(Slab::<u32>::from_bytes(body)).and_then(|(values, positions)| {
        positions.iter().map(|&position| values.get(position as usize).copied()).collect::<Option<Slab<f64>>>()
    });
    Ok(picked.ok_or(Error::invalid("those positions are not all in the block"))?.bytes().clone())
}

/// The row numbers of a block of a model's rows, as little-endian uint64.
#[utoipa::path(get, path = "/v1/datasets/{dataset}/blocks/{block}/ids", tag = "transfer",
    params(("dataset" = u64, Path), ("block" = u32, Path), GetIds),
    responses((status = 200, content_type = "application/octet-stream", body = String)))]
async fn ids(State(gateway): Worker, Path(at): BlockPath, Query(get): Query<GetIds>) -> Result<Bytes> {
    let _turn = gateway.turns.acquire().await;
    Ok(row_ids(&gateway, name(at, get.hash), get.extent).await?.bytes().clone())
}

/// The same as runs of consecutive numbers, in far fewer bytes. The body is binary, and private to a release of Freewheel.
#[utoipa::path(get, path = "/v1/datasets/{dataset}/blocks/{block}/runs", tag = "transfer",
    params(("dataset" = u64, Path), ("block" = u32, Path), GetIds),
    responses((status = 200, content_type = "application/octet-stream", body = String)))]
async fn runs(State(gateway): Worker, Path(at): BlockPath, Query(get): Query<GetIds>) -> Result<Vec<u8>> {
    let _turn = gateway.turns.acquire().await;
    let ids = row_ids(&gateway, name(at, get.hash), get.extent).await?;
    blocking(move || postcard::to_stdvec(&Runs::of(&ids)).map_err(Error::invalid)).await
}

pub(super) async fn row_ids(gateway: &Gateway, rows: BlobName, extent: Extent) -> Result<Slab<u64>> {
    if let (Extent::Own, Some(list)) = (extent, gateway.handle.row_list(rows))
        && let Ok(list) = gateway.handle.load(list).await
        && let Some(ids) = blocking(move || Ok(RowList::numbers(rows.hash, &list))).await?
    {
        return Ok(ids);
    }
    let Outline { ids, own_rows, .. } = gateway.outline(rows).await?;
    Ok(match extent {
        Extent::Own => Slab::from_bytes(ids.bytes().slice(..own_rows * size_of::<u64>())).expect("whole numbers"),
        Extent::Stored => ids,
    })
}

/// Where some row numbers, as little-endian uint64, come among a block's own rows: a uint32 each, all ones if nowhere.
#[utoipa::path(post, path = "/v1/datasets/{dataset}/blocks/{block}/positions", tag = "transfer",
    params(("dataset" = u64, Path), ("block" = u32, Path), GetPositions),
    request_body(content = String, content_type = "application/octet-stream"),
    responses((status = 200, content_type = "application/octet-stream", body = String)))]
async fn positions(
    State(gateway): Worker,
    Path(at): BlockPath,
    Query(of): Query<GetPositions>,
    body: Bytes,
) -> Result<Bytes> {
    let _turn = gateway.turns.acquire().await;
    let own = row_ids(&gateway, name(at, of.hash), Extent::Own).await?;
    let wanted = Slab::<u64>::from_bytes(body).ok_or(Error::invalid("the last row number is cut short"))?;
    let mut inactive = None;
    if let Some(model) = of.aquifer {
        let (mut model, mut rows) = (gateway.numbered_model(ModelId(model)).await?, name(at, of.hash));
        if rows.block.0 >= model.blocks {
            return Err(Error::invalid(format!("model {} has no block {}", model.id, rows.block)));
        }
        // Up to format 4, edited rows did not list their inactive cells.
        while let Some(derivation) = model.derivation.clone().filter(|_| model.face_rule == FaceRule::Uncapped) {
            match gateway.model(&derivation.parent.to_string()).await {
                Err(error) if error.kind == ErrorKind::NotFound => break,
                parent => model = parent?,
            }
            rows = gateway.pinned(model.rows, model.id).await?.blob(rows.block);
        }
        let rhs = gateway.pinned(model.rhs, model.id).await?.blob(rows.block);
        let (rows, rhs) = tokio::try_join!(gateway.blob(rows), gateway.blob(rhs))?;
        inactive = Some(blocking(move || Ok(InactiveRows::of(&rows, &rhs)?)).await?);
    }
    let is_active = |&position: &u32| !inactive.as_ref().is_some_and(|it| it.contains(position));
    let position = |id| own.binary_search(id).ok().map(|at| at as u32).filter(is_active).unwrap_or(u32::MAX);
    Ok(wanted.iter().map(position).collect::<Slab<u32>>().bytes().clone())
}

/// One block's part in an inspection. The body is binary, and private to a release of Freewheel.
#[utoipa::path(get, path = "/v1/datasets/{dataset}/blocks/{block}/findings", tag = "transfer",
    params(("dataset" = u64, Path), ("block" = u32, Path), Hashed),
    responses((status = 200, content_type = "application/octet-stream", body = String)))]
async fn findings(State(gateway): Worker, Path(at): BlockPath, Query(of): Query<Hashed>) -> Result<Vec<u8>> {
    let _turn = gateway.turns.acquire().await;
    let rows = gateway.blob(name(at, of.hash)).await?;
    blocking(move || postcard::to_stdvec(&BlockFindings::of(&Patch::decode(rows)?)).map_err(Error::invalid)).await
}

/// One block's part in a verification. The bodies are binary, and private to a release of Freewheel.
#[utoipa::path(post, path = "/v1/checks", tag = "transfer",
    request_body(content = String, content_type = "application/octet-stream"),
    responses((status = 200, content_type = "application/octet-stream", body = String)))]
async fn check(State(gateway): Worker, body: Body) -> Result<Vec<u8>> {
    let _turn = gateway.turns.acquire().await;
    let check: Check = postcard::from_bytes(&receive(body, MAX_BLOB_BYTES).await?)
        .map_err(|_| Error::invalid(Check::OF_ANOTHER_BUILD))?;
    let (rows, rhs, values) =
        tokio::try_join!(gateway.blob(check.rows), gateway.blob(check.rhs), gateway.blob(check.values))?;
    let past = if let Some(past) = check.past { Some((gateway.blob(past).await?, past.hash)) } else { None };
    let centre = if let Some((side, it)) = check.centre { Some((side, gateway.blob(it).await?)) } else { None };
    blocking(move || {
        let patch = Arc::new(Patch::decode(rows.clone())?);
        let misfit = || Error::invalid(format!("a vector does not fit the rows of block {}", check.rows.block));
        let rhs = StoredRhs::decode(rhs, patch.stored_rows()).ok_or_else(misfit)?;
        let patch = Arc::new(Patch::clone(&*patch.under(&rhs)?).under_rule(check.face_rule));
        let rhs = rhs.values;
        let values = Slab::<f64>::from_bytes(values).filter(|it| it.len() == patch.own_rows()).ok_or_else(misfit)?;
        let mut equations = Equations::new(&check.territory, patch, check.rows.hash, rhs, check.rhs.hash)
            .row_by_row()
            .balancing_water(check.is_water_balance);
        let before = past.as_ref().and_then(|(heads, _)| Slab::from_bytes(heads.clone()));
        if let Some((heads, hash)) = past {
            equations = equations.after(&rows, heads, hash, check.resets_lone_cells).ok_or_else(misfit)?;
        }
        if let Some((blocks, scales, received)) = check.survey.filter(|_| check.is_water_balance) {
            let (sent, verdict) =
                repeat_survey(&equations.patch, blocks as usize, [equations.rhs, values], before, scales, received);
            return postcard::to_stdvec(&Checked::Surveyed(sent, verdict)).map_err(Error::invalid);
        }
        if let Some((side, centre)) = centre {
            let centre = Slab::<f64>::from_bytes(centre).filter(|it| it.len() == values.len()).ok_or_else(misfit)?;
            equations = equations.shifted(Fence::found(side), centre);
        }
        let frozen = Frozen::new(equations, values);
        let checked = match check.borders {
            None => Checked::Borders(frozen.borders().map(|(to, border)| (to, border.bytes().clone())).collect()),
            Some(borders) => {
                let borders = borders.into_iter().filter_map(|(from, bytes)| Some((from, Slab::from_bytes(bytes)?)));
                Checked::Tally(Box::new(frozen.tally(&BTreeMap::from_iter(borders)).map_err(Error::invalid)?))
            }
        };
        postcard::to_stdvec(&checked).map_err(Error::invalid)
    })
    .await
}
