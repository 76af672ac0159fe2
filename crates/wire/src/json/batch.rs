//! A batch: many scenarios or time steps on one model, which the cluster sees to its end by itself.

use std::collections::{BTreeMap, BTreeSet};

use base64::{Engine, prelude::BASE64_STANDARD};
use freewheel_layered::Change;
use freewheel_model::{Edit, Editor, Hash, Layout, whole_number};
use freewheel_protocol::{Difference, SeriesRecord, SeriesSpec};
use serde::{Deserialize, Serialize};
use serde_json::json;
use utoipa::ToSchema;

use super::{
    Conductivity, Fitted, Job, JobRequest, JobState, Model, Observation, Shortfall, SimulationState, multipliers,
};
use crate::{Error, Result};

/// What is asked for.
#[derive(Clone, Debug, Default, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct BatchPlan {
    /// The model, the tolerances and other options of every member, and the job from whose result they all start.
    pub each: JobRequest,
    /// Each has any of `name`, `edits`, `conductivity`, `changes`, `night` and `stresses`, as a submission does. If each has a
    /// `duration`, they are time steps, and each starts from the one before.
    #[schema(value_type = Vec<Object>)]
    pub members: Vec<Scenario>,
    /// If there are any, only the values of these observations (docs/ensembles.md) are kept of each result, with its certificate.
    // It gains disk: a member leaves up to 100,000 values in place of 16 bytes an unknown (docs/series.md). It is off by
    // default because the rest of each result is deleted. Turn it on for a large batch of which only some wells matter.
    // Its gain was not measured (journal/sharing.md, "Batches").
    #[serde(default)]
    #[schema(value_type = Vec<Object>)]
    pub keep_only: Vec<Observation>,
    /// Observations that `freewheel batches` reads of each result, where the results are kept whole.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    #[schema(value_type = Vec<Object>)]
    pub observe: Vec<Observation>,
    /// On a model with times, each member takes so many steps, and has a place for each. The cluster fills it in.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub steps: Option<u32>,
    /// The hash of those steps' data, if the model's store has been written to since it was loaded. The cluster fills it in, so
    /// that other data is another batch.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    #[schema(value_type = Option<String>)]
    pub revision: Option<Hash>,
    /// Start from the model's newest certified job. The cluster fills in `each.from_job` when the batch is first begun, and
    /// the same plan is the same batch whatever has been certified since.
    // Off by default: see `JobRequest::from_job` in crates/wire/src/json/request.rs.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub from_last: bool,
    /// Any text. Plans that differ in it are different batches, which share no job, so deleting one leaves the other whole.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub label: Option<String>,
    /// By path, the hash of each store that a member names. It is filled in when the batch is begun, so that other contents
    /// at the same paths are another batch.
    #[serde(default, skip_serializing_if = "BTreeMap::is_empty")]
    #[schema(value_type = Object)]
    pub stores: BTreeMap<String, Hash>,
    /// The places of members whose answers the caller has kept from an earlier run. An attempt that this begins counts them
    /// as certified and deleted, with no job. It is the same batch whichever they are.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub spared: Vec<u32>,
    /// For time steps, the capacity of each zone.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    #[schema(value_type = Vec<Object>)]
    pub storage: Vec<freewheel_model::Capacity>,
    /// The caller will discard each member that it has read, and is content with the extracts of those that have been.
    /// Time steps then wait for their reader, and share no job with any that are kept.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub discards: bool,
    /// The jobs of members that are to be solved again, though they have been certified.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub again: Vec<u64>,
    /// Time steps `from_last` keep their start until the caller has said that they are collected.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub is_awaited: bool,
}

/// One member of a batch, or one time step. Its changes are to the model as it was stored, and not to the member before.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
#[serde(deny_unknown_fields, default)]
pub struct Scenario {
    /// The default is its position, from 0.
    pub name: Option<String>,
    #[serde(skip_serializing_if = "Vec::is_empty")]
    pub edits: Vec<Edit>,
    #[serde(skip_serializing_if = "Vec::is_empty")]
    pub conductivity: Vec<Conductivity>,
    #[serde(skip_serializing_if = "Vec::is_empty")]
    pub changes: Vec<Change>,
    #[serde(deserialize_with = "whole_number")]
    pub night: Option<u32>,
    pub stresses: Option<String>,
    /// The length of a time step. A scenario has none.
    pub duration: Option<f64>,
}

