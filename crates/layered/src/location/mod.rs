//! Where a store's files are: in a folder or a zip file, or under a prefix at an object store, written `s3://BUCKET/PREFIX`.
//!
//! Only a location's name ever leaves a process. Which machine or server that name leads to is each process's own affair,
//! so every site may have its own copy under one name.

mod answers;
mod archive;
mod bucket;
mod directory;
mod private;
mod rights;
mod sandbox;

use std::{
    collections::BTreeSet,
    hash::{BuildHasher, RandomState},
    io,
    ops::Range,
    path::{Path, PathBuf},
};

use archive::Archive;
use bucket::Bucket;
pub use bucket::use_s3_endpoint;
use bytes::Bytes;
use directory::Directory;
use freewheel_model::{Error, Hash, Result};
pub use private::keep_stores_apart_from;
use rights::Use;
pub(crate) use rights::without_links;
pub use rights::{OwnersOf, Places, Rights};

use crate::{Pulse, invalid, partial};

/// Begins the name of each file at the top of a store that only a writer which is still at work needs.
pub(crate) const SCAFFOLDING: &str = "freewheel-unfinished";
/// Begins that of a file which is being written.
pub(crate) const DRAFT: &str = "freewheel-unfinished.";

/// How often a write starts again because another writer came between.
const MOST_TRIES: usize = 16;
const S3_SCHEME: &str = "s3://";
/// Each takes a thread. No model has so many variables.
const MOST_AT_ONCE: usize = 64;

/// Whether a writer still has the right to write.
type Holds<'a> = &'a dyn Fn() -> io::Result<bool>;

/// Files are named by their paths within the store, joined by `/`. One that is known to be absent is `None`, and any
/// other failure to find it is an error. A file appears whole or not at all, and is durable once it is written.
trait Files: Send + Sync {
    fn read(&self, file: &str, part: Option<Range<u64>>) -> io::Result<Option<Bytes>>;
    fn size(&self, file: &str) -> io::Result<Option<u64>>;
    fn create(&self, file: &str, bytes: Bytes) -> io::Result<()>;
    fn write_while(&self, file: &str, bytes: Bytes, holds: Holds) -> io::Result<bool>;
    fn write_over_blank(&self, file: &str, [_, bytes]: [Bytes; 2], holds: Holds) -> io::Result<bool> {
        self.write_while(file, bytes, holds)
    }
    fn void_drafts(&self) -> io::Result<()>;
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
    /// By the [`Rights`] with which it was opened.
    is_writable: bool,
    /// Whether it is a [`partial`] copy, whose descriptions are read from their hidden names.
    hides_descriptions: bool,
}

/// Whether a store's name is that of a place at an object store, and so is no path.
pub fn is_at_object_store(name: &str) -> bool {
    name.starts_with(S3_SCHEME)
}

impl Location {
    pub fn open(name: &str) -> Result<Self> {
        Self::of(name, Use::Reading)
    }

    /// Makes the folder, if there is none.
    pub fn create(name: &str) -> Result<Self> {
        Self::of(name, Use::Writing)
    }

    /// Refuses a place at which it is forbidden to write. Changes nothing.
    pub fn check_may_create(name: &str) -> Result<()> {
        let failed = |cause| failed(name.into(), cause);
        // First, since a name with a secret in it must not be repeated.
        name.strip_prefix(S3_SCHEME).map(Bucket::parse).transpose()?;
        rights::check_name(name, Use::Writing).map_err(failed)?;
        match Self::if_present(name)? {
            Some(location) => location.check_is_writable(),
            None => Directory::nearest(name.as_ref()).map(drop).map_err(failed),
        }
    }

    /// `None` if there is no such folder. At an object store every place is there.
    pub fn if_present(name: &str) -> Result<Option<Self>> {
        match Self::open(name) {
            Err(Error::Io { cause, .. }) if cause.kind() == io::ErrorKind::NotFound => Ok(None),
            opened => opened.map(Some),
        }
    }

    fn of(name: &str, wanted: Use) -> Result<Self> {
        let (path, failed) = (Path::new(name), |cause| failed(name.into(), cause));
        // Whoever named it meant their own current folder, and the worker's may have another store of that name.
        if private::is_worker() && path.is_relative() && !is_at_object_store(name) {
            return Err(invalid!("{name:?} is a relative path, which a worker cannot follow; give an absolute one"));
        }
        // First, since a name with a secret in it must not be repeated.
        let place = name.strip_prefix(S3_SCHEME).map(Bucket::parse).transpose()?;
        rights::check_name(name, wanted).map_err(failed)?;
        let (is_writable, files): (_, Box<dyn Files>) = match place {
            Some(place) => (rights::check_name(name, Use::Writing).is_ok(), Box::new(Bucket::new(place)?)),
            // It refuses every write by itself.
            None if Archive::is_at(path) => (true, Box::new(Archive::open(path).map_err(failed)?)),
            None => {
                let open = if wanted == Use::Writing { Directory::create } else { Directory::open };
                let directory = open(path).map_err(failed)?;
                (directory.check_rights(path, Use::Writing).is_ok(), Box::new(directory))
            }
        };
        Ok(Self { name: name.into(), files, is_writable, hides_descriptions: false })
    }

    pub fn with_hidden_descriptions(self) -> Self {
        Self { hides_descriptions: true, ..self }
    }

    pub fn read(&self, file: &str) -> Result<Option<Bytes>> {
        self.at_stored(file, |files, file| files.read(file, None))
    }

    pub fn read_part(&self, file: &str, part: Range<u64>) -> Result<Option<Bytes>> {
        self.at_stored(file, |files, file| files.read(file, Some(part)))
    }

