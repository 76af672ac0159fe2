//! Calls to whichever member of etcd answers, the nearest first, over connections that are kept warm.

use std::{
    net::SocketAddr,
    sync::{Arc, Mutex},
    time::{Duration, Instant},
};

use bytes::Bytes;
use http_body_util::{BodyExt, Full, Limited};
use hyper::client::conn::http1::{self, SendRequest};
use hyper_util::rt::TokioIo;
use serde::{Serialize, de::DeserializeOwned};
use tokio::time::timeout;

use crate::{Credentials, transport};

/// Longer than an election, so that most calls which meet one still learn their outcome.
const CALL_TIMEOUT: Duration = Duration::from_millis(2500);
const CONNECT_TIMEOUT: Duration = Duration::from_millis(1500);
/// Large calls are given time to cross a slow link as well.
const SLOWEST_BYTES_PER_SECOND: f64 = 500e3;
const STALL_TIMEOUT: Duration = Duration::from_secs(5);
/// After a failure a member is asked last, for this many times as long as the failure wasted.
const DISGRACE: u32 = 8;
/// A worker makes so many calls at a time for its clients, and as many again that need no majority.
pub const CLIENT_CALLS_AT_ONCE: usize = 8;
/// Enough for all of those, since a new connection costs etcd far more than a call.
const MAX_IDLE_CONNECTIONS: usize = 2 * CLIENT_CALLS_AT_ONCE;
const MAX_RESPONSE_BYTES: usize = 512 << 20;

/// Whether a call that may have taken effect can be made again.
#[derive(Clone, Copy, PartialEq)]
pub enum Repeat {
    Harmless,
    Never,
}

#[derive(Debug, thiserror::Error)]
pub enum Failure {
    /// The call never left this process.
    #[error("{0} cannot be reached: {1}")]
    Unsent(SocketAddr, String),
    #[error("{0}: {1}")]
    Unknown(SocketAddr, String),
}

pub struct Gateway {
    /// The nearest first.
    pub endpoints: Vec<Endpoint>,
}

impl Gateway {
    pub fn new(credentials: &Credentials, members: &[SocketAddr]) -> Self {
        let endpoint = |&address| {
            let connector = credentials.dialer();
            Endpoint { address, connector, idle: Mutex::default(), disgrace_ends: Arc::default() }
        };
        Self { endpoints: members.iter().map(endpoint).collect() }
    }

    /// The same members, on connections of its own. What either learns of a failed member, both know.
    pub fn with_other_connections(&self) -> Self {
        let endpoint = |it: &Endpoint| {
            let (connector, disgrace_ends) = (it.connector.clone(), it.disgrace_ends.clone());
            Endpoint { address: it.address, connector, idle: Mutex::default(), disgrace_ends }
        };
        Self { endpoints: self.endpoints.iter().map(endpoint).collect() }
    }

    /// The member that a call would go to first.
    pub fn best(&self) -> &Endpoint {
        self.endpoints.iter().min_by_key(|endpoint| endpoint.disgraced_until()).expect("there is at least one member")
    }

    pub async fn call<T: DeserializeOwned>(
        &self,
        method: &str,
        body: &impl Serialize,
        repeat: Repeat,
    ) -> Result<T, Failure> {
        let mut endpoints: Vec<_> =
            self.endpoints.iter().map(|endpoint| (endpoint.disgraced_until(), endpoint)).collect();
        endpoints.sort_by_key(|&(until, _)| until);
        let mut last = None;
        for (_, endpoint) in endpoints {
            match endpoint.call(method, body).await {
                Err(failure) if repeat == Repeat::Harmless || matches!(failure, Failure::Unsent(..)) => {
                    last = Some(failure)
                }
                ended => return ended,
            }
        }
        Err(last.expect("there is at least one member"))
    }
}

pub struct Endpoint {
    address: SocketAddr,
    connector: transport::Dialer,
    idle: Mutex<Vec<Connection>>,
    disgrace_ends: Arc<Mutex<Option<Instant>>>,
}

type Connection = SendRequest<Full<Bytes>>;
type Cause = Box<dyn std::error::Error + Send + Sync>;

impl Endpoint {
    fn disgraced_until(&self) -> Option<Instant> {
        self.disgrace_ends.lock().unwrap().filter(|&end| Instant::now() < end)
    }

    pub async fn call<T: DeserializeOwned>(&self, method: &str, body: &impl Serialize) -> Result<T, Failure> {
        self.call_within(method, body, CALL_TIMEOUT).await
    }

    pub async fn call_within<T: DeserializeOwned>(
        &self,
        method: &str,
        body: &impl Serialize,
        patience: Duration,
    ) -> Result<T, Failure> {
        let body = serde_json::to_vec(body).expect("calls have a JSON form");
        self.exchange(&format!("/v3/{method}"), body, patience, |text| Ok(serde_json::from_slice(text)?)).await
    }

    pub async fn metrics(&self) -> Result<String, Failure> {
        self.exchange("/metrics", Vec::new(), CALL_TIMEOUT, |text| Ok(String::from_utf8_lossy(text).into())).await
    }

    async fn exchange<T>(
        &self,
        path: &str,
        body: Vec<u8>,
        patience: Duration,
        parse: fn(&[u8]) -> Result<T, Cause>,
    ) -> Result<T, Failure> {
        let started = Instant::now();
        let answer = match self.connection().await {
            Ok(connection) => {
                let answer = async { parse(&self.post(connection, path, body, patience).await?) };
                answer.await.map_err(|cause| Failure::Unknown(self.address, cause.to_string()))
            }
            Err(cause) => Err(Failure::Unsent(self.address, cause.to_string())),
        };
        *self.disgrace_ends.lock().unwrap() = answer.is_err().then(|| Instant::now() + DISGRACE * started.elapsed());
        if answer.is_err() {
            // Whatever befell that connection has probably befallen the others.
            self.idle.lock().unwrap().clear();
        }
        answer
    }

    async fn connection(&self) -> Result<Connection, Cause> {
        while let Some(mut warm) = { self.idle.lock().unwrap().pop() } {
            if warm.ready().await.is_ok() {
                return Ok(warm);
            }
        }
        let dialling = transport::dial(&self.connector, self.address, Credentials::etcd_name());
        let stream = timeout(CONNECT_TIMEOUT, dialling).await.map_err(|_| "timed out")??;
        let (connection, socket) = http1::handshake(TokioIo::new(stream)).await?;
        tokio::spawn(socket);
        Ok(connection)
    }

    async fn post(
        &self,
        mut connection: Connection,
        path: &str,
        body: Vec<u8>,
        patience: Duration,
    ) -> Result<Vec<u8>, Cause> {
        let patience = patience + Duration::from_secs_f64(body.len() as f64 / SLOWEST_BYTES_PER_SECOND);
        let request = hyper::Request::post(path).header("host", self.address.to_string());
        let response = timeout(patience, connection.send_request(request.body(body.into())?)).await;
        let (head, body) = response.map_err(|_| "timed out")??.into_parts();

        let (mut body, mut text) = (Limited::new(body, MAX_RESPONSE_BYTES), Vec::new());
        while let Some(frame) = timeout(STALL_TIMEOUT, body.frame()).await.map_err(|_| "timed out")? {
            text.extend_from_slice(&frame?.into_data().unwrap_or_default());
        }
        if !head.status.is_success() {
            return Err(format!("{:.300}", String::from_utf8_lossy(&text).trim()).into());
        }
        let mut idle = self.idle.lock().unwrap();
        if idle.len() < MAX_IDLE_CONNECTIONS {
            idle.push(connection);
        }
        Ok(text)
    }
}
