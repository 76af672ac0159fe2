//! The operations that are under way on a disk, and how long it has been over them.
//!
//! They have threads of their own. So a disk that hangs cannot keep blobs from being packed, checked and sent elsewhere.

use std::{
    sync::{Arc, Mutex},
    time::{Duration, Instant},
};

use tokio::sync::Semaphore;

use super::{disk::Disk, off_thread};

/// Enough for the syncs of one result to share a commit of the file system's journal.
pub const DISK_THREADS: usize = 16;

pub struct Queue {
    threads: Semaphore,
    waits: Mutex<Waits>,
}

#[derive(Default)]
struct Waits {
    /// When each operation that is under way began, the oldest first.
    begun: Vec<Instant>,
    longest_ended: Duration,
}

impl Queue {
    pub fn new() -> Self {
        Self { threads: Semaphore::new(DISK_THREADS), waits: Mutex::default() }
    }

    /// The longest that an operation has taken since this was last asked, or has taken so far.
    pub fn take_longest_wait(&self) -> Duration {
        let mut waits = self.waits.lock().unwrap();
        std::mem::take(&mut waits.longest_ended).max(waits.begun.first().map(Instant::elapsed).unwrap_or_default())
    }

    fn time<T>(&self, operation: impl FnOnce() -> T) -> T {
        let began = Instant::now();
        self.waits.lock().unwrap().begun.push(began);
        let outcome = operation();
        let mut waits = self.waits.lock().unwrap();
        let position = waits.begun.iter().position(|&at| at == began).expect("it was noted when it began");
        waits.longest_ended = waits.longest_ended.max(waits.begun.remove(position).elapsed());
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
