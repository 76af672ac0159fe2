//! What the members of a series are to be. This is the plan that its record keeps, and that the feeder follows.

use std::io;

use freewheel_protocol::{Member, SeriesRecord};
use serde::{Deserialize, Serialize};
use serde_json::{Serializer, Value, json, ser::Formatter};

use super::{BatchPlan, Plan, Submission};
use crate::{Error, Result};

/// Is in the name of every batch and the key of every step that is given as edits. It must rise whenever the same members
/// come to mean other equations, or whoever runs a series again to have that correction is given the old answers.
pub(crate) const EDITION: u32 = 4;

#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub(crate) enum SeriesPlan {
    Simulation(Plan),
    Batch(BatchPlan),
}

impl SeriesPlan {
    pub fn of(series: &SeriesRecord) -> Result<Self> {
        let unreadable = |why| Error::conflict(format!("the plan of {} cannot be read: {why}", series.spec.name));
        // Up to format 4, a limit that a zone left out was stored as null.
        serde_json::from_str(&series.spec.plan).map(without_blanks).and_then(serde_json::from_value).map_err(unreadable)
    }

    /// As short as a user could have written it, since the limit on a plan's size is held against this.
    pub fn text(&self) -> String {
        let mut text = Serializer::with_formatter(Vec::new(), ShortNumbers);
        without_blanks(json!(self)).serialize(&mut text).expect("it has a JSON form");
        String::from_utf8(text.into_inner()).expect("JSON is UTF-8")
    }

    /// How many members may be unfinished at once.
    pub fn window(&self) -> usize {
        match self {
            // The one that is being solved, and two more, since making a step may take longer than solving one.
            Self::Simulation(_) => 3,
            // Each of these has rows of its own on the disks, a dozen times the size of a result.
            Self::Batch(plan) if plan.members.iter().any(|member| !member.conductivity.is_empty()) => 4,
            // Six run at once and tend to end together, so as many again must be ready, and more be in the making.
            Self::Batch(_) => 16,
        }
    }

    pub fn member(&self, index: u32) -> Submission {
        match self {
            Self::Simulation(plan) => Submission { time_step: Some(index), ..plan.each.clone() },
            Self::Batch(plan) => plan.members[index as usize].submission(&plan.each, &plan.stores),
        }
    }

    /// The members whose jobs should be deleted now.
    pub fn needless(&self, series: &SeriesRecord) -> Vec<(u32, Member)> {
        let mut members = match self {
            Self::Simulation(plan) => {
                // The latest stays, since a simulation that is stopped goes on from there.
                let superseded = (0..).zip(series.certified()).take(series.certified().count().saturating_sub(1));
                Vec::from_iter(superseded.filter(|&(step, _)| !plan.keeps(step as usize, series.members.len())))
            }
            Self::Batch(plan) if plan.keep_only.is_empty() => Vec::new(),
            Self::Batch(_) => {
                let ended =
                    |(index, member): (_, &Option<Member>)| Some((index, member.filter(|it| it.outcome.is_some())?));
                (0..).zip(&series.members).filter_map(ended).collect()
            }
        };
        members.retain(|(_, member)| !member.is_deleted);
        members
    }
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
