//! Routes that submit, report on and end jobs.

use std::{collections::BTreeSet, ops::ControlFlow, pin::pin, sync::Arc};

use axum::{
    Extension, Json,
    extract::{Path, Query, State},
    response::{IntoResponse, Response},
};
use freewheel_layered::Departure;
use freewheel_model::{Hash, Origin};
use freewheel_protocol::{
    self as protocol, Catalog, Guess, JobId, JobKind, JobOptions, JobSpec, JobState, KeyDigest, Making, ModelRecord,
    Refusal, Reply, Request, Rhs, Role, job_key, keys,
};
use futures::FutureExt;
use serde::Deserialize;
use utoipa::IntoParams;
use utoipa_axum::routes;

use super::{
    Gateway, Routes, Worker,
    admission::Share,
    anticipation::anticipate,
    gateway::ask,
    guard::still_contained,
    rescues::{Target, unless_moving},
    watch,
};
use crate::{
    Client, Error, Result, blocking,
    client::fresh_key,
    json::{BeginUpload, Forced, Job, JobPage, Model, Recipe, Submission, Tombstone, Uploading},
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
#[utoipa::path(post, path = "/v1/jobs", tag = "jobs", params(Watch, Live),
    responses((status = 200, content((Job = "application/json"), (String = "text/event-stream")))))]
async fn submit(
    State(gateway): Worker,
    Extension(client): Extension<Client>,
    Query(Watch { watch }): Query<Watch>,
    Query(Live { live }): Query<Live>,
    share: Option<Extension<Share>>,
    Json(submission): Json<Submission>,
) -> Result<Response> {
    let target = Target::default();
    let acknowledged = Box::pin(acknowledge(gateway.clone(), client, submission, target.clone()));
    let acknowledged = unless_moving(gateway.clone(), target, acknowledged).inspect(|_| drop(share));
    Ok(match watch {
        Some(true) => watch::events(gateway, still_contained(acknowledged), live == Some(true)),
        _ => Json(acknowledged.await?).into_response(),
    })
}

