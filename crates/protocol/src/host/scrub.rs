//! Reading every blob now and then, so that a copy that has rotted is replaced while the other is still sound
//! (Schwarz and others 2004).
//!
//! A round is spread evenly over the interval, and so takes next to nothing from a job.

use std::{collections::BTreeSet, time::Duration};

use crate::{BlobName, Output, Time, worker::Outputs};

/// After a pause, only this much of the round is made up at once.
const MOST_ARREARS: Duration = Duration::from_secs(2);

pub(super) struct Scrub {
    interval: Duration,
    /// What is left of this round. Blobs that are saved meanwhile wait for the next.
    unread: Vec<BlobName>,
    gap: Duration,
    next_read: Time,
}

impl Scrub {
    /// The driver has just checked the whole disk, which counts as the first round.
    pub fn new(interval: Duration) -> Self {
        Self { interval, unread: Vec::new(), gap: interval, next_read: interval }
    }

    pub fn poll(&mut self, now: Time, on_disk: &BTreeSet<BlobName>, out: &mut Outputs) {
        if self.unread.is_empty() && now >= self.next_read {
            self.unread.extend(on_disk);
            self.gap = self.interval / on_disk.len().max(1) as u32;
        }
        while let Some(name) = self.unread.pop_if(|_| now >= self.next_read) {
            self.next_read = self.next_read.max(now.saturating_sub(MOST_ARREARS)).saturating_add(self.gap);
            if on_disk.contains(&name) {
                out.push(Output::Check(name));
            }
        }
    }
}
