//! Choosing the next task. Snapshots go first, then whatever others wait for. Among
//! jobs it goes by [fair shares](super::fair_share), so that one job's waits are another's time to compute.

use freewheel_iteration::{Readiness, UnitId, next_turn};

use super::{
    Host,
    due::{Due, Rank},
    shelf::{RETRY, Shelf},
    task::{Beginning, BlockBlobs, Freezing, Work},
    troupe::Troupe,
};
use crate::{
    BlobName, Time, TrackId,
    notice::{Duty, Library, Make, RunOrder, SnapshotOrder, Subject},
    post::{Mailbox, Mailboxes},
    worker::Outputs,
};

/// The work, and the unit that it is for.
pub(super) type Choice = (Option<(TrackId, UnitId)>, Work);

impl Host {
    pub(super) fn choose(
        &mut self,
        now: Time,
        library: &Library,
        mailboxes: &mut Mailboxes,
        out: &mut Outputs,
    ) -> Option<Choice> {
        self.troupes.values_mut().for_each(|troupe| troupe.share.forgive_if_starved(now));
        let queue = self.queue();
        let Some(&(earliest, _)) = queue.first() else {
            let work = self.make(now, library).or_else(|| self.check(library));
            return work.map(|work| (None, work)).or_else(|| self.warm_a_standby(library, mailboxes, out));
        };
        self.level = earliest;
        let jumpers = self.jumpers(&queue);

        if let Some(choice) = jumpers.iter().find_map(|&track| self.duty(track, now, library, mailboxes, out)) {
            return Some(choice);
        }
        // A run's own right-hand side is wanted at once. Anything else can take turns with the sweeps.
        let is_wanted = |make: &Make| self.running().any(|troupe| make.dataset == troupe.work.run.rhs);
        let making_first =
            self.briefing.makes.iter().any(is_wanted) || self.running().any(|it| it.lead_over_making_s >= 0.0);
        if let Some(work) = making_first.then(|| self.make(now, library)).flatten() {
            return Some((None, work));
        }
        if let Some(choice) = jumpers.iter().find_map(|&track| self.step(track, Rank::Owed, now, mailboxes)) {
            return Some(choice);
        }
        for lowest in [Rank::OutOfCredit, Rank::Stale] {
            for &(clock, track) in &queue {
                // A job that is finishing sweeps only when no other has anything to do.
                let is_finishing = lowest != Rank::Stale && self.troupes[&track].is_finishing(now);
                let lowest = if is_finishing { Rank::Owed } else { lowest };
                let duty = (!jumpers.contains(&track)).then(|| self.duty(track, now, library, mailboxes, out));
                if let Some(choice) = duty.flatten().or_else(|| self.step(track, lowest, now, mailboxes)) {
                    self.level = clock;
                    return Some(choice);
                }
            }
        }
        self.make(now, library).map(|work| (None, work))
    }

    /// A step of a middle block or a top that should not wait for a thread.
    pub(super) fn choose_express(&mut self, now: Time, mailboxes: &mut Mailboxes) -> Option<Choice> {
        self.jumpers(&self.queue()).into_iter().find_map(|track| {
            let (unit, work) = self.troupes.get_mut(&track)?.step_express(now, mailboxes.of(track))?;
            Some((Some((track, unit)), work))
        })
    }

    /// The tracks that can go on, each with its clock, the earliest first.
    fn queue(&self) -> Vec<(f64, TrackId)> {
        let sound = self.running().filter(|it| self.can_go_on(it));
        let mut queue = Vec::from_iter(sound.map(|it| (it.share.clock(self.level), it.work.run.track)));
        queue.sort_by(|one, other| one.0.total_cmp(&other.0));
        queue
    }

    pub(super) fn can_go_on(&self, troupe: &Troupe) -> bool {
        !troupe.is_shed() && troupe.work.run.culprits().into_iter().all(|it| self.defects.verdict(it).is_none())
    }

    /// Those of them that may go out of turn.
    fn jumpers(&self, queue: &[(f64, TrackId)]) -> Vec<TrackId> {
        let may_jump = |troupe: &Troupe| troupe.share.may_go_out_of_turn(queue[0].0, troupe.work.priority);
        queue.iter().map(|it| it.1).filter(|track| may_jump(&self.troupes[track])).collect()
    }

