//! Running one worker of a cluster.

use std::{
    fs,
    mem::ManuallyDrop,
    net::{SocketAddr, ToSocketAddrs},
    num::NonZero,
    path::{Path, PathBuf},
    time::{Duration, Instant},
};

use freewheel_api::Server;
use freewheel_node::{Credentials, Error, NodeOptions, etcd::holds_a_cluster, is_seen_to_be_empty};
use freewheel_protocol::StoreDistance;
use futures::FutureExt;
use serde_json::json;
use tokio::{
    net::TcpListener,
    signal::unix::{SignalKind, signal},
    task::spawn_blocking,
    time::sleep,
};
use tracing::level_filters::LevelFilter;

use crate::{
    cluster_file::{ClusterFile, Whereabouts, check_is_ours, known_as},
    connection::seconds,
    display::Output,
    exit::{Context, Exit, Failure, Result},
    logs,
};

/// Run one worker: one for each machine, which uses all the cores that it is given
#[derive(clap::Args)]
#[command(after_help = "\
Examples:
  freewheel worker --cluster /etc/freewheel/cluster.toml
  freewheel worker --site north --data /var/lib/freewheel/0 --credentials /etc/freewheel \\
      --listen 10.1.0.5:7700 --api-listen 10.1.0.5:7701 \\
      --etcd 10.1.0.2:2379,10.2.0.2:2379,10.3.0.2:2379

On SIGTERM it hands over its work and data before it exits, and only status 0 says that it has.
On SIGINT it stops at once, which is safe too. FREEWHEEL_LOG=debug makes it say more.")]
pub struct Worker {
    /// The file that describes the sites
    #[arg(long, env = "FREEWHEEL_CLUSTER", value_name = "FILE", required_unless_present = "data")]
    cluster: Option<PathBuf>,
    /// For several workers on a machine: which this is, counting from 0. It picks the ports and the folder.
    /// Without it the worker has slot 0, and takes over the folders of the other slots that are not running
    #[arg(long, value_name = "N", conflicts_with = "data")]
    slot: Option<u16>,
    /// How many threads to compute on [default: its cores and its quota, shared with other workers on the same cores]
    #[arg(long, env = "FREEWHEEL_THREADS", value_name = "N")]
    threads: Option<usize>,
    /// Workers that can fail together share this name [default: found by address, or without a file the host's name]
    #[arg(long, env = "FREEWHEEL_MACHINE")]
    machine: Option<String>,
    /// Machines that can fail together share this name [default: its machine's rack in the cluster file, or none]
    #[arg(long, env = "FREEWHEEL_RACK")]
    rack: Option<String>,
    /// Keep results on two machines of their site, and not three. Give it to every worker of a site or to none
    // It gains a third of the disk that results take at their own sites. It is off by default because ten of a thousand
    // machines then take a result from its site 21% of the time, and not 0.2% (journal/spares.md). Turn it on if the disks
    // are themselves replicated.
    #[arg(long, env = "FREEWHEEL_NO_THIRD_COPIES")]
    no_third_copies: bool,
    /// The most that copies of results may take of each link between sites. With 0 they stay at their own. Give every
    /// worker the same [default: as in the cluster file, or 160]
    #[arg(long, env = "FREEWHEEL_OFF_SITE_MBIT", value_name = "MBIT/S")]
    off_site_mbit: Option<f64>,
    /// Begins every key in etcd, so that clusters can share it
    #[arg(long, default_value = "freewheel/")]
    prefix: String,
    /// The least time between a job's checkpoints
    #[arg(long, value_name = "SECONDS", default_value = "5", value_parser = seconds)]
    checkpoint_interval: Duration,
    /// How long to take over reading and checking all of its data, which it does over and over
    #[arg(long, value_name = "SECONDS", default_value = "21600", value_parser = seconds)]
    scrub_interval: Duration,
    /// How long a site may be silent, or unable to store, before the work that waits for it moves to the others
    /// [default: as long as the move would take, from 5 to 300]
    #[arg(long, env = "FREEWHEEL_RELOCATE_AFTER", value_name = "SECONDS", value_parser = seconds)]
    relocate_after: Option<Duration>,
    /// The most memory to take. It also keeps within its control groups, its ulimits and its share of the machine
    // It gains a limit that the worker keeps within from the start. It is off by default because a worker reads its
    // control groups, its ulimits and its machine for itself. Turn it on if anything but the kernel kills by size.
    // Without it such a limit is learnt from being killed: a job with a fifth of the memory that it needed was refused
    // after 19 s and 39 kills (journal/room.md). The same case with the flag is not measured there.
    #[arg(long, env = "FREEWHEEL_MEMORY_MB", value_name = "MB")]
    memory_mb: Option<u32>,
    /// Run jobs strictly in turn and in order, whatever their priority. Give it to every worker or to none
    // It gains a strict order, and the whole cluster for each job. It is off by default because a paused job then holds
    // up all the others, and a job of 0.06 s once waited 28 s behind another (journal/sharing.md). Turn it on if jobs
    // must end in the order in which they came. No gain was measured, and no page of the journal is about this flag.
    #[arg(long, env = "FREEWHEEL_ONE_JOB_AT_A_TIME")]
    one_job_at_a_time: bool,
    /// How long to spend on handing over after SIGTERM
    #[arg(long, value_name = "SECONDS", default_value = "60", value_parser = seconds)]
    drain_limit: Duration,
    /// The server behind this site's s3:// stores [default: the site's in the cluster file, or $AWS_ENDPOINT_URL]
    #[arg(long, value_name = "URL")]
    s3_endpoint: Option<String>,
    /// Folders or s3:// prefixes in which it reads stores for named users, besides those in the cluster file
    #[arg(long, env = "FREEWHEEL_USERS_READ", value_name = "PLACE")]
    users_read: Vec<String>,
    /// The same, for those in which it also writes for them. In both, {user} stands for the token's name
    #[arg(long, env = "FREEWHEEL_USERS_WRITE", value_name = "PLACE")]
    users_write: Vec<String>,
    /// How to write logs, which go to standard error
    #[arg(long, value_name = "FORMAT", default_value = "text")]
    log_format: logs::Format,
    #[command(flatten)]
    by_hand: ByHand,
}

