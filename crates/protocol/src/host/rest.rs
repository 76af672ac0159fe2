//! Sweeping less while the whole job waits for something else: a snapshot that is likely to end it, or a successor.
//!
//! Sweeps made then are probably wasted. They take the processor from tallying, sending and syncing, here and in whatever
//! shares the machine, and each is in the way of an answer that a successor is about to get. Rests are short and few, so
//! whatever hangs holds up nobody.
//!
//! Until its first block is frozen a worker does not rest for a snapshot. It is waiting for the accord to cross the slow
//! link, and whatever it gains meanwhile is in the frozen vector.

use std::time::Duration;

use crate::{SnapshotNumber, Time, notice::SnapshotOrder};

/// A rest is this many times as long as the sweep before it.
const REST_PER_SWEEP: u32 = 5;
const REST_PER_SUCCESSOR_STEP: u32 = 2;
const LONGEST_REST: Duration = Duration::from_millis(120);
/// For one snapshot, each unit rests at most so often.
const MOST_RESTS: usize = 4;

#[derive(Default)]
pub(super) struct Rest {
    /// The snapshot that is pressing.
    cause: Option<SnapshotNumber>,
    taken: usize,
    until: Time,
}

impl Rest {
    pub fn follow(&mut self, snapshot: Option<SnapshotOrder>) {
        let cause = snapshot.filter(|order| order.is_pressing).map(|order| order.number);
        if cause != self.cause {
            *self = Self { cause, ..Self::default() };
        }
    }

    /// `frozen` is the latest snapshot for which any of the worker's blocks has been frozen.
    pub fn handle_sweep(&mut self, now: Time, took: Duration, units: usize, frozen: Option<SnapshotNumber>) {
        if self.cause.is_some() && self.cause == frozen && self.taken < MOST_RESTS * units {
            (self.taken, self.until) = (self.taken + 1, now + LONGEST_REST.min(took * REST_PER_SWEEP));
        }
    }

    /// Successors that were lost together take their steps together, and the others' are about as long as this one's.
    pub fn handle_successor_step(&mut self, now: Time, took: Duration) {
        self.until = self.until.max(now + LONGEST_REST.min(took * REST_PER_SUCCESSOR_STEP));
    }

    pub fn ends(&self) -> Time {
        self.until
    }
}
