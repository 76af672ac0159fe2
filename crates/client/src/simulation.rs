//! Solving a layered model, steady or through its times.
//!
//! The coordinator takes the steps, and the client follows them. If the workers cannot read the store, the client also sends
//! each step once the one before it is certified.

use axum::http::Method;
use freewheel_layered::{History, SavedHeads};
use freewheel_model::{Hash, Layout, Origin, Vector};
use freewheel_protocol::{Difference, Membership, SeriesId};
use serde_json::json;

use super::{
    Afterwards, Call, Client, Cut, Layered, Progress, ReadBy, Source, Vectors,
    collecting::Bookmark,
    derived::{Label, origin_to_assemble},
    escaped,
    growth::read_history,
};
use crate::{
    Error, ErrorKind, Result,
    json::{Job, JobRequest, JobState, Model, Plan, Sent, Simulation, SimulationState, Survey, hash_of_files},
};

/// A layered model that is stored, and what is to be asked of it.
pub struct Prepared {
    /// With its first step.
    pub first: Model,
    pub layout: std::sync::Arc<Layout>,
    pub plan: Plan,
    steps: usize,
    read_by: ReadBy,
}

/// When a step that has been heard of is in a file that outlasts the command.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Saved {
    Already,
    WithTheLast,
}

impl Prepared {
    /// Its store as it is now, which may have grown since it was loaded.
    pub fn present_origin(&self) -> Option<&Origin> {
        self.plan.survey.as_ref().map(|survey| &survey.origin).or(self.layout.origin.as_ref())
    }

    /// What its heads follow from besides the store as it was first loaded: appended times, or heads to start from.
    pub fn further_inputs(&self) -> Option<serde_json::Value> {
        let has_grown =
            |it: &&Survey| self.layout.origin.as_ref().is_none_or(|own| own.variables != it.origin.variables);
        let history = self.plan.survey.as_deref().filter(has_grown).map(|survey| &survey.history);
        (history.is_some() || !self.plan.stores.is_empty()).then(|| json!([history, self.plan.stores]))
    }

    /// For each step, a hash of the data that its heads follow from, which appending times does not change. There are none
    /// if the steps were not surveyed.
    pub fn surveyed_up_to_each_step(&self) -> Vec<Hash> {
        self.plan.survey.as_ref().map(|it| Self::up_to_each_step(&it.origin, &it.history)).unwrap_or_default()
    }

    /// The same by reading the store here in one tile, since digests depend on the cut. What cannot be read is for its step
    /// to report.
    pub async fn read_up_to_each_step(&self, model: &Layered) -> Vec<Hash> {
        let Some((origin, grid)) = self.present_origin().zip(self.layout.grid) else { return Vec::new() };
        let here = Origin { store: model.origin.store.clone(), ..origin.clone() };
        Self::up_to_each_step(origin, &read_history(here, grid.whole(), true).await.unwrap_or_default().0)
    }

    fn up_to_each_step(origin: &Origin, History(history): &History) -> Vec<Hash> {
        let timeless = Vec::from_iter(origin.variables.iter().filter(|(name, _)| !history.contains_key(*name)));
        let mut so_far = Hash::of(json!([timeless, origin.plan, origin.layers]).to_string().as_bytes());
        let add = |step: usize| {
            let digests = Vec::from_iter(history.iter().filter_map(|(name, all)| Some((name, all.get(step)?))));
            so_far = Hash::of(json!([so_far, digests]).to_string().as_bytes());
            so_far
        };
        (0..history.get("time").map_or(0, Vec::len)).map(add).collect()
    }
}

impl Client {
    pub async fn simulations(&self) -> Result<Vec<Simulation>> {
        self.ask(Call::get("/v1/simulations")).await
    }

    pub async fn simulation_of(&self, model: u64) -> Result<Simulation> {
        self.ask(Call::get(format!("/v1/simulations/{model}"))).await
    }

    pub async fn cancel_simulation(&self, model: &str) -> Result<Simulation> {
        let cancel = Call::new(Method::POST, format!("/v1/simulations/{}/cancel", escaped(model)));
        self.ask(cancel.query(self.follows().await?)).await
    }

