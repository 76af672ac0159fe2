//! Telling a blob that is lost from one that is only out of reach, so that a reader knows whether to wait.
//!
//! A lead knows only the workers that have called on it. One that has yet to, however long it takes over starting, is
//! on the roster. So that is read whenever something is missing, and nothing is lost until all on it have been heard.
//!
//! The verdict only decides what clients are told. Nothing is deleted for it, and a copy that turns up overturns it.

use std::collections::BTreeSet;

use freewheel_model::{BlockId, Hash};

use super::{Lead, members::Member};
use crate::{DatasetId, Outcome, Registration, Time, WorkerId, keys, post::Post};

#[derive(Default)]
pub(super) struct Losses {
    /// The site's workers, as read since something went missing.
    roster: Option<BTreeSet<WorkerId>>,
    has_asked: bool,
}

/// A block of a dataset: with this hash, or with any.
type Sought = (DatasetId, BlockId, Option<Hash>);

impl Lead {
    /// Which of the missing blocks are lost.
    pub(super) fn lost_blocks(&self, post: &Post) -> BTreeSet<(DatasetId, BlockId)> {
        let is_lost = |&(dataset, block): &(DatasetId, BlockId)| {
            let hash = post.library.manifests.get(&dataset).and_then(|manifest| manifest.get(block.index()));
            self.is_lost((dataset, block, hash.copied()), post)
        };
        let missing = self.storage.missing.iter();
        missing.flat_map(|(&dataset, blocks)| blocks.iter().map(move |&it| (dataset, it))).filter(is_lost).collect()
    }

    /// Whether every worker, alive or not, last said in this term that it lacks this block. What it said in an earlier
    /// one leaves out all that it has stored under other leads since.
    pub(super) fn is_lost(&self, (dataset, block, hash): Sought, post: &Post) -> bool {
        let told = |id| post.holdings_of(id).filter(|holdings| holdings.term == self.term);
        let lacks = |&id| told(id).is_some_and(|holdings| holdings.lacks(dataset, block, hash));
        // A follower may have joined since the roster was read.
        let followers = self.members.known.iter().filter(|&&id| told(id).is_some());
        self.losses.roster.as_ref().is_some_and(|roster| roster.iter().chain(followers).all(lacks))
    }

    /// Whether every disk on the roster has said all that it has.
    pub(super) fn have_all_disks_answered(&self) -> bool {
        self.attendance.is_full(&self.members) && self.members.alive.keys().all(|&id| self.has_its_disk_answered(id))
    }

    pub(super) fn has_its_disk_answered(&self, id: WorkerId) -> bool {
        let is_read = |member: &Member| !member.profile.has_unreadable_blobs;
        self.members.alive.get(&id).is_some_and(is_read) && !self.members.hung.contains(&id)
    }

    /// Whether to read the roster now: at once when something goes missing, and then whenever the store `is_read` anyway.
    pub fn wants_the_roster(&mut self, is_read: bool) -> bool {
        let is_for_others = self.attendance.wants_the_roster(is_read, &self.members) | self.way_out.wants_the_roster();
        let is_wanted = if self.storage.missing.is_empty() {
            self.losses = Losses::default();
            is_for_others
        } else {
            !std::mem::replace(&mut self.losses.has_asked, true) || is_read || is_for_others
        };
        // Those that have yet to answer the muster are not absent.
        if is_wanted && self.mustering.is_empty() {
            self.members.note_absentees();
        }
        is_wanted
    }

    /// Takes the roster from what was read of the store, if it is among that.
    pub fn learn_from_store(&mut self, now: Time, read: &Outcome, post: &mut Post) {
        // That worker may be back already, so that nothing else would show that the roster has been shorter.
        if read
            .entries
            .iter()
            .any(|entry| entry.key == keys::DEPARTURE && self.attendance.is_older_than(entry.revision))
        {
            self.attendance.ask_again();
        }
        let mut entries = Vec::from_iter(read.entries.iter().filter(|entry| entry.key.starts_with(keys::WORKERS)));
        if entries.is_empty() {
            return;
        }
        entries.sort_by_key(|entry| entry.revision);
        let workers: Vec<Registration> =
            entries.iter().filter_map(|it| serde_json::from_slice(&it.value).ok()).collect();
        self.way_out.handle_roster(workers.iter());
        self.attendance.note_moves(workers.iter().filter(|worker| worker.site == self.site));
        self.attendance.note_enrolled(workers.iter().filter(|worker| worker.site == self.site));
        self.attendance.note_count(&workers, read.revision);
        let roster =
            workers.iter().filter(|worker| worker.site == self.site).map(|it| (it.id, it.machine.clone())).collect();
        self.plan_is_stale |= self.attendance.handle_roster(&roster);
        self.plan_is_stale |= self.returns.handle_entries(now, &self.site, &read.entries);
        let roster = roster.into_keys().collect();
        let has_shrunk = self.members.forget_departed(&roster, post);
        if self.losses.has_asked && (self.losses.roster.replace(roster) != self.losses.roster || has_shrunk) {
            self.curator.look_again_at_gaps();
            self.plan_is_stale = true;
        }
    }
}
