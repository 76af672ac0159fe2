//! What the post does with packets: it finds [detours](super::detour), and passes on those of others.

use std::collections::BTreeSet;

use bytes::Bytes;

use super::{
    Message, Post,
    detour::Knock,
    encode,
    link::{Link, Packet},
    suspicion::Suspicion,
};
use crate::{Output, Time, WorkerId};

impl Post {
    /// Files the notices in a packet, and returns its letters and errands.
    pub fn handle_packet(&mut self, now: Time, from: WorkerId, packet: &[u8], out: &mut Vec<Output>) -> Vec<Message> {
        let (from, via, packet) = match Packet::decode(packet) {
            Some(Packet::Onward { to, packet }) if to != self.me => {
                out.push(Output::Send { to, frame: encode(&Packet::Relayed { from, packet }) });
                return Vec::new();
            }
            Some(Packet::Relayed { from: origin, .. }) if !self.may_relay(from, origin) => return Vec::new(),
            Some(Packet::Relayed { from: origin, packet }) => (origin, Some(from), Packet::decode(&packet)),
            packet => (from, None, packet),
        };
        match packet.filter(|_| from != self.me) {
            Some(Packet::Frame(frame)) => return self.handle_frame(now, from, frame),
            Some(Packet::Knock(sent_at)) => out.push(send(from, via, encode(&Packet::Answer(sent_at)))),
            Some(Packet::Answer(knocked_at)) => self.handle_answer(now, from, via, knocked_at),
            Some(Packet::Visit(visit)) => self.visits.push((from, visit)),
            _ => {}
        }
        Vec::new()
    }

    fn handle_answer(&mut self, now: Time, from: WorkerId, via: Option<WorkerId>, knocked_at: Time) {
        let Some(peer) = self.peers.get_mut(&from) else { return };
        let is_still_late = is_late(now, &peer.link, &self.suspicion);
        if peer.search.handle_answer(knocked_at, via, is_still_late) && via != peer.link.route().via {
            match via {
                Some(relay) => tracing::info!("{from} does not answer, so it is reached through {relay}"),
                None => tracing::info!("{from} is reached directly again"),
            }
            peer.link.follow(now, peer.link.route().changed_to(via));
            self.stirred.insert(from);
        }
    }

    /// Knocks at the peers that are late, and now and then at those that are reached by a detour.
    pub(super) fn knock(&mut self, now: Time, out: &mut Vec<Output>) {
        for (&id, peer) in self.peers.iter_mut().filter(|(_, peer)| !peer.has_left) {
            let relays = match peer.search.poll(now, is_late(now, &peer.link, &self.suspicion), peer.link.route()) {
                Some(Knock::EveryWay(turn)) => self.relays.choose(self.me, id, peer.link.far, turn),
                Some(Knock::Directly) => Vec::new(),
                None => continue,
            };
            let ways = [None].into_iter().chain(relays.into_iter().map(Some));
            out.extend(ways.map(|via| send(id, via, encode(&Packet::Knock(now)))));
        }
    }

    /// The third worker through which frames go to a peer, if any.
    pub fn relay_to(&self, id: WorkerId) -> Option<WorkerId> {
        self.peers.get(&id)?.link.route().via
    }

    pub fn relays_within_the_site(&self) -> BTreeSet<WorkerId> {
        self.peers.values().filter(|peer| !peer.link.far).filter_map(|peer| peer.link.route().via).collect()
    }

    /// The peers that answer, but only through a third worker.
    pub fn detours(&self, now: Time) -> Vec<WorkerId> {
        let diverted = self.peers.iter().filter(|(_, peer)| peer.link.route().via.is_some());
        diverted.map(|(&id, _)| id).filter(|&id| !self.is_silent(now, id, 1)).collect()
    }
}

/// The search begins in time for a detour to be found before the peer is taken for dead.
fn is_late(now: Time, link: &Link, suspicion: &Suspicion) -> bool {
    link.is_silent(now, suspicion.timeout(now, link.far) / 2)
}

pub(super) fn send(to: WorkerId, via: Option<WorkerId>, packet: Bytes) -> Output {
    match via {
        Some(relay) => Output::Send { to: relay, frame: encode(&Packet::Onward { to, packet }) },
        None => Output::Send { to, frame: packet },
    }
}
