//! Carrying on without a site.
//!
//! A model that is loaded again while one of its sites is absent is cut as before, and its blocks are shared among the others.
//! The outcome is a *twin*: a new model, with the same name and the same bytes. Jobs that have not ended move to it.
//! The old model stays, with the results of its jobs, because the site may only be cut off and may bring them back.
//!
//! An [outdated](crate::ModelRecord::is_outdated) model gets a twin whenever it is loaded again, since its bytes cannot be made
//! again. Its jobs move only if they lack blocks.
//!
//! A dataset is sought where its job's model has its blocks, and copies never cross sites. So a job takes along only what
//! is whole at the twin's sites. One that cannot do without the rest stays, and resumes if its site returns. It moves when
//! its submission is repeated on the twin, in the write that pins the vectors which came with that.
//! The vectors of its audited reports [stay with the old model](FormerModel), as results do.

use freewheel_iteration::Method;
use freewheel_model::Layout;

use super::{
    Coordinator,
    drafts::{JobDraft, Wait},
    requests::Answer,
    sites::{Site, Sites},
};
use crate::{
    Catalog, DatasetId, Event, FormerModel, Guess, JobId, JobRecord, JobSpec, ModelId, ModelRecord, Refusal, Rhs, Time,
};

impl Coordinator {
    pub(super) fn relocate_jobs(&mut self, sites: &Sites) {
        let lacks_a_site = sites.0.values().any(|site| site.is_away);
        let in_need = self.ledger.wanted.jobs.values().filter(|job| lacks_a_site || !job.missing_blocks.is_empty());
        let free = in_need.filter(|job| self.may_move(job) && !self.has_own_vectors(job));
        let moves = free.filter_map(|job| {
            let twin = self.refuge(job.model, sites).or_else(|| self.renewal(job, sites));
            let twin = twin.or_else(|| self.whole_twin(job, sites))?;
            self.check_room_on(twin, job.options.method, sites).ok().map(|()| (job.id, twin))
        });
        for (job, twin) in Vec::from_iter(moves) {
            if self.ledger.has_room() {
                self.relocate(job, twin);
            }
        }
    }

    /// A twin was admitted for the usual method only. A job that it cannot hold must stay, to resume if its site returns.
    pub(super) fn check_room_on(&self, twin: ModelId, method: Option<Method>, sites: &Sites) -> Result<(), Refusal> {
        let layout = &self.ledger.wanted.layouts[&twin];
        method.map_or(Ok(()), |method| sites.check_room_for_job(layout, method, 0, self.copies, false))
    }

    pub(super) fn lacks_room_to_move(&self, job: &JobRecord, sites: &Sites) -> bool {
        self.refuge(job.model, sites).is_some_and(|twin| self.check_room_on(twin, job.options.method, sites).is_err())
    }

    /// Whether it could go on without its site, given its own vectors. It cannot if its equations or its tolerance depend on
    /// all of an earlier result. The first step of a chain stays with the others.
    pub(super) fn may_move(&self, job: &JobRecord) -> bool {
        let is_of_a_chain =
            self.place_of(job).is_some_and(|(series, _)| series.spec.is_chain || series.spec.steps() > 1);
        let is_step = self.ledger.wanted.is_step_from_its_guess(job);
        let needs_a_result = is_step || job.from_job.is_some() && job.needs_its_guess();
        !(job.state.has_ended() || is_of_a_chain || needs_a_result)
    }

    /// Those that the cluster cannot make again, and that it may not give up unasked.
    pub(super) fn has_own_vectors(&self, job: &JobRecord) -> bool {
        let has_own_rhs = job.rhs.hash != self.ledger.wanted.models[&job.model].rhs.hash && job.rhs_gallery.is_none();
        has_own_rhs || job.needs_its_guess()
    }

    /// Whether this repeat of a job's submission is its way out from an absent site, or from a model that has lost blocks.
    pub(super) fn is_moved_by(&self, job: &JobRecord, repeat: &JobSpec, sites: &Sites) -> bool {
        let Catalog { jobs, layouts, .. } = &self.ledger.wanted;
        let is_present = |model| sites.away(&layouts[model]).is_none();
        jobs.contains_key(&job.id)
            && (!is_present(&job.model) || self.whole_twin(job, sites) == Some(repeat.model))
            && is_present(&repeat.model)
            && self.may_move(job)
            && self.are_twins(job.model, repeat.model)
    }

