//! When a slow lead gives up its seat.
//!
//! On an overloaded machine measured speeds swing tenfold within a second. Without patience, nine workers changed leads
//! twenty times in ten seconds.

use std::time::Duration;

use crate::Time;

/// How long a lead must be sluggish before it abdicates. A site's first lead was chosen by a race, and goes at once.
const SLUGGISH_FOR: Duration = Duration::from_secs(30);
/// How long a lead must go on crawling once it has set itself aside, which a stall that is passing will not.
const CRAWLING_FOR: Duration = Duration::from_millis(200);

pub(super) struct Abdication {
    patience: Duration,
    sluggish_since: Option<Time>,
    crawling_since: Option<Time>,
}

impl Abdication {
    pub fn new(is_first_lead: bool) -> Self {
        let patience = if is_first_lead { Duration::ZERO } else { SLUGGISH_FOR };
        Self { patience, sluggish_since: None, crawling_since: None }
    }

    /// It is sluggish by its own measurements when idle, and crawls by its [lateness](super::lateness).
    pub fn is_due(&mut self, now: Time, is_sluggish: bool, is_crawling: bool) -> bool {
        let has_lasted = |since: &mut Option<Time>, holds: bool, patience| {
            *since = holds.then(|| since.unwrap_or(now));
            since.is_some_and(|since| now >= since + patience)
        };
        has_lasted(&mut self.sluggish_since, is_sluggish, self.patience)
            | has_lasted(&mut self.crawling_since, is_crawling, CRAWLING_FOR)
    }

    /// Once the site has work, a change of lead is no longer free.
    pub fn settle_in(&mut self) {
        self.patience = SLUGGISH_FOR;
    }
}
