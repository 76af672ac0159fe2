//! A series: scenarios that each start from one certified result, or time steps that each start from the last.
//!
//! A cluster runs scenarios by itself, as a [batch](super::batch). Time steps, and all that embedded workers solve, are
//! submitted from here, as ordinary jobs whose keys follow from all that they depend on. Either way, a series that is run
//! again goes on where it was interrupted. One that deletes its jobs shares none: see [`Trail`].

use std::collections::BTreeMap;

use freewheel_model::{Capacity, Editor, Hash, TimeStep, Zone};

use serde::Deserialize;
use serde_json::json;

use super::{
    Among, Client, Transport,
    trail::{EarlierRun, Trail},
};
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
    from_last: bool,
    afterwards: Afterwards,
    stores: BTreeMap<String, Hash>,
    /// Present if the client submits its jobs, and they are its own.
    trail: Option<Trail>,
    name_for_notes: Option<String>,
    /// The job that it starts from, which may have failed. A series that is run again may have outlived it.
    pub origin: Option<Job>,
    pub warning: Option<String>,
}

impl SeriesRun<'_> {
    /// Present if it can go on from an earlier run only with what the caller has noted of the members that were deleted.
    /// It is the same for every run of the same series on the same data, and could be a file's name.
    pub fn name_for_notes(&self) -> Option<&str> {
        self.name_for_notes.as_deref()
    }

    /// The number of its [origin](Self::origin).
    pub fn starts_from(&self) -> Option<u64> {
        self.usual.from_job
    }

    fn into_batch(self) -> BatchPlan {
        let Self {
            usual: each, series: Series { scenarios, observe, keep_only_observed, .. }, from_last, stores, ..
        } = self;
        let keep_only = if *keep_only_observed { observe.clone() } else { Vec::new() };
        // A file that observes something else is another series, whose `--discard` must leave these results alone.
        let label = (*observe != keep_only)
            .then(|| format!("observing {:.32}", Hash::of(json!(observe).to_string().as_bytes())));
        BatchPlan { each, members: scenarios.clone(), keep_only, from_last, label, stores, spared: Vec::new() }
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
}

