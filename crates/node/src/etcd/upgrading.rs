//! Raising the stored format, which shuts every earlier build out for good.
//!
//! A worker never runs on an earlier format. It leaves a *note* in etcd, beside the catalog, and waits. The format rises
//! once every worker on the roster has such a note, or an operator says so. Every build writes its entry on the roster as
//! it starts, so a note that is older than that entry is of a worker that has gone back, and does not count.
//!
//! The write that raises the format gives a cluster its first [voters](Voters), from among those that wait. That takes
//! [most of certain machines](Voters::after_an_upgrade), unless the operator accepts a loss.

use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use freewheel_protocol::{Entry, Lineage, Registration, Transaction, Voters, WorkerId, keys};
use serde::{Deserialize, Serialize};
use tokio::time::{Instant, sleep};

use super::{
    Records,
    identity::{self, Identity},
    joining::check_records,
    waiting::Waiting,
};
use crate::{
    Error, Result,
    error::Context,
    format::{self, FIRST_FORMAT_WITH_VOTERS, FORMAT},
    storage::Folder,
};

const NOTES: &str = "upgrade/";
/// Between a waiting worker's looks at the format, and its counts of the whole roster.
const LOOK_INTERVAL: Duration = Duration::from_millis(500);
const COUNT_INTERVAL: Duration = Duration::from_secs(60);

#[derive(Serialize, Deserialize)]
struct Note {
    writer: Registration,
    /// The writer, and those that it succeeds.
    workers: Vec<WorkerId>,
    /// Its disk would know of an earlier upgrade. One that has been emptied does not.
    #[serde(default)]
    remembers: bool,
}

/// How far an upgrade to this build has come.
#[derive(Serialize)]
pub struct Upgrade {
    pub stored_format: u32,
    pub build_format: u32,
    /// The machines whose workers wait with this build, and those with a worker that was last started with another.
    pub waiting: BTreeSet<String>,
    pub older: BTreeSet<String>,
    /// With its revision.
    #[serde(skip)]
    identity: (Identity, u64),
    #[serde(skip)]
    roster: Vec<Registration>,
    /// By their own ids, and by those that they succeed, each with whether it remembers.
    #[serde(skip)]
    waiting_workers: BTreeMap<WorkerId, (Registration, bool)>,
    #[serde(skip)]
    version: u64,
}

impl Upgrade {
    fn of(entries: &[Entry]) -> Result<Self> {
        let entry = entries.iter().find(|entry| entry.key == identity::KEY);
        let identity = identity::unless_restoring(entry.cloned())?.zip(entry.map(|entry| entry.revision));
        let identity = identity.ok_or_else(|| Error::Invalid("etcd has no cluster under this prefix".into()))?;
        let stored_format = identity.0.format;
        format::check(stored_format, "etcd")?;
        let entries = if stored_format < FORMAT { entries } else { &[] };
        let (mut waiting, mut older) = (BTreeSet::new(), BTreeMap::from_iter(roster(entries).map(|it| (it.1.id, it))));
        let mut waiting_workers = BTreeMap::new();
        for entry in entries.iter().filter(|entry| entry.key.starts_with(NOTES)) {
            let Ok(Note { writer, workers, remembers }) = serde_json::from_slice(&entry.value) else { continue };
            // One that drained as it was stopped is not on the roster.
            for worker in workers {
                if older.get(&worker).is_none_or(|(revision, _)| *revision < entry.revision) {
                    older.remove(&worker);
                    waiting.insert(writer.machine.clone());
                    waiting_workers.insert(worker, (writer.clone(), remembers));
                }
            }
        }
        let older = older.into_values().map(|(_, worker)| worker.machine).collect();
        let lineage = entries.iter().find(|entry| entry.key == keys::LINEAGE);
        let lineage: Lineage = lineage.and_then(|it| serde_json::from_slice(&it.value).ok()).unwrap_or_default();
        let (roster, version) = (roster(entries).map(|(_, worker)| worker).collect(), lineage.confirmations());
        Ok(Self { stored_format, build_format: FORMAT, waiting, older, identity, roster, waiting_workers, version })
    }

    fn first_voters(&self, accepts_loss: bool) -> Result<Voters> {
        let voters = Voters::first_among(self.waiting_workers.values().map(|it| &it.0));
        let remembering = |id| self.waiting_workers.get(&id).filter(|it| it.1).map(|it| &it.0);
        match voters.clone().after_an_upgrade(&self.roster, remembering, self.version) {
            Ok(voters) => Ok(voters),
            Err(_) if accepts_loss => Ok(voters),
            Err(missing) => Err(Error::Invalid(format!(
                "too few machines wait with this build to show that etcd is not an old copy, so nothing was changed. \
                 Start more of these with it, and with the disks that they had: {}. If those are gone for good, run \
                 `freewheel upgrade --finalize --accept-loss`",
                missing.join(", ")
            ))),
        }
    }

    fn needs_no_operator(&self) -> bool {
        self.older.is_empty() && (self.stored_format >= FIRST_FORMAT_WITH_VOTERS || self.first_voters(false).is_ok())
    }

    pub fn is_done(&self) -> bool {
        self.stored_format == self.build_format
    }

    /// Names a few of the older machines.
    pub fn name_older(&self) -> String {
        const NAMED: usize = 8;
        let named = Vec::from_iter(self.older.iter().take(NAMED).cloned()).join(", ");
        if self.older.len() > NAMED { format!("{named} and {} more", self.older.len() - NAMED) } else { named }
    }

