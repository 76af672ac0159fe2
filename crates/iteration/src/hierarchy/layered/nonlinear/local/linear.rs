//! Linear systems of seven-point stencils that need not be symmetric, and may be all but singular.
//!
//! Each serves for one step of Newton's method, so the set-up must be cheap. Everything is in double precision: a stack of dry
//! cells is tied within itself 1e12 times as hard as to anything else.

use freewheel_model::Stencil;

/// Places in a stencil. The face opposite to `k` is `6 − k`.
const ABOVE: usize = 2;
pub(super) const OWN: usize = 3;
const BELOW: usize = 4;
pub(super) const SIDEWAYS: [usize; 4] = [0, 1, 5, 6];

/// A solve ends once this part of the residual is left, or after so many steps.
const LINEAR_REDUCTION: f64 = 0.01;
const MOST_LINEAR_STEPS: usize = 40;
/// This part of the fill that a factorisation drops is taken off the pivots, so that it nearly conserves water (Gustafsson, 1978).
const COMPENSATION: f64 = 0.95;

/// Solves one column's equations with all its neighbours held. The solution replaces `b`, and the pivots the diagonal.
pub(super) fn solve_column(a: &mut [Stencil], b: &mut [f64]) {
    for i in 1..b.len() {
        let factor = a[i][ABOVE] / a[i - 1][OWN];
        a[i][OWN] -= factor * a[i - 1][BELOW];
        b[i] -= factor * b[i - 1];
    }
    let mut below = 0.0;
    for (b, a) in b.iter_mut().zip(a).rev() {
        *b = (*b - a[BELOW] * below) / a[OWN];
        below = *b;
    }
}

pub(super) struct Matrix<'a> {
    stencils: Vec<Stencil>,
    neighbours: &'a [[u32; 7]],
    /// Of the incomplete factors, whose other entries are the matrix's own.
    inverse_pivots: Vec<f64>,
}

impl<'a> Matrix<'a> {
    /// The rows across the first three faces come earlier. A face whose neighbour is the row itself leads to a value that is held.
    pub fn new(mut stencils: Vec<Stencil>, neighbours: &'a [[u32; 7]]) -> Self {
        for (stencil, neighbours) in stencils.iter_mut().zip(neighbours) {
            (0..7).filter(|&k| k != OWN && neighbours[k] == neighbours[OWN]).for_each(|k| stencil[k] = 0.0);
        }
        // For each row, the sum of the entries that later rows have for it.
        let mut later = vec![0.0; stencils.len()];
        for (stencil, neighbours) in stencils.iter().zip(neighbours) {
            (0..OWN).for_each(|k| later[neighbours[k] as usize] += stencil[k]);
        }
        let mut inverse_pivots = vec![0.0; stencils.len()];
        for (i, (stencil, neighbours)) in stencils.iter().zip(neighbours).enumerate() {
            let eliminated = (0..OWN).map(|k| {
                let j = neighbours[k] as usize;
                (stencil[k] + COMPENSATION * (later[j] - stencil[k])) * inverse_pivots[j] * stencils[j][6 - k]
            });
            inverse_pivots[i] = (stencil[OWN] - eliminated.sum::<f64>()).max(f64::EPSILON * stencil[OWN]).recip();
        }
        Self { stencils, neighbours, inverse_pivots }
    }

    /// Stabilised biconjugate gradients (van der Vorst, 1992). Returns the iterate whose residuals have the least sum of sizes.
    pub fn solve(&self, b: &[f64]) -> Vec<f64> {
        let dot = |a: &[f64], b: &[f64]| a.iter().zip(b).map(|(a, b)| a * b).sum::<f64>();
        let add = |to: &mut [f64], factor: f64, v: &[f64]| to.iter_mut().zip(v).for_each(|(to, v)| *to += factor * v);
        let size = |r: &[f64]| r.iter().map(|r| r.abs()).sum::<f64>();
        // In these units no product overflows.
        let unit = size(b);
        let shadow = Vec::from_iter(b.iter().map(|b| b / unit));
        let [mut x, mut best, mut z, mut v, mut t] = std::array::from_fn(|_| vec![0.0; b.len()]);
        let (mut r, mut p, mut rho, mut least) = (shadow.clone(), shadow.clone(), dot(&shadow, &shadow), f64::INFINITY);
        for _ in 0..MOST_LINEAR_STEPS {
            self.precondition_and_multiply(&p, &mut z, &mut v);
            let alpha = rho / dot(&shadow, &v);
            add(&mut x, alpha, &z);
            add(&mut r, -alpha, &v);
            self.precondition_and_multiply(&r, &mut z, &mut t);
            let omega = dot(&t, &r) / dot(&t, &t).max(f64::MIN_POSITIVE);
            add(&mut x, omega, &z);
            add(&mut r, -omega, &t);
            let left = size(&r);
            if left < least {
                least = left;
                best.iter_mut().zip(&x).for_each(|(best, x)| *best = unit * x);
            }
            if !(left > LINEAR_REDUCTION) {
                break;
            }
            let former_rho = std::mem::replace(&mut rho, dot(&shadow, &r));
            let beta = rho / former_rho * (alpha / omega);
            p.iter_mut().zip(&r).zip(&v).for_each(|((p, r), v)| *p = r + beta * (*p - omega * v));
        }
        best
    }

    /// `z = (L U)⁻¹ r`, and `image = A z`.
    fn precondition_and_multiply(&self, r: &[f64], z: &mut [f64], image: &mut [f64]) {
        let part = |i: usize, faces: [usize; 3], z: &[f64]| -> f64 {
            faces.iter().map(|&k| self.stencils[i][k] * z[self.neighbours[i][k] as usize]).sum()
        };
        for i in 0..r.len() {
            z[i] = (r[i] - part(i, [0, 1, 2], z)) * self.inverse_pivots[i];
        }
        for i in (0..r.len()).rev() {
            image[i] = part(i, [6, 5, 4], z);
            z[i] -= image[i] * self.inverse_pivots[i];
        }
        for i in 0..r.len() {
            image[i] += self.stencils[i][OWN] * z[i] + part(i, [0, 1, 2], z);
        }
    }
}
