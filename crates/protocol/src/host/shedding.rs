//! Letting go of work when the worker is about to pass its limit on memory.
//!
//! Standbys go first, and then the rows that were only read ahead. After that every set-up goes, since nobody knows which of them has the
//! memory. The host says so, with its [lesson](crate::lesson), and the coordinator sets those jobs up anew.

use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use super::{Host, resident::Resident, troupe::Troupe};
use crate::{
    Lesson, Load, Room, SetupId, Teacher, Time, Workload,
    notice::Warm,
    post::{Mailbox, Mailboxes},
};

/// After the jobs that taught it. Later ones do not prolong it, or a mistake could keep them all from being tried.
const LESSON_LASTS: Duration = Duration::from_secs(300);
const MOST_LESSONS: usize = 16;
/// Blocks that have been made stay in memory until they are stored and copied, and several tasks may meet the limit at once.
const EXCUSE_LASTS: Duration = Duration::from_secs(1);

impl Host {
    pub fn handle_outgrown(&mut self, now: Time, at_bytes: u64, is_for_a_request: bool, mailboxes: &mut Mailboxes) {
        // A task whose unit has been taken away gives its memory back as it ends, and that is nobody's fault.
        if self.computing.iter().any(|task| self.is_orphan(task)) {
            return;
        }
        if self.shed_standbys() {
            self.excused_at = Some(now);
            return self.forget_unused_blobs();
        }
        if let Some(warm) = self.warm() {
            self.kept_cold = Some(warm.model);
            return self.forget_unused_blobs();
        }
        let is_excused = self.excused_at.is_some_and(|at| now < at + EXCUSE_LASTS);
        let is_to_blame = self.is_busy() && !is_for_a_request && !is_excused;
        let mut holding = Vec::from_iter(self.troupes.values_mut().filter(|troupe| troupe.holds_any(mailboxes)));
        let mix = BTreeSet::from_iter(holding.iter().map(|troupe| troupe.work.run.workload()));
        let is_too_large = is_to_blame && holding.len() == 1;
        for troupe in &mut holding {
            tracing::warn!(job = %troupe.work.run.job, at_bytes, "dropped a set-up, to keep within the limit on memory");
            troupe.shed(is_too_large, mailboxes.of(troupe.work.run.track));
        }
        let Some(job) = holding.iter().map(|troupe| troupe.work.run.job).max() else { return };
        if is_to_blame {
            self.lessons.retain(|(lesson, ..)| lesson.most.mix != mix);
            self.lessons.truncate(MOST_LESSONS - 1);
            let too_much = Load { mix, bytes: self.briefing.load_bytes };
            self.lessons.insert(0, (Lesson::new(too_much, Teacher::Shedding, at_bytes), job, now));
        }
        self.forget_unused_blobs();
    }

    fn forget_unused_blobs(&mut self) {
        self.shelf.keep_only(|name| self.troupes.values().any(|troupe| troupe.uses(name)));
        self.changed = true;
    }

    /// Whether [`Self::handle_outgrown`] would free anything, at once or when the present tasks end.
    pub fn has_something_to_shed(&self, mailboxes: &Mailboxes) -> bool {
        let holds_any = |troupe: &Troupe| troupe.holds_any(mailboxes) || !troupe.standbys.is_empty();
        !self.computing.is_empty() || self.warm().is_some() || self.troupes.values().any(holds_any)
    }

    /// What it should read ahead, unless there was no room for that.
    pub(super) fn warm(&self) -> Option<&Warm> {
        self.briefing.warm.as_ref().filter(|warm| self.kept_cold != Some(warm.model))
    }

    pub fn load(&self) -> Load {
        let hosted = self.troupes.values().filter(|it| !it.residents.is_empty()).map(|it| it.work.run.workload());
        let warm = self.warm().map(|warm| Workload { model: warm.model, method: None });
        Load { mix: hosted.chain(warm).collect(), bytes: self.briefing.load_bytes }
    }

    pub fn load_bytes(&self) -> u64 {
        self.briefing.load_bytes
    }

    pub(super) fn age_lessons(&mut self, now: Time) {
        let running = || self.troupes.values().filter(|troupe| troupe.work.running).map(|troupe| troupe.work.run);
        self.lessons.retain_mut(|(lesson, job, at)| {
            if running().any(|run| run.job <= *job && lesson.most.mix.contains(&run.workload())) {
                *at = now;
            }
            now < *at + LESSON_LASTS
        });
    }

    pub(super) fn room(&self) -> Room {
        let own = self.lessons.iter().map(|(lesson, ..)| lesson);
        Room { lessons: self.room.lessons.iter().chain(own).cloned().collect(), ..self.room.clone() }
    }

    pub(super) fn shed_setups(&self) -> BTreeMap<SetupId, bool> {
        self.troupes.values().filter(|troupe| troupe.is_shed()).filter_map(|troupe| troupe.shed).collect()
    }
}

impl Troupe {
    /// It does nothing more until it is given another set-up.
    pub fn is_shed(&self) -> bool {
        self.shed.is_some_and(|(setup, _)| setup == self.work.run.setup)
    }

    /// A relay may hold many letters, and no unit.
    fn holds_any(&self, mailboxes: &Mailboxes) -> bool {
        let run = self.work.run;
        !self.is_shed() && !run.is_vacant && (!self.residents.is_empty() || mailboxes.has_letters(run.track))
    }

    pub fn shed(&mut self, is_too_large: bool, mailbox: &mut Mailbox) {
        let run = self.work.run;
        self.residents.values_mut().for_each(|resident| *resident = Resident::new(resident.id, resident.duty, run));
        self.standbys.clear();
        self.too_large_for_standbys = Some(run.model);
        mailbox.advance_to(SetupId(run.setup.0 + 1));
        self.shed = Some((run.setup, is_too_large));
    }
}