async fn acknowledge(gateway: Arc<Gateway>, client: Client, mut submission: Submission, target: Target) -> Result<Job> {
    let key = checked_key(&client, submission.key.get_or_insert_with(fresh_key))?;
    submission.key = Some(key.clone());
    if client.caller().is_some_and(|caller| caller.is_a_client) {
        check_only_asks(&gateway, &submission).await?;
    }
    submission.note_original();
    if !submission.edits.is_empty() {
        submission.kind = submission.kind.max(Some(JobKind::WhatIf));
    }
    // The coordinator would refuse it too, but only after a model may have been made for it.
    let (is_member, replaces) = (submission.member.is_some(), submission.replaces.map(JobId));
    let follows = submission.follows;
    let is_not_late = async {
        if !is_member {
            gateway.tombstone(&key).await?.check_not_late(&key, replaces, follows)?;
        }
        Ok(())
    };
    if !submission.conductivity.is_empty() && submission.changes.is_empty() && submission.needs_stored_rows() {
        let (model, ()) = tokio::try_join!(target.note(gateway.model(&submission.model)), is_not_late)?;
        return client.submit_scaled(&Model::from(&*model), submission).await;
    }
    let awaits_forcing = submission.forcing()?.is_some() && submission.rhs.is_none();
    let has_edits = !submission.edits.is_empty() || submission.step.is_some() || submission.changes_variables();
    if awaits_forcing && submission.stresses.is_some() && !is_member && !submission.changes_variables() {
        return tokio::try_join!(submit_night(&gateway, &client, submission, &target), is_not_late)
            .map(|(job, ())| job);
    }
    if has_edits || awaits_forcing {
        let (model, ()) = tokio::try_join!(target.note(gateway.model_to_submit_on(&submission.model)), is_not_late)?;
        let (model, layout) = (Model::from(&*model), gateway.layout(model.id).await?);
        model.check_time(&layout, submission.time_step)?;
        if has_edits || !submission.is_stored_step_of(&layout) {
            return client.submit_edited(&model, submission).await;
        }
        submission.model = model.id.to_string();
    }
    let is_step = submission.step.is_some() || submission.time_step.is_some();
    let has_uploads = submission.rhs.is_some() || submission.x0.is_some();
    // Usually the name still means what it did, and the only trips between sites are the commit's own.
    if let Some(model) = gateway.recent_model(&submission.model).await
        && let Ok(spec) = spec(&gateway, submission.clone(), &model).await
        && gateway.check_start(&client, submission.from_job, &model, is_step).await.is_ok()
    {
        let spec = JobSpec { is_by_name: submission.model == model.name, ..spec };
        match gateway.change(&client, Request::Submit(spec)).await {
            // A repeat of a job that is paused may be meant to move it, to what the name means now.
            Ok(Reply::Job(job)) if job.state != JobState::Paused => return Ok(Job::from(&*job)),
            Err(
                refusal @ (Refusal::Unavailable
                | Refusal::Unwitnessed
                | Refusal::Storage(_)
                | Refusal::UploadExpired
                | Refusal::Forbidden(_)),
            ) => {
                return Err(refusal.into());
            }
            // What was uploaded has gone with the draft, and asking again would be told only that.
            Err(refusal @ (Refusal::Defect(_) | Refusal::TooLarge(_))) if has_uploads => return Err(refusal.into()),
            _ => {}
        }
    }
    let model = target.note(gateway.model(&submission.model)).await?;
    gateway.check_start(&client, submission.from_job, &model, is_step).await?;
    let mut spec = spec(&gateway, submission, &model).await?;
    match (gateway.change(&client, Request::Submit(spec.clone())).await, &mut spec.guess) {
        (Ok(Reply::Job(job)), _) => return Ok(Job::from(&*job)),
        (Err(Refusal::ManifestWanted(result)), Guess::Result { manifest, .. }) => {
            *manifest = Some(gateway.manifest(result, model.id).await?);
        }
        (Err(Refusal::ResultElsewhere { is_spare }), &mut Guess::Result { job, .. }) => {
            let copy = Box::pin(client.carry(job.0, model.id.0, &key, is_spare)).await?;
            spec.guess = Guess::Carried { job, copy: copy.map(Into::into) };
        }
        (answer, _) => drop(answer?),
    }
    ask!(gateway for client, Request::Submit(spec), Reply::Job(job) => Job::from(&*job))
}

/// Refuses what only a worker may say of a job, since the record would vouch for it unchecked.
async fn check_only_asks(gateway: &Gateway, submission: &Submission) -> Result<()> {
    let refusal = |field| Err(Error::invalid(format!("`{field}` is for the cluster to fill in")));
    if let Some(field) = submission.field_of_the_clusters() {
        refusal(field)
    } else if submission.stresses.is_some() && submission.rhs.is_some() {
        Err(Error::invalid("give only one of stresses and rhs"))
    } else if let Some(member) = submission.member
        && gateway.series(member.series, &[]).await?.spec.making() != Making::Sent
    {
        refusal("member")
    } else if submission.rhs.is_some()
        && gateway.layout(gateway.model(&submission.model).await?.id).await?.takes_no_other_values()
    {
        Err(Origin::misfit().into())
    } else {
        Ok(())
    }
}

