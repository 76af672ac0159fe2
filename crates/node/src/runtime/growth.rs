//! Learning a limit on memory that nobody has told of, from being killed by it.
//!
//! A process cannot tell why it was killed. But one that is killed for its memory dies while it grows, and does so again
//! as soon as it is given the same work. So a worker leaves a note while it grows, for its next start to read.
//! Mistaking other deaths for these costs little: the worker takes less work for a few minutes.
//!
//! What it learns is how much *load* is too much: the sum of the estimates by which its lead gave it its blocks. The lead
//! compares the limit with those same estimates, so the lesson holds even if they are far from the truth.

use std::time::Duration;

use serde::{Deserialize, Serialize};

/// It is growing for this long after each new peak, and its deaths are no longer in a row once it has lived without one
/// for the second time.
const GROWING: Duration = Duration::from_secs(2);
const STEADY: Duration = Duration::from_secs(10);
/// A new peak is this much over the last, or a sixteenth of it if that is more. Small jobs never grow by the second figure.
const LEAST_STEP: u64 = 1 << 20;
const LEAST_GROWTH: u64 = 4 << 20;
/// After so many deaths it keeps to this share of the load that killed it last.
const DEATHS: u32 = 3;
const MARGIN: f64 = 0.8;
/// A load is at most this many times the memory that it takes, as `tests/test_room.py` checks. So a worker that was
/// killed long before it had set up its load need not find its limit by many more deaths.
const MOST_OVERESTIMATE: u64 = 2;
const LIMIT_LASTS: Duration = Duration::from_secs(300);

#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Note {
    /// How many times in a row it was killed while it grew, before this start.
    deaths: u32,
    /// The most that it has grown by, in this start and those.
    growth_bytes: u64,
    /// The greatest load of the latest start in which it grew.
    load_bytes: u64,
    is_growing: bool,
}

#[derive(Clone)]
pub struct Growth {
    inherited: Note,
    idle_bytes: u64,
    peak_bytes: u64,
    greatest_load_bytes: u64,
    /// Times are from its start.
    grew_at: Option<Duration>,
    streak_has_ended: bool,
}

/// What a worker has learnt.
#[derive(Clone, Copy)]
pub struct Limit {
    pub killed_at_bytes: u64,
    pub load_bytes: u64,
}

impl Growth {
    pub fn new(left: Note, idle_bytes: u64) -> Self {
        let deaths = left.deaths.saturating_add(left.is_growing.into());
        let inherited = if deaths > 0 { Note { deaths, is_growing: false, ..left } } else { Note::default() };
        Self {
            inherited,
            idle_bytes,
            peak_bytes: idle_bytes,
            greatest_load_bytes: 0,
            grew_at: None,
            streak_has_ended: false,
        }
    }

    /// The note that should be found if it is killed now, with this much memory and under this load.
    pub fn observe(&mut self, now: Duration, bytes: u64, load_bytes: u64) -> Note {
        if bytes >= (self.peak_bytes + LEAST_STEP.max(self.peak_bytes / 16)).max(self.idle_bytes + LEAST_GROWTH) {
            (self.peak_bytes, self.grew_at) = (bytes, Some(now));
        }
        self.greatest_load_bytes = self.greatest_load_bytes.max(load_bytes);
        self.streak_has_ended |= now >= self.grew_at.unwrap_or_default() + STEADY;
        let before = if self.streak_has_ended { Note::default() } else { self.inherited };
        if load_bytes == 0 && self.greatest_load_bytes > 0 {
            // It has outlived its work. Whoever stops it now may well be giving it more memory.
            Note::default()
        } else if load_bytes > 0 && self.grew_at.is_some_and(|grew_at| now < grew_at + GROWING) {
            let growth_bytes = before.growth_bytes.max(self.peak_bytes - self.idle_bytes);
            Note { growth_bytes, load_bytes: self.greatest_load_bytes, is_growing: true, ..before }
        } else {
            before
        }
    }

    pub fn limit(&self, now: Duration) -> Option<Limit> {
        let Note { deaths, growth_bytes, load_bytes, .. } = self.inherited;
        let too_much = load_bytes.min(growth_bytes.saturating_mul(MOST_OVERESTIMATE));
        let limit = Limit {
            killed_at_bytes: self.idle_bytes.saturating_add(growth_bytes),
            load_bytes: (MARGIN * too_much as f64) as u64,
        };
        (deaths >= DEATHS && now < LIMIT_LASTS).then_some(limit)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const MB: u64 = 1 << 20;

    /// The limit after lives that each grew by 100 MB in their first second. Each is given by its load in each second.
    fn limit_after(lives: &[&[u64]]) -> Option<u64> {
        let live = |left, loads: &&[u64]| {
            let mut growth = Growth::new(left, 5 * MB);
            let notes = (1..)
                .zip(*loads)
                .map(|(second, load)| growth.observe(Duration::from_secs(second), 105 * MB, load * MB));
            notes.last().unwrap()
        };
        let limit = Growth::new(lives.iter().fold(Note::default(), live), 5 * MB).limit(Duration::ZERO);
        limit.map(|limit| limit.load_bytes / MB)
    }

    #[test]
    fn only_deaths_in_a_row_while_it_grows_teach_a_limit() {
        let (brief, longer, steady): (&[u64], &[u64], &[u64]) = (&[100], &[100; 5], &[100; 20]);
        assert_eq!([limit_after(&[brief; 3]), limit_after(&[brief, longer, brief, brief])], [Some(80); 2]);
        assert_eq!([limit_after(&[brief; 2]), limit_after(&[longer; 9])], [None; 2]);
        assert_eq!(limit_after(&[brief, brief, steady, brief, brief]), None);
    }

    #[test]
    fn the_limit_is_under_the_load_that_killed_it_whether_the_estimates_are_high_or_low() {
        assert_eq!(limit_after(&[&[120], &[180], &[180]]), Some(144));
        assert_eq!(limit_after(&[&[50], &[50], &[50], &[40]]), Some(32));
        assert_eq!(limit_after(&[&[9000], &[9000], &[9000]]), Some(160));
    }

    #[test]
    fn a_restart_after_its_work_has_ended_forgets_the_limit() {
        assert_eq!(limit_after(&[&[100], &[100], &[100], &[80, 0]]), None);
    }
}
