//! The operator's part in a restore.

use std::{collections::BTreeSet, time::Duration};

use freewheel_model::Hash;

use super::{Backup, Offer, PAUSE, Plan, RestoredStore, Source, Stage, Strays, Summary, Survey, put_all, read};
use crate::{Change, Leap, Lineage, Numbers, Tombstone, Transaction, Writes, catalog::json, keys};

/// A worker that writes nothing of its replica for this long has stopped, and all begins again.
const STALL: Duration = Duration::from_secs(30);

pub struct Restore<'a, S> {
    pub store: &'a S,
    /// Random.
    pub token: u64,
    /// The cluster that the store says it is of.
    pub cluster: Option<Hash>,
    pub backup: Option<&'a Backup>,
    /// Whether the backup is to be taken even if a copy is newer.
    pub prefers_backup: bool,
    /// All that the operator knows the cluster to have.
    pub machines: &'a BTreeSet<String>,
    /// How long to wait for the next worker, while some have not offered.
    pub wait: Duration,
    pub accepts_loss: bool,
    /// What the driver wants written as it begins, to keep workers out, and as it ends, to let this cluster's in.
    pub closing: Writes,
    pub opening: &'a dyn Fn(&Survey) -> Writes,
    /// What undoes the closing, by this run or by one that was interrupted. `None` if that is not known.
    pub reopening: Option<Writes>,
    /// Is told how many workers have offered, and how many are expected.
    pub progress: &'a dyn Fn(usize, Option<usize>),
}

/// Why a restore has not been made. The catalog is as it was, unless it was `Superseded`, or some run had begun to fill it.
#[derive(Debug)]
pub enum Obstacle {
    /// The backup is not of the cluster whose models the store has, or of that of any worker.
    OtherCluster,
    NoCopy,
    /// The store has a catalog from before there were replicas, and no later one was found.
    NothingNewer,
    MayLose(Box<Survey>),
    /// The backup and a newer copy each have changes that the other lacks.
    BackupHasForked,
    /// The store's parts have different histories, and none is that of most.
    Split,
    /// Another run of the command has begun.
    Superseded,
}

