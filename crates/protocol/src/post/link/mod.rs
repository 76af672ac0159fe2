//! One worker's end of the link to one peer: frames, acknowledgements, and what to do about silence.
//!
//! A frame counts as lost only once a frame sent well after it is acknowledged (as in RACK, RFC 8985). A stalled peer is
//! therefore sent nothing twice: the window fills, and only small pings follow.

mod backlog;
mod capacity;
mod difference;
mod frame;
mod freshness;
mod inbox;
mod outbox;
#[cfg(test)]
mod tests;
mod window;

use std::{collections::BTreeMap, time::Duration};

use backlog::Backlog;
use bytes::Bytes;
pub(super) use difference::encode_exactly;
use frame::Ack;
pub(crate) use frame::Office;
pub(super) use frame::{Frame, Packet, Sender};
pub use frame::{MAX_FRAME_BYTES, pieces_of};
pub use freshness::Freshness;
use inbox::Inbox;
use outbox::{Outbox, Stub};
use window::Window;

use super::{Lane, Letter, Message, Slot, detour::Route, encode, message::Class};
use crate::{Incarnation, LinkView, Time};

/// Payload in one frame. Short on the slow link, where whatever follows must wait for it.
const NEAR_FRAME_BYTES: usize = 96 << 10;
const FAR_FRAME_BYTES: std::ops::Range<usize> = 4000..15 << 10;
const FAR_FRAMES_IN_WINDOW: usize = 16;
/// Within a site the window only bounds what a stalled peer is sent.
const NEAR_WINDOW_BYTES: usize = 2 << 20;
/// Updates get a small part of it. An upper unit can write them faster than a busy machine carries them, and a
/// snapshot's letters would then wait behind a window of old ones at every tier.
const NEAR_UPDATE_BYTES: usize = 256 << 10;
/// Control messages may pass a full window by this much.
const CONTROL_RESERVE_BYTES: usize = 32 << 10;
/// What a frame and a piece cost beyond their payload, generously.
const OVERHEAD_BYTES: usize = 32;
const BACKED_UP: Duration = Duration::from_millis(400);
/// A detour between sites runs over links that have their own traffic, and a window takes a second to find that out.
/// Meanwhile every snapshot would queue at both hops. So once its updates have all left, the next wait for this part of
/// a round trip, which makes them little older and far fewer.
const DETOUR_REST: f64 = 1.0 / 8.0;
/// For a path whose round trip is not yet known, or has included a pause.
const LONGEST_DETOUR_REST: Duration = Duration::from_millis(25);
/// Longer than a queue takes to drain once it is given nothing more.
const SLOW_FOR_GOOD: Duration = Duration::from_secs(4);
const MOST_ACKS: usize = 256;
const REORDERING: Duration = Duration::from_millis(20);
const PROBE_INTERVAL: std::ops::Range<Duration> = Duration::from_millis(100)..Duration::from_millis(500);

#[derive(Default)]
pub(super) struct Link {
    /// It joins two sites.
    pub far: bool,
    route: Route,
    outbox: Outbox,
    inbox: Inbox,
    window: Window,
    freshness: Freshness,
    borders: Borders,
    frames_sent: u64,
    bytes_sent: u64,
    in_flight: BTreeMap<u64, Flight>,
    bytes_in_flight: usize,
    /// Some frame or other has been overdue ever since.
    overdue_since: Option<Time>,
    /// See [`DETOUR_REST`].
    updates_rest_until: Time,
    acks: Vec<Ack>,
    bytes_unacknowledged: usize,
    ping: bool,
    /// When it last sent a frame that asks for an answer.
    asked_at: Option<Time>,
    unanswered_since: Option<Time>,
    /// When the peer's latest frame came, and for how many seconds it had been queued.
    heard: (Time, f64),
    inbound: Backlog,
    /// When it sent the latest frame that has been answered.
    pub answered_up_to: Time,
    /// The connection broke. Only pings are sent until one is answered.
    broken: bool,
    /// What the peer's newest frame said of it, and that frame's number.
    peer: Option<(Sender, u64)>,
}

/// Those of the latest snapshot that have crossed.
#[derive(Default)]
struct Borders {
    snapshot: u64,
    bytes: usize,
    longest_wait: Duration,
}

