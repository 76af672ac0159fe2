//! Requests about jobs. Each is evaluated again and again until it has an answer, so each is idempotent.

use super::{
    Coordinator,
    drafts::Uploads,
    requests::{Answer, check_name},
    sites::Sites,
};
use crate::{
    Catalog, DatasetId, Guess, JobId, JobRecord, JobSpec, JobState, ModelId, ModelRecord, Refusal, Reply, Rhs, Target,
    Time, User, job_key,
};

impl Coordinator {
    pub(super) fn begin_upload(&mut self, now: Time, key: &str, model: ModelId, sites: &Sites) -> Answer {
        check_key(key)?;
        let own_rhs = self.model(model)?.rhs;
        self.check_reach(now, model, sites)?;
        if !self.has_key_at_hand(key)? {
            return Ok(None);
        }
        // The same vectors again restore any blocks of them that were lost, so they go where they went before. Any other
        // vector is sent only to be compared, and must not get among the blocks of a dataset that is not yet pinned.
        let (rhs, guess) = match self.job_with_key(key) {
            Some(job) if job.model == model && self.ledger.recalled.contains_key(&job.id) => (None, None),
            Some(job) if job.model == model => (
                Some(job.rhs).filter(|&rhs| rhs != own_rhs && job.rhs_gallery.is_none()),
                job.guess.filter(|_| job.from_job.is_none() && !job.state.has_ended()),
            ),
            Some(job) if !self.stands_for(model, job.model) => return Err(key_is_taken(job)),
            _ => (None, None),
        };
        if self.drafts.uploads.get(key).is_none_or(|uploads| uploads.model != model) {
            let (rhs, guess) = (DatasetId(self.ledger.take_number()), DatasetId(self.ledger.take_number()));
            self.drafts.uploads.insert(key.into(), Uploads { owner: None, model, rhs, guess, asked_at: now });
        }
        let fresh = &self.drafts.uploads[key];
        Ok(Some(Reply::Uploads {
            rhs: rhs.map_or(fresh.rhs, |it| it.id),
            guess: guess.map_or(fresh.guess, |it| it.id),
        }))
    }

    pub(super) fn submit(&mut self, now: Time, spec: &JobSpec, sites: &Sites) -> Answer {
        let model = self.model(spec.model)?;
        let has_origin = spec.guess.job().map_or(Ok(true), |job| self.ledger.has_at_hand(job))?;
        if !(self.has_key_at_hand(&spec.key)? && has_origin) {
            return Ok(None);
        }
        if self.job_with_key(&spec.key).is_none_or(|job| self.drafts.jobs.contains_key(&job.id)) {
            if spec.is_by_name && self.newest_model_called(&model.name).is_some_and(|newest| newest.id != model.id) {
                return Err(Refusal::name_has_passed_on());
            }
            self.check_reach(now, model.id, sites)?;
        }
        let Some(job) = self.job_with_key(&spec.key) else { return self.draft_job(now, spec, sites).map(|_| None) };
        let (id, verdict) = (job.id, self.is_repeat(spec, &model, job).then_some(()).ok_or_else(|| key_is_taken(job)));
        // Its reports and any matrix of its own are of the bytes that it has, so it moves only with those.
        if verdict.is_ok() && self.has_same_rhs(&spec.rhs, &model, job) && self.is_moved_by(job, spec, sites) {
            return self.draft_move(now, id, spec, sites);
        }
        let Some(draft) = self.drafts.jobs.get_mut(&id) else {
            // Whatever was uploaded under the key has served its purpose, which was to restore or to be compared.
            self.drafts.uploads.remove(&spec.key);
            return verdict.map(|()| self.acknowledge(id, sites));
        };
        verdict?;
        let layout = &self.ledger.wanted.layouts[&draft.record.model];
        let verdict = (sites.check_past_kills(layout, &model, draft.record.method, self.copies))
            .and_then(|()| draft.wait.check(now, sites, layout, &draft.needs, self.copies));
        verdict.map(|()| None).inspect_err(|_| {
            self.drafts.jobs.remove(&id);
            self.drafts.uploads.remove(&spec.key);
        })
    }

