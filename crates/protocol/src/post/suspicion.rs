//! How long a peer may take to answer before it is suspected.
//!
//! A false suspicion costs time and never an answer, so the timeout starts short. It stays a few times longer than the
//! slowest answer seen lately, so that an overloaded fleet does not add takeovers to its troubles.

use std::time::Duration;

use crate::Time;

/// Between sites, a lost packet costs a round trip or two.
const FAR_ALLOWANCE: Duration = Duration::from_millis(550);
/// When several peers fall silent as one, half the usual wait will do, down to this.
const LEAST_IN_UNISON: Duration = Duration::from_millis(600);
const MOST: Duration = Duration::from_secs(8);
const MARGIN: u32 = 3;
const HALF_LIFE: Duration = Duration::from_secs(8);

#[derive(Debug, Default)]
pub(super) struct Suspicion {
    /// It is not worth suspecting a peer sooner than its work could be taken over.
    pub least: Duration,
    /// The slowest recent answer and when it came, for near and for far peers.
    slowest: [(Duration, Time); 2],
    /// When a far answer last lengthened the timeout by overrunning it.
    overrun_at: Time,
}

impl Suspicion {
    pub fn timeout(&self, now: Time, far: bool) -> Duration {
        (self.slowest(now, far) * MARGIN).max(self.least + FAR_ALLOWANCE * u32::from(far)).min(MOST)
    }

    pub fn timeout_within(&self, now: Time, far: bool, patience: u32, enough: Duration) -> Duration {
        let by_experience = self.slowest(now, far) * MARGIN * patience;
        (self.timeout(now, far) * patience).min(by_experience.max(enough + FAR_ALLOWANCE * u32::from(far)))
    }

    pub fn timeout_in_unison(&self, now: Time) -> Duration {
        let usual = self.timeout(now, false);
        (usual / 2).max(LEAST_IN_UNISON).min(usual)
    }

    pub fn note_answer(&mut self, now: Time, far: bool, wait: Duration) {
        if far && wait > self.timeout(now, far) {
            // One pause, or one cut, makes every site's answer late. It is no reason to triple the timeout for each.
            if now < self.overrun_at + wait {
                return;
            }
            self.overrun_at = now;
        }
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

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn one_pause_lengthens_the_timeout_between_sites_once_and_the_next_pause_again() {
        let (mut suspicion, pause) = (Suspicion::default(), Duration::from_secs(7));
        let mut timeout_after_answer_at = |seconds| {
            suspicion.note_answer(Time::from_secs(seconds), true, pause);
            suspicion.timeout(Time::from_secs(seconds), true)
        };
        assert_eq!([10, 10, 10].map(&mut timeout_after_answer_at), [MARGIN * FAR_ALLOWANCE; 3]);
        assert!(timeout_after_answer_at(17) > MARGIN * FAR_ALLOWANCE);
    }
}
