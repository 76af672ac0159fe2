//! Solving a layered model, steady or through its times.
//!
//! A cluster whose workers can read the store takes the steps by itself, and the client only follows them. The client
//! takes them if its workers are its own threads, or if it must send them the blocks.

use std::time::Duration;

use axum::http::Method;
use freewheel_model::{Layout, Origin};
use freewheel_protocol::{Difference, SeriesId};
use serde_json::json;
use tokio::time::sleep;

use super::{
    Afterwards, Call, Client, Cut, Layered, Progress, ReadBy, Source, Transport,
    derived::{Label, origin_to_assemble},
    escaped,
    trail::Trail,
};
use crate::{
    Error, ErrorKind, Result,
    json::{Job, Model, Plan, Simulation, SimulationState, Submission, owner_named},
};

const POLL_INTERVAL: Duration = Duration::from_millis(100);

/// What is still known of a job that has been deleted.
#[derive(Clone, Debug)]
pub enum JobName {
    Number(u64),
    Key(String),
}

impl Client {
    pub async fn simulations(&self) -> Result<Vec<Simulation>> {
        self.ask(Call::get("/v1/simulations")).await
    }

    pub async fn cancel_simulation(&self, model: &str) -> Result<Simulation> {
        let cancel = Call::new(Method::POST, format!("/v1/simulations/{}/cancel", escaped(model)));
        self.ask(cancel.query(self.follows().await?)).await
    }

    /// Stores a transient model, and returns once the cluster has undertaken to solve it.
    pub async fn start_simulation(&self, model: &Layered, plan: &Plan, warn: impl FnMut(String)) -> Result<Simulation> {
        let first = self.load_first_step(model, plan).await?;
        first.warning.into_iter().for_each(warn);
        let each = Submission { model: first.id.to_string(), ..plan.each.clone() };
        self.ask(Call::post("/v1/simulations", &Plan { each, keep: plan.keep.clone() }).query(self.follows().await?))
            .await
    }

