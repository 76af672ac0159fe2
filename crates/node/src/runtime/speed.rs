//! How fast this worker computes: the processor's rate, times the share of the processor that it is given.
//!
//! The rate is measured once. The share changes with quotas and with neighbours, and costs nothing to watch while there
//! is work: it is CPU time over wall time. The CPU time is the whole process's, so that a worker does not look slow for
//! having just stored a model. Without work, a short probe now and then takes its place.

use std::{
    hint::black_box,
    ops::AddAssign,
    time::{Duration, Instant},
};

use super::{compute::ComputeThread, scheduling::process_cpu_time};

const CALIBRATION: Duration = Duration::from_millis(200);
/// Twenty periods of a fine CPU quota, and one of the default.
const WINDOW: Duration = Duration::from_millis(100);
/// A burst shorter than this can slip in under a quota, and would show a slow worker as fast.
const SHORTEST_BURST: Duration = Duration::from_millis(3);
/// A window that runs this long saw the process stopped, which says nothing about its speed.
const LONGEST_WINDOW: Duration = Duration::from_secs(2);
const PROBE: Duration = Duration::from_millis(60);
/// Soon after a fall in speed, in case it was passing; in the end 0.05% of a processor.
const FIRST_PROBE_GAP: Duration = Duration::from_secs(1);
const LAST_PROBE_GAP: Duration = Duration::from_secs(120);
/// Smaller changes are noise, and are not reported.
const NOTABLE_RATIO: f64 = 1.15;

pub struct Speedometer {
    /// Billions of multiplications a second, on a whole processor.
    rate: f64,
    share: f64,
    changed: bool,
    /// Since when there has been one task after another.
    burst: Option<Stopwatch>,
    window: Usage,
    probe_gap: Duration,
    next_probe: Instant,
}

impl Speedometer {
    /// Keeps this thread busy for a fifth of a second.
    pub fn calibrate() -> Self {
        let (kernel, stopwatch) = (Kernel::new(), Stopwatch::start());
        // The best pass is one that nothing interrupted, and so equal machines agree on it.
        let mut best = Duration::MAX;
        while stopwatch.wall.elapsed() < CALIBRATION {
            best = best.min(kernel.timed_pass());
        }
        Self::new(Kernel::MULTIPLICATIONS as f64 / best.as_nanos().max(1) as f64, stopwatch.read().share())
    }

    fn new(rate: f64, share: f64) -> Self {
        let probe_gap = if share * NOTABLE_RATIO < 1.0 { FIRST_PROBE_GAP } else { LAST_PROBE_GAP };
        let next_probe = Instant::now() + probe_gap;
        Self { rate, share, changed: false, burst: None, window: Usage::default(), probe_gap, next_probe }
    }

    pub fn speed(&self) -> f64 {
        self.rate * self.share
    }

    /// The new speed, if it has changed. Call it after handing out work, and by [`Self::next_wake`].
    pub fn poll(&mut self, compute: &ComputeThread) -> Option<f64> {
        let (now, busy) = (Instant::now(), compute.is_busy());
        if let Some(burst) = self.burst.take_if(|burst| !busy || now >= burst.wall + WINDOW - self.window.wall) {
            self.count(burst.read(), busy);
        }
        if busy {
            self.burst.get_or_insert_with(Stopwatch::start);
        } else if now >= self.next_probe {
            compute.probe();
            self.probe_gap = LAST_PROBE_GAP.min(self.probe_gap * 2);
            self.next_probe = now + self.probe_gap;
        }
        std::mem::take(&mut self.changed).then(|| self.speed())
    }

    pub fn next_wake(&self) -> Instant {
        self.burst.as_ref().map_or(self.next_probe, |burst| burst.wall + WINDOW - self.window.wall)
    }

    fn count(&mut self, burst: Usage, continues: bool) {
        if burst.wall < LONGEST_WINDOW && (continues || burst.cpu >= SHORTEST_BURST) {
            self.window += burst;
        }
        if self.window.wall >= WINDOW {
            let share = std::mem::take(&mut self.window).share();
            self.observe(share);
        }
    }

    pub fn observe(&mut self, share: f64) {
        if share * NOTABLE_RATIO < self.share {
            self.probe_gap = FIRST_PROBE_GAP;
        }
        if (share / self.share).max(self.share / share) > NOTABLE_RATIO {
            (self.share, self.changed) = (share, true);
        }
        self.next_probe = Instant::now() + self.probe_gap;
    }
}

/// Keeps this thread busy for a moment and returns the share of a processor that it got, unless it is interrupted.
pub fn probe(mut interrupted: impl FnMut() -> bool) -> Option<f64> {
    let (kernel, stopwatch) = (Kernel::new(), Stopwatch::start());
    while stopwatch.wall.elapsed() < PROBE {
        if interrupted() {
            return None;
        }
        kernel.timed_pass();
    }
    Some(stopwatch.read()).filter(|usage| usage.wall < LONGEST_WINDOW).map(Usage::share)
}

/// Sparse rows times a vector, small enough to stay in the nearest cache.
struct Kernel {
    entries: Vec<(u8, f64)>,
    x: [f64; 256],
}

impl Kernel {
    const ENTRIES: usize = 1024;
    const MULTIPLICATIONS: usize = 64 * Self::ENTRIES;

    fn new() -> Self {
        Self { entries: (0..Self::ENTRIES).map(|entry| ((entry * 37) as u8, 0.5)).collect(), x: [1.0; 256] }
    }

    fn timed_pass(&self) -> Duration {
        let started = Instant::now();
        for _ in 0..Self::MULTIPLICATIONS / Self::ENTRIES {
            // One long chain of additions: bound by their latency, it hardly feels a busy hyperthread beside it.
            let products = black_box(&self.entries).iter().map(|&(column, value)| value * self.x[usize::from(column)]);
            black_box(products.sum::<f64>());
        }
        started.elapsed()
    }
}

struct Stopwatch {
    wall: Instant,
    cpu: Duration,
}

impl Stopwatch {
    fn start() -> Self {
        Self { wall: Instant::now(), cpu: process_cpu_time() }
    }

    fn read(&self) -> Usage {
        Usage { wall: self.wall.elapsed(), cpu: process_cpu_time().saturating_sub(self.cpu) }
    }
}

#[derive(Clone, Copy, Default)]
struct Usage {
    wall: Duration,
    cpu: Duration,
}

impl Usage {
    fn share(self) -> f64 {
        self.cpu.div_duration_f64(self.wall).clamp(1e-3, 1.0)
    }
}

impl AddAssign for Usage {
    fn add_assign(&mut self, other: Self) {
        self.wall += other.wall;
        self.cpu += other.cpu;
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn after(bursts: impl IntoIterator<Item = (u64, u64)>) -> f64 {
        let mut meter = Speedometer::new(1.0, 1.0);
        for (cpu_ms, wall_ms) in bursts {
            meter.count(Usage { cpu: Duration::from_millis(cpu_ms), wall: Duration::from_millis(wall_ms) }, false);
        }
        meter.speed()
    }

    #[test]
    fn a_quota_shows_within_one_window() {
        assert!((after([(10, 50), (10, 50)]) - 0.2).abs() < 1e-9);
    }

    #[test]
    fn bursts_that_slip_under_the_quota_do_not_hide_it() {
        assert!(after([(20, 100)].into_iter().chain([(1, 1); 500])) < 0.21);
    }

    #[test]
    fn neither_a_stop_nor_noise_changes_the_speed() {
        assert_eq!(after([(50, 5000), (92, 100)]), 1.0);
    }
}
