//! Taking a worker's [`Vitals`]: for how long it has wanted a processor, and what it got done in that time.
//!
//! What it got done is the processor time of the whole process, so a worker whose own threads compete is busy and not
//! slow. That is divided by how many threads had tasks, and multiplied by the processor's latest rate, so a clock that has been turned down shows as well.

use std::{
    fs::File,
    os::unix::fs::FileExt,
    time::{Duration, Instant},
};

use freewheel_protocol::Vitals;

use super::{
    compute::{Busy, ComputePool},
    scheduling::process_cpu_time,
};
use crate::storage::Shelf;

/// Well under a beat. A reading takes some microseconds.
const INTERVAL: Duration = Duration::from_millis(10);

pub struct Gauge {
    /// Linux's account of the protocol's thread. Without it, only computing counts as being busy.
    schedstat: Option<File>,
    last: Reading,
    vitals: Vitals,
}

/// All but the first are totals since the worker started.
struct Reading {
    at: Instant,
    computing: Busy,
    /// For how long the protocol's thread has been running, or ready to.
    conversing: Duration,
    served: Duration,
}

impl Gauge {
    /// Must be called on the protocol's thread.
    pub fn new() -> Self {
        let schedstat = File::open("/proc/thread-self/schedstat").ok();
        Self { last: Reading::take(Busy::default(), schedstat.as_ref()), schedstat, vitals: Vitals::default() }
    }

    /// New vitals, if they are due.
    pub fn poll(&mut self, compute: &ComputePool, shelf: &Shelf) -> Option<Vitals> {
        if self.last.at.elapsed() < INTERVAL {
            return None;
        }
        let last = std::mem::replace(&mut self.last, Reading::take(compute.busy(), self.schedstat.as_ref()));
        let (now, elapsed) = (&self.last, self.last.at - last.at);
        let free_of = |now: Duration, last| 1.0 - now.saturating_sub(last).div_duration_f64(elapsed).min(1.0);
        // The two kinds of thread are taken to be busy independently of each other.
        let idle_share = free_of(now.computing.any, last.computing.any) * free_of(now.conversing, last.conversing);
        let busy_s = (1.0 - idle_share) * elapsed.as_secs_f64();
        self.vitals.busy_s += busy_s;
        let (any, all) = (
            now.computing.any.saturating_sub(last.computing.any),
            now.computing.all.saturating_sub(last.computing.all),
        );
        let threads = if busy_s > 0.0 { 1.0 + all.saturating_sub(any).as_secs_f64() / busy_s } else { 1.0 };
        self.vitals.work +=
            compute.rate() * (now.served.saturating_sub(last.served).as_secs_f64() / threads).min(busy_s);
        self.vitals.disk_wait_s = shelf.take_disk_wait().as_secs_f64();
        Some(self.vitals)
    }
}

impl Reading {
    fn take(computing: Busy, schedstat: Option<&File>) -> Self {
        let conversing = schedstat.and_then(runnable_time).unwrap_or_default();
        Self { at: Instant::now(), computing, conversing, served: process_cpu_time() }
    }
}

/// The file begins with the nanoseconds for which the thread has run, and those for which it has waited to.
fn runnable_time(schedstat: &File) -> Option<Duration> {
    let mut text = [0; 80];
    let length = schedstat.read_at(&mut text, 0).ok()?;
    let numbers = str::from_utf8(&text[..length]).ok()?.split(' ').take(2);
    numbers.map(|nanoseconds| nanoseconds.parse().ok().map(Duration::from_nanos)).sum()
}