/// A batch as it was committed.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct Batch {
    pub id: u64,
    /// The name of the token with which it was made. Absent for the cluster's own.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub user: Option<String>,
    /// It changes if the model is loaded again while a site is away.
    pub model: u64,
    /// It is `finished` once every member has ended, with a certificate or without.
    pub state: SimulationState,
    /// Rises whenever the same plan is posted again and some member has to be solved anew.
    pub attempt: u32,
    /// What stands in its way. It is being tried again.
    pub obstacle: Option<Error>,
    /// `null` for a member that has yet to be submitted.
    pub members: Vec<Option<BatchMember>>,
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize, ToSchema)]
pub struct BatchMember {
    /// Absent if it was refused, when its extract says why, or was spared.
    pub job: Option<u64>,
    /// How it ended, once it has.
    pub outcome: Option<JobState>,
    pub is_deleted: bool,
    pub has_extract: bool,
}

/// What is known of a member that has ended.
#[derive(Clone, Debug, Default, Serialize, Deserialize, ToSchema)]
pub struct Extract {
    /// Its job's last record, with the certificate of the whole vector.
    pub job: Option<Job>,
    /// The values of each of `keep_only` in turn. Present if the job was certified, and is not kept.
    /// An inactive cell is `null`.
    pub values: Option<Vec<Option<f64>>>,
    /// With the values: the wells that got less than they asked for, if any did.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub shortfall: Option<Shortfall>,
    /// Why it has no job, or no values.
    pub refusal: Option<Error>,
}

/// An extract as the catalog has it.
#[derive(Serialize, Deserialize)]
struct StoredExtract {
    #[serde(flatten)]
    extract: Extract,
    /// Its values as doubles in Base64, if they are many.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    packed: Option<String>,
}

impl Extract {
    const MOST_VALUES_AS_TEXT: usize = 2048;

    pub fn stored(mut self) -> String {
        let many = self.values.take_if(|values| values.len() > Self::MOST_VALUES_AS_TEXT);
        let bytes =
            many.map(|values| Vec::from_iter(values.iter().flat_map(|it| it.unwrap_or(f64::NAN).to_le_bytes())));
        json!(StoredExtract { extract: self, packed: bytes.map(|bytes| BASE64_STANDARD.encode(bytes)) }).to_string()
    }

    pub fn of_stored(text: &[u8]) -> Result<Self, Box<dyn std::error::Error>> {
        let StoredExtract { mut extract, packed } = serde_json::from_slice(text)?;
        if let Some(packed) = packed {
            let value = |&bytes: &[u8; 8]| Some(f64::from_le_bytes(bytes)).filter(|value| !value.is_nan());
            extract.values = Some(BASE64_STANDARD.decode(packed)?.as_chunks().0.iter().map(value).collect());
        }
        Ok(extract)
    }
}

impl Scenario {
    pub fn name(&self, index: usize) -> String {
        self.name.clone().unwrap_or_else(|| index.to_string())
    }

    pub fn changes_variables(&self) -> bool {
        !(self.conductivity.is_empty() && self.changes.is_empty())
    }

    /// The paths of the stores that it takes data from.
    pub fn stores(&self) -> impl Iterator<Item = &String> {
        self.conductivity
            .iter()
            .flat_map(|conductivity| &conductivity.field)
            .chain(self.changes.iter().filter_map(Change::field))
            .chain(&self.stresses)
    }

    /// Whether a model that was made for this one, with this difference from its parent, serves the other too.
    pub fn shares_model_with(&self, other: &Self, difference: Difference) -> bool {
        let [own, theirs] = [self, other].map(|member| member.edits.iter().filter(|edit| edit.changes_matrix()));
        self.conductivity == other.conductivity
            && match difference {
                Difference::Conductivity | Difference::Step(_) | Difference::Adjoint => true,
                Difference::Edited | Difference::Stepped => own.eq(theirs),
                // It has other wells in a water table. Those of a night make a model for one job alone.
                Difference::Wells => self.stresses.is_none() && other.stresses.is_none() && self.edits == other.edits,
            }
    }

