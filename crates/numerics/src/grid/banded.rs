//! The direct solve at the bottom of a cycle. Numbered layer by layer, a grid of a few places is a narrow band however
//! many layers it has.

use super::{field::Extent, stencil::Stencil};

/// `L D Lᵀ` of a positive semidefinite matrix. Unknowns that add nothing to those before them come out as zero.
pub(super) struct Banded {
    extent: Extent,
    width: usize,
    /// Row `i` holds `1 / D[i]`, and then `L[i + k][i]` for `k` from 1.
    factors: Vec<f64>,
}

impl Banded {
    pub fn new(a: &Stencil<f64>) -> Self {
        let extent = a.extent();
        let (n, width) = (extent.cells(), (extent.rows + 1) * extent.columns + 2);
        let mut factors = vec![0.0; n * width];
        for (_, i, j, value) in a.stored() {
            let (i, j) = (by_layer(extent, i), by_layer(extent, j));
            factors[i.min(j) * width + i.abs_diff(j)] = value;
        }
        let diagonal: Vec<f64> = factors.iter().step_by(width).copied().collect();
        for (i, diagonal) in diagonal.into_iter().enumerate() {
            let (row, later) = factors[i * width..].split_at_mut(width);
            let inverse = if row[0] > 1e-14 * diagonal && row[0] > 0.0 { 1.0 / row[0] } else { 0.0 };
            for (k, other) in (1..width).zip(later.chunks_exact_mut(width)) {
                let multiplier = row[k] * inverse;
                other.iter_mut().zip(&row[k..]).for_each(|(entry, above)| *entry -= multiplier * above);
                row[k] = multiplier;
            }
            row[0] = inverse;
        }
        Self { extent, width, factors }
    }

    /// Both vectors are in the natural order.
    pub fn solve(&self, b: &[f64]) -> Vec<f64> {
        let mut y = vec![0.0; b.len() + self.width];
        b.iter().enumerate().for_each(|(i, &b)| y[by_layer(self.extent, i)] = b);
        let rows = self.factors.chunks_exact(self.width).enumerate();
        for (i, row) in rows.clone() {
            let here = y[i];
            y[i + 1..].iter_mut().zip(&row[1..]).for_each(|(y, l)| *y -= l * here);
        }
        for (i, row) in rows.rev() {
            y[i] = y[i] * row[0] - y[i + 1..].iter().zip(&row[1..]).map(|(y, l)| l * y).sum::<f64>();
        }
        (0..b.len()).map(|i| y[by_layer(self.extent, i)]).collect()
    }
}

fn by_layer(extent: Extent, natural: usize) -> usize {
    natural % extent.layers * extent.rows * extent.columns + natural / extent.layers
}
