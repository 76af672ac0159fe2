//! The job that a series starts from. It is chosen in the write that begins the series, so no deletion can come between.

use crate::{
    Among, JobId, JobState, Member, Refusal, SeriesRecord, SeriesRequest, SeriesSpec, SeriesState, Start,
    coordinator::{Coordinator, jobs::no_such_job},
};

pub(super) enum Search<T> {
    Found(T),
    /// A record is being read from the archive.
    Pending,
}

impl Coordinator {
    /// Whether steps from the last job are to give way to new ones: they have ended, the asker is not coming back to read
    /// them, and a newer night is there. So a forecast follows the nights, and never a what-if that came between.
    pub(super) fn has_outlived_its_origin(
        &mut self,
        request: &SeriesRequest,
        asker: Option<&str>,
        same: Option<&SeriesRecord>,
    ) -> Result<Search<bool>, Refusal> {
        let has_run_its_course = |it: &&SeriesRecord| {
            it.state == SeriesState::Finished && !(it.is_awaited && request.is_awaited)
                || it.is_over() && it.state != SeriesState::Finished
                || it.is_over() && it.members.iter().flatten().any(|it| it.outcome == Some(JobState::NotCertified))
        };
        let Some(steps) = same.filter(|it| request.from_last && it.spec.is_chain).filter(has_run_its_course) else {
            return Ok(Search::Found(false));
        };
        Ok(match self.last_certified(&steps.spec, asker)? {
            Search::Found(last) => Search::Found(last > steps.spec.start.map(|start| start.job)),
            Search::Pending => Search::Pending,
        })
    }

    /// The start of an attempt whose `first` member is as given. A later attempt has that of the first, if it can.
    pub(super) fn fix_origin(
        &mut self,
        request: &SeriesRequest,
        asker: Option<&str>,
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
        let job = match request.from_last.then(|| self.last_certified(spec, asker)).transpose()? {
            Some(Search::Pending) => return Ok(Search::Pending),
            Some(Search::Found(last)) => last.or(request.from_job.filter(|&job| self.has_job(job))),
            None => request.from_job,
        };
        match job {
            Some(job) if !self.ledger.has_at_hand(job)? => return Ok(Search::Pending),
            Some(job) => {
                let record = self.job(job).ok_or_else(|| no_such_job(job))?;
                if request.from_last && spec.is_chain && self.ledger.wanted.known_kind(record).is_none() {
                    return Err(Refusal::Conflict(format!(
                        "job {job} is the last, but an earlier release stored it without saying whether it had edits. \
                         Give `--from-job {job}` if it is a night, or first solve another"
                    )));
                }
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

    fn last_certified(&mut self, spec: &SeriesSpec, asker: Option<&str>) -> Result<Search<Option<JobId>>, Refusal> {
        let among = if spec.is_chain { Among::Pasts } else { Among::Lasting };
        match self.ledger.wanted.last_certified(spec.model, asker, among, &self.ledger.recalled) {
            Ok(last) => Ok(Search::Found(last)),
            Err(archived) => self.ledger.has_at_hand(archived).map(|_| Search::Pending),
        }
    }
}
