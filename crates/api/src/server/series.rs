//! Routes for whoever reads the members of a batch or a simulation, one after another.

use std::{sync::Arc, time::Duration};

use axum::{
    Extension, Json,
    extract::{Path, Query, State},
};
use freewheel_protocol::{
    JobId, Membership, Refusal, Reply, Request, SeriesId, SeriesRecord, SeriesRequest, SeriesSpec, keys,
};
use serde_json::json;
use tokio::{
    sync::oneshot,
    time::{sleep, timeout},
};
use utoipa_axum::routes;

use super::{Gateway, Routes, Worker, gateway::ask};
use crate::{
    Client, Error, Result,
    json::{Collected, Collecting, Discard, Members, MembersWanted},
};

/// How long a reader is kept waiting for news, before it is told that there is none.
const LONGEST_WAIT: Duration = Duration::from_secs(2);
/// Shorter than anything waits for a client that is only paused or cut off, so that its connection stays open throughout.
const LINGERING: Duration = Duration::from_secs(4);
/// Long enough for another coordinator to take over.
const TIME_TO_SEE_OFF: Duration = Duration::from_secs(60);
/// What a dead reader had sent through another worker may arrive after its hanging up, and make it a reader again.
const PAUSES_BEFORE_SEEING_OFF: [Duration; 3] = [Duration::ZERO, Duration::from_secs(5), Duration::from_secs(25)];

pub(super) fn routes() -> Routes {
    Routes::new()
        .routes(routes!(members))
        .routes(routes!(collecting))
        .routes(routes!(discard_member))
        .routes(routes!(collected))
}

/// The next members of a batch or a simulation that have ended. It waits a little for the first.
#[utoipa::path(get, path = "/v1/series/{series}/members", tag = "jobs", params(("series" = u64, Path), MembersWanted),
    responses((status = 200, body = Members)))]
async fn members(
    State(gateway): Worker,
    Path(series): Path<u64>,
    Query(MembersWanted { attempt, from }): Query<MembersWanted>,
) -> Result<Json<Members>> {
    let series = SeriesId(series);
    match gateway.handle.request(Request::WatchSeries { series, attempt, from }, LONGEST_WAIT).await {
        Ok(Reply::SeriesNews(news)) => Ok(Json(news.into())),
        Ok(_) | Err(Refusal::Unavailable) => Ok(Json(gateway.series(series, &[]).await?.news(from).into())),
        Err(refusal) => Err(refusal.into()),
    }
}

/// Says which members a reader has yet to read. They are not discarded until it has, or has been silent for ten minutes.
#[utoipa::path(post, path = "/v1/series/{series}/collecting", tag = "jobs", params(("series" = u64, Path)),
    responses((status = 200, description = "Noted")))]
async fn collecting(
    State(gateway): Worker,
    Extension(client): Extension<Client>,
    Path(series): Path<u64>,
    Json(Collecting { reader, from, lingers }): Json<Collecting>,
) -> Result<Json<()>> {
    let (series, (answered, is_answered)) = (SeriesId(series), oneshot::channel());
    if lingers {
        let (gateway, client) = (gateway.clone(), client.clone());
        tokio::spawn(async move {
            // A request is dropped when its connection is closed, as the kernel does for a process that has died.
            if is_answered.await.is_err() {
                for pause in PAUSES_BEFORE_SEEING_OFF {
                    sleep(pause).await;
                    // One that has gone on speaking for so long is alive.
                    if timeout(TIME_TO_SEE_OFF, see_off(&gateway, &client, series, reader)).await.is_err() {
                        break;
                    }
                }
            }
        });
    }
    let answer = gateway.change(&client, Request::Collect { series, reader, from }).await;
    if lingers {
        sleep(LINGERING).await;
    }
    _ = answered.send(());
    Ok(answer.map(|_| Json(()))?)
}

async fn see_off(gateway: &Gateway, client: &Client, series: SeriesId, reader: u64) {
    while let Err(Refusal::Unavailable | Refusal::Unwitnessed) =
        gateway.change(client, Request::HungUp { series, reader }).await
    {
        sleep(Duration::from_millis(100)).await;
    }
}

/// Has a member's job deleted, with any model that only it needed, once nobody needs it. A time step stays until a later one is as safe.
#[utoipa::path(post, path = "/v1/series/{series}/members/{member}/discard", tag = "jobs",
    params(("series" = u64, Path), ("member" = u32, Path)), responses((status = 200, description = "Deleted, or to be")))]
async fn discard_member(
    State(gateway): Worker,
    Extension(client): Extension<Client>,
    Path((series, index)): Path<(u64, u32)>,
    Json(Discard { job, extract, reader }): Json<Discard>,
) -> Result<Json<()>> {
    let (member, extract) = (Membership { series: SeriesId(series), index }, extract.map(|it| json!(it).to_string()));
    // Nothing limits how many of these a batch has in all.
    let extract = extract.filter(|it| it.len() <= SeriesSpec::MOST_EXTRACT_BYTES / 16);
    ask!(gateway for client, Request::DiscardMember { member, job: JobId(job), extract, reader }, Reply::Done => Json(()))
}

/// Says that an attempt has been read to its end.
#[utoipa::path(post, path = "/v1/series/{series}/collected", tag = "jobs", params(("series" = u64, Path)),
    responses((status = 200, description = "Noted")))]
async fn collected(
    State(gateway): Worker,
    Extension(client): Extension<Client>,
    Path(series): Path<u64>,
    Json(Collected { attempt, discards }): Json<Collected>,
) -> Result<Json<()>> {
    ask!(gateway for client, Request::Collected { series: SeriesId(series), attempt, discards }, Reply::Done => Json(()))
}

impl Gateway {
    /// Its record, read together with these other entries of it.
    pub(super) async fn series(&self, id: SeriesId, more: &[fn(SeriesId) -> String]) -> Result<Arc<SeriesRecord>> {
        let keys = more.iter().map(|key| key(id)).chain([keys::series(id)]).collect();
        let series = self.read_together(keys).await?.series.remove(&id);
        series.ok_or_else(|| Error::not_found(format!("there is no batch {id}")))
    }

    pub(super) async fn begin_series(&self, client: &Client, request: SeriesRequest) -> Result<Arc<SeriesRecord>> {
        let most = SeriesSpec::MOST_PLAN_BYTES;
        if self.is_served() && request.spec.plan.len() > most {
            return Err(Error::invalid(format!("the plan of a series may have {most} bytes at most")));
        }
        ask!(self for client, Request::BeginSeries(request.into()), Reply::Series(series) => series)
    }

    pub(super) async fn cancel_series(&self, client: &Client, series: &SeriesRecord) -> Result<Arc<SeriesRecord>> {
        ask!(self for client, Request::CancelSeries { series: series.id, attempt: series.spec.attempt }, Reply::Series(it) => it)
    }
}
