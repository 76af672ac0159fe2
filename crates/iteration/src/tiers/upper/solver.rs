//! What a middle block or a top computes once it is set up.
//!
//! Its children's shares sum to `b`, and it holds `u`. Its own share is `Qᵀ(b − A u) + Ã u[kept]`, where `Q` is the
//! [`Condensation`]'s interpolation and `Ã` its sketch of `QᵀA Q`. The children's shares go into that whole, including
//! what spills onto other units' rows, so water is conserved at any mix of versions. At a fixed point the terms in `Ã`
//! cancel against the parent's matrix, which is why a sketch need not be exact.

use freewheel_model::Slab;
use freewheel_numerics::algebraic::Multigrid;

use super::{balance::Balance, condensation::Condensation, dead_band::DeadBand, interior::Interior, union::Union};
use crate::hierarchy::CoarsePart;

/// A band narrows slowly, because some blocks round in bursts...
const FADING: f64 = 0.997;
/// ...but within one site a spike soon passes, and a band that stays wide holds up the last digits.
const INNER_FADING: f64 = 0.95;
/// The mean of the tops' values has a kink at their borders, which these smooth away.
const CYCLES_TO_SETTLE: u32 = 2;

pub(super) struct Solver {
    pub children: Union,
    pub condensation: Condensation,
    sketch: Balance,
    /// A middle block's. A top has its [`Summit`].
    interior: Option<Interior>,
    /// A value for each of the children's points.
    pub u: Vec<f64>,
    dead_band: DeadBand,
    /// A band on the children's shares, for a top that is alone. Its free points magnify their rounding too, and two blocks
    /// that share a lens of gravel seldom hold the same draw.
    inner_band: Option<DeadBand>,
}

impl Solver {
    pub fn new(children: Union, mut condensation: Condensation, sketch: &CoarsePart, is_top: bool) -> Self {
        let (sketch, points) = (std::slice::from_ref(sketch), children.points.len());
        let sketch = Union::of(sketch).matrix(sketch, |_| false);
        let interior = (!is_top).then(|| Interior::new(&sketch, condensation.pinned_among_kept()));
        let sketch = Balance::new(sketch);
        let dead_band = DeadBand::new(condensation.gathered_diagonals(points), FADING);
        let inner_band = condensation.is_whole().then(|| DeadBand::new(condensation.diagonals(points), INNER_FADING));
        Self { u: vec![0.0; points], dead_band, inner_band, children, condensation, sketch, interior }
    }

    pub fn begin(&mut self) {
        self.u.fill(0.0);
        self.dead_band.begin();
        self.inner_band.iter_mut().for_each(DeadBand::begin);
    }

    /// Returns this unit's share, and the squared residual on its free points.
    pub fn descend(&mut self, shares: impl IntoIterator<Item = Slab<f64>>) -> (Slab<f64>, f64) {
        let mut b = Slab::from(self.children.sum(shares));
        if let Some(band) = &mut self.inner_band {
            b = band.pass(b, &self.u);
        }
        let (residual, residual_squared) = self.condensation.descend(&b, &self.u);
        let kept = self.condensation.at_kept(&self.u);
        (self.dead_band.pass(self.share(&residual, &kept), &kept), residual_squared)
    }

    fn share(&self, residual: &[f64], kept: &[f64]) -> Slab<f64> {
        residual.iter().enumerate().map(|(i, r)| r + self.sketch.outflow(i, kept)).collect()
    }

    /// Ends a middle block's cycle, given its share and its parent's latest answer.
    pub fn ascend_within(&mut self, share: &[f64], answer: &[f64]) {
        let interior = self.interior.as_mut().expect("a middle block has an interior");
        let solution = interior.improve(&self.sketch, share, answer);
        self.ascend(&solution);
    }

    pub fn ascend(&mut self, solution: &[f64]) {
        self.condensation.ascend(solution, &mut self.u);
    }

    /// What `u` would be after a whole cycle on this answer from above. Any cycle that was half done must begin again.
    pub fn follow_aside(&mut self, shares: impl IntoIterator<Item = Slab<f64>>, solution: &[f64]) -> Vec<f64> {
        let mut u = self.u.clone();
        let (residual, _) = self.condensation.descend(&self.children.sum(shares), &u);
        let share = self.share(&residual, &self.condensation.at_kept(&u));
        let improved = self.interior.as_mut().map(|interior| interior.improve(&self.sketch, &share, solution));
        self.condensation.ascend(improved.as_deref().unwrap_or(solution), &mut u);
        u
    }
}

/// The sum of all the tops' sketches. Each top solves it for itself, so that a block never waits for the slow link.
/// All of them sum the same numbers in the same order, or they would end at slightly different answers.
pub(super) struct Summit {
    /// The tops' parts in order of id, and which is this top's.
    pub tops: Union,
    own: usize,
    a: Balance,
    multigrid: Multigrid,
    pub u: Vec<f64>,
}

impl Summit {
    pub fn new(own: usize, sketch: CoarsePart, others: impl Iterator<Item = CoarsePart>) -> Self {
        let sketches = in_order(own, sketch, others);
        let tops = Union::of(&sketches);
        let a = tops.matrix(&sketches, |_| false);
        Self { multigrid: Multigrid::new(a.view()), u: vec![0.0; a.height()], tops, own, a: Balance::new(a) }
    }

    /// Takes the sum of the tops' guesses, and returns it at this top's points.
    pub fn start_from(&mut self, guess: Slab<f64>, others: impl Iterator<Item = Slab<f64>>) -> Vec<f64> {
        self.u = self.tops.sum(in_order(self.own, guess, others));
        self.tops.select(self.own, &self.u)
    }

    /// This top's share, and then the solution at its points.
    pub fn offer(&self, share: &[f64]) -> Vec<f64> {
        [share, &self.tops.select(self.own, &self.u)].concat()
    }

    /// A solution that depends on the offers alone, at this top's points. It starts from their mean.
    pub fn settle<'a>(&mut self, own: &'a [f64], others: impl Iterator<Item = &'a [f64]>) -> Vec<f64> {
        let offers = in_order(self.own, own, others);
        let (shares, values): (Vec<_>, Vec<_>) = offers.iter().map(|offer| offer.split_at(offer.len() / 2)).unzip();
        let votes = self.tops.sum(values.iter().map(|values| vec![1.0; values.len()]));
        let (b, mut u) = (self.tops.sum(shares), self.tops.sum(values));
        u.iter_mut().zip(votes).for_each(|(u, votes)| *u /= votes);
        let mut residual = vec![0.0; u.len()];
        for _ in 0..CYCLES_TO_SETTLE {
            self.a.residual(&b, &u, &mut residual);
            self.multigrid.correct(&residual, &mut u);
        }
        self.tops.select(self.own, &u)
    }

    /// Improves the solution. Returns it at this top's points, and the squared residual that it started from.
    pub fn solve(&mut self, share: Slab<f64>, others: impl Iterator<Item = Slab<f64>>) -> (Vec<f64>, f64) {
        let mut residual = vec![0.0; self.u.len()];
        self.a.residual(&self.tops.sum(in_order(self.own, share, others)), &self.u, &mut residual);
        self.multigrid.correct(&residual, &mut self.u);
        (self.tops.select(self.own, &self.u), residual.iter().map(|r| r * r).sum())
    }
}

fn in_order<T>(place: usize, own: T, others: impl Iterator<Item = T>) -> Vec<T> {
    let mut all = Vec::from_iter(others);
    all.insert(place, own);
    all
}
