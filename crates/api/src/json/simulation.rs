//! A transient model's passage through its times, which the cluster sees to by itself.

use freewheel_model::Hash;
use freewheel_protocol::{self as protocol, ModelRecord, SeriesRecord, SeriesSpec};
use serde::{Deserialize, Serialize};
use serde_json::json;
use utoipa::ToSchema;

use super::{SeriesPlan, Submission};
use crate::{Error, Result};

/// What is asked for.
#[derive(Clone, Debug, Default, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct Plan {
    /// The model, and the tolerance and other options of every step.
    pub each: Submission,
    /// The steps whose results stay stored, counted from 0. The last always stays, and by default all do.
    // It gains the disk that the other steps would take, and a kept step still has its budget (journal/simulations.md).
    // It is off by default because it deletes results. Turn it on for a long run of which only some times are wanted.
    // Its gain was not measured.
    pub keep: Option<Vec<u32>>,
    /// Present if the caller submits each step, since the workers cannot read the store. Such a simulation is not listed.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub sent: Option<Sent>,
    /// Jobs of deleted steps that are wanted after all. If the simulation has one of them, it begins anew.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub again: Vec<u64>,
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

    pub(crate) fn check(&self, steps: usize) -> Result<()> {
        self.each.tolerance().map_err(Error::invalid)?;
        let is_wrong = |keep: &Vec<u32>| keep.len() > steps || keep.iter().any(|&step| step as usize >= steps);
        if json!(self.each) != json!(self.each.options_only()) {
            Err(Error::invalid(
                "a simulation's steps take a model, tolerances and options, but no key, vectors or edits",
            ))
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
    pub(crate) fn series_name(&self, model: &ModelRecord) -> String {
        let asked = |_| format!(", sent as {:.16}", Hash::of(json!(self).to_string().as_bytes()));
        Simulation::series_name(model) + &self.sent.map(asked).unwrap_or_default()
    }

    pub fn keeps(&self, step: usize, steps: usize) -> bool {
        step + 1 >= steps || self.keep.as_ref().is_none_or(|keep| keep.contains(&(step as u32)))
    }
}

impl Simulation {
    pub(crate) fn series_name(model: &ModelRecord) -> String {
        format!("the simulation of model {}", model.id)
    }

    pub(crate) fn of(series: &SeriesRecord, model: &ModelRecord) -> Result<Self> {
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
            name: model.name.clone(),
            plan,
            state,
            steps: series.spec.length,
            certified,
            failed_job: next.map(|member| member.job.0),
            error,
            attempt: series.spec.attempt,
        })
    }
}
