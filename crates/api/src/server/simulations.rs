//! Routes that start, report on and cancel simulations.
//!
//! A simulation is a [series](SeriesRecord) whose members are a model's time steps.

use std::sync::Arc;

use axum::{
    Json,
    extract::{Path, Query, State},
};
use freewheel_protocol::{Catalog, JobId, ModelRecord, SeriesRecord, SeriesRequest, SeriesSpec, SeriesState, keys};
use utoipa_axum::routes;

use super::{Gateway, Routes, Worker};
use crate::{
    Error, Result,
    client::count_steps,
    json::{Follows, Plan, SeriesPlan, Simulation},
};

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
    Query(Follows { follows }): Query<Follows>,
    Json(mut plan): Json<Plan>,
) -> Result<Json<Simulation>> {
    let (model, catalog) = tokio::try_join!(gateway.model(&plan.each.model), gateway.read(keys::SERIES))?;
    gateway.check_same_model(&plan.each.model, &model, follows).await?;
    plan.each.model = model.id.to_string();
    let steps = match &plan.sent {
        Some(sent) => sent.steps as usize,
        None => count_steps(&*gateway.layout(model.id).await?).await?,
    };
    plan.check(steps)?;
    let (again, name) = (std::mem::take(&mut plan.again), plan.series_name(&model));
    let (old, plan) = (catalog.series.values().find(|series| series.spec.name == name), SeriesPlan::Simulation(plan));
    // An earlier format wrote the same plan in other words.
    let same = old.filter(|old| SeriesPlan::of(old).is_ok_and(|it| it.text() == plan.text()));
    if same.is_none() && old.is_some_and(|old| old.state == SeriesState::Running) {
        let advice = format!("{} is being simulated with other options; cancel that first", model.name);
        return Err(Error::conflict(advice));
    }
    let text = same.map_or_else(|| plan.text(), |old| old.spec.plan.clone());
    let spec = SeriesSpec::new(name, model.id, text, steps as u32, true, plan.conduct(!gateway.is_served()));
    let request = SeriesRequest { again: again.into_iter().map(JobId).collect(), ..SeriesRequest::new(spec, follows) };
    Simulation::of(&*gateway.begin_series(request).await?, &model).map(Json)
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
    Path(name): Path<String>,
    Query(Follows { follows }): Query<Follows>,
) -> Result<Json<Simulation>> {
    let (model, series) = match (gateway.simulation(&name).await, follows) {
        (found, None) => gateway.unless_name_has_passed_on("cancel", &name, found, |(model, _)| model.id.0).await?,
        (found, Some(_)) => found?,
    };
    tokio::try_join!(gateway.check_same_model(&name, &model, follows), gateway.check_same_attempt(&series, follows))?;
    Simulation::of(&*gateway.cancel_series(&series).await?, &model).map(Json)
}

fn simulation_in<'a>(catalog: &'a Catalog, model: &ModelRecord) -> Option<&'a Arc<SeriesRecord>> {
    let name = Simulation::series_name(model);
    catalog.series.values().find(|series| series.spec.name == name)
}

impl Gateway {
    async fn simulation(&self, name: &str) -> Result<(Arc<ModelRecord>, Arc<SeriesRecord>)> {
        let (model, catalog) = tokio::try_join!(self.model(name), self.read(keys::SERIES))?;
        let series = simulation_in(&catalog, &model).cloned();
        Ok((model, series.ok_or_else(|| Error::not_found(format!("model {name} has not been simulated")))?))
    }
}
