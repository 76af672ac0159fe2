//! Whether the whole site is at work, so that what it lacks now it will go on lacking.
//!
//! Only the roster can tell. A lead's own list lacks the workers that have yet to start, and keeps those that have retired.

use std::collections::BTreeMap;

use super::members::Members;
use crate::WorkerId;

#[derive(Default)]
pub(super) struct Attendance {
    /// The site's workers and their machines, as last read.
    roster: Option<BTreeMap<WorkerId, String>>,
    has_asked: bool,
}

impl Attendance {
    pub fn roster(&self) -> Option<&BTreeMap<WorkerId, String>> {
        self.roster.as_ref()
    }

    pub fn is_full(&self, members: &Members) -> bool {
        self.roster.as_ref().is_some_and(|roster| roster.keys().all(|id| members.alive.contains_key(id)))
    }

    /// At once in a new term, and then whenever the store `is_read` anyway, until it lists just those who are alive.
    pub fn wants_the_roster(&mut self, is_read: bool, members: &Members) -> bool {
        let agrees = self.roster.as_ref().is_some_and(|roster| roster.keys().eq(members.alive.keys()));
        !std::mem::replace(&mut self.has_asked, true) || (is_read && !agrees)
    }

    /// Returns whether that is news.
    pub fn handle_roster(&mut self, roster: &BTreeMap<WorkerId, String>) -> bool {
        self.roster.replace(roster.clone()).as_ref() != Some(roster)
    }
}
