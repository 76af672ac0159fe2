//! What the rest of the program holds of a running worker.

use std::{
    sync::{
        Arc,
        atomic::{AtomicU64, AtomicUsize, Ordering::Relaxed},
    },
    thread,
    time::Duration,
};

use bytes::Bytes;
use freewheel_model::Hash;
use freewheel_protocol::{
    BlobName, Catalog, Chore, Commission, CommissionId, Config, Entry, Made, Outcome, Refusal, Registration, Reply,
    Request, Transaction, WorkerId, keys,
};
use tokio::{
    sync::{mpsc, oneshot, watch},
    time::{Instant, timeout, timeout_at},
};

use super::{
    driver::{Command, Life},
    scheduling,
    services::{Services, Store},
};
use crate::{Error, Result, error::Context, storage};

/// For packing and checking blobs, even while every thread of the disk's is stuck.
const SPARE_THREADS: usize = 4;

/// Waiting for the mirror keeps a client from filling memory with offers. One that is paused must not hold it up.
const MIRROR_PATIENCE: Duration = Duration::from_millis(500);

/// For a last look at the data folder. A worker whose disk hangs must still be able to leave.
const FOLDER_PATIENCE: Duration = Duration::from_secs(2);

/// Between a leaver's tries to get off the roster, and for finding out why it has not left.
const LEAVERS_PAUSE: Duration = Duration::from_secs(1);

/// A running worker. It can be used from any async runtime, and the worker stops when the last clone is dropped.
#[derive(Clone)]
pub struct Handle(pub(super) Arc<Running>);

pub(super) struct Running {
    pub config: Config,
    pub services: Arc<Services>,
    pub commands: mpsc::UnboundedSender<Command>,
    pub life: watch::Receiver<Life>,
    pub thread: ProtocolThread,
    /// How many of the store's confirmations clients may be told of.
    pub witnessed: AtomicU64,
    pub threads: Arc<AtomicUsize>,
    pub commissions: tokio::sync::watch::Receiver<Arc<[Commission]>>,
    pub chores: tokio::sync::watch::Receiver<Arc<[Chore]>>,
}

impl Handle {
    /// The worker's settings. The speed and the threads in them are those of the start.
    /// The name of the [list](freewheel_protocol::RowList) of these rows, if this worker has it.
    pub fn row_list(&self, rows: BlobName) -> Option<BlobName> {
        self.0.services.shelf.row_list(rows)
    }

    pub fn has_any_blob(&self) -> bool {
        self.0.services.shelf.holds_any()
    }

    pub fn config(&self) -> &Config {
        &self.0.config
    }

    /// How many threads it computes on just now.
    pub fn threads(&self) -> usize {
        self.0.threads.load(Relaxed)
    }

    /// The identity that its cluster has in etcd.
    pub(crate) fn cluster(&self) -> Hash {
        match &self.0.services.store {
            Store::Etcd(etcd) => etcd.identity(),
            Store::Memory(_) => Hash::default(),
        }
    }

    pub(crate) fn found_etcd_short_of_space(&self) -> bool {
        matches!(&self.0.services.store, Store::Etcd(etcd) if etcd.was_short_of_space())
    }

    /// How full the nearest member of etcd is, if it answers.
    pub async fn etcd_space(&self) -> Option<freewheel_protocol::StoreSpace> {
        let Store::Etcd(etcd) = &self.0.services.store else { return None };
        let etcd = etcd.clone();
        self.0.thread.runtime.spawn(async move { etcd.measure_space().await }).await.ok()?
    }

    pub async fn request(&self, request: Request, patience: Duration) -> Result<Reply, Refusal> {
        let is_of_the_catalog = request.is_of_the_catalog();
        let answer = self.ask(request, patience).await;
        if is_of_the_catalog && !matches!(answer, Err(Refusal::Unavailable)) {
            self.await_witnesses(None).await?;
        }
        answer
    }

