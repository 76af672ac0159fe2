//! The role that every worker has: running the units and keeping the blobs that its lead gives it.
//!
//! A host waits for nobody. If its lead falls silent, it carries on with its last briefing. Its life is one loop: choose a
//! [`task`] by the [`schedule`] for each of its [`threads`], have the driver run it, take in the [`outcome`], and do its
//! [`reporting`].
//! Its units of each job are a [`troupe`], and the troupes take turns by [`fair_share`].

mod base;
mod commission;
mod cut;
mod doubts;
mod due;
mod effort;
mod fair_share;
mod held;
mod idling;
mod inventory;
mod march;
mod outcome;
mod posed;
mod prediction;
mod reporting;
mod resident;
mod rounds;
mod schedule;
mod scrub;
mod shedding;
mod shelf;
mod spares;
mod stake;
mod standby;
mod summing;
mod task;
mod threads;
mod troupe;

use std::{collections::BTreeMap, sync::Arc};

use bytes::Bytes;
use commission::Commissions;
pub use effort::Effort;
use freewheel_model::BlockId;

use scrub::Scrub;
use shelf::Shelf;
pub use task::{Computed, Task, Ticket};
use threads::Computing;
pub use threads::express_threads;
use troupe::Troupe;

use crate::{
    BlobName, Config, DatasetId, Input, JobId, Lesson, Lineage, ModelId, Output, Room, Time, TrackId, Vitals, WorkerId,
    defect::Defects,
    notice::{Briefing, Holdings, Pace, RunsByTrack},
    post::{Mailboxes, Post},
    worker::{Holder, Outputs},
};

pub(crate) struct Host {
    machine: String,
    rack: String,
    /// As on the roster, once it has registered.
    voter_ids: Arc<[crate::VoterId]>,
    store_distance: crate::StoreDistance,
    api: String,
    is_guest: bool,
    folder_replaced_at: u64,
    speed: f64,
    threads: usize,
    room: Room,
    /// What it has learnt by [`shedding`], the latest first, with the newest job that it then had, and when it last ran one as old.
    lessons: Vec<(Lesson, JobId, Time)>,
    /// When its memory last went to blocks that it made, or to standbys, for which no job is to blame.
    excused_at: Option<Time>,
    /// A model that it had no room to read ahead.
    kept_cold: Option<ModelId>,
    drain: Drain,
    briefing: Arc<Briefing>,
    troupes: BTreeMap<TrackId, Troupe>,
    shelf: Shelf,
    holdings: Holdings,
    scrub: Scrub,
    dock: spares::Dock,
    /// What came of each recipe, and when.
    made: BTreeMap<(DatasetId, BlockId), (Option<BlobName>, Time)>,
    commissions: Commissions,
    /// Blobs to be saved at the next poll, each perhaps with a mirror to copy it to.
    unsaved: Vec<(BlobName, Bytes, Option<WorkerId>)>,
    unsent_bases: Vec<Output>,
    computing: Vec<Computing>,
    tasks_begun: u64,
    /// It does no more for a culprit that has a verdict here.
    defects: Defects,
    /// The [virtual clock](fair_share) of the troupe that last went in its turn.
    level: f64,
    /// The latest, and when they were taken.
    vitals: (Vitals, Time),
    /// The longest recent wait for its disk, and when that was.
    longest_disk_wait: (f64, Time),
    /// How many steps its blocks have made.
    steps: u64,
    pace: Pace,
    /// The lead that it last reported to, and whether there is more to report.
    reported_to: Option<Holder>,
    changed: bool,
    /// The time steps in which it last said that it was ready.
    ready: RunsByTrack,
    wake: Option<Time>,
}

#[derive(Clone, Copy, PartialEq)]
enum Drain {
    No,
    Asked,
    PutOff,
    Done,
}

