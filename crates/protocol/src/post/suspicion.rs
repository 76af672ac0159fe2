//! How long a peer may take to answer before it is suspected.
//!
//! A false suspicion costs time and never an answer, so the timeout starts short. It stays a few times longer than the
//! slowest answer seen lately, so that an overloaded fleet does not add takeovers to its troubles.

use std::time::Duration;

use crate::Time;

/// Between sites, a lost packet costs a round trip or two.
const FAR_ALLOWANCE: Duration = Duration::from_millis(550);
const MOST: Duration = Duration::from_secs(8);
const MARGIN: u32 = 3;
const HALF_LIFE: Duration = Duration::from_secs(8);

#[derive(Debug, Default)]
pub(super) struct Suspicion {
    /// It is not worth suspecting a peer sooner than its work could be taken over.
    pub least: Duration,
    /// The slowest recent answer and when it came, for near and for far peers.
    slowest: [(Duration, Time); 2],
}

impl Suspicion {
    pub fn timeout(&self, now: Time, far: bool) -> Duration {
        (self.slowest(now, far) * MARGIN).max(self.least + FAR_ALLOWANCE * u32::from(far)).min(MOST)
    }

    pub fn note_answer(&mut self, now: Time, far: bool, wait: Duration) {
        // A peer that was paused for a minute says no more about the next one than a peer that was just too late.
        let wait = wait.min(self.timeout(now, far));
        if wait > self.slowest(now, far) {
            self.slowest[usize::from(far)] = (wait, now);
        }
    }

    fn slowest(&self, now: Time, far: bool) -> Duration {
        let (wait, when) = self.slowest[usize::from(far)];
        wait.mul_f64((-now.saturating_sub(when).div_duration_f64(HALF_LIFE)).exp2())
    }
}
