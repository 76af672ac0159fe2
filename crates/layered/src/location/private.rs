//! The folders that no store may touch: workers' data, etcd's, the credentials and `/proc`.
//!
//! Folders are compared once they are open, by what they are and not by their paths, so no link or mount disguises one.

use std::{
    collections::BTreeSet,
    io,
    os::fd::{AsFd, OwnedFd},
    path::Path,
    sync::RwLock,
};

use rustix::{
    fs::{AtFlags, CWD, FileType, Mode, OFlags, PROC_SUPER_MAGIC, fstat, fstatfs, openat, statat},
    io::Errno,
    process::geteuid,
};

/// The names by which such a folder is known even if it is another process's: a worker's, a member's, the credentials.
/// A name is a file's unless it ends in `/`. Each mark has a file, since an export can make a folder of any name.
const MARKS: [&[&str]; 4] = [&["lock", "blobs/"], &["member/snap/db"], &["worker.key"], &["authority.key"]];

/// A folder's device and inode.
type Identity = (u64, u64);

/// This process's own, each followed by the folders above it.
static OWN: RwLock<Vec<Vec<Identity>>> = RwLock::new(Vec::new());

/// From now on this process opens no store that lies within this folder, or that has this folder within it.
pub fn keep_stores_apart_from(folder: &Path) -> io::Result<()> {
    let way_up = way_up(open(CWD, folder)?)?.into_iter().map(|(identity, _)| identity).collect();
    OWN.write().expect("no holder panics").push(way_up);
    Ok(())
}

/// Whether this process has such folders, and so opens stores for others.
pub(super) fn is_worker() -> bool {
    !OWN.read().expect("no holder panics").is_empty()
}

/// Refuses a store's root if it is within a private folder, or above one.
pub(super) fn check_apart(root: impl AsFd) -> io::Result<()> {
    check_outside(&root)?;
    let root = identity(root)?;
    let is_above = OWN.read().expect("no holder panics").iter().flatten().any(|&folder| folder == root);
    if is_above { Err(refusal()) } else { Ok(()) }
}

/// Refuses a private folder, and any within one.
pub(super) fn check_outside(folder: impl AsFd) -> io::Result<()> {
    let own = BTreeSet::from_iter(OWN.read().expect("no holder panics").iter().map(|way_up| way_up[0]));
    let is_private = |(identity, folder): &(Identity, OwnedFd)| own.contains(identity) || is_marked(folder);
    if fstatfs(&folder)?.f_type == PROC_SUPER_MAGIC || way_up(open(folder, ".")?)?.iter().any(is_private) {
        return Err(refusal());
    }
    Ok(())
}

/// Only this user's files count, or anybody could put all of `/tmp` out of bounds.
fn is_marked(folder: &OwnedFd) -> bool {
    let has = |name: &&str| {
        statat(folder, *name, AtFlags::SYMLINK_NOFOLLOW).is_ok_and(|it| {
            it.st_uid == geteuid().as_raw() && FileType::from_raw_mode(it.st_mode).is_dir() == name.ends_with('/')
        })
    };
    MARKS.iter().any(|names| names.iter().all(has))
}

/// A folder and those above it, as far as this user may go.
fn way_up(folder: OwnedFd) -> io::Result<Vec<(Identity, OwnedFd)>> {
    let mut way = vec![(identity(&folder)?, folder)];
    loop {
        let (below, folder) = way.last().expect("it has the first");
        let parent = match open(folder, "..") {
            Err(Errno::ACCESS) => return Ok(way),
            parent => parent?,
        };
        match identity(&parent)? {
            above if above == *below => return Ok(way),
            above => way.push((above, parent)),
        }
    }
}

fn open(from: impl AsFd, path: impl AsRef<Path>) -> Result<OwnedFd, Errno> {
    openat(from, path.as_ref(), OFlags::PATH | OFlags::DIRECTORY | OFlags::CLOEXEC, Mode::empty())
}

fn identity(folder: impl AsFd) -> io::Result<Identity> {
    Ok(fstat(folder).map(|about| (about.st_dev, about.st_ino))?)
}

fn refusal() -> io::Error {
    io::Error::other(
        "no store may lie within a cluster's data folders, its credentials or /proc, nor have them within it; \
         give another place",
    )
}
