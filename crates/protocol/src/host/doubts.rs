//! What a worker makes of its disk's errors: a blob that has not been seen is known neither to be safe nor to be lost.
//!
//! One that cannot be read is no copy, but its file is kept and is read again and again. And since errors seldom come
//! alone, any one has the whole disk read at once. Until that is over, none of the worker's copies counts.

use std::{collections::BTreeSet, time::Duration};

use crate::{BlobName, Output, Time, worker::Outputs};

/// It leaves most of the disk's threads to the jobs.
const READS_AT_ONCE: usize = 4;
/// Between rounds of the unreadable blobs. It doubles each time.
const FIRST_PAUSE: Duration = Duration::from_millis(500);
const LONGEST_PAUSE: Duration = Duration::from_secs(16);
/// A disk that can be read but not written is not read through for every write that fails.
const TRUST_LASTS: Duration = Duration::from_secs(300);

#[derive(Default)]
pub(super) struct Doubts {
    pub unreadable: BTreeSet<BlobName>,
    /// The blobs that have not been read since the error.
    unverified: BTreeSet<BlobName>,
    trusted_until: Time,
    unread: Vec<BlobName>,
    reading: BTreeSet<BlobName>,
    next_round: Time,
    pause: Duration,
}

impl Doubts {
    pub fn are_of_the_whole_disk(&self) -> bool {
        !self.unverified.is_empty()
    }

    pub fn handle_failed_write(&mut self, now: Time, on_disk: &BTreeSet<BlobName>) {
        if now >= self.trusted_until {
            self.doubt_all(now, on_disk);
        }
    }

    /// `on_disk` is as it was before. Returns whether it is news.
    pub fn handle_unreadable(&mut self, now: Time, name: BlobName, on_disk: &BTreeSet<BlobName>) -> bool {
        if on_disk.contains(&name) {
            self.doubt_all(now, on_disk);
        }
        let is_news = !self.unreadable.contains(&name);
        self.forget(name);
        self.unreadable.insert(name);
        if is_news {
            (self.next_round, self.pause) = (now + FIRST_PAUSE, FIRST_PAUSE);
        }
        is_news
    }

    /// That may also be said of a blob that was offered again, and was neither read nor written.
    pub fn handle_saved(&mut self, name: BlobName) {
        if self.reading.contains(&name) || self.unreadable.contains(&name) {
            self.forget(name);
        }
    }

    pub fn forget(&mut self, name: BlobName) {
        for names in [&mut self.unreadable, &mut self.unverified, &mut self.reading] {
            names.remove(&name);
        }
    }

    fn doubt_all(&mut self, now: Time, on_disk: &BTreeSet<BlobName>) {
        if self.unverified.is_empty() {
            (self.unverified, self.trusted_until) = (on_disk.clone(), now + TRUST_LASTS);
            self.unread.extend(on_disk);
        }
    }

    pub fn poll(&mut self, now: Time, out: &mut Outputs) {
        if self.unread.is_empty() && !self.unreadable.is_empty() && now >= self.next_round {
            self.unread.extend(&self.unreadable);
            self.pause = LONGEST_PAUSE.min(2 * self.pause);
            self.next_round = now + self.pause;
        }
        while let Some(name) = self.unread.pop_if(|_| self.reading.len() < READS_AT_ONCE) {
            if (self.unreadable.contains(&name) || self.unverified.contains(&name)) && self.reading.insert(name) {
                out.push(Output::Recheck(name));
            }
        }
    }
}