    /// Has no answer until the job has moved, and then is not asked again.
    pub(super) fn draft_move(&mut self, now: Time, id: JobId, repeat: &JobSpec, sites: &Sites) -> Answer {
        let layout = self.ledger.wanted.layouts[&repeat.model].clone();
        if let Some(draft) = self.drafts.moves.get_mut(&id) {
            let verdict = draft.wait.check(now, sites, &layout, &draft.needs, self.copies);
            return verdict.map(|()| None).inspect_err(|_| self.drafts.give_up(|draft| draft.record.id == id));
        }
        self.check_room_on(repeat.model, repeat.options.method, sites)?;
        let mut record =
            JobRecord { model: repeat.model, guess: None, ..JobRecord::clone(&self.ledger.wanted.jobs[&id]) };
        let manifests = self.uploads_of(repeat, &layout)?;
        if let Rhs::Uploaded(upload) | Rhs::Forced(upload, _) = &repeat.rhs {
            record.rhs = upload.pinned();
        }
        if let Guess::Uploaded(upload) = &repeat.guess {
            record.guess = Some(upload.pinned());
        }
        let (needs, wait) = (manifests.keys().copied().collect(), Wait::new(now, self.ledger.take_number()));
        self.drafts.moves.insert(id, JobDraft { record, manifests, needs, wait, unsubmitted: None });
        Ok(None)
    }

    pub(super) fn admit_move(&mut self, id: JobId, sites: &Sites) -> Option<()> {
        if !self.ledger.wanted.jobs.get(&id).is_some_and(|job| self.may_move(job))
            || !self.ledger.wanted.models.contains_key(&self.drafts.moves[&id].record.model)
        {
            self.drafts.give_up(|draft| draft.record.id == id);
            return None;
        }
        self.receipts_for(&self.drafts.moves[&id], sites)?;
        let JobDraft { record, manifests, .. } = self.drafts.moves.remove(&id)?;
        self.drafts.uploads.remove(&record.key);
        let job = self.relocate(id, record.model);
        job.guess = record.guess;
        if manifests.contains_key(&record.rhs.id) {
            job.rhs = record.rhs;
        }
        manifests.into_iter().for_each(|(dataset, manifest)| _ = self.ledger.pin(dataset, manifest));
        Some(())
    }

    /// Whether two models differ at most in where their blocks are, or in which build assembled them.
    /// The same data under another name is somebody else's.
    pub(super) fn are_twins(&self, one: ModelId, other: ModelId) -> bool {
        let Catalog { models, layouts, .. } = &self.ledger.wanted;
        let (Some(one), Some(other)) = (models.get(&one), models.get(&other)) else { return false };
        let (older, newer) = if one.id < other.id { (one, other) } else { (other, one) };
        let (was, is) = (&layouts[&older.id], &layouts[&newer.id]);
        let has_same_bytes = (older.rows.hash, older.rhs.hash) == (newer.rows.hash, newer.rhs.hash);
        let is_renewed = older.is_outdated(was)
            && !newer.is_outdated(is)
            && (&older.name, &older.gallery) == (&newer.name, &newer.gallery);
        // A model that has moved several times may be back where an earlier twin is.
        older.id != newer.id
            && (is == was || is.is_relocation_of(was))
            && (is_renewed || has_same_bytes && older.is_akin_to(newer))
    }

    /// The loaded models that have passed their name on to this one.
    pub(super) fn former_twins(&self, newest: &ModelRecord) -> impl Iterator<Item = ModelId> {
        let earlier = self.ledger.wanted.models.range(..newest.id).map(|(_, it)| it);
        earlier.filter(|it| it.name == newest.name && it.derivation.is_none()).map(|it| it.id)
    }

