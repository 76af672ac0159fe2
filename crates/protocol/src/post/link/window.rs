//! How many bytes may be on their way: enough to keep the link busy, and so few that none waits long in a socket or a
//! router, where it could no longer be replaced.
//!
//! The window steers the queueing delay towards a target, as LEDBAT does (RFC 6817).

use std::time::Duration;

use super::{backlog::Backlog, capacity::Capacity, frame::Ack};
use crate::Time;

const FIRST_BYTES: f64 = 512e3;
const LEAST_BYTES: f64 = 24e3;
const MOST_BYTES: f64 = 16e6;
const CAUTIOUS_GROWTH: f64 = 0.1;
const TARGET_DELAY_S: f64 = 0.010;
/// A busy machine at either end delays frames too, but now and then lets one through at once. A queue lets none.
const STANDING_QUEUE: Duration = Duration::from_millis(400);

#[derive(Debug)]
pub(super) struct Window {
    bytes: f64,
    /// Since when every frame has been delayed, and the bytes that have been delivered since.
    queue: Option<(Time, usize)>,
    /// Its size when a standing queue last shrank it: about what the link holds.
    sufficient_bytes: f64,
    backlog: Backlog,
    capacity: Capacity,
    pub least_round_trip: Option<Duration>,
    pub latest_round_trip: Duration,
}

impl Default for Window {
    fn default() -> Self {
        Self {
            bytes: FIRST_BYTES,
            queue: None,
            sufficient_bytes: 0.0,
            backlog: Backlog::default(),
            capacity: Capacity::default(),
            least_round_trip: None,
            latest_round_trip: Duration::ZERO,
        }
    }
}

impl Window {
    pub fn bytes(&self) -> usize {
        self.bytes as usize
    }

    /// The longest that these bytes can take on a link that is working.
    pub fn longest_to_send(&self, bytes: usize) -> Duration {
        self.least_round_trip.unwrap_or_default().mul_f64(bytes as f64 / LEAST_BYTES)
    }

    /// `was_full` says whether the window held anything back. If not, the delay says nothing about its size.
    /// Returns how long the frame was on its way.
    pub fn handle_ack(&mut self, now: Time, ack: &Ack, bytes: usize, was_full: bool) -> Duration {
        let round_trip = now.saturating_sub(ack.sent_at);
        self.latest_round_trip = round_trip;
        self.least_round_trip = Some(self.least_round_trip.map_or(round_trip, |least| least.min(round_trip)));

        let queueing_s = self.backlog.measure(now, ack.sent_at, ack.arrived_at);

        self.capacity.handle_delivery(now, bytes, was_full);
        if queueing_s > TARGET_DELAY_S {
            self.handle_queue(now, bytes, round_trip.as_secs_f64() - queueing_s, was_full);
        } else {
            self.queue = None;
            // Over one round trip, the window grows by this fraction of itself. Doubling from a size that has just
            // sufficed would overflow the router, and TCP takes long to mend that.
            let is_bold = queueing_s < TARGET_DELAY_S / 4.0 && self.bytes >= 2.0 * self.sufficient_bytes;
            let growth = if is_bold { 1.0 } else { CAUTIOUS_GROWTH };
            if was_full {
                self.bytes = MOST_BYTES.min(self.bytes + growth * bytes as f64);
            }
        }
        // The peer's clock may say anything, but no frame took longer than its round trip.
        let unhindered = self.least_round_trip.unwrap_or_default() / 2;
        Duration::from_secs_f64((unhindered.as_secs_f64() + queueing_s).min(round_trip.as_secs_f64()))
    }

    /// Behind a standing queue, frames are delivered at the link's own rate. That gives the right size in one step.
    fn handle_queue(&mut self, now: Time, bytes: usize, unqueued_round_trip_s: f64, was_full: bool) {
        let (since, delivered) = self.queue.get_or_insert((now, 0));
        *delivered += bytes;
        if now >= *since + STANDING_QUEUE {
            let rate = *delivered as f64 / (now - *since).as_secs_f64();
            if was_full {
                let fitting = rate * (unqueued_round_trip_s + 2.0 * TARGET_DELAY_S);
                let least_round_trip_s = self.least_round_trip.unwrap_or_default().as_secs_f64();
                let harmless = self.capacity.bytes_per_s() * (least_round_trip_s + TARGET_DELAY_S);
                self.bytes = fitting.min(self.bytes).max(harmless).clamp(LEAST_BYTES, MOST_BYTES);
                self.sufficient_bytes = self.bytes;
            }
            self.queue = None;
        }
    }
}
