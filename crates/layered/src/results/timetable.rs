//! When some steps of a model begin and end. A result is dated by what it was solved from, and never by what a store says by now.

use freewheel_model::Hash;
use serde::{Deserialize, Serialize};
use serde_json::json;

use crate::{Aquifer, Dates, Summary};

/// Of some steps in a row. The times are in the unit that `k` is in, from the start of the model's first step.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Timetable {
    pub first_step: u32,
    pub start: f64,
    pub ends: Vec<f64>,
    pub dates: Option<Dates>,
}

impl Timetable {
    /// That of one of its steps alone.
    pub fn of_step(&self, step: u32) -> Option<Self> {
        let (end, before) = self.ends.get(..=step.checked_sub(self.first_step)? as usize)?.split_last()?;
        let start = *before.last().unwrap_or(&self.start);
        Some(Self { first_step: step, start, ends: vec![*end], dates: self.dates.clone() })
    }

    /// The same for the step that ends at this time.
    pub(super) fn ending_at(&self, end: f64) -> Option<Self> {
        let at = self.ends.binary_search_by(|it| it.total_cmp(&end)).ok()?;
        self.of_step(self.first_step.checked_add(at as u32)?)
    }

    /// Whether it has each step of the other, at the same time and date.
    pub fn includes(&self, other: &Self) -> bool {
        (other.first_step..).zip(&other.ends).all(|(step, &end)| {
            self.of_step(step).is_some_and(|own| own.ends == [end]) && self.moment(end) == other.moment(end)
        })
    }

    /// A time as a date, if the model has dates.
    pub(super) fn moment(&self, time: f64) -> String {
        self.dates.as_ref().map_or_else(|| time.to_string(), |dates| dates.at(time))
    }

    /// What a [legend](freewheel_model::Legend::times) keeps of all of a model's steps.
    pub fn digest(&self) -> (usize, Hash) {
        (self.ends.len(), Hash::of(json!([self.ends, self.dates]).to_string().as_bytes()))
    }

    /// Its first steps, if they have this digest.
    pub fn vouched_for(&self, digest: (usize, Hash)) -> Option<Self> {
        Some(Self { ends: self.ends.get(..digest.0)?.into(), ..self.clone() }).filter(|it| it.digest() == digest)
    }
}

impl Aquifer {
    pub fn timetable(&self) -> Timetable {
        Timetable { ends: self.times.ends.clone(), dates: self.dates(), ..Timetable::default() }
    }
}

impl Summary {
    pub fn timetable(&self) -> Timetable {
        Timetable { ends: self.times.clone(), dates: self.dates.clone(), ..Timetable::default() }
    }
}
