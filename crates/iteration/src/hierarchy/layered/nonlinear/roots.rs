//! Giving a row another chance at the root that its kind prefers.
//!
//! A cycle is a rough solve, and early in a run it may overshoot by metres. If a row has several roots, that can leave it at the
//! wrong one for good. So a row that has come to a [doubtful](freewheel_model::kind::Kind::trial_for_higher_root) value is tried at every sweep,
//! and goes back once its neighbours allow. They may allow it only because it has left, as they do around a well that has
//! failed for good reason. Its chances are therefore counted, or it would go to and fro for ever.

use std::collections::BTreeMap;

const CHANCES: u8 = 3;

/// The rows that have been in doubt in this run, and how often each has gone back.
#[derive(Default)]
pub(super) struct Doubts(BTreeMap<usize, u8>);

impl Doubts {
    pub fn note(&mut self, row: usize) {
        self.0.entry(row).or_default();
    }

    /// `go_back` moves a row if it can, and says whether it did.
    pub fn retry(&mut self, mut go_back: impl FnMut(usize) -> bool) {
        for (&row, returns) in self.0.iter_mut().filter(|(_, returns)| **returns < CHANCES) {
            *returns += u8::from(go_back(row));
        }
    }
}
