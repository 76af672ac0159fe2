//! What a client can ask of any worker. Every request is safe to repeat.
//!
//! Plain reads are not among them: they are linearizable reads of the store, decoded by [`Catalog`](crate::Catalog).

use std::{ops::Range, sync::Arc};

use freewheel_certificate::Tolerance;
use freewheel_iteration::{Method, UnitId};
use freewheel_model::{BlockId, Forcing, Gallery, Hash, InactiveWells, Layout, StatedUnits};
use serde::{Deserialize, Serialize};

use crate::{
    ChoreId, ChoreOutcome, Dataset, DatasetId, Derivation, Freshness, JobId, JobKind, JobRecord, KeyDigest,
    MakingOutcome, MakingRequest, Manifest, Membership, ModelId, ModelRecord, SeriesId, SeriesNews, SeriesRecord,
    SeriesRequest, Token, User, WorkerId,
};

/// The most blocks that a model may have, so that its layout and hashes fit in one write to the store.
pub const MAX_BLOCKS: usize = 12_000;
/// The largest block of any dataset.
pub const MAX_BLOB_BYTES: usize = 1 << 30;

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[expect(clippy::large_enum_variant, reason = "few are held at once, and most are submissions")]
pub enum Request {
    /// Opens a model for loading: [`Reply::Loading`]. The workers generate a gallery model; for any other, the client
    /// sends each block to its [`Location::home`]. Loading the same data under the same name restores lost blocks.
    BeginLoad {
        name: String,
        layout: Arc<Layout>,
        gallery: Option<Gallery>,
        derivation: Option<Arc<Derivation>>,
        units: Option<Arc<StatedUnits>>,
        /// The [version](crate::Catalog::version) that was read before the first try. Only a gallery model needs it,
        /// since no other is made by this request alone.
        follows: Option<u64>,
        /// The model whose blocks this shares out anew, which must be the newest of that name.
        twin_of: Option<ModelId>,
    },
    /// Waits until every block is stored and the model is recorded: [`Reply::Model`]. `uploaded` has the hashes of the
    /// rows and of the right-hand side that the client sent.
    FinishLoad {
        model: ModelId,
        uploaded: Option<(Manifest, Manifest)>,
    },
    DeleteModel(ModelId),
    /// Refused just as a submission on this model would be for a site that is away, and with the same effect.
    Reach(ModelId),
    /// Records which number a request by name was taken to mean, or 0 for none: [`Reply::Done`]. It is refused if the
    /// same request has lately meant another.
    HoldName {
        request: KeyDigest,
        number: u64,
    },
    /// Reserves datasets for the vectors of the job with this key: [`Reply::Uploads`].
    BeginUpload {
        key: String,
        model: ModelId,
    },
    /// Begins to have datasets made: [`Reply::Making`]. That goes on for as long as it is watched.
    Make(Box<MakingRequest>),
    /// Waits for the outcome of the making with this nonce, or for a few seconds: [`Reply::Made`].
    WatchMaking(Hash),
    /// Says that its asker is still at work on what it has made: [`Reply::Done`].
    KeepMaking(Hash),
    /// Gives it up, with any job that it has begun and that has not been submitted: [`Reply::Done`].
    EndMaking(Hash),
    /// Waits until the job is acknowledged: [`Reply::Job`].
    Submit(JobSpec),
    /// Waits for a committed record of a later version, or one that has ended: [`Reply::Job`].
    Watch {
        job: JobId,
        after_version: u64,
    },
    /// Waits until the job has ended, one way or another: [`Reply::Job`].
    Cancel(JobId),
    DeleteJob(JobId),
    /// Records as deleted all the data that workers keep in case the store is a backup which lacks it: [`Reply::Done`].
    DeleteUnclaimed {
        follows: u64,
    },
    /// Waits until the series is recorded: [`Reply::Series`].
    BeginSeries(Box<SeriesRequest>),
    /// Waits until this attempt, or a later one, has ended or has news of the member `from`: [`Reply::SeriesNews`].
    WatchSeries {
        series: SeriesId,
        attempt: u32,
        from: u32,
    },
    /// Says how a [chore](crate::Chore) has ended: [`Reply::Done`].
    EndChore {
        series: SeriesId,
        chore: ChoreId,
        outcome: ChoreOutcome,
    },
    /// Says that a reader has yet to read the members `from` this place on, or that it has left: [`Reply::Done`]. None of
    /// those is discarded meanwhile. A reader that does not repeat this for ten minutes is taken to have left.
    Collect {
        series: SeriesId,
        reader: u64,
        from: Option<u32>,
    },
    /// Says that a reader's connection has been closed: [`Reply::Done`], once it has left. While this is asked, a few
    /// seconds of silence count as leaving.
    HungUp {
        series: SeriesId,
        reader: u64,
    },
    /// [Releases](crate::Member::is_released) a member, and keeps what its reader saw: [`Reply::Done`].
    DiscardMember {
        member: Membership,
        job: JobId,
        extract: Option<String>,
        /// It has done with all members up to this one.
        reader: Option<u64>,
    },
    /// Says that an attempt has been read to its end: [`Reply::Done`].
    Collected {
        series: SeriesId,
        attempt: u32,
        /// Whether what earlier attempts have left is to be deleted.
        discards: bool,
    },
    /// Ends an attempt at a series, and waits until its members have ended: [`Reply::Series`].
    CancelSeries {
        series: SeriesId,
        attempt: u32,
    },
    /// Deletes a batch that is over, with its jobs, its extracts and its models: [`Reply::Done`].
    DeleteBatch(SeriesId),
    /// Waits until most of the [voters](crate::Voters) have synced this version of the catalog: [`Reply::Done`].
    Witness(u64),
    /// Asks most of the voters how far the catalog has come: [`Reply::Version`]. No client has been told of a later version
    /// before this request, so a read of the store that has that version is not stale.
    Vouch,
    /// [`Reply::Cluster`].
    Cluster,
    /// [`Reply::Losses`]. A silent site that is not among those with workers on the roster is gone for good.
    Losses {
        enrolled_sites: Option<Vec<String>>,
    },
    /// [`Reply::Workers`].
    Workers {
        site: String,
    },
    /// Where a site's blocks of a dataset are, or should go: [`Reply::Locations`], or else [`Refusal::Deleted`].
    Locate {
        site: String,
        dataset: DatasetId,
        /// With none, all of them. The answer for thousands of blocks takes a megabyte, and one lead gives it to every reader.
        blocks: Option<Range<u32>>,
    },
    /// The same for all of the dataset's blocks, with the copies that this site has, as of other sites' results.
    Copies {
        site: String,
        dataset: DatasetId,
        blocks: Option<Range<u32>>,
    },
    /// What this job's result would survive now, or every job's: [`Reply::Safety`].
    Safety(Option<JobId>),
    /// Another request, from a user who owns what it makes, and who may have no right to it.
    By(User, Box<Request>),
    /// Whether its user has these reserved, and so may send blocks of them: [`Reply::Done`].
    MayStore(Vec<DatasetId>),
    /// Gives a name a token, or revokes the one that it has: [`Reply::Done`].
    SetToken {
        name: Arc<str>,
        token: Option<Token>,
        /// Whether the name may have another already.
        replaces: bool,
        follows: Option<u64>,
    },
    /// The guests that a site has now: [`Reply::Workers`], with no links.
    Guests {
        site: String,
    },
}

