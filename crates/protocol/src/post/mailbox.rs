//! The newest letter of every slot that has passed through this worker.
//!
//! Letters are kept after they are sent or read. When a unit moves, or a relay changes, each is simply sent again to its
//! new next hop. That is all there is to recovering a successor's inputs, set-up included.

use std::collections::{BTreeMap, BTreeSet, btree_map::Entry};

use freewheel_iteration::UnitId;

use super::{Lane, Letter, Post};
use crate::{SetupId, Time, TrackId, WorkerId};

type Key = (UnitId, UnitId, Lane);

/// One for each track.
#[derive(Default)]
pub(crate) struct Mailboxes(BTreeMap<TrackId, Mailbox>);

#[derive(Default)]
pub(crate) struct Mailbox {
    /// By receiver, then sender and lane.
    letters: BTreeMap<UnitId, BTreeMap<(UnitId, Lane), Kept>>,
    unread: BTreeMap<UnitId, BTreeSet<(UnitId, Lane)>>,
    unsent: BTreeSet<Key>,
    setup: SetupId,
}

struct Kept {
    letter: Letter,
    /// This worker has written in the slot, and so answers for it even if another host's letter is the newer.
    written_here: bool,
    /// The peer that it went to, and how often that peer had restarted by then.
    sent_to: Option<(WorkerId, u32)>,
    /// When any letter of this slot was last sent.
    sent_at: Time,
}

impl Mailboxes {
    pub fn of(&mut self, track: TrackId) -> &mut Mailbox {
        self.0.entry(track).or_default()
    }

    pub fn has_letters(&self, track: TrackId) -> bool {
        self.0.get(&track).is_some_and(|mailbox| !mailbox.letters.is_empty())
    }

    pub fn each(&mut self) -> impl Iterator<Item = &mut Mailbox> {
        self.0.values_mut()
    }

    /// Takes in a letter from another worker.
    pub fn receive(&mut self, letter: Letter) {
        self.of(letter.track).deposit(letter, false);
    }

    pub fn reconsider_all(&mut self) {
        self.each().for_each(Mailbox::reconsider_all);
    }
}

impl Mailbox {
    pub fn deposit(&mut self, letter: Letter, written_here: bool) {
        let (to, from, lane) = (letter.to, letter.from, letter.lane);
        if letter.stamp.setup < self.setup {
            return;
        }
        if !matches!(lane, Lane::Update(channel) if channel.is_live()) {
            tracing::trace!(written_here, "holds {lane:?} from {from} to {to}: {:?}", letter.stamp);
        }
        match self.letters.entry(to).or_default().entry((from, lane)) {
            Entry::Occupied(mut kept) if letter.stamp <= kept.get().letter.stamp => {
                kept.get_mut().written_here |= written_here;
            }
            entry => {
                let written_here = written_here || matches!(&entry, Entry::Occupied(kept) if kept.get().written_here);
                let sent_at = if let Entry::Occupied(kept) = &entry { kept.get().sent_at } else { Time::ZERO };
                entry.insert_entry(Kept { letter, written_here, sent_to: None, sent_at });
                self.unread.entry(to).or_default().insert((from, lane));
            }
        }
        self.unsent.insert((to, from, lane));
    }

    pub fn get(&self, to: UnitId, from: UnitId, lane: Lane) -> Option<&Letter> {
        Some(&self.letters.get(&to)?.get(&(from, lane))?.letter)
    }

    pub fn take_unread(&mut self, to: UnitId) -> impl Iterator<Item = &Letter> {
        let unread = self.unread.remove(&to).and_then(|keys| Some((keys, self.letters.get(&to)?)));
        unread
            .into_iter()
            .flat_map(|(keys, letters)| keys.into_iter().filter_map(|key| Some(&letters.get(&key)?.letter)))
    }

    pub fn mark_unread(&mut self, to: UnitId) {
        self.unread.insert(to, self.letters.get(&to).into_iter().flat_map(BTreeMap::keys).copied().collect());
    }

    /// Drops the letters of all earlier set-ups.
    pub fn advance_to(&mut self, setup: SetupId) {
        if setup > self.setup {
            self.setup = setup;
            self.letters.values_mut().for_each(|letters| letters.retain(|_, kept| kept.letter.stamp.setup >= setup));
            self.letters.retain(|_, letters| !letters.is_empty());
            self.unread.retain(|to, _| self.letters.contains_key(to));
        }
    }

    /// To be called when any next hop may have changed or restarted.
    pub fn reconsider_all(&mut self) {
        let keys =
            self.letters.iter().flat_map(|(&to, letters)| letters.keys().map(move |&(from, lane)| (to, from, lane)));
        self.unsent = keys.collect();
    }

    /// Posts each letter that its next hop lacks. That depends on whether it was written here. A letter
    /// waits here, where it can be replaced, until its slot's last one has been gone for its `gap`. Returns when the
    /// first such letter is due.
    pub fn dispatch(
        &mut self,
        now: Time,
        post: &mut Post,
        next_hop: impl Fn(&Letter, bool) -> Option<WorkerId>,
        gap: impl Fn(&Letter) -> Time,
    ) -> Option<Time> {
        let mut next_due = None;
        for (to, from, lane) in std::mem::take(&mut self.unsent) {
            let Some(kept) = self.letters.get_mut(&to).and_then(|letters| letters.get_mut(&(from, lane))) else {
                continue;
            };
            let hop = next_hop(&kept.letter, kept.written_here).filter(|&hop| hop != post.me());
            let hop = hop.map(|hop| (hop, post.restarts_of(hop)));
            if hop == kept.sent_to {
                continue;
            }
            let due = kept.sent_at + gap(&kept.letter);
            if hop.is_some() && kept.written_here && now < due {
                next_due = next_due.into_iter().chain([due]).min();
                self.unsent.insert((to, from, lane));
                continue;
            }
            if let Some((former, _)) = std::mem::replace(&mut kept.sent_to, hop) {
                post.withdraw(former, kept.letter.slot());
                kept.letter.is_repeat = true;
            }
            if let Some((hop, _)) = hop {
                kept.sent_at = now;
                post.send_letter(now, hop, kept.letter.clone());
            }
        }
        next_due
    }
}
