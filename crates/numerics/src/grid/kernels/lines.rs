//! The tridiagonal systems of vertical lines, all of a run's side by side.

use std::array;

use crate::grid::{kernels::vectorised, storage::LANES};

/// A sum that is less than this fraction of the diagonal is rounding noise.
pub(crate) const NOISE: f64 = 1e-12;

/// A cell whose pivot is lost in rounding, or in the range of single precision, is left alone.
#[inline(always)]
pub(crate) fn inverse(pivot: f64, diagonal: f64) -> f64 {
    if pivot > NOISE * diagonal && pivot > 1e-30 { 1.0 / pivot } else { 0.0 }
}

/// Runs `step` on each layer but the first, with the one above it. The two are indexed by the same lane.
#[inline(always)]
fn downwards(run: &mut [f64], stride: usize, mut step: impl FnMut(&mut [f64], &[f64], usize)) {
    for start in (stride..run.len()).step_by(stride) {
        let (above, rest) = run.split_at_mut(start);
        step(&mut rest[..stride], &above[start - stride..], start);
    }
}

#[inline(always)]
pub(crate) fn upwards(run: &mut [f64], stride: usize, mut step: impl FnMut(&mut [f64], &[f64], usize)) {
    for start in (0..run.len() - stride).step_by(stride).rev() {
        let (upper, below) = run.split_at_mut(start + stride);
        step(&mut upper[start..], &below[..stride], start);
    }
}

/// [`solve_lines`] for the lines at some places in each layer, `N` at a time.
#[inline(always)]
fn solve_lines_in<const WHOLE: bool, const N: usize>(
    x: &mut [f32],
    r: &mut [f32],
    below: &[f32],
    inverse_pivots: &[f32],
    omega: f32,
    stride: usize,
    places: std::ops::Range<usize>,
) {
    let n = r.len();
    let (x, below, inverse_pivots) = (&mut x[..n], &below[..n], &inverse_pivots[..n]);
    fn read<const N: usize>(run: &[f32], start: usize) -> [f32; N] {
        *run[start..].first_chunk().expect("a layer holds whole vectors")
    }
    for top in places.step_by(N) {
        let (mut start, mut carried) = (top, [0.0; N]);
        while start < n {
            let (here, coupling, inverse) =
                (read::<N>(r, start), read::<N>(below, start), read::<N>(inverse_pivots, start));
            let y: [f32; N] = array::from_fn(|k| (here[k] - carried[k]) * inverse[k]);
            r[start..start + N].copy_from_slice(&y);
            (carried, start) = (array::from_fn(|k| coupling[k] * y[k]), start + stride);
        }
        let mut y = [0.0; N];
        while start > top {
            start -= stride;
            let (here, coupling, inverse) =
                (read::<N>(r, start), read::<N>(below, start), read::<N>(inverse_pivots, start));
            y = array::from_fn(|k| here[k] - coupling[k] * inverse[k] * y[k]);
            let old = read::<N>(x, start);
            let replaced = |k: usize| if WHOLE && inverse[k] != 0.0 { old[k] } else { 0.0 };
            x[start..start + N].copy_from_slice(&array::from_fn::<_, N, _>(|k| old[k] + omega * (y[k] - replaced(k))));
        }
    }
}

vectorised! {
    /// The inverse pivots of each vertical line in a run.
    pub(crate) fn factor_lines(inverse_pivots: &mut [f64], diagonal: &[f64], below: &[f64], stride: usize) {
        for (top, &diagonal) in inverse_pivots.iter_mut().zip(&diagonal[..stride]) {
            *top = inverse(diagonal, diagonal);
        }
        downwards(inverse_pivots, stride, |here, above, start| {
            let entries = diagonal[start..].iter().zip(&below[start - stride..]);
            for ((here, above), (&diagonal, coupling)) in here.iter_mut().zip(above).zip(entries) {
                *here = inverse(diagonal - coupling * coupling * above, diagonal);
            }
        });
    }

    /// `f = −T⁻¹ f`.
    pub(crate) fn solve_negated(f: &mut [f64], below: &[f64], inverse_pivots: &[f64], stride: usize) {
        f[..stride].iter_mut().zip(inverse_pivots).for_each(|(f, inverse)| *f *= -inverse);
        downwards(f, stride, |here, above, start| {
            let factors = inverse_pivots[start..].iter().zip(&below[start - stride..]);
            for ((here, above), (inverse, coupling)) in here.iter_mut().zip(above).zip(factors) {
                *here = -(*here + coupling * above) * inverse;
            }
        });
        upwards(f, stride, |here, next, start| {
            let factors = inverse_pivots[start..].iter().zip(&below[start..]);
            for ((here, next), (inverse, coupling)) in here.iter_mut().zip(next).zip(factors) {
                *here -= coupling * inverse * next;
            }
        });
    }

    /// Solves `T y = r` for the symmetric tridiagonal `T` of each vertical line in a run, and spoils `r`. Then
    /// `x += ω (y − x)` if `y` is a `WHOLE` new value, and `x += ω y` if it is a correction.
    pub(crate) fn solve_lines<const WHOLE: bool>(
        x: &mut [f32],
        r: &mut [f32],
        below: &[f32],
        inverse_pivots: &[f32],
        omega: f32,
        stride: usize,
    ) {
        let wide = stride - stride % (2 * LANES);
        solve_lines_in::<WHOLE, { 2 * LANES }>(x, r, below, inverse_pivots, omega, stride, 0..wide);
        if wide < stride {
            solve_lines_in::<WHOLE, LANES>(x, r, below, inverse_pivots, omega, stride, wide..stride);
        }
    }
}