impl Request {
    /// Whether its answer tells of the catalog, and so must outlast a restored store.
    pub fn is_of_the_catalog(&self) -> bool {
        !matches!(
            if let Self::By(_, request) = self { request } else { self },
            Self::Witness(_)
                | Self::Vouch
                | Self::MayStore(_)
                | Self::EndChore { .. }
                | Self::WatchMaking(_)
                | Self::KeepMaking(_)
                | Self::EndMaking(_)
                | Self::Reach(_)
                | Self::Cluster
                | Self::Losses { .. }
                | Self::Workers { .. }
                | Self::Guests { .. }
                | Self::Locate { .. }
                | Self::Copies { .. }
                | Self::Safety(_)
        )
    }
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct JobSpec {
    /// Submitting again with the same key gives the same job.
    pub key: String,
    pub model: ModelId,
    pub rhs: Rhs,
    /// What `rhs` was made for. Without it, only the same bytes make a repeat.
    pub problem: Option<ProblemId>,
    pub guess: Guess,
    pub options: JobOptions,
    /// What it is, as far as the rest of this does not show that.
    pub kind: JobKind,
    /// Its place in a series, if it has one.
    pub member: Option<Membership>,
    /// The [deleted job](crate::Catalog::deleted_job) that its key had when it was first tried.
    pub replaces: Option<JobId>,
    /// The catalog's version by then.
    pub follows: Option<u64>,
    pub inactive_wells: Option<Arc<InactiveWells>>,
    pub departure: Option<Arc<Departure>>,
    /// The user's own request, if it is short and brought no vector. The protocol never reads it, but [has it repeated](crate::ChoreWork::Resubmit).
    pub original: Option<Arc<str>>,
    /// The model is what a name has lately meant. If that has passed to a twin, the sender is to be told.
    pub is_by_name: bool,
}

impl JobSpec {
    pub const MOST_ORIGINAL_BYTES: usize = 16 << 10;

