//! One request to one worker: over TLS, or by a function call if the worker is in this process.

use std::{error::Error as _, future::Ready, time::Duration};

use async_stream::try_stream;
use axum::{
    Router,
    body::Body,
    http::{self, HeaderMap, HeaderValue, Method, header},
};
use bytes::Bytes;
use freewheel_layered::{Occupation, Pulse};
use freewheel_node::{Credentials, MAX_BLOB_BYTES};
use futures::{FutureExt, StreamExt, stream::BoxStream};
use hyper_rustls::{FixedServerNameResolver, HttpsConnector, HttpsConnectorBuilder};
use hyper_util::{
    client::legacy,
    rt::{TokioExecutor, TokioTimer},
};
use rustls::ClientConfig;
use serde::de::DeserializeOwned;
use tokio::time::{sleep, timeout};
use tower::ServiceExt;

use super::{
    Access, Call,
    call::BULK_PROBE_LIMIT,
    connector::Connector,
    detours::{MOST_RELAYS, Way},
    handshakes::InTurns,
};
use crate::{
    Client, Error, Result,
    caller::ON_BEHALF_OF,
    json::{Failure, Onward},
};

/// A worker that is slow to answer is asked whether it lives, and given up on if it does not say so.
const PROBE_INTERVAL: Duration = Duration::from_millis(700);
/// A larger request takes a detour only once its own way has been given up, since its link may just be full.
const MOST_SENT_TWICE_BYTES: usize = 1 << 20;
const HEALTH: &str = "/v1/health";
/// The header on a worker's own calls, which need no client's seat. It opens no route that the token does not.
pub const FROM_A_WORKER: &str = "freewheel-worker";

pub(super) enum Transport {
    Tls {
        pool: Box<legacy::Client<InTurns<HttpsConnector<Connector>>, Body>>,
        authorization: String,
        is_a_workers: bool,
    },
    Embedded {
        router: Router,
        threads: usize,
    },
}

impl Transport {
    pub fn tls(access: &Access) -> Self {
        let connector = HttpsConnectorBuilder::new()
            .with_tls_config(ClientConfig::clone(&access.tls))
            .https_only()
            .with_server_name_resolver(FixedServerNameResolver::new(Credentials::server_name()))
            .enable_http1()
            .wrap_connector(Connector::new(access.routes.clone()));
        let pool = legacy::Client::builder(TokioExecutor::new())
            .pool_timer(TokioTimer::new())
            .pool_idle_timeout(Duration::from_secs(20))
            .build(InTurns::new(connector));
        Self::Tls {
            pool: Box::new(pool),
            authorization: format!("Bearer {}", access.token()),
            is_a_workers: access.is_a_workers,
        }
    }
}

/// An answer that has begun.
pub(super) struct Answer {
    pub body: Body,
    way: Way,
}

impl Client {
    /// One try at one worker.
    pub(super) async fn bytes_from(&self, api: &str, call: &Call) -> Result<Bytes> {
        self.rest_of(self.stream_from(api, call).await?, call).await
    }

    pub(super) async fn json_from<T: DeserializeOwned>(&self, api: &str, call: &Call) -> Result<T> {
        parse(&self.bytes_from(api, call).await?)
    }

    /// Every call passes through here, and so goes round a cut.
    pub(super) async fn stream_from(&self, api: &str, call: &Call) -> Result<Answer> {
        let attempt = |way: Way| async move {
            let body = self.while_alive(&way, call.probe_limit, self.send(&way, call)).await?;
            Ok(Answer { body, way })
        };
        let way = self.way_to(api, call.most_relays);
        let again = |other| (call.body.len() <= MOST_SENT_TWICE_BYTES).then(|| attempt(other));
        self.or_by_detour(&way, attempt(way.clone()), again).await
    }

    pub(super) async fn rest_of(&self, Answer { body, way }: Answer, call: &Call) -> Result<Bytes> {
        self.while_alive(&way, call.probe_limit, read_all(&way.api, body)).await
    }

    /// One try at the endpoint in use, even if that stops answering.
    pub(super) async fn wait_out(&self, call: &Call) -> Result<Bytes> {
        let way = Way::direct(self.endpoint().api);
        read_all(&way.api, self.send(&way, call).await?).await
    }

