//! Writing a `.npy` vector in any order, from many threads, without ever holding it.

use std::{
    io::Write,
    path::{Path, PathBuf},
    sync::atomic::{AtomicU64, Ordering::Relaxed},
};

use memmap2::MmapRaw;

use crate::{Draft, Error, Result, error::ensure, storage};

/// The file appears under its name, whole, only on [`finish`](Self::finish). Dropped before that, it leaves nothing.
pub struct VectorWriter {
    path: PathBuf,
    draft: Draft,
    map: MmapRaw,
    length: usize,
}

impl VectorWriter {
    /// Takes the disk space at once, so that a full disk or a wrong path shows before any work is done.
    ///
    /// It takes the memory pages too, which is most of the cost of writing, so it is best called beside other work.
    pub fn create(path: impl AsRef<Path>, length: u64) -> Result<Self> {
        Self::create_array(path.as_ref(), &[length])
    }

    /// The same for an array of any shape, whose values are numbered with the last index running fastest.
    pub fn create_array(path: &Path, shape: &[u64]) -> Result<Self> {
        let length = shape.iter().product::<u64>();
        let (draft, header) = (Draft::begin(path)?, super::npy::header("<f8", shape));
        draft.file().write_all(&header).map_err(Error::io(path))?;
        let map = storage::map_for_writing(draft.file(), length.saturating_mul(8).saturating_add(header.len() as u64));
        Ok(Self { path: path.into(), map: map.map_err(Error::io(path))?.into(), draft, length: length as usize })
    }

    /// Writes values at their row numbers.
    pub fn write(&self, ids: &[u64], values: &[f64]) -> Result<()> {
        ensure!(ids.len() == values.len(), "{} values came for {} rows", values.len(), ids.len());
        self.store(ids.iter().copied(), values)
    }

    /// Writes consecutive values.
    pub fn write_at(&self, start: u64, values: &[f64]) -> Result<()> {
        self.store(start..u64::MAX, values)
    }

    /// Syncs the file and gives it its name.
    pub fn finish(self) -> Result<()> {
        self.filled()?.finish()
    }

    /// Syncs the file, which then lacks only its name.
    pub fn filled(self) -> Result<Draft> {
        self.map.flush().map_err(Error::io(&self.path))?;
        Ok(self.draft)
    }

    fn store(&self, ids: impl Iterator<Item = u64>, values: &[f64]) -> Result<()> {
        // SAFETY: the values are the last `length` words of a mapping that lives as long as `self`. They are aligned,
        // because a header's length is a multiple of 64, and are reached only through these atomics.
        let slots: &[AtomicU64] = unsafe {
            std::slice::from_raw_parts(self.map.as_mut_ptr().add(self.map.len() - 8 * self.length).cast(), self.length)
        };
        for (id, value) in ids.zip(values) {
            ensure!(id < slots.len() as u64, "row {id} is outside a vector of {} values", slots.len());
            slots[id as usize].store(value.to_bits(), Relaxed);
        }
        Ok(())
    }
}
