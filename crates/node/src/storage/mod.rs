//! Where a worker keeps its blobs.
//!
//! A blob is on the *shelf* only once it is synced, and every change to the shelf is told to the worker, in order,
//! whoever caused it. Bytes that are there already under another dataset's name, a *twin*, are not written again.
//! A blob that cannot be read leaves the shelf but keeps its file, and is put back by the first read that succeeds.

mod contents;
mod direct;
mod disk;
mod folder;
mod history;
mod inheriting;
pub mod label;
mod open_rows;
pub mod parcel;
pub mod passed_over;
mod queue;
mod reading;
mod replica;
mod spare;
#[cfg(test)]
pub mod tests;
mod writer;

use std::{
    collections::BTreeMap,
    path::PathBuf,
    sync::{Arc, Mutex, atomic::Ordering::Relaxed},
    time::Duration,
};

use bytes::Bytes;
use contents::Contents;
use disk::Disk;
pub use disk::{blobs_in, is_seen_to_be_empty};
pub use folder::{BLOBS, Folder};
use freewheel_model::Packed;
pub use freewheel_protocol::MAX_BLOB_BYTES;
use freewheel_protocol::{BlobName, Input, Lineage, Refusal, RowList};
use history::History;
pub use queue::DISK_THREADS;
use reading::{Reading, Trust};
use tokio::sync::{Mutex as Turn, mpsc::UnboundedSender};
use writer::Writer;

use crate::{Error, Result};

/// How soon a disk that dies or hangs is found out, even if nobody has any use for it.
const PROBE_INTERVAL: Duration = Duration::from_secs(2);

/// A disk hangs once it has kept an operation waiting for this long.
const HUNG_AFTER: Duration = Duration::from_secs(20);
/// One that hangs on some operations may still be read, so each read is given this long.
const GRACE_FOR_A_READ: Duration = Duration::from_secs(10);

/// A worker that wants a new blob asks for it as soon as it hears of it.
const FRESH_FOR: Duration = Duration::from_millis(50);

pub struct Shelf {
    pub open_rows: open_rows::OpenRows,
    held: Mutex<Contents<Place>>,
    unreadable: Mutex<BTreeMap<BlobName, Trust>>,
    /// The plain bytes of what has only just been made or uploaded.
    fresh: Mutex<BTreeMap<BlobName, Bytes>>,
    disk: Option<Arc<Disk>>,
    writer: Writer,
    history: History,
    /// Operations on one name take turns, so that a slow deletion cannot remove a later save.
    turns: [Turn<()>; 256],
    worker: UnboundedSender<Input>,
}

#[derive(Clone)]
enum Place {
    Memory(Packed),
    Disk(Arc<Disk>),
}

impl Shelf {
    pub fn in_memory(worker: UnboundedSender<Input>) -> Self {
        Self {
            held: Mutex::new(Contents::from_iter([])),
            open_rows: Default::default(),
            unreadable: Default::default(),
            fresh: Default::default(),
            disk: None,
            writer: Default::default(),
            history: History::new(Lineage::default()),
            turns: std::array::from_fn(|_| Turn::new(())),
            worker,
        }
    }

    /// Reads the whole folder, and keeps what is sound.
    pub fn on_disk(folder: Folder, worker: UnboundedSender<Input>) -> Result<Self> {
        let history = History::new(folder.lineage()?);
        let disk = Arc::new(Disk::open(folder)?);
        let (sound, unreadable) = disk.scrub()?;
        let held = Mutex::new(sound.into_iter().map(|name| (name, Place::Disk(disk.clone()))).collect());
        let shelf = Self { held, disk: Some(disk), history, ..Self::in_memory(worker) };
        unreadable.into_iter().for_each(|name| shelf.doubt(name, Trust::None));
        Ok(shelf)
    }

    pub fn holdings(&self) -> Vec<BlobName> {
        self.held.lock().unwrap().names().collect()
    }

    pub fn take_disk_wait(&self) -> Duration {
        self.disk.as_ref().map(|disk| disk.queue.take_longest_wait()).unwrap_or_default()
    }

    pub fn holds(&self, name: &BlobName) -> bool {
        self.held.lock().unwrap().get(name).is_some()
    }

    pub fn holds_any(&self) -> bool {
        self.held.lock().unwrap().names().next().is_some()
    }

    /// The [list](RowList) of these rows, if it is here.
    pub fn row_list(&self, rows: BlobName) -> Option<BlobName> {
        self.held.lock().unwrap().any_version(rows.dataset, RowList::block_for(rows.block))
    }

    /// Whether a blob that a peer offers is here already. If so the worker is told again, since the peer cannot know.
    pub async fn confirm(&self, name: BlobName) -> bool {
        let held = self.holds(&name) || {
            let _turn = self.turn(name).lock().await;
            self.holds(&name) || self.share_twin(name).await
        };
        if held {
            self.tell(Input::Saved(name));
        }
        held
    }

