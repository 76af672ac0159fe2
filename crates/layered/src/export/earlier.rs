//! Keeping a finished store readable while it grows, wherever that stops.
//!
//! Readers go by the description of the whole, which has those of all variables. New states lie beyond what that shows. So before
//! anything that it does show is written again, it is made to point elsewhere: to copies of the coordinates, and to fewer times.

use bytes::Bytes;
use freewheel_model::Result;
use serde_json::Value;

use super::{DESCRIPTION, WRITES_AT_ONCE, claim::Claim};
use crate::{
    location::side_by_side,
    results::{Label, Variable},
    seal::Seal,
};

/// Zarr may name a chunk `c.0` as well as `c/0`, so a variable's folder has room for a copy.
const ASIDE: &str = ".";

/// The store that an earlier export has finished at a claim's place.
pub(super) struct Earlier<'a> {
    claim: &'a Claim,
    text: Bytes,
    root: Value,
}

impl Claim {
    pub(super) fn earlier(&self) -> Result<Option<Earlier<'_>>> {
        let earlier = |text: Bytes| Some(Earlier { claim: self, root: serde_json::from_slice(&text).ok()?, text });
        Ok(self.location.read(DESCRIPTION)?.and_then(earlier).filter(|it| !self.has_written(&it.root)))
    }

    /// A folder that no export has put here. The seals tell, since xarray lists what a user adds in the description of the whole.
    /// An export that `has_begun` may have made any variable of its own.
    pub(super) fn stray_variable(&self, has_begun: bool) -> Result<Option<String>> {
        let Some(seal) = Seal::read(&self.location, "time")? else { return Ok(None) };
        let is_own = |name: &str| Variable::stored_as(name).is_some() || Label::is_named(name);
        Ok(self.location.top()?.folders.into_iter().find(|name| !(is_own(name) && (has_begun || seal.lists(name)))))
    }

    /// To be called once the store is finished.
    pub(super) fn remove_what_was_set_aside(&self) -> Result<()> {
        for name in self.location.top()?.folders.iter().filter(|name| Variable::stored_as(name).is_none()) {
            for file in self.location.files_under(name)? {
                if file.starts_with(&format!("c{ASIDE}")) && self.stands()? {
                    self.location.remove(&format!("{name}/{file}"))?;
                }
            }
        }
        Ok(())
    }
}

impl Earlier<'_> {
    pub fn states(&self) -> usize {
        self.root["consolidated_metadata"]["metadata"]["time"]["shape"][0].as_u64().unwrap_or(0) as usize
    }

    /// Makes it show only so many states, and none of the files that finishing the store writes again.
    pub fn set_aside(self, states: usize) -> Result<()> {
        let (shown, Self { claim, text, mut root }) = (self.states(), self);
        // If another worker has done this meanwhile, these writes have no effect.
        let is_as_found = || Ok(claim.stands()? && claim.location.read(DESCRIPTION)?.as_ref() == Some(&text));
        let write = |(file, bytes): &(String, Bytes)| claim.location.write_while(file, bytes.clone(), is_as_found);
        let (mut descriptions, folders) = (Vec::new(), claim.location.top()?.folders);
        // A variable that a user has added and removed again is still listed.
        if let Some(listed) = root["consolidated_metadata"]["metadata"].as_object_mut() {
            listed.retain(|name, _| folders.contains(name));
        }
        for (name, array) in root["consolidated_metadata"]["metadata"].as_object_mut().into_iter().flatten() {
            let dimensions = array["dimension_names"].as_array().cloned().unwrap_or_default();
            let time = dimensions.iter().position(|it| it == "time").and_then(|axis| array["shape"].get_mut(axis));
            time.into_iter().for_each(|length| *length = states.into());
            let chunk = |separator| format!("{name}/c{}", format!("{separator}0").repeat(dimensions.len()));
            if let Some(separator) = array.pointer_mut("/chunk_key_encoding/configuration/separator")
                && separator != ASIDE
                && Variable::stored_as(name).is_none()
                && let Some(bytes) = claim.location.read(&chunk("/"))?
            {
                write(&(chunk(ASIDE), bytes))?;
                *separator = ASIDE.into();
            }
            descriptions.push((format!("{name}/{DESCRIPTION}"), array.to_string().into()));
        }
        let attributes = root["attributes"].as_object_mut().into_iter().flat_map(|all| all.values_mut());
        attributes.filter_map(Value::as_array_mut).filter(|it| it.len() == shown).for_each(|it| it.truncate(states));
        let root = Bytes::from(root.to_string());
        if root != text {
            side_by_side(&descriptions, WRITES_AT_ONCE, write).into_iter().collect::<Result<Vec<_>>>()?;
            write(&(DESCRIPTION.into(), root))?;
        }
        claim.location.void_drafts()?;
        if claim.stands()? || claim.is_finished()? { Ok(()) } else { Err(claim.lost()) }
    }
}
