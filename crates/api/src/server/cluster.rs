//! Routes about the cluster, and about the worker that answers.

use std::{
    collections::BTreeSet,
    net::SocketAddr,
    sync::{Arc, atomic::Ordering::Relaxed},
    time::Duration,
};

use axum::{
    Extension, Json,
    extract::{Path, Query, State},
};
use freewheel_node::NodeOptions;
use freewheel_protocol::{JobId, Refusal, Reply, Request, SiteView, WorkerId};
use futures::future::join_all;
use tokio::{
    sync::oneshot,
    time::{sleep, timeout},
};
use utoipa_axum::routes;

use super::{
    Gateway, Routes, Worker,
    gateway::{PATIENCE, ask},
    losses::ROSTER_PATIENCE,
};
use crate::{
    Client, Error, ErrorKind, Result,
    json::{Checkup, Cluster, Enrolled, Examination, Leaver, Link, Loss, OfJob, Survival},
};

/// A site that takes longer is shown without its workers.
const SITE_PATIENCE: Duration = Duration::from_millis(1500);
/// A site that the coordinator cannot reach may still answer us, but the others' news should not wait long for it.
const SILENT_SITE_PATIENCE: Duration = Duration::from_millis(300);

pub(super) fn routes() -> Routes {
    Routes::new()
        .routes(routes!(cluster))
        .routes(routes!(losses))
        .routes(routes!(survival))
        .routes(routes!(health))
        .routes(routes!(checkup))
        .routes(routes!(drain))
        .routes(routes!(roster))
        .routes(routes!(forget))
        .routes(routes!(forget_former_folders))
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
        futures::future::join(
            gateway.handle.request(Request::Workers { site: site.name.clone() }, patience),
            gateway.handle.request(Request::Guests { site: site.name.clone() }, patience),
        )
    };
    let replies = join_all(view.sites.iter().map(ask).collect::<Vec<_>>());
    let (replies, roster) = tokio::join!(replies, timeout(ROSTER_PATIENCE, gateway.handle.roster_nearby()));
    let (mut workers, mut guests, mut links) = (Vec::new(), Vec::new(), Vec::new());
    for (site, (reply, of_guests)) in view.sites.iter().zip(replies) {
        if let Ok(Reply::Workers(its_guests, _)) = of_guests {
            guests.extend(its_guests.into_iter().map(Into::into));
        }
        if let Ok(Reply::Workers(its_workers, its_links)) = reply {
            workers.extend(its_workers);
            links.extend(its_links.into_iter().map(|link| Link::new(&site.name, link)));
        }
    }
    let mut cluster = Cluster::new(gateway.handle.config().site.clone(), view, workers, links);
    cluster.guests = guests;
    if let Ok(Ok(roster)) = roster {
        cluster.compare_with(roster);
    }
    Ok(cluster)
}

/// The models and results that have blocks without a copy. A copy that has rotted counts until it is read or scrubbed.
#[utoipa::path(get, path = "/v1/losses", tag = "cluster", responses((status = 200, body = Vec<Loss>)))]
async fn losses(State(gateway): Worker) -> Result<Json<Vec<Loss>>> {
    let (mut losses, mut roster) = (gateway.losses().await?, Vec::new());
    if losses.iter().any(|loss| loss.is_for_good) {
        match gateway.roster().await {
            Ok(found) => roster = found,
            // Only etcd knows whether a disk is just unmounted.
            _ => losses.iter_mut().for_each(|loss| loss.is_for_good = false),
        }
    }
    Ok(Json(losses.into_iter().map(|loss| Loss::new(loss, &roster)).collect()))
}

/// What each certified result would survive now, and what has yet to be copied off its site.
#[utoipa::path(get, path = "/v1/survival", tag = "cluster", params(OfJob), responses((status = 200, body = Survival)))]
async fn survival(State(gateway): Worker, Query(OfJob { job }): Query<OfJob>) -> Result<Json<Survival>> {
    Ok(Json(gateway.survival(job.map(JobId)).await?))
}

/// Answers if this process is running. Needs no token.
#[utoipa::path(get, path = "/v1/health", tag = "cluster", security(()),
    responses((status = 200, content_type = "application/json", body = String)))]
async fn health() -> Json<&'static str> {
    Json("running")
}

/// This worker's examination of its disk, its processor, its certificate, and its paths to etcd and to other workers.
#[utoipa::path(get, path = "/v1/checkup", tag = "cluster", params(Examination), responses((status = 200, body = Checkup)))]
async fn checkup(
    State(gateway): Worker,
    Extension(options): Extension<Arc<NodeOptions>>,
    Query(Examination { peers }): Query<Examination>,
) -> Result<Json<Checkup>> {
    let peers = peers.split_terminator(',').map(address_of_worker).collect::<Result<Vec<_>>>()?;
    Ok(Json(super::checkup::told(freewheel_node::Checkup::of(&gateway.handle, &options, &peers).await)))
}

