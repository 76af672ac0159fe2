//! Frames and blobs on their way: delayed, queued, lost, repeated, overtaken and cut off.

use std::time::Duration;

use bytes::Bytes;
use freewheel_protocol::{BlobName, Input, MAX_FRAME_BYTES, Shipment};

use super::{Fleet, Happening, Node, World};

const NEAR_DELAY: Duration = Duration::from_micros(200);
/// A frame that would queue for longer is dropped.
const LONGEST_QUEUE: Duration = Duration::from_secs(1);
/// For so long after an address has left a site, the workers there may not know, and may send it copies.
const TIME_TO_MISS: Duration = Duration::from_secs(1);
/// After this long, a call that gets no answer is given up.
const TIME_TO_CONNECT: Duration = Duration::from_secs(10);

pub(crate) struct Network {
    /// Nothing gets from the first group to the second. Faults overlap, so the same cut may be here twice.
    pub cuts: Vec<(Vec<Node>, Vec<Node>)>,
    /// See [`Fleet::mishaps`].
    pub mishaps: f64,
    /// The backlog between sites does not shrink, though frames get through.
    pub holds_shipments_up: bool,
    /// Workers that start now are set to send no copies to other sites.
    pub is_closed_to_spares: bool,
    pub frames: u64,
    pub frame_bytes: u64,
    pub fingerprint: u64,
    /// When each link between sites will have sent what it has.
    free_at: Vec<Vec<Duration>>,
}

impl Network {
    pub fn new(fleet: &Fleet) -> Self {
        let free_at = vec![vec![Duration::ZERO; Fleet::SITES.len()]; Fleet::SITES.len()];
        Self {
            cuts: Vec::new(),
            mishaps: fleet.mishaps,
            holds_shipments_up: false,
            is_closed_to_spares: false,
            frames: 0,
            frame_bytes: 0,
            fingerprint: 0,
            free_at,
        }
    }

    fn is_cut(&self, from: Node, to: Node) -> bool {
        self.cuts.iter().any(|(senders, receivers)| senders.contains(&from) && receivers.contains(&to))
    }
}

impl World {
    pub(super) fn send_frame(&mut self, from: Node, to: Node, frame: Bytes) {
        assert!(frame.len() <= MAX_FRAME_BYTES, "a frame of {} bytes is too long", frame.len());
        let network = &mut self.network;
        network.frames += 1;
        network.frame_bytes += frame.len() as u64;
        network.fingerprint = (network.fingerprint.rotate_left(7) ^ self.now.as_nanos() as u64) ^ frame.len() as u64;

        let Some(delay) = self.travel(from, to, frame.len()) else { return };
        if self[to].process.is_none() && self[to].refuses && !self.network.is_cut(to, from) {
            return self.schedule(2 * delay, from, None, Happening::Input(Input::Disconnected(self.id_of(to))));
        }
        let mishaps = self.network.mishaps;
        if self.dice.chance(mishaps) {
            let (late, frame) = (self.dice.seconds(0.001, 5.0), frame.clone());
            self.schedule(delay + late, to, None, Happening::Input(Input::Frame { from: self.id_of(from), frame }));
        }
        let delay = if self.dice.chance(mishaps) { delay + self.dice.seconds(0.001, 0.3) } else { delay };
        self.schedule(delay, to, None, Happening::Input(Input::Frame { from: self.id_of(from), frame }));
    }

    pub(super) fn send_blob(&mut self, from: Node, to: Node, name: BlobName, bytes: Bytes) {
        let site = self[from].site;
        let has_just_left = self[to].former_site.is_some_and(|(it, at)| it == site && self.now < at + TIME_TO_MISS);
        assert!(site == self[to].site || has_just_left, "only shipments cross sites");
        if let Some(delay) = self.travel(from, to, bytes.len()).filter(|_| !self.network.is_cut(to, from)) {
            let delay = delay + self.dice.seconds(0.001, 0.03);
            self.schedule(delay, to, None, Happening::Offered { name, bytes, mirror: None, site });
        }
    }

    /// It is spread so thinly that no frame queues behind it.
    pub(super) fn send_shipment(&mut self, from: Node, shipment: &Shipment, name: BlobName, bytes: Bytes) {
        if self.network.holds_shipments_up {
            return;
        }
        let (to, pace) = (Node::of(shipment.to), self.fleet.far_bytes_per_s.min(shipment.bytes_per_s as f64));
        let site = (0..).find(|&site| Fleet::site_name(site) == shipment.site).expect("it is for some site");
        if self.network.is_cut(from, to) || self.network.is_cut(to, from) {
            let failure = Happening::Input(Input::Unreached(shipment.to));
            self.schedule(TIME_TO_CONNECT, from, self.life(from), failure);
        }
        if let Some(delay) = self.travel(from, to, 0).filter(|_| !self.network.is_cut(to, from)) {
            let delay = 3 * delay + Duration::from_secs_f64(bytes.len() as f64 / pace);
            self.schedule(delay, to, None, Happening::Offered { name, bytes, mirror: None, site });
        }
    }

    /// How long so many bytes take, if they arrive.
    fn travel(&mut self, from: Node, to: Node, bytes: usize) -> Option<Duration> {
        if self.network.is_cut(from, to) || self.dice.chance(self.network.mishaps) {
            return None;
        }
        let (from, to) = (self[from].site, self[to].site);
        if from == to {
            return Some(NEAR_DELAY);
        }
        let free_at = &mut self.network.free_at[from][to];
        let queue = Some(free_at.saturating_sub(self.now)).filter(|&queue| queue < LONGEST_QUEUE)?;
        let sent_after = queue + Duration::from_secs_f64(bytes as f64 / self.fleet.far_bytes_per_s);
        *free_at = self.now + sent_after;
        Some(sent_after + self.fleet.far_delay)
    }
}
