//! Frames and blobs between workers, over TCP with mutual TLS.
//!
//! Connections are opened when first needed. Frames to a peer have a connection to themselves, so that no blob is ever
//! in their way. Nothing is resent or acknowledged here: the protocol does that, and knows what is still worth sending.

mod bases;
mod blobs;
mod frames;
mod introduction;
mod listener;
#[cfg(target_os = "linux")]
mod resending;
mod shipments;
mod socket;
mod strangers;
#[cfg(test)]
pub(crate) mod tests;
mod turns;
pub mod wire;

use std::{
    collections::HashMap,
    io,
    sync::{Arc, Mutex},
};

use freewheel_model::Hash;
use freewheel_protocol::{Input, WorkerId};
pub use introduction::Introduction;
pub use socket::{
    Dialer, Outbound, Patience, SILENCE_TIMEOUT, allow_many_connections, bind, dial, first_to_connect, tune,
};
pub use strangers::Strangers;
use tokio::sync::mpsc;
use wire::{Hello, Purpose};

use crate::{Credentials, gateways::is_alias, storage::Shelf};

pub struct Transport {
    me: WorkerId,
    site: String,
    /// The identity of the cluster's store. Workers with the same credentials and different stores must not mix.
    cluster: Hash,
    credentials: Credentials,
    connector: Dialer,
    shelf: Arc<Shelf>,
    worker: mpsc::Sender<Input>,
    outboxes: Mutex<HashMap<WorkerId, Arc<frames::Outbox>>>,
    transfers: blobs::Transfers,
    bases: bases::Bases,
    shipments: Mutex<shipments::Shipments>,
    carriers: tokio::runtime::Handle,
}

/// The threads that carry blobs.
pub struct Carriers {
    pub runtime: tokio::runtime::Handle,
    /// The limits on transfers and on their memory are so many times those of a worker with one core.
    pub width: usize,
}

#[cfg(test)]
impl Carriers {
    pub fn here() -> Self {
        Self { runtime: tokio::runtime::Handle::current(), width: 1 }
    }
}

impl Transport {
    pub fn new(
        me: WorkerId,
        site: &str,
        cluster: Hash,
        credentials: &Credentials,
        shelf: Arc<Shelf>,
        worker: mpsc::Sender<Input>,
        Carriers { runtime: carriers, width }: Carriers,
    ) -> Arc<Self> {
        let (connector, outboxes, transfers) = (credentials.dialer(), Mutex::default(), blobs::Transfers::new(width));
        Arc::new(Self {
            me,
            site: site.into(),
            cluster,
            credentials: credentials.clone(),
            connector,
            shelf,
            worker,
            outboxes,
            transfers,
            bases: bases::Bases::new(width),
            shipments: Mutex::default(),
            carriers,
        })
    }

    /// Has the carriers do something. `None` if the worker is stopping.
    pub async fn carry<F>(self: &Arc<Self>, work: impl FnOnce(Arc<Self>) -> F) -> Option<F::Output>
    where
        F: Future<Output: Send + 'static> + Send + 'static,
    {
        self.carriers.spawn(work(self.clone())).await.ok()
    }

    /// What a hello to this worker names. A call from a process that is wrong about its own site reaches another worker
    /// with the same private address, which must refuse it.
    fn cluster_for(&self, worker: WorkerId) -> Hash {
        match is_alias(worker.0) {
            true => Hash::of_list(&[self.cluster, Hash::of(worker.to_string().as_bytes())]),
            false => self.cluster,
        }
    }

    /// Does not wait for the answer to its hello, which would cost a round trip.
    async fn connect(&self, to: WorkerId, purpose: Purpose) -> io::Result<Outbound> {
        let patience = if purpose == Purpose::Frames { Patience::Short } else { Patience::Usual };
        let mut stream = socket::dial_with(&self.connector, to.0, Credentials::server_name(), patience).await?;
        if self.credentials.is_a_guest(stream.get_ref().1) != to.is_guest() {
            // The one that was meant has gone, and its address has passed to another.
            return Err(io::ErrorKind::ConnectionRefused.into());
        }
        Hello { cluster: self.cluster_for(to), from: self.me, purpose }.write(&mut stream).await?;
        Ok(stream)
    }
}
