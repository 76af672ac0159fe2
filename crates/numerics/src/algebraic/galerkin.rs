//! The coarse matrix `Pᵀ A P`, a row at a time and in double precision, with no product stored on the way.

use super::{Interpolation, accumulator::Accumulator, interpolation::SOURCES};
use crate::{Csr, CsrView};

impl Interpolation {
    /// Columns of `a` past its last row are ignored. Empty rows cost next to nothing.
    pub fn galerkin(&self, a: CsrView) -> Csr {
        let height = a.height();
        let restriction = self.transposed((0..height).filter(|&i| a.starts[i] < a.starts[i + 1]));
        let (mut fine, mut coarse) = (Accumulator::new(height), Accumulator::new(self.padded_width()));
        let mut product = Csr::with_capacity(self.width(), self.width(), 2 * a.nonzeros());
        for row in 0..self.width() {
            for (i, weight) in restriction.entries(row) {
                let terms = a.entries(i).filter(|&(j, _)| j < height).map(|(j, value)| (j, f64::from(weight) * value));
                fine.add(a.row(i).0.len(), terms);
            }
            let bound = SOURCES * fine.len();
            coarse.add(bound, fine.drain().flat_map(|(j, sum)| self.words(j).map(|(k, weight)| (k, sum * weight))));

            let mut end = product.columns.len();
            product.columns.resize(end + coarse.len(), 0);
            product.values.resize(end + coarse.len(), 0.0);
            for (column, sum) in coarse.drain() {
                (product.columns[end], product.values[end]) = (column as u32, sum);
                end += usize::from((sum != 0.0) & (column < self.width()));
            }
            product.columns.truncate(end);
            product.values.truncate(end);
            product.end_row();
        }
        product
    }
}
