//! A series: scenarios that each start from one certified result, or time steps that each start from the last.
//!
//! Either is one [batch](super::batch), which the coordinator sees to its end, on a cluster or in an embedded worker.

use freewheel_model::Capacity;
use freewheel_protocol::SeriesSpec;
use serde::Deserialize;
use serde_json::json;

use super::{Among, Client, Heard};
use crate::{
    Error, ErrorKind, Result,
    json::{Batch, BatchPlan, Extract, Fitted, Job, JobRequest, Model, Observation, Scenario},
};

/// Has scenarios or steps, not both.
#[derive(Clone, Debug, Default, Deserialize)]
#[serde(deny_unknown_fields, default)]
pub struct Series {
    pub scenarios: Vec<Scenario>,
    pub steps: Vec<Scenario>,
    pub storage: Vec<Capacity>,
    /// What is wanted of every result.
    pub observe: Vec<Observation>,
    /// Whether a cluster keeps only those of each scenario, and deletes the rest of its result at once.
    // Off by default: see `BatchPlan::keep_only` in crates/wire/src/json/batch.rs.
    pub keep_only_observed: bool,
}

/// Whether a member's job, and any model that its edits made, stay stored once it has been heard of.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Afterwards {
    Keep,
    Discard,
}

/// A series that is about to run.
pub struct SeriesRun {
    plan: BatchPlan,
    observe: Vec<Observation>,
    /// The model's name.
    model: String,
    /// The job that it was told to start from, or that was solved for it, which may have failed.
    pub origin: Option<Job>,
    /// If time steps start from the last job: the newest that could be meant, and the newest that may be a past.
    newest: Option<(u64, Option<u64>)>,
    pub warning: Option<String>,
}

impl SeriesRun {
    /// Those of its members.
    pub fn names(&self) -> impl Iterator<Item = String> {
        (0..self.plan.members.len() as u32 * self.plan.steps.unwrap_or(1)).map(|index| self.plan.name_of(index))
    }

    /// What to tell the user once it is known where the series started.
    pub fn warning_of_start(&self, start: Option<u64>) -> Option<String> {
        let (origin, (newest, single)) = start.zip(self.newest).filter(|(origin, it)| it.0 > *origin)?;
        let why = if single == Some(newest) {
            "is newer"
        } else {
            "is the newest, but is a what-if, a series' job or another user's"
        };
        Some(format!(
            "these steps start from job {origin}. Job {newest} {why}. To begin them from it, give --from-job {newest}"
        ))
    }
}

impl Series {
    fn plan(&self, fitted: &Fitted, each: JobRequest, from_last: bool, afterwards: Afterwards) -> BatchPlan {
        let Self { scenarios, steps, storage, keep_only_observed, .. } = self.clone();
        let (mut observe, mut keep_only) = (fitted.observations.clone(), Vec::new());
        if keep_only_observed {
            std::mem::swap(&mut observe, &mut keep_only);
        }
        // A file that observes something else is another series, whose `--discard` must leave these results alone.
        let label = (!observe.is_empty()).then(|| BatchPlan::label_of(&observe));
        let (members, discards) = ([scenarios, steps].concat(), afterwards == Afterwards::Discard);
        let steps = Some(fitted.steps).filter(|&steps| steps > 0);
        BatchPlan {
            each,
            members,
            steps,
            keep_only,
            observe,
            from_last,
            label,
            storage,
            discards,
            ..BatchPlan::default()
        }
    }

    /// A slip in the last member must not show only after hours of work.
    fn check(&self, plan: &BatchPlan, model: &Model, layout: &freewheel_model::Layout) -> Result<()> {
        if self.scenarios.is_empty() == self.steps.is_empty() {
            return Err(Error::invalid("a series must have either `scenarios` or `steps`"));
        } else if plan.has_steps() == self.steps.is_empty() {
            let name = plan.name_of(0);
            return Err(Error::invalid(format!("member {name:?}: every step has a `duration`, and no scenario has")));
        } else if self.keep_only_observed && (self.observe.is_empty() || self.scenarios.is_empty()) {
            return Err(Error::invalid("`keep_only_observed` needs `scenarios` and `observe`"));
        }
        Scenario::check_all(&plan.members, model, layout)?;
        plan.check_steps(model, layout)
    }
}

impl Client {
    /// Checks a series, and solves nothing.
    pub async fn open_series(
        &self,
        usual: JobRequest,
        from_last: bool,
        series: &Series,
        afterwards: Afterwards,
    ) -> Result<SeriesRun> {
        let model = self.model(&usual.model).await?;
        let number = model.id.to_string();
        let layout = self.layout(model.id).await?;
        let fitted = self.fit(&series.observe, &model, &layout).await?;
        let mut plan = series.plan(&fitted, JobRequest { model: number.clone(), ..usual }, from_last, afterwards);
        series.check(&plan, &model, &layout)?;
        self.pin_stores(&number, &plan.members, &mut plan.stores).await?;
        Ok(SeriesRun {
            plan,
            observe: fitted.observations,
            model: model.name,
            origin: None,
            newest: None,
            warning: None,
        })
    }

