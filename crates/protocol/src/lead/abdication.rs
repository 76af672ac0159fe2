//! When a slow lead gives up its seat.
//!
//! On an overloaded machine measured speeds swing tenfold within a second. Without patience, nine workers changed leads
//! twenty times in ten seconds.

use std::time::Duration;

use crate::Time;

/// How long a lead must be sluggish before it abdicates. A site's first lead was chosen by a race, and goes at once.
const SLUGGISH_FOR: Duration = Duration::from_secs(30);

pub(super) struct Abdication {
    patience: Duration,
    sluggish_since: Option<Time>,
}

impl Abdication {
    pub fn new(is_first_lead: bool) -> Self {
        Self { patience: if is_first_lead { Duration::ZERO } else { SLUGGISH_FOR }, sluggish_since: None }
    }

    pub fn is_due(&mut self, now: Time, is_sluggish: bool) -> bool {
        self.sluggish_since = is_sluggish.then(|| self.sluggish_since.unwrap_or(now));
        self.sluggish_since.is_some_and(|since| now >= since + self.patience)
    }

    /// Once the site has work, a change of lead is no longer free.
    pub fn settle_in(&mut self) {
        self.patience = SLUGGISH_FOR;
    }
}