impl Client {
    /// Checks a series, and finds the job that it starts from: `usual.from_job`, or the model's newest certified job if it is
    /// `from_last`, or else one that solves the model as it is.
    pub async fn open_series<'a>(
        &self,
        usual: Submission,
        from_last: bool,
        series: &'a Series,
        afterwards: Afterwards,
    ) -> Result<SeriesRun<'a>> {
        let model = self.model(&usual.model).await?;
        series.check(&model, &*self.layout(model.id).await?)?;
        let (usual, mut stores) = (Submission { model: model.id.to_string(), ..usual }, BTreeMap::new());
        let Series { scenarios, steps, storage, observe, .. } = series;
        for members in [scenarios, steps] {
            self.pin_stores(&usual.model, members, &mut stores).await?;
        }
        // Numbers mean nothing outside their cluster, and notes are kept outside it.
        let (data, discards) = (json!([model.matrix_hash, model.rhs_hash, stores]), afterwards == Afterwards::Discard);
        let asked = Trail::new(&json!([EDITION, usual, from_last, discards, data, scenarios, steps, storage, observe]));
        let (trail, name_for_notes, origin, warning) = (None, None, None, None);
        let mut run =
            SeriesRun { usual, series, from_last, afterwards, stores, trail, name_for_notes, origin, warning };

        let has_own_jobs = !self.is_batch(series) && (discards || from_last);
        if has_own_jobs && (from_last || run.usual.from_job.is_some()) {
            self.go_on_from_earlier(&mut run, &asked, &model).await?;
        }
        self.find_origin(&mut run, &model).await?;
        let fresh = run.origin.as_ref().map(|origin| asked.starting_at(origin));
        if has_own_jobs {
            run.trail = run.trail.or(fresh);
            if let Some((trail, origin)) = run.trail.as_mut().zip(run.usual.from_job) {
                self.take_up(trail, origin).await?;
            }
            run.name_for_notes =
                run.trail.as_ref().filter(|_| discards && !steps.is_empty()).map(|it| it.owner.clone());
        } else if discards {
            run.name_for_notes = Some(format!("{}-batch", fresh.filter(|_| !from_last).unwrap_or(asked).owner));
        }
        Ok(run)
    }

    /// Has time steps start where their latest run did. Only a run that has ended gives way to a newer job, and only to one that
    /// was submitted by itself, as a night is. So a forecast follows the nights, and never a what-if that came between.
    async fn go_on_from_earlier(&self, run: &mut SeriesRun<'_>, asked: &Trail, model: &Model) -> Result<()> {
        let (steps, after) = (run.series.members().count(), run.usual.from_job.unwrap_or(model.id));
        let Some(EarlierRun { trail, origin, has_ended }) = self.earlier_run(asked, steps, after).await? else {
            return Ok(());
        };
        let newer =
            async |among| Ok::<_, Error>(self.last_certified(&run.usual.model, among).await?.filter(|&it| it > origin));
        if run.from_last
            && let Some(last) = newer(Among::Lasting).await?
        {
            if has_ended && newer(Among::Single).await?.is_some() {
                return Ok(());
            }
            run.warning = Some(format!(
                "these steps were begun from job {origin}, and go on from there. To begin them anew from the newest job, \
                 give --from-job {last}"
            ));
        }
        (run.trail, run.usual.from_job) = (Some(trail), Some(origin));
        Ok(())
    }

    async fn find_origin(&self, run: &mut SeriesRun<'_>, model: &Model) -> Result<()> {
        if run.from_last && run.usual.from_job.is_none() {
            let newest = self.last_certified(&run.usual.model, Among::Lasting).await?;
            // To a scenario its start is a guess, but to a time step it is the past, which no what-if may stand for.
            run.usual.from_job = match run.series.steps.is_empty() {
                true => newest,
                false => self.last_certified(&run.usual.model, Among::Single).await?,
            };
            run.warning = match newest {
                None => Some(format!("{} has no certified job yet, so there is none to start from", model.name)),
                Some(job) if newest > run.usual.from_job => Some(format!(
                    "job {job} is the newest, but is another series', so these steps pass over it. To begin them from it, \
                     give --from-job {job}"
                )),
                Some(_) => None,
            };
        }
        run.origin = match run.usual.from_job {
            None => Some(self.run_once("", run.usual.clone()).await?),
            Some(job) => match self.watch(job, false, |_| {}).await {
                Err(Error { kind: ErrorKind::NotFound, .. }) => None,
                job => Some(job?),
            },
        };
        run.usual.from_job = run.usual.from_job.or(run.origin.as_ref().map(|job| job.id));
        Ok(())
    }

    /// Tells `hear` of each member's end, in order. Steps stop at one that is not certified.
    ///
    /// `notes` are what earlier runs heard, with its values. A member that was deleted is told again from there. If they lack
    /// one, the series begins anew.
    pub async fn series<E: From<Error>>(
        &self,
        run: SeriesRun<'_>,
        notes: Vec<Extract>,
        mut hear: impl AsyncFnMut(&str, &Extract) -> Result<(), E>,
    ) -> Result<(), E> {
        let afterwards = run.afterwards;
        if self.is_batch(run.series) {
            return self.run_batch(&run.into_batch(), afterwards, notes, hear).await;
        }
        let SeriesRun { usual, series, stores, mut trail, origin, .. } = run;
        let owner = trail.as_ref().filter(|_| afterwards == Afterwards::Discard).map(|trail| trail.owner.clone());
        let (members, mut before) = (Vec::from_iter(series.members()), None::<Job>);
        let mut deleted = Vec::new();
        if let Some(trail) = trail.as_mut().filter(|_| owner.is_some()) {
            match (recall(trail, notes), trail.left.values().last()) {
                (Some(notes), _) => deleted = notes,
                (None, Some(latest)) if origin.is_none() => return Err(cannot_begin_anew(&usual, latest).into()),
                (None, _) => self.begin_anew(trail, |index| index + 1 == members.len()).await?,
            }
        }
        for ((name, _), note) in members.iter().zip(&deleted) {
            hear(name, note).await?;
        }
        for (at, (name, member)) in members.iter().enumerate().skip(deleted.len()) {
            let from_job = before.as_ref().map(|job| job.id).or(usual.from_job);
            let submission = Submission { step: series.step(member), from_job, ..member.submission(&usual, &stores) };
            let submission =
                Submission { key: trail.as_ref().map(|it| it.key(at)), owner: owner.clone(), ..submission };
            let job = match trail.as_mut().and_then(|trail| trail.left.remove(&at)) {
                Some(job) => Ok(job),
                None if before.is_none() && origin.is_none() => self.await_earlier(name, submission).await,
                None => self.run_once(name, submission).await,
            };
            // With no job, no later run would find the model that was made for it.
            if let (Err(Error { kind: ErrorKind::NotFound | ErrorKind::Invalid, .. }), Some(owner), 0) =
                (&job, &owner, at)
            {
                self.discard_models_of(owner).await?;
            }
            let job = job?;
            hear(name, &Extract { job: Some(job.clone()), ..Extract::default() }).await?;
            let (done, later) = match member.duration {
                None => (Some(job), &members[at + 1..]),
                // The next step's job is there already, and holds on to its model.
                Some(_) if job.certified => (before.replace(job), &[][..]),
                Some(_) => break,
            };
            if let Some((job, owner)) = done.zip(owner.as_ref()) {
                let is_needed = |difference| later.iter().any(|(_, other)| member.shares_model_with(other, difference));
                self.discard(&job, owner, is_needed).await?;
            }
        }
        // An earlier run may have been interrupted between a job and its model.
        if let Some(owner) = owner {
            self.discard_models_of(&owner).await?;
        }
        Ok(())
    }

    fn is_batch(&self, series: &Series) -> bool {
        series.steps.is_empty() && matches!(self.shared.transport, Transport::Tls { .. })
    }

    /// Leaves a series of scenarios to the cluster.
    pub async fn start_series(&self, run: SeriesRun<'_>) -> Result<Batch> {
        if run.series.scenarios.is_empty() {
            return Err(Error::invalid("only scenarios can be left to the cluster; for time steps, see `simulate`"));
        }
        self.start_batch(&run.into_batch()).await
    }
}

fn cannot_begin_anew(usual: &Submission, latest: &Job) -> Error {
    Error::conflict(format!(
        "the notes or the files of the earlier steps are missing, and job {}, from which they began, has been deleted; \
         job {} has the latest step, and once you delete that they can begin from another",
        usual.from_job.unwrap_or_default(),
        latest.id
    ))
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
