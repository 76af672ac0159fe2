//! Partial copies: a site's copy of a store may leave out chunks that only other sites read.
//!
//! Zarr also deletes a chunk that is set to the fill value. If a user has done that to the copy which they mean, another
//! site's old chunk must not stand in for it. Both leave the same files, so a partial copy lists what it leaves out.

use std::collections::BTreeSet;

use freewheel_model::{Error, Hash, Result};
use serde::{Deserialize, Serialize};

use crate::{folder::Folder, invalid, seal::files_of, store::Store};

/// In the folder of each variable that lacks some chunks. It is no part of what copies are compared by.
pub(crate) const LEFT_OUT_FILE: &str = "freewheel-left-out.json";

#[derive(Serialize, Deserialize)]
struct LeftOut {
    /// The hash of the variable, if it is sealed.
    seal: Option<Hash>,
    chunks: BTreeSet<String>,
}

/// Declares that every chunk which this copy now lacks was left out of it, and returns their number.
pub fn declare_partial(path: &str) -> Result<usize> {
    let (store, mut lists) = (Store::open(path, None)?, Vec::new());
    let Folder { location, seals, .. } = &*store.folder;
    for variable in store.variables() {
        let (name, seal) = (&variable.name, seals.get(&variable.name));
        let (held, sealed) = (files_of(location, name)?, seal.map(|seal| seal.files()));
        // With no seal, those that are empty in every copy are listed too.
        let is_left_out = |file: &String| !held.contains(file) && sealed.as_ref().is_none_or(|it| it.contains(file));
        let chunks = BTreeSet::from_iter(variable.chunks(&[])?.map(|chunk| chunk.file).filter(is_left_out));
        let is_read_everywhere = ["active", "y", "x", "dy", "dx"].contains(&name.as_str())
            || ["y", "x"].iter().all(|axis| variable.length(axis).is_none());
        if !is_read_everywhere {
            lists.push((format!("{name}/{LEFT_OUT_FILE}"), LeftOut { seal: seal.map(|seal| seal.hash), chunks }));
        } else if let Some(file) = chunks.first().filter(|_| seal.is_some()) {
            return Err(invalid!(
                "{name} has lost its file {file}, and even a partial copy needs all of {name}; copy it again"
            ));
        }
    }
    for (file, list) in &lists {
        match list.chunks.is_empty() {
            true => location.remove(file)?,
            false => location.write(file, serde_json::to_vec(list).expect("it is plain data"))?,
        }
    }
    Ok(lists.iter().map(|(_, list)| list.chunks.len()).sum())
}

/// The chunks of a variable that a copy with these files is declared to leave out. A declaration lapses once the copy
/// gets one of them, or another seal, since it then tells of an earlier copy.
pub(crate) fn left_out(folder: &Folder, variable: &str, held: &BTreeSet<String>) -> Result<BTreeSet<String>> {
    let bytes = folder.location.read(&format!("{variable}/{LEFT_OUT_FILE}"))?;
    let seal = folder.seals.get(variable).map(|seal| seal.hash);
    // A damaged one declares nothing, and the refusal that follows has the cure.
    let list = bytes.and_then(|bytes| serde_json::from_slice::<LeftOut>(&bytes).ok());
    Ok(list
        .filter(|list| list.seal == seal && list.chunks.is_disjoint(held))
        .map(|list| list.chunks)
        .unwrap_or_default())
}

/// The refusal of a copy that is meant, and lacks a file without saying so.
pub(crate) fn undeclared(site: &str, variable: &str, file: &str) -> Error {
    invalid!(
        "in the store's copy at {site}, {variable} has lost its file {file}, as happens to a chunk that is set to the fill \
         value. If that change is meant, run `freewheel seal` on this copy, and send it to every site. If the chunk was \
         left out because only other sites read it, run `freewheel seal --partial` on this copy"
    )
}

pub(crate) fn alone(variable: &str) -> Error {
    invalid!(
        "a copy of the store is declared to be partial, and no copy that is read has the chunks of {variable} which it \
         leaves out. Use a whole copy or, if this one is whole, delete its files named {LEFT_OUT_FILE}"
    )
}

pub(crate) fn left_out_by_all(variable: &str, file: &str) -> Error {
    invalid!(
        "every copy of the store is declared to leave out the file {variable}/{file}, and with no seal it is not known \
         whether that chunk is empty. Run `freewheel seal` on the whole store, and make the partial copies from that"
    )
}
