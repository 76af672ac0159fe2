//! What clients may make a worker hold: connections, requests that are arriving or parsed, and answers that are leaving.
//!
//! Each has a share of the worker's memory. A route sees only whole requests, and is done once its answer is made, so no
//! turn at a route ever waits for a client's link. Calls between workers are bounded where they are made, and are not
//! held up here.

mod answers;
mod parsed;
mod seats;
mod uploads;

use std::sync::Arc;

pub(super) use answers::Answers;
use axum::{
    Router,
    body::{Body, HttpBody},
    extract::Request,
    http::{Method, header},
    response::{IntoResponse, Response},
};
use freewheel_node::MAX_BLOB_BYTES;
use futures::StreamExt;
use parsed::Parsed;
pub(super) use parsed::Share;
pub(super) use seats::Seat;
use seats::Seats;
use tower::ServiceExt;
use uploads::Uploads;

use super::MAX_JSON_BYTES;
use crate::{Error, Result, client::FROM_A_WORKER, json::Onward};

/// A request or an answer up to this size is covered by its connection's seat.
const SMALL_BYTES: usize = 64 << 10;

/// The routes that may be posted as much as a block.
const BULKY: [&str; 4] = ["/v1/checks", "/v1/exports", "/v1/flows", "/v1/zone-budgets"];

pub(super) struct Admission {
    seats: Seats,
    uploads: Uploads,
    parsed: Parsed,
    pub answers: Arc<Answers>,
    most_block_bytes: usize,
}

impl Admission {
    pub fn new(memory_bytes: usize) -> Self {
        Self {
            seats: Seats::new(memory_bytes),
            uploads: Uploads::new(memory_bytes / 16),
            parsed: Parsed::new(memory_bytes / 8, memory_bytes / 2),
            answers: Arc::new(Answers::new(memory_bytes / 8)),
            // A block is held twice while its chunks are joined.
            most_block_bytes: MAX_BLOB_BYTES.min(memory_bytes / 3),
        }
    }

    /// Answers a request that has shown the token.
    pub async fn serve(&self, seat: &Seat, request: Request, router: Router) -> Response {
        // A full worker is still alive, and a client that took it for dead would give up the calls that it has there.
        if request.headers().contains_key(FROM_A_WORKER) || request.uri().path() == "/v1/health" {
            return router.oneshot(request).await.into_response();
        }
        let answer = self.serve_client(seat, request, router).await;
        answer.unwrap_or_else(|refusal| ([(header::CONNECTION, "close")], refusal).into_response())
    }

    async fn serve_client(&self, seat: &Seat, request: Request, router: Router) -> Result<Response> {
        self.seats.take(seat)?;
        let (mut head, body) = request.into_parts();
        let takes_a_block = head.method == Method::PUT || BULKY.contains(&head.uri.path());
        let (body, _held) = if head.uri.path() == Onward::PATH || body.is_end_stream() {
            (body, None)
        } else {
            let most_bytes = if takes_a_block { self.most_block_bytes } else { MAX_JSON_BYTES };
            let (bytes, held) = self.uploads.receive(body, most_bytes).await?;
            let kind = head.headers.get(header::CONTENT_TYPE).and_then(|kind| kind.to_str().ok());
            let is_json = kind.is_some_and(|kind| kind.to_ascii_lowercase().contains("json"));
            let share = if is_json { self.parsed.make_room_for(&bytes).await? } else { Share::default() };
            head.extensions.insert(share.clone());
            (bytes.into(), Some((held, share)))
        };
        let Ok(response) = router.oneshot(Request::from_parts(head, body)).await;

        let (mut head, body) = response.into_parts();
        let body = match body.size_hint().exact() {
            Some(length) if length > SMALL_BYTES as u64 => {
                head.headers.insert(header::CONTENT_LENGTH, length.into());
                let bytes = axum::body::to_bytes(body, usize::MAX).await.map_err(Error::unavailable)?;
                Body::from_stream(futures::stream::iter(self.answers.hold(bytes)))
            }
            None if head.headers.get(header::CONTENT_TYPE).is_some_and(|kind| kind == "text/event-stream") => {
                let place = self.seats.admit_watcher()?;
                Body::from_stream(body.into_data_stream().inspect(move |_| _ = place.num_permits()))
            }
            _ => body,
        };
        Ok(Response::from_parts(head, body))
    }
}
