//! How a simulation is known to have only grown: its store has the same values for the times that it had, and more times.

use std::collections::{BTreeMap, BTreeSet};

use freewheel_layered::History;
use freewheel_model::{Hash, Origin, Slab};
use serde::{Deserialize, Serialize};

/// A record has at most so many digests of a variable, each of some steps in a row.
const MOST_SPANS: usize = 64;

/// A transient store as a client has just found it.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Survey {
    pub origin: Origin,
    pub history: History,
}

/// What a simulation's record keeps of its store.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Inputs {
    /// All that its steps read is held against this, and not against the model's own.
    pub origin: Origin,
    pub steps: usize,
    spans: BTreeMap<String, Vec<String>>,
}

impl Survey {
    pub(crate) fn steps(&self) -> usize {
        self.history.0.get("time").map_or(0, Vec::len)
    }

    /// As far as so many steps.
    pub(crate) fn inputs(&self, steps: usize) -> Inputs {
        let span = |digests: &[u64]| format!("{:.16}", Hash::of(Slab::from(digests.to_vec()).bytes()));
        let spans = |all: &[u64]| all[..steps.min(all.len())].chunks(steps_per_span(steps)).map(span).collect();
        let spans = self.history.0.iter().map(|(name, digests)| (name.clone(), spans(digests))).collect();
        Inputs { origin: self.origin.clone(), steps, spans }
    }
}

impl Inputs {
    pub fn of(series: &freewheel_protocol::SeriesRecord) -> Option<Self> {
        serde_json::from_str(&series.spec.inputs).ok()
    }

    /// What is no longer as it was, if anything.
    pub fn change_in(&self, survey: &Survey) -> Option<String> {
        let (now, length) = (survey.inputs(self.steps), steps_per_span(self.steps));
        if survey.steps() < self.steps {
            return Some(format!("its time had {} steps, and now has {}", self.steps, survey.steps()));
        } else if (self.origin.plan, &self.origin.layers) != (now.origin.plan, &now.origin.layers) {
            return Some("its y, x or layer has changed".into());
        }
        let names = BTreeSet::from_iter(self.origin.variables.keys().chain(now.origin.variables.keys()));
        let change = |name: &String| match (self.spans.get(name), now.spans.get(name)) {
            (Some(was), Some(is)) => {
                let first = length * (0..was.len().max(is.len())).find(|&at| was.get(at) != is.get(at))?;
                Some(match (first + length).min(self.steps) - 1 {
                    last if last == first => format!("its {name} has changed at step {first}"),
                    last => format!("its {name} has changed in the steps from {first} to {last}"),
                })
            }
            _ => (self.origin.variables.get(name) != now.origin.variables.get(name))
                .then(|| format!("its {name} has changed")),
        };
        let changes = Vec::from_iter(names.into_iter().filter_map(change));
        (!changes.is_empty()).then(|| changes.join(", and "))
    }
}

fn steps_per_span(steps: usize) -> usize {
    steps.div_ceil(MOST_SPANS).max(1)
}