impl<S: RestoredStore> Restore<'_, S> {
    pub async fn run(self) -> Result<Survey, Obstacle> {
        loop {
            match self.attempt().await.transpose() {
                // A stray that has just returned has another plan.
                Some(Err(Obstacle::Superseded)) if self.store.shut_out_strays(Strays::Differing).await? => {}
                Some(ended) => return ended,
                None => {}
            }
        }
    }

    /// `None` if a part of the store has been shut out. All that was read or written may have been that part's alone.
    async fn attempt(&self) -> Result<Option<Survey>, Obstacle> {
        let found = read(self.store, &[keys::RESTORE_PLAN, keys::MODELS]).await;
        let (former, token) = (Plan::among(&found).map(|(plan, _)| plan), self.token);
        let cluster = self.cluster.or(former.and_then(|plan| plan.cluster));
        // A cluster that was founded by mistake has nothing to lose, until it has a model.
        let occupant = cluster.filter(|_| found.iter().any(|entry| entry.key.starts_with(keys::MODELS)));
        let wanted = self.backup.map(|backup| backup.cluster).or(occupant);
        if occupant.is_some() && occupant != wanted {
            return Err(Obstacle::OtherCluster);
        }
        let has_written = former.is_some_and(Plan::has_begun_to_fill);
        let mut plan = Plan { token, cluster, stage: Stage::Gathering, has_written };
        self.replace(former.map(|plan| plan.token), plan, self.closing.clone()).await?;
        if self.store.shut_out_strays(Strays::Differing).await? {
            return Ok(None);
        }
        loop {
            self.amend(plan, deletions(&[keys::OFFERS])).await?;
            let gathered = self.gather(plan, wanted).await;
            if self.store.shut_out_strays(Strays::Differing).await? {
                return Ok(None);
            }
            let survey = match gathered {
                Ok(survey) => survey,
                Err(Obstacle::NoCopy) if occupant.is_some() && !plan.has_written => {
                    return self.withdraw(plan).await.and(Err(Obstacle::NothingNewer));
                }
                Err(obstacle) => return self.withdraw(plan).await.and(Err(obstacle)),
            };
            let survey = match self.approve(survey) {
                Ok(survey) => survey,
                Err(obstacle) => return self.withdraw(plan).await.and(Err(obstacle)),
            };
            if self.store.shut_out_strays(Strays::DifferingOrSilent).await? {
                return Ok(None);
            }
            (plan.cluster, plan.has_written) = (Some(survey.cluster), true);
            if self.fill(plan, &survey).await? {
                return self.finish(plan, &survey).await.map(|()| Some(survey));
            }
        }
    }

    fn approve(&self, survey: Survey) -> Result<Survey, Obstacle> {
        if self.backup.and_then(Backup::summary).is_some_and(|backup| !survey.best.has(backup.lineage.mark())) {
            Err(Obstacle::BackupHasForked)
        } else if survey.is_whole() || self.accepts_loss {
            Ok(survey)
        } else {
            Err(Obstacle::MayLose(survey.into()))
        }
    }

    /// Opens the store as it was. An empty one stays closed once a cluster's worker has come, since that would only stop.
    async fn withdraw(&self, plan: Plan) -> Result<(), Obstacle> {
        let offers = offers_among(&read(self.store, &[keys::OFFERS]).await);
        let is_awaited = plan.cluster.is_none() && offers.iter().any(|offer| offer.cluster.is_some());
        let Some(reopening) = self.reopening.clone().filter(|_| !plan.has_written && !is_awaited) else {
            return Ok(());
        };
        self.amend(Plan { stage: Stage::Done, ..plan }, [reopening, deletions(&[keys::OFFERS])].concat())
            .await
            .map(drop)
    }

    /// Until all have offered, or no more are coming.
    async fn gather(&self, plan: Plan, wanted: Option<Hash>) -> Result<Survey, Obstacle> {
        let (mut count, mut waited) = (0, Duration::ZERO);
        let backup = self.backup.and_then(Backup::summary).map(|copy| (Source::Backup, copy));
        loop {
            let entries = read(self.store, &[&[keys::OFFERS], &Summary::KEYS[..]].concat()).await;
            let offers = offers_among(&entries);
            waited = if offers.len() > count { Duration::ZERO } else { waited + PAUSE };
            count = offers.len();

            let labelled = || offers.iter().filter(|offer| offer.cluster.is_some());
            let eldest = labelled().max_by_key(|offer| offer.heard.version).and_then(|offer| offer.cluster);
            let cluster = wanted.or(eldest).or(plan.cluster);
            // An upstart may have been given a model. To keep that catalog would pass for a restore of the elder's.
            let has_an_elder = self.backup.is_none() && eldest != cluster;
            let are_strangers = eldest.is_some() && (has_an_elder || labelled().all(|offer| offer.cluster != cluster));
            let stored = crate::Catalog::decode(&entries).ok().filter(|_| plan.cluster == cluster);
            // To restore a catalog from before there were replicas onto itself would only shut its own build out.
            let stored = stored
                .and_then(Summary::of)
                .filter(|copy| self.reopening.is_none() || plan.has_written || !copy.numbers.sites.is_empty());
            let stored = stored.map(|copy| (Source::Store, copy));
            let copies = backup.iter().cloned().chain(stored).collect();
            let survey =
                cluster.and_then(|cluster| Survey::of(cluster, offers, copies, self.machines, self.prefers_backup));
            (self.progress)(count, survey.as_ref().and_then(Survey::expected));
            // An old copy may have a short roster, so those that it lacks are waited for.
            let is_final = survey.as_ref().is_some_and(|survey| survey.have_all_offered() && survey.is_recent());
            let changes_nothing = survey.as_ref().is_some_and(|survey| survey.source == Source::Store);
            let may_be_an_upstart = (wanted.is_none() || changes_nothing) && cluster == plan.cluster;
            if (is_final && !may_be_an_upstart) || waited >= self.wait {
                return if are_strangers { Err(Obstacle::OtherCluster) } else { survey.ok_or(Obstacle::NoCopy) };
            }
            self.store.sleep(PAUSE).await;
        }
    }

    /// Returns whether the store has the best copy now.
    async fn fill(&self, plan: Plan, survey: &Survey) -> Result<bool, Obstacle> {
        let worker = match (&survey.source, self.backup) {
            (Source::Replica(worker), _) => worker,
            (Source::Backup, Some(backup)) => {
                let revision = self.empty(plan).await?;
                return backup.upload(self.store, revision).await.map(|()| true).ok_or(Obstacle::Superseded);
            }
            _ => return Ok(true),
        };
        let stage = Stage::Uploading(worker.id, survey.best.lineage.mark());
        self.empty(plan).await?;
        self.amend(Plan { stage, ..plan }, Writes::new()).await?;
        let (mut progress, mut waited) = (None, Duration::ZERO);
        while waited < STALL {
            self.store.sleep(PAUSE).await;
            let entries = read(self.store, &[keys::RESTORE_PROGRESS, keys::LINEAGE]).await;
            if entries.iter().any(|entry| entry.key == keys::LINEAGE) {
                return Ok(true);
            }
            let latest = entries.first().map(|entry| entry.revision);
            waited = if std::mem::replace(&mut progress, latest) == latest { waited + PAUSE } else { Duration::ZERO };
        }
        tracing::warn!("{} has stopped writing its replica, so the workers are asked again", worker.machine);
        Ok(false)
    }

    /// The store may have no room for a second catalog. Returns the plan's revision.
    async fn empty(&self, plan: Plan) -> Result<u64, Obstacle> {
        let revision = self.amend(plan, deletions(&[keys::CATALOG])).await?;
        self.store.compact(revision).await;
        Ok(revision)
    }

    /// Leaves the store as after a stop of the whole cluster. Those that have not offered are forgotten only if a loss is
    /// accepted, since what only they hold is then called lost.
    async fn finish(&self, plan: Plan, survey: &Survey) -> Result<(), Obstacle> {
        let revision = self.amend(plan, deletions(&[keys::WORKERS, keys::SEATS])).await?;
        let roster = survey.offers.iter().map(|offer| {
            let mut worker = offer.worker.clone();
            worker.folder.replaced_at = worker.folder.replaced_at.min(survey.best.numbers.reserved_below);
            (keys::worker(worker.id), json(&worker))
        });
        let recorded = crate::Catalog::decode(&read(self.store, &[keys::ROSTERS]).await).unwrap_or_default().rosters;
        let absent = survey.absent_among(&recorded).filter(|_| !self.accepts_loss);
        let roster = roster.chain(absent.map(|worker| (keys::worker(worker.id), json(&worker))));
        let seats = survey.best.numbers.sites.iter().map(|(name, site)| (keys::lead_seat(name), json(&site.lead)));
        put_all(self.store, revision, roster.chain(seats).collect()).await.ok_or(Obstacle::Superseded)?;

        let lineage = Lineage::after_a_restore(survey.latest(), self.token);
        let mut writes = (self.opening)(survey);
        writes.extend([(keys::LINEAGE.into(), Some(json(&lineage))), (keys::OFFERS.into(), None)]);
        let leap = Leap { from: Lineage::clone(&survey.best.lineage), to: lineage.confirmations() };
        writes.push((keys::LEAPS.into(), Some(json(&[&survey.best.leaps[..], &[leap]].concat()))));
        if !survey.is_whole() {
            // Any of them may have been revoked.
            writes.push((keys::TOKENS.into(), None));
            // Every disk accepts the new lineage, so none could show later that these numbers were put to use.
            let numbers = Numbers { open: Vec::new(), doubts: Vec::new(), ..Numbers::clone(&survey.best.numbers) };
            let forgotten = Tombstone::Change { version: lineage.confirmations() };
            writes.push((keys::NUMBERS.into(), Some(json(&numbers))));
            writes.push((keys::tombstone(Change::Forgotten.digest()), Some(json(&forgotten))));
        }
        self.amend(Plan { stage: Stage::Done, ..plan }, writes).await.map(drop)
    }

    async fn amend(&self, plan: Plan, writes: Writes) -> Result<u64, Obstacle> {
        self.replace(Some(self.token), plan, writes).await
    }

    /// Writes a plan over that of the run with the `former` token, together with these writes. Returns its revision.
    async fn replace(&self, former: Option<u64>, plan: Plan, mut writes: Writes) -> Result<u64, Obstacle> {
        writes.push((keys::RESTORE_PLAN.into(), Some(json(&plan))));
        let mut write = Transaction { writes, ..Transaction::default() };
        loop {
            let (found, revision) = Plan::among(&read(self.store, &[keys::RESTORE_PLAN]).await).unzip();
            if plan.stage == Stage::Done && found == Some(plan) {
                return Ok(revision.unwrap_or(0));
            } else if ![former, Some(self.token)].contains(&found.map(|found| found.token)) {
                return Err(Obstacle::Superseded);
            }
            write.guard = Some((keys::RESTORE_PLAN.into(), revision.unwrap_or(0)));
            match self.store.transact(&write).await {
                Some(outcome) if outcome.held => return Ok(outcome.revision),
                _ => self.store.sleep(PAUSE).await,
            }
        }
    }
}

