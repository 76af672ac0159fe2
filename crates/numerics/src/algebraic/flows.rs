//! A matrix that is only ever applied to a correction, in a third of the memory if it is symmetric.
//!
//! It is kept as flows between pairs of points, `Σ_j a_ij (z_j − z_i)`, and a leak from each, its row's sum. The flows'
//! weights can then be rounded to single precision: a constant still causes none, however strong the couplings, and
//! what leaves one point still reaches the other.

use crate::{Csr, CsrView};

pub struct Flows {
    /// The flows, in units of the largest. If `is_mirrored`, only those to earlier points.
    weights: Csr<f32>,
    unit: f64,
    leaks: Vec<f64>,
    is_mirrored: bool,
}

impl Flows {
    pub fn new(a: CsrView, is_symmetric: bool) -> Self {
        let couplings = |i: usize| a.entries(i).filter(move |&(j, _)| j != i);
        let largest =
            |largest: f64, (_, value): (usize, f64)| if value.abs() > largest { value.abs() } else { largest };
        let unit = (0..a.height()).flat_map(couplings).fold(f64::MIN_POSITIVE, largest);
        let longest = (0..a.height()).map(|i| a.row(i).0.len()).max().unwrap_or(0);
        let entries = a.nonzeros() / if is_symmetric { 2 } else { 1 } + longest;
        let (mut weights, mut leaks) =
            (Csr::with_capacity(a.width, a.height(), entries), Vec::with_capacity(a.height()));
        for i in 0..a.height() {
            let weight =
                |(j, value)| (j as u32, (value * unit.recip()) as f32, if is_symmetric { j < i } else { j != i });
            weights.push_wanted(a.row(i).0.len(), a.entries(i).map(weight));
            weights.end_row();
            leaks.push(a.row(i).1.iter().sum());
        }
        Self { weights, unit, leaks, is_mirrored: is_symmetric }
    }

    /// `r −= A z`.
    pub fn subtract(&self, z: &[f64], r: &mut [f64]) {
        for (i, leak) in self.leaks.iter().enumerate() {
            let mut total = leak * z[i];
            for (j, weight) in self.weights.entries(i) {
                let flow = self.unit * f64::from(weight) * (z[j] - z[i]);
                total += flow;
                if self.is_mirrored {
                    r[j] += flow;
                }
            }
            r[i] -= total;
        }
    }
}
