//! Seals: the hash of every file of a store, recorded while the store is known to be whole.
//!
//! Zarr lets a writer leave out any chunk that holds only the fill value, so a reader cannot tell a chunk that was lost
//! from one that was never written. A seal says which exist, and what they hold. Each variable has its own, in its own
//! folder, where other readers of Zarr do not look. Each also names all the variables, so that the loss of a whole
//! variable, or of one seal, is noticed too, and records the store's own attributes that give its numbers their meaning.
//!
//! So a store with only some of its seals is refused. To seal one in a single step, every variable first gets a provisional
//! seal. These count for nothing until the first of them is replaced by a final one.

use std::{
    collections::{BTreeMap, BTreeSet, VecDeque},
    sync::{Arc, Mutex},
};

use freewheel_model::{Hash, Result};
use serde::{Deserialize, Serialize};
use serde_json::{Map, Value};

use crate::{
    completeness::{consolidated, lost_variable},
    description::{as_json, is_description},
    folder::{Folder, variables_at},
    invalid,
    location::Location,
    memory::memory_limit,
    partial::{self, EARLIER_LIST},
    projection,
    store::Store,
    units::OF_MODFLOW,
};

pub(crate) const SEAL_FILE: &str = "freewheel-seal.json";

#[derive(Serialize, Deserialize)]
pub(crate) struct Seal {
    variables: BTreeSet<String>,
    /// By their paths within the variable's folder.
    files: BTreeMap<String, Hash>,
    /// The store's [`meaningful`] attributes. Seals from before format 12 have no such record, nor have those of results.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    attributes: Option<BTreeMap<String, Hash>>,
    /// The hash of all the variables as they were then, which ties their seals together. The same seals lack it.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    store: Option<Hash>,
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    is_provisional: bool,
    /// Of the whole variable.
    #[serde(skip)]
    pub hash: Hash,
    /// That by which the variable was known before it was sealed.
    #[serde(skip)]
    pub hash_without_strays: Hash,
}

/// The seals that were read last, by the hashes of their bytes, with the newest at the front. Those of a billion cells take half a
/// second to parse, and a store is opened for each window of its census and for each time step.
static RECENT: Mutex<VecDeque<(Hash, Arc<Seal>)>> = Mutex::new(VecDeque::new());
/// A model has at most some thirty variables.
const MOST_RECENT: usize = 96;
const BYTES_PER_FILE: u64 = 128;

/// What a store's seals cover.
#[derive(Clone, Debug, Serialize)]
pub struct Sealed {
    pub variables: usize,
    pub files: usize,
    /// The same for every true copy of the store.
    pub hash: Hash,
    /// What a new seal vouches for without having seen it.
    pub filled: Vec<Filled>,
}

/// A variable that lacks chunks, which are taken to hold its fill value.
#[derive(Clone, Debug, Serialize)]
pub struct Filled {
    pub variable: String,
    pub absent_chunks: usize,
    /// Whether it has no chunk at all, as when xarray writes `convertible=False`.
    pub is_constant: bool,
    /// `None` if they read as missing, or as no number.
    pub value: Option<f64>,
}

/// Seals a store as it now is, in place of any earlier seals.
pub fn seal(store: &str) -> Result<Sealed> {
    let (location, declared) = partial::open(store)?;
    let variables = variables_at(&location)?;
    if declared.is_some() || partial::has_earlier_declaration(&location, &variables)? {
        return Err(invalid!(
            "{store} is declared to be partial, and a new seal would take the chunks that it leaves out for empty; seal a \
             whole copy, and copy that again. To declare this one anew, run `freewheel seal --partial` on it"
        ));
    }
    // A store that has seals, if only damaged ones, must never pass for one without.
    let is_unsealed = Seal::of_all(&location, &variables).is_ok_and(|seals| seals.is_empty());
    if is_unsealed && let Some(lost) = consolidated(&location)?.unwrap_or_default().difference(&variables).next() {
        return Err(invalid!("cannot seal {store}: {}", lost_variable(lost)));
    }
    let (mut seals, attributes) = (Vec::new(), meaningful(&attributes_at(&location)?));
    for variable in &variables {
        let (mut files, listed) = (BTreeMap::new(), files_of(&location, variable)?);
        for file in &listed {
            files.extend(hash_of_listed(&location, variable, file, &listed)?.map(|hash| (file.clone(), hash)));
        }
        let seal = Seal { attributes: Some(attributes.clone()), ..Seal::new(&variables, files) };
        seals.push((format!("{variable}/{SEAL_FILE}"), seal));
    }
    let whole = Hash::of_list(&Vec::from_iter(seals.iter().map(|(_, seal)| hash_of_variable(&seal.files))));
    for is_provisional in is_unsealed.then_some(true).into_iter().chain([false]) {
        for (file, seal) in &mut seals {
            (seal.is_provisional, seal.store) = (is_provisional, Some(whole));
            location.write(file, seal.bytes())?;
        }
    }
    // Any store can be sealed, also one that is refused when it is read.
    let filled = Store::open(store, None).and_then(|store| filled(&store)).unwrap_or_default();
    Ok(Sealed { filled, ..Sealed::of(&Folder::open(store, None)?)? })
}

