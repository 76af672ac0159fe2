//! Giving one data folder all that another holds. Everything here blocks.
//!
//! The other is left as it is until its blobs are durable under their new names, so a crash only means doing it again.

use std::{
    fs::{self, File},
    io::{self, ErrorKind},
    path::Path,
};

use super::{
    Folder, blobs_in,
    disk::{DRAFT, file_name},
    folder::BLOBS,
    parcel,
};
use crate::{Result, catalog_file, error::Context};

impl Folder {
    /// Afterwards it knows as much of the store's history as either did, and has the votes of both. They must be of the same one.
    pub fn inherit(&self, other: &Self) -> Result<()> {
        let [from, to] = [other, self].map(|folder| folder.path().join(BLOBS));
        for name in blobs_in(other.path())? {
            let [from, to] = [&from, &to].map(|folder| folder.join(file_name(name)));
            // Of two files with one name either may have rotted. The rest are checked when the worker starts.
            let is_sound = |path: &Path| parcel::read(&mut File::open(path)?, name.hash).map(drop);
            let give = || match to.try_exists()? {
                true if is_sound(&to).is_ok() => Ok(()),
                true => match is_sound(&from) {
                    Err(error) if error.kind() == ErrorKind::InvalidData => Ok(()),
                    read => read.and_then(|()| put(&from, &to)),
                },
                false => put(&from, &to),
            };
            give().trying_to(format_args!("take over {}", from.display()))?;
        }
        File::open(&to).and_then(|folder| folder.sync_all()).trying_to(format_args!("write to {}", to.display()))?;
        let [from, to] = [other, self].map(Self::replica_path);
        let version = |path| catalog_file::extent_of(path).ok().flatten().map(|extent| extent.mark.version);
        if version(&from) > version(&to) {
            let taken = put(&from, &to).and_then(|()| File::open(self.path())?.sync_all());
            taken.trying_to(format_args!("take over {}", from.display()))?;
        }
        self.inherit_votes(other)
    }
}

/// By a second name, or on another disk by a copy.
fn put(from: &Path, to: &Path) -> io::Result<()> {
    let draft = to.with_extension(DRAFT);
    fs::remove_file(&draft).ok();
    fs::hard_link(from, &draft).or_else(|_| fs::copy(from, &draft).map(drop))?;
    File::open(&draft)?.sync_all()?;
    fs::rename(draft, to)
}
