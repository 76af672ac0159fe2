//! Routes that load, list and delete models.

use std::sync::Arc;

use axum::{
    Extension, Json,
    extract::{Path, Query, State},
};
use freewheel_model::Layout;
use freewheel_protocol::{MAX_BLOCKS, ModelId, Reply, Request, keys, name_bytes};
use utoipa_axum::routes;

use super::{Routes, Worker, gateway::ask};
use crate::{
    Client, Cut, Error, ErrorKind, Progress, Result, Source,
    json::{BeginLoad, FinishLoad, Follows, GalleryLoad, Inspection, Loading, Model, Pinned},
};

/// No model of the gallery takes less, even with most of its cells inactive.
const LEAST_BYTES_PER_CELL: u64 = 32;
/// Of a model's units and derivation. The records of all models are read to look up a name.
const MOST_NOTE_BYTES: usize = 4 << 10;
/// Of the names and paths in a layout, which the coordinator keeps in memory for every model.
const MOST_NAME_BYTES: usize = 128 << 10;
/// For the same reason.
const MOST_MULTIPLIERS: usize = 4096;

pub(super) fn routes() -> Routes {
    Routes::new()
        .routes(routes!(models, load_gallery))
        .routes(routes!(model, delete_model))
        .routes(routes!(layout))
        .routes(routes!(rows))
        .routes(routes!(inspect))
        .routes(routes!(begin_load))
        .routes(routes!(finish_load))
}

/// Every stored model.
#[utoipa::path(get, path = "/v1/models", tag = "models", responses((status = 200, body = Vec<Model>)))]
async fn models(State(gateway): Worker) -> Result<Json<Vec<Model>>> {
    let models = gateway.read(keys::MODELS).await?.models;
    Ok(Json(models.values().inspect(|model| gateway.remember(model)).map(|model| Model::from(&**model)).collect()))
}

/// Has the workers generate a gallery model, and answers when it is stored.
#[utoipa::path(post, path = "/v1/models", tag = "models", params(Follows), responses((status = 200, body = Model)))]
async fn load_gallery(
    Extension(client): Extension<Client>,
    Query(Follows { follows }): Query<Follows>,
    Json(load): Json<GalleryLoad>,
) -> Result<Json<Model>> {
    let (source, cut) = (Source::Gallery(load.gallery.parse()?), Cut { blocks: load.blocks, overlap: load.overlap });
    if cut.blocks.is_some_and(|blocks| blocks as usize > MAX_BLOCKS) {
        return Err(Error::invalid(format!("a model may have at most {MAX_BLOCKS} blocks; ask for fewer")));
    }
    // Cutting may look at every cell, so what could never be admitted is refused before that.
    let memory = client.cluster().await?.sites.iter().try_fold(0_u64, |sum, site| sum.checked_add(site.memory_bytes?));
    let needed = source.unknowns().saturating_mul(LEAST_BYTES_PER_CELL);
    if let Some(memory) = memory.filter(|memory| (1..needed).contains(memory))
        && client.model(&load.name).await.is_err()
    {
        let [needed, memory] = [needed, memory].map(name_bytes);
        let why = format!("the model does not fit in memory: it needs over {needed}, and the workers have {memory}");
        return Err(Error::new(ErrorKind::TooLarge, why));
    }
    Ok(Json(client.load_following(&load.name, source, cut, follows, &Progress::default()).await?))
}

/// One model, by name or number.
#[utoipa::path(get, path = "/v1/models/{model}", tag = "models", params(("model" = String, Path)),
    responses((status = 200, body = Model)))]
async fn model(State(gateway): Worker, Path(name): Path<String>) -> Result<Json<Model>> {
    Ok(Json(Model::from(&*gateway.model(&name).await?)))
}

/// Deletes a model that no job refers to. Its name will do, unless that has lately meant another model or none.
#[utoipa::path(delete, path = "/v1/models/{model}", tag = "models", params(("model" = String, Path)),
    responses((status = 200, description = "Deleted")))]
async fn delete_model(
    State(gateway): Worker,
    Extension(client): Extension<Client>,
    Path(name): Path<String>,
) -> Result<Json<()>> {
    let model = gateway.model(&name).await;
    let model = gateway.unless_name_has_passed_on(&client, "delete", &name, model, |model| model.id.0).await?;
    ask!(gateway for client, Request::DeleteModel(model.id), Reply::Done => Json(()))
}

/// How a model is cut into blocks and shared among sites.
#[utoipa::path(get, path = "/v1/models/{model}/layout", tag = "models", params(("model" = u64, Path)),
    responses((status = 200, body = Object)))]
async fn layout(State(gateway): Worker, Path(model): Path<u64>) -> Result<Json<Arc<Layout>>> {
    Ok(Json(gateway.layout(ModelId(model)).await?))
}

