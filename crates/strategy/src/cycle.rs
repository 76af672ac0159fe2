//! Noticing that the nonlinear tiers go round a cycle.
//!
//! A small island whose drains are all off is singular within its block, where no trust region holds. A cycle sends it up by miles,
//! and the next undershoots every drain. Meanwhile the other blocks come to rest, so a round takes a second and a stall a minute.
//! But the snapshots repeat themselves, as those of a run that only wanders do not.

use std::collections::VecDeque;

use freewheel_certificate::Residual;

const REMEMBERED: usize = 8;
/// Two norms are the same if they differ by no more than this part...
const SAME: f64 = 1e-6;
/// ...and the run has been away between them if another differs by this part.
const AWAY: f64 = 0.1;
/// So many returns, each in a later round, show a cycle.
const RETURNS: u32 = 4;

#[derive(Default)]
pub(crate) struct Cycle {
    /// Of the latest snapshots, the newest first.
    norms: VecDeque<f64>,
    returns: u32,
    returned_at: u64,
}

impl Cycle {
    /// Whether this snapshot completes the evidence. A run that is better than no vector at all is left to the other judges.
    pub fn is_shown_by(&mut self, &Residual { norm, rhs_norm, .. }: &Residual, rounds: u64) -> bool {
        let gaps = self.norms.iter().map(|earlier| (earlier / norm - 1.0).abs());
        let has_returned = gaps.skip_while(|&gap| gap < AWAY).any(|gap| gap <= SAME);
        if has_returned && norm > rhs_norm && rounds > self.returned_at {
            (self.returns, self.returned_at) = (self.returns + 1, rounds);
        }
        self.norms.push_front(norm);
        self.norms.truncate(REMEMBERED);
        self.returns >= RETURNS
    }
}
