//! What an unfinished store says of one of its states: which vector it is being written from, and whether all of it is.
//!
//! A command that is run again may have solved a step again, and its heads then differ in their last digits. It takes
//! over the state, which fences off the earlier writers, and anybody who was about to finish the store with it.

use std::collections::{BTreeMap, BTreeSet};

use freewheel_model::{Hash, Result};
use serde::{Deserialize, Serialize};
use serde_json::{Map, Value, json};

use super::claim::Claim;
use crate::{invalid, results::WellFlows};

/// What has been written of one state.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Record {
    /// What the store will say of where the state came from.
    pub attributes: Map<String, Value>,
    /// By their paths within the store. Format 6 had only heads, and left out their folder.
    pub chunks: BTreeMap<String, Hash>,
    /// Those of them that other sites wrote, to places of their own.
    #[serde(default)]
    pub elsewhere: BTreeSet<String>,
    #[serde(default)]
    pub wells: WellFlows,
}

impl Record {
    pub(super) fn has(&self, attributes: &Map<String, Value>) -> bool {
        attributes.iter().all(|(name, value)| self.attributes.get(name) == Some(value))
    }
}

#[derive(Serialize, Deserialize)]
pub(super) struct State {
    pub vector: Hash,
    pub record: Option<Record>,
    /// Whether the store had it before its simulation grew.
    #[serde(default)]
    pub is_inherited: bool,
}

impl Claim {
    pub fn state(&self, state: usize) -> Result<Option<State>> {
        let damaged = |why| invalid!("{} is damaged, so remove it: {why}", self.location.name);
        self.location.read(&self.file_of(state))?.map(|it| serde_json::from_slice(&it).map_err(damaged)).transpose()
    }

    pub fn is_writing(&self, state: usize, vector: Hash) -> Result<bool> {
        Ok(self.state(state)?.is_some_and(|state| state.vector == vector))
    }

    /// Whether each state is still being written from, or was written from, the vector that is given for it.
    pub fn has_states(&self, vectors: &[Hash]) -> Result<bool> {
        for (state, &vector) in vectors.iter().enumerate() {
            if !self.is_writing(state, vector)? {
                return Ok(false);
            }
        }
        Ok(true)
    }

    /// Lets a state's chunks be written from this vector. Returns false if the store has been finished without it.
    pub fn open_state(&self, state: usize, vector: Hash) -> Result<bool> {
        let is_set = self.is_writing(state, vector)?
            || self.set(state, State { vector, record: None, is_inherited: false }, || Ok(!self.is_finished()?))?;
        // Asked last. Whoever finishes the store later than this sees the state, and gives up.
        match self.is_finished()? {
            true => Ok(self.state(state)?.is_some_and(|it| it.vector == vector && it.record.is_some())),
            false if is_set => Ok(true),
            false => Err(self.lost()),
        }
    }

    pub fn record_state(&self, state: usize, vector: Hash, record: Record) -> Result<()> {
        let is_set = self.set(state, State { vector, record: Some(record), is_inherited: false }, || {
            self.is_writing(state, vector)
        })?;
        if is_set || self.is_finished()? { Ok(()) } else { Err(self.lost()) }
    }

    fn set(&self, state: usize, to: State, holds: impl Fn() -> Result<bool>) -> Result<bool> {
        let file = self.file_of(state);
        let is_set = self.location.write_while(&file, json!(to).to_string(), || Ok(holds()? && self.stands()?))?;
        if is_set {
            self.location.void_drafts()?;
        } else if !self.stands()? {
            self.location.remove(&file)?;
        }
        Ok(is_set)
    }

    pub(super) fn file_of(&self, state: usize) -> String {
        file_of(&self.marker(), state)
    }
}

pub(super) fn file_of(marker: &str, state: usize) -> String {
    format!("{marker}-{state}.json")
}
