//! How fast a thread of this worker could compute: the processor's rate, times the share of a processor that it is given
//! while all the others compute too.
//!
//! The rate is measured once. The share changes with quotas and with neighbours, and is probed now and then while the
//! worker is idle. How fast it is at work, its lead sees from its [vitals](super::vitals).

use std::{
    hint::black_box,
    sync::atomic::{AtomicBool, Ordering::Relaxed},
    thread,
    time::{Duration, Instant},
};

use super::{
    compute::ComputePool,
    scheduling::{process_cpu_time, thread_cpu_time},
};

const CALIBRATION: Duration = Duration::from_millis(200);
const PROBE: Duration = Duration::from_millis(60);
const LONGEST_PROBE: Duration = Duration::from_millis(600);
/// The kernel gives out a processor, and enforces a quota, by ticks of up to 10 ms.
const SEVERAL_TURNS: Duration = Duration::from_millis(30);
/// After this long, [`present_speed`] begins no more probes.
const EXAMINATION: Duration = Duration::from_secs(1);
/// Short while the share is in doubt, and in the end 0.05% of a processor.
const FIRST_PROBE_GAP: Duration = Duration::from_secs(1);
const LAST_PROBE_GAP: Duration = Duration::from_secs(120);
/// A probe waits until the worker has had nothing to do for about this long.
const REST: Duration = Duration::from_secs(2);
/// Chance can only lower a reading, as when two workers on one core probe together, so the best of this many counts.
const READINGS: usize = 4;
/// Smaller changes are noise, and are not reported.
const NOTABLE_RATIO: f64 = 1.15;

pub struct Speedometer {
    /// Billions of multiplications a second, on a whole processor.
    rate: f64,
    share: f64,
    /// The latest first.
    readings: [f64; READINGS],
    probe_gap: Duration,
    next_probe: Instant,
}

impl Speedometer {
    /// Keeps so many threads busy for a fifth of a second, unless it is interrupted.
    pub fn calibrate(threads: usize, interrupted: impl Fn() -> bool) -> Option<Self> {
        let (rate, share) = measure(threads, |watch| interrupted() || watch.wall.elapsed() >= CALIBRATION);
        (!interrupted()).then(|| Self::new(rate, share))
    }

    fn new(rate: f64, share: f64) -> Self {
        let probe_gap = if share * NOTABLE_RATIO < 1.0 { FIRST_PROBE_GAP } else { LAST_PROBE_GAP };
        Self { rate, share, readings: [share; READINGS], probe_gap, next_probe: in_about(probe_gap) }
    }

    pub fn speed(&self) -> f64 {
        self.rate * self.share
    }

    /// Starts a probe if one is due. Call it after handing out work, and by [`Self::next_wake`].
    pub fn poll(&mut self, compute: &ComputePool) {
        let now = Instant::now();
        if compute.is_busy() && self.next_probe < now + REST / 2 {
            self.next_probe = in_about(REST);
        } else if now >= self.next_probe {
            compute.probe();
            self.probe_gap = LAST_PROBE_GAP.min(self.probe_gap * 2);
            self.next_probe = in_about(self.probe_gap);
        }
    }

    pub fn next_wake(&self) -> Instant {
        self.next_probe
    }

    /// Takes a probe's reading, and returns the new speed if that has changed.
    pub fn observe(&mut self, reading: f64) -> Option<f64> {
        self.readings.rotate_right(1);
        self.readings[0] = reading;
        let share = self.readings.into_iter().fold(0.0, f64::max);
        let is_first_fall =
            reading * NOTABLE_RATIO < self.readings[1].min(self.share) && self.probe_gap == LAST_PROBE_GAP;
        if is_first_fall || reading * NOTABLE_RATIO >= 1.0 {
            self.probe_gap = if is_first_fall { FIRST_PROBE_GAP } else { LAST_PROBE_GAP };
            self.next_probe = in_about(self.probe_gap);
        }
        ((share / self.share).max(self.share / share) > NOTABLE_RATIO).then(|| {
            self.share = share;
            self.speed()
        })
    }
}

/// Workers that share a machine must not probe together, or they would measure only each other.
fn in_about(gap: Duration) -> Instant {
    Instant::now() + gap.mul_f64(0.5 + f64::from(crate::credentials::random().0[0]) / 256.0)
}

/// Keeps so many threads busy for a moment and returns the share of a processor that each got, unless it is interrupted.
pub fn probe(threads: usize, interrupted: impl Fn() -> bool) -> Option<f64> {
    let (_, share) = measure(threads, |watch| interrupted() || watch.wall.elapsed() >= PROBE);
    (!interrupted()).then_some(share)
}

