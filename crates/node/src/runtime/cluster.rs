//! Starting a worker of a cluster.

use std::{net::SocketAddr, path::PathBuf, sync::Arc, time::Duration};

use freewheel_protocol::{Config, FolderRecord, Input, Registration, StoreDistance, WorkerId};
use tokio::sync::oneshot;

use super::{
    Handle, allowance, belonging,
    cores::{Cores, MOST_THREADS},
    driver::{Inbox, Instruments, launch},
    handle::ProtocolThread,
    inheritance::Inheritance,
    memory_limit,
    room::Surveyor,
    scheduling,
    services::{Services, Store},
    speed::Speedometer,
};
use crate::{
    Credentials, Error, Result,
    containment::{Recalled, recall_crashes},
    credentials::random,
    error::Context,
    etcd::{Etcd, Records, await_founding},
    storage::{Folder, Shelf, blobs_in, off_thread},
    transport::{self, Carriers, Transport},
};

/// Each has up to 160 MB of blobs on their way.
const MEMORY_PER_CARRIER: u64 = 1 << 30;

#[derive(Clone, Debug)]
pub struct NodeOptions {
    /// Where to listen for other workers. Port 0 picks a free one.
    pub listen: SocketAddr,
    /// Where other workers reach this one, if not at `listen`.
    pub advertise: Option<SocketAddr>,
    pub site: String,
    pub machine: String,
    /// Nobody has named its machine, so it goes by its host's name.
    pub is_named_after_its_host: bool,
    pub store_distance: StoreDistance,
    /// Empty if it has no name.
    pub rack: String,
    pub api: String,
    pub folder: PathBuf,
    /// The folders of the machine's earlier workers. What they hold moves into this one's, unless they are in use.
    pub take_over: Vec<PathBuf>,
    pub credentials: Credentials,
    /// The client addresses of etcd's members, the nearest first.
    pub etcd: Vec<SocketAddr>,
    /// Put before every key, so that clusters can share an etcd.
    pub prefix: String,
    pub copies: usize,
    pub makes_third_copies: bool,
    /// See [`Config::off_site_bytes_per_s`].
    pub off_site_bytes_per_s: f64,
    /// How many threads to compute on, if not as many as it has cores.
    pub threads: Option<usize>,
    pub checkpoint_interval: Duration,
    pub scrub_interval: Duration,
    pub relocate_after: Option<Duration>,
    // Off by default: see `Worker::one_job_at_a_time` in crates/cli/src/commands/worker.rs.
    pub one_job_at_a_time: bool,
    /// A limit on its memory, beside those that it can find for itself.
    // Off by default: see `Worker::memory_mb` in crates/cli/src/commands/worker.rs.
    pub memory_bytes: Option<u64>,
}

impl NodeOptions {
    pub const OFF_SITE_BYTES_PER_S: f64 = Config::OFF_SITE_BYTES_PER_S;

    fn check(&self, guest_of: &[WorkerId]) -> Result<()> {
        let is_name = |name: &str| (1..=255).contains(&name.len()) && !name.contains('/');
        let flaw = if self.advertise.unwrap_or(self.listen).ip().is_unspecified() {
            "a worker that listens on every address must also be told the one to advertise to the others"
        } else if !is_name(&self.site) || !is_name(&self.machine) {
            "the names of a site and a machine must have 1 to 255 characters, and no slash"
        } else if !self.rack.is_empty() && !is_name(&self.rack) {
            "the name of a rack must have at most 255 characters, and no slash"
        } else if !(self.off_site_bytes_per_s.is_finite() && self.off_site_bytes_per_s >= 0.0) {
            "the rate for copies to other sites must be 0 or more"
        } else if self.etcd.is_empty() && guest_of.is_empty() {
            "a worker needs the address of at least one member of etcd"
        } else if self.threads.is_some_and(|threads| !(1..=MOST_THREADS).contains(&threads)) {
            &format!("a worker can have 1 to {MOST_THREADS} threads")
        } else if self.copies == 0 {
            "at least one copy of the data must be kept"
        } else {
            return Ok(());
        };
        Err(Error::Invalid(flaw.into()))
    }
}

/// Checks the data folder, measures the machine and joins the cluster. Waits for as long as etcd cannot be reached.
pub async fn start(options: NodeOptions) -> Result<Handle> {
    set_going(options.clone(), Vec::new(), |carriers| open_services(options, carriers)).await
}

pub(super) type Opened = (WorkerId, FolderRecord, Services, Inbox);

