//! The role that every worker has: running the units and keeping the blobs that its lead gives it.
//!
//! A host waits for nobody. If its lead falls silent, it carries on with its last briefing. Its life is one loop: choose a
//! [`task`] by the [`schedule`], have the driver run it, take in the [`outcome`], and do its [`reporting`].

mod cut;
mod due;
mod effort;
mod held;
mod idling;
mod inventory;
mod outcome;
mod posed;
mod reporting;
mod resident;
mod rest;
mod schedule;
mod scrub;
mod shelf;
mod stake;
mod task;

use std::{collections::BTreeMap, sync::Arc, time::Duration};

use bytes::Bytes;
pub use effort::Effort;
use freewheel_iteration::UnitId;
use freewheel_model::BlockId;
use idling::Idling;
use resident::Resident;
use rest::Rest;
use scrub::Scrub;
use shelf::Shelf;
pub use task::{Computed, Task};

use crate::{
    BlobName, Config, DatasetId, Input, Lineage, Output, Room, SnapshotNumber, Time, Vitals, WorkerId,
    notice::{Briefing, Holdings, Progress, Subject},
    post::{Mailbox, Post},
    worker::{Holder, Outputs},
};

pub(crate) struct Host {
    machine: String,
    api: String,
    speed: f64,
    room: Room,
    drain: Drain,
    briefing: Arc<Briefing>,
    residents: BTreeMap<UnitId, Resident>,
    shelf: Shelf,
    holdings: Holdings,
    scrub: Scrub,
    /// What came of each recipe, and when.
    made: BTreeMap<(DatasetId, BlockId), (Option<BlobName>, Time)>,
    /// Blobs to be saved at the next poll, each perhaps with a mirror to copy it to.
    unsaved: Vec<(BlobName, Bytes, Option<WorkerId>)>,
    computing: Option<Computing>,
    /// Time spent on blocks less time spent on what goes ahead of them. It keeps either from starving the other.
    credit_s: f64,
    rest: Rest,
    /// The latest snapshot, and when the schedule first saw it. Its patience runs from then.
    snapshot_heard: Option<(SnapshotNumber, Time)>,
    /// How many steps it has made, of any unit.
    turns: u64,
    idling: Idling,
    /// The latest, and when they were taken.
    vitals: (Vitals, Time),
    /// The longest recent wait for its disk, and when that was.
    longest_disk_wait: (f64, Time),
    /// The part of its progress that belongs to the worker and not to any block, such as the time that it has been busy.
    effort: Progress,
    /// In this job.
    longest_task: Duration,
    /// When it last added to the run's age.
    aged_at: Option<Time>,
    /// How many steps its blocks have made.
    steps: u64,
    /// The lead that it last reported to, and whether there is more to report.
    reported_to: Option<Holder>,
    changed: bool,
    wake: Option<Time>,
}

struct Computing {
    since: Time,
    /// Cleared if the unit is taken away meanwhile.
    unit: Option<UnitId>,
}

#[derive(Clone, Copy, PartialEq)]
enum Drain {
    No,
    Asked,
    Done,
}

impl Host {
    pub fn new(config: &Config, holdings: Vec<BlobName>, lineage: Lineage) -> Self {
        Self {
            machine: config.machine.clone(),
            api: config.api.clone(),
            speed: config.speed,
            room: Room::default(),
            drain: Drain::No,
            briefing: Arc::default(),
            residents: BTreeMap::new(),
            shelf: Shelf::new(holdings, lineage),
            holdings: Holdings::default(),
            scrub: Scrub::new(config.scrub_interval),
            made: BTreeMap::new(),
            unsaved: Vec::new(),
            computing: None,
            credit_s: 0.0,
            rest: Rest::default(),
            snapshot_heard: None,
            turns: 0,
            idling: Idling::default(),
            vitals: Default::default(),
            longest_disk_wait: (0.0, Time::ZERO),
            effort: Progress::default(),
            longest_task: Duration::ZERO,
            aged_at: None,
            steps: 0,
            reported_to: None,
            changed: true,
            wake: None,
        }
    }

    pub fn lineage(&self) -> &Arc<Lineage> {
        &self.shelf.lineage
    }

    /// The highest number of any dataset on its disk.
    pub fn newest_dataset(&self) -> Option<DatasetId> {
        self.shelf.on_disk().last().map(|name| name.dataset)
    }

    pub fn is_busy(&self) -> bool {
        self.briefing.work.running
    }

    pub fn is_making(&self) -> bool {
        !self.briefing.makes.is_empty()
    }

    /// How long it takes to sweep each of its blocks once.
    fn sweep(&self) -> Duration {
        Duration::from_secs_f64(self.residents.values().map(|resident| resident.progress.sweep_s).sum())
    }

    pub fn unit_computing(&self) -> Option<UnitId> {
        self.computing.as_ref()?.unit
    }

    pub fn next_wake(&self) -> Option<Time> {
        self.wake
    }

