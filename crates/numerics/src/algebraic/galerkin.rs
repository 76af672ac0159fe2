//! The coarse matrix `Pᵀ A P`, a row at a time and in double precision, with no product stored on the way.

use super::{
    Interpolation,
    accumulator::Accumulator,
    interpolation::{SOURCES, SPARE_COLUMNS},
};
use crate::{Csr, CsrView};

/// Rows of A are visited too irregularly for the processor to foresee, so they are fetched this many visits ahead.
const LOOKAHEAD: usize = 24;

impl Interpolation {
    /// Columns of `a` past its last row are ignored. Empty rows cost next to nothing.
    pub fn galerkin(&self, a: CsrView) -> Csr {
        let height = a.height();
        let restriction = self.transposed((0..height).filter(|&i| a.starts[i] < a.starts[i + 1]));
        let (mut fine, mut coarse) = (Accumulator::new(a.width, 0), Accumulator::new(self.width(), SPARE_COLUMNS));
        let mut product = Csr::with_capacity(self.width(), self.width(), 2 * a.nonzeros());
        let mut upcoming = restriction.columns.iter().skip(LOOKAHEAD);
        for row in 0..self.width() {
            for (i, weight) in restriction.entries(row) {
                upcoming.next().inspect(|&&i| a.prefetch(i as usize));
                fine.add(a.row(i).0.len(), a.entries(i).map(|(j, value)| [(j, f64::from(weight) * value)]));
            }
            let bound = SOURCES * fine.len();
            let inside = fine.drain().filter(|&(j, _)| j < height);
            coarse.add(bound, inside.map(|(j, sum)| self.words(j).map(|(k, weight)| (k, sum * weight))));
            product.push_wanted(coarse.len(), coarse.drain().map(|(k, sum)| (k as u32, sum, sum != 0.0)));
            product.end_row();
        }
        product
    }
}
