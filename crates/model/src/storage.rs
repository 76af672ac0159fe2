//! Arrays that may be larger than memory: private copies of input files, and temporary files for whatever must be rewritten.

use std::{
    fs::{File, Metadata},
    io::{self, ErrorKind},
    marker::PhantomData,
    ops::{Deref, DerefMut, Range},
    os::unix::fs::{FileExt, MetadataExt},
    path::Path,
    sync::LazyLock,
    time::Duration,
};

use bytemuck::Pod;
use bytes::Bytes;
use memmap2::{Mmap, MmapMut};

use crate::{Error, Result, draft::is_switched, error::invalid, parallel};

/// Whether a folder has an entry of this name, if only a link that leads nowhere. No failure to look is taken for absence.
pub fn is_present(path: &Path) -> Result<bool> {
    match path.symlink_metadata() {
        Ok(found) if found.is_symlink() && is_switched(path) => path.try_exists().map_err(Error::io(path)),
        Ok(_) => Ok(true),
        Err(error) if matches!(error.kind(), ErrorKind::NotFound | ErrorKind::NotADirectory) => Ok(false),
        Err(error) => Err(Error::io(path)(error)),
    }
}

/// A file as it is now. It is copied and not mapped, since `numpy.save` and its like write over a file in place, and
/// would change the system under us.
pub(crate) fn read_file(path: &Path) -> Result<Bytes> {
    const PIECE_BYTES: usize = 8 << 20;
    let file = File::open(path).map_err(Error::io(path))?;
    let before = file.metadata().map_err(Error::io(path))?;
    if !before.is_file() {
        return Err(Error::io(path)(io::Error::other("this is not an ordinary file")));
    }
    await_earlier_writes(&file, &before);
    let had_a_writer = has_a_writer(&file);
    let mut copy = Scratch::<u8>::new(before.len() as usize)?;
    let read = parallel::try_map(parallel::all_cores(), copy.chunks_mut(PIECE_BYTES).enumerate(), |(piece, bytes)| {
        file.read_exact_at(bytes, (piece * PIECE_BYTES) as u64).map_err(Error::io(path))
    });
    let version = |it: &Metadata| (it.len(), it.mtime(), it.mtime_nsec());
    let has_changed = had_a_writer && read.is_ok() && changes_soon(&file, &copy).map_err(Error::io(path))?;
    if has_changed || version(&before) != version(&file.metadata().map_err(Error::io(path))?) {
        return Err(was_written(path));
    }
    read.map(|_| copy.freeze().bytes)
}

/// Refuses what `read` has made of some files, unless each is still the one that it was before. They could else be of two systems.
pub(crate) fn read_together<T>(paths: &[&Path], read: impl FnOnce() -> Result<T>) -> Result<T> {
    let version = |path: &Path| path.metadata().ok().map(|it| (it.ino(), it.len(), it.mtime(), it.mtime_nsec()));
    let before = Vec::from_iter(paths.iter().map(|path| version(path)));
    let outcome = read();
    match paths.iter().zip(before).find(|(path, before)| version(path) != *before) {
        Some((path, _)) => Err(was_written(path)),
        None => outcome,
    }
}

fn was_written(path: &Path) -> Error {
    invalid!("{} was written while it was being read; run the command again once the file is whole", path.display())
}

/// A write sets the file's time as it begins, by a clock that ticks coarsely. So that time shows neither one that is under
/// way, nor another within the same tick.
fn await_earlier_writes(file: &File, about: &Metadata) {
    const LONGEST_TICK: Duration = Duration::from_millis(20);
    if let Some(age) = about.modified().ok().and_then(|time| time.elapsed().ok()) {
        std::thread::sleep(LONGEST_TICK.saturating_sub(age));
    }
    // Unlike a read, this waits for the lock that a write holds.
    #[cfg(target_os = "linux")]
    let _ = rustix::fs::seek(file, rustix::fs::SeekFrom::Data(0));
}

/// Whether some process is known to have it open or mapped for writing. Linux then grants no lease.
#[cfg(target_os = "linux")]
fn has_a_writer(file: &File) -> bool {
    const F_SETSIG: libc::c_int = 10;
    // SAFETY: each of these commands takes one integer, and the file is open.
    let set =
        |command, to: libc::c_int| unsafe { libc::fcntl(std::os::fd::AsRawFd::as_raw_fd(file), command, to) == 0 };
    // A writer that comes during the lease has a signal sent to us, and the usual one would end the process.
    if set(F_SETSIG, libc::SIGURG) && set(libc::F_SETLEASE, libc::F_RDLCK) {
        set(libc::F_SETLEASE, libc::F_UNLCK);
        return false;
    }
    io::Error::last_os_error().kind() == ErrorKind::WouldBlock
}

#[cfg(not(target_os = "linux"))]
fn has_a_writer(_: &File) -> bool {
    false
}

/// Many a writer keeps a finished file open, so it is only watched for a while. Writes to a mapping do not set the file's time.
fn changes_soon(file: &File, copy: &[u8]) -> io::Result<bool> {
    const WATCH: Duration = Duration::from_secs(1);
    std::thread::sleep(WATCH);
    let (mut buffer, mut at) = (vec![0; 1 << 20], 0);
    loop {
        match file.read_at(&mut buffer, at as u64)? {
            0 => return Ok(at != copy.len()),
            count if copy[at..].starts_with(&buffer[..count]) => at += count,
            _ => return Ok(true),
        }
    }
}

/// Maps a temporary file of our own.
pub(crate) fn map(file: &File) -> io::Result<Bytes> {
    // SAFETY: the file has no name, and we no longer write to it.
    Ok(Bytes::from_owner(unsafe { Mmap::map(file) }?))
}

