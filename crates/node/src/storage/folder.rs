//! A worker's data folder: private, locked, and labelled with the cluster and the site that it belongs to.
//!
//! A worker serves and deletes blobs by their numbers in the catalog. So it must never obey the wrong catalog, an empty
//! one or an old one. The label tells the first two, and the [`Lineage`] the last. Nor may it take its blobs to
//! another site, whose lead would not look after them.

use std::{
    fs::{self, File, Permissions, TryLockError},
    io::{self, Write},
    os::unix::fs::{MetadataExt, OpenOptionsExt, PermissionsExt},
    path::{Path, PathBuf},
    sync::{
        Mutex,
        atomic::{AtomicBool, Ordering},
    },
};

use freewheel_model::Hash;
use freewheel_protocol::{FolderRecord, Lineage, VoterId};
use serde::{Deserialize, Serialize};

use super::{
    blobs_in,
    disk::{DRAFT, file_name},
    label::Label,
    replica,
    spare::Spare,
};
use crate::{
    Error, Result,
    credentials::random,
    error::Context,
    format::{self, FIRST_FORMAT_WITH_VOTERS, FORMAT},
};

pub const BLOBS: &str = "blobs";
const LOCK: &str = "lock";
const LABEL: &str = "cluster.json";
const LINEAGE: &str = "lineage.json";
/// Has a later lineage if that file could not be replaced. Without that file it counts for nothing.
const SPARE: &str = "lineage.spare";
/// An empty file, which is there if the roster says that the worker has had another folder. The roster may be lost.
const REPLACEMENT: &str = "replacement";

pub struct Folder {
    path: PathBuf,
    authority: Hash,
    site: String,
    label: Option<Label>,
    /// The disk was too full for `label`, and still has an earlier one.
    is_label_due: AtomicBool,
    id: Hash,
    spare: Mutex<Option<Spare>>,
    voter_ids: Mutex<Vec<VoterId>>,
    _lock: Lock,
}

struct Lock(File);

impl Drop for Lock {
    /// Closing is not enough: a child that another thread is just starting shares the lock until it runs its program.
    fn drop(&mut self) {
        self.0.unlock().ok();
    }
}

#[derive(PartialEq, Serialize, Deserialize)]
struct SealedLineage {
    lineage: Lineage,
    seal: Hash,
}

/// What [`LINEAGE`] holds.
#[derive(Serialize, Deserialize)]
struct Record {
    #[serde(flatten)]
    lineage: SealedLineage,
    /// How many confirmations there were when it was first written, with a seal. Formats 2 to 4 do not say.
    since: Option<(u64, Hash)>,
    /// The folder's [`Config::voter_ids`](freewheel_protocol::Config::voter_ids), with a seal. Formats 2 to 11 have none.
    voter_ids: Option<(Vec<VoterId>, Hash)>,
}

impl Record {
    /// `None` if it is lost or damaged.
    fn read(path: &Path) -> Result<Option<Self>> {
        let text = read(path)?.filter(|text| SealedLineage::open(text).is_some());
        Ok(text.and_then(|text| serde_json::from_slice(&text).ok()))
    }
}

fn voter_id_from(hash: Hash) -> VoterId {
    VoterId(u64::from_le_bytes(hash.0.as_chunks().0[0]))
}

