//! The rule for a store with no seal: it is read only if it lists its variables, has them all, and has every chunk.
//!
//! Zarr's writers may leave out a chunk that holds only the fill value, and a model need not have every variable. So
//! without a seal nothing that is absent can be told from something that was lost.

use std::collections::BTreeSet;

use freewheel_model::{Error, Result};
use serde_json::Value;

use crate::{
    description::as_json, folder::Folder, invalid, location::Location, partial::has_earlier_declaration,
    seal::files_of, store::Store,
};

impl Folder {
    /// Refuses an unsealed store unless it has just the variables that it lists.
    pub fn check_has_its_variables(&self) -> Result<()> {
        if !self.seals.is_empty() {
            return Ok(());
        }
        let listed = self.declared.clone().map_or_else(|| consolidated(&self.location), |it| Ok(Some(it)))?;
        let Some(listed) = listed else {
            return Err(self.unproven("it has no consolidated metadata, so a lost variable would not be missed"));
        };
        if let Some(lost) = listed.difference(&self.variables).next() {
            return Err(lost_variable(lost));
        }
        let unlisted = self.variables.difference(&listed).next();
        unlisted.map_or(Ok(()), |name| Err(self.unproven(&format!("its list of variables leaves out {name}"))))
    }

    /// The refusal of a chunk that is absent from an unsealed store.
    pub fn lacks(&self, variable: &str, file: &str) -> Error {
        self.unproven(&format!("{variable} lacks its chunk {file}, which may have been lost or left out as empty"))
    }

    fn unproven(&self, doubt: &str) -> Error {
        let name = &self.location.name;
        if self.declared.is_some() {
            invalid!("{doubt}; copy the store again")
        } else if has_earlier_declaration(&self.location, &self.variables).unwrap_or(false) {
            invalid!("{doubt}. An earlier version declared this copy partial; run `freewheel seal --partial` on {name}")
        } else if name.ends_with(".zip") {
            invalid!(
                "{doubt}. If the store is as it was written, unpack it, run `freewheel seal` on it, and zip it again"
            )
        } else {
            invalid!("{doubt}. If the store is as it was written, run `freewheel seal` on {name}")
        }
    }
}

impl Store {
    /// Refuses an unsealed store that lacks any chunk, but for a partial copy. This lists all files, so it is done when a
    /// store is first named. Whoever meets an absent chunk later is refused by the [`Folder`].
    pub fn check_has_every_chunk(&self) -> Result<()> {
        let Folder { location, seals, declared, .. } = &*self.folder;
        for variable in self.variables().filter(|_| seals.is_empty() && declared.is_none()) {
            if let Some(file) = variable.absent_from(&files_of(location, &variable.name)?)?.next() {
                return Err(self.folder.lacks(&variable.name, &file));
            }
        }
        Ok(())
    }
}

/// No seal is offered, since the loss is certain.
pub(crate) fn lost_variable(name: &str) -> Error {
    invalid!(
        "it lists the variable {name}, but has lost it; copy the store again or, if that was meant, update the list with \
         `zarr.consolidate_metadata`"
    )
}

/// The arrays at the top of a store, by its consolidated metadata, if it has any.
pub(crate) fn consolidated(location: &Location) -> Result<Option<BTreeSet<String>>> {
    let list = |text: &[u8], path| match serde_json::from_slice::<Value>(&as_json(text)).ok()?.pointer_mut(path)?.take()
    {
        Value::Object(list) => Some(list),
        _ => None,
    };
    let is_at_top = |name: &String| !name.contains('/');
    if let Some(text) = location.read("zarr.json")? {
        let nodes = list(&text, "/consolidated_metadata/metadata");
        let arrays = nodes.map(|nodes| nodes.into_iter().filter(|(_, node)| node["node_type"] == "array"));
        return Ok(arrays.map(|arrays| arrays.map(|(name, _)| name).filter(is_at_top).collect()));
    }
    let Some(files) = location.read(".zmetadata")?.and_then(|text| list(&text, "/metadata")) else { return Ok(None) };
    // In version 2 the store's attributes, which may hold its map projection, are a file of their own.
    if files.contains_key(".zattrs") && location.size(".zattrs")?.is_none() {
        return Err(invalid!("it has lost its file .zattrs; copy the store again"));
    }
    Ok(Some(
        files.keys().filter_map(|file| Some(file.strip_suffix("/.zarray")?.to_owned())).filter(is_at_top).collect(),
    ))
}
