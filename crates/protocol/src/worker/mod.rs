use crate::{BlobName, Config, Input, Output, Time};

/// One worker. Its driver calls [`Worker::handle`] for everything that has happened, then [`Worker::poll`], carries out
/// the outputs, and sleeps until the next input or [`Worker::next_wake`].
pub struct Worker;

impl Worker {
    /// `holdings` are the blobs on its disk, each checked against its hash.
    pub fn new(_config: Config, _holdings: Vec<BlobName>) -> Self {
        Self
    }
    pub fn handle(&mut self, _now: Time, _input: Input) {}
    pub fn poll(&mut self, _now: Time) -> Vec<Output> {
        Vec::new()
    }
    pub fn next_wake(&self) -> Time {
        Time::MAX
    }
}
