//! A worker's replica of the catalog: a [file](crate::catalog_file) that grows at its end, and is compacted when it has doubled.

use std::{
    fs::{self, File},
    io::{self, Write},
    path::{Path, PathBuf},
};

use bytes::Bytes;
use freewheel_model::Hash;
use freewheel_protocol::{Backup, Input, Mark, ReplicaWrite, Writes};

use super::{Folder, Shelf, direct};
use crate::catalog_file::{self, Extent};

pub(super) const REPLICA: &str = "catalog";
pub(super) const DRAFT: &str = "catalog.part";
/// A file that has grown by less is not worth compacting.
const SLACK_BYTES: u64 = 1 << 20;
/// Allotted beyond its end, so that the deletions which give a full disk room again are recorded too.
const RESERVE_BYTES: u64 = 256 << 10;

pub(super) struct Replica {
    folder: PathBuf,
    cluster: Hash,
    extent: Option<Extent>,
    is_failing: bool,
    /// Whether the last write failed for want of room.
    is_full: bool,
    /// Stands in for a draft for which the disk has no room. Only what the replica lacks of it is written.
    draft_in_memory: Option<Backup>,
}

impl Folder {
    pub fn replica_path(&self) -> PathBuf {
        self.path().join(REPLICA)
    }
}

impl Shelf {
    /// Tells a worker that is starting how far its replica goes.
    pub fn announce_replica(&self) {
        self.disk.iter().for_each(|disk| self.tell(disk.replica.lock().unwrap().news()));
    }

    pub async fn replicate(&self, write: ReplicaWrite) {
        let Some(disk) = &self.disk else { return };
        let written = disk.run(|disk| {
            let mut replica = disk.replica.lock().unwrap();
            match disk.is_in_place() {
                Some(true) => replica.write(write, |bytes| disk.queue.allow_for(bytes)),
                // What is written to a bare mount point is hidden once the disk is back.
                _ => replica.conclude(Err(io::Error::other("its disk is no longer there"))),
            }
        });
        self.tell(written.await);
    }
}

impl Replica {
    /// One that cannot be read counts as none, and is copied from the store again.
    pub fn open(folder: &Path, cluster: Hash) -> Self {
        fs::remove_file(folder.join(DRAFT)).ok();
        let path = folder.join(REPLICA);
        let extent = catalog_file::scan(&path, |_| Ok(())).ok().flatten().filter(|extent| extent.cluster == cluster);
        // Its last frame may have been written just before a kill, and never synced.
        let extent = extent.filter(|_| File::open(&path).and_then(|file| file.sync_all()).is_ok());
        Self { folder: folder.into(), cluster, extent, is_failing: false, is_full: false, draft_in_memory: None }
    }

    fn news(&self) -> Input {
        Input::Replicated { mark: self.extent.map(|it| it.mark).unwrap_or_default(), has_failed: self.is_failing }
    }

    /// `allow_for` is told of any great number of bytes that this takes.
    fn write(&mut self, write: ReplicaWrite, allow_for: impl Fn(u64)) -> Input {
        let written = match write {
            ReplicaWrite::Append(writes, mark) => self.append(&writes, mark).map(|extent| {
                if extent.bytes > 2 * extent.first_bytes + SLACK_BYTES {
                    allow_for(3 * extent.bytes);
                    self.compact_or_put_off(extent);
                }
            }),
            ReplicaWrite::Draft { writes, is_first } => self.add_to_draft(writes, is_first),
            ReplicaWrite::Replace(writes, mark) => match self.draft_in_memory.take() {
                Some(mut draft) => {
                    self.extent.inspect(|extent| allow_for(extent.bytes));
                    draft.apply(writes);
                    self.append_difference(draft, mark)
                }
                None => self.draft(false).and_then(|draft| {
                    allow_for(2 * draft.metadata()?.len());
                    self.replace(draft, &writes, mark)
                }),
            },
            ReplicaWrite::Scrub => {
                self.extent.inspect(|extent| allow_for(extent.bytes));
                self.scrub()
            }
        };
        if written.is_err() {
            fs::remove_file(self.folder.join(DRAFT)).ok();
        }
        self.conclude(written)
    }

    fn conclude(&mut self, written: io::Result<()>) -> Input {
        if let Err(error) = &written
            && !self.is_failing
        {
            tracing::warn!("cannot keep a replica of the catalog in {}: {error}", self.folder.display());
        }
        self.is_failing = written.is_err();
        self.is_full = is_out_of_room(&written);
        self.news()
    }

