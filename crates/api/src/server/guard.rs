//! What every request and response passes through.

use std::net::SocketAddr;

use axum::{
    body::{Body, HttpBody},
    extract::{Request, State},
    http::{StatusCode, header},
    middleware::Next,
    response::{IntoResponse, Response},
};
use freewheel_layered::Rights;
use freewheel_node::{
    containment::{Suspect, contain_future},
    gateways::is_alias,
};

use super::{MAX_JSON_BYTES, rights::within};
use crate::{Error, Result, advancing::while_advancing};

/// A handler that panics or stands still answers with the reason, and a request that keeps crashing this worker is refused.
pub(super) async fn contain_failures(request: Request, next: Next) -> Result<Response> {
    let (head, mut body) = request.into_parts();
    let (mut text, length) = (Default::default(), body.size_hint().exact());
    // A block is not waited for, since its route decides when there is memory for it.
    let is_json = head.headers.get(header::CONTENT_TYPE).is_some_and(|kind| kind == "application/json");
    if is_json && head.method == "POST" && length.is_some_and(|length| length <= MAX_JSON_BYTES as u64) {
        let broken = |why| Error::unavailable(format!("the request broke off: {why}"));
        text = axum::body::to_bytes(body, MAX_JSON_BYTES).await.map_err(broken)?;
        // A file that Windows saved may be posted as it is.
        body = Body::from(text.slice_ref(text.strip_prefix("\u{feff}".as_bytes()).unwrap_or(&text)));
    }
    // A worker's calls to itself have its address in their URI, and their repeats may be served by any other.
    let line = format!("{} {:?} {length:?}", head.method, head.uri.path_and_query());
    let suspect = Suspect::request(&[line.as_bytes(), &text]);
    Ok(while_advancing(contain_future(suspect, next.run(Request::from_parts(head, body)))).await??)
}

/// The same for the work that a handler leaves to its answer's body, which is made once the handler has returned.
pub(super) fn still_contained<T>(work: impl Future<Output = Result<T>>) -> impl Future<Output = Result<T>> {
    let (suspect, work) = (Suspect::of_this_thread(), within(Rights::of_this_thread(), work));
    async move { while_advancing(contain_future(suspect, work)).await?? }
}

/// A client that is wrong about its own site reaches another worker with the same private address, and could drain that.
pub(super) async fn require_to_be_meant(
    State(me): State<SocketAddr>,
    request: Request,
    next: Next,
) -> Result<Response> {
    let meant = request.headers().get(header::HOST).and_then(|host| host.to_str().ok()?.parse().ok());
    if meant.is_some_and(|meant| is_alias(meant) && meant.ip() != me.ip()) {
        return Err(Error::invalid(
            "a call has reached a worker of another site than was meant; --near or FREEWHEEL_SITE must be the site that \
             this computer is in",
        ));
    }
    Ok(next.run(request).await)
}

/// Gives the framework's own refusals, such as of a malformed body, the same shape as ours.
pub(super) async fn errors_in_json(response: Response) -> Response {
    let status = response.status();
    let is_json = response.headers().get(header::CONTENT_TYPE).is_some_and(|kind| kind == "application/json");
    if is_json || !status.is_client_error() {
        return response;
    }
    let text = axum::body::to_bytes(response.into_body(), 1 << 16).await.unwrap_or_default();
    match status {
        StatusCode::NOT_FOUND | StatusCode::METHOD_NOT_ALLOWED => {
            (status, Error::not_found("there is no such route; /v1/openapi.json lists them")).into_response()
        }
        _ => Error::invalid(String::from_utf8_lossy(&text)).into_response(),
    }
}
