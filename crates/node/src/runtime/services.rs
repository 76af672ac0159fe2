//! What surrounds a worker, in a cluster or in a single process.

use std::sync::{Arc, Mutex};

use bytes::Bytes;
use freewheel_model::Packed;
use freewheel_protocol::{BlobName, MemoryStore, Outcome, Refusal, Transaction, WorkerId};

use crate::{Result, etcd::Etcd, storage::Shelf, transport::Transport};

pub struct Services {
    pub shelf: Arc<Shelf>,
    /// A worker that is embedded has no peers.
    pub transport: Option<Arc<Transport>>,
    pub store: Store,
    /// The folders of its machine's earlier workers.
    pub taken_over: Vec<std::path::PathBuf>,
}

impl Services {
    /// Writes a blob here and offers it to `mirror`, both at once. The bytes must match the name.
    pub async fn save(&self, name: BlobName, bytes: Bytes, mirror: Option<WorkerId>) -> Result<(), Refusal> {
        let blob = self.shelf.pack(bytes).await;
        let offer = async {
            if let Some(mirror) = mirror {
                self.offer(mirror, name, Some(blob.clone())).await;
            }
        };
        tokio::join!(self.shelf.save(name, blob.clone()), offer).0
    }

    /// Best effort. Without `bytes`, the blob is taken from the shelf.
    pub async fn offer(&self, to: WorkerId, name: BlobName, bytes: Option<Packed>) {
        if let Some(transport) = &self.transport {
            transport.carry(async move |transport| transport.offer(to, name, bytes).await).await;
        }
    }

    pub async fn fetch(&self, from: WorkerId, name: BlobName) -> Result<Bytes, Refusal> {
        let transport = self.transport.as_ref().ok_or(Refusal::Unavailable)?;
        transport.carry(async move |transport| transport.fetch(from, name).await).await.ok_or(Refusal::Unavailable)?
    }
}

pub enum Store {
    Etcd(Arc<Etcd>),
    Memory(Arc<Mutex<MemoryStore>>),
}

impl Store {
    /// `None` if the outcome is unknown. An error means that the worker must not go on.
    pub async fn transact(&self, transaction: Transaction) -> Result<Option<Outcome>> {
        match self {
            Self::Etcd(etcd) => etcd.transact(&transaction).await,
            Self::Memory(store) => Ok(Some(store.lock().unwrap().transact(transaction))),
        }
    }
}
