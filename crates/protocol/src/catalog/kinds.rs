//! What a job is for, and which jobs it is one of. Retention, `--from-job last` and the order of copies all go by these.

use std::{
    cmp::Reverse,
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
};

use serde::{Deserialize, Serialize};

use crate::{ArchivedJob, Catalog, Difference, JobId, JobRecord, JobState, ModelId, Owner, Role, SeriesState, Start};

/// Fewer than the records that a coordinator keeps at hand, so that a search never has to begin again.
const MOST_RECORDS_READ: usize = 128;

/// A job that could be called several of these is the last of them.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub enum JobKind {
    /// A loaded model as it is, with its own right-hand side or another night's.
    #[default]
    Night,
    /// Its equations were edited or changed.
    WhatIf,
    /// One of many that were asked for together, or the start that was solved for them.
    Member,
    Step,
}

/// What is known of any job, whether or not it has been archived.
#[derive(Clone, Copy, Debug)]
pub struct JobLine<'a> {
    pub id: JobId,
    pub model: ModelId,
    pub owner: &'a Owner,
    pub state: JobState,
    /// `None` if an earlier format stored it, and only its record can tell, if anything.
    pub kind: Option<JobKind>,
    /// See [`ArchivedJob::is_expendable`].
    pub is_expendable: bool,
}

/// The jobs among which the last is sought.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub enum Among {
    /// The asker's own, and anybody's nights.
    #[default]
    All,
    /// The same, but for the members of a running series, which may delete them at any moment.
    Lasting,
    /// Those that may be the past of a time step.
    Pasts,
}

impl Catalog {
    /// The name that a model shares with its twins. Jobs on any of them are jobs on one model to their user.
    pub fn family(&self, model: ModelId) -> Option<&str> {
        match self.models.get(&self.twin_of_family(model)) {
            Some(twin) => Some(&twin.name),
            // The model that it was made from may have been deleted in favour of another twin.
            None => Some(&self.models.get(&model)?.derivation.as_ref()?.source),
        }
    }

    /// Which of its family's twins a model is, or stands in for.
    fn twin_of_family(&self, model: ModelId) -> ModelId {
        self.models.get(&model).and_then(|it| it.derivation.as_ref()?.stands_in_for()).unwrap_or(model)
    }

    /// The recorded kind, or else what the rest of the record shows.
    pub fn kind_of(&self, job: &JobRecord) -> JobKind {
        job.kind.unwrap_or_else(|| {
            let series = job.member.and_then(|member| self.series.get(&member.series));
            // A night of a model from Zarr is read from Zarr too.
            let is_handmade = job.forcing.is_none()
                && self.layouts.get(&job.model).is_some_and(|layout| layout.origin.is_some())
                && self.models.get(&job.model).is_some_and(|model| model.rhs.hash != job.rhs.hash);
            let own = if job.is_time_step() || series.is_some_and(|it| it.spec.is_chain) {
                JobKind::Step
            } else if job.member.is_some() || Start::is_key_of_an_origin(&job.key) {
                JobKind::Member
            } else if job.changes.is_some() || is_handmade {
                JobKind::WhatIf
            } else {
                JobKind::Night
            };
            own.max(self.kind_on(job.model))
        })
    }

    /// The same, unless it is a night only for all that an earlier format recorded. Edits to a right-hand side left no trace.
    pub(crate) fn known_kind(&self, job: &JobRecord) -> Option<JobKind> {
        let is_plain =
            job.rhs_gallery.is_some() || self.models.get(&job.model).is_some_and(|it| it.rhs.hash == job.rhs.hash);
        Some(self.kind_of(job)).filter(|&kind| kind != JobKind::Night || job.kind.is_some() || is_plain)
    }

    /// What any job on this model is, at the least.
    pub(crate) fn kind_on(&self, model: ModelId) -> JobKind {
        let derivation = self.models.get(&model).and_then(|model| model.derivation.as_ref());
        match derivation.filter(|it| it.stands_in_for().is_none()).map(|it| it.difference) {
            None => JobKind::Night,
            Some(Difference::Stepped | Difference::Step(_)) => JobKind::Step,
            Some(_) => JobKind::WhatIf,
        }
    }