    /// A shelf in memory shares the bytes with whoever made them, which is cheaper still.
    pub async fn pack(&self, bytes: Bytes) -> Packed {
        if self.disk.is_some() { off_thread(|| Packed::new(bytes)).await } else { bytes.into() }
    }

    /// The blob must match the name: see [`verified`].
    pub async fn save(&self, name: BlobName, blob: impl Into<Packed>) -> Result<(), Refusal> {
        let blob = blob.into();
        let _turn = self.turn(name).lock().await;
        if !self.holds(&name) && !self.share_twin(name).await {
            let place = match self.disk.clone() {
                None => Place::Memory(blob),
                Some(disk) => {
                    let written = match self.is_unreadable(&name) {
                        true => disk.run(move |disk| disk.replace(name, blob)).await,
                        false => self.writer.write(&disk, name, blob).await,
                    };
                    if written.is_err() && disk.has_failed.swap(false, Relaxed) {
                        self.tell(Input::DiskFailed);
                    }
                    written.map_err(|reason| self.refuse(reason))?;
                    Place::Disk(disk)
                }
            };
            self.shelve(name, place);
        }
        self.tell(Input::Saved(name));
        Ok(())
    }

    /// The same, and hands the worker the `plain` bytes first, for a run that waits for them. Nor need it read them back if it
    /// asks for them at once.
    pub async fn save_fresh(self: &Arc<Self>, name: BlobName, blob: Packed, plain: Bytes) -> Result<(), Refusal> {
        self.tell(Input::Loaded(name, plain.clone()));
        self.fresh.lock().unwrap().insert(name, plain);
        let (outcome, shelf) = (self.save(name, blob).await, self.clone());
        tokio::spawn(async move {
            tokio::time::sleep(FRESH_FOR).await;
            shelf.fresh.lock().unwrap().remove(&name);
        });
        outcome
    }

    /// Puts a blob on the shelf by giving a twin a second name. Twins have one turn, so it cannot go meanwhile.
    async fn share_twin(&self, name: BlobName) -> bool {
        let twin = self.held.lock().unwrap().twin_of(name).map(|(twin, place)| (twin, place.clone()));
        let Some((twin, place)) = twin else { return false };
        if let Place::Disk(disk) = place.clone()
            && disk.run(move |disk| disk.link(twin, name)).await.is_err()
        {
            return false;
        }
        self.shelve(name, place);
        true
    }

    fn shelve(&self, name: BlobName, place: Place) {
        self.unreadable.lock().unwrap().remove(&name);
        self.held.lock().unwrap().insert(name, place);
    }

    fn doubt(&self, name: BlobName, trust: Trust) {
        self.held.lock().unwrap().remove(&name);
        self.unreadable.lock().unwrap().insert(name, trust);
        self.tell(Input::Unreadable(name));
    }

    fn is_unreadable(&self, name: &BlobName) -> bool {
        self.unreadable.lock().unwrap().contains_key(name)
    }

    /// Returns whether it had a file or a place in memory.
    fn forget(&self, name: &BlobName) -> bool {
        self.held.lock().unwrap().remove(name).is_some() | self.unreadable.lock().unwrap().remove(name).is_some()
    }

    fn refuse(&self, reason: String) -> Refusal {
        tracing::error!("{reason}");
        self.tell(Input::SaveFailed { reason: reason.clone() });
        Refusal::Storage(reason)
    }

    pub async fn load(&self, name: BlobName) -> Result<Bytes, Refusal> {
        Ok(unpacked(self.load_packed(name).await?).await)
    }

    /// Returns, with what to tell a reader, only once the disk is found to hang.
    pub async fn found_to_hang(&self) -> Refusal {
        loop {
            tokio::time::sleep(GRACE_FOR_A_READ).await;
            if let Some(disk) = self.disk.as_ref().filter(|disk| disk.queue.present_wait() >= HUNG_AFTER) {
                return Refusal::OutOfReach(format!("the disk that holds {} hangs", disk.blobs.display()));
            }
        }
    }

    pub async fn load_packed(&self, name: BlobName) -> Result<Packed, Refusal> {
        let _turn = self.turn(name).lock().await;
        self.read(name, Trust::Cache).await.ok_or_else(|| {
            Refusal::NotFound(format!(
                "this worker has no sound copy of block {} of dataset {}",
                name.block, name.dataset
            ))
        })
    }

    pub async fn load_for_worker(&self, name: BlobName) {
        let _turn = self.turn(name).lock().await;
        let fresh = self.fresh.lock().unwrap().remove(&name);
        if let Some(plain) = fresh.filter(|_| self.holds(&name)) {
            self.tell(Input::Loaded(name, plain));
        } else if let Some(blob) = self.read(name, Trust::Cache).await {
            self.tell(Input::Loaded(name, unpacked(blob).await));
        }
    }

    /// For the scrub. The cache would hide rot for as long as each round kept it warm.
    pub async fn check(&self, name: BlobName) {
        let _turn = self.turn(name).lock().await;
        self.read(name, Trust::Synced).await;
    }

