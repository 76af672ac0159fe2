//! Deciding which part of the archive a lead looks at next.
//!
//! A lead that kept a census of every blob would take longer over each plan with every job that was ever kept. So it sees
//! the archive through a window, which it moves only when something may have changed: over all of it when a worker comes,
//! goes or loses a blob, and else over the datasets that were just archived or deleted. Repair never waits for a gap
//! between jobs, since there may be none.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
    time::Duration,
};

use freewheel_model::BlockId;

use super::release::Handover;
use crate::{
    DatasetId, Incarnation, ModelId, Time, WorkerId,
    notice::{Archive, Orders, Review, Storage},
};

/// A silent worker may be back in a moment.
const GRACE: Duration = Duration::from_millis(1500);
/// A window whose repairs make no progress for this long lets the others have their turn.
const PATIENCE: Duration = Duration::from_secs(12);
/// How often a dataset is looked at while nothing can be done about its flaws.
const RETRY: Duration = Duration::from_secs(15);
/// Reviews of what is known to be whole wait for a gap between jobs, until this many are due...
const MOST_PUT_OFF: usize = 256;
/// ...and those that collect what is dead, for this long.
const COLLECTION: Duration = Duration::from_secs(5);
/// How long a dataset stays in view after a client has asked where it is, and how many do.
const READING: Duration = Duration::from_secs(5);
const MOST_WANTED: usize = 64;
/// The coordinator hears of the missing blocks of so many datasets.
const MOST_REPORTED: usize = 256;

pub(super) type Roll = BTreeMap<WorkerId, Standing>;

/// All of a living worker that bears on the archive.
#[derive(Clone, PartialEq)]
pub(super) struct Standing {
    pub incarnation: Incarnation,
    pub surprises: u64,
    pub is_leaving: bool,
    /// Whether its copies count.
    pub is_keeper: bool,
}

#[derive(Default)]
pub(super) struct Curator {
    pub archive: Arc<Archive>,
    pub review: Arc<Review>,
    /// The numbers that are to be looked at.
    due: BTreeSet<u64>,
    /// The datasets that have not been seen since something changed, and whether each was whole and can only still be.
    unseen: BTreeMap<DatasetId, bool>,
    /// The same of the working set, from which a dataset takes it along into the archive.
    working: BTreeMap<DatasetId, bool>,
    /// The numbers at which a stretch without archived datasets begins, where there may be files that have not been seen.
    unswept: BTreeSet<u64>,
    resumes_at: Time,
    /// Since when something dead has been waiting to be collected.
    dead_since: Option<Time>,
    /// Where the next window begins. It goes round, so that a worker which keeps restarting starves no part.
    cursor: u64,
    /// How many blobs in the window were short of copies, and when that last changed.
    headway: (u32, Time),
    roll: Option<Roll>,
    wanted_until: BTreeMap<u64, Time>,
    tended: BTreeSet<DatasetId>,
    /// The datasets in view of which the latest census is complete.
    seen: BTreeSet<DatasetId>,
    /// With the time to look again.
    flaws: BTreeMap<DatasetId, (Flaws, Time)>,
}

/// What was wrong with a dataset when it was last seen.
#[derive(Clone, Default, PartialEq)]
pub(super) struct Flaws {
    pub short_of_copies: u32,
    pub missing: Vec<BlockId>,
    pub lost: Vec<BlockId>,
    pub lacks_its_manifest: bool,
    pub handover: Handover,
}

impl Curator {
    pub fn handle_archive(&mut self, archive: &Arc<Archive>) {
        if archive.edition <= self.archive.edition {
            return;
        }
        let (old, new) = (std::mem::replace(&mut self.archive, archive.clone()), archive);
        let changed = crate::notice::differences(&old.datasets, &new.datasets);
        let only_in = |one: &Archive, other: &Archive| {
            Vec::from_iter(
                changed
                    .iter()
                    .filter(|id| one.datasets.contains_key(id) && !other.datasets.contains_key(id))
                    .map(|id| id.0),
            )
        };
        let entered = only_in(new, &old);
        let is_whole = |dataset| (dataset, self.working.get(&dataset) == Some(&true));
        self.unseen.extend(entered.iter().map(|&number| is_whole(DatasetId(number))));
        self.unseen.retain(|dataset, _| new.datasets.contains_key(dataset));
        self.due.extend(only_in(&old, new).into_iter().chain(entered));
        self.due.extend(old.spared.difference(&new.spared));
        self.due.extend(new.deleted.beyond(&old.deleted, old.below).map(|numbers| numbers.start));
        self.due.retain(|&number| number < new.below);
        self.unswept.retain(|&number| number < new.below);
        let may_be_unclaimed = |it: &DatasetId| {
            it.0 < new.below
                && !old.datasets.contains_key(it)
                && !new.spared.contains(&it.0)
                && !new.deleted.contains(it.0)
        };
        self.flaws.retain(|dataset, _| new.datasets.contains_key(dataset) || may_be_unclaimed(dataset));
        if new.edition.0 != old.edition.0 {
            self.sweep_from(old.below);
        }
    }

