//! Gaussian elimination for the last few unknowns of a hierarchy.

use crate::CsrView;

/// A pivot this small, in a row whose largest entry was 1, is rounding: that part of the system is tied to nothing.
const SINGULAR: f64 = 1e-13;

pub(super) struct Dense {
    /// L and U by rows, in the order of elimination, with each pivot inverted. A singular one gets 0.
    factors: Vec<Vec<f64>>,
    /// The row of the matrix that each came from, and its scale.
    origins: Vec<(usize, f64)>,
}

impl Dense {
    /// Of `a` with `ground` added to its diagonal, if that is not empty. Columns past the last row are ignored.
    pub fn new(a: CsrView, ground: &[f64]) -> Self {
        let n = a.height();
        let (mut factors, mut origins) = (vec![vec![0.0; n]; n], Vec::with_capacity(n));
        for (i, row) in factors.iter_mut().enumerate() {
            let ground = ground.get(i).copied().unwrap_or(0.0);
            let scale =
                1.0 / a.entries(i).fold(ground.max(f64::MIN_POSITIVE), |largest, (_, value)| largest.max(value.abs()));
            a.entries(i).filter(|&(j, _)| j < n).for_each(|(j, value)| row[j] = scale * value);
            row[i] += scale * ground;
            origins.push((i, scale));
        }
        for k in 0..n {
            let best = (k..n).max_by(|&i, &j| factors[i][k].abs().total_cmp(&factors[j][k].abs())).unwrap_or(k);
            factors.swap(k, best);
            origins.swap(k, best);
            let (pivot, below) = factors[k..].split_first_mut().expect("k is a row");
            pivot[k] = if pivot[k].abs() > SINGULAR { 1.0 / pivot[k] } else { 0.0 };
            for row in below {
                row[k] *= pivot[k];
                let factor = row[k];
                row[k + 1..].iter_mut().zip(&pivot[k + 1..]).for_each(|(value, above)| *value -= factor * above);
            }
        }
        Self { factors, origins }
    }

    pub fn solve(&self, r: &[f64]) -> Vec<f64> {
        let dot = |a: &[f64], b: &[f64]| a.iter().zip(b).map(|(a, b)| a * b).sum::<f64>();
        let mut z = Vec::with_capacity(self.factors.len());
        for (row, &(origin, scale)) in self.factors.iter().zip(&self.origins) {
            z.push(scale * r[origin] - dot(row, &z));
        }
        for (k, row) in self.factors.iter().enumerate().rev() {
            z[k] = (z[k] - dot(&row[k + 1..], &z[k + 1..])) * row[k];
        }
        z
    }
}
