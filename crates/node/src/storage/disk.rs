//! Blobs as files, each named for its dataset, its block and its hash. Everything here blocks.
//!
//! Blobs that were written together are one [parcel], which has all their names as hard links.

use std::{
    fs::{self, File},
    io::{self, ErrorKind},
    path::{Path, PathBuf},
    time::Duration,
};

use freewheel_model::{BlockId, Hash, Packed};
use freewheel_protocol::{BlobName, DatasetId};

use super::{Folder, folder::BLOBS, parcel, queue::Queue};
use crate::{Result, error::Context};

pub struct Disk {
    blobs: PathBuf,
    directory: File,
    pub folder: Folder,
    pub queue: Queue,
}

impl Disk {
    pub fn open(folder: Folder) -> Result<Self> {
        let blobs = folder.path().join(BLOBS);
        let directory = File::open(&blobs).trying_to(format_args!("use {}", blobs.display()))?;
        Ok(Self { blobs, directory, folder, queue: Queue::new() })
    }

    /// The blobs that match their hashes. What a crash left half written, or has rotted since, is removed.
    pub fn scrub(&self) -> Result<Vec<BlobName>> {
        let scrub = || -> io::Result<_> {
            let mut sound = Vec::new();
            for entry in fs::read_dir(&self.blobs)? {
                let path = entry?.path();
                let Some(name) = name_of(&path).filter(|&name| self.path(name) == path) else { continue };
                if fs::metadata(&path).is_ok_and(|about| !about.is_file()) {
                    tracing::warn!("{} is no file of this worker's; remove it", path.display());
                    continue;
                }
                // A worker that was killed may have left files and names that were never synced.
                match self.read(&path, name.hash).and_then(|_| File::open(&path)?.sync_all()) {
                    Ok(()) => sound.push(name),
                    Err(error) if is_damage(&error) => self.discard(name, &error.to_string()),
                    Err(error) => return Err(error),
                }
            }
            self.directory.sync_all()?;
            Ok(sound)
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
        write().map_err(|error| {
            remove_all();
            let folder = self.blobs.display();
            match error.kind() {
                ErrorKind::StorageFull | ErrorKind::QuotaExceeded => format!(
                    "the disk that holds {folder} is full, with {length} bytes to write; \
                     free some space there, or delete old jobs and models"
                ),
                _ => format!("cannot write to {folder}: {error}; check that disk"),
            }
        })
    }

    /// Gives a blob's file a second, durable name. It is read first, since one that has rotted must not pass for new.
    pub fn link(&self, twin: BlobName, name: BlobName) -> io::Result<()> {
        self.read(&self.path(twin), name.hash)?;
        fs::hard_link(self.path(twin), self.path(name))?;
        self.directory.sync_all()
    }

    pub fn read_or_discard(&self, name: BlobName) -> Option<Packed> {
        loop {
            match self.read(&self.path(name), name.hash) {
                Ok(blob) => return Some(blob),
                // Not the file's fault, and it may be the last copy.
                Err(error) if matches!(error.raw_os_error(), Some(libc::EMFILE | libc::ENFILE | libc::ENOMEM)) => {
                    std::thread::sleep(Duration::from_millis(100));
                }
                Err(error) if is_damage(&error) => {
                    self.discard(name, &error.to_string());
                    return None;
                }
                Err(error) => {
                    tracing::warn!("cannot read {}: {error}", self.path(name).display());
                    return None;
                }
            }
        }
    }

    fn read(&self, path: &Path, hash: Hash) -> io::Result<Packed> {
        let mut file = File::open(path)?;
        self.queue.allow_for(file.metadata()?.len());
        parcel::read(&mut file, hash)
    }

    fn discard(&self, name: BlobName, reason: &str) {
        tracing::warn!("dropping {}: {reason}", self.path(name).display());
        self.remove(name);
    }

    /// Not synced: a blob that comes back after a crash is still what its name says, and is collected again.
    pub fn remove(&self, name: BlobName) {
        fs::remove_file(self.path(name)).ok();
    }

    fn path(&self, BlobName { dataset, block, hash }: BlobName) -> PathBuf {
        self.blobs.join(format!("{dataset}-{}-{hash}", block.0))
    }
}

/// Any other error, such as a file that belongs to another user, is no reason to delete anything.
fn is_damage(error: &io::Error) -> bool {
    error.kind() == ErrorKind::InvalidData || error.raw_os_error() == Some(libc::EIO)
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

fn name_of(path: &Path) -> Option<BlobName> {
    let mut parts = path.file_name()?.to_str()?.splitn(3, '-');
    let (dataset, block) = (DatasetId(parts.next()?.parse().ok()?), BlockId(parts.next()?.parse().ok()?));
    Some(BlobName { dataset, block, hash: parts.next()?.parse().ok()? })
}
