//! How long frames wait in queues on their way: the one-way time less the least seen lately, so that the two clocks
//! need not agree.

use std::time::Duration;

use crate::Time;

/// The least is taken over two periods of this length, so that drifting clocks are forgotten.
const PERIOD: Duration = Duration::from_secs(20);

#[derive(Debug)]
pub(super) struct Backlog {
    least_delay_s: [f64; 2],
    period_ends: Time,
}

impl Default for Backlog {
    fn default() -> Self {
        Self { least_delay_s: [f64::INFINITY; 2], period_ends: Time::ZERO }
    }
}

impl Backlog {
    /// For how many seconds a frame was queued. `sent_at` is on the sender's clock, and `arrived_at` on the receiver's.
    pub fn measure(&mut self, now: Time, sent_at: Time, arrived_at: Time) -> f64 {
        if now >= self.period_ends {
            (self.least_delay_s, self.period_ends) = ([f64::INFINITY, self.least_delay_s[0]], now + PERIOD);
        }
        let delay_s = arrived_at.as_secs_f64() - sent_at.as_secs_f64();
        self.least_delay_s[0] = self.least_delay_s[0].min(delay_s);
        delay_s - self.least_delay_s[0].min(self.least_delay_s[1])
    }
}