    /// What a track has to do before any step: its part of a snapshot, or the beginning of a run.
    fn duty(
        &mut self,
        track: TrackId,
        now: Time,
        library: &Library,
        mailboxes: &mut Mailboxes,
        out: &mut Outputs,
    ) -> Option<Choice> {
        let troupe = self.troupes.get_mut(&track)?;
        troupe.go_ahead(now, mailboxes.of(track), &mut self.shelf);
        // Nothing waits for the tally of a worker that is ahead, so that can fill the waits at the start of the new run.
        if troupe.march.is_some() && troupe.work.snapshot.is_none() {
            let begin = self.begin(track, library, out).map(|(unit, work)| (Some((track, unit)), work));
            if let Some(choice) = begin.or_else(|| self.step(track, Rank::Urgent, now, mailboxes)) {
                return Some(choice);
            }
        }
        let (troupe, mailbox) = (self.troupes.get_mut(&track)?, mailboxes.of(track));
        let snapshot =
            troupe.pass_accord_on(now, mailbox).or_else(|| troupe.snapshot(now, mailbox, &mut self.shelf, out));
        let snapshot = snapshot.or_else(|| troupe.addition(&mut self.shelf, out));
        let snapshot = snapshot.or_else(|| troupe.tally(now, mailbox)).or_else(|| troupe.take_a_base());
        snapshot.or_else(|| self.begin(track, library, out)).map(|(unit, work)| (Some((track, unit)), work))
    }

    fn step(&mut self, track: TrackId, lowest: Rank, now: Time, mailboxes: &mut Mailboxes) -> Option<Choice> {
        let (unit, work) = self.troupes.get_mut(&track)?.step(now, lowest, mailboxes.of(track))?;
        Some((Some((track, unit)), work))
    }

    fn begin(&mut self, track: TrackId, library: &Library, out: &mut Outputs) -> Option<(UnitId, Work)> {
        let troupe = self.troupes.get(&track)?;
        let unbegun = troupe.at_work().filter(|it| it.task.is_none() && !it.has_begun(troupe.work.run.run));
        self.begin_one_of(unbegun.map(|it| (it.id, it.duty)).collect(), troupe.work.run, library, out)
    }

