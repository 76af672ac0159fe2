//! Keeping the writers of one folder apart, with a lock that ends with its holder and leaves no file.
//!
//! It is not `flock`, since a script may run its commands under `flock` of their folder, and they would wait for ever.
//! The other sort of lock can only be shared on a folder. So a writer takes one, and goes on if nobody else has one.

use std::{
    fs::File,
    hash::{BuildHasher, RandomState},
    os::fd::AsRawFd,
    thread,
    time::Duration,
};

use libc::{F_OFD_GETLK, F_OFD_SETLK, F_RDLCK, F_UNLCK, F_WRLCK, c_int};

const LONGEST_PAUSE_US: u64 = 50_000;

/// The turn lasts until the folder is closed. On a file system that has no locks, it is everybody's.
pub(super) fn wait_for_turn(folder: &File) {
    let has_rival = || fcntl(folder, F_OFD_GETLK, F_WRLCK).is_some_and(|found| found != F_UNLCK);
    while fcntl(folder, F_OFD_SETLK, F_RDLCK).is_some() && has_rival() {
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
