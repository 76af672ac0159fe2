//! Units that are kept ready here while another worker hosts them.
//!
//! A standby is an ordinary [`Resident`] whose letters are held back, so no other unit knows of it. The unit's host passes
//! on what it receives. When the lead gives the unit to this worker, the standby keeps its set-up and posts what it has held.

use freewheel_iteration::{Readiness, UnitId};

use super::{Host, resident::Resident, schedule::Choice, troupe::Troupe};
use crate::{
    BlobName, WorkerId,
    notice::{Assignment, Duty, Library, RunOrder, Standby},
    post::{Letter, Mailbox, Mailboxes},
    worker::Outputs,
};

impl Host {
    /// The standby that needs this letter, which is for a unit here.
    pub fn standby_for(&self, letter: &Letter) -> Option<WorkerId> {
        let &(worker, standby) = self.briefing.tracks.get(&letter.track)?.standbys_elsewhere.get(&letter.to)?;
        (standby == Standby::Hot || letter.lane.is_of_the_set_up()).then_some(worker)
    }

    /// A task that sets up a warm standby. Half of the threads stay free for a job that may come.
    pub(super) fn warm_a_standby(
        &mut self,
        library: &Library,
        mailboxes: &mut Mailboxes,
        out: &mut Outputs,
    ) -> Option<Choice> {
        let threads = self.threads.div_ceil(2);
        (self.computing.len() < threads && !self.is_busy() && !self.is_making()).then_some(())?;
        let sound = self.troupes.values().filter(|it| !it.standbys.is_empty() && self.can_go_on(it));
        Vec::from_iter(sound.map(|it| it.work.run)).into_iter().find_map(|run @ RunOrder { track, rows, .. }| {
            let rhs = self.briefing.tracks.get(&track)?.standby_rhs?;
            let troupe = self.troupes.get_mut(&track)?;
            let (mut unbegun, ample) = (Vec::new(), troupe.work.ample);
            for standby in troupe.standbys.values_mut().filter(|it| it.is_dormant && it.task.is_none()) {
                standby.read_letters(mailboxes.of(track), ample);
                if standby.readiness() == Readiness::Urgent {
                    return Some((Some((track, standby.id)), standby.take_turn(ample)?));
                }
                let has_blobs = standby.id.block().is_none_or(|block| {
                    [(rows, standby.duty.rows), (rhs, standby.duty.rhs)].into_iter().all(|(dataset, hash)| {
                        hash.is_some_and(|hash| self.shelf.on_disk().contains(&BlobName { dataset, block, hash }))
                    })
                });
                // A job's reads must not queue behind many of these.
                if standby.unit.is_none() && has_blobs && unbegun.len() < threads {
                    unbegun.push((standby.id, standby.duty));
                }
            }
            let (unit, work) = self.begin_one_of(unbegun, RunOrder { rhs, ..run }, library, out)?;
            Some((Some((track, unit)), work))
        })
    }

    /// Gives up all standbys for good, on these models. Returns whether there were any.
    pub(super) fn shed_standbys(&mut self) -> bool {
        let mut had_any = false;
        for troupe in self.troupes.values_mut().filter(|troupe| !troupe.standbys.is_empty()) {
            tracing::info!("dropped its standbys, to keep within the limit on memory");
            troupe.standbys.clear();
            (troupe.too_large_for_standbys, had_any) = (Some(troupe.work.run.model), true);
        }
        had_any
    }
}

impl Troupe {
    /// Makes residents of the standbys that have been given their units, and standbys of the residents that have lost theirs.
    pub fn follow_standbys(&mut self, assignment: &Assignment, run: RunOrder, mailbox: &mut Mailbox) {
        if run.setup != self.work.run.setup {
            self.standbys.clear();
        }
        let mut former = std::mem::take(&mut self.standbys);
        let has_room = self.too_large_for_standbys != Some(run.model);
        for (&id, &(standby, duty)) in assignment.standbys.iter().filter(|_| has_room) {
            let kept = former.remove(&id).or(self.residents.remove(&id).filter(|_| run.setup == self.work.run.setup));
            let resident = self.standbys.entry(id).or_insert(kept.unwrap_or_else(|| Resident::new(id, duty, run)));
            resident.stand_by(standby, duty);
        }
        for (id, mut resident) in former {
            if let Some(&Duty { tenure, .. }) = assignment.duties.get(&id) {
                resident.take_over(tenure, mailbox);
                self.residents.insert(id, resident);
            }
        }
    }

    /// The units that are stepped in its run. Hot standbys rest while a snapshot needs the threads.
    pub fn at_work(&self) -> impl Iterator<Item = &Resident> {
        let hot = self.standbys.values().filter(|it| it.standby == Some(Standby::Hot) && self.work.snapshot.is_none());
        self.residents.values().chain(hot)
    }

    pub fn at_work_mut(&mut self) -> impl Iterator<Item = &mut Resident> {
        let hot = self.standbys.values_mut().filter(|it| it.standby == Some(Standby::Hot));
        self.residents.values_mut().chain(hot)
    }

    /// A resident or a standby.
    pub fn unit(&self, id: UnitId) -> Option<&Resident> {
        self.residents.get(&id).or_else(|| self.standbys.get(&id))
    }

    pub fn unit_mut(&mut self, id: UnitId) -> Option<&mut Resident> {
        self.residents.get_mut(&id).or_else(|| self.standbys.get_mut(&id))
    }
}
