//! Running a job while its right-hand side is still being made, checked and submitted.
//!
//! That takes a client a dozen crossings. So it says first what it is about to submit, and the orders carry its recipe to
//! the workers, whose blocks begin with what they make. Such a draft is never admitted. The submission takes its place, and
//! its run too if it asks for the same. The run begins again if some block is then pinned otherwise, and every tally is
//! held against the pinned hashes, so a wrong anticipation costs only time.

use std::time::Duration;

use bytes::Bytes;
use freewheel_model::Hash;

use super::{
    Coordinator,
    drafts::{Drafts, JobDraft},
    sites::Sites,
};
use crate::{Culprit, Dataset, Guess, JobRecord, JobSpec, Rhs, Time};

/// A client that is not heard of for so long has gone, or gains little by a head start.
const LIFETIME: Duration = Duration::from_secs(20);
/// The job's clock runs meanwhile, for at most this share of its time limit.
const SHARE_OF_LIMIT: f64 = 0.1;
/// A recipe travels in every briefing.
pub const MOST_RECIPE_BYTES: usize = 16 << 10;

pub(super) struct Anticipation {
    pub recipe: Bytes,
    ends: Time,
}

impl Coordinator {
    /// Other jobs would fill the wait anyway, and must not give way to one that may never come.
    pub(super) fn anticipate(
        &mut self,
        now: Time,
        spec: &JobSpec,
        recipe: &Bytes,
        work: Hash,
        sites: &Sites,
    ) -> Option<()> {
        let is_plain = spec.rhs == Rhs::Model && matches!(spec.guess, Guess::Zero | Guess::Result { .. });
        let is_idle = self.jobs().all(|job| job.state.has_ended());
        let is_new = self.has_key_at_hand(&spec.key).ok()? && self.job_with_key(&spec.key).is_none();
        if !(is_plain && is_idle && is_new && spec.member.is_none() && recipe.len() <= MOST_RECIPE_BYTES) {
            return None;
        }
        self.begin_upload(now, &spec.key, spec.model, sites).ok()??;
        let rhs = Dataset { id: self.drafts.uploads.get(&spec.key)?.rhs, hash: Hash::default() };
        let id = self.draft_job(now, spec, sites).ok()?;
        let draft = self.drafts.jobs.get_mut(&id)?;
        draft.needs.retain(|&dataset| dataset != draft.record.rhs.id);
        draft.needs.push(rhs.id);
        (draft.record.rhs, draft.record.submission) = (rhs, Culprit::of_submission(spec, work));
        let limit = spec.options.time_limit_s.and_then(|it| Duration::try_from_secs_f64(SHARE_OF_LIMIT * it).ok());
        let ends = now + limit.map_or(LIFETIME, |limit| limit.min(LIFETIME));
        draft.anticipation = Some(Anticipation { recipe: recipe.clone(), ends });
        Some(())
    }
}

impl Drafts {
    pub fn take_anticipated(&mut self, key: &str) -> Option<JobRecord> {
        let is_it = |draft: &JobDraft| draft.anticipation.is_some() && draft.record.key == key;
        self.jobs.extract_if(.., |_, draft| is_it(draft)).next().map(|(_, draft)| draft.record)
    }

    /// The key's datasets stay reserved, since its client may only be slow.
    pub fn end_anticipations(&mut self, now: Time) {
        self.jobs.retain(|_, JobDraft { record, anticipation, .. }| {
            let is_reserved = || self.uploads.get(&record.key).is_some_and(|uploads| uploads.rhs == record.rhs.id);
            anticipation.as_ref().is_none_or(|it| now < it.ends && is_reserved())
        });
    }
}

impl JobRecord {
    /// Takes the number of the job that was anticipated, and so its run, if that is just the run that it would be given.
    pub(super) fn succeed(&mut self, anticipated: &Self) {
        let inputs = |job: &Self| (job.model, job.rhs.id, job.guess, job.options, job.member, job.is_time_step());
        if inputs(self) == inputs(anticipated) && self.own_matrix.is_none() {
            (self.id, self.submission) = (anticipated.id, anticipated.submission);
            self.owner.clone_from(&anticipated.owner);
        }
    }
}
