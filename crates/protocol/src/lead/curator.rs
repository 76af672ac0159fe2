//! Deciding which part of the archive a lead looks at next.
//!
//! A lead that kept a census of every blob would take longer over each plan with every job that was ever kept. So it sees
//! the archive through a window, which it moves only when something may have changed: over all of it when a worker comes,
//! goes or loses a blob, and else over the datasets that were just archived or deleted.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
    time::Duration,
};

use freewheel_model::BlockId;

use crate::{
    DatasetId, Incarnation, ModelId, Time, WorkerId,
    notice::{Archive, Review, Storage},
};

/// A silent worker may be back in a moment.
const GRACE: Duration = Duration::from_millis(1500);
/// A window whose repairs make no progress for this long is left for the next round, which begins `RETRY` later.
const PATIENCE: Duration = Duration::from_secs(12);
const RETRY: Duration = Duration::from_secs(15);
/// Routine reviews wait for a gap between jobs, until this many are due.
const MOST_PUT_OFF: usize = 256;
/// How long a dataset stays in view after a client has asked where it is, and how many do.
const READING: Duration = Duration::from_secs(5);
const MOST_WANTED: usize = 64;
/// The coordinator hears of the missing blocks of so many datasets.
const MOST_REPORTED: usize = 256;

/// Each living worker's start, how many surprises its disk has had, and whether it is draining. One that arrives
/// already draining counts too, since it may hold the last copy of something.
pub(super) type Roll = BTreeMap<WorkerId, (Incarnation, u64, bool)>;

#[derive(Default)]
pub(super) struct Curator {
    pub archive: Arc<Archive>,
    pub review: Arc<Review>,
    pub opened_at: Time,
    /// The numbers that are to be looked at, and whether copies of them may have been lost.
    due: BTreeSet<u64>,
    is_urgent: bool,
    resumes_at: Time,
    /// Where the next window begins. It goes round, so that a worker which keeps restarting starves no part.
    cursor: u64,
    /// How many blobs in the window were short of copies, and when that last changed.
    headway: (u32, Time),
    roll: Option<Roll>,
    wanted_until: BTreeMap<u64, Time>,
    /// The datasets in view of which the latest census is complete.
    seen: BTreeSet<DatasetId>,
    flaws: BTreeMap<DatasetId, Flaws>,
    retry_at: Time,
}

/// What was wrong with a dataset when it was last seen.
#[derive(Clone, Default, PartialEq)]
pub(super) struct Flaws {
    pub short_of_copies: u32,
    pub missing: Vec<BlockId>,
    pub lost: Vec<BlockId>,
}

impl Curator {
    pub fn handle_archive(&mut self, archive: &Arc<Archive>) {
        if archive.edition <= self.archive.edition {
            return;
        }
        let (old, new) = (std::mem::replace(&mut self.archive, archive.clone()), archive);
        let only_in = |one: &Archive, other: &Archive| {
            Vec::from_iter(one.datasets.keys().filter(|id| !other.datasets.contains_key(id)).map(|id| id.0))
        };
        self.due.extend(only_in(&old, new).into_iter().chain(only_in(new, &old)));
        self.due.extend(old.spared.difference(&new.spared));
        self.due.retain(|&number| number < new.below);
        self.flaws.retain(|dataset, _| new.datasets.contains_key(dataset));
        // Nobody has told a new lead how far the last one had come.
        self.is_urgent |= old.edition == Archive::default().edition;
    }

    pub fn handle_roll(&mut self, now: Time, roll: Roll) {
        let Some(before) = self.roll.replace(roll.clone()).filter(|before| *before != roll) else { return };
        self.due.extend(self.archive.datasets.keys().map(|dataset| dataset.0));
        self.is_urgent |= before.iter().any(|(worker, was)| roll.get(worker) != Some(was));
        if now >= self.resumes_at + GRACE {
            self.resumes_at = now + GRACE;
        }
    }

    /// Brings a dataset into view for a client. Returns whether that is news.
    pub fn want(&mut self, now: Time, dataset: DatasetId) -> bool {
        let has_room = self.wanted_until.len() < MOST_WANTED || self.wanted_until.contains_key(&dataset.0);
        has_room && self.wanted_until.insert(dataset.0, now + READING).is_none()
    }

    /// Opens the next window if there is none, with about `budget` blocks in it.
    pub fn aim(&mut self, now: Time, is_job_running: bool, budget: usize, blocks_of: impl Fn(ModelId) -> usize) {
        self.seen.clear();
        self.wanted_until.retain(|_, until| now < *until);
        if self.due.is_empty() && now >= self.retry_at {
            self.due.extend(self.flaws.keys().map(|dataset| dataset.0));
        }
        let mut review = Review { wanted: self.wanted_until.keys().copied().collect(), ..Review::clone(&self.review) };
        let can_wait = is_job_running && !self.is_urgent && self.due.len() < MOST_PUT_OFF;
        let first = self.due.range(self.cursor..).chain(&self.due).next().copied();
        if let Some(first) = first.filter(|_| review.window.is_empty() && now >= self.resumes_at && !can_wait) {
            // It takes in the gaps on either side, so that the windows of a whole round leave no dead number out.
            let Archive { datasets, spared, below, .. } = &*self.archive;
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
            self.due.retain(|number| !review.window.contains(number));
            (self.cursor, self.opened_at, self.headway) = (end, now, (0, now));
        }
        self.is_urgent &= !(self.due.is_empty() && review.window.is_empty());
        if review != *self.review {
            self.review = Arc::new(review);
        }
    }

    /// The archived datasets that the workers are asked about.
    pub fn in_view(&self) -> Vec<(DatasetId, ModelId)> {
        let numbers = self.review.kept.union(&self.review.wanted).map(|&number| DatasetId(number));
        numbers.filter_map(|dataset| Some((dataset, *self.archive.datasets.get(&dataset)?))).collect()
    }

    pub fn record(&mut self, now: Time, dataset: DatasetId, flaws: Flaws) {
        self.seen.insert(dataset);
        if flaws == Flaws::default() {
            self.flaws.remove(&dataset);
        } else {
            self.flaws.insert(dataset, flaws);
            self.retry_at = now + RETRY;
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
            self.review = Arc::new(Review { wanted: self.review.wanted.clone(), ..Review::default() });
        }
        is_done
    }

    /// Whether everything has been seen since it last changed.
    pub fn is_settled(&self) -> bool {
        self.due.is_empty() && self.review.window.is_empty()
    }

    /// Whether that takes in what a worker holds.
    pub fn is_settled_with(&self, worker: WorkerId) -> bool {
        self.is_settled() && self.roll.as_ref().is_some_and(|roll| roll.contains_key(&worker))
    }

    pub fn needs_attention(&self) -> bool {
        !(self.is_settled() && self.wanted_until.is_empty() && self.flaws.is_empty())
    }

    pub fn report(&self, storage: &mut Storage) {
        // Until the round is over, nobody may take it that every copy is in place.
        storage.short_of_copies += u32::from(self.is_urgent && !self.is_settled());
        storage.short_of_copies += self.flaws.values().map(|flaws| flaws.short_of_copies).sum::<u32>();
        let with_gaps = self.flaws.iter().rev().filter(|(_, flaws)| !flaws.missing.is_empty());
        for (&dataset, Flaws { missing, lost, .. }) in with_gaps.take(MOST_REPORTED) {
            storage.missing.entry(dataset).or_insert_with(|| missing.clone());
            storage.lost.extend(lost.iter().map(|&block| (dataset, block)));
        }
    }
}
