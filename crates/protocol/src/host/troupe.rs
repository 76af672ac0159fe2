//! A worker's units on one track, and how far they have come in its run.

use std::{collections::BTreeMap, time::Duration};

use freewheel_iteration::UnitId;

use super::{fair_share::Share, idling::Idling, march::Marching, resident::Resident};
use crate::{
    BlobName, ModelId, RunId, SetupId, SnapshotNumber, Time,
    notice::{Assignment, Duty, Progress, RunOrder, Standby, Subject, Work},
    post::Mailbox,
};

/// A snapshot that takes longer than this is held up, and its job should not stand still for it.
const LONGEST_FINISH: Duration = Duration::from_secs(2);
/// A smaller block's result is read back in a few milliseconds, so it is not kept in memory for the next job.
const FEWEST_ROWS_KEPT: usize = 100_000;

pub(super) struct Troupe {
    pub work: Work,
    pub march: Option<Marching>,
    /// The run that was ordered, while its work is a later step of a march.
    pub ahead_of: Option<RunOrder>,
    /// The run of the latest step that its lead has called.
    pub called: RunId,
    pub residents: BTreeMap<UnitId, Resident>,
    pub standbys: BTreeMap<UnitId, Resident>,
    pub too_large_for_standbys: Option<ModelId>,
    /// Its host's.
    pub threads: usize,
    /// The latest set-up that it [dropped](super::shedding), and whether that was too large by itself.
    pub shed: Option<(SetupId, bool)>,
    pub share: Share,
    /// Time spent on blocks less time spent on what goes ahead of them. It keeps either from starving the other.
    pub credit_s: f64,
    /// By how much all its steps have had more time than the making of other jobs' data.
    pub lead_over_making_s: f64,
    /// The latest snapshot, and when the schedule first saw it. Its patience runs from then.
    pub snapshot_heard: Option<(SnapshotNumber, Time)>,
    /// How many steps it has made, of any unit.
    pub turns: u64,
    pub idling: Idling,
    /// The part of its progress that belongs to the worker and not to any block, such as the time that it has been busy.
    pub effort: Progress,
    /// In this job.
    pub longest_task: Duration,
    /// When it last added to the run's age.
    aged_at: Option<Time>,
}

impl Troupe {
    pub fn new(work: Work, threads: usize) -> Self {
        Self {
            work,
            march: None,
            ahead_of: None,
            called: RunId::default(),
            residents: BTreeMap::new(),
            standbys: BTreeMap::new(),
            too_large_for_standbys: None,
            threads,
            shed: None,
            share: Share::default(),
            credit_s: 0.0,
            lead_over_making_s: 0.0,
            snapshot_heard: None,
            turns: 0,
            idling: Idling::default(),
            effort: Progress::default(),
            longest_task: Duration::ZERO,
            aged_at: None,
        }
    }

    pub fn follow(&mut self, assignment @ Assignment { work, duties, .. }: &Assignment, mailbox: &mut Mailbox) {
        self.ahead_of = self.has_left(work.run).then_some(work.run);
        let run = if self.ahead_of.is_some() { self.work.run } else { work.run };
        self.march = assignment.march.clone().map(|order| Marching { order, forcings: assignment.forcings.clone() });
        self.follow_standbys(assignment, run, mailbox);
        let former = std::mem::replace(&mut self.work, Work { run, ..*work });
        self.heed_call();
        self.residents.retain(|id, _| run.setup == former.run.setup && duties.contains_key(id));
        mailbox.advance_to(run.setup);
        for (&id, &duty) in duties {
            // The vectors of these duties are not a later step's. A block that comes now has none, and waits for its orders.
            let unready = Duty { rhs: None, past: None, sums_before: None, guess: None, ..duty };
            let resident = self.residents.entry(id).or_insert_with(|| Resident::new(id, unready, run));
            let (tenure, mirror) = (duty.tenure, duty.mirror);
            resident
                .renew(if self.ahead_of.is_some() { Duty { tenure, mirror, ..resident.duty } } else { duty }, mailbox);
        }
        if run.job != former.run.job {
            (self.longest_task, self.share) = (Duration::ZERO, Share::default());
        }
        if run.run != self.effort.run {
            (self.effort, self.aged_at) = (Progress::of(run.run), None);
        }
        let snapshot = work.snapshot.map(|order| order.number);
        if snapshot.is_some() && snapshot != former.snapshot.map(|order| order.number) {
            self.effort.snapshot_s = 0.0;
        }
    }

    /// How long it takes to sweep each of its blocks once, when it has the worker to itself.
    pub fn sweep(&self) -> Duration {
        let each_s = self.residents.values().map(|resident| resident.progress.sweep_s);
        Duration::from_secs_f64(each_s.clone().fold(each_s.sum::<f64>() / self.threads as f64, f64::max))
    }

    /// Whether its blocks have lately frozen for a snapshot that should end the job. More sweeps would most likely be wasted.
    pub fn is_finishing(&self, now: Time) -> bool {
        let Some(number) = self.work.snapshot.filter(|order| order.is_pressing).map(|order| order.number) else {
            return false;
        };
        let mut blocks = self.residents.values().filter(|resident| resident.id.block().is_some());
        self.snapshot_heard.is_some_and(|(heard, at)| heard == number && now < at + LONGEST_FINISH)
            && blocks.all(|block| block.cut.as_ref().is_some_and(|cut| cut.snapshot == number))
    }

    pub fn age(&mut self, now: Time) {
        let since = std::mem::replace(&mut self.aged_at, self.work.running.then_some(now));
        self.effort.age_s += since.map_or(0.0, |since| (now - since).as_secs_f64());
    }

    /// Whether this blob should stay in memory for its sake.
    pub fn uses(&self, name: &BlobName) -> bool {
        let resident = self.unit(name.block.into()).filter(|_| !self.is_shed());
        let (Work { run, snapshot, .. }, Some(resident)) = (&self.work, resident) else {
            return false;
        };
        if resident.standby == Some(Standby::Warm) {
            return name.dataset == run.rows || Some(name.hash) == resident.duty.rhs && resident.unit.is_none();
        }
        let is_measured = snapshot.is_some_and(|order| order.subject == Subject::Guess);
        let is_a_guess = [resident.duty.guess, resident.duty.centre].contains(&Some(*name));
        let wanted_guess = is_a_guess && (is_measured || !resident.has_begun(run.run));
        let frozen = resident.cut.as_ref().map(|cut| cut.snapshot).or(snapshot.map(|it| it.number)).map(Into::into);
        let next_rhs = self.next_forcing(name.block).map(|name| name.dataset);
        [Some(run.rows), Some(run.rhs), run.past.or(run.sent_past), run.centre(), frozen, next_rhs, run.sums_before()]
            .contains(&Some(name.dataset))
            || resident.cut.iter().flat_map(|cut| &cut.sums).any(|sums| sums.name == *name)
            || wanted_guess
            // The next job is likely to start from it, and would wait while its disk read every block's.
            || resident.last_frozen == Some(*name) && resident.own_rows >= FEWEST_ROWS_KEPT
    }
}