    /// Whether its equations or its tolerance depend on its guess, which otherwise only saves time.
    pub fn needs_its_guess(&self) -> bool {
        self.options.tolerance.reduction > 0.0 || self.rhs.is_of_a_time_step()
    }
}

/// The hash of all that a job's equations are made from. It stays the same when a later build makes other bytes of that.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ProblemId(pub freewheel_model::Hash);

/// How a job's forcing departs from its model, in more than the right-hand side.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Departure {
    /// The mark of any [matrix of its own](crate::OwnMatrix).
    pub matrix: Option<u64>,
    /// In how many blocks that is not the model's.
    #[serde(default)]
    pub varied_blocks: u32,
    /// See [`JobRecord::changes`].
    pub changes: Option<Arc<str>>,
    /// See [`JobRecord::timetable`].
    pub timetable: Option<Arc<str>>,
    /// If it is a step of a simulation with statistics.
    #[serde(default)]
    pub weight: Option<crate::Weight>,
}

// For the options that are off by default, see `JobRequest` in crates/wire/src/json/request.rs.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct JobOptions {
    pub tolerance: Tolerance,
    pub time_limit_s: Option<f64>,
    /// The share of each worker's time for snapshots that are not expected to end the job, if not the usual.
    pub status_share: Option<f64>,
    /// Use this method and no other.
    pub method: Option<Method>,
    /// Store every reported snapshot, so that the reports can be checked too.
    pub audit: bool,
    #[serde(default)]
    pub priority: Priority,
    /// Once it is certified, keep only so many results of the jobs on its model that were given this option.
    #[serde(default)]
    pub keep_last: Option<std::num::NonZeroU32>,
}

/// Which jobs start first, and how those that run at the same time share the processors.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub enum Priority {
    Low,
    #[default]
    Normal,
    High,
}

impl Priority {
    pub const ALL: [Self; 3] = [Self::Low, Self::Normal, Self::High];

    pub fn name(self) -> &'static str {
        match self {
            Self::Low => "low",
            Self::Normal => "normal",
            Self::High => "high",
        }
    }
}

impl std::str::FromStr for Priority {
    type Err = String;

