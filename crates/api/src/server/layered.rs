//! Routes for layered models, which read this worker's view of their Zarr stores.

use std::sync::Arc;

use axum::{
    Extension, Json,
    extract::{Path, State},
};
use bytes::Bytes;
use freewheel_layered::{Account, Aquifer, Intake, Inventory, Summary, Vectors};
use freewheel_model::{BlockId, Layout};
use freewheel_protocol::ModelId;
use futures::{FutureExt, future::OptionFuture};
use utoipa_axum::routes;

use super::{Gateway, Routes, Worker, reading::read_in_turn};
use crate::{
    Client, Error, Progress, ReadBy, Reader, Result, blocking,
    json::{BlockBudget, Budget, CountCells, Heads, Selection, Store, TakeInventory, Which},
};

pub(super) fn routes() -> Routes {
    Routes::new()
        .routes(routes!(store))
        .routes(routes!(inventory))
        .routes(routes!(census))
        .routes(routes!(heads))
        .routes(routes!(budget))
        .routes(routes!(block_budget))
}

/// The grid and the times of a layered model in Zarr. Nothing is stored.
#[utoipa::path(post, path = "/v1/stores", tag = "models", responses((status = 200, body = Object)))]
async fn store(State(gateway): Worker, Json(Store { path }): Json<Store>) -> Result<Json<Summary>> {
    let summary = blocking(move || Ok(Aquifer::open(&path)?.summary()?)).await;
    summary.map(Json).map_err(|error| gateway.locate(error))
}

/// The hashes of some files of this worker's copy of a Zarr store, to be compared with other sites'.
#[utoipa::path(post, path = "/v1/inventories", tag = "transfer",
    request_body(content = Object, content_type = "application/json"), responses((status = 200, body = Object)))]
async fn inventory(State(gateway): Worker, Json(take): Json<TakeInventory>) -> Result<Json<Option<Inventory>>> {
    let TakeInventory { path, tiles, part, seals, may_be_absent, is_meant } = take;
    let take = move || match may_be_absent && Inventory::is_absent(&path)? {
        true => Ok(None),
        false => Ok(Some(Inventory::take(&path, &tiles, part, seals, is_meant)?)),
    };
    let inventory = blocking(take).await;
    inventory.map(Json).map_err(|error| gateway.locate(error))
}

/// Counts the active cells in one window of a Zarr store. The answer is binary, and private to a release of Freewheel.
#[utoipa::path(post, path = "/v1/censuses", tag = "transfer",
    request_body(content = Object, content_type = "application/json"),
    responses((status = 200, content_type = "application/octet-stream", body = String)))]
async fn census(State(gateway): Worker, Json(CountCells { origin, window }): Json<CountCells>) -> Result<Vec<u8>> {
    let _turn = gateway.makings.acquire().await;
    let count = move || {
        let aquifer = Aquifer::reopen(&origin)?;
        postcard::to_stdvec(&aquifer.count(&window)?).map_err(Error::invalid)
    };
    blocking(count).await.map_err(|error| gateway.locate(error))
}

impl Gateway {
    /// Says whose copy of a store is at fault.
    pub(super) fn locate(&self, error: Error) -> Error {
        let (site, machine) = (&self.handle.config().site, &self.handle.config().machine);
        Error::new(error.kind, format!("at {site}, on machine {machine}: {error}"))
    }

    /// The same, if a model has more sites than one to blame.
    pub(super) fn locate_in(&self, layout: &Layout, error: Error) -> Error {
        if layout.sites.len() > 1 { self.locate(error) } else { error }
    }
}

/// A layered model's heads with their coordinates, in a window or at some wells.
#[utoipa::path(post, path = "/v1/jobs/{job}/heads", tag = "results", params(("job" = u64, Path)),
    responses((status = 200, body = Heads)))]
async fn heads(
    State(gateway): Worker,
    Extension(client): Extension<Client>,
    Path(job): Path<u64>,
    Json(selection): Json<Selection>,
) -> Result<Json<Heads>> {
    let read = async |reader: Reader| reader.heads(selection.clone(), ReadBy::Workers).await;
    Ok(Json(read_in_turn(&client, &gateway.selections, job, Which::default(), read).await?))
}

/// A layered model's water budget: an `inflow` and an `outflow` for each kind of boundary.
#[utoipa::path(post, path = "/v1/jobs/{job}/budget", tag = "results", params(("job" = u64, Path)),
    responses((status = 200, body = Object)))]
async fn budget(
    State(gateway): Worker,
    Extension(client): Extension<Client>,
    Path(job): Path<u64>,
) -> Result<Json<Budget>> {
    let read = async |reader: Reader| reader.budget(&Progress::default()).await;
    Ok(Json(read_in_turn(&client, &gateway.surveys, job, Which::default(), read).await?))
}

/// One block's part in a water budget.
#[utoipa::path(post, path = "/v1/budgets", tag = "transfer",
    request_body(content = Object, content_type = "application/json"), responses((status = 200, body = Object)))]
async fn block_budget(State(gateway): Worker, Json(of): Json<BlockBudget>) -> Result<Json<Account>> {
    let _turn = gateway.makings.acquire().await;
    let (intake, vectors) = gateway.vectors(&of).await?;
    blocking(move || Ok(Json(intake.budget(vectors, of.face_rule)?))).await
}

impl Gateway {
    /// All that one block's flows follow from.
    pub(super) async fn vectors(&self, of: &BlockBudget) -> Result<(Arc<Intake>, Vectors)> {
        let past = OptionFuture::from(of.past.map(|past| self.blob(past))).map(Option::transpose);
        let (intake, rows, rhs, heads, past) =
            tokio::try_join!(self.intake(of.rows), self.patch(of.rows), self.blob(of.rhs), self.blob(of.heads), past)?;
        let mut vectors = Vectors { rows, heads, rhs, past, loaded_rhs: None };
        if !intake.explains(&vectors.rhs) {
            vectors.loaded_rhs = Some(self.loaded_rhs(of.model, of.rows.block).await?);
        }
        Ok((intake, vectors))
    }

    /// A block of a model's own right-hand side. It has the wells of a job whose own does not say what it is made of.
    pub(super) async fn loaded_rhs(&self, model: u64, block: BlockId) -> Result<Bytes> {
        let model = self.numbered_model(ModelId(model)).await?;
        let loaded = self.pinned(model.rhs, model.id).await?;
        if block.index() >= loaded.blocks.len() {
            return Err(Error::invalid(format!("the model has no block {block}")));
        }
        self.blob(loaded.blob(block)).await
    }
}
