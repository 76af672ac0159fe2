//! The routes behind TLS and a token.

use std::{
    net::IpAddr,
    sync::{
        Arc, Mutex,
        atomic::{AtomicBool, Ordering::Relaxed},
    },
    time::{Duration, Instant},
};

use axum::{Extension, Router, body::Body, middleware};
use freewheel_node::{
    Handle, NodeOptions, Strangers,
    containment::{Suspect, contain_future},
};
use futures::FutureExt;
use hyper::{Request, body::Incoming, service::service_fn};
use hyper_util::rt::{TokioIo, TokioTimer};
use tokio::{
    net::{TcpListener, TcpStream},
    time::{sleep, timeout},
};
use tokio_rustls::TlsAcceptor;
use tower::{BoxError, ServiceExt};

use super::{
    Gateway,
    admission::{Admission, Seat},
    chores::do_chores,
    commissions::do_commissions,
    doorman::{self, Doorman},
    page,
    pauses::{Arrival, Pauses},
    relay, router,
};
use crate::{Access, Client, client::FROM_A_WORKER};

/// What a stranger can make us hold by a request that never ends.
const MAX_BUFFER_BYTES: usize = 128 << 10;
const HANDSHAKE_LIMIT: Duration = Duration::from_secs(10);
const IDLE_LIMIT: Duration = Duration::from_secs(30);
/// A client that takes nothing of its answer for so long loses its connection, and with it its seat.
const UNREAD_LIMIT: Duration = Duration::from_secs(300);

pub struct Server {
    gateway: Arc<Gateway>,
    client: Client,
    admission: Arc<Admission>,
    router: Router,
    tls: TlsAcceptor,
    doorman: Arc<Doorman>,
}

impl Server {
    /// A server for the worker that was started with these options.
    pub fn new(handle: Handle, options: NodeOptions) -> Self {
        let credentials = &options.credentials.clone();
        let own_client = Client::new(vec![handle.config().api.clone()], &Access::from(credentials));
        let gateway = Gateway::new(handle, Some(own_client.clone()));
        let doorman = Doorman::new(credentials.token(), gateway.clone(), own_client.clone());
        let admission = Arc::new(Admission::new(freewheel_layered::memory_limit() as usize));
        let router = router(gateway.clone())
            .merge(relay::router(gateway.clone()))
            .layer(Extension(admission.answers.clone()))
            .layer(Extension(Arc::new(options)))
            .layer(middleware::from_fn_with_state(doorman.clone(), doorman::require_token))
            .layer(middleware::from_fn_with_state(gateway.handle.config().id.0, super::guard::require_to_be_meant))
            .merge(page::router());
        Self { gateway, client: own_client, admission, router, tls: credentials.api_server().into(), doorman }
    }

    /// Serves until a client has had the worker drained.
    pub async fn serve(&self, listener: TcpListener) {
        tokio::select! {
            () = self.accept(listener) => {}
            () = do_chores(self.gateway.clone(), self.client.clone()) => {}
            () = do_commissions(self.gateway.clone(), self.client.clone()) => {}
            () = self.gateway.handle.stay_on_the_roster() => {}
            // The pause lets the answer out.
            () = self.gateway.drained.notified() => sleep(Duration::from_millis(200)).await,
        }
    }

    /// For a worker that has drained on a signal. A client that asked for that too would take a closed port for a failure.
    pub async fn linger(&self) {
        if self.gateway.was_asked_to_drain.load(std::sync::atomic::Ordering::Relaxed) {
            sleep(super::gateway::PATIENCE).await;
        }
    }

    async fn accept(&self, listener: TcpListener) {
        let (mut strangers, pauses) = (Strangers::default(), Pauses::watch());
        let dating = middleware::map_request_with_state(pauses.clone(), super::pauses::has_just_arrived);
        let _own_routes = self.client.enter_directly(self.router.clone().layer(dating));
        loop {
            match listener.accept().await {
                Ok((socket, peer)) => {
                    let (doorman, admission, is_known) =
                        (self.doorman.clone(), self.admission.clone(), Arc::new(AtomicBool::new(false)));
                    let caller = Arc::new(Caller {
                        doorman,
                        address: peer.ip(),
                        is_known: is_known.clone(),
                        admission,
                        seat: Seat::default(),
                    });
                    let first = Arrival { after: Instant::now(), pauses: pauses.clone() };
                    let conversation = converse(socket, self.tls.clone(), self.router.clone(), caller, first);
                    let task = tokio::spawn(async move {
                        // An answer that is streamed is made here, after its handler has returned.
                        if let Ok(Err(error)) = contain_future(Suspect::Nobody, conversation).await {
                            tracing::debug!(%peer, %error, "a client's connection broke");
                        }
                    });
                    strangers.add(peer.ip(), task.abort_handle(), is_known);
                }
                Err(error) => {
                    strangers.dismiss_one();
                    tracing::warn!(%error, "cannot accept a client");
                    sleep(Duration::from_millis(100)).await;
                }
            }
        }
    }
}

/// The other end of one connection. It is a *stranger* until it has shown the token, and then takes a client's seat.
struct Caller {
    doorman: Arc<Doorman>,
    address: IpAddr,
    is_known: Arc<AtomicBool>,
    admission: Arc<Admission>,
    seat: Seat,
}

async fn converse(
    socket: TcpStream,
    tls: TlsAcceptor,
    router: Router,
    caller: Arc<Caller>,
    first: Arrival,
) -> Result<(), BoxError> {
    socket.set_nodelay(true)?;
    #[cfg(target_os = "linux")]
    socket2::SockRef::from(&socket).set_tcp_user_timeout(Some(UNREAD_LIMIT))?;
    let stream = TokioIo::new(timeout(HANDSHAKE_LIMIT, tls.accept(socket)).await??);
    let previous = Mutex::new(first.after);
    let answer = service_fn(move |mut request: Request<Incoming>| {
        let after = std::mem::replace(&mut *previous.lock().expect("nothing panics under this lock"), Instant::now());
        request.extensions_mut().insert(Arrival { after, ..first.clone() });
        let (caller, router) = (caller.clone(), router.clone());
        async move {
            request.extensions_mut().insert(caller.address);
            // Whether a worker lives is answered at once, whatever has become of etcd.
            let user = caller.doorman.identify(request.headers());
            let user = if doorman::asks_for_health(&request) { user.now_or_never() } else { Some(user.await) };
            let Some(Ok(user)) = user else {
                user.and_then(Result::err).map(|refusal| request.extensions_mut().insert(refusal));
                return router.oneshot(request).await;
            };
            if user.is_some() {
                request.headers_mut().remove(FROM_A_WORKER);
            }
            caller.is_known.store(true, Relaxed);
            Ok(caller.admission.serve(&caller.seat, request.map(Body::new), router).await)
        }
    });
    let mut http = hyper::server::conn::http1::Builder::new();
    http.timer(TokioTimer::new()).header_read_timeout(IDLE_LIMIT).max_buf_size(MAX_BUFFER_BYTES);
    Ok(http.serve_connection(stream, answer).await?)
}
