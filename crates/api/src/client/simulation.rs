//! Solving a layered model, steady or through its times.
//!
//! A cluster whose workers can read the store takes the steps by itself, and the client only follows them. The client
//! takes them if its workers are its own threads, or if it must send them the blocks.

use std::time::Duration;

use axum::http::Method;
use freewheel_model::{Layout, Origin};
use tokio::time::sleep;

use super::{
    Afterwards, Call, Client, Cut, Layered, Progress, ReadBy, Source, Transport, escaped, forced::name_of_step,
};
use crate::{
    Error, ErrorKind, Result,
    json::{Job, Model, Plan, Simulation, SimulationState, Submission},
};

const POLL_INTERVAL: Duration = Duration::from_millis(100);

impl Client {
    pub async fn simulations(&self) -> Result<Vec<Simulation>> {
        self.ask(Call::get("/v1/simulations")).await
    }

    pub async fn cancel_simulation(&self, model: &str) -> Result<Simulation> {
        self.ask(Call::new(Method::POST, format!("/v1/simulations/{}/cancel", escaped(model)))).await
    }

    /// Stores a transient model, and returns once the cluster has undertaken to solve it.
    pub async fn start_simulation(&self, model: &Layered, plan: &Plan, warn: impl FnMut(String)) -> Result<Simulation> {
        let first = self.load_first_step(model, plan).await?;
        first.warning.into_iter().for_each(warn);
        let each = Submission { model: first.id.to_string(), ..plan.each.clone() };
        self.ask(Call::post("/v1/simulations", &Plan { each, keep: plan.keep.clone() })).await
    }

    /// Finds the steady state, or the state at each time. `hear` is told of each step that is kept, with its number, and
    /// of one that is not certified, which is the last. `warn` is told of any warning from the model's load.
    pub async fn simulate<E: From<Error>>(
        &self,
        model: &Layered,
        plan: &Plan,
        afterwards: Afterwards,
        warn: impl FnMut(String),
        hear: impl AsyncFnMut(usize, &Job) -> Result<(), E>,
    ) -> Result<(), E> {
        let is_remote = model.read_by == ReadBy::Workers && matches!(self.shared.transport, Transport::Tls { .. });
        if is_remote && !model.summary.times.is_empty() {
            self.follow_simulation(self.start_simulation(model, plan, warn).await?, model, afterwards, hear).await
        } else {
            self.take_steps(model, plan, afterwards, warn, hear).await
        }
    }

    async fn load_first_step(&self, model: &Layered, plan: &Plan) -> Result<Model> {
        plan.check(model.summary.times.len().max(1))?;
        let origin = Origin { step: model.summary.times.first().map(|_| 0), ..model.origin.clone() };
        let source = Source::Layered(Layered { origin, ..model.clone() });
        self.load(&plan.each.model, source, Cut::default(), &Progress::default()).await
    }

    async fn follow_simulation<E: From<Error>>(
        &self,
        mut simulation: Simulation,
        model: &Layered,
        afterwards: Afterwards,
        mut hear: impl AsyncFnMut(usize, &Job) -> Result<(), E>,
    ) -> Result<(), E> {
        let (attempt, steps, name) = (simulation.attempt, simulation.steps as usize, simulation.name.clone());
        let (mut seen, mut before) = (0, None);
        loop {
            for (step, &id) in simulation.certified.iter().enumerate().skip(seen) {
                let job = match simulation.plan.keeps(step, steps) {
                    true => self.status(id).await,
                    false => continue,
                };
                match job {
                    // Somebody has read it before, and deleted it.
                    Err(Error { kind: ErrorKind::NotFound, .. }) => continue,
                    job => hear(step, &job?).await?,
                }
                if let (Some(done), Afterwards::Discard) = (before.replace(id), afterwards) {
                    self.discard_step(&name, done, &model.summary.rows_of_step[step..]).await?;
                }
            }
            seen = simulation.certified.len();
            match (simulation.state, simulation.failed_job, simulation.error) {
                (SimulationState::Running, ..) => sleep(POLL_INTERVAL).await,
                (SimulationState::Finished, ..) => return Ok(()),
                (_, Some(job), _) => return hear(seen, &self.status(job).await?).await,
                (SimulationState::Failed, _, Some(error)) => {
                    return Err(Error::new(error.kind, format!("step {seen}: {error}")).into());
                }
                _ => {
                    return Err(
                        Error::unavailable(format!("the simulation of {name} was cancelled at step {seen}")).into()
                    );
                }
            }
            simulation = self.ask(Call::get(format!("/v1/simulations/{}", simulation.model))).await?;
            if simulation.attempt != attempt {
                return Err(Error::conflict(format!("the simulation of {name} was stopped, and started again")).into());
            }
        }
    }

    async fn take_steps<E: From<Error>>(
        &self,
        model: &Layered,
        plan: &Plan,
        afterwards: Afterwards,
        warn: impl FnMut(String),
        mut hear: impl AsyncFnMut(usize, &Job) -> Result<(), E>,
    ) -> Result<(), E> {
        let (first, steps) = (self.load_first_step(model, plan).await?, model.summary.times.len().max(1));
        first.warning.clone().into_iter().for_each(warn);
        let mut before: Option<u64> = None;
        for step in 0..steps {
            let mut submission = Submission { model: first.id.to_string(), from_job: before, ..plan.each.clone() };
            match model.read_by {
                _ if step == 0 => {}
                ReadBy::Workers => submission.time_step = Some(step as u32),
                ReadBy::Client => submission.model = self.send_step(&first, step as u32, before).await?.id.to_string(),
            }
            let job = self.run_once("", submission).await?;
            if plan.keeps(step, steps) || !job.certified {
                hear(step, &job).await?;
            }
            if !job.certified {
                break;
            } else if let Some(done) = before.replace(job.id)
                && (afterwards == Afterwards::Discard || !plan.keeps(step - 1, steps))
            {
                let later = if model.read_by == ReadBy::Workers { &model.summary.rows_of_step[step..] } else { &[] };
                self.discard_step(&first.name, done, later).await?;
            }
        }
        Ok(())
    }

    /// A step that the client sends is a model of its own, though rows that have not changed are not stored again.
    async fn send_step(&self, first: &Model, step: u32, after: Option<u64>) -> Result<Model> {
        let layout = Layout::clone(&*self.layout(first.id).await?);
        let layout =
            Layout { origin: layout.origin.map(|origin| Origin { step: Some(step), after, ..origin }), ..layout };
        self.store_layered(&name_of_step(&first.name, step), layout, ReadBy::Client, &Progress::default()).await
    }

    /// Deletes a step's job, and any model that was made for it, unless it has the rows of one of these later steps.
    pub(crate) async fn discard_step(&self, name: &str, job: u64, later_rows: &[u32]) -> Result<()> {
        let job = match self.status(job).await {
            Err(Error { kind: ErrorKind::NotFound, .. }) => return Ok(()),
            job => job?,
        };
        let its = self.model(&job.model.to_string()).await?.name;
        self.discard(&job, its != name && !later_rows.iter().any(|&first| its == name_of_step(name, first))).await
    }
}