/// Measures the machine while the services `open`.
pub(super) async fn set_going<F>(
    options: NodeOptions,
    guest_of: Vec<WorkerId>,
    open: impl FnOnce(Carriers) -> F,
) -> Result<Handle>
where
    F: Future<Output = Result<Opened>> + Send + 'static,
{
    options.check(&guest_of)?;
    let cores = Cores::claim(options.threads, memory_limit(options.memory_bytes));
    allowance::keep_within(options.memory_bytes, cores.most);
    let mut thread = ProtocolThread::spawn(cores.most)?;
    let width = cores.most.min((memory_limit(options.memory_bytes) / MEMORY_PER_CARRIER) as usize).max(1);
    let carriers = Carriers { runtime: thread.add_carriers(width)?, width };
    let (measured, speedometer) = oneshot::channel();
    let calibrate = move || {
        scheduling::give_way();
        // It begins again when another worker comes to share its cores.
        let attempt = |threads| Some((threads, Speedometer::calibrate(threads, || cores.threads() < threads)?));
        let found = std::iter::repeat_with(|| attempt(cores.threads())).find_map(|found| found);
        found.map(|(threads, speedometer)| measured.send((threads, speedometer, cores)).ok())
    };
    std::thread::Builder::new().name("compute".into()).spawn(calibrate).trying_to("start a thread")?;
    let opened = thread.runtime.spawn(open(carriers));
    let (id, folder, services, inbox) = opened.await.trying_to("start the worker")??;
    let (threads, speedometer, cores) = speedometer.await.trying_to("measure this machine's speed")?;

    let Recalled { of_tasks, has_just_crashed } = recall_crashes(&options.folder, memory_limit(options.memory_bytes));
    let worker = inbox.senders.completions.clone();
    let surveyor = Surveyor::start(options.folder.clone(), options.memory_bytes, has_just_crashed, worker)?;
    for (culprit, why) in of_tasks {
        inbox.senders.completions.send(Input::Crashed(culprit, why)).ok();
    }

    let NodeOptions { site, machine, api, copies, checkpoint_interval, scrub_interval, .. } = options;
    let (speed, nonce) = (speedometer.speed(), u64::from_le_bytes(random().0.as_chunks().0[0]));
    let config = Config {
        id,
        site,
        machine,
        rack: options.rack,
        api,
        guest_of,
        speed,
        threads,
        copies,
        makes_third_copies: options.makes_third_copies,
        off_site_bytes_per_s: options.off_site_bytes_per_s,
        checkpoint_interval,
        scrub_interval,
        relocate_after: options.relocate_after,
        recent_jobs: Config::RECENT_JOBS,
        one_job_at_a_time: options.one_job_at_a_time,
        folder,
        inode: belonging::inode_of(&options.folder),
        remembers_since: services.shelf.remembers_since(),
        voter_ids: services.shelf.voter_ids(),
        store_distance: options.store_distance,
        nonce,
        started_at: std::time::UNIX_EPOCH.elapsed().unwrap_or_default(),
    };
    tracing::info!(%id, config.site, config.machine, config.speed, threads, "the worker has started");
    launch(thread, config, services, inbox, Some(Instruments { speedometer, surveyor, cores }))
}

/// In its own folder, which may have lost its label, or in one that it is to take over.
fn has_blobs(options: &NodeOptions) -> bool {
    options.take_over.iter().chain([&options.folder]).any(|folder| blobs_in(folder).is_ok_and(|it| !it.is_empty()))
}

async fn open_services(options: NodeOptions, carriers: Carriers) -> Result<Opened> {
    let NodeOptions { listen, advertise, site, folder, credentials, etcd, prefix, .. } = options.clone();
    let folder = Folder::open(&folder, credentials.authority(), &site)?;
    let peers = credentials.among_peers()?;
    // Bound now to fail early, but refusing connections until the worker can answer them.
    let socket = transport::bind(listen).trying_to(format_args!("listen on {listen}"))?;
    let id = WorkerId::at(advertise.unwrap_or(socket.local_addr().trying_to("find the worker's own address")?));

    let NodeOptions { machine, api, store_distance, .. } = options.clone();
    let (record, voter_ids) = (FolderRecord { id: Some(folder.id()), ..FolderRecord::default() }, folder.voter_ids());
    let worker =
        Registration { id, site: site.clone(), machine, api, folder: record, inode: None, voter_ids, store_distance };
    let etcd = loop {
        if folder.store_identity().is_none() && !has_blobs(&options) {
            await_founding(&options, &worker, &folder).await?;
        }
        match Etcd::join(&credentials, &etcd, &prefix, folder.store_identity()).await {
            Err(Error::StoreRestored) => {
                Records::take_part(&options, &worker, &folder, &Inheritance::folders_in_reach(&options)).await?
            }
            Ok(joined) if joined.has_earlier_format() => {
                let succeeds = |roster| Inheritance::foreseen(&folder, id, &options, roster);
                Records::new(&credentials, &etcd, &prefix).await_upgrade(&worker, &folder, succeeds).await?;
            }
            joined => break Arc::new(joined?),
        }
    };
    belonging::check(&folder, id, &site, &etcd).await?;
    if options.is_named_after_its_host {
        belonging::check_host_name(&folder, id, &site, &options.machine, &etcd).await?;
    }
    belonging::keep_what_was_passed_over(&folder, &etcd).await?;
    let mut record = belonging::record_of(&folder, id, &etcd).await?;
    let (inbox, identity) = (Inbox::new(), etcd.identity());
    let completions = inbox.senders.completions.clone();
    let folder = Arc::new(off_thread(move || folder.adopt(identity)).await?);
    let inheritance = Inheritance::accept(folder.clone(), id, &options, &etcd).await?;
    record.replaced_at = record.replaced_at.max(inheritance.replaced_at());
    let folder = Arc::into_inner(folder).expect("it has been given back");
    // A worker must start even on a full disk.
    if let Err(error) = folder.note_record(record) {
        tracing::warn!("cannot write to {}: {error}", folder.path().display());
    }
    folder.keep_voter_ids().unwrap_or_else(|error| tracing::warn!("{error}"));
    let shelf = Arc::new(off_thread(move || Shelf::on_disk(folder, completions)).await?);
    let transport =
        Transport::new(id, &site, etcd.epoch(), &peers, shelf.clone(), inbox.senders.frames.clone(), carriers);
    transport.listen(socket, &peers).trying_to(format_args!("listen on {listen}"))?;
    let (etcd, store) = (etcd.clone(), Store::Etcd(etcd));
    tokio::spawn(async move { inheritance.settle(id, record, &etcd).await.map_err(|error| tracing::warn!("{error}")) });
    Ok((id, record, Services { shelf, transport: Some(transport), store, taken_over: options.take_over }, inbox))
}
