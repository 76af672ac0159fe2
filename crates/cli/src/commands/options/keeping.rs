//! What becomes of each result, where one command runs many jobs.

use std::{
    cell::{Ref, RefCell},
    collections::{BTreeMap, BTreeSet},
    fs::{File, TryLockError},
    io::{ErrorKind, Seek},
    os::unix::fs::MetadataExt,
    path::{Path, PathBuf},
    time::{Duration, Instant},
};

use freewheel_api::{Afterwards, Client, ErrorKind as Kind, Progress, Reader};
use freewheel_layered::is_at_object_store;
use freewheel_model::{Draft, Hash, VectorWriter, create_folder};

use super::{
    check_folder_name,
    receipts::{Claim, Owners, Receipt},
};
use crate::{
    commands::hearer::vector_hash,
    exit::{Context, Failure, Result},
};

/// A command that keeps its turn for longer may be paused, and nobody is to wait for it for ever.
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
    #[arg(skip)]
    owners: RefCell<Owners>,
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

    /// The whole file, if one was asked for, which lacks only its name.
    pub async fn draft(&self, name: &str, reader: &Reader) -> Result<Option<Draft>> {
        let Some(path) = self.file(name) else { return Ok(None) };
        let unknowns = reader.layout().unknowns;
        Ok(Some(reader.fill(0..unknowns, VectorWriter::create(&path, unknowns)?, &Progress::default()).await?))
    }

    /// Gives a job's draft its name, unless that would replace the only copy of another step. It first gets a receipt for
    /// each of `contents`, which are of its heads, or of all that they follow from. One that takes a
    /// discarded step's place takes over its guard, and is signed even if it is not `always_signed`.
    pub async fn publish(
        &self,
        name: &str,
        draft: Option<Draft>,
        job: u64,
        contents: &[Hash],
        always_signed: bool,
        claim: Option<Claim>,
    ) -> Result<Option<PathBuf>> {
        let (Some(mut draft), Some(path), Some(receipts)) = (draft, self.file(name), self.receipts()) else {
            return Ok(None);
        };
        let file = hash_of(draft.file(), &path)?;
        let (claim, is_here) = (claim.as_ref(), claim.as_ref().is_some_and(|it| it.is_here));
        loop {
            let old = take_turn(&path).await?;
            let heir_of = old.as_ref().map(|old| self.check_may_replace(old, &path, claim, Some(file))).transpose()?;
            let heir_of = heir_of.flatten();
            let inherits = heir_of.is_some() || claim.is_some() && self.owners().is_discarded(file);
            let is_kept = !self.discard && !inherits;
            let guard = claim.filter(|_| !is_kept);
            let (discarded_by, inputs) = guard.map(|it| (it.simulation, it.inputs.clone())).unzip();
            let receipt =
                |&content| Receipt { job, content, file, discarded_by, is_kept, inputs: inputs.clone(), is_here };
            let passed = heir_of.map(|old| self.owners().bequest(old, file, is_here)).unwrap_or_default();
            let own = contents.iter().filter(|_| always_signed || inherits).map(receipt);
            Receipt::add_all(passed.into_iter().chain(own), &receipts)
                .trying_to(format_args!("write {}", receipts.display()))?;
            if old.is_some() {
                draft.finish()?;
                return Ok(Some(path));
            }
            match draft.finish_unless_taken()? {
                Some(forestalled) if path.is_file() => draft = forestalled,
                Some(_) => {
                    return Err(Failure::failed(format!("{} was moved meanwhile; run this again", path.display())));
                }
                None => return Ok(Some(path)),
            }
        }
    }

    pub fn file(&self, name: &str) -> Option<PathBuf> {
        Some(self.out.as_ref()?.join(format!("{name}.npy")))
    }

    /// Tells whether the folder has a job's result under some name, as it was signed for. So it does if there is no folder.
    pub fn has_saved(&self) -> impl Fn(&str, u64, Hash) -> bool {
        let signed = BTreeSet::from_iter(self.read_receipts().into_iter().map(|it| (it.job, it.content, it.file)));
        let jobs = BTreeSet::from_iter(signed.iter().map(|&(job, content, _)| (job, content)));
        move |name, job, content| {
            let Some(path) = self.file(name) else { return true };
            jobs.contains(&(job, content))
                && File::open(path).and_then(Hash::of_stream).is_ok_and(|file| signed.contains(&(job, content, file)))
        }
    }

    /// Signs anew, for `content`, the files that format 9 or an earlier one signed for any of `former`.
    pub fn adopt(&self, former: &[Hash], content: Hash) -> Result<()> {
        let (Some(path), receipts) = (self.receipts(), self.read_receipts()) else { return Ok(()) };
        let is_old = |it: &Receipt| it.discarded_by.is_none() && !it.is_kept;
        let is_last_old = BTreeMap::from_iter(receipts.iter().map(|it| (it.file, is_old(it))));
        let signed = BTreeSet::from_iter(receipts.iter().filter(|it| it.content == content).map(|it| it.job));
        let is_due = |it: &Receipt| former.contains(&it.content) && is_last_old[&it.file] && !signed.contains(&it.job);
        let anew = receipts.into_iter().filter(is_due).map(|it| Receipt { content, ..it });
        Receipt::add_all(anew, &path).trying_to(format_args!("write {}", path.display()))
    }

    /// Whether the folder has, or is to get, files that are not to be written over.
    pub fn may_guard(&self) -> bool {
        self.receipts().is_some_and(|receipts| self.discard || receipts.exists())
    }

    /// Whether any file was signed by a run with no cluster.
    pub fn has_runs_here(&self) -> bool {
        self.owners().has_runs_here()
    }

    /// Refuses these names if one cannot be written, or if that would replace the only copy of a step of any other simulation than this.
    pub fn check_may_write(&self, names: impl IntoIterator<Item = (String, Option<Claim>)>) -> Result<()> {
        for (name, claim) in names {
            let Some(path) = self.file(&name) else { break };
            drop(Draft::begin(&path)?);
            if let Some(old) = open_if_there(&path)? {
                self.check_may_replace(&old, &path, claim.as_ref(), None)?;
            }
        }
        Ok(())
    }

    fn owners(&self) -> Ref<'_, Owners> {
        self.receipts().iter().for_each(|receipts| self.owners.borrow_mut().catch_up(receipts));
        self.owners.borrow()
    }

    /// Returns its hash if it is a discarded step, which is then the claimed one.
    fn check_may_replace(
        &self,
        old: &File,
        path: &Path,
        claim: Option<&Claim>,
        by: Option<Hash>,
    ) -> Result<Option<Hash>> {
        let owners = self.owners();
        let old = owners.has_discarders().then(|| hash_of(old, path)).transpose()?;
        if old.is_some_and(|old| owners.guards(old, claim, by)) {
            return Err(Failure::bad_input(format!(
                "{} is from another simulation, which has discarded its steps, so it is not written over; remove those \
                 files, or give another folder",
                path.display()
            )));
        }
        Ok(old.filter(|&old| owners.is_discarded(old)))
    }

    /// Refuses to write under these names if that would replace a discarded step which led to the heads of the `start`.
    pub async fn check_spares_the_past(
        &self,
        client: &Client,
        names: impl Iterator<Item = String>,
        start: Option<u64>,
    ) -> Result<()> {
        let Some(start) = start else { return Ok(()) };
        let mut receipts = self.read_receipts();
        // A simulation's files have their own guard.
        receipts.retain(|it| !it.is_kept && it.discarded_by.is_none());
        let Some(oldest) = receipts.iter().map(|it| it.job).min() else { return Ok(()) };
        let (mut next, mut seen) = (Some(start), BTreeSet::new());
        let (place, is_stored) = loop {
            let Some(id) = next.filter(|&id| id >= oldest && seen.insert(id)) else { return Ok(()) };
            let job = match client.status(id).await {
                Err(error) if error.kind == Kind::NotFound => None,
                job => Some(job?),
            };
            let is_its = |it: &Receipt| it.job == id && job.as_ref().is_none_or(|job| it.content == vector_hash(job));
            match (receipts.iter().position(is_its), job) {
                (Some(place), job) => break (place, job.is_some()),
                (None, Some(job)) => next = client.start_of_steps(&job).await?,
                (None, None) => return Ok(()),
            }
        };
        let writers = BTreeMap::from_iter(receipts.iter().enumerate().map(|(at, it)| (it.file, (at, it.job))));
        // Steps are not always numbered in their order.
        let last = receipts[place].job;
        let is_past = |&(at, job): &(usize, u64)| at < place || job < last || job == last && !is_stored;
        for path in names.filter_map(|name| self.file(&name)).filter(|it| it.is_file()) {
            let file =
                File::open(&path).and_then(Hash::of_stream).trying_to(format_args!("read {}", path.display()))?;
            if writers.get(&file).is_some_and(is_past) {
                return Err(Failure::bad_input(format!(
                    "{} is the only copy of a step before job {start}, so it is not written over; give these steps other \
                     names, or another folder",
                    path.display()
                )));
            }
        }
        Ok(())
    }

    fn read_receipts(&self) -> Vec<Receipt> {
        self.receipts().map(|path| Receipt::read_from(&path, &mut 0)).unwrap_or_default()
    }

    fn receipts(&self) -> Option<PathBuf> {
        Some(self.out.as_ref()?.join(".freewheel-receipts"))
    }
}

