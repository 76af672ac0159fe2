//! What the post does for guests: it carries their first words, and drops their links once they have gone.
//!
//! Any other link is kept for good, since its two ends must agree on what has crossed. A guest that was only paused may
//! come back to a peer that has dropped theirs. So a new link counts on from all that were dropped, and what a guest
//! says is [said again](Post::retell) from time to time.

use std::time::Duration;

use serde::{Deserialize, Serialize};

use super::{
    Message, Peer, Post, encode,
    link::{Link, Packet},
};
use crate::{Incarnation, Output, Time, WorkerId, notice::GuestList, worker::Holder};

/// A guest from which nothing has come for this long has gone.
const STAY: Duration = Duration::from_secs(20);

/// Between a guest and any worker of its site. These need no link, and the guest repeats them until they are answered.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) enum Visit {
    /// The nonce is that of the guest's start, so that no answer to an earlier one is taken.
    Arrival {
        site: String,
        nonce: u64,
    },
    Welcome {
        nonce: u64,
        incarnation: Incarnation,
        lead: Option<Holder>,
    },
    WhoLeads,
    Lead {
        site: String,
        lead: Holder,
    },
}

impl Visit {
    pub fn to(self, to: WorkerId) -> Output {
        Output::Send { to, frame: encode(&Packet::Visit(self)) }
    }

    pub fn decode(packet: &[u8]) -> Option<Self> {
        if let Packet::Visit(visit) = Packet::decode(packet)? { Some(visit) } else { None }
    }
}

/// The most that any link which was dropped had counted to.
#[derive(Clone, Copy, Default)]
pub(super) struct Dropped {
    sent: u64,
    pub restarts: u32,
}

impl Dropped {
    pub fn new_peer(self) -> Peer {
        Peer { link: Link::counting_from(self.sent), restarts: self.restarts, ..Peer::default() }
    }
}

impl Post {
    /// Whether this start of a guest has been heard lately, or has yet to be waited for.
    pub fn is_staying(&self, now: Time, id: WorkerId, incarnation: Incarnation) -> bool {
        self.peers.get(&id).is_none_or(|peer| peer.link.incarnation() <= Some(incarnation) && !peer.has_gone(now))
    }

    /// Drops the links of the guests that have gone, and that the lead no longer lists.
    pub fn follow_guest_list(&mut self, now: Time, members: &[WorkerId], list: Option<&GuestList>) {
        // Old routes may name a guest that is no longer listed, and will never say what it is. Nothing has come over such a link.
        let unheard = self
            .peers
            .values_mut()
            .filter(|peer| list.is_some() && peer.link.incarnation().is_none() && !peer.link.far);
        unheard.filter(|peer| !peer.has_left).for_each(|peer| _ = peer.guest_seen_at.get_or_insert(now));
        // A lapse may have been forgiven after the peer was heard again.
        self.peers.values_mut().flat_map(|peer| &mut peer.guest_seen_at).for_each(|at| *at = now.min(*at));
        let is_listed = |id: &WorkerId| members.contains(id) || list.is_some_and(|list| list.guests.contains_key(id));
        for (_, peer) in self.peers.extract_if(.., |id, peer| peer.has_gone(now) && !is_listed(id)) {
            self.news.restart = true;
            self.dropped.sent = self.dropped.sent.max(peer.link.count());
            self.dropped.restarts = self.dropped.restarts.max(peer.restarts + 1);
        }
        self.stirred.retain(|id| self.peers.contains_key(id));
    }

    /// Sends all the notices that stand for a peer again.
    pub fn retell(&mut self, to: WorkerId) {
        if let Some(peer) = self.peers.get_mut(&to) {
            peer.told.values().for_each(|notice| peer.link.put(Message::Notice(notice.clone())));
            self.stirred.insert(to);
        }
    }
}

impl Peer {
    fn has_gone(&self, now: Time) -> bool {
        self.guest_seen_at.is_some_and(|at| now >= at + STAY)
    }
}
