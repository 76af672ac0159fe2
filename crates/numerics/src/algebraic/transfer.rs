//! The way between two levels: interpolation `P` up, restriction `Rᵀ` down, and the coarse matrix `Rᵀ A P`.
//!
//! For a symmetric matrix `R` is `P`. For any other it is the interpolation of `Aᵀ` from the same points (Dendy, 1983):
//! values come from upstream, and residuals go downstream. With `Pᵀ` in its place, cycles on transport diverge.

use super::{
    Interpolation, Strength,
    accumulator::Accumulator,
    interpolation::{SOURCES, SPARE_COLUMNS},
};
use crate::{Csr, CsrView};

/// Rows of A are visited too irregularly for the processor to foresee, so they are fetched this many visits ahead.
const LOOKAHEAD: usize = 24;

/// On a mesh, a coarse matrix has up to twice as many entries as the fine one.
const MOST_GROWTH: usize = 3;
const FREE_ENTRIES: usize = 20_000;

pub struct Transfer {
    pub interpolation: Interpolation,
    /// `R`, unless it is `P`.
    pub restriction: Option<Interpolation>,
}

impl Transfer {
    pub fn new(a: CsrView, strength: &Strength, is_coarse: &[bool]) -> Self {
        let transposed = strength.transposed.as_deref();
        let restriction = transposed.map(|(a, strength)| Interpolation::new(a.view(), strength, is_coarse));
        Self { interpolation: Interpolation::new(a, strength, is_coarse), restriction }
    }

    /// The transfer to a level with no points.
    pub fn none(height: usize) -> Self {
        Self { interpolation: Interpolation::injection(&vec![false; height]), restriction: None }
    }

    pub fn restriction(&self) -> &Interpolation {
        self.restriction.as_ref().unwrap_or(&self.interpolation)
    }

    /// `Rᵀ A P`, a row at a time and in double precision, with no product stored on the way.
    ///
    /// Columns of `a` past its last row are ignored. Empty rows cost next to nothing.
    pub fn galerkin(&self, a: CsrView) -> Csr {
        self.galerkin_within(a, usize::MAX).expect("there is no limit")
    }

    /// Gives up if the coarse matrix fills in, as it does where every point is a few steps from every other.
    pub fn sparse_galerkin(&self, a: CsrView) -> Option<Csr> {
        self.galerkin_within(a, MOST_GROWTH * a.nonzeros() + FREE_ENTRIES)
    }

    fn galerkin_within(&self, a: CsrView, most_entries: usize) -> Option<Csr> {
        let (p, height) = (&self.interpolation, a.height());
        let restriction = self.restriction().transposed((0..height).filter(|&i| a.starts[i] < a.starts[i + 1]));
        let (mut fine, mut coarse) = (Accumulator::new(a.width, 0), Accumulator::new(p.width(), SPARE_COLUMNS));
        let mut product = Csr::with_capacity(p.width(), p.width(), a.nonzeros() / 16);
        let mut upcoming = restriction.columns.iter().skip(LOOKAHEAD);
        for row in 0..p.width() {
            for (i, weight) in restriction.entries(row) {
                upcoming.next().inspect(|&&i| a.prefetch(i as usize));
                let mut batch = fine.batch(a.row(i).0.len());
                for (j, value) in a.entries(i) {
                    batch.add(j, f64::from(weight) * value);
                }
            }
            let mut batch = coarse.batch(SOURCES * fine.len());
            for (j, sum) in fine.drain() {
                if j < height {
                    batch.add_row(p, j, sum);
                }
            }
            drop(batch);
            product.make_room(coarse.len(), restriction.starts[row + 1] as usize, restriction.columns.len());
            product.push_wanted(coarse.len(), coarse.drain().map(|(k, sum)| (k as u32, sum, sum != 0.0)));
            product.end_row();
            (product.columns.len() <= most_entries).then_some(())?;
        }
        Some(product)
    }
}
