//! Backing etcd up, and the runtime's side of a [restore](Restore).
//!
//! While one lasts, the store's [identity] says so, and no worker's transaction holds. Afterwards it has
//! a new *epoch*, so that a worker which has run on through it all must start again before it can talk to any other.

use std::{
    collections::{BTreeMap, BTreeSet},
    io::Write,
    net::SocketAddr,
    path::Path,
    time::Duration,
};

use bytes::Bytes;
use freewheel_model::Draft;
use freewheel_protocol::{
    Backup, Catalog, FolderTag, Obstacle, Offer, Outcome, Registration, Restore, RestoredStore, Strays, Summary,
    Survey, Transaction, Uncancellable, Writes, cancel_restore, keys, take_part,
};

use super::{
    gateway::{Failure, Gateway, Repeat},
    identity::{self, Identity},
    space, translation,
};
use crate::{
    Credentials, Error, NodeOptions, Result, catalog_file,
    credentials::random,
    error::Context,
    format::{self, FIRST_FORMAT_WITH_VOTERS, FORMAT},
    storage::{Folder, off_thread},
};

/// Time for members that have just been started to elect a leader.
const PATIENCE: Duration = Duration::from_secs(20);

const FORMAT_OF_UNMARKED_OFFERS: u32 = 7;
/// Until this one a cluster took its numbers from etcd's revision, which no file of records can carry.
const FIRST_FORMAT_WITH_BACKUPS: u32 = 5;
/// Has the identity while a restore stands in its place. It is empty if there was none.
const FORMER_IDENTITY: &str = "restore/identity";

/// What the operator says of a [`Restore`].
pub struct RestoreOptions {
    /// With its format.
    pub backup: Option<(Backup, u32)>,
    pub prefers_backup: bool,
    pub machines: BTreeSet<String>,
    pub wait: Duration,
    pub accepts_loss: bool,
}

/// A cluster's part of etcd, whatever identity that has.
pub struct Records {
    pub(super) gateway: Gateway,
    pub(super) prefix: String,
}

/// What a copy of the catalog holds.
#[derive(serde::Serialize)]
pub struct Contents {
    pub version: u64,
    pub models: usize,
    pub jobs: usize,
}

impl RestoredStore for Records {
    async fn transact(&self, transaction: &Transaction) -> Option<Outcome> {
        self.attempt(transaction).await.inspect_err(|error| tracing::warn!("no answer from etcd: {error}")).ok()
    }

    async fn sleep(&self, duration: Duration) {
        tokio::time::sleep(duration).await;
    }

    async fn shut_out_strays(&self, strays: Strays) -> Result<bool, Obstacle> {
        super::strays::remove(&self.gateway, &self.prefix, strays).await
    }

    async fn compact(&self, revision: u64) {
        if let Err(error) = space::compact(self.gateway.best(), revision, space::REWRITING_LIMIT).await {
            tracing::warn!("etcd was not compacted: {error}");
        }
    }
}

impl Records {
    pub fn new(credentials: &Credentials, members: &[SocketAddr], prefix: &str) -> Self {
        Self { gateway: Gateway::new(credentials, members), prefix: super::with_slash(prefix) }
    }