/// Makes a file this long and maps it, to be written all over.
pub(crate) fn map_for_writing(file: &File, bytes: u64) -> io::Result<MmapMut> {
    // The disk space is taken at once, because a mapping that met a full disk later would end the process.
    match rustix::fs::fallocate(file, rustix::fs::FallocateFlags::empty(), 0, bytes) {
        Ok(()) | Err(rustix::io::Errno::OPNOTSUPP) => file.set_len(bytes)?,
        Err(error) => return Err(error.into()),
    }
    // SAFETY: the file is our own temporary one, which nobody else has reason to touch.
    let map = unsafe { MmapMut::map_mut(file) }?;
    // Pays for the pages now, in one call. A kernel that cannot do that takes a fault for each, later.
    #[cfg(target_os = "linux")]
    let _ = map.advise(memmap2::Advice::PopulateWrite);
    Ok(map)
}

/// Numbers at any alignment, as they lie inside an archive.
#[derive(Clone)]
pub(crate) struct Array<T> {
    bytes: Bytes,
    element: PhantomData<T>,
}

impl<T: Pod> Array<T> {
    pub fn new(bytes: Bytes) -> Self {
        Self { bytes, element: PhantomData }
    }

    pub fn bytes(&self) -> &Bytes {
        &self.bytes
    }

    pub fn len(&self) -> usize {
        self.bytes.len() / size_of::<T>()
    }

    #[inline]
    pub fn get(&self, index: usize) -> T {
        bytemuck::pod_read_unaligned(&self.bytes[index * size_of::<T>()..][..size_of::<T>()])
    }

    #[inline]
    pub fn range(&self, range: Range<usize>) -> impl Iterator<Item = T> + Clone {
        let bytes = &self.bytes[range.start * size_of::<T>()..range.end * size_of::<T>()];
        bytes.chunks_exact(size_of::<T>()).map(bytemuck::pod_read_unaligned)
    }
}

/// A thirty-second of the memory that is free, since a system takes several such arrays and its patches are yet to come.
static LARGEST_IN_MEMORY_BYTES: LazyLock<usize> = LazyLock::new(|| {
    let available = std::fs::read_to_string("/proc/meminfo").ok().and_then(|info| {
        let kibibytes = info.lines().find_map(|line| line.strip_prefix("MemAvailable:"))?.split_whitespace().next()?;
        Some(kibibytes.parse::<usize>().ok()? << 10)
    });
    (available.unwrap_or(0) / 32).max(256 << 20)
});

/// A new array of zeros: in memory if it is small, and otherwise in a temporary file.
pub(crate) struct Scratch<T> {
    room: Room,
    element: PhantomData<T>,
}

enum Room {
    /// From the allocator, which passes it on to the patches. Unmapping it would hold everything up.
    Memory {
        words: Vec<u64>,
        bytes: usize,
    },
    File(MmapMut),
}

impl AsRef<[u8]> for Room {
    #[inline]
    fn as_ref(&self) -> &[u8] {
        match self {
            Self::Memory { words, bytes } => &bytemuck::cast_slice(words)[..*bytes],
            Self::File(map) => map,
        }
    }
}

impl<T: Pod> Scratch<T> {
    pub fn new(length: usize) -> Result<Self> {
        let bytes = length.saturating_mul(size_of::<T>());
        let room = if bytes <= *LARGEST_IN_MEMORY_BYTES {
            Room::Memory { words: vec![0; bytes.div_ceil(size_of::<u64>())], bytes }
        } else {
            let map = tempfile::tempfile().and_then(|file| map_for_writing(&file, bytes as u64));
            Room::File(map.map_err(Error::no_scratch_space)?)
        };
        Ok(Self { room, element: PhantomData })
    }

    pub fn freeze(self) -> Array<T> {
        Array::new(Bytes::from_owner(self.room))
    }
}

impl<T: Pod> Deref for Scratch<T> {
    type Target = [T];

    fn deref(&self) -> &[T] {
        bytemuck::cast_slice(self.room.as_ref())
    }
}

impl<T: Pod> DerefMut for Scratch<T> {
    fn deref_mut(&mut self) -> &mut [T] {
        bytemuck::cast_slice_mut::<u8, T>(match &mut self.room {
            Room::Memory { words, bytes } => &mut bytemuck::cast_slice_mut(words)[..*bytes],
            Room::File(map) => map,
        })
    }
}

/// The array of `number(0)`, `number(1)` and so on.
pub(crate) fn tabulate<T: Pod + Send>(
    length: usize,
    threads: usize,
    number: impl Fn(usize) -> T + Sync,
) -> Result<Array<T>> {
    const PIECE: usize = 8 * crate::parallel::CHUNK;
    let mut array = Scratch::new(length)?;
    crate::parallel::map(threads, array.chunks_mut(PIECE).enumerate(), |(piece, elements)| {
        (piece * PIECE..).zip(elements).for_each(|(index, element)| *element = number(index));
    });
    Ok(array.freeze())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_file_that_is_being_written_over_is_refused_or_read_as_one_version() {
        const BYTES: usize = 32 << 20;
        let file = tempfile::NamedTempFile::new().unwrap();
        file.as_file().set_len(BYTES as u64).unwrap();
        for version in 1..=8 {
            let (bytes, mut first) = (vec![version; BYTES], [0]);
            std::thread::scope(|scope| {
                scope.spawn(|| file.as_file().write_all_at(&bytes, 0).unwrap());
                while first != [version] {
                    file.as_file().read_exact_at(&mut first, 0).unwrap();
                }
                assert!(read_file(file.path()).ok().is_none_or(|copy| copy == bytes));
            });
        }
    }
}
