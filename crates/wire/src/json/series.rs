//! What batches and simulations share: the plan that a series' record keeps, and what its reader is told.

use std::io;

use freewheel_layered::SavedHeads;
use freewheel_model::{Editor, Hash, Layout, TimeStep};
use freewheel_protocol::{Conduct, Keep, Making, Member, SeriesNews, SeriesRecord, SeriesSpec};
use serde::{Deserialize, Serialize};
use serde_json::{Serializer, Value, json, ser::Formatter};
use utoipa::{IntoParams, ToSchema};

use super::{BatchMember, BatchPlan, Extract, JobRequest, Model, Observation, Plan, Scenario, SimulationState};
use crate::{Error, Result};

/// Is in the name of every batch. It must rise whenever the same members
/// come to mean other equations, or whoever runs a series again to have that correction is given the old answers.
const EDITION: u32 = 4;
const OBSERVING: &str = "observing ";

#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub enum SeriesPlan {
    Simulation(Plan),
    Batch(BatchPlan),
}

/// The members of a series, from one on, of which nothing more will be known.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct Members {
    pub attempt: u32,
    pub state: SimulationState,
    /// What stands in its way, or why it has failed.
    pub obstacle: Option<Error>,
    /// Up to 256. One is `null` if the series ended before its turn.
    pub members: Vec<Option<BatchMember>>,
    /// Nobody is collecting it, and some discarded members have yet to be deleted.
    pub is_tidying: bool,
    /// Those that have said that they are collecting.
    #[serde(default)]
    pub readers: Vec<u64>,
}

#[derive(Clone, Copy, Default, Serialize, Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
#[serde(default)]
pub struct MembersWanted {
    /// No earlier attempt is told of.
    pub attempt: u32,
    /// The place of the first, from 0.
    pub from: u32,
}