    /// A relay's part in another client's call.
    pub async fn pass_on(&self, onward: Onward, request: http::Request<Body>) -> Result<http::Response<Body>> {
        let way = self.way_to(&onward.to, onward.most_relays.min(MOST_RELAYS - 1));
        // Any other request is streamed, and so cannot be sent again when a detour is found.
        if onward.path == HEALTH {
            let knock = Call { most_relays: way.most_relays, ..Call::get(HEALTH).slow() };
            return Ok(http::Response::new(self.bytes_from(&way.api, &knock).await?.into()));
        }
        let (head, body) = request.into_parts();
        // With its caller's token, so that it opens no more than if it had gone straight there.
        let mut headers = HeaderMap::new();
        for name in ["authorization", "content-type", FROM_A_WORKER, ON_BEHALF_OF] {
            head.headers.get(name).map(|value| headers.insert(name, value.clone()));
        }
        let answer = self.exchange(&way, &head.method, &onward.path, headers, body);
        let answer = self.while_alive(&way, BULK_PROBE_LIMIT, answer);
        let (head, body) = self.or_by_detour(&way, answer, |_| None::<Ready<_>>).await?.into_parts();
        let (client, mut chunks) = (self.clone(), body.into_data_stream());
        let chunks: BoxStream<Result<_>> = Box::pin(try_stream! {
            while let Some(chunk) = client.while_alive(&way, BULK_PROBE_LIMIT, chunks.next().map(Ok)).await? {
                yield chunk.map_err(Error::unavailable)?;
            }
        });
        Ok(http::Response::from_parts(head, Body::from_stream(chunks)))
    }

    /// Whether the process at the end of this way answers at all.
    pub(super) async fn probe(&self, way: &Way, limit: Duration) -> Result<()> {
        let health = async { read_all(&way.api, self.send(way, &Call::get(HEALTH)).await?).await };
        timeout(limit, health).await.unwrap_or_else(|_| Err(silent(&way.api))).map(drop)
    }

    /// No one time limit suits a status, a load and a block on a slow link. A paused process is what matters. One that
    /// runs gives up for itself whatever [stands still](crate::advancing).
    async fn while_alive<T>(
        &self,
        way: &Way,
        probe_limit: Duration,
        answer: impl Future<Output = Result<T>>,
    ) -> Result<T> {
        let _awaiting = Pulse::occupy(Occupation::Awaiting);
        let death = async {
            loop {
                sleep(PROBE_INTERVAL).await;
                if let Err(error) = self.probe(way, probe_limit).await {
                    return error;
                }
            }
        };
        tokio::select! {
            biased;
            answer = answer => answer,
            error = death => Err(error),
        }
    }

    async fn send(&self, way: &Way, call: &Call) -> Result<Body> {
        let (api, mut headers) = (&way.api, HeaderMap::new());
        headers.insert(header::CONTENT_TYPE, HeaderValue::from_static(call.content_type));
        if let Transport::Tls { authorization, is_a_workers, .. } = &self.shared.transport {
            let unfit = |_| Error::invalid("the token has a character that no token has");
            headers.insert(header::AUTHORIZATION, authorization.try_into().map_err(unfit)?);
            is_a_workers.then(|| headers.insert(FROM_A_WORKER, 1.into()));
        }
        if let Some(caller) = self.caller() {
            headers.insert(ON_BEHALF_OF, serde_json::json!(caller).to_string().try_into().map_err(Error::invalid)?);
        }
        let response = self.exchange(way, &call.method, &call.path, headers, call.body.clone().into()).await?;
        let status = response.status();
        if status.is_success() {
            return Ok(response.into_body());
        }
        let failure = serde_json::from_slice::<Failure>(&read_all(api, response.into_body()).await?);
        Err(failure.map_or_else(|_| Error::unavailable(format!("{api} answered {status}")), |failure| failure.error))
    }

    async fn exchange(
        &self,
        Way { api, via, most_relays }: &Way,
        method: &Method,
        path: &str,
        headers: HeaderMap,
        body: Body,
    ) -> Result<http::Response<Body>> {
        let request = http::Request::builder().method(method);
        let request = headers.iter().fold(request, |request, (name, value)| request.header(name, value));
        let malformed = |why| Error::invalid(format!("{api}: {why}"));
        match &self.shared.transport {
            Transport::Tls { pool, .. } => {
                let onward = || Onward { to: api.clone(), path: path.into(), most_relays: most_relays - 1 };
                let (next, path) = match via {
                    Some(relay) => (relay, Call::get(Onward::PATH).query(onward()).path),
                    None => (api, path.into()),
                };
                let request = request.uri(format!("{next}{path}"));
                let request = request.body(body).map_err(malformed)?;
                if let Some(routes) = self.own_routes_for(next, &request) {
                    return super::own_routes::call(routes, request).await;
                }
                let response = pool.request(request).await;
                Ok(response.map_err(|error| unreachable(next, &error))?.map(Body::new))
            }
            Transport::Embedded { router, .. } => {
                let request = request.uri(path).extension(self.clone()).body(body).map_err(malformed)?;
                let Ok(response) = router.clone().oneshot(request).await;
                Ok(response)
            }
        }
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
