//! Routes that start, report on and cancel simulations.
//!
//! A simulation is a [series](SeriesRecord) whose members are a model's time steps.

use std::sync::Arc;

use axum::{
    Extension, Json,
    extract::{Path, Query, State},
};
use freewheel_layered::results::{Interval, Timetable};
use freewheel_model::{Hash, Layout, Origin};
use freewheel_problem::Submission;
use freewheel_protocol::{
    Catalog, JobId, ModelId, ModelRecord, SeriesRecord, SeriesRequest, SeriesSpec, SeriesState, Weight, keys,
};
use utoipa_axum::routes;

use super::{Gateway, Routes, Worker};
use crate::{
    Client, Error, ErrorKind, Result,
    client::{PastOrder, count_steps},
    json::{Follows, Inputs, Past, Plan, SeriesPlan, Simulation, Survey},
};

/// A step of so few cells takes no longer to solve than to read, so more results may wait for their reader.
const FEW_CELLS: u64 = 20_000;
const RESULTS_OF_FEW_CELLS: u32 = 8;

pub(super) fn routes() -> Routes {
    Routes::new().routes(routes!(simulations, start)).routes(routes!(simulation)).routes(routes!(cancel_simulation))
}

/// The latest simulation of every model that has one.
#[utoipa::path(get, path = "/v1/simulations", tag = "jobs", responses((status = 200, body = Vec<Simulation>)))]
async fn simulations(State(gateway): Worker) -> Result<Json<Vec<Simulation>>> {
    let catalog = gateway.read_together(vec![keys::MODELS.into(), keys::SERIES.into()]).await?;
    let simulation = |model: &Arc<ModelRecord>| Some(Simulation::of(simulation_in(&catalog, model)?, model));
    catalog.models.values().filter_map(simulation).collect::<Result<_>>().map(Json)
}

/// Has the cluster solve a stored transient model through its times. The same plan again goes on where that stopped.
#[utoipa::path(post, path = "/v1/simulations", tag = "jobs", params(Follows),
    responses((status = 200, body = Simulation)))]
