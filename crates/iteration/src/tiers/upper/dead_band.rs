//! Keeps a share still once its changes are only rounding.
//!
//! Near the end a share is mostly rounding, drawn afresh each sweep. The coarse solve magnifies that by the condition
//! number, and two sites never hold the same draw, so their heads would differ at the border for ever. An error that
//! stands still is harmless: every site sees the same one, and it adds to the residual no more than its own size.
//!
//! How large the rounding is depends on rows that only the blocks see, so the band follows the share's own jitter. While
//! the share is held, whatever was not noise dies away, and the band narrows to the noise alone. It is held whole or not
//! at all: holding one end of a flow and not the other would itself be water from nowhere.
//!
//! Blocks that take their residuals as [water balances](freewheel_numerics::CsrView::outflow) have no such noise, and get no
//! band. It would hold a share that is still improving, and so be their floor itself.

use freewheel_model::Slab;

/// The band is this many times the largest recent step...
const MARGIN: f64 = 3.0;
/// ...but no more than this many roundings of the terms that the share gathers.
const MOST_ROUNDINGS: f64 = 1000.0;

pub(super) struct DeadBand {
    /// Each value sums terms of about this times the head.
    conductances: Vec<f64>,
    /// The memory of a step fades by this much a cycle.
    fading: f64,
    width: f64,
    latest: Slab<f64>,
    held: Slab<f64>,
}

impl DeadBand {
    pub fn new(conductances: Vec<f64>, fading: f64) -> Self {
        let zeros = Slab::from(vec![0.0; conductances.len()]);
        Self { conductances, fading, width: 0.0, latest: zeros.clone(), held: zeros }
    }

    pub fn begin(&mut self) {
        *self = Self::new(std::mem::take(&mut self.conductances), self.fading);
    }

    /// Returns the share to publish: this one, or else the one that is being held.
    pub fn pass(&mut self, share: Slab<f64>, heads: &[f64]) -> Slab<f64> {
        let distance = |other: &[f64]| norm(share.iter().zip(other).map(|(a, b)| a - b));
        let rounding = f64::EPSILON * norm(self.conductances.iter().zip(heads).map(|(c, head)| c * head));
        self.width = (self.fading * self.width).max(MARGIN * distance(&self.latest)).min(MOST_ROUNDINGS * rounding);
        if !(distance(&self.held) <= self.width) {
            self.held = share.clone();
        }
        self.latest = share;
        self.held.clone()
    }
}

fn norm(values: impl Iterator<Item = f64>) -> f64 {
    values.map(|value| value * value).sum::<f64>().sqrt()
}
