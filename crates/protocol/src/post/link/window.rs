//! How many bytes may be on their way, and how closely they may follow each other: enough to keep the link busy, and so
//! few that none waits long in a socket or a router, where it could no longer be replaced.
//!
//! The window grows until frames are delayed for a while on end, as in LEDBAT (RFC 6817). But a busy machine at either
//! end delays frames just as a queue does, and the two can be told apart only by a *trial*: the link is given less than
//! it has been delivering, and whatever delay remains is not our doing (as in BBR, Cardwell et al. 2016).
//!
//! Near the link's limit, frames go by the clock and not by acknowledgements. On a link that is full both ways those come
//! in bunches, and each bunch would let out a burst that queues behind itself while the link is idle half the time
//! (Zhang, Shenker and Clark 1991).

use std::time::Duration;

use super::{backlog::Backlog, capacity::Capacity, frame::Ack};
use crate::Time;

const FIRST_BYTES: f64 = 512e3;
const LEAST_BYTES: f64 = 12e3;
const MOST_BYTES: f64 = 16e6;
/// Over one round trip, the window grows by a fraction of itself, which rises steeply once it is clear of the last limit.
const GROWTH: std::ops::Range<f64> = 0.01..0.75;
const WARY_GROWTH: f64 = 0.06;
const CLEAR_OF_THE_LIMIT: f64 = 1.08;
/// A limit that nothing has pressed against for this long may have been a passing one.
const LIMIT_LASTS: Duration = Duration::from_secs(1);
/// Behind a queue, a rate that has risen by this factor is TCP's slow start and not the link's.
const RISING: f64 = 1.25;
/// Neither that nor a busy machine delays every frame by this much.
const BEYOND_DOUBT_S: f64 = 0.4;
const TARGET_DELAY_S: f64 = 0.010;
/// Far from any known limit, frames go in bursts, which queue behind themselves.
const BURST_DELAY_S: f64 = 0.045;
/// A queue that lets no frame through promptly for this long is a standing one.
const STANDING_QUEUE: Duration = Duration::from_millis(300);
const LONGEST_TRIAL: Duration = Duration::from_millis(400);
/// The part of the link's rate that it is given during a trial.
const TRIAL_RATE: f64 = 0.8;
const MOST_LATENESS_S: f64 = 0.1;
/// A sender that wakes late may catch up by this much.
const PACING_SLACK: Duration = Duration::from_millis(15);

#[derive(Debug, Default)]
pub(super) struct Window {
    size: Size,
    queue: Option<Queue>,
    /// The rate behind the standing queue that the present one continues.
    earlier_bytes_per_s: f64,
    trial: Option<Trial>,
    full_at: Time,
    /// The delay that the latest trial did not remove.
    lateness_s: f64,
    pub next_frame_at: Time,
    backlog: Backlog,
    capacity: Capacity,
    pub least_round_trip: Option<Duration>,
    pub latest_round_trip: Duration,
}

#[derive(Clone, Copy, Debug)]
struct Size {
    /// What may be sent in each round trip.
    bytes: f64,
    /// What the link carried in one, behind the latest standing queue.
    limit_bytes: f64,
    /// That queue, or an earlier one, was beyond doubt. TCP then takes seconds to mend its losses, and meanwhile the limit
    /// seems lower than it is.
    has_overflowed: bool,
}

/// Every frame since some moment has been delayed.
#[derive(Debug)]
struct Queue {
    /// On the receiver's clock, which shows the link's rate even if acknowledgements come in bunches.
    since: Time,
    delivered_bytes: usize,
    least_wait_s: f64,
}

#[derive(Debug)]
struct Trial {
    /// When the window had room again.
    began: Option<Time>,
    /// What to go back to if the delay turns out not to be ours.
    former_size: Option<Size>,
    former_wait_s: f64,
    least_wait_s: f64,
}

impl Default for Size {
    fn default() -> Self {
        Self { bytes: FIRST_BYTES, limit_bytes: 0.0, has_overflowed: false }
    }
}

impl Size {
    fn grow(&mut self, delivered_bytes: usize) {
        let growth = (2.0 * (self.bytes / self.limit_bytes - CLEAR_OF_THE_LIMIT)).clamp(GROWTH.start, GROWTH.end);
        let growth = if self.is_wary() { growth.min(WARY_GROWTH) } else { growth };
        self.bytes = MOST_BYTES.min(self.bytes + growth * delivered_bytes as f64);
    }

    fn is_paced(self) -> bool {
        self.bytes < 2.0 * self.limit_bytes || self.is_wary()
    }

    fn is_wary(self) -> bool {
        self.has_overflowed && self.bytes < FIRST_BYTES / 4.0
    }
}

impl Window {
    /// Frames that are paced need not wait for late acknowledgements.
    pub fn bytes(&self) -> usize {
        let round_trips = 2.0 * (1.0 + self.lateness_s / self.paced_round_trip_s());
        (self.size.bytes * if self.size.is_paced() { round_trips } else { 1.0 }) as usize
    }

    pub fn handle_departure(&mut self, now: Time, bytes: usize) {
        let takes = Duration::from_secs_f64(self.seconds_to_send(bytes));
        self.next_frame_at = self.next_frame_at.max(now.saturating_sub(PACING_SLACK)) + takes;
    }

    /// A longer path must not be taken for a queue on the old one.
    pub fn handle_new_path(&mut self) {
        (self.least_round_trip, self.backlog, self.queue) = Default::default();
    }

