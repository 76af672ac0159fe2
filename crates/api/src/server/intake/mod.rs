//! A job's one way from its request to the coordinator, whether a user, a series or a rescue submits it.
//!
//! Whatever the job needs and its model lacks is made by the workers first: a [forcing](forced), the outcome of its
//! [edits](edited), or a [scaled] model. Each of those ends in [`Intake::admit`].

mod admit;
mod edited;
mod forced;
mod older_jobs;
mod scaled;

use std::{pin::pin, sync::Arc};

use freewheel_model::Origin;
use freewheel_problem::Submission;
use freewheel_protocol::{JobId, JobKind, JobState, Making, ModelId, ModelRecord, job_key};
use futures::future::BoxFuture;

use super::{
    Gateway,
    guard::still_contained,
    makings::Asker,
    rescues::{Target, unless_moving},
};
use crate::{
    Client, Error, Result,
    client::fresh_key,
    json::{Job, JobRequest, Model},
};

/// The work on one submission.
#[derive(Clone)]
pub(super) struct Intake {
    gateway: Arc<Gateway>,
    /// It acts for whoever submits.
    client: Client,
    target: Target,
    /// See [`Submission::to_be_repeated`].
    original: Option<Arc<str>>,
}

impl Intake {
    pub fn new(gateway: Arc<Gateway>, client: Client) -> Self {
        Self { gateway, client, target: Target::default(), original: None }
    }

    /// One try at what a user has posted. It is for their client to try again.
    pub async fn take_request(self, request: JobRequest) -> Result<Job> {
        tracing::debug!(target: "timeline", "took a request for a job");
        self.check_may_ask(&request).await?;
        self.take(request.into()).await
    }

    /// For the cluster's own work, which tries again as a user's client would.
    pub async fn see_through(gateway: &Arc<Gateway>, client: &Client, submission: &Submission) -> Result<Job> {
        let take = || still_contained(Box::pin(Self::new(gateway.clone(), client.clone()).take(submission.clone())));
        client.persist(take).await
    }

    async fn take(mut self, mut submission: Submission) -> Result<Job> {
        let key = submission.request.key.get_or_insert_with(fresh_key);
        *key = checked_key(&self.client, key)?;
        self.original = submission.to_be_repeated().map(Into::into);
        if !submission.request.edits.is_empty() {
            submission.request.kind = submission.request.kind.max(Some(JobKind::WhatIf));
        }
        unless_moving(self.gateway.clone(), self.target.clone(), self.prepare(&submission)).await
    }

    /// Refuses what the job's record would vouch for unchecked.
    async fn check_may_ask(&self, request: &JobRequest) -> Result<()> {
        let gateway = &self.gateway;
        if request.stresses.is_some() && request.rhs.is_some() {
            Err(Error::invalid("give only one of stresses and rhs"))
        } else if let Some(member) = request.member
            && gateway.series(member.series, &[]).await?.spec.making() != Making::Sent
        {
            Err(for_the_cluster("member"))
        } else if request.rhs.is_some()
            && gateway.layout(gateway.model(&request.model).await?.id).await?.takes_no_other_values()
        {
            Err(Origin::misfit().into())
        } else {
            Ok(())
        }
    }

