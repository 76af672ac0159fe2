//! Newton's step on an excerpt: a linear system that need not be symmetric, and may be all but singular.
//!
//! Each serves for one step, so the set-up must be cheap. Everything is in double precision: a stack of dry cells is tied within
//! itself 1e12 times as hard as to anything else.

use super::flows::Flows;

/// A solve ends once this part of the residual is left.
const LINEAR_REDUCTION: f64 = 0.1;
/// This part of the fill that a factorisation drops is taken off the pivots, so that it nearly conserves water (Gustafsson, 1978).
const COMPENSATION: f64 = 0.95;

/// A row's links to those before it, or to those after it: in its column, along x and along y.
#[derive(Clone, Copy, Default)]
struct Links {
    pulls: [f64; 3],
    others: [u32; 2],
}

/// The first row is nobody's, and stands for the rim too.
#[derive(Default)]
pub(super) struct Linear {
    factors: Factors,
    vectors: [Vec<f64>; 7],
}

/// The matrix, with the pivots of its incomplete factors, whose other entries are its own.
#[derive(Default)]
struct Factors {
    before: Vec<Links>,
    after: Vec<Links>,
    diagonal: Vec<f64>,
    inverse_pivots: Vec<f64>,
}

impl Linear {
    /// A pond that has yet to reach its outlet would rise without limit. So each row is held by its residual over the `radius`, which
    /// bounds the step by about that, and vanishes at the answer. Returns the imbalance that rounding alone would leave.
    pub fn factor(&mut self, flows: &Flows, radius: f64) -> f64 {
        let (Factors { before, after, diagonal, inverse_pivots }, end) =
            (&mut self.factors, flows.excerpt.free_rows.end);
        [&mut *before, after].into_iter().for_each(|links| links.resize(end, Links::default()));
        [&mut *diagonal, inverse_pivots].into_iter().for_each(|values| values.resize(end, 0.0));
        // For each row, the sum of the entries that later rows have for it.
        let (later, mut rounding, hold) = (&mut self.vectors[0], 0.0, radius.recip());
        later.resize(end, 0.0);
        for i in 1..end {
            let [north, west, east, south] = flows.excerpt.beside[i].map(|it| if (it as usize) < end { it } else { 0 });
            let of = |other: u32, pull: f64| if other == 0 { 0.0 } else { pull };
            let (faces, [above, below]) = (&flows.faces, [flows.below(i - 1), flows.below(i)]);
            let from = [faces[west as usize][0].pulls[0], faces[north as usize][1].pulls[0]];
            before[i] = Links { pulls: [above, from[0], from[1]], others: [west, north] };
            let [to_east, to_south] = faces[i].map(|face| face.pulls);
            after[i] = Links { pulls: [below, of(east, to_east[1]), of(south, to_south[1])], others: [east, south] };
            later[i] = below + of(east, to_east[0]) + of(south, to_south[0]);
            let slope = flows.sideways_slope(i) + (above + below);
            rounding += slope * flows.height(i);
            diagonal[i] = slope + flows.residuals[i].abs() * hold;
            let eliminated = |k: usize, j: usize| {
                let pull = before[i].pulls[k];
                (pull + COMPENSATION * (later[j] - pull)) * after[j].pulls[k] * inverse_pivots[j]
            };
            let pivot =
                diagonal[i] - eliminated(2, north as usize) - eliminated(1, west as usize) - eliminated(0, i - 1);
            inverse_pivots[i] = pivot.max(f64::EPSILON * diagonal[i]).recip();
        }
        f64::EPSILON / 4.0 * rounding
    }

