//! A transient model's passage through its times, which the cluster sees to by itself.

use std::collections::BTreeMap;

pub use freewheel_layered::results::Interval;
use freewheel_model::Hash;
use freewheel_protocol::{self as protocol, ModelRecord, SeriesRecord, SeriesSpec};
use serde::{Deserialize, Serialize};
use serde_json::json;
use utoipa::ToSchema;

use super::{Inputs, JobRequest, SeriesPlan, Survey, hash_of_files};
use crate::{Error, Result};

/// What is asked for.
#[derive(Clone, Debug, Default, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct Plan {
    /// The model, and the tolerance and other options of every step. With `from_job`, the first step starts from that job's
    /// heads, and not from the store's `initial_head`.
    pub each: JobRequest,
    /// The steps whose results stay stored, counted from 0. The last always stays, and by default all do.
    // It gains the disk that the other steps would take, and a kept step still has its budget (journal/simulations.md).
    // It is off by default because it deletes results. Turn it on for a long run of which only some times are wanted.
    // Its gain was not measured.
    pub keep: Option<Vec<u32>>,
    /// `month`, `year` or `all`. Each step that is kept then has the statistics of its interval, up to its own end.
    // They spare storing every step. They are off by default because they take about 50 bytes a cell in each kept step, and
    // three times that in memory (journal/marching.md).
    #[serde(default, skip_serializing_if = "Option::is_none")]
    #[schema(value_type = Option<String>)]
    pub statistics: Option<Interval>,
    /// Present if the caller submits each step, since the workers cannot read the store. Such a simulation is not listed.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub sent: Option<Sent>,
    /// Jobs of deleted steps that are wanted after all. If the simulation has one of them, it begins anew.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub again: Vec<u64>,
    /// Start from the variable `head` of this Zarr store, at its last time, as an export has it.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub from_heads: Option<String>,
    /// By path, the hash of that store. It is filled in when the simulation is begun.
    #[serde(default, skip_serializing_if = "BTreeMap::is_empty")]
    #[schema(value_type = Object)]
    pub stores: BTreeMap<String, Hash>,
    /// What the model's store holds now, which `freewheel simulate` fills in. Only with this can a simulation grow.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    #[schema(value_type = Option<Object>)]
    pub survey: Option<Box<Survey>>,
}

/// Heads that are copied for a time step to start from, since no result has them in the model's own blocks.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub enum Past {
    Job(u64),
    Store(String),
    /// Those of the model's own store.
    InitialHeads,
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct Sent {
    pub steps: u32,
    /// Whether the caller deletes each step that it has read. It then shares none with a caller that does not.
    pub discards: bool,
}

/// A simulation as it was committed. Each step is an ordinary job, with its own certificate.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct Simulation {
    /// Its number among the cluster's series.
    pub id: u64,
    pub model: u64,
    /// The twin of that model on which this attempt takes its steps, since a site is away.
    #[serde(default)]
    pub moved_to: Option<u64>,
    pub name: String,
    pub plan: Plan,
    pub state: SimulationState,
    pub steps: u32,
    /// The job of each step that has been certified. Those that were not to be kept have since been deleted.
    pub certified: Vec<u64>,
    /// The job of the next step, if it ended without a certificate.
    pub failed_job: Option<u64>,
    /// Why the next step could not be submitted. While the simulation is running, it is being tried again.
    pub error: Option<Error>,
    /// Rises whenever the simulation is started or taken up again.
    pub attempt: u32,
    /// Whether enough is recorded of its store to tell that times have only been appended.
    pub can_grow: bool,
    /// If so, the hash of the store from which this attempt takes its steps.
    #[schema(value_type = Option<String>)]
    pub store_hash: Option<Hash>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "kebab-case")]
pub enum SimulationState {
    Running,
    Finished,
    Failed,
    Cancelled,
}

impl From<protocol::SeriesState> for SimulationState {
    fn from(state: protocol::SeriesState) -> Self {
        match state {
            protocol::SeriesState::Running => Self::Running,
            protocol::SeriesState::Finished => Self::Finished,
            protocol::SeriesState::Failed => Self::Failed,
            protocol::SeriesState::Cancelled => Self::Cancelled,
        }
    }
}

impl Plan {
    const MOST_STEPS: usize = SeriesSpec::MOST_MEMBERS as usize;