fn hash_of(mut file: &File, path: &Path) -> Result<Hash> {
    file.rewind().and_then(|()| Hash::of_stream(file)).trying_to(format_args!("read {}", path.display()))
}

fn open_if_there(path: &Path) -> Result<Option<File>> {
    // NFS locks only what is open for writing.
    let open = || File::options().read(true).write(true).open(path).or_else(|_| File::open(path));
    match path.is_file().then(open).transpose() {
        Err(why) if why.kind() == ErrorKind::NotFound => Ok(None),
        opened => opened.trying_to(format_args!("read {}", path.display())),
    }
}

/// The file that has this name, which no other command replaces until it is dropped. Not every file system has locks.
async fn take_turn(path: &Path) -> Result<Option<File>> {
    let began = Instant::now();
    loop {
        let Some(file) = open_if_there(path)? else { return Ok(None) };
        let is_busy = matches!(file.try_lock(), Err(TryLockError::WouldBlock));
        if !is_busy && file.metadata().ok().map(|it| it.ino()) == path.metadata().ok().map(|it| it.ino()) {
            return Ok(Some(file));
        } else if is_busy && began.elapsed() > LONGEST_TURN {
            return Err(Failure::failed(format!(
                "another command is replacing {}, and may be paused; run this again once it has ended",
                path.display()
            )));
        }
        drop(file);
        tokio::time::sleep(Duration::from_millis(5)).await;
    }
}
