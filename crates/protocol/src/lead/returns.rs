//! The workers that have drained on SIGTERM. They hold nothing and are off the roster, but their machines may only be
//! rebooting. So for a while nothing is refused for good for want of their room.

use std::{collections::BTreeMap, time::Duration};

use super::Lead;
use crate::{Entry, Time, Writes, keys};

/// A server that checks its memory and its disks is back within this. A new lead counts it afresh.
const LONGEST_REBOOT: Duration = Duration::from_secs(900);

/// When each of the site's [entries](keys::RETURNING) was first read, by its key and its revision.
#[derive(Default)]
pub(super) struct Returns(BTreeMap<(String, u64), Time>);

impl Returns {
    pub fn are_expected(&self) -> bool {
        !self.0.is_empty()
    }

    /// Takes what was read with the roster. Returns whether that is news.
    pub fn handle_entries(&mut self, now: Time, site: &str, entries: &[Entry]) -> bool {
        let own = entries.iter().filter(|it| it.key.starts_with(keys::RETURNING) && it.value == site);
        let earlier = std::mem::take(&mut self.0);
        for name in own.map(|entry| (entry.key.clone(), entry.revision)) {
            self.0.entry(name).or_insert_with_key(|name| *earlier.get(name).unwrap_or(&now));
        }
        self.0 != earlier
    }
}

impl Lead {
    /// Stops expecting those that have stayed away. Returns the deletions that tell later leads so.
    pub fn give_up_on_returns(&mut self, now: Time) -> Writes {
        const MOST_AT_ONCE: usize = 64;
        let overdue = self.returns.0.extract_if(.., |_, since| now >= *since + LONGEST_REBOOT);
        let deletions = Writes::from_iter(overdue.take(MOST_AT_ONCE).map(|((key, _), _)| (key, None)));
        self.plan_is_stale |= !deletions.is_empty();
        deletions
    }
}
