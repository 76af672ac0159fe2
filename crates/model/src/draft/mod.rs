//! The one way to write a file: as a draft beside its place, which is synced and only then given the name.

mod folder;
mod set;
mod turn;

use std::{
    fs::{self, File, Permissions},
    io::{self, ErrorKind, Write},
    os::{
        fd::AsRawFd,
        unix::fs::{MetadataExt, PermissionsExt, fchown},
    },
    path::{Path, PathBuf},
    sync::{Mutex, MutexGuard, PoisonError},
};

pub use folder::{create_folder, sync_name};
use rustix::fs::{Access, AtFlags, CWD, Mode, OFlags};
pub use set::FileSet;
pub(crate) use set::is_switched;
use tempfile::{Builder, TempPath};

use crate::{Error, Result, error::invalid};

/// As many as the kernel follows.
const MOST_LINKS: usize = 40;

/// The drafts that have a temporary name. It is also held while drafts are given their places.
static NAMED: Mutex<Vec<PathBuf>> = Mutex::new(Vec::new());

/// Until it is [finished](Self::finish), whatever has the name stays as it was.
///
/// Where the file system allows, a draft has no name at all, so that nothing is left however the process ends.
pub struct Draft {
    file: File,
    name: Option<TempPath>,
    /// Where the path led, through any links, when the draft was begun.
    place: PathBuf,
}

impl Draft {
    /// A link is written through, and a file that is replaced keeps its owner and its mode.
    pub fn begin(path: &Path) -> Result<Self> {
        let odd = || invalid!("{} is not an ordinary file; name one, such as x.npy", path.display());
        let place = resolve(path).map_err(Error::io(path))?.ok_or_else(odd)?;
        Self::beside(place).map_err(Error::io(path))
    }

    /// Refuses a file that this user may not write, although its folder would let it be replaced.
    pub fn check_unprotected(path: &Path) -> Result<()> {
        match rustix::fs::access(path, Access::WRITE_OK) {
            Err(why @ rustix::io::Errno::ACCESS) => Err(Error::io(path)(why.into())),
            _ => Ok(()),
        }
    }

    /// Whether the path names a device, a pipe or an open descriptor, which can be written to but never replaced.
    pub fn is_stream(path: &Path) -> bool {
        matches!(resolve(path), Ok(None))
    }

    /// Writes a whole file.
    pub fn write(path: &Path, bytes: &[u8]) -> Result<()> {
        Self::filled(path, |mut file| file.write_all(bytes))?.finish()
    }

    /// A draft that has been written and synced, and lacks only its name.
    pub fn filled(path: &Path, fill: impl FnOnce(File) -> io::Result<()>) -> Result<Self> {
        let draft = Self::begin(path)?;
        draft.file.try_clone().and_then(fill).and_then(|()| draft.file.sync_all()).map_err(Error::io(path))?;
        Ok(draft)
    }

    pub fn file(&self) -> &File {
        &self.file
    }

    pub fn finish(self) -> Result<()> {
        let place = self.place.clone();
        self.file.sync_all().map_err(Error::io(&place))?;
        let mut named = named();
        named.retain(|other| Some(&**other) != self.name.as_deref());
        self.into_hidden().and_then(|name| Ok(name.persist(&place)?)).map_err(Error::io(&place))?;
        drop(named);
        folder::sync(folder_of(&place)).map_err(Error::io(folder_of(&place)))
    }

    /// The same, but the draft is given back if a file has its name. Only a file system with hard links can tell for sure.
    pub fn finish_unless_taken(self) -> Result<Option<Self>> {
        self.file.sync_all().map_err(Error::io(&self.place))?;
        let linked = {
            let _held = named();
            self.link(&self.place)
        };
        if linked.is_err() {
            return if self.place.is_file() { Ok(Some(self)) } else { self.finish().map(|()| None) };
        }
        named().retain(|other| Some(&**other) != self.name.as_deref());
        drop(self.name);
        folder::sync(folder_of(&self.place)).map(|()| None).map_err(Error::io(folder_of(&self.place)))
    }

    /// For a process that is about to exit without waiting for its threads. No draft is begun or finished after this.
    pub fn abandon_all() {
        let named = named();
        named.iter().for_each(|name| drop(fs::remove_file(name)));
        std::mem::forget(named);
    }

