//! Checking what a submission asks for, and drafting the job's record from it.

use std::collections::BTreeMap;

use freewheel_iteration::Method;
use freewheel_model::{Gallery, Hash, Layout};

use super::{
    Coordinator,
    drafts::{JobDraft, Wait},
    jobs::check_key,
    requests::invalid,
    sites::Sites,
};
use crate::{
    Dataset, DatasetId, Difference, Event, Guess, JobId, JobOptions, JobRecord, JobSpec, Manifest, ModelRecord,
    Refusal, Rhs, Time, Upload,
};

impl Coordinator {
    pub(super) fn draft_job(&mut self, now: Time, spec: &JobSpec, sites: &Sites) -> Result<JobId, Refusal> {
        let unsubmitted = self.drafts.take_unsubmitted(&spec.key);
        let drafted = self.draft_in_place_of(now, spec, unsubmitted.as_ref().map(|draft| &draft.record), sites);
        // Its asker may well try again, and ends the making if not.
        self.drafts.jobs.extend(unsubmitted.filter(|_| drafted.is_err()).map(|draft| (draft.record.id, draft)));
        drafted
    }

    fn draft_in_place_of(
        &mut self,
        now: Time,
        spec: &JobSpec,
        unsubmitted: Option<&JobRecord>,
        sites: &Sites,
    ) -> Result<JobId, Refusal> {
        check_key(&spec.key)?;
        let model = self.model(spec.model)?;
        check_options(spec.options)?;
        // Nobody will come for what a late repeat has uploaded.
        (self.ledger.wanted.check_not_late(&spec.key, spec.replaces, spec.follows))
            .inspect_err(|_| _ = self.drafts.uploads.remove(&spec.key))?;
        self.check_membership(spec)?;
        if let Some(flaw) = self.ledger.wanted.flaw_of_early_rows(model.id, None) {
            return Err(Refusal::Invalid(flaw));
        }
        // The first step of a simulation may start from a copy.
        let is_copied = matches!(spec.guess, Guess::Uploaded(_));
        if spec.rhs.is_of_a_time_step() && (spec.guess == Guess::Zero || is_copied && spec.member.is_none()) {
            return Err(Refusal::Invalid("a time step must start from the result of another job".into()));
        }
        let layout = self.ledger.wanted.layouts[&model.id].clone();
        let method = spec.options.method.unwrap_or_else(|| Method::ladder(&layout)[0]);
        self.ledger.check_room_in_store()?;
        if spec.member.is_none() {
            self.check_room_in_queue(spec.options.priority)?;
        }
        let varied_blocks = spec.departure.as_ref().map_or(0, |it| it.varied_blocks);
        sites.check_room_for_job(&layout, method, varied_blocks, self.copies, self.has_fitted(spec))?;
        sites.check_past_kills(&layout, &model, method, self.copies)?;
        let mut manifests = self.uploads_of(spec, &layout)?;
        let is_step = model.derivation.as_ref().is_some_and(|it| it.difference == Difference::Stepped)
            || layout.origin.as_ref().is_some_and(|origin| origin.after.is_some());
        let is_spare = !(spec.needs_its_guess() || is_step);
        let (guess, of_result) = match &spec.guess {
            Guess::Zero | Guess::Forgone | Guess::Predecessor => (None, None),
            Guess::Uploaded(upload) => (Some(upload.pinned()), None),
            // Its batch has moved away from that result, or has outlived it. That costs only time.
            Guess::Result { job, .. } if self.can_spare_guess(spec) && !self.lies_with(*job, &layout) => (None, None),
            Guess::Result { job, .. } if !self.lies_with(*job, &layout) => {
                self.result_of(*job, &layout)?;
                return Err(Refusal::ResultElsewhere { is_spare });
            }
            Guess::Carried { job, copy } => {
                let (result, copy) = (self.result_of(*job, &layout)?, copy.as_ref().map(Upload::pinned));
                if !copy.map_or(is_spare, |copy| copy.hash == result.hash) {
                    return Err(Refusal::Invalid(format!("what was sent is not the result of job {job}")));
                }
                (copy, None)
            }
            Guess::Result { job, manifest: sent } => {
                let result = self.result_of(*job, &layout)?;
                let sent = sent.as_ref().filter(|sent| Hash::of_list(sent.iter()) == result.hash);
                let manifest = self.manifest(result.id).or(sent).ok_or(Refusal::ManifestWanted(result))?;
                (Some(result), Some((result.id, manifest.clone())))
            }
        };
        let (rhs, rhs_gallery) = match &spec.rhs {
            Rhs::Model => (model.rhs, None),
            Rhs::Uploaded(upload) | Rhs::Forced(upload, _) => (upload.pinned(), None),
            Rhs::Gallery(gallery) => {
                check_gallery(gallery, &model)?;
                // Its hash is known only once the workers have made it.
                (Dataset { id: DatasetId(self.ledger.take_number()), hash: Hash::default() }, Some(gallery.clone()))
            }
        };

        let id = JobId(self.ledger.take_number());
        let owner = spec.member.and_then(|member| self.series(member.series).ok()?.owner.clone());
        let mut record = JobRecord { owner, rhs_gallery, guess, ..JobRecord::queued(id, spec, rhs, method) };
        record.kind = Some(spec.kind.max(self.ledger.wanted.kind_of(&record)));
        unsubmitted.iter().for_each(|unsubmitted| record.succeed(unsubmitted));
        if let Guess::Carried { job, copy: None } = spec.guess {
            let text = format!("started from zero, since part of the result of job {job} is out of reach");
            record.add_event(Event { elapsed_s: 0.0, text });
        }
        let id = record.id;
        let mut needs = vec![model.rows.id, rhs.id];
        needs.extend(guess.map(|guess| guess.id).filter(|guess| manifests.contains_key(guess)));
        manifests.extend(of_result);
        self.drafts
            .jobs
            .insert(id, JobDraft { record, manifests, needs, wait: Wait::new(now, id.0), unsubmitted: None });
        Ok(id)
    }

