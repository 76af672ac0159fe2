//! What a read of a blob's file shows. Everything here blocks.
//!
//! A file is removed only when it has been read to the end, twice, and was wrong both times. An error says nothing of
//! what is in it: a link to the disk may have been reset, or a mount have dropped, and it may be the last copy.

use std::{
    fs::{self, File},
    io::{self, ErrorKind, Read},
    os::unix::fs::MetadataExt,
    path::Path,
    time::Duration,
};

use freewheel_model::{Hash, Packed};
use freewheel_protocol::BlobName;

use super::{direct, disk::Disk, parcel};

pub enum Reading {
    Sound(Packed),
    Gone,
    Failed(io::Error),
}

/// How far a file is taken on trust, from the most to the least.
#[derive(Clone, Copy, PartialEq, PartialOrd)]
pub enum Trust {
    /// It is synced, and the cache is as good as the disk.
    Cache,
    /// It is synced, but the disk must be asked.
    Synced,
    /// It is synced, but its last read failed. It is not synced again, which a disk that has turned read-only would refuse.
    Failed,
    /// A worker that was killed may have left it unsynced.
    None,
}

impl Disk {
    pub fn examine(&self, name: BlobName, trust: Trust) -> Reading {
        let path = self.path(name);
        let is_rot = |error: &io::Error| error.kind() == ErrorKind::InvalidData;
        let read = match self.read(&path, name.hash, trust) {
            Err(error) if is_rot(&error) => self.read(&path, name.hash, Trust::None),
            read => read,
        };
        match read {
            Ok(blob) => Reading::Sound(blob),
            Err(error) if is_rot(&error) => {
                tracing::warn!("dropping {}: {error}", path.display());
                self.remove(name);
                Reading::Gone
            }
            // The first time it is an error like any other, and so has the rest of the disk looked at.
            Err(error) if error.kind() == ErrorKind::NotFound && trust >= Trust::Failed && self.lacks(&path) => {
                Reading::Gone
            }
            Err(error) => Reading::Failed(error),
        }
    }

    /// Whether the disk gives the first byte of a file.
    pub fn answers(&self, name: BlobName) -> bool {
        File::open(self.path(name)).inspect(direct::uncache).and_then(|mut file| file.read_exact(&mut [0])).is_ok()
    }

    pub(super) fn read(&self, path: &Path, hash: Hash, trust: Trust) -> io::Result<Packed> {
        let read = || {
            let mut file = File::open(path)?;
            self.queue.allow_for(file.metadata()?.len());
            if trust == Trust::None {
                file.sync_all()?;
            }
            if trust != Trust::Cache {
                direct::uncache(&file);
            }
            parcel::read(&mut file, hash)
        };
        loop {
            match read() {
                Err(error) if is_of_the_process(&error) => std::thread::sleep(Duration::from_millis(100)),
                read => return read,
            }
        }
    }

    /// Whether the folder at its path is the one that was opened at the start. `None` if there is none to be seen.
    pub fn is_in_place(&self) -> Option<bool> {
        let identity = |folder: io::Result<fs::Metadata>| folder.map(|it| (it.dev(), it.ino())).ok();
        Some(identity(self.directory.metadata())? == identity(fs::metadata(&self.blobs))?)
    }

    /// Whether the folder is in its place, and has no such file.
    fn lacks(&self, path: &Path) -> bool {
        let entry = path
            .file_name()
            .map(|name| rustix::fs::statat(&self.directory, name, rustix::fs::AtFlags::SYMLINK_NOFOLLOW));
        self.is_in_place() == Some(true) && matches!(entry, Some(Err(rustix::io::Errno::NOENT)))
    }
}

/// Neither the file's fault nor the disk's.
pub fn is_of_the_process(error: &io::Error) -> bool {
    matches!(error.raw_os_error(), Some(libc::EMFILE | libc::ENFILE | libc::ENOMEM))
}