#[derive(clap::Args)]
#[command(next_help_heading = "Without a cluster file")]
struct ByHand {
    /// A folder for this worker alone, on a local disk
    #[arg(long, value_name = "DIR", requires_all = ["site", "etcd", "credentials"])]
    data: Option<PathBuf>,
    /// The folders of earlier workers of this machine. Their data moves into --data, and they leave the cluster
    #[arg(long, value_name = "DIR", num_args = 1.., requires = "data")]
    take_over: Vec<PathBuf>,
    /// Workers at one site share a fast network
    #[arg(long, env = "FREEWHEEL_SITE")]
    site: Option<String>,
    /// Where it listens for other workers
    #[arg(long, value_name = "IP:PORT", default_value = "127.0.0.1:7700", value_parser = address, requires = "data")]
    listen: SocketAddr,
    /// Where they reach it, if that differs
    #[arg(long, value_name = "IP:PORT", value_parser = address, requires = "data")]
    advertise: Option<SocketAddr>,
    /// Where it listens for clients. They read and write blocks directly, so they must reach every worker
    #[arg(long, value_name = "IP:PORT", default_value = "127.0.0.1:7701", value_parser = address, requires = "data")]
    api_listen: SocketAddr,
    /// etcd's members, that of this site first
    #[arg(long, value_name = "IP:PORT,..", value_delimiter = ',', value_parser = address, requires = "data")]
    etcd: Vec<SocketAddr>,
    /// The folder that `freewheel authority` made
    #[arg(long, env = "FREEWHEEL_CREDENTIALS", value_name = "DIR")]
    credentials: Option<PathBuf>,
}

/// How many machines must have something before it counts as stored.
const COPIES: usize = 2;
/// How long a worker with an empty folder tries to join after SIGTERM.
const EMPTY_WORKERS_PATIENCE: Duration = Duration::from_secs(30);