    /// Chooses what is to be made. It is boxed because a job on a scaled model comes here again.
    fn prepare<'a>(&'a self, submission: &'a Submission) -> BoxFuture<'a, Result<Job>> {
        Box::pin(async move {
            let (Self { gateway, target, .. }, request) = (self, &submission.request);
            let is_not_late = self.check_not_late(request);
            if !request.conductivity.is_empty() && request.changes.is_empty() && request.needs_stored_rows() {
                let (model, ()) = tokio::try_join!(target.note(gateway.model(&request.model)), is_not_late)?;
                return self.submit_scaled(&Model::from(&*model), submission).await;
            }
            let awaits_forcing = request.forcing()?.is_some() && request.rhs.is_none();
            let has_edits = !request.edits.is_empty() || request.step.is_some() || request.changes_variables();
            if awaits_forcing && request.stresses.is_some() && request.member.is_none() && !request.changes_variables()
            {
                return tokio::try_join!(self.submit_night(submission), is_not_late).map(|(job, ())| job);
            }
            if !(has_edits || awaits_forcing) {
                return self.admit(submission, &request.model, admit::Notes::default()).await;
            }
            let (model, ()) = tokio::try_join!(target.note(gateway.model_to_submit_on(&request.model)), is_not_late)?;
            let (model, layout) = (Model::from(&*model), gateway.layout(model.id).await?);
            model.check_time(&layout, request.time_step)?;
            if has_edits || !submission.is_stored_step_of(&layout) {
                self.submit_edited(&model, submission).await
            } else {
                self.admit(submission, &model.id.to_string(), admit::Notes::default()).await
            }
        })
    }

    /// The coordinator would refuse a late repeat too, but only after a model may have been made for it.
    async fn check_not_late(&self, request: &JobRequest) -> Result<()> {
        if let (Some(key), None) = (&request.key, request.member) {
            self.gateway.tombstone(key).await?.check_not_late(key, request.replaces.map(JobId), request.follows)?;
        }
        Ok(())
    }

    /// It is begun on the model that the name has lately meant, while the name is read afresh.
    async fn submit_night(&self, submission: &Submission) -> Result<Job> {
        let (gateway, name) = (&self.gateway, &submission.request.model);
        let mut read = pin!(self.target.note(gateway.model_to_submit_on(name)));
        let Some(recent) = gateway.recent_model(name).await else {
            return self.submit_night_on(read.await?, submission).await;
        };
        let mut attempt = Box::pin(self.submit_night_on(recent.clone(), submission));
        let (outcome, model) = tokio::select! {
            outcome = &mut attempt => (Some(outcome), read.await),
            model = &mut read => (None, model),
        };
        match (outcome, model) {
            (Some(Ok(job)), _) if job.state != JobState::Paused.into() => Ok(job),
            (_, Err(error)) => Err(error),
            (_, Ok(model)) if model.id != recent.id => {
                drop(attempt);
                self.submit_night_on(model, submission).await
            }
            (Some(outcome), _) => outcome,
            (None, _) => attempt.await,
        }
    }

    async fn submit_night_on(&self, record: Arc<ModelRecord>, submission: &Submission) -> Result<Job> {
        let model = Model::from(&*record);
        model.check_time(&*self.gateway.layout(record.id).await?, submission.request.time_step)?;
        self.submit_edited(&model, submission).await
    }

    /// For the making of a job's right-hand side. The job begins on that at once, if it `has_its_models_matrix`.
    async fn asker(&self, submission: &Submission, model: ModelId, has_its_models_matrix: bool) -> Asker {
        let JobRequest { member, step, time_step, .. } = &submission.request;
        let may_begin = has_its_models_matrix && member.is_none() && step.is_none() && time_step.is_none();
        let spec =
            async { self.spec(submission, &*self.gateway.numbered_model(model).await?, &Default::default()).await };
        // An embedded worker has no slow link to wait for. Whatever is wrong with the job is told when it is admitted.
        let spec = if may_begin && self.gateway.is_served() { spec.await.ok() } else { None };
        Asker::new(self.gateway.clone(), self.client.clone(), spec)
    }
}

pub(super) fn for_the_cluster(field: &str) -> Error {
    Error::invalid(format!("`{field}` is for the cluster to fill in"))
}

/// Returns it as it is recorded.
pub(super) fn checked_key(client: &Client, key: &str) -> Result<String> {
    let user = client.user_name();
    let fits = (1..=200).contains(&job_key::shown(key, user).len()) && !key.contains(char::is_control);
    if fits {
        Ok(job_key::recorded(key, user))
    } else {
        Err(Error::invalid("a job's key must be 1 to 200 printable characters"))
    }
}
