//! Routes that read a job's vectors. Only a certified result is given unless another is asked for by name.

use std::sync::Arc;

use axum::{
    Extension, Json,
    extract::{Path, Query, State},
    response::Response,
};
use bytes::Bytes;
use freewheel_certificate::Side;
use freewheel_model::{Slab, Zone};
use freewheel_protocol::{Dataset, JobRecord, SnapshotNumber};
use futures::future::OptionFuture;
use serde::Deserialize;
use utoipa::IntoParams;
use utoipa_axum::routes;

use super::{Routes, Worker, admission::Answers, ranges, reading::read_in_turn};
use crate::{
    Client, Error, Progress, Reader, Result,
    json::{Job, JobState, MOST_VALUES, Map, StoredVector, Verification, Which},
};

const MAP_SIDE: u32 = 320;
const NO_WITNESS: &str =
    "the model has no witness: no job has asked for max_error, or its matrix is dominant and needs none";

pub(super) fn routes() -> Routes {
    Routes::new().routes(routes!(vector)).routes(routes!(values, zones)).routes(routes!(map)).routes(routes!(verify))
}

/// The hashes that pin a vector, for a client that reads its blocks where they lie.
#[utoipa::path(get, path = "/v1/jobs/{job}/vector", tag = "transfer", params(("job" = u64, Path), Which),
    responses((status = 200, body = StoredVector)))]
async fn vector(State(gateway): Worker, Path(id): Path<u64>, Query(which): Query<Which>) -> Result<Json<StoredVector>> {
    let job = gateway.job(id).await?;
    let chosen = match (which.witness, job.witness, which.fence) {
        (.., Some(side)) => {
            let [below, above] = **job.fences.as_ref().ok_or(Error::not_found(format!("job {id} has no fences")))?;
            if side == Side::Below { below } else { above }
        }
        (Some(true), Some(tailored), _) => tailored,
        (Some(true), None, _) => {
            job.witness_of_matrix(&*gateway.model(&job.model.to_string()).await?).ok_or(Error::not_found(NO_WITNESS))?
        }
        _ => choose(&job, which)?,
    };
    let certificate = job.certificate.filter(|_| job.result == Some(chosen));
    let hash = certificate.map_or(chosen.hash, |certificate| certificate.residual.vector_hash);
    let (model, rhs) = job.former_model_of(chosen).map_or((job.model, job.rhs), |former| (former.model, former.rhs));
    let rows = async { gateway.pinned(gateway.numbered_model(model).await?.rows, model).await };
    let past = async {
        let Some(past) = job.past() else { return Ok(None) };
        gateway.pinned(past, model).await.map(Some)
    };
    let sums = OptionFuture::from(job.sums().filter(|_| certificate.is_some()).map(|it| gateway.pinned(it, model)));
    let sums = sums.await.transpose()?;
    // The layout is what a client asks for next.
    let (values, rows, rhs, past, _) =
        tokio::try_join!(gateway.pinned(chosen, model), rows, gateway.pinned(rhs, model), past, gateway.layout(model))?;
    let face_rule = job.face_rule(SnapshotNumber(chosen.id.0));
    let inactive_wells = job.inactive_wells.as_deref().cloned();
    let resets_lone_cells = certificate.is_some() && past.is_some() && !job.holds_lone_cells;
    let confirms_levels = certificate.is_some() && job.confirms_levels;
    let has_fences = certificate.is_some() && job.fences.is_some();
    let (job, certified) = (Job::from(&*job), certificate.is_some());
    Ok(Json(StoredVector {
        job,
        model: model.0,
        certified,
        format: freewheel_node::FORMAT,
        has_fences,
        resets_lone_cells,
        confirms_levels,
        face_rule,
        hash,
        values,
        rows,
        rhs,
        past,
        sums,
        inactive_wells,
    }))
}

