//! The most that the link has been seen to carry lately.
//!
//! A machine that is busy all the time delays every frame, and so looks like a queue however small the window. But a
//! window that this rate would empty within a round trip cannot be the cause of one (as in BBR, Cardwell et al. 2016).

use std::time::Duration;

use crate::Time;

/// Long enough that frames which are read in a bunch do not overstate the rate by much.
const SAMPLE: Duration = Duration::from_millis(400);
/// The best sample is kept for one or two periods of this length.
const PERIOD: Duration = Duration::from_secs(60);

#[derive(Debug, Default)]
pub(super) struct Capacity {
    best_bytes_per_s: [f64; 2],
    period_ends: Time,
    sample_began: Time,
    sample_bytes: usize,
    last_bytes_per_s: f64,
}

impl Capacity {
    pub fn bytes_per_s(&self) -> f64 {
        self.best_bytes_per_s[0].max(self.best_bytes_per_s[1])
    }

    /// `now` is on the receiver's clock. `was_full` says whether the link had more to send. An idle one shows nothing, and so forgets nothing.
    pub fn handle_delivery(&mut self, now: Time, bytes: usize, was_full: bool) {
        if was_full && now >= self.period_ends {
            (self.best_bytes_per_s, self.period_ends) = ([0.0, self.best_bytes_per_s[0]], now.saturating_add(PERIOD));
        }
        self.sample_bytes += bytes;
        if now.saturating_sub(self.sample_began) >= SAMPLE {
            let rate = std::mem::take(&mut self.sample_bytes) as f64 / (now - self.sample_began).as_secs_f64();
            // When TCP has mended a loss, all that it held back comes at once. That cannot happen twice in a row.
            let sustained = rate.min(std::mem::replace(&mut self.last_bytes_per_s, rate));
            (self.best_bytes_per_s[0], self.sample_began) = (self.best_bytes_per_s[0].max(sustained), now);
        }
    }
}