    pub fn job_lines(&self) -> impl Iterator<Item = JobLine<'_>> {
        let archived = self.archive.jobs().map(|job| {
            let &ArchivedJob { id, model, ref owner, state, kind, is_expendable, .. } = job;
            JobLine { id, model, owner, state, kind, is_expendable }
        });
        archived.chain(self.jobs.values().map(|job| {
            let JobRecord { id, model, ref owner, state, options, .. } = **job;
            JobLine { id, model, owner, state, kind: self.known_kind(job), is_expendable: options.keep_last.is_some() }
        }))
    }

    /// One whose kind only its record can tell is taken for a night, unless its model or a series shows otherwise.
    pub(crate) fn nights(&self) -> BTreeSet<JobId> {
        let members = self.members_of_series(|_| true);
        let is_night = |job: &JobLine| {
            job.kind.unwrap_or_else(|| self.kind_on(job.model)) == JobKind::Night && !members.contains(&job.id)
        };
        self.job_lines().filter(is_night).map(|job| job.id).collect()
    }

    fn members_of_series(&self, counts: impl Fn(SeriesState) -> bool) -> BTreeSet<JobId> {
        let series = self.series.values().filter(|series| counts(series.state));
        series.flat_map(|series| series.members.iter().flatten()).map(|member| member.job).collect()
    }

    /// The job that `last` means to this user. The error is an archived job whose record must first be `recalled`.
    ///
    /// A past is part of a step's equations. So it is a night, and one of somebody who may speak for the model or of the asker.
    /// Only if there is none is it another's night, and failing that the asker's own what-if.
    pub fn last_certified(
        &self,
        model: ModelId,
        asker: Option<&str>,
        among: Among,
        recalled: &BTreeMap<JobId, Arc<JobRecord>>,
    ) -> Result<Option<JobId>, JobId> {
        let mut passed_over = self.members_of_series(|state| match among {
            Among::All => false,
            Among::Lasting => state == SeriesState::Running,
            Among::Pasts => true,
        });
        // A step may have been made, and so numbered, before the one that it follows.
        for chain in self.series.values().filter(|series| series.spec.is_chain) {
            let stored = chain.members.iter().flatten().filter(|step| step.is_certified() && !step.is_deleted);
            passed_over.extend(stored.rev().skip(1).map(|step| step.job));
        }
        let family = self.family(model);
        let mut certified = Vec::from_iter(self.job_lines().filter(|job| {
            job.state == JobState::Converged && !passed_over.contains(&job.id) && self.family(job.model) == family
        }));
        certified.sort_by_key(|job| Reverse(job.id));
        let speaks_for_model = |owner: &Owner| {
            let is_operator = |name| self.tokens.get(name).is_some_and(|token| token.role == Role::Operator);
            owner.as_ref().is_none_or(is_operator) || self.models.get(&model).is_some_and(|it| it.owner == *owner)
        };
        let (mut anothers_night, mut own_what_if, mut reads) = (None, None, 0..MOST_RECORDS_READ);
        for job in certified {
            let is_own = job.owner.as_deref() == asker;
            let kind = match job.kind {
                _ if is_own && among != Among::Pasts => return Ok(Some(job.id)),
                Some(kind) => kind,
                None if self.jobs.contains_key(&job.id) => self.kind_of(&self.jobs[&job.id]),
                None if reads.next().is_none() => continue,
                None => self.kind_of(recalled.get(&job.id).ok_or(job.id)?),
            };
            match kind {
                JobKind::Night if among != Among::Pasts || is_own || speaks_for_model(job.owner) => {
                    return Ok(Some(job.id));
                }
                JobKind::Night => anothers_night = anothers_night.or(Some(job.id)),
                JobKind::WhatIf if is_own => own_what_if = own_what_if.or(Some(job.id)),
                _ => {}
            }
        }
        Ok(anothers_night.or(own_what_if))
    }
}
