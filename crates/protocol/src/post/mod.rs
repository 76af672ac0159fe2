//! The post: how every message travels, newest first, over links that may lose, repeat and reorder frames.
//!
//! There is one rule. A message goes into a [`Slot`], where it replaces any older one, and the newest message of each
//! slot arrives sooner or later. No queue can therefore grow beyond one message a slot, however fast its producer.

mod detour;
mod guests;
mod letter;
mod link;
mod mailbox;
mod message;
mod routing;
mod suspicion;

use std::collections::{BTreeMap, BTreeSet};

use bytes::Bytes;
pub(crate) use detour::Relays;
use detour::Search;
use guests::Dropped;
pub(crate) use guests::Visit;
pub(crate) use letter::{Lane, Letter, Stamp};
pub(crate) use link::Office;
use link::{Frame, Link, Sender};
pub use link::{Freshness, MAX_FRAME_BYTES, pieces_of};
pub(crate) use mailbox::{Mailbox, Mailboxes};
pub use message::Class;
pub(crate) use message::{Errand, Message, Slot};
use suspicion::Suspicion;

use crate::{
    Incarnation, LinkView, Output, Time, WorkerId,
    notice::{Heard, Library, Notice, Topic},
};

pub(crate) fn encode<T: serde::Serialize>(value: &T) -> Bytes {
    postcard::to_stdvec(value).expect("messages have a binary form").into()
}

/// This worker's links, and the notices that stand on them. A worker can tell things to itself too.
pub(crate) struct Post {
    me: WorkerId,
    incarnation: Incarnation,
    peers: BTreeMap<WorkerId, Peer>,
    /// Links that may have something to send now.
    stirred: BTreeSet<WorkerId>,
    /// When the first of those that wait for their pace may go on.
    pub next_wake: Option<Time>,
    suspicion: Suspicion,
    pub library: Library,
    pub office: Office,
    pub relays: Relays,
    /// Those that the worker has yet to deal with.
    pub visits: Vec<(WorkerId, Visit)>,
    dropped: Dropped,
    news: News,
    /// The long notices that have been encoded since the last flush.
    circulars: BTreeMap<Topic, (Notice, Bytes)>,
}

#[derive(Default)]
struct Peer {
    link: Link,
    search: Search,
    told: BTreeMap<Topic, Notice>,
    heard: Heard,
    /// How often it has been seen to restart.
    restarts: u32,
    /// It has left the cluster, and is not called until it calls.
    has_left: bool,
    /// If it is or may be a guest: when it was last heard, or else first waited for.
    guest_seen_at: Option<Time>,
}

/// What has changed since the roles last looked.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct News {
    /// Some notice other than a pulse, which can wait for the next beat.
    pub notices: bool,
    /// Some notice that a lead plans by.
    pub plans: bool,
    /// A peer has restarted, and has lost its letters.
    pub restart: bool,
}

impl Post {
    pub fn new(me: WorkerId, incarnation: Incarnation) -> Self {
        Self {
            me,
            incarnation,
            peers: Default::default(),
            stirred: Default::default(),
            next_wake: Default::default(),
            suspicion: Default::default(),
            library: Default::default(),
            office: Default::default(),
            relays: Default::default(),
            visits: Default::default(),
            dropped: Default::default(),
            news: Default::default(),
            circulars: Default::default(),
        }
    }

    pub fn me(&self) -> WorkerId {
        self.me
    }

    /// Makes a notice stand. Costs nothing if it does already.
    pub fn tell(&mut self, to: WorkerId, notice: Notice) {
        let (peer, topic) = (self.peers.entry(to).or_insert_with(|| self.dropped.new_peer()), notice.topic());
        if peer.told.get(&topic).is_some_and(|told| topic.is_immutable() || *told == notice) {
            return;
        }
        tracing::trace!("tells {to} {notice:?}");
        peer.told.insert(topic, notice.clone());
        if to == self.me {
            return self.file(to, notice);
        }
        let is_long = matches!(topic, Topic::Layout(..) | Topic::Routes | Topic::Recipe { is_long: true, .. });
        let message = if is_long { self.circular(notice) } else { Message::Notice(notice) };
        self.send(to, message);
    }

    fn circular(&mut self, notice: Notice) -> Message {
        let topic = notice.topic();
        let is_the_same = |(known, _): &(Notice, _)| topic.is_immutable() || *known == notice;
        if !self.circulars.get(&topic).is_some_and(is_the_same) {
            self.circulars.insert(topic, (notice.clone(), link::encode_exactly(Message::Notice(notice))));
        }
        Message::Circular(topic, self.circulars[&topic].1.clone())
    }

    /// Sends a message until the peer has it, or a newer one for the same slot.
    pub fn send(&mut self, to: WorkerId, message: Message) {
        self.peers.entry(to).or_insert_with(|| self.dropped.new_peer()).link.put(message);
        self.stirred.insert(to);
    }