    pub fn size(&self, file: &str) -> Result<Option<u64>> {
        self.at_stored(file, |files, file| files.size(file))
    }

    pub fn hash(&self, file: &str) -> Result<Option<Hash>> {
        Ok(self.read(file)?.as_deref().map(Hash::of))
    }

    /// The file appears whole or not at all, and is durable once this returns.
    pub fn write(&self, file: &str, bytes: impl Into<Bytes>) -> Result<()> {
        self.write_while(file, bytes, || Ok(true)).map(drop)
    }

    /// The same, but it leaves a file that is there as it is.
    pub fn create_file(&self, file: &str, bytes: impl Into<Bytes>) -> Result<()> {
        self.check_is_writable()?;
        self.at(file, |files| files.create(file, bytes.into()))
    }

    /// A fenced write: it replaces nothing that was written after `holds` ceased to be true, however late it arrives.
    /// Whoever makes it cease must then [void the drafts](Self::void_drafts).
    ///
    /// Returns false if `holds` did not last. At an object store the file may then have been made, if there was none.
    pub fn write_while(&self, file: &str, bytes: impl Into<Bytes>, holds: impl Fn() -> Result<bool>) -> Result<bool> {
        self.check_is_writable()?;
        self.at(file, |files| files.write_while(file, bytes.into(), &|| holds().map_err(io::Error::other)))
    }

    /// The same for a blank and the bytes that are meant. Where there is no such file, a write that comes too late leaves at most the blank.
    pub fn write_over_blank(&self, file: &str, both: [Bytes; 2], holds: impl Fn() -> Result<bool>) -> Result<bool> {
        self.check_is_writable()?;
        self.at(file, |files| files.write_over_blank(file, both, &|| holds().map_err(io::Error::other)))
    }

    /// Makes every write that is under way ask again whether it may.
    pub fn void_drafts(&self) -> Result<()> {
        self.check_is_writable()?;
        self.files.void_drafts().map_err(|cause| Error::Io { path: self.name.as_str().into(), cause })
    }

    pub fn remove(&self, file: &str) -> Result<()> {
        self.check_is_writable()?;
        self.at(file, |files| files.remove(file))
    }

    pub fn top(&self) -> Result<Listing> {
        self.files.top().map_err(|cause| Error::Io { path: self.name.as_str().into(), cause })
    }

    pub fn files_under(&self, folder: &str) -> Result<BTreeSet<String>> {
        let files = self.at(folder, |files| files.files_under(folder))?;
        // A whole copy that was put over a partial one still has its hidden descriptions.
        let named = |file: String| match partial::shown(&file) {
            Some(plain) => self.hides_descriptions.then(|| plain.into()),
            None => Some(file),
        };
        Ok(files.into_iter().filter_map(named).collect())
    }

    /// Does some reading for each of a few names. An object store is slow to answer, so there all wait at once.
    pub fn for_each<T: Send>(&self, names: &BTreeSet<String>, read: impl Fn(&str) -> T + Sync) -> Vec<(String, T)> {
        let at_once = if is_at_object_store(&self.name) { MOST_AT_ONCE } else { 1 };
        side_by_side(&Vec::from_iter(names), at_once, |&name| (name.clone(), read(name)))
    }

    fn check_is_writable(&self) -> Result<()> {
        self.is_writable.then_some(()).ok_or_else(|| failed(self.name.as_str().into(), rights::refusal(Use::Writing)))
    }

    /// Reads a file by the name under which this copy keeps it.
    fn at_stored<T>(&self, file: &str, read: impl FnOnce(&dyn Files, &str) -> io::Result<T>) -> Result<T> {
        let hidden = partial::hidden(file).filter(|_| self.hides_descriptions);
        let file = hidden.as_deref().unwrap_or(file);
        self.at(file, |files| read(files, file))
    }

    /// Names come from clients and from a store's own descriptions, and none may lead elsewhere.
    fn at<T>(&self, file: &str, operation: impl FnOnce(&dyn Files) -> io::Result<T>) -> Result<T> {
        if file.split('/').any(|part| ["", ".", ".."].contains(&part)) {
            return Err(invalid!("{file} is no name for a file within {}", self.name));
        }
        Pulse::beat();
        operation(&*self.files).map_err(|cause| failed(Path::new(&self.name).join(file), cause))
    }
}

/// Does work that mostly waits, on at most so many threads. The outcomes are in order.
pub(crate) fn side_by_side<T: Sync, U: Send>(items: &[T], threads: usize, work: impl Fn(&T) -> U + Sync) -> Vec<U> {
    let (pulse, rights) = (Pulse::of_this_thread(), Rights::of_this_thread());
    let all = |share: &[T]| rights.enter(|| Vec::from_iter(share.iter().map(&work)));
    let mut shares = items.chunks(items.len().div_ceil(threads).max(1));
    std::thread::scope(|scope| {
        let own = shares.next().unwrap_or_default();
        let others = Vec::from_iter(shares.map(|share| scope.spawn(|| pulse.enter(|| all(share)))));
        let others = others.into_iter().flat_map(|thread| thread.join().expect("no such work panics"));
        all(own).into_iter().chain(others).collect()
    })
}

pub(crate) fn random() -> u64 {
    RandomState::new().hash_one(())
}

fn failed(path: PathBuf, cause: io::Error) -> Error {
    Error::Io { cause: sandbox::explained(&path, cause), path }
}

fn contended() -> io::Error {
    io::Error::other("others keep writing here; let one command finish at a time")
}

/// Takes a file that was not found for one that is absent.
fn if_present<T>(outcome: io::Result<T>) -> io::Result<Option<T>> {
    match outcome {
        Err(why) if why.kind() == io::ErrorKind::NotFound => Ok(None),
        outcome => outcome.map(Some),
    }
}
