//! The operations that are under way on a disk, and how long it has been over them.
//!
//! They have threads of their own. So a disk that hangs cannot keep blobs from being packed, checked and sent elsewhere.

use std::{
    collections::HashMap,
    sync::{Arc, Mutex},
    thread::{self, ThreadId},
    time::{Duration, Instant},
};

use tokio::sync::Semaphore;

use super::{disk::Disk, off_thread};

/// Enough for the syncs of one result to share a commit of the file system's journal.
pub const DISK_THREADS: usize = 16;

/// A disk that is busy is not sick. So it is not held to be waiting while it could be moving bytes at this rate.
const LEAST_BYTES_PER_S: f64 = 25e6;

pub struct Queue {
    threads: Semaphore,
    waits: Mutex<Waits>,
}

#[derive(Default)]
struct Waits {
    under_way: HashMap<ThreadId, Operation>,
    longest_ended: Duration,
}

struct Operation {
    began: Instant,
    bytes: u64,
    /// The most bytes that have been under way at once in its time, its own among them.
    company_bytes: u64,
}

impl Operation {
    fn wait(&self) -> Duration {
        self.began.elapsed().saturating_sub(Duration::from_secs_f64(self.company_bytes as f64 / LEAST_BYTES_PER_S))
    }
}

impl Queue {
    pub fn new() -> Self {
        Self { threads: Semaphore::new(DISK_THREADS), waits: Mutex::default() }
    }

    /// The longest that an operation has waited since this was last asked, or has waited so far.
    pub fn take_longest_wait(&self) -> Duration {
        let mut waits = self.waits.lock().unwrap();
        let ended = std::mem::take(&mut waits.longest_ended);
        waits.under_way.values().map(Operation::wait).fold(ended, Duration::max)
    }

    /// The longest that any operation which is under way has waited.
    pub fn present_wait(&self) -> Duration {
        self.waits.lock().unwrap().under_way.values().map(Operation::wait).max().unwrap_or_default()
    }

    /// Says how large the operation on this thread is.
    pub fn allow_for(&self, bytes: u64) {
        let under_way = &mut self.waits.lock().unwrap().under_way;
        under_way.entry(thread::current().id()).and_modify(|operation| operation.bytes = bytes);
        let all_bytes = under_way.values().map(|operation| operation.bytes).sum();
        under_way.values_mut().for_each(|operation| operation.company_bytes = operation.company_bytes.max(all_bytes));
    }

    fn time<T>(&self, operation: impl FnOnce() -> T) -> T {
        let (thread, begun) = (thread::current().id(), Operation { began: Instant::now(), bytes: 0, company_bytes: 0 });
        self.waits.lock().unwrap().under_way.insert(thread, begun);
        self.allow_for(0);
        let outcome = operation();
        let mut waits = self.waits.lock().unwrap();
        let ended = waits.under_way.remove(&thread).expect("it was noted when it began");
        waits.longest_ended = waits.longest_ended.max(ended.wait());
        outcome
    }
}

impl Disk {
    /// Runs a blocking operation off the protocol's thread.
    pub async fn run<T: Send + 'static>(self: &Arc<Self>, operation: impl FnOnce(&Self) -> T + Send + 'static) -> T {
        let (_thread, disk) = (self.queue.threads.acquire().await, self.clone());
        off_thread(move || disk.queue.time(|| operation(&disk))).await
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_operation_shows_as_a_wait_while_it_lasts_unless_its_size_explains_it() {
        let (queue, pause) = (Queue::new(), Duration::from_millis(20));
        let wait_of = |bytes| {
            let meanwhile = queue.time(|| {
                queue.allow_for(bytes);
                thread::sleep(pause);
                queue.take_longest_wait()
            });
            [meanwhile, queue.take_longest_wait(), queue.take_longest_wait()].map(|wait| wait >= pause)
        };
        assert_eq!(wait_of(0), [true, true, false]);
        assert_eq!(wait_of(1 << 40), [false; 3]);
    }
}
