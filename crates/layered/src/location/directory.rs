//! A store in a file system.

use std::{
    collections::BTreeSet,
    fs::{self, File},
    hash::{BuildHasher, RandomState},
    io::{self, Read, Seek, Write},
    ops::Range,
    path::{Path, PathBuf},
};

use bytes::Bytes;

use super::{Files, Listing, SCAFFOLDING, if_present};

pub(super) struct Directory(pub PathBuf);

impl Files for Directory {
    fn read(&self, file: &str, part: Option<Range<u64>>) -> io::Result<Option<Bytes>> {
        let read_part = |part: Range<u64>| {
            let (mut file, mut bytes) = (File::open(self.0.join(file))?, Vec::new());
            file.seek(io::SeekFrom::Start(part.start))?;
            file.take(part.end - part.start).read_to_end(&mut bytes).map(|_| bytes)
        };
        if_present(part.map_or_else(|| fs::read(self.0.join(file)), read_part).map(Bytes::from))
    }

    fn size(&self, file: &str) -> io::Result<Option<u64>> {
        if_present(fs::metadata(self.0.join(file)).map(|file| file.len()))
    }

    fn write(&self, file: &str, bytes: Bytes) -> io::Result<()> {
        let path = self.0.join(file);
        let folder = path.parent().expect("it is within the store");
        create_folder(folder)?;
        // A writer that dies leaves its draft at the top of the store, where it is no part of any variable.
        let draft = self.0.join(format!("{SCAFFOLDING}.{:016x}", RandomState::new().hash_one(file)));
        let written = File::create_new(&draft).and_then(|mut draft| draft.write_all(&bytes).and(draft.sync_all()));
        written.and_then(|()| fs::rename(&draft, &path)).inspect_err(|_| _ = fs::remove_file(&draft))?;
        File::open(folder)?.sync_all()
    }

    fn remove(&self, file: &str) -> io::Result<()> {
        if_present(fs::remove_file(self.0.join(file))).map(drop)
    }

    fn top(&self) -> io::Result<Listing> {
        list(&self.0)
    }

    fn files_under(&self, folder: &str) -> io::Result<BTreeSet<String>> {
        let Listing { folders, mut files } = list(&self.0.join(folder))?;
        for name in folders {
            files.extend(self.files_under(&format!("{folder}/{name}"))?.iter().map(|file| format!("{name}/{file}")));
        }
        Ok(files)
    }
}

fn list(folder: &Path) -> io::Result<Listing> {
    let mut listing = Listing::default();
    for entry in fs::read_dir(folder)? {
        let entry = entry?;
        let names = if entry.path().is_dir() { &mut listing.folders } else { &mut listing.files };
        names.insert(entry.file_name().to_string_lossy().into_owned());
    }
    Ok(listing)
}

/// Creates a folder and any above it, so that they too outlast a loss of power.
fn create_folder(folder: &Path) -> io::Result<()> {
    let Some(parent) = folder.parent().filter(|_| !folder.is_dir()) else { return Ok(()) };
    create_folder(parent)?;
    fs::create_dir_all(folder)?;
    File::open(parent)?.sync_all()
}
