//! Giving a row another chance at the root that its kind prefers.
//!
//! A cycle is a rough solve, and early in a run it may overshoot by metres. If a row has several roots, that can leave it at a
//! lower one for good. So a row that has come to a [doubtful](freewheel_model::kind::Kind::trial_for_higher_root) value is tried
//! at every sweep, and goes back up once its neighbours allow. They may allow it only because it has left, as they do around a
//! well that has failed for good reason. Its chances are therefore counted, or it would go to and fro for ever.

use std::collections::BTreeMap;

/// After each return but the last, a row waits so many sweeps for its next chance, by which time the run is calmer.
const WAITS: [u32; 2] = [4, 12];

/// The rows that have been in doubt in this run.
#[derive(Default)]
pub(super) struct Doubts(BTreeMap<usize, Doubt>);

#[derive(Default)]
struct Doubt {
    returns: usize,
    sweeps_to_wait: u32,
}

impl Doubts {
    pub fn note(&mut self, row: usize) {
        self.0.entry(row).or_default();
    }

    pub fn rows(&self) -> impl Iterator<Item = usize> {
        self.0.keys().copied()
    }

    /// To be called once a sweep. `go_back` moves a row if it can, and says whether it did.
    pub fn retry(&mut self, mut go_back: impl FnMut(usize) -> bool) {
        for (&row, doubt) in self.0.iter_mut().filter(|(_, doubt)| doubt.returns <= WAITS.len()) {
            if doubt.sweeps_to_wait > 0 {
                doubt.sweeps_to_wait -= 1;
            } else if go_back(row) {
                doubt.sweeps_to_wait = WAITS.get(doubt.returns).copied().unwrap_or(0);
                doubt.returns += 1;
            }
        }
    }
}
