//! Keeping the worker's threads supplied with tasks.
//!
//! A unit has one task at a time, and any thread may take any unit. When all threads are taken, a middle block or a top
//! that others wait for does not wait for one: its step goes *express*, to a further thread that pre-empts the others.

use super::{
    Host,
    schedule::Choice,
    task::{Task, Ticket, Work},
};
use crate::{Culprit, DatasetId, Output, Time, TrackId, notice::Library, post::Mailboxes, worker::Outputs};
use freewheel_model::BlockId;

/// A task that is outstanding.
#[derive(Clone, Copy)]
pub(super) struct Computing {
    pub ticket: Ticket,
    pub since: Time,
    /// The track that it is for, if any.
    pub track: Option<TrackId>,
    /// What it makes or checks, if it is for no unit.
    pub blob: Option<(DatasetId, BlockId)>,
    pub culprit: Culprit,
}

/// How many express tasks a worker of so many threads may have at once. On one core, one would only halve another's pace.
pub fn express_threads(threads: usize) -> usize {
    if threads > 1 { threads.div_ceil(4) } else { 0 }
}

impl Host {
    pub(super) fn hand_out(&mut self, now: Time, library: &Library, mailboxes: &mut Mailboxes, out: &mut Outputs) {
        self.wake = None;
        self.unsent_bases.drain(..).for_each(|base| out.push(base));
        while self.computing.len() < self.threads {
            let Some(choice) = self.choose(now, library, mailboxes, out) else {
                self.wake = self.running().map(|troupe| troupe.next_look(now)).min();
                return;
            };
            self.start(now, choice, false, out);
        }
        while self.computing.iter().filter(|it| it.ticket.is_express).count() < express_threads(self.threads)
            && let Some(choice) = self.choose_express(now, mailboxes)
        {
            self.start(now, choice, true, out);
        }
    }

    fn start(&mut self, now: Time, (owner, work): Choice, is_express: bool, out: &mut Outputs) {
        self.tasks_begun += 1;
        let (track, unit) = owner.unzip();
        let blob = match &work {
            Work::Make(make, _) => Some((make.dataset, make.block)),
            Work::Check(name, ..) => Some((name.dataset, name.block)),
            _ => None,
        };
        let [culprit, suspect] = match owner {
            Some((track, unit)) => {
                let troupe = self.troupes.get_mut(&track).expect("a track is never forgotten");
                troupe.unit_mut(unit).into_iter().for_each(|resident| resident.task = Some(self.tasks_begun));
                troupe.work.run.culprits()
            }
            None => [blob.expect("other work is a unit's").0.into(); 2],
        };
        let ticket = Ticket { number: self.tasks_begun, unit, suspect, is_express };
        self.computing.push(Computing { ticket, since: now, track, blob, culprit });
        out.push(Output::Compute(Task(ticket, Box::new(work))));
    }

    pub(super) fn is_computing(&self, dataset: DatasetId, block: BlockId) -> bool {
        self.computing.iter().any(|task| task.blob == Some((dataset, block)))
    }

    /// Whether its unit has been taken away, or dropped, since it began.
    pub(super) fn is_orphan(&self, task: &Computing) -> bool {
        task.track.zip(task.ticket.unit).is_some_and(|(track, unit)| {
            self.troupes[&track].unit(unit).is_none_or(|it| it.task != Some(task.ticket.number))
        })
    }
}
