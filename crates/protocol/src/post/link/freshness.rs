//! How fresh the live values are that a slow link delivers. Only for people to look at: nothing is decided by it.

use std::time::Duration;

use serde::{Deserialize, Serialize};

const STEPS_PER_DOUBLING: f64 = 8.0;

/// Totals over the link's updates: the rings, shares and coarse values that a newer one may replace.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Freshness {
    /// How many updates a newer one replaced while they waited.
    pub replaced: u64,
    /// The bytes that the others took on the link.
    pub delivered_bytes: u64,
    /// Entry `k` counts those that arrived at most `2^(k/8)` ms after they were given to the link, and not sooner.
    pub ages: Vec<u64>,
}

impl Freshness {
    /// The age within which this share of the updates arrived.
    pub fn age_ms(&self, share: f64) -> Option<f64> {
        let mut wanted = share * self.ages.iter().sum::<u64>() as f64;
        let step = self.ages.iter().position(|&count| {
            wanted -= count as f64;
            wanted <= 0.0
        })?;
        Some((step as f64 / STEPS_PER_DOUBLING).exp2())
    }

    /// Only the last piece of an update has an `age`.
    pub(super) fn note_delivery(&mut self, bytes: usize, age: Option<Duration>) {
        self.delivered_bytes += bytes as u64;
        let Some(age) = age else { return };
        let step = ((1e3 * age.as_secs_f64()).log2() * STEPS_PER_DOUBLING).ceil() as usize;
        self.ages.resize(self.ages.len().max(step + 1), 0);
        self.ages[step] += 1;
    }
}