    /// What the driver has to say about the disk and the machine.
    pub fn handle(&mut self, now: Time, input: Input) {
        if let Input::Saved(name) | Input::Lost(name) = input {
            self.note_surprise(name, matches!(input, Input::Saved(_)));
        }
        match input {
            Input::Saved(name) => self.shelf.handle_saved(name),
            Input::SaveFailed { reason } => self.shelf.handle_failure(now, reason),
            Input::Loaded(name, bytes) => self.shelf.handle_loaded(name, bytes),
            Input::Lost(name) => self.unsaved.extend(self.shelf.handle_lost(name).map(|bytes| (name, bytes, None))),
            Input::Speed(speed) => self.speed = speed,
            Input::Room(room) => self.room = room,
            Input::Drain if self.drain == Drain::No => self.drain = Drain::Asked,
            _ => return,
        }
        self.changed = true;
    }

    pub fn brief(&mut self, briefing: Arc<Briefing>, post: &mut Post, mailbox: &mut Mailbox) {
        let (former, run) = (self.briefing.work.run, briefing.work.run);
        if Arc::ptr_eq(&briefing, &self.briefing) || run.map(|run| run.rank()) < former.map(|run| run.rank()) {
            return;
        }
        let same_setup = run.map(|run| run.setup) == former.map(|run| run.setup);
        self.residents.retain(|id, _| same_setup && briefing.duties.contains_key(id));
        if let Some(computing) = &mut self.computing {
            computing.unit.take_if(|unit| !self.residents.contains_key(unit));
        }
        if let Some(run) = run {
            mailbox.advance_to(run.setup);
            for (&id, &duty) in &briefing.duties {
                self.residents.entry(id).or_insert_with(|| Resident::new(id, duty, run.setup)).renew(duty, mailbox);
            }
            if former.is_none_or(|former| former.job != run.job) {
                self.longest_task = Duration::ZERO;
            }
            if run.run != self.effort.run {
                self.effort = Progress::of(run.run);
                self.aged_at = None;
            }
        }
        let snapshot = briefing.work.snapshot.map(|order| order.number);
        if snapshot.is_some() && snapshot != self.briefing.work.snapshot.map(|order| order.number) {
            self.effort.snapshot_s = 0.0;
        }
        self.rest.follow(briefing.work.snapshot);
        self.made.retain(|(dataset, _), _| !briefing.live.omits(dataset.0));
        post.discard_dead(&briefing.live);
        (self.briefing, self.changed) = (briefing, true);
    }

    pub fn poll(
        &mut self,
        now: Time,
        beat: bool,
        lead: Option<Holder>,
        post: &mut Post,
        mailbox: &mut Mailbox,
        out: &mut Outputs,
    ) {
        for (name, bytes, mirror) in self.unsaved.drain(..) {
            self.shelf.save(name, bytes, mirror, out);
        }
        let has_changed = std::mem::take(&mut self.changed);
        if has_changed | beat | (lead != self.reported_to) {
            self.age(now);
            self.tend_storage(now, out);
            if has_changed {
                self.take_inventory();
            }
            self.reported_to = lead;
            lead.into_iter().for_each(|lead| self.report(now, beat, lead, post));
        }
        self.wake = None;
        if self.computing.is_none() {
            match self.choose(now, &post.library, mailbox, out) {
                Some((unit, work)) => {
                    self.computing = Some(Computing { since: now, unit });
                    out.push(Output::Compute(Task(Box::new(work))));
                }
                None => self.wake = self.is_busy().then(|| self.next_look(now)),
            }
        }
    }

    fn age(&mut self, now: Time) {
        let since = std::mem::replace(&mut self.aged_at, self.briefing.work.running.then_some(now));
        self.effort.age_s += since.map_or(0.0, |since| (now - since).as_secs_f64());
    }

    fn tend_storage(&mut self, now: Time, out: &mut Outputs) {
        let Briefing { live, work, copies, released, duties, warm, filings, review, .. } = &*self.briefing;
        for resident in self.residents.values_mut() {
            resident.cut.take_if(|cut| work.snapshot.is_none_or(|order| order.number > cut.snapshot));
            if let (Some(cut), Some(block), Some(order)) = (&mut resident.cut, resident.id.block(), work.snapshot)
                && order.keep
                && order.number == cut.snapshot
            {
                cut.keep(now, block, resident.duty.mirror, &mut self.shelf, out);
            }
        }
        self.shelf.offer(now, copies, out);
        filings.iter().for_each(|(dataset, manifest)| self.shelf.file(now, *dataset, manifest, out));
        self.shelf.discard_dead(live, review, out);
        self.scrub.poll(now, self.shelf.on_disk(), out);
        self.shelf.keep_in_memory(warm.as_ref(), out, |name| {
            let (Some(run), Some(resident)) = (work.run, self.residents.get(&name.block.into())) else { return false };
            let is_measured = work.snapshot.is_some_and(|order| order.subject == Subject::Guess);
            let wanted_guess =
                duties[&resident.id].guess == Some(*name) && (is_measured || !resident.has_begun(run.run));
            let snapshot = work.snapshot.map(|order| order.number.into());
            [Some(run.rows), Some(run.rhs), run.past, run.centre(), snapshot].contains(&Some(name.dataset))
                || wanted_guess
        });
        if *released && self.drain == Drain::Asked {
            self.drain = Drain::Done;
            out.push(Output::Drained);
        }
    }
}
