//! Backing etcd up, and the runtime's side of a [restore](Restore).
//!
//! While one lasts, the store's [identity] says so, and no worker's transaction holds. Afterwards it has
//! a new *epoch*, so that a worker which has run on through it all must start again before it can talk to any other.

use std::{collections::BTreeMap, io::Write, net::SocketAddr, path::Path, time::Duration};

use freewheel_model::Draft;
use freewheel_protocol::{
    Backup, Catalog, Obstacle, Offer, Outcome, Registration, Restore, RestoredStore, Summary, Survey, Transaction,
    WorkerId, Writes, keys, take_part,
};

use super::{
    gateway::{Failure, Gateway, Repeat},
    identity::{self, Identity},
    translation,
};
use crate::{
    Credentials, Error, NodeOptions, Result, catalog_file,
    credentials::random,
    error::Context,
    format::{self, FORMAT},
    storage::{Folder, off_thread},
};

/// Time for members that have just been started to elect a leader.
const PATIENCE: Duration = Duration::from_secs(20);

const FORMAT_OF_UNMARKED_OFFERS: u32 = 7;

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
        let backup = identity.map(|Identity { cluster, .. }| Backup { cluster, entries });
        let Some((summary, backup)) = backup.and_then(|backup| Some((backup.summary()?, backup))) else {
            let advice = "so no backup was written. If it has been lost, run `freewheel restore`";
            return Err(Error::Invalid(format!("etcd has no catalog under this prefix, {advice}")));
        };
        // A backup that is made every night must not put an etcd that was rolled back in the place of the last good one.
        let former = path.is_file().then(|| catalog_file::scan(path, |_| Ok(())).ok()).flatten().flatten();
        if former.is_some_and(|former| former.cluster != backup.cluster || !summary.lineage.has(former.mark)) {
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
        backup: Option<&(Backup, u32)>,
        wait: Duration,
        accepts_loss: bool,
        progress: &dyn Fn(usize, Option<usize>),
    ) -> Result<Result<Survey, Obstacle>> {
        let found = self.read(&[identity::KEY]).await?.entries.first().and_then(|it| Identity::parse(&it.value));
        found.iter().try_for_each(|found| format::check(found.format, "etcd"))?;
        let (epoch, cluster) = (random(), found.map(|found| found.cluster));
        let identity = |text: String| Writes::from([(identity::KEY.into(), Some(text.into()))]);
        let (backup, of_backup) = backup.map(|(backup, format)| (backup, *format)).unzip();
        // A restore is no upgrade, whichever build's command makes it.
        let opening = &|survey: &Survey| {
            let folders = survey.offers.iter().filter(|offer| offer.cluster.is_some());
            let folders = folders.map(|offer| offer.format.unwrap_or(FORMAT_OF_UNMARKED_OFFERS));
            let stored = found.filter(|found| found.cluster == survey.cluster).map(|found| found.format);
            let format = folders.chain(stored).chain(of_backup).max().unwrap_or(FORMAT);
            identity(Identity { cluster: survey.cluster, format, epoch: Some(epoch) }.to_string())
        };
        let (token, closing) = (u64::from_le_bytes(epoch.0.as_chunks().0[0]), identity(identity::RESTORING.into()));
        Ok(Restore { store: self, token, cluster, backup, wait, accepts_loss, closing, opening, progress }.run().await)
    }

    /// Offers what a worker's folder knows to the restore that is under way, and returns once that is over.
    pub(crate) async fn take_part(options: &NodeOptions, id: WorkerId, folder: &Folder) -> Result<()> {
        tracing::warn!("etcd is being restored; this worker starts once `freewheel restore` has succeeded");
        let NodeOptions { site, machine, api, .. } = options.clone();
        let read = |is_wanted: fn(&str) -> bool| {
            let path = folder.replica_path();
            off_thread(move || catalog_file::read(&path, is_wanted).ok().flatten())
        };
        let replica = read(|key| Summary::KEYS.contains(&key)).await;
        let cluster = folder.store_identity().or(replica.as_ref().map(|replica| replica.cluster));
        let record = folder.record_without_a_roster();
        let offer = Offer {
            worker: Registration { id, site, machine, api, folder: record, joining: None },
            cluster,
            format: folder.format(),
            heard: folder.lineage()?.mark(),
            replica: replica.filter(|replica| Some(replica.cluster) == cluster).and_then(|replica| replica.summary()),
        };
        take_part(&Self::new(&options.credentials, &options.etcd, &options.prefix), &offer, || read(|_| true)).await;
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

/// Reads a backup, and checks every record in it. It comes with its format.
pub fn read_backup(path: &Path) -> Result<(Backup, u32)> {
    let invalid = |why: &dyn std::fmt::Display| Error::Invalid(format!("cannot restore {}: {why}", path.display()));
    let backup = catalog_file::read(path, |_| true).map_err(|error| invalid(&error))?;
    let backup = backup.filter(|backup| backup.summary().is_some());
    let backup = backup.ok_or_else(|| invalid(&"it is damaged, or was not written by `freewheel backup`"))?;
    let format = catalog_file::scan(path, |_| Ok(())).ok().flatten().map_or(FORMAT, |extent| extent.format);
    backup.read(&[keys::CATALOG]).map(|_: Catalog| (backup, format)).map_err(|error| invalid(&error))
}
