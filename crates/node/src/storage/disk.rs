//! Blobs as files, each named for its dataset, its block and its hash. Everything here blocks.
//!
//! Blobs that were written together are one [parcel], which has all their names as hard links.

use std::{
    fs::{self, File},
    io::{self, ErrorKind},
    path::{Path, PathBuf},
    sync::{
        Mutex,
        atomic::{AtomicBool, Ordering::Relaxed},
    },
};

use freewheel_model::{BlockId, Packed};
use freewheel_protocol::{BlobName, DatasetId};

use super::{
    Folder,
    folder::BLOBS,
    parcel,
    queue::Queue,
    reading::{Reading, Trust, is_of_the_process},
    replica::Replica,
};
use crate::{Result, error::Context};

/// Ends the name of a file that is to replace another.
pub(super) const DRAFT: &str = "part";

pub struct Disk {
    pub(super) blobs: PathBuf,
    pub(super) directory: File,
    /// A write has failed, and not for want of room, since this was last cleared.
    pub has_failed: AtomicBool,
    pub folder: Folder,
    pub queue: Queue,
    pub(super) replica: Mutex<Replica>,
}

impl Disk {
    pub fn open(folder: Folder) -> Result<Self> {
        let blobs = folder.path().join(BLOBS);
        let directory = File::open(&blobs).trying_to(format_args!("use {}", blobs.display()))?;
        let replica = Replica::open(folder.path(), folder.store_identity().unwrap_or_default()).into();
        Ok(Self { blobs, directory, has_failed: false.into(), folder, queue: Queue::new(), replica })
    }

    /// The blobs that match their hashes, and those that cannot be read. What a crash left half written, or has rotted
    /// since, is removed.
    pub fn scrub(&self) -> Result<(Vec<BlobName>, Vec<BlobName>)> {
        let scrub = || -> io::Result<_> {
            let (mut sound, mut unreadable) = (Vec::new(), Vec::new());
            for entry in fs::read_dir(&self.blobs)? {
                let path = entry?.path();
                let Some(name) = name_of(&path.with_extension("")) else { continue };
                if fs::metadata(&path).is_ok_and(|about| !about.is_file()) {
                    tracing::warn!("{} is no file of this worker's; remove it", path.display());
                    continue;
                }
                if path == self.path(name).with_extension(DRAFT) {
                    fs::remove_file(&path).ok();
                }
                match (path == self.path(name)).then(|| self.examine(name, Trust::None)) {
                    Some(Reading::Sound(_)) => sound.push(name),
                    // The worker runs as the wrong user, and waiting will not mend that.
                    Some(Reading::Failed(error)) if error.kind() == ErrorKind::PermissionDenied => return Err(error),
                    Some(Reading::Failed(error)) => {
                        tracing::warn!("cannot read {}: {error}", path.display());
                        unreadable.push(name);
                    }
                    Some(Reading::Gone) | None => {}
                }
            }
            self.directory.sync_all()?;
            Ok((sound, unreadable))
        };
        scrub().trying_to(format_args!("check the data in {}", self.blobs.display()))
    }

    /// Either all the blobs are durable, or nothing of them is left and the error says why.
    ///
    /// They are written in place. A torn file fails its hash, and a draft to rename would cost three writes more.
    pub fn write(&self, blobs: &[(BlobName, Packed)]) -> Result<(), String> {
        let paths = Vec::from_iter(blobs.iter().map(|&(name, _)| self.path(name)));
        let Some((first, others)) = paths.split_first() else { return Ok(()) };
        let length = blobs.iter().map(|(_, blob)| blob.bytes.len() as u64).sum();
        self.queue.allow_for(length);
        let remove_all = || blobs.iter().for_each(|&(name, _)| self.remove(name));
        let write = || {
            // A blob that has left the shelf may still have its name, on a file that others need.
            remove_all();
            let mut file = File::create_new(first)?;
            parcel::write(&mut file, blobs)?;
            others.iter().try_for_each(|path| fs::hard_link(first, path))?;
            file.sync_all()?;
            self.directory.sync_all()
        };
        write().inspect_err(|_| remove_all()).map_err(|error| self.explain(&error, length))
    }

    /// Writes a blob whose file cannot be read. That may be sound all the same, so it stays until the new one has been read back.
    pub fn replace(&self, name: BlobName, blob: Packed) -> Result<(), String> {
        let (draft, length) = (self.path(name).with_extension(DRAFT), blob.bytes.len() as u64);
        self.queue.allow_for(length);
        let replace = || {
            parcel::write(&mut File::create(&draft)?, &[(name, blob)])?;
            self.read(&draft, name.hash, Trust::None)?;
            fs::rename(&draft, self.path(name))?;
            self.directory.sync_all()
        };
        replace().inspect_err(|_| drop(fs::remove_file(&draft))).map_err(|error| self.explain(&error, length))
    }

    fn explain(&self, error: &io::Error, length: u64) -> String {
        let folder = self.blobs.display();
        if matches!(error.kind(), ErrorKind::StorageFull | ErrorKind::QuotaExceeded) {
            return format!(
                "the disk that holds {folder} is full, with {length} bytes to write; \
                 free some space there, or delete old jobs and models"
            );
        }
        self.has_failed.fetch_or(!is_of_the_process(error), Relaxed);
        format!("cannot write to {folder}: {error}; check that disk")
    }

    /// Gives a blob's file a second, durable name. It is read first, since one that has rotted must not pass for new.
    pub fn link(&self, twin: BlobName, name: BlobName) -> io::Result<()> {
        self.read(&self.path(twin), name.hash, Trust::Synced)?;
        fs::hard_link(self.path(twin), self.path(name))?;
        self.directory.sync_all()
    }

    /// Not synced: a blob that comes back after a crash is still what its name says, and is collected again.
    pub fn remove(&self, name: BlobName) {
        fs::remove_file(self.path(name)).ok();
    }

    pub(super) fn path(&self, name: BlobName) -> PathBuf {
        self.blobs.join(file_name(name))
    }
}

pub(super) fn file_name(BlobName { dataset, block, hash }: BlobName) -> String {
    format!("{dataset}-{}-{hash}", block.0)
}

/// The names in a data folder, whatever their files hold.
pub fn blobs_in(folder: &Path) -> Result<Vec<BlobName>> {
    let blobs = folder.join(BLOBS);
    let names = match fs::read_dir(&blobs) {
        Err(error) if error.kind() == ErrorKind::NotFound => Ok(Vec::new()),
        listing => {
            listing.and_then(|it| it.filter_map(|entry| entry.map(|it| name_of(&it.path())).transpose()).collect())
        }
    };
    names.trying_to(format_args!("list {}", blobs.display()))
}

/// Whether a data folder is there to be seen, and has no blobs. One that is not there may be on a disk that is away.
pub fn is_seen_to_be_empty(folder: &Path) -> bool {
    let is_no_blob = |entry: io::Result<fs::DirEntry>| entry.is_ok_and(|it| name_of(&it.path()).is_none());
    fs::read_dir(folder.join(BLOBS)).is_ok_and(|mut entries| entries.all(is_no_blob))
}

fn name_of(path: &Path) -> Option<BlobName> {
    let mut parts = path.file_name()?.to_str()?.splitn(3, '-');
    let (dataset, block) = (DatasetId(parts.next()?.parse().ok()?), BlockId(parts.next()?.parse().ok()?));
    Some(BlobName { dataset, block, hash: parts.next()?.parse().ok()? })
}
