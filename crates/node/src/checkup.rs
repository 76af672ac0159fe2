//! What an operator would check by hand on a worker's machine: its disk, its processor, its certificate, and its paths
//! to other workers and to each member of etcd.

use std::{
    io::{self, Write},
    net::SocketAddr,
    path::{Path, PathBuf},
    time::{Duration, Instant},
};

use freewheel_model::Hash;
use tokio::{sync::Mutex, task::JoinHandle, time::timeout_at};

use crate::{Handle, NodeOptions, etcd, gateways::Knock, runtime::present_speed, storage::passed_over};

/// Time enough to issue new certificates.
const CERTIFICATE_NOTICE: Duration = Duration::from_secs(30 * 24 * 3600);

const PATIENCE: Duration = Duration::from_secs(3);

/// A disk that hangs keeps the thread that touches it, so only one does at a time.
static DISK_TURN: Mutex<()> = Mutex::const_new(());

pub struct Checkup {
    /// The identity of the cluster that it belongs to.
    pub cluster: Hash,
    pub disk: io::Result<Disk>,
    /// How fast it can compute just now. It is 0 if even the measurement took too long.
    pub speed: f64,
    /// Those of the peers that it was asked about to which it could not connect.
    pub out_of_reach: Vec<SocketAddr>,
    /// Those of the other sites.
    pub gateways: Vec<Knock>,
    /// Whether the other workers will still accept this one's certificate in 30 days.
    pub certificate_lasts: bool,
    /// How long a linearizable read takes through each member, connecting included, or why it failed.
    pub etcd: Vec<(SocketAddr, Result<Duration, String>)>,
    /// Whether some member says that etcd has reached its quota.
    pub etcd_is_full: bool,
    /// Whether the nearest member holds so much that new work is refused.
    pub etcd_is_half_full: bool,
}

pub struct Disk {
    pub free_bytes: u64,
    pub total_bytes: u64,
    /// How long it took to sync one small file.
    pub sync: Duration,
    /// Copies of the catalog with changes that a restore has left out.
    pub passed_over: Vec<PathBuf>,
}

impl Checkup {
    /// Returns within a few seconds, whatever hangs.
    pub async fn of(worker: &Handle, options: &NodeOptions, peers: &[SocketAddr]) -> Self {
        let deadline = tokio::time::Instant::now() + PATIENCE;
        let cluster = worker.cluster();
        let probe = |&member| (member, tokio::spawn(etcd::time_a_read(options.clone(), cluster, member)));
        let probes: Vec<_> = options.etcd.iter().map(probe).collect();
        let ask = |&member| tokio::spawn(etcd::is_full(options.credentials.clone(), member));
        let alarms: Vec<_> = options.etcd.iter().map(ask).collect();
        let was_short = worker.found_etcd_short_of_space();
        let measure = |&member| tokio::spawn(etcd::is_half_full(options.credentials.clone(), member, was_short));
        let measurement = options.etcd.first().map(measure);
        let call = |&peer| {
            let routes = options.credentials.routes().clone();
            (peer, tokio::spawn(async move { routes.connect(peer).await.is_ok() }))
        };
        let calls: Vec<_> = peers.iter().map(call).collect();
        let (folder, taken_over) = (options.folder.clone(), options.take_over.clone());
        let disk = async {
            let turn = DISK_TURN.lock().await;
            tokio::task::spawn_blocking(move || (examine_disk(&folder, &taken_over), turn).0).await?
        };
        let hung = || io::Error::other(format!("it has not answered for {} s", PATIENCE.as_secs()));
        let threads = worker.threads();
        let (gateways, disk, speed) = tokio::join!(
            options.credentials.routes().knock(PATIENCE),
            timeout_at(deadline, disk),
            by(deadline, tokio::task::spawn_blocking(move || present_speed(threads)))
        );
        let (disk, speed) = (disk.unwrap_or_else(|_| Err(hung())), speed.unwrap_or(0.0));
        let (mut etcd, mut out_of_reach) = (Vec::new(), Vec::new());
        for (peer, call) in calls {
            out_of_reach.extend((by(deadline, call).await != Some(true)).then_some(peer));
        }
        for (member, probe) in probes {
            etcd.push((member, by(deadline, probe).await.unwrap_or_else(|| Err("timed out".into()))));
        }
        let mut etcd_is_full = false;
        for alarm in alarms {
            etcd_is_full |= by(deadline, alarm).await == Some(true);
        }
        let etcd_is_half_full = match measurement {
            Some(measurement) => by(deadline, measurement).await == Some(true),
            None => false,
        };
        let certificate_lasts = options.credentials.lasts(CERTIFICATE_NOTICE);
        Self { cluster, disk, speed, out_of_reach, gateways, certificate_lasts, etcd, etcd_is_full, etcd_is_half_full }
    }
}

/// A task's result, if it has one by the deadline. It is not left running after that.
async fn by<T>(deadline: tokio::time::Instant, mut task: JoinHandle<T>) -> Option<T> {
    let result = timeout_at(deadline, &mut task).await;
    task.abort();
    result.ok()?.ok()
}

fn examine_disk(folder: &Path, taken_over: &[PathBuf]) -> io::Result<Disk> {
    let (space, started) = (rustix::fs::statvfs(folder)?, Instant::now());
    let mut file = tempfile::NamedTempFile::new_in(folder)?.into_file();
    file.write_all(&[0; 4096]).and_then(|()| file.sync_all())?;
    let (free_bytes, total_bytes) = (space.f_bavail * space.f_frsize, space.f_blocks * space.f_frsize);
    let folders = taken_over.iter().map(PathBuf::as_path).chain([folder]);
    Ok(Disk {
        free_bytes,
        total_bytes,
        sync: started.elapsed(),
        passed_over: folders.flat_map(passed_over::kept_in).collect(),
    })
}
