//! Routes that start, report on, cancel and delete batches.
//!
//! A batch is a [series](SeriesRecord) whose members stand alone. The [feeder](super::feeder) submits them, and has their
//! extracts kept.

use std::sync::Arc;

use axum::{
    Extension, Json,
    extract::{Path, Query, State},
};
use freewheel_protocol::{
    JobId, Member, Membership, ModelId, Reply, Request, SeriesId, SeriesRecord, SeriesSpec, SeriesState, Start, keys,
};
use futures::TryFutureExt;
use serde_json::json;
use utoipa_axum::routes;

use super::{Gateway, Routes, Worker, gateway::ask};
use crate::{
    Among, Client, Error, Result,
    json::{Batch, BatchPlan, Extract, Follows, Job, SeriesPlan, Which, owner_named},
};

pub(super) fn routes() -> Routes {
    Routes::new()
        .routes(routes!(batches, start_batch))
        .routes(routes!(batch, delete_batch))
        .routes(routes!(batch_plan))
        .routes(routes!(extract))
        .routes(routes!(cancel_batch))
}

/// Every batch, in order of number.
#[utoipa::path(get, path = "/v1/batches", tag = "jobs", responses((status = 200, body = Vec<Batch>)))]
async fn batches(State(gateway): Worker) -> Result<Json<Vec<Batch>>> {
    let series = gateway.read(keys::SERIES).await?.series;
    Ok(Json(series.values().filter(|series| !series.spec.is_chain).map(|series| Batch::from(&**series)).collect()))
}

/// Has the cluster solve a batch. The same plan on the same data is the same batch, and solves only the members that have no answer.
#[utoipa::path(post, path = "/v1/batches", tag = "jobs", params(Follows), responses((status = 200, body = Batch)))]
async fn start_batch(
    State(gateway): Worker,
    Extension(client): Extension<Client>,
    Query(Follows { follows }): Query<Follows>,
    Json(mut plan): Json<BatchPlan>,
) -> Result<Json<Batch>> {
    let model = gateway.model(&plan.each.model).await?;
    gateway.check_same_model(&plan.each.model, &model, follows).await?;
    plan.each.model = model.id.to_string();
    plan.check(&(&*model).into(), &*gateway.layout(model.id).await?)?;
    client.pin_stores(&plan.each.model, &plan.members, &mut plan.stores).await?;
    let catalog = gateway.read(keys::SERIES).await?;
    let named = |name: String| catalog.series.values().find(move |series| series.spec.name == name);
    let mut old = named(plan.series_name());
    // A batch that was begun from the last job is also found by that job's number.
    if let (None, false, Some(job)) = (old, plan.from_last, plan.each.from_job) {
        old = named(BatchPlan { from_last: true, ..plan.clone() }.series_name())
            .filter(|old| old.spec.start.is_some_and(|start| start.job.0 == job));
        plan.from_last = old.is_some();
    }
    let has_all = |old: &SeriesRecord| old.members.iter().all(|member| member.is_some_and(|it| it.has_answer()));
    // One that was cancelled may have every answer, and yet have extracts to make.
    let is_done = |old: &SeriesRecord| old.state == SeriesState::Finished && has_all(old);
    if let Some(old) = old.filter(|old| old.state == SeriesState::Running || is_done(old)) {
        let is_ending =
            old.vacancies(usize::MAX).count() == 0 && old.members.iter().flatten().all(|it| it.outcome.is_some());
        return match is_ending && !has_all(old) {
            true => Err(Error::unavailable(format!("batch {} is just ending, and can then be run again", old.id))),
            false => Ok(Json(Batch::from(&**old))),
        };
    }
    let (name, from_last) = (plan.series_name(), plan.from_last);
    if from_last {
        plan.each.from_job = match old.map(|old| old.spec.start) {
            // Members can do without a start that has been deleted, unless their `reduction` is measured from it.
            Some(Some(start)) if !start.is_needed || client.has_job(start.job.0).await? => Some(start.job.0),
            Some(None) => None,
            _ => client.last_certified(&plan.each.model, Among::Lasting).await?,
        };
    }
    let is_needed = plan.each.reduction.is_some_and(|reduction| reduction > 0.0);
    let start = plan.each.from_job.map(|job| Start { job: JobId(job), is_needed });
    let (method, spared) = (plan.each.method, std::mem::take(&mut plan.spared));
    let (length, plan) = (plan.members.len() as u32, SeriesPlan::Batch(plan).text());
    gateway.check_start(&client, start.map(|start| start.job.0), &model).await?;
    let attempt = old.map_or(0, |old| old.spec.attempt + 1);
    let spec = SeriesSpec { name, attempt, model: model.id, plan, length, is_chain: false, start, method, spared };
    let begun = gateway.begin_series(spec, follows).await;
    match start.filter(|_| from_last && old.is_none() && begun.is_err()) {
        Some(Start { job, .. }) if !client.has_job(job.0).await? => {
            Err(Error::unavailable(format!("job {job} was the last, but has just been deleted; ask again")))
        }
        _ => Ok(Json(Batch::from(&*begun?))),
    }
}