struct Flight {
    sent_at: Time,
    stubs: Vec<Stub>,
    bytes: usize,
}

#[derive(Default)]
pub(super) struct Arrival {
    pub messages: Vec<Message>,
    /// How long the peer had owed the answer that this frame gives.
    pub answered_after: Option<Duration>,
}

impl Link {
    /// It numbers its frames and messages as if it had sent so many.
    pub fn counting_from(count: u64) -> Self {
        let mut link = Self { frames_sent: count, ..Self::default() };
        link.outbox.transfers = count;
        link
    }

    pub fn count(&self) -> u64 {
        self.frames_sent.max(self.outbox.transfers)
    }

    pub fn put(&mut self, message: Message) {
        let class = message.class(self.far);
        self.outbox.put(message, class, None);
    }

    pub fn put_letter(&mut self, now: Time, letter: Letter) {
        if letter.lane == Lane::Border && letter.stamp.occasion > self.borders.snapshot {
            self.borders = Borders { snapshot: letter.stamp.occasion, ..Borders::default() };
        }
        let is_update = self.far && matches!(letter.lane, Lane::Update(channel) if channel.is_live());
        let is_timed = is_update || (self.far && letter.lane == Lane::Border);
        let message = Message::Letter(letter);
        let class = message.class(self.far);
        let replaces = self.outbox.put(message, class, is_timed.then_some(now));
        self.freshness.replaced += u64::from(is_update && replaces);
    }

    pub fn withdraw(&mut self, slot: Slot) {
        self.outbox.withdraw(slot);
    }

    pub fn poll_frame(&mut self, now: Time, sender: Sender, hold_acks: bool) -> Option<Bytes> {
        // Acknowledgements wait too, and ride on that frame.
        if self.paced_until(now).is_some() {
            return None;
        }
        let far_room = (self.window.bytes() / FAR_FRAMES_IN_WINDOW).clamp(FAR_FRAME_BYTES.start, FAR_FRAME_BYTES.end);
        let room = if self.far { far_room } else { NEAR_FRAME_BYTES };
        let is_backed_up = self.is_backed_up(now);
        let classes = match self.bytes_in_flight.checked_sub(self.window_bytes()) {
            _ if self.broken => &[][..],
            None if !self.far && self.bytes_in_flight >= NEAR_UPDATE_BYTES => &Class::IRREPLACEABLE,
            None if !is_backed_up && now < self.updates_rest_until => &Class::IRREPLACEABLE,
            None if !is_backed_up => &Class::ALL,
            None | Some(..CONTROL_RESERVE_BYTES) => &[Class::Control],
            Some(_) => &[],
        };
        let (mut pieces, mut flight) = (Vec::new(), Flight { sent_at: now, stubs: Vec::new(), bytes: OVERHEAD_BYTES });
        while flight.bytes < room
            && let Some((piece, stub)) = self.outbox.take_piece(classes, room - flight.bytes, self.far)
        {
            flight.bytes += stub.bytes + OVERHEAD_BYTES;
            flight.stubs.push(stub);
            pieces.push(piece);
        }
        let has_updates = flight.stubs.iter().any(|stub| !Class::IRREPLACEABLE.contains(&stub.class));
        if self.far && self.route.via.is_some() && has_updates && self.outbox.is_empty() {
            let rest = self.window.least_round_trip.map_or(LONGEST_DETOUR_REST, |it| it.mul_f64(DETOUR_REST));
            self.updates_rest_until = now + rest.min(LONGEST_DETOUR_REST);
        }

        let ping = std::mem::take(&mut self.ping);
        if ping || !pieces.is_empty() {
            self.asked_at = Some(now);
            self.unanswered_since.get_or_insert(now);
        } else if !self.owes_acks() || (hold_acks && self.bytes_unacknowledged < NEAR_UPDATE_BYTES / 4) {
            return None;
        }
        self.frames_sent += 1;
        self.bytes_unacknowledged = 0;
        self.bytes_sent += flight.bytes as u64;
        if !pieces.is_empty() {
            self.bytes_in_flight += flight.bytes;
            self.window.handle_departure(now, flight.bytes);
            self.in_flight.insert(self.frames_sent, flight);
        }
        let (receiver, number) = (self.incarnation(), self.frames_sent);
        let acks = self.acks.drain(..self.acks.len().min(MOST_ACKS)).collect();
        Some(encode(&Packet::Frame(Frame {
            sender,
            route: self.route,
            receiver,
            number,
            sent_at: now,
            ping,
            acks,
            pieces,
        })))
    }

