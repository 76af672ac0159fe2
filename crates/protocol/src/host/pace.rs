//! How long this worker's sweeps take at present, by which its lead judges whether it is falling behind.

use std::collections::VecDeque;

/// Few, so that a fall in speed shows within one sweep.
const STEPS: usize = 6;

#[derive(Default)]
pub(super) struct Pace {
    latest_s: VecDeque<f64>,
}

impl Pace {
    pub fn handle_sweep(&mut self, seconds: f64) {
        self.latest_s.truncate(STEPS - 1);
        self.latest_s.push_front(seconds);
    }

    /// The mean time of one block's sweep. The longest is left out: a stall lengthens one, and a slow worker all of them.
    pub fn block_sweep_s(&self) -> Option<f64> {
        let longest = self.latest_s.iter().copied().fold(0.0, f64::max);
        (self.latest_s.len() == STEPS).then(|| (self.latest_s.iter().sum::<f64>() - longest) / (STEPS - 1) as f64)
    }
}
