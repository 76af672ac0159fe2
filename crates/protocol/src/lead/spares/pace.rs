//! How fast spares may cross one link.
//!
//! Nobody says how wide a link is, and others share it. So the pace falls as soon as the leads' own frames begin to queue,
//! long before a router drops any, as in LEDBAT (RFC 6817). While a job runs, spares take only a small part of that pace.

use std::time::Duration;

use crate::Time;

/// A queue counts if it has stood for a whole period. One late answer may only be from a busy lead.
const PERIOD: Duration = Duration::from_millis(500);
const LONGEST_QUEUE: Duration = Duration::from_millis(25);
const FALL: f64 = 0.6;
const RISE: f64 = 1.2;
/// So that even a link that jobs keep full carries them in the end.
const LEAST_BYTES_PER_S: f64 = 128e3;
const SHARE_DURING_JOBS: f64 = 0.125;

pub(super) struct Pace {
    most: f64,
    bytes_per_s: f64,
    period_ends: Time,
    shortest_queue: Duration,
}

impl Pace {
    pub fn new(most: f64) -> Self {
        Self { most, bytes_per_s: most / 2.0, period_ends: Time::ZERO, shortest_queue: Duration::ZERO }
    }

    /// Takes the time by which the link's latest round trip exceeded its least.
    pub fn observe(&mut self, now: Time, queue: Duration) {
        self.shortest_queue = self.shortest_queue.min(queue);
        if now >= self.period_ends {
            let factor = if self.shortest_queue > LONGEST_QUEUE { FALL } else { RISE };
            self.bytes_per_s = (factor * self.bytes_per_s).max(LEAST_BYTES_PER_S).min(self.most);
            (self.period_ends, self.shortest_queue) = (now + PERIOD, Duration::MAX);
        }
    }

    pub fn bytes_per_s(&self, has_jobs: bool) -> f64 {
        self.bytes_per_s * if has_jobs { SHARE_DURING_JOBS } else { 1.0 }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The share of a link that is used in its second minute, and its mean queue in seconds.
    fn settle(link: f64) -> (f64, f64) {
        let (mut pace, mut queued, mut sums) = (Pace::new(20e6), 0.0_f64, (0.0, 0.0));
        for tick in 0..480 {
            pace.observe(PERIOD / 2 * tick, Duration::from_secs_f64(queued / link));
            let offered = queued + pace.bytes_per_s(false) / 4.0;
            queued = (offered - link / 4.0).clamp(0.0, 0.2 * link);
            if tick >= 240 {
                sums = (sums.0 + (4.0 * offered / link).min(1.0), sums.1 + queued / link);
            }
        }
        (sums.0 / 240.0, sums.1 / 240.0)
    }

    #[test]
    fn it_uses_most_of_a_narrow_link_with_a_short_queue_and_keeps_to_its_limit_on_a_wide_one() {
        let (used, queue_s) = settle(2.75e6);
        assert!(used > 0.7 && queue_s < 0.04, "{used}, {queue_s}");
        assert!((settle(100e6).0 - 0.2).abs() < 1e-9);
    }
}
