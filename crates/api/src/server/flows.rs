//! The routes that give a block's flows, their sums by zone, and the grid that they lie on.

use axum::{Extension, Json, body::Body, extract::State};
use bytes::Bytes;
use freewheel_layered::results::{Frame, Piece, Variable};
use freewheel_model::{Legend, Tile, groundwater::Exchange};
use freewheel_node::MAX_BLOB_BYTES;
use freewheel_protocol::ModelId;
use utoipa_axum::routes;

use super::{
    Routes, Worker,
    blocks::{receive, row_ids},
    reading::read_in_turn,
};
use crate::{
    Client, Error, Reader, Result, blocking,
    json::{Extent, GetFlows, GetFrame, GetGeometry, Which, ZoneOrder},
};

pub(super) fn routes() -> Routes {
    Routes::new().routes(routes!(flows)).routes(routes!(zone_budgets)).routes(routes!(frame)).routes(routes!(geometry))
}

/// One block's flows in some windows. The bodies are binary, and private to a release of Freewheel.
#[utoipa::path(post, path = "/v1/flows", tag = "transfer",
    request_body(content = String, content_type = "application/octet-stream"),
    responses((status = 200, content_type = "application/octet-stream", body = String)))]
async fn flows(State(gateway): Worker, body: Body) -> Result<Bytes> {
    let get = postcard::from_bytes(&receive(body, MAX_BLOB_BYTES).await?).map_err(Error::invalid)?;
    let GetFlows { mut of, content, windows, around } = get;
    let layout = gateway.layout(ModelId(of.model)).await?;
    let fits = |tile: &&Tile| Tile::are_disjoint(&windows) && windows.iter().all(|it| it.intersection(tile) == *it);
    let tile = layout.blocks.get(of.rows.block.index()).and_then(|block| block.tile.as_ref()).filter(fits);
    let grid =
        tile.and(layout.grid).ok_or(Error::invalid("the windows must lie in the block's tile, and not overlap"))?;
    let _turn = gateway.makings.acquire().await;
    of.past.take_if(|_| !content.has(Variable::Gain(Exchange::Storage)));
    let (intake, vectors) = gateway.vectors(&of).await?;
    let sums = match of.sums.filter(|_| Variable::STATISTICS.into_iter().any(|it| content.has(it))) {
        Some(sums) => Some(tokio::try_join!(row_ids(&gateway, of.rows, Extent::Own), gateway.blob(sums))?),
        None => None,
    };
    let make = move || {
        let mut pieces = intake.pieces(vectors, grid, &around, &windows, &content)?;
        if let Some(((ids, sums), origin)) = sums.zip(layout.origin.as_ref()) {
            Piece::add_statistics(&mut pieces, (grid, origin), (&ids, sums), &content)?;
        }
        Ok(Piece::encode(&pieces))
    };
    blocking(make).await
}

/// Some blocks' parts in the budgets of zones. The bodies are binary, and private to a release of Freewheel.
#[utoipa::path(post, path = "/v1/zone-budgets", tag = "transfer",
    request_body(content = String, content_type = "application/octet-stream"),
    responses((status = 200, content_type = "application/octet-stream", body = String)))]
async fn zone_budgets(State(gateway): Worker, Extension(client): Extension<Client>, body: Body) -> Result<Vec<u8>> {
    let order = postcard::from_bytes(&receive(body, MAX_BLOB_BYTES).await?).map_err(Error::invalid)?;
    let ZoneOrder { job, snapshot, blocks } = order;
    let which = Which { snapshot: Some(snapshot), ..Which::default() };
    let read = async |reader: Reader| reader.sum_zones(blocks.clone()).await;
    postcard::to_stdvec(&read_in_turn(&client, &gateway.surveys, job, which, read).await?).map_err(Error::invalid)
}

/// The coordinates, the projection and the times of a model's Zarr store.
#[utoipa::path(post, path = "/v1/frames", tag = "transfer",
    request_body(content = Object, content_type = "application/json"), responses((status = 200, body = Object)))]
async fn frame(State(gateway): Worker, Json(GetFrame { origin, grid }): Json<GetFrame>) -> Result<Json<Frame>> {
    let frame = blocking(move || Ok(Frame::read(Some(&origin), grid, Legend::default())?)).await;
    frame.map(Json).map_err(|error| gateway.locate(error))
}

/// The shapes of the cells in one window of a model's Zarr store. The answer is binary, and private to a release of Freewheel.
#[utoipa::path(post, path = "/v1/geometries", tag = "transfer",
    request_body(content = Object, content_type = "application/json"),
    responses((status = 200, content_type = "application/octet-stream", body = String)))]
async fn geometry(State(gateway): Worker, Json(get): Json<GetGeometry>) -> Result<Vec<u8>> {
    let _turn = gateway.makings.acquire().await;
    blocking(move || Ok(get.read()?.encode())).await.map_err(|error| gateway.locate(error))
}
