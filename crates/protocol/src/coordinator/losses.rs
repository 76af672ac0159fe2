//! Which models and results have blocks without a copy.
//!
//! The record of a job that has ended never changes, so what has become of its result since is told apart from it.

use super::{Coordinator, sites::Sites};
use crate::{DatasetId, Loss};

impl Coordinator {
    pub(super) fn losses(&self, sites: &Sites) -> Vec<Loss> {
        let catalog = &self.ledger.agreed;
        let loss = |model, job, datasets: &[DatasetId]| {
            let layout = &catalog.layouts[&model];
            let blocks = sites.missing(layout, datasets);
            (!blocks.is_empty()).then(|| Loss { model, job, blocks, is_for_good: sites.has_lost(layout, datasets) })
        };
        let of_models = catalog.models.values().filter_map(|it| loss(it.id, None, &[it.rows.id, it.rhs.id]));
        let archived = catalog.archive.jobs().filter_map(|it| loss(it.model, Some(it.id), &[it.result?]));
        let recent = catalog.jobs.values().filter_map(|it| loss(it.model, Some(it.id), &[it.result?.id]));
        of_models.chain(archived).chain(recent).collect()
    }
}