    fn sweep_from(&mut self, number: u64) {
        if number < self.archive.below {
            self.due.insert(number);
            self.unswept.insert(number);
        }
    }

    /// If anything has changed, returns whether every copy is still there.
    pub fn handle_roll(&mut self, now: Time, roll: Roll) -> Option<bool> {
        let before = self.roll.replace(roll.clone()).filter(|before| *before != roll)?;
        self.due.extend(self.archive.datasets.keys().map(|dataset| dataset.0));
        self.sweep_from(0);
        // One that only arrives takes nothing away, though it may bring the last copy of something.
        let has_lost_none = before.iter().all(|(worker, was)| roll.get(worker) == Some(was));
        for &dataset in self.archive.datasets.keys() {
            *self.unseen.entry(dataset).or_insert(true) &= has_lost_none;
        }
        self.working.values_mut().for_each(|is_whole| *is_whole &= has_lost_none);
        if now >= self.resumes_at + GRACE {
            self.resumes_at = now + GRACE;
        }
        Some(has_lost_none)
    }

    /// A dataset that has left the orders is remembered until the list has come that may have it.
    pub fn begin_working_set(&mut self, orders: &Orders) {
        if self.archive.edition >= orders.archive_edition {
            self.working.clear();
        }
    }

    pub fn note_working(&mut self, dataset: DatasetId, is_whole: bool) {
        self.working.insert(dataset, is_whole);
    }

    pub fn look_again_at_gaps(&mut self) {
        self.due.extend(self.flaws.iter().filter(|(_, (flaws, _))| !flaws.missing.is_empty()).map(|(id, _)| id.0));
    }

    /// Brings a dataset into view for a client. Returns whether that is news.
    pub fn want(&mut self, now: Time, dataset: DatasetId) -> bool {
        let has_room = self.wanted_until.len() < MOST_WANTED || self.wanted_until.contains_key(&dataset.0);
        has_room && self.wanted_until.insert(dataset.0, now + READING).is_none()
    }

    /// Keeps these datasets in view for the sake of their spares. Returns whether any is new.
    pub fn tend(&mut self, datasets: BTreeSet<DatasetId>) -> bool {
        let before = std::mem::replace(&mut self.tended, datasets);
        !self.tended.is_subset(&before)
    }

    /// Opens the next window if there is none, with about `budget` blocks in it. One that is only routine may be
    /// put off if it `spares_jobs`.
    pub fn aim(&mut self, now: Time, spares_jobs: bool, budget: usize, blocks_of: impl Fn(ModelId) -> usize) {
        self.seen.clear();
        self.wanted_until.retain(|_, until| now < *until);
        let retries = self.flaws.iter().filter(|(_, (_, retry_at))| now >= *retry_at).map(|(dataset, _)| dataset.0);
        self.due.extend(retries.filter(|number| !self.review.window.contains(number)));
        let mut review = Review { wanted: self.wanted_until.keys().copied().collect(), ..Review::clone(&self.review) };
        review.tended = self.tended.iter().filter(|it| self.archive.datasets.contains_key(it)).map(|it| it.0).collect();
        let is_dead = |&number: &u64| !self.archive.datasets.contains_key(&DatasetId(number));
        self.dead_since = self.due.iter().any(is_dead).then(|| self.dead_since.unwrap_or(now));
        let can_wait = spares_jobs
            && self.due.len() < MOST_PUT_OFF
            && self.dead_since.is_none_or(|since| now < since + COLLECTION)
            && self.flaws.is_empty()
            && self.unseen.values().all(|&is_whole| is_whole);
        let first = self.due.range(self.cursor..).chain(&self.due).next().copied();
        if let Some(first) = first.filter(|_| review.window.is_empty() && now >= self.resumes_at && !can_wait) {
            // It takes in the gaps on either side, so that the windows of a whole round leave no dead number out.
            let Archive { datasets, spared, below, deleted, .. } = &*self.archive;
            let start = datasets.range(..DatasetId(first)).next_back().map_or(0, |(before, _)| before.0 + 1);
            let (mut end, mut blocks) = (*below, 0);
            for (&DatasetId(number), &model) in datasets.range(DatasetId(first)..) {
                if blocks >= budget || !self.due.contains(&number) {
                    end = number;
                    break;
                }
                blocks += blocks_of(model).max(1);
            }
            let archived = datasets.range(DatasetId(start)..DatasetId(end)).map(|(dataset, _)| dataset.0);
            (review.window, review.kept) = (start..end, archived.chain(spared.range(start..end).copied()).collect());
            review.deleted = deleted.within(start..end).collect();
            self.due.retain(|number| !review.window.contains(number));
            (self.cursor, review.opened_at, self.headway) = (end, now, (0, now));
        }
        if review != *self.review {
            self.review = Arc::new(review);
        }
    }

