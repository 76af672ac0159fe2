//! What the post does for guests: it carries their first words, takes only a host's from them, and drops their links once they have gone.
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
use crate::{
    Incarnation, Output, Time, WorkerId,
    notice::{GuestList, Notice},
    worker::Holder,
};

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

impl Message {
    /// All else from a guest is dropped: it makes no request, gives no order and is no member.
    pub(super) fn is_a_guests_work(&self) -> bool {
        matches!(
            self,
            Self::Letter(_)
                | Self::Notice(Notice::Guest(_) | Notice::Holdings(_) | Notice::Pulse(_) | Notice::Tallied(_))
        )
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
    /// Whether to take a relay's word for where a packet is from. A guest has nothing to say to another site.
    pub(super) fn may_relay(&self, relay: WorkerId, origin: WorkerId) -> bool {
        !relay.is_guest() && (!origin.is_guest() || self.relays.near.contains(&relay))
    }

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

#[cfg(test)]
mod tests {
    use bytes::Bytes;

    use super::*;
    use crate::{Request, RequestId, post::Errand, worker::Directory};

    fn worker(port: u16) -> WorkerId {
        WorkerId::at(([10; 4], port).into())
    }

    /// A frame with a request, word of who leads, and a host's holdings.
    fn frame() -> Bytes {
        let (mut post, mut out) = (Post::new(worker(2), Incarnation(1)), Vec::new());
        let (site, request) = ("north".to_owned(), Some(Request::Workers { site: "north".into() }));
        let (asker, incarnation, id) = (worker(2), Incarnation(1), RequestId(1));
        let errand = Errand { asker, site, incarnation, id, hops: 0, request, reply: None, lineage: None };
        post.send(worker(1), Message::Errand(errand.into()));
        post.tell(worker(1), Notice::Greeting(Directory::default()));
        post.tell(worker(1), Notice::Holdings(Default::default()));
        post.flush(Time::ZERO, false, false, &mut out);
        let [Output::Send { frame, .. }] = &out[..] else { panic!("they fit in one frame") };
        frame.clone()
    }

    /// Which of those three are taken from a packet.
    fn taken(from: WorkerId, packet: &[u8]) -> [bool; 3] {
        let mut post = Post::new(worker(1), Incarnation(1));
        post.relays.near = vec![worker(3)];
        let has_request = !post.handle_packet(Time::ZERO, from, packet, &mut Vec::new()).is_empty();
        let heard = post.all_heard().next().map(|(_, heard)| heard);
        [has_request, heard.is_some_and(|it| it.greeting.is_some()), heard.is_some_and(|it| it.holdings.is_some())]
    }

    #[test]
    fn a_guest_is_heard_only_as_a_host_by_whichever_way() {
        let (guest, near, far) = (WorkerId::guest_at(worker(2).0), worker(3), worker(4));
        let relayed = |from| encode(&Packet::Relayed { from, packet: frame() });
        assert_eq!(taken(worker(2), &frame()), [true; 3]);
        assert_eq!(taken(far, &relayed(worker(2))), [true; 3]);

        assert_eq!(taken(guest, &frame()), [false, false, true]);
        assert_eq!(taken(near, &relayed(guest)), [false, false, true]);
        assert_eq!(taken(far, &relayed(guest)), [false; 3]);
        assert_eq!(taken(guest, &relayed(worker(2))), [false; 3]);
    }
}