    pub async fn recheck(&self, name: BlobName) {
        let _turn = self.turn(name).lock().await;
        if self.read(name, Trust::Synced).await.is_some() {
            self.tell(Input::Saved(name));
        }
    }

    /// Asks the disk for a little of one blob, over and over. Returns only if there is no disk, or with an error if another
    /// folder has taken its place: the worker knows nothing of what is in that, and could be drained without it.
    pub async fn probe(self: Arc<Self>) -> Result<()> {
        let Some(disk) = &self.disk else { return Ok(()) };
        loop {
            tokio::time::sleep(PROBE_INTERVAL).await;
            self.check_folder().await?;
            let Some(name) = self.held.lock().unwrap().names().next() else { continue };
            if !disk.run(move |disk| disk.answers(name)).await {
                self.recheck(name).await;
            }
        }
    }

    pub async fn check_folder(&self) -> Result<()> {
        let Some(disk) = &self.disk else { return Ok(()) };
        match disk.run(|disk| disk.is_in_place()).await {
            Some(false) => Err(Error::FolderReplaced(disk.folder.path().into())),
            Some(true) | None => Ok(()),
        }
    }

    pub async fn replica_passed_over(&self, mut other_folders: Vec<PathBuf>) -> Option<PathBuf> {
        let disk = self.disk.as_ref()?;
        other_folders.push(disk.folder.path().into());
        disk.run(move |_| other_folders.iter().find_map(|folder| passed_over::kept_in(folder).pop())).await
    }

    /// Tells the worker if there is no sound copy, or if there is one again.
    async fn read(&self, name: BlobName, trust: Trust) -> Option<Packed> {
        let place = self.held.lock().unwrap().get(&name).cloned();
        let doubt = self.unreadable.lock().unwrap().get(&name).copied();
        let (place, trust) = (place.or(doubt.and(self.disk.clone()).map(Place::Disk)), doubt.unwrap_or(trust));
        let reading = match place.clone() {
            Some(Place::Memory(bytes)) => Reading::Sound(bytes),
            Some(Place::Disk(disk)) => disk.run(move |disk| disk.examine(name, trust)).await,
            None => Reading::Gone,
        };
        // It may have been deleted meanwhile.
        match reading {
            Reading::Sound(blob) => {
                if let Some(place) = place.filter(|_| self.is_unreadable(&name)) {
                    self.shelve(name, place);
                    self.tell(Input::Saved(name));
                }
                return Some(blob);
            }
            Reading::Failed(error) if self.holds(&name) => {
                tracing::warn!(
                    "cannot read block {} of dataset {}, and will try again: {error}",
                    name.block,
                    name.dataset
                );
                self.doubt(name, Trust::Failed);
            }
            Reading::Failed(_) if self.is_unreadable(&name) => self.doubt(name, trust),
            Reading::Failed(_) | Reading::Gone => {
                self.forget(&name);
                self.tell(Input::Lost(name));
            }
        }
        None
    }

    /// The blob is off the shelf at once. The future removes its file, unless it has been saved again by then.
    pub fn delete(self: &Arc<Self>, name: BlobName) -> impl Future<Output = ()> + use<> {
        let (shelf, was_here) = (self.clone(), self.forget(&name));
        async move {
            let _turn = shelf.turn(name).lock().await;
            if let Some(disk) = shelf.disk.as_ref().filter(|_| was_here && !shelf.holds(&name)) {
                disk.run(move |disk| disk.remove(name)).await;
            }
        }
    }

    fn turn(&self, name: BlobName) -> &Turn<()> {
        // Not by the hash alone: every block of a vector of zeros has the same one.
        &self.turns[usize::from(name.hash.0[0] ^ name.block.0 as u8)]
    }

    fn tell(&self, news: Input) {
        self.worker.send(news).ok();
    }
}

/// A blob from outside, once it is known to be what its name says.
pub async fn verified(name: BlobName, blob: Packed) -> Result<Packed, Refusal> {
    let BlobName { dataset, block, hash } = name;
    let flaw = |flaw| Refusal::Invalid(format!("block {block} of dataset {dataset} {flaw}"));
    if blob.plain_length > MAX_BLOB_BYTES {
        return Err(flaw("is larger than 1 GiB; cut the system into more blocks"));
    }
    let checked = off_thread(move || blob.matches(hash).then_some(blob));
    checked.await.ok_or_else(|| flaw("does not match its hash; send it again"))
}

/// The plain bytes of a blob that has been checked.
pub async fn unpacked(blob: Packed) -> Bytes {
    off_thread(|| blob.unpack().expect("a blob that matches its hash is well formed")).await
}

/// Runs work that would hold up the protocol.
pub async fn off_thread<T: Send + 'static>(work: impl FnOnce() -> T + Send + 'static) -> T {
    match tokio::task::spawn_blocking(work).await {
        Ok(result) => result,
        Err(error) if error.is_panic() => std::panic::resume_unwind(error.into_panic()),
        // The worker is stopping, and is about to drop this task too.
        Err(_) => std::future::pending().await,
    }
}
