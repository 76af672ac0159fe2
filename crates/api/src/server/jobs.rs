//! Routes that submit, report on and end jobs.

use std::{collections::BTreeSet, ops::ControlFlow, sync::Arc};

use axum::{
    Extension, Json,
    extract::{Path, Query, State, rejection::JsonRejection},
    response::{IntoResponse, Response},
};
use freewheel_model::Hash;
use freewheel_protocol::{self as protocol, Catalog, JobId, KeyDigest, Reply, Request, Role, job_key, keys};
use futures::FutureExt;
use serde::Deserialize;
use utoipa::IntoParams;
use utoipa_axum::routes;

use super::{
    Gateway, Routes, Worker,
    admission::Share,
    gateway::ask,
    guard::still_contained,
    intake::{Intake, checked_key, for_the_cluster},
    watch,
};
use crate::{
    Client, Error, Result, blocking,
    json::{BeginUpload, Job, JobPage, JobRequest, Tombstone, Uploading},
};

/// So many jobs are listed without a turn.
const SHORT_LIST: usize = 50;

pub(super) fn routes() -> Routes {
    Routes::new()
        .routes(routes!(jobs, submit))
        .routes(routes!(status, delete_job))
        .routes(routes!(events))
        .routes(routes!(cancel))
        .routes(routes!(tombstone))
        .routes(routes!(begin_upload))
}

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
struct Watch {
    /// Answer with the job's events, until it has ended.
    watch: Option<bool>,
}

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
struct Live {
    /// Add estimates from live values to the events.
    // It gains news between reports, which at 1,000 workers can be minutes old (journal/detection.md). It is off by
    // default because an estimate is of no one vector, and proves nothing: one was 230 times too low
    // (journal/province-at-full-size.md). Turn it on to show progress. No gain was measured, and no page of the journal
    // is about this option.
    live: Option<bool>,
}

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
struct Keyed {
    /// Only the asker's job with this key. A reader or an operator who has none is given every user's.
    key: Option<String>,
}

/// The newest jobs, or the newest before some job, in order of number. Ask for those before the first until there are none.
#[utoipa::path(get, path = "/v1/jobs", tag = "jobs", params(JobPage, Keyed), responses((status = 200, body = Vec<Job>)))]
async fn jobs(
    State(gateway): Worker,
    Extension(client): Extension<Client>,
    Query(page): Query<JobPage>,
    Query(Keyed { key }): Query<Keyed>,
) -> Result<Response> {
    let limit = page.limit.unwrap_or(JobPage::MOST);
    if !(1..=JobPage::MOST).contains(&limit) {
        return Err(Error::invalid(format!("the limit is {limit}, but must be from 1 to {}", JobPage::MOST)));
    }
    let is_unended_only = page.unended == Some(true);
    // Nothing in the archive is unended.
    let prefixes =
        (!is_unended_only).then_some(keys::ARCHIVE_INDEX).into_iter().chain(key.as_ref().map(|_| keys::TOKENS));
    let listing = gateway.listing(&Vec::from_iter(prefixes)).await?;
    let sees_all_keys = client.caller().is_none_or(|caller| caller.role() != Role::Submitter);
    let (archive, mut all) = (&listing.catalog.archive, BTreeSet::from_iter(listing.recent.keys().copied()));
    match &key {
        Some(key) => {
            let others = listing.catalog.tokens.keys().filter(|_| sees_all_keys).map(|name| Some(&**name));
            let own = job_key::recorded(key, client.user_name());
            let recorded =
                others.map(|user| job_key::recorded(key, user)).chain(job_key::spellings(&own).map(Into::into));
            let hashes = BTreeSet::from_iter(recorded.map(|key| Hash::of(key.as_bytes())));
            all.extend(archive.jobs().filter(|job| hashes.contains(&job.key)).map(|job| job.id));
        }
        None => all.extend(archive.jobs().map(|job| job.id)),
    }
    let earlier = all.range(..JobId(page.before.unwrap_or(u64::MAX))).rev();
    let mut ids = Vec::from_iter(earlier.copied().take_while(|id| Some(id.0) > page.after));
    let may_be_long = limit.min(ids.len()) > SHORT_LIST && key.is_none();
    let _turn = if may_be_long { Some(gateway.listings.long.acquire().await) } else { None };
    let own = key.as_ref().map(|key| job_key::recorded(key, client.user_name()));
    let is_own = |job: &Job| own.iter().all(|own| *own == job_key::recorded(&job.key, job.user.as_deref()));
    let has_key = |job: &Job| is_own(job) || sees_all_keys && key.as_ref() == Some(&job.key);
    let is_wanted = |job: &Job| has_key(job) && !(is_unended_only && job.state.has_ended());
    let mut listed = Vec::new();
    // An empty page ends the list, so others take the place of any that have just been deleted.
    while listed.len() < limit && !ids.is_empty() {
        let count = if key.is_none() && !is_unended_only { limit - listed.len() } else { usize::MAX };
        let some = Vec::from_iter(ids.drain(..count.min(ids.len())));
        let keep = |job: Arc<Job>| {
            listed.extend(is_wanted(&job).then_some(job));
            if listed.len() < limit { ControlFlow::Continue(()) } else { ControlFlow::Break(()) }
        };
        gateway.visit_jobs(&listing, &some, keep).await?;
    }
    if listed.iter().any(|job| is_own(job)) {
        listed.retain(|job| is_own(job));
    }
    blocking(move || Ok(Json(Vec::from_iter(listed.iter().rev().map(|job| &**job))).into_response())).await
}

