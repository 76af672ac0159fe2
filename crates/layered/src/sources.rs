//! What a right-hand side is the sum of. It is stored as the annex of a job's forcing, for its budget and its flows.

use std::collections::BTreeMap;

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
}

impl Sources {
    pub fn encode(&self) -> Vec<u8> {
        let sums = (&self.given, &self.held);
        let bytes =
            self.items.as_ref().map_or_else(|| postcard::to_stdvec(&sums), |it| postcard::to_stdvec(&(sums, it)));
        bytes.expect("it is plain data")
    }

    pub fn decode(annex: &[u8]) -> Option<Self> {
        let ((given, held), rest) = postcard::take_from_bytes(annex).ok()?;
        Some(Self { given, held, items: if rest.is_empty() { None } else { Some(postcard::from_bytes(rest).ok()?) } })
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