async fn start(
    State(gateway): Worker,
    Extension(client): Extension<Client>,
    Query(Follows { follows }): Query<Follows>,
    Json(mut plan): Json<Plan>,
) -> Result<Json<Simulation>> {
    let catalog = gateway.read_together(vec![keys::MODELS.into(), keys::SERIES.into()]);
    let (mut model, catalog) = tokio::try_join!(gateway.model(&plan.each.model), catalog)?;
    if plan.each.model == model.name && simulation_in(&catalog, &model).is_none() {
        model = gateway
            .numbered_model(ModelId(client.twin_to_simulate((&*model).into(), plan.sent.is_some()).await?.id))
            .await?;
    }
    gateway.check_same_model(&plan.each.model, &model, follows).await?;
    plan.each.model = model.id.to_string();
    let (again, survey, name) = (std::mem::take(&mut plan.again), plan.survey.take(), plan.series_name(&model));
    let old = catalog.series.values().find(|series| series.spec.name == name);
    let layout = gateway.layout(model.id).await?;
    // The cluster does not hear of a step that its client could not send. One that it has must not outlive a mend.
    let stopped = match old.zip(survey.as_deref()) {
        Some((old, survey)) if is_mended_while_sent(survey, &model, &layout, old) => {
            gateway.check_same_attempt(old, follows).await?;
            Some(gateway.cancel_series(&client, old).await?)
        }
        _ => None,
    };
    let follows = if stopped.is_some() { client.follows().await?.follows } else { follows };
    let old = stopped.as_ref().or(old);
    let inputs = match &survey {
        Some(survey) => checked_inputs(survey, &model, &layout, old, simulations_of_twins(&catalog, &model))?,
        None => old.and_then(|old| Inputs::of(old)),
    };
    let steps = match (&inputs, &plan.sent) {
        (Some(inputs), _) => inputs.steps,
        (None, Some(sent)) => sent.steps as usize,
        (None, None) => count_steps(&layout).await?,
    };
    plan.check(steps)?;
    if plan.past().is_some() && layout.takes_no_other_values() {
        return Err(Origin::misfit().into());
    }
    client.pin_heads(&mut plan, &layout).await?;
    if let Some(job) = plan.each.from_job {
        gateway.check_projection(job, &model).await?;
    }
    let from_job = gateway.start_in_own_blocks(&plan, &layout, old).await?;

    let earlier = old.and_then(|old| Some((old, Simulation::of(old, &model).ok()?.plan)));
    let only_way_on = earlier.as_ref().and_then(|(old, its)| only_way_on(old, its));
    let same = earlier.filter(|(old, its)| {
        // The times of unsolved steps may be mended, and with them the steps that end an interval.
        let may_be_mended = plan.statistics.is_some() && old.state != SeriesState::Running;
        let settled = if may_be_mended { old.certified().count() as u32 } else { old.spec.length };
        old.spec.length as usize <= steps && plan.without_pace().continues(&its.without_pace(), settled)
    });
    let has_same_pace = same.as_ref().is_some_and(|(old, its)| plan.continues(its, old.spec.length));
    let first_dropped = same.as_ref().and_then(|(old, its)| {
        let last = Some(old.spec.length - 1).filter(|&last| last as usize + 1 < steps);
        Inputs::of(old).and_then(|it| it.first_dropped).or(last.filter(|&it| its.asks_for(it) && !plan.asks_for(it)))
    });
    let inputs = inputs.map(|inputs| inputs.with_first_dropped(first_dropped));
    let starts_from = plan.each.from_job;
    let (same, plan) = (same.map(|(old, _)| old), SeriesPlan::Simulation(plan));
    if old.is_some_and(|old| !has_same_pace && old.state == SeriesState::Running && !old.spec.needs_its_client()) {
        return Err(Error::conflict(format!(
            "{} is being simulated with other options; cancel that first",
            model.name
        )));
    }
    // The first step would refuse such heads too, but only after the earlier simulation had given way.
    if old.is_some_and(|old| same.is_none() && !old.spec.needs_its_client()) {
        let Submission { past, stores, .. } = Submission::of_member(&plan, 0, from_job);
        if let Some(past @ (Past::Job(_) | Past::Store(_))) = &past {
            let order = PastOrder { past, stores: &stores, changed: &Default::default() };
            Box::pin(client.rehearse_past(model.id.0, order, &layout)).await?;
        }
    }
    if let Some(job) = only_way_on.filter(|_| same.is_none()) {
        let advice = match starts_from == Some(job) {
            true => format!("and keep job {job}, from which this starts"),
            false => format!("or give it up by deleting its last job, {job}"),
        };
        return Err(Error::conflict(format!(
            "{} has been simulated with other options, and steps of that have been discarded, so what it wrote could never \
             grow again. Choose another name, {advice}",
            model.name
        )));
    }
    // An earlier format wrote the same plan in other words.
    let text = same
        .filter(|old| has_same_pace && old.spec.length as usize == steps)
        .map_or_else(|| plan.text(), |old| old.spec.plan.clone());
    let mut conduct = plan.conduct(!gateway.is_served());
    if conduct.is_paced && model.active <= FEW_CELLS {
        conduct.window = RESULTS_OF_FEW_CELLS;
    }
    let mut spec = SeriesSpec::new(name, model.id, text, steps as u32, true, conduct);
    spec.inputs = inputs.map(|inputs| serde_json::json!(inputs).to_string()).unwrap_or_default();
    let (again, extends) = (again.into_iter().map(JobId).collect(), same.map(|old| (old.id, old.spec.length)));
    let request = SeriesRequest { again, extends, from_job, needs_start: true, ..SeriesRequest::new(spec, follows) };
    let begun = gateway.begin_series(&client, request).await?;
    // It may have joined an attempt that another request has just begun, on a revision of the store.
    survey.map(|survey| checked_inputs(&survey, &model, &layout, Some(&begun), Vec::new())).transpose()?;
    Simulation::of(&begun, &model).map(Json)
}

/// The job from which a simulation can go on, if steps that it was to keep have been deleted.
fn only_way_on(series: &SeriesRecord, plan: &Plan) -> Option<u64> {
    let has_discarded = series.certified().zip(0..).any(|(member, step)| member.is_deleted && plan.asks_for(step));
    let latest = series.certified().last().filter(|it| !it.is_deleted)?;
    (has_discarded && !series.spec.needs_its_client()).then_some(latest.job.0)
}

