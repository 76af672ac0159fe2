//! Carrying on without a site.
//!
//! A model that is loaded again while one of its sites is absent is cut as before, and that site's share goes to another.
//! The outcome is a *twin*: a new model, with the same name and the same bytes. Jobs that have not ended move to it.
//! The old model stays, with the results of its jobs, because the site may only be cut off and may bring them back.

use freewheel_model::Layout;

use super::{Coordinator, sites::Sites};
use crate::{Catalog, Event, JobId, JobRecord, ModelId};

impl Coordinator {
    pub(super) fn relocate_jobs(&mut self, sites: &Sites) {
        if !sites.0.values().any(|site| site.is_absent) {
            return;
        }
        let unended = self.ledger.wanted.jobs.values().filter(|job| !job.state.has_ended());
        let moves = Vec::from_iter(unended.filter_map(|job| Some((job.id, self.refuge(job, sites)?))));
        for (job, twin) in moves {
            if self.ledger.has_room() {
                self.relocate(job, twin);
            }
        }
    }

    /// Whether two models differ only in where their blocks are. The same data under another name is somebody else's.
    pub(super) fn are_twins(&self, one: ModelId, other: ModelId) -> bool {
        let Catalog { models, layouts, .. } = &self.ledger.wanted;
        let (Some(one), Some(other)) = (models.get(&one), models.get(&other)) else { return false };
        one.is_akin_to(other)
            && (one.rows.hash, one.rhs.hash) == (other.rows.hash, other.rhs.hash)
            && layouts[&one.id].is_relocation_of(&layouts[&other.id])
    }

    /// Whether a job on the `former` model may be repeated on this one: its twin, or the same equations under the name that
    /// they get since there are records of derived models.
    pub(super) fn stands_for(&self, model: ModelId, former: ModelId) -> bool {
        let Catalog { models, layouts, .. } = &self.ledger.wanted;
        let (Some(new), Some(old)) = (models.get(&model), models.get(&former)) else { return false };
        let suffix = new.derivation.as_ref().and_then(|it| old.name.strip_prefix(&it.source));
        let is_renamed = old.derivation.is_none()
            && suffix.is_some_and(|suffix| suffix.starts_with(['+', '@']))
            && (old.rows.hash, old.rhs.hash) == (new.rows.hash, new.rhs.hash)
            && layouts[&former] == layouts[&model];
        is_renamed || self.are_twins(former, model)
    }

    /// The twin on which a job can go on, if its own model has blocks at an absent site.
    fn refuge(&self, job: &JobRecord, sites: &Sites) -> Option<ModelId> {
        let catalog = &self.ledger.wanted;
        sites.absent(&catalog.layouts[&job.model])?;
        // Part of an earlier result is at the absent site, and this job's equations or its tolerance depend on all of it.
        if job.is_time_step() || job.from_job.is_some() && job.options.tolerance.reduction > 0.0 && job.start.is_none()
        {
            return None;
        }
        let suits =
            |&twin: &ModelId| self.are_twins(twin, job.model) && sites.absent(&catalog.layouts[&twin]).is_none();
        catalog.models.keys().rev().copied().find(suits)
    }

    fn relocate(&mut self, id: JobId, twin: ModelId) {
        let catalog = &self.ledger.wanted;
        let (former_rhs, rhs) = (catalog.models[&catalog.jobs[&id].model].rhs, catalog.models[&twin].rhs);
        let job = self.ledger.edit_job(id).expect("it was just there");
        job.model = twin;
        if job.rhs == former_rhs {
            job.rhs = rhs;
        }
        // An earlier job's result belongs to the old model, and so is looked for at the old sites.
        job.guess.take_if(|_| job.from_job.is_some());
        let text = format!("moved to model {twin}, which has the same data at the sites that are in reach");
        job.add_event(Event { elapsed_s: job.elapsed_s, text });
        self.runs.remove(&id);
    }
}

/// Whether a load may give a stored model a twin with this layout: only shares that are at absent sites may move.
pub(super) fn is_called_for(layout: &Layout, stored: &Layout, sites: &Sites) -> bool {
    layout.is_relocation_of(stored)
        && layout.sites.iter().zip(&stored.sites).all(|(to, from)| to == from || sites.is_absent(from))
}