    /// Writes the catalog, as of one revision, to a file that appears whole or not at all.
    pub async fn back_up(&self, path: &Path) -> Result<Contents> {
        let draft = Draft::begin(path).map_err(|error| Error::Invalid(error.to_string()))?;
        let read = self.read(&[identity::KEY, keys::CATALOG]).await?;
        let mut entries = BTreeMap::from_iter(read.entries.into_iter().map(|entry| (entry.key, entry.value)));
        let identity = entries.remove(identity::KEY).and_then(|value| Identity::parse(&value));
        identity.iter().try_for_each(|identity| format::check(identity.format, "etcd"))?;
        if let Some(Identity { format, .. }) = identity.filter(|it| it.format < FIRST_FORMAT_WITH_BACKUPS) {
            return Err(Error::Invalid(format!(
                "etcd has a cluster of format {format}, and a backup needs {FIRST_FORMAT_WITH_BACKUPS} or later, so none was \
                 written. Nothing is lost. Until it is upgraded, stop the cluster and copy the folders of etcd's members"
            )));
        }
        let backup = identity.map(|Identity { cluster, .. }| Backup { cluster, entries });
        let Some((summary, backup)) = backup.and_then(|backup| Some((backup.summary()?, backup))) else {
            let advice = "so no backup was written. If it has been lost, run `freewheel restore`";
            return Err(Error::Invalid(format!("etcd has no catalog under this prefix, {advice}")));
        };
        // A backup that is made every night must not put an etcd that was rolled back in the place of the last good one.
        let former = if path.is_file() { catalog_file::extent_of(path) } else { Ok(None) };
        let former = former.trying_to(format_args!("read {}, which may be a better backup", path.display()))?;
        if former.is_some_and(|former| former.cluster != backup.cluster || !summary.has(former.mark)) {
            return Err(Error::Invalid(format!(
                "{} is a backup of another cluster, or has changes that etcd has forgotten, so it was kept; name another file",
                path.display()
            )));
        }
        let count = |prefix| backup.entries.keys().filter(|key| key.starts_with(prefix)).count();
        let (models, jobs) = (count(keys::MODELS), count(keys::JOBS) + count(keys::ARCHIVED_JOBS));
        let write = || {
            let mut file = std::io::BufWriter::new(draft.file());
            catalog_file::write_title(&mut file, backup.cluster, identity.map_or(FORMAT, |it| it.format))?;
            for (key, value) in backup.entries {
                file.write_all(&catalog_file::frame(&vec![(key, Some(value))], None))?;
            }
            file.write_all(&catalog_file::frame(&Vec::new(), Some(summary.lineage.mark())))?;
            file.flush()
        };
        write().trying_to(format_args!("write {}", path.display()))?;
        draft.finish().trying_to("save the backup")?;
        Ok(Contents { version: summary.lineage.confirmations(), models, jobs })
    }

    /// `progress` is told how many workers have offered their disks, and how many are expected.
    pub async fn restore(
        &self,
        options: &RestoreOptions,
        progress: &dyn Fn(usize, Option<usize>),
    ) -> Result<Result<Survey, Obstacle>> {
        let former = self.identity_before_a_restore().await?;
        let found = former.as_deref().and_then(Identity::parse);
        found.iter().try_for_each(|found| format::check(found.format, "etcd"))?;
        let (epoch, cluster) = (random(), found.map(|found| found.cluster));
        let (backup, of_backup) = options.backup.as_ref().map(|(backup, format)| (backup, *format)).unzip();
        // A restore is no upgrade, whichever build's command makes it.
        let opening = &|survey: &Survey| {
            let folders = survey.offers.iter().filter(|offer| offer.cluster.is_some());
            let folders = folders.map(|offer| offer.format.unwrap_or(FORMAT_OF_UNMARKED_OFFERS));
            let stored = found.filter(|found| found.cluster == survey.cluster).map(|found| found.format);
            let format = folders.chain(stored).chain(of_backup).max().unwrap_or(FORMAT);
            let identity = Identity { cluster: survey.cluster, format, epoch: Some(epoch) };
            let voters = if format >= FIRST_FORMAT_WITH_VOTERS { survey.voters_anew() } else { Writes::new() };
            [identities(Some(identity.to_string().into()), None), voters].concat()
        };
        let restore = Restore {
            store: self,
            token: u64::from_le_bytes(epoch.0.as_chunks().0[0]),
            cluster,
            backup,
            prefers_backup: options.prefers_backup,
            machines: &options.machines,
            wait: options.wait,
            accepts_loss: options.accepts_loss,
            closing: identities(Some(identity::RESTORING.into()), former.clone()),
            opening,
            reopening: former.map(reopening),
            progress,
        };
        Ok(restore.run().await)
    }

    /// Opens etcd as it was before a restore that has not ended.
    pub async fn cancel_restore(&self) -> Result<Result<(), Uncancellable>> {
        let Some(former) = self.identity_before_a_restore().await? else {
            return Ok(Err(Uncancellable));
        };
        Ok(cancel_restore(self, reopening(former)).await)
    }

    /// Empty if it had none. `None` if the restore, being an earlier build's, did not note it.
    async fn identity_before_a_restore(&self) -> Result<Option<Bytes>> {
        let entries = self.read(&[identity::KEY, FORMER_IDENTITY]).await?.entries;
        let value = |key| entries.iter().find(|entry| entry.key == key).map(|entry| entry.value.clone());
        Ok(match value(identity::KEY).unwrap_or_default() {
            closed if closed == identity::RESTORING => value(FORMER_IDENTITY),
            open => Some(open),
        })
    }

