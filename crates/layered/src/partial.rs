//! Partial copies: a site's copy of a store may leave out chunks that only other sites read.
//!
//! Zarr empties a chunk by deleting its file, so emptying one that a copy leaves out would change nothing, and another
//! site's old chunk would be solved. A partial copy therefore keeps its descriptions under [other names](hidden), where no
//! other program finds them. One that has a plain description again counts as whole.

use std::collections::BTreeSet;

use freewheel_model::{Error, Result};
use serde::Deserialize;

use crate::{folder::variables_at, invalid, location::Location, seal::files_of, store::Store};

/// At the top of a partial copy. It lists the variables, as a seal or consolidated metadata would.
const DECLARATION: &str = "freewheel-partial.json";

/// The files without which Zarr opens nothing.
const DESCRIPTIONS: [&str; 4] = ["zarr.json", ".zarray", ".zgroup", ".zmetadata"];
const PREFIX: &str = "freewheel-partial.";

/// Up to format 11 a copy was declared by this file, in the folder of each variable that lacks chunks.
pub(crate) const EARLIER_LIST: &str = "freewheel-left-out.json";

/// The path that a description has in a partial copy. Other files have their own.
pub(crate) fn hidden(path: &str) -> Option<String> {
    let (folder, name) = path.split_at(path.rfind('/').map_or(0, |at| at + 1));
    DESCRIPTIONS.contains(&name).then(|| format!("{folder}{PREFIX}{name}"))
}

/// The plain name of a hidden description.
pub(crate) fn shown(name: &str) -> Option<&str> {
    name.strip_prefix(PREFIX).filter(|name| DESCRIPTIONS.contains(name))
}

enum Copy {
    Whole,
    /// With these variables.
    Partial(BTreeSet<String>),
    /// Declared, but with some plain descriptions: another program has written to it, or the declaration was cut short.
    Mixed(BTreeSet<String>),
}

impl Copy {
    fn at(location: &Location) -> Result<Self> {
        let Some(text) = location.read(DECLARATION)? else { return Ok(Self::Whole) };
        let variables = serde_json::from_slice(&text)
            .map_err(|why| invalid!("its {DECLARATION} is damaged ({why}); copy the store again"))?;
        let folders = folders(&variables);
        let mut plain = 0;
        for (_, found) in location.for_each(&folders, |folder| plain_descriptions(location, folder)) {
            plain += usize::from(!found?.is_empty());
        }
        Ok(match plain {
            0 => Self::Partial(variables),
            _ if plain == folders.len() => Self::Whole,
            _ => Self::Mixed(variables),
        })
    }
}

/// The start of each path at the top of a store, and in each of these variables.
fn folders(variables: &BTreeSet<String>) -> BTreeSet<String> {
    variables.iter().map(|name| format!("{name}/")).chain([String::new()]).collect()
}

fn plain_descriptions(location: &Location, folder: &str) -> Result<Vec<String>> {
    let paths = DESCRIPTIONS.iter().map(|name| format!("{folder}{name}"));
    paths.filter_map(|path| location.size(&path).map(|size| size.map(|_| path)).transpose()).collect()
}

/// A store's files, with the variables that it declares if it is a partial copy.
pub(crate) fn open(name: &str) -> Result<(Location, Option<BTreeSet<String>>)> {
    let location = Location::open(name)?;
    match Copy::at(&location)? {
        Copy::Whole => Ok((location, None)),
        Copy::Partial(variables) => Ok((location.with_hidden_descriptions(), Some(variables))),
        Copy::Mixed(_) => Err(invalid!(
            "it is a partial copy, and another program has written to it; make the change in a whole copy, and copy that \
             again. If `freewheel seal --partial` was cut short, run it again"
        )),
    }
}

/// Declares that every chunk which this copy now lacks was left out of it, and returns their number.
pub fn declare_partial(path: &str) -> Result<usize> {
    let location = Location::open(path)?;
    let variables = match Copy::at(&location)? {
        Copy::Partial(variables) | Copy::Mixed(variables) => variables,
        Copy::Whole => count_left_out(path).and_then(|_| variables_at(&location))?,
    };
    location.write(DECLARATION, serde_json::to_vec(&variables).expect("it is plain data"))?;
    for folder in folders(&variables) {
        let plain = plain_descriptions(&location, &folder)?;
        for path in &plain {
            let text = location.read(path)?.ok_or_else(|| invalid!("{path} changed while it was being read"))?;
            location.write(&hidden(path).expect("it is a description"), text)?;
        }
        for path in plain.into_iter().chain([format!("{folder}{EARLIER_LIST}")]) {
            location.remove(&path)?;
        }
    }
    count_left_out(path)
}

/// Refuses a copy that lacks what every site reads.
fn count_left_out(path: &str) -> Result<usize> {
    let (store, mut count) = (Store::open_unproven(path)?, 0);
    for variable in store.variables() {
        let (name, held) = (&variable.name, files_of(&store.folder.location, &variable.name)?);
        let sealed = store.folder.seals.get(name).map(|seal| seal.files());
        let left_out = variable.absent_from(&held)?.filter(|file| sealed.as_ref().is_none_or(|it| it.contains(file)));
        let left_out = Vec::from_iter(left_out);
        let is_read_everywhere = ["active", "y", "x", "dy", "dx"].contains(&name.as_str())
            || ["y", "x"].iter().all(|axis| variable.length(axis).is_none());
        if let Some(file) = left_out.first().filter(|_| is_read_everywhere) {
            return Err(invalid!(
                "{name} has lost its file {file}, and even a partial copy needs all of {name}; seal the whole store, and \
                 copy it again"
            ));
        }
        count += left_out.len();
    }
    Ok(count)
}

/// Whether a copy still lacks the chunks that it was declared to leave out up to format 11. A seal would make them empty.
pub(crate) fn has_earlier_declaration(location: &Location, variables: &BTreeSet<String>) -> Result<bool> {
    #[derive(Deserialize)]
    struct List {
        chunks: BTreeSet<String>,
    }
    for variable in variables {
        let text = location.read(&format!("{variable}/{EARLIER_LIST}"))?;
        if let Some(List { chunks }) = text.and_then(|text| serde_json::from_slice(&text).ok())
            && chunks.is_disjoint(&files_of(location, variable)?)
        {
            return Ok(true);
        }
    }
    Ok(false)
}

/// The refusal of a sealed copy that is meant, and lacks a file without saying so.
pub(crate) fn undeclared(site: &str, variable: &str, file: &str) -> Error {
    invalid!(
        "in the store's copy at {site}, {variable} has lost its file {file}, as happens to a chunk that is set to the fill \
         value. If that change is meant, run `freewheel seal` on this copy, and send it to every site. If the chunk was \
         left out because only other sites read it, run `freewheel seal --partial` on this copy"
    )
}

pub(crate) fn is_needed(variable: &str, file: &str) -> Error {
    invalid!(
        "this copy of the store is declared to be partial, and leaves out the file {variable}/{file}, which is needed \
         here; copy the whole store over it, sealed"
    )
}
