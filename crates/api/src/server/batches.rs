//! Routes that start, report on, cancel and delete batches.
//!
//! A batch is a [series](SeriesRecord) whose plan lists its members: scenarios, or time steps that are given as edits.

use std::sync::Arc;

use axum::{
    Extension, Json,
    extract::{Path, Query, State},
};
use freewheel_protocol::{JobId, Membership, Reply, Request, SeriesId, SeriesRecord, SeriesRequest, SeriesSpec, keys};
use futures::TryFutureExt;
use utoipa_axum::routes;

use super::{Gateway, Routes, Worker, gateway::ask, simulations::simulations_of_twins};
use crate::{
    Client, Error, Result,
    json::{Batch, BatchPlan, Extract, Follows, Inputs, Observation, SeriesPlan},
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
    let batches = series.values().filter(|series| series.spec.is_batch() && !series.is_spent());
    Ok(Json(batches.map(|series| Batch::from(&**series)).collect()))
}

/// Has the cluster solve a batch. The same plan on the same data is the same batch, and solves only the members that have no answer.
#[utoipa::path(post, path = "/v1/batches", tag = "jobs", params(Follows), responses((status = 200, body = Batch)))]
async fn start_batch(
    State(gateway): Worker,
    Extension(client): Extension<Client>,
    Query(Follows { follows }): Query<Follows>,
    Json(mut plan): Json<BatchPlan>,
) -> Result<Json<Batch>> {
    let model = gateway.model_to_submit_on(&plan.each.model).await?;
    gateway.check_same_model(&plan.each.model, &model, follows).await?;
    plan.each.model = model.id.to_string();
    let (described, layout) = ((&*model).into(), gateway.layout(model.id).await?);
    plan.fit(client.fit_here(plan.keep_only.clone(), &described, &layout).await?, &described, &layout)?;
    if !plan.observe.is_empty() {
        client.fit_here(plan.observe.clone(), &described, &layout).await?;
    }
    client.pin_stores(&plan.each.model, &plan.members, &mut plan.stores).await?;
    let from_job = plan.each.from_job;
    let catalog = gateway
        .read_together(plan.steps.map(|_| keys::MODELS.into()).into_iter().chain([keys::SERIES.into()]).collect());
    let (catalog, ()) = tokio::try_join!(
        catalog,
        gateway.check_start(&client, from_job, &model, plan.has_steps() || plan.steps.is_some())
    )?;
    let others = || catalog.series.values().filter(|series| series.spec.model == model.id);
    // The model's simulation knows how its store has grown, or been mended.
    let simulated = simulations_of_twins(&catalog, &model).into_iter().filter(|it| Some(it.spec.length) == plan.steps);
    let accounts = Vec::from_iter(simulated.clone().filter_map(|it| Some(Inputs::of(it)?.origin)));
    let present = Box::pin(client.present_among(&accounts, &layout)).await?;
    let revision = |it: &SeriesRecord| Inputs::of(it).filter(|it| !it.has_files_of(layout.origin.as_ref()));
    // Some may have been abandoned before the mend. One that is taken up again keeps its number, so that tells least.
    let simulated = simulated.max_by_key(|it| {
        let certified = it.certified().count();
        let is_present = Inputs::of(it).is_some_and(|it| present.contains(&it.origin));
        (
            is_present,
            it.spec.model == model.id,
            certified == it.spec.length as usize,
            revision(it).is_some(),
            certified,
            it.id,
        )
    });
    plan.revision = simulated.and_then(|it| revision(it)).map(|inputs| inputs.hash_of_steps());
    // A batch that was begun from the last job is also found by that job's number.
    if from_job.is_some() && !plan.from_last && !plan.has_steps() {
        let names = [plan.series_name(), BatchPlan { from_last: true, ..plan.clone() }.series_name()];
        let names = names.map(|name| client.own(name));
        let [own, of_last] = names.map(|name| others().find(|series| series.spec.name == name));
        plan.from_last = own.is_none() && of_last.is_some_and(|it| it.spec.start.map(|start| start.job.0) == from_job);
    }
    let shorter = others()
        .filter(|series| plan.extends(&series.spec, |name| client.own(name)))
        .max_by_key(|series| series.spec.length);

    let (name, length, is_chain) = (client.own(plan.series_name()), plan.length(), plan.has_steps());
    let stored = SeriesPlan::Batch(plan.without_wishes());
    let spec = SeriesSpec::new(name, model.id, stored.text(), length, is_chain, stored.conduct(!gateway.is_served()));
    let inputs = simulated.map(|it| it.spec.inputs.clone()).unwrap_or_default();
    let request = SeriesRequest {
        spec: SeriesSpec { method: plan.each.method, inputs, ..spec },
        follows,
        from_job: from_job.map(JobId),
        from_last: plan.from_last,
        needs_start: is_chain || plan.steps.is_some() || plan.each.reduction.is_some_and(|reduction| reduction > 0.0),
        extends: shorter.map(|series| (series.id, series.spec.length)),
        takes_extracts: plan.discards,
        again: plan.again.into_iter().map(JobId).collect(),
        spared: plan.spared,
        is_awaited: plan.is_awaited,
    };
    Ok(Json(Batch::from(&*gateway.begin_series(&client, request).await?)))
}

