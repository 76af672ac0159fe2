//! When a lead that is slow, cut off or ill-equipped gives up its seat.
//!
//! On an overloaded machine measured speeds swing tenfold within a second. Without patience, nine workers changed leads
//! twenty times in ten seconds.

use std::time::Duration;

use crate::Time;

/// How long a lead must be sluggish before it abdicates. A site's first lead was chosen by a race, and goes at once.
const SLUGGISH_FOR: Duration = Duration::from_secs(30);
/// How long a lead must go on being unfit, which after a stall that is passing it will not.
const UNFIT_FOR: Duration = Duration::from_millis(200);
/// How long a site must be idle before its lead makes way for a better machine. Once it has a model, [`SLUGGISH_FOR`].
const OUTCLASSED_FOR: Duration = Duration::from_secs(1);

/// How a lead compares with its first heir.
#[derive(Clone, Copy, Default)]
pub(super) struct Comparison {
    /// By their own measurements when idle.
    pub is_sluggish: bool,
    /// The heir's machine is better equipped for the seat.
    pub is_outclassed: bool,
}

pub(super) struct Abdication {
    has_settled_in: bool,
    outclassed_since: Option<Time>,
    patience: Duration,
    sluggish_since: Option<Time>,
    unfit_since: Option<Time>,
}

impl Abdication {
    pub fn new(is_first_lead: bool) -> Self {
        let patience = if is_first_lead { Duration::ZERO } else { SLUGGISH_FOR };
        Self { has_settled_in: false, outclassed_since: None, patience, sluggish_since: None, unfit_since: None }
    }

    /// It is unfit if it [crawls](super::lateness) or has no [way out](super::way_out).
    pub fn is_due(&mut self, now: Time, comparison: Comparison, is_idle: bool, is_unfit: bool) -> bool {
        let Comparison { is_sluggish, is_outclassed } = comparison;
        let idle_for = if self.has_settled_in { SLUGGISH_FOR } else { OUTCLASSED_FOR };
        let has_lasted = |since: &mut Option<Time>, holds: bool, patience| {
            *since = holds.then(|| since.unwrap_or(now));
            since.is_some_and(|since| now >= since + patience)
        };
        has_lasted(&mut self.sluggish_since, is_sluggish, self.patience)
            | has_lasted(&mut self.outclassed_since, is_outclassed && is_idle, idle_for)
            | has_lasted(&mut self.unfit_since, is_unfit, UNFIT_FOR)
    }

    /// Once the site has work, a change of lead is no longer free. But a first lead that has begun to go does not take
    /// that back, or it would go half a minute later, in the middle of a job.
    pub fn settle_in(&mut self) {
        self.has_settled_in = true;
        if self.sluggish_since.is_none() {
            self.patience = SLUGGISH_FOR;
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_sluggish_first_lead_still_goes_if_work_arrives_as_it_is_leaving() {
        let sluggish = |is_sluggish| Comparison { is_sluggish, ..Comparison::default() };
        for was_leaving in [true, false] {
            let mut abdication = Abdication::new(true);
            assert_eq!(abdication.is_due(Time::ZERO, sluggish(was_leaving), true, false), was_leaving);
            abdication.settle_in();
            assert_eq!(abdication.is_due(Time::from_secs(1), sluggish(true), false, false), was_leaving);
        }
    }
}
