//! Seals: the hash of every file of a store, recorded while the store is known to be whole.
//!
//! Zarr lets a writer leave out any chunk that holds only the fill value, so a reader cannot tell a chunk that was lost
//! from one that was never written. A seal says which exist, and what they hold. Each variable has its own, in its own
//! folder, where other readers of Zarr do not look. Each also names all the variables, so that the loss of a whole
//! variable, or of one seal, is noticed too.

use std::{
    collections::{BTreeMap, BTreeSet},
    fs, io,
    path::Path,
};

use freewheel_model::{Error, Hash, Result};
use serde::{Deserialize, Serialize};

use crate::invalid;

pub(crate) const SEAL_FILE: &str = "freewheel-seal.json";

#[derive(Serialize, Deserialize)]
pub(crate) struct Seal {
    variables: BTreeSet<String>,
    /// By their paths within the variable's folder.
    files: BTreeMap<String, Hash>,
    /// Of the whole variable.
    #[serde(skip)]
    pub hash: Hash,
}

/// What a store's seals cover.
#[derive(Clone, Copy, Debug, Serialize)]
pub struct Sealed {
    pub variables: usize,
    pub files: usize,
    /// The same for every true copy of the store.
    pub hash: Hash,
}

/// Seals a store as it now is, in place of any earlier seals.
pub fn seal(store: &Path) -> Result<Sealed> {
    let variables = variables(store)?;
    for variable in &variables {
        let (folder, mut files) = (store.join(variable), BTreeMap::new());
        for file in files_under(&folder)? {
            files.extend(hash_of_file(&folder.join(&file))?.map(|hash| (file, hash)));
        }
        let seal = Seal { variables: variables.clone(), files, hash: Hash::default() };
        let path = folder.join(SEAL_FILE);
        fs::write(&path, serde_json::to_vec(&seal).expect("its keys are strings")).map_err(at(&path))?;
    }
    Sealed::of(store, &Seal::of_all(store)?)
}

/// Checks every file of a store against its seals. A load checks only those that it reads.
pub fn check_seal(store: &Path) -> Result<Sealed> {
    let seals = Seal::of_all(store)?;
    for (variable, seal) in &seals {
        let folder = store.join(variable);
        for file in &files_under(&folder)? | &seal.files.keys().cloned().collect() {
            seal.check(variable, &file, hash_of_file(&folder.join(&file))?)?;
        }
    }
    Sealed::of(store, &seals)
}

impl Sealed {
    fn of(store: &Path, seals: &BTreeMap<String, Seal>) -> Result<Self> {
        if seals.is_empty() {
            return Err(invalid!("{} has no sealed variables", store.display()));
        }
        let files = seals.values().map(|seal| seal.files.len()).sum();
        Ok(Self { variables: seals.len(), files, hash: Hash::of_list(seals.values().map(|seal| &seal.hash)) })
    }
}

impl Seal {
    /// A seal for every variable, or none at all.
    pub fn of_all(store: &Path) -> Result<BTreeMap<String, Self>> {
        let (variables, mut seals) = (variables(store)?, BTreeMap::new());
        for variable in &variables {
            let path = store.join(variable).join(SEAL_FILE);
            if let Some(bytes) = read_if_present(&path)? {
                let seal: Self = serde_json::from_slice(&bytes)
                    .map_err(|why| invalid!("the seal of {variable} is damaged: {why}"))?;
                seals.insert(variable.clone(), Self { hash: hash_of_variable(&seal.files), ..seal });
            }
        }
        for seal in seals.values() {
            if let Some(lost) = seal.variables.difference(&variables).next() {
                return Err(invalid!("the store has lost the variable {lost} since it was sealed; {ADVICE}"));
            } else if let Some(new) =
                variables.iter().find(|it| !seal.variables.contains(*it) || !seals.contains_key(*it))
            {
                return Err(invalid!("the store is sealed, but its variable {new} is not; {ADVICE}"));
            }
        }
        Ok(seals)
    }

    /// `found` is the file's hash, or `None` if it is absent.
    pub fn check(&self, variable: &str, file: &str, found: Option<Hash>) -> Result<()> {
        let change = match (self.files.get(file).copied(), found) {
            (sealed, found) if sealed == found => return Ok(()),
            (_, None) => "lost its file",
            (None, _) => "gained a file",
            _ => "got other contents in its file",
        };
        Err(invalid!("{variable} has {change} {file} since it was sealed; {ADVICE}"))
    }
}

const ADVICE: &str = "copy the store again or, if the change is meant, run `freewheel seal` on it";

/// The names of a store's folders.
pub(crate) fn variables(store: &Path) -> Result<BTreeSet<String>> {
    Ok(entries(store)?.into_iter().filter(|name| store.join(name).is_dir()).collect())
}

/// The paths of a variable's chunks and descriptions, within its folder.
pub(crate) fn files_under(folder: &Path) -> Result<BTreeSet<String>> {
    let mut files = BTreeSet::new();
    for name in entries(folder)?.into_iter().filter(|name| name != SEAL_FILE) {
        if folder.join(&name).is_dir() {
            files.extend(files_under(&folder.join(&name))?.iter().map(|file| format!("{name}/{file}")));
        } else {
            files.insert(name);
        }
    }
    Ok(files)
}

/// From those of its files, in order of name. It is the same whether or not the variable is sealed.
pub(crate) fn hash_of_variable<'a>(files: impl IntoIterator<Item = (&'a String, &'a Hash)>) -> Hash {
    Hash::of_list(&Vec::from_iter(files.into_iter().flat_map(|(name, &hash)| [Hash::of(name.as_bytes()), hash])))
}

pub(crate) fn hash_of_file(path: &Path) -> Result<Option<Hash>> {
    Ok(read_if_present(path)?.map(|bytes| Hash::of(&bytes)))
}

fn entries(folder: &Path) -> Result<Vec<String>> {
    let name = |entry: io::Result<fs::DirEntry>| Ok(entry?.file_name().to_string_lossy().into_owned());
    fs::read_dir(folder).and_then(|entries| entries.map(name).collect()).map_err(at(folder))
}

fn read_if_present(path: &Path) -> Result<Option<Vec<u8>>> {
    match fs::read(path) {
        Err(why) if why.kind() == io::ErrorKind::NotFound => Ok(None),
        read => read.map(Some).map_err(at(path)),
    }
}

fn at(path: &Path) -> impl Fn(io::Error) -> Error {
    move |cause| Error::Io { path: path.into(), cause }
}
