//! The connections under a client's TLS: direct ones, or through a gateway of the worker's site.

use std::{
    task::{Context, Poll},
    time::Duration,
};

use axum::http::Uri;
use freewheel_node::gateways::{Routes, Wire, is_alias};
use futures::future::BoxFuture;
use hyper_util::{client::legacy::connect::HttpConnector, rt::TokioIo};
use tower::{BoxError, Service, ServiceExt};

/// A connection may be lost while its worker still answers on others.
const KEEPALIVE: Duration = Duration::from_secs(30);
const UNACKNOWLEDGED_LIMIT: Duration = Duration::from_secs(300);

#[derive(Clone)]
pub(super) struct Connector {
    tcp: HttpConnector,
    routes: Routes,
}

impl Connector {
    pub fn new(routes: Routes) -> Self {
        let mut tcp = HttpConnector::new();
        tcp.enforce_http(false);
        tcp.set_nodelay(true);
        tcp.set_keepalive(Some(KEEPALIVE));
        tcp.set_keepalive_interval(Some(KEEPALIVE));
        #[cfg(target_os = "linux")]
        tcp.set_tcp_user_timeout(Some(UNACKNOWLEDGED_LIMIT));
        Self { tcp, routes }
    }

    async fn connect(self, uri: Uri) -> Result<TokioIo<Wire>, BoxError> {
        let address = uri.authority().and_then(|authority| authority.as_str().parse().ok());
        let Some(alias) = address.filter(|&address| is_alias(address)) else {
            return Ok(TokioIo::new(self.tcp.oneshot(uri).await?.into_inner().into()));
        };
        let wire = self.routes.connect(alias).await?;
        wire.give_up_after(UNACKNOWLEDGED_LIMIT);
        Ok(TokioIo::new(wire))
    }
}

impl Service<Uri> for Connector {
    type Response = TokioIo<Wire>;
    type Error = BoxError;
    type Future = BoxFuture<'static, Result<TokioIo<Wire>, BoxError>>;

    fn poll_ready(&mut self, _: &mut Context) -> Poll<Result<(), BoxError>> {
        Poll::Ready(Ok(()))
    }

    fn call(&mut self, uri: Uri) -> Self::Future {
        Box::pin(self.clone().connect(uri))
    }
}
