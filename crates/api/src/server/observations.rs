//! Routes that check and read what a series observes.

use axum::{
    Extension, Json,
    extract::{Path, State},
};
use utoipa_axum::routes;

use super::{Routes, Worker, reading::read_in_turn};
use crate::{
    Client, Reader, Result,
    json::{Fitted, Observation, Which},
};

pub(super) fn routes() -> Routes {
    Routes::new().routes(routes!(fit_observations)).routes(routes!(observe))
}

/// Checks some observations against a model, and counts their `values`. A long list comes back packed, to fit in a batch's `keep_only`.
#[utoipa::path(post, path = "/v1/models/{model}/observations", tag = "models", params(("model" = String, Path)),
    request_body(content = Vec<Object>, content_type = "application/json"), responses((status = 200, body = Object)))]
async fn fit_observations(
    State(gateway): Worker,
    Extension(client): Extension<Client>,
    Path(model): Path<String>,
    Json(observations): Json<Vec<Observation>>,
) -> Result<Json<Fitted>> {
    let model = gateway.model(&model).await?;
    Ok(Json(client.fit_here(observations, &(&*model).into(), &*gateway.layout(model.id).await?).await?))
}

/// Heads by index or by coordinates, and flows by zone or by system, as one list. See docs/ensembles.md.
#[utoipa::path(post, path = "/v1/jobs/{job}/observations", tag = "results", params(("job" = u64, Path)),
    request_body(content = Vec<Object>, content_type = "application/json"),
    responses((status = 200, body = Vec<Option<f64>>)))]
async fn observe(
    State(gateway): Worker,
    Extension(client): Extension<Client>,
    Path(job): Path<u64>,
    Json(observations): Json<Vec<Observation>>,
) -> Result<Json<Vec<Option<f64>>>> {
    let read = async |reader: Reader| reader.observe(&observations).await;
    Ok(Json(read_in_turn(&client, &gateway.selections, job, Which::default(), read).await?))
}