    pub(super) async fn ask(&self, request: Request, patience: Duration) -> Result<Reply, Refusal> {
        let (reply, replied) = oneshot::channel();
        self.0.commands.send(Command::Request { request: request.into(), patience, reply }).ok();
        replied.await.unwrap_or(Err(Refusal::Unavailable))
    }

    /// The blocks that this worker is to make from recipes.
    pub fn commissions(&self) -> tokio::sync::watch::Receiver<Arc<[Commission]>> {
        self.0.commissions.clone()
    }

    pub fn end_commission(&self, id: CommissionId, outcome: Result<Made, Refusal>) {
        self.0.commands.send(Command::Made(id, outcome)).ok();
    }

    /// What this worker wants done for the series that it conducts, while it is the coordinator.
    pub fn chores(&self) -> tokio::sync::watch::Receiver<Arc<[Chore]>> {
        self.0.chores.clone()
    }

    /// The records under these key prefixes, read linearizably and all at one revision.
    ///
    /// A store that has forgotten something of which this worker knew when it asked ends the worker.
    pub async fn read(&self, prefixes: Vec<String>, patience: Duration) -> Result<Catalog, Refusal> {
        Ok(self.read_and_list(prefixes, None, patience).await?.0)
    }

    /// The same, and also the entries with the prefix `listed`, without their values, and the revision.
    pub async fn read_and_list(
        &self,
        prefixes: Vec<String>,
        listed: Option<&'static str>,
        patience: Duration,
    ) -> Result<(Catalog, Vec<Entry>, u64), Refusal> {
        let (shelf, deadline, is_a_list) = (&self.0.services.shelf, Instant::now() + patience, listed.is_some());
        let reads = [&prefixes[..], &[keys::LINEAGE.into()]].concat();
        let read = async || {
            let known = shelf.lineage();
            let read = self.read_catalog(Transaction { reads: reads.clone(), listed, ..Transaction::default() });
            let read = timeout_at(deadline, read).await.unwrap_or(Err(Refusal::Unavailable))?;
            if !read.0.lineage.includes(&known) || shelf.remember(read.0.lineage.clone()).is_err() {
                self.0.commands.send(Command::Fail(Error::StoreRolledBack)).ok();
                return Err(Refusal::Unavailable);
            }
            Ok(read)
        };
        // Both take one round trip between sites, so the voters are asked at the same time as the store.
        let vouched = async { Ok(timeout_at(deadline, self.vouched_version()).await) };
        let (mut found, vouched) = tokio::try_join!(read(), vouched)?;
        if found.0.version() < vouched.unwrap_or(Err(Refusal::Unwitnessed))? {
            // A write has come between the two, or else the store was put back, which this read finds out.
            found = read().await?;
        }
        let (catalog, listed, revision) = found;
        let version = catalog.unchanged_since(&prefixes).filter(|_| !is_a_list);
        timeout_at(deadline, self.await_witnesses(version))
            .await
            .unwrap_or(Err(Refusal::Unwitnessed))
            .map(|()| (catalog, listed, revision))
    }

    /// More records, as they were at the revision of such a read.
    pub async fn read_as_of(
        &self,
        prefixes: Vec<String>,
        revision: u64,
        patience: Duration,
    ) -> Result<Catalog, Refusal> {
        let read = self.read_catalog(Transaction { reads: prefixes, as_of: Some(revision), ..Transaction::default() });
        Ok(timeout(patience, read).await.unwrap_or(Err(Refusal::Unavailable))?.0)
    }

    /// The same as the nearest member of etcd has them, which may be out of date but takes no trip between sites.
    pub async fn read_nearby(&self, prefixes: Vec<String>) -> Result<Catalog, Refusal> {
        Ok(self.read_catalog(Transaction { reads: prefixes, may_lag: true, ..Transaction::default() }).await?.0)
    }

