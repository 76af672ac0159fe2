//! Whether the data in a folder belongs with this store and this site, where its label does not say.
//!
//! The label may be lost, or from before labels named a site. It is written only after this check, since a wrong one
//! would keep the folder out of its own cluster.

use std::{os::unix::fs::MetadataExt, path::Path, time::Duration};

use freewheel_model::Hash;
use freewheel_protocol::{
    BlobName, Catalog, Entry, FolderRecord, Outcome, Registration, Summary, Transaction, WorkerId, keys,
};

use crate::{
    Error, Result,
    etcd::{Etcd, JOIN_GAP},
    storage::{
        BLOBS, Folder, blobs_in, off_thread,
        passed_over::{self, Keeping},
    },
};

const SECONDS_TO_JOIN: u32 = 10;

pub async fn check(folder: &Folder, worker: WorkerId, site: &str, etcd: &Etcd) -> Result<()> {
    if folder.has_current_label() { Ok(()) } else { check_contents(folder, worker, site, etcd).await }
}

/// As [`check`], whatever its label's format.
pub async fn check_contents(folder: &Folder, worker: WorkerId, site: &str, etcd: &Etcd) -> Result<()> {
    let (lineage, blobs) = (folder.lineage()?, blobs_in(folder.path())?);
    let newest = blobs.iter().map(|blob| blob.dataset).max();
    if lineage.is_ahead_of(&read(etcd, keys::LINEAGE.into()).await?, newest) {
        return Err(Error::StoreRolledBack);
    }
    // A label that names a site was held against this one as the folder was opened.
    if blobs.is_empty() || folder.is_labelled_with_its_site() {
        return Ok(());
    }
    let home = match registration_of(worker, etcd).await? {
        Some(former) => Some(former.site).filter(|home| home != site),
        None => home_if_not(site, &blobs, etcd).await?,
    };
    home.map_or(Ok(()), |home| Err(Error::OtherSite { folder: folder.path().into(), home, site: site.into() }))
}

/// The site of these blobs, if they cannot have been kept at this one. Any site that has had a lead may keep spares of any block.
async fn home_if_not(site: &str, blobs: &[BlobName], etcd: &Etcd) -> Result<Option<String>> {
    if entry(etcd, keys::lead_seat(site)).await?.is_some() {
        return Ok(None);
    }
    let decode = |outcome: Outcome| Catalog::decode(&outcome.entries).map_err(Error::StoreUnreadable);
    let mut elsewhere = None;
    for model in decode(read(etcd, keys::MODELS.into()).await?)?.models.values() {
        let rows = Vec::from_iter(blobs.iter().filter(|blob| blob.dataset == model.rows.id));
        if rows.is_empty() {
            continue;
        }
        let Some(layout) = decode(read(etcd, keys::layout(model.id)).await?)?.layouts.remove(&model.id) else {
            continue;
        };
        for block in rows.iter().filter_map(|blob| layout.blocks.get(blob.block.index())) {
            match &layout.sites[usize::from(block.site)] {
                home if home == site => return Ok(None),
                home => elsewhere = Some(home.clone()),
            }
        }
    }
    Ok(elsewhere)
}

/// Containers on one machine have host names of their own, and would keep all copies of a block on its disk.
/// A worker that has joined before is let in, since it may have the last copy of something.
pub async fn check_host_name(folder: &Folder, worker: WorkerId, site: &str, name: &str, etcd: &Etcd) -> Result<()> {
    let Ok(boot) = std::fs::read_to_string("/proc/sys/kernel/random/boot_id") else { return Ok(()) };
    let (key, mut revision) = (format!("{}{site}/{}", keys::KERNELS, boot.trim()), 0);
    loop {
        let (guard, writes) = (Some((key.clone(), revision)), vec![(key.clone(), Some(name.to_owned().into()))]);
        let claim = Transaction { guard, writes, otherwise: vec![key.clone()], ..Transaction::default() };
        let is_rival = |first: &Entry| first.value != name && folder.store_identity().is_none();
        let Some(rival) = persist(etcd, &claim).await?.entries.into_iter().find(is_rival) else { return Ok(()) };
        let first = String::from_utf8_lossy(&rival.value);
        if has_another_worker(site, &first, worker, etcd).await? {
            return Err(Error::Invalid(format!(
                "the hosts {name} and {first} share a kernel, and must not count as two machines; give --machine {first}"
            )));
        }
        revision = rival.revision;
    }
}