impl Folder {
    /// A folder that is refused is left as it was.
    pub fn open(path: &Path, authority: Hash, site: &str) -> Result<Self> {
        let opening = format!("use {} as a data folder", path.display());
        freewheel_model::create_folder(path, 0o777).trying_to(&opening)?;
        if read_label(path, authority, site)?.is_none() && !is_a_workers(path).trying_to(&opening)? {
            return Err(Error::OccupiedFolder(path.into()));
        }
        let found = path.metadata().trying_to(&opening)?;
        if ![0, rustix::process::geteuid().as_raw()].contains(&found.uid()) {
            return Err(Error::SharedFolder(path.into()));
        }
        // Whoever can enter it can read every model and result, and hold the lock. Root may have lent it to our group.
        if let Err(error) = fs::set_permissions(path, Permissions::from_mode(0o700)) {
            if found.mode() & 0o002 != 0 {
                return Err(Error::SharedFolder(path.into()));
            }
            tracing::warn!("cannot make {} private: {error}; give it to the worker's user", path.display());
        }
        let lock = File::options().write(true).create(true).truncate(false).mode(0o600).open(path.join(LOCK));
        let lock = lock.trying_to(&opening)?;
        match lock.try_lock() {
            Err(TryLockError::WouldBlock) => return Err(Error::FolderInUse(path.into())),
            locked => locked.trying_to(&opening)?,
        }
        // By these two it is known again, whatever else a crash or a bad disk leaves of it.
        fs::create_dir_all(path.join(BLOBS)).and_then(|()| File::open(path)?.sync_all()).trying_to(&opening)?;
        // That group can still enter it.
        fs::set_permissions(path.join(BLOBS), Permissions::from_mode(0o700)).ok();
        let label = read_label(path, authority, site)?;
        if label.is_none() && path.join(LABEL).exists() {
            tracing::warn!("{} is damaged, and will be written anew", path.join(LABEL).display());
        }
        let id = label.as_ref().and_then(|label| label.folder).unwrap_or_else(random);
        let voter_ids = match Record::read(&path.join(LINEAGE))? {
            Some(Record { voter_ids: Some((ids, seal)), .. }) if seal_of(&ids) == seal => ids,
            // A folder from before there were voters is named after its label, since an upgrade must not write to it.
            Some(Record { voter_ids: None, .. }) => vec![voter_id_from(id)],
            None if label.as_ref().is_some_and(|it| it.format < FIRST_FORMAT_WITH_VOTERS) => vec![voter_id_from(id)],
            _ => vec![voter_id_from(random())],
        };
        Ok(Self {
            path: path.into(),
            authority,
            site: site.into(),
            label,
            is_label_due: false.into(),
            id,
            spare: Mutex::default(),
            voter_ids: voter_ids.into(),
            _lock: Lock(lock),
        })
    }

    pub fn path(&self) -> &Path {
        &self.path
    }

    pub fn id(&self) -> Hash {
        self.id
    }

    /// Whether the roster can know it by its [id](Self::id). One of the oldest format has none.
    pub fn has_lasting_id(&self) -> bool {
        self.label.as_ref().is_some_and(|label| label.folder.is_some())
    }

    pub fn note_record(&self, record: FolderRecord) -> io::Result<()> {
        let note = self.path.join(REPLACEMENT);
        match (record.replaced_at > 0, note.exists()) {
            (true, false) => File::create(note).and_then(|_| File::open(&self.path)?.sync_all()),
            (false, true) => fs::remove_file(note),
            _ => Ok(()),
        }
    }

    /// Nothing then says when it took another's place, or that a new one has not.
    pub fn record_without_a_roster(&self) -> FolderRecord {
        let is_the_first = self.label.is_some() && matches!(self.path.join(REPLACEMENT).try_exists(), Ok(false));
        let replaced_at = if is_the_first { 0 } else { u64::MAX };
        FolderRecord { id: Some(self.id), replaced_at, are_former_ones_forgotten: false }
    }

    /// Removes what a worker keeps here, and the folder if that is all. The label goes after all that it describes.
    pub fn dissolve(self, notes: &[&str]) -> Result<()> {
        let blobs = blobs_in(&self.path)?.into_iter().map(|name| Path::new(BLOBS).join(file_name(name)));
        let drafts = [LINEAGE, LABEL].map(|name| Path::new(name).with_extension(DRAFT));
        for file in blobs.chain(drafts).chain(
            notes
                .iter()
                .chain(&[replica::DRAFT, replica::REPLICA, SPARE, LINEAGE, REPLACEMENT, LABEL])
                .map(PathBuf::from),
        ) {
            match fs::remove_file(self.path.join(file)) {
                Err(error) if error.kind() == io::ErrorKind::NotFound => {}
                removed => removed.trying_to(format_args!("empty {}", self.path.display()))?,
            }
        }
        let folder = &self.path;
        _ = fs::remove_dir(folder.join(BLOBS)).and_then(|()| fs::remove_file(folder.join(LOCK)));
        _ = fs::remove_dir(folder);
        Ok(())
    }

