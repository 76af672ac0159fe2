//! What a right-hand side is the sum of. It is stored as the annex of a job's forcing, for its budget and its flows.

use std::collections::{BTreeMap, BTreeSet};

use freewheel_model::{
    Pump,
    groundwater::{Budget, Exchange},
};
use serde::{Deserialize, Serialize};

/// The parts of a right-hand side that change from job to job, over a block's own rows.
#[derive(Clone, Debug, Default)]
pub(crate) struct Sources {
    /// The recharge, the wells and the edits, but for withdrawals that can fail.
    pub given: Budget,
    /// What each row's cell had in storage before a time step, if the right-hand side includes that.
    pub held: Vec<f64>,
    /// Formats 2 to 6 have none.
    pub items: Option<Items>,
}

/// Recharge is not among these, since it would double a forcing's bytes. It is what they leave unexplained in a column's highest cell.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Items {
    /// Those that can fail too. One in a fixed head asks for nothing.
    pub wells: Vec<Tap>,
    /// Of those wells that have any.
    pub names: BTreeMap<u32, String>,
    /// What edits have added to each row's right-hand side.
    pub edits: Vec<(u32, f64)>,
    /// What they have taken off withdrawals. The budget has both the withdrawal and the edit.
    pub made_good: Vec<Pump>,
    /// By their places in `wells`. It is stored after the rest, and only if there are any.
    #[serde(skip)]
    pub edited_wells: BTreeMap<usize, Draw>,
}

/// What a [`Tap`] comes to in a job's equations, after any edits.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct Draw {
    /// What the well still asks of the cell.
    pub rate: f64,
    /// What the cell gains by a unit more of the tap's own rate.
    pub factor: f64,
    /// Whether that unit is part of a withdrawal, which fails as a water table dries.
    pub is_withdrawn: bool,
}

impl Draw {
    pub fn scaled(tap: &Tap, factor: f64) -> Self {
        let rate = factor * tap.rate;
        Self { rate, factor, is_withdrawn: rate < 0.0 }
    }
}

impl Items {
    pub fn draws(&self) -> impl Iterator<Item = (Tap, Draw)> {
        let draw = |at, tap| self.edited_wells.get(&at).copied().unwrap_or_else(|| Draw::scaled(tap, 1.0));
        self.wells.iter().enumerate().map(move |(at, tap)| (*tap, draw(at, tap)))
    }
}

/// What one well asks of one cell.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) struct Tap {
    pub point: u32,
    /// Its place along the dimension `well`.
    pub well: u32,
    pub rate: f64,
}

impl crate::Night {
    /// As format 6 stored it. So a job on a model of that format is known for the same when it is submitted again.
    pub fn without_items(mut self) -> Self {
        self.sources.items = None;
        self
    }

    /// Whether an edit has reached a well's cell, so that the model's own wells no longer tell what became of it.
    pub fn has_edited_wells(&self) -> bool {
        self.sources.items.as_ref().is_some_and(|items| {
            let tapped = BTreeSet::from_iter(items.wells.iter().map(|tap| tap.point));
            !items.edited_wells.is_empty() || items.edits.iter().any(|(point, _)| tapped.contains(point))
        })
    }
}

impl Sources {
    pub fn encode(&self) -> Vec<u8> {
        let sums = (&self.given, &self.held);
        let bytes = match &self.items {
            None => postcard::to_stdvec(&sums),
            Some(items) if items.edited_wells.is_empty() => postcard::to_stdvec(&(sums, items)),
            Some(items) => postcard::to_stdvec(&(sums, items, &items.edited_wells)),
        };
        bytes.expect("it is plain data")
    }

    pub fn decode(annex: &[u8]) -> Option<Self> {
        let ((given, held), rest) = postcard::take_from_bytes(annex).ok()?;
        if rest.is_empty() {
            return Some(Self { given, held, items: None });
        }
        let (items, rest) = postcard::take_from_bytes(rest).ok()?;
        let edited_wells = if rest.is_empty() { BTreeMap::new() } else { postcard::from_bytes(rest).ok()? };
        Some(Self { given, held, items: Some(Items { edited_wells, ..items }) })
    }

    /// Notes that an edit has given an own row so much of what is withdrawn from it.
    pub fn make_good(&mut self, pump @ (_, exchange, rate): Pump) {
        self.given.include(Exchange::Edits, rate);
        self.given.include(exchange, -rate);
        self.items.iter_mut().for_each(|items| items.made_good.push(pump));
    }

    /// Notes that an edit has added so much to an own row's right-hand side.
    pub fn edit(&mut self, point: u32, gain: f64) {
        self.given.include(Exchange::Edits, gain);
        self.items.iter_mut().for_each(|items| items.edits.push((point, gain)));
    }
}
