//! A series: scenarios that each start from one certified result, or time steps that each start from the last.
//!
//! A cluster runs scenarios by itself, as a [batch](super::batch). Time steps, and all that embedded workers solve, are
//! submitted from here, as ordinary jobs whose keys follow from all that they depend on. Either way, a series that is run
//! again goes on where it was interrupted. One that deletes its jobs shares none: see [`Trail`].

use std::collections::BTreeMap;

use freewheel_model::{Capacity, Editor, Hash, TimeStep, Zone};

use serde::Deserialize;
use serde_json::json;

use super::{Client, Transport, trail::Trail};
use crate::{
    Error, ErrorKind, Result,
    json::{Batch, BatchPlan, EDITION, Extract, Job, Model, Scenario, Submission},
};

/// Has scenarios or steps, not both.
#[derive(Clone, Debug, Default, Deserialize)]
#[serde(deny_unknown_fields, default)]
pub struct Series {
    pub scenarios: Vec<Scenario>,
    pub steps: Vec<Scenario>,
    pub storage: Vec<Capacity>,
    /// Zones whose values are wanted from every result.
    pub observe: Vec<Zone>,
    /// Whether a cluster keeps only those of each scenario, and deletes the rest of its result at once.
    // Off by default: see `BatchPlan::keep_only` in crates/api/src/json/batch.rs.
    pub keep_only_observed: bool,
}

/// Whether a member's job, and any model that its edits made, stay stored once it has been heard of.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Afterwards {
    Keep,
    Discard,
}

/// A series that is about to run.
pub struct SeriesRun<'a> {
    usual: Submission,
    series: &'a Series,
    afterwards: Afterwards,
    stores: BTreeMap<String, Hash>,
    /// Present if the client submits its jobs, and deletes them.
    trail: Option<Trail>,
    name_for_notes: Option<String>,
}

impl SeriesRun<'_> {
    /// Present if it can go on from an earlier run only with what the caller has noted of the members that were deleted.
    /// It is the same for every run of the same series on the same data, and could be a file's name.
    pub fn name_for_notes(&self) -> Option<&str> {
        self.name_for_notes.as_deref()
    }
}

impl Series {
    pub fn members(&self) -> impl Iterator<Item = (String, &Scenario)> {
        let members = self.scenarios.iter().chain(&self.steps).enumerate();
        members.map(|(at, member)| (member.name(at), member))
    }

    fn step(&self, member: &Scenario) -> Option<TimeStep> {
        member.duration.map(|duration| TimeStep { duration, storage: self.storage.clone() })
    }

    /// A slip in the last member must not show only after hours of work.
    fn check(&self, model: &Model, layout: &freewheel_model::Layout) -> Result<()> {
        if self.scenarios.is_empty() == self.steps.is_empty() {
            return Err(Error::invalid("a series must have either `scenarios` or `steps`"));
        }
        if self.steps.is_empty() && !self.storage.is_empty() {
            return Err(Error::invalid("`storage` is for `steps`; `scenarios` are steady states, and would ignore it"));
        }
        model.check_axes(layout, self.observe.iter().copied().chain(self.storage.iter().map(|it| it.zone)))?;
        self.observe.iter().try_for_each(|zone| zone.within(layout).map(drop))?;
        if self.keep_only_observed && (self.observe.is_empty() || self.scenarios.is_empty()) {
            return Err(Error::invalid("`keep_only_observed` needs `scenarios` and `observe`"));
        }
        [&self.scenarios, &self.steps]
            .into_iter()
            .try_for_each(|members| Scenario::check_all(members, model, layout))?;
        for (name, member) in self.members() {
            let flaw = |flaw: &dyn std::fmt::Display| Error::invalid(format!("member {name:?}: {flaw}"));
            if member.duration.is_some() == self.steps.is_empty() {
                return Err(flaw(&"every step has a `duration`, and no scenario has"));
            }
            Editor::new(layout, &[], self.step(member).as_ref()).map_err(|error| flaw(&error))?;
        }
        Ok(())
    }