    /// Whatever the window says, an update that set out now would be old when it arrived.
    ///
    /// Control messages never stop, so on a path that has become slow for good they would keep all else out for ever.
    /// After a while they no longer count.
    fn is_backed_up(&mut self, now: Time) -> bool {
        let allowed = self.least_round_trip() + BACKED_UP;
        let mut overdue =
            self.in_flight.values().take_while(|flight| self.far && now > flight.sent_at + allowed).peekable();
        self.overdue_since = overdue.peek().map(|_| self.overdue_since.unwrap_or(now));
        self.overdue_since.is_some_and(|since| now < since + SLOW_FOR_GOOD)
            || overdue.any(|flight| flight.stubs.iter().any(|stub| stub.class != Class::Control))
    }

    /// When the next frame may go, if there is one that only its pace holds back.
    pub fn paced_until(&self, now: Time) -> Option<Time> {
        let has_room = !self.broken && self.bytes_in_flight < self.window.bytes();
        Some(self.window.next_frame_at).filter(|&next| now < next && self.far && has_room && !self.outbox.is_empty())
    }

    pub fn handle_frame(&mut self, now: Time, me: Incarnation, frame: Frame) -> Arrival {
        let mut arrival = Arrival::default();
        self.follow(now, frame.route);
        self.heard = (now, self.inbound.measure(now, frame.sent_at, now));
        if self.peer.is_none_or(|(_, newest)| newest < frame.number) {
            self.peer = Some((frame.sender, frame.number));
        }
        if frame.receiver == Some(me) && !frame.acks.is_empty() {
            frame.acks.iter().for_each(|ack| self.handle_ack(now, ack));
            arrival.answered_after = self.unanswered_since.map(|since| now.saturating_sub(since));
            self.unanswered_since = (!self.in_flight.is_empty()).then_some(now);
            self.broken = false;
        }
        if frame.ping || !frame.pieces.is_empty() {
            let mut accepted = true;
            for piece in frame.pieces {
                self.bytes_unacknowledged += piece.bytes.len() + OVERHEAD_BYTES;
                match self.inbox.accept(piece) {
                    Ok(message) => arrival.messages.extend(message),
                    Err(inbox::Unusable) => accepted = false,
                }
            }
            self.acks.push(Ack { frame: frame.number, accepted, sent_at: frame.sent_at, arrived_at: now });
        }
        // The peer is evidently there, so find out at once whether it can hear us too.
        self.ping |= self.broken && self.asked_at.is_none_or(|at| now >= at + REORDERING);
        arrival
    }

    fn handle_ack(&mut self, now: Time, ack: &Ack) {
        let flight = self.in_flight.get(&ack.frame);
        let on_its_way =
            self.window.handle_ack(now, ack, flight.map_or(0, |flight| flight.bytes), self.bytes_in_flight);
        for stub in flight.filter(|_| ack.accepted).into_iter().flat_map(|flight| &flight.stubs) {
            let Some(since) = stub.since else { continue };
            let age = ack.sent_at.saturating_sub(since) + on_its_way;
            if stub.class == Class::Snapshot {
                self.borders.bytes += stub.bytes;
                self.borders.longest_wait =
                    self.borders.longest_wait.max(age.saturating_sub(self.least_round_trip() / 2));
            } else {
                self.freshness.note_delivery(stub.bytes, stub.last.then_some(age));
            }
        }
        self.answered_up_to = self.answered_up_to.max(ack.sent_at);
        self.settle(ack.frame, ack.accepted);
        while let Some((&oldest, flight)) = self.in_flight.first_key_value()
            && flight.sent_at + REORDERING < ack.sent_at
        {
            self.settle(oldest, false);
        }
    }

    fn settle(&mut self, frame: u64, delivered: bool) {
        let Some(flight) = self.in_flight.remove(&frame) else { return };
        self.bytes_in_flight -= flight.bytes;
        for stub in flight.stubs {
            if delivered { self.outbox.handle_delivery(stub) } else { self.outbox.handle_loss(stub) }
        }
    }

