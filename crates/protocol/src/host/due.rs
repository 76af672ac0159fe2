//! When each unit is next due for a step, and how it ranks among those that are.
//!
//! One rule holds a unit back: a step waits until it is *worthwhile*. It is so at once if others wait for it, or if the
//! unit has news that matters, and in any case after a while. Until then the unit is stepped only when its worker has
//! nothing better to do, at the pace of [`idling`](super::idling).
//!
//! A block that has done its part, and whose news does not matter, *rests* far longer, and only repeats what it last said. On real
//! ground most blocks are done in half the time of the hardest. Their sweeps would cost as much again, and keep that one from a thread.
//! One that is frozen for a snapshot that should end the job rests too, since packing, sending and tallying need the cores.
//!
//! A block that is [ahead](Need::Ahead) waits a little for news, however many threads are free. Beside a slow neighbour it would make the same sweep again and again.

use std::time::Duration;

use freewheel_iteration::Readiness;

use super::{
    idling::SHORTEST_PAUSE,
    resident::{Need, Resident},
    troupe::Troupe,
};
use crate::{
    SnapshotNumber, Time,
    notice::{Ample, Subject},
    post::Mailbox,
};

/// A block that cannot tell whether its neighbours have undone its work looks again after this many rounds of its worker.
const ROUNDS_SAT_OUT: f64 = 5.0;
/// One that is ahead waits for a round, but no longer than so many of its own sweeps. That saves most of them, and a longer wait would
/// add to every exchange of a slow place on a border.
const SWEEPS_WAITED: f64 = 4.0;
/// Any step is worthwhile after this long. Blocks that keep each other busy would otherwise starve one that waits for more
/// news, and all who wait for it.
const LONGEST_NEGLECT: Duration = Duration::from_secs(1);
/// A block rests for this many rounds of its worker after each sweep.
const ROUNDS_RESTED: u32 = 20;
/// And for so many after the call of a last snapshot. One that takes longer is waiting for something else than cores.
const ROUNDS_TO_FINISH: u32 = 15;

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
        let (work, called_at) = (&self.work, self.iterate_called_at());
        let (round, is_idle) = (self.sweep(), self.residents.values().all(|resident| resident.task.is_none()));
        let sitting_out = round.mul_f64(ROUNDS_SAT_OUT * self.share.stretch()).min(LONGEST_NEGLECT);
        let is_ending = called_at.is_some_and(|at| now < at + round * ROUNDS_TO_FINISH);
        let last = work.snapshot.filter(|order| order.is_pressing && is_ending).map(|order| order.number);
        // A worker never stands still, so with nothing else to do it sweeps one of those that rest.
        let at_rest = move || is_idle.then(|| (self.idling.pause_ends(), Rank::Stale));
        let begun = self.at_work().filter(|resident| resident.is_free(work.run.run));
        begun.filter_map(move |resident| {
            let after = |wait: Duration| match resident.stepped_at + wait {
                worthwhile_at if worthwhile_at <= now => (now, Rank::Fresh),
                worthwhile_at => (worthwhile_at.min(self.idling.pause_ends()), Rank::Stale),
            };
            let own_sweeps = Duration::from_secs_f64(SWEEPS_WAITED * resident.progress.sweep_s);
            let wait_ends = resident.stepped_at + round.min(own_sweeps).min(LONGEST_NEGLECT);
            let wait_ends = if is_idle { wait_ends.min(self.idling.pause_ends()) } else { wait_ends };
            let (at, rank) = match (resident.readiness(), resident.need(work.ample)) {
                (Readiness::Fresh | Readiness::Stale, _) if last.is_some_and(|it| resident.is_frozen_for(it)) => {
                    at_rest()?
                }
                _ if called_at.is_some_and(|at| resident.owes_a_sweep(at, work.ample)) => (now, Rank::Owed),
                // Only a block's steps earn credit, so one that waited for credit could wait for ever.
                (Readiness::Urgent, _) if self.credit_s >= 0.0 || resident.id.block().is_some() => (now, Rank::Urgent),
                (Readiness::Urgent, _) => (now, Rank::OutOfCredit),
                (Readiness::Fresh | Readiness::Stale, Need::Ahead) if now < wait_ends => (wait_ends, Rank::Stale),
                (Readiness::Fresh, Need::Unfinished | Need::Ahead | Need::Disturbed) => (now, Rank::Fresh),
                (Readiness::Fresh, Need::Unknown) => after(sitting_out),
                (Readiness::Blocked, _) => return None,
                _ if resident.is_resting(now, round, work.ample) => at_rest()?,
                (Readiness::Fresh, Need::Calm) | (Readiness::Stale, _) => after(LONGEST_NEGLECT),
            };
            Some(Due { resident, at, rank })
        })
    }

    /// Has the blocks that rest repeat themselves, about as often as they could sweep.
    pub(super) fn repeat(&mut self, now: Time, mailbox: &mut Mailbox) {
        let (round, work) = (self.sweep(), &self.work);
        let interval = round.clamp(SHORTEST_PAUSE, LONGEST_NEGLECT);
        for resident in self.residents.values_mut().filter(|resident| resident.is_free(work.run.run)) {
            if now >= resident.stepped_at.max(resident.repeated_at) + interval
                && resident.is_resting(now, round, work.ample)
            {
                resident.repeat(now, mailbox);
            }
        }
    }

    /// When the snapshot under way was first seen, if it is one of the iterate.
    fn iterate_called_at(&self) -> Option<Time> {
        let order = self.work.snapshot.filter(|order| order.subject == Subject::Iterate)?;
        self.snapshot_heard.filter(|&(number, _)| number == order.number).map(|(_, at)| at)
    }
}

impl Resident {
    fn is_frozen_for(&self, snapshot: SnapshotNumber) -> bool {
        self.cut.as_ref().is_some_and(|cut| cut.snapshot == snapshot)
    }

    fn is_resting(&self, now: Time, round: Duration, ample: Ample) -> bool {
        self.need(ample) == Need::Calm && now < self.stepped_at + round * ROUNDS_RESTED
    }
}