pub(super) fn host_name() -> Result<String> {
    fs::read_to_string("/proc/sys/kernel/hostname").trying_to("read the host's name; give --machine")
}

pub(super) fn address(text: &str) -> std::result::Result<SocketAddr, String> {
    let mut found =
        text.trim_start_matches("https://").trim_end_matches('/').to_socket_addrs().map_err(|why| why.to_string())?;
    found.next().ok_or_else(|| "that name has no address".into())
}

/// The folders beside that of slot 0 that are named as other slots' are.
fn other_slots(first: &Path) -> Vec<PathBuf> {
    let entries = first.parent().and_then(|machine| fs::read_dir(machine).ok()).into_iter().flatten().flatten();
    let slots = entries.filter_map(|entry| entry.file_name().to_str()?.parse::<NonZero<u16>>().ok());
    slots.map(|slot| first.with_file_name(slot.to_string())).collect()
}

impl Worker {
    fn whereabouts(&self) -> Result<Whereabouts> {
        let ByHand {
            data: Some(data), site: Some(site), credentials: Some(credentials), listen, api_listen, etcd, ..
        } = &self.by_hand
        else {
            let file = self.cluster.as_deref().expect("one or the other is required");
            return ClusterFile::read(file)?.whereabouts(
                self.by_hand.site.as_deref(),
                self.machine.as_deref(),
                self.slot.unwrap_or(0),
            );
        };

        Ok(Whereabouts {
            site: site.clone(),
            machine: self.machine.clone().map_or_else(host_name, Ok)?.trim().into(),
            has_etcd_at_its_site: false,
            rack: None,
            off_site_mbit: None,
            data: data.clone(),
            listen: *listen,
            api_listen: *api_listen,
            etcd: etcd.clone(),
            unknown_member: None,
            credentials: credentials.clone(),
            s3_endpoint: None,
            places: Default::default(),
            gateways: Default::default(),
        })
    }