    pub fn handle_disconnection(&mut self) {
        self.broken = true;
        self.give_up_on_flights();
    }

    pub fn is_broken(&self) -> bool {
        self.broken
    }

    pub fn route(&self) -> Route {
        self.route
    }

    /// Takes a route if it is later than the present one. What is known of the old path says nothing of the new.
    pub fn follow(&mut self, now: Time, route: Route) {
        if route > self.route {
            self.give_up_on_flights();
            self.window.handle_new_path();
            (self.route, self.inbound, self.broken) = (route, Backlog::default(), false);
            (self.ping, self.unanswered_since) = (true, Some(now));
        }
    }

    fn give_up_on_flights(&mut self) {
        while let Some(&frame) = self.in_flight.keys().next() {
            self.settle(frame, false);
        }
    }

    /// The peer is a new process, which has none of what the old one was sent.
    pub fn restart(&mut self) {
        self.handle_disconnection();
        let (outbox, frames_sent) = (std::mem::take(&mut self.outbox), self.frames_sent);
        *self = Self { far: self.far, outbox, frames_sent, ..Self::default() };
    }

    pub fn owes_acks(&self) -> bool {
        !self.acks.is_empty()
    }

    pub fn ping_if_quiet(&mut self, now: Time, interval: Duration) {
        let interval = if self.unanswered_since.is_some() { self.probe_interval(now) } else { interval };
        self.ping |= self.asked_at.is_none_or(|at| now >= at + interval);
    }

    /// Pings a peer that owes an acknowledgement, since only a later one can show that a frame was lost.
    pub fn probe_if_owed(&mut self, now: Time) -> bool {
        if !self.in_flight.is_empty() || !self.outbox.is_empty() {
            self.ping_if_quiet(now, PROBE_INTERVAL.start);
        }
        self.ping
    }

    fn probe_interval(&self, now: Time) -> Duration {
        let silence = now.saturating_sub(self.unanswered_since.unwrap_or(now));
        (silence / 4).clamp(PROBE_INTERVAL.start, PROBE_INTERVAL.end)
    }

    /// While a far peer's frames keep coming late, its answer is queued behind them, and so was the question.
    pub fn is_silent(&self, now: Time, timeout: Duration) -> bool {
        let (heard_at, queued_s) = self.heard;
        let excuse_s = if self.far && now < heard_at + timeout { 2.0 * queued_s } else { 0.0 };
        let overdue_s = |since: Time| now.saturating_sub(since + timeout).as_secs_f64();
        self.broken || self.unanswered_since.is_some_and(|since| overdue_s(since) > excuse_s)
    }

    pub fn forgive_silence(&mut self, lapse: Duration) {
        self.unanswered_since = self.unanswered_since.map(|since| since + lapse);
    }

    pub fn incarnation(&self) -> Option<Incarnation> {
        self.peer.map(|(sender, _)| sender.incarnation)
    }

    pub fn office(&self) -> Office {
        self.peer.map(|(sender, _)| sender.office).unwrap_or_default()
    }

    pub fn queueing(&self) -> Duration {
        self.window.latest_round_trip.saturating_sub(self.least_round_trip())
    }

    pub fn least_round_trip(&self) -> Duration {
        self.window.least_round_trip.unwrap_or_default()
    }

    /// For how long the latest snapshot kept updates off this link. A pause or a partition does not count.
    pub fn snapshot_s(&self) -> f64 {
        self.borders.longest_wait.as_secs_f64().min(self.window.seconds_to_send(self.borders.bytes))
    }

    pub fn view(&self, now: Time, to: &str) -> LinkView {
        let round_trip = self.window.latest_round_trip.max(now.saturating_sub(self.unanswered_since.unwrap_or(now)));
        let (sent_bytes, waiting_messages) = (self.bytes_sent, self.outbox.waiting_messages() as u32);
        LinkView {
            to: to.into(),
            sent_bytes,
            waiting_messages,
            round_trip_s: round_trip.as_secs_f64(),
            updates: self.freshness.clone(),
        }
    }

    fn window_bytes(&self) -> usize {
        if self.far { self.window.bytes() } else { NEAR_WINDOW_BYTES }
    }
}
