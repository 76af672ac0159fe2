//! Routes that start, report on and cancel simulations. The [stepper](super::stepper) does the work.
//!
//! A simulation is kept as the memo of its model. Every change to it is a compare-and-swap.

use axum::{
    Extension, Json,
    extract::{Path, State},
};
use freewheel_protocol::{ModelId, Reply, Request, keys};
use serde_json::json;
use utoipa_axum::routes;

use super::{Gateway, Routes, Worker, gateway::ask};
use crate::{
    Client, Error, ErrorKind, Result,
    client::rows_of_step,
    json::{JobPage, Plan, Simulation, SimulationState},
};

pub(super) fn routes() -> Routes {
    Routes::new().routes(routes!(simulations, start)).routes(routes!(simulation)).routes(routes!(cancel_simulation))
}

/// The latest simulation of every model that has one.
#[utoipa::path(get, path = "/v1/simulations", tag = "jobs", responses((status = 200, body = Vec<Simulation>)))]
async fn simulations(State(gateway): Worker) -> Result<Json<Vec<Simulation>>> {
    let models = gateway.read(keys::MODELS).await?.models;
    models.values().filter_map(|model| Simulation::of(model).transpose()).collect::<Result<_>>().map(Json)
}

/// Has the cluster solve a stored transient model through its times. The same plan again goes on where that stopped.
#[utoipa::path(post, path = "/v1/simulations", tag = "jobs", responses((status = 200, body = Simulation)))]
async fn start(State(gateway): Worker, Json(mut plan): Json<Plan>) -> Result<Json<Simulation>> {
    let model = gateway.model(&plan.each.model).await?;
    plan.each.model = model.id.to_string();
    let steps = rows_of_step(&*gateway.layout(model.id).await?).await?.len();
    plan.check(steps)?;

    let old = Simulation::of(&model)?;
    let mut certified = Vec::new();
    if let Some(old) = &old {
        let is_same = json!(old.plan) == json!(plan);
        if old.state == SimulationState::Running {
            let advice = format!("{} is being simulated with other options; cancel that first", model.name);
            return if is_same { Ok(Json(old.clone())) } else { Err(Error::conflict(advice)) };
        }
        // It can go on only from a step whose heads are still there.
        if let Some(&last) = old.certified.last().filter(|_| is_same) {
            match gateway.job(last).await {
                Ok(_) if old.state == SimulationState::Finished => return Ok(Json(old.clone())),
                Ok(_) => certified = old.certified.clone(),
                Err(error) if error.kind == ErrorKind::NotFound => {}
                Err(error) => return Err(error),
            }
        }
    }
    let new = Simulation {
        model: model.id.0,
        name: model.name.clone(),
        plan,
        state: SimulationState::Running,
        steps: steps as u32,
        certified,
        failed_job: None,
        error: None,
        attempt: old.as_ref().map_or(0, |old| old.attempt + 1),
    };
    gateway.replace_simulation(old.as_ref(), &new).await.map(|()| Json(new))
}

/// The latest simulation of a model, read linearizably.
#[utoipa::path(get, path = "/v1/simulations/{model}", tag = "jobs", params(("model" = String, Path)),
    responses((status = 200, body = Simulation)))]
async fn simulation(State(gateway): Worker, Path(model): Path<String>) -> Result<Json<Simulation>> {
    gateway.simulation(&model).await.map(Json)
}

/// Ends a simulation, and the job of its present step. The steps that it has kept stay.
#[utoipa::path(post, path = "/v1/simulations/{model}/cancel", tag = "jobs", params(("model" = String, Path)),
    responses((status = 200, body = Simulation)))]
async fn cancel_simulation(
    State(gateway): Worker,
    Extension(client): Extension<Client>,
    Path(model): Path<String>,
) -> Result<Json<Simulation>> {
    let mut simulation = gateway.simulation(&model).await?;
    if simulation.state == SimulationState::Running {
        let cancelled = Simulation { state: SimulationState::Cancelled, ..simulation.clone() };
        gateway.replace_simulation(Some(&simulation), &cancelled).await?;
        simulation = cancelled;
    }
    let key = simulation.next_key();
    if let Some(job) =
        client.jobs(JobPage { unended: Some(true), ..JobPage::default() }).await?.iter().find(|job| job.key == key)
    {
        client.cancel(job.id).await?;
    }
    Ok(Json(simulation))
}

impl Gateway {
    pub(super) async fn simulation(&self, model: &str) -> Result<Simulation> {
        let simulation = Simulation::of(&*self.model(model).await?)?;
        simulation.ok_or_else(|| Error::not_found(format!("model {model} has not been simulated")))
    }

    /// If somebody else has changed it first, the error is a passing one: whoever asks again reads it afresh.
    pub(super) async fn replace_simulation(&self, old: Option<&Simulation>, new: &Simulation) -> Result<()> {
        let request =
            Request::ReplaceMemo { model: ModelId(new.model), old: old.map(Simulation::memo), new: new.memo() };
        let replaced = ask!(self, request, Reply::Done => ());
        replaced.map_err(|error| if error.kind == ErrorKind::Conflict { Error::unavailable(error) } else { error })
    }
}
