//! The folder of a local cluster. It holds the credentials, so nobody else may have a hand in it.

use std::{
    fs::{self, File, TryLockError},
    os::unix::fs::{MetadataExt, OpenOptionsExt, PermissionsExt},
    path::{Path, PathBuf},
    time::Duration,
};

use freewheel_model::{create_folder, is_present};
use freewheel_node::Credentials;

use super::plan;
use crate::exit::{Context, Failure, Result};

const LOCK: &str = "up.lock";

/// Makes the folder if need be, so that it outlasts a power cut, and refuses one in which another user may have planted files.
pub fn claim(folder: &Path) -> Result<PathBuf> {
    let made = create_folder(folder, 0o700).and_then(|()| folder.canonicalize());
    let folder = made.trying_to(format_args!("create {}", folder.display()))?;
    check_is_ours(&folder)?;
    Ok(folder)
}

/// Waits until no other `up` or `down` is at work in the folder, and keeps them out for as long as the file is open.
pub async fn lock(folder: &Path) -> Result<File> {
    let locking = format!("lock {}", folder.display());
    let file = File::options().create(true).append(true).mode(0o600).open(folder.join(LOCK)).trying_to(&locking)?;
    loop {
        match file.try_lock() {
            Err(TryLockError::WouldBlock) => tokio::time::sleep(Duration::from_millis(50)).await,
            locked => return locked.trying_to(&locking).map(|()| file),
        }
    }
}

/// Those that are there, or else new ones, which appear whole or not at all.
pub fn credentials(folder: &Path) -> Result<Credentials> {
    if is_present(folder)? {
        check_is_ours(folder)?;
        return Ok(Credentials::load(folder)?);
    }
    let draft = folder.with_extension(format!("{}.partial", std::process::id()));
    Credentials::create(&draft, &[])?;
    let named = fs::rename(&draft, folder).and_then(|()| File::open(folder.join(".."))?.sync_all());
    named.inspect_err(|_| drop(fs::remove_dir_all(&draft))).trying_to(format_args!("create {}", folder.display()))?;
    Ok(Credentials::load(folder)?)
}

/// The folder and all that is directly in it must be this user's or root's, and others must be unable to add to it.
fn check_is_ours(folder: &Path) -> Result<()> {
    let examining = format!("examine {}", folder.display());
    let refuse = |path: &Path, flaw| {
        let advice = "so they could take over the cluster; give a --dir that is yours alone";
        Err(Failure::bad_input(format!("{} {flaw}, {advice}", path.display())))
    };
    let found = folder.metadata().trying_to(&examining)?;
    if found.mode() & 0o002 != 0 {
        return refuse(folder, "may be written by every user");
    } else if found.mode() & 0o020 != 0 && !is_anothers(folder) {
        // A usual umask opens every folder to the user's own group. One that is open to another is meant to be shared.
        let close = || fs::set_permissions(folder, fs::Permissions::from_mode(found.mode() & 0o7757));
        if found.gid() != rustix::process::getegid().as_raw() || close().is_err() {
            return refuse(folder, "may be written by the users of its group");
        }
    }
    let entries = fs::read_dir(folder).trying_to(&examining)?.map(|entry| entry.map(|entry| entry.path()));
    for path in [Ok(folder.to_owned())].into_iter().chain(entries) {
        let path = path.trying_to(&examining)?;
        if is_anothers(&path) {
            return refuse(&path, "belongs to another user");
        }
    }
    Ok(())
}

/// Whoever made a cluster's folder chooses which processes are ended by it.
pub fn check_was_made_by_us(folder: &Path) -> Result<()> {
    match [folder.to_owned(), folder.join(plan::FILE), folder.join(LOCK)].iter().find(|path| is_anothers(path)) {
        Some(path) => Err(Failure::bad_input(format!("{} belongs to another user; run this as them", path.display()))),
        None => Ok(()),
    }
}

/// A link must be this user's or root's, and so must what it leads to.
pub fn is_anothers(path: &Path) -> bool {
    let user = rustix::process::geteuid().as_raw();
    [path.symlink_metadata(), path.metadata()].into_iter().flatten().any(|found| ![0, user].contains(&found.uid()))
}
