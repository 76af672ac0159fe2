//! A store's files as `zarrs` reads them. If the store is sealed, no byte gets through unchecked. If not, no chunk may be absent.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::{Arc, Mutex},
};

use freewheel_model::{Error, Hash, Result};
use zarrs::storage::{
    MaybeBytesIterator, ReadableStorageTraits, StorageError, StoreKey,
    byte_range::{ByteRange, ByteRangeIterator, InvalidByteRangeError},
};

use crate::{Seals, description, invalid, location::Location, partial, seal::Seal, variables::is_known};

pub(crate) struct Folder {
    pub location: Location,
    pub variables: BTreeSet<String>,
    /// By variable. Empty if the store is not sealed.
    pub seals: BTreeMap<String, Arc<Seal>>,
    /// The variables that it declares, if it is a partial copy.
    pub declared: Option<BTreeSet<String>>,
    /// By variable and file, where there is no seal: the hash of each that was read whole, or `None` if it was absent.
    read: Mutex<BTreeMap<(String, String), Option<Hash>>>,
    /// The same for those that were read in parts, as shards are.
    parts: Mutex<BTreeMap<(String, String), BTreeSet<Part>>>,
}

/// What was got of a file that then had this size.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
struct Part {
    size: u64,
    start: u64,
    end: u64,
    hash: Hash,
}

impl Part {
    fn is_of(&self, whole: &[u8]) -> bool {
        whole.len() as u64 == self.size && Hash::of(&whole[self.start as usize..self.end as usize]) == self.hash
    }
}

impl Folder {
    /// If the variables are `known` from an earlier opening, the store is not listed, which an object store may do slowly.
    pub fn open(name: &str, known: Option<BTreeSet<String>>) -> Result<Self> {
        let (location, declared) = partial::open(name)?;
        let is_listed = known.is_none();
        let variables = known.map_or_else(|| variables_at(&location), Ok)?;
        let seals = Seal::of_all(&location, &variables)?;
        if is_listed {
            Seal::check_variables(&seals, &variables)?;
        }
        Ok(Self { location, variables, seals, declared, read: Mutex::default(), parts: Mutex::default() })
    }

    /// By variable and file, the hash of each file that was read and that no seal covers.
    pub fn files_read(&self) -> Result<BTreeMap<String, BTreeMap<String, Option<Hash>>>> {
        // A hash is of a whole file, so the parts count as read from one that has them all.
        let in_parts = self.parts.lock().expect("no holder panics").clone();
        for ((variable, file), parts) in in_parts {
            let whole = self.location.read(&format!("{variable}/{file}"))?;
            let whole = whole.filter(|whole| parts.iter().all(|part| part.is_of(whole)));
            self.note_whole(&variable, &file, Some(Hash::of(&whole.ok_or_else(|| changed(&variable, &file))?)))?;
        }
        let mut files = BTreeMap::<_, BTreeMap<_, _>>::new();
        for ((variable, file), hash) in self.read.lock().expect("no holder panics").clone() {
            files.entry(variable).or_default().insert(file, hash);
        }
        Ok(files)
    }

    /// One of the files that describe a variable, unless it is absent or damaged.
    pub fn description(&self, variable: &str, file: &str) -> Option<serde_json::Value> {
        let text = self.get(&StoreKey::new(format!("{variable}/{file}")).ok()?).ok()??;
        serde_json::from_slice(&text).ok().filter(serde_json::Value::is_object)
    }

    /// That of a chunk, or `None` if it is rightly absent. Unless its seal is `Trusted`, the file counts as read.
    pub fn hash(&self, variable: &str, file: &str, seals: Seals) -> Result<Option<Hash>> {
        let seal = self.seals.get(variable);
        if let Some(seal) = seal.filter(|_| seals == Seals::Trusted) {
            return Ok(seal.hash_of(file));
        }
        let hash = self.location.hash(&format!("{variable}/{file}"))?;
        match seal {
            Some(seal) => seal.check(variable, file, hash)?,
            None if hash.is_none() => return Err(self.lacks(variable, file)),
            None => self.note_whole(variable, file, hash)?,
        }
        Ok(hash)
    }

    fn note_whole(&self, variable: &str, file: &str, hash: Option<Hash>) -> Result<()> {
        let mut read = self.read.lock().expect("no holder panics");
        let first = read.entry((variable.into(), file.into())).or_insert(hash);
        if *first == hash { Ok(()) } else { Err(changed(variable, file)) }
    }

    fn note_part(&self, variable: &str, file: &str, part: Part) {
        self.parts.lock().expect("no holder panics").entry((variable.into(), file.into())).or_default().insert(part);
    }
}