/// How far a batch has come, read linearizably.
#[utoipa::path(get, path = "/v1/batches/{batch}", tag = "jobs", params(("batch" = u64, Path)),
    responses((status = 200, body = Batch)))]
async fn batch(State(gateway): Worker, Path(id): Path<u64>) -> Result<Json<Batch>> {
    Ok(Json(Batch::from(&*gateway.batch(id, &[keys::series]).await?)))
}

/// What a batch was asked to do.
#[utoipa::path(get, path = "/v1/batches/{batch}/plan", tag = "jobs", params(("batch" = u64, Path)),
    responses((status = 200, body = BatchPlan)))]
async fn batch_plan(State(gateway): Worker, Path(id): Path<u64>) -> Result<Json<BatchPlan>> {
    match SeriesPlan::of(&*gateway.batch(id, &[keys::series, keys::plan]).await?)? {
        SeriesPlan::Batch(plan) => Ok(Json(plan)),
        SeriesPlan::Simulation(_) => Err(no_such_batch(id)),
    }
}

/// What is kept of a member in place of its job.
#[utoipa::path(get, path = "/v1/batches/{batch}/extracts/{member}", tag = "jobs",
    params(("batch" = u64, Path), ("member" = u32, Path)), responses((status = 200, body = Extract)))]
async fn extract(
    State(gateway): Worker,
    Extension(client): Extension<Client>,
    Path((id, index)): Path<(u64, u32)>,
) -> Result<Json<Extract>> {
    let key = keys::extract(Membership { series: SeriesId(id), index });
    let text = gateway.read(key.clone()).await?.extracts.remove(&key);
    let text = text.ok_or_else(|| Error::not_found(format!("member {index} of batch {id} has no extract")))?;
    let mut extract: Extract =
        serde_json::from_slice(&text).map_err(|why| Error::conflict(format!("{key} cannot be read: {why}")))?;
    // Up to format 4, an inactive cell was stored as 0.
    if let Some(values) = extract.values.as_mut().filter(|values| values.contains(&Some(0.0))) {
        gateway.blank_inactive_cells(&client, id, values).await?;
    }
    Ok(Json(extract))
}

/// Ends a batch, and the jobs of its unfinished members. What has been certified stays.
#[utoipa::path(post, path = "/v1/batches/{batch}/cancel", tag = "jobs", params(("batch" = u64, Path), Follows),
    responses((status = 200, body = Batch)))]
async fn cancel_batch(
    State(gateway): Worker,
    Path(id): Path<u64>,
    Query(Follows { follows }): Query<Follows>,
) -> Result<Json<Batch>> {
    let batch = gateway.batch(id, &[keys::series]).await?;
    gateway.check_same_attempt(&batch, follows).await?;
    Ok(Json(Batch::from(&*gateway.update_series(&batch, SeriesState::Cancelled, None).await?)))
}

/// Deletes a batch that has ended, with its extracts, its jobs and the models that were made for them.
#[utoipa::path(delete, path = "/v1/batches/{batch}", tag = "jobs", params(("batch" = u64, Path)),
    responses((status = 200, description = "Deleted")))]
async fn delete_batch(
    State(gateway): Worker,
    Extension(client): Extension<Client>,
    Path(id): Path<u64>,
) -> Result<Json<()>> {
    let batch = gateway.batch(id, &[keys::series]).await?;
    let kept = batch.members.iter().flatten().filter(|member| batch.is_over() && !member.is_deleted);
    for members in Vec::from_iter(kept).chunks(16) {
        futures::future::try_join_all(Vec::from_iter(members.iter().map(|member| client.discard_job(member.job.0))))
            .await?;
    }
    if batch.is_over() {
        client.discard_remains(batch.id.0, batch.spec.attempt).await?;
    }
    ask!(gateway, Request::DeleteBatch(batch.id), Reply::Done => Json(()))
}

