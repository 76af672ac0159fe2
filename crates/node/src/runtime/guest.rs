//! Starting a guest: a worker that only computes, and has no etcd, no API and no folder worth keeping.

use std::{
    fs::{self, DirBuilder},
    io::{self, ErrorKind},
    net::{IpAddr, SocketAddr, UdpSocket},
    os::unix::fs::{DirBuilderExt, MetadataExt},
    path::{Path, PathBuf},
    sync::Arc,
    time::Duration,
};

use freewheel_model::Hash;
use freewheel_protocol::WorkerId;
use tokio::time::{Instant, sleep, timeout};

use super::{
    Handle, NodeOptions,
    cluster::set_going,
    driver::Inbox,
    services::{Services, Store},
};
use crate::{
    Credentials, Error, Result,
    credentials::random,
    error::Context,
    gateways::{GatewayMap, alias, is_alias},
    storage::{Folder, Shelf, off_thread},
    transport::{self, Introduction, Transport},
};

const PATIENCE: Duration = Duration::from_secs(3);
const CALL_GAP: Duration = Duration::from_millis(500);
const FOLDER_GAP: Duration = Duration::from_secs(1);
const WARNING_GAP: Duration = Duration::from_secs(30);
/// How often it looks whether its cluster is still the one that it joined.
const LOOK_GAP: Duration = Duration::from_secs(15);
/// In a folder's label, where a worker's has its cluster and its site. So neither takes the other's folder.
const NO_CLUSTER: Hash = Hash([0; 32]);
const NO_SITE: &str = "guest";

#[derive(Clone, Debug)]
pub struct GuestOptions {
    /// Workers of one site.
    pub join: Vec<SocketAddr>,
    /// Where that site reaches this machine, if not at the address from which this machine reaches the site.
    pub address: Option<IpAddr>,
    /// 0 picks a free one.
    pub port: u16,
    pub machine: String,
    /// It makes a folder of its own in this one.
    pub scratch: PathBuf,
    pub credentials: Credentials,
    pub threads: Option<usize>,
    pub memory_bytes: Option<u64>,
}

pub struct Guest {
    pub worker: Handle,
    options: GuestOptions,
    cluster: Hash,
    folder: PathBuf,
}

impl Guest {
    /// Waits for as long as no worker lets it in, and says why.
    pub async fn start(options: GuestOptions) -> Result<Self> {
        let GuestOptions { join, machine, credentials, threads, memory_bytes, .. } = options.clone();
        let &first = join.first().ok_or(Error::Invalid("a guest needs the address of a worker of its site".into()))?;
        let address = options.address.map_or_else(|| address_towards(first), Ok);
        let listen = SocketAddr::new(address.trying_to(format_args!("find a route to {first}"))?, options.port);
        let socket = transport::bind(listen).trying_to(format_args!("listen on {listen}"))?;
        let listen = socket.local_addr().trying_to("find the guest's own address")?;
        fs::create_dir_all(&options.scratch).trying_to(format_args!("use {}", options.scratch.display()))?;

        let Introduction { cluster, site, worker } = options.be_introduced().await;
        // It calls no other site, so it needs no gateway. But at a site that has any, all go by their aliases.
        let credentials = credentials.through(&GatewayMap { home: Some(site.clone()), ..GatewayMap::default() });
        let known_as = |address: SocketAddr| match address {
            SocketAddr::V4(inside) if is_alias(worker.0) => (alias(&site, *inside.ip()), inside.port()).into(),
            _ => address,
        };
        let (id, guest_of) =
            (WorkerId::guest_at(known_as(listen)), join.into_iter().map(known_as).map(WorkerId::at).collect());
        let folder = claim_folder(&options.scratch)?;
        let path = folder.path().to_owned();
        // A guest never leads, so most of a worker's settings mean nothing to it.
        let settings = NodeOptions {
            store_distance: Default::default(),
            is_named_after_its_host: false,
            listen,
            advertise: Some(id.0),
            site: site.clone(),
            machine,
            rack: String::new(),
            api: String::new(),
            folder: path.clone(),
            take_over: Vec::new(),
            credentials: credentials.clone(),
            etcd: Vec::new(),
            prefix: String::new(),
            copies: 1,
            makes_third_copies: false,
            off_site_bytes_per_s: 0.0,
            threads,
            checkpoint_interval: Duration::MAX,
            scrub_interval: Duration::MAX,
            relocate_after: Some(Duration::MAX),
            one_job_at_a_time: false,
            memory_bytes,
        };
        let open = move |carriers| async move {
            let inbox = Inbox::new();
            let completions = inbox.senders.completions.clone();
            let shelf = Arc::new(off_thread(move || Shelf::on_disk(folder, completions)).await?);
            let transport =
                Transport::new(id, &site, cluster, &credentials, shelf.clone(), inbox.senders.frames.clone(), carriers);
            transport.listen(socket, &credentials).trying_to(format_args!("listen on {listen}"))?;
            let services = Services {
                shelf,
                transport: Some(transport),
                store: Store::Memory(Arc::default()),
                taken_over: Vec::new(),
            };
            Ok((id, Default::default(), services, inbox))
        };
        let worker = set_going(settings, guest_of, open).await?;
        Ok(Self { worker, options, cluster, folder: path })
    }