fn is_mended_while_sent(survey: &Survey, model: &ModelRecord, layout: &Layout, series: &Arc<SeriesRecord>) -> bool {
    let takes_it = |series: &Arc<_>| checked_inputs(survey, model, layout, Some(series), Vec::new()).is_ok();
    series.state == SeriesState::Running
        && series.spec.needs_its_client()
        && !takes_it(series)
        && takes_it(&SeriesRecord { state: SeriesState::Cancelled, ..SeriesRecord::clone(series) }.into())
}

/// Those of a model and of its twins, the newest first.
pub(super) fn simulations_of_twins<'a>(catalog: &'a Catalog, model: &ModelRecord) -> Vec<&'a Arc<SeriesRecord>> {
    let is_a_twin =
        |it: &Arc<ModelRecord>| (&it.name, it.rows.hash, it.rhs.hash) == (&model.name, model.rows.hash, model.rhs.hash);
    let simulations = catalog.series.values().rev().filter(|it| !it.spec.is_batch());
    simulations.filter(|it| catalog.models.get(&it.spec.model).is_some_and(is_a_twin)).collect()
}

/// Refuses a store that has not merely grown from the one that the model's `own` simulation was solved from.
/// If that has no account of its store, it read the one that was loaded, of which `others` may have one.
fn checked_inputs(
    survey: &Survey,
    model: &ModelRecord,
    layout: &Layout,
    own: Option<&Arc<SeriesRecord>>,
    others: Vec<&Arc<SeriesRecord>>,
) -> Result<Option<Inputs>> {
    let (loaded, is_read) = (layout.origin.as_ref(), survey.steps() > 0);
    let has_stopped = |it: &SeriesRecord| match it.state {
        SeriesState::Running => own.is_none() && it.spec.needs_its_client(),
        state => state != SeriesState::Finished,
    };
    let change_since = |inputs: &Inputs, series: &SeriesRecord| match own.map_or(series, |own| own) {
        // The step at which it stopped may be mended, unless that is the first, which the model itself has.
        series if has_stopped(series) => inputs.change_in(survey, series.certified().count().max(1)),
        _ => inputs.change_in(survey, inputs.steps),
    };
    let mut others = others.into_iter().filter_map(|it| Some((Inputs::of(it)?, it)));
    let other = others.find(|(inputs, _)| own.is_none() || inputs.has_files_of(loaded));
    let has_shrunk = is_read && other.as_ref().is_some_and(|(inputs, _)| survey.steps() < inputs.steps);
    let change = match (own.and_then(|it| Some((Inputs::of(it)?, it))), other) {
        (Some((inputs, _)), _) if !is_read && inputs.has_files_of(Some(&survey.origin)) => return Ok(Some(inputs)),
        (Some(_), _) if !is_read => Some("its steps were solved from another version of this store".into()),
        (Some((inputs, _)), _) if inputs.has_files_of(Some(&survey.origin)) && inputs.is_partial => None,
        (Some((inputs, series)), _) => change_since(&inputs, series),
        _ if !has_shrunk && loaded.is_some_and(|own| own.variables == survey.origin.variables) => None,
        (None, Some((inputs, series))) => change_since(&inputs, series),
        (None, None) => Some("it is not recorded what its store held at each time".into()),
    };
    change.map_or(Ok(is_read.then(|| survey.inputs(survey.steps()))), |change| {
        Err(Error::conflict(format!(
            "the model called {} has other data: {change}. A simulation can grow only by later times; put that back, or \
             choose another name",
            model.name
        )))
    })
}

/// The latest simulation of a model, read linearizably.
#[utoipa::path(get, path = "/v1/simulations/{model}", tag = "jobs", params(("model" = String, Path)),
    responses((status = 200, body = Simulation)))]
async fn simulation(State(gateway): Worker, Path(model): Path<String>) -> Result<Json<Simulation>> {
    let (model, series) = gateway.simulation(&model).await?;
    Simulation::of(&series, &model).map(Json)
}

/// Ends a simulation, and the jobs of its unfinished steps. The steps that it has kept stay.
#[utoipa::path(post, path = "/v1/simulations/{model}/cancel", tag = "jobs", params(("model" = String, Path), Follows),
    responses((status = 200, body = Simulation)))]
