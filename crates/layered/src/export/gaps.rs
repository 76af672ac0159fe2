//! A simulation's states are written in order, and each may then be discarded. So none is added to a store that could never be
//! finished: one that lacks any part of a step whose job has gone.

use std::collections::{BTreeMap, btree_map::Entry};

use freewheel_model::{Error, Result};
use serde_json::{Map, Value};

use super::{Export, claim::Claim, split};
use crate::{invalid, seal::files_of};

impl Export {
    /// `previous` are attributes of the last states before this one. A step that has been deleted is known by its `job`.
    pub(super) fn check_has_no_gap(&self, claim: &Claim, state: usize, previous: &[Map<String, Value>]) -> Result<()> {
        let gap = self.lineage.map(|_| self.gap_before(claim, state, previous)).transpose()?.flatten();
        let Some(gap) = gap else { return Ok(()) };
        // The states' files also go when the claim ends.
        if claim.is_finished()? || !claim.stands()? {
            return Ok(());
        }
        // A claim that has added nothing would only stand in the way of the right one.
        let shown = claim.earlier()?.map_or(0, |earlier| earlier.states());
        if (shown..self.states()).all(|state| claim.state(state).is_ok_and(|it| it.is_none())) {
            claim.release()?;
        }
        Err(gap)
    }

    fn gap_before(&self, claim: &Claim, state: usize, previous: &[Map<String, Value>]) -> Result<Option<Error>> {
        let mut files = BTreeMap::new();
        for (before, expected) in (0..state).rev().zip(previous.iter().rev()) {
            let record = match claim.state(before)?.map(|it| it.record) {
                Some(_) if !expected.contains_key("job") => continue,
                Some(Some(record)) if record.has(expected) => record,
                Some(Some(_)) => return Ok(Some(self.is_from_another_run(before))),
                _ => return Ok(Some(self.lacks(before))),
            };
            for (name, file) in record.chunks.keys().filter(|it| !record.elsewhere.contains(*it)).map(|it| split(it)) {
                let found = match files.entry(name.to_owned()) {
                    Entry::Vacant(entry) => entry.insert(files_of(&claim.location, name)?),
                    Entry::Occupied(entry) => entry.into_mut(),
                };
                // A listing may lag behind what is there.
                if !found.contains(file) && claim.location.size(&format!("{name}/{file}"))?.is_none() {
                    let store = &self.store;
                    return Ok(Some(invalid!(
                        "{store} has lost {name}/{file}, whose step was deleted; put that file back"
                    )));
                }
            }
        }
        Ok(None)
    }
}