    /// Gives the draft one more name, which must be free.
    fn link(&self, name: &Path) -> io::Result<()> {
        match &self.name {
            Some(own) => fs::hard_link(own, name),
            None => Ok(rustix::fs::linkat(CWD, descriptor(&self.file), CWD, name, AtFlags::SYMLINK_FOLLOW)?),
        }
    }

    /// A name beside its place, since only a file that has one can be put over another.
    fn into_hidden(self) -> io::Result<TempPath> {
        match self.name {
            Some(name) => Ok(name),
            None => Ok(hidden().make_in(folder_of(&self.place), |name| self.link(name))?.into_temp_path()),
        }
    }

    fn beside(place: PathBuf) -> io::Result<Self> {
        let Ok(old) = place.metadata() else { return Self::with_mode(place, 0o666) };
        let mode = old.mode() & 0o777;
        let draft = Self::with_mode(place, mode)?;
        let file = &draft.file;
        // Only root may give a file away, and some file systems have no modes. The draft is no more open than the old file.
        fchown(file, Some(old.uid()), Some(old.gid())).or_else(|_| fchown(file, None, Some(old.gid()))).ok();
        file.set_permissions(Permissions::from_mode(mode)).ok();
        Ok(draft)
    }

    fn with_mode(place: PathBuf, mode: u32) -> io::Result<Self> {
        let flags = OFlags::TMPFILE | OFlags::RDWR | OFlags::CLOEXEC;
        let unnamed = rustix::fs::open(folder_of(&place), flags, Mode::from_raw_mode(mode)).map(File::from);
        let (file, name) = match unnamed.ok().filter(|file| descriptor(file).exists()) {
            Some(file) => (file, None),
            None => {
                let mut named = named();
                let made = hidden().permissions(Permissions::from_mode(mode)).tempfile_in(folder_of(&place));
                let (file, name) = made.map_err(needs_its_folder)?.into_parts();
                named.push(name.to_path_buf());
                (file, Some(name))
            }
        };
        Ok(Self { file, name, place })
    }
}

/// Follows links to the file that a path stands for, which need not exist. `None` if that is no ordinary file.
fn resolve(path: &Path) -> io::Result<Option<PathBuf>> {
    // The kernel goes first, since it refuses a link that another user has planted in a shared folder.
    match path.metadata() {
        Ok(found) if !found.is_file() => return Ok(None),
        Err(error) if error.kind() != ErrorKind::NotFound => return Err(error),
        _ => {}
    }
    let mut place = path.to_owned();
    for _ in 0..MOST_LINKS {
        let folder = folder_of(&place).canonicalize()?;
        let name = place.file_name().filter(|_| !place.as_os_str().as_encoded_bytes().ends_with(b"/"));
        // What is in /proc stands for a descriptor, whose file somebody has open.
        let Some(name) = name.filter(|_| !folder.starts_with("/proc")) else { return Ok(None) };
        match fs::read_link(folder.join(name)) {
            Ok(target) => place = folder.join(target),
            Err(error) if matches!(error.kind(), ErrorKind::NotFound | ErrorKind::InvalidInput) => {
                return Ok(Some(folder.join(name)));
            }
            Err(error) => return Err(error),
        }
    }
    Err(rustix::io::Errno::LOOP.into())
}

fn needs_its_folder(error: io::Error) -> io::Error {
    let advice = "permission denied; it is first written as a draft, so its folder must be writable";
    if error.kind() == ErrorKind::PermissionDenied { io::Error::new(error.kind(), advice) } else { error }
}

fn named() -> MutexGuard<'static, Vec<PathBuf>> {
    NAMED.lock().unwrap_or_else(PoisonError::into_inner)
}

fn hidden() -> Builder<'static, 'static> {
    let mut builder = Builder::new();
    builder.suffix(".partial");
    builder
}

fn descriptor(file: &File) -> PathBuf {
    format!("/proc/self/fd/{}", file.as_raw_fd()).into()
}

fn folder_of(path: &Path) -> &Path {
    path.parent().filter(|folder| !folder.as_os_str().is_empty()).unwrap_or(Path::new("."))
}
