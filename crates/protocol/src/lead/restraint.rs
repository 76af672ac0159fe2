//! Brakes on the two things that a lead does by choice: moving units, and giving up its seat.
//!
//! On an overloaded machine measured speeds swing tenfold within a second. Unbraked, nine workers changed leads twenty
//! times in ten seconds, and each move abandons a snapshot.

use std::time::Duration;

use super::placement::Proposal;
use crate::Time;

const LEAST_PAUSE_PER_MEMBER: Duration = Duration::from_millis(15);
const MOST_PAUSE: Duration = Duration::from_secs(60);
/// How long a lead must be sluggish before it abdicates. A site's first lead was chosen by a race, and goes at once.
const SLUGGISH_FOR: Duration = Duration::from_secs(30);

/// A move costs a copy, a set-up, some accuracy and the snapshot under way. It is made at once only for a great gain.
const GREAT_GAIN: f64 = 2.8;
/// A smaller one must have been on offer for longer than most jobs take, unless it puts an idle worker to use.
const FAIR_GAIN: f64 = 1.4;
const FAIR_GAIN_FOR: Duration = Duration::from_secs(3);
const FAIR_GAIN_FOR_PER_MEMBER: Duration = Duration::from_millis(500);

/// If moves keep following one another, each round waits twice as long as the last.
#[derive(Default)]
pub(super) struct Balancing {
    /// Speeds, members or the run have changed since the last round, or a fair gain is on offer.
    pub is_owed: bool,
    tempted_since: Option<Time>,
    next: Time,
    pause: Duration,
    moved_at: Time,
}

impl Balancing {
    pub fn is_due(&self, now: Time) -> bool {
        self.is_owed && now >= self.next
    }

    pub fn accepts(&mut self, now: Time, members: usize, proposal: &Proposal) -> bool {
        let is_tempting = proposal.gain >= FAIR_GAIN || proposal.employs_the_idle;
        let since = self.tempted_since.unwrap_or(now);
        let patience =
            FAIR_GAIN_FOR + FAIR_GAIN_FOR_PER_MEMBER * if proposal.employs_the_idle { 0 } else { members as u32 };
        let accepts = proposal.gain >= GREAT_GAIN || (is_tempting && now >= since + patience);
        self.tempted_since = (is_tempting && !accepts).then_some(since);

        let least = LEAST_PAUSE_PER_MEMBER * members as u32;
        if accepts {
            let is_restless = now < self.moved_at + FAIR_GAIN_FOR + 8 * self.pause;
            self.pause = if is_restless { (2 * self.pause).clamp(least, MOST_PAUSE.max(least)) } else { least };
            self.moved_at = now;
        }
        (self.is_owed, self.next) = (self.tempted_since.is_some(), now + if accepts { self.pause } else { least });
        accepts
    }
}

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
