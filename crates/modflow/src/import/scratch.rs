//! A copy of a simulation's folder. MODFLOW empties its files of output as it starts, and must not do that to the user's.

use std::{
    fs,
    io::{self, Read},
    path::{Path, PathBuf},
    sync::Mutex,
};

use crate::{Error, Result};

/// A file of output is named among the options, which come first.
const OPENING_BYTES: u64 = 1 << 16;

/// Removed when it is dropped, or when MODFLOW ends the process.
pub(super) struct Scratch(PathBuf);

static TO_REMOVE: Mutex<Option<tempfile::TempDir>> = Mutex::new(None);

extern "C" fn remove() {
    drop(TO_REMOVE.lock().map(|mut folder| folder.take()));
}

impl Scratch {
    pub fn with_copy_of(folder: &Path) -> Result<Self> {
        crate::steps::check_folder(folder)?;
        let failed = |error: io::Error| match error.kind() {
            io::ErrorKind::Unsupported => Error::BadInput(error.to_string()),
            _ => Error::Failed(format!("cannot copy {} to a temporary folder: {error}", folder.display())),
        };
        let temporary = tempfile::Builder::new().prefix("freewheel-import-").tempdir().map_err(failed)?;
        let scratch = Self(temporary.path().canonicalize().map_err(failed)?);
        *TO_REMOVE.lock().expect("no holder of the lock panics") = Some(temporary);
        // SAFETY: the function only removes files.
        unsafe { libc::atexit(remove) };
        scratch.copy_folder(folder, &scratch.copy()).map_err(failed)?;
        Ok(scratch)
    }

    /// One level down, so that a path through `..` finds nothing of anybody's.
    pub fn copy(&self) -> PathBuf {
        self.0.join("simulation")
    }

    fn copy_folder(&self, from: &Path, to: &Path) -> io::Result<()> {
        fs::create_dir(to)?;
        for entry in fs::read_dir(from)? {
            let (path, name) = entry.map(|entry| (entry.path(), entry.file_name()))?;
            if path.is_dir() && path.canonicalize()? != self.0 {
                self.copy_folder(&path, &to.join(name))?;
            } else if path.is_file() {
                check_outputs(&path)?;
                // Not `fs::copy`, which would keep an old file of output read-only.
                io::copy(&mut fs::File::open(&path)?, &mut fs::File::create(to.join(name))?)?;
            }
        }
        Ok(())
    }
}

impl Drop for Scratch {
    fn drop(&mut self) {
        remove();
    }
}

/// The copy does not protect a file of output that lies outside it.
fn check_outputs(file: &Path) -> io::Result<()> {
    let mut opening = Vec::new();
    fs::File::open(file)?.take(OPENING_BYTES).read_to_end(&mut opening)?;
    let opening = String::from_utf8_lossy(&opening);
    let words =
        Vec::from_iter(opening.split(|it: char| it.is_whitespace() || ",'\"".contains(it)).filter(|it| !it.is_empty()));
    let is_output = |word: &str| ["fileout", "list"].iter().any(|it| word.eq_ignore_ascii_case(it));
    match words.windows(2).find(|pair| is_output(pair[0]) && (pair[1].starts_with('/') || pair[1].starts_with("../..")))
    {
        Some(pair) => {
            let complaint = format!(
                "{} sends output to {}, which MODFLOW would empty; name a file within the folder",
                file.display(),
                pair[1]
            );
            Err(io::Error::new(io::ErrorKind::Unsupported, complaint))
        }
        None => Ok(()),
    }
}