    /// Falls back to the last version before any rot. The next write cuts the rest off.
    fn scrub(&mut self) -> io::Result<()> {
        let (path, Some(known)) = (self.folder.join(REPLICA), self.extent.take()) else { return Ok(()) };
        direct::uncache(&File::open(&path)?);
        let sound = catalog_file::scan(&path, |_| Ok(()))?
            .filter(|it| (it.cluster, it.format) == (known.cluster, known.format));
        // A write that failed may have left more.
        self.extent = sound.map(|sound| if sound.bytes < known.bytes { sound } else { known });
        if self.extent.is_none_or(|extent| extent.mark != known.mark) {
            tracing::warn!("the replica of the catalog in {} has rotted", self.folder.display());
        }
        Ok(())
    }

    fn append(&mut self, writes: &Writes, mark: Mark) -> io::Result<Extent> {
        let (path, frame) = (self.folder.join(REPLICA), catalog_file::frame(writes, Some(mark)));
        let length = fs::metadata(&path).map_or(0, |file| file.len());
        self.extent.take_if(|extent| length < extent.bytes);
        let extent = self.extent.ok_or_else(|| io::Error::other("its file has been removed or cut short"))?;
        let mut file = File::options().append(true).open(path)?;
        if length > extent.bytes {
            file.set_len(extent.bytes)?;
        }
        file.write_all(&frame)?;
        reserve_room(&file);
        file.sync_all()?;
        Ok(*self.extent.insert(Extent { mark, bytes: extent.bytes + frame.len() as u64, ..extent }))
    }

    fn add_to_draft(&mut self, writes: Writes, is_first: bool) -> io::Result<()> {
        let can_append = self.extent.is_some_and(|extent| extent.format == crate::format::FORMAT);
        if is_first {
            self.draft_in_memory = (self.is_full && can_append).then(Backup::default);
        }
        if self.draft_in_memory.is_none() {
            let written =
                self.draft(is_first).and_then(|mut draft| draft.write_all(&catalog_file::frame(&writes, None)));
            if !(is_first && can_append && is_out_of_room(&written)) {
                return written;
            }
            fs::remove_file(self.folder.join(DRAFT)).ok();
        }
        self.draft_in_memory.get_or_insert_default().apply(writes);
        Ok(())
    }

    /// In one frame, so that the file is of either version, whole.
    fn append_difference(&mut self, new: Backup, mark: Mark) -> io::Result<()> {
        let mut old = Backup::default();
        let found = catalog_file::scan(&self.folder.join(REPLICA), |writes| {
            old.apply(writes);
            Ok(())
        });
        let end = found.ok().flatten().map(|found| found.bytes);
        self.extent.take_if(|extent| end != Some(extent.bytes));
        let gone = old.entries.keys().filter(|&key| !new.entries.contains_key(key));
        let mut writes = Vec::from_iter(gone.map(|key| (key.clone(), None)));
        old.apply(writes.clone());
        let changed = new.entries.into_iter().filter(|(key, value)| old.entries.get(key) != Some(value));
        writes.extend(changed.map(|(key, value)| (key, Some(value))));
        self.append(&writes, mark).map(drop)
    }

    fn draft(&self, is_new: bool) -> io::Result<File> {
        let path = self.folder.join(DRAFT);
        if !is_new {
            return File::options().append(true).open(path);
        }
        let mut draft = File::create(path)?;
        catalog_file::write_title(&mut draft, self.cluster, crate::format::FORMAT).map(|()| draft)
    }

    fn replace(&mut self, mut draft: File, writes: &Writes, mark: Mark) -> io::Result<()> {
        draft.write_all(&catalog_file::frame(writes, Some(mark)))?;
        reserve_room(&draft);
        draft.sync_all()?;
        let extent = catalog_file::scan(&self.folder.join(DRAFT), |_| Ok(()))?;
        let extent = extent.ok_or_else(|| io::Error::other("what was written cannot be read back"))?;
        fs::rename(self.folder.join(DRAFT), self.folder.join(REPLICA))?;
        let synced = File::open(&self.folder).and_then(|folder| folder.sync_all());
        self.extent = synced.is_ok().then_some(extent);
        synced
    }

    /// A disk without room for a second file may still have room for the first to grow.
    fn compact_or_put_off(&mut self, extent: Extent) {
        if self.compact(extent).is_err() {
            fs::remove_file(self.folder.join(DRAFT)).ok();
            self.extent.iter_mut().for_each(|extent| extent.first_bytes = extent.bytes);
        }
    }

    /// Keeps the last write of each entry. It reads the file twice, so as to hold only the keys in memory.
    fn compact(&mut self, extent: Extent) -> io::Result<()> {
        let (path, mut last) = (self.folder.join(REPLICA), Backup::default());
        let places = || (0_u64..).map(|place| Bytes::copy_from_slice(&place.to_le_bytes()));
        let mut place = places();
        let found = catalog_file::scan(&path, |writes| {
            last.apply(
                writes.into_iter().zip(&mut place).map(|((key, value), at)| (key, value.and(Some(at)))).collect(),
            );
            Ok(())
        })?;
        if found.is_none_or(|found| found.mark != extent.mark) {
            self.extent = None;
            return Err(io::Error::other("its file has rotted"));
        }
        let (mut draft, mut place) = (self.draft(true)?, places());
        catalog_file::scan(&path, |mut writes| {
            writes.retain(|(key, _)| last.entries.get(key) == place.next().as_ref());
            if writes.is_empty() { Ok(()) } else { draft.write_all(&catalog_file::frame(&writes, None)) }
        })?;
        self.replace(draft, &Vec::new(), extent.mark)
    }
}