impl Host {
    pub fn new(config: &Config, holdings: Vec<BlobName>, lineage: Lineage) -> Self {
        Self {
            machine: config.machine.clone(),
            rack: config.rack.clone(),
            voter_ids: config.voter_ids.clone().into(),
            store_distance: config.store_distance,
            api: config.api.clone(),
            is_guest: config.is_guest(),
            folder_replaced_at: config.folder.replaced_at,
            speed: config.speed,
            threads: config.threads,
            room: Room::default(),
            lessons: Vec::new(),
            excused_at: None,
            kept_cold: None,
            drain: Drain::No,
            briefing: Arc::default(),
            troupes: BTreeMap::new(),
            shelf: Shelf::new(holdings, lineage, config.remembers_since),
            holdings: Holdings::default(),
            scrub: Scrub::new(config.scrub_interval),
            dock: Default::default(),
            made: BTreeMap::new(),
            commissions: Commissions::default(),
            unsaved: Vec::new(),
            unsent_bases: Vec::new(),
            computing: Vec::new(),
            tasks_begun: 0,
            defects: Defects::default(),
            level: 0.0,
            vitals: Default::default(),
            longest_disk_wait: (0.0, Time::ZERO),
            steps: 0,
            pace: Pace::default(),
            reported_to: None,
            changed: true,
            ready: RunsByTrack::new(),
            wake: None,
        }
    }

    pub fn lineage(&self) -> &Arc<Lineage> {
        &self.shelf.lineage
    }

    /// How many confirmations of that lineage are on its disk.
    pub fn synced(&self) -> u64 {
        self.shelf.witnessed.min(self.shelf.lineage.confirmations())
    }

    /// Whether its lineage is, since it started, that of a coordinator which trusts the store.
    pub fn has_had_trusted_orders(&self) -> bool {
        self.shelf.witness().heard > 0
    }

    /// A coordinator that has written this version has answered one of its clients.
    pub fn note_reply(&mut self, lineage: &Lineage) {
        self.shelf.note_reply(lineage);
    }

    /// The highest number of any dataset on its disk, readable or not.
    pub fn newest_dataset(&self) -> Option<DatasetId> {
        self.shelf.on_disk().last().max(self.shelf.doubts.unreadable.last()).map(|name| name.dataset)
    }

    pub fn is_busy(&self) -> bool {
        self.running().next().is_some()
    }

    fn running(&self) -> impl Iterator<Item = &Troupe> {
        self.troupes.values().filter(|troupe| troupe.work.running)
    }

    pub fn is_making(&self) -> bool {
        !self.briefing.makes.is_empty()
    }

    pub fn next_wake(&self) -> Option<Time> {
        self.wake
    }

    /// What the driver has to say about the disk and the machine.
    pub fn handle(&mut self, now: Time, input: Input) {
        if let Input::Saved(name) | Input::Lost(name) | Input::Unreadable(name) = input {
            self.note_surprise(name, matches!(input, Input::Saved(_)));
        }
        match input {
            Input::Saved(name) => {
                self.note_commissioned(now, name);
                self.shelf.handle_saved(name);
            }
            Input::Made(id, outcome) => self.commissions.handle_made(id, outcome),
            Input::SaveFailed { reason } => self.shelf.handle_failure(now, reason),
            Input::Loaded(name, bytes) => {
                self.note_commissioned(now, name);
                self.shelf.handle_loaded(name, bytes);
            }
            Input::Lost(name) => self.unsaved.extend(self.shelf.handle_lost(name).map(|bytes| (name, bytes, None))),
            Input::Crashed(culprit, why) => {
                self.defects.note_death(culprit, &format!("on machine {}, {why}", self.machine));
            }
            Input::Remembered(count) => self.shelf.witnessed = count.max(self.shelf.witnessed),
            Input::Unreadable(name) => {
                let (is_news, bytes) = self.shelf.handle_unreadable(now, name);
                self.unsaved.extend(bytes.map(|bytes| (name, bytes, None)));
                self.changed |= is_news;
                return;
            }
            Input::DiskFailed => self.shelf.handle_disk_failure(now),
            Input::Speed(speed) => self.speed = speed,
            Input::Threads(threads) => {
                self.threads = threads;
                self.troupes.values_mut().for_each(|troupe| troupe.threads = threads);
            }
            Input::Unreached(taker) => _ = self.dock.unreached.insert(taker, now),
            Input::Room(room) => self.room = room,
            Input::Drain => {
                // A release from an earlier drain does not count.
                self.holdings.arrivals += u64::from(self.drain == Drain::PutOff);
                self.drain = Drain::Asked;
            }
            Input::Stay if self.drain == Drain::Asked => self.drain = Drain::PutOff,
            _ => return,
        }
        self.changed = true;
    }

