//! What an operator would check by hand on a worker's machine: its disk, its certificate, and each member of etcd.

use std::{
    io::{self, Write},
    net::SocketAddr,
    path::Path,
    time::{Duration, Instant},
};

use crate::{NodeOptions, etcd};

/// Time enough to issue new certificates.
const CERTIFICATE_NOTICE: Duration = Duration::from_secs(30 * 24 * 3600);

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
    pub async fn of(options: &NodeOptions) -> Self {
        let probe = |&member| (member, tokio::spawn(etcd::time_a_read(options.credentials.clone(), member)));
        let probes: Vec<_> = options.etcd.iter().map(probe).collect();
        let folder = options.folder.clone();
        let disk = tokio::task::spawn_blocking(move || examine_disk(&folder)).await;
        let mut etcd = Vec::new();
        for (member, probe) in probes {
            etcd.push((member, probe.await.unwrap_or_else(|stopped| Err(stopped.to_string()))));
        }
        let disk = disk.unwrap_or_else(|stopped| Err(io::Error::other(stopped)));
        Self { disk, certificate_lasts: options.credentials.lasts(CERTIFICATE_NOTICE), etcd }
    }
}

fn examine_disk(folder: &Path) -> io::Result<Disk> {
    let (space, started) = (rustix::fs::statvfs(folder)?, Instant::now());
    let mut file = tempfile::tempfile_in(folder)?;
    file.write_all(&[0; 4096]).and_then(|()| file.sync_all())?;
    let (free_bytes, total_bytes) = (space.f_bavail * space.f_frsize, space.f_blocks * space.f_frsize);
    Ok(Disk { free_bytes, total_bytes, sync: started.elapsed() })
}
