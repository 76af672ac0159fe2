//! What passes between the series machine, the users who begin and read a series, and the driver that makes its members.
//!
//! The coordinator decides all that happens to a series, but cannot read its plan. So whatever takes the plan is a *chore*,
//! which it asks of its own driver.

use serde::{Deserialize, Serialize};

use crate::{Conduct, JobId, Member, ModelId, SeriesId, SeriesSpec, SeriesState, Term};

/// A request for a series. If there is one for the same work, it goes on from the answers that it has.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct SeriesRequest {
    /// Its attempt and its start are for the coordinator to fill in.
    pub spec: SeriesSpec,
    /// The [version](crate::Catalog::version) that was read before the first try.
    pub follows: Option<u64>,
    pub from_job: Option<JobId>,
    /// Start from the model's newest certified job, and from `from_job` only if there is none.
    pub from_last: bool,
    /// Whether the answers depend on the start. If not, it only saves time.
    pub needs_start: bool,
    /// A series and its length, if those members are the first of this one.
    pub extends: Option<(SeriesId, u32)>,
    /// Whether the extract of a member that a reader has discarded will do for its answer.
    pub takes_extracts: bool,
    /// The jobs of members that are to be solved again all the same.
    pub again: Vec<JobId>,
    /// The members of a batch that need not be solved, since their answers are kept elsewhere.
    pub spared: Vec<u32>,
    /// Whether the asker will say when it has [read all](crate::Request::Collected).
    pub is_awaited: bool,
}

impl SeriesRequest {
    pub fn new(spec: SeriesSpec, follows: Option<u64>) -> Self {
        Self {
            spec,
            follows,
            from_job: None,
            from_last: false,
            needs_start: false,
            extends: None,
            takes_extracts: false,
            again: Vec::new(),
            spared: Vec::new(),
            is_awaited: false,
        }
    }
}

/// The next members of a series that its reader can hear of.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct SeriesNews {
    pub attempt: u32,
    pub state: SeriesState,
    pub note: Option<String>,
    pub members: Vec<Option<Member>>,
    /// Nobody is collecting it, and some members have yet to be deleted.
    pub is_tidying: bool,
    pub readers: Vec<u64>,
}

/// No two chores have the same.
pub type ChoreId = (Term, u64);

/// It may be done twice, or after it has been called off. The coordinator fills each place only once.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Chore {
    pub id: ChoreId,
    pub series: SeriesId,
    pub attempt: u32,
    /// That on which the series now runs.
    pub model: ModelId,
    pub work: ChoreWork,
}

impl Chore {
    /// That of one which moves work away from a site. No series has this number.
    pub const NO_SERIES: SeriesId = SeriesId(0);
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum ChoreWork {
    /// Submit a member under this key, from this job's result. A time step with none gets its past from the coordinator.
    Make { index: u32, key: String, from_job: Option<JobId> },
    /// Make the extract of a member that has ended.
    Read { index: u32, job: JobId },
    /// Say which of these steps of a simulation have the forcing of the step before.
    Foresee { steps: std::ops::Range<u32> },
    /// Say how a series is to be conducted, which up to format 6 only its plan told.
    Describe,
    /// Give the model a twin at the sites that are well.
    Relocate,
    /// Repeat a job's [own request](crate::JobSpec::original) on the model, which is a twin of that job's.
    Resubmit { submission: std::sync::Arc<str> },
    /// The same for a job whose request is not kept. Its right-hand side is copied, from its spares where need be.
    Carry { job: JobId },
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum ChoreOutcome {
    /// With each model of the series that the member runs on, and the last member that needs it.
    Made(Vec<(ModelId, u32)>),
    Read(String),
    Foreseen(Vec<Option<Repeat>>),
    Described(Conduct),
    Moved,
    Failed(ChoreFailure),
}

/// All in which a time step differs from the one before, if it has that one's forcing.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Repeat {
    /// See [`JobRecord::timetable`](crate::JobRecord::timetable).
    pub timetable: Option<std::sync::Arc<str>>,
    pub weight: Option<Weight>,
}

/// How a step counts in its simulation's [statistics](freewheel_model::statistics).
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Weight {
    pub duration: f64,
    /// Steps in a row that have the same are summed together.
    pub interval: i64,
}

/// No duration is NaN.
impl Eq for Weight {}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ChoreFailure {
    pub gravity: Gravity,
    /// What went wrong, as the [note](crate::SeriesRecord::note) of its series and as the extract of its member.
    pub note: String,
    pub extract: String,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Gravity {
    /// A fault, which is waited out.
    Passing,
    /// Earlier members may yet make room.
    NoRoom,
    /// This member cannot be had.
    Lasting,
    /// Nor can any other.
    Fatal,
}

impl ChoreOutcome {
    pub(crate) fn leaves_an_extract(&self) -> bool {
        let is_a_refusal = |it: &ChoreFailure| matches!(it.gravity, Gravity::Lasting | Gravity::NoRoom);
        matches!(self, Self::Read(_)) || matches!(self, Self::Failed(it) if is_a_refusal(it))
    }
}