/// Submits a job. It is acknowledged once its record is agreed and its data is on two machines.
#[utoipa::path(post, path = "/v1/jobs", tag = "jobs", params(Watch, Live), request_body = JobRequest,
    responses((status = 200, content((Job = "application/json"), (String = "text/event-stream")))))]
async fn submit(
    State(gateway): Worker,
    Extension(client): Extension<Client>,
    Query(Watch { watch }): Query<Watch>,
    Query(Live { live }): Query<Live>,
    share: Option<Extension<Share>>,
    request: Result<Json<JobRequest>, JsonRejection>,
) -> Result<Response> {
    let Json(request) = request.map_err(refusal_of)?;
    let intake = Intake::new(gateway.clone(), client);
    let acknowledged = async move { Box::pin(intake.take_request(request)).await }.inspect(|_| drop(share));
    Ok(match watch {
        Some(true) => watch::events(gateway, still_contained(acknowledged), live == Some(true)),
        _ => Json(acknowledged.await?).into_response(),
    })
}

/// Whoever copies a job's status into a request is told why some of its fields will not do.
fn refusal_of(rejection: JsonRejection) -> Error {
    const OF_THE_CLUSTER: [&str; 9] = [
        "stresses_hash",
        "changed",
        "inactive_wells",
        "is_from_initial_heads",
        "matrix",
        "original",
        "past",
        "stores",
        "timetable",
    ];
    let why = rejection.body_text();
    let field = OF_THE_CLUSTER.into_iter().find(|field| why.contains(&format!("target type: {field}: ")));
    field.map_or(Error::invalid(why), for_the_cluster)
}

/// A job's status, read linearizably.
#[utoipa::path(get, path = "/v1/jobs/{job}", tag = "jobs", params(("job" = u64, Path)),
    responses((status = 200, body = Job)))]
async fn status(State(gateway): Worker, Path(id): Path<u64>) -> Result<Json<Job>> {
    Ok(Json(Job::from(&*gateway.job(id).await?)))
}

/// Server-sent events until the job has ended: `job` for its status and each later one, `estimate`, or `error`.
#[utoipa::path(get, path = "/v1/jobs/{job}/events", tag = "jobs", params(("job" = u64, Path), Live),
    responses((status = 200, content_type = "text/event-stream", body = String)))]
async fn events(State(gateway): Worker, Path(id): Path<u64>, Query(Live { live }): Query<Live>) -> Response {
    let reader = gateway.clone();
    watch::events(gateway, async move { Ok(Job::from(&*watch::read_job(&reader, id).await?)) }, live == Some(true))
}

/// Ends a job. One that had ended already stays as it was.
#[utoipa::path(post, path = "/v1/jobs/{job}/cancel", tag = "jobs", params(("job" = u64, Path)),
    responses((status = 200, body = Job)))]
async fn cancel(
    State(gateway): Worker,
    Extension(client): Extension<Client>,
    Path(id): Path<u64>,
) -> Result<Json<Job>> {
    let cancel =
        async { ask!(gateway for client, Request::Cancel(JobId(id)), Reply::Job(job) => Json(Job::from(&*job))) };
    // A coordinator that is silent gives no reason. A read says whether it is etcd or the workers that are waited for.
    match tokio::join!(cancel, gateway.read_together(Vec::new())) {
        (Err(error), Err(cause)) if error.kind == cause.kind => Err(cause),
        (answer, _) => answer,
    }
}

/// Deletes a job that has ended, and its result.
#[utoipa::path(delete, path = "/v1/jobs/{job}", tag = "jobs", params(("job" = u64, Path)),
    responses((status = 200, description = "Deleted")))]
async fn delete_job(
    State(gateway): Worker,
    Extension(client): Extension<Client>,
    Path(id): Path<u64>,
) -> Result<Json<()>> {
    ask!(gateway for client, Request::DeleteJob(JobId(id)), Reply::Done => Json(()))
}

/// Whether a key's job has been deleted lately, read linearizably.
#[utoipa::path(get, path = "/v1/tombstone", tag = "jobs", params(Keyed), responses((status = 200, body = Tombstone)))]
async fn tombstone(
    State(gateway): Worker,
    Extension(client): Extension<Client>,
    Query(Keyed { key }): Query<Keyed>,
) -> Result<Json<Tombstone>> {
    let key = job_key::recorded(&key.unwrap_or_default(), client.user_name());
    let catalog = gateway.tombstone(&key).await?;
    Ok(Json(Tombstone { deleted_job: catalog.deleted_job(&key).map(|job| job.0), version: catalog.version() }))
}

impl Gateway {
    pub(super) async fn tombstone(&self, key: &str) -> Result<Catalog> {
        self.read_together([KeyDigest::of(key), protocol::Change::ForgottenJob.digest()].map(keys::tombstone).into())
            .await
    }
}

/// Reserves datasets for the right-hand side and the starting guess of a job.
#[utoipa::path(post, path = "/v1/uploads", tag = "transfer", responses((status = 200, body = Uploading)))]
async fn begin_upload(
    State(gateway): Worker,
    Extension(client): Extension<Client>,
    Json(upload): Json<BeginUpload>,
) -> Result<Json<Uploading>> {
    let model = gateway.model_to_submit_on(&upload.model).await?;
    let rows = gateway.pinned(model.rows, model.id).await?;
    ask!(gateway for client, Request::BeginUpload { key: checked_key(&client, &upload.key)?, model: model.id },
        Reply::Uploads { rhs, guess } => Json(Uploading { model: model.id.0, rows, rhs: rhs.0, x0: guess.0 }))
}
