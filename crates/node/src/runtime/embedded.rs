//! A worker within another program: the same protocol, with no sockets, and with memory for its disk and for etcd.

use std::{
    net::{Ipv4Addr, SocketAddr},
    sync::Arc,
    time::Duration,
};

use freewheel_protocol::{Config, WorkerId};

use super::{
    Handle,
    cores::MOST_THREADS,
    driver::{Inbox, launch},
    handle::ProtocolThread,
    services::{Services, Store},
};
use crate::{Error, Result, storage::Shelf};

/// There is no crash to recover from, so checkpoints serve only a change of method.
const CHECKPOINT_INTERVAL: Duration = Duration::from_secs(60);

/// Starts the one worker of the site "local". It keeps nothing once its handle is dropped.
pub fn start_embedded(threads: usize) -> Result<Handle> {
    if !(1..=MOST_THREADS).contains(&threads) {
        return Err(Error::Invalid(format!("a worker can have 1 to {MOST_THREADS} threads, not {threads}")));
    }
    let (id, inbox) = (WorkerId::at(SocketAddr::from((Ipv4Addr::UNSPECIFIED, 1))), Inbox::new());
    let config = Config {
        id,
        site: "local".into(),
        machine: "local".into(),
        api: format!("embedded:{id}"),
        guest_of: Vec::new(),
        speed: 1.0,
        threads,
        copies: 1,
        checkpoint_interval: CHECKPOINT_INTERVAL,
        // There is no disk to rot, and no store to restore.
        scrub_interval: Duration::MAX,
        rack: String::new(),
        makes_third_copies: false,
        off_site_bytes_per_s: 0.0,
        relocate_after: Some(Duration::MAX),
        recent_jobs: Config::RECENT_JOBS,
        one_job_at_a_time: false,
        folder: Default::default(),
        inode: None,
        nonce: 0,
        started_at: Default::default(),
        remembers_since: None,
        voter_ids: Vec::new(),
        store_distance: Default::default(),
    };
    let shelf = Arc::new(Shelf::in_memory(inbox.senders.completions.clone()));
    let services = Services { shelf, transport: None, store: Store::Memory(Arc::default()), taken_over: Vec::new() };
    launch(ProtocolThread::spawn(threads)?, config, services, inbox, None)
}
