//! A block of a small world, whose ring may be ten times its size. So the ring stays in the letters that brought it, and is
//! read once a sweep, into the right-hand side of the block's own square system. That is then relaxed in the cache.

use freewheel_model::{Patch, Slab};
use freewheel_numerics::{Csr, Inflow, Relaxation, algebraic::is_dominant_by};

use super::rows_of;

/// In a small world coarse levels fill in, so relaxation is the quicker down to this much dominance.
pub(super) const DOMINANCE: f64 = 0.002;
/// A sweep that follows too soon to have any news meets little, and that shows little. So it reports this part of what
/// the last one did, or its block would lose its turns.
const CARRIED: f64 = 0.3;
/// A sweep removes what it meets, and snapshots find far less than they have learnt to expect of other estimates.
const LEFT: f64 = 0.02;

pub(super) struct SmallWorld {
    inflow: Inflow,
    square: Csr,
    relaxation: Relaxation,
    rhs: Vec<f64>,
    sources: Vec<Source>,
    residual_squared: f64,
}

/// One neighbour's part of the ring.
struct Source {
    length: usize,
    values: Option<Slab<f64>>,
    is_news: bool,
}

impl SmallWorld {
    /// `None` unless the patch has no overlap, is dominant, and has a ring that is its neighbours' letters end to end.
    pub fn new(patch: &Patch) -> Option<Self> {
        (patch.overlap() == 0 && is_ring_in_order(patch)).then_some(())?;
        let (square, inflow) = Inflow::split(rows_of(patch))?;
        is_dominant_by(DOMINANCE, square.view(), false).then_some(())?;
        let relaxation = Relaxation::new(square.view())?;
        let lengths = patch.neighbours.iter().map(|neighbour| neighbour.imports[0].len());
        let sources = lengths.map(|length| Source { length, values: None, is_news: false }).collect();
        Some(Self { inflow, square, relaxation, rhs: Vec::new(), sources, residual_squared: 0.0 })
    }

    pub fn begin(&mut self) {
        self.relaxation.begin();
        self.sources.iter_mut().for_each(|source| source.values = None);
        self.residual_squared = 0.0;
    }

    pub fn take_ring(&mut self, neighbour: usize, ring: Slab<f64>) {
        (self.sources[neighbour].values, self.sources[neighbour].is_news) = (Some(ring), true);
    }

    /// A guess is older than any ring.
    pub fn take_guess(&mut self, neighbour: usize, guess: &[f64], scale: f64) {
        if self.sources[neighbour].values.is_none() && !guess.is_empty() {
            self.take_ring(neighbour, guess.iter().map(|value| scale * value).collect());
        }
    }

    /// Relaxes `A y = scale · b`, and returns an estimate of the squared residual of `y / scale`.
    pub fn sweep(&mut self, b: &[f64], scale: f64, y: &mut [f64]) -> f64 {
        self.rhs.clear();
        self.rhs.extend(b.iter().map(|b| scale * b));
        self.inflow.subtract(self.sources.iter().map(|it| (it.length, it.values.as_deref())), &mut self.rhs);
        let met = self.relaxation.sweep(self.square.view(), &self.rhs, y, y.len()) / (scale * scale);

        let silent = self.sources.iter_mut().map(|source| usize::from(!std::mem::take(&mut source.is_news)));
        let silence = silent.sum::<usize>() as f64 / self.sources.len().max(1) as f64;
        self.residual_squared = LEFT * met + CARRIED * silence * silence * self.residual_squared;
        self.residual_squared
    }
}

/// Each neighbour's imports ascend, and every point of the ring is imported once.
fn is_ring_in_order(patch: &Patch) -> bool {
    let ends =
        patch.neighbours.iter().flat_map(|neighbour| [neighbour.imports[0].first(), neighbour.imports[0].last()]);
    ends.flatten().is_sorted()
}