    pub async fn run(self, output: Output) -> Result {
        let mut terminate = signal(SignalKind::terminate()).trying_to("listen for SIGTERM")?;
        logs::start(self.log_format, LevelFilter::INFO);
        let Whereabouts {
            site,
            machine,
            has_etcd_at_its_site,
            rack,
            off_site_mbit,
            data,
            listen,
            api_listen,
            etcd,
            unknown_member,
            credentials,
            s3_endpoint,
            mut places,
            gateways,
        } = self.whereabouts()?;
        places.read.extend_from_slice(&self.users_read);
        places.write.extend_from_slice(&self.users_write);
        places.allow()?;
        if let Some(url) = self.s3_endpoint.clone().or(s3_endpoint) {
            freewheel_layered::use_s3_endpoint(url);
        }
        let is_alone = self.by_hand.data.is_none() && self.slot.is_none();
        let take_over = if is_alone { other_slots(&data) } else { self.by_hand.take_over.clone() };
        let Self { prefix, checkpoint_interval, scrub_interval, by_hand: ByHand { advertise, .. }, .. } = self;
        let private = [credentials.clone(), data.clone()];
        let credentials = Credentials::load(&credentials)?.through(&gateways);
        if let Some(why) = unknown_member {
            // A new cluster begins only with every member's word.
            if !data.exists() && !holds_a_cluster(&credentials, &etcd, &prefix).await {
                return Err(Failure::failed(why));
            }
            tracing::warn!("going on without a member of etcd: {why}");
        }

        let listener = TcpListener::bind(api_listen).await.trying_to(format_args!("listen on {api_listen}"))?;
        let mut api = listener.local_addr().trying_to("find the API's port")?;
        if api.ip().is_unspecified() {
            api.set_ip(advertise.unwrap_or(listen).ip());
        }
        let api = known_as(&gateways, &site, api)?;
        let advertise = Some(known_as(&gateways, &site, advertise.unwrap_or(listen))?).filter(|&it| it != listen);
        if !gateways.is_empty() && !data.exists() {
            check_is_ours(advertise.unwrap_or(listen), &gateways, &credentials).await?;
        }
        let store_distance = match etcd.iter().any(|member| member.ip() == advertise.unwrap_or(listen).ip()) {
            true => StoreDistance::OnItsMachine,
            false if has_etcd_at_its_site => StoreDistance::AtItsSite,
            false => StoreDistance::Unknown,
        };
        let options = NodeOptions {
            store_distance,
            listen,
            advertise,
            site,
            machine,
            is_named_after_its_host: self.machine.is_none() && self.by_hand.data.is_some(),
            rack: self.rack.or(rack).unwrap_or_default(),
            api: format!("https://{api}"),
            folder: data,
            take_over,
            credentials,
            etcd,
            prefix,
            copies: COPIES,
            makes_third_copies: !self.no_third_copies,
            off_site_bytes_per_s: self
                .off_site_mbit
                .or(off_site_mbit)
                .map_or(NodeOptions::OFF_SITE_BYTES_PER_S, |mbit| mbit * 1e6 / 8.0),
            threads: self.threads,
            checkpoint_interval,
            scrub_interval,
            relocate_after: self.relocate_after,
            one_job_at_a_time: self.one_job_at_a_time,
            memory_bytes: self.memory_mb.map(|mb| u64::from(mb) * 1_000_000),
        };
        let (drain_limit, folder) = (self.drain_limit, options.folder.clone());
        let terminated = async move {
            terminate.recv().await;
            tracing::info!("draining, on SIGTERM");
            Instant::now()
        };
        let terminated = terminated.shared();
        let out_of_time = terminated.clone().then(|at| sleep(drain_limit.saturating_sub(at.elapsed()))).shared();
        let too_late = |obstacle: Option<String>| {
            let why = obstacle.map(|obstacle| format!(", and {obstacle}")).unwrap_or_default();
            Failure::from(Error::NotDrained(format!("--drain-limit has passed{why}")))
        };
        // One that has not joined must go on starting. Even if its folder is empty, its real one may be on a disk that is
        // not mounted, which only the roster can tell. But it is not kept for long over that.
        let waits_in_vain = async {
            terminated.clone().await;
            sleep(EMPTY_WORKERS_PATIENCE).await;
            if !spawn_blocking(move || is_seen_to_be_empty(&folder)).await.unwrap_or(false) {
                std::future::pending().await
            }
        };
        let awaits_an_operator = async {
            terminated.clone().await;
            _ = freewheel_node::etcd::why_waiting().wait_for(Option::is_some).await;
        };
        // Dropping either would wait for the disk.
        let mut starting = ManuallyDrop::new(Box::pin(freewheel_node::start(options.clone())));
        let worker = tokio::select! {
            worker = starting.as_mut() => ManuallyDrop::new(worker?),
            never = freewheel_api::refuse_while_waiting(&listener, &options.credentials) => match never {},
            () = awaits_an_operator => return Err(Error::NotDrained("it was waiting for an upgrade, or for `freewheel init`".into()).into()),
            () = waits_in_vain => return Err(Error::NotDrained("it could not join, to learn whether it had another".into()).into()),
            () = out_of_time.clone() => return Err(too_late(None)),
        };

        freewheel_layered::limit_memory(freewheel_node::memory_limit(options.memory_bytes));
        for folder in private {
            freewheel_layered::keep_stores_apart_from(&folder)
                .trying_to(format_args!("examine {}", folder.display()))?;
        }
        // This thread serves the API, and a submitted job should not wait for a sweep to end.
        freewheel_node::wake_promptly();
        let (server, config) = (Server::new((*worker).clone(), options), worker.config());
        let ready = json!({ "id": config.id, "site": config.site, "machine": config.machine, "api": config.api });
        output.notice(&ready, || {
            format!("Worker {} is ready at {}, with its API at {}\n", config.id, config.site, config.api)
        });
        let drain = terminated.then(async |_| {
            let drained = worker.drain_for_now().await;
            server.linger().await;
            drained
        });
        tokio::select! {
            biased;
            error = worker.failed() => Err(error.into()),
            drained = drain => Ok(drained.map(|()| Exit::Done)?),
            () = server.serve(listener) => Ok(Exit::Done),
            () = out_of_time => Err(too_late(worker.obstacle_to_draining().await)),
        }
    }
}