    /// A slip in the last member must not show only after hours of work.
    pub fn check_all(members: &[Self], model: &Model, layout: &Layout) -> Result<()> {
        let is_of_one_state =
            |it: &Self| !it.edits.is_empty() || it.night.is_some() || it.stresses.is_some() || it.duration.is_some();
        if members.iter().any(is_of_one_state) {
            model.check_time(layout, None)?;
        }
        let mut names = BTreeSet::new();
        for (name, member) in members.iter().enumerate().map(|(index, member)| (member.name(index), member)) {
            let flaw = |flaw: &dyn std::fmt::Display| Error::invalid(format!("member {name:?}: {flaw}"));
            if name.is_empty() || name.contains(|it: char| it == '/' || it.is_control()) || !names.insert(name.clone())
            {
                return Err(flaw(&"each needs a name of its own that could be a file's"));
            }
            model.check_axes(layout, member.edits.iter().map(|edit| edit.zone)).map_err(|error| flaw(&error))?;
            Editor::new(layout, &member.edits, None).map_err(|error| flaw(&error))?;
            member.changes.iter().try_for_each(|change| change.check(layout)).map_err(|error| flaw(&error))?;
            multipliers(layout, &member.conductivity).map_err(|error| flaw(&error))?;
        }
        Ok(())
    }
}

impl BatchPlan {
    /// So that an extract fits in one entry of the store.
    const MOST_VALUES_KEPT: usize = 100_000;
    /// So that the extracts of any one batch leave most of the store free.
    const MOST_VALUES_KEPT_IN_ALL: usize = 10_000_000;

    /// How many short wells an extract has room for beside so many values. One takes the room of six.
    pub fn room_for_wells(&self, values: usize) -> usize {
        const ALWAYS: usize = 20;
        let most = Extract::MOST_VALUES_AS_TEXT.min(Self::MOST_VALUES_KEPT_IN_ALL / self.members.len());
        ALWAYS.max(most.saturating_sub(values) / 6)
    }

    /// Takes its `keep_only` as it fits the model, and checks the rest.
    pub fn fit(&mut self, fitted: Fitted, model: &Model, layout: &Layout) -> Result<()> {
        let Fitted { observations, values: kept, steps } = fitted;
        (self.keep_only, self.steps) = (observations, Some(steps).filter(|&steps| steps > 0));
        self.each.tolerance().map_err(Error::invalid)?;
        if self.members.len() > SeriesSpec::MOST_MEMBERS as usize {
            Err(Error::invalid(format!("a series must have from 1 to {} members", SeriesSpec::MOST_MEMBERS)))
        } else if self.length() > SeriesSpec::MOST_MEMBERS {
            Err(Error::invalid(format!(
                "the members of a batch can take {} steps in all; split it",
                SeriesSpec::MOST_MEMBERS
            )))
        } else if self.steps.is_some() && self.from_last {
            Err(Error::invalid(
                "this model has times, so its members start from its initial_head, or from a job that you give by number",
            ))
        } else if self.steps.is_some()
            && self.each.from_job.is_some()
            && self.members.iter().flat_map(|member| &member.changes).any(|change| change.variable == "initial_head")
        {
            Err(Error::invalid(
                "members that start from a job's heads do not read initial_head, so they cannot change it; leave out \
                 the job or that change",
            ))
        } else if json!(self.each) != json!(JobRequest { from_job: self.each.from_job, ..self.each.options_only() }) {
            Err(Error::invalid("all members of a batch share only a model, tolerances, options and `from_job`"))
        } else if let Err(flaw) = self.check_steps(model, layout) {
            Err(flaw)
        } else if self.spared.iter().any(|&index| index as usize >= self.members.len() || !self.keep_only.is_empty()) {
            Err(Error::invalid("`spared` must have places of members, from 0, and cannot go with `keep_only`"))
        } else if kept > Self::MOST_VALUES_KEPT {
            let most = Self::MOST_VALUES_KEPT;
            Err(Error::invalid(format!("at most {most} values of each member can be kept; keep the whole results")))
        } else if kept * self.length() as usize > Self::MOST_VALUES_KEPT_IN_ALL {
            let most = Self::MOST_VALUES_KEPT_IN_ALL;
            Err(Error::invalid(format!("at most {most} values of one batch can be kept; split it, or keep fewer")))
        } else {
            Scenario::check_all(&self.members, model, layout)
        }
    }
}

impl From<&SeriesRecord> for Batch {
    fn from(series: &SeriesRecord) -> Self {
        Self {
            id: series.id.0,
            user: series.owner.as_deref().map(Into::into),
            model: series.model().0,
            state: series.state.into(),
            attempt: series.spec.attempt,
            obstacle: series.note.as_deref().map(super::series::error_in),
            members: series.members.iter().map(|place| place.map(Into::into)).collect(),
        }
    }
}
