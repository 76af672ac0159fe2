//! When each unit is next due for a step, and how it ranks among those that are.
//!
//! A step that others wait for is due at once. Any other may be put off, though never for long:
//!
//! - while the whole job waits for something else, the worker takes a [`rest`](super::rest);
//! - a unit with no news is stepped only at the pace of [`idling`](super::idling);
//! - a block that has done its part *sits out* until its news adds up to something, or for a while if it cannot tell.

use std::time::Duration;

use freewheel_iteration::Readiness;

use super::{
    idling::LONGEST_NEGLECT,
    resident::{Need, Resident},
    troupe::Troupe,
};
use crate::{Time, notice::Subject};

/// A block that cannot tell whether its neighbours have undone its work looks again after this many rounds of its worker.
const ROUNDS_SAT_OUT: f64 = 5.0;

pub(super) struct Due<'a> {
    pub resident: &'a Resident,
    pub at: Time,
    pub rank: Rank,
}

/// The first goes first.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Rank {
    /// Other units wait for its step.
    Urgent,
    /// A snapshot waits for its sweep.
    Owed,
    Fresh,
    /// Urgent, but the upper tiers have had more than their share of this worker.
    OutOfCredit,
    Stale,
}

impl Troupe {
    /// Of every unit that could be stepped, as things stand.
    pub(super) fn dues(&self, now: Time) -> impl Iterator<Item = Due<'_>> {
        let work = &self.work;
        let (rest_ends, sitting_out, called_at) = (self.rest_ends(), self.sitting_out(), self.iterate_called_at());
        let begun = self.residents.values().filter(|resident| resident.has_begun(work.run.run));
        begun.filter_map(move |resident| {
            let due_with_news = match resident.need(work.ample) {
                Need::Unfinished | Need::Disturbed => now,
                Need::Unknown => resident.stepped_at + sitting_out,
                Need::Calm => resident.stepped_at + LONGEST_NEGLECT,
            };
            let due_without = self.idling.next_step(resident.stepped_at);
            let (at, rank) = match resident.readiness() {
                _ if called_at.is_some_and(|at| resident.owes_a_sweep(at, work.ample)) => (now, Rank::Owed),
                // Only a block's steps earn credit, so one that waited for credit could wait for ever.
                Readiness::Urgent if self.credit_s >= 0.0 || resident.id.block().is_some() => (now, Rank::Urgent),
                Readiness::Urgent => (now, Rank::OutOfCredit),
                Readiness::Fresh if due_with_news <= now => (rest_ends, Rank::Fresh),
                Readiness::Fresh => (rest_ends.max(due_with_news.min(due_without)), Rank::Stale),
                // Blocks that keep each other busy would otherwise starve one that waits for more news, and all who wait for it.
                Readiness::Stale if resident.stepped_at + LONGEST_NEGLECT <= now => (rest_ends, Rank::Fresh),
                Readiness::Stale => (rest_ends.max(due_without), Rank::Stale),
                Readiness::Blocked => return None,
            };
            Some(Due { resident, at, rank })
        })
    }

    /// A successor that only takes turns would rest with the others. Nor may they rest alone: it needs their answers.
    fn rest_ends(&self) -> Time {
        let takes_turns = |resident: &Resident| resident.is_catching_up() && resident.readiness() == Readiness::Fresh;
        if self.residents.values().any(takes_turns) { Time::ZERO } else { self.rest.ends() }
    }

    /// How long a block that has done its part waits between sweeps.
    fn sitting_out(&self) -> Duration {
        self.sweep().mul_f64(ROUNDS_SAT_OUT * self.share.stretch()).min(LONGEST_NEGLECT)
    }

    /// When the snapshot under way was first seen, if it is one of the iterate.
    fn iterate_called_at(&self) -> Option<Time> {
        let order = self.work.snapshot.filter(|order| order.subject == Subject::Iterate)?;
        self.snapshot_heard.filter(|&(number, _)| number == order.number).map(|(_, at)| at)
    }
}
