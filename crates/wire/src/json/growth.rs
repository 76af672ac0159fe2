//! How a simulation is known to have only grown: its store has the same values for the times that it had, and more times.

use std::{
    collections::{BTreeMap, BTreeSet},
    ops::Range,
};

use base64::{Engine, prelude::BASE64_STANDARD};
use freewheel_layered::History;
use freewheel_model::{Hash, Origin, Slab};
use serde::{Deserialize, Serialize};
use serde_json::json;

/// A record has a digest of a variable for each of so many last steps, and at most as many for all the steps before.
const SPANS: usize = 32;
const BYTES_PER_STEP: usize = 4;

/// A transient store as a client has just found it.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Survey {
    pub origin: Origin,
    /// It is empty if nothing is known of the steps.
    pub history: History,
    /// Whether the digests from some step on stand for values that could not be read.
    #[serde(default)]
    pub is_partial: bool,
}

/// What a simulation's record keeps of its store.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Inputs {
    /// All that its steps read is held against this, and not against the model's own.
    pub origin: Origin,
    pub steps: usize,
    spans: BTreeMap<String, Vec<String>>,
    /// In Base64, a short digest of each step, for a span of which only a part is certified. Up to format 8 it is empty.
    #[serde(default)]
    each_step: String,
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub is_partial: bool,
    /// The first step that was asked for while it was the last, and not once the simulation grew. A store of format 8 may have it.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub first_dropped: Option<u32>,
}

impl Survey {
    pub fn steps(&self) -> usize {
        self.history.0.get("time").map_or(0, Vec::len)
    }

    /// As far as so many steps.
    pub fn inputs(&self, steps: usize) -> Inputs {
        let span = |digests: &[u64]| format!("{:.16}", Hash::of(Slab::from(digests.to_vec()).bytes()));
        let spans = |all: &[u64]| spans(steps).filter_map(|it| all.get(it)).map(span).collect();
        let spans = self.history.0.iter().map(|(name, digests)| (name.clone(), spans(digests))).collect();
        let each_step = BASE64_STANDARD.encode(Vec::from_iter((0..steps).flat_map(|step| self.digest_of(step))));
        Inputs {
            origin: self.origin.clone(),
            steps,
            spans,
            each_step,
            is_partial: self.is_partial,
            first_dropped: None,
        }
    }

    fn digest_of(&self, step: usize) -> [u8; BYTES_PER_STEP] {
        let digests = Vec::from_iter(self.history.0.values().filter_map(|all| all.get(step).copied()));
        Hash::of(Slab::from(digests).bytes()).0.as_chunks().0[0]
    }
}

impl Inputs {
    pub fn of(series: &freewheel_protocol::SeriesRecord) -> Option<Self> {
        serde_json::from_str(&series.spec.inputs).ok()
    }

    pub fn with_first_dropped(self, first_dropped: Option<u32>) -> Self {
        Self { first_dropped, ..self }
    }

    /// Whether its store had the very files that this origin names.
    pub fn has_files_of(&self, origin: Option<&Origin>) -> bool {
        origin.is_some_and(|origin| origin.variables == self.origin.variables)
    }

    /// Of all that may differ between two simulations of one model. What does not lie along time is the model's own.
    pub fn hash_of_steps(&self) -> Hash {
        let Self { origin: _, steps, spans, each_step: _, is_partial: _, first_dropped: _ } = self;
        Hash::of(json!([steps, spans]).to_string().as_bytes())
    }

    /// What is no longer as it was, if anything. The steps after the first `fixed` may differ.
    pub fn change_in(&self, survey: &Survey, fixed: usize) -> Option<String> {
        let now = survey.inputs(self.steps);
        if survey.steps() < self.steps {
            return Some(format!("its time had {} steps, and now has {}", self.steps, survey.steps()));
        } else if (self.origin.plan, &self.origin.layers) != (now.origin.plan, &now.origin.layers) {
            return Some("its y, x or layer has changed".into());
        }
        let names = BTreeSet::from_iter(self.origin.variables.keys().chain(now.origin.variables.keys()));
        let each_step = BASE64_STANDARD.decode(&self.each_step).unwrap_or_default();
        let is_as_it_was = |step| each_step.as_chunks().0.get(step) == Some(&survey.digest_of(step));
        let is_only_mended = |span: &Range<usize>| span.end > fixed && (span.start..fixed).all(is_as_it_was);
        let change = |name: &String| match (self.spans.get(name), now.spans.get(name)) {
            (Some(was), Some(is)) => {
                let mut spans = spans(self.steps).take_while(|span| !is_only_mended(span)).enumerate();
                let (_, Range { start: first, end }) = spans.find(|&(at, _)| was.get(at) != is.get(at))?;
                Some(match end - 1 {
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

pub fn hash_of_files(origin: &Origin) -> Hash {
    Hash::of(json!(origin.variables).to_string().as_bytes())
}

fn spans(steps: usize) -> impl Iterator<Item = Range<usize>> {
    let old = steps.saturating_sub(SPANS);
    let length = old.div_ceil(SPANS).max(1);
    let long = (0..old).step_by(length).map(move |first| first..old.min(first + length));
    long.chain((old..steps).map(|step| step..step + 1))
}
