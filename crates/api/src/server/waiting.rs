//! The API of a worker that waits for `freewheel init` or an upgrade. It refuses at once, so that clients turn to another.

use std::{convert::Infallible, time::Duration};

use axum::{http::header, response::IntoResponse};
use freewheel_model::Hash;
use freewheel_node::{Credentials, etcd::why_waiting};
use hyper::{Request, body::Incoming, server::conn::http1, service::service_fn};
use hyper_util::rt::TokioIo;
use tokio::{
    net::TcpListener,
    task::JoinSet,
    time::{sleep, timeout},
};
use tokio_rustls::TlsAcceptor;

use crate::Error;

const MOST_CALLERS: usize = 256;
const CALL_LIMIT: Duration = Duration::from_secs(2);
/// It cannot check named tokens, and machines' names are not for strangers.
const FOR_ANYBODY: &str = "this worker waits until its cluster has been founded or upgraded";

/// Never returns. The listener is left alone while the worker is starting for any other reason.
pub async fn refuse_while_waiting(listener: &TcpListener, credentials: &Credentials) -> Infallible {
    let (tls, mut why, mut calls) = (TlsAcceptor::from(credentials.api_server()), why_waiting(), JoinSet::new());
    let token = Hash::of(format!("Bearer {}", credentials.token()).as_bytes());
    loop {
        let reason = why.borrow_and_update().clone();
        let accepted = tokio::select! {
            accepted = listener.accept(), if reason.is_some() && calls.len() < MOST_CALLERS => accepted,
            _ = why.changed() => continue,
            Some(_) = calls.join_next() => continue,
        };
        let (Ok((socket, _)), Some(reason)) = (accepted, reason) else {
            sleep(Duration::from_millis(100)).await;
            continue;
        };
        let refuse = service_fn(move |request: Request<Incoming>| {
            let shown = request.headers().get(header::AUTHORIZATION).map(|it| Hash::of(it.as_bytes()));
            let refusal = Error::unavailable(if shown == Some(token) { &reason } else { FOR_ANYBODY });
            std::future::ready(Ok::<_, Infallible>(refusal.into_response()))
        });
        let handshake = tls.accept(socket);
        calls.spawn(timeout(CALL_LIMIT, async move {
            let stream = TokioIo::new(handshake.await.ok()?);
            http1::Builder::new().keep_alive(false).serve_connection(stream, refuse).await.ok()
        }));
    }
}