    /// The archived datasets that the workers are asked about.
    pub fn in_view(&self) -> Vec<(DatasetId, ModelId)> {
        let Review { kept, wanted, tended, .. } = &*self.review;
        let numbers = BTreeSet::from_iter([kept, wanted, tended].into_iter().flatten())
            .into_iter()
            .map(|&number| DatasetId(number));
        numbers.filter_map(|dataset| Some((dataset, *self.archive.datasets.get(&dataset)?))).collect()
    }

    pub fn record(&mut self, now: Time, dataset: DatasetId, flaws: Flaws) {
        self.seen.insert(dataset);
        // The window may be from before a deletion.
        if flaws == Flaws::default() || self.archive.deleted.contains(dataset.0) || dataset.0 >= self.archive.below {
            self.flaws.remove(&dataset);
        } else {
            self.flaws.insert(dataset, (flaws, now + RETRY));
        }
    }

    pub fn has_seen(&self, dataset: DatasetId) -> bool {
        self.seen.contains(&dataset)
    }

    /// Closes the window, which every worker has answered, unless its `repairs` are getting on. Returns whether it did.
    pub fn finish(&mut self, now: Time, repairs: u32) -> bool {
        if repairs != self.headway.0 {
            self.headway = (repairs, now);
        }
        let is_done = !self.review.window.is_empty() && (repairs == 0 || now >= self.headway.1 + PATIENCE);
        if is_done {
            let window = DatasetId(self.review.window.start)..DatasetId(self.review.window.end);
            self.unseen.extract_if(window.clone(), |dataset, _| !self.due.contains(&dataset.0)).for_each(drop);
            self.unswept.retain(|number| !self.review.window.contains(number) || self.due.contains(number));
            // Its copies may only have been queued behind others.
            self.due.extend(self.flaws.range(window).filter(|_| repairs > 0).map(|(dataset, _)| dataset.0));
            let (wanted, tended) = (self.review.wanted.clone(), self.review.tended.clone());
            self.review = Arc::new(Review { wanted, tended, ..Review::default() });
        }
        is_done
    }

    /// Whether all the datasets up to this one have been seen since anything last changed.
    pub fn has_seen_up_to(&self, newest: DatasetId) -> bool {
        self.unswept.is_empty() && self.unseen.range(..=newest).next().is_none()
    }

    pub fn flawed(&self) -> impl Iterator<Item = DatasetId> {
        self.flaws.keys().copied()
    }

    pub fn handovers(&self) -> impl Iterator<Item = &Handover> {
        self.flaws.values().map(|(flaws, _)| &flaws.handover)
    }

    pub fn needs_attention(&self) -> bool {
        !(self.due.is_empty() && self.review.window.is_empty() && self.wanted_until.is_empty() && self.flaws.is_empty())
    }

    pub fn report(&self, orders: &Orders, storage: &mut Storage) {
        // While anything may be short unseen, nobody may take it that every copy is in place.
        let on_their_way = self.working.iter().filter(|(dataset, _)| !orders.datasets.contains_key(dataset));
        let has_a_list = self.archive.edition != Archive::default().edition;
        let are_all_whole = has_a_list && self.unseen.iter().chain(on_their_way).all(|(_, &is_whole)| is_whole);
        storage.short_of_copies += u32::from(!are_all_whole);
        storage.short_of_copies += self.flaws.values().map(|(flaws, _)| flaws.short_of_copies).sum::<u32>();
        let unfiled = self.flaws.iter().rev().filter(|(_, (flaws, _))| flaws.lacks_its_manifest);
        storage.unfiled = unfiled.map(|(&dataset, _)| dataset).take(MOST_REPORTED).collect();
        let with_gaps = self.flaws.iter().rev().filter(|(_, (flaws, _))| !flaws.missing.is_empty());
        for (&dataset, (Flaws { missing, lost, .. }, _)) in with_gaps.take(MOST_REPORTED) {
            storage.missing.entry(dataset).or_insert_with(|| missing.clone());
            storage.lost.extend(lost.iter().map(|&block| (dataset, block)));
        }
    }
}
