//! Sweeping less while a snapshot is likely to end the job.
//!
//! Sweeps made then are probably wasted, and they take the processor from tallying, sending and syncing, here and in
//! whatever shares the machine. They never stop, and soon return to full speed, so a snapshot that hangs holds up nobody.

use std::time::Duration;

use crate::{SnapshotNumber, Time, notice::SnapshotOrder};

/// A rest is this many times as long as the sweep before it.
const REST_PER_SWEEP: u32 = 5;
const LONGEST_REST: Duration = Duration::from_millis(120);
/// For one snapshot, each unit rests at most so often.
const MOST_RESTS: usize = 4;

#[derive(Default)]
pub(super) struct Rest {
    /// The snapshot that is pressing.
    cause: Option<SnapshotNumber>,
    taken: usize,
    until: Option<Time>,
}

impl Rest {
    pub fn follow(&mut self, snapshot: Option<SnapshotOrder>) {
        let cause = snapshot.filter(|order| order.is_pressing).map(|order| order.number);
        if cause != self.cause {
            *self = Self { cause, ..Self::default() };
        }
    }

    pub fn handle_sweep(&mut self, now: Time, took: Duration, units: usize) {
        if self.cause.is_some() && self.taken < MOST_RESTS * units {
            (self.taken, self.until) = (self.taken + 1, Some(now + LONGEST_REST.min(took * REST_PER_SWEEP)));
        }
    }

    pub fn lasts_until(&self) -> Option<Time> {
        self.until
    }
}
