//! The job that a series starts from. It is chosen in the write that begins the series, so no deletion can come between.

use std::{cmp::Reverse, collections::BTreeSet};

use crate::{
    JobId, JobState, Member, Refusal, SeriesRecord, SeriesRequest, SeriesSpec, SeriesState, Start,
    coordinator::{Coordinator, jobs::no_such_job},
};

/// Fewer than the records that are kept at hand, so that a search never has to begin again.
const MOST_RECORDS_READ: usize = 128;

pub(super) enum Search<T> {
    Found(T),
    /// A record is being read from the archive.
    Pending,
}

impl Coordinator {
    /// Whether steps from the last job are to give way to new ones: they have ended and been read, and a newer job has been
    /// submitted by itself, as a night is. So a forecast follows the nights, and never a what-if that came between.
    pub(super) fn has_outlived_its_origin(
        &mut self,
        request: &SeriesRequest,
        same: Option<&SeriesRecord>,
    ) -> Search<bool> {
        let has_run_its_course = |it: &&SeriesRecord| {
            it.state == SeriesState::Finished && !it.is_awaited
                || it.is_over() && it.members.iter().flatten().any(|it| it.outcome == Some(JobState::NotCertified))
        };
        let Some(steps) = same.filter(|it| request.from_last && it.spec.is_chain).filter(has_run_its_course) else {
            return Search::Found(false);
        };
        match self.last_certified(&steps.spec) {
            Search::Found(last) => Search::Found(last > steps.spec.start.map(|start| start.job)),
            Search::Pending => Search::Pending,
        }
    }

    /// The start of an attempt whose `first` member is as given. A later attempt has that of the first, if it can.
    pub(super) fn fix_origin(
        &mut self,
        request: &SeriesRequest,
        same: Option<&SeriesRecord>,
        first: Option<Member>,
    ) -> Result<Search<Option<Start>>, Refusal> {
        let (spec, start) = (&request.spec, |job| Start { job, is_needed: request.needs_start });
        if let Some(same) = same {
            // Up to format 4, only the plan had it.
            let fixed = same.spec.start.or(request.from_job.filter(|_| !request.from_last).map(start));
            let is_missed = |it: &Start| it.is_needed && !(spec.is_chain && first.is_some()) && !self.has_job(it.job);
            match fixed.filter(is_missed) {
                None => return Ok(Search::Found(fixed)),
                Some(Start { job, .. }) if !request.again.is_empty() && spec.is_chain => {
                    return Err(Refusal::Conflict(format!(
                        "the values or the files of earlier steps are missing, and job {job}, from which they began, has \
                         been deleted; once you delete batch {}, they can begin from another",
                        same.id
                    )));
                }
                Some(_) => {}
            }
        }
        let job = match request.from_last.then(|| self.last_certified(spec)) {
            Some(Search::Pending) => return Ok(Search::Pending),
            Some(Search::Found(last)) => last.or(request.from_job.filter(|&job| self.has_job(job))),
            None => request.from_job,
        };
        match job {
            Some(job) if !self.ledger.has_at_hand(job) => return Ok(Search::Pending),
            Some(job) => {
                self.job(job).ok_or_else(|| no_such_job(job))?;
                self.result_of(job, &self.ledger.wanted.layouts[&spec.model])?;
            }
            None if spec.is_chain && spec.is_batch() => {
                return Err(Refusal::Invalid("time steps need a certified job to start from; give `from_job`".into()));
            }
            None => {}
        }
        Ok(Search::Found(job.map(start)))
    }

    fn has_job(&self, job: JobId) -> bool {
        self.ledger.wanted.jobs.contains_key(&job) || self.ledger.wanted.archive.contains(job)
    }

    /// The newest certified job on a series' model. A running series may delete its members at any moment, so they are passed
    /// over. To a time step its start is the past, for which no job of any series may stand.
    fn last_certified(&mut self, spec: &SeriesSpec) -> Search<Option<JobId>> {
        let catalog = &self.ledger.wanted;
        let others = catalog.series.values().filter(|it| spec.is_chain || it.state == SeriesState::Running);
        let members = BTreeSet::from_iter(others.flat_map(|it| it.members.iter().flatten().map(|member| member.job)));
        let recent = catalog.jobs.values().map(|job| (job.id, job.model, job.state));
        let all = recent.chain(catalog.archive.jobs().map(|job| (job.id, job.model, job.state)));
        let name_of = |model| catalog.models.get(&model).map(|it| &it.name);
        let certified = all.filter(|&(id, model, state)| {
            state == JobState::Converged
                && !members.contains(&id)
                && [model, self.counted_as(model)].map(name_of).contains(&name_of(spec.model))
        });
        let mut certified = Vec::from_iter(certified.map(|(id, ..)| id));
        certified.sort_by_key(|&id| Reverse(id));
        for id in certified.into_iter().take(MOST_RECORDS_READ) {
            if !self.ledger.has_at_hand(id) {
                return Search::Pending;
            }
            let is_single = |job: &crate::JobRecord| job.member.is_none() && !Start::is_key_of_an_origin(&job.key);
            if !spec.is_chain || self.job(id).is_some_and(is_single) {
                return Search::Found(Some(id));
            }
        }
        Search::Found(None)
    }
}