#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct Discard {
    /// Nothing is done unless the member has this job.
    pub job: u64,
    /// What was read of a batch's member, for whoever runs that batch again. It is kept while there is room.
    pub extract: Option<Extract>,
    /// The reader that has done with all members up to this one.
    pub reader: Option<u64>,
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct Collecting {
    /// Any number that no other reader has. It takes the place of any with the same lower 32 bits.
    pub reader: u64,
    /// The place of the first member that it has yet to read, or `null` if it has done.
    pub from: Option<u32>,
    /// Holds the answer back for some seconds. A reader that closes the connection meanwhile, and is silent for five more, has left.
    #[serde(default)]
    pub lingers: bool,
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct Collected {
    pub attempt: u32,
    /// Delete the failed jobs of earlier attempts, and the series' models that no job uses.
    pub discards: bool,
}

impl SeriesPlan {
    /// That of a batch has the start which the coordinator has fixed.
    pub fn of(series: &SeriesRecord) -> Result<Self> {
        let unreadable = |why| Error::conflict(format!("the plan of {} cannot be read: {why}", series.spec.name));
        // Up to format 4, a limit that a zone left out was stored as null.
        let plan = serde_json::from_str(&series.spec.plan).map(without_blanks).and_then(serde_json::from_value);
        let mut plan = plan.map_err(unreadable)?;
        if let (Self::Batch(plan), Some(start)) = (&mut plan, series.spec.start) {
            plan.each.from_job = Some(start.job.0);
        }
        Ok(plan)
    }

    /// As short as a user could have written it, since the limit on a plan's size is held against this.
    pub fn text(&self) -> String {
        let mut text = Serializer::with_formatter(Vec::new(), ShortNumbers);
        without_blanks(json!(self)).serialize(&mut text).expect("it has a JSON form");
        String::from_utf8(text.into_inner()).expect("JSON is UTF-8")
    }

    /// An embedded worker holds all its results in memory, so it must not get ahead of its reader.
    pub fn conduct(&self, is_embedded: bool) -> Conduct {
        /// The member that is being read, the one that is being solved, and the one that is being made.
        const LEAST_WINDOW: u32 = 3;
        let usual =
            Conduct { making: Making::Ahead, window: LEAST_WINDOW, steps: 1, keep: Keep::All, is_paced: is_embedded };
        match self {
            Self::Simulation(plan) => Conduct {
                making: if plan.sent.is_some() { Making::Sent } else { Making::Ahead },
                keep: plan.keep.as_ref().map_or(Keep::All, |steps| Keep::Steps(steps.iter().copied().collect())),
                ..usual
            },
            Self::Batch(plan) if plan.has_steps() => {
                Conduct { making: Making::InTurn, is_paced: is_embedded || plan.discards, ..usual }
            }
            Self::Batch(plan) => Conduct {
                window: match plan.members.iter().any(Scenario::changes_variables) {
                    _ if is_embedded => LEAST_WINDOW,
                    // Each of these may have faces of its own on the disks, five times the size of a result. The
                    // coordinator widens it as far as they fit side by side.
                    true => 4,
                    // Six run at once and tend to end together, so as many again must be ready, and more be in the making.
                    false => 16,
                },
                steps: plan.steps_per_member(),
                keep: if plan.keep_only.is_empty() { Keep::All } else { Keep::Extracts },
                ..usual
            },
        }
    }
}

impl BatchPlan {
    pub fn has_steps(&self) -> bool {
        self.members.first().is_some_and(|member| member.duration.is_some())
    }

    /// How many places of its series each scenario takes.
    pub fn steps_per_member(&self) -> u32 {
        self.steps.unwrap_or(1).max(1)
    }

    pub fn length(&self) -> u32 {
        (self.members.len() as u32).saturating_mul(self.steps_per_member())
    }

    /// The one that a place is of.
    pub fn scenario(&self, index: u32) -> &Scenario {
        &self.members[(index / self.steps_per_member()) as usize]
    }

    pub fn name_of(&self, index: u32) -> String {
        let of_step = |(name, step)| format!("{name}@{step}");
        self.step_of(index).map_or_else(|| self.scenario(index).name(index as usize), of_step)
    }

    /// On a model with times, the name of the scenario that a place is of, and its step.
    pub fn step_of(&self, index: u32) -> Option<(String, u32)> {
        Some((self.scenario(index).name((index / self.steps_per_member()) as usize), self.time_step(index)?))
    }

    pub fn time_step(&self, index: u32) -> Option<u32> {
        self.steps.map(|_| index % self.steps_per_member())
    }

    pub fn step(&self, member: &Scenario) -> Option<TimeStep> {
        member.duration.map(|duration| TimeStep { duration, storage: self.storage.clone() })
    }

    /// The same for every plan that asks for the same batch.
    pub fn without_wishes(&self) -> Self {
        let each = JobRequest { from_job: self.each.from_job.filter(|_| !self.from_last), ..self.each.clone() };
        let discards = self.discards && self.has_steps();
        Self { each, discards, spared: Vec::new(), again: Vec::new(), is_awaited: false, ..self.clone() }
    }

    pub fn series_name(&self) -> String {
        let mut plan = self.without_wishes();
        // The label stands for them, so that it is the same batch whether or not there was room to store them.
        if plan.label == Some(Self::label_of(&plan.observe)) {
            plan.observe.clear();
        }
        // Up to format 11 such members' first steps were not held to their reduction, so those answers are not reused.
        let moves_a_start = || plan.members.iter().flat_map(|it| &it.changes).any(SavedHeads::depend_on);
        let edition = EDITION + u32::from(plan.steps.is_some() && plan.each.reduction.is_some() && moves_a_start());
        format!("batch {edition}-{:.32}", Hash::of(SeriesPlan::Batch(plan).text().as_bytes()))
    }

    /// The label of a series that observes these.
    pub fn label_of(observe: &[Observation]) -> String {
        format!("{OBSERVING}{:.32}", Hash::of(json!(observe).to_string().as_bytes()))
    }

    /// What is to be read of each member. `None` if the series observes something that its record lacks.
    pub fn observed(&self) -> Option<&[Observation]> {
        let observes = self.label.as_ref().is_some_and(|it| it.starts_with(OBSERVING));
        [&self.keep_only, &self.observe]
            .into_iter()
            .find(|it| !it.is_empty())
            .map(|it| &it[..])
            .or((!observes).then_some(&[]))
    }

    /// Leaves out `observe` if the plan would be too large with it.
    pub fn make_room(&mut self) {
        const SLACK_BYTES: usize = 64 << 10;
        if !self.observe.is_empty()
            && SeriesPlan::Batch(self.clone()).text().len() + SLACK_BYTES > SeriesSpec::MOST_PLAN_BYTES
        {
            self.observe.clear();
        }
    }

    /// Whether it has the time steps of that series, and more. `own` makes a name that of the user who asks.
    pub fn extends(&self, other: &SeriesSpec, own: impl Fn(String) -> String) -> bool {
        let may = self.has_steps() && !self.from_last && other.is_chain && other.length < self.length();
        may && own(self.part(0..other.length as usize).series_name()) == other.name
    }

    /// With only these members.
    pub fn part(&self, members: std::ops::Range<usize>) -> Self {
        let members = self.members[members].to_vec();
        let paths = members.iter().flat_map(Scenario::stores);
        let stores = paths.filter_map(|path| Some((path.clone(), *self.stores.get(path)?))).collect();
        Self { members, stores, ..self.clone() }
    }

    pub fn check_steps(&self, model: &Model, layout: &Layout) -> Result<()> {
        if self.has_steps() && !(self.keep_only.is_empty() && self.spared.is_empty()) {
            return Err(Error::invalid("time steps take no `keep_only` or `spared`"));
        } else if !self.has_steps() && !self.storage.is_empty() {
            return Err(Error::invalid("`storage` is for `steps`; `scenarios` are steady states, and would ignore it"));
        }
        model.check_axes(layout, self.storage.iter().map(|capacity| capacity.zone))?;
        for (index, member) in self.members.iter().enumerate() {
            let flaw =
                |flaw: &dyn std::fmt::Display| Error::invalid(format!("member {:?}: {flaw}", member.name(index)));
            if member.duration.is_some() != self.has_steps() {
                return Err(flaw(&"every step has a `duration`, and no scenario has"));
            }
            self.step(member)
                .map(|step| Editor::new(layout, &[], Some(&step)).map(drop))
                .transpose()
                .map_err(|it| flaw(&it))?;
        }
        Ok(())
    }
}

impl From<SeriesNews> for Members {
    fn from(SeriesNews { attempt, state, note, members, is_tidying, readers }: SeriesNews) -> Self {
        let members = members.into_iter().map(|member| member.map(Into::into)).collect();
        Self { attempt, state: state.into(), obstacle: note.as_deref().map(error_in), members, is_tidying, readers }
    }
}

impl From<Member> for BatchMember {
    fn from(Member { job, outcome, is_deleted, has_extract, is_released: _ }: Member) -> Self {
        let job = Some(job.0).filter(|_| job != Member::REFUSED.job);
        Self { job, outcome: outcome.map(Into::into), is_deleted, has_extract }
    }
}

/// A series' note is the error of a chore, or else the coordinator's own words on what it is waiting for.
pub(super) fn error_in(note: &str) -> Error {
    serde_json::from_str(note).unwrap_or_else(|_| Error::unavailable(note))
}

fn without_blanks(value: Value) -> Value {
    match value {
        Value::Array(items) => items.into_iter().map(without_blanks).collect(),
        Value::Object(fields) => {
            fields.into_iter().filter(|(_, it)| !it.is_null()).map(|(name, it)| (name, without_blanks(it))).collect()
        }
        value => value,
    }
}

struct ShortNumbers;

impl Formatter for ShortNumbers {
    fn write_f64<W: io::Write + ?Sized>(&mut self, writer: &mut W, number: f64) -> io::Result<()> {
        writer.write_all(std::cmp::min_by_key(format!("{number}"), format!("{number:e}"), String::len).as_bytes())
    }
}
