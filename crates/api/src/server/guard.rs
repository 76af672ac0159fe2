//! What every request and response passes through.

use axum::{
    extract::{Request, State},
    http::{StatusCode, header},
    middleware::Next,
    response::{IntoResponse, Response},
};
use freewheel_model::Hash;

use crate::{Error, ErrorKind};

/// Hashes are compared, so the time that it takes says nothing about the token.
pub(super) async fn require_token(State(expected): State<Hash>, request: Request, next: Next) -> Response {
    let header = request.headers().get(header::AUTHORIZATION);
    let token = header.and_then(|header| header.as_bytes().strip_prefix(b"Bearer "));
    if token.is_some_and(|token| Hash::of(token) == expected) || request.uri().path() == "/v1/health" {
        return next.run(request).await;
    }
    let advice = "send `Authorization: Bearer TOKEN`, with the token from this cluster's credentials folder";
    ([(header::WWW_AUTHENTICATE, "Bearer")], Error::new(ErrorKind::Unauthorized, advice)).into_response()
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
