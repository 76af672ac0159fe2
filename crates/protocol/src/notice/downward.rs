//! Notices from the coordinator to the leads, and from a lead to its site's workers.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
    time::Duration,
};

use freewheel_iteration::{Method, UnitId};
use freewheel_model::{BlockId, Gallery, Hash};
pub(crate) use freewheel_strategy::Subject;
use serde::{Deserialize, Serialize};

use super::{Care, MarchOrder, Review};
use crate::{
    BlobName, Culprit, Dataset, DatasetId, Incarnation, JobId, Lineage, MakingId, Manifest, ModelId, Priority, RunId,
    SetupId, Shipment, SnapshotNumber, Term, Time, TrackId, WorkerId, lead::Ailment,
};

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct Orders {
    pub term: Term,
    pub live: Arc<Live>,
    pub models: BTreeMap<ModelId, ModelOrder>,
    pub datasets: BTreeMap<DatasetId, DatasetOrder>,
    /// Those that are under way. Their recipes are notices of their own.
    pub makings: BTreeMap<MakingId, Arc<MakingOrder>>,
    /// The datasets whose manifests are to be stored as blobs, so that they can be archived.
    pub filing: BTreeSet<DatasetId>,
    /// Archived datasets whose manifests some site has lost. Until one is found again, the leads tell its blocks' names.
    pub refiling: BTreeMap<DatasetId, Option<Manifest>>,
    /// That of the [`Archive`](super::Archive) which has the live datasets that these orders leave out.
    pub archive_edition: (Term, u64),
    /// The version of each [`Doubt`](crate::Doubt).
    pub doubted: Vec<u64>,
    pub tracks: BTreeMap<TrackId, TrackOrder>,
    /// The spares that datasets of the working set are to have.
    pub cares: BTreeMap<DatasetId, Care>,
    /// The sites that [keep](crate::keepers) results: all but those that have gone absent.
    pub sites: Vec<String>,
    pub copies_off_site: bool,
}

impl Orders {
    pub fn works(&self) -> impl Iterator<Item = &Work> + Clone {
        self.tracks.values().map(|track| &track.work)
    }

    pub fn have_work_for(&self, culprit: Culprit) -> bool {
        self.works().any(|work| work.run.culprits().contains(&culprit))
            || self.datasets.contains_key(&DatasetId(culprit.0))
    }
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct TrackOrder {
    pub work: Work,
    /// Blocks have swept, so any unit that starts now is late.
    pub underway: bool,
    pub guessing: Guessing,
    /// A time step's past. A block that has no other guess waits for this one, or it would start from time 0.
    pub last_resort: Option<DatasetId>,
    pub march: Option<Arc<MarchOrder>>,
}

/// How strictly a block is held to the run's guess.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) enum Guessing {
    /// A guess only saves time, so one that is lost is done without. A late block does better from the `checkpoint`.
    Loose { checkpoint: Option<DatasetId> },
    /// It is the origin of a step of Newton's, where a successor must find the very slopes that its predecessor did. So
    /// every block waits for it, except those that had no copy when the step began.
    Strict { gaps: Vec<BlockId> },
}

/// What every worker should be doing on one track.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct Work {
    /// The latest run. It stands after its job has ended, so that its units keep their set-up for the next.
    pub run: RunOrder,
    pub running: bool,
    pub priority: Priority,
    pub snapshot: Option<SnapshotOrder>,
    pub ample: Ample,
}

/// When a block may leave the processor to others. All are mean squares over its rows.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct Ample {
    /// With a residual under this after a sweep, it has done its part...
    pub residual_squared: f64,
    /// ...unless its equilibrated residual is over this...
    pub equilibrated_squared: f64,
    /// ...and news that disturbs it by less than this is not worth another.
    pub disturbance_squared: f64,
}

impl Ample {
    /// Blocks that have done their part leave room for those that have not: they are this much better than they need be.
    pub const SLACK: f64 = 1.5;
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct RunOrder {
    pub track: TrackId,
    /// It has no units. It is ordered only to outrank the track's last run, whose memory is then set free.
    pub is_vacant: bool,
    pub job: JobId,
    /// See [`JobRecord::submission`](crate::JobRecord::submission).
    pub submission: Option<Culprit>,
    pub model: ModelId,
    /// The mark of the job's [own matrix](crate::OwnMatrix).
    pub matrix: Option<u64>,
    pub method: Method,
    /// The job's own method, while Gauss-Seidel only puts the worst rows of its vector right.
    pub polishes: Option<Method>,
    /// See [`Stage::halvings`](freewheel_strategy::Stage::halvings).
    pub halvings: u8,
    pub setup: SetupId,
    pub run: RunId,
    pub rows: DatasetId,
    pub rhs: DatasetId,
    /// In a time step, the heads before it.
    pub past: Option<DatasetId>,
    /// The same in a step that has them in its right-hand side already. They only give the levels that no equation holds.
    pub sent_past: Option<DatasetId>,
    pub guess: Option<DatasetId>,
    pub aim: Aim,
    pub levelling: Option<Levelling>,
    pub summing: Option<Summing>,
    /// How long the job had been running when this run began.
    pub began_s: f64,
}

/// How the blocks are to add whatever they freeze to a simulation's statistics.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct Summing {
    pub duration: f64,
    /// The sums so far, unless an interval begins with this step.
    pub before: Option<DatasetId>,
}

