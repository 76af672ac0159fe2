//! Workers in one process: the same protocol, with channels for sockets and memory for disks and etcd.

use std::{
    collections::HashMap,
    net::{Ipv4Addr, SocketAddr},
    sync::{Arc, Mutex},
    time::Duration,
};

use bytes::Bytes;
use freewheel_model::Packed;
use freewheel_protocol::{BlobName, Bundle, Config, Input, MemoryStore, Refusal, WorkerId};
use tokio::sync::mpsc;

use super::{
    Handle,
    compute::ComputeThread,
    driver::{Inbox, launch},
    handle::ProtocolThread,
    pigeonhole::Pigeonhole,
    services::{Network, Services, Store},
};
use crate::{Error, Result, storage::Shelf};

const MAX_WORKERS: usize = 1024;
/// There is no crash to recover from, so checkpoints serve only a change of method.
const CHECKPOINT_INTERVAL: Duration = Duration::from_secs(60);

/// Starts workers that are all at the site "local". They keep nothing once their handles are dropped.
pub fn start_embedded(workers: usize) -> Result<Vec<Handle>> {
    if !(1..=MAX_WORKERS).contains(&workers) {
        return Err(Error::Invalid(format!("one process can run 1 to {MAX_WORKERS} workers, not {workers}")));
    }
    let id = |number| WorkerId(SocketAddr::from((Ipv4Addr::UNSPECIFIED, number as u16)));
    let inboxes: Vec<_> = (1..=workers).map(|number| (id(number), Inbox::new())).collect();
    let member = |Inbox { senders, .. }: &Inbox| Member {
        frames: senders.frames.clone(),
        pigeonhole: senders.pigeonhole.clone(),
        shelf: Arc::new(Shelf::in_memory(senders.completions.clone())),
    };
    let household = Arc::new(Household(inboxes.iter().map(|(id, inbox)| (*id, member(inbox))).collect()));
    let store = Arc::new(Mutex::new(MemoryStore::default()));

    let start = |(id, inbox)| {
        let config = Config {
            id,
            site: "local".into(),
            machine: "local".into(),
            api: format!("embedded:{id}"),
            speed: 1.0,
            copies: 1,
            shares_memory: true,
            checkpoint_interval: CHECKPOINT_INTERVAL,
            // There is no disk to rot, and no store to restore.
            scrub_interval: Duration::MAX,
            recent_jobs: Config::RECENT_JOBS,
            one_job_at_a_time: false,
            folder: Default::default(),
            nonce: 0,
            started_at: Default::default(),
            remembers_since: None,
        };
        let services = Services {
            shelf: household.0[&id].shelf.clone(),
            network: Network::Channels { me: id, household: household.clone() },
            store: Store::Memory(store.clone()),
        };
        Ok(launch(ProtocolThread::spawn()?, config, services, inbox, ComputeThread::spawn(|| ())?, None))
    };
    inboxes.into_iter().map(start).collect()
}

/// The workers that share a process. Frames, letters and blobs pass between them by reference.
pub struct Household(HashMap<WorkerId, Member>);

struct Member {
    frames: mpsc::Sender<Input>,
    pigeonhole: Arc<Pigeonhole>,
    shelf: Arc<Shelf>,
}

impl Household {
    pub fn send(&self, from: WorkerId, to: WorkerId, frame: Bytes) {
        if let Some(member) = self.0.get(&to) {
            member.frames.try_send(Input::Frame { from, frame }).ok();
        }
    }

    pub fn hand(&self, to: WorkerId, bundle: Bundle) {
        if let Some(member) = self.0.get(&to) {
            member.pigeonhole.put(bundle);
        }
    }

    pub fn shelf(&self, of: WorkerId) -> Result<&Arc<Shelf>, Refusal> {
        self.0.get(&of).map(|member| &member.shelf).ok_or(Refusal::Unavailable)
    }

    pub async fn copy(
        &self,
        from: WorkerId,
        to: WorkerId,
        name: BlobName,
        bytes: Option<Packed>,
    ) -> Result<(), Refusal> {
        let bytes = match bytes {
            Some(bytes) => bytes,
            None => self.shelf(from)?.load_packed(name).await?,
        };
        self.shelf(to)?.save(name, bytes).await
    }
}