/// Such a drain would be put off until the site grows, when nobody expects it any more.
async fn would_drain_in_vain(gateway: &Gateway) -> bool {
    let (own, roster) = (gateway.handle.config(), timeout(PATIENCE / 2, gateway.handle.roster_nearby()).await);
    let Ok(Ok(roster)) = roster else { return false };
    let others = roster.iter().filter(|it| it.site == own.site && it.machine != own.machine);
    BTreeSet::from_iter(others.map(|it| &it.machine)).len() < own.copies && gateway.handle.has_any_blob()
}

/// In a task of its own, so that it finishes whether or not anybody waits.
fn begin_draining(gateway: Arc<Gateway>) -> oneshot::Receiver<freewheel_node::Result<()>> {
    let (tell, told) = oneshot::channel();
    gateway.was_asked_to_drain.store(true, std::sync::atomic::Ordering::Relaxed);
    tokio::spawn(async move {
        let outcome = gateway.drain.get_or_try_init(|| gateway.handle.drain()).await.copied();
        let is_drained = outcome.is_ok();
        // Whoever was told "still draining" asks again, and would take our exit for a failure. An answer to that ends us.
        if tell.send(outcome).is_err() {
            sleep(PATIENCE).await;
        }
        if is_drained {
            gateway.drained.notify_one();
        }
    });
    told
}

/// Has this worker hand over its work and data, and then exit.
///
/// It succeeds only once all that the worker holds is on two other machines.
#[utoipa::path(post, path = "/v1/drain", tag = "cluster", params(Leaver), responses((status = 200, description = "Drained")))]
async fn drain(
    State(gateway): Worker,
    Extension(client): Extension<Client>,
    Query(Leaver { worker }): Query<Leaver>,
) -> Result<Json<()>> {
    let own = gateway.handle.config().id.to_string();
    if let Some(other) = worker.filter(|worker| *worker != own) {
        return Err(Error::conflict(format!("worker {own} answers where {other} did")));
    }
    client.log(format_args!("asks to drain worker {own}"));
    if !gateway.was_asked_to_drain.load(Relaxed) && would_drain_in_vain(&gateway).await {
        return Err(Error::unavailable(
            "it has not begun to drain, since its site needs two other machines to take its data",
        ));
    }
    match timeout(PATIENCE, begin_draining(gateway.clone())).await {
        Ok(Ok(drained)) => drained.map(Json).map_err(|error| Error::new(ErrorKind::Storage, error)),
        _ => {
            let trouble = gateway
                .handle
                .obstacle_to_draining()
                .await
                .map(|trouble| format!(", and {trouble}"))
                .unwrap_or_default();
            Err(Error::unavailable(format!(
                "still draining; its site needs two other machines to take its data{trouble}"
            )))
        }
    }
}

/// Every worker that has not been drained or forgotten, whether or not it is running. A linearizable read.
#[utoipa::path(get, path = "/v1/workers", tag = "cluster", responses((status = 200, body = Vec<Enrolled>)))]
async fn roster(State(gateway): Worker) -> Result<Json<Vec<Enrolled>>> {
    let roster = timeout(PATIENCE, gateway.handle.dated_roster(false)).await.unwrap_or(Err(Refusal::Unavailable))?;
    Ok(Json(Enrolled::all(&roster)))
}

/// Takes a worker that is gone for good off the roster, so that it is no longer shown as silent.
#[utoipa::path(delete, path = "/v1/workers/{worker}", tag = "cluster", params(("worker" = String, Path)),
    responses((status = 200, description = "Forgotten")))]
async fn forget(
    State(gateway): Worker,
    Extension(client): Extension<Client>,
    Path(id): Path<String>,
) -> Result<Json<()>> {
    let worker = WorkerId::at(address_of_worker(&id)?);
    client.log(format_args!("asks to forget worker {worker}"));
    Ok(Json(gateway.handle.forget(worker).await?))
}

/// Gives up the data folders that a worker had before its present one, so that what only they had is called lost.
#[utoipa::path(delete, path = "/v1/workers/{worker}/former-folders", tag = "cluster", params(("worker" = String, Path)),
    responses((status = 200, description = "Forgotten")))]
async fn forget_former_folders(
    State(gateway): Worker,
    Extension(client): Extension<Client>,
    Path(id): Path<String>,
) -> Result<Json<()>> {
    let worker = WorkerId::at(address_of_worker(&id)?);
    client.log(format_args!("asks to forget the former folders of worker {worker}"));
    Ok(Json(gateway.handle.forget_former_folders(worker).await?))
}

fn address_of_worker(id: &str) -> Result<SocketAddr> {
    id.parse().map_err(|_| Error::invalid(format!("{id:?} is not a worker's address")))
}

/// This description.
#[utoipa::path(get, path = "/v1/openapi.json", tag = "cluster", responses((status = 200, body = Object)))]
async fn description() -> Json<utoipa::openapi::OpenApi> {
    Json(super::openapi())
}
