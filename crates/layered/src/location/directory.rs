//! A store in a file system.
//!
//! Its root is opened once, by any path and through any links. Every file is then found beneath that open folder by
//! `cap-std`, which has the kernel resolve the path in one step where it can (`openat2`). So whoever can write in a store
//! still reaches nothing outside it, whatever links they make there, and whenever.

use std::{
    collections::BTreeSet,
    fs::File,
    io::{self, ErrorKind, Read, Seek, Write},
    ops::Range,
    path::{Component, Path},
};

use bytes::Bytes;
use cap_std::{
    ambient_authority,
    fs::{Dir, MetadataExt, OpenOptions, OpenOptionsExt},
};
use rustix::fs::OFlags;

use super::{
    DRAFT, Files, Holds, Listing, MOST_TRIES, contended, if_present, private, random,
    rights::{self, Use},
};
use crate::Pulse;

/// A file is read and written in parts, so that a slow file system is seen to advance.
const PART_BYTES: usize = 4 << 20;

pub(super) struct Directory(Dir);

impl Directory {
    pub fn open(path: &Path) -> io::Result<Self> {
        Self::of(path, Dir::open_ambient_dir(path, ambient_authority())?)
    }

    /// Makes the folder if there is none, and any above it.
    pub fn create(path: &Path) -> io::Result<Self> {
        let (folder, rest) = Self::nearest(path)?;
        let path = std::path::absolute(path)?;
        let Some(rest) = rest else { return Self::of(&path, folder) };
        create_folder(&folder, &rest)?;
        Self::of(&path, folder.open_dir(&rest)?)
    }

    /// The nearest folder that is there, and what is to be made in it, unless that is forbidden.
    pub fn nearest(path: &Path) -> io::Result<(Dir, Option<Box<Path>>)> {
        let path = std::path::absolute(path)?;
        for above in path.ancestors() {
            let Some(folder) = if_present(Dir::open_ambient_dir(above, ambient_authority()))? else { continue };
            let rest = path.strip_prefix(above).expect("it is an ancestor");
            if rest.components().any(|part| part == Component::ParentDir) {
                return Err(io::Error::other("`..` follows a folder that does not exist; give the path without it"));
            } else if above == path {
                return Ok((folder, None));
            }
            private::check_outside(&folder)?;
            rights::check_opened(&path, &folder, rest, Use::Writing)?;
            return Ok((folder, Some(rest.into())));
        }
        Err(ErrorKind::NotFound.into())
    }

    fn of(path: &Path, root: Dir) -> io::Result<Self> {
        private::check_apart(&root)?;
        let directory = Self(root);
        directory.check_rights(path, Use::Reading).map(|()| directory)
    }

    /// `path` is that by which it was opened.
    pub fn check_rights(&self, path: &Path, wanted: Use) -> io::Result<()> {
        rights::check_opened(path, &self.0, "".as_ref(), wanted)
    }

    /// A file and its length.
    fn file(&self, file: &str) -> io::Result<Option<(File, u64)>> {
        // Opening a pipe would otherwise wait for its writer.
        let flags = (OFlags::NONBLOCK | OFlags::NOCTTY).bits() as i32;
        let open = || self.0.open_with(file, OpenOptions::new().read(true).custom_flags(flags));
        let Some(opened) = self.unless_absent(file.as_ref(), open)? else { return Ok(None) };
        let about = opened.metadata()?;
        if !about.is_file() {
            return Err(io::Error::other("it is not a plain file"));
        }
        Ok(Some((opened.into_std(), about.len())))
    }

    /// A file that `open` misses, but whose name is there, has just come, or a network's file system is behind.
    fn unless_absent<T>(&self, path: &Path, open: impl Fn() -> io::Result<T>) -> io::Result<Option<T>> {
        for _ in 0..MOST_TRIES {
            let opened = if_present(open()).map_err(explained)?;
            if opened.is_some() || self.is_absent(path)? {
                return Ok(opened);
            }
        }
        Err(io::Error::other("its name is there, but the file is not found; check the file system"))
    }