    /// The manifests of the vectors that came with a submission, which must be in the datasets that its key has reserved.
    pub(super) fn uploads_of(&self, spec: &JobSpec, layout: &Layout) -> Result<BTreeMap<DatasetId, Manifest>, Refusal> {
        let reserved = self.drafts.uploads.get(&spec.key).filter(|uploads| uploads.model == spec.model);
        let mut uploads = Vec::new();
        if let Rhs::Uploaded(upload) | Rhs::Forced(upload, _) = &spec.rhs {
            uploads.push((upload, reserved.map(|it| it.rhs)));
        }
        if let Guess::Uploaded(upload) | Guess::Carried { copy: Some(upload), .. } = &spec.guess {
            uploads.push((upload, reserved.map(|it| it.guess)));
        }
        let checked = |(upload, reserved): (&Upload, _)| {
            upload.check(reserved, layout).map(|()| (upload.dataset, upload.manifest.clone()))
        };
        uploads.into_iter().map(checked).collect()
    }

    /// Whether it is a member of a series, and its like has been certified: another member, or the job that they start from.
    fn has_fitted(&self, spec: &JobSpec) -> bool {
        let Some(series) = spec.member.and_then(|member| self.series(member.series).ok()) else { return false };
        let is_alike = |job: &JobRecord| job.result.is_some() && job.options.method == spec.options.method;
        series.members.iter().flatten().any(|it| it.is_certified())
            || series.spec.start.and_then(|start| self.job(start.job)).is_some_and(is_alike)
    }

    fn can_spare_guess(&self, spec: &JobSpec) -> bool {
        let series = spec.member.and_then(|member| self.series(member.series).ok());
        series.is_some_and(|series| !series.spec.is_chain) && !spec.needs_its_guess()
    }

    /// Whether an earlier job has a result, with its blocks at the very sites where this layout has them.
    fn lies_with(&self, earlier: JobId, layout: &Layout) -> bool {
        self.job(earlier)
            .is_some_and(|job| job.result.is_some() && self.ledger.wanted.layouts[&job.model].is_cut_like(layout))
    }

    /// An earlier job's result, if its blocks are those of this layout, wherever they lie.
    pub(super) fn result_of(&self, earlier: JobId, layout: &Layout) -> Result<Dataset, Refusal> {
        let is_cut_alike = |job: &&JobRecord| self.ledger.wanted.layouts[&job.model].has_blocks_like(layout);
        let result = self.job(earlier).filter(is_cut_alike).and_then(|job| job.result);
        result.ok_or_else(|| Refusal::Invalid(format!("job {earlier} has no certified result on this model")))
    }
}

fn check_options(options: JobOptions) -> Result<(), Refusal> {
    options.tolerance.validate().map_err(Refusal::Invalid)?;
    if let Some(share) = options.status_share.filter(|share| !(0.0..=1.0).contains(share)) {
        return Err(Refusal::Invalid(format!("the status share is {share}, but must be from 0 to 1")));
    }
    if let Some(limit) = options.time_limit_s.filter(|limit| !(limit.is_finite() && *limit > 0.0)) {
        return Err(Refusal::Invalid(format!("the time limit is {limit}, but must be a positive number of seconds")));
    }
    Ok(())
}

fn check_gallery(gallery: &Gallery, model: &ModelRecord) -> Result<(), Refusal> {
    gallery.validate().map_err(invalid)?;
    if !model.gallery.as_ref().is_some_and(|loaded| loaded.same_matrix(gallery)) {
        return Err(Refusal::Invalid(format!("model {} does not have the matrix of {gallery}", model.name)));
    }
    Ok(())
}

impl Upload {
    pub(super) fn pinned(&self) -> Dataset {
        Dataset { id: self.dataset, hash: Hash::of_list(self.manifest.iter()) }
    }

    fn check(&self, reserved: Option<DatasetId>, layout: &Layout) -> Result<(), Refusal> {
        let (hashes, blocks) = (self.manifest.len(), layout.blocks.len());
        if reserved != Some(self.dataset) {
            return Err(Refusal::UploadExpired);
        }
        if hashes != blocks {
            return Err(Refusal::Invalid(format!("{hashes} hashes were given for {blocks} blocks")));
        }
        Ok(())
    }
}
