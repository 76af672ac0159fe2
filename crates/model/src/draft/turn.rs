//! Keeping the writers of one folder apart, with a lock that ends with its holder and leaves no file.
//!
//! It is not `flock`, since a script may run its commands under `flock` of their folder, and they would wait for ever.
//! The other sort of lock can only be shared on a folder. So a writer takes one, and goes on if nobody else has one.

use std::{
    fs::{self, File},
    hash::{BuildHasher, RandomState},
    io::ErrorKind,
    os::fd::AsRawFd,
    path::{Path, PathBuf},
    thread,
    time::Duration,
};

use libc::{F_OFD_GETLK, F_OFD_SETLK, F_RDLCK, F_UNLCK, F_WRLCK, c_int};

use crate::{Error, Result, error::ensure};

const LONGEST_PAUSE_US: u64 = 50_000;

/// Stands for the lock on a file system that has none. It outlasts a writer that is killed, so nobody waits for it.
pub(super) struct Mark(PathBuf);

impl Mark {
    fn make(folder: &Path) -> Result<Self> {
        let path = folder.join(".freewheel-turn");
        let made = fs::create_dir(&path);
        let is_taken = made.as_ref().is_err_and(|why| why.kind() == ErrorKind::AlreadyExists);
        ensure!(!is_taken, "another writer is at work there; if none is, remove {}", path.display());
        made.map_err(Error::io(folder)).map(|()| Self(path))
    }
}

impl Drop for Mark {
    fn drop(&mut self) {
        fs::remove_dir(&self.0).ok();
    }
}

/// The turn lasts until the folder is closed, and any mark is dropped.
pub(super) fn wait_for_turn(folder: &File, path: &Path) -> Result<Option<Mark>> {
    loop {
        match fcntl(folder, F_OFD_SETLK, F_RDLCK).and_then(|_| fcntl(folder, F_OFD_GETLK, F_WRLCK)) {
            None => return Mark::make(path).map(Some),
            Some(F_UNLCK) => return Ok(None),
            Some(_) => {}
        }
        fcntl(folder, F_OFD_SETLK, F_UNLCK);
        // Two that came together must not come together again.
        thread::sleep(Duration::from_micros(RandomState::new().hash_one(()) % LONGEST_PAUSE_US));
    }
}

/// Asks about a lock on all of the folder, and returns the kind of lock in the answer.
fn fcntl(folder: &File, command: c_int, kind: c_int) -> Option<c_int> {
    // SAFETY: zeros are a valid `flock`, and both commands take one.
    unsafe {
        let mut lock = libc::flock { l_type: kind as _, ..std::mem::zeroed() };
        (libc::fcntl(folder.as_raw_fd(), command, &mut lock) == 0).then_some(lock.l_type.into())
    }
}