    /// Returns once the cluster has undertaken to solve it.
    pub async fn start_simulation(&self, Prepared { first, plan, .. }: &Prepared) -> Result<Simulation> {
        self.begin_simulation(first, plan.clone()).await
    }

    async fn begin_simulation(&self, first: &Model, mut plan: Plan) -> Result<Simulation> {
        plan.each.model = first.id.to_string();
        self.ask(Call::post("/v1/simulations", &plan).query(self.follows().await?).slow()).await
    }

    /// Finds the steady state, or the state at each time. `hear` is told of each step that is kept, with its number, and
    /// of one that is not certified, which is the last. No step is discarded before it is saved.
    ///
    /// A step's job may have been deleted before it is heard of, by an earlier run or by anybody. `can_spare` is asked whether
    /// the caller can do without it, and is given the layout, which says what data was loaded. If not, the steps are taken
    /// anew if the client sends them, and otherwise this fails.
    pub async fn simulate<E: From<Error>>(
        &self,
        &Prepared { ref first, ref layout, ref plan, steps, read_by }: &Prepared,
        afterwards: Afterwards,
        can_spare: impl Fn(usize, u64, &Layout) -> bool,
        mut hear: impl AsyncFnMut(usize, &Job) -> Result<Saved, E>,
    ) -> Result<(), E> {
        let discards = afterwards == Afterwards::Discard;
        if steps == 0 {
            return hear(0, &self.run_once(JobRequest { model: first.id.to_string(), ..plan.each.clone() }).await?)
                .await
                .map(drop);
        }
        let sent = (read_by == ReadBy::Client).then_some(Sent { steps: steps as u32, discards });
        let mut simulation = self.begin_simulation(first, Plan { sent, ..plan.clone() }).await?;
        let can_spare = |step, job| step + 1 < steps && can_spare(step, job, layout);
        if sent.is_some() {
            let mut follower = self.follower(simulation.id, simulation.attempt, Bookmark::default());
            for (step, &job) in simulation.certified.iter().enumerate() {
                if follower.next().await?.is_some_and(|it| it.is_deleted)
                    && plan.keeps(step, steps)
                    && !can_spare(step, job)
                {
                    simulation = self.begin_simulation(first, Plan { sent, again: vec![job], ..plan.clone() }).await?;
                    break;
                }
            }
        }
        simulation.plan.survey.clone_from(&plan.survey);
        let follow =
            async |bookmark| self.follow_simulation(first, &simulation, bookmark, discards, can_spare, hear).await;
        self.collecting(simulation.id, discards, follow).await
    }

    /// Stores the model with its first step, or finds the one whose store this was before it grew. Adds to the plan what its
    /// stores hold.
    pub async fn prepare_simulation(&self, model: &Layered, plan: &Plan) -> Result<Prepared> {
        let (mut plan, steps) = (plan.clone(), model.summary.times.len());
        plan.check(steps.max(1))?;
        if steps == 0 && plan.past().is_some() {
            return Err(Error::invalid(
                "this model has no times, so it has nothing to start from; see `freewheel submit`",
            ));
        }
        let origin = Origin { step: model.summary.times.first().map(|_| 0), ..model.origin.clone() };
        let source = Source::Layered(Layered { origin, ..model.clone() });
        let (first, is_other) = match self.load(&plan.each.model, source, Cut::default(), &Progress::default()).await {
            Err(error) if error.kind == ErrorKind::Conflict && steps > 0 => {
                (self.model(&plan.each.model).await.map_err(|_| error.clone())?, Some(error))
            }
            loaded => (loaded?, None),
        };
        let newest = first.id;
        let first =
            if steps > 0 { self.twin_to_simulate(first, model.read_by == ReadBy::Client).await? } else { first };
        let mut layout = self.layout(first.id).await?;
        if first.id != newest && !self.is_in_reach(first.id).await? {
            let Layout { sites, blocks, .. } = Layout::clone(&*self.layout(newest).await?);
            layout = Layout { sites, blocks, ..Layout::clone(&layout) }.into();
        }
        plan.survey = match is_other {
            _ if steps == 0 => None,
            Some(error)
                if layout.origin.as_ref().is_none_or(|it| it.step != Some(0) || it.plan != model.origin.plan) =>
            {
                return Err(error);
            }
            Some(_) => match self.survey(&self.with_present_store(&layout, model).await?, model.read_by).await? {
                (_, Some(flaw)) => return Err(flaw),
                (survey, None) => Some(survey.into()),
            },
            None if self.is_embedded()
                || model.read_by == ReadBy::Workers && self.has_surveyed(&first, &layout).await? =>
            {
                None
            }
            None => match self.survey(&layout, model.read_by).await {
                // The simulation is to go as far as the step that cannot be read. A sealed store is the same once that is put right.
                Ok((survey, flaw)) if flaw.is_none() || !model.origin.is_sealed => Some(survey.into()),
                Ok(_) | Err(Error { kind: ErrorKind::Invalid | ErrorKind::TooLarge, .. }) => layout
                    .origin
                    .clone()
                    .map(|origin| Survey { origin, history: Default::default(), is_partial: true }.into()),
                Err(error) => return Err(error),
            },
        };
        self.pin_heads(&mut plan, &layout).await?;
        Ok(Prepared { first, layout, plan, steps, read_by: model.read_by })
    }

