//! The sum of all the tops' sketches. Each top solves it for itself, so that a block never waits for the slow link.
//!
//! All of them sum the same numbers in the same order, or they would end at slightly different answers.

use freewheel_model::Slab;
use freewheel_numerics::algebraic::Multigrid;

use super::{
    condensation::squared_norm,
    parts::{Parts, Revised},
    union::{Piece, Union},
};

/// The mean of the tops' values has a kink at their borders, which these smooth away.
const CYCLES_TO_SETTLE: u32 = 2;

pub(super) struct Summit {
    /// The tops' parts in order of id, and which is this top's.
    pub tops: Parts,
    pub own: usize,
    multigrid: Multigrid,
    pub u: Vec<f64>,
}

impl Summit {
    pub fn new(own: usize, sketch: Piece, others: impl Iterator<Item = Piece>, is_nonlinear: bool) -> Self {
        let sketches = in_order(own, sketch, others);
        let tops = Union::of(&sketches);
        let a = tops.matrix(&Vec::from_iter(sketches.iter().map(|it| &*it.matrix)));
        let (multigrid, tops) = (Multigrid::new(a.view()), Parts::new(tops, sketches, &a, is_nonlinear));
        Self { u: vec![0.0; a.height()], tops, own, multigrid }
    }

    pub fn begin(&mut self) {
        self.u.fill(0.0);
    }

    /// Takes a share from each top, in order. The levels follow the links and the ground that they were taken on.
    fn hear(&mut self, shares: impl IntoIterator<Item = Slab<f64>>) {
        if let Some(Revised { matrix, links, .. }) = self.tops.take_revisions(None) {
            matrix.into_iter().for_each(|a| self.multigrid = Multigrid::new(a.view()));
            self.multigrid.set_links(links);
        }
        self.tops.hear(shares).into_iter().for_each(|ground| self.multigrid.set_ground(ground));
    }

    /// Takes the sum of the tops' guesses, and returns it at this top's points.
    pub fn start_from(&mut self, guess: Slab<f64>, others: impl Iterator<Item = Slab<f64>>) -> Vec<f64> {
        self.u = self.tops.union.sum(in_order(self.own, guess, others));
        self.at_own(&self.u)
    }

    /// Takes the coarse values that a nonlinear system's shares stand for.
    pub fn start_from_shares(&mut self, share: Slab<f64>, others: impl Iterator<Item = Slab<f64>>) {
        self.u = self.tops.mean_values(&in_order(self.own, share, others));
    }

    /// This top's share, and then the solution at its points.
    pub fn offer(&self, share: &[f64]) -> Vec<f64> {
        [share, &self.at_own(&self.u)].concat()
    }

    /// A solution that depends on the offers alone, at this top's points. It starts from their mean.
    pub fn settle<'a>(&mut self, own: &'a [f64], others: impl Iterator<Item = &'a [f64]>) -> Vec<f64> {
        let offers = in_order(self.own, own, others).into_iter().enumerate();
        let (shares, values): (Vec<_>, Vec<_>) = offers.map(|(k, it)| it.split_at(self.tops.share_length(k))).unzip();
        self.hear(shares.into_iter().map(|share| share.to_vec().into()));
        let mut u = self.tops.union.mean(values.into_iter());
        (0..CYCLES_TO_SETTLE).for_each(|_| _ = cycle(&self.tops, &mut self.multigrid, &mut u));
        self.at_own(&u)
    }

    /// Improves the solution. Returns it at this top's points, and the squared residual that it started from.
    pub fn solve(&mut self, share: Slab<f64>, others: impl Iterator<Item = Slab<f64>>) -> (Vec<f64>, f64) {
        self.hear(in_order(self.own, share, others));
        let residual_squared = cycle(&self.tops, &mut self.multigrid, &mut self.u);
        (self.at_own(&self.u), residual_squared)
    }

    fn at_own(&self, u: &[f64]) -> Vec<f64> {
        self.tops.union.select(self.own, u)
    }
}

/// Returns the squared residual that it started from.
fn cycle(tops: &Parts, multigrid: &mut Multigrid, u: &mut [f64]) -> f64 {
    let mut residual = vec![0.0; u.len()];
    tops.residual(u, &mut residual);
    multigrid.correct(&residual, u);
    squared_norm(&residual)
}

fn in_order<T>(place: usize, own: T, others: impl Iterator<Item = T>) -> Vec<T> {
    let mut all = Vec::from_iter(others);
    all.insert(place, own);
    all
}
