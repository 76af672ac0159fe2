//! What an operator would check by hand on a worker's machine: its disk, its certificate, and each member of etcd.

use std::{
    io::{self, Write},
    net::SocketAddr,
    path::Path,
    time::{Duration, Instant},
};

use tokio::{sync::Mutex, time::timeout_at};

use crate::{NodeOptions, etcd};

/// Time enough to issue new certificates.
const CERTIFICATE_NOTICE: Duration = Duration::from_secs(30 * 24 * 3600);

const PATIENCE: Duration = Duration::from_secs(3);

/// A disk that hangs keeps the thread that touches it, so only one does at a time.
static DISK_TURN: Mutex<()> = Mutex::const_new(());

pub struct Checkup {
    pub disk: io::Result<Disk>,
    /// Whether the other workers will still accept this one's certificate in 30 days.
    pub certificate_lasts: bool,
    /// How long a linearizable read takes through each member, connecting included, or why it failed.
    pub etcd: Vec<(SocketAddr, Result<Duration, String>)>,
}

pub struct Disk {
    pub free_bytes: u64,
    pub total_bytes: u64,
    /// How long it took to sync one small file.
    pub sync: Duration,
}

impl Checkup {
    /// Returns within a few seconds, whatever hangs.
    pub async fn of(options: &NodeOptions) -> Self {
        let deadline = tokio::time::Instant::now() + PATIENCE;
        let probe = |&member| (member, tokio::spawn(etcd::time_a_read(options.credentials.clone(), member)));
        let probes: Vec<_> = options.etcd.iter().map(probe).collect();
        let folder = options.folder.clone();
        let disk = async {
            let turn = DISK_TURN.lock().await;
            tokio::task::spawn_blocking(move || (examine_disk(&folder), turn).0).await?
        };
        let hung = || io::Error::other(format!("it has not answered for {} s", PATIENCE.as_secs()));
        let disk = timeout_at(deadline, disk).await.unwrap_or_else(|_| Err(hung()));
        let mut etcd = Vec::new();
        for (member, probe) in probes {
            let read = timeout_at(deadline, probe).await.ok().and_then(Result::ok);
            etcd.push((member, read.unwrap_or_else(|| Err("timed out".into()))));
        }
        Self { disk, certificate_lasts: options.credentials.lasts(CERTIFICATE_NOTICE), etcd }
    }
}

fn examine_disk(folder: &Path) -> io::Result<Disk> {
    let (space, started) = (rustix::fs::statvfs(folder)?, Instant::now());
    let mut file = tempfile::NamedTempFile::new_in(folder)?.into_file();
    file.write_all(&[0; 4096]).and_then(|()| file.sync_all())?;
    let (free_bytes, total_bytes) = (space.f_bavail * space.f_frsize, space.f_blocks * space.f_frsize);
    Ok(Disk { free_bytes, total_bytes, sync: started.elapsed() })
}
