//! A store's files as `zarrs` reads them. If the store is sealed, no byte gets through unchecked.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Mutex,
};

use freewheel_model::{Error, Hash, Result};
use zarrs::storage::{
    MaybeBytesIterator, ReadableStorageTraits, StorageError, StoreKey,
    byte_range::{ByteRange, ByteRangeIterator, InvalidByteRangeError},
};

use crate::{description, invalid, location::Location, seal::Seal};

pub(crate) struct Folder {
    pub location: Location,
    pub variables: BTreeSet<String>,
    /// By variable. Empty if the store is not sealed.
    pub seals: BTreeMap<String, Seal>,
    /// By variable and file, where there is no seal.
    read: Mutex<BTreeMap<(String, String), FileRead>>,
}

#[derive(Clone, Copy)]
struct FileRead {
    /// Of the whole file, when it was first read. `None` if it was absent.
    hash: Option<Hash>,
    /// Parts of it were read afterwards, as of a shard, and a part cannot be held against that hash.
    is_in_parts: bool,
}

impl Folder {
    /// If the variables are `known` from an earlier opening, the store is not listed, which an object store may do slowly.
    pub fn open(name: &str, known: Option<BTreeSet<String>>) -> Result<Self> {
        let location = Location::open(name)?;
        let is_listed = known.is_none();
        let variables = known.map_or_else(|| location.top().map(|top| top.folders), Ok)?;
        let seals = Seal::of_all(&location, &variables)?;
        if is_listed {
            Seal::check_variables(&seals, &variables)?;
        }
        Ok(Self { location, variables, seals, read: Mutex::default() })
    }

    /// By variable and file, the hash of each file that was read and that no seal covers.
    pub fn files_read(&self) -> Result<BTreeMap<String, BTreeMap<String, Option<Hash>>>> {
        let (read, mut files) =
            (self.read.lock().expect("no holder panics").clone(), BTreeMap::<_, BTreeMap<_, _>>::new());
        for ((variable, file), FileRead { hash, is_in_parts }) in read {
            if is_in_parts {
                self.note_whole(&variable, &file, self.location.hash(&format!("{variable}/{file}"))?)?;
            }
            files.entry(variable).or_default().insert(file, hash);
        }
        Ok(files)
    }

    fn note_whole(&self, variable: &str, file: &str, hash: Option<Hash>) -> Result<()> {
        let mut read = self.read.lock().expect("no holder panics");
        let first = read.entry((variable.into(), file.into())).or_insert(FileRead { hash, is_in_parts: false });
        if first.hash == hash { Ok(()) } else { Err(invalid!("{variable}/{file} changed while it was being read")) }
    }

    fn note_part(&self, variable: &str, file: &str) -> Result<()> {
        let name = (variable.to_owned(), file.to_owned());
        if !self.read.lock().expect("no holder panics").contains_key(&name) {
            self.note_whole(variable, file, self.location.hash(&format!("{variable}/{file}"))?)?;
        }
        self.read.lock().expect("no holder panics").entry(name).and_modify(|read| read.is_in_parts = true);
        Ok(())
    }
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
        let checked = match seal {
            Some(seal) => seal.check(variable, file, hash),
            None if variable.is_empty() => Ok(()),
            None if needs_all => self.note_whole(variable, file, hash),
            None => self.note_part(variable, file),
        };
        checked.map_err(failure)?;
        let whole = whole.map(|it| if description::is_description(path) { description::as_json(&it) } else { it });
        let size = if needs_all { whole.as_ref().map(|whole| whole.len() as u64) } else { self.size_key(key)? };
        let Some(size) = size else { return Ok(None) };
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
                    self.location.read_part(path, start..end).map_err(failure)?.ok_or(format!("{path} has gone").into())
                }
            }
        };
        Ok(Some(Box::new(Vec::from_iter(ranges.into_iter().map(part)).into_iter())))
    }

    fn size_key(&self, key: &StoreKey) -> Result<Option<u64>, StorageError> {
        self.location.size(key.as_str()).map_err(failure)
    }

    /// A hash is of a whole file, so `zarrs` had better ask once for all of it.
    fn supports_get_partial(&self) -> bool {
        self.seals.is_empty()
    }
}

fn failure(error: Error) -> StorageError {
    error.to_string().into()
}