    /// Starts reading the blobs of all these units, and picks one that has them all.
    pub(super) fn begin_one_of(
        &mut self,
        units: Vec<(UnitId, Duty)>,
        run @ RunOrder { track, .. }: RunOrder,
        library: &Library,
        out: &mut Outputs,
    ) -> Option<(UnitId, Work)> {
        let (layout, mut ready) = (library.layouts.get(&run.model)?, None);
        for (id, duty) in units {
            let Some(block) = id.block() else {
                ready.get_or_insert((id, None));
                continue;
            };
            let mut fetch =
                |dataset, hash| Some((hash?, self.shelf.fetch(BlobName { dataset, block, hash: hash? }, out)?));
            let own_rhs = self.made.get(&(run.rhs, block)).and_then(|(name, _)| *name).map(|name| name.hash);
            let (rows, rhs) = (fetch(run.rows, duty.rows), fetch(run.rhs, duty.rhs.or(own_rhs)));
            let past = run.past.or(run.sent_past).map(|past| fetch(past, duty.past.map(|name| name.hash)));
            let guess = duty.guess.map(|name| self.shelf.fetch(name, out));
            let has_centre = run.centre().is_some() || duty.centre.is_some();
            let centre = has_centre.then(|| self.shelf.fetch(duty.centre?, out));
            let blobs = || {
                let (past, guess, centre) = (if_wanted(past)?, if_wanted(guess)?, if_wanted(centre)?);
                let (is_past_in_rhs, began_at_zero) = (run.sent_past.is_some(), run.guess.is_none());
                Some(BlockBlobs { rows: rows?, rhs: rhs?, past, is_past_in_rhs, guess, centre, began_at_zero })
            };
            ready = ready.or(blobs().map(|blobs| (id, Some(blobs))));
        }
        let (id, blobs) = ready?;
        // Jobs on one model hold its rows once.
        let mut peers = self.troupes.values().filter(|troupe| troupe.work.run.rows == run.rows);
        let shared = peers.find_map(|troupe| troupe.unit(id)?.stored.clone());
        // The step before ran on another track if it had other rows.
        let past = blobs.as_ref().and_then(|blobs| Some(blobs.past.as_ref()?.0));
        let mut namesakes = self.troupes.values_mut().filter_map(|troupe| troupe.residents.get_mut(&id));
        let last_step = namesakes.find_map(|it| it.last_step.take_if(|step| past.is_some() && step.frozen == past));
        let resident = self.troupes.get_mut(&track)?.unit_mut(id)?;
        let is_guess_last_frozen = resident.has_frozen_guess_of(&run);
        resident.wake(&run);
        let (unit, patch) = (resident.unit.take(), resident.stored.clone());
        let has_same_forcing = resident.inputs.map(|it| it.rhs) == blobs.as_ref().map(|it| it.rhs.0);
        let former = resident.equations.take();
        let checked = |(block, blobs): (_, &BlockBlobs)| {
            self.shelf.patches.get(&BlobName { dataset: run.rows, block, hash: blobs.rows.0 })?.clone()
        };
        let patch = patch.or(shared).or_else(|| checked(id.block().zip(blobs.as_ref())?));
        let (RunOrder { run, method, aim, levelling, halvings, matrix, .. }, layout, late) =
            (run, layout.clone(), resident.duty.late);
        Some((
            id,
            Work::Begin(Box::new(Beginning {
                run,
                id,
                method,
                aim,
                levelling,
                layout,
                unit,
                patch,
                former,
                has_same_forcing,
                has_own_matrix: matrix.is_some(),
                is_rhs_pinned: resident.duty.is_rhs_pinned,
                blobs,
                last_step,
                is_guess_last_frozen,
                late,
                only_sets_up: resident.is_dormant,
                halvings,
            })),
        ))
    }

    fn make(&self, now: Time, library: &Library) -> Option<Work> {
        let is_due = |make: &&Make| match self.made.get(&(make.dataset, make.block)) {
            Some((Some(name), when)) => now >= *when + RETRY && !self.shelf.is_saved_or_saving(name),
            Some((None, _)) => false,
            None => true,
        };
        let unbegun = self.briefing.makes.iter().filter(|it| !self.is_computing(it.dataset, it.block));
        let mut due = unbegun.filter(is_due).filter(|it| self.defects.verdict(it.dataset).is_none());
        due.find_map(|make| Some(Work::Make(make.clone(), library.layouts.get(&make.model)?.clone())))
    }

    /// Checks that stored rows are well formed as soon as they are loaded, and not when a job is waiting.
    fn check(&self, library: &Library) -> Option<Work> {
        let warm = self.warm().filter(|warm| self.defects.verdict(warm.datasets.rows).is_none())?;
        let mut unchecked = self.shelf.unchecked(warm.datasets.rows);
        let (&name, rows) = unchecked.find(|(name, _)| !self.is_computing(name.dataset, name.block))?;
        Some(Work::Check(name, rows.clone(), library.layouts.get(&warm.model)?.clone()))
    }
}