    async fn read_catalog(&self, read: Transaction) -> Result<(Catalog, Vec<Entry>, u64), Refusal> {
        let prefix = read.listed;
        let is_listed = |entry: &Entry| prefix.is_some_and(|prefix| entry.key.starts_with(prefix));
        let Outcome { entries, revision, .. } = self.transact(read).await?;
        let (listed, whole): (Vec<_>, Vec<_>) = entries.into_iter().partition(is_listed);
        Ok((Catalog::decode(&whole).map_err(|error| Refusal::Storage(error.to_string()))?, listed, revision))
    }

    /// The workers that belong to the cluster, read linearizably.
    pub async fn roster(&self) -> Result<Vec<Registration>, Refusal> {
        self.read_roster(false).await
    }

    /// The same as the nearest member of etcd has them, which needs no majority.
    pub async fn roster_nearby(&self) -> Result<Vec<Registration>, Refusal> {
        self.read_roster(true).await
    }

    async fn read_roster(&self, may_lag: bool) -> Result<Vec<Registration>, Refusal> {
        Ok(self.dated_roster(may_lag).await?.into_iter().map(|(_, worker)| worker).collect())
    }

    /// With the revision of each entry.
    pub async fn dated_roster(&self, may_lag: bool) -> Result<Vec<(u64, Registration)>, Refusal> {
        let read = Transaction { reads: vec![keys::WORKERS.into()], may_lag, ..Transaction::default() };
        let entries = self.transact(read).await?.entries;
        Ok(entries.iter().filter_map(|it| Some((it.revision, serde_json::from_slice(&it.value).ok()?))).collect())
    }

    /// Takes a worker off the roster, so that nobody misses it. It is put back if it ever returns.
    pub async fn forget(&self, worker: WorkerId) -> Result<(), Refusal> {
        self.transact(Transaction::forgetting_for_good(worker)).await.map(drop)
    }

    /// Notes that the data folders which a worker had before its present one will not come back.
    pub async fn forget_former_folders(&self, worker: WorkerId) -> Result<(), Refusal> {
        let key = keys::worker(worker);
        let read = self.transact(Transaction { reads: vec![key.clone()], ..Transaction::default() }).await?;
        let Some(entry) = read.entries.iter().find(|entry| entry.key == key) else { return Ok(()) };
        let Ok(mut registration) = serde_json::from_slice::<Registration>(&entry.value) else { return Ok(()) };
        registration.folder.are_former_ones_forgotten = true;
        let value = serde_json::to_vec(&registration).expect("it has a JSON form");
        let (guard, writes) = (Some((key.clone(), entry.revision)), vec![(key, Some(value.into()))]);
        let write = self.transact(Transaction { guard, writes, ..Transaction::default() }).await?;
        if write.held { Ok(()) } else { Err(Refusal::Unavailable) }
    }

    pub(super) async fn transact(&self, transaction: Transaction) -> Result<Outcome, Refusal> {
        let outcome = match &self.0.services.store {
            Store::Etcd(etcd) => etcd.clone().transact_for_a_client(&self.0.thread.runtime, transaction).await,
            Store::Memory(_) => self.0.services.store.transact(transaction).await,
        };
        // A worker that holds no seat would otherwise never start again, and a restore would wait for it.
        if let Err(error @ Error::StoreRestored) = &outcome {
            self.0.commands.send(Command::Fail(error.clone())).ok();
        }
        outcome.map_err(|error| Refusal::OutOfReach(error.to_string()))?.ok_or(Refusal::Unavailable)
    }

    /// Returns once the blob is synced here. That says nothing of the mirror, to which it has only been offered.
    pub async fn save(&self, name: BlobName, bytes: Bytes, mirror: Option<WorkerId>) -> Result<(), Refusal> {
        let mirror = mirror.filter(|&mirror| mirror != self.config().id);
        self.with_services(|services| async move {
            let blob = storage::verified(name, services.shelf.pack(bytes.clone()).await).await?;
            let (sender, offered) = (services.clone(), Some(blob.clone()));
            let offer = mirror.map(|to| tokio::spawn(async move { sender.offer(to, name, offered).await }));
            services.shelf.save_fresh(name, blob, bytes).await?;
            if let Some(offer) = offer {
                timeout(MIRROR_PATIENCE, offer).await.ok();
            }
            Ok(())
        })
        .await
    }