    /// Returns only if it has to be started again, and says why.
    pub async fn failed(&self) -> Error {
        let is_turned_out = async {
            loop {
                sleep(LOOK_GAP).await;
                match self.options.call_round().await {
                    Ok(it) if it.cluster != self.cluster => return Error::StoreRestored,
                    Err((worker, why)) if why.kind() == ErrorKind::InvalidData => {
                        return Error::Failed { action: "stay in the cluster".into(), cause: refusal(worker, &why) };
                    }
                    _ => {}
                }
            }
        };
        // Whatever cleans a node's scratch disk may take the folder while it is in use.
        let is_wiped = async {
            let is_there = |folder: PathBuf| off_thread(move || folder.join("blobs").try_exists().unwrap_or(true));
            while is_there(self.folder.clone()).await {
                sleep(FOLDER_GAP).await;
            }
            Error::Failed {
                action: format!("go on using {}", self.folder.display()),
                cause: "it has been deleted; start the guest again".into(),
            }
        };
        tokio::select! {
            error = is_wiped => error,
            error = self.worker.failed() => error,
            error = is_turned_out => error,
        }
    }

    /// Deletes its folder. The process should end next.
    pub fn leave(&self) {
        // Blobs may still be arriving.
        _ = (0..3).find(|_| fs::remove_dir_all(&self.folder).is_ok());
    }
}

impl GuestOptions {
    async fn be_introduced(&self) -> Introduction {
        let mut next_warning = Instant::now();
        loop {
            match self.call_round().await {
                Ok(introduction) => return introduction,
                Err((worker, why)) if Instant::now() >= next_warning => {
                    tracing::warn!("waiting to join: {}", refusal(worker, &why));
                    next_warning = Instant::now() + WARNING_GAP;
                }
                Err(_) => {}
            }
            sleep(CALL_GAP).await;
        }
    }

    /// Calls one worker after another. If all fail, a refusal says more than silence does.
    async fn call_round(&self) -> Result<Introduction, (SocketAddr, io::Error)> {
        let (first, mut failures) = (u16::from_le_bytes(random().0.as_chunks().0[0]), Vec::new());
        for &worker in self.join.iter().cycle().skip(usize::from(first) % self.join.len()).take(self.join.len()) {
            match timeout(PATIENCE, Introduction::by(worker, &self.credentials))
                .await
                .unwrap_or_else(|late| Err(late.into()))
            {
                Ok(introduction) => return Ok(introduction),
                Err(why) => failures.push((worker, why)),
            }
        }
        Err(failures
            .into_iter()
            .max_by_key(|(_, why)| why.kind() == ErrorKind::InvalidData)
            .expect("it has called one"))
    }
}

fn refusal(worker: SocketAddr, why: &io::Error) -> String {
    let advice = match why.get_ref().and_then(|it| it.downcast_ref::<rustls::Error>()) {
        Some(rustls::Error::AlertReceived(_)) => "; give that site's workers this guest.pem, and restart them",
        Some(rustls::Error::InvalidCertificate(_)) => "; this authority.pem is another cluster's",
        _ => "",
    };
    format!("worker {worker} does not let this guest in ({why}){advice}")
}

/// No packet is sent.
fn address_towards(worker: SocketAddr) -> io::Result<IpAddr> {
    let any: IpAddr = if worker.is_ipv4() { [0_u8; 4].into() } else { [0_u8; 16].into() };
    let socket = UdpSocket::bind((any, 0))?;
    socket.connect(worker)?;
    Ok(socket.local_addr()?.ip())
}

/// The first of this user's folders that no guest is using. So what a guest leaves when it is killed goes with the next,
/// which keeps only its notes of crashes.
fn claim_folder(scratch: &Path) -> Result<Folder> {
    let user = rustix::process::geteuid().as_raw();
    for slot in 0.. {
        let path = scratch.join(format!("freewheel-guest-{user}-{slot}"));
        match DirBuilder::new().mode(0o700).create(&path) {
            Err(error) if error.kind() == ErrorKind::AlreadyExists => {}
            made => made.trying_to(format_args!("create {}", path.display()))?,
        }
        // Anybody may have made it.
        if !path.symlink_metadata().is_ok_and(|it| it.is_dir() && it.uid() == user) {
            continue;
        }
        match Folder::open(&path, NO_CLUSTER, NO_SITE) {
            Ok(folder) => return folder.without_blobs()?.adopt(NO_CLUSTER),
            Err(error @ Error::Failed { .. }) => return Err(error),
            Err(_) => {}
        }
    }
    unreachable!("some name is free")
}
