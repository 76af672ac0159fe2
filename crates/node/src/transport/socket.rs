//! TCP that notices a dead path within seconds, and a healed one within half a second.
//!
//! Left alone, TCP doubles its wait after each loss, so that it may sleep for minutes after a partition has ended.

use std::{
    io,
    net::SocketAddr,
    sync::Arc,
    time::{Duration, Instant},
};

use rustls::{ClientConfig, pki_types::ServerName};
use socket2::{SockRef, TcpKeepalive};
use tokio::{
    net::{TcpSocket, TcpStream},
    task::JoinSet,
    time::{interval, timeout},
};
use tokio_rustls::TlsConnector;

use crate::gateways::{Routes, Wire};

pub const HANDSHAKE_TIMEOUT: Duration = Duration::from_secs(10);
const ATTEMPT_GAP: Duration = Duration::from_millis(500);
/// Time for three retransmissions on a short path. A long one gets some round trips more.
pub const SILENCE_TIMEOUT: Duration = Duration::from_millis(1500);

pub type Outbound = tokio_rustls::client::TlsStream<Wire>;
pub type Inbound = tokio_rustls::server::TlsStream<TcpStream>;

/// Whom to trust, what to present, and by which way.
#[derive(Clone)]
pub struct Dialer {
    pub tls: TlsConnector,
    pub routes: Routes,
}

impl From<Arc<ClientConfig>> for Dialer {
    fn from(tls: Arc<ClientConfig>) -> Self {
        Self { tls: tls.into(), routes: Routes::default() }
    }
}

#[derive(Clone, Copy, PartialEq)]
pub enum Patience {
    Usual,
    /// The connection breaks as soon as what it sends goes unanswered, so that a fresh one can be tried.
    Short,
}

pub fn bind(address: SocketAddr) -> io::Result<TcpSocket> {
    let socket = if address.is_ipv4() { TcpSocket::new_v4() } else { TcpSocket::new_v6() }?;
    socket.set_reuseaddr(true)?;
    socket.bind(address)?;
    Ok(socket)
}

/// The usual limit of 1,024 open files is too few for the lead of a large site.
pub fn allow_many_connections() {
    let mut limit = libc::rlimit { rlim_cur: 0, rlim_max: 0 };
    // SAFETY: both calls are given a pointer to an `rlimit` that outlives them.
    unsafe {
        if libc::getrlimit(libc::RLIMIT_NOFILE, &raw mut limit) == 0 {
            limit.rlim_cur = limit.rlim_max;
            libc::setrlimit(libc::RLIMIT_NOFILE, &raw const limit);
        }
    }
}

pub async fn dial(dialer: &Dialer, address: SocketAddr, name: ServerName<'static>) -> io::Result<Outbound> {
    dial_with(dialer, address, name, Patience::Usual).await
}

pub async fn dial_with(
    dialer: &Dialer,
    address: SocketAddr,
    name: ServerName<'static>,
    patience: Patience,
) -> io::Result<Outbound> {
    let dialled = Instant::now();
    let wire = dialer.routes.connect_with(address, patience).await?;
    let stream = timeout(HANDSHAKE_TIMEOUT, dialer.tls.connect(name, wire)).await??;
    if patience == Patience::Short {
        stream.get_ref().0.give_up_after(SILENCE_TIMEOUT + 2 * dialled.elapsed().min(SILENCE_TIMEOUT));
    }
    Ok(stream)
}

/// Makes fresh attempts while keeping the earlier ones, which on a long path are not lost but late.
pub async fn first_to_connect(address: SocketAddr) -> io::Result<TcpStream> {
    let (mut attempts, mut gaps) = (JoinSet::new(), interval(ATTEMPT_GAP));
    gaps.set_missed_tick_behavior(tokio::time::MissedTickBehavior::Delay);
    gaps.reset();
    loop {
        attempts.spawn(connect(address));
        tokio::select! {
            Some(ended) = attempts.join_next() => return ended?,
            _ = gaps.tick() => {}
        }
    }
}

async fn connect(address: SocketAddr) -> io::Result<TcpStream> {
    let stream = TcpStream::connect(address).await?;
    tune(&stream)?;
    Ok(stream)
}

pub fn tune(stream: &TcpStream) -> io::Result<()> {
    stream.set_nodelay(true)?;
    #[cfg(target_os = "linux")]
    super::resending::hasten(stream);
    // Frees the connections of peers that vanished without a word.
    let keepalive = TcpKeepalive::new().with_time(Duration::from_secs(60)).with_interval(Duration::from_secs(5));
    SockRef::from(stream).set_tcp_keepalive(&keepalive)
}
