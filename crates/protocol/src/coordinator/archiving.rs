//! Moving old jobs to the archive, so that what the cluster has done before costs it nothing now.
//!
//! A job's manifests are first *filed*: stored as blobs at each of its sites, beside the blocks that they pin. Then one
//! write takes them out of the store and the job out of the working set. From there on the leads
//! [look after](crate::lead) its data a part at a time, by the list that is kept here.

use std::{
    collections::{BTreeMap, BTreeSet},
    iter::repeat,
    sync::Arc,
    time::Duration,
};

use freewheel_model::Hash;

use super::{Coordinator, cares::Cares, sites::Sites};
use crate::{
    ArchiveIndex, ArchivedJob, DatasetId, Deletions, JobRecord, ModelId, Time,
    notice::{Archive, Rank},
};

/// So many jobs are filed at a time, which also bounds what one write moves.
const AT_ONCE: usize = 8;
/// Each move has the leads' whole list drawn up again. Once that is longer than this, jobs wait a little to go together.
const SHORT_LIST: usize = 1024;
/// How long a move waits for some other write to take it along.
const HITCHING: Duration = Duration::from_secs(1);

#[derive(Default)]
pub(super) struct Archiving {
    /// The datasets whose manifests the leads are to file.
    pub filing: BTreeSet<DatasetId>,
    moved_at: Time,
    /// What the leads are told, and the indexes that it was drawn up from.
    pub list: Arc<Archive>,
    listed: Vec<ArchiveIndex>,
    /// The committed index that the cares were drawn up from, and the rank that it gives each model's rows.
    /// Absent once the [stand-ins](super::resting) have been chosen anew, since the list and the cares name those.
    pub cared_for: Option<ArchiveIndex>,
    pub ranks: BTreeMap<ModelId, Rank>,
    /// The latest in which it has looked for news.
    compared: Arc<Deletions>,
}

impl Coordinator {
    pub(super) fn archive_old_jobs(&mut self, now: Time, sites: &Sites) {
        let due = Vec::from_iter(self.jobs_to_archive(sites).take(AT_ONCE).map(|job| self.index_entry(job)));
        self.archiving.filing = due.iter().flat_map(|job| job.datasets.iter().copied()).collect();
        if self.ledger.wanted.archive != self.ledger.agreed.archive {
            if now >= self.archiving.moved_at + HITCHING && self.ledger.writes_begun == self.ledger.writes_confirmed {
                self.ledger.touch();
            }
            return;
        }
        let is_filed = |job: &ArchivedJob| sites.have_filed(&self.ledger.wanted.layouts[&job.model], &job.datasets);
        let filed = Vec::from_iter(due.into_iter().filter(is_filed));
        let is_long = self.archiving.list.datasets.len() > SHORT_LIST;
        if is_long && filed.len() < AT_ONCE && now < self.archiving.moved_at + HITCHING {
            return;
        }
        for job in filed {
            self.ledger.archive(job);
            self.archiving.moved_at = now;
        }
    }

    /// Those whose end is committed, except the latest few and those that the others start from.
    fn jobs_to_archive<'a>(&'a self, sites: &'a Sites) -> impl Iterator<Item = &'a JobRecord> {
        let (wanted, agreed) = (&self.ledger.wanted, &self.ledger.agreed);
        let ended = agreed.jobs.values().filter(|job| job.state.has_ended() && wanted.jobs.contains_key(&job.id));
        let mut old = Vec::from_iter(ended.map(|job| &**job));
        let recent = old.split_off(old.len().saturating_sub(self.recent_jobs));
        let in_use = recent.into_iter().chain(self.jobs().filter(|job| !job.state.has_ended()));
        let origins = BTreeSet::from_iter(in_use.filter_map(|job| job.from_job));
        old.retain(|job| !origins.contains(&job.id) && self.chain_that_needs(job).is_none());
        // A line of the index has one model for all of a job's datasets.
        old.retain(|job| job.former_models.is_empty());
        old.into_iter().filter(move |job| sites.absent(&wanted.layouts[&job.model]).is_none())
    }

    fn index_entry(&self, job: &JobRecord) -> ArchivedJob {
        let model = &self.ledger.wanted.models[&job.model];
        let mut datasets = BTreeSet::from_iter(job.datasets().map(|(it, _)| it.id).filter(|&id| id != model.rhs.id));
        datasets.extend(model.datasets().map(|it| it.id).filter(|_| model.derivation.is_some()));
        ArchivedJob {
            id: job.id,
            key: Hash::of(job.key.as_bytes()),
            model: job.model,
            state: job.state,
            datasets: Vec::from_iter(datasets),
            result: job.result.map(|result| result.id),
            owner: job.owner.clone(),
            kind: self.ledger.wanted.known_kind(job),
            is_expendable: job.options.keep_last.is_some(),
        }
    }

    /// Brings the leads' list up to date. `working` are the live numbers outside the archive.
    pub(super) fn list_archive(&mut self, working: &BTreeSet<u64>) {
        let Archiving { list, listed, compared, cared_for, ranks, .. } = &mut self.archiving;
        let indexes = || self.ledger.possible_catalogs().map(|catalog| &catalog.archive);
        let is_outdated = cared_for.as_ref() != Some(&self.ledger.agreed.archive);
        let mut datasets = list.datasets.clone();
        if !indexes().all(|index| listed.contains(index))
            || !listed.iter().all(|it| indexes().any(|index| index == it))
            || is_outdated
        {
            *listed = indexes().cloned().collect();
            listed.dedup();
            let jobs = listed.iter().flat_map(ArchiveIndex::jobs);
            let all: BTreeMap<_, _> = jobs
                .flat_map(|job| job.datasets.iter().copied().zip(repeat(self.resting.stand_in(job.model))))
                .collect();
            if all != *datasets {
                datasets = Arc::new(all);
            }
        }
        let mut cares = list.cares.clone();
        if is_outdated {
            let Cares { datasets, models } = Cares::of_archive(&self.ledger.agreed, &self.resting);
            (cares, *ranks, *cared_for) = (Arc::new(datasets), models, Some(self.ledger.agreed.archive.clone()));
        }
        let below = datasets.last_key_value().map_or(0, |(last, _)| last.0 + 1).max(self.first_number);
        let (spared, deleted) = (working.range(..below).copied().collect(), self.ledger.agreed.deletions.clone());
        let has_more_deleted = !Arc::ptr_eq(&deleted, compared) && deleted.beyond(compared, below).next().is_some();
        *compared = deleted.clone();
        if has_more_deleted
            || cares != list.cares
            || (&datasets, &spared, self.ledger.term) != (&list.datasets, &list.spared, list.edition.0)
        {
            // A draft that is given up down here keeps its files until that is recorded.
            let numbering = &mut self.ledger.numbering;
            numbering.wants_a_write |= list.spared.difference(&spared).any(|&number| numbering.is_open(number));
            let edition = (self.ledger.term, list.edition.1 + 1);
            *list = Arc::new(Archive { edition, below, datasets, cares, spared, deleted });
        }
    }
}