    fn from_str(name: &str) -> Result<Self, String> {
        Self::ALL.into_iter().find(|it| it.name() == name).ok_or("the priority must be low, normal or high".into())
    }
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Rhs {
    /// The one that was loaded with the model.
    Model,
    /// That of another gallery model with the same matrix, such as another night's.
    Gallery(Gallery),
    Uploaded(Upload),
    /// The same, with what it was made from. A time step's lacks the water that was in storage, which the blocks add
    /// from the result that the job starts from.
    Forced(Upload, Forcing),
}

impl Rhs {
    pub fn is_of_a_time_step(&self) -> bool {
        matches!(self, Self::Forced(_, Forcing::TimeStep(_)))
    }
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Guess {
    Zero,
    /// The result of an earlier job on the same model, or on one that is cut alike. Its manifest is needed only after
    /// [`Refusal::ManifestWanted`].
    Result {
        job: JobId,
        manifest: Option<Manifest>,
    },
    Uploaded(Upload),
    /// Whichever the job with this key has had, which leaves it behind as it moves.
    Forgone,
    /// The result of the member before it in a chain, for which the job waits if need be.
    Predecessor,
    /// An earlier job's result that lies [at other sites](Refusal::ResultElsewhere), with a copy at this model's. There is none
    /// if it could not be read.
    Carried {
        job: JobId,
        copy: Option<Upload>,
    },
}

impl Guess {
    /// The earlier job whose result it is.
    pub fn job(&self) -> Option<JobId> {
        if let Self::Result { job, .. } | Self::Carried { job, .. } = self { Some(*job) } else { None }
    }
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Upload {
    pub dataset: DatasetId,
    pub manifest: Manifest,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Reply {
    Done,
    Loading { model: ModelId, rows: DatasetId, rhs: DatasetId },
    Model(Arc<ModelRecord>),
    Uploads { rhs: DatasetId, guess: DatasetId },
    Making(Vec<DatasetId>),
    Made(Option<MakingOutcome>),
    Job(Box<JobRecord>),
    Series(Arc<SeriesRecord>),
    SeriesNews(SeriesNews),
    Cluster(ClusterView),
    Losses(Vec<Loss>),
    Workers(Vec<WorkerView>, Vec<LinkView>),
    Locations(Vec<Location>),
    Safety(Safety),
    Version(u64),
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
pub enum Refusal {
    #[error("{0}")]
    Invalid(String),
    #[error("{0}")]
    NotFound(String),
    #[error("{0}")]
    Conflict(String),
    /// Data cannot be stored, or has no copy left.
    #[error("{0}")]
    Storage(String),
    /// It needs more memory or disk than the cluster has.
    #[error("{0}")]
    TooLarge(String),
    #[error("the upload was forgotten, because it took too long or the coordinator changed; begin it again")]
    UploadExpired,
    /// The guess is in the archive. Read its [manifest](Dataset::manifest_blob) from a worker, and ask again with that.
    #[error("the manifest of dataset {} must be sent along", .0.id)]
    ManifestWanted(Dataset),
    /// The result that a job is to start from has its blocks at other sites. Submit again, with that [carried](Guess::Carried) over.
    #[error("the result to start from must first be copied to the model's sites; it is safe to ask again")]
    ResultElsewhere { is_spare: bool },
    /// Nothing was done, and nothing can be until a site, or some of its workers, are heard from again.
    #[error("{0}")]
    OutOfReach(String),
    /// The request may have taken effect, or may yet.
    #[error("the cluster did not answer in time; it is safe to ask again")]
    Unavailable,
    /// The program failed at this work, and would again.
    #[error("{0}")]
    Defect(String),
    /// The dataset is gone for good, so no other worker need be asked for it.
    #[error("the job or the model that was being read has been deleted")]
    Deleted,
    /// As `Unavailable`, but the store has answered: it is the workers' disks that are waited for.
    #[error(
        "etcd answers, but too few workers have confirmed that their disks have what it says; it is safe to ask again. \
         If this lasts, see `freewheel workers`: most of the voters must run, on disks that are well. \
         `freewheel forget` only those that are gone for good, and none that refuses this etcd as a backup"
    )]
    Unwitnessed,
    /// The request may be from before a change that it would undo or repeat.
    #[error("{0}")]
    Stale(String),
    /// It would change another user's work.
    #[error("{0}")]
    Forbidden(String),
}

impl Refusal {
    /// Ends the words of one that is [out of reach](Self::OutOfReach) only until the cluster has moved a model by itself.
    pub const WILL_MOVE: &str =
        "The cluster will move the model to the other sites unless that one returns, so keep asking";