    /// Whether a submission asks for just what this job does. It is taken apart so that no new input can be left out.
    fn is_repeat(&self, spec: &JobSpec, model: &ModelRecord, job: &JobRecord) -> bool {
        let JobSpec {
            key: _,
            model: _,
            rhs,
            problem,
            guess,
            options,
            member,
            kind: _,
            replaces: _,
            follows: _,
            departure: _,
            original: _,
            is_by_name: _,
            inactive_wells,
        } = spec;
        let same_problem = problem.is_some() && *problem == job.problem || self.has_same_rhs(rhs, model, job);
        let its_guess = job.guess.map(|guess| guess.hash).or(job.former_guess);
        let same_guess = match guess {
            Guess::Zero => its_guess.is_none() && job.from_job.is_none(),
            Guess::Result { job: earlier, .. } | Guess::Carried { job: earlier, .. } => job.from_job == Some(*earlier),
            Guess::Forgone => !job.needs_its_guess(),
            Guess::Predecessor => job.is_time_step(),
            Guess::Uploaded(upload) => its_guess == Some(upload.pinned().hash),
        };
        // They change no equation, but are a part of the answer. A record of format 4 does not list them.
        let same_wells = inactive_wells.as_ref().zip(job.inactive_wells.as_ref()).is_none_or(|(new, its)| new == its);
        // A step's reduction gives way to rounding, which a record of format 8 does not say.
        let [asked, recorded] =
            [*options, job.options].map(|it| crate::JobOptions { tolerance: it.tolerance.of_a_time_step(), ..it });
        same_problem
            && same_guess
            && same_wells
            && (asked, *member) == (recorded, job.member)
            && rhs.is_of_a_time_step() == job.is_time_step()
            && (job.model == model.id || self.stands_for(model.id, job.model))
    }

    /// Equal bytes are equal equations, however they were asked for.
    fn has_same_rhs(&self, rhs: &Rhs, model: &ModelRecord, job: &JobRecord) -> bool {
        match rhs {
            // A twin that a later build assembled has its own bytes for the same forcing.
            Rhs::Model => self.ledger.wanted.models.get(&job.model).map_or(model, |its| its).rhs.hash == job.rhs.hash,
            Rhs::Gallery(gallery) => job.rhs_gallery.as_ref() == Some(gallery),
            Rhs::Uploaded(upload) | Rhs::Forced(upload, _) => upload.pinned().hash == job.rhs.hash,
        }
    }

    /// Whoever submits a job again may be able to restore rows that it has lost, so the answer must tell of them.
    fn acknowledge(&mut self, id: JobId, sites: &Sites) -> Option<Reply> {
        let catalog = &self.ledger.wanted;
        let Some(job) = catalog.jobs.get(&id) else { return self.agreed_job(id, |_| true) };
        let layout = &catalog.layouts[&job.model];
        let missing = sites.missing(layout, &[catalog.models[&job.model].rows.id]);
        match job.state {
            // It has just moved.
            _ if self.ledger.agreed.jobs.get(&id).is_some_and(|agreed| agreed.model != job.model) => None,
            JobState::Queued => {
                if job.missing_blocks != missing {
                    self.ledger.edit_job(id)?.missing_blocks = missing.clone();
                }
                self.agreed_job(id, |job| job.missing_blocks == missing)
            }
            // It is about to pause.
            JobState::Running if !missing.is_empty() && sites.unreachable(layout).is_none() => None,
            // Or it has, and that is yet to be committed.
            JobState::Paused => {
                let missing = job.missing_blocks.clone();
                self.agreed_job(id, |agreed| agreed.missing_blocks == missing)
            }
            _ => self.agreed_job(id, |_| true),
        }
    }

    pub(super) fn watch(&mut self, id: JobId, after_version: u64) -> Answer {
        if !self.ledger.has_at_hand(id)? {
            return Ok(None);
        }
        self.job(id).ok_or_else(|| no_such_job(id))?;
        Ok(self.agreed_job(id, |job| job.version > after_version || job.state.has_ended()))
    }

