//! Adding to a finished store, when the simulation that wrote it has grown. No other store is ever written to again.
//!
//! A finished store keeps the records of its states, which the next claim inherits. It can be read as it was until one of those
//! is replaced, as the last is if it was kept only for being the last.
//!
//! An export that stopped half-way is the *forerunner* of the next, which has another token if the simulation has grown or
//! been mended meanwhile. Its states are inherited too, since their jobs may be gone.

use freewheel_model::{Hash, Result};
use serde::{Deserialize, Serialize};
use serde_json::{Map, Value, json};

use super::{
    DESCRIPTION, Export, Record,
    claim::{Claim, LOCK, markers_of},
    split,
    state::{State, file_of},
};
use crate::{invalid, location::Location, results::When};

/// It lies with the coordinate `time`, where readers of Zarr do not look.
pub(super) const RECORDS: &str = "freewheel-states";

/// With a claim's marker, it names the file that has the export's lineage and times.
const PEDIGREE: &str = "-lineage";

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

    /// Ends the claims of its forerunners, and returns their markers. Their states stay until it has succeeded them.
    pub(super) fn stop_forerunners(&self) -> Result<Vec<String>> {
        let mut markers = Vec::new();
        let (Some(lineage), When::Along(times)) = (self.lineage, &self.when) else { return Ok(markers) };
        let Some(location) = Location::if_present(&self.store)? else { return Ok(markers) };
        let leads_here = |(its, earlier): (Hash, Vec<f64>)| {
            let fits = |(last, others)| Some(last) <= times.last() && times.starts_with(others);
            its == lineage && earlier.len() <= times.len() && earlier.split_last().is_some_and(fits)
        };
        for file in location.top()?.files.iter().filter(|file| !file.starts_with(&markers_of(self.token))) {
            if let Some(marker) = file.strip_suffix(PEDIGREE)
                && location.read(file)?.and_then(|it| serde_json::from_slice(&it).ok()).is_some_and(leads_here)
            {
                location.remove(marker)?;
                location.void_drafts()?;
                if location.read(LOCK)?.is_some_and(|lock| lock == marker.as_bytes()) {
                    location.remove(LOCK)?;
                }
                markers.push(marker.to_owned());
            }
        }
        Ok(markers)
    }

    /// Lets a claim be a forerunner in its turn, and only then removes what its own have left.
    pub(super) fn succeed(&self, claim: &Claim, forerunners: &[String]) -> Result<()> {
        let (Some(lineage), When::Along(times)) = (self.lineage, &self.when) else { return Ok(()) };
        let (location, pedigree) = (&claim.location, claim.marker() + PEDIGREE);
        if location.size(&pedigree)?.is_none()
            && !location.write_while(&pedigree, json!((lineage, times)).to_string(), || claim.stands())?
        {
            return location.remove(&pedigree);
        }
        for marker in forerunners {
            // In the order of their names, the pedigree comes last.
            location.top()?.files.iter().filter(|it| it.starts_with(marker)).try_for_each(|it| location.remove(it))?;
        }
        Ok(())
    }

    /// The states that the same simulation has written at this place, if it has begun a store here before it grew.
    pub(super) fn inheritance(&self, location: &Location, forerunners: &[String]) -> Result<Option<Vec<State>>> {
        let states_of = |marker: &String| {
            let read = |at| Ok(location.read(&file_of(marker, at))?.and_then(|it| serde_json::from_slice(&it).ok()));
            let states = (0..self.states()).map(read).map_while(Result::transpose);
            states.map(|it| Ok(State { is_inherited: true, ..it? })).collect::<Result<Vec<_>>>()
        };
        // There are several only if one was stopped while it removed another's files.
        let all = forerunners.iter().map(states_of).collect::<Result<Vec<_>>>()?;
        if let Some(states) = all.into_iter().max_by_key(Vec::len) {
            return Ok(Some(states));
        } else if self.lineage.is_none() || location.size(DESCRIPTION)?.is_none() {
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
    pub(super) fn disinherit(&self, state: usize, vector: Hash, previous: &Map<String, Value>) -> Result<()> {
        let replaced = self.state(state)?.filter(|it| it.is_inherited && it.vector != vector);
        let Some(record) = replaced.and_then(|it| it.record) else { return Ok(()) };
        if let Some(before) = state.checked_sub(1)
            && !self.state(before)?.and_then(|it| it.record).is_some_and(|it| it.has(previous))
        {
            return Err(invalid!(
                "{} cannot grow: its state {before} is from another run of this simulation, and this run's has been \
                 deleted; give another store",
                self.location.name
            ));
        }
        if !self.is_finished()? {
            self.location.remove(DESCRIPTION)?;
            for (name, file) in record.chunks.keys().map(|chunk| split(chunk)) {
                self.location.remove(&format!("{name}/{file}"))?;
            }
        }
        Ok(())
    }
}
