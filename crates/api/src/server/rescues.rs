//! A worker's part in moving work away from a site: the coordinator's chores, and finding the blocks that are to be copied.

use std::{
    sync::{Arc, OnceLock},
    time::Duration,
};

use bytes::Bytes;
use freewheel_model::{BlockId, Layout};
use freewheel_protocol::{
    BlobName, ChoreFailure, ChoreOutcome, Dataset, DatasetId, Gravity, Guess, JobId, JobSpec, ModelId, ModelRecord,
    Request, Rhs, Role, User, keys,
};
use futures::future::try_join_all;
use tokio::time::sleep;

use super::{Gateway, intake::Intake, rights::within};
use crate::{
    Client, Error, Result,
    caller::Caller,
    hedge,
    json::{Copied, Job, JobRequest, Pinned},
};

/// The model that a submission found under its name. The name may pass to a twin at any moment, so no other read of it
/// tells which model the submission is waiting for.
#[derive(Clone, Default)]
pub(super) struct Target(Arc<OnceLock<ModelId>>);

impl Target {
    pub(super) async fn note(&self, read: impl Future<Output = Result<Arc<ModelRecord>>>) -> Result<Arc<ModelRecord>> {
        read.await.inspect(|model| _ = self.0.set(model.id))
    }
}

/// A submission may wait for a lost site in many places. This ends the wait with the news that the model will move, so
/// that its client asks again, by the name.
pub(super) async fn unless_moving<T>(
    gateway: Arc<Gateway>,
    target: Target,
    submission: impl Future<Output = Result<T>>,
) -> Result<T> {
    const BETWEEN_LOOKS: Duration = Duration::from_secs(2);
    let promise = async {
        loop {
            sleep(BETWEEN_LOOKS).await;
            let Some(&model) = target.0.get() else { continue };
            if let Some(promise) = gateway.request(Request::Reach(model)).await.err().filter(Error::promises_a_move) {
                return promise;
            }
        }
    };
    tokio::select! {
        outcome = submission => outcome,
        promise = promise => Err(promise),
    }
}

pub(super) async fn relocate(gateway: &Arc<Gateway>, client: &Client, model: ModelId) -> ChoreOutcome {
    let rebalance = async {
        let client = client.clone().with_stores_of(gateway.numbered_model(model).await?.owner.clone());
        within(gateway.rights_of(&client), Box::pin(client.relocate(&model.to_string()))).await
    };
    outcome(rebalance.await)
}

pub(super) async fn resubmit(gateway: &Arc<Gateway>, client: &Client, twin: ModelId, original: &str) -> ChoreOutcome {
    let repeat = async {
        let original: JobRequest = serde_json::from_str(original).map_err(Error::invalid)?;
        let job = client.jobs_with_key(original.key.as_deref().unwrap_or_default()).await?.pop();
        let client = as_its_owner(client, job.and_then(|job| job.user));
        let submission = JobRequest { model: twin.to_string(), ..original }.into();
        within(gateway.rights_of(&client), Intake::see_through(gateway, &client, &submission)).await
    };
    outcome(repeat.await)
}

pub(super) async fn carry(gateway: &Arc<Gateway>, client: &Client, twin: ModelId, job: JobId) -> ChoreOutcome {
    let repeat = async {
        let job = gateway.job(job.0).await?;
        let client = as_its_owner(client, Job::from(&*job).user);
        let rhs = match &job.rhs_gallery {
            Some(gallery) => Rhs::Gallery(gallery.clone()),
            None if job.rhs.hash == gateway.numbered_model(job.model).await?.rhs.hash => Rhs::Model,
            None => Rhs::Uploaded(Box::pin(client.carry_rhs(job.id.0, twin.0, &job.key)).await?.into()),
        };
        let guess = match job.must_carry_its_guess() {
            true => Guess::Uploaded(Box::pin(client.carry_guess(job.id.0, twin.0, &job.key)).await?.into()),
            false => Guess::Forgone,
        };
        let spec = JobSpec {
            key: job.key.clone(),
            model: twin,
            rhs,
            problem: job.problem,
            guess,
            options: job.options,
            kind: job.kind.unwrap_or_default(),
            member: None,
            replaces: None,
            follows: None,
            inactive_wells: None,
            departure: None,
            original: None,
            is_by_name: false,
        };
        Ok(gateway.change(&client, Request::Submit(spec)).await?)
    };
    outcome(repeat.await)
}

/// So that whatever is made for a job is its owner's too.
fn as_its_owner(client: &Client, owner: Option<String>) -> Client {
    let user = owner.map(|name| User { name: name.into(), role: Role::Operator });
    client.clone().on_behalf_of(Caller { user, ..Caller::default() })
}

fn outcome<T>(result: Result<T>) -> ChoreOutcome {
    let Err(error) = result else { return ChoreOutcome::Moved };
    let gravity = if error.is_passing() { Gravity::Passing } else { Gravity::Lasting };
    ChoreOutcome::Failed(ChoreFailure { gravity, note: error.message, extract: String::new() })
}

impl Gateway {
    /// The datasets that are to be copied for a model with this layout.
    pub(super) async fn sources_of(&self, copied: Copied, layout: &Layout) -> Result<Vec<Source>> {
        let (model, datasets) = match copied {
            Copied::Model(model) => {
                self.numbered_model(ModelId(model)).await.map(|it| (it.id, vec![it.rows, it.rhs]))?
            }
            Copied::Rhs(job) => self.job(job).await.map(|job| (job.model, vec![job.rhs]))?,
            Copied::Guess(job) => self.job(job).await.map(|job| (job.model, Vec::from_iter(job.guess)))?,
            Copied::Result(job) => self.job(job).await.map(|job| (job.model, Vec::from_iter(job.result)))?,
        };
        if datasets.is_empty() || !self.layout(model).await?.has_blocks_like(layout) {
            return Err(Error::invalid("what is to be copied does not have this model's blocks"));
        }
        let models = self.read(keys::MODELS).await?.models;
        let name = models.get(&model).map(|it| &it.name);
        let source = async |dataset: Dataset| {
            let all = models.values().rev().filter(|it| Some(&it.name) == name).flat_map(|it| [it.rows, it.rhs]);
            let twins = all.filter(|it| it.hash == dataset.hash && it.id != dataset.id).map(|it| it.id).collect();
            Ok(Source { pinned: self.pinned(dataset, model).await?, twins })
        };
        try_join_all(Vec::from_iter(datasets.into_iter().map(source))).await
    }

    pub(super) async fn block_of(&self, source: &Source, block: BlockId) -> Result<Bytes> {
        let name = source.pinned.blob(block);
        let datasets = [name.dataset].into_iter().chain(source.twins.iter().copied());
        hedge::first_success(Vec::from_iter(datasets.map(|dataset| self.blob(BlobName { dataset, ..name })))).await
    }
}

pub(super) struct Source {
    pinned: Pinned,
    /// Other datasets with the same bytes. An earlier twin's may have crossed before a site was lost, and its own not.
    twins: Vec<DatasetId>,
}