/// How far a batch has come, read linearizably.
#[utoipa::path(get, path = "/v1/batches/{batch}", tag = "jobs", params(("batch" = u64, Path)),
    responses((status = 200, body = Batch)))]
async fn batch(State(gateway): Worker, Path(id): Path<u64>) -> Result<Json<Batch>> {
    Ok(Json(Batch::from(&*gateway.batch(id, &[]).await?)))
}

/// What a batch was asked to do.
#[utoipa::path(get, path = "/v1/batches/{batch}/plan", tag = "jobs", params(("batch" = u64, Path)),
    responses((status = 200, body = BatchPlan)))]
async fn batch_plan(State(gateway): Worker, Path(id): Path<u64>) -> Result<Json<BatchPlan>> {
    match SeriesPlan::of(&*gateway.batch(id, &[keys::plan]).await?)? {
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
    let mut extract =
        Extract::of_stored(&text).map_err(|why| Error::conflict(format!("{key} cannot be read: {why}")))?;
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
    Extension(client): Extension<Client>,
    Path(id): Path<u64>,
    Query(Follows { follows }): Query<Follows>,
) -> Result<Json<Batch>> {
    let batch = gateway.batch(id, &[]).await?;
    gateway.check_same_attempt(&batch, follows).await?;
    Ok(Json(Batch::from(&*gateway.cancel_series(&client, &batch).await?)))
}

/// Deletes a batch that has ended, with its extracts, its jobs and the models that were made for them.
#[utoipa::path(delete, path = "/v1/batches/{batch}", tag = "jobs", params(("batch" = u64, Path)),
    responses((status = 200, description = "Deleted")))]
async fn delete_batch(
    State(gateway): Worker,
    Extension(client): Extension<Client>,
    Path(id): Path<u64>,
) -> Result<Json<()>> {
    let batch = gateway.batch(id, &[]).await?;
    ask!(gateway for client, Request::DeleteBatch(batch.id), Reply::Done => Json(()))
}

fn no_such_batch(id: u64) -> Error {
    Error::not_found(format!("there is no batch {id}"))
}

impl Gateway {
    async fn batch(&self, id: u64, more: &[fn(SeriesId) -> String]) -> Result<Arc<SeriesRecord>> {
        Some(self.series(SeriesId(id), more).await?).filter(|it| it.spec.is_batch()).ok_or_else(|| no_such_batch(id))
    }

    /// The batch's model tells which they are. It cannot be deleted while there are extracts.
    async fn blank_inactive_cells(&self, client: &Client, batch: u64, values: &mut [Option<f64>]) -> Result<()> {
        let batch = self.batch(batch, &[keys::plan]).await?;
        let model = self.numbered_model(batch.model()).or_else(|_| self.numbered_model(batch.spec.model)).await?;
        let layout = self.layout(model.id).await?;
        if let (SeriesPlan::Batch(plan), true) = (SeriesPlan::of(&batch)?, layout.may_have_inactive_cells())
            && let Some(zones) = plan.keep_only.iter().map(Observation::zone).collect::<Option<Vec<_>>>()
        {
            let active =
                client.are_active(model.id.0, &layout, self.pinned(model.rows, model.id).await?, &zones).await?;
            values.iter_mut().zip(active).for_each(|(value, is_active)| *value = value.filter(|_| is_active));
        }
        Ok(())
    }
}
