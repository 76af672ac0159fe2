//! What was read from a store, to be held against what the store had when it was acknowledged.
//!
//! A path may hold other data at any moment, and a variable's hash is of all its files, of which a worker reads only a
//! few. So each reader says which bytes it got, and whoever ordered the work checks those against the variable's list of
//! files. A sealed variable has that list with it, and its reader has done the checking already.

use std::{collections::BTreeMap, sync::Arc};

use freewheel_model::{Hash, Result};
use serde::{Deserialize, Serialize};

use crate::{invalid, store::Store};

/// The hash of each file of a variable, by its path within the variable's folder.
pub type FileList = Arc<BTreeMap<String, Hash>>;

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Reading {
    pub store: String,
    variables: BTreeMap<String, Seen>,
    /// Whether the store's other variables may have changed or gone.
    is_of_a_part: bool,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
enum Seen {
    /// Every file that was read was as its seal says, which has these hashes with and without its stray files.
    Sealed([Hash; 2]),
    /// `None` for a file that was found absent.
    Files(BTreeMap<String, Option<Hash>>),
}

impl Reading {
    /// Of what has been read so far from those of a store's variables that matter.
    pub(crate) fn of(store: &Store, matters: impl Fn(&str) -> bool) -> Result<Self> {
        let (folder, mut files) = (&store.folder, store.folder.files_read()?);
        let names = store.variables().map(|variable| variable.name.clone()).filter(|name| matters(name));
        let variables = names.map(|name| match folder.seals.get(&name) {
            Some(seal) => (name, Seen::Sealed([seal.hash, seal.hash_without_strays])),
            None => (name.clone(), Seen::Files(files.remove(&name).unwrap_or_default())),
        });
        Ok(Self { store: folder.location.name.clone(), variables: variables.collect(), is_of_a_part: false })
    }

    pub(crate) fn of_a_part(self) -> Self {
        Self { is_of_a_part: true, ..self }
    }

    /// The hashes of the variables whose lists of files [`Self::check`] needs.
    pub fn lists_needed<'a>(&'a self, acknowledged: &'a BTreeMap<String, Option<Hash>>) -> impl Iterator<Item = Hash> {
        let unsealed = self.variables.iter().filter(|(_, seen)| matches!(seen, Seen::Files(_)));
        unsealed.filter_map(|(name, _)| *acknowledged.get(name)?)
    }

    /// Refuses unless all that was read is of the variables with these hashes. `lists` has their files by those hashes,
    /// as far as the store still has them.
    pub fn check(&self, acknowledged: &BTreeMap<String, Option<Hash>>, lists: &BTreeMap<Hash, FileList>) -> Result<()> {
        let has_changed = |name: &&String| match (self.variables.get(*name), acknowledged.get(*name)) {
            (Some(_), Some(None)) => false,
            (Some(Seen::Sealed(found)), Some(Some(wanted))) => !found.contains(wanted),
            (Some(Seen::Files(found)), Some(Some(wanted))) => {
                lists.get(wanted).is_none_or(|list| found.iter().any(|(file, hash)| list.get(file) != hash.as_ref()))
            }
            _ => true,
        };
        let others = acknowledged.keys().filter(|_| !self.is_of_a_part);
        self.variables.keys().chain(others).find(has_changed).map_or(Ok(()), |name| {
            Err(invalid!(
                "the {name} of {} has changed since it was loaded or submitted; put it back, or load the store as a \
                 new model, or submit again if it holds another night",
                self.store
            ))
        })
    }
}
