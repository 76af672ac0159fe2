//! How often a worker steps units that have nothing new to work on.
//!
//! It never stops, so that nothing can make the iteration stand still. But such steps do little good, and where workers
//! share processors they take them from the very units that are awaited. So the longer the wait, the rarer they are.

use std::{ops::Range, time::Duration};

use crate::Time;

pub(super) const SHORTEST_PAUSE: Duration = Duration::from_millis(25);
const PAUSE: Range<Duration> = SHORTEST_PAUSE..Duration::from_millis(150);
/// The pause is this part of the time since there was something new.
const WAITED_PER_PAUSE: u32 = 4;

#[derive(Default)]
pub(super) struct Idling {
    had_news_at: Time,
    worked_at: Time,
}

impl Idling {
    /// A unit is stepped for a reason, and not only to pass the time.
    pub fn handle_news(&mut self, now: Time) {
        self.had_news_at = now;
    }

    pub fn handle_computed(&mut self, now: Time) {
        self.worked_at = now;
    }

    pub fn pause_ends(&self) -> Time {
        let waited = self.worked_at.saturating_sub(self.had_news_at);
        self.worked_at + (waited / WAITED_PER_PAUSE).clamp(PAUSE.start, PAUSE.end)
    }

    /// When to look again even if no unit is due, since a snapshot or a retry may be.
    pub fn next_look(&self, now: Time) -> Time {
        Some(self.pause_ends()).filter(|&end| end > now).unwrap_or(now + PAUSE.start)
    }
}
