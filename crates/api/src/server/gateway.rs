//! The routes' way to their worker, with a memory of things that never change.
//!
//! A trip between sites takes as long as a sweep or two, so nothing immutable is read twice.

use std::{
    collections::BTreeMap,
    sync::{Arc, Mutex, Weak},
    time::Duration,
};

use bytes::Bytes;
use freewheel_layered::Intake;
use freewheel_model::{BlockId, Hash, Layout, Outline, Patch};
use freewheel_node::Handle;
use freewheel_protocol::{
    BlobName, Catalog, Contact, JobId, JobRecord, Location, Manifest, ModelId, ModelRecord, Refusal, Reply, Request,
    keys,
};
use futures::{TryFutureExt, future::Either};
use quick_cache::sync::Cache;
use serde_json::value::RawValue;
use tokio::{
    sync::{Notify, Semaphore},
    task::JoinSet,
};

use crate::{Client, Error, Result, advancing::Turns, blocking, hedge};

/// How long a route waits for the cluster before it answers "unavailable".
pub(crate) const PATIENCE: Duration = Duration::from_secs(4);

const NEARBY_PATIENCE: Duration = Duration::from_millis(200);

/// Asks the protocol, and takes apart the one reply that the request can have. A change is asked `for` a client.
macro_rules! ask {
    ($gateway:ident for $client:expr, $request:expr, $reply:pat => $value:expr) => {
        ask!(@ $gateway.change(&$client, $request).await.map_err($crate::Error::from), $reply => $value)
    };
    (@ $answer:expr, $reply:pat => $value:expr) => {
        match $answer {
            Ok($reply) => Ok($value),
            Ok(_) => Err($crate::Error::unavailable("a worker answered another question; is it of another version?")),
            Err(error) => Err(error),
        }
    };
    ($gateway:expr, $request:expr, $reply:pat => $value:expr) => {
        ask!(@ $gateway.request($request).await, $reply => $value)
    };
}
pub(super) use ask;

/// Why a linearizable read has failed.
pub(super) fn unread(refusal: Refusal) -> Error {
    match refusal {
        Refusal::Unavailable => Error::unavailable("no majority of etcd answers, and an old answer might be wrong"),
        refusal => refusal.into(),
    }
}

/// Digits alone, which no name may be. Rust's parser would take the name `+7` for a number too.
pub(super) fn number_in(name: &str) -> Option<ModelId> {
    name.parse().ok().filter(|_| name.bytes().all(|digit| digit.is_ascii_digit())).map(ModelId)
}

/// A name must be sought among all models, of which a batch may have made thousands.
fn keys_for(name: &str) -> String {
    number_in(name).map_or(keys::MODELS.into(), keys::model)
}

fn find_model<'a>(models: &'a BTreeMap<ModelId, Arc<ModelRecord>>, name: &str) -> Option<&'a Arc<ModelRecord>> {
    models.values().rfind(|model| model.name == name).or_else(|| models.get(&number_in(name)?))
}

pub(crate) struct Gateway {
    pub(super) handle: Handle,
    /// The worker's own. One that is embedded has no paths that could be cut.
    client: Option<Client>,
    /// The APIs that have been found on the roster.
    pub(super) colleagues: Cache<String, ()>,
    /// The datasets that each submitter has been found to own.
    pub(super) open_datasets: Cache<(Arc<str>, Vec<u64>), Reply>,
    /// When each site was last found out of reach by a reader.
    pub(super) silent_sites: Cache<String, tokio::time::Instant>,
    /// Bounds how many blocks are in memory on behalf of clients.
    pub(super) turns: Semaphore,
    /// The same for those that come straight from this worker's disk. Apart, since the others may wait for a lead or
    /// for another worker, and a plain read must not queue behind that.
    pub(super) loads: Semaphore,
    /// The same for ranges of results. Apart, since a range waits for blocks.
    pub(super) windows: Turns,
    /// For zones and windows of heads, each of which may take half of a small worker's memory.
    pub(super) selections: Turns,
    /// And for blocks that are being made, which may wait for ranges.
    pub(super) makings: Turns,
    /// And for requests that visit every block of a result, each of which has many calls under way.
    pub(super) surveys: Turns,
    pub(super) listings: super::listing::Listings,
    pub(super) loaded_stores: super::rights::LoadedStores,
    pub(super) sheets: super::coupling::Sheets,
    pub(super) watches: super::watch::Watches,
    /// What its commissions have found, if that was too long to be sent.
    pub(super) findings: Mutex<BTreeMap<String, Box<RawValue>>>,
    /// The task that takes an embedded worker's commissions.
    pub(super) taking_commissions: Mutex<Weak<JoinSet<()>>>,
    pub(super) drained: Notify,
    /// All who ask for a drain wait for the same one.
    pub(super) drain: tokio::sync::OnceCell<()>,
    pub(super) was_asked_to_drain: std::sync::atomic::AtomicBool,
    /// Models, by name and by number. A model may since have been deleted, but its number is never used again.
    pub(super) models: Cache<String, Arc<ModelRecord>>,
    /// Those of models that are being loaded, and so are not in the catalog yet.
    pub(super) offered_layouts: Cache<Hash, Arc<Layout>>,
    pub(super) outlines: Cache<Hash, Outline>,
    /// By the hash of the rows that they are annexed to. Each is a byte a cell, or ten if the model is transient, and
    /// saves reading a hundred.
    pub(super) intakes: Cache<Hash, Arc<Intake>>,
    pub(super) gradients: Cache<Hash, Arc<freewheel_layered::sensitivity::Derivatives>>,
    layouts: Cache<ModelId, Arc<Layout>>,
    pub(super) manifests: Cache<Hash, Manifest>,
    /// Pairs of loaded models whose blocks have been seen to own the same unknowns.
    pub(super) numbered_alike: Cache<(ModelId, ModelId), ()>,
    /// The numbers of the models that it has lately made from edits, by their names.
    pub(super) edited_models: Cache<String, u64>,
}