    /// Offers what a worker's folder knows to the restore that is under way, and returns once that is over. It speaks for
    /// the `others` too, which it is to take over.
    pub(crate) async fn take_part(
        options: &NodeOptions,
        worker: &Registration,
        folder: &Folder,
        others: &[Folder],
    ) -> Result<()> {
        tracing::warn!(
            "etcd is being restored; this worker starts once `freewheel restore` has ended. If that was interrupted or refused, run it again"
        );
        let read = |folder: &Folder, is_wanted: fn(&str) -> bool| {
            let path = folder.replica_path();
            off_thread(move || catalog_file::read(&path, is_wanted).ok().flatten())
        };
        let (mut cluster, mut formats, mut marks, mut replicas) = (None, Vec::new(), Vec::new(), Vec::new());
        let mut folders = Vec::new();
        for folder in [folder].into_iter().chain(others) {
            let replica = read(folder, |key| Summary::KEYS.contains(&key)).await;
            let its_cluster = folder.store_identity().or(replica.as_ref().map(|replica| replica.cluster));
            cluster = cluster.or(its_cluster);
            if its_cluster.is_some() && its_cluster != cluster {
                return Err(Error::ForeignFolder(folder.path().into()));
            }
            let replica = replica.filter(|replica| Some(replica.cluster) == cluster);
            // One may be left from a history that the worker has since been taken off.
            let lineage = folder.lineage()?;
            let summary = replica.and_then(|it| it.summary()).filter(|it| !it.lineage.has_forked_from(&lineage));
            replicas.extend(summary.map(|summary| (folder, summary)));
            let mark = lineage.mark();
            if mark.version > 0 {
                marks.push(mark);
                folders.extend(folder.has_lasting_id().then(|| FolderTag::from(folder.id())));
            }
            formats.extend(folder.format());
        }
        let (best, replica) = replicas.into_iter().max_by_key(|(_, replica)| replica.lineage.confirmations()).unzip();
        let record = folder.record_without_a_roster();
        let voter_ids = [folder].into_iter().chain(others).flat_map(Folder::voter_ids).collect();
        let offer = Offer {
            worker: Registration { folder: record, voter_ids, ..worker.clone() },
            cluster,
            format: formats.into_iter().max(),
            more_disks: marks.len().saturating_sub(1),
            heard: marks.into_iter().max_by_key(|mark| mark.version).unwrap_or_default(),
            replica,
            folders,
        };
        let store = Self::new(&options.credentials, &options.etcd, &options.prefix);
        take_part(&store, &offer, || read(best.unwrap_or(folder), |_| true)).await;
        Ok(())
    }

    pub(super) async fn read(&self, prefixes: &[&str]) -> Result<Outcome> {
        let read = Transaction { reads: prefixes.iter().copied().map(String::from).collect(), ..Default::default() };
        let deadline = tokio::time::Instant::now() + PATIENCE;
        loop {
            match self.attempt(&read).await {
                Err(_) if tokio::time::Instant::now() < deadline => tokio::time::sleep(super::JOIN_GAP).await,
                outcome => return outcome.trying_to("read from etcd, most of whose members must be running"),
            }
        }
    }

    pub(super) async fn attempt(&self, transaction: &Transaction) -> Result<Outcome, Failure> {
        let repeat = if transaction.writes.is_empty() { Repeat::Harmless } else { Repeat::Never };
        let txn = translation::translate(&self.prefix, None, transaction);
        let response = self.gateway.transact_in_pages(&txn, repeat).await?;
        let (held, revision) = (response.succeeded, response.header.revision);
        Ok(Outcome { held, revision, entries: response.entries(&self.prefix).collect(), space: None })
    }
}

fn identities(now: Option<Bytes>, former: Option<Bytes>) -> Writes {
    Writes::from([(identity::KEY.into(), now), (FORMER_IDENTITY.into(), former)])
}

fn reopening(former: Bytes) -> Writes {
    identities(Some(former).filter(|it| !it.is_empty()), None)
}

/// Reads a backup, and checks every record in it. It comes with its format.
pub fn read_backup(path: &Path) -> Result<(Backup, u32)> {
    let invalid = |why: &dyn std::fmt::Display| Error::Invalid(format!("cannot restore {}: {why}", path.display()));
    let backup = catalog_file::read(path, |_| true).map_err(|error| invalid(&error))?;
    let backup = backup.filter(|backup| backup.summary().is_some());
    let backup = backup.ok_or_else(|| invalid(&"it is damaged, or was not written by `freewheel backup`"))?;
    let format = catalog_file::scan(path, |_| Ok(())).ok().flatten().map_or(FORMAT, |extent| extent.format);
    backup.read(&[keys::CATALOG]).map(|_: Catalog| (backup, format)).map_err(|error| invalid(&error))
}
