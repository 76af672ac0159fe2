//! How many clients a worker serves at once. A further one is refused at once, and so turns to another worker.

use std::sync::{Arc, OnceLock};

use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};
use tokio::sync::{OwnedSemaphorePermit, Semaphore};

use crate::{Error, Result};

/// About four times what a waiting connection takes, and as much as one whose buffers are all full.
const MEMORY_PER_SEAT: usize = 256 << 10;
const FEWEST: usize = 256;
const MOST: usize = 8192;

pub(super) struct Seats {
    connections: Arc<Semaphore>,
    /// Streams of events last for hours, so they must leave seats for everybody else.
    watchers: Arc<Semaphore>,
}

/// One connection's, from its first request until it closes.
#[derive(Default)]
pub(in crate::server) struct Seat(OnceLock<OwnedSemaphorePermit>);

impl Seats {
    pub fn new(memory_bytes: usize) -> Self {
        // The usual soft limit is 1,024, for the sake of `select`, which nothing here calls.
        let files = getrlimit(Resource::Nofile);
        _ = setrlimit(Resource::Nofile, Rlimit { current: files.maximum, ..files });
        let files = getrlimit(Resource::Nofile).current.map_or(usize::MAX, |files| files as usize);
        let seats = (memory_bytes / MEMORY_PER_SEAT).min(files / 2).clamp(FEWEST, MOST);
        Self { connections: Semaphore::new(seats).into(), watchers: Semaphore::new(seats * 3 / 4).into() }
    }

    pub fn take(&self, seat: &Seat) -> Result<()> {
        if seat.0.get().is_none() {
            _ = seat.0.set(self.connections.clone().try_acquire_owned().map_err(|_| full("clients"))?);
        }
        Ok(())
    }

    pub fn admit_watcher(&self) -> Result<OwnedSemaphorePermit> {
        self.watchers.clone().try_acquire_owned().map_err(|_| full("clients that follow jobs"))
    }
}

fn full(of: &str) -> Error {
    Error::unavailable(format!("this worker has no room for more {of}; ask another, or try again"))
}
