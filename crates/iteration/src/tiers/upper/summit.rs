//! The sum of all the tops' sketches. Each top solves it for itself, so that a block never waits for the slow link.
//!
//! All of them sum the same numbers in the same order, or they would end at slightly different answers.

use freewheel_model::Slab;
use freewheel_numerics::{
    Csr,
    algebraic::{Balance, Multigrid},
};

use super::{condensation::squared_norm, parts::Parts, union::Union};
use crate::hierarchy::CoarsePart;

/// The mean of the tops' values has a kink at their borders, which these smooth away.
const CYCLES_TO_SETTLE: u32 = 2;

struct System {
    a: Balance,
    multigrid: Multigrid,
}

pub(super) struct Summit {
    /// The tops' parts in order of id, and which is this top's.
    pub tops: Parts,
    pub own: usize,
    system: System,
    pub u: Vec<f64>,
}

impl Summit {
    pub fn new(own: usize, sketch: CoarsePart, others: impl Iterator<Item = CoarsePart>, is_nonlinear: bool) -> Self {
        let sketches = in_order(own, sketch, others);
        let tops = Union::of(&sketches);
        let system = System::new(tops.matrix(sketches.iter().map(|it| &it.entries), |_| false));
        Self { u: vec![0.0; tops.points.len()], tops: Parts::new(tops, sketches, is_nonlinear), own, system }
    }

    pub fn begin(&mut self) {
        self.u.fill(0.0);
    }

    /// The sum of a share from each top, in order. The system follows the links and the ground that they were taken on.
    fn sum(&mut self, shares: impl IntoIterator<Item = Slab<f64>>) -> Vec<f64> {
        let b = self.tops.sum(shares);
        if let Some(a) = self.tops.take_matrix() {
            self.system = System::new(a);
        }
        if let Some(ground) = self.tops.take_ground() {
            self.system.a.set_ground(&ground);
            self.system.multigrid.set_ground(ground);
        }
        b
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
        let (b, mut u) =
            (self.sum(shares.into_iter().map(|share| share.to_vec().into())), self.tops.union.mean(values.into_iter()));
        for _ in 0..CYCLES_TO_SETTLE {
            self.system.cycle(&b, &mut u);
        }
        self.at_own(&u)
    }

    /// Improves the solution. Returns it at this top's points, and the squared residual that it started from.
    pub fn solve(&mut self, share: Slab<f64>, others: impl Iterator<Item = Slab<f64>>) -> (Vec<f64>, f64) {
        let b = self.sum(in_order(self.own, share, others));
        let residual_squared = self.system.cycle(&b, &mut self.u);
        (self.at_own(&self.u), residual_squared)
    }

    fn at_own(&self, u: &[f64]) -> Vec<f64> {
        self.tops.union.select(self.own, u)
    }
}

impl System {
    fn new(a: Csr) -> Self {
        Self { multigrid: Multigrid::new(a.view()), a: Balance::new(a.view()) }
    }

    /// Returns the squared residual that it started from.
    fn cycle(&mut self, b: &[f64], u: &mut [f64]) -> f64 {
        let mut residual = vec![0.0; u.len()];
        self.a.residual(b, u, &mut residual);
        self.multigrid.correct(&residual, u);
        squared_norm(&residual)
    }
}

fn in_order<T>(place: usize, own: T, others: impl Iterator<Item = T>) -> Vec<T> {
    let mut all = Vec::from_iter(others);
    all.insert(place, own);
    all
}