    pub fn brief(&mut self, briefing: Arc<Briefing>, post: &mut Post, mailboxes: &mut Mailboxes) {
        let goes_back = |(track, troupe): (_, &Troupe)| {
            briefing.tracks.get(track).is_none_or(|new| new.work.run.rank() < troupe.ordered().rank())
        };
        if Arc::ptr_eq(&briefing, &self.briefing) || self.troupes.iter().any(goes_back) {
            return;
        }
        for (&track, assignment) in &briefing.tracks {
            let troupe = self.troupes.entry(track).or_insert_with(|| Troupe::new(assignment.work, self.threads));
            troupe.follow(assignment, mailboxes.of(track));
            let former = self.briefing.tracks.get(&track).map(|it| &it.standbys_elsewhere);
            if !assignment.standbys_elsewhere.iter().eq(former.into_iter().flatten()) {
                mailboxes.of(track).reconsider_all();
            }
        }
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
        mailboxes: &mut Mailboxes,
        out: &mut Outputs,
    ) {
        for (name, bytes, mirror) in self.unsaved.drain(..) {
            self.shelf.save(name, bytes, mirror, out);
        }
        self.shelf.doubts.poll(now, out);
        self.excused_at = self.is_making().then_some(now).or(self.excused_at);
        let mut has_changed = std::mem::take(&mut self.changed);
        if has_changed || self.commissions.awaits_a_recipe {
            has_changed |= self.tend_commissions(&post.library, out);
        }
        if has_changed | beat | (lead != self.reported_to) {
            self.troupes.values_mut().for_each(|troupe| troupe.age(now));
            self.age_lessons(now);
            self.tend_spares(now, out);
            self.tend_storage(now, out);
            if has_changed {
                self.take_inventory();
            }
            self.reported_to = lead;
            lead.into_iter().for_each(|lead| self.report(now, beat, lead, post));
        }
        self.hand_out(now, &post.library, mailboxes, out);
        lead.into_iter().for_each(|lead| self.report_readiness(now, lead, post));
    }

    /// The part of a poll that cannot wait when a task has ended. It asks for the rest at once, if there is any.
    pub fn poll_tasks(&mut self, now: Time, post: &Post, mailboxes: &mut Mailboxes, out: &mut Outputs) {
        self.hand_out(now, &post.library, mailboxes, out);
        self.wake = (self.changed || self.ready != self.ready_runs()).then_some(now).or(self.wake);
    }

    fn tend_storage(&mut self, now: Time, out: &mut Outputs) {
        let Briefing { live, copies, released, warm, filings, review, .. } = &*self.briefing;
        let warm = warm.as_ref().filter(|_| self.warm().is_some());
        self.troupes.values_mut().for_each(|troupe| troupe.tend_cuts(now, &mut self.shelf, out));
        self.shelf.offer(now, copies, out);
        filings.iter().for_each(|(dataset, manifest)| self.shelf.file(now, *dataset, manifest, out));
        if self.is_guest {
            self.shelf.keep_only_the_working_set(live, out);
        } else if self.shelf.discard_dead(live, review, out) {
            (self.holdings.surprises, self.changed) = (self.holdings.surprises + 1, true);
        }
        self.scrub.poll(now, self.shelf.on_disk(), out);
        self.shelf.keep_in_memory(warm, out, |name| self.troupes.values().any(|troupe| troupe.uses(name)));
        let is_released = *released == Some(self.holdings.arrivals);
        if is_released && self.drain == Drain::Asked {
            self.drain = Drain::Done;
            out.push(Output::Drained);
        }
    }
}
