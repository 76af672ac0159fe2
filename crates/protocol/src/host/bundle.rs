//! Sending the letters of small blocks together.
//!
//! A frame costs about as much as sweeping some hundreds of unknowns, and a block writes to about five workers. So while a
//! worker goes from one small block to the next, their letters wait, and each peer gets one frame for them all. Unlike in
//! Nagle's algorithm they wait only for this worker's own computing, of which there is a bounded amount.

use std::mem::{Discriminant, discriminant};

use super::task::Work;

/// A few milliseconds of sweeping. Blocks of half this size and more never wait.
const MOST_ROWS: usize = 40_000;

/// The tasks whose letters will leave together. The last of them is being computed.
#[derive(Default)]
pub(super) struct Bundle {
    /// All are alike, so that a snapshot's borders wait for no sweep.
    kind: Option<Discriminant<Work>>,
    tasks: usize,
    rows: usize,
}

impl Bundle {
    /// The next task, and its rows if it is a block's. A bundle has no more tasks than the worker has `units`.
    pub fn handle_choice(&mut self, task: Option<(&Work, usize)>, units: usize) {
        let (kind, rows) = task.map_or((None, 0), |(work, rows)| (Some(discriminant(work)), rows));
        if kind.is_none() || kind != self.kind || self.tasks >= units || self.rows + rows > MOST_ROWS {
            *self = Self { kind, tasks: 0, rows: 0 };
        }
        self.tasks += 1;
        self.rows += rows;
    }

    pub fn is_gathering(&self) -> bool {
        self.tasks > 1
    }
}
