//! Choosing the next task. A worker computes one thing at a time: snapshots first, then whatever others wait for.

use freewheel_iteration::{UnitId, next_turn};

use super::{
    Host,
    due::{Due, Rank},
    shelf::RETRY,
    task::{Beginning, BlockBlobs, Freezing, Work},
};
use crate::{
    BlobName, Time,
    notice::{Library, Make, RunOrder, SnapshotOrder, Subject},
    post::Mailbox,
    worker::Outputs,
};

impl Host {
    /// The work, and the unit that it is for.
    pub(super) fn choose(
        &mut self,
        now: Time,
        library: &Library,
        mailbox: &mut Mailbox,
        out: &mut Outputs,
    ) -> Option<(Option<UnitId>, Work)> {
        let Some(run) = self.briefing.work.run.filter(|_| self.briefing.work.running) else {
            return self.make(now, library).or_else(|| self.check(library)).map(|work| (None, work));
        };
        if let Some((unit, work)) = self.snapshot(now, run, mailbox, out).or_else(|| self.begin(run, library, out)) {
            return Some((Some(unit), work));
        }
        // The run's own right-hand side is wanted at once. Anything else can take turns with the sweeps.
        let making_first = self.briefing.makes.iter().any(|make| make.dataset == run.rhs) || self.credit_s >= 0.0;
        if let Some(work) = making_first.then(|| self.make(now, library)).flatten() {
            return Some((None, work));
        }
        let step = self.step(now, run, mailbox).map(|(unit, work)| (Some(unit), work));
        step.or_else(|| self.make(now, library).map(|work| (None, work)))
    }

    fn snapshot(
        &mut self,
        now: Time,
        run: RunOrder,
        mailbox: &mut Mailbox,
        out: &mut Outputs,
    ) -> Option<(UnitId, Work)> {
        let order @ SnapshotOrder { number, subject, .. } = self.briefing.work.snapshot?;
        self.snapshot_heard.take_if(|(heard, _)| *heard != number);
        let heard_at = self.snapshot_heard.get_or_insert((number, now)).1;
        let (is_overdue, ample) = (now >= heard_at + order.patience, self.briefing.work.ample);
        let mut unfrozen = None;
        for resident in self.residents.values_mut().filter(|resident| resident.has_begun(run.run)) {
            if resident.cut.as_ref().is_none_or(|cut| cut.snapshot < number) {
                resident.read_letters(mailbox, ample);
                let is_ready = subject != Subject::Iterate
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
                    Work::FreezeGuess(Some(self.shelf.fetch(resident.duty.guess?, out)?), equations, number)
                }
                (Subject::Centre, _) => {
                    Work::FreezeGuess(Some(equations.centre()?.bytes().clone()), resident.equations.clone()?, number)
                }
                (Subject::Matrix, _) => Work::Weigh(equations, number),
            };
            return Some((resident.id, work));
        }
        self.residents.values_mut().find_map(|resident| {
            let cut = resident.cut.as_mut().filter(|cut| cut.snapshot == number && !cut.attempted)?;
            let borders = cut.borders(resident.id, mailbox)?;
            cut.attempted = true;
            Some((resident.id, Work::Tally(cut.frozen.clone(), borders, number)))
        })
    }

    /// Starts reading the blobs of every unit that has yet to begin the run, and picks one that has them all.
    fn begin(&mut self, run: RunOrder, library: &Library, out: &mut Outputs) -> Option<(UnitId, Work)> {
        let (layout, mut ready) = (library.layouts.get(&run.model)?, None);
        for resident in self.residents.values().filter(|resident| !resident.has_begun(run.run)) {
            let (id, duty) = (resident.id, resident.duty);
            if resident.failure.as_ref().is_some_and(|(failed, _)| *failed == run.run) {
                continue;
            }
            let Some(block) = id.block() else {
                ready.get_or_insert((id, None));
                continue;
            };
            let mut fetch =
                |dataset, hash| Some((hash?, self.shelf.fetch(BlobName { dataset, block, hash: hash? }, out)?));
            let own_rhs = self.made.get(&(run.rhs, block)).and_then(|(name, _)| *name).map(|name| name.hash);
            let (rows, rhs) = (fetch(run.rows, duty.rows), fetch(run.rhs, duty.rhs.or(own_rhs)));
            let past = run.past.map(|past| fetch(past, duty.past.map(|name| name.hash)));
            let guess = duty.guess.map(|name| self.shelf.fetch(name, out));
            let centre = run.aim.centre().map(|_| self.shelf.fetch(duty.centre?, out));
            let blobs = || {
                let (past, guess, centre) = (if_wanted(past)?, if_wanted(guess)?, if_wanted(centre)?);
                Some(BlockBlobs { rows: rows?, rhs: rhs?, past, guess, centre })
            };
            ready = ready.or(blobs().map(|blobs| (id, Some(blobs))));
        }
        let (id, blobs) = ready?;
        let resident = self.residents.get_mut(&id)?;
        let (unit, patch) = (resident.unit.take(), resident.equations.take().map(|equations| equations.patch));
        let checked = |(block, blobs): (_, &BlockBlobs)| {
            self.shelf.patches.get(&BlobName { dataset: run.rows, block, hash: blobs.rows.0 })?.clone()
        };
        let patch = patch.or_else(|| checked(id.block().zip(blobs.as_ref())?));
        let (RunOrder { run, method, aim, .. }, layout, late) = (run, layout.clone(), resident.duty.late);
        Some((id, Work::Begin(Box::new(Beginning { run, id, method, aim, layout, unit, patch, blobs, late }))))
    }

    fn make(&self, now: Time, library: &Library) -> Option<Work> {
        let is_due = |make: &&Make| match self.made.get(&(make.dataset, make.block)) {
            Some((Some(name), when)) => now >= *when + RETRY && !self.shelf.is_saved_or_saving(name),
            Some((None, _)) => false,
            None => true,
        };
        let mut due = self.briefing.makes.iter().filter(is_due);
        due.find_map(|make| Some(Work::Make(make.clone(), library.layouts.get(&make.model)?.clone())))
    }

    /// Checks that stored rows are well formed as soon as they are loaded, and not when a job is waiting.
    fn check(&self, library: &Library) -> Option<Work> {
        let warm = self.briefing.warm.as_ref()?;
        let (name, rows) = self.shelf.unchecked(warm.datasets.rows)?;
        Some(Work::Check(name, rows, library.layouts.get(&warm.model)?.clone()))
    }

    /// Of the units that are due, those of the first rank take turns.
    fn step(&mut self, now: Time, run: RunOrder, mailbox: &mut Mailbox) -> Option<(UnitId, Work)> {
        for resident in self.residents.values_mut().filter(|resident| resident.has_begun(run.run)) {
            resident.read_letters(mailbox, self.briefing.work.ample);
        }
        let due = Vec::from_iter(self.dues(now).filter(|due| due.at <= now));
        let (first, turn) = (due.iter().map(|due| due.rank).min()?, self.turns + 1);
        let claim = |due: &Due| {
            let mut claim = due.resident.claim(turn, self.residents.len());
            claim.residual_squared.take_if(|_| first != Rank::Fresh);
            (due.resident.id, claim)
        };
        let claims = Vec::from_iter(due.iter().filter(|due| due.rank == first).map(claim));
        let resident = self.residents.get_mut(&next_turn(&claims)?)?;
        if first != Rank::Stale && !resident.has_done_its_part(self.briefing.work.ample) {
            self.idling.handle_news(now);
        }
        (resident.stepped_at, resident.turn, self.turns) = (now, turn, turn);
        Some((resident.id, resident.take_turn()?))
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