    /// For a guest, whose blobs may be of any cluster's.
    pub fn without_blobs(self) -> Result<Self> {
        let blobs = self.path.join(BLOBS);
        let emptied = fs::remove_dir_all(&blobs).and_then(|()| freewheel_model::create_folder(&blobs, 0o700));
        emptied.trying_to(format_args!("empty {}", blobs.display())).map(|()| self)
    }

    /// `None` if the folder is new.
    pub fn store_identity(&self) -> Option<Hash> {
        self.label.as_ref().map(|label| label.store)
    }

    pub fn format(&self) -> Option<u32> {
        self.label.as_ref().map(|label| label.format)
    }

    pub fn is_labelled_with_its_site(&self) -> bool {
        self.label.as_ref().is_some_and(|label| label.site.as_ref() == Some(&self.site))
    }

    /// Whether its label is in this build's format, and names this worker's site.
    pub fn has_current_label(&self) -> bool {
        self.label.as_ref().is_some_and(|label| *label == self.label_for(label.store))
    }

    /// Labels the folder as belonging with this store.
    pub fn adopt(self, store: Hash) -> Result<Self> {
        let label = self.label_for(store);
        if !self.has_current_label() {
            // Only a worker that runs can make room. An earlier label will do until then, if it says whose folder this is.
            let can_wait =
                self.has_lasting_id() && self.is_labelled_with_its_site() && self.store_identity() == Some(store);
            match write_label(&self.path, &label) {
                Err(error)
                    if can_wait
                        && matches!(error.kind(), io::ErrorKind::StorageFull | io::ErrorKind::QuotaExceeded) =>
                {
                    tracing::warn!("{} keeps its earlier label until there is room: {error}", self.path.display());
                    self.is_label_due.store(true, Ordering::Relaxed);
                }
                written => written.trying_to(format_args!("write to {}", self.path.display()))?,
            }
        }
        let spare = match self.path.join(LINEAGE).exists() {
            true => self.spare_lineage()?.and_then(|(half, _)| Spare::reopen(&self.path.join(SPARE), half).ok()),
            false => {
                // It may be of a history that has been given up.
                fs::remove_file(self.path.join(SPARE)).ok();
                None
            }
        };
        Ok(Self { label: Some(label), spare: spare.into(), ..self })
    }

    fn label_for(&self, store: Hash) -> Label {
        Label::new(FORMAT, self.authority, store, Some(&self.site)).of_folder(Some(self.id))
    }

    /// Whether it is from before there were voters, and has never lost its lineage since.
    pub fn predates_voters(&self) -> bool {
        self.voter_ids().contains(&voter_id_from(self.id))
    }

    pub fn voter_ids(&self) -> Vec<VoterId> {
        self.voter_ids.lock().unwrap().clone()
    }

    /// Writes those ids, unless the folder has them, so that it still has its vote after a restart.
    pub fn keep_voter_ids(&self) -> Result<()> {
        let (path, ids) = (self.path.join(LINEAGE), self.voter_ids());
        let seal = seal_of(&ids);
        if Record::read(&path)?.is_some_and(|record| record.voter_ids == Some((ids, seal))) {
            return Ok(());
        } else if !path.exists() {
            // It may be of a history that has been given up.
            fs::remove_file(self.path.join(SPARE)).ok();
        }
        self.remember(&self.lineage()?)
    }

    /// Takes over another folder's votes, together with all that it knows, in one write.
    pub(super) fn inherit_votes(&self, other: &Self) -> Result<()> {
        let (own, mut inherited) = (self.voter_ids(), other.voter_ids());
        inherited.retain(|id| !own.contains(id));
        self.voter_ids.lock().unwrap().extend(inherited);
        self.remember(&std::cmp::max_by_key(other.lineage()?, self.lineage()?, Lineage::confirmations))
    }