    /// Says that rows of so many bytes have just been loaded here, and so are likely to be solved.
    pub fn expect_job(&self, rows_bytes: u64) {
        super::priming::prime_for(rows_bytes, self.threads());
    }

    /// A blob of this worker's, checked against its hash.
    pub async fn load(&self, name: BlobName) -> Result<Bytes, Refusal> {
        // The read goes on as a task of its own. It must keep its turn, since it removes a file that it finds rotten.
        tokio::select! {
            loaded = self.with_services(|services| async move { services.shelf.load(name).await }) => loaded,
            refusal = self.0.services.shelf.found_to_hang() => Err(refusal),
        }
    }

    /// The stored rows with this hash, if its host has them in memory.
    pub fn open_rows(&self, hash: Hash) -> Option<Arc<freewheel_model::Patch>> {
        self.0.services.shelf.open_rows.get(hash)
    }

    /// A blob of any worker's, checked against its hash.
    pub async fn fetch(&self, from: WorkerId, name: BlobName) -> Result<Bytes, Refusal> {
        if from == self.config().id {
            return self.load(name).await;
        }
        self.with_services(|services| async move { services.fetch(from, name).await }).await
    }

    /// Hands over all work and data. Succeeds only once its lead has seen all that it holds on two other machines, and it
    /// is off the roster. Restarts, restores and the verdict of loss would all wait for a disk that is still on that.
    pub async fn drain(&self) -> Result<()> {
        self.check_for_a_replica_passed_over().await?;
        let mut life = self.0.life.clone();
        tokio::select! {
            _ = life.wait_for(|life| !matches!(life, Life::Working)) => {}
            () = self.drain_whenever_it_can_be_spared() => {}
        }
        self.leave(Transaction::forgetting([self.config().id])).await
    }

    /// The same for a worker whose machine may only be rebooting. Work that needs its room waits a while for it.
    pub async fn drain_for_now(&self) -> Result<()> {
        self.leave(Transaction::leaving_for_now(self.config().id, &self.config().site)).await
    }

    async fn leave(&self, departure: Transaction) -> Result<()> {
        self.0.commands.send(Command::Drain).ok();
        loop {
            self.await_release().await?;
            if self.transact(departure.clone()).await.is_ok() {
                return Ok(());
            }
            self.0.commands.send(Command::DrainAgain).ok();
            tokio::time::sleep(LEAVERS_PAUSE).await;
        }
    }

    /// What is known to hold up its drain.
    pub async fn obstacle_to_draining(&self) -> Option<String> {
        let workers = self.ask(Request::Workers { site: self.config().site.clone() }, LEAVERS_PAUSE);
        let (workers, roster) = tokio::join!(workers, timeout(LEAVERS_PAUSE, self.roster()));
        let workers = if let Ok(Reply::Workers(workers, _)) = workers { workers } else { Vec::new() };
        let trouble = workers.into_iter().find(|worker| worker.id == self.config().id).and_then(|own| own.trouble);
        let silence = (!matches!(roster, Ok(Ok(_)))).then(|| "etcd does not answer, and a drain needs it".to_owned());
        silence.into_iter().chain(trouble).reduce(|one, other| format!("{one}; {other}"))
    }

