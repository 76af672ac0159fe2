//! The promises, and the checks that they are kept. Written from the promises, and sharing no code with what keeps them.
//!
//! The auditor sees every disk and every write to the store at the moment that it happens, which no client can.

mod copies;
mod error;
mod jobs;
mod march;
mod queue;
mod references;
mod repairs;
mod replicas;
mod residual;
mod series;
mod setbacks;
mod spares;

use std::{
    collections::{BTreeMap, BTreeSet},
    fmt,
    rc::Rc,
    time::Duration,
};

use bytes::Bytes;
use freewheel_iteration::Method;
use freewheel_protocol::{BlobName, Catalog, DatasetId, Entry, JobId, JobRecord, JobState, ModelId, SeriesId, keys};
pub use setbacks::{HOPELESS, Setback};

use crate::{
    Order, Problem,
    world::{Sighting, World},
};

/// A job that is under way reports more often than this, even on the slowest fleet here.
const LONGEST_SILENCE: Duration = Duration::from_secs(45);

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Promise {
    /// Promise 1: whoever recomputes a converged result's residual finds it under the tolerance.
    Certified,
    /// Promise 1: a job ends once.
    EndsOnce,
    /// Promise 2: an acknowledged job and its result are on two machines, and stay.
    Durable,
    /// Promise 2: a job that has lost every copy of a block says so.
    Pauses,
    /// Promise 3: nobody waits for a paused worker.
    NeverWaits,
    /// Promise 3: faults only delay a job. They never make it step down, give up, or stand still.
    Progress,
    /// Promise 4: snapshot numbers rise, and each reported residual is that of one vector.
    ConsistentReports,
    /// Jobs run within their limits, start by priority, and are not kept waiting while there is room.
    Sharing,
    /// Clients are told what has been committed, and are refused only for a reason.
    TrueAnswers,
    /// What nothing needs any more is deleted.
    Tidy,
    /// No input that a driver may give makes a worker panic.
    NoPanic,
}

#[derive(Clone, Debug)]
pub struct Breach {
    pub promise: Promise,
    pub evidence: String,
}

impl Promise {
    pub fn broken(self, evidence: String) -> Breach {
        Breach { promise: self, evidence }
    }
}

impl fmt::Display for Breach {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{:?}: {}", self.promise, self.evidence)
    }
}

macro_rules! require {
    ($promise:ident, $condition:expr, $($evidence:tt)*) => {
        if !$condition {
            return Err($crate::Promise::$promise.broken(format!($($evidence)*)));
        }
    };
}
pub(crate) use require;

#[derive(Default)]
pub(crate) struct Auditor {
    /// What the store holds now, archive and all, and the manifests that are `filed` on the workers' disks instead.
    pub catalog: Catalog,
    filed: BTreeSet<DatasetId>,
    pub counts: BTreeMap<String, u64>,
    pub longest_stall: Duration,
    /// Blobs that workers were sent under a restored store. The true one has no record of them.
    pub strays: BTreeSet<BlobName>,
    /// The checkpoints that the jobs in a restored store have, and may replace as they go on.
    pub replaceable: BTreeSet<DatasetId>,
    /// The workers that have been told that their disks are nearly full.
    pub short_disks: BTreeSet<crate::Node>,
    repairs: Option<repairs::Repairs>,
    versions: BTreeMap<u64, replicas::Version>,
    committed_at: Duration,
    has_seen_a_fault: bool,
    /// The jobs that stepped down or gave up, by key, the method that failed, and whether it was only slow. That is right only
    /// if they would have without faults too.
    pub setbacks: BTreeMap<(String, Method, bool), Setback>,
    /// Every record that has been committed, and when.
    history: BTreeMap<JobId, Vec<(Duration, JobRecord)>>,
    /// What the users have asked for, by name or key, and when they first did.
    problems: BTreeMap<String, (Rc<Problem>, Duration)>,
    orders: BTreeMap<String, (Rc<Order>, Duration)>,
    pub(crate) results: BTreeMap<JobId, Vec<f64>>,
    certified_members: BTreeMap<(SeriesId, u32), JobId>,
    frozen: march::FrozenValues,
    /// When each model was first committed with an amplification.
    amplified_at: BTreeMap<ModelId, Duration>,
    startable: queue::Startable,
    cancelled: BTreeSet<JobId>,
    deleted: BTreeSet<u64>,
}

impl Auditor {
    pub fn expect_model(&mut self, problem: &Rc<Problem>, now: Duration) {
        self.problems.entry(problem.name.clone()).or_insert((problem.clone(), now));
    }

    pub fn expect_job(&mut self, order: &Rc<Order>, now: Duration) {
        self.orders.entry(order.key.clone()).or_insert((order.clone(), now));
    }

    /// The submission with this key was given up, and the key's job must be of the next that is expected.
    #[cfg(test)]
    pub fn forget_order(&mut self, key: &str) {
        self.orders.remove(key);
    }