    pub fn send_letter(&mut self, now: Time, to: WorkerId, letter: Letter) {
        self.peers.entry(to).or_insert_with(|| self.dropped.new_peer()).link.put_letter(now, letter);
        self.stirred.insert(to);
    }

    pub fn withdraw(&mut self, from: WorkerId, slot: Slot) {
        if let Some(peer) = self.peers.get_mut(&from) {
            peer.link.withdraw(slot);
        }
    }

    /// Forgets what can no longer matter to anyone.
    pub fn discard_dead(&mut self, live: &crate::notice::Live) {
        self.library.discard_dead(live);
        for peer in self.peers.values_mut() {
            peer.told.retain(|topic, _| match topic {
                Topic::Layout(model, since) => !live.is_done_with(model.0, *since),
                Topic::Manifest(dataset, since) => !live.is_done_with(dataset.0, *since),
                Topic::Recipe { making, .. } => !live.omits(making.0),
                _ => true,
            });
        }
    }

    pub fn heard(&self, from: WorkerId) -> Option<&Heard> {
        self.peers.get(&from).map(|peer| &peer.heard)
    }

    pub fn all_heard(&self) -> impl Iterator<Item = (WorkerId, &Heard)> {
        self.peers.iter().map(|(&id, peer)| (id, &peer.heard))
    }

    pub fn holdings_of(&self, id: WorkerId) -> Option<&crate::notice::Holdings> {
        self.heard(id)?.holdings.as_ref()
    }

    pub fn take_news(&mut self) -> News {
        std::mem::take(&mut self.news)
    }

    fn handle_frame(&mut self, now: Time, from: WorkerId, frame: Frame) -> Vec<Message> {
        if frame.route.via.is_some_and(|relay| relay.is_guest() || [self.me, from].contains(&relay)) {
            return Vec::new();
        }
        let peer = self.peers.entry(from).or_insert_with(|| self.dropped.new_peer());
        match peer.link.incarnation() {
            Some(known) if frame.sender.incarnation < known => return Vec::new(),
            Some(known) if frame.sender.incarnation > known => {
                peer.link.restart();
                peer.heard = Heard::default();
                peer.restarts += 1;
                peer.told.values().for_each(|notice| peer.link.put(Message::Notice(notice.clone())));
                self.news = News { notices: true, plans: true, restart: true };
            }
            _ => {}
        }
        peer.guest_seen_at = from.is_guest().then_some(now);
        if std::mem::take(&mut peer.has_left) {
            self.news.notices = true;
        }
        let arrival = peer.link.handle_frame(now, self.incarnation, frame);
        if let Some(wait) = arrival.answered_after {
            self.suspicion.note_answer(now, peer.link.far, wait);
        }
        self.stirred.insert(from);
        let file_notice = |message| match message {
            Message::Notice(notice) => {
                self.file(from, notice);
                None
            }
            other => Some(other),
        };
        let may_be_said = |message: &Message| !from.is_guest() || message.is_a_guests_work();
        arrival.messages.into_iter().filter(may_be_said).filter_map(file_notice).collect()
    }

    /// On a detour, the direct path is known to fail, and that says nothing of the peer.
    pub fn handle_disconnection(&mut self, from: WorkerId) {
        if let Some(peer) = self.peers.get_mut(&from).filter(|peer| peer.link.route().via.is_none()) {
            peer.link.handle_disconnection();
            self.news.notices = true;
            self.news.plans = true;
        }
    }

    fn file(&mut self, from: WorkerId, notice: Notice) {
        let topic = notice.topic();
        self.news.notices |= !matches!(topic, Topic::Pulse | Topic::SitePulse);
        self.news.plans |= matches!(
            topic,
            Topic::Orders
                | Topic::Trade
                | Topic::Profile
                | Topic::Guest
                | Topic::Holdings
                | Topic::Commissions
                | Topic::Recipe { .. }
                | Topic::Archive
                | Topic::Layout(..)
                | Topic::Manifest(..)
        );
        notice.file(&mut self.peers.entry(from).or_insert_with(|| self.dropped.new_peer()).heard, &mut self.library);
    }

    /// Asks a peer for a sign of life, unless it has been asked within `interval`.
    pub fn watch(&mut self, now: Time, id: WorkerId, far: bool, interval: Time) {
        if id != self.me {
            let peer = self.peers.entry(id).or_insert_with(|| self.dropped.new_peer());
            (peer.link.far, peer.has_left) = (far, false);
            peer.link.ping_if_quiet(now, interval);
            self.stirred.insert(id);
        }
    }

    /// Stops probing a peer that has left the cluster. Its link is kept, since it may only have been paused.
    pub fn note_departure(&mut self, id: WorkerId) {
        self.peers.entry(id).and_modify(|peer| peer.has_left = true);
    }

    /// Whether nothing has been heard from a peer since its departure.
    pub fn has_left(&self, id: WorkerId) -> bool {
        self.peers.get(&id).is_some_and(|peer| peer.has_left)
    }