    pub fn name_has_passed_on() -> Self {
        Self::Stale(
            "this name has lately meant something else, and the request may be from that time. If it is meant, give \
             the model's number in place of its name"
                .into(),
        )
    }
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct ClusterView {
    pub coordinator: WorkerId,
    pub sites: Vec<SiteView>,
    /// Of each running job, by priority and then the largest first.
    pub activities: Vec<Activity>,
    /// Each with whether its disk is there to vote.
    pub voters: Vec<(crate::Voter, bool)>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct SiteView {
    pub name: String,
    pub lead: WorkerId,
    pub reachable: bool,
    /// It has been out of reach for so long that its jobs are paused, and its models may be loaded elsewhere.
    pub absent: bool,
    /// Why it cannot store anything, if that has lasted for some seconds. New models then go to the other sites.
    pub trouble: Option<String>,
    pub workers: u32,
    pub threads: u32,
    pub machines: u32,
    /// The sum of its workers' speeds.
    pub speed: f64,
    /// Blobs that are on fewer machines than they should be.
    pub short_of_copies: u32,
    /// What its workers have together, and the free space that can hold data with its copies. `None` if there is no limit.
    pub memory_bytes: Option<u64>,
    pub free_disk_bytes: Option<u64>,
}

/// Blocks that are at an absent site, or of which their site has no copy: a model's, or a result's that no other site makes up for.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Loss {
    pub model: ModelId,
    /// Present if it is this job's, and absent if it is the model itself.
    pub job: Option<JobId>,
    /// It is not the job's result, but its right-hand side or another vector with which that is checked.
    pub is_of_evidence: bool,
    pub blocks: Vec<BlockId>,
    /// For some of them, no worker that is down had a copy either, so waiting will not help.
    pub is_for_good: bool,
    /// The oldest of the datasets that they may be of.
    pub dataset: DatasetId,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Safety {
    pub results: Vec<SafetyOfResult>,
    /// Whether results are copied off their sites: that is not turned off, and there is another site.
    pub copies_off_site: bool,
    /// An estimate of all that has yet to cross between sites.
    pub backlog_bytes: u64,
    /// The sites at which no disk has room for a spare copy.
    pub sites_without_room: Vec<String>,
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct SafetyOfResult {
    pub job: JobId,
    pub model: ModelId,
    /// Nights are copied before all other results.
    pub is_night: bool,
    /// It is to be deleted, and stays only until the results that replace it are as safe.
    pub awaits_replacement: bool,
    /// `None` while its copies are being counted.
    pub survival: Option<Survival>,
}

/// The losses after which a result could still be read, by the copies that are in reach.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Survival {
    pub is_readable: bool,
    /// Any so many at once.
    pub machines: u32,
    pub rack: bool,
    pub site: bool,
    /// After the loss of any site it could be verified too.
    pub site_with_equations: bool,
}

/// What a running job is doing right now. Estimates from live values: never a report, and never certified.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Activity {
    pub job: JobId,
    pub elapsed_s: f64,
    /// The mean over blocks.
    pub sweeps: f64,
    /// Known once every block has swept.
    pub estimated_relative_residual: Option<f64>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct WorkerView {
    pub id: WorkerId,
    pub site: String,
    pub machine: String,
    pub api: String,
    pub alive: bool,
    pub draining: bool,
    /// Of all its threads together.
    pub speed: f64,
    pub threads: u32,
    pub units: Vec<UnitId>,
    /// Steps of its blocks since it started.
    pub sweeps: u64,
    pub blobs: u32,
    /// Datasets on its disk that are neither in the catalog nor recorded as deleted.
    pub unclaimed: u32,
    pub trouble: Option<String>,
    /// Its disk is not full, failing or hung.
    pub can_store: bool,
    /// Why its lead has set it aside.
    pub aside: Option<String>,
    /// The peers that it reaches only through a third worker.
    pub detours: Vec<WorkerId>,
    /// Of those of its blocks that have swept in the site's foremost run, which `units` are also of.
    pub progress: Vec<BlockView>,
}

/// Live values, for people to look at. Nothing is decided by them.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct BlockView {
    pub block: BlockId,
    pub sweeps: u32,
    /// Its own estimate of `‖b − A x‖₂` on its rows.
    pub residual: f32,
    /// Since it last completed a round, with news from all of its sources.
    pub age_s: f32,
}

/// One direction of the link between two sites' leads.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct LinkView {
    pub to: String,
    /// Counted since this lead began to talk to that one.
    pub sent_bytes: u64,
    pub waiting_messages: u32,
    /// The latest, or the time for which an answer has been owed if that is longer.
    pub round_trip_s: f64,
    pub updates: Freshness,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Location {
    pub block: BlockId,
    /// Where an upload should go, and who should get its second copy.
    pub home: Option<Contact>,
    pub mirror: Option<WorkerId>,
    pub copies: Vec<(Hash, Contact)>,
    /// No sound copy is left, not even on a worker that is down.
    pub is_lost: bool,
    /// Its only copies are on sick disks, which may never give them back. Whoever is uploading it should send it again.
    pub is_stuck: bool,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Contact {
    pub worker: WorkerId,
    pub machine: String,
    pub api: String,
}

/// "block 3", or "blocks 3, 7 and 12 others".
pub fn name_blocks(blocks: &[BlockId]) -> String {
    const NAMED: usize = 12;
    let named = blocks.iter().take(NAMED).map(BlockId::to_string).collect::<Vec<_>>().join(", ");
    match blocks.len() {
        1 => format!("block {named}"),
        ..=NAMED => format!("blocks {named}"),
        all => format!("blocks {named} and {} others", all - NAMED),
    }
}
