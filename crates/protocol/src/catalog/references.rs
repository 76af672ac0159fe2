//! What refers to what. Every deletion asks here, and nothing is deleted while something else refers to it.
//!
//! A job is needed only until something has been made from its result. The datasets that a record needs are
//! [its own](Catalog::datasets), and outlast the jobs that they came from.

use std::{fmt, iter::successors};

use crate::{Catalog, JobId, JobRecord, Making, ModelId, Refusal, SeriesRecord, SeriesState};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Target {
    Model(ModelId),
    Job(JobId),
}

/// Who needs it, and for what.
#[derive(Clone, Copy, Debug)]
pub enum Reference<'a> {
    Equations(JobId, ModelId),
    /// The job is on a model that was derived from this one, which is somebody else's.
    Borrowed(JobId, ModelId),
    /// See [`JobRecord::former_models`].
    Audit(JobId, ModelId),
    /// The series is at work, or is a batch with answers. Any other goes with its model, and leaves its jobs.
    Series(&'a SeriesRecord, ModelId),
    /// The job is the last step of a simulation that has gone on at a twin, and whose record stays with this model.
    Continued(JobId, ModelId),
    /// The series has yet to go on from this job, or measures a tolerance from it.
    Input(&'a SeriesRecord, JobId),
}

impl Reference<'_> {
    pub fn target(&self) -> Target {
        match *self {
            Self::Equations(_, model)
            | Self::Borrowed(_, model)
            | Self::Audit(_, model)
            | Self::Continued(_, model)
            | Self::Series(_, model) => Target::Model(model),
            Self::Input(_, job) => Target::Job(job),
        }
    }
}

impl Catalog {
    pub fn references(&self) -> impl Iterator<Item = Reference<'_>> {
        self.references_to_jobs().chain(self.references_to_models())
    }

    /// Refuses the deletion of what is needed, and says by whom.
    pub(crate) fn check_unneeded(&self, target: Target) -> Result<(), Refusal> {
        let is_to_it = |reference: &Reference| reference.target() == target;
        let found = match target {
            Target::Model(_) => self.references_to_models().find(is_to_it),
            Target::Job(_) => self.references_to_jobs().find(is_to_it),
        };
        found.map_or(Ok(()), |reference| Err(reference.into()))
    }

    fn references_to_jobs(&self) -> impl Iterator<Item = Reference<'_>> {
        let running = self.series.values().filter(|series| series.state == SeriesState::Running);
        running.flat_map(|series| series.inputs().map(|job| Reference::Input(series, job)))
    }

    /// In the order in which a user should see to them.
    fn references_to_models(&self) -> impl Iterator<Item = Reference<'_>> {
        let of_series = |counts: fn(&SeriesRecord) -> bool| {
            self.series.values().filter(move |series| counts(series)).flat_map(|series| {
                let twin = series.moved_to.filter(|_| !series.is_over());
                twin.into_iter().chain([series.spec.model]).map(|model| Reference::Series(series, model))
            })
        };
        let recent = self.jobs.values().map(|job| (job.id, job.model, &job.owner));
        let jobs = recent.chain(self.archive.jobs().map(|job| (job.id, job.model, &job.owner)));
        let of_jobs = jobs.flat_map(|(job, model, owner)| {
            let parents = successors(self.models.get(&model), |it| self.models.get(&it.derivation.as_ref()?.parent));
            let borrowed = parents.skip(1).filter(move |parent| parent.owner != *owner);
            borrowed.map(move |parent| Reference::Borrowed(job, parent.id)).chain([Reference::Equations(job, model)])
        });
        of_series(|series| !series.spec.is_batch() && series.is_at_work())
            .chain(of_jobs)
            .chain(self.jobs.values().flat_map(|job| audits(job)))
            .chain(of_series(|series| series.is_at_work() || series.spec.is_batch() && series.has_answers()))
            .chain(self.series.values().filter_map(|series| self.continuation(series)))
    }

    fn continuation(&self, series: &SeriesRecord) -> Option<Reference<'_>> {
        if series.spec.is_batch() {
            return None;
        }
        let last = series.members.iter().flatten().rfind(|step| step.is_certified())?.job;
        let model = self.jobs.get(&last).map(|job| job.model).or_else(|| Some(self.archive.get(last)?.model))?;
        let has_moved = !self.layouts.get(&model)?.is_cut_like(self.layouts.get(&series.spec.model)?);
        has_moved.then_some(Reference::Continued(last, series.spec.model))
    }
}

fn audits(job: &JobRecord) -> impl Iterator<Item = Reference<'_>> {
    job.former_models.iter().map(|former| Reference::Audit(job.id, former.model))
}

impl SeriesRecord {
    /// One that waits for its client may have been abandoned.
    fn is_at_work(&self) -> bool {
        match self.spec.needs_its_client() {
            true => self.members.iter().flatten().any(|member| member.outcome.is_none()),
            false => !self.is_over(),
        }
    }

    fn has_answers(&self) -> bool {
        self.members.iter().flatten().any(|it| !it.is_deleted || it.has_extract && self.spec.keeps_extracts())
    }

    /// The results that it has yet to go on from. One that waits for its client ends instead, if such a step is deleted.
    fn inputs(&self) -> impl Iterator<Item = JobId> {
        let has_gone_on = self.spec.is_chain && self.member(0).is_some_and(|first| first.is_certified());
        let origin = self.spec.start.filter(|it| it.is_needed && !has_gone_on && self.spec.making() != Making::Sent);
        let has_steps = (self.spec.is_chain || self.spec.steps() > 1) && !self.spec.needs_its_client();
        let steps = (0..if has_steps { self.spec.length } else { 0 }).filter_map(|index| {
            self.member(index).filter(|step| !step.is_deleted && self.awaits_step_after(index)).map(|step| step.job)
        });
        origin.map(|start| start.job).into_iter().chain(steps)
    }
}

impl fmt::Display for Reference<'_> {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match *self {
            Self::Equations(job, _) => write!(f, "job {job} uses this model; delete its jobs first"),
            Self::Borrowed(job, _) => {
                write!(f, "job {job} uses this model, with changes of its own; delete its jobs first")
            }
            Self::Audit(job, _) => write!(
                f,
                "job {job} uses this model for the vectors that it audited before it moved; delete that job first"
            ),
            Self::Continued(job, _) => write!(
                f,
                "job {job} uses this model, whose simulation it continues on a twin; to give that up, delete the job first"
            ),
            Self::Series(batch, _) if batch.spec.is_batch() => {
                write!(f, "batch {} uses this model; delete it first", batch.id)
            }
            Self::Series(_, model) => {
                write!(
                    f,
                    "a simulation uses this model; cancel it first, with `freewheel simulations --cancel {model}`"
                )
            }
            Self::Input(batch, job) if !batch.spec.is_chain && batch.spec.steps() == 1 => write!(
                f,
                "the `reduction` of batch {} is measured from job {job}; wait for that batch to end, or cancel it",
                batch.id
            ),
            Self::Input(series, job) => write!(f, "{} has yet to go on from job {job}", series.title()),
        }
    }
}

impl From<Reference<'_>> for Refusal {
    fn from(reference: Reference) -> Self {
        Self::Conflict(reference.to_string())
    }
}