/// It is begun on the model that the name has lately meant, while the name is read afresh.
async fn submit_night(gateway: &Arc<Gateway>, client: &Client, submission: Submission, target: &Target) -> Result<Job> {
    let on = async |model: Arc<ModelRecord>| {
        Model::from(&*model).check_time(&*gateway.layout(model.id).await?, submission.time_step)?;
        let spec = spec(gateway, Submission { stresses: None, ..submission.clone() }, &model).await.ok();
        let head_start = fresh_key();
        let _anticipation = spec.zip(submission.forcing()?).filter(|_| gateway.is_served()).map(|(spec, forcing)| {
            let departure = Departure { forcing: Some(forcing), ..Departure::default() };
            let recipe = Recipe::Forced(
                Forced { grown: None, model: model.id.0, departure, marks: Vec::new() },
                submission.edits.clone(),
            );
            anticipate(gateway, client, spec, &recipe, &head_start)
        });
        client.clone().with_head_start(head_start).submit_edited(&Model::from(&*model), submission.clone()).await
    };
    let mut read = pin!(target.note(gateway.model_to_submit_on(&submission.model)));
    let Some(recent) = gateway.recent_model(&submission.model).await else { return on(read.await?).await };
    let mut attempt = Box::pin(on(recent.clone()));
    let (outcome, model) = tokio::select! {
        outcome = &mut attempt => (Some(outcome), read.await),
        model = &mut read => (None, model),
    };
    match (outcome, model) {
        (Some(Ok(job)), _) if job.state != JobState::Paused.into() => Ok(job),
        (_, Err(error)) => Err(error),
        (_, Ok(model)) if model.id != recent.id => {
            drop(attempt);
            on(model).await
        }
        (Some(outcome), _) => outcome,
        (None, _) => attempt.await,
    }
}

async fn spec(gateway: &Gateway, mut submission: Submission, model: &ModelRecord) -> Result<JobSpec> {
    let layout = gateway.layout(model.id).await?;
    Model::from(model).check_time(&layout, submission.time_step)?;
    let tolerance = submission.check_options()?;
    if submission.is_stored_step_of(&layout) {
        submission.time_step = None;
    }
    let gallery = submission.take_gallery(&model.into())?;
    let forcing = submission.forcing()?;
    let Submission { key, rhs, from_job, x0, time_limit_s, method, audit, member, inactive_wells, .. } = submission;
    let rhs = match (rhs, forcing) {
        (Some(upload), Some(forcing)) => Rhs::Forced(upload.into(), forcing),
        (Some(upload), None) => Rhs::Uploaded(upload.into()),
        (None, _) => gallery.map_or(Rhs::Model, Rhs::Gallery),
    };
    let guess = match (from_job, x0) {
        (None, None) if member.is_some() && rhs.is_of_a_time_step() => Guess::Predecessor,
        (None, None) => Guess::Zero,
        (Some(job), None) => Guess::Result { job: JobId(job), manifest: None },
        (None, Some(upload)) => Guess::Uploaded(upload.into()),
        _ => return Err(Error::invalid("give only one of from_job and x0")),
    };
    let (status_share, priority) = (submission.status_share, submission.priority.unwrap_or_default());
    let options =
        JobOptions { tolerance, time_limit_s, status_share, method, audit, priority, keep_last: submission.keep_last };
    let original = submission.original.map(Into::into);
    let (key, replaces) = (key.unwrap_or_default(), submission.replaces.map(JobId));
    let (matrix, changes) = (submission.matrix, submission.changed.map(|it| it.recorded().into()));
    let timetable = submission.timetable.map(|it| serde_json::json!(it).to_string().into());
    let departs = matrix.is_some() || changes.is_some() || timetable.is_some();
    let varied_blocks = submission.varied_blocks.unwrap_or(0);
    let departure = departs.then(|| protocol::Departure { matrix, varied_blocks, changes, timetable }.into());
    Ok(JobSpec {
        departure,
        original,
        is_by_name: false,
        kind: submission.kind.unwrap_or_default(),
        key,
        model: model.id,
        rhs,
        guess,
        options,
        member,
        replaces,
        follows: submission.follows,
        inactive_wells,
    })
}

/// Returns it as it is recorded.
fn checked_key(client: &Client, key: &str) -> Result<String> {
    let user = client.user_name();
    let fits = (1..=200).contains(&job_key::shown(key, user).len()) && !key.contains(char::is_control);
    if fits {
        Ok(job_key::recorded(key, user))
    } else {
        Err(Error::invalid("a job's key must be 1 to 200 printable characters"))
    }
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
    async fn tombstone(&self, key: &str) -> Result<Catalog> {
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