    /// Other heads at the same path make another simulation.
    pub async fn pin_heads(&self, plan: &mut Plan, layout: &Layout) -> Result<()> {
        if let Some(path) = plan.from_heads.clone().filter(|path| !plan.stores.contains_key(path)) {
            let hash = self.compare_copies(layout, &path, super::copies::Survey::THOROUGH).await?.hash();
            plan.stores.insert(path, hash);
        }
        Ok(())
    }

    /// Whether the model's simulation has an account of the store as that was loaded, and not of a revision. That of one which has
    /// failed may be partial.
    async fn has_surveyed(&self, model: &Model, layout: &Layout) -> Result<bool> {
        match self.simulation_of(model.id).await {
            Err(Error { kind: ErrorKind::NotFound, .. }) => Ok(false),
            found => found.map(|it| {
                it.state != SimulationState::Failed && it.store_hash == layout.origin.as_ref().map(hash_of_files)
            }),
        }
    }

    /// Of those that are to be kept.
    async fn last_deleted_step(&self, simulation: &Simulation) -> Result<Option<usize>> {
        let (mut follower, mut last) = (self.follower(simulation.id, simulation.attempt, Bookmark::default()), None);
        for step in 0..simulation.certified.len() {
            let Some(member) = follower.next().await? else { break };
            if member.is_deleted && simulation.plan.keeps(step, simulation.steps as usize) {
                last = Some(step);
            }
        }
        Ok(last)
    }

