//! A store in a zip file, which can only be read. It may hold the store's folder, or only what is in that.

use std::{
    collections::BTreeSet,
    fs::File,
    io::{self, Seek},
    ops::Range,
    path::Path,
    sync::{Mutex, MutexGuard},
};

use bytes::Bytes;
use zip::{CompressionMethod, ZipArchive};

use super::{Files, Holds, Listing, directory};

pub(super) struct Archive {
    zip: Mutex<ZipArchive<File>>,
    /// Begins the name of each of the store's entries.
    root: String,
    /// By their paths from there.
    files: BTreeSet<String>,
}

impl Archive {
    pub fn is_at(path: &Path) -> bool {
        path.extension().is_some_and(|extension| extension == "zip") && path.is_file()
    }

    pub fn open(path: &Path) -> io::Result<Self> {
        let zip = ZipArchive::new(directory::lone_file(path)?)?;
        let names = zip.file_names().map(|name| Ok(name?.to_string())).collect::<io::Result<Vec<_>>>()?;
        let groups = names.iter().filter_map(|name| name.strip_suffix("zarr.json").or(name.strip_suffix(".zgroup")));
        let root = groups.filter(|it| it.is_empty() || it.ends_with('/')).min_by_key(|it| it.matches('/').count());
        let root = root.unwrap_or_default().to_owned();
        let is_of_another = |name: &String| !name.starts_with(&root) && crate::description::is_description(name);
        if names.iter().any(is_of_another) {
            return Err(io::Error::other("it holds several stores; zip only the one that is meant"));
        }
        let files = names.iter().filter(|name| !name.ends_with('/')).filter_map(|name| name.strip_prefix(&root));
        Ok(Self { files: files.map(Into::into).collect(), zip: zip.into(), root })
    }

    fn zip(&self) -> MutexGuard<'_, ZipArchive<File>> {
        self.zip.lock().expect("no holder panics")
    }
}

fn read_only<T>() -> io::Result<T> {
    Err(io::Error::other("a zip file is only read; unzip the store, and zip it again afterwards"))
}

impl Files for Archive {
    fn read(&self, file: &str, part: Option<Range<u64>>) -> io::Result<Option<Bytes>> {
        let Some(length) = self.size(file)? else { return Ok(None) };
        let (name, mut zip) = (format!("{}{file}", self.root), self.zip());
        if let Some(Range { start, end }) = part
            && zip.by_name(&name)?.compression() == CompressionMethod::Stored
        {
            let mut entry = zip.by_name_seek(&name)?;
            entry.seek(io::SeekFrom::Start(start))?;
            return directory::read_up_to(entry, end.min(length).saturating_sub(start)).map(Some);
        }
        // Its checksum is checked only by a read that meets its end.
        let whole = directory::read_up_to(zip.by_name(&name)?, length.saturating_add(1))?;
        let Range { start, end } = part.unwrap_or(0..length);
        if whole.len() as u64 != length {
            return Err(io::Error::other("it has another length than the zip file says, which is damaged"));
        }
        Ok(Some(whole.slice(start.min(length) as usize..end.min(length) as usize)))
    }

    fn size(&self, file: &str) -> io::Result<Option<u64>> {
        let size = || Ok(self.zip().by_name(&format!("{}{file}", self.root))?.size());
        self.files.contains(file).then(size).transpose()
    }

    fn create(&self, _: &str, _: Bytes) -> io::Result<()> {
        read_only()
    }

    fn write_while(&self, _: &str, _: Bytes, _: Holds) -> io::Result<bool> {
        read_only()
    }

    fn void_drafts(&self) -> io::Result<()> {
        read_only()
    }

    fn remove(&self, _: &str) -> io::Result<()> {
        read_only()
    }

    fn top(&self) -> io::Result<Listing> {
        let folders = self.files.iter().filter_map(|file| Some(file.split_once('/')?.0.to_owned())).collect();
        Ok(Listing { folders, files: self.files.iter().filter(|file| !file.contains('/')).cloned().collect() })
    }

    fn files_under(&self, folder: &str) -> io::Result<BTreeSet<String>> {
        Ok(self
            .files
            .iter()
            .filter_map(|file| Some(file.strip_prefix(folder)?.strip_prefix('/')?.to_owned()))
            .collect())
    }
}