    /// The sites of the cluster at which the `former` twin has blocks, and the `newest` has none.
    pub(super) fn sites_left<'a>(
        &'a self,
        former: ModelId,
        newest: ModelId,
        sites: &'a Sites,
    ) -> impl Iterator<Item = &'a Site> {
        let [was, is] = [former, newest].map(|model| &self.ledger.wanted.layouts[&model].sites);
        was.iter().filter(|site| !is.contains(site)).filter_map(|site| sites.0.get(site))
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

    /// The twin on which work can go on, if this model has blocks at an absent site.
    pub(super) fn refuge(&self, model: ModelId, sites: &Sites) -> Option<ModelId> {
        let catalog = &self.ledger.wanted;
        sites.away(catalog.layouts.get(&model)?)?;
        let suits = |&twin: &ModelId| self.are_twins(twin, model) && sites.away(&catalog.layouts[&twin]).is_none();
        catalog.models.keys().rev().copied().find(suits)
    }

    /// The twin that has the rows which a job's outdated model has lost.
    fn renewal(&self, job: &JobRecord, sites: &Sites) -> Option<ModelId> {
        let Catalog { models, layouts, .. } = &self.ledger.wanted;
        let (model, layout) = (&models[&job.model], &layouts[&job.model]);
        (model.is_outdated(layout) && !job.missing_blocks.is_empty()).then_some(())?;
        let suits = |&twin: &ModelId| {
            self.are_twins(twin, model.id) && layouts[&twin] == *layout && !models[&twin].is_outdated(layout)
        };
        models.keys().rev().copied().find(suits).filter(|_| !sites.missing(layout, &[model.rows.id]).is_empty())
    }

    pub(super) fn whole_twin(&self, job: &JobRecord, sites: &Sites) -> Option<ModelId> {
        if job.missing_blocks.is_empty() { None } else { self.whole_twin_of(job.model, sites) }
    }

    /// A later twin that has the blocks which a model has lost. A load mends only the newest model of a name.
    pub(super) fn whole_twin_of(&self, model: ModelId, sites: &Sites) -> Option<ModelId> {
        let Catalog { models, layouts, .. } = &self.ledger.wanted;
        let datasets = |model: &ModelId| [models[model].rows.id, models[model].rhs.id];
        sites.has_lost(layouts.get(&model)?, &datasets(&model)).then_some(())?;
        let is_whole =
            |it: &ModelId| sites.away(&layouts[it]).is_none() && sites.missing(&layouts[it], &datasets(it)).is_empty();
        let mut later = models.keys().rev().copied().take_while(|&it| it > model);
        later.find(|twin| self.are_twins(*twin, model) && is_whole(twin))
    }

    fn relocate(&mut self, id: JobId, twin: ModelId) -> &mut JobRecord {
        self.runs.remove(&id);
        let (job, twins_rhs) = (self.ledger.wanted.jobs[&id].clone(), self.ledger.wanted.models[&twin].rhs);
        let last_audited = job.audited.last().filter(|&&vector| job.former_model_of(vector).is_none());
        let former = last_audited.map(|last| FormerModel { model: job.model, rhs: job.rhs, last_audited: last.id });
        let rhs = match job.rhs_gallery {
            None if job.rhs.hash == self.ledger.wanted.models[&job.model].rhs.hash => twins_rhs,
            // A dataset has one model, so what is generated again for the twin needs a number of its own. The old blobs
            // would otherwise live on at the site that returns, where no model has blocks for them.
            Some(_) => {
                let (number, manifest) = (self.ledger.take_number(), self.ledger.wanted.manifests[&job.rhs.id].clone());
                self.ledger.pin(DatasetId(number), manifest)
            }
            _ => job.rhs,
        };
        let job = self.ledger.edit_job(id).expect("it was just there");
        (job.model, job.rhs) = (twin, rhs);
        job.former_models.extend(former);
        let uploaded = job.guess.take().filter(|_| job.from_job.is_none());
        job.former_guess = uploaded.map(|guess| guess.hash).or(job.former_guess);
        (job.checkpoint, job.enclosing, job.attempt, job.levelling, job.witness) = (None, None, None, None, None);
        // Its witness lies with the old model's blocks, so it proves another.
        if let Some(own) = job.own_matrix.as_mut().filter(|own| own.witness.is_some()) {
            (own.amplification, own.witness) = (None, None);
        }
        let text = format!("moved to model {twin}, which has the same data at the sites that are in reach");
        job.add_event(Event { elapsed_s: job.elapsed_s, text });
        job
    }
}

/// Whether a load may give a stored model a twin with this layout. Its blocks move only if that `is_asked`, or some site is away.
pub(super) fn is_called_for(layout: &Layout, stored: &Layout, is_asked: bool, sites: &Sites) -> bool {
    layout == stored || layout.is_relocation_of(stored) && (is_asked || sites.away(stored).is_some())
}

/// Whether it waits only for a silent site to be found absent, as after a change of coordinator.
pub(super) fn may_be_called_for(layout: &Layout, stored: &Layout, sites: &Sites) -> bool {
    layout.is_relocation_of(stored) && sites.away(stored).is_none() && sites.unreachable(stored).is_some()
}
