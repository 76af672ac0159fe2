//! One direction between two sites: a drop-tail queue, a transmitter of fixed rate, then a delay.
//!
//! All three keep packets in order, so a packet's time of arrival is known the moment it is offered, and the link
//! needs to remember only when its transmitter will next be free.

use std::time::{Duration, Instant};

use serde::{Deserialize, Serialize};

#[derive(Clone, Copy, Debug, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Conditions {
    /// The delay one way.
    pub delay_ms: f64,
    /// Counts whole IP packets, and is shared by all who use the link.
    pub mbit: f64,
    /// A packet that would wait longer than this for the transmitter is dropped.
    pub queue_ms: f64,
    /// The chance that a packet is lost on the way. At 1 the link is cut.
    pub loss: f64,
}

impl Conditions {
    pub const CUT: Self = Self { delay_ms: 0.0, mbit: 1.0, queue_ms: 0.0, loss: 1.0 };

    pub fn validated(self) -> Result<Self, String> {
        let times = [self.delay_ms, self.queue_ms].iter().all(|ms| (0.0..=1e6).contains(ms));
        if times && self.mbit >= 1e-3 && (0.0..=1.0).contains(&self.loss) {
            Ok(self)
        } else {
            Err(format!("{self:?}: times must be 0 to 1e6 ms, the rate at least 0.001 Mbit/s, and loss 0 to 1"))
        }
    }
}

/// Totals since the start.
#[derive(Clone, Copy, Debug, Default, Serialize)]
pub struct Counters {
    /// Counted on delivery, like `packets`.
    pub bytes: u64,
    pub packets: u64,
    pub overflowed_packets: u64,
    pub lost_packets: u64,
    /// How long the transmitter has been sending. Its growth over an interval is the utilisation.
    pub busy_seconds: f64,
    /// The emulator's own error: how late it has ever been with a packet.
    pub worst_lateness_seconds: f64,
}

pub struct Link {
    pub conditions: Conditions,
    counters: Counters,
    free_at: Instant,
    random: fastrand::Rng,
}

impl Link {
    pub fn new(conditions: Conditions, seed: u64, now: Instant) -> Self {
        Self { conditions, counters: Counters::default(), free_at: now, random: fastrand::Rng::with_seed(seed) }
    }

    /// When a packet offered now arrives, if it does.
    pub fn offer(&mut self, bytes: usize, now: Instant) -> Option<Instant> {
        let Conditions { delay_ms, mbit, queue_ms, loss } = self.conditions;
        if self.random.f64() < loss {
            self.counters.lost_packets += 1;
            return None;
        }
        if self.backlog(now) > Duration::from_secs_f64(queue_ms / 1e3) {
            self.counters.overflowed_packets += 1;
            return None;
        }
        let sending_seconds = bytes as f64 * 8.0 / (mbit * 1e6);
        self.free_at = self.free_at.max(now) + Duration::from_secs_f64(sending_seconds);
        self.counters.busy_seconds += sending_seconds;
        Some(self.free_at + Duration::from_secs_f64(delay_ms / 1e3))
    }

    pub fn note_delivery(&mut self, bytes: usize, lateness: Duration) {
        self.counters.bytes += bytes as u64;
        self.counters.packets += 1;
        self.counters.worst_lateness_seconds = self.counters.worst_lateness_seconds.max(lateness.as_secs_f64());
    }

    pub fn counters(&self, now: Instant) -> Counters {
        Counters { busy_seconds: self.counters.busy_seconds - self.backlog(now).as_secs_f64(), ..self.counters }
    }

    fn backlog(&self, now: Instant) -> Duration {
        self.free_at.saturating_duration_since(now)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Sends 1,000 bytes in a millisecond.
    const SLOW: Conditions = Conditions { delay_ms: 40.0, mbit: 8.0, queue_ms: 2.5, loss: 0.0 };

    #[test]
    fn a_burst_arrives_at_the_links_rate_and_its_tail_is_dropped() {
        let start = Instant::now();
        let mut link = Link::new(SLOW, 1, start);
        let arrivals: Vec<_> = (0..4).map(|_| link.offer(1000, start).map(|at| (at - start).as_millis())).collect();
        assert_eq!(arrivals, [Some(41), Some(42), Some(43), None]);
        assert_eq!(link.counters(start).overflowed_packets, 1);
    }

    #[test]
    fn an_idle_link_saves_up_no_credit() {
        let start = Instant::now();
        let later = start + Duration::from_secs(9);
        assert_eq!(Link::new(SLOW, 1, start).offer(1000, later), Some(later + Duration::from_millis(41)));
    }

    #[test]
    fn queued_bytes_do_not_count_as_busy_time_yet() {
        let start = Instant::now();
        let mut link = Link::new(SLOW, 1, start);
        link.offer(2000, start);
        assert!((link.counters(start + Duration::from_millis(1)).busy_seconds - 1e-3).abs() < 1e-9);
    }

    #[test]
    fn loss_takes_its_share_and_a_cut_takes_all() {
        let start = Instant::now();
        let arrivals = |loss| {
            let mut link = Link::new(Conditions { loss, ..SLOW }, 1, start);
            (0..10_000).filter_map(|second| link.offer(1000, start + Duration::from_secs(second))).count()
        };
        assert!((8_900..9_100).contains(&arrivals(0.1)));
        assert_eq!(arrivals(1.0), 0);
    }
}
