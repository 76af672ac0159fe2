//! Getting into another site, by whichever of its gateways works.
//!
//! A gateway that hangs or has lost power breaks no connection. So while a process has tunnels to a site with several, it
//! listens to the *pulse* of each, and gives up the tunnels of one that is silent while another is not.

use std::{
    hash::{BuildHasher, RandomState},
    io::{self, ErrorKind},
    net::SocketAddr,
    sync::{
        Arc, Mutex, Weak,
        atomic::{AtomicUsize, Ordering::Relaxed},
    },
    time::{Duration, Instant},
};

use hyper::StatusCode;
use tokio::{
    io::{AsyncReadExt, AsyncWriteExt},
    net::TcpStream,
    sync::{Notify, mpsc},
    task::JoinSet,
    time::{sleep, timeout},
};

use super::{
    Wire,
    heads::{self, AUTHORIZATION, BEAT, IMPATIENT, MOST_HEADERS, PULSE, Pass},
};
use crate::transport::{Patience, tune};

/// How long a gateway has before the next is tried as well.
const ATTEMPT_GAP: Duration = Duration::from_millis(400);
/// Silence is measured in another gateway's beats. So neither a cut link nor a pause of this process looks like it.
///
/// Two round trips are allowed besides, for a beat to be sent again. etcd's members must have connected anew within a
/// second in all, or they hold an election, which may take two more.
const MOST_MISSED_BEATS: usize = 3;
const PULSE_TIMEOUT: Duration = Duration::from_secs(3);

pub struct Site {
    pub name: String,
    pub gateways: Vec<Gateway>,
    pass: Pass,
    /// The gateway that last worked.
    favourite: AtomicUsize,
    /// The tasks that listen to the pulses. Each tunnel keeps them running.
    watch: Mutex<Weak<JoinSet<()>>>,
}

pub struct Gateway {
    /// A host and a port.
    pub address: String,
    silence: Arc<Notify>,
}

struct Beat {
    gateway: usize,
    /// How many beats may be missed, going by the time that this gateway took to answer.
    allowance: usize,
}

impl Site {
    pub fn new(name: &str, addresses: &[String], pass: Pass) -> Self {
        let gateway = |address: &String| Gateway { address: address.clone(), silence: Arc::default() };
        let favourite = (RandomState::new().hash_one(name) as usize % addresses.len()).into();
        let gateways = addresses.iter().map(gateway).collect();
        Self { name: name.into(), gateways, pass, favourite, watch: Mutex::default() }
    }

    /// Fails with `ConnectionRefused` only if the target itself refuses. It has no time limit.
    pub async fn tunnel(self: &Arc<Self>, target: SocketAddr, patience: Patience) -> io::Result<Wire> {
        let impatience = if patience == Patience::Short { format!("{IMPATIENT}: 1\r\n") } else { String::new() };
        let request = format!("CONNECT {target} HTTP/1.1\r\nhost: {target}\r\n{impatience}");
        let (mut attempts, mut turn) = (JoinSet::new(), self.favourite.load(Relaxed));
        let mut failures = vec![None; self.gateways.len()];
        while let Some(at) =
            (turn..).map(|at| at % failures.len()).take(failures.len()).find(|&at| failures[at].is_none())
        {
            let (site, request) = (self.clone(), request.clone());
            attempts.spawn(async move { (at, site.ask(at, &request).await) });
            turn = at + 1;
            let Ok(Some(ended)) = timeout(ATTEMPT_GAP, attempts.join_next()).await else { continue };
            match ended? {
                (at, Ok(stream)) => return Ok(self.watched(at, stream)),
                (_, Err(error)) if error.kind() == ErrorKind::ConnectionRefused => return Err(error),
                (at, Err(error)) => failures[at] = Some(format!("{}: {error}", self.gateways[at].address)),
            }
        }
        let failures = Vec::from_iter(failures.into_iter().flatten()).join("; ");
        Err(io::Error::other(format!("no gateway of {} passes the call on ({failures})", self.name)))
    }

    pub async fn pulse(&self, at: usize) -> io::Result<TcpStream> {
        self.ask(at, &format!("GET {PULSE} HTTP/1.1\r\nhost: {}\r\n", self.gateways[at].address)).await
    }

