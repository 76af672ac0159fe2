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
/// Where the share keeps swinging, as on a crowded machine, it is averaged over up to this many windows.
const MOST_WINDOWS: u32 = 32;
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
    /// Whether the last change was a fall.
    fell: bool,
    /// How many make one measurement.
    windows: u32,
    /// Since when there has been one task after another.
    burst: Option<Stopwatch>,
    sample: Usage,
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
        let (changed, burst, sample) = Default::default();
        Self { rate, share, changed, fell: true, windows: 1, burst, sample, probe_gap, next_probe: in_about(probe_gap) }
    }

    pub fn speed(&self) -> f64 {
        self.rate * self.share
    }

    /// The new speed, if it has changed. Call it after handing out work, and by [`Self::next_wake`].
    pub fn poll(&mut self, compute: &ComputeThread) -> Option<f64> {
        let (now, busy) = (Instant::now(), compute.is_busy());
        let due = now >= self.next_wake();
        if let Some(burst) = self.burst.take_if(|_| due || !busy) {
            self.count(burst.read(), busy);
        }
        if busy {
            self.burst.get_or_insert_with(Stopwatch::start);
        } else if now >= self.next_probe {
            compute.probe();
            self.probe_gap = LAST_PROBE_GAP.min(self.probe_gap * 3);
            self.next_probe = in_about(self.probe_gap);
        }
        std::mem::take(&mut self.changed).then(|| self.speed())
    }

    pub fn next_wake(&self) -> Instant {
        let lacking = (self.windows * WINDOW).saturating_sub(self.sample.wall);
        self.burst.as_ref().map_or(self.next_probe, |burst| burst.wall + lacking.min(WINDOW))
    }

    fn count(&mut self, burst: Usage, continues: bool) {
        if burst.wall < LONGEST_WINDOW && (continues || burst.cpu >= SHORTEST_BURST) {
            self.sample += burst;
        }
        if self.sample.wall >= self.windows * WINDOW {
            let share = std::mem::take(&mut self.sample).share();
            if share * NOTABLE_RATIO < 1.0 {
                self.probe_gap = FIRST_PROBE_GAP;
            }
            self.observe(share);
        }
    }

    pub fn observe(&mut self, share: f64) {
        if (share / self.share).max(self.share / share) > NOTABLE_RATIO {
            let fell = share < self.share;
            if fell != self.fell {
                self.windows = MOST_WINDOWS.min(self.windows * 2);
            }
            (self.share, self.changed, self.fell) = (share, true, fell);
        } else {
            self.windows = self.windows.div_ceil(2);
        }
        self.next_probe = in_about(self.probe_gap);
    }
}

/// Workers that share a machine must not probe together, or they would measure only each other.
fn in_about(gap: Duration) -> Instant {
    Instant::now() + gap.mul_f64(0.5 + f64::from(crate::credentials::random().0[0]) / 256.0)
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
    fn a_share_that_keeps_swinging_is_averaged() {
        let swings = [(10, 100), (90, 100)].repeat(50);
        assert!((0.4..0.6).contains(&after(swings)));
    }

    #[test]
    fn neither_a_stop_nor_noise_changes_the_speed() {
        assert_eq!(after([(50, 5000), (92, 100)]), 1.0);
    }
}
