//! Methods that minimise the residual over a growing set of directions.

mod conjugate_residuals;
mod folding;
mod subspace;

pub use conjugate_residuals::ConjugateResiduals;
pub use subspace::{Absorbed, Subspace};

pub fn dot(a: &[f64], b: &[f64]) -> f64 {
    // Several sums at once, since one would wait for each addition in turn.
    let ((a, a_rest), (b, b_rest), mut sums) = (a.as_chunks::<8>(), b.as_chunks::<8>(), [0.0; 8]);
    a.iter().zip(b).for_each(|(a, b)| (0..8).for_each(|k| sums[k] += a[k] * b[k]));
    sums.into_iter().chain(a_rest.iter().zip(b_rest).map(|(a, b)| a * b)).sum()
}

fn add(y: &mut [f64], factor: f64, x: &[f64]) {
    y.iter_mut().zip(x).for_each(|(y, x)| *y += factor * x);
}
