//! A store's files as `zarrs` reads them. If the store is sealed, no byte gets through unchecked.

use std::{collections::BTreeMap, path::PathBuf};

use freewheel_model::{Hash, Result};
use zarrs::{
    filesystem::FilesystemStore,
    storage::{
        MaybeBytesIterator, ReadableStorageTraits, StorageError, StoreKey, WritableStorageTraits,
        byte_range::ByteRangeIterator, store::MemoryStore,
    },
};

use crate::{invalid, seal::Seal};

pub(crate) struct Folder {
    pub path: PathBuf,
    /// By variable. Empty if the store is not sealed.
    pub seals: BTreeMap<String, Seal>,
    files: FilesystemStore,
}

impl Folder {
    pub fn open(path: &str) -> Result<Self> {
        let files = FilesystemStore::new(path).map_err(|why| invalid!("{why}"))?;
        Ok(Self { path: path.into(), seals: Seal::of_all(path.as_ref())?, files })
    }
}

impl ReadableStorageTraits for Folder {
    fn get_partial_many<'a>(
        &'a self,
        key: &StoreKey,
        ranges: ByteRangeIterator<'a>,
    ) -> Result<MaybeBytesIterator<'a>, StorageError> {
        let (variable, file) = key.as_str().split_once('/').unwrap_or_default();
        let Some(seal) = self.seals.get(variable) else { return self.files.get_partial_many(key, ranges) };
        let whole = self.files.get(key)?;
        seal.check(variable, file, whole.as_deref().map(Hash::of)).map_err(|why| why.to_string())?;
        let checked = MemoryStore::new();
        whole.map_or(Ok(()), |bytes| checked.set(key, bytes))?;
        let parts = checked.get_partial_many(key, ranges)?.map(Vec::from_iter);
        Ok(parts.map(|parts| Box::new(parts.into_iter()) as _))
    }

    fn size_key(&self, key: &StoreKey) -> Result<Option<u64>, StorageError> {
        self.files.size_key(key)
    }

    /// A hash is of a whole file, so `zarrs` had better ask once for all of it.
    fn supports_get_partial(&self) -> bool {
        self.seals.is_empty()
    }
}
