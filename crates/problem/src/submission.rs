//! A request, with what only its series can say of it.

use std::collections::BTreeMap;

use freewheel_model::{Hash, Layout, Origin};
use freewheel_protocol::{JobId, JobSpec};
use freewheel_wire::json::{Interval, JobRequest, Past, Scenario, SeriesPlan};

/// It has no JSON form, so no caller can supply anything but the request.
#[derive(Clone, Debug, Default)]
pub struct Submission {
    pub request: JobRequest,
    /// For a step of a simulation: its model's store, now that times have been appended.
    pub grown: Option<Box<Origin>>,
    /// For the first step of a simulation: heads that are to be copied as its past.
    pub past: Option<Past>,
    /// By path, the hash that each of its stores had when its series was begun.
    pub stores: BTreeMap<String, Hash>,
    /// For a step of a simulation that has any.
    pub statistics: Option<Interval>,
}

impl From<JobRequest> for Submission {
    fn from(request: JobRequest) -> Self {
        Self { request, ..Self::default() }
    }
}

impl Submission {
    /// `input` is the job that the coordinator has it start from. Up to format 4, only the plan of a batch named that.
    pub fn of_member(plan: &SeriesPlan, index: u32, input: Option<JobId>) -> Self {
        let from_job = input.map(|job| job.0);
        let (request, past, stores) = match plan {
            SeriesPlan::Simulation(plan) => (
                JobRequest { time_step: Some(index), from_job, ..plan.each.clone() },
                plan.past().filter(|_| index == 0 && input.is_none()),
                plan.stores.clone(),
            ),
            SeriesPlan::Batch(plan) => {
                let (scenario, is_first) = (plan.scenario(index), index.is_multiple_of(plan.steps_per_member()));
                let Scenario { edits, conductivity, changes, night, stresses, .. } = scenario.clone();
                let request = JobRequest {
                    from_job: from_job.or(plan.each.from_job.filter(|_| is_first)),
                    time_step: plan.time_step(index),
                    step: plan.step(scenario),
                    edits,
                    conductivity,
                    changes,
                    night,
                    stresses,
                    ..plan.each.clone()
                };
                let stores = scenario.stores().filter_map(|path| Some((path.clone(), *plan.stores.get(path)?)));
                (request, None, stores.collect())
            }
        };
        let past = past.or(request.needs_initial_heads().then_some(Past::InitialHeads));
        let statistics = if let SeriesPlan::Simulation(plan) = plan { plan.statistics } else { None };
        Self { request, grown: None, past, stores, statistics }
    }

    /// Whether it asks for the very time step whose equations the model was stored with.
    pub fn is_stored_step_of(&self, layout: &Layout) -> bool {
        let JobRequest { time_step, member, from_job, ref rhs, .. } = self.request;
        let Some((origin, step)) = layout.origin.as_ref().zip(time_step) else { return false };
        // To a single job on the first step, an earlier result is only a guess.
        let has_another_start = self.past.is_some() || member.is_some() && from_job.is_some();
        let has_its_past = step == 0 && !has_another_start || origin.after.is_some() && origin.after == from_job;
        origin.step == Some(step) && has_its_past && rhs.is_none()
    }

    /// The request as JSON, if the cluster could repeat it unaided at other sites. A series repeats its own members.
    pub fn to_be_repeated(&self) -> Option<String> {
        let JobRequest { edits, rhs, x0, member, changes, .. } = &self.request;
        let is_short = edits.len() < JobSpec::MOST_ORIGINAL_BYTES / 8;
        let has_uploads = rhs.is_some() || x0.is_some() || changes.iter().any(|change| change.is_sent());
        (is_short && !has_uploads && member.is_none()).then_some(())?;
        let mut fields = serde_json::json!(self.request);
        fields.as_object_mut()?.retain(|name, value| !value.is_null() && name != "follows");
        Some(fields.to_string()).filter(|text| text.len() <= JobSpec::MOST_ORIGINAL_BYTES)
    }
}
