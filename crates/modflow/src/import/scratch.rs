//! A copy of a simulation's folder. MODFLOW empties its files of output as it starts, and must not do that to the user's.

use std::{
    collections::BTreeMap,
    fs,
    io::{self, BufRead},
    os::unix::fs::symlink,
    path::{Path, PathBuf},
    sync::Mutex,
};

use crate::{Error, Result, interruption};

/// Removed when it is dropped, or when MODFLOW ends the process.
pub(super) struct Scratch(PathBuf);

static TO_REMOVE: Mutex<Option<tempfile::TempDir>> = Mutex::new(None);

pub(crate) extern "C" fn remove() {
    // The lock is held throughout, so that no other thread ends the process with the folder half removed.
    drop(TO_REMOVE.lock().map(|mut folder| *folder = None));
}

impl Scratch {
    pub fn with_copy_of(folder: &Path) -> Result<Self> {
        crate::steps::check_folder(folder)?;
        let failed = |error| Error::Failed(format!("cannot copy {} to a temporary folder: {error}", folder.display()));
        let _writing = interruption::defer();
        let temporary = tempfile::Builder::new().prefix("freewheel-import-").tempdir().map_err(failed)?;
        let scratch = Self(temporary.path().canonicalize().map_err(failed)?);
        *TO_REMOVE.lock().expect("no holder of the lock panics") = Some(temporary);
        // SAFETY: the function only removes files.
        unsafe { libc::atexit(remove) };
        let folder = folder.canonicalize().map_err(failed)?;
        // A link to a folder above would take in all that lies beside the simulation. It may be read where it is.
        let mut places = BTreeMap::from_iter(folder.ancestors().skip(1).map(|above| (above.into(), above.into())));
        places.insert(scratch.0.clone(), scratch.0.clone());
        copy_folder(&folder, &scratch.copy(), &mut places).map_err(failed)?;
        Ok(scratch)
    }

    pub fn root(&self) -> &Path {
        &self.0
    }

    /// One level down, so that a path through `..` finds nothing of anybody's.
    pub fn copy(&self) -> PathBuf {
        self.0.join("simulation")
    }
}

impl Drop for Scratch {
    fn drop(&mut self) {
        remove();
    }
}

/// `places` says where each folder that has been met is to be found, so that links cannot have one copied twice.
fn copy_folder(from: &Path, to: &Path, places: &mut BTreeMap<PathBuf, PathBuf>) -> io::Result<()> {
    let from = from.canonicalize()?;
    if let Some(place) = places.get(&from) {
        return symlink(place, to);
    }
    places.insert(from.clone(), to.into());
    fs::create_dir(to)?;
    let mut entries = fs::read_dir(from)?.collect::<io::Result<Vec<_>>>()?;
    // Links come last, so that a folder keeps its own place, and `..` within it its meaning.
    entries.sort_by_cached_key(|entry| entry.path().is_symlink());
    for entry in entries {
        interruption::check()?;
        let (path, copy) = (entry.path(), to.join(entry.file_name()));
        if path.is_dir() {
            copy_folder(&path, &copy, places)?;
        } else if path.is_file() {
            copy_file(&path, &copy)?;
        }
    }
    Ok(())
}

/// Leaves out a byte-order mark, which MODFLOW would take for a part of the first word. The copy is never read-only.
fn copy_file(from: &Path, to: &Path) -> io::Result<()> {
    let mut source = io::BufReader::new(fs::File::open(from)?);
    // With a 0 after them, these bytes are the number of a node in a binary list.
    if let [0xEF, 0xBB, 0xBF, 1..=u8::MAX, ..] = source.fill_buf()? {
        source.consume(3);
    }
    io::copy(&mut source, &mut fs::File::create(to)?).map(drop)
}
