//! Passing a call on for a client that cannot reach a worker itself. Nothing is kept, and the bodies are streamed.

use std::sync::Arc;

use axum::{
    Extension, Router,
    extract::{Query, Request, State},
    response::Response,
    routing::any,
};
use tokio::time::timeout;

use super::{Gateway, Worker, gateway::PATIENCE};
use crate::{Client, Error, Result, json::Onward};

/// It takes any method, and is private to a release of Freewheel, so the description leaves it out.
pub(super) fn router(gateway: Arc<Gateway>) -> Router {
    Router::new().route(Onward::PATH, any(relay)).with_state(gateway)
}

async fn relay(
    State(gateway): Worker,
    Extension(client): Extension<Client>,
    Query(onward): Query<Onward>,
    request: Request,
) -> Result<Response> {
    if !onward.path.starts_with("/v1/") || onward.path.starts_with(Onward::PATH) {
        return Err(Error::invalid("only a call of a worker's own is passed on"));
    }
    gateway.check_is_colleague(&onward.to).await?;
    client.pass_on(onward, request).await
}

impl Gateway {
    /// This worker's certificate opens etcd too, so it calls only what the roster has as a worker's API.
    async fn check_is_colleague(&self, api: &str) -> Result<()> {
        let look_up = async {
            let roster = timeout(PATIENCE, self.handle.roster_nearby()).await.ok().and_then(Result::ok);
            let is_enrolled = roster.is_some_and(|roster| roster.iter().any(|worker| worker.api == api));
            is_enrolled.then_some(()).ok_or_else(|| Error::unavailable(format!("{api} is not known as a worker's")))
        };
        self.colleagues.get_or_insert_async(api, look_up).await
    }
}
