//! Asking the coordinator to have datasets made, and gathering what their makers have found.

use std::{
    sync::{Arc, Mutex},
    time::Duration,
};

use axum::{Extension, Json, extract::State};
use freewheel_layered::{Occupation, Pulse};
use freewheel_model::Hash;
use freewheel_protocol::{self as protocol, AwaitingJob, JobSpec, Product, Refusal, Reply, Request};
use futures::{StreamExt, TryStreamExt, future::BoxFuture, stream};
use tokio::{sync::oneshot, task::JoinSet, time::timeout};
use utoipa_axum::routes;

use super::{
    Gateway, Routes, Worker,
    commissions::{Findings, Instructions, do_commissions},
    gateway::{PATIENCE, ask},
    intake::checked_key,
};
use crate::{
    Client, Error, Result,
    client::{Maker, fresh_key},
    json::{Made, Making},
};

/// To give up costs all that has been made, so a coordinator that is silent is asked this often.
const MOST_SILENCES: u32 = 3;
/// The coordinator is told this often that a making is still wanted, however long its review takes.
const REMINDER: Duration = Duration::from_secs(3);
const FETCHES_AT_ONCE: usize = 64;

pub(super) fn routes() -> Routes {
    Routes::new().routes(routes!(make))
}

/// Has the cluster make datasets from a recipe, and answers with their hashes. It is private to a release of Freewheel.
#[utoipa::path(post, path = "/v1/makings", tag = "transfer",
    request_body(content = Object, content_type = "application/json"), responses((status = 200, body = Object)))]
async fn make(
    State(gateway): Worker,
    Extension(client): Extension<Client>,
    Json(making): Json<Making>,
) -> Result<Json<Made>> {
    Asker::new(gateway, client, None).make(making).await.map(Json)
}

/// Dropping it ends its makings, and their job unless that has been submitted.
pub(super) struct Asker {
    gateway: Arc<Gateway>,
    client: Client,
    /// The job that may begin on what is made.
    job: Option<JobSpec>,
    guards: Mutex<Vec<oneshot::Sender<()>>>,
}

impl Maker for Asker {
    fn make(&self, making: Making) -> BoxFuture<'_, Result<Made>> {
        Box::pin(async {
            // Its makers give the work up if it stands still.
            let _awaiting = Pulse::occupy(Occupation::Awaiting);
            let _commissions = self.gateway.embedded_commissions(&self.client);
            let nonce = Hash::of(fresh_key().as_bytes());
            let datasets = self.begin(nonce, making).await?;
            let parts = Vec::from_iter(self.watch(nonce).await?.into_iter().map(|part| self.with_findings(part)));
            let include = async |mut all: Made, part| {
                all.include(part);
                Ok(all)
            };
            let made = stream::iter(parts).buffered(FETCHES_AT_ONCE).try_fold(Made::default(), include).await?;
            Ok(Made { datasets, ..made })
        })
    }
}

impl Asker {
    pub fn new(gateway: Arc<Gateway>, client: Client, job: Option<JobSpec>) -> Self {
        Self { gateway, client, job, guards: Mutex::default() }
    }

    /// Returns the datasets.
    async fn begin(&self, nonce: Hash, Making { mut product, recipe, blocks, asker }: Making) -> Result<Vec<u64>> {
        if let Product::Rhs { key, .. } | Product::Guess { key, .. } = &mut product {
            *key = checked_key(&self.client, key)?;
        }
        let instructions = Instructions { recipe, asker, stores_of: self.client.user_of_stores().map(|it| it.name) };
        let recipe = serde_json::to_vec(&instructions).expect("it has a JSON form");
        let job =
            self.job.clone().filter(|_| blocks.is_none()).map(|spec| AwaitingJob { spec, work: Hash::of(&recipe) });
        let request =
            Request::Make(protocol::MakingRequest { nonce, product, recipe: recipe.into(), blocks, job }.into());
        let ((guard, mut dropped), (tell, begun)) = (oneshot::channel(), oneshot::channel());
        self.guards.lock().expect("no holder panics").push(guard);
        let (gateway, client) = (self.gateway.clone(), self.client.clone());
        // It is a task of its own, so that the end cannot overtake the beginning.
        tokio::spawn(async move {
            tell.send(ask!(gateway for client, request, Reply::Making(datasets) => datasets)).ok();
            while timeout(REMINDER, &mut dropped).await.is_err() {
                gateway.request(Request::KeepMaking(nonce)).await.ok();
            }
            gateway.request(Request::EndMaking(nonce)).await.ok();
        });
        Ok(begun.await.map_err(Error::unavailable)??.into_iter().map(|dataset| dataset.0).collect())
    }

    async fn watch(&self, nonce: Hash) -> Result<Vec<Arc<protocol::Made>>> {
        let mut silences = 0;
        loop {
            match self.gateway.handle.request(Request::WatchMaking(nonce), PATIENCE).await {
                Ok(Reply::Made(Some(outcome))) => return Ok(outcome?),
                Ok(_) => silences = 0,
                Err(Refusal::Unavailable) if silences + 1 < MOST_SILENCES => silences += 1,
                Err(refusal) => return Err(refusal.into()),
            }
        }
    }

    async fn with_findings(&self, part: Arc<protocol::Made>) -> Result<Made> {
        let found = match serde_json::from_slice(&part.findings).map_err(Error::invalid)? {
            Findings::Sent(found) => *found,
            Findings::Kept { api, name } => self.client.findings_at(&api, &name).await?,
        };
        Ok(Made { hashes: part.hashes.clone(), ..found })
    }
}

impl Gateway {
    /// An embedded worker has no server, so it takes commissions for as long as some asker holds this.
    fn embedded_commissions(self: &Arc<Self>, client: &Client) -> Option<Arc<JoinSet<()>>> {
        let mut shared = (!self.is_served()).then(|| self.taking_commissions.lock().expect("no holder panics"))?;
        let begin = || Arc::new(JoinSet::from_iter([do_commissions(self.clone(), client.clone())]));
        let task = shared.upgrade().unwrap_or_else(begin);
        *shared = Arc::downgrade(&task);
        Some(task)
    }
}