    /// A link that leads nowhere is "not found" too, and so is every file of a store that has been removed.
    fn is_absent(&self, path: &Path) -> io::Result<bool> {
        for part in path.ancestors().filter(|part| !part.as_os_str().is_empty()) {
            if let Some(about) = if_present(self.0.symlink_metadata(part))? {
                if about.is_symlink() {
                    self.is_folder(part)?;
                }
                return Ok(part != path);
            }
        }
        // Some file systems count no links to any folder.
        if self.0.dir_metadata()?.nlink() == 0 && self.0.entries()?.next().is_none() {
            return Err(io::Error::other("the store is empty, or has been removed"));
        }
        Ok(true)
    }

    /// Of a name that is known to be there, or of what it is a link to.
    fn is_folder(&self, path: &Path) -> io::Result<bool> {
        let about = if_present(self.0.metadata(path)).map_err(explained);
        let about = about.and_then(|about| about.ok_or(io::Error::other("it is a link that leads nowhere")));
        about.map(|about| about.is_dir()).map_err(|why| io::Error::other(format!("{}: {why}", path.display())))
    }

    /// Also says which of the names are links.
    fn list(&self, folder: &str) -> io::Result<(Listing, BTreeSet<String>)> {
        let (mut listing, mut links) = (Listing::default(), BTreeSet::new());
        for entry in self.0.read_dir(Path::new(".").join(folder)).map_err(explained)? {
            let entry = entry?;
            Pulse::beat();
            let (name, mut kind) = (entry.file_name().to_string_lossy().into_owned(), entry.file_type()?);
            // Not every file system gives the kind with the name. A draft may have gone since it was listed.
            if !kind.is_file() && !kind.is_dir() {
                let path = Path::new(folder).join(&name);
                let Some(about) = self.unless_absent(&path, || entry.metadata())? else { continue };
                kind = about.file_type();
            }
            let is_folder = kind.is_dir() || kind.is_symlink() && self.is_folder(&Path::new(folder).join(&name))?;
            links.extend(kind.is_symlink().then(|| name.clone()));
            if is_folder { &mut listing.folders } else { &mut listing.files }.insert(name);
        }
        Ok((listing, links))
    }

    /// Gives `place` the name of a durable draft. One that a dead writer leaves is at the top, and no part of any variable.
    fn with_draft<T>(&self, bytes: &[u8], place: impl FnOnce(&str) -> io::Result<T>) -> io::Result<T> {
        let draft = format!("{DRAFT}{:016x}", random());
        let placed = self.write_new(&draft, bytes).and_then(|()| place(&draft));
        self.0.remove_file(&draft).ok();
        placed
    }

    fn write_new(&self, file: &str, bytes: &[u8]) -> io::Result<()> {
        let mut file = self.0.open_with(file, OpenOptions::new().write(true).create_new(true))?;
        for (at, part) in bytes.chunks(PART_BYTES).enumerate() {
            if at > 0 {
                file.sync_data()?;
                Pulse::beat();
            }
            file.write_all(part)?;
        }
        file.sync_all()
    }
}

impl Files for Directory {
    fn read(&self, file: &str, part: Option<Range<u64>>) -> io::Result<Option<Bytes>> {
        let Some((mut file, length)) = self.file(file)? else { return Ok(None) };
        let Range { start, end } = part.unwrap_or(0..length);
        file.seek(io::SeekFrom::Start(start))?;
        read_up_to(file, end.min(length).saturating_sub(start)).map(Some)
    }

    fn size(&self, file: &str) -> io::Result<Option<u64>> {
        Ok(self.file(file)?.map(|(_, length)| length))
    }

    fn create(&self, file: &str, bytes: Bytes) -> io::Result<()> {
        // Some file systems have no hard links. There the file is seen empty for a moment.
        let link = |draft: &str| self.0.hard_link(draft, &self.0, file).or_else(|_| self.write_new(file, &bytes));
        match self.with_draft(&bytes, link) {
            Err(why) if why.kind() == ErrorKind::AlreadyExists => Ok(()),
            created => created.and_then(|()| sync(&self.0, "".as_ref())),
        }
    }

    /// The draft is made before `holds` is asked. So whoever ends that right and then voids the drafts, or removes the
    /// store, stops this write however long its writer sleeps.
    fn write_while(&self, file: &str, bytes: Bytes, holds: Holds) -> io::Result<bool> {
        let folder = Path::new(file).parent().expect("it is within the store");
        let place = |draft: &str| {
            if !holds()? {
                return Ok(Some(false));
            }
            create_folder(&self.0, folder)?;
            let renamed = if_present(self.0.rename(draft, &self.0, file))?;
            renamed.map(|()| sync(&self.0, folder).map(|()| true)).transpose()
        };
        let mut tries = (0..MOST_TRIES).map(|_| self.with_draft(&bytes, place).map_err(explained));
        tries.find_map(Result::transpose).unwrap_or_else(|| Err(contended()))
    }