    async fn ask(&self, at: usize, request: &str) -> io::Result<TcpStream> {
        // As words alone, or a gateway that refuses would be taken for a target that does.
        let connected = TcpStream::connect(&self.gateways[at].address).await;
        let mut stream = connected.map_err(|error| io::Error::other(error.to_string()))?;
        tune(&stream)?;
        stream.write_all(format!("{request}{AUTHORIZATION}: {}\r\n\r\n", self.pass.header()).as_bytes()).await?;
        let (head, mut headers) = (heads::read(&mut stream).await?, [httparse::EMPTY_HEADER; MOST_HEADERS]);
        let mut answer = httparse::Response::new(&mut headers);
        let status = answer.parse(&head).ok().and_then(|_| StatusCode::from_u16(answer.code?).ok());
        Err(io::Error::other(match status {
            Some(StatusCode::OK) => return Ok(stream),
            Some(StatusCode::BAD_GATEWAY) => return Err(ErrorKind::ConnectionRefused.into()),
            Some(StatusCode::GATEWAY_TIMEOUT) => "it cannot reach that machine",
            Some(StatusCode::FORBIDDEN) => "its cluster file does not have that machine and port at its site",
            Some(StatusCode::PROXY_AUTHENTICATION_REQUIRED) => "it has another authority.pem",
            Some(StatusCode::SERVICE_UNAVAILABLE) => "it has too many connections",
            _ => "that is not a gateway of Freewheel's",
        }))
    }

    fn watched(self: &Arc<Self>, at: usize, stream: TcpStream) -> Wire {
        if self.gateways.len() == 1 {
            return stream.into();
        }
        self.favourite.store(at, Relaxed);
        let mut current = self.watch.lock().unwrap();
        let watch = current.upgrade().unwrap_or_else(|| Arc::new(self.begin_watch()));
        *current = Arc::downgrade(&watch);
        let silence = self.gateways[at].silence.clone().notified_owned();
        Wire::until(stream, async move {
            silence.await;
            drop(watch);
        })
    }

    fn begin_watch(self: &Arc<Self>) -> JoinSet<()> {
        let (heard, beats) = mpsc::channel(1);
        let mut tasks = JoinSet::from_iter((0..self.gateways.len()).map(|at| self.clone().listen(at, heard.clone())));
        tasks.spawn(self.clone().judge(beats));
        tasks
    }

    async fn listen(self: Arc<Self>, at: usize, heard: mpsc::Sender<Beat>) {
        loop {
            let asked = Instant::now();
            if let Ok(Ok(mut pulse)) = timeout(PULSE_TIMEOUT, self.pulse(at)).await {
                let allowance = MOST_MISSED_BEATS + asked.elapsed().div_duration_f64(BEAT).ceil() as usize;
                // Beats that were held up and come together count as one.
                while let Ok(Ok(1..)) = timeout(PULSE_TIMEOUT, pulse.read(&mut [0; 1024])).await {
                    heard.send(Beat { gateway: at, allowance }).await.ok();
                    sleep(BEAT * 3 / 4).await;
                }
            }
            sleep(BEAT).await;
        }
    }

    async fn judge(self: Arc<Self>, mut beats: mpsc::Receiver<Beat>) {
        // For each gateway, how many beats each has had since its own last.
        let mut missed = vec![vec![0; self.gateways.len()]; self.gateways.len()];
        let mut least = usize::MAX;
        while let Some(Beat { gateway: beating, allowance }) = beats.recv().await {
            // A gateway that was starting when it was asked took longer than the link does.
            least = least.min(allowance);
            missed[beating].fill(0);
            for (at, missed) in missed.iter_mut().enumerate() {
                missed[beating] += 1;
                if missed[beating] >= least {
                    missed.fill(0);
                    self.favourite.compare_exchange(at, beating, Relaxed, Relaxed).ok();
                    tracing::debug!("gateway {} of {} is silent", self.gateways[at].address, self.name);
                    self.gateways[at].silence.notify_waiters();
                }
            }
        }
    }
}