    async fn await_release(&self) -> Result<()> {
        let mut life = self.0.life.clone();
        let is_drained =
            matches!(life.wait_for(|life| !matches!(life, Life::Working)).await.as_deref(), Ok(Life::Drained));
        if !is_drained {
            return Err(Error::NotDrained(self.failed().await.to_string()));
        }
        let shelf = self.0.services.shelf.clone();
        if let Ok(Ok(checked)) =
            timeout(FOLDER_PATIENCE, self.0.thread.runtime.spawn(async move { shelf.check_folder().await })).await
        {
            checked.map_err(|error| Error::NotDrained(error.to_string()))?;
        }
        self.check_for_a_replica_passed_over().await
    }

    /// No other worker takes such a file, which may be the last record of changes that were confirmed.
    async fn check_for_a_replica_passed_over(&self) -> Result<()> {
        let (shelf, taken_over) = (self.0.services.shelf.clone(), self.0.services.taken_over.clone());
        let search = self.0.thread.runtime.spawn(async move { shelf.replica_passed_over(taken_over).await });
        let Ok(Ok(Some(file))) = timeout(FOLDER_PATIENCE, search).await else { return Ok(()) };
        Err(Error::NotDrained(format!(
            "{} has changes that a restore left out; move it to another machine, or remove it",
            file.display()
        )))
    }

    /// Returns only if the worker has had to stop, and says why.
    pub async fn failed(&self) -> Error {
        match self.0.life.clone().wait_for(|life| matches!(life, Life::Failed(_))).await.as_deref() {
            Ok(Life::Failed(error)) => error.clone(),
            _ => Error::Invalid("the worker stopped unexpectedly".into()),
        }
    }

    /// On the worker's own thread, where its sockets are, and to the end even if the caller loses interest.
    async fn with_services<T: Send + 'static, F>(&self, action: impl FnOnce(Arc<Services>) -> F) -> Result<T, Refusal>
    where
        F: Future<Output = Result<T, Refusal>> + Send + 'static,
    {
        self.0.thread.runtime.spawn(action(self.0.services.clone())).await.unwrap_or(Err(Refusal::Unavailable))
    }
}

/// The thread on which the protocol and its sockets run. Dropping it ends every task there.
pub(super) struct ProtocolThread {
    pub runtime: tokio::runtime::Handle,
    running: Option<(oneshot::Sender<()>, thread::JoinHandle<()>)>,
    carriers: Option<tokio::runtime::Runtime>,
}

impl ProtocolThread {
    /// For a worker of so many threads at most.
    pub fn spawn(threads: usize) -> Result<Self> {
        let mut builder = tokio::runtime::Builder::new_current_thread();
        builder
            .enable_all()
            .max_blocking_threads(storage::DISK_THREADS + SPARE_THREADS.max(threads))
            .thread_name("disk");
        let runtime = builder.build().trying_to("start a worker's runtime")?;
        let (handle, (stop, stopped)) = (runtime.handle().clone(), oneshot::channel());
        let thread = thread::Builder::new().name("protocol".into()).spawn(move || {
            scheduling::wake_promptly();
            runtime.block_on(stopped).ok();
        });
        Ok(Self { runtime: handle, running: Some((stop, thread.trying_to("start a thread")?)), carriers: None })
    }

    /// Where blobs are to be encrypted, sent and received, so many at once. If that is one, it is this thread.
    pub fn add_carriers(&mut self, width: usize) -> Result<tokio::runtime::Handle> {
        if width == 1 {
            return Ok(self.runtime.clone());
        }
        let mut builder = tokio::runtime::Builder::new_multi_thread();
        builder.enable_all().worker_threads(width.div_ceil(2)).thread_name("blobs");
        builder.max_blocking_threads(storage::DISK_THREADS + SPARE_THREADS.max(width));
        Ok(self.carriers.insert(builder.build().trying_to("start a worker's runtime")?).handle().clone())
    }
}

impl Drop for ProtocolThread {
    fn drop(&mut self) {
        self.carriers.take().into_iter().for_each(tokio::runtime::Runtime::shutdown_background);
        if let Some((stop, thread)) = self.running.take() {
            drop(stop);
            thread.join().ok();
        }
    }
}
