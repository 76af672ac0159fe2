//! A series: scenarios that each start from one certified result, or time steps that each start from the last.
//!
//! A cluster runs scenarios by itself, as a [batch](super::batch). Time steps, and all that embedded workers solve, are
//! submitted from here, as ordinary jobs whose keys follow from all that they depend on. Either way, a series that is run
//! again goes on where it was interrupted.

use freewheel_model::{Capacity, Editor, Hash, TimeStep, Zone};

use serde::Deserialize;
use serde_json::json;

use super::{Client, Transport, Vectors};
use crate::{
    Error, ErrorKind, Result,
    json::{Batch, BatchPlan, Extract, Job, Scenario, Submission},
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
    pub keep_only_observed: bool,
}

/// Whether a member's job, and any model that its edits made, stay stored once it has been heard of.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Afterwards {
    Keep,
    Discard,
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
    fn check(&self, layout: &freewheel_model::Layout) -> Result<()> {
        if self.scenarios.is_empty() == self.steps.is_empty() {
            return Err(Error::invalid("a series must have either `scenarios` or `steps`"));
        }
        self.observe.iter().try_for_each(|zone| zone.within(layout).map(drop))?;
        if self.keep_only_observed && (self.observe.is_empty() || self.scenarios.is_empty()) {
            return Err(Error::invalid("`keep_only_observed` needs `scenarios` and `observe`"));
        }
        [&self.scenarios, &self.steps].into_iter().try_for_each(|members| Scenario::check_all(members, layout))?;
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
        BatchPlan { each, members: self.scenarios.clone(), keep_only }
    }
}

impl Client {
    /// Runs a series that has been [prepared](Self::prepare_series), and tells `hear` of each member's end, in order.
    ///
    /// Steps stop at one that is not certified.
    pub async fn series<E: From<Error>>(
        &self,
        usual: Submission,
        series: &Series,
        afterwards: Afterwards,
        mut hear: impl AsyncFnMut(&str, &Extract) -> Result<(), E>,
    ) -> Result<(), E> {
        if series.steps.is_empty() && matches!(self.shared.transport, Transport::Tls { .. }) {
            let plan = series.as_batch(usual);
            return self.follow_batch(self.start_batch(&plan).await?, &plan, afterwards, hear).await;
        }
        let model = self.model(&usual.model).await?.id;
        let (members, mut before) = (Vec::from_iter(series.members()), None::<Job>);
        for (at, (name, member)) in members.iter().enumerate() {
            let from_job = before.as_ref().map(|job| job.id).or(usual.from_job);
            let job = self
                .run_once(name, Submission { step: series.step(member), from_job, ..member.submission(&usual) })
                .await?;
            hear(name, &Extract { job: Some(job.clone()), ..Extract::default() }).await?;
            let (done, is_model_needed) = match member.duration {
                None => (Some(job), members[at + 1..].iter().any(|(_, later)| later.has_matrix_of(member))),
                Some(_) if job.certified => (before.replace(job), false),
                Some(_) => break,
            };
            if let Some(job) = done.filter(|_| afterwards == Afterwards::Discard) {
                self.discard_member(&job, model, is_model_needed).await?;
            }
        }
        Ok(())
    }

    /// Leaves a prepared series of scenarios to the cluster.
    pub async fn start_series(&self, usual: Submission, series: &Series) -> Result<Batch> {
        if series.scenarios.is_empty() {
            return Err(Error::invalid("only scenarios can be left to the cluster; for time steps, see `simulate`"));
        }
        self.start_batch(&series.as_batch(usual)).await
    }

    /// Checks a series, and finds the job that it starts from: `usual.from_job`, or else one that solves the model as it is.
    /// Returns that job, which may have failed, and what all members share.
    pub async fn prepare_series(&self, usual: Submission, series: &Series) -> Result<(Job, Submission)> {
        let checked = async {
            let model = self.model(&usual.model).await?.id;
            series.check(&*self.layout(model).await?).map(|()| model)
        };
        let given = async {
            let Some(job) = usual.from_job else { return Ok(None) };
            self.watch(job, false, |_| {}).await.map(Some)
        };
        let (model, given) = tokio::try_join!(checked, given)?;
        let usual = Submission { model: model.to_string(), ..usual };
        let origin = if let Some(job) = given { job } else { self.run_once("", usual.clone()).await? };
        let from_job = Some(origin.id);
        Ok((origin, Submission { from_job, ..usual }))
    }

    /// Under a key that follows from the name and the submission.
    pub(super) async fn run_once(&self, name: &str, submission: Submission) -> Result<Job> {
        let hash = Hash::of(json!([name, submission]).to_string().as_bytes()).to_string();
        let key = Some(format!("series-{}", &hash[..32]));
        self.run(Submission { key, ..submission }, &Vectors::default(), false, |_| {}).await
    }

    pub(super) async fn discard(&self, job: &Job, with_model: bool) -> Result<()> {
        self.delete(format!("/v1/jobs/{}", job.id)).await?;
        match if with_model { self.delete(format!("/v1/models/{}", job.model)).await } else { Ok(()) } {
            // Another job still uses it.
            Err(Error { kind: ErrorKind::Conflict, .. }) => Ok(()),
            outcome => outcome,
        }
    }
}
