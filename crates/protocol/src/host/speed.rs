//! The speed that this worker reports, by which its lead places work.
//!
//! Real machines stall for a second now and then, and a block that is moved is out of the iteration for a dozen sweeps
//! or more. So a fall in speed is reported only once it has lasted about as long as a move would take.

use std::time::Duration;

use crate::Time;

/// The lead plans anew for every change, so a speed must change by this factor to be mentioned.
const NOTABLE_CHANGE: f64 = 1.2;
const SWEEPS_PER_MOVE: u32 = 10;
const PATIENCE_WITHOUT_SWEEPS: Duration = Duration::from_secs(3);

pub(super) struct Speed {
    pub reported: f64,
    measured: f64,
    fell_at: Option<Time>,
    /// In this run. Slower ones may be the very fall that is in question.
    quickest_sweep: Option<Duration>,
}

impl Speed {
    pub fn new(speed: f64) -> Self {
        Self { reported: speed, measured: speed, fell_at: None, quickest_sweep: None }
    }

    pub fn handle_measurement(&mut self, now: Time, speed: f64) {
        self.measured = speed;
        self.fell_at = (speed * NOTABLE_CHANGE < self.reported).then(|| self.fell_at.unwrap_or(now));
    }

    /// Set-up takes fresh memory, which can stall a virtual machine for seconds, so what is measured then is ignored.
    pub fn handle_set_up(&mut self) {
        (self.measured, self.fell_at) = (self.reported, None);
    }

    pub fn handle_new_run(&mut self) {
        self.quickest_sweep = None;
    }

    /// `sweep` is known once all the worker's blocks have swept.
    pub fn review(&mut self, now: Time, sweep: Option<Duration>) {
        self.quickest_sweep = self.quickest_sweep.into_iter().chain(sweep).min();
        let patience = self.quickest_sweep.map_or(PATIENCE_WITHOUT_SWEEPS, |sweep| sweep * SWEEPS_PER_MOVE);
        if self.measured > self.reported * NOTABLE_CHANGE || self.fell_at.is_some_and(|when| now >= when + patience) {
            (self.reported, self.fell_at) = (self.measured, None);
        }
    }
}