impl Gateway {
    /// How many blocks may be on their way from a recipe to the disk: one for each thread, and some that are being saved.
    pub(super) fn most_makings(handle: &Handle) -> usize {
        3 + handle.config().threads * 3 / 2
    }

    pub(crate) fn new(handle: Handle, client: Option<Client>) -> Arc<Self> {
        let threads = handle.config().threads;
        Arc::new(Self {
            client,
            colleagues: Cache::new(4096),
            open_datasets: Cache::new(256),
            silent_sites: Cache::new(64),
            turns: Semaphore::new(3 + threads),
            loads: Semaphore::new(3 + threads),
            windows: Turns::new(2),
            selections: Turns::new(if freewheel_layered::memory_limit() < 4 << 30 { 1 } else { 2 }),
            makings: Turns::new(Self::most_makings(&handle)),
            surveys: Turns::new(4),
            listings: Default::default(),
            loaded_stores: Default::default(),
            sheets: Default::default(),
            watches: Default::default(),
            findings: Mutex::default(),
            taking_commissions: Mutex::default(),
            drained: Notify::new(),
            drain: tokio::sync::OnceCell::new(),
            was_asked_to_drain: false.into(),
            models: Cache::new(256),
            offered_layouts: Cache::new(8),
            outlines: Cache::new(16 * threads),
            intakes: Cache::new(64 * threads),
            gradients: Cache::new(8 * threads),
            layouts: Cache::new(8),
            manifests: Cache::new(32),
            numbered_alike: Cache::new(64),
            edited_models: Cache::new(256),
            handle,
        })
    }

    pub(super) async fn request(&self, request: Request) -> Result<Reply> {
        Ok(self.handle.request(request, PATIENCE).await?)
    }

    /// A client may have this address from before it passed to another site, whose lead would never look after the block.
    pub(super) fn check_site(&self, layout: &Layout, block: BlockId) -> Result<()> {
        let (home, here) = (layout.site_of(block), &self.handle.config().site);
        if home == here {
            return Ok(());
        }
        Err(Error::unavailable(format!(
            "block {block} is kept at {home}, and this worker is at {here}; ask for its home again"
        )))
    }

    /// A linearizable read of the keys with this prefix.
    pub(super) async fn read(&self, prefix: impl Into<String>) -> Result<Catalog> {
        self.read_together(vec![prefix.into()]).await
    }

    /// The same for several prefixes, all at one revision.
    pub(super) async fn read_together(&self, prefixes: Vec<String>) -> Result<Catalog> {
        self.handle.read(prefixes, PATIENCE).await.map_err(unread)
    }

    /// An entry that never changes once it is written. The nearest member of etcd usually has it, and is asked first.
    pub(super) async fn read_immutable<T>(
        &self,
        key: String,
        pick: impl Fn(Catalog) -> Option<T>,
    ) -> Result<Option<T>> {
        match self.read_nearby(vec![key.clone()]).await.and_then(&pick) {
            None => self.read(key).await.map(pick),
            found => Ok(found),
        }
    }

    /// What the nearest member of etcd has, however old, if it answers at once.
    pub(super) async fn read_nearby(&self, prefixes: Vec<String>) -> Option<Catalog> {
        tokio::time::timeout(NEARBY_PATIENCE, self.handle.read_nearby(prefixes)).await.ok()?.ok()
    }

    pub(super) async fn job(&self, id: u64) -> Result<Arc<JobRecord>> {
        let job = self
            .read_together(vec![keys::job(JobId(id)), keys::archived_job(JobId(id))])
            .await?
            .jobs
            .remove(&JobId(id));
        job.ok_or_else(|| Error::not_found(format!("there is no job {id}")))
    }

    /// Reads the newest model with this name, or else this number.
    pub(super) async fn model(&self, name: &str) -> Result<Arc<ModelRecord>> {
        let models = self.read(keys_for(name)).await?.models;
        let Some(model) = find_model(&models, name) else {
            self.models.remove(name);
            return Err(Error::not_found(format!("there is no model {name:?}; load it first")));
        };
        match number_in(name) {
            Some(id) => self.models.insert(id.to_string(), model.clone()),
            None => models.values().filter(|twin| twin.name == model.name).for_each(|twin| self.remember(twin)),
        }
        Ok(model.clone())
    }

