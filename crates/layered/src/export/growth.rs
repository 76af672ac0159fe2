//! Adding to a finished store, when the simulation that wrote it has grown. No other store is ever written to again.
//!
//! A finished store keeps the records of its states, which the next claim inherits. Only its last state is ever replaced, if that was
//! kept just for being the last, and only once all others are written. It [can be read](super::earlier) all the while.
//!
//! An export that stopped half-way is the *forerunner* of the next, which has another token if the simulation has grown or
//! been mended meanwhile. Its states are inherited too, since their jobs may be gone.

use std::collections::BTreeSet;

use freewheel_model::{Error, Hash, Result};
use serde::{Deserialize, Serialize};
use serde_json::{Map, Value, json};

use super::{
    DESCRIPTION, Export, Opened, Record,
    claim::{Claim, LOCK, lock_at, markers_of, spent_markers},
    split,
    state::{State, file_of},
};
use crate::{
    invalid,
    location::Location,
    results::{Variable, When},
};

/// It lies with the coordinate `time`, where readers of Zarr do not look.
pub(super) const RECORDS: &str = "freewheel-states";

/// With a claim's marker, it names the file that has the export's lineage and times.
const PEDIGREE: &str = "-lineage";

/// A lineage, its times and their steps. Up to format 8 the steps were not recorded.
#[derive(Serialize, Deserialize)]
struct Pedigree(Hash, Vec<f64>, #[serde(default)] Vec<u32>);

#[derive(Serialize, Deserialize)]
struct Finished {
    lineage: Hash,
    last_time: f64,
    /// The times that were asked for, and so must stay. Up to format 8 they were not recorded.
    #[serde(default)]
    wanted_times: Option<Vec<f64>>,
    /// If they were not: those before the last, all of which were asked for.
    #[serde(skip)]
    earlier_times: Vec<f64>,
    states: Vec<State>,
}

impl Export {
    fn times(&self) -> &[f64] {
        if let When::Along(times) = &self.when { times } else { &[] }
    }

    /// What the store of a simulation keeps once it is finished.
    pub(super) fn records_to_keep(&self, vectors: &[Hash], records: &[Record]) -> Option<Value> {
        let state =
            |(&vector, record): (_, &Record)| State { vector, record: Some(record.clone()), is_inherited: true };
        let states = vectors.iter().zip(records).map(state).collect();
        let (&last_time, others) = self.times().split_last()?;
        let wanted_times = Some(if self.wants_last_time { self.times() } else { others }.into());
        Some(json!(Finished { lineage: self.lineage?, last_time, wanted_times, earlier_times: Vec::new(), states }))
    }

    /// The job of a last state that this export would replace, if the store does not say whether that was asked for.
    pub fn job_in_doubt(&self) -> Result<Option<u64>> {
        let Some(location) = Location::if_present(&self.store)? else { return Ok(None) };
        let is_in_doubt = |it: &Finished| it.wanted_times.is_none() && !self.times().contains(&it.last_time);
        let last = Finished::read(&location)?.filter(is_in_doubt).and_then(|mut it| it.states.pop()?.record);
        Ok(last.and_then(|it| it.attributes.get("job")?.as_u64()))
    }

    /// Their markers.
    pub(super) fn forerunners(&self) -> Result<Vec<String>> {
        let Some(lineage) = self.lineage else { return Ok(Vec::new()) };
        let Some(location) = Location::if_present(&self.store)? else { return Ok(Vec::new()) };
        let (top, times) = (location.top()?, self.times());
        let mut markers = BTreeSet::from_iter(spent_markers(&location, &top)?);
        // A mend may move the times of steps that were not certified, and so were not written.
        let leads_here = |marker: &str, pedigree: Option<Pedigree>| {
            let Some(Pedigree(_, its_times, its_steps)) = pedigree.filter(|it| it.0 == lineage) else {
                return Ok(false);
            };
            if leads_to(&its_times, times) || leads_to(&its_steps, &self.steps) {
                return Ok(true);
            }
            // With statistics the steps to keep follow from the times, so those that were only planned may be others too.
            let has_statistics = Variable::STATISTICS.into_iter().any(|it| self.content.has(it));
            Ok::<_, Error>(
                has_statistics && {
                    let begun = begun_states(&location, marker, &its_times)?;
                    times.starts_with(&its_times[..begun])
                        && its_steps.get(..begun).is_some_and(|it| self.steps.starts_with(it))
                },
            )
        };
        for file in &top.files {
            if let Some(marker) = file.strip_suffix(PEDIGREE)
                && leads_here(marker, location.read(file)?.and_then(|it| serde_json::from_slice(&it).ok()))?
            {
                markers.insert(marker.to_owned());
            }
        }
        // Of one that was stopped as it began, only the lock tells.
        if let Some((marker, pedigree)) = lock_at(&location)?
            && leads_here(&marker, serde_json::from_str(&pedigree).ok())?
        {
            markers.insert(marker);
        }
        Ok(markers.into_iter().filter(|marker| !marker.starts_with(&markers_of(self.token))).collect())
    }

    pub(super) fn pedigree(&self) -> Option<String> {
        let When::Along(times) = &self.when else { return None };
        Some(json!(Pedigree(self.lineage?, times.clone(), self.steps.clone())).to_string())
    }

    /// Ends a forerunner's claim. Its states stay until this export has succeeded it.
    pub(super) fn stop(&self, marker: &str) -> Result<()> {
        let location = Location::open(&self.store)?;
        location.remove(marker)?;
        location.void_drafts()?;
        // Without that file it has only copies, and once the lock has gone nothing would say whose they are.
        if location.size(&format!("{marker}{PEDIGREE}"))?.is_none() {
            remove_files_of(&location, marker)?;
        }
        if lock_at(&location)?.is_some_and(|(locked, _)| locked == marker) {
            location.remove(LOCK)?;
        }
        Ok(())
    }

    /// Lets a claim be a forerunner in its turn, and only then removes what its own have left.
    pub(super) fn succeed(&self, claim: &Claim, forerunners: &[String]) -> Result<()> {
        let Some(text) = self.pedigree() else { return Ok(()) };
        let (location, pedigree) = (&claim.location, claim.marker() + PEDIGREE);
        if location.size(&pedigree)?.is_none() && !location.write_while(&pedigree, text, || claim.stands())? {
            return location.remove(&pedigree);
        }
        forerunners.iter().try_for_each(|marker| remove_files_of(location, marker))
    }

    /// The states that the same simulation has written at this place, if it has begun a store here before it grew.
    pub(super) fn inheritance(&self, location: &Location, forerunners: &[String]) -> Result<Option<Vec<State>>> {
        let states_of = |marker: &String| {
            let read = |at| Ok(location.read(&file_of(marker, at))?.and_then(|it| serde_json::from_slice(&it).ok()));
            let states = (0..self.states()).map(read).map_while(Result::transpose);
            states.map(|it| Ok(State { is_inherited: true, ..it? })).collect::<Result<Vec<_>>>()
        };
        // One that was stopped while states were copied or removed has too few.
        let all = forerunners.iter().map(states_of).collect::<Result<Vec<_>>>()?;
        let most = all.into_iter().max_by_key(Vec::len);
        if self.lineage.is_none() || location.size(DESCRIPTION)?.is_none() {
            return Ok(most);
        }
        let Some(finished) = Finished::read(location)? else { return Ok(most.filter(|it| !it.is_empty())) };
        let is_ours = |it: &Finished| {
            Some(it.lineage) == self.lineage
                && Some(&it.last_time) < self.times().last()
                && Some(&it.last_time) <= self.times().get(it.states.len().saturating_sub(1))
                && self.times().starts_with(it.wanted_times.as_ref().unwrap_or(&it.earlier_times))
        };
        let most = most.filter(|it| it.len() >= finished.states.len());
        Ok(most.or(is_ours(&finished).then_some(finished.states)))
    }

    /// To be called before a state is written from this vector. The earlier store must not show it as its own.
    pub(super) fn disinherit(
        &self,
        claim: &Claim,
        (state, vector): (usize, Hash),
        previous: &Map<String, Value>,
        has_written_the_rest: bool,
    ) -> Result<Opened> {
        let replaced = claim.state(state)?.filter(|it| it.is_inherited && it.vector != vector);
        let Some(record) = replaced.and_then(|it| it.record) else { return Ok(Opened::Now) };
        let showing = claim.earlier()?.filter(|earlier| state < earlier.states());
        let refuse = |state: usize| {
            // A claim that has added nothing would only stand in the way of the right one.
            if showing.as_ref().is_some_and(|it| claim.state(it.states()).is_ok_and(|added| added.is_none())) {
                claim.release()?;
            }
            Err(invalid!(
                "{} cannot grow: its state {state} is from another run of this simulation; give another store",
                self.store
            ))
        };
        let outgrown = Finished::read(&claim.location)?.and_then(|it| it.outgrown_by(self.times()));
        // The outgrown state is replaced last, so it may still be there when a forerunner's last is replaced in its turn.
        if let Some(before) = state.checked_sub(1)
            && !claim
                .state(before)?
                .is_some_and(|it| outgrown == Some((before, it.vector)) || it.record.is_some_and(|it| it.has(previous)))
        {
            return refuse(before);
        }
        if showing.is_some() && outgrown.is_none_or(|(last, _)| last != state) {
            return refuse(state);
        }
        match showing {
            Some(_) if !has_written_the_rest => return Ok(Opened::Last),
            Some(earlier) => earlier.set_aside(state)?,
            None => {}
        }
        if !claim.is_finished()? {
            for (name, file) in record.chunks.keys().map(|chunk| split(chunk)) {
                claim.location.remove(&format!("{name}/{file}"))?;
            }
        }
        Ok(Opened::Now)
    }
}

/// Whether a simulation has begun or finished a store here.
pub(super) fn has_steps(location: &Location) -> Result<bool> {
    Ok(location.top()?.files.iter().any(|it| it.ends_with(PEDIGREE)) || Finished::read(location)?.is_some())
}

/// How many of an unfinished export's `times` it has begun to write or has inherited, up to the last that it has.
fn begun_states(location: &Location, marker: &str, times: &[f64]) -> Result<usize> {
    let outgrown = Finished::read(location)?.and_then(|it| it.outgrown_by(times));
    for at in (0..times.len()).rev() {
        let is_outgrown = |it: State| outgrown == Some((at, it.vector));
        if location.read(&file_of(marker, at))?.is_some_and(|it| !serde_json::from_slice(&it).is_ok_and(is_outgrown)) {
            return Ok(at + 1);
        }
    }
    Ok(0)
}

/// In the order of their names, so the first state comes first, and the pedigree last.
fn remove_files_of(location: &Location, marker: &str) -> Result<()> {
    location.top()?.files.iter().filter(|it| it.starts_with(marker)).try_for_each(|it| location.remove(it))
}

/// Whether the later has all of the earlier, but for a last that may have been kept just for being the last.
fn leads_to<T: PartialOrd>(earlier: &[T], later: &[T]) -> bool {
    let fits = |(last, others)| Some(last) <= later.last() && later.starts_with(others);
    earlier.len() <= later.len() && earlier.split_last().is_some_and(fits)
}

impl Finished {
    /// The place and the vector of its last state, if that was kept just for being the last, and is at none of these times.
    fn outgrown_by(&self, times: &[f64]) -> Option<(usize, Hash)> {
        let last = self.states.len().checked_sub(1)?;
        (Some(&self.last_time) < times.get(last)).then_some((last, self.states[last].vector))
    }

    fn read(location: &Location) -> Result<Option<Self>> {
        let records = location.read(&format!("time/{RECORDS}"))?;
        let Some(mut finished) = records.and_then(|it| serde_json::from_slice::<Self>(&it).ok()) else {
            return Ok(None);
        };
        if finished.wanted_times.is_none() {
            let bytes = location.read("time/c/0")?.unwrap_or_default();
            let mut times = Vec::from_iter(bytes.as_chunks().0.iter().copied().map(f64::from_le_bytes));
            if times.len() == finished.states.len() && times.pop() == Some(finished.last_time) {
                finished.earlier_times = times;
            }
        }
        Ok(Some(finished))
    }
}
