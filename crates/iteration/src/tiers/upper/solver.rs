//! What a middle block or a top computes once it is set up.
//!
//! Its children's shares sum to `b`, and it holds `u`. Its own share is `Qᵀ(b − A u) + Ã u[kept]`, where `Q` is the
//! [`Condensation`]'s interpolation and `Ã` its sketch of `QᵀA Q`. The children's shares go into that whole, including
//! what spills onto other units' rows, so water is conserved at any mix of versions. At a fixed point the terms in `Ã`
//! cancel against the parent's matrix, which is why a sketch need not be exact.

use freewheel_model::Slab;
use freewheel_numerics::{Csr, algebraic::thinned};

use super::{balance::Balance, condensation::Condensation, dead_band::DeadBand, interior::Interior, parts::Parts};
use crate::{hierarchy::Entries, tiers::sketch::SketchedMatrix};

/// A band narrows slowly, because some blocks round in bursts...
const FADING: f64 = 0.997;
/// ...but within one site a spike soon passes, and a band that stays wide holds up the last digits.
const INNER_FADING: f64 = 0.95;

pub(super) struct Solver {
    pub children: Parts,
    pub condensation: Condensation,
    sketch: Balance,
    /// A middle block's. A top has its [`Summit`](super::summit::Summit).
    interior: Option<Interior>,
    /// A value for each of the children's points.
    pub u: Vec<f64>,
    dead_band: Option<DeadBand>,
    /// A band on the children's shares, for a top that is alone. Its free points magnify their rounding too, and two blocks
    /// that share a lens of gravel seldom hold the same draw.
    inner_band: Option<DeadBand>,
}

impl Solver {
    /// `is_noisy` says that the blocks' shares are rounded in proportion to their heads.
    pub fn new(
        children: Parts,
        mut condensation: Condensation,
        sketch: &Entries,
        is_top: bool,
        is_noisy: bool,
    ) -> Self {
        let (points, kept) = (children.union.points.len(), condensation.kept().len());
        let sketch = Csr::from_triplets(kept, kept, sketch.iter().copied());
        let interior = (!is_top).then(|| Interior::new(&sketch, condensation.pinned_among_kept()));
        let sketch = Balance::new(sketch);
        let dead_band = is_noisy.then(|| DeadBand::new(condensation.gathered_diagonals(points), FADING));
        let inner_band =
            (is_noisy && condensation.is_whole()).then(|| DeadBand::new(condensation.diagonals(points), INNER_FADING));
        Self { u: vec![0.0; points], dead_band, inner_band, children, condensation, sketch, interior }
    }

    /// The solver for the children's revised parts, with the same `u`, and its sketch.
    pub fn revised(self) -> (Self, SketchedMatrix) {
        let Self { children, mut condensation, interior, u, dead_band, .. } = self;
        let sketch = SketchedMatrix::new(&thinned(condensation.revise(children.matrix()).view()), true);
        (
            Self { u, ..Self::new(children, condensation, &sketch.entries(), interior.is_none(), dead_band.is_some()) },
            sketch,
        )
    }

    pub fn begin(&mut self) {
        self.u.fill(0.0);
        self.children.begin();
        self.dead_band.iter_mut().chain(&mut self.inner_band).for_each(DeadBand::begin);
    }

    /// Returns this unit's share, and the squared residual on its free points.
    pub fn descend(&mut self, shares: impl IntoIterator<Item = Slab<f64>>) -> (Slab<f64>, f64) {
        let mut b = Slab::from(self.children.sum(shares));
        if let Some(band) = &mut self.inner_band {
            b = band.pass(b.clone(), &self.u, b);
        }
        let (residual, residual_squared) = self.condensation.descend(&b, &self.u);
        let kept = self.condensation.at_kept(&self.u);
        let whole = self.join(&residual, &kept);
        let share = if self.children.is_nonlinear() { [&residual[..], &kept].concat().into() } else { whole.clone() };
        let Some(band) = &mut self.dead_band else { return (share, residual_squared) };
        (band.pass(whole, &kept, share), residual_squared)
    }

    fn join(&self, residual: &[f64], kept: &[f64]) -> Slab<f64> {
        residual.iter().enumerate().map(|(i, r)| r + self.sketch.outflow(i, kept)).collect()
    }

    /// Ends a middle block's cycle, given its share and its parent's latest answer.
    pub fn ascend_within(&mut self, share: &Slab<f64>, answer: &[f64]) {
        let (residual, kept) = share.split_at(answer.len());
        let share = if kept.is_empty() { share.clone() } else { self.join(residual, kept) };
        let interior = self.interior.as_mut().expect("a middle block has an interior");
        let solution = interior.improve(&self.sketch, &share, answer);
        self.ascend(&solution);
    }

    pub fn ascend(&mut self, solution: &[f64]) {
        self.condensation.ascend(solution, &mut self.u);
    }

    /// What `u` would be after a whole cycle on this answer from above. Any cycle that was half done must begin again.
    pub fn follow_aside(&mut self, shares: impl IntoIterator<Item = Slab<f64>>, solution: &[f64]) -> Vec<f64> {
        let mut u = self.u.clone();
        let (residual, _) = self.condensation.descend(&self.children.sum(shares), &u);
        let share = self.join(&residual, &self.condensation.at_kept(&u));
        let improved = self.interior.as_mut().map(|interior| interior.improve(&self.sketch, &share, solution));
        self.condensation.ascend(improved.as_deref().unwrap_or(solution), &mut u);
        u
    }
}
