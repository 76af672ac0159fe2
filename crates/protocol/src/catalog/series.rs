//! A *series*: one piece of work with many certified answers, such as the time steps of a transient model.
//!
//! Each *member* is an ordinary job, with its own record and certificate. The series has a place for each. The write that
//! acknowledges a member fills its place, and the write that ends it notes the outcome there. So no member is lost or
//! solved twice, even after its job has been deleted.

use std::collections::BTreeSet;

use freewheel_iteration::Method;
use serde::{Deserialize, Serialize};

use crate::{JobId, JobState, ModelId, Owner, SeriesId, SeriesNews, User};

/// A reader is told of so many members at a time.
const MOST_NEWS: usize = 256;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct SeriesRecord {
    pub id: SeriesId,
    #[serde(default)]
    pub owner: Owner,
    pub spec: SeriesSpec,
    pub state: SeriesState,
    /// What stands in its way, or why it failed, in the API's words.
    pub note: Option<String>,
    /// `None` where no job has been acknowledged yet.
    pub members: Vec<Option<Member>>,
    /// The twin of its model on which a batch goes on, since a site went away during this attempt.
    #[serde(default)]
    pub moved_to: Option<ModelId>,
    /// Whoever began this attempt has yet to read it to its end.
    #[serde(default)]
    pub is_awaited: bool,
    /// The commands that are [collecting](crate::Request::Collect) its members.
    #[serde(default)]
    pub readers: BTreeSet<u64>,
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
    /// What the members of a batch start from, or the first step of a chain. It is fixed when the series is begun.
    #[serde(default)]
    pub start: Option<Start>,
    /// The method that the plan of a batch asks for, which a twin may have no room for.
    #[serde(default)]
    pub method: Option<Method>,
    /// Up to format 6 it was not recorded.
    #[serde(default)]
    pub conduct: Option<Conduct>,
    /// The API's account of the data that a simulation reads, by which it can grow. The protocol never reads it.
    #[serde(default)]
    pub inputs: String,
}

/// All that the coordinator must know of a plan.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Conduct {
    pub making: Making,
    /// How many members may be unfinished at once, while they run one at a time.
    pub window: u32,
    /// Each scenario of a batch is so many members in a row, which are its time steps.
    pub steps: u32,
    pub keep: Keep,
    /// Whether a member counts against the window until its reader has discarded it, so that results never pile up.
    pub is_paced: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub enum Making {
    /// A member needs no other to be made. The blocks of a time step add the water of its past by themselves.
    Ahead,
    /// Each step is made from the certified result before it.
    InTurn,
    /// The same, but by a client, since the workers cannot read its data.
    Sent,
}

/// What stays of the members that have ended.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub enum Keep {
    All,
    /// These, and the latest.
    Steps(BTreeSet<u32>),
    Extracts,
}

/// The result that a member starts from.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum MemberInput {
    Origin(Option<JobId>),
    Member(u32),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Start {
    pub job: JobId,
    /// Whether it is the past of a step, or a tolerance is relative to its residual. If not, it only saves time.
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
    /// Its job is to be deleted, as soon as nothing needs it and what replaces it is as safe.
    pub is_released: bool,
}

/// A member as it is stored. Its page is written whole at every change, so members do without the names of their fields.
#[derive(Serialize, Deserialize)]
struct Row(JobId, Option<JobState>, bool, bool, #[serde(default)] u8);

/// A job's place in a series.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Membership {
    pub series: SeriesId,
    pub index: u32,
}

impl Membership {
    /// The place and the attempt that a job's key names.
    pub fn of_key(key: &str) -> Option<(Self, u32)> {
        let ["series", series, attempt, "member", index] = Vec::from_iter(key.split('-'))[..] else { return None };
        Some((Self { series: SeriesId(series.parse().ok()?), index: index.parse().ok()? }, attempt.parse().ok()?))
    }

    /// That of the job which this attempt submits.
    pub fn key(self, attempt: u32) -> String {
        format!("series-{}-{attempt}-member-{}", self.series, self.index)
    }
}

impl Start {
    /// That of a job which is solved only for series to start from, by the hash of what it asks for.
    pub fn key_of_an_origin(asked: freewheel_model::Hash) -> String {
        format!("series-{asked:.32}")
    }

    /// After that may come its user's name, and a dot with the number of a later try.
    pub fn is_key_of_an_origin(key: &str) -> bool {
        let hash = key.strip_prefix("series-").and_then(|rest| rest.split(['.', User::MARK]).next());
        hash.is_some_and(|hash| hash.len() == 32 && hash.bytes().all(|digit| digit.is_ascii_hexdigit()))
    }
}

impl SeriesSpec {
    /// Keeps the record well within what one write to the store may hold.
    pub const MOST_MEMBERS: u32 = 20_000;
    pub const MOST_PLAN_BYTES: usize = 768 << 10;
    pub const MOST_EXTRACT_BYTES: usize = 1200 << 10;

    pub fn new(name: String, model: ModelId, plan: String, length: u32, is_chain: bool, conduct: Conduct) -> Self {
        let (conduct, inputs) = (Some(conduct), String::new());
        Self { name, attempt: 0, model, plan, length, is_chain, start: None, method: None, conduct, inputs }
    }

    /// As the catalog has it.
    pub(crate) fn as_recorded(&self) -> Self {
        let plan = if self.is_batch() { String::new() } else { self.plan.clone() };
        Self { name: self.name.clone(), plan, conduct: self.conduct.clone(), inputs: self.inputs.clone(), ..*self }
    }

