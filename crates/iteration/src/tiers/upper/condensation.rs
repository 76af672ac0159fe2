//! The upper levels of a multigrid cycle whose lower levels are somebody else's.
//!
//! A unit holds a part of a matrix. The points that it has in common with other units are *pinned*: their rows are
//! incomplete, so they are kept on every level and never smoothed. The *free* points are coarsened as usual. What is
//! left after a few levels is a small picture of the whole part, sharp along its borders and coarse within, as in the
//! full domain partitions of Mitchell (1998) and of Bank and Holst (2000). It takes no exchange to build.
//!
//! The cycle is in the full approximation form of Brandt (1977): what passes down is a right-hand side and what comes
//! back is a solution, never a correction. Both are states, so it does no harm to use them twice or not at all.

use freewheel_numerics::{
    Csr,
    algebraic::{Interpolation, Level, Strength, Transfer, coarsen},
};

use super::balance::Balance;

/// Coarsening stops at this many free points, or at...
const FEWEST_FREE: usize = 100;
/// ...this many for each pinned one, since fewer would hardly shrink the picture.
const FREE_FOR_EACH_PINNED: f64 = 0.25;
const SWEEPS: u32 = 2;

pub(super) struct Condensation {
    a: Balance,
    levels: Vec<Level>,
    /// The pinned points in the numbering of each level, and then in that of the kept points.
    pinned: Vec<Vec<u32>>,
    /// The points that are left after the last level, in order.
    kept: Vec<u32>,
}

impl Condensation {
    /// Also returns the Galerkin matrix on the kept points.
    pub fn new(a: Csr, is_pinned: &[bool], is_symmetric: bool) -> (Self, Csr) {
        let mut kept: Vec<u32> = (0..a.height() as u32).collect();
        let (mut levels, mut pinned, mut coarse) = (Vec::new(), Vec::new(), None);
        loop {
            let matrix: &Csr = coarse.as_ref().unwrap_or(&a);
            let is_pinned = |i: usize| is_pinned[kept[i] as usize];
            let here: Vec<u32> = (0..kept.len() as u32).filter(|&i| is_pinned(i as usize)).collect();
            let (free, enough) = (kept.len() - here.len(), FREE_FOR_EACH_PINNED * here.len() as f64);
            pinned.push(here);
            if free <= FEWEST_FREE.max(enough as usize) {
                break;
            }
            let held = with_identity_rows(matrix, is_pinned);
            let transposed = (!is_symmetric).then(|| with_identity_rows(&matrix.view().transpose(), is_pinned));
            let strength = Strength::of(held.view(), transposed);
            let mut is_coarse = coarsen(&strength, kept.len());
            if is_coarse.iter().filter(|&&is_coarse| is_coarse).count() * 10 > free * 9 {
                break;
            }
            pinned[levels.len()].iter().for_each(|&i| is_coarse[i as usize] = true);
            let transfer = Transfer::new(held.view(), &strength, &is_coarse);
            coarse = Some(transfer.galerkin(matrix.view()));
            kept = transfer.interpolation.points().iter().map(|&i| kept[i as usize]).collect();
            levels.push(Level::new(held.view(), transfer, SWEEPS));
        }
        let coarse = coarse.unwrap_or_else(|| a.clone());
        (Self { a: Balance::new(a), levels, pinned, kept }, coarse)
    }

    /// Whether no point is shared with another unit.
    pub fn is_whole(&self) -> bool {
        self.pinned[0].is_empty()
    }

    pub fn diagonals(&self, points: usize) -> Vec<f64> {
        (0..points).map(|i| self.a.diagonal(i)).collect()
    }

    /// For each kept point, the root of the sum of the squared diagonals that it gathers from.
    pub fn gathered_diagonals(&mut self, points: usize) -> Vec<f64> {
        let squares: Vec<f64> = self.diagonals(points).iter().map(|diagonal| diagonal.powi(2)).collect();
        self.descend(&squares, &vec![0.0; points]).0.into_iter().map(|sum| sum.abs().sqrt()).collect()
    }

    pub fn kept(&self) -> &[u32] {
        &self.kept
    }

    pub fn pinned_among_kept(&self) -> &[u32] {
        &self.pinned[self.levels.len()]
    }

    pub fn at_kept(&self, u: &[f64]) -> Vec<f64> {
        self.kept.iter().map(|&i| u[i as usize]).collect()
    }

    /// Returns `b − A u` restricted to the kept points, and its squared norm on the free ones.
    pub fn descend(&mut self, b: &[f64], u: &[f64]) -> (Vec<f64>, f64) {
        let mut coarse = vec![0.0; Interpolation::padded(self.kept.len())];
        let residual = &mut self.levels.first_mut().map_or(&mut coarse, |finest| &mut finest.residual)[..u.len()];
        self.a.residual(b, u, residual);
        let mut pinned = self.pinned[0].iter().peekable();
        let free = (0..).zip(&*residual).filter(|(i, _)| pinned.next_if_eq(&i).is_none());
        let residual_squared = free.map(|(_, r)| r * r).sum();
        Level::restrict(&mut self.levels, u.len(), &mut coarse);
        coarse.truncate(self.kept.len());
        (coarse, residual_squared)
    }

    /// Ends the cycle that [`Condensation::descend`] began, given the solution at the kept points.
    pub fn ascend(&mut self, solution: &[f64], u: &mut [f64]) {
        let correction: Vec<f64> = self.kept.iter().zip(solution).map(|(&i, value)| value - u[i as usize]).collect();
        // A pinned row is a row of the identity, so smoothing sets it to its residual.
        let last = &self.pinned[self.levels.len()];
        for (level, pinned) in self.levels.iter_mut().zip(&self.pinned) {
            pinned.iter().zip(last).for_each(|(&i, &k)| level.residual[i as usize] = correction[k as usize]);
        }
        Level::correct(&mut self.levels, &correction, u);
    }
}

fn with_identity_rows(a: &Csr, is_replaced: impl Fn(usize) -> bool) -> Csr {
    let mut result = Csr::with_capacity(a.width, a.height(), a.values.len());
    for i in 0..a.height() {
        let (columns, values) = if is_replaced(i) { (&[i as u32][..], &[1.0][..]) } else { a.row(i) };
        result.columns.extend_from_slice(columns);
        result.values.extend_from_slice(values);
        result.end_row();
    }
    result
}