/// A store's own attributes. It has none if they are damaged.
fn attributes_at(location: &Location) -> Result<Map<String, Value>> {
    let (text, path) = match location.read("zarr.json")? {
        Some(text) => (text, "/attributes"),
        None => (location.read(".zattrs")?.unwrap_or_default(), ""),
    };
    let description: Value = serde_json::from_slice(&as_json(&text)).unwrap_or_default();
    Ok(description.pointer(path).and_then(Value::as_object).cloned().unwrap_or_default())
}

/// The hashes of those that may state a projection or a unit. Others, such as a title, are free to change.
fn meaningful(attributes: &Map<String, Value>) -> BTreeMap<String, Hash> {
    let counts = |(key, _): &(&String, &Value)| projection::may_be_under(key) || OF_MODFLOW.contains(&key.as_str());
    attributes.iter().filter(counts).map(|(key, value)| (key.clone(), Hash::of(value.to_string().as_bytes()))).collect()
}

fn filled(store: &Store) -> Result<Vec<Filled>> {
    let mut all = Vec::new();
    for variable in store.variables() {
        let held = store.folder.seals.get(&variable.name).map(|seal| seal.files()).unwrap_or_default();
        let absent_chunks = variable.absent_from(&held)?.count();
        if absent_chunks > 0 {
            let is_constant = absent_chunks == variable.chunks(&[])?.count();
            let value = variable.fill().filter(|value| !value.is_nan());
            all.push(Filled { variable: variable.name.clone(), absent_chunks, is_constant, value });
        }
    }
    Ok(all)
}

/// Checks every file of a store against its seals. A load checks only those that it reads.
pub fn check_seal(store: &str) -> Result<Sealed> {
    let folder = Folder::open(store, None)?;
    Seal::check_attributes(&folder.seals, &attributes_at(&folder.location)?)?;
    for (variable, seal) in &folder.seals {
        for file in &files_of(&folder.location, variable)? | &seal.files() {
            seal.check(variable, &file, folder.location.hash(&format!("{variable}/{file}"))?)?;
        }
    }
    Sealed::of(&folder)
}

impl Sealed {
    fn of(Folder { location, seals, .. }: &Folder) -> Result<Self> {
        if seals.is_empty() {
            return Err(invalid!("{} has no sealed variables", location.name));
        }
        let files = seals.values().map(|seal| seal.files.len()).sum();
        let hash = Hash::of_list(seals.values().map(|seal| &seal.hash));
        Ok(Self { variables: seals.len(), files, hash, filled: Vec::new() })
    }
}

impl Seal {
    /// What the seal's file holds, for a variable with these files in a store of these variables.
    pub fn contents(variables: &BTreeSet<String>, files: BTreeMap<String, Hash>) -> Vec<u8> {
        Self::new(variables, files).bytes()
    }

    fn new(variables: &BTreeSet<String>, files: BTreeMap<String, Hash>) -> Self {
        Self {
            variables: variables.clone(),
            files,
            attributes: None,
            store: None,
            is_provisional: false,
            hash: Hash::default(),
            hash_without_strays: Hash::default(),
        }
    }

    fn bytes(&self) -> Vec<u8> {
        serde_json::to_vec(self).expect("its keys are strings")
    }

    pub fn read(location: &Location, variable: &str) -> Result<Option<Arc<Self>>> {
        let Some(bytes) = location.read(&format!("{variable}/{SEAL_FILE}"))? else { return Ok(None) };
        let (key, recent) = (Hash::of(&bytes), || RECENT.lock().expect("no holder panics"));
        let known = recent().iter().find(|(its, _)| *its == key).map(|(_, seal)| seal.clone());
        let seal = known.map_or_else(|| Self::parse(variable, &bytes).map(Arc::new), Ok)?;
        let (mut recent, mut room) = (recent(), Some(memory_limit() / 256 / BYTES_PER_FILE));
        recent.retain(|(its, _)| *its != key);
        recent.push_front((key, seal.clone()));
        recent.truncate(MOST_RECENT);
        recent.retain(|(_, seal)| {
            room = room.and_then(|room| room.checked_sub(seal.files.len() as u64));
            room.is_some()
        });
        Ok(Some(seal))
    }

