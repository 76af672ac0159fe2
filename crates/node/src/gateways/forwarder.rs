//! A gateway itself. It holds no key and no state, and connects callers only to the targets that it was given.

#[cfg(any(test, feature = "fuzzing"))]
pub mod fuzzing;

use std::{
    collections::HashMap,
    convert::Infallible,
    io::{self, ErrorKind},
    net::{IpAddr, SocketAddr},
    sync::{Arc, Mutex, RwLock},
    time::Duration,
};

use freewheel_model::Hash;
use hyper::StatusCode;
use rustix::process::{Resource, getrlimit};
use tokio::{
    io::{AsyncRead, AsyncWrite, AsyncWriteExt},
    net::{TcpListener, TcpStream},
    time::{sleep, timeout},
};

use super::{
    Routes, Wire,
    heads::{self, AUTHORIZATION, BEAT, IMPATIENT, MOST_HEADERS, PULSE},
};
use crate::transport::{self, Patience, SILENCE_TIMEOUT, Strangers};

const BACKLOG: u32 = 4096;
const HEAD_TIMEOUT: Duration = Duration::from_secs(5);
/// Each has two files and 16 kB of buffers.
const MOST_SEATS: u64 = 16_384;
/// How long one direction of a tunnel may outlast the other.
const LINGER: Duration = Duration::from_secs(10);

/// Where to connect, by the address that a caller asks for.
pub type Targets = HashMap<SocketAddr, SocketAddr>;

pub struct Forwarder {
    listener: TcpListener,
    routes: Routes,
    targets: RwLock<Targets>,
    seats: Mutex<Seats>,
}

/// A caller that has shown its pass needs one.
struct Seats {
    free: u64,
    taken: HashMap<IpAddr, u64>,
}

struct Seat(Arc<Forwarder>, IpAddr);

enum Wish {
    Pulse,
    Tunnel(SocketAddr, Patience),
}

impl Forwarder {
    pub fn bind(address: SocketAddr, routes: Routes, targets: Targets) -> io::Result<Arc<Self>> {
        transport::allow_many_connections();
        // Strangers may have a quarter of the files.
        let seats = getrlimit(Resource::Nofile).current.map_or(MOST_SEATS, |files| MOST_SEATS.min(files / 3));
        Self::with_seats(address, routes, targets, seats)
    }

    pub(super) fn with_seats(
        address: SocketAddr,
        routes: Routes,
        targets: Targets,
        free: u64,
    ) -> io::Result<Arc<Self>> {
        let (listener, seats) = (transport::bind(address)?.listen(BACKLOG)?, Seats { free, taken: HashMap::new() });
        Ok(Arc::new(Self { listener, routes, targets: targets.into(), seats: seats.into() }))
    }

    pub fn address(&self) -> SocketAddr {
        self.listener.local_addr().expect("it is bound")
    }

    /// By which a program that knows of HTTP's proxies can use it.
    pub fn proxy_url(&self) -> String {
        format!("http://{}@{}", self.routes.pass.user_and_password(), self.address())
    }

    /// Tunnels that are open stay so.
    pub fn set_targets(&self, targets: Targets) {
        *self.targets.write().unwrap() = targets;
    }

    pub async fn serve(self: Arc<Self>) -> Infallible {
        let mut strangers = Strangers::default();
        loop {
            match self.listener.accept().await {
                Ok((stream, caller)) => {
                    let admission = tokio::spawn(self.clone().admit(stream, caller.ip()));
                    strangers.add(caller.ip(), admission.abort_handle(), Arc::default());
                }
                Err(error) => {
                    strangers.dismiss_one();
                    tracing::warn!("cannot accept a connection: {error}");
                    sleep(Duration::from_millis(50)).await;
                }
            }
        }
    }

    async fn admit(self: Arc<Self>, mut stream: TcpStream, caller: IpAddr) -> io::Result<()> {
        transport::tune(&stream)?;
        let head = timeout(HEAD_TIMEOUT, heads::read(&mut stream)).await??;
        match self.wish(&head).and_then(|wish| Ok((wish, self.seat(caller)?))) {
            Ok((wish, seat)) => {
                tokio::spawn(async move {
                    let ended = self.grant(wish, stream.into()).await;
                    tracing::debug!("the connection from {caller} has ended: {ended:?}");
                    drop(seat);
                });
                Ok(())
            }
            Err(refusal) => {
                tracing::debug!("refused {caller}: {refusal}");
                answer(&mut stream, refusal).await
            }
        }
    }

