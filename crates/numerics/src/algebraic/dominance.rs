//! Scales for the columns of an M-matrix under which its rows are diagonally dominant.
//!
//! Any `v` with `A v > 0` will do, so a rough solve for a positive right-hand side finds one. That solve needs a cycle,
//! and a cycle needs the scales. So, as in adaptive multigrid (Brezina et al., 2006), relaxation makes the first guess
//! and each hierarchy is used to find the scales for a better one.

use super::Multigrid;
use crate::{ConjugateResiduals, Csr, CsrView};

const FIRST_SWEEPS: usize = 12;
/// A trickle that keeps relaxation from draining the scales to nothing where a flow enters.
const TRICKLE: f64 = 1e-3;
const HIERARCHIES: usize = 3;
const STEPS: usize = 12;
/// A row counts as dominant if its other entries outweigh its diagonal by no more than this part.
const SLACK: f64 = 1e-6;
/// Failing that, nearly all must be within this.
const NEAR: f64 = 1e-3;

/// Improves a positive `guess`. The diagonal of `a` must be positive. `None` if it seems not to be an M-matrix.
pub fn dominating_scales(a: CsrView, guess: Vec<f64>, is_symmetric: bool) -> Option<Vec<f64>> {
    let n = a.height();
    let diagonal: Vec<f64> = (0..n).map(|i| a.entries(i).find(|&(j, _)| j == i).map_or(0.0, |(_, d)| d)).collect();
    let trickle: Vec<f64> = guess.iter().map(|guess| TRICKLE * guess).collect();
    let (mut scales, mut krylov) = (guess, ConjugateResiduals::default());
    (0..FIRST_SWEEPS).for_each(|_| relax(a, &diagonal, &trickle, &mut scales));

    for _ in 0..HIERARCHIES {
        let row_scale = |i: usize| if is_symmetric { scales[i] } else { (diagonal[i] * scales[i]).recip() };
        let mut scaled = Csr::with_capacity(n, n, a.nonzeros());
        for i in 0..n {
            a.entries(i).for_each(|(j, value)| scaled.push(j as u32, row_scale(i) * value * scales[j]));
            scaled.end_row();
        }
        let mut multigrid = Multigrid::knowing(scaled.view(), is_symmetric);
        let (mut z, mut r): (_, Vec<f64>) =
            (vec![0.0; n], (0..n).map(|i| row_scale(i) * diagonal[i] * scales[i]).collect());
        krylov.improve(scaled.view(), (&mut z, &mut r), (1e-3, STEPS), |r, z| multigrid.correct(r, z));

        // A hierarchy that is too poor can get the sign of the smoothest error wrong, and still find its shape.
        let source = scales.clone();
        scales.iter_mut().zip(z).for_each(|(scale, z)| *scale *= z.abs());
        (0..2).for_each(|_| relax(a, &diagonal, &source, &mut scales));
        let typical = scales.iter().sum::<f64>() / source.iter().sum::<f64>();
        scales.iter_mut().for_each(|scale| *scale /= typical);
        scales.iter().all(|scale| scale.is_normal()).then_some(())?;
        if (0..n).all(|i| a.dot(i, &scales) >= -SLACK * diagonal[i] * scales[i]) {
            return Some(scales);
        }
    }
    // Scales that are merely near are still far better than none.
    let outweighed = (0..n).filter(|&i| a.dot(i, &scales) < -NEAR * diagonal[i] * scales[i]).count();
    (outweighed <= n / 20).then_some(scales)
}

/// A symmetric Gauss-Seidel sweep on `A v = diagonal · source`, which keeps `v` positive.
fn relax(a: CsrView, diagonal: &[f64], source: &[f64], v: &mut [f64]) {
    for i in (0..a.height()).chain((0..a.height()).rev()) {
        v[i] = source[i] + (v[i] - a.dot(i, v) / diagonal[i]).max(0.0);
    }
}