    pub fn check(&self, steps: usize) -> Result<()> {
        self.each.check_options()?;
        let is_wrong = |keep: &Vec<u32>| keep.len() > steps || keep.iter().any(|&step| step as usize >= steps);
        if json!(self.each) != json!(JobRequest { from_job: self.each.from_job, ..self.each.options_only() }) {
            Err(Error::invalid(
                "a simulation's steps take a model, tolerances and options, but no key, vectors or edits",
            ))
        } else if self.from_heads.is_some() && self.each.from_job.is_some() {
            Err(Error::invalid("a simulation starts from a job or from stored heads, and not from both"))
        } else if self.statistics.is_some() && self.sent.is_some() {
            Err(Error::invalid("statistics need a store that the workers can read, and not steps that are sent"))
        } else if steps > Self::MOST_STEPS {
            Err(Error::invalid(format!(
                "a simulation may have {} steps at most; divide the model's times",
                Self::MOST_STEPS
            )))
        } else if self.keep.as_ref().is_some_and(is_wrong) {
            Err(Error::invalid(format!("only steps from 0 to {} can be kept, each once", steps - 1)))
        } else {
            Ok(())
        }
    }

    /// A model has one simulation at a time, besides those that clients send.
    pub fn series_name(&self, model: &ModelRecord) -> String {
        let keeps_all = self.keep.is_none();
        let asked = |it: Sent| json!([self.each, keeps_all, it.discards]).to_string();
        let asked = |sent| format!(", sent as {:.16}", Hash::of(asked(sent).as_bytes()));
        Simulation::series_name(model) + &self.sent.map(asked).unwrap_or_default()
    }

    /// Whether it asks the same of so many first steps as the other, which had no more.
    pub fn continues(&self, other: &Self, steps: u32) -> bool {
        let first_steps = |plan: &Self| {
            let keep = plan.keep.as_ref().map(|all| all.iter().copied().filter(|step| step + 1 < steps).collect());
            let each = JobRequest { atol: plan.each.atol.filter(|&atol| atol != 0.0), ..plan.each.clone() };
            json!(Self { each, keep, sent: None, ..plan.clone() })
        };
        first_steps(self) == first_steps(other)
    }

    /// Without the options that say only how soon its steps are solved, and not what they must come to.
    pub fn without_pace(&self) -> Self {
        let JobRequest { priority, time_limit_s, status_share, .. } = JobRequest::default();
        Self { each: JobRequest { priority, time_limit_s, status_share, ..self.each.clone() }, ..self.clone() }
    }

    /// Whether a step is kept even if it is not the last.
    pub fn asks_for(&self, step: u32) -> bool {
        self.keep.as_ref().is_none_or(|keep| keep.contains(&step))
    }

    /// What its first step's past is copied from, if the series has no start of its own.
    pub fn past(&self) -> Option<Past> {
        self.from_heads.clone().map(Past::Store).or(self.each.from_job.map(Past::Job))
    }

    pub fn keeps(&self, step: usize, steps: usize) -> bool {
        step + 1 >= steps || self.asks_for(step as u32)
    }
}

impl Simulation {
    pub fn series_name(model: &ModelRecord) -> String {
        format!("the simulation of model {}", model.id)
    }

    pub fn of(series: &SeriesRecord, model: &ModelRecord) -> Result<Self> {
        let SeriesPlan::Simulation(plan) = SeriesPlan::of(series)? else {
            return Err(Error::conflict(format!("{} is a batch", series.spec.name)));
        };
        let certified = Vec::from_iter(series.certified().map(|member| member.job.0));
        let state = SimulationState::from(series.state);
        let error = series.note.as_deref().map(super::series::error_in);
        let next = series.member(certified.len() as u32).filter(|_| state == SimulationState::Failed);
        Ok(Self {
            id: series.id.0,
            model: model.id.0,
            moved_to: series.moved_to.map(|twin| twin.0),
            name: model.name.clone(),
            plan,
            state,
            steps: series.spec.length,
            certified,
            failed_job: next.map(|member| member.job.0),
            error,
            attempt: series.spec.attempt,
            can_grow: !series.spec.inputs.is_empty(),
            store_hash: Inputs::of(series).map(|inputs| hash_of_files(&inputs.origin)),
        })
    }
}