    /// Returns how long the frame was on its way.
    pub fn handle_ack(&mut self, now: Time, ack: &Ack, bytes: usize, bytes_in_flight: usize) -> Duration {
        // If the window held nothing back, the delay says nothing about its size.
        let was_full = 2.0 * bytes_in_flight as f64 > self.size.bytes;
        if was_full || self.queue.is_some() || self.trial.is_some() {
            self.full_at = now;
        } else if now > self.full_at + LIMIT_LASTS {
            self.size = Size { bytes: self.size.bytes.max(self.size.limit_bytes), ..Size::default() };
        }
        let round_trip = now.saturating_sub(ack.sent_at);
        let least_round_trip = self.least_round_trip.map_or(round_trip, |least| least.min(round_trip));
        (self.latest_round_trip, self.least_round_trip) = (round_trip, Some(least_round_trip));
        self.capacity.handle_delivery(ack.arrived_at, bytes, was_full);

        // The peer's clock may say anything, but no frame took longer than its round trip.
        let delay_s = self.backlog.measure(now, ack.sent_at, ack.arrived_at).min(round_trip.as_secs_f64());
        // On a narrow link, much of a frame's delay is its own length.
        let wait_s = (delay_s - self.seconds_to_send(bytes)).max(0.0);
        if self.trial.is_some() {
            self.continue_trial(now, ack.sent_at, wait_s, bytes_in_flight - bytes);
        } else if let Some(queue) = self.watch_queue(ack.arrived_at, bytes, wait_s) {
            if 4.0 * bytes_in_flight as f64 > self.size.bytes {
                self.handle_standing_queue(&queue, ack.arrived_at, wait_s);
            }
        } else if was_full && self.queue.is_none() {
            self.size.grow(bytes);
        }
        (least_round_trip / 2 + Duration::from_secs_f64(delay_s)).min(round_trip)
    }

    /// Returns the queue once it is a standing one.
    fn watch_queue(&mut self, arrived_at: Time, bytes: usize, wait_s: f64) -> Option<Queue> {
        let allowed_s = if self.size.is_paced() { TARGET_DELAY_S } else { BURST_DELAY_S };
        if wait_s <= self.lateness_s + allowed_s {
            (self.queue, self.earlier_bytes_per_s) = (None, 0.0);
        } else if let Some(queue) = &mut self.queue {
            queue.delivered_bytes += bytes;
            queue.least_wait_s = queue.least_wait_s.min(wait_s);
        } else {
            self.queue = Some(Queue { since: arrived_at, delivered_bytes: 0, least_wait_s: wait_s });
        }
        self.queue.take_if(|queue| arrived_at.saturating_sub(queue.since) >= STANDING_QUEUE)
    }

    /// Behind a standing queue, frames are delivered at the link's own rate. That gives the limit in one step.
    fn handle_standing_queue(&mut self, queue: &Queue, until: Time, wait_s: f64) {
        let rate = queue.delivered_bytes as f64 / (until - queue.since).as_secs_f64();
        let is_in_doubt = !self.size.is_paced() && wait_s < BEYOND_DOUBT_S;
        if is_in_doubt && rate > RISING * std::mem::replace(&mut self.earlier_bytes_per_s, rate) {
            self.size.bytes = self.size.bytes.max(4.0 * rate * self.paced_round_trip_s()).min(MOST_BYTES);
            return;
        }
        let (former_size, former_wait_s) = (is_in_doubt.then_some(self.size), queue.least_wait_s);
        self.trial = Some(Trial { began: None, former_size, former_wait_s, least_wait_s: f64::INFINITY });
        let has_overflowed = self.size.has_overflowed || wait_s >= BEYOND_DOUBT_S;
        let rate = rate.max(self.capacity.bytes_per_s());
        let limit_bytes = (rate * self.paced_round_trip_s()).clamp(LEAST_BYTES, MOST_BYTES);
        self.size = Size { bytes: TRIAL_RATE * limit_bytes, limit_bytes, has_overflowed };
    }

    fn continue_trial(&mut self, now: Time, sent_at: Time, wait_s: f64, bytes_in_flight: usize) {
        let (has_room, Some(trial)) = (bytes_in_flight < self.bytes(), &mut self.trial) else { return };
        trial.began = trial.began.or(has_room.then_some(now));
        let Some(began) = trial.began.filter(|&began| sent_at >= began) else { return };
        trial.least_wait_s = trial.least_wait_s.min(wait_s);
        let has_drained = wait_s <= self.lateness_s + TARGET_DELAY_S / 2.0;
        let Some(trial) = self.trial.take_if(|_| has_drained || sent_at >= began + LONGEST_TRIAL) else { return };

        self.size.bytes = self.size.limit_bytes;
        if has_drained {
            // Only a trial that runs its length can add to the lateness, or each would excuse a little more queue.
            self.lateness_s = self.lateness_s.min(trial.least_wait_s);
            return;
        }
        if trial.least_wait_s > MOST_LATENESS_S {
            self.capacity = Capacity::default(); // the link may not be what it was
        } else {
            self.lateness_s = trial.least_wait_s;
        }
        if trial.least_wait_s > trial.former_wait_s / 2.0 {
            self.size = trial.former_size.unwrap_or(self.size);
        }
    }

    /// Zero while the link has room to spare.
    pub fn seconds_to_send(&self, bytes: usize) -> f64 {
        if self.size.is_paced() { self.paced_round_trip_s() * bytes as f64 / self.size.bytes } else { 0.0 }
    }

    fn paced_round_trip_s(&self) -> f64 {
        self.least_round_trip.unwrap_or_default().as_secs_f64() + TARGET_DELAY_S
    }
}