    /// Finds the steady state, or the state at each time. `hear` is told of each step that is kept, with its number, and
    /// of one that is not certified, which is the last. `warn` is told of any warning from the model's load.
    ///
    /// A step's job may have been deleted before it is heard of, by an earlier run or by anybody. `can_spare` is asked whether
    /// the caller can do without it, and is given the layout, which says what data was loaded. If not, the steps are taken
    /// anew if the client takes them, and otherwise this fails.
    pub async fn simulate<E: From<Error>>(
        &self,
        model: &Layered,
        plan: &Plan,
        afterwards: Afterwards,
        warn: impl FnMut(String),
        can_spare: impl Fn(usize, &JobName, &Layout) -> bool,
        hear: impl AsyncFnMut(usize, &Job) -> Result<(), E>,
    ) -> Result<(), E> {
        let is_remote = model.read_by == ReadBy::Workers && matches!(self.shared.transport, Transport::Tls { .. });
        if is_remote && !model.summary.times.is_empty() {
            self.follow_simulation(self.start_simulation(model, plan, warn).await?, model, afterwards, can_spare, hear)
                .await
        } else {
            self.take_steps(model, plan, afterwards, warn, can_spare, hear).await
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
        can_spare: impl Fn(usize, &JobName, &Layout) -> bool,
        mut hear: impl AsyncFnMut(usize, &Job) -> Result<(), E>,
    ) -> Result<(), E> {
        let (attempt, steps, name) = (simulation.attempt, simulation.steps as usize, simulation.name.clone());
        let (owner, mut seen, mut before, mut missed) = (owner_named(SeriesId(simulation.id)), 0, None, Vec::new());
        let layout = self.layout(simulation.model).await?;
        loop {
            for (step, &id) in simulation.certified.iter().enumerate().skip(seen) {
                let job = match simulation.plan.keeps(step, steps) {
                    true => self.status(id).await,
                    false => continue,
                };
                let job = match job {
                    Err(Error { kind: ErrorKind::NotFound, .. }) => {
                        let is_spared = step + 1 < steps && can_spare(step, &JobName::Number(id), &layout);
                        missed.extend((!is_spared).then_some(step));
                        continue;
                    }
                    job => job?,
                };
                // This comes first, since hearing of the last step may finish a store, after which no run follows.
                if afterwards == Afterwards::Discard {
                    if let Some(done) = before.replace(id) {
                        self.discard_step(&owner, done, &model.summary.rows_of_step[step..]).await?;
                    }
                    // An earlier run may have been interrupted between a job and its model.
                    if step + 1 == steps {
                        self.discard_models_of(&owner).await?;
                    }
                }
                hear(step, &job).await?;
            }
            seen = simulation.certified.len();
            match (simulation.state, simulation.failed_job, simulation.error) {
                (SimulationState::Running, ..) => sleep(POLL_INTERVAL).await,
                (SimulationState::Finished, ..) if missed.is_empty() => return Ok(()),
                (SimulationState::Finished, ..) => return Err(deleted_unread(&simulation.certified, &missed).into()),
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
        can_spare: impl Fn(usize, &JobName, &Layout) -> bool,
        mut hear: impl AsyncFnMut(usize, &Job) -> Result<(), E>,
    ) -> Result<(), E> {
        let (first, steps) = (self.load_first_step(model, plan).await?, model.summary.times.len().max(1));
        first.warning.clone().into_iter().for_each(warn);
        let usual = Submission { model: first.id.to_string(), ..plan.each.clone() };
        let stays = |step: usize| step + 1 == steps || afterwards == Afterwards::Keep && plan.keeps(step, steps);
        let mut trail = None;
        if !(0..steps).all(stays) {
            let identity = json!([usual, first.matrix_hash, first.rhs_hash, plan.keep, afterwards == Afterwards::Keep]);
            let trail = trail.insert(Trail::new(&identity));
            self.take_up(trail, first.id).await?;
            let layout = self.layout(first.id).await?;
            let is_missed = |step| {
                plan.keeps(step, steps)
                    && !trail.left.contains_key(&step)
                    && !can_spare(step, &JobName::Key(trail.key(step)), &layout)
            };
            if (0..trail.left.keys().last().copied().unwrap_or(0)).any(is_missed) {
                self.begin_anew(trail, stays).await?;
            }
        }
        let mut left = trail.as_mut().map(|trail| std::mem::take(&mut trail.left)).unwrap_or_default();
        let mut before: Option<(usize, u64)> = None;
        for step in 0..steps {
            let job = match left.remove(&step) {
                Some(job) => job,
                None if !left.is_empty() => continue,
                None => {
                    let from_job = before.map(|(_, job)| job);
                    let time_step = model.summary.times.get(step).map(|_| step as u32);
                    let mut submission = Submission { from_job, time_step, ..usual.clone() };
                    if let Some(trail) = &trail {
                        submission = trail.claim(step, submission);
                    }
                    if step > 0 && model.read_by == ReadBy::Client {
                        submission.model = self.send_step(&first, step as u32, &submission).await?.id.to_string();
                    }
                    self.run_once("", submission).await?
                }
            };
            if plan.keeps(step, steps) || !job.certified {
                hear(step, &job).await?;
            }
            if !job.certified {
                break;
            }
            let done = before.replace((step, job.id)).filter(|&(step, _)| !stays(step));
            if let Some(((_, done), trail)) = done.zip(trail.as_ref()) {
                let later = if model.read_by == ReadBy::Workers { &model.summary.rows_of_step[step..] } else { &[] };
                self.discard_step(&trail.owner, done, later).await?;
            }
        }
        // An earlier run may have been interrupted between a job and its model.
        if let Some(trail) = trail {
            self.discard_models_of(&trail.owner).await?;
        }
        Ok(())
    }

    /// A step that the client sends is a model of its own, though rows that have not changed are not stored again.
    async fn send_step(&self, first: &Model, step: u32, submission: &Submission) -> Result<Model> {
        let layout = self.layout(first.id).await?;
        let origin =
            Origin { step: Some(step), after: submission.from_job, ..origin_to_assemble(first, &layout)?.clone() };
        let label = Label::derived(first, submission, Difference::Step(step), &json!(origin));
        let layout = Layout { origin: Some(origin), ..(*layout).clone() };
        self.store_layered(&label, layout, ReadBy::Client, &Progress::default()).await
    }

    /// Deletes a step's job, and any model that was made for it, unless it has the rows of one of these later steps.
    pub(crate) async fn discard_step(&self, owner: &str, job: u64, later_rows: &[u32]) -> Result<()> {
        let job = match self.status(job).await {
            Err(Error { kind: ErrorKind::NotFound, .. }) => return Ok(()),
            job => job?,
        };
        self.discard(&job, owner, |it| matches!(it, Difference::Step(first) if later_rows.contains(&first))).await
    }
}

fn deleted_unread(jobs: &[u64], missed: &[usize]) -> Error {
    let (first, last) = (missed[0], jobs.len() - 1);
    let others = if missed.len() > 1 {
        format!(", and so were those of {} later steps", missed.len() - 1)
    } else {
        String::new()
    };
    let cure = if missed.contains(&last) {
        String::new()
    } else {
        format!("delete the last step's job {} too, and ", jobs[last])
    };
    Error::not_found(format!(
        "job {} of step {first} was deleted before it was read{others}; {cure}run the simulation again to solve it anew",
        jobs[first]
    ))
}