fn choose(job: &JobRecord, which: Which) -> Result<Dataset> {
    let (id, checkpoint) = (job.id, job.checkpoint.map(|checkpoint| checkpoint.vector));
    if let Some(snapshot) = which.snapshot {
        let mut stored = job.audited.iter().copied().chain(checkpoint).chain(job.result);
        let missing = format!("snapshot {snapshot} of job {id} is not stored; a job keeps them all only under audit");
        return stored.find(|dataset| dataset.id.0 == snapshot).ok_or(Error::not_found(missing));
    }
    job.result.or(checkpoint.filter(|_| which.uncertified == Some(true))).ok_or_else(|| {
        let state = JobState::from(job.state).name();
        Error::conflict(match checkpoint {
            Some(_) => format!("job {id} is {state} and has no result; its best vector can be had as `uncertified`"),
            None => format!("job {id} is {state} and has no result, nor any stored vector"),
        })
    })
}

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
struct Rows {
    /// The first row. The default is 0.
    start: Option<u64>,
    /// One past the last row. The default is the number of unknowns.
    end: Option<u64>,
}

/// A range of the result as little-endian float64, checked against the certificate's hash. At most 8,388,608 values.
#[utoipa::path(get, path = "/v1/jobs/{job}/values", tag = "results", params(("job" = u64, Path), Rows, Which),
    responses((status = 200, content_type = "application/octet-stream", body = String)))]
async fn values(
    State(gateway): Worker,
    Extension(client): Extension<Client>,
    Extension(answers): Extension<Arc<Answers>>,
    Path(id): Path<u64>,
    Query(rows): Query<Rows>,
    Query(which): Query<Which>,
) -> Result<Response> {
    let reader = client.reader(id, which).await?;
    let range = rows.start.unwrap_or(0)..rows.end.unwrap_or(reader.layout().unknowns);
    if range.end.saturating_sub(range.start) > MOST_VALUES as u64 {
        return Err(Error::invalid(format!("ask for at most {MOST_VALUES} values at a time, with start and end")));
    }
    ranges::send(gateway, answers, reader, range).await
}

/// The same for a list of zones, such as a window or some wells: each zone's values in turn, in order of unknown.
///
/// An inactive cell is NaN.
#[utoipa::path(post, path = "/v1/jobs/{job}/values", tag = "results", params(("job" = u64, Path), Which),
    request_body(content = Vec<Object>, example = json!([{"row": [0, 100], "column": 7, "layer": 3}])),
    responses((status = 200, content_type = "application/octet-stream", body = String)))]
async fn zones(
    State(gateway): Worker,
    Extension(client): Extension<Client>,
    Path(id): Path<u64>,
    Query(which): Query<Which>,
    Json(zones): Json<Vec<Zone>>,
) -> Result<Bytes> {
    let read = async |reader: Reader| reader.zones_with_nan(&zones).await;
    Ok(Slab::from(read_in_turn(&client, &gateway.selections, id, which, read).await?).bytes().clone())
}

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
struct Layer {
    /// Counting from 0, which is the default.
    layer: Option<u32>,
}

/// One layer of a grid's result, thinned to at most 320 values each way.
#[utoipa::path(get, path = "/v1/jobs/{job}/map", tag = "results", params(("job" = u64, Path), Layer, Which),
    responses((status = 200, body = Map)))]
async fn map(
    State(gateway): Worker,
    Extension(client): Extension<Client>,
    Path(id): Path<u64>,
    Query(Layer { layer }): Query<Layer>,
    Query(which): Query<Which>,
) -> Result<Json<Map>> {
    let read = async |reader: Reader| reader.map(layer.unwrap_or(0), MAP_SIDE).await;
    Ok(Json(read_in_turn(&client, &gateway.surveys, id, which, read).await?))
}

/// Recomputes the residual from what is stored, on the workers that hold it.
#[utoipa::path(post, path = "/v1/jobs/{job}/verify", tag = "results", params(("job" = u64, Path), Which),
    responses((status = 200, body = Verification)))]
async fn verify(
    State(gateway): Worker,
    Extension(client): Extension<Client>,
    Path(id): Path<u64>,
    Query(which): Query<Which>,
) -> Result<Json<Verification>> {
    let which = Which { witness: None, fence: None, ..which };
    let read = async |reader: Reader| reader.verify(&Progress::default()).await;
    Ok(Json(read_in_turn(&client, &gateway.surveys, id, which, read).await?))
}