fn is_out_of_room(written: &io::Result<()>) -> bool {
    written.as_ref().is_err_and(|it| matches!(it.kind(), io::ErrorKind::StorageFull | io::ErrorKind::QuotaExceeded))
}

/// As far as the disk has it, and its file system can.
fn reserve_room(file: &File) {
    if let Ok(length) = file.metadata().map(|it| it.len()) {
        rustix::fs::fallocate(file, rustix::fs::FallocateFlags::KEEP_SIZE, length, RESERVE_BYTES).ok();
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const CLUSTER: Hash = Hash([7; 32]);

    fn mark(version: u64) -> Mark {
        serde_json::from_value(serde_json::json!({ "version": version, "token": 1 })).unwrap()
    }

    fn writes(version: u64, bytes: usize) -> Writes {
        let put = (format!("catalog/{}/{}", version % 3, version % 11), Some(vec![version as u8; bytes].into()));
        let deleted =
            if version.is_multiple_of(17) { "catalog/1/".into() } else { format!("catalog/0/{}", version % 7) };
        vec![(deleted, None), put]
    }

    fn begun(folder: &Path) -> Replica {
        let mut replica = Replica::open(folder, CLUSTER);
        replica.write(ReplicaWrite::Draft { writes: Vec::new(), is_first: true }, drop);
        replica.write(ReplicaWrite::Replace(Vec::new(), mark(1)), drop);
        replica
    }

    fn read(folder: &Path) -> Option<Backup> {
        catalog_file::read(&folder.join(REPLICA), |_| true).unwrap()
    }

    #[test]
    fn it_stays_small_and_exact_however_much_is_written_over() {
        let folder = tempfile::tempdir().unwrap();
        let (mut replica, mut truth) = (begun(folder.path()), Backup { cluster: CLUSTER, ..Backup::default() });
        for version in 2..200 {
            replica.write(ReplicaWrite::Append(writes(version, 30_000), mark(version)), drop);
            truth.apply(writes(version, 30_000));
            assert!(fs::metadata(folder.path().join(REPLICA)).unwrap().len() < 3 << 20);
        }
        assert!(read(folder.path()) == Some(truth));
    }

    #[test]
    fn without_room_for_a_draft_it_catches_up_by_what_it_lacks() {
        let folder = tempfile::tempdir().unwrap();
        let put = |key: &str, bytes| (format!("catalog/{key}"), Some(Bytes::from(vec![1; bytes])));
        let (mut replica, mut truth) = (begun(folder.path()), Backup { cluster: CLUSTER, ..Backup::default() });
        replica.write(ReplicaWrite::Append(vec![put("same", 500_000), put("gone", 1), put("other", 1)], mark(2)), drop);
        let (page, last) = (vec![put("same", 500_000), put("other", 2)], vec![put("new", 1)]);
        truth.apply([page.clone(), last.clone()].concat());

        std::os::unix::fs::symlink("/dev/full", folder.path().join(DRAFT)).unwrap();
        replica.write(ReplicaWrite::Draft { writes: page, is_first: true }, drop);
        replica.write(ReplicaWrite::Replace(last, mark(9)), drop);
        let extent = Replica::open(folder.path(), CLUSTER).extent.unwrap();
        assert!(extent.mark == mark(9) && extent.bytes < 501_000 && read(folder.path()) == Some(truth));
    }

    #[test]
    fn one_that_is_torn_or_has_rotted_anywhere_goes_on_from_an_earlier_version() {
        let folder = tempfile::tempdir().unwrap();
        let (mut replica, path) = (begun(folder.path()), folder.path().join(REPLICA));
        (2..5).for_each(|version| _ = replica.write(ReplicaWrite::Append(writes(version, 9), mark(version)), drop));
        let (whole, truth) = (fs::read(&path).unwrap(), read(folder.path()));
        for at in (replica.extent.unwrap().first_bytes as usize..whole.len()).step_by(7) {
            let mut rotten = whole.clone();
            rotten[at] ^= 4;
            for damaged in [&whole[..at], &rotten] {
                fs::write(&path, damaged).unwrap();
                let mut replica = Replica::open(folder.path(), CLUSTER);
                let version = replica.extent.unwrap().mark.version;
                assert!(version < 4);
                (version + 1..5).for_each(|it| _ = replica.write(ReplicaWrite::Append(writes(it, 9), mark(it)), drop));
                assert!(read(folder.path()) == truth);
            }
        }
    }
}
