//! A matrix applied as a water balance: `(A u)ᵢ = leakᵢ uᵢ + Σⱼ Aᵢⱼ (uⱼ − uᵢ)`, where the leak is the row's sum.
//!
//! The plain product rounds in proportion to the heads, and each error is water from nowhere, which a coarse solve
//! magnifies by the condition number. This form rounds in proportion to the flows.

use freewheel_numerics::Csr;

pub(super) struct Balance {
    a: Csr,
    row_sums: Vec<f64>,
    leaks: Vec<f64>,
}

impl Balance {
    pub fn new(a: Csr) -> Self {
        let row_sums = Vec::from_iter((0..a.height()).map(|i| a.row(i).1.iter().sum()));
        Self { leaks: row_sums.clone(), row_sums, a }
    }

    /// Without any added ground.
    pub fn matrix(&self) -> &Csr {
        &self.a
    }

    /// Adds `ground` to the diagonal that it was made with.
    pub fn set_ground(&mut self, ground: &[f64]) {
        self.leaks = self.row_sums.iter().zip(ground).map(|(sum, ground)| sum + ground).collect();
    }

    /// Row `i` of `A u`.
    #[inline]
    pub fn outflow(&self, i: usize, u: &[f64]) -> f64 {
        let here = u[i];
        self.a.entries(i).fold(self.leaks[i] * here, |sum, (j, value)| sum + value * (u[j] - here))
    }

    pub fn residual(&self, b: &[f64], u: &[f64], residual: &mut [f64]) {
        residual.iter_mut().zip(b).enumerate().for_each(|(i, (r, b))| *r = b - self.outflow(i, u));
    }

    pub fn diagonal(&self, i: usize) -> f64 {
        self.a.entries(i).find(|&(j, _)| j == i).map_or(0.0, |(_, value)| value)
    }
}
