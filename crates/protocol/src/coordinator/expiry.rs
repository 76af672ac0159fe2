//! Deleting the results that later ones have replaced. Only jobs that were submitted with `keep_last` are ever deleted unasked.
//!
//! The rule counts results and not days, so a model whose jobs have stopped coming keeps its last heads for good.

use std::cmp::Reverse;

use super::Coordinator;
use crate::{Derivation, JobId, JobState, ModelId};

impl Coordinator {
    /// Applies the rule of each job that has been certified since it last looked, once that is committed.
    pub(super) fn expire_results(&mut self) {
        for id in Vec::from_iter(self.expiring.iter().copied()) {
            let is_committed = self.ledger.agreed.jobs.get(&id).is_none_or(|job| job.state.has_ended());
            let mut replaced = self.replaced_by(id).into_iter().filter(|_| is_committed);
            // A job that cannot be deleted now is left to the next one's rule.
            if is_committed
                && replaced.all(|(old, model)| {
                    self.ledger.has_room() && {
                        _ = self.delete_job(old);
                        // A model that was made for a night goes with its last job.
                        if self.counted_as(model) != model {
                            _ = self.delete_model(model);
                        }
                        true
                    }
                })
            {
                self.expiring.remove(&id);
            }
        }
    }

    fn counted_as(&self, model: ModelId) -> ModelId {
        let derivation = self.ledger.agreed.models.get(&model).and_then(|model| model.derivation.as_deref());
        derivation.and_then(Derivation::stands_in_for).unwrap_or(model)
    }

    /// The expendable jobs of this one's model that have ended, and are older than the results that it wants kept. Each
    /// comes with the model that it ran on.
    fn replaced_by(&self, id: JobId) -> Vec<(JobId, ModelId)> {
        let catalog = &self.ledger.agreed;
        let Some((model, Some(kept))) = catalog.jobs.get(&id).map(|job| (job.model, job.options.keep_last)) else {
            return Vec::new();
        };
        let recent = catalog.jobs.values().filter(|job| job.options.keep_last.is_some() && job.state.has_ended());
        let archived = catalog.archive.jobs().filter(|job| job.is_expendable).map(|job| (job.id, job.model, job.state));
        let mut jobs = Vec::from_iter(recent.map(|job| (job.id, job.model, job.state)).chain(archived));
        jobs.retain(|&(other, its_model, _)| self.counted_as(its_model) == self.counted_as(model) && other <= id);
        jobs.sort_by_key(|&(id, ..)| Reverse(id));
        let oldest_kept = jobs.iter().filter(|(.., state)| *state == JobState::Converged).nth(kept.get() as usize - 1);
        let is_replaced = |&(other, _): &(JobId, ModelId)| oldest_kept.is_some_and(|oldest| other < oldest.0);
        jobs.iter().map(|job| (job.0, job.1)).filter(is_replaced).collect()
    }
}