    /// Sends what the links have room for. On a beat, also probes those that are owed an answer.
    ///
    /// While beats are `brisk`, acknowledgements within the site wait for the next, or for a frame that is going anyway.
    pub fn flush(&mut self, now: Time, beat: bool, brisk: bool, out: &mut Vec<Output>) {
        if beat {
            let owing = |peer: &mut Peer| !peer.has_left && (peer.link.probe_if_owed(now) || peer.link.owes_acks());
            self.stirred.extend(self.peers.iter_mut().filter_map(|(&id, peer)| owing(peer).then_some(id)));
            self.knock(now, out);
        }
        self.next_wake = None;
        self.circulars.clear();
        let sender = Sender { incarnation: self.incarnation, office: self.office };
        for to in std::mem::take(&mut self.stirred) {
            let link = &mut self.peers.get_mut(&to).expect("a stirred link exists").link;
            let (hold_acks, via) = (brisk && !beat && !link.far, link.route().via);
            let frames = std::iter::from_fn(|| link.poll_frame(now, sender, hold_acks));
            out.extend(frames.map(|frame| routing::send(to, via, frame)));
            if let Some(next) = link.paced_until(now) {
                self.stirred.insert(to);
                self.next_wake = Some(self.next_wake.map_or(next, |sooner| sooner.min(next)));
            }
        }
    }

    pub fn suspect_no_sooner_than(&mut self, least: Time) {
        self.suspicion.least = least;
    }

    /// Whether a peer has owed an answer for `patience` times as long as is suspicious.
    pub fn is_silent(&self, now: Time, id: WorkerId, patience: u32) -> bool {
        let silent = |link: &Link| link.is_silent(now, self.suspicion.timeout(now, link.far) * patience);
        id != self.me && self.peers.get(&id).is_some_and(|peer| silent(&peer.link))
    }

    /// The same, but no more than `enough` silence is put up with unless answers have lately been slow.
    pub fn is_silent_for(&self, now: Time, id: WorkerId, patience: u32, enough: Time) -> bool {
        let silent = |link: &Link| link.is_silent(now, self.suspicion.timeout_within(now, link.far, patience, enough));
        id != self.me && self.peers.get(&id).is_some_and(|peer| silent(&peer.link))
    }

    /// Whether a peer is silent, and yet is not known to be gone.
    pub fn is_unresponsive(&self, now: Time, id: WorkerId) -> bool {
        self.is_silent(now, id, 1) && self.peers.get(&id).is_some_and(|peer| !peer.link.is_broken())
    }

    /// Whether several peers of this site have all owed an answer for long enough to suspect what they have in common.
    pub fn are_silent_in_unison(&self, now: Time, ids: &[WorkerId]) -> bool {
        let timeout = self.suspicion.timeout_in_unison(now);
        let is_silent = |id| id != &self.me && self.peers.get(id).is_some_and(|peer| peer.link.is_silent(now, timeout));
        ids.len() > 1 && ids.iter().all(is_silent)
    }

    /// Whether a peer has answered something that was sent at this time or later, and so was still alive then.
    pub fn has_answered_since(&self, id: WorkerId, since: Time) -> bool {
        id == self.me || self.peers.get(&id).is_some_and(|peer| peer.link.answered_up_to >= since)
    }

    /// This worker was not listening for a while, so that much of the others' silence proves nothing.
    pub fn forgive_silence(&mut self, lapse: Time) {
        self.peers.values_mut().for_each(|peer| peer.link.forgive_silence(lapse));
        self.peers.values_mut().flat_map(|peer| &mut peer.guest_seen_at).for_each(|at| *at += lapse);
    }

    pub fn incarnation_of(&self, id: WorkerId) -> Option<Incarnation> {
        if id == self.me { Some(self.incarnation) } else { self.peers.get(&id)?.link.incarnation() }
    }

    pub fn office_of(&self, id: WorkerId) -> Office {
        if id == self.me { self.office } else { self.peers.get(&id).map(|peer| peer.link.office()).unwrap_or_default() }
    }

    pub fn restarts_of(&self, id: WorkerId) -> u32 {
        self.peers.get(&id).map_or(0, |peer| peer.restarts)
    }

    pub fn link_view(&self, now: Time, id: WorkerId, site: &str) -> Option<LinkView> {
        Some(self.peers.get(&id)?.link.view(now, site))
    }

    /// The longest that the latest snapshot kept a slow link busy.
    pub fn snapshot_link_s(&self) -> f64 {
        self.peers.values().filter(|peer| peer.link.far).map(|peer| peer.link.snapshot_s()).fold(0.0, f64::max)
    }

    /// By how much the latest round trip to a peer exceeded the least.
    pub fn queueing(&self, id: WorkerId) -> Time {
        self.peers.get(&id).map(|peer| peer.link.queueing()).unwrap_or_default()
    }

    pub fn latest_round_trip(&self, id: WorkerId) -> Time {
        self.round_trip(id) + self.queueing(id)
    }

    pub fn round_trip(&self, id: WorkerId) -> Time {
        self.peers.get(&id).map(|peer| peer.link.least_round_trip()).unwrap_or_default()
    }
}