    fn void_drafts(&self) -> io::Result<()> {
        self.top()?.files.iter().filter(|file| file.starts_with(DRAFT)).try_for_each(|file| self.remove(file))
    }

    fn remove(&self, file: &str) -> io::Result<()> {
        if_present(self.0.remove_file(file)).map(drop)
    }

    fn top(&self) -> io::Result<Listing> {
        Ok(self.list("")?.0)
    }

    fn files_under(&self, folder: &str) -> io::Result<BTreeSet<String>> {
        let (mut found, mut unlisted) = (BTreeSet::new(), vec![(String::new(), false)]);
        while let Some((path, is_linked)) = unlisted.pop() {
            let (Listing { folders, files }, links) = self.list(&format!("{folder}/{path}"))?;
            found.extend(files.iter().map(|file| format!("{path}{file}")));
            for name in folders {
                // Such links can go round for ever, or double the paths at each step.
                if is_linked && links.contains(&name) {
                    return Err(io::Error::other(format!("{path}{name} is a link to a folder, within another such")));
                }
                unlisted.push((format!("{path}{name}/"), is_linked || links.contains(&name)));
            }
        }
        Ok(found)
    }
}

/// A file that is a whole store. It too may be reached through links, and may not lie within a private folder.
pub(super) fn lone_file(path: &Path) -> io::Result<File> {
    let real = path.canonicalize()?;
    let (folder, name) = real.parent().zip(real.file_name()).ok_or(ErrorKind::NotFound)?;
    let folder = Dir::open_ambient_dir(folder, ambient_authority())?;
    private::check_outside(&folder)?;
    rights::check_opened(path, &folder, name.as_ref(), Use::Reading)?;
    Ok(Directory(folder).file(&name.to_string_lossy())?.ok_or(ErrorKind::NotFound)?.0)
}

pub(super) fn read_up_to(source: impl Read, wanted: u64) -> io::Result<Bytes> {
    crate::memory::check_one("it", wanted).map_err(io::Error::other)?;
    let (mut bytes, mut rest) = (Vec::new(), source.take(wanted));
    bytes.try_reserve_exact(wanted as usize)?;
    while rest.by_ref().take(PART_BYTES as u64).read_to_end(&mut bytes)? > 0 {
        Pulse::beat();
    }
    Ok(bytes.into())
}

/// Creates a folder and any above it, so that they too outlast a loss of power.
fn create_folder(root: &Dir, folder: &Path) -> io::Result<()> {
    let Some(parent) = folder.parent().filter(|_| !root.is_dir(folder)) else { return Ok(()) };
    create_folder(root, parent)?;
    root.create_dir_all(folder)?;
    sync(root, parent)
}

fn sync(root: &Dir, folder: &Path) -> io::Result<()> {
    root.open(Path::new(".").join(folder))?.sync_all()
}

/// `cap-std` refuses a way out with an error of its own making.
fn explained(error: io::Error) -> io::Error {
    if error.kind() == ErrorKind::PermissionDenied && error.raw_os_error().is_none() {
        return io::Error::other(
            "a link leads out of the store, or has an absolute path; put a copy of what it leads to in its place",
        );
    }
    error
}

#[cfg(test)]
mod tests {
    use std::cell::Cell;

    use super::*;

    #[test]
    fn a_file_that_is_there_is_not_absent_because_opening_it_missed_it() {
        let folder = tempfile::tempdir().unwrap();
        std::fs::write(folder.path().join("chunk"), "").unwrap();
        let (store, looks) = (Directory::open(folder.path()).unwrap(), Cell::new(0));
        let miss = || Err::<(), _>(io::Error::from(ErrorKind::NotFound));
        let miss_once = || if looks.replace(1) == 0 { miss() } else { Ok(()) };
        assert_eq!(store.unless_absent("chunk".as_ref(), miss_once).unwrap(), Some(()));
        assert!(store.unless_absent("chunk".as_ref(), miss).is_err());
        assert_eq!(store.unless_absent("other".as_ref(), miss).unwrap(), None);
    }
}
