//! Holding back the copying of spares within a site while a job starts or ends.
//!
//! Only then does a job wait for the disks and the network: for its right-hand side, and for its result.

use std::time::Duration;

use crate::{
    Time,
    notice::{Orders, TrackOrder},
};

/// Spares are held back for at most this much longer than they have been left alone. So neither a job that cannot start nor
/// a stream of short ones takes more than half of their time.
const MOST_OWED: Duration = Duration::from_secs(5);

#[derive(Default)]
pub(super) struct Lull {
    owed: Duration,
    is_on: bool,
    looked_at: Time,
}

impl Lull {
    pub fn holds_back(&mut self, now: Time, orders: &Orders) -> bool {
        let needs_the_disks = |TrackOrder { work, underway, .. }: &TrackOrder| {
            work.running && (!underway || work.snapshot.is_some_and(|snapshot| snapshot.is_pressing))
        };
        self.follow(now, orders.tracks.values().any(needs_the_disks))
    }

    fn follow(&mut self, now: Time, is_wanted: bool) -> bool {
        let passed = now.saturating_sub(std::mem::replace(&mut self.looked_at, now));
        self.owed = if self.is_on { (self.owed + passed).min(2 * MOST_OWED) } else { self.owed.saturating_sub(passed) };
        self.is_on = is_wanted && self.owed < MOST_OWED;
        self.is_on
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_brief_need_is_met_in_full_and_an_endless_one_by_half() {
        let (mut lull, tick) = (Lull::default(), Duration::from_millis(100));
        assert!((0..40).all(|at| lull.follow(tick * at, true)));
        let held = (40..1040).filter(|&at| lull.follow(tick * at, true)).count();
        assert!((490..520).contains(&held), "{held}");
    }
}