    pub fn expect_cancellation(&mut self, job: JobId) {
        self.cancelled.insert(job);
    }

    pub fn expect_deletion(&mut self, number: u64) {
        self.deleted.insert(number);
    }

    pub fn note_fault(&mut self, what: fmt::Arguments) {
        tracing::info!("FAULT {what}");
        self.has_seen_a_fault = true;
        if self.catalog.jobs.values().any(|job| job.state == JobState::Running && job.report.is_none()) {
            self.count("faults before a running job's first report");
        }
    }

    pub fn count(&mut self, what: impl Into<String>) {
        *self.counts.entry(what.into()).or_default() += 1;
    }

    pub fn judge(&mut self, sighting: Sighting, world: &World) -> Result<(), Breach> {
        match sighting {
            Sighting::Committed(writes) => self.judge_commit(writes, world).map(|()| self.note_version(world)),
            Sighting::Froze(snapshot, block, values) => {
                self.note_frozen(snapshot, block, values);
                Ok(())
            }
            Sighting::Replicated { node, is_new } => self.judge_replica(node, is_new, world),
            Sighting::Deleted(node, _) if world[node].is_guest => Ok(()),
            // A worker that joins a restored store may be given a spare copy, and be told to delete that.
            Sighting::Deleted(node, _)
                if world.store.set_aside.is_some() && world[node].machine >= world.fleet.machines() =>
            {
                Ok(())
            }
            Sighting::Deleted(_, name) if self.replaceable.contains(&name.dataset) => Ok(()),
            Sighting::Deleted(node, name) if self.needed().contains(&name.dataset) => {
                self.judge_giving_way(node, name, world)
            }
            Sighting::Deleted(..) => Ok(()),
            Sighting::Shipped(node, shipment) => self.judge_shipment(node, &shipment, world),
            Sighting::Drained { node, asked_at } => self.judge_drain(node, asked_at, world),
            Sighting::Stopped(node) => {
                require!(Progress, world.store.set_aside.is_some(), "{node} stopped, though the store is sound");
                self.count("workers that refused a backup");
                Ok(())
            }
        }
    }

    fn judge_commit(&mut self, writes: Vec<(String, Option<Bytes>)>, world: &World) -> Result<(), Breach> {
        let since = std::mem::replace(&mut self.committed_at, world.now).max(world.calm_from);
        let stall = world.now.saturating_sub(since);
        self.longest_stall = self.longest_stall.max(stall);
        let is_idle = self.catalog.jobs.values().all(|job| job.state.has_ended());
        require!(
            Progress,
            is_idle || stall < LONGEST_SILENCE,
            "with no fault and no news for {stall:.0?}, {}",
            self.unfinished()
        );
        let (mut entries, mut removed) = (Vec::new(), Vec::new());
        // A write holds only the pages of a series that have changed, so each series is read back whole.
        let is_page = |key: &str| key.strip_prefix(keys::SERIES).is_some_and(|name| name.contains('/'));
        for (key, value) in writes.into_iter().filter(|(key, _)| !key.starts_with(keys::ARCHIVE_INDEX) && !is_page(key))
        {
            match value {
                Some(value) => entries.push(Entry { key, value, revision: 0 }),
                None => removed.push(key),
            }
        }
        let archived = Vec::from_iter(entries.extract_if(.., |entry| entry.key.starts_with(keys::ARCHIVED_JOBS)));
        for (id, job) in Catalog::decode(&archived).map_err(|error| Promise::Durable.broken(error.to_string()))?.jobs {
            let is_unchanged = job.state.has_ended() && self.catalog.jobs.get(&id) == Some(&job);
            require!(EndsOnce, is_unchanged, "job {id} was archived with another record than its last");
            removed.retain(|key| *key != keys::job(id));
            self.count("jobs archived");
        }
        entries.extend(world.store.contents.read(keys::SERIES));
        let written = Catalog::decode(&entries).map_err(|error| Promise::Durable.broken(error.to_string()))?;
        self.allow_for_series(&written, &removed, world);
        removed.iter().try_for_each(|key| self.judge_removal(key))?;
        self.filed.retain(|dataset| !written.manifests.contains_key(dataset));
        self.catalog.manifests.extend(written.manifests);
        self.catalog.models.extend(written.models.clone());
        for model in written.models.values() {
            let asked_at = self.problems[&model.name].1;
            [model.rows, model.rhs].iter().try_for_each(|&dataset| self.judge_stored(dataset, asked_at, world))?;
        }
        self.catalog.series.extend(written.series);
        // One write may certify a time step and the next.
        let mut jobs = Vec::from_iter(written.jobs);
        jobs.sort_by_key(|(_, job)| job.member.map(|member| member.index));
        let was_queued = |id| self.catalog.jobs.get(id).is_some_and(|job| job.state == JobState::Queued);
        let started = jobs.iter().filter(|(id, job)| job.state == JobState::Running && was_queued(id));
        let started = Vec::from_iter(started.map(|(id, _)| *id));
        for (id, job) in jobs {
            self.judge_steps_before(&job, world)?;
            self.judge_member(&job)?;
            self.judge_job(&job, world)?;
            self.judge_statistics(&job, world)?;
            self.history.entry(id).or_default().push((world.now, JobRecord::clone(&job)));
            self.catalog.jobs.insert(id, job);
        }
        for model in written.models.values().filter(|model| model.amplification.is_some()) {
            self.amplified_at.entry(model.id).or_insert(world.now);
        }
        self.judge_queue(&started, world)?;
        self.catalog.series.values().try_for_each(|series| self.judge_series(series, world))?;
        self.judge_references()?;
        self.judge_filing(&removed, world)?;
        let deletions =
            Catalog::decode(&world.store.contents.read(keys::DELETIONS)).expect("they can be read").deletions;
        let condemned = self.needed().into_iter().find(|dataset| deletions.contains(dataset.0));
        require!(Durable, condemned.is_none(), "dataset {condemned:?} is needed, and is recorded as deleted");
        let unpinned = self.needed().into_iter().find(|dataset| !self.catalog.manifests.contains_key(dataset));
        require!(Durable, unpinned.is_none(), "dataset {unpinned:?} is needed and has no manifest");
        Ok(())
    }