    pub(super) fn cancel(&mut self, id: JobId) -> Answer {
        if !self.ledger.has_at_hand(id)? {
            return Ok(None);
        }
        let job = self.ledger.wanted.jobs.get(&id).or(self.ledger.recalled.get(&id));
        if !job.ok_or_else(|| no_such_job(id))?.state.has_ended() {
            self.ledger.edit_job(id).expect("it was just there").end(JobState::Cancelled, None);
        }
        Ok(self.agreed_job(id, |job| job.state.has_ended()))
    }

    pub(super) fn delete_job(&mut self, id: JobId) -> Answer {
        let job = self.job(id);
        if job.is_some_and(|job| !job.state.has_ended()) {
            return Err(Refusal::Conflict(format!("job {id} has not ended; cancel it first")));
        }
        self.ledger.wanted.check_unneeded(Target::Job(id))?;
        let has = |catalog: &Catalog| catalog.jobs.contains_key(&id) || catalog.archive.contains(id);
        if has(&self.ledger.wanted) {
            // A member's place tells a late repeat by itself.
            if !self.note_deletion(id) {
                self.bury(id);
            }
            self.ledger.delete_job(id);
        }
        Ok((!has(&self.ledger.agreed)).then_some(Reply::Done))
    }

    /// A job as it is to become, acknowledged or not. One in the archive is found only if it is at hand.
    pub(super) fn job(&self, id: JobId) -> Option<&JobRecord> {
        let recorded = self.ledger.wanted.jobs.get(&id).or(self.ledger.recalled.get(&id)).map(|job| &**job);
        recorded.or_else(|| self.drafts.jobs.get(&id).map(|draft| &draft.record))
    }

    /// Those outside the archive.
    pub(super) fn jobs(&self) -> impl Iterator<Item = &JobRecord> {
        self.ledger.wanted.jobs.values().map(|job| &**job).chain(self.drafts.jobs.values().map(|draft| &draft.record))
    }

    pub(super) fn has_key_at_hand(&mut self, key: &str) -> Result<bool, Refusal> {
        // A waiting request is looked at in every step, and only its first look need search the archive.
        if self.job_with_key(key).is_some() {
            return Ok(true);
        }
        let archived =
            Vec::from_iter(job_key::spellings(key).filter_map(|key| self.ledger.wanted.archive.with_key(key)));
        archived.into_iter().try_fold(true, |all, id| Ok(all && self.ledger.has_at_hand(id)?))
    }

    /// One that has yet to be submitted does not count.
    pub(super) fn job_with_key(&self, key: &str) -> Option<&JobRecord> {
        let is_submitted = |id| self.drafts.jobs.get(&id).is_none_or(|draft| draft.unsubmitted.is_none());
        let mut jobs = self.jobs().chain(self.ledger.recalled.values().map(|job| &**job));
        jobs.find(|job| job.has_key(key) && is_submitted(job.id))
    }

    pub(super) fn agreed_job(&self, id: JobId, is_ready: impl Fn(&JobRecord) -> bool) -> Option<Reply> {
        let job = self.ledger.agreed.jobs.get(&id).or(self.ledger.recalled.get(&id));
        job.filter(|job| is_ready(job)).map(|job| Reply::Job(Box::new(JobRecord::clone(job))))
    }
}

pub(super) fn no_such_job(id: JobId) -> Refusal {
    Refusal::NotFound(format!("there is no job {id}"))
}

/// Its user's name does not count towards its length.
pub(super) fn check_key(key: &str) -> Result<(), Refusal> {
    let parts = key.rsplit_once(User::MARK).filter(|(chosen, user)| !chosen.is_empty() && User::is_name(user));
    check_name("a job's key", parts.map_or(key, |(chosen, _)| chosen))
}

fn key_is_taken(job: &JobRecord) -> Refusal {
    Refusal::Conflict(format!(
        "the key {} belongs to job {}, which asks for something else; choose another key",
        job.key, job.id
    ))
}