    fn reason_to_wait(&self) -> String {
        if let (true, Err(doubt)) = (self.older.is_empty(), self.first_voters(false)) {
            return format!("this worker waits, since {doubt}");
        }
        format!(
            "this worker waits, and has stored nothing: its build has format {FORMAT}, and the cluster {}. That rises once \
             every machine has been started with this build, and at the last count these had not: {}. Upgrade them, or start \
             the earlier build here, or go on without them by `freewheel upgrade --finalize`",
            self.stored_format,
            self.name_older()
        )
    }
}

fn roster(entries: &[Entry]) -> impl Iterator<Item = (u64, Registration)> {
    let workers = entries.iter().filter(|entry| entry.key.starts_with(keys::WORKERS));
    workers.filter_map(|entry| Some((entry.revision, serde_json::from_slice(&entry.value).ok()?)))
}

impl Records {
    pub async fn upgrade(&self) -> Result<Upgrade> {
        Upgrade::of(&self.read_notes().await?)
    }

    /// Where the workers on the roster answer clients.
    pub async fn enrolled_apis(&self) -> Result<Vec<String>> {
        Ok(roster(&self.read(&[keys::WORKERS]).await?.entries).map(|(_, worker)| worker.api).collect())
    }

    async fn read_notes(&self) -> Result<Vec<Entry>> {
        Ok(self.read(&[identity::KEY, keys::WORKERS, keys::LINEAGE, &format!("{NOTES}{FORMAT}/")]).await?.entries)
    }

    /// Raises the format, whoever is left out, and says how things then stand.
    pub async fn finalize(&self, upgrade: &Upgrade, accepts_loss: bool) -> Result<Upgrade> {
        check_records(&self.gateway, &self.prefix).await?;
        let (identity, revision) = (Identity { format: FORMAT, ..upgrade.identity.0 }, upgrade.identity.1);
        let mut writes = vec![(identity::KEY.into(), Some(identity.to_string().into())), (NOTES.into(), None)];
        if upgrade.stored_format < FIRST_FORMAT_WITH_VOTERS {
            writes.extend(upgrade.first_voters(accepts_loss)?.writes());
        }
        _ = self
            .attempt(&Transaction { guard: Some((identity::KEY.into(), revision)), writes, ..Default::default() })
            .await;
        self.upgrade().await
    }

    /// Returns once etcd's identity has changed. The worker `succeeds` those on the roster that can never start again.
    pub(crate) async fn await_upgrade(
        &self,
        worker: &Registration,
        folder: &Folder,
        succeeds: impl Fn(Vec<Registration>) -> Vec<WorkerId>,
    ) -> Result<()> {
        let lineage = folder.lineage()?;
        // One that knows better must not count for an etcd that was put back, on which the first voters would be named.
        if self.read(&[keys::LINEAGE]).await.is_ok_and(|store| lineage.is_ahead_of(&store, None)) {
            return Err(Error::StoreRolledBack);
        }
        let mut waiting = None;
        loop {
            let upgrade = match self.take_place(worker, folder.predates_voters(), &succeeds).await {
                Ok(upgrade) if upgrade.is_done() => return Ok(()),
                Err(error @ Error::StoreUnreadable(_)) => return Err(error),
                // Joining again meets the same, and knows what to do about it.
                Err(_) => return Ok(()),
                Ok(upgrade) => upgrade,
            };
            drop(waiting.take());
            waiting = Some(Waiting::because(upgrade.reason_to_wait()));
            let (guard, next_count) = ((identity::KEY.into(), upgrade.identity.1), Instant::now() + COUNT_INTERVAL);
            let look = Transaction {
                guard: Some(guard),
                reads: vec![identity::KEY.into()],
                may_lag: true,
                ..Default::default()
            };
            while Instant::now() < next_count {
                sleep(LOOK_INTERVAL).await;
                if upgrade.needs_no_operator() || self.attempt(&look).await.is_ok_and(|outcome| !outcome.held) {
                    return Ok(());
                }
            }
        }
    }

    /// Each worker counts after it has left its note, so the last to come sees all of them.
    async fn take_place(
        &self,
        worker: &Registration,
        remembers: bool,
        succeeds: &impl Fn(Vec<Registration>) -> Vec<WorkerId>,
    ) -> Result<Upgrade> {
        let mut entries = self.read_notes().await?;
        let workers = [vec![worker.id], succeeds(roster(&entries).map(|(_, worker)| worker).collect())].concat();
        let (key, value) = (
            format!("{NOTES}{FORMAT}/{}", worker.id),
            bytes::Bytes::from(serde_json::json!(Note { writer: worker.clone(), workers, remembers }).to_string()),
        );
        entries.push(Entry { key: key.clone(), value: value.clone(), revision: u64::MAX });
        let mut upgrade = Upgrade::of(&entries)?;
        if !upgrade.needs_no_operator() {
            let (guard, writes) = (Some((identity::KEY.into(), upgrade.identity.1)), vec![(key, Some(value))]);
            let noted = self.attempt(&Transaction { guard, writes, ..Default::default() }).await;
            noted.trying_to("write to etcd")?;
            upgrade = self.upgrade().await?;
        }
        if upgrade.is_done() || !upgrade.needs_no_operator() {
            return Ok(upgrade);
        }
        tracing::info!("every machine has this build, so the format rises from {} to {FORMAT}", upgrade.stored_format);
        self.finalize(&upgrade, false).await
    }
}
