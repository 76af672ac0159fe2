//! What surrounds a worker, in a cluster or in a single process.

use std::sync::{Arc, Mutex};

use bytes::Bytes;
use freewheel_model::{BlockId, Packed};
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
        let blob = self.shelf.pack(bytes.clone()).await;
        let (save, whole) = (self.shelf.save(name, blob.clone()), blob);
        let offer = async {
            if let Some((mirror, transport)) = mirror.zip(self.transport.as_ref()) {
                transport.carry(async move |transport| transport.offer_fresh(mirror, name, bytes, whole).await).await;
            }
        };
        tokio::join!(biased; save, offer).0
    }

    pub async fn send_base(&self, to: WorkerId, block: BlockId, values: Bytes) {
        if let Some(transport) = &self.transport {
            transport.carry(async move |transport| transport.send_base(to, block, values).await).await;
        }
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
