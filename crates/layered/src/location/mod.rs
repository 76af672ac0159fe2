//! Where a store's files are: in a folder, or under a prefix at an object store, written `s3://BUCKET/PREFIX`.
//!
//! Only a location's name ever leaves a process. Which machine or server that name leads to is each process's own affair,
//! so every site may have its own copy under one name.

mod bucket;
mod directory;

use std::{collections::BTreeSet, io, ops::Range, path::Path};

pub use bucket::use_s3_endpoint;
use bytes::Bytes;
use freewheel_model::{Error, Hash, Result};

/// Begins the name of each file at the top of a store that only a writer which is still at work needs.
pub(crate) const SCAFFOLDING: &str = "freewheel-unfinished";

const S3_SCHEME: &str = "s3://";
/// Each takes a thread. No model has so many variables.
const MOST_AT_ONCE: usize = 64;

/// Files are named by their paths within the store, joined by `/`. An absent one is `None`, and not an error.
trait Files: Send + Sync {
    fn read(&self, file: &str, part: Option<Range<u64>>) -> io::Result<Option<Bytes>>;
    fn size(&self, file: &str) -> io::Result<Option<u64>>;
    /// The file appears whole or not at all, and is durable once this returns.
    fn write(&self, file: &str, bytes: Bytes) -> io::Result<()>;
    fn remove(&self, file: &str) -> io::Result<()>;
    fn top(&self) -> io::Result<Listing>;
    /// The paths of all files in a folder and below it, from that folder.
    fn files_under(&self, folder: &str) -> io::Result<BTreeSet<String>>;
}

/// The names at the top of a store.
#[derive(Default)]
pub(crate) struct Listing {
    pub folders: BTreeSet<String>,
    pub files: BTreeSet<String>,
}

pub(crate) struct Location {
    pub name: String,
    files: Box<dyn Files>,
}

/// Whether a store's name is that of a place at an object store, and so is no path.
pub fn is_at_object_store(name: &str) -> bool {
    name.starts_with(S3_SCHEME)
}

impl Location {
    pub fn new(name: &str) -> Result<Self> {
        let files: Box<dyn Files> = match name.strip_prefix(S3_SCHEME) {
            Some(place) => Box::new(bucket::Bucket::new(place)?),
            None => Box::new(directory::Directory(name.into())),
        };
        Ok(Self { name: name.into(), files })
    }

    pub fn read(&self, file: &str) -> Result<Option<Bytes>> {
        self.files.read(file, None).map_err(self.at(file))
    }

    pub fn read_part(&self, file: &str, part: Range<u64>) -> Result<Option<Bytes>> {
        self.files.read(file, Some(part)).map_err(self.at(file))
    }

    pub fn size(&self, file: &str) -> Result<Option<u64>> {
        self.files.size(file).map_err(self.at(file))
    }

    pub fn hash(&self, file: &str) -> Result<Option<Hash>> {
        Ok(self.read(file)?.as_deref().map(Hash::of))
    }

    /// Returns the file's hash. It appears whole or not at all, and is durable once this returns.
    pub fn write(&self, file: &str, bytes: impl Into<Bytes>) -> Result<Hash> {
        let bytes = bytes.into();
        let hash = Hash::of(&bytes);
        self.files.write(file, bytes).map(|()| hash).map_err(self.at(file))
    }

    pub fn remove(&self, file: &str) -> Result<()> {
        self.files.remove(file).map_err(self.at(file))
    }

    pub fn top(&self) -> Result<Listing> {
        self.files.top().map_err(|cause| Error::Io { path: self.name.as_str().into(), cause })
    }

    pub fn files_under(&self, folder: &str) -> Result<BTreeSet<String>> {
        self.files.files_under(folder).map_err(self.at(folder))
    }

    /// Does some reading for each of a few names. An object store is slow to answer, so there all wait at once.
    pub fn for_each<T: Send>(&self, names: &BTreeSet<String>, read: impl Fn(&str) -> T + Sync) -> Vec<(String, T)> {
        let read = |name: &String| (name.clone(), read(name));
        if !is_at_object_store(&self.name) || names.len() > MOST_AT_ONCE {
            return names.iter().map(read).collect();
        }
        std::thread::scope(|scope| {
            let readers = Vec::from_iter(names.iter().map(|name| scope.spawn(|| read(name))));
            readers.into_iter().map(|reader| reader.join().expect("no reader panics")).collect()
        })
    }

    fn at(&self, file: &str) -> impl Fn(io::Error) -> Error {
        move |cause| Error::Io { path: Path::new(&self.name).join(file), cause }
    }
}

/// Takes a file that was not found for one that is absent.
fn if_present<T>(outcome: io::Result<T>) -> io::Result<Option<T>> {
    match outcome {
        Err(why) if why.kind() == io::ErrorKind::NotFound => Ok(None),
        outcome => outcome.map(Some),
    }
}
