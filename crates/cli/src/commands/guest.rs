//! Running a guest.

use std::{
    mem::ManuallyDrop,
    net::{IpAddr, SocketAddr},
    path::PathBuf,
    time::Duration,
};

use freewheel_node::{Credentials, GuestOptions};
use serde_json::json;
use tokio::signal::unix::{SignalKind, signal};
use tracing::level_filters::LevelFilter;

use super::worker::{address, host_name};
use crate::{
    cluster_file::ClusterFile,
    display::Output,
    exit::{Context, Exit, Failure, Result},
    logs,
};

/// Lend a scheduler's node to a site. It keeps nothing, and may go at any time
#[derive(clap::Args)]
#[command(after_help = "\
Examples:
  freewheel guest --cluster cluster.toml --site north
  freewheel guest --join 10.1.0.5:7700,10.1.0.6:7700 --credentials keys/

It needs only authority.pem, and the guest.pem and guest.key of `freewheel authority --guests`.
On SIGTERM it deletes its folder and exits with 0. To kill it is safe too.")]
pub struct Guest {
    /// The file that describes the sites. It need not name this machine
    #[arg(long, env = "FREEWHEEL_CLUSTER", value_name = "FILE", required_unless_present = "join")]
    cluster: Option<PathBuf>,
    /// The site whose fast network this machine is on [default: the file's only one]
    #[arg(long, env = "FREEWHEEL_SITE")]
    site: Option<String>,
    /// In place of a file: some workers of that site, at the addresses where they listen for each other
    #[arg(long, value_name = "IP:PORT,..", value_delimiter = ',', value_parser = address, requires = "credentials")]
    join: Vec<SocketAddr>,
    /// The folder with the guests' credentials [default: that of the cluster file]
    #[arg(long, env = "FREEWHEEL_CREDENTIALS", value_name = "DIR")]
    credentials: Option<PathBuf>,
    /// Where to cache its blocks, best on a local disk [default: $TMPDIR, or /tmp]
    #[arg(long, env = "FREEWHEEL_SCRATCH", value_name = "DIR")]
    scratch: Option<PathBuf>,
    /// Where the site's workers and its other guests reach it [default: the address from which it reaches them]
    #[arg(long, value_name = "IP")]
    address: Option<IpAddr>,
    /// The port on which they do [default: any that is free]
    #[arg(long)]
    port: Option<u16>,
    /// The name by which it is shown [default: the host's]
    #[arg(long, env = "FREEWHEEL_MACHINE")]
    machine: Option<String>,
    /// How many threads to compute on [default: its cores and its quota, shared with other workers on the same cores]
    #[arg(long, env = "FREEWHEEL_THREADS", value_name = "N")]
    threads: Option<usize>,
    /// The most memory to take. It also keeps within its control groups, its ulimits and its share of the machine
    // Off by default: see `Worker::memory_mb`.
    #[arg(long, env = "FREEWHEEL_MEMORY_MB", value_name = "MB")]
    memory_mb: Option<u32>,
    /// How to write logs, which go to standard error
    #[arg(long, value_name = "FORMAT", default_value = "text")]
    log_format: logs::Format,
}

/// A disk that hangs must not keep the node from its scheduler.
const LONGEST_TIDYING: Duration = Duration::from_secs(10);

impl Guest {
    fn options(self) -> Result<GuestOptions> {
        let (join, credentials) = match (self.cluster.filter(|_| self.join.is_empty()), self.credentials) {
            (Some(file), credentials) => {
                let file = ClusterFile::read(&file)?;
                (file.workers_at(self.site.as_deref())?, credentials.unwrap_or(file.credentials))
            }
            (None, credentials) => (self.join, credentials.expect("--join requires it")),
        };
        let credentials = Credentials::load_as_guest(&credentials).map_err(|why| {
            Failure::bad_input(format!("{why}; `freewheel authority --guests` makes a guest's credentials"))
        })?;
        Ok(GuestOptions {
            join,
            address: self.address,
            port: self.port.unwrap_or(0),
            machine: self.machine.map_or_else(host_name, Ok)?.trim().into(),
            scratch: self.scratch.unwrap_or_else(std::env::temp_dir),
            credentials,
            threads: self.threads,
            memory_bytes: self.memory_mb.map(|mb| u64::from(mb) * 1_000_000),
        })
    }

    pub async fn run(self, output: Output) -> Result {
        let mut terminate = signal(SignalKind::terminate()).trying_to("listen for SIGTERM")?;
        logs::start(self.log_format, LevelFilter::INFO);
        let guest = tokio::select! {
            // Dropping it would wait for its tasks.
            guest = freewheel_node::Guest::start(self.options()?) => ManuallyDrop::new(guest?),
            _ = terminate.recv() => return Ok(Exit::Done),
        };
        let config = guest.worker.config();
        let ready = json!({ "id": config.id, "site": config.site, "machine": config.machine });
        output.notice(&ready, || format!("Guest {} is ready at {}\n", config.id, config.site));
        let outcome = tokio::select! {
            error = guest.failed() => Err(error.into()),
            _ = terminate.recv() => Ok(Exit::Done),
        };
        let (done, tidied) = tokio::sync::oneshot::channel();
        std::thread::spawn(move || {
            guest.leave();
            done.send(())
        });
        tokio::time::timeout(LONGEST_TIDYING, tidied).await.ok();
        outcome
    }
}