/// Whether the roster has one on that machine, or soon gets one: a worker claims its kernel just before it joins.
async fn has_another_worker(site: &str, machine: &str, own: WorkerId, etcd: &Etcd) -> Result<bool> {
    for _ in 0..SECONDS_TO_JOIN {
        let entries = read(etcd, keys::WORKERS.into()).await?.entries;
        let is_there = |it: Registration| it.site == site && it.machine == machine && it.id != own;
        if entries.iter().any(|entry| serde_json::from_slice(&entry.value).is_ok_and(is_there)) {
            return Ok(true);
        }
        tokio::time::sleep(Duration::from_secs(1)).await;
    }
    Ok(false)
}

/// A replica with changes that etcd lacks may be their last record, and would soon be written over.
pub async fn keep_what_was_passed_over(folder: &Folder, etcd: &Etcd) -> Result<()> {
    let read = Transaction { reads: Summary::KEYS.map(String::from).into(), ..Transaction::default() };
    let catalog = Catalog::decode(&persist(etcd, &read).await?.entries).map_err(Error::StoreUnreadable)?;
    let Some(stored) = Summary::of(catalog) else { return Ok(()) };
    let (replica, heard) = (folder.replica_path(), folder.lineage()?.mark());
    let keeping = move |mark| match mark {
        Some(mark) if stored.lineage.has(mark) => (!stored.has(mark)).then_some(Keeping::Moved),
        // etcd was rolled back, and a restore needs it where it is, or else this worker has run on such an etcd.
        Some(_) => stored.lineage.has(heard).then_some(Keeping::Copied),
        // It goes about as far as the folder's lineage, unless that has been lost.
        None => {
            let may_know_more = heard.version == 0 || stored.leaps.iter().any(|leap| heard.version < leap.to);
            (may_know_more && stored.lineage.has(heard)).then_some(Keeping::Moved)
        }
    };
    off_thread(move || passed_over::keep(&replica, keeping)).await
}

/// Compares the folder with the one that the roster has for this worker.
pub async fn record_of(folder: &Folder, worker: WorkerId, etcd: &Etcd) -> Result<FolderRecord> {
    let former = registration_of(worker, etcd).await?.map(|mut former| {
        // The operator's word was not about a vote that has been lost since.
        former.folder.are_former_ones_forgotten &= former.voter_ids.iter().all(|id| folder.voter_ids().contains(id));
        former.folder
    });
    let is_same = |former: FolderRecord| former.id.map_or(folder.store_identity().is_some(), |id| id == folder.id());
    if !former.is_none_or(is_same) {
        let models = read(etcd, keys::MODELS.into()).await?;
        if !models.entries.is_empty() {
            tracing::warn!(
                "{} is not the folder that this worker had before; if its disk is not mounted, mount it",
                folder.path().display()
            );
            let numbers = read(etcd, keys::NUMBERS.into()).await?;
            let catalog = Catalog::decode(&numbers.entries).map_err(Error::StoreUnreadable)?;
            let replaced_at = catalog.reserved_below(numbers.revision);
            return Ok(FolderRecord { id: Some(folder.id()), replaced_at, are_former_ones_forgotten: false });
        }
    }
    Ok(FolderRecord { id: Some(folder.id()), ..former.unwrap_or_default() })
}

/// See [`Registration::inode`]. A clone of a whole machine differs only in its boot.
pub fn inode_of(folder: &Path) -> Option<u64> {
    let boot = std::fs::read_to_string("/proc/sys/kernel/random/boot_id").ok()?;
    let blobs = folder.join(BLOBS).metadata().ok()?;
    let hash = Hash::of(format!("{boot} {} {} {:?}", blobs.dev(), blobs.ino(), blobs.created().ok()).as_bytes());
    hash.0.first_chunk().copied().map(u64::from_le_bytes)
}

async fn registration_of(worker: WorkerId, etcd: &Etcd) -> Result<Option<Registration>> {
    Ok(entry(etcd, keys::worker(worker)).await?.and_then(|entry| serde_json::from_slice(&entry.value).ok()))
}

async fn entry(etcd: &Etcd, key: String) -> Result<Option<Entry>> {
    Ok(read(etcd, key.clone()).await?.entries.into_iter().find(|entry| entry.key == key))
}

pub async fn read(etcd: &Etcd, prefix: String) -> Result<Outcome> {
    persist(etcd, &Transaction { reads: vec![prefix], ..Transaction::default() }).await
}

/// For a transaction that may be repeated.
pub async fn persist(etcd: &Etcd, transaction: &Transaction) -> Result<Outcome> {
    loop {
        match etcd.transact(transaction).await? {
            Some(outcome) => return Ok(outcome),
            None => tokio::time::sleep(JOIN_GAP).await,
        }
    }
}