    /// Sees that a series has a job to start from: its `from_job`, or the model's newest certified job if it is `from_last`,
    /// or else one that solves the model as it is.
    pub async fn find_start(&self, run: SeriesRun) -> Result<SeriesRun> {
        let SeriesRun { mut plan, observe, model, .. } = run;
        let (number, from_last) = (plan.each.model.clone(), plan.from_last);
        let last =
            async |is_wanted, among| if is_wanted { self.last_certified(&number, among).await } else { Ok(None) };
        // To a scenario its start is a guess, but to a time step it is the past, which no what-if may stand for.
        let (newest, single) =
            tokio::try_join!(last(from_last, Among::Lasting), last(from_last && plan.has_steps(), Among::Pasts))?;
        let origin = match (plan.each.from_job, if plan.has_steps() { single } else { newest }) {
            (None, Some(_)) => None,
            (None, None) if plan.steps.is_some() => None,
            (None, None) => Some(self.run_once(plan.each.clone()).await?),
            // A series that is run again may have outlived it.
            (Some(job), _) => match self.watch(job, false, |_| {}).await {
                Err(Error { kind: ErrorKind::NotFound, .. }) => None,
                job => Some(job?),
            },
        };
        plan.each.from_job = plan.each.from_job.or(origin.as_ref().map(|job| job.id));
        let warning = match newest {
            None if from_last => Some(format!("{model} has no certified job yet, so there is none to start from")),
            Some(_) if plan.has_steps() && single.is_none() => {
                Some(format!("{model} has no certified night yet, so there is none to start from"))
            }
            _ => None,
        };
        let newest = newest.filter(|_| plan.has_steps()).map(|newest| (newest, single));
        Ok(SeriesRun { plan, observe, model, origin, newest, warning })
    }

    /// Tells `hear` of each member's end, in order. One that an earlier run has discarded is solved again, unless the caller
    /// `has_saved` what it wants of it besides its values. Those it may have `kept`, by job, in case the cluster has not.
    pub async fn series<E: From<Error>>(
        &self,
        run: &SeriesRun,
        has_saved: impl Fn(&str, &Job) -> bool,
        kept: impl Fn(u64) -> Option<Extract>,
        mut hear: impl AsyncFnMut(Heard<'_>) -> Result<(), E>,
    ) -> Result<(), E> {
        let mut before = None;
        for mut part in self.parts_of(&run.plan) {
            if part.has_steps() && before.is_some() {
                (part.each.from_job, part.from_last) = (before, false);
            }
            part.is_awaited = part.from_last && part.has_steps();
            let id = self.start_batch(&part).await?.id;
            let collect = async |bookmark| {
                self.collect_batch((id, bookmark), &part, &run.observe, &has_saved, &kept, &mut hear).await
            };
            before = self.collecting(id, part.discards, collect).await?;
            if part.has_steps() && before.is_none() {
                break;
            }
        }
        Ok(())
    }

    /// Time steps, and what an embedded worker solves, are divided into several batches if they are too many for one.
    fn parts_of(&self, plan: &BatchPlan) -> Vec<BatchPlan> {
        const BYTES_PER_STORE: usize = 1200;
        let (mut starts, mut bytes) = (vec![0], 0);
        let room = SeriesSpec::MOST_PLAN_BYTES.saturating_sub(4096 + json!(plan.storage).to_string().len());
        for (index, member) in plan.members.iter().enumerate().filter(|_| plan.has_steps() || self.is_embedded()) {
            let own = json!(member).to_string().len() + 8 + BYTES_PER_STORE * member.stores().count();
            let count = index - starts[starts.len() - 1];
            if count > 0 && bytes + own > room || count == SeriesSpec::MOST_MEMBERS as usize {
                starts.push(index);
                bytes = 0;
            }
            bytes += own;
        }
        let part = |(&start, end): (&usize, usize)| {
            let mut part = plan.part(start..end);
            for (index, member) in (start..).zip(&mut part.members).filter(|_| start > 0) {
                member.name = Some(member.name(index));
            }
            part
        };
        starts.iter().zip(starts.iter().copied().skip(1).chain([plan.members.len()])).map(part).collect()
    }

    /// The job from which the time steps that led to this one began, as far as the cluster still knows.
    pub async fn start_of_steps(&self, job: &Job) -> Result<Option<u64>> {
        let series = job.key.strip_prefix("series-").and_then(|it| it.split('-').next()?.parse().ok());
        let Some(series) = series else { return Ok(job.from_job.filter(|_| job.past_hash.is_some())) };
        match self.batch_plan(series).await {
            Ok(plan) => Ok(plan.each.from_job.filter(|_| plan.has_steps() || plan.steps.is_some())),
            Err(error) if error.is_passing() => Err(error),
            Err(_) => {
                Ok(self.simulations().await?.iter().find(|it| it.id == series).and_then(|it| it.plan.each.from_job))
            }
        }
    }

    /// Leaves a series to the cluster.
    pub async fn start_series(&self, run: &SeriesRun) -> Result<Batch> {
        self.start_batch(&run.plan).await
    }
}
