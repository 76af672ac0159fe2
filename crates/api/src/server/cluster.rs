//! Routes about the cluster, and about the worker that answers.

use std::{sync::Arc, time::Duration};

use axum::{Extension, Json, extract::State};
use freewheel_node::NodeOptions;
use freewheel_protocol::{Reply, Request, SiteView};
use futures::future::join_all;
use tokio::time::timeout;
use utoipa_axum::routes;

use super::{
    Gateway, Routes, Worker,
    gateway::{PATIENCE, ask},
};
use crate::{
    Error, Result,
    json::{Checkup, Cluster, Link, Loss},
};

/// A site that takes longer is shown without its workers.
const SITE_PATIENCE: Duration = Duration::from_millis(1500);
/// A site that the coordinator cannot reach may still answer us, but the others' news should not wait long for it.
const SILENT_SITE_PATIENCE: Duration = Duration::from_millis(300);

pub(super) fn routes() -> Routes {
    Routes::new()
        .routes(routes!(cluster))
        .routes(routes!(losses))
        .routes(routes!(health))
        .routes(routes!(checkup))
        .routes(routes!(drain))
        .routes(routes!(description))
}

/// The sites and workers as they are now.
#[utoipa::path(get, path = "/v1/cluster", tag = "cluster", responses((status = 200, body = Cluster)))]
async fn cluster(State(gateway): Worker) -> Result<Json<Cluster>> {
    Ok(Json(survey(&gateway).await?))
}

pub(super) async fn survey(gateway: &Gateway) -> Result<Cluster> {
    let view = ask!(gateway, Request::Cluster, Reply::Cluster(view) => view)?;
    let ask = |site: &SiteView| {
        let patience = if site.reachable { SITE_PATIENCE } else { SILENT_SITE_PATIENCE };
        gateway.handle.request(Request::Workers { site: site.name.clone() }, patience)
    };
    let (mut workers, mut links) = (Vec::new(), Vec::new());
    for (site, reply) in view.sites.iter().zip(join_all(view.sites.iter().map(ask).collect::<Vec<_>>()).await) {
        if let Ok(Reply::Workers(its_workers, its_links)) = reply {
            workers.extend(its_workers);
            links.extend(its_links.into_iter().map(|link| Link::new(&site.name, link)));
        }
    }
    Ok(Cluster::new(view, workers, links))
}

/// The models and results that have blocks without a copy. A copy that has rotted counts until it is read or scrubbed.
#[utoipa::path(get, path = "/v1/losses", tag = "cluster", responses((status = 200, body = Vec<Loss>)))]
async fn losses(State(gateway): Worker) -> Result<Json<Vec<Loss>>> {
    ask!(gateway, Request::Losses, Reply::Losses(losses) => Json(losses.into_iter().map(Loss::from).collect()))
}

/// Answers if this process is running. Needs no token.
#[utoipa::path(get, path = "/v1/health", tag = "cluster", security(()),
    responses((status = 200, content_type = "application/json", body = String)))]
async fn health() -> Json<&'static str> {
    Json("running")
}

/// This worker's examination of its disk, its certificate and each member of etcd.
#[utoipa::path(get, path = "/v1/checkup", tag = "cluster", responses((status = 200, body = Checkup)))]
async fn checkup(Extension(options): Extension<Arc<NodeOptions>>) -> Json<Checkup> {
    Json(freewheel_node::Checkup::of(&options).await.into())
}

/// Has this worker hand over its work and data, and then exit.
#[utoipa::path(post, path = "/v1/drain", tag = "cluster", responses((status = 200, description = "Drained")))]
async fn drain(State(gateway): Worker) -> Result<Json<()>> {
    // In a task of its own, so that it finishes whether or not anybody waits.
    let drained = tokio::spawn(async move {
        gateway.handle.drain().await;
        gateway.drained.notify_one();
    });
    match timeout(PATIENCE, drained).await {
        Ok(Ok(())) => Ok(Json(())),
        _ => Err(Error::unavailable("still draining; its site needs two other machines to take its data")),
    }
}

/// This description.
#[utoipa::path(get, path = "/v1/openapi.json", tag = "cluster", responses((status = 200, body = Object)))]
async fn description() -> Json<utoipa::openapi::OpenApi> {
    Json(super::openapi())
}