fn no_such_batch(id: u64) -> Error {
    Error::not_found(format!("there is no batch {id}"))
}

impl Gateway {
    async fn batch(&self, id: u64, keys: &[fn(SeriesId) -> String]) -> Result<Arc<SeriesRecord>> {
        let mut catalog = self.read_together(keys.iter().map(|key| key(SeriesId(id))).collect()).await?;
        catalog.series.remove(&SeriesId(id)).filter(|series| !series.spec.is_chain).ok_or_else(|| no_such_batch(id))
    }

    /// That of a batch is not in its record.
    pub(super) async fn plan_of(&self, series: &SeriesRecord) -> Result<SeriesPlan> {
        match series.spec.is_chain {
            true => SeriesPlan::of(series),
            false => SeriesPlan::of(&*self.batch(series.id.0, &[keys::series, keys::plan]).await?),
        }
    }

    /// The batch's model tells which they are. It cannot be deleted while there are extracts.
    async fn blank_inactive_cells(&self, client: &Client, batch: u64, values: &mut [Option<f64>]) -> Result<()> {
        let batch = self.batch(batch, &[keys::series, keys::plan]).await?;
        let model = self.numbered_model(batch.model()).or_else(|_| self.numbered_model(batch.spec.model)).await?;
        let layout = self.layout(model.id).await?;
        if let (SeriesPlan::Batch(plan), true) = (SeriesPlan::of(&batch)?, layout.may_have_inactive_cells()) {
            let active = client
                .are_active(model.id.0, &layout, self.pinned(model.rows, model.id).await?, &plan.keep_only)
                .await?;
            values.iter_mut().zip(active).for_each(|(value, is_active)| *value = value.filter(|_| is_active));
        }
        Ok(())
    }

    pub(super) async fn note_refusal(
        self: Arc<Self>,
        batch: Arc<SeriesRecord>,
        index: u32,
        refusal: Error,
    ) -> Result<()> {
        self.note_extract(&batch, index, &Extract { refusal: Some(refusal), ..Extract::default() }).await
    }

    /// Stores a member's extract, and only then deletes its job.
    pub(super) async fn keep_extract(
        self: Arc<Self>,
        client: Client,
        batch: Arc<SeriesRecord>,
        plan: Arc<SeriesPlan>,
        index: u32,
        member: Member,
    ) -> Result<()> {
        let SeriesPlan::Batch(plan) = &*plan else { return Ok(()) };
        let job = Job { history: Vec::new(), events: Vec::new(), ..client.status(member.job.0).await? };
        if !member.has_extract {
            // The batch must not wait for the site that it has left. The job stays, like any whose result is there.
            if job.certified && batch.moved_to.is_some() && self.is_at_an_absent_site(ModelId(job.model)).await? {
                return Err(Error::conflict(format!("the result of job {} is at a site that is absent", job.id)));
            }
            let read = async { client.reader(job.id, Which::default()).await?.zones(&plan.keep_only).await };
            let values = if job.certified { Some(read.await?) } else { None };
            let room = plan.room_for_wells(values.as_ref().map_or(0, Vec::len));
            let shortfall = client.shortfall_of(&job).await?.map(|it| it.listing(room));
            self.note_extract(&batch, index, &Extract { job: Some(job.clone()), values, shortfall, refusal: None })
                .await?;
        }
        let unended =
            plan.members.iter().zip(&batch.members).filter(|(_, it)| it.is_none_or(|it| it.outcome.is_none()));
        let own = &plan.members[index as usize];
        let is_needed = |difference| unended.clone().any(|(other, _)| own.shares_model_with(other, difference));
        client.discard(&job, &owner_named(batch.id), is_needed).await
    }

    async fn is_at_an_absent_site(&self, model: ModelId) -> Result<bool> {
        let layout = self.layout(model).await?;
        let sites = ask!(self, Request::Cluster, Reply::Cluster(cluster) => cluster.sites)?;
        Ok(sites.iter().any(|site| site.absent && layout.sites.contains(&site.name)))
    }

    async fn note_extract(&self, batch: &SeriesRecord, index: u32, extract: &Extract) -> Result<()> {
        let (member, attempt) = (Membership { series: batch.id, index }, batch.spec.attempt);
        let (job, extract) = (extract.job.as_ref().map(|job| JobId(job.id)), json!(extract).to_string());
        ask!(self, Request::NoteMember { member, attempt, job, extract }, Reply::Done => ())
    }
}