pub(crate) type Aim = freewheel_strategy::Aim<Dataset>;
pub(crate) type Levelling = freewheel_strategy::Levelling<Dataset>;

impl RunOrder {
    /// The vector that every block must have to begin: its aim's centre, or the heads to be surveyed.
    pub fn centre(&self) -> Option<DatasetId> {
        self.aim.centre().or(self.levelling.map(|it| it.heads)).map(|centre| centre.id)
    }

    pub fn sums_before(&self) -> Option<DatasetId> {
        self.summing?.before
    }

    /// What a panic is held against, and what a death is.
    pub fn culprits(&self) -> [Culprit; 2] {
        [self.job.into(), self.submission.unwrap_or(self.job.into())]
    }

    pub fn method_of_job(&self) -> Method {
        self.polishes.unwrap_or(self.method)
    }

    /// On one track a worker never goes back to a lower rank, since it has thrown away that run's letters.
    pub fn rank(&self) -> (SetupId, RunId) {
        (self.setup, self.run)
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct SnapshotOrder {
    pub number: SnapshotNumber,
    /// Store the frozen values. May be turned on after the tally is known.
    pub keep: bool,
    /// How much the values may be trimmed before they are frozen: what that may add to each row's residual.
    pub noise: f64,
    /// It is likely to end the job, so the leads make haste with its receipts.
    pub is_pressing: bool,
    /// How long a block waits for coarse values that all can share, before it freezes on its own.
    pub patience: Duration,
    pub subject: Subject,
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct ModelOrder {
    pub rows: DatasetId,
    pub rhs: DatasetId,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct DatasetOrder {
    pub model: ModelId,
    /// It has a manifest.
    pub pinned: bool,
    /// The coordinator wants to hear when it is stored.
    pub awaited: bool,
    /// How to make the blocks that have no copy.
    pub recipe: Option<Recipe>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) enum Recipe {
    Rows(Gallery),
    Rhs(Gallery),
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct MakingOrder {
    pub model: ModelId,
    pub datasets: Vec<DatasetId>,
    /// `None` for all.
    pub blocks: Option<BTreeSet<BlockId>>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct BlocksToMake {
    pub datasets: Vec<DatasetId>,
    /// Each with its mirror.
    pub blocks: Vec<(BlockId, Option<WorkerId>)>,
}

/// The licence to delete what this coordinator has itself numbered, and has since given up or recorded as deleted.
///
/// A number is live from the moment that it is given out, and once dead it is never used again. So a list that is old,
/// or from a coordinator that has been deposed, can only spare too much.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Live {
    /// The list says nothing about this number or higher ones.
    pub horizon: u64,
    /// Models, makings and datasets, except those of archived jobs.
    pub numbers: BTreeSet<u64>,
    /// Those all have lower numbers than this, and so has all that earlier coordinators gave out. Under it, only a
    /// [`Review`] says what is dead.
    pub archived_below: u64,
    /// All of that holds only within one history of the store: this one, as far as it is committed.
    pub lineage: Arc<Lineage>,
}

impl Live {
    /// Whether its coordinator trusts the store not to be a backup. Until then it has no numbers to give out.
    pub fn is_trusted(&self) -> bool {
        self.horizon > 0
    }

    /// Whether it is dead or in the archive.
    pub fn omits(&self, number: u64) -> bool {
        number < self.horizon && !self.numbers.contains(&number)
    }

    /// An archived dataset or a resting model may be needed again, which a list from before `since` cannot know.
    pub fn is_done_with(&self, number: u64, since: u64) -> bool {
        since < self.horizon && self.omits(number)
    }
}

/// Who leads a site, and who should next.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Bulletin {
    /// An address may pass to a worker of another site, which must not take this for its own site's.
    pub site: String,
    pub term: Term,
    /// How many members it has: about, if they are many.
    pub size: u32,
    /// At a large site, only those who are likely to lead next are told.
    pub members: Vec<WorkerId>,
    pub heirs: Vec<WorkerId>,
    /// The first heir should not wait for the lead to fall silent.
    pub abdicating: bool,
    /// So that the next lead need not find them out again.
    pub aside: BTreeMap<WorkerId, Ailment>,
}

/// The guests that a lead has not forgotten. A site that has never had any is told no list.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct GuestList {
    pub guests: BTreeMap<WorkerId, Incarnation>,
    /// Some have left, whose memory a job may have counted on.
    pub are_missed: bool,
}

/// All that one worker has to do.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct Briefing {
    /// The lead's.
    pub term: Term,
    pub incarnation: Incarnation,
    pub live: Arc<Live>,
    pub tracks: BTreeMap<TrackId, Assignment>,
    pub warm: Option<Warm>,
    /// The [footprint](crate::footprint) of all its units, while any job runs or it is to keep blocks warm. Otherwise 0.
    pub load_bytes: u64,
    pub makes: Vec<Make>,
    pub makings: BTreeMap<MakingId, BlocksToMake>,
    pub copies: Vec<(BlobName, WorkerId)>,
    /// Manifests to store as blobs.
    pub filings: Vec<(DatasetId, Manifest)>,
    /// See [`Orders::sites`]. Any worker may be the next to coordinate.
    pub sites: Vec<String>,
    pub shipments: Vec<Shipment>,
    /// The members to whom it passes on layouts and routes, as the lead's deputy.
    pub hearers: Vec<WorkerId>,
    /// Filed manifests to read, and tell the lead.
    pub recalls: Vec<BlobName>,
    /// Spares to delete for room, each unless the worker's clock has passed this time.
    pub surplus: Vec<(BlobName, Time)>,
    pub review: Arc<Review>,
    /// It is draining, and nothing depends on it any more, as of its holdings with so many `arrivals`. A copy that was on its way
    /// may have come since, and become the last.
    pub released: Option<u64>,
}

impl Briefing {
    pub fn has_work_for(&self, culprit: Culprit) -> bool {
        let jobs = self.tracks.values().flat_map(|it| it.work.run.culprits());
        let datasets = self.makes.iter().map(|it| it.dataset).chain(self.warm.iter().map(|it| it.datasets.rows));
        jobs.chain(datasets.map(Culprit::from)).any(|it| it == culprit)
    }
}

/// One worker's part of one track.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct Assignment {
    pub work: Work,
    pub duties: BTreeMap<UnitId, Duty>,
    pub march: Option<Arc<MarchOrder>>,
    /// Those of the march's steps, for its blocks.
    pub forcings: BTreeSet<BlobName>,
    /// Other workers' units that it is to keep ready.
    pub standbys: BTreeMap<UnitId, (Standby, Duty)>,
    /// The model's, while warm ones may be set up.
    pub standby_rhs: Option<DatasetId>,
    /// Who keeps its own units ready, and so needs their letters.
    pub standbys_elsewhere: BTreeMap<UnitId, (WorkerId, Standby)>,
}

/// How ready a unit is kept on a worker that is not its host.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) enum Standby {
    /// It is set up while no job runs, under the model's own right-hand side.
    Warm,
    /// It sweeps too, in order to take over in this run.
    Hot,
}

