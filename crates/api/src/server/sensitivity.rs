//! The workers' part in a gradient: measuring its objective, making its adjoint equations, and working it out.

use std::{sync::Arc, time::Duration};

use axum::{
    Extension, Json,
    body::Body,
    extract::{Path, State},
};
use bytes::Bytes;
use freewheel_layered::{
    results::Piece,
    sensitivity::{Forward, Objective, Pool, Weights, aquifer_of},
};
use freewheel_model::{BlockId, Hash, Outline, Slab, Tile};
use freewheel_node::MAX_BLOB_BYTES;
use freewheel_protocol::ModelId;
use futures::FutureExt;
use utoipa_axum::routes;

use super::{Gateway, Routes, Worker, blocks::receive, reading::read_in_turn};
use crate::{
    Client, Error, Reader, Result, blocking,
    json::{BlockBudget, Changed, Gauging, GetGradient, GetPools, Measure, Which},
};

/// A block's gradient is kept this long, since the writers of the chunks on its borders ask for it too.
const KEPT: Duration = Duration::from_secs(3);

pub(super) fn routes() -> Routes {
    Routes::new().routes(routes!(measures)).routes(routes!(gauging)).routes(routes!(pools)).routes(routes!(gradient))
}

/// The heads and flows that a gradient is of. The answer is private to a release of Freewheel.
#[utoipa::path(post, path = "/v1/jobs/{job}/measures", tag = "transfer", params(("job" = u64, Path)),
    request_body(content = Object, content_type = "application/json"), responses((status = 200, body = Vec<Object>)))]
async fn measures(
    State(gateway): Worker,
    Extension(client): Extension<Client>,
    Path(job): Path<u64>,
    Json(objective): Json<Objective>,
) -> Result<Json<Vec<Measure>>> {
    let read = async |reader: Reader| reader.measure(objective.clone()).await;
    Ok(Json(read_in_turn(&client, &gateway.surveys, job, Which::default(), read).await?))
}

/// One block's part in those flows.
#[utoipa::path(post, path = "/v1/gaugings", tag = "transfer",
    request_body(content = Object, content_type = "application/json"), responses((status = 200, body = Vec<Option<f64>>)))]
async fn gauging(
    State(gateway): Worker,
    Json(Gauging { of, gauges }): Json<Gauging>,
) -> Result<Json<Vec<Option<f64>>>> {
    let _turn = gateway.makings.acquire().await;
    let (forward, heads) = tokio::try_join!(gateway.forward(&of), gateway.blob(of.heads))?;
    blocking(move || Ok(Json(forward.gauge(&own_values(&forward, heads)?, &gauges)))).await
}

/// The still water at one block's rim. The bodies are private to a release of Freewheel.
#[utoipa::path(post, path = "/v1/pools", tag = "transfer",
    request_body(content = String, content_type = "application/octet-stream"), responses((status = 200, body = Vec<Object>)))]
async fn pools(State(gateway): Worker, body: Body) -> Result<Json<Vec<Pool>>> {
    let GetPools { of, around } =
        postcard::from_bytes(&receive(body, MAX_BLOB_BYTES).await?).map_err(Error::invalid)?;
    let _turn = gateway.makings.acquire().await;
    let (forward, heads) = tokio::try_join!(gateway.forward(&of), gateway.blob(of.heads))?;
    blocking(move || Ok(Json(forward.pools_at_the_rim(&own_values(&forward, heads)?, &around)))).await
}

/// One block's part of a gradient, in some windows. The bodies are binary, and private to a release of Freewheel.
#[utoipa::path(post, path = "/v1/gradients", tag = "transfer",
    request_body(content = String, content_type = "application/octet-stream"),
    responses((status = 200, content_type = "application/octet-stream", body = String)))]
async fn gradient(State(gateway): Worker, body: Body) -> Result<Bytes> {
    let mut get: GetGradient = postcard::from_bytes(&receive(body, MAX_BLOB_BYTES).await?).map_err(Error::invalid)?;
    let (layout, windows) = (gateway.layout(ModelId(get.of.model)).await?, std::mem::take(&mut get.windows));
    let tile = layout.blocks.get(get.of.rows.block.index()).and_then(|block| block.tile.as_ref());
    if !tile.is_some_and(|tile| Tile::are_disjoint(&windows) && windows.iter().all(|it| it.intersection(tile) == *it)) {
        return Err(Error::invalid("the windows must lie in the block's tile, and not overlap"));
    }
    let key = Hash::of(&postcard::to_stdvec(&get).expect("it is plain data"));
    let work_out = async {
        let _turn = gateway.makings.acquire().await;
        let GetGradient { of, adjoint, gradient, around, changed, .. } = get;
        let (changed, of_model): (Changed, _) =
            (serde_json::from_str(&changed).map_err(Error::invalid)?, layout.clone());
        let (forward, heads, adjoint) =
            tokio::try_join!(gateway.forward(&of), gateway.blob(of.heads), gateway.blob(adjoint))?;
        let loaded_rhs =
            if forward.knows_its_wells() { None } else { Some(gateway.loaded_rhs(of.model, of.rows.block).await?) };
        let found = blocking(move || {
            let forward = loaded_rhs.into_iter().fold(forward, Forward::with_wells_of);
            let (heads, adjoint) = (own_values(&forward, heads)?, own_values(&forward, adjoint)?);
            let aquifer = aquifer_of(&of_model, &changed.multipliers, &changed.changes)?;
            Ok(Arc::new(forward.gradient(&aquifer, [(&heads, &around[0]), (&adjoint, &around[1])], &gradient)?))
        });
        let (found, keeper) =
            (found.await.map_err(|error| gateway.locate_in(&layout, error))?, Arc::downgrade(&gateway));
        tokio::spawn(
            tokio::time::sleep(KEPT).map(move |()| keeper.upgrade().map(|it| it.gradients.remove(&key)).map(drop)),
        );
        Ok::<_, Error>(found)
    };
    let found = gateway.gradients.get_or_insert_async(&key, work_out).await?;
    blocking(move || Ok(Piece::encode(&Vec::from_iter(windows.iter().map(|window| found.piece(window)))))).await
}

fn own_values(forward: &Forward, bytes: Bytes) -> Result<Slab<f64>> {
    let values = Slab::from_bytes(bytes).filter(|values| values.len() == forward.patch().own_rows());
    values.ok_or_else(|| Error::invalid("the vector does not fit the rows"))
}

impl Gateway {
    async fn forward(&self, of: &BlockBudget) -> Result<Forward> {
        let (layout, rows, rhs) =
            tokio::try_join!(self.layout(ModelId(of.model)), self.blob(of.rows), self.blob(of.rhs))?;
        blocking(move || Ok(Forward::open(layout, rows, rhs)?)).await
    }

    /// A block's part in [`Recipe::Adjoint`](crate::json::Recipe::Adjoint).
    pub(super) async fn adjoint(
        &self,
        of: &Reader,
        block: BlockId,
        weights: Option<Arc<Weights>>,
    ) -> Result<Vec<Bytes>> {
        let forward = self.forward(&of.stored(block)).await?;
        if let Some(zeros) = weights.as_ref().and_then(|weights| forward.rhs_if_untouched(weights)) {
            return Ok(vec![zeros]);
        }
        let heads = of.on_patch(block, &Outline::within(forward.patch(), forward.patch().overlap() + 1)).await?;
        blocking(move || Ok(forward.adjoint(&heads, &weights.clone().unwrap_or_default(), weights.is_none())?)).await
    }
}