    fn as_batch(&self, each: Submission) -> BatchPlan {
        let keep_only = if self.keep_only_observed { self.observe.clone() } else { Vec::new() };
        BatchPlan { each, members: self.scenarios.clone(), keep_only, stores: BTreeMap::new(), spared: Vec::new() }
    }
}

impl Client {
    /// The job to start from, for a series that is to start from the newest certified job, `last`. If that is a member of
    /// this very batch, then the batch is being run again, and starts where it did.
    pub async fn origin_at_last(&self, last: u64, usual: &Submission, series: &Series) -> Result<u64> {
        let has_it = |batch: &Batch| batch.members.iter().flatten().any(|member| member.job == Some(last));
        let Some(batch) = self.batches().await?.into_iter().find(has_it) else { return Ok(last) };
        let (earlier, model) = tokio::try_join!(self.batch_plan(batch.id), self.model(&usual.model))?;
        let Some(origin) = earlier.each.from_job else { return Ok(last) };
        let mut plan =
            series.as_batch(Submission { model: model.id.to_string(), from_job: Some(origin), ..usual.clone() });
        self.pin_stores(&plan.each.model, &plan.members, &mut plan.stores).await?;
        Ok(if json!(plan) == json!(earlier) { origin } else { last })
    }

    /// For a series that has been [prepared](Self::prepare_series), and starts from the job `origin`.
    pub async fn open_series<'a>(
        &self,
        origin: Option<&Job>,
        usual: Submission,
        series: &'a Series,
        afterwards: Afterwards,
    ) -> Result<SeriesRun<'a>> {
        let mut run =
            SeriesRun { usual, series, afterwards, stores: BTreeMap::new(), trail: None, name_for_notes: None };
        let Series { scenarios, steps, storage, observe, .. } = series;
        for members in [scenarios, steps] {
            self.pin_stores(&run.usual.model, members, &mut run.stores).await?;
        }
        if afterwards == Afterwards::Discard {
            // Numbers mean nothing outside their cluster, and notes are kept outside it.
            let model = self.model(&run.usual.model).await?;
            let start = origin.and_then(|job| job.report).map(|it| it.residual.vector_hash);
            let data = json!([model.matrix_hash, model.rhs_hash, start]);
            let identity = json!([EDITION, run.usual, data, scenarios, steps, storage, observe, run.stores]);
            let mut trail = Trail::new(&identity);
            if let Some(origin) = origin.filter(|_| !self.is_batch(series)) {
                self.take_up(&mut trail, origin.id).await?;
                run.name_for_notes = (!steps.is_empty()).then(|| trail.owner.clone());
                run.trail = Some(trail);
            } else {
                run.name_for_notes = Some(format!("{}-batch", trail.owner));
            }
        }
        Ok(run)
    }

    /// Tells `hear` of each member's end, in order. Steps stop at one that is not certified.
    ///
    /// `notes` are what earlier runs heard, with its values. A member that was deleted is told again from there. If they lack
    /// one, the series begins anew.
    pub async fn series<E: From<Error>>(
        &self,
        SeriesRun { usual, series, afterwards, stores, mut trail, .. }: SeriesRun<'_>,
        notes: Vec<Extract>,
        mut hear: impl AsyncFnMut(&str, &Extract) -> Result<(), E>,
    ) -> Result<(), E> {
        if self.is_batch(series) {
            return self.run_batch(&BatchPlan { stores, ..series.as_batch(usual) }, afterwards, notes, hear).await;
        }
        let (members, mut before) = (Vec::from_iter(series.members()), None::<Job>);
        let mut deleted = Vec::new();
        if let Some(trail) = &mut trail {
            match recall(trail, notes) {
                Some(notes) => deleted = notes,
                None => self.begin_anew(trail, |index| index + 1 == members.len()).await?,
            }
        }
        for ((name, _), note) in members.iter().zip(&deleted) {
            hear(name, note).await?;
        }
        for (at, (name, member)) in members.iter().enumerate().skip(deleted.len()) {
            let from_job = before.as_ref().map(|job| job.id).or(usual.from_job);
            let submission = Submission { step: series.step(member), from_job, ..member.submission(&usual, &stores) };
            let job = match &mut trail {
                Some(trail) => match trail.left.remove(&at) {
                    Some(job) => job,
                    None => self.run_once(name, trail.claim(at, submission)).await?,
                },
                None => self.run_once(name, submission).await?,
            };
            hear(name, &Extract { job: Some(job.clone()), ..Extract::default() }).await?;
            let (done, later) = match member.duration {
                None => (Some(job), &members[at + 1..]),
                // The next step's job is there already, and holds on to its model.
                Some(_) if job.certified => (before.replace(job), &[][..]),
                Some(_) => break,
            };
            if let Some((job, trail)) = done.zip(trail.as_ref()) {
                let is_needed = |difference| later.iter().any(|(_, other)| member.shares_model_with(other, difference));
                self.discard(&job, &trail.owner, is_needed).await?;
            }
        }
        // An earlier run may have been interrupted between a job and its model.
        if let Some(trail) = trail {
            self.discard_models_of(&trail.owner).await?;
        }
        Ok(())
    }

    fn is_batch(&self, series: &Series) -> bool {
        series.steps.is_empty() && matches!(self.shared.transport, Transport::Tls { .. })
    }

    /// Leaves a prepared series of scenarios to the cluster.
    pub async fn start_series(&self, usual: Submission, series: &Series) -> Result<Batch> {
        if series.scenarios.is_empty() {
            return Err(Error::invalid("only scenarios can be left to the cluster; for time steps, see `simulate`"));
        }
        self.start_batch(&series.as_batch(usual)).await
    }

    /// Checks a series, and finds the job that it starts from: `usual.from_job`, or else one that solves the model as it is.
    /// Returns that job, which may have failed, and what all members share. A batch that is run again may have outlived it.
    pub async fn prepare_series(&self, usual: Submission, series: &Series) -> Result<(Option<Job>, Submission)> {
        let checked = async {
            let model = self.model(&usual.model).await?;
            series.check(&model, &*self.layout(model.id).await?).map(|()| model.id)
        };
        let given = async {
            let Some(job) = usual.from_job else { return Ok(None) };
            match self.watch(job, false, |_| {}).await {
                // The cluster refuses the batch if it is a new one.
                Err(Error { kind: ErrorKind::NotFound, .. }) if self.is_batch(series) => Ok(None),
                job => job.map(Some),
            }
        };
        let (model, given) = tokio::try_join!(checked, given)?;
        let usual = Submission { model: model.to_string(), ..usual };
        if usual.from_job.is_some() {
            return Ok((given, usual));
        }
        let origin = self.run_once("", usual.clone()).await?;
        let from_job = Some(origin.id);
        Ok((Some(origin), Submission { from_job, ..usual }))
    }
}

/// The notes of the very steps that led to the first job that is left, unless one is missing.
fn recall(trail: &Trail, notes: Vec<Extract>) -> Option<Vec<Extract>> {
    let Some((&count, first)) = trail.left.first_key_value() else { return Some(Vec::new()) };
    let mut notes = BTreeMap::from_iter(notes.into_iter().filter_map(|note| Some((note.job.as_ref()?.id, note))));
    let (mut steps, mut wanted) = (Vec::new(), first.from_job);
    for index in (0..count).rev() {
        let note = notes.remove(&wanted?)?;
        wanted = note.job.as_ref().filter(|job| job.key == trail.key(index))?.from_job;
        steps.push(note);
    }
    steps.reverse();
    Some(steps)
}