/// Blocks to keep in memory, since the next job is likely to want them.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct Warm {
    pub model: ModelId,
    pub datasets: ModelOrder,
    pub blocks: BTreeSet<BlockId>,
}

impl Warm {
    pub fn includes(&self, name: &BlobName) -> bool {
        [self.datasets.rows, self.datasets.rhs].contains(&name.dataset) && self.blocks.contains(&name.block)
    }
}

/// Orders the hosts that a unit has had.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) struct Tenure {
    pub term: Term,
    pub count: u64,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct Duty {
    pub tenure: Tenure,
    pub late: bool,
    /// A block's blobs in the run's datasets. The right-hand side has no hash yet if its host is to make it.
    pub rows: Option<Hash>,
    pub rhs: Option<Hash>,
    /// Whether its job has been submitted with that hash.
    pub is_rhs_pinned: bool,
    pub past: Option<BlobName>,
    pub sums_before: Option<BlobName>,
    pub guess: Option<BlobName>,
    /// Of [the run](RunOrder::centre), if that has one. Otherwise the run's own guess, for a successor that starts from a checkpoint: it must pin
    /// closed parts at the levels that its neighbours have heard of.
    pub centre: Option<BlobName>,
    pub mirror: Mirror,
}

/// Where a block's frozen values are stored, beside their host.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(crate) enum Mirror {
    #[default]
    None,
    One(WorkerId),
    /// The host is a guest, whose own copy does not count.
    Two(WorkerId, WorkerId),
}

impl Mirror {
    pub fn among(workers: impl IntoIterator<Item = WorkerId>) -> Self {
        let mut workers = workers.into_iter();
        match (workers.next(), workers.next()) {
            (Some(first), Some(second)) => Self::Two(first, second),
            (first, _) => first.map_or(Self::None, Self::One),
        }
    }

    pub fn first(self) -> Option<WorkerId> {
        if let Self::One(first) | Self::Two(first, _) = self { Some(first) } else { None }
    }
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct Make {
    pub model: ModelId,
    pub dataset: DatasetId,
    pub block: BlockId,
    pub recipe: Recipe,
    pub mirror: Option<WorkerId>,
}