    /// What a name has lately meant, with no trip between sites. The coordinator refuses a model that is gone.
    pub(super) async fn recent_model(&self, name: &str) -> Option<Arc<ModelRecord>> {
        if let Some(model) = self.models.get(name) {
            return Some(model);
        }
        find_model(&self.read_nearby(vec![keys_for(name)]).await?.models, name).cloned()
    }

    /// Whether it is in a cluster, and not embedded.
    pub(super) fn is_served(&self) -> bool {
        self.client.is_some()
    }

    /// A model for the sake of its name and its data, which never change. It may since have been deleted.
    pub(super) async fn numbered_model(&self, id: ModelId) -> Result<Arc<ModelRecord>> {
        if let Some(model) = self.models.get(&id.to_string()).filter(|model| model.id == id) {
            return Ok(model);
        }
        let model = self.read_immutable(keys::model(id), |mut read| read.models.remove(&id)).await?;
        let model = model.ok_or_else(|| Error::not_found(format!("there is no model {id}; load it first")))?;
        self.models.insert(id.to_string(), model.clone());
        Ok(model)
    }

    /// A model that had none may have been given them by a later load.
    pub(super) async fn units_of(&self, id: ModelId) -> Result<Option<Arc<freewheel_model::StatedUnits>>> {
        match self.numbered_model(id).await?.units.clone() {
            None if self.layout(id).await?.origin.is_some() => Ok(self.model(&id.to_string()).await?.units.clone()),
            units => Ok(units),
        }
    }

    /// A name is read afresh. A number always means the same model, and the coordinator refuses one that is gone.
    pub(super) async fn model_to_submit_on(&self, name: &str) -> Result<Arc<ModelRecord>> {
        match number_in(name) {
            Some(number) => self.numbered_model(number).await,
            None => self.model(name).await,
        }
    }

    pub(super) fn remember(&self, model: &Arc<ModelRecord>) {
        self.models.insert(model.id.to_string(), model.clone());
        self.models.insert(model.name.clone(), model.clone());
    }

    pub(super) async fn layout(&self, model: ModelId) -> Result<Arc<Layout>> {
        let read = async {
            let layout = self.read_immutable(keys::layout(model), |mut read| read.layouts.remove(&model)).await?;
            layout.ok_or_else(|| Error::not_found(format!("model {model} has been deleted")))
        };
        self.layouts.get_or_insert_async(&model, read).await
    }

    pub(super) async fn outline(&self, rows: BlobName) -> Result<Outline> {
        let read = async {
            let patch = self.patch(rows).await?;
            blocking(move || Ok(Outline::of(&patch))).await
        };
        self.outlines.get_or_insert_async(&rows.hash, read).await
    }

    pub(super) async fn patch(&self, rows: BlobName) -> Result<Arc<Patch>> {
        if let Some(open) = self.handle.open_rows(rows.hash) {
            return Ok(open);
        }
        let bytes = self.blob(rows).await?;
        blocking(move || Ok(Patch::decode(bytes)?.into())).await
    }

    pub(super) async fn intake(&self, rows: BlobName) -> Result<Arc<Intake>> {
        let read = async {
            if let Some(open) = self.handle.open_rows(rows.hash).filter(|it| it.stored_tile().is_some()) {
                return blocking(move || Ok(Arc::new(Intake::of_tile(&open).ok_or_else(Intake::absent)?))).await;
            }
            let bytes = self.blob(rows).await?;
            blocking(move || Ok(Arc::new(Intake::of(&bytes)?))).await
        };
        self.intakes.get_or_insert_async(&rows.hash, read).await
    }

    /// A blob from this worker's disk, or from another at its site if that fails or is slow, or else from any site.
    pub(super) async fn blob(&self, name: BlobName) -> Result<Bytes> {
        let own = async { Ok(self.handle.load(name).await?) };
        let anothers = self.blob_at(&self.handle.config().site, name);
        match hedge::first_success(vec![Either::Left(own), Either::Right(anothers)]).await {
            Err(error) if !error.is_of_a_deletion() => Box::pin(self.blob_from_anywhere(name)).await,
            outcome => outcome,
        }
    }

    pub(super) async fn blob_at(&self, site: &str, name: BlobName) -> Result<Bytes> {
        let locations = self.locations(site, name.dataset, None).await?;
        let location = locations.into_iter().find(|location| location.block == name.block);
        self.blob_from(location.ok_or(Error::unavailable("no worker that can be reached has a copy"))?, name).await
    }

    pub(super) async fn blob_from(&self, Location { copies, .. }: Location, name: BlobName) -> Result<Bytes> {
        let fetch = |Contact { worker, api, .. }| async move {
            let fetch = self.handle.fetch(worker, name).map_err(Error::unavailable);
            match &self.client {
                Some(client) => client.blob_round_a_cut(&api, name, fetch).await,
                None => fetch.await,
            }
        };
        let holders = copies.into_iter().filter(|(hash, _)| *hash == name.hash).map(|(_, holder)| holder);
        hedge::first_success(holders.map(fetch).collect()).await
    }
}
