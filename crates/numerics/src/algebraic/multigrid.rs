//! A whole hierarchy for one matrix, and its V-cycle.

use super::{
    Interpolation, Level, Strength, Transfer, coarsen,
    dense::Dense,
    is_dominant,
    stiffening::{self, Link},
};
use crate::{Csr, CsrView};

/// A level this small is solved exactly.
const DENSE_ROWS: usize = 100;
/// A level that keeps more than this part of its points is not worth having.
const SLOWEST_COARSENING: f64 = 0.9;
/// Rows that differ from their columns by less than this part of their size count as symmetric.
const SKEW: f64 = 1e-5;
/// On the first levels one sweep does as well as three. On the small ones more are cheap, and do help.
const SWEEPS: [u32; 3] = [1, 2, 3];

pub struct Multigrid {
    /// The sign of each row's diagonal. The hierarchy is that of the matrix with every diagonal made positive.
    signs: Vec<f32>,
    levels: Vec<Level>,
    bottom_matrix: Csr,
    /// The same with any added links.
    stiffened: Option<Box<Csr>>,
    bottom: Dense,
    bottom_residual: Vec<f64>,
}

impl Multigrid {
    /// Columns past the last row are ignored: the correction is 0 there.
    pub fn new(a: CsrView) -> Self {
        Self::knowing(a, is_nearly_symmetric(a))
    }

    pub fn knowing(a: CsrView, is_symmetric: bool) -> Self {
        Self::build(a, is_symmetric, |_| true).expect("every level is allowed")
    }

    /// Gives up unless each level's matrix `may_descend`.
    pub fn if_allowed(a: CsrView, may_descend: impl Fn(CsrView) -> bool) -> Option<Self> {
        may_descend(a).then(|| Self::build(a, is_nearly_symmetric(a), may_descend))?
    }

    fn build(a: CsrView, is_symmetric: bool, may_descend: impl Fn(CsrView) -> bool) -> Option<Self> {
        let sign = |i| if a.entries(i).any(|(j, value)| j == i && value < 0.0) { -1.0 } else { 1.0 };
        let signs: Vec<f32> = (0..a.height()).map(sign).collect();
        let is_ready = a.width == a.height() && signs.iter().all(|&sign| sign > 0.0);
        let mut matrix = (!is_ready).then(|| square_and_signed(a, &signs));
        let mut levels = Vec::new();
        loop {
            let a = matrix.as_ref().map_or(a, Csr::view);
            let height = a.height();
            if height <= DENSE_ROWS {
                let bottom_residual = vec![0.0; Interpolation::padded(height)];
                let (bottom, bottom_matrix) = (Dense::new(a, &[]), square_and_signed(a, &vec![1.0; height]));
                return Some(Self { signs, levels, bottom_matrix, stiffened: None, bottom, bottom_residual });
            }
            may_descend(a).then_some(())?;
            let (transfer, coarse) = descend(a, is_symmetric).unwrap_or_else(|| (Transfer::none(height), Csr::new(0)));
            let sweeps = SWEEPS[levels.len().min(SWEEPS.len() - 1)];
            levels.push(Level::new(a, transfer, sweeps));
            matrix = Some(coarse);
        }
    }

    /// Adds `links` to the matrix that it was built from, which must be symmetric, from when the ground is next set.
    pub fn set_links(&mut self, links: Vec<Link>) {
        let links = stiffening::matrix(&Level::set_links(&mut self.levels, links), self.bottom_matrix.height());
        self.stiffened = Some(self.bottom_matrix.view().sum(links.view()).into());
    }

    /// Makes it a hierarchy of the matrix that it was built from, with `ground` added to a diagonal that is positive.
    pub fn set_ground(&mut self, ground: Vec<f64>) {
        self.bottom = Dense::new(
            self.stiffened.as_deref().unwrap_or(&self.bottom_matrix).view(),
            &Level::set_ground(&mut self.levels, &ground),
        );
    }

    /// One cycle on `A z = r`, from zero: adds `z` to `x`. It is linear in `r` to single precision, but not symmetric.
    pub fn correct(&mut self, r: &[f64], x: &mut [f64]) {
        let finest = self.levels.first_mut().map_or(&mut self.bottom_residual, |level| &mut level.residual);
        finest.iter_mut().zip(r).zip(&self.signs).for_each(|((signed, r), &sign)| *signed = f64::from(sign) * r);
        Level::restrict(&mut self.levels, &mut self.bottom_residual);
        Level::correct(&mut self.levels, &self.bottom.solve(&self.bottom_residual), &mut x[..self.signs.len()]);
    }

    /// One cycle on `A z = r`, from zero.
    pub fn cycle(&mut self, r: &[f64], z: &mut [f64]) {
        z[..self.signs.len()].fill(0.0);
        self.correct(r, z);
    }

    /// How many points each level has, but for the last.
    pub fn sizes(&self) -> Vec<usize> {
        self.levels.iter().map(Level::height).collect()
    }
}

/// The next level down, unless none is needed or none would be worth its cost.
fn descend(a: CsrView, is_symmetric: bool) -> Option<(Transfer, Csr)> {
    (!is_dominant(a, is_symmetric)).then_some(())?;
    let strength = Strength::of(a, (!is_symmetric).then(|| a.transpose()));
    let is_coarse = coarsen(&strength, a.height());
    let kept = is_coarse.iter().filter(|&&is_coarse| is_coarse).count();
    (kept as f64 <= SLOWEST_COARSENING * a.height() as f64).then_some(())?;
    let transfer = Transfer::new(a, &strength, &is_coarse);
    drop(strength);
    transfer.sparse_galerkin(a).map(|coarse| (transfer, coarse))
}

fn square_and_signed(a: CsrView, signs: &[f32]) -> Csr {
    let mut matrix = Csr::with_capacity(a.height(), a.height(), a.nonzeros());
    for (i, &sign) in signs.iter().enumerate() {
        let entries = a.entries(i).map(|(j, value)| (j as u32, f64::from(sign) * value, j < a.height()));
        matrix.push_wanted(a.row(i).0.len(), entries);
        matrix.end_row();
    }
    matrix
}

/// Compares `A w` with `Aᵀ w`, for a vector `w` with no pattern.
fn is_nearly_symmetric(a: CsrView) -> bool {
    let w = |i: usize| f64::from((i as u32).wrapping_mul(0x9E37_79B9)) / f64::from(u32::MAX);
    let mut skews = vec![0.0; a.height()];
    for i in 0..a.height() {
        for (j, value) in a.entries(i).filter(|&(j, _)| j < a.height()) {
            skews[i] += value * w(j);
            skews[j] -= value * w(i);
        }
    }
    (0..a.height()).all(|i| skews[i].abs() <= SKEW * a.row(i).1.iter().map(|value| value.abs()).sum::<f64>())
}
