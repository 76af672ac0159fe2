//! A client that goes on through faults. Every request is safe to repeat, so it asks the next worker until one answers.

mod access;
pub mod advancing;
mod assembly;
mod batch;
mod call;
pub mod caller;
mod census;
mod collecting;
mod connector;
mod copies;
mod coupling;
mod cutting;
mod derived;
mod detours;
mod drain;
mod export;
mod failover;
mod files;
mod following;
mod gaps;
mod growth;
mod handshakes;
mod heads;
pub mod hedge;
mod holders;
mod homes;
mod inspect;
mod last;
mod layered;
mod load;
mod made_rhs;
mod making;
mod map;
mod numbering;
mod observing;
mod origin;
mod own_routes;
mod patience;
mod pieces;
mod pinning;
mod points;
mod read;
mod repeats;
mod resharing;
mod sensitivity;
mod series;
mod sheets;
mod simulation;
mod submit;
mod tokens;
mod transport;
mod upload;
mod verify;
mod watch;
mod water;
mod zones;

use std::{
    sync::{Arc, atomic::AtomicUsize},
    time::Duration,
};

pub use access::Access;
pub use assembly::{Assembly, count_steps, origin, recorded_times};
use axum::http::Method;
pub use batch::Heard;
use call::Call;
pub use copies::Survey;
pub use coupling::{Coupling, Wanted};
pub use cutting::Cut;
pub use derived::{Label, origin_to_assemble, origin_to_read_again};
pub use export::{Destination, KnownAs, TimeSlot};
pub use files::{Chart, FileOrder, FileWriter};
use freewheel_layered::{Pulse, Rights};
use freewheel_model::Layout;
use freewheel_node::containment::{Suspect, contain};
use freewheel_protocol::job_key;
use freewheel_wire::{Error, ErrorKind, Result, json};
use futures::future::BoxFuture;
pub use growth::{Chronicle, PastOrder, grown, read_history};
pub use last::Among;
pub use layered::{Layered, ReadBy};
pub use load::Source;
pub use made_rhs::{MadeRhs, RhsOrder};
pub use making::Maker;
use patience::Patience;
pub use pinning::Sources;
pub use read::Reader;
pub use series::{Afterwards, Series, SeriesRun};
pub use sheets::SheetHolders;
pub use simulation::{Prepared, Saved};
pub use submit::Vectors;
pub use submit::fresh_key;
pub use transport::FROM_A_WORKER;
use transport::Transport;

use crate::json::{CatalogVersion, Checkup, Cluster, Examination, Follows, Job, JobPage, Loss, Model};

const DEFAULT_PATIENCE: Duration = Duration::from_secs(60);

/// Cheap to clone.
#[derive(Clone)]
pub struct Client {
    shared: Arc<Shared>,
    patience: Duration,
    on_a_move: Option<fn(&str)>,
    /// The coordinator has waited for the sites that cannot store, so a share is kept open for none of them.
    has_waited_for_sites: bool,
    /// Whose request a worker is serving with it.
    caller: Option<Arc<crate::caller::Caller>>,
}

struct Shared {
    transport: Transport,
    chores: Option<Chores>,
    /// See [`Client::enter_directly`].
    own_routes: std::sync::OnceLock<std::sync::Weak<axum::Router>>,
    endpoints: Vec<String>,
    /// Counts the endpoints given up on, and so picks the one in use.
    failovers: AtomicUsize,
    /// Held by the one request that searches for an endpoint on behalf of all.
    endpoint_search: tokio::sync::Mutex<()>,
    detours: detours::Detours,
    file_lists: pinning::RecentLists,
}

/// Does the chores of an embedded worker, which has no server for that, until the future is dropped.
pub type Chores = Box<dyn Fn(Client) -> BoxFuture<'static, ()> + Send + Sync>;

/// Told how many blocks are done, and how many there are.
#[derive(Clone)]
pub struct Progress(Arc<dyn Fn(usize, usize) + Send + Sync>);

impl Progress {
    pub fn new(report: impl Fn(usize, usize) + Send + Sync + 'static) -> Self {
        Self(Arc::new(report))
    }
}

impl Default for Progress {
    fn default() -> Self {
        Self::new(|_, _| {})
    }
}

impl Client {
    /// `endpoints` are workers' addresses, such as `https://10.1.0.5:7401`, the nearest first.
    pub fn new(endpoints: Vec<String>, access: &Access) -> Self {
        let url = |api: &String| format!("https://{}", api.trim().trim_start_matches("https://").trim_end_matches('/'));
        Self::over(Transport::tls(access), None, endpoints.iter().map(url).collect())
    }

    /// A client that calls the routes of a worker in this process.
    pub fn in_process(endpoint: String, router: axum::Router, threads: usize, chores: Chores) -> Self {
        Self::over(Transport::Embedded { router, threads }, Some(chores), vec![endpoint])
    }

    fn over(transport: Transport, chores: Option<Chores>, endpoints: Vec<String>) -> Self {
        assert!(!endpoints.is_empty(), "a client has a worker to ask");
        let shared = Shared {
            transport,
            chores,
            own_routes: Default::default(),
            endpoints,
            failovers: 0.into(),
            endpoint_search: Default::default(),
            detours: Default::default(),
            file_lists: Default::default(),
        };
        Self {
            shared: Arc::new(shared),
            patience: DEFAULT_PATIENCE,
            on_a_move: None,
            has_waited_for_sites: false,
            caller: None,
        }
    }

    /// How long to go on trying when nothing gets through.
    pub fn with_patience(self, patience: Duration) -> Self {
        Self { patience, ..self }
    }

    pub fn is_embedded(&self) -> bool {
        matches!(self.shared.transport, Transport::Embedded { .. })
    }