impl Troupe {
    fn snapshot(
        &mut self,
        now: Time,
        mailbox: &mut Mailbox,
        shelf: &mut Shelf,
        out: &mut Outputs,
    ) -> Option<(UnitId, Work)> {
        let run = self.work.run;
        let order @ SnapshotOrder { number, subject, .. } = self.work.snapshot?;
        self.snapshot_heard.take_if(|(heard, _)| *heard != number);
        let heard_at = self.snapshot_heard.get_or_insert((number, now)).1;
        let (is_overdue, ample) = (now >= heard_at + order.patience, self.work.ample);
        let mut unfrozen = None;
        for resident in self.residents.values_mut().filter(|it| it.is_free(run.run)) {
            if resident.cut.as_ref().is_none_or(|cut| cut.snapshot < number) {
                resident.read_letters(mailbox, ample);
                let is_ready = subject != Subject::Iterate
                    || order.patience.is_zero()
                    || resident.seek_accord(number) && !resident.owes_a_sweep(heard_at, ample)
                    || is_overdue;
                unfrozen = unfrozen.or((is_ready && resident.equations.is_some()).then_some(resident));
            }
        }
        // Blocks freeze before any tallies, since the borders have far to go.
        if let Some(resident) = unfrozen {
            let equations = resident.aside.clone().or(resident.equations.clone())?;
            let work = match (subject, run.guess) {
                (Subject::Iterate, _) => {
                    let (unit, trimmer) = (resident.unit.take()?, resident.trimmer.clone());
                    Work::Freeze(Freezing { unit, equations, order, trimmer })
                }
                (Subject::Guess, None) => Work::FreezeGuess(None, equations, number),
                (Subject::Guess, Some(_)) => {
                    Work::FreezeGuess(Some(shelf.fetch(resident.duty.guess?, out)?), equations, number)
                }
                (Subject::Centre, _) => {
                    Work::FreezeGuess(Some(equations.centre()?.bytes().clone()), resident.equations.clone()?, number)
                }
                (Subject::Matrix, _) => Work::Weigh(equations, number),
            };
            return Some((resident.id, work));
        }
        None
    }

    /// Of the units that are due, those of the first rank take turns, unless that is below the `lowest`.
    fn step(&mut self, now: Time, lowest: Rank, mailbox: &mut Mailbox) -> Option<(UnitId, Work)> {
        let (run, ample) = (self.work.run, self.work.ample);
        for resident in self.at_work_mut().filter(|resident| resident.has_begun(run.run)) {
            resident.read_letters(mailbox, ample);
        }
        self.repeat(now, mailbox);
        let due = Vec::from_iter(self.dues(now).filter(|due| due.at <= now));
        let (first, turn) = (due.iter().map(|due| due.rank).min().filter(|&first| first <= lowest)?, self.turns + 1);
        let claim = |due: &Due| {
            let mut claim = due.resident.claim(turn, self.residents.len());
            claim.residual_squared.take_if(|_| first != Rank::Fresh);
            (due.resident.id, claim)
        };
        let claims = Vec::from_iter(due.iter().filter(|due| due.rank == first).map(claim));
        self.give_turn(now, next_turn(&claims)?, first)
    }

    /// Of the upper units that others wait for, the one that has waited longest.
    fn step_express(&mut self, now: Time, mailbox: &mut Mailbox) -> Option<(UnitId, Work)> {
        let called = self.work.snapshot.filter(|order| order.subject == Subject::Iterate && !order.patience.is_zero());
        let upper = self.residents.values_mut().rev().take_while(|resident| resident.id.block().is_none());
        let urgent = upper.filter(|it| self.credit_s >= 0.0 && it.is_free(self.work.run.run)).filter_map(|resident| {
            resident.read_letters(mailbox, self.work.ample);
            called.inspect(|order| _ = resident.seek_accord(order.number));
            (resident.readiness() == Readiness::Urgent).then_some((resident.turn, resident.id))
        });
        let (_, unit) = urgent.min()?;
        self.give_turn(now, unit, Rank::Urgent)
    }

    fn give_turn(&mut self, now: Time, unit: UnitId, rank: Rank) -> Option<(UnitId, Work)> {
        let turn = self.turns + 1;
        let resident = self.residents.get_mut(&unit).or_else(|| self.standbys.get_mut(&unit))?;
        if rank != Rank::Stale && !resident.has_done_its_part(self.work.ample) {
            self.idling.handle_news(now);
        }
        (resident.stepped_at, resident.turn, self.turns) = (now, turn, turn);
        Some((resident.id, resident.take_turn(self.work.ample)?))
    }

    /// When to choose again, if there is nothing to do now and no news comes.
    pub(super) fn next_look(&self, now: Time) -> Time {
        self.dues(now).map(|due| due.at).filter(|&at| now < at).fold(self.idling.next_look(now), Time::min)
    }
}

/// `None` if a blob is wanted and is not yet here.
fn if_wanted<T>(blob: Option<Option<T>>) -> Option<Option<T>> {
    blob.map_or(Some(None), |blob| blob.map(Some))
}
