//! Adding to a finished store, when the simulation that wrote it has grown. No other store is ever written to again.
//!
//! A finished store keeps the records of its states, which the next claim inherits. It can be read as it was until one of those
//! is replaced, as the last is if it was kept only for being the last.

use freewheel_model::{Hash, Result};
use serde::{Deserialize, Serialize};
use serde_json::{Value, json};

use super::{DESCRIPTION, Export, Record, claim::Claim, split, state::State};
use crate::{location::Location, results::When};

/// It lies with the coordinate `time`, where readers of Zarr do not look.
pub(super) const RECORDS: &str = "freewheel-states";

#[derive(Serialize, Deserialize)]
struct Finished {
    lineage: Hash,
    last_time: f64,
    states: Vec<State>,
}

impl Export {
    fn last_time(&self) -> Option<f64> {
        if let When::Along(times) = &self.when { times.last().copied() } else { None }
    }

    /// What the store of a simulation keeps once it is finished.
    pub(super) fn records_to_keep(&self, vectors: &[Hash], records: &[Record]) -> Option<Value> {
        let state =
            |(&vector, record): (_, &Record)| State { vector, record: Some(record.clone()), is_inherited: true };
        let states = vectors.iter().zip(records).map(state).collect();
        Some(json!(Finished { lineage: self.lineage?, last_time: self.last_time()?, states }))
    }

    /// The states of the store at this place, if the same simulation finished it at an earlier time.
    pub(super) fn inheritance(&self, location: &Location) -> Result<Option<Vec<State>>> {
        if self.lineage.is_none() || location.size(DESCRIPTION)?.is_none() {
            return Ok(None);
        }
        let earlier =
            location.read(&format!("time/{RECORDS}"))?.and_then(|it| serde_json::from_slice::<Finished>(&it).ok());
        let is_ours = |it: &Finished| Some(it.lineage) == self.lineage && Some(it.last_time) < self.last_time();
        Ok(earlier.filter(is_ours).map(|it| it.states).filter(|states| states.len() <= self.states()))
    }
}

impl Claim {
    /// To be called before a state is written from this vector. The earlier store must not show it as its own.
    pub(super) fn disinherit(&self, state: usize, vector: Hash) -> Result<()> {
        let replaced = self.state(state)?.filter(|it| it.is_inherited && it.vector != vector);
        let Some(record) = replaced.and_then(|it| it.record) else { return Ok(()) };
        if !self.is_finished()? {
            self.location.remove(DESCRIPTION)?;
            for (name, file) in record.chunks.keys().map(|chunk| split(chunk)) {
                self.location.remove(&format!("{name}/{file}"))?;
            }
        }
        Ok(())
    }
}
