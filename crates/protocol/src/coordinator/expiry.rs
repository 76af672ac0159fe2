//! Deleting the results that later ones have replaced. Only jobs that were submitted with `keep_last` are ever deleted unasked.
//!
//! The rule counts results and not days, so a model whose jobs have stopped coming keeps its last heads for good. Each
//! owner's results are counted apart.
//!
//! A job that is *overtaken* ends after a later one whose rule would have replaced it, or an older result because of it.
//! That rule is applied again once its user has had time to fetch it.

use std::{
    cmp::Reverse,
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use super::Coordinator;
use crate::{Derivation, JobId, JobState, ModelId, Owner, Time};

const TIME_TO_FETCH: Duration = Duration::from_secs(600);

#[derive(Default)]
pub(super) struct Expiry {
    /// Jobs that have been certified, and whose rule is yet to be applied.
    pub certified: BTreeSet<JobId>,
    /// Each with the job whose rule is to be applied again, and when.
    overtaken: BTreeMap<JobId, (JobId, Time)>,
    has_taken_over: bool,
}

impl Coordinator {
    pub(super) fn expire_results(&mut self, now: Time) {
        if !std::mem::replace(&mut self.expiry.has_taken_over, true) {
            self.take_over_rules(now);
        }
        for id in self.expiry.certified.clone() {
            if self.end_is_committed(id) && self.apply_rule(id, &BTreeSet::new()) {
                self.expiry.certified.remove(&id);
                self.note_overtaken(now, id);
            }
        }
        for id in Vec::from_iter(self.expiry.overtaken.keys().copied().filter(|&id| !self.end_is_committed(id))) {
            self.expiry.overtaken.entry(id).and_modify(|(_, due)| *due = now + TIME_TO_FETCH);
        }
        // One at a time, since each goes through the whole archive.
        if let Some((&id, &(newer, _))) = self.expiry.overtaken.iter().find(|(_, (_, due))| now >= *due) {
            let spared = self.expiry.overtaken.iter().filter(|(_, (_, due))| now < *due).map(|(&id, _)| id).collect();
            if self.apply_rule(newer, &spared) {
                self.expiry.overtaken.remove(&id);
            }
        }
    }

    fn end_is_committed(&self, id: JobId) -> bool {
        self.ledger.agreed.jobs.get(&id).is_none_or(|job| job.state.has_ended())
    }

    /// The coordinator before it may have been waiting to apply the latest rule of any model.
    fn take_over_rules(&mut self, now: Time) {
        let mut latest = BTreeMap::new();
        for (id, model, owner, state) in self.expendable_jobs() {
            let kind = (self.counted_as(model), owner);
            match latest.get(&kind) {
                Some(&newer) => {
                    self.expiry
                        .overtaken
                        .insert(if state.has_ended() { newer } else { id }, (newer, now + TIME_TO_FETCH));
                }
                None => latest.extend((state == JobState::Converged).then_some((kind, id))),
            }
        }
    }

    fn note_overtaken(&mut self, now: Time, newer: JobId) {
        let model = self.job(newer).map(|job| self.counted_as(job.model));
        for job in self.ledger.agreed.jobs.range(..newer).map(|(_, job)| job) {
            if job.options.keep_last.is_some() && !job.state.has_ended() && Some(self.counted_as(job.model)) == model {
                let (latest, _) = self.expiry.overtaken.entry(job.id).or_insert((newer, now + TIME_TO_FETCH));
                *latest = newer.max(*latest);
            }
        }
    }

    /// Returns whether it is done. A job that cannot be deleted now is left to the next one's rule.
    fn apply_rule(&mut self, id: JobId, spared: &BTreeSet<JobId>) -> bool {
        if !self.ledger.has_at_hand(id) {
            return false;
        }
        for (old, model) in self.replaced_by(id).into_iter().filter(|(old, _)| !spared.contains(old)) {
            if !self.ledger.has_room() {
                return false;
            }
            _ = self.delete_job(old);
            // A model that was made for a night goes with its last job.
            if self.counted_as(model) != model {
                _ = self.delete_model(model);
            }
        }
        true
    }

    pub(super) fn counted_as(&self, model: ModelId) -> ModelId {
        let derivation = self.ledger.agreed.models.get(&model).and_then(|model| model.derivation.as_deref());
        derivation.and_then(Derivation::stands_in_for).unwrap_or(model)
    }

    /// The newest first.
    fn expendable_jobs(&self) -> Vec<(JobId, ModelId, Owner, JobState)> {
        let catalog = &self.ledger.agreed;
        let recent = catalog.jobs.values().filter(|job| job.options.keep_last.is_some());
        let archived = catalog
            .archive
            .jobs()
            .filter(|job| job.is_expendable)
            .map(|job| (job.id, job.model, job.owner.clone(), job.state));
        let mut jobs =
            Vec::from_iter(archived.chain(recent.map(|job| (job.id, job.model, job.owner.clone(), job.state))));
        jobs.sort_by_key(|&(id, ..)| Reverse(id));
        jobs
    }

    /// The expendable jobs of this one's model that have ended, and are older than the results that it wants kept. Each
    /// comes with the model that it ran on.
    fn replaced_by(&self, id: JobId) -> Vec<(JobId, ModelId)> {
        let Some((model, owner, Some(kept))) =
            self.job(id).map(|job| (self.counted_as(job.model), &job.owner, job.options.keep_last))
        else {
            return Vec::new();
        };
        let mut jobs = self.expendable_jobs();
        jobs.retain(|&(other, its_model, ref its_owner, state)| {
            (self.counted_as(its_model), its_owner) == (model, owner) && other <= id && state.has_ended()
        });
        let oldest_kept = jobs.iter().filter(|(.., state)| *state == JobState::Converged).nth(kept.get() as usize - 1);
        let is_replaced = |&(other, _): &(JobId, ModelId)| oldest_kept.is_some_and(|oldest| other < oldest.0);
        jobs.iter().map(|job| (job.0, job.1)).filter(is_replaced).collect()
    }
}
