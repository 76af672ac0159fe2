//! The routes behind TLS and a token.

use std::{sync::Arc, time::Duration};

use axum::{Extension, Router, middleware};
use freewheel_model::Hash;
use freewheel_node::{Handle, NodeOptions};
use hyper_util::{
    rt::{TokioIo, TokioTimer},
    service::TowerToHyperService,
};
use tokio::{
    net::{TcpListener, TcpStream},
    sync::Semaphore,
    time::{sleep, timeout},
};
use tokio_rustls::TlsAcceptor;

use super::{Gateway, feeder::feed_series, guard, page, router};
use crate::{Access, Client};

/// Further connections wait in the kernel's queue.
const MAX_CONNECTIONS: usize = 512;
const HANDSHAKE_LIMIT: Duration = Duration::from_secs(10);
const IDLE_LIMIT: Duration = Duration::from_secs(30);

pub struct Server {
    gateway: Arc<Gateway>,
    client: Client,
    router: Router,
    tls: TlsAcceptor,
}

impl Server {
    /// A server for the worker that was started with these options.
    pub fn new(handle: Handle, options: NodeOptions) -> Self {
        let credentials = &options.credentials.clone();
        let own_client = Client::new(vec![handle.config().api.clone()], &Access::from(credentials));
        let token = Hash::of(credentials.token().as_bytes());
        let gateway = Gateway::new(handle);
        let router = router(gateway.clone())
            .layer(Extension(own_client.clone()))
            .layer(Extension(Arc::new(options)))
            .layer(middleware::from_fn_with_state(token, guard::require_token))
            .merge(page::router());
        Self { gateway, client: own_client, router, tls: credentials.api_server().into() }
    }

    /// Serves until a client has had the worker drained.
    pub async fn serve(&self, listener: TcpListener) {
        tokio::select! {
            () = self.accept(listener) => {}
            () = feed_series(self.gateway.clone(), self.client.clone()) => {}
            // The pause lets the answer out.
            () = self.gateway.drained.notified() => sleep(Duration::from_millis(200)).await,
        }
    }

    async fn accept(&self, listener: TcpListener) {
        let room = Arc::new(Semaphore::new(MAX_CONNECTIONS));
        while let Ok(place) = room.clone().acquire_owned().await {
            match listener.accept().await {
                Ok((socket, peer)) => {
                    let conversation = converse(socket, self.tls.clone(), self.router.clone());
                    tokio::spawn(async move {
                        if let Err(error) = conversation.await {
                            tracing::debug!(%peer, %error, "a client's connection broke");
                        }
                        drop(place);
                    });
                }
                Err(error) => {
                    tracing::warn!(%error, "cannot accept a client");
                    sleep(Duration::from_millis(100)).await;
                }
            }
        }
    }
}

async fn converse(socket: TcpStream, tls: TlsAcceptor, router: Router) -> Result<(), tower::BoxError> {
    socket.set_nodelay(true)?;
    let stream = TokioIo::new(timeout(HANDSHAKE_LIMIT, tls.accept(socket)).await??);
    let mut http = hyper::server::conn::http1::Builder::new();
    http.timer(TokioTimer::new()).header_read_timeout(IDLE_LIMIT);
    Ok(http.serve_connection(stream, TowerToHyperService::new(router)).await?)
}