async fn cancel_simulation(
    State(gateway): Worker,
    Extension(client): Extension<Client>,
    Path(name): Path<String>,
    Query(Follows { follows }): Query<Follows>,
) -> Result<Json<Simulation>> {
    let (model, series) = match (gateway.simulation(&name).await, follows) {
        (found, None) => {
            gateway.unless_name_has_passed_on(&client, "cancel", &name, found, |(model, _)| model.id.0).await?
        }
        (found, Some(_)) => found?,
    };
    tokio::try_join!(gateway.check_same_model(&name, &model, follows), gateway.check_same_attempt(&series, follows))?;
    Simulation::of(&*gateway.cancel_series(&client, &series).await?, &model).map(Json)
}

/// How a step counts in statistics by this interval.
pub(super) fn weight_of(times: &Timetable, step: u32, by: Interval) -> Result<Weight> {
    Ok(times.place_of(step, by).map(|(duration, interval)| Weight { duration, interval })?)
}

fn mask(layout: &Layout) -> Option<Hash> {
    *layout.origin.as_ref()?.variables.get("active")?
}

fn simulation_in<'a>(catalog: &'a Catalog, model: &ModelRecord) -> Option<&'a Arc<SeriesRecord>> {
    let name = Simulation::series_name(model);
    catalog.series.values().find(|series| series.spec.name == name)
}

impl Gateway {
    /// The job that a simulation starts from, if its result can serve as it lies. That of any other on the same grid is copied.
    async fn start_in_own_blocks(
        &self,
        plan: &Plan,
        layout: &Layout,
        old: Option<&Arc<SeriesRecord>>,
    ) -> Result<Option<JobId>> {
        let Some(id) = plan.each.from_job else { return Ok(None) };
        let job = match self.job(id).await {
            // A simulation that is run again may have outlived it.
            Err(error) if error.kind == ErrorKind::NotFound && old.is_some() => return Ok(Some(JobId(id))),
            job => job?,
        };
        let its = self.layout(job.model).await?;
        let has_same_cells = its.is_cut_like(layout) && (!layout.has_holes() || mask(&its) == mask(layout));
        if job.result.is_none() {
            Err(Error::invalid(format!("job {id} is not certified, so a simulation cannot start from it")))
        } else if its.grid != layout.grid || its.coordinates() != layout.coordinates() {
            Err(Error::other_coordinates(id))
        } else if plan.sent.is_some() && !has_same_cells {
            Err(Error::invalid(format!(
                "job {id} has other blocks than this model; put its heads in the store, as initial_head"
            )))
        } else {
            Ok(has_same_cells.then_some(job.id))
        }
    }

    /// Whether a job is a step of a model's simulation that was kept, if at all, just for being the last.
    pub(super) async fn is_an_unwanted_step(&self, model: u64, job: u64) -> Result<bool> {
        let (model, series) = match self.simulation(&model.to_string()).await {
            Err(Error { kind: ErrorKind::NotFound, .. }) => return Ok(false),
            found => found?,
        };
        let Simulation { certified, plan, .. } = Simulation::of(&series, &model)?;
        let step = certified.iter().position(|&it| it == job);
        let dropped = Inputs::of(&series).and_then(|it| it.first_dropped);
        Ok(step.map(|it| it as u32).is_some_and(|step| !plan.asks_for(step) && Some(step) != dropped))
    }

    /// A name also stands for the twins that have had it.
    async fn simulation(&self, name: &str) -> Result<(Arc<ModelRecord>, Arc<SeriesRecord>)> {
        let catalog = self.read_together(vec![keys::MODELS.into(), keys::SERIES.into()]);
        let (mut model, catalog) = tokio::try_join!(self.model(name), catalog)?;
        if name == model.name
            && let Some(twin) = simulations_of_twins(&catalog, &model).iter().map(|it| it.spec.model).max()
        {
            model = catalog.models[&twin].clone();
        }
        let series = simulation_in(&catalog, &model).cloned();
        Ok((model, series.ok_or_else(|| Error::not_found(format!("model {name} has not been simulated")))?))
    }
}
