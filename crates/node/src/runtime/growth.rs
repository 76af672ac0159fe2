//! Learning a limit on memory that nobody has told of, from being killed by it.
//!
//! A process cannot tell why it was killed. But one that is killed for its memory dies while it grows, and does so again
//! as soon as it is given the same work. So a worker leaves a note of its size while it grows, for its next start to read.
//! Mistaking other deaths for these costs little: the worker takes less work for a few minutes.

use std::time::Duration;

use serde::{Deserialize, Serialize};

/// It is growing for this long after each new peak, and its deaths are no longer in a row once it has lived without one
/// for the second time.
const GROWING: Duration = Duration::from_secs(2);
const STEADY: Duration = Duration::from_secs(10);
/// A new peak is this much over the last, or a sixteenth of it if that is more. Small jobs never grow by the second figure.
const LEAST_STEP: u64 = 1 << 20;
const LEAST_GROWTH: u64 = 8 << 20;
/// After so many deaths it keeps to this share of its size then, and to as much less again after each further one.
const DEATHS: u32 = 3;
const MARGIN: f64 = 0.8;
const LIMIT_LASTS: Duration = Duration::from_secs(300);

#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Note {
    /// How many times in a row it was killed while it grew, before this start.
    deaths: u32,
    /// The most that it has had, in this start and those.
    peak_bytes: u64,
    is_growing: bool,
}

#[derive(Clone)]
pub struct Growth {
    inherited: Note,
    idle_bytes: u64,
    peak_bytes: u64,
    /// Times are from its start.
    grew_at: Option<Duration>,
    streak_has_ended: bool,
}

impl Growth {
    pub fn new(left: Note, idle_bytes: u64) -> Self {
        let deaths = left.deaths.saturating_add(left.is_growing.into());
        let inherited = if deaths > 0 { Note { deaths, is_growing: false, ..left } } else { Note::default() };
        Self { inherited, idle_bytes, peak_bytes: idle_bytes, grew_at: None, streak_has_ended: false }
    }

    /// The note that should be found if it is killed now.
    pub fn observe(&mut self, now: Duration, bytes: u64) -> Note {
        if bytes >= (self.peak_bytes + LEAST_STEP.max(self.peak_bytes / 16)).max(self.idle_bytes + LEAST_GROWTH) {
            (self.peak_bytes, self.grew_at) = (bytes, Some(now));
        }
        let is_growing = self.grew_at.is_some_and(|grew_at| now < grew_at + GROWING);
        if now >= self.grew_at.unwrap_or_default() + STEADY {
            self.streak_has_ended = true;
        }
        let before = if self.streak_has_ended { Note::default() } else { self.inherited };
        if is_growing {
            Note { peak_bytes: before.peak_bytes.max(self.peak_bytes), is_growing, ..before }
        } else {
            before
        }
    }

    /// The size at which it was killed, and how much it can give to units, while it goes by that.
    pub fn limit(&self, now: Duration) -> Option<(u64, u64)> {
        let Note { deaths, peak_bytes, .. } = self.inherited;
        let margin = MARGIN.powi(deaths.checked_sub(DEATHS - 1).filter(|&beyond| beyond > 0)?.min(20) as i32);
        (now < LIMIT_LASTS).then_some((peak_bytes, (margin * peak_bytes.saturating_sub(self.idle_bytes) as f64) as u64))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const MB: u64 = 1 << 20;

    /// The limit after lives that each grew to 105 MB in their first second, and were killed at these ages.
    fn limit_after(ages_s: &[u64]) -> Option<u64> {
        let live = |left, &age_s: &u64| {
            let mut growth = Growth::new(left, 5 * MB);
            (1..=age_s).map(|second| growth.observe(Duration::from_secs(second), 105 * MB)).last().unwrap()
        };
        Growth::new(ages_s.iter().fold(Note::default(), live), 5 * MB).limit(Duration::ZERO).map(|(_, room)| room / MB)
    }

    #[test]
    fn only_deaths_in_a_row_while_it_grows_teach_a_limit() {
        assert_eq!([limit_after(&[1, 1, 1]), limit_after(&[1, 2, 5, 1, 1])], [Some(80), Some(64)]);
        assert_eq!([limit_after(&[1, 1]), limit_after(&[5; 9]), limit_after(&[1, 1, 20, 1, 1])], [None; 3]);
    }
}