    async fn follow_simulation<E: From<Error>>(
        &self,
        first: &Model,
        simulation: &Simulation,
        bookmark: Bookmark,
        discards: bool,
        can_spare: impl Fn(usize, u64) -> bool,
        mut hear: impl AsyncFnMut(usize, &Job) -> Result<Saved, E>,
    ) -> Result<(), E> {
        let (Simulation { name, plan, .. }, steps) = (simulation, simulation.steps as usize);
        // A store that lacks a deleted step is never finished, which shows only once that step has been passed.
        let last_gap = if discards { self.last_deleted_step(simulation).await? } else { None };
        let mut follower = self.follower(simulation.id, simulation.attempt, bookmark);
        let (mut jobs, mut saved, mut unsaved, mut missed) = (Vec::new(), None, Vec::new(), Vec::new());
        for step in 0..steps {
            if plan.sent.is_some() && step >= simulation.certified.len() {
                let (past, mut restarts) = (jobs.last().copied().or(plan.each.from_job), None);
                while let Err(error) = self.send_step(first, simulation, step as u32, past).await {
                    if !error.is_for_want_of_machines() {
                        return Err(error.into());
                    }
                    self.begin_again(&mut restarts, error).await?;
                }
            }
            let member = follower.next().await.map_err(|error| match error.kind {
                ErrorKind::NotFound => Error::conflict(format!("the simulation of {name} has given way to another")),
                _ => error,
            })?;
            let id = match (member.and_then(|it| it.job.zip(it.outcome)), follower.state, follower.obstacle.clone()) {
                _ if follower.attempt != simulation.attempt => {
                    return Err(
                        Error::conflict(format!("the simulation of {name} was stopped, and started again")).into()
                    );
                }
                (Some((job, JobState::Converged)), ..) => job,
                (None, SimulationState::Failed, Some(error)) => {
                    return Err(Error::new(error.kind, format!("step {step}: {error}")).into());
                }
                (None, ..) | (_, SimulationState::Cancelled, _) => {
                    return Err(
                        Error::unavailable(format!("the simulation of {name} was cancelled at step {step}")).into()
                    );
                }
                (Some((job, _)), ..) => {
                    follower.await_end().await?;
                    return hear(step, &self.status(job).await?).await.map(drop);
                }
            };
            jobs.push(id);
            let job = match plan.keeps(step, steps) {
                true if member.is_some_and(|it| it.is_deleted) => Err(Error::not_found("it has been deleted")),
                true => self.status(id).await,
                false => continue,
            };
            if let Err(Error { kind: ErrorKind::NotFound, .. }) = job {
                missed.extend((!can_spare(step, id)).then_some(step));
                continue;
            }
            if let Some((step, job)) = saved.take().filter(|_| discards) {
                follower.discard(step, job, None).await?;
            }
            // Hearing of the last step may finish a store, after which no run follows.
            if step + 1 == steps {
                follower.await_end().await?;
            }
            match hear(step, &job?).await? {
                Saved::Already if Some(step) > last_gap => saved = Some((step as u32, id)),
                _ => unsaved.push((step as u32, id)),
            }
            follower.bookmark.move_to(unsaved.first().map_or(step as u32 + 1, |&(first, _)| first));
        }
        follower.await_end().await?;
        if discards {
            for (step, job) in unsaved.into_iter().filter(|_| missed.is_empty()) {
                follower.discard(step, job, None).await?;
            }
            follower.await_discards(0).await?;
            follower.say_collected(true).await?;
        }
        if missed.is_empty() { Ok(()) } else { Err(deleted_unread(&jobs, &missed).into()) }
    }

    /// A step that the client sends is a model of its own, though rows that have not changed are not stored again.
    async fn send_step(&self, first: &Model, simulation: &Simulation, step: u32, from_job: Option<u64>) -> Result<()> {
        let place = Membership { series: SeriesId(simulation.id), index: step };
        let (key, member, time_step) = (Some(place.key(simulation.attempt)), Some(place), Some(step));
        let mut submission = JobRequest { key, member, time_step, from_job, ..simulation.plan.each.clone() };
        if from_job.is_some() {
            let store = simulation.plan.survey.as_ref().map(|survey| &survey.origin);
            let layout = super::grown(self.layout(first.id).await?, store);
            let origin = Origin { step: Some(step), after: from_job, ..origin_to_assemble(first, &layout)?.clone() };
            let label = Label::derived(self, first, &submission, Difference::Step(step), &json!(origin));
            let times = Some(super::assembly::reopen_grid(&origin).await?.timetable().digest());
            let mut layout = Layout { origin: Some(origin), ..(*layout).clone() };
            layout.legend.times = times;
            submission.model =
                self.store_layered(&label, layout, ReadBy::Client, &Progress::default()).await?.id.to_string();
        } else if submission.needs_initial_heads() {
            let layout = self.layout(first.id).await?;
            let layout = super::grown(layout, simulation.plan.survey.as_ref().map(|survey| &survey.origin));
            let read = move || {
                let heads = SavedHeads::initial(&layout, &[])?;
                Ok(Vector::from_values(heads.window(&layout.grid.expect("it has an origin").whole())?)?)
            };
            return self
                .submit(submission, &Vectors { rhs: None, x0: Some(crate::blocking(read).await?) })
                .await
                .map(drop);
        }
        self.submit_stored(&submission).await.map(drop)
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
