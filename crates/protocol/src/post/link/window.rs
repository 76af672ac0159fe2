//! How many bytes may be on their way: enough to keep the link busy, and so few that none waits long in a socket or a
//! router, where it could no longer be replaced.
//!
//! The window steers the queueing delay towards a target, as LEDBAT does (RFC 6817). That delay is the one-way time
//! less the least seen lately, so the two clocks need not agree.

use std::time::Duration;

use super::{capacity::Capacity, frame::Ack};
use crate::Time;

const FIRST_BYTES: f64 = 512e3;
const LEAST_BYTES: f64 = 24e3;
const MOST_BYTES: f64 = 16e6;
const TARGET_DELAY_S: f64 = 0.010;
/// A busy machine at either end delays frames too, but now and then lets one through at once. A queue lets none.
const STANDING_QUEUE: Duration = Duration::from_millis(400);
/// The least delay is taken over two periods of this length, so that drifting clocks are forgotten.
const PERIOD: Duration = Duration::from_secs(20);

#[derive(Debug)]
pub(super) struct Window {
    bytes: f64,
    capacity: Capacity,
    delayed_since: Option<Time>,
    least_delay_s: [f64; 2],
    period_ends: Time,
    pub least_round_trip: Option<Duration>,
    pub latest_round_trip: Duration,
}

impl Default for Window {
    fn default() -> Self {
        Self {
            bytes: FIRST_BYTES,
            capacity: Capacity::default(),
            delayed_since: None,
            least_delay_s: [f64::INFINITY; 2],
            period_ends: Time::ZERO,
            least_round_trip: None,
            latest_round_trip: Duration::ZERO,
        }
    }
}

impl Window {
    pub fn bytes(&self) -> usize {
        self.bytes as usize
    }

    /// `was_full` says whether the window held anything back. If not, the delay says nothing about its size.
    pub fn handle_ack(&mut self, now: Time, ack: &Ack, bytes: usize, was_full: bool) {
        let round_trip = now.saturating_sub(ack.sent_at);
        self.latest_round_trip = round_trip;
        self.least_round_trip = Some(self.least_round_trip.map_or(round_trip, |least| least.min(round_trip)));

        if now >= self.period_ends {
            (self.least_delay_s, self.period_ends) = ([f64::INFINITY, self.least_delay_s[0]], now + PERIOD);
        }
        let delay_s = ack.arrived_at.as_secs_f64() - ack.sent_at.as_secs_f64();
        self.least_delay_s[0] = self.least_delay_s[0].min(delay_s);
        let queueing_s = delay_s - self.least_delay_s[0].min(self.least_delay_s[1]);

        // Over one round trip, the window changes by this fraction of itself: it doubles while there is no queue, and
        // otherwise goes half way to the size that would give the target.
        let excess = (queueing_s - TARGET_DELAY_S) / round_trip.as_secs_f64().max(2.0 * TARGET_DELAY_S);
        let gain = if queueing_s < TARGET_DELAY_S / 4.0 { 1.0 } else { (-0.5 * excess).max(-0.5) };
        self.delayed_since = (gain < 0.0).then(|| self.delayed_since.unwrap_or(now));
        self.capacity.handle_delivery(now, bytes, was_full);
        if was_full && self.delayed_since.is_none_or(|since| now >= since + STANDING_QUEUE) {
            let harmless = self.capacity.bytes_per_s()
                * (self.least_round_trip.unwrap_or_default().as_secs_f64() + TARGET_DELAY_S);
            self.bytes = (self.bytes + gain * bytes as f64).max(harmless).clamp(LEAST_BYTES, MOST_BYTES);
        }
    }
}