    /// Whether the two ask for the same members, at whatever attempt.
    pub fn is_same_work(&self, other: &Self) -> bool {
        let [own, theirs] = [self, other].map(|it| (&it.name, it.model, &it.plan, it.length, it.is_chain));
        own == theirs
    }

    pub fn making(&self) -> Making {
        self.conduct.as_ref().map_or(Making::Ahead, |conduct| conduct.making)
    }

    /// How many members in a row follow from each other.
    pub fn steps(&self) -> u32 {
        if self.is_chain { self.length } else { self.conduct.as_ref().map_or(1, |conduct| conduct.steps) }.max(1)
    }

    /// Whether its plan lists its members, as scenarios or as steps. Any other series is a simulation, and follows a store.
    pub fn is_batch(&self) -> bool {
        !self.is_chain || self.making() == Making::InTurn
    }

    /// Whether it stands still while no client follows it.
    pub fn needs_its_client(&self) -> bool {
        self.conduct.as_ref().is_some_and(|it| it.is_paced || it.making == Making::Sent)
    }

    /// Whether its plan keeps the job at this place, so that a reader may come for it.
    pub(crate) fn keeps(&self, index: u32) -> bool {
        self.conduct.as_ref().is_none_or(|conduct| match &conduct.keep {
            Keep::All => true,
            Keep::Steps(steps) => index + 1 == self.length || steps.contains(&index),
            Keep::Extracts => false,
        })
    }

    /// Whether any extracts that it has are the answers that were asked for, and not just what a reader has left.
    pub(crate) fn keeps_extracts(&self) -> bool {
        self.conduct.as_ref().is_none_or(|conduct| conduct.keep == Keep::Extracts)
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

    pub fn input_of(&self, index: u32) -> MemberInput {
        let before = index.checked_sub(1).filter(|_| !index.is_multiple_of(self.spec.steps()));
        before.map_or(MemberInput::Origin(self.spec.start.map(|start| start.job)), MemberInput::Member)
    }

    pub fn key_of(&self, index: u32) -> String {
        Membership { series: self.id, index }.key(self.spec.attempt)
    }

    /// The members from this one on of which nothing more will be known.
    pub fn news(&self, from: u32) -> SeriesNews {
        let state = if self.is_over() { self.state } else { SeriesState::Running };
        let is_final = |it: Member| {
            it.outcome.is_some()
                && (it.has_extract || it.is_deleted || !self.spec.keeps_extracts() || self.spec.is_chain)
        };
        let members = self.members.iter().copied().skip(from as usize).take(MOST_NEWS);
        let members = members.take_while(|it| state != SeriesState::Running || it.is_some_and(is_final)).collect();
        let is_tidying = self.readers.is_empty() && self.released().next().is_some();
        let readers = self.readers.iter().copied().collect();
        SeriesNews { attempt: self.spec.attempt, state, note: self.note.clone(), members, is_tidying, readers }
    }

    /// The members that wait to be deleted, with their places.
    pub fn released(&self) -> impl Iterator<Item = (u32, Member)> {
        (0..).zip(&self.members).filter_map(|(index, member)| Some((index, member.filter(|it| it.is_released)?)))
    }

    /// What its user calls it.
    pub(crate) fn title(&self) -> String {
        if self.spec.is_batch() { format!("batch {}", self.id) } else { self.spec.name.clone() }
    }

    pub(crate) fn has_all_outcomes(&self) -> bool {
        self.members.iter().rev().all(|member| member.is_some_and(|it| it.outcome.is_some()))
    }

    /// Whether it is a finished batch of which nothing is left that its user asked to keep.
    pub fn is_spent(&self) -> bool {
        let is_gone =
            |it: &Member| it.is_deleted && !(it.has_extract && (self.spec.keeps_extracts() || !it.is_certified()));
        self.spec.is_batch() && self.state == SeriesState::Finished && self.members.iter().flatten().rev().all(is_gone)
    }

    /// Whether it has ended, and so has every job that it had.
    pub fn is_over(&self) -> bool {
        self.state != SeriesState::Running && self.members.iter().flatten().all(|member| member.outcome.is_some())
    }
}

impl Member {
    /// One that could not even be made into a job. No job has the number 0.
    pub const REFUSED: Self = Self {
        job: JobId(0),
        outcome: Some(JobState::NotCertified),
        is_deleted: true,
        has_extract: true,
        is_released: false,
    };
    /// A time step of a scenario whose step before it has failed.
    pub const UNREACHED: Self = Self { has_extract: false, ..Self::REFUSED };
    /// One whose answer is [kept elsewhere](crate::SeriesRequest::spared), or nowhere.
    pub const SPARED: Self = Self { outcome: Some(JobState::Converged), has_extract: false, ..Self::REFUSED };

    pub(crate) fn queued(job: JobId) -> Self {
        Self { job, outcome: None, is_deleted: false, has_extract: false, is_released: false }
    }

    pub fn is_certified(&self) -> bool {
        self.outcome == Some(JobState::Converged)
    }
}

impl From<Row> for Member {
    fn from(Row(job, outcome, is_deleted, has_extract, is_released): Row) -> Self {
        Self { job, outcome, is_deleted, has_extract, is_released: is_released != 0 }
    }
}

impl From<Member> for Row {
    fn from(Member { job, outcome, is_deleted, has_extract, is_released }: Member) -> Self {
        Self(job, outcome, is_deleted, has_extract, is_released.into())
    }
}
