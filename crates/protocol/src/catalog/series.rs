//! A *series*: one piece of work with many certified answers, such as the time steps of a transient model.
//!
//! Each *member* is an ordinary job, with its own record and certificate. The series has a place for each. The write that
//! acknowledges a member fills its place, and the write that ends it notes the outcome there. So no member is lost or
//! solved twice, even after its job has been deleted.

use std::sync::Arc;

use freewheel_iteration::Method;
use serde::{Deserialize, Serialize};

use crate::{JobId, JobState, ModelId, SeriesId};

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct SeriesRecord {
    pub id: SeriesId,
    pub spec: SeriesSpec,
    pub state: SeriesState,
    /// What stands in its way, or why it failed, in the API's words.
    pub note: Option<String>,
    /// `None` where no job has been acknowledged yet.
    pub members: Vec<Option<Member>>,
    /// The twin of its model on which a batch goes on, since a site went away during this attempt.
    #[serde(default)]
    pub moved_to: Option<ModelId>,
}

/// What the coordinator tells whoever submits the members of a series.
#[derive(Clone, Debug)]
pub struct RunningSeries {
    pub record: Arc<SeriesRecord>,
    /// The members of a batch that lack blocks. Submitting one again restores its own, or moves it after its batch.
    pub paused: Vec<u32>,
    /// If it is waiting for an absent site: which, and what can be done.
    pub obstacle: Option<String>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct SeriesSpec {
    /// No two series have the same.
    pub name: String,
    /// Counts from 0, and rises by one whenever a series of this name is begun again.
    pub attempt: u32,
    pub model: ModelId,
    /// How the API is to make each member. The protocol never reads it. That of a batch is [stored
    /// apart](super::keys::PLANS) and never compared, so a batch's name must follow from all that it asks for.
    pub plan: String,
    pub length: u32,
    /// Whether each member after the first is a time step from the result of the one before.
    pub is_chain: bool,
    /// What the plan of a batch has all members start from.
    #[serde(default)]
    pub start: Option<Start>,
    /// The method that the plan of a batch asks for, which a twin may have no room for.
    #[serde(default)]
    pub method: Option<Method>,
    /// The members of a batch that this attempt need not solve, since their answers are kept elsewhere. It is not recorded.
    #[serde(default)]
    pub spared: Vec<u32>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Start {
    pub job: JobId,
    /// Whether their tolerance is relative to the residual of its result. If not, that only saves time.
    pub is_needed: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub enum SeriesState {
    Running,
    /// Every member has ended.
    Finished,
    Failed,
    Cancelled,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(from = "Row", into = "Row")]
pub struct Member {
    pub job: JobId,
    /// How its job ended, once it has.
    pub outcome: Option<JobState>,
    pub is_deleted: bool,
    /// Whether the store has an *extract* for it: a short text from the API, such as the heads at a few wells.
    pub has_extract: bool,
}

/// A member as it is stored. Its page is written whole at every change, so members do without the names of their fields.
type Row = (JobId, Option<JobState>, bool, bool);

/// A job's place in a series.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Membership {
    pub series: SeriesId,
    pub index: u32,
}

impl SeriesSpec {
    /// Keeps the record well within what one write to the store may hold.
    pub const MOST_MEMBERS: u32 = 20_000;
    pub const MOST_PLAN_BYTES: usize = 768 << 10;
    pub const MOST_EXTRACT_BYTES: usize = 64 << 10;

    /// As the catalog has it.
    pub(crate) fn as_recorded(&self) -> Self {
        let plan = if self.is_chain { self.plan.clone() } else { String::new() };
        Self { name: self.name.clone(), plan, spared: Vec::new(), ..*self }
    }

    /// Whether the two ask for the same members, at whatever attempt.
    pub fn is_same_work(&self, other: &Self) -> bool {
        // An earlier version did not record the start or the method, on which a batch's name depends anyway.
        *self == Self { attempt: self.attempt, start: self.start, method: self.method, ..other.clone() }
    }
}

impl SeriesRecord {
    /// The model on which its members are now submitted.
    pub fn model(&self) -> ModelId {
        self.moved_to.unwrap_or(self.spec.model)
    }

    pub fn member(&self, index: u32) -> Option<Member> {
        *self.members.get(index as usize)?
    }

    /// The members before the first that has not been certified.
    pub fn certified(&self) -> impl Iterator<Item = Member> {
        self.members.iter().map_while(|member| member.filter(Member::is_certified))
    }

    /// The places that have no job, among the first `window` that have no outcome.
    pub fn vacancies(&self, window: usize) -> impl Iterator<Item = u32> {
        let open = (0..).zip(&self.members).filter(|(_, member)| member.is_none_or(|it| it.outcome.is_none()));
        open.take(window).filter(|(_, member)| member.is_none()).map(|(index, _)| index)
    }

    /// Whether it has ended, and so has every job that it had.
    pub fn is_over(&self) -> bool {
        self.state != SeriesState::Running && self.members.iter().flatten().all(|member| member.outcome.is_some())
    }
}

impl Member {
    /// One that could not even be made into a job. No job has the number 0.
    pub const REFUSED: Self =
        Self { job: JobId(0), outcome: Some(JobState::NotCertified), is_deleted: true, has_extract: true };
    /// One whose answer is [kept elsewhere](SeriesSpec::spared).
    pub const SPARED: Self = Self { outcome: Some(JobState::Converged), has_extract: false, ..Self::REFUSED };

    /// Whether it was certified, and its result or an extract of it is still there.
    pub fn has_answer(&self) -> bool {
        self.is_certified() && (!self.is_deleted || self.has_extract)
    }

    pub fn is_certified(&self) -> bool {
        self.outcome == Some(JobState::Converged)
    }
}

impl From<Row> for Member {
    fn from((job, outcome, is_deleted, has_extract): Row) -> Self {
        Self { job, outcome, is_deleted, has_extract }
    }
}

impl From<Member> for Row {
    fn from(Member { job, outcome, is_deleted, has_extract }: Member) -> Self {
        (job, outcome, is_deleted, has_extract)
    }
}