/// The folders of a store that are arrays. As in xarray, groups and stray folders are no part of it. But one that has a
/// name of the model's counts whatever it holds, so that a variable which has lost its description is refused.
pub(crate) fn variables_at(location: &Location) -> Result<BTreeSet<String>> {
    let is_ours = |name: &String| is_known(name) || ["y", "x", "layer", "time", "multiplier"].contains(&name.as_str());
    let (mut variables, others): (BTreeSet<_>, _) = location.top()?.folders.into_iter().partition(is_ours);
    let is_array = |name: &str| -> Result<bool> {
        let Some(text) = location.read(&format!("{name}/zarr.json"))? else {
            return Ok(location.size(&format!("{name}/.zarray"))?.is_some());
        };
        let description = serde_json::from_slice::<serde_json::Value>(&description::as_json(&text));
        Ok(!description.is_ok_and(|it| it["node_type"] == "group"))
    };
    for (name, is_array) in location.for_each(&others, is_array) {
        variables.extend(is_array?.then_some(name));
    }
    Ok(variables)
}

fn changed(variable: &str, file: &str) -> Error {
    invalid!("{variable}/{file} changed while it was being read")
}

impl ReadableStorageTraits for Folder {
    fn get_partial_many<'a>(
        &'a self,
        key: &StoreKey,
        ranges: ByteRangeIterator<'a>,
    ) -> Result<MaybeBytesIterator<'a>, StorageError> {
        let (path, ranges) = (key.as_str(), Vec::from_iter(ranges));
        let (variable, file) = path.split_once('/').unwrap_or_default();
        let seal = self.seals.get(variable);
        let needs_all = seal.is_some() || ranges == [ByteRange::FromStart(0, None)];
        let whole = if needs_all { self.location.read(path).map_err(failure)? } else { None };
        let hash = whole.as_deref().map(Hash::of);
        let part_size = if needs_all { None } else { self.location.size(path).map_err(failure)? };
        let is_absent_chunk = hash.is_none() && part_size.is_none() && !description::is_description(path);
        let checked = match seal {
            _ if is_absent_chunk && self.declared.is_some() && seal.is_none_or(|seal| seal.has(file)) => {
                Err(partial::is_needed(variable, file))
            }
            None if is_absent_chunk => Err(self.lacks(variable, file)),
            Some(seal) => seal.check(variable, file, hash),
            None if variable.is_empty() || part_size.is_some() => Ok(()),
            None => self.note_whole(variable, file, hash),
        };
        checked.map_err(failure)?;
        let whole = whole.map(|it| if description::is_description(path) { description::as_json(&it) } else { it });
        let Some(size) = whole.as_ref().map(|whole| whole.len() as u64).or(part_size) else { return Ok(None) };
        let part = |range: ByteRange| {
            let (start, end) = match range {
                ByteRange::FromStart(start, None) => (Some(start), Some(size)),
                ByteRange::FromStart(start, Some(length)) => (Some(start), start.checked_add(length)),
                ByteRange::Suffix(length) => (size.checked_sub(length), Some(size)),
            };
            let ends = start.zip(end).filter(|&(start, end)| start <= end && end <= size);
            let (start, end) = ends.ok_or(InvalidByteRangeError::new(range, size))?;
            match &whole {
                Some(whole) => Ok(whole.slice(start as usize..end as usize)),
                None => {
                    let bytes = self.location.read_part(path, start..end).map_err(failure)?;
                    let bytes = bytes.ok_or_else(|| format!("{path} has gone"))?;
                    self.note_part(variable, file, Part { size, start, end, hash: Hash::of(&bytes) });
                    Ok(bytes)
                }
            }
        };
        Ok(Some(Box::new(Vec::from_iter(ranges.into_iter().map(part)).into_iter())))
    }

    fn size_key(&self, key: &StoreKey) -> Result<Option<u64>, StorageError> {
        let size = self.location.size(key.as_str()).map_err(failure)?;
        // To `zarrs` a file with no size is an empty chunk, so its absence is judged as if it had been read.
        if size.is_none() { Ok(self.get(key)?.map(|bytes| bytes.len() as u64)) } else { Ok(size) }
    }

    /// A hash is of a whole file, so `zarrs` had better ask once for all of it.
    fn supports_get_partial(&self) -> bool {
        self.seals.is_empty()
    }
}

fn failure(error: Error) -> StorageError {
    error.to_string().into()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_change_to_a_shard_is_seen_though_it_is_undone_before_the_reading_ends() {
        let root = tempfile::tempdir().unwrap();
        std::fs::create_dir(root.path().join("k")).unwrap();
        let write = |text: &str| std::fs::write(root.path().join("k/0"), text).unwrap();
        let read_with = |meanwhile: &str| {
            write("abcd");
            let (folder, key) = (Folder::open(root.path().to_str().unwrap(), None).unwrap(), "k/0".try_into().unwrap());
            folder.get_partial(&key, ByteRange::Suffix(2)).unwrap();
            write(meanwhile);
            folder.get_partial(&key, ByteRange::FromStart(0, Some(2))).unwrap();
            write("abcd");
            folder.files_read()
        };
        assert_eq!(read_with("abcd").unwrap()["k"]["0"], Some(Hash::of(b"abcd")));
        assert!(read_with("xbcd").unwrap_err().to_string().contains("k/0 changed while it was being read"));
    }
}
