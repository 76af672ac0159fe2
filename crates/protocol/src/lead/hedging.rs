//! When the second copies of a dataset that somebody is waiting for are late, so that other workers should take them
//! (Dean and Barroso, 2013).
//!
//! How long copies take depends on their size, the disks and the network, so each is judged by the rest of its dataset.

use std::time::Duration;

use crate::Time;

const LEAST_PATIENCE: Duration = Duration::from_millis(200);
/// Copies are late once none has come for this part of the time that the others took to come...
const PATIENCE_PER_SPAN: f64 = 0.25;
/// ...or once no more than one block in so many lacks one. Of thousands of transfers, a few always take seconds.
const BLOCKS_PER_STRAGGLER: usize = 16;

/// How one dataset's copies have been arriving.
#[derive(Clone, Copy)]
pub(super) struct Arrivals {
    first_at: Time,
    last_at: Time,
    /// How many blocks lacked a second copy then.
    lacking: usize,
    is_late: bool,
}

impl Arrivals {
    pub fn new(now: Time) -> Self {
        Self { first_at: now, last_at: now, lacking: 0, is_late: false }
    }

    /// Of so many blocks, some are `lacking` a second copy, and perhaps some have none at all. Returns the time for which a
    /// block must have lacked it to be late, if any is.
    pub fn observe(&mut self, now: Time, blocks: usize, lacking: usize, all_have_one: bool) -> Option<Duration> {
        if std::mem::replace(&mut self.lacking, lacking) != lacking || !all_have_one {
            self.last_at = now;
        }
        let patience = LEAST_PATIENCE.max((self.last_at - self.first_at).mul_f64(PATIENCE_PER_SPAN));
        self.is_late |= now >= self.last_at + patience;
        let are_few = all_have_one && lacking <= blocks.div_ceil(BLOCKS_PER_STRAGGLER);
        (self.is_late || are_few).then_some(LEAST_PATIENCE)
    }
}