/// The hashes that pin a model's rows, for a client that reads its blocks where they lie.
#[utoipa::path(get, path = "/v1/models/{model}/rows", tag = "transfer", params(("model" = String, Path)),
    responses((status = 200, body = Pinned)))]
async fn rows(State(gateway): Worker, Path(name): Path<String>) -> Result<Json<Pinned>> {
    let model = gateway.model(&name).await?;
    Ok(Json(gateway.pinned(model.rows, model.id).await?))
}

/// What kind of matrix it is, how it will be solved, and what is guaranteed. Every block is read, where it lies.
#[utoipa::path(get, path = "/v1/models/{model}/inspection", tag = "models", params(("model" = String, Path)),
    responses((status = 200, body = Inspection)))]
async fn inspect(Extension(client): Extension<Client>, Path(name): Path<String>) -> Result<Json<Inspection>> {
    Ok(Json(client.inspect(&name, &Progress::default()).await?))
}

/// Opens a model for loading. Loading the same data under the same name restores lost blocks.
#[utoipa::path(post, path = "/v1/loads", tag = "transfer", responses((status = 200, body = Loading)))]
async fn begin_load(
    State(gateway): Worker,
    Extension(client): Extension<Client>,
    Json(load): Json<BeginLoad>,
) -> Result<Json<Loading>> {
    let BeginLoad { name, layout, gallery, derivation, follows, units, twin_of } = load;
    if !(1..=200).contains(&name.len()) || name.chars().all(|c| c.is_ascii_digit()) || name.contains(char::is_control) {
        return Err(Error::invalid("a model's name must be 1 to 200 printable characters, and not a number"));
    }
    if serde_json::json!([units, derivation]).to_string().len() > MOST_NOTE_BYTES {
        return Err(Error::invalid(format!(
            "a model's `units` and `derivation` may have {MOST_NOTE_BYTES} bytes at most"
        )));
    }
    layout.validate()?;
    let stores = layout.origin.as_ref().map(|it| {
        (&it.store, &it.variables, &it.layers, Vec::from_iter(it.multipliers.iter().flat_map(|it| &it.field)))
    });
    let names =
        serde_json::json!([stores, layout.sites, layout.nonlinear, serde_json::json!(layout.legend)["systems"]]);
    if names.to_string().len() > MOST_NAME_BYTES {
        return Err(Error::invalid(format!(
            "the names and paths in a layout may have {MOST_NAME_BYTES} bytes at most"
        )));
    }
    let multipliers = layout.origin.as_ref().map_or(0, |it| it.multipliers.len());
    if multipliers > MOST_MULTIPLIERS
        || layout.cut.len() > MAX_BLOCKS
        || !layout.legend.is_short()
        || !layout.specimens.are_few()
    {
        return Err(Error::invalid(format!(
            "a layout's lists are too long; it may have {MOST_MULTIPLIERS} factors on the conductivity at most"
        )));
    }
    if layout.blocks.len() > MAX_BLOCKS {
        return Err(Error::invalid(format!("{} blocks are too many; use at most {MAX_BLOCKS}", layout.blocks.len())));
    }
    let gallery = gallery.map(|name| name.parse::<freewheel_model::Gallery>()).transpose()?;
    gallery.as_ref().map_or(Ok(()), |gallery| gallery.fits(&layout))?;
    let units = match &derivation {
        Some(derivation) => gateway.units_of(derivation.parent).await?,
        None => units.map(Arc::new),
    };
    let (layout, derivation) = (Arc::new(layout), derivation.map(Arc::new));
    ask!(gateway for client, Request::BeginLoad { name, layout, gallery, derivation, units, follows, twin_of: twin_of.map(ModelId) },
        Reply::Loading { model, rows, rhs } => Json(Loading { model: model.0, rows: rows.0, rhs: rhs.0 }))
}

/// Waits until every block is on two machines and the model is recorded. Repeat it while it is unavailable.
#[utoipa::path(post, path = "/v1/loads/{model}/finish", tag = "transfer", params(("model" = u64, Path)),
    responses((status = 200, body = Model)))]
async fn finish_load(
    State(gateway): Worker,
    Extension(client): Extension<Client>,
    Path(id): Path<u64>,
    Json(sent): Json<FinishLoad>,
) -> Result<Json<Model>> {
    let uploaded = sent.rows.zip(sent.rhs).map(|(rows, rhs)| (rows.blocks.into(), rhs.blocks.into()));
    let model = ask!(gateway for client, Request::FinishLoad { model: ModelId(id), uploaded }, Reply::Model(it) => it)?;
    gateway.remember(&model);
    Ok(Json(Model::from(&*model)))
}
