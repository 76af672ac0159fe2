//! One request to one worker: over TLS, or by a function call if the worker is in this process.

use std::{collections::BTreeMap, error::Error as _, time::Duration};

use axum::{
    Router,
    body::Body,
    http::{self, header},
};
use bytes::Bytes;
use freewheel_node::{Credentials, MAX_BLOB_BYTES};
use hyper_rustls::{FixedServerNameResolver, HttpsConnector, HttpsConnectorBuilder};
use hyper_util::{
    client::legacy::{self, connect::HttpConnector},
    rt::{TokioExecutor, TokioTimer},
};
use rustls::ClientConfig;
use serde::de::DeserializeOwned;
use tokio::time::{sleep, timeout};
use tower::ServiceExt;

use super::{Access, Call};
use crate::{Client, Error, Result, json::Failure};

/// A worker that is slow to answer is asked whether it lives, and given up on if it does not say so.
const PROBE_INTERVAL: Duration = Duration::from_millis(700);
const ANSWER_LIMIT: Duration = Duration::from_secs(300);

pub(super) enum Transport {
    Tls { pool: Box<legacy::Client<HttpsConnector<HttpConnector>, Body>>, authorization: String },
    Embedded(BTreeMap<String, Router>),
}

impl Transport {
    pub fn tls(access: &Access) -> Self {
        let mut tcp = HttpConnector::new();
        tcp.enforce_http(false);
        tcp.set_nodelay(true);
        let connector = HttpsConnectorBuilder::new()
            .with_tls_config(ClientConfig::clone(&access.tls))
            .https_only()
            .with_server_name_resolver(FixedServerNameResolver::new(Credentials::server_name()))
            .enable_http1()
            .wrap_connector(tcp);
        let pool = legacy::Client::builder(TokioExecutor::new())
            .pool_timer(TokioTimer::new())
            .pool_idle_timeout(Duration::from_secs(20))
            .build(connector);
        Self::Tls { pool: Box::new(pool), authorization: format!("Bearer {}", access.token()) }
    }
}

impl Client {
    /// One try at one worker.
    pub(super) async fn bytes_from(&self, api: &str, call: &Call) -> Result<Bytes> {
        self.rest_from(api, call, self.stream_from(api, call).await?).await
    }

    pub(super) async fn json_from<T: DeserializeOwned>(&self, api: &str, call: &Call) -> Result<T> {
        parse(&self.bytes_from(api, call).await?)
    }

    pub(super) async fn stream_from(&self, api: &str, call: &Call) -> Result<Body> {
        self.while_alive(api, call, self.send(api, call)).await
    }

    pub(super) async fn rest_from(&self, api: &str, call: &Call, body: Body) -> Result<Bytes> {
        self.while_alive(api, call, read_all(api, body)).await
    }

    /// Whether the process at this address answers at all.
    async fn probe(&self, api: &str, limit: Duration) -> Result<()> {
        let health = async { read_all(api, self.send(api, &Call::get("/v1/health")).await?).await };
        timeout(limit, health).await.unwrap_or_else(|_| Err(silent(api))).map(drop)
    }

    /// No one time limit suits a status, a load and a block on a slow link. A paused process is what matters.
    async fn while_alive<T>(&self, api: &str, call: &Call, answer: impl Future<Output = Result<T>>) -> Result<T> {
        let death = async {
            loop {
                sleep(PROBE_INTERVAL).await;
                if let Err(error) = self.probe(api, call.probe_limit).await {
                    return error;
                }
            }
        };
        tokio::select! {
            biased;
            answer = timeout(ANSWER_LIMIT, answer) => answer.unwrap_or_else(|_| Err(silent(api))),
            error = death => Err(error),
        }
    }

    async fn send(&self, api: &str, call: &Call) -> Result<Body> {
        let request = http::Request::builder().method(&call.method).header(header::CONTENT_TYPE, call.content_type);
        let (body, malformed) = (Body::from(call.body.clone()), |why| Error::invalid(format!("{api}: {why}")));
        let response = match &self.shared.transport {
            Transport::Tls { pool, authorization } => {
                let request = request.uri(format!("{api}{}", call.path)).header(header::AUTHORIZATION, authorization);
                let response = pool.request(request.body(body).map_err(malformed)?).await;
                response.map_err(|error| unreachable(api, &error))?.map(Body::new)
            }
            Transport::Embedded(routers) => {
                let request = request.uri(&call.path).extension(self.clone()).body(body).map_err(malformed)?;
                let Ok(response) = routers.get(api).ok_or_else(|| silent(api))?.clone().oneshot(request).await;
                response
            }
        };
        let status = response.status();
        if status.is_success() {
            return Ok(response.into_body());
        }
        let failure = serde_json::from_slice::<Failure>(&read_all(api, response.into_body()).await?);
        Err(failure.map_or_else(|_| Error::unavailable(format!("{api} answered {status}")), |failure| failure.error))
    }
}

pub(super) fn parse<T: DeserializeOwned>(bytes: &[u8]) -> Result<T> {
    let unreadable =
        |why| Error::conflict(format!("an answer cannot be read ({why}); is the cluster of another version?"));
    serde_json::from_slice(bytes).map_err(unreadable)
}

async fn read_all(api: &str, body: Body) -> Result<Bytes> {
    let bytes = axum::body::to_bytes(body, MAX_BLOB_BYTES).await;
    bytes.map_err(|error| Error::unavailable(format!("{api} broke off its answer: {error}")))
}

pub(super) fn silent(api: &str) -> Error {
    Error::unavailable(format!("{api} does not answer"))
}

fn unreachable(api: &str, error: &legacy::Error) -> Error {
    let cause = std::iter::successors(error.source(), |cause| (*cause).source()).last();
    let cause = cause.map_or_else(|| error.to_string(), ToString::to_string);
    if cause.contains("invalid peer certificate") {
        let advice = format!("{api} belongs to another authority ({cause}); use that cluster's credentials");
        return Error::new(crate::ErrorKind::Unauthorized, advice);
    }
    Error::unavailable(format!("{api} cannot be reached: {cause}"))
}