/// A restore that has begun to fill the store cannot be cancelled.
#[derive(Debug)]
pub struct Uncancellable;

/// Opens the store as it was before a restore that was interrupted.
pub async fn cancel_restore(store: &impl RestoredStore, reopening: Writes) -> Result<(), Uncancellable> {
    loop {
        let entries = read(store, &[keys::RESTORE_PLAN]).await;
        let found = Plan::among(&entries);
        let Some((plan, revision)) = found.filter(|(plan, _)| plan.stage != Stage::Done) else { return Ok(()) };
        if plan.has_begun_to_fill() {
            return Err(Uncancellable);
        }
        // By its token, a run that is still waiting knows that it has been superseded.
        let ended = (keys::RESTORE_PLAN.into(), Some(json(&Plan { token: !plan.token, stage: Stage::Done, ..plan })));
        let writes = [reopening.clone(), deletions(&[keys::OFFERS]), vec![ended]].concat();
        let guard = Some((keys::RESTORE_PLAN.into(), revision));
        super::insist(store, &Transaction { guard, writes, ..Transaction::default() }).await;
    }
}

fn offers_among(entries: &[crate::Entry]) -> Vec<Offer> {
    let offers = entries.iter().filter(|entry| entry.key.starts_with(keys::OFFERS));
    offers.filter_map(|entry| serde_json::from_slice(&entry.value).ok()).collect()
}

fn deletions(prefixes: &[&str]) -> Writes {
    prefixes.iter().map(|&prefix| (prefix.into(), None)).collect()
}