    /// The last that was remembered. Like a label, one that is damaged counts as none.
    pub fn lineage(&self) -> Result<Lineage> {
        let Some(text) = read(&self.path.join(LINEAGE))? else { return Ok(Lineage::default()) };
        let sound = SealedLineage::open(&text).into_iter().chain(self.spare_lineage()?.map(|(_, lineage)| lineage));
        Ok(sound.max_by_key(Lineage::confirmations).unwrap_or_default())
    }

    /// `None` if the record is lost or damaged, or has no confirmation yet.
    pub fn remembers_since(&self) -> Option<u64> {
        let record = Record::read(&self.path.join(LINEAGE)).ok()??;
        let Record { since, .. } = Some(record).filter(|it| it.lineage.lineage.confirmations() > 0)?;
        since.map_or(Some(0), |(since, seal)| (seal_of(&since) == seal).then_some(since))
    }

    /// The later of the spare file's two, and which half has it.
    fn spare_lineage(&self) -> Result<Option<(usize, Lineage)>> {
        let path = self.path.join(SPARE);
        let halves = Spare::read(&path).trying_to(format_args!("read {}", path.display()))?;
        let lineages = halves.iter().map(|text| SealedLineage::open(text).unwrap_or_default());
        Ok(lineages.enumerate().max_by_key(|(_, lineage)| lineage.confirmations()))
    }

    pub fn remember(&self, lineage: &Lineage) -> Result<()> {
        if let Some(label) = self.label.as_ref().filter(|_| self.is_label_due.swap(false, Ordering::Relaxed)) {
            self.is_label_due.store(write_label(&self.path, label).is_err(), Ordering::Relaxed);
        }
        let path = self.path.join(LINEAGE);
        let since = self.remembers_since().unwrap_or(lineage.confirmations());
        let (since, voter_ids) = (Some((since, seal_of(&since))), Some((self.voter_ids(), seal_of(&self.voter_ids()))));
        let record = Record { lineage: SealedLineage::of(lineage), since, voter_ids };
        replace(&path, &record).trying_to(format_args!("write {}", path.display()))?;
        let mut spare = self.spare.lock().unwrap();
        *spare = spare.take().or_else(|| Spare::reserve(&self.path.join(SPARE)).ok());
        Ok(())
    }

    /// For a disk on which no file can be made. Returns whether it is synced.
    pub fn remember_in_place(&self, lineage: &Lineage) -> bool {
        let text = serde_json::to_vec(&SealedLineage::of(lineage)).expect("a lineage has a JSON form");
        self.spare.lock().unwrap().as_mut().is_some_and(|spare| spare.write(text).is_ok())
    }
}

impl SealedLineage {
    pub fn of(lineage: &Lineage) -> Self {
        Self { seal: seal_of(lineage), lineage: lineage.clone() }
    }

    /// `None` if it is damaged.
    pub fn open(text: &[u8]) -> Option<Lineage> {
        let sealed: Self = serde_json::from_slice(text).ok()?;
        (sealed == Self::of(&sealed.lineage)).then_some(sealed.lineage)
    }
}

fn seal_of(contents: &impl Serialize) -> Hash {
    Hash::of(&serde_json::to_vec(contents).expect("it has a JSON form"))
}

/// Whether a folder without a label is empty, or has been a worker's. Any other has files that are not ours to replace.
fn is_a_workers(folder: &Path) -> io::Result<bool> {
    if folder.join(BLOBS).is_dir() && folder.join(LOCK).is_file() {
        return Ok(true);
    }
    // A worker may have written its lineage just as its disk was emptied or replaced. Earlier builds went on doing so.
    let is_a_lineage = || fs::read(folder.join(LINEAGE)).is_ok_and(|text| SealedLineage::open(&text).is_some());
    for entry in fs::read_dir(folder)? {
        let name = entry?.file_name();
        if !([BLOBS, LOCK, "lost+found"].iter().any(|&ours| name == ours) || (name == LINEAGE && is_a_lineage())) {
            return Ok(false);
        }
    }
    Ok(true)
}