/// The rate and the share of so many threads, this one among them.
fn measure(threads: usize, is_over: impl Fn(&Stopwatch) -> bool) -> (f64, f64) {
    let (kernel, has_ended) = (Kernel::new(), AtomicBool::new(false));
    thread::scope(|scope| {
        let help = || {
            while !has_ended.load(Relaxed) {
                kernel.timed_pass();
            }
        };
        let helpers = (1..threads).filter(|_| thread::Builder::new().spawn_scoped(scope, help).is_ok()).count();
        // The best pass is one that nothing interrupted, and so equal machines agree on it.
        let (stopwatch, mut best) = (Stopwatch::start(1 + helpers), Duration::MAX);
        while !is_over(&stopwatch) {
            best = best.min(kernel.timed_pass());
        }
        let share = stopwatch.share();
        has_ended.store(true, Relaxed);
        (Kernel::rate(best), share)
    })
}

/// How fast each of so many threads can compute just now. It keeps them busy for a while, and for longer if the answer is poor.
pub fn present_speed(threads: usize) -> f64 {
    let steady_share = || measure(threads, |watch| is_long_enough(watch.wall.elapsed(), watch.cpu_time())).1;
    let (began, mut share) = (Instant::now(), steady_share());
    while share * NOTABLE_RATIO < 1.0 && began.elapsed() < EXAMINATION {
        // All workers are examined at once.
        std::thread::sleep(in_about(2 * PROBE).saturating_duration_since(Instant::now()));
        share = share.max(steady_share());
    }
    rate() * share
}

/// In a short probe a single turn more may double a small share, so it goes on until it has had several.
fn is_long_enough(elapsed: Duration, cpu_time: Duration) -> bool {
    elapsed >= if cpu_time < SEVERAL_TURNS { LONGEST_PROBE } else { PROBE }
}

/// Billions of multiplications for each second that this thread is given a processor, from a glance at it.
pub fn rate() -> f64 {
    let kernel = Kernel::new();
    let pass = |_| {
        let before = thread_cpu_time();
        kernel.timed_pass().min(thread_cpu_time() - before)
    };
    Kernel::rate((0..2).map(pass).fold(Duration::MAX, Duration::min))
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

    fn rate(pass: Duration) -> f64 {
        Self::MULTIPLICATIONS as f64 / pass.as_nanos().max(1) as f64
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
    threads: u32,
}

impl Stopwatch {
    fn start(threads: usize) -> Self {
        Self { wall: Instant::now(), cpu: process_cpu_time(), threads: threads as u32 }
    }

    /// For each thread. The time is the whole process's, so that a worker does not look slow for storing a model meanwhile.
    fn cpu_time(&self) -> Duration {
        process_cpu_time().saturating_sub(self.cpu) / self.threads
    }

    fn share(&self) -> f64 {
        self.cpu_time().div_duration_f64(self.wall.elapsed()).clamp(1e-3, 1.0)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn speeds(readings: [f64; 5]) -> [Option<f64>; 5] {
        let mut meter = Speedometer::new(1.0, 1.0);
        readings.map(|reading| meter.observe(reading))
    }

    #[test]
    fn a_fall_is_believed_once_it_has_lasted_and_a_rise_at_once() {
        assert_eq!(speeds([0.2, 0.2, 0.2, 0.2, 1.0]), [None, None, None, Some(0.2), Some(1.0)]);
    }

    #[test]
    fn a_twentieth_of_a_processor_is_not_taken_for_much_more_wherever_its_turns_fall() {
        for first_turn in 0..60 {
            let cpu_ms = |until| (0..until).filter(|ms| (ms + 60 - first_turn) % 60 < 3).count() as u64;
            let is_over = |&ms: &u64| is_long_enough(Duration::from_millis(ms), Duration::from_millis(cpu_ms(ms)));
            // It can end only during a turn, and the kernel lets the first overrun by a tick.
            let end = (1..).filter(|&ms| cpu_ms(ms) > cpu_ms(ms - 1)).find(is_over).unwrap();
            assert!((cpu_ms(end) + 4) as f64 / (end as f64) < 0.065, "{first_turn}");
        }
    }

    #[test]
    fn neither_a_stop_nor_noise_changes_the_speed() {
        assert_eq!(speeds([0.01, 0.92, 0.5, 0.5, 1.0]), [None; 5]);
    }
}