    fn parse(variable: &str, bytes: &[u8]) -> Result<Self> {
        let seal: Self =
            serde_json::from_slice(bytes).map_err(|why| invalid!("the seal of {variable} is damaged: {why}"))?;
        let (hash, has_strays) = (hash_of_variable(&seal.files), seal.files.keys().any(|file| is_stray(file)));
        Ok(Self { hash, hash_without_strays: if has_strays { hash_without_strays(&seal.files) } else { hash }, ..seal })
    }

    /// Those that these variables have, unless all are provisional.
    pub fn of_all(location: &Location, variables: &BTreeSet<String>) -> Result<BTreeMap<String, Arc<Self>>> {
        let mut seals = BTreeMap::new();
        for (variable, found) in location.for_each(variables, |variable| Self::read(location, variable)) {
            seals.extend(found?.map(|seal| (variable, seal)));
        }
        Ok(if seals.values().all(|seal| seal.is_provisional) { BTreeMap::new() } else { seals })
    }

    /// A store must have a seal for every variable, or none at all, and all must be of one version of it.
    pub fn check_variables(seals: &BTreeMap<String, Arc<Self>>, variables: &BTreeSet<String>) -> Result<()> {
        for seal in seals.values() {
            if let Some(lost) = seal.variables.difference(variables).next() {
                return Err(invalid!("the store has lost the variable {lost} since it was sealed; {ADVICE}"));
            } else if let Some(new) =
                variables.iter().find(|it| !seal.variables.contains(*it) || !seals.contains_key(*it))
            {
                return Err(invalid!("the store is sealed, but its variable {new} is not; {ADVICE}"));
            }
        }
        let versions = BTreeMap::from_iter(seals.iter().filter_map(|(name, seal)| Some((seal.store?, name))));
        match Vec::from_iter(versions.into_values())[..] {
            [one, other, ..] => {
                Err(invalid!("{one} and {other} were sealed in different versions of the store; {ADVICE}"))
            }
            _ => Ok(()),
        }
    }

    /// `attributes` are the store's own.
    pub fn check_attributes(seals: &BTreeMap<String, Arc<Self>>, attributes: &Map<String, Value>) -> Result<()> {
        let found = meaningful(attributes);
        for sealed in seals.values().filter_map(|seal| seal.attributes.as_ref()) {
            if let Some(key) = sealed.keys().chain(found.keys()).find(|&key| sealed.get(key) != found.get(key)) {
                return Err(invalid!("the store's attribute {key} is not as it was sealed; {ADVICE}"));
            }
        }
        Ok(())
    }

    pub fn lists(&self, variable: &str) -> bool {
        self.variables.contains(variable)
    }

    pub fn has(&self, file: &str) -> bool {
        self.files.contains_key(file)
    }

    pub fn hash_of(&self, file: &str) -> Option<Hash> {
        self.files.get(file).copied()
    }

    pub fn files(&self) -> BTreeSet<String> {
        self.files.keys().cloned().collect()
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

/// The paths of a variable's chunks and descriptions, within its folder.
pub(crate) fn files_of(location: &Location, variable: &str) -> Result<BTreeSet<String>> {
    Ok(location.files_under(variable)?.into_iter().filter(|file| file != SEAL_FILE && file != EARLIER_LIST).collect())
}

/// A chunk that is listed, but not found, is an error.
pub(crate) fn hash_of_listed(
    location: &Location,
    variable: &str,
    file: &str,
    listed: &BTreeSet<String>,
) -> Result<Option<Hash>> {
    match location.hash(&format!("{variable}/{file}"))? {
        None if listed.contains(file) && !is_stray(file) && !is_description(file) => {
            Err(invalid!("{} lists {variable}/{file}, but does not have it; check its storage", location.name))
        }
        hash => Ok(hash),
    }
}

/// Whether a file is neither a description nor named like a chunk. Nothing reads such a one.
pub(crate) fn is_stray(file: &str) -> bool {
    !is_description(file) && file.contains(|it: char| !it.is_ascii_digit() && !"c./".contains(it))
}

/// That of a variable with no seal. A stray file that comes, changes or goes does not make it another.
pub(crate) fn hash_without_strays(files: &BTreeMap<String, Hash>) -> Hash {
    hash_of_variable(files.iter().filter(|(file, _)| !is_stray(file)))
}

/// From those of its files, in order of name.
pub(crate) fn hash_of_variable<'a>(files: impl IntoIterator<Item = (&'a String, &'a Hash)>) -> Hash {
    Hash::of_list(&Vec::from_iter(files.into_iter().flat_map(|(name, &hash)| [Hash::of(name.as_bytes()), hash])))
}