    fn wish(&self, head: &[u8]) -> Result<Wish, StatusCode> {
        let mut headers = [httparse::EMPTY_HEADER; MOST_HEADERS];
        let mut request = httparse::Request::new(&mut headers);
        request.parse(head).map_err(|_| StatusCode::BAD_REQUEST)?;
        let header = |name| request.headers.iter().find(|it| it.name.eq_ignore_ascii_case(name)).map(|it| it.value);
        // The time that it takes to compare hashes tells nothing of the pass.
        if header(AUTHORIZATION).map(Hash::of) != Some(Hash::of(self.routes.pass.header().as_bytes())) {
            return Err(StatusCode::PROXY_AUTHENTICATION_REQUIRED);
        }
        match request.method.zip(request.path) {
            Some(("GET", PULSE)) => Ok(Wish::Pulse),
            Some(("CONNECT", asked)) => {
                let target = asked.parse().ok().and_then(|asked| self.targets.read().unwrap().get(&asked).copied());
                let patience = header(IMPATIENT).map_or(Patience::Usual, |_| Patience::Short);
                Ok(Wish::Tunnel(target.ok_or(StatusCode::FORBIDDEN)?, patience))
            }
            _ => Err(StatusCode::BAD_REQUEST),
        }
    }

    /// No address gets more seats than it leaves to the others.
    fn seat(self: &Arc<Self>, caller: IpAddr) -> Result<Seat, StatusCode> {
        let Seats { free, taken } = &mut *self.seats.lock().unwrap();
        if taken.get(&caller).unwrap_or(&0) >= free {
            return Err(StatusCode::SERVICE_UNAVAILABLE);
        }
        *free -= 1;
        *taken.entry(caller).or_default() += 1;
        Ok(Seat(self.clone(), caller))
    }

    async fn grant(&self, wish: Wish, mut caller: Wire) -> io::Result<()> {
        let Wish::Tunnel(target, patience) = wish else {
            caller.give_up_after(LINGER);
            answer(&mut caller, StatusCode::OK).await?;
            loop {
                caller.write_all(b".").await?;
                sleep(BEAT).await;
            }
        };
        let target = match self.routes.connect(target).await.map_err(|error| error.kind()) {
            Ok(target) => target,
            Err(ErrorKind::ConnectionRefused) => return answer(&mut caller, StatusCode::BAD_GATEWAY).await,
            Err(_) => return answer(&mut caller, StatusCode::GATEWAY_TIMEOUT).await,
        };
        if patience == Patience::Short {
            target.give_up_after(SILENCE_TIMEOUT);
        }
        answer(&mut caller, StatusCode::OK).await?;
        let ((from_caller, to_caller), (from_target, to_target)) = (tokio::io::split(caller), tokio::io::split(target));
        let (inward, outward) = (pass_on(from_caller, to_target), pass_on(from_target, to_caller));
        tokio::pin!(inward, outward);
        tokio::select! {
            ended = &mut inward => ended.and(timeout(LINGER, outward).await?),
            ended = &mut outward => ended.and(timeout(LINGER, inward).await?),
        }
    }
}

impl Drop for Seat {
    fn drop(&mut self) {
        let Seats { free, taken } = &mut *self.0.seats.lock().unwrap();
        *free += 1;
        if let Some(held @ 2..) = taken.remove(&self.1) {
            taken.insert(self.1, held - 1);
        }
    }
}

async fn answer(caller: &mut (impl AsyncWrite + Unpin), status: StatusCode) -> io::Result<()> {
    caller.write_all(format!("HTTP/1.1 {status}\r\n\r\n").as_bytes()).await
}

/// A break is passed on as an end, after all that came before it. TLS tells the two apart.
async fn pass_on(mut from: impl AsyncRead + Unpin, mut to: impl AsyncWrite + Unpin) -> io::Result<()> {
    tokio::io::copy(&mut from, &mut to).await.and(to.shutdown().await)
}
