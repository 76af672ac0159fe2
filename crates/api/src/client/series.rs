//! A series: scenarios that each start from one certified result, or time steps that each start from the last.
//!
//! Each member is an ordinary job, whose key follows from all that it depends on. So a series that is run again takes up
//! the jobs that it finds, and goes on where it was interrupted.

use freewheel_model::{Capacity, Edit, Editor, Hash, TimeStep, Zone};
use futures::{StreamExt, TryStreamExt, stream};
use serde::Deserialize;
use serde_json::json;

use super::{Client, Vectors};
use crate::{
    Error, ErrorKind, Result,
    json::{Job, Submission},
};

/// While one scenario is solved, the next ones' data is edited and stored.
const SCENARIOS_AT_ONCE: usize = 3;

/// Has scenarios or steps, not both.
#[derive(Clone, Debug, Default, Deserialize)]
#[serde(deny_unknown_fields, default)]
pub struct Series {
    pub scenarios: Vec<Member>,
    pub steps: Vec<Member>,
    pub storage: Vec<Capacity>,
    /// Zones whose values are wanted from every result.
    pub observe: Vec<Zone>,
}

/// One scenario or time step. Its edits are to the model as it was stored, and not to the member before.
#[derive(Clone, Debug, Default, Deserialize)]
#[serde(deny_unknown_fields, default)]
pub struct Member {
    /// The default is its position, from 0.
    pub name: Option<String>,
    pub edits: Vec<Edit>,
    /// The length of a time step. A scenario has none.
    pub duration: Option<f64>,
}

/// Whether a member's job, and any model that its edits made, stay stored once it has been heard of.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Afterwards {
    Keep,
    Discard,
}

impl Series {
    pub fn members(&self) -> impl Iterator<Item = (String, &Member)> {
        let members = self.scenarios.iter().chain(&self.steps).enumerate();
        members.map(|(at, member)| (member.name.clone().unwrap_or_else(|| at.to_string()), member))
    }

    fn step(&self, member: &Member) -> Option<TimeStep> {
        member.duration.map(|duration| TimeStep { duration, storage: self.storage.clone() })
    }

    /// A slip in the last member must not show only after hours of work.
    fn check(&self, layout: &freewheel_model::Layout) -> Result<()> {
        if self.scenarios.is_empty() == self.steps.is_empty() {
            return Err(Error::invalid("a series must have either `scenarios` or `steps`"));
        }
        self.observe.iter().try_for_each(|zone| zone.within(layout).map(drop))?;
        let mut names = std::collections::BTreeSet::new();
        for (name, member) in self.members() {
            let flaw = |flaw: &dyn std::fmt::Display| Error::invalid(format!("member {name:?}: {flaw}"));
            if member.duration.is_some() == self.steps.is_empty() {
                return Err(flaw(&"every step has a `duration`, and no scenario has"));
            } else if name.is_empty() || name.contains(['/', '\0']) || !names.insert(name.clone()) {
                return Err(flaw(&"each needs a name of its own that could be a file's"));
            }
            Editor::new(layout, &member.edits, self.step(member).as_ref()).map_err(|error| flaw(&error))?;
        }
        Ok(())
    }
}

impl Client {
    /// Runs a series on the model of `usual`, with its options, and tells `hear` of each member's end, in order.
    ///
    /// It starts from `usual.from_job`, or else first solves the model as it is. Returns that job. Steps stop at one
    /// that is not certified.
    pub async fn series<E: From<Error>>(
        &self,
        usual: Submission,
        series: &Series,
        afterwards: Afterwards,
        mut hear: impl AsyncFnMut(&str, &Job) -> Result<(), E>,
    ) -> Result<Job, E> {
        let model = self.model(&usual.model).await?;
        series.check(&*self.layout(model.id).await?)?;
        let usual = Submission { model: model.id.to_string(), ..usual };
        let origin = match usual.from_job {
            Some(job) => self.watch(job, false, |_| {}).await?,
            None => self.run_once("", usual.clone()).await?,
        };
        if !origin.certified {
            return Ok(origin);
        }
        let run = |name: &str, member: &Member, from: &Job| {
            let (edits, step, name) = (member.edits.clone(), series.step(member), name.to_owned());
            let submission = Submission { edits, step, from_job: Some(from.id), ..usual.clone() };
            async move { self.run_once(&name, submission).await }
        };
        let discard = async |job: &Job, is_model_needed: bool| match afterwards {
            Afterwards::Discard if job.id != origin.id => {
                self.discard(job, job.model != model.id && !is_model_needed).await
            }
            _ => Ok(()),
        };

        let members: Vec<_> = series.members().collect();
        if series.steps.is_empty() {
            let matrix = |member: &Member| Vec::from_iter(member.edits.iter().copied().filter(Edit::changes_matrix));
            let jobs = stream::iter(&members).map(|(name, member)| run(name, member, &origin));
            let mut jobs = jobs.buffered(SCENARIOS_AT_ONCE);
            for (at, (name, member)) in members.iter().enumerate() {
                let job = jobs.try_next().await?.expect("each member has a job");
                hear(name, &job).await?;
                discard(&job, members[at + 1..].iter().any(|(_, later)| matrix(later) == matrix(member))).await?;
            }
            return Ok(origin.clone());
        }
        let mut before = origin.clone();
        for (name, member) in &members {
            let job = run(name, member, &before).await?;
            hear(name, &job).await?;
            if !job.certified {
                break;
            }
            discard(&std::mem::replace(&mut before, job), false).await?;
        }
        Ok(origin.clone())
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