/// A label that this worker may not serve is an error. A damaged one counts as none: a worker must be able to return
/// from a corrupt disk unaided.
fn read_label(folder: &Path, authority: Hash, site: &str) -> Result<Option<Label>> {
    let path = folder.join(LABEL);
    let Some(label) = read(&path)?.and_then(|text| Label::parse(&text)) else { return Ok(None) };
    format::check(label.format, path.display())?;
    if label.authority != authority {
        return Err(Error::ForeignFolder(folder.into()));
    }
    match label.site.clone() {
        Some(home) if home != site && !blobs_in(folder)?.is_empty() => {
            Err(Error::OtherSite { folder: folder.into(), home, site: site.into() })
        }
        _ => Ok(Some(label)),
    }
}

fn write_label(folder: &Path, label: &Label) -> io::Result<()> {
    replace(&folder.join(LABEL), label)?;
    // The folder may be new, and its parents too, and then their own names are not yet durable.
    for parent in folder.canonicalize()?.ancestors().skip(1) {
        File::open(parent).and_then(|parent| parent.sync_all()).ok();
    }
    Ok(())
}

fn read(path: &Path) -> Result<Option<Vec<u8>>> {
    match fs::read(path) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(None),
        text => text.map(Some).trying_to(format_args!("read {}", path.display())),
    }
}

/// A crash leaves the old file or the new one, and the new one once this has returned.
fn replace(path: &Path, contents: &impl Serialize) -> io::Result<()> {
    let draft = path.with_extension(DRAFT);
    let mut file = File::create(&draft)?;
    writeln!(file, "{}", serde_json::to_string_pretty(contents)?)?;
    file.sync_all()?;
    fs::rename(draft, path)?;
    File::open(path.parent().expect("it is in a folder"))?.sync_all()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_folder_is_free_once_dropped_even_if_a_child_has_inherited_its_lock() {
        let place = tempfile::tempdir().unwrap();
        let open = || Folder::open(place.path(), Hash::default(), "north");
        let _inherited = open().unwrap()._lock.0.try_clone().unwrap();
        open().unwrap();
    }

    #[test]
    fn the_label_that_9350df9_wrote_is_read_and_brought_up_to_date() {
        let [authority, store] = [
            "3dd5b305dbf07cff039d51155cf1ab5c18703047da3c8defb730f1c86e21d306",
            "d7fdedff6f912595a1013684eb5492b0498fd3d9d89aa9fd148d4aa95dfebd06",
        ];
        let seal = "343fdfd38dbe3c84e7bcc0b461f3ccd9c794afea6fa0efee089b9a4182db34e7";
        let (path, label) = (
            tempfile::tempdir().unwrap(),
            serde_json::json!({ "format": 2, "authority": authority, "store": store, "seal": seal }),
        );
        replace(&path.path().join(LABEL), &label).unwrap();

        let (authority, store) = (authority.parse().unwrap(), store.parse().unwrap());
        let folder = Folder::open(path.path(), authority, "north").unwrap();
        assert!(folder.store_identity() == Some(store) && !folder.has_current_label());
        folder.adopt(store).unwrap();
        let written = read_label(path.path(), authority, "north").unwrap().unwrap();
        assert_eq!((written.format, written.site.as_deref()), (FORMAT, Some("north")));
    }

    #[test]
    fn a_folder_of_another_format_is_refused_with_both_versions() {
        let (folder, authority) = (tempfile::tempdir().unwrap(), Hash([1; 32]));
        write_label(folder.path(), &Label::new(FORMAT + 1, authority, Hash([2; 32]), None)).unwrap();
        let refusal = Folder::open(folder.path(), authority, "north").err().unwrap().to_string();
        assert!(refusal.contains(&format!("has format {}, but this build reads {FORMAT}", FORMAT + 1)), "{refusal}");
    }
}
