//! A worker's part in a restore, which it plays before it registers. It changes nothing that its disk knows.

use freewheel_model::Hash;
use serde::{Deserialize, Serialize};

use super::{Backup, PAUSE, Plan, RestoredStore, Stage, Summary, read};
use crate::{FolderTag, Mark, Registration, Transaction, catalog::json, keys};

/// What one worker's disk knows of the catalog.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Offer {
    pub worker: Registration,
    /// By its folder's label.
    pub cluster: Option<Hash>,
    /// The same. Workers of format 7 do not say.
    #[serde(default)]
    pub format: Option<u32>,
    /// The end of its lineage.
    pub heard: Mark,
    pub replica: Option<Summary>,
    /// For how many more workers' folders it speaks, since it is to take them over.
    #[serde(default)]
    pub more_disks: usize,
    /// Those of all its disks whose labels say which they are. Workers before format 9 name none.
    #[serde(default)]
    pub folders: Vec<FolderTag>,
}

impl Offer {
    pub fn has_its_disk(&self) -> bool {
        self.heard.version > 0
    }
}

/// Returns once no restore is under way. `read_replica` is called only if that is chosen.
pub async fn take_part<F: Future<Output = Option<Backup>>>(
    store: &impl RestoredStore,
    offer: &Offer,
    read_replica: impl Fn() -> F,
) {
    let (key, value, mut uploaded_for) = (keys::offer(offer.worker.id), json(offer), None);
    let own_turn = offer.replica.as_ref().map(|replica| Stage::Uploading(offer.worker.id, replica.lineage.mark()));
    loop {
        let entries = read(store, &[keys::RESTORE_PLAN, &key]).await;
        let Some((plan, revision)) = Plan::among(&entries).filter(|(plan, _)| plan.stage != Stage::Done) else {
            return;
        };
        if !entries.iter().any(|entry| entry.key == key && entry.value == value) {
            let (guard, writes) = ((keys::RESTORE_PLAN.into(), revision), vec![(key.clone(), Some(value.clone()))]);
            store.transact(&Transaction { guard: Some(guard), writes, ..Transaction::default() }).await;
        } else if Some(plan.stage) == own_turn
            && uploaded_for.replace(revision) != Some(revision)
            && let Some(replica) = read_replica().await.filter(|replica| replica.summary() == offer.replica)
        {
            tracing::info!("writing this worker's replica of the catalog to etcd");
            replica.upload(store, revision).await;
        }
        store.sleep(2 * PAUSE).await;
    }
}