    fn judge_removal(&mut self, key: &str) -> Result<(), Breach> {
        let (kind, number) = key.split_at(key.rfind('/').map_or(0, |slash| slash + 1));
        let number = number.parse().expect("only numbered entries are removed");
        match kind {
            keys::MANIFESTS => drop(self.filed.insert(DatasetId(number))),
            keys::JOBS | keys::ARCHIVED_JOBS => drop(self.catalog.jobs.remove(&JobId(number))),
            keys::TOMBSTONES | keys::DELETIONS | keys::PLANS | keys::EXTRACTS => return Ok(()),
            keys::SERIES => return self.judge_removal_of_series(SeriesId(number)),
            _ => drop(self.catalog.models.remove(&ModelId(number))),
        }
        require!(Durable, kind == keys::MANIFESTS || self.deleted.contains(&number), "{key} was removed unasked");
        Ok(())
    }

    /// The datasets that a user could still ask for, or that a job could.
    pub fn needed(&self) -> BTreeSet<DatasetId> {
        let mut needed = Vec::from_iter(self.catalog.models.values().flat_map(|model| [model.rows, model.rhs]));
        needed.extend(self.catalog.models.values().filter_map(|model| model.witness));
        for job in self.catalog.jobs.values() {
            needed.extend([job.rhs].iter().chain(&job.result).chain(&job.witness).chain(&job.audited));
            // The vectors that it audited before it moved are checked against these.
            needed.extend(job.former_models.iter().map(|former| former.rhs));
            needed.extend(job.statistics.iter().flat_map(|it| it.before.or(it.sums)));
            needed.extend(job.checkpoint.map(|checkpoint| checkpoint.vector));
            needed.extend(job.enclosing.and_then(|enclosing| enclosing.origin).map(|origin| origin.vector));
            needed.extend(job.enclosing.into_iter().flat_map(|enclosing| enclosing.fences()));
            needed.extend(job.fences.iter().flat_map(|fences| **fences));
            needed.extend(job.attempt.map(|attempt| attempt.vector));
            needed.extend(job.levelling.map(|levelling| levelling.heads));
            needed.extend(job.guess.filter(|_| !job.state.has_ended() || job.forcing.is_some()));
        }
        needed.iter().map(|dataset| dataset.id).collect()
    }

    /// The part of the workers' time that a job can count on. It gets 32 times as much as one of the priority below.
    pub fn share_of(&self, job: &JobRecord) -> f64 {
        let weight = |job: &JobRecord| 32_f64.powi(job.options.priority as i32);
        let others = self.catalog.jobs.values().filter(|other| other.state == JobState::Running && other.id != job.id);
        weight(job) / (weight(job) + others.map(|other| weight(other)).sum::<f64>())
    }

    pub fn paused_order(&self) -> Option<(JobId, Rc<Order>)> {
        let job = self.catalog.jobs.values().find(|job| job.state == JobState::Paused)?;
        Some((job.id, self.orders[&job.key].0.clone()))
    }

    pub fn unfinished(&self) -> String {
        match self.catalog.jobs.values().find(|job| !job.state.has_ended()) {
            Some(job) => {
                let JobRecord { id, state, method, message, .. } = &**job;
                let residual = job.report.map(|report| report.residual.relative());
                format!("job {id} is {state:?} by {method}, at a residual of {residual:?}: {message:?}")
            }
            None => format!("no job is running and the story has not ended; the series are {:?}", self.catalog.series),
        }
    }
}