    /// Stabilised biconjugate gradients (van der Vorst, 1992). Leaves the iterate whose residuals have the least sum of sizes.
    pub fn solve(&mut self, b: &[f64], most_steps: usize, best: &mut Vec<f64>) {
        let (factors, b) = (&self.factors, &b[..self.factors.diagonal.len()]);
        for vector in self.vectors.iter_mut().chain([&mut *best]) {
            vector.clear();
            vector.resize(b.len(), 0.0);
        }
        let [shadow, r, p, x, z, v, t] = self.vectors.each_mut().map(|vector| &mut vector[..]);
        // In these units no product overflows.
        let unit = size(&b[1..]);
        shadow.iter_mut().zip(b).skip(1).for_each(|(shadow, b)| *shadow = b / unit);
        r.copy_from_slice(shadow);
        p.copy_from_slice(shadow);
        let (mut rho, mut least) = (dot(shadow, shadow), f64::INFINITY);
        let mut is_solved = |x: &[f64], r: &[f64]| {
            let left = size(r);
            if left < least {
                least = left;
                best.iter_mut().zip(x).for_each(|(best, x)| *best = unit * x);
            }
            !(left > LINEAR_REDUCTION)
        };
        for _ in 0..most_steps {
            factors.precondition_and_multiply(p, z, v);
            let alpha = rho / dot(shadow, v);
            add(x, alpha, z);
            add(r, -alpha, v);
            if is_solved(x, r) {
                break;
            }
            factors.precondition_and_multiply(r, z, t);
            let omega = dot(t, r) / dot(t, t).max(f64::MIN_POSITIVE);
            add(x, omega, z);
            add(r, -omega, t);
            if is_solved(x, r) {
                break;
            }
            let former_rho = std::mem::replace(&mut rho, dot(shadow, r));
            let beta = rho / former_rho * (alpha / omega);
            p.iter_mut().zip(&*r).zip(&*v).for_each(|((p, r), v)| *p = r + beta * (*p - omega * v));
        }
    }
}

impl Factors {
    /// `z = (L U)⁻¹ r`, and `image = A z`.
    fn precondition_and_multiply(&self, r: &[f64], z: &mut [f64], image: &mut [f64]) {
        let end = r.len();
        let (before, after, pivots, diagonal) =
            (&self.before[..end], &self.after[..end], &self.inverse_pivots[..end], &self.diagonal[..end]);
        let (z, image) = (&mut z[..end], &mut image[..end]);
        let beside = |Links { pulls, others }: &Links, z: &[f64]| {
            pulls[2] * z[others[1] as usize] + pulls[1] * z[others[0] as usize]
        };
        let mut last = 0.0;
        for i in 1..end {
            last = (r[i] + beside(&before[i], z)) * pivots[i] + before[i].pulls[0] * pivots[i] * last;
            z[i] = last;
        }
        last = 0.0;
        for i in (1..end).rev() {
            let (sideways, pull) = (beside(&after[i], z), after[i].pulls[0]);
            image[i] = sideways + pull * last;
            last = (z[i] + sideways * pivots[i]) + pull * pivots[i] * last;
            z[i] = last;
        }
        for i in 1..end {
            image[i] = diagonal[i] * z[i] - image[i] - beside(&before[i], z) - before[i].pulls[0] * z[i - 1];
        }
    }
}

fn dot(a: &[f64], b: &[f64]) -> f64 {
    sum_of(a, b, |a, b| a * b)
}

fn size(r: &[f64]) -> f64 {
    sum_of(r, r, |r, _| r.abs())
}

/// In several partial sums, so that none waits for the last.
#[inline(always)]
fn sum_of(a: &[f64], b: &[f64], term: impl Fn(f64, f64) -> f64) -> f64 {
    let ((a, rest_of_a), (b, rest_of_b)) = (a.as_chunks::<8>(), b.as_chunks::<8>());
    let sums = a.iter().zip(b).fold([0.0; 8], |sums, (a, b)| std::array::from_fn(|k| sums[k] + term(a[k], b[k])));
    rest_of_a.iter().zip(rest_of_b).map(|(&a, &b)| term(a, b)).chain(sums).sum()
}

fn add(to: &mut [f64], factor: f64, v: &[f64]) {
    to.iter_mut().zip(v).for_each(|(to, v)| *to += factor * v);
}
