//! A request that can be sent any number of times, to any worker.

use std::time::Duration;

use axum::http::Method;
use bytes::Bytes;
use serde::Serialize;

use super::detours::MOST_RELAYS;

/// How long a worker has to show that it lives, while a call waits for its answer.
const PROBE_LIMIT: Duration = Duration::from_secs(2);
/// A probe may have to queue behind blocks on a slow link.
pub(super) const BULK_PROBE_LIMIT: Duration = Duration::from_secs(8);

#[derive(Clone)]
pub(super) struct Call {
    pub method: Method,
    pub path: String,
    pub body: Bytes,
    pub content_type: &'static str,
    pub probe_limit: Duration,
    pub most_relays: u8,
}

impl Call {
    pub fn new(method: Method, path: impl Into<String>) -> Self {
        Self {
            method,
            path: path.into(),
            body: Bytes::new(),
            content_type: "application/json",
            probe_limit: PROBE_LIMIT,
            most_relays: MOST_RELAYS,
        }
    }

    pub fn get(path: impl Into<String>) -> Self {
        Self::new(Method::GET, path)
    }

    pub fn post(path: impl Into<String>, body: &impl Serialize) -> Self {
        Self {
            body: serde_json::to_vec(body).expect("requests have a JSON form").into(),
            ..Self::new(Method::POST, path)
        }
    }

    pub fn query(self, query: impl Serialize) -> Self {
        Self {
            path: format!("{}?{}", self.path, serde_urlencoded::to_string(query).expect("queries are flat")),
            ..self
        }
    }

    pub fn is_read(&self) -> bool {
        self.method == Method::GET
    }

    /// For a request that takes no detour, as when any other worker would do as well.
    pub fn direct(self) -> Self {
        Self { most_relays: 0, ..self }
    }

    /// For a request that keeps its worker busy.
    pub fn slow(self) -> Self {
        Self { probe_limit: BULK_PROBE_LIMIT, ..self }
    }

    /// For a request or an answer the size of a block.
    pub fn bulk(self, body: Bytes) -> Self {
        Self { body, content_type: "application/octet-stream", probe_limit: BULK_PROBE_LIMIT, ..self }
    }
}
