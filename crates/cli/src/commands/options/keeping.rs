//! What becomes of each result, where one command runs many jobs.

use std::{
    collections::BTreeMap,
    fs::{File, TryLockError},
    os::unix::fs::MetadataExt,
    path::PathBuf,
    time::{Duration, Instant},
};

use freewheel_api::{Afterwards, Progress, Reader, json::Job};
use freewheel_layered::is_at_object_store;
use freewheel_model::{Hash, VectorWriter, create_folder};
use serde::{Deserialize, Serialize};

use super::check_folder_name;
use crate::exit::{Context, Failure, Result};

/// A command that keeps its turn for longer may be paused, and must not stop the others.
const LONGEST_TURN: Duration = Duration::from_secs(20);

#[derive(clap::Args)]
pub struct Keeping {
    /// Write each certified result here, as NAME.npy after its scenario or step
    #[arg(long, value_name = "DIR")]
    pub out: Option<PathBuf>,
    /// Delete each job once it has been read, except those needed to go on
    // It gains the disk that each result takes, 16 bytes an unknown (docs/series.md). It is off by default because it
    // deletes results. Turn it on for a long series of which `--out` or `observe` takes all that is wanted. Its gain
    // was not measured, and no page of the journal is about the choice;
    // journal/bugs/B1-a-series-deleted-anothers-results.md says what it may delete.
    #[arg(long)]
    pub discard: bool,
}

/// Says whose result a file in the folder is, which its name cannot: another run may have written there too.
#[derive(Serialize, Deserialize)]
struct Receipt {
    job: u64,
    /// Tells the job from any of another cluster, which may have the same number.
    content: Hash,
    file: Hash,
    /// The simulation whose `--discard` makes this file the only copy. Up to format 9 it was not recorded.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    discarded_by: Option<Hash>,
    /// It was written without `--discard`. Up to format 9 that was not recorded either.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    is_kept: bool,
}

impl Keeping {
    /// Before any job runs, so that a wrong path costs no work.
    pub fn create_folder(&self) -> Result<()> {
        let Some(folder) = &self.out else { return Ok(()) };
        if folder.to_str().is_some_and(is_at_object_store) {
            return Err(Failure::bad_input("this writes a folder on this machine, and nothing to an object store"));
        }
        check_folder_name(folder)?;
        create_folder(folder, 0o777).trying_to(format_args!("create {}", folder.display()))
    }

    /// Embedded workers hold everything in memory, and nobody can come back to them for it.
    pub fn afterwards(&self, is_embedded: bool) -> Afterwards {
        if self.discard || is_embedded { Afterwards::Discard } else { Afterwards::Keep }
    }

    /// Returns the file that it wrote, if one was asked for.
    pub async fn save(&self, name: &str, reader: &Reader) -> Result<Option<PathBuf>> {
        let Some(path) = self.file(name) else { return Ok(None) };
        let unknowns = reader.layout().unknowns;
        reader.save(0..unknowns, VectorWriter::create(&path, unknowns)?, &Progress::default()).await?;
        Ok(Some(path))
    }

    pub fn file(&self, name: &str) -> Option<PathBuf> {
        Some(self.out.as_ref()?.join(format!("{name}.npy")))
    }

    /// Changes when the file of this name is replaced.
    pub fn stamp(&self, name: &str) -> Option<(u64, i64, i64)> {
        self.file(name)?.metadata().ok().map(|it| (it.ino(), it.mtime(), it.mtime_nsec()))
    }

    /// Until this is dropped, other simulations wait to write in the folder. Not every file system has locks.
    pub async fn take_turn(&self, waits: bool) -> Option<File> {
        let (folder, began) = (File::open(self.out.as_ref()?).ok()?, Instant::now());
        loop {
            match folder.try_lock() {
                Ok(()) => return Some(folder),
                Err(TryLockError::WouldBlock) if waits && began.elapsed() < LONGEST_TURN => {
                    tokio::time::sleep(Duration::from_millis(5)).await;
                }
                Err(_) => return None,
            }
        }
    }

    /// Notes in the folder that the file which was just saved under this name is this job's. `content` is of its heads, or of
    /// all that they follow from.
    pub fn sign(&self, name: &str, job: &Job, content: Hash, simulation: Option<Hash>) -> Result<()> {
        let Some((path, receipts)) = self.file(name).zip(self.receipts()) else { return Ok(()) };
        let file = File::open(&path).and_then(Hash::of_stream).trying_to(format_args!("read {}", path.display()))?;
        let receipt = Receipt {
            job: job.id,
            content,
            file,
            discarded_by: simulation.filter(|_| self.discard),
            is_kept: !self.discard,
        };
        let add = |mut file: File| {
            // The line is begun, and not ended, so that it stands apart from one that was torn.
            std::io::Write::write_all(&mut file, format!("\n{}", serde_json::json!(receipt)).as_bytes())?;
            file.sync_data()
        };
        let added = File::options().create(true).append(true).open(&receipts).and_then(add);
        added.trying_to(format_args!("write {}", receipts.display()))
    }

    /// Tells whether the folder has a job's result under some name, as it was signed for. So it does if there is no folder.
    pub fn has_saved(&self) -> impl Fn(&str, u64, Hash) -> bool {
        let files = BTreeMap::from_iter(self.read_receipts().into_iter().map(|it| ((it.job, it.content), it.file)));
        move |name, job, content| {
            let Some(path) = self.file(name) else { return true };
            let is_intact = |&file: &Hash| File::open(path).and_then(Hash::of_stream).is_ok_and(|it| it == file);
            files.get(&(job, content)).is_some_and(is_intact)
        }
    }

    /// Refuses to write under these names if that would replace the only copy of a step of any other simulation than this.
    pub fn check_may_write(&self, names: impl IntoIterator<Item = String>, simulation: Option<Hash>) -> Result<()> {
        let receipts = self.read_receipts();
        let discarders = BTreeMap::from_iter(receipts.iter().filter_map(|it| Some((it.content, it.discarded_by?))));
        let owner =
            |it: &Receipt| (it.file, it.discarded_by.or(discarders.get(&it.content).copied().filter(|_| !it.is_kept)));
        let mut others = BTreeMap::from_iter(receipts.iter().map(owner));
        others.retain(|_, owner| owner.is_some() && *owner != simulation);
        for path in names.into_iter().filter_map(|name| self.file(&name)).filter(|it| !others.is_empty() && it.exists())
        {
            let file =
                File::open(&path).and_then(Hash::of_stream).trying_to(format_args!("read {}", path.display()))?;
            if others.contains_key(&file) {
                return Err(Failure::bad_input(format!(
                    "{} is from another simulation, which has discarded its steps, so it is not written over; remove those \
                     files, or give another folder",
                    path.display()
                )));
            }
        }
        Ok(())
    }

    fn read_receipts(&self) -> Vec<Receipt> {
        let lines = self.receipts().and_then(|path| std::fs::read(path).ok()).unwrap_or_default();
        lines.split(|&byte| byte == b'\n').filter_map(|line| serde_json::from_slice(line).ok()).collect()
    }

    /// Lines of JSON that are only ever added to.
    fn receipts(&self) -> Option<PathBuf> {
        Some(self.out.as_ref()?.join(".freewheel-receipts"))
    }
}
