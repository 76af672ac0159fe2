//! Handing a job to the coordinator, once all that it needs has been made.

use std::sync::Arc;

use freewheel_model::{Forcing, InactiveWells};
use freewheel_problem::{Problem, Submission};
use freewheel_protocol::{
    Departure, Guess, JobId, JobOptions, JobSpec, JobState, ModelRecord, ProblemId, Refusal, Reply, Request, Rhs,
};

use super::Intake;
use crate::{
    Error, Result,
    client::{MadeRhs, recorded_times},
    json::{Changed, Job, JobRequest, Model},
    server::{gateway::ask, simulations::weight_of},
};

/// What the cluster has found out about a job while it prepared it. The job's record vouches for these.
#[derive(Clone, Default)]
pub(super) struct Notes {
    /// Set whenever anything has been made, since the job may then be on another model than it names.
    pub problem: Option<ProblemId>,
    pub made: Option<Arc<MadeRhs>>,
    /// What that was made from, if from Zarr.
    pub forcing: Option<Forcing>,
    /// The wells that its edits put in inactive cells.
    pub inactive_wells: Option<Arc<InactiveWells>>,
    pub changed: Option<Arc<Changed>>,
}

impl Intake {
    /// One try, on the model with this name or number.
    pub(super) async fn admit(&self, submission: &Submission, name: &str, notes: Notes) -> Result<Job> {
        let (Self { gateway, client, .. }, request) = (self, &submission.request);
        let is_step = request.step.is_some() || request.time_step.is_some();
        let has_uploads = request.rhs.is_some() || request.x0.is_some() || notes.made.is_some();
        // Usually the name still means what it did, and the only trips between sites are the commit's own.
        if let Some(model) = gateway.recent_model(name).await
            && let Ok(spec) = self.spec(submission, &model, &notes).await
            && gateway.check_start(client, request.from_job, &model, is_step).await.is_ok()
        {
            let spec = JobSpec { is_by_name: name == model.name, ..spec };
            match gateway.change(client, Request::Submit(spec)).await {
                // A repeat of a job that is paused may be meant to move it, to what the name means now.
                Ok(Reply::Job(job)) if job.state != JobState::Paused => return Ok(Job::from(&*job)),
                Err(
                    refusal @ (Refusal::Unavailable
                    | Refusal::Unwitnessed
                    | Refusal::Storage(_)
                    | Refusal::UploadExpired
                    | Refusal::Forbidden(_)),
                ) => {
                    return Err(refusal.into());
                }
                // What was uploaded has gone with the draft, and asking again would be told only that.
                Err(refusal @ (Refusal::Defect(_) | Refusal::TooLarge(_))) if has_uploads => return Err(refusal.into()),
                _ => {}
            }
        }
        let model = self.target.note(gateway.model(name)).await?;
        gateway.check_start(client, request.from_job, &model, is_step).await?;
        let mut spec = self.spec(submission, &model, &notes).await?;
        match (gateway.change(client, Request::Submit(spec.clone())).await, &mut spec.guess) {
            (Ok(Reply::Job(job)), _) => return Ok(Job::from(&*job)),
            (Err(Refusal::ManifestWanted(result)), Guess::Result { manifest, .. }) => {
                *manifest = Some(gateway.manifest(result, model.id).await?);
            }
            (Err(Refusal::ResultElsewhere { is_spare }), &mut Guess::Result { job, .. }) => {
                let copy = Box::pin(client.carry(job.0, model.id.0, &spec.key, is_spare)).await?;
                spec.guess = Guess::Carried { job, copy: copy.map(Into::into) };
            }
            (answer, _) => drop(answer?),
        }
        ask!(gateway for client, Request::Submit(spec), Reply::Job(job) => Job::from(&*job))
    }

    pub(super) async fn spec(&self, submission: &Submission, record: &ModelRecord, notes: &Notes) -> Result<JobSpec> {
        let (request, model, made) = (&submission.request, Model::from(record), notes.made.as_deref());
        let JobRequest { from_job, time_limit_s, status_share, method, audit, member, keep_last, follows, .. } =
            *request;
        let layout = self.gateway.layout(record.id).await?;
        model.check_time(&layout, request.time_step)?;
        let tolerance = request.check_options()?;
        let (upload, forcing, gallery) = match made {
            Some(made) => (Some(made.rhs.clone()), notes.forcing.clone(), None),
            None => (request.rhs.clone(), request.forcing()?, request.other_gallery(&model)?),
        };
        let rhs = match (upload, forcing) {
            (Some(upload), Some(forcing)) => Rhs::Forced(upload.into(), forcing),
            (Some(upload), None) => Rhs::Uploaded(upload.into()),
            (None, _) => gallery.map_or(Rhs::Model, Rhs::Gallery),
        };
        let guess = match (from_job, made.map_or(&request.x0, |made| &made.past)) {
            (None, None) if member.is_some() && rhs.is_of_a_time_step() => Guess::Predecessor,
            (None, None) => Guess::Zero,
            (Some(job), None) => Guess::Result { job: JobId(job), manifest: None },
            (None, Some(upload)) => Guess::Uploaded(upload.clone().into()),
            _ => return Err(Error::invalid("give only one of from_job and x0")),
        };
        let (matrix, changes) = (made.and_then(|it| it.matrix), notes.changed.as_ref().map(|it| it.recorded().into()));
        let timetable = made.and_then(|it| it.timetable.as_ref()).map(|it| serde_json::json!(it).to_string().into());
        let weight = match submission.statistics.zip(request.time_step) {
            Some((by, step)) => Some(match made.and_then(|it| it.timetable.as_ref()) {
                Some(times) => weight_of(times, step, by)?,
                None => weight_of(&recorded_times(layout.clone(), submission.grown.as_deref()).await?, step, by)?,
            }),
            None => None,
        };
        let departs = weight.is_some() || matrix.is_some() || changes.is_some() || timetable.is_some();
        let varied_blocks = made.map_or(0, |made| made.varied_blocks);
        let priority = request.priority.unwrap_or_default();
        Ok(JobSpec {
            key: request.key.clone().unwrap_or_default(),
            model: record.id,
            rhs,
            problem: notes.problem.or_else(|| Some(Problem::new(submission, &model, &Default::default())?.id())),
            guess,
            options: JobOptions { tolerance, time_limit_s, status_share, method, audit, priority, keep_last },
            kind: request.kind.unwrap_or_default(),
            member,
            replaces: request.replaces.map(JobId),
            follows,
            inactive_wells: notes.inactive_wells.clone(),
            departure: departs.then(|| Departure { matrix, varied_blocks, changes, timetable, weight }.into()),
            original: self.original.clone(),
            is_by_name: false,
        })
    }
}