    pub fn endpoints(&self) -> &[String] {
        &self.shared.endpoints
    }

    /// The one that has answered lately.
    pub fn endpoint_in_use(&self) -> &str {
        self.endpoint().api
    }

    pub async fn cluster(&self) -> Result<Cluster> {
        self.ask(Call::get("/v1/cluster")).await
    }

    pub async fn losses(&self) -> Result<Vec<Loss>> {
        self.ask(Call::get("/v1/losses")).await
    }

    /// What one job's result would survive now, or every job's.
    pub async fn survival(&self, job: Option<u64>) -> Result<crate::json::Survival> {
        self.ask(Call::get("/v1/survival").query(crate::json::OfJob { job })).await
    }

    /// Has the worker at this address examine itself, and its paths to the workers with these ids. It is asked only once, and directly.
    pub async fn checkup(&self, api: &str, peers: &[String]) -> Result<Checkup> {
        self.json_from(api, &Call::get("/v1/checkup").query(Examination { peers: peers.join(",") }).direct()).await
    }

    /// To be read once, before the first try of a change, so that no try can undo what is done after it.
    pub async fn follows(&self) -> Result<Follows> {
        Ok(Follows { follows: Some(self.ask::<CatalogVersion>(Call::get("/v1/catalog")).await?.version) })
    }

    pub async fn models(&self) -> Result<Vec<Model>> {
        self.ask(Call::get("/v1/models")).await
    }

    /// Finds a stored model by its name or its number.
    pub async fn model(&self, name: &str) -> Result<Model> {
        self.ask(Call::get(format!("/v1/models/{}", escaped(name)))).await
    }

    pub async fn layout(&self, model: u64) -> Result<Arc<Layout>> {
        let layout: Layout = self.ask(Call::get(format!("/v1/models/{model}/layout"))).await?;
        layout.validate()?;
        Ok(Arc::new(layout))
    }

    pub async fn rows(&self, model: u64) -> Result<json::Pinned> {
        self.ask(Call::get(format!("/v1/models/{model}/rows"))).await
    }

    pub async fn delete_model(&self, name: &str) -> Result<Model> {
        // By number, so that a repeat cannot delete a later model of the same name.
        let model = self.model(name).await?;
        self.delete(format!("/v1/models/{}", model.id)).await.map(|()| model)
    }

    pub async fn jobs(&self, page: JobPage) -> Result<Vec<Job>> {
        self.ask(Call::get("/v1/jobs").query(page)).await
    }

    pub async fn job_with_key(&self, key: &str) -> Result<Option<Job>> {
        let own = job_key::recorded(key, self.user_name());
        Ok(self.jobs_with_key(key).await?.into_iter().find(|it| job_key::recorded(&it.key, it.user.as_deref()) == own))
    }

    /// If this user has none, those of others that it may see.
    pub async fn jobs_with_key(&self, key: &str) -> Result<Vec<Job>> {
        self.ask(Call::get("/v1/jobs").query([("key", key)])).await
    }

    pub async fn status(&self, job: u64) -> Result<Job> {
        self.ask(Call::get(format!("/v1/jobs/{job}"))).await
    }

    pub async fn cancel(&self, job: u64) -> Result<Job> {
        self.ask(Call::new(Method::POST, format!("/v1/jobs/{job}/cancel"))).await
    }

    pub async fn delete_job(&self, job: u64) -> Result<Job> {
        let job = self.status(job).await?;
        self.delete(format!("/v1/jobs/{}", job.id)).await.map(|()| job)
    }

    /// Deletes the files that workers keep in case etcd is a backup which lacks them.
    pub async fn delete_unclaimed(&self) -> Result<()> {
        self.ask(Call::new(Method::DELETE, "/v1/unclaimed").query(self.follows().await?)).await
    }

    /// Takes a worker that is gone for good off the roster.
    pub async fn forget(&self, worker: &str) -> Result<()> {
        self.delete(format!("/v1/workers/{}", escaped(worker))).await
    }

    /// Gives up the data folders that a worker had before its present one.
    pub async fn forget_former_folders(&self, worker: &str) -> Result<()> {
        self.delete(format!("/v1/workers/{}/former-folders", escaped(worker))).await
    }

    /// Deletes something that was there a moment ago. If it is not now, an earlier try took effect.
    async fn delete(&self, path: String) -> Result<()> {
        match self.ask(Call::new(Method::DELETE, path)).await {
            Err(Error { kind: crate::ErrorKind::NotFound, .. }) => Ok(()),
            outcome => outcome,
        }
    }
}

/// Runs arithmetic or file access off the runtime's thread.
pub async fn blocking<T: Send + 'static>(work: impl FnOnce() -> Result<T> + Send + 'static) -> Result<T> {
    let (suspect, pulse, rights) = (Suspect::of_this_thread(), Pulse::of_this_thread(), Rights::of_this_thread());
    let outcome = tokio::task::spawn_blocking(move || contain(suspect, || pulse.enter(|| rights.enter(work)))).await;
    outcome.map_err(|_| Error::unavailable("the process is stopping"))??
}

fn escaped(segment: &str) -> impl std::fmt::Display {
    percent_encoding::utf8_percent_encode(segment, percent_encoding::NON_ALPHANUMERIC)
}

/// How many blocks a client works on at once, and so holds in memory. Fewer than 12 leave a long link idle.
fn blocks_at_once() -> usize {
    // Counting the processors reads several files.
    static BLOCKS: std::sync::OnceLock<usize> = std::sync::OnceLock::new();
    *BLOCKS.get_or_init(|| std::thread::available_parallelism().map_or(1, usize::from).clamp(12, 32))
}
