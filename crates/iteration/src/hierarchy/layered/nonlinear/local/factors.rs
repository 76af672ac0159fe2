//! The true derivatives of an excerpt, which need not be symmetric and may be all but singular, with their incomplete factors.
//!
//! They serve for one step, so the set-up must be cheap. Everything is in double precision: a stack of dry cells is tied within
//! itself 1e12 times as hard as to anything else.

use freewheel_groundwater::laws::lesser;

use super::{
    bodies::{Cells, Link},
    flows::Flows,
};

/// This part of the fill that a factorisation drops is taken off the pivots, so that it conserves water better (Gustafsson, 1978).
/// With more it is a poor smoother for the coarse levels.
const COMPENSATION: f64 = 0.5;

/// A row's links to those before it, or to those after it: in its column, along x and along y.
#[derive(Clone, Copy, Default)]
struct Links {
    pulls: [f64; 3],
    others: [u32; 2],
}

/// The first row is nobody's, and stands for the rim too. The factors' entries are the matrix's own, but for their pivots.
#[derive(Default)]
pub(super) struct Factors {
    before: Vec<Links>,
    after: Vec<Links>,
    diagonal: Vec<f64>,
    /// The sum of each column, found with no subtraction, and the part of that which is no derivative.
    grounds: Vec<f64>,
    pub holds: Vec<f64>,
    /// For each row, the sum of the entries that later rows have for it.
    later: Vec<f64>,
    inverse_pivots: Vec<f64>,
}

impl Factors {
    /// A pond that has yet to reach its outlet would rise without limit. So each row is held by its residual over the `radius`, which
    /// bounds the step by about that, and vanishes at the answer. Returns the imbalance that rounding alone would leave.
    pub fn take(&mut self, flows: &Flows, radius: f64) -> f64 {
        let (Self { before, after, diagonal, grounds, holds, later, inverse_pivots }, end) =
            (self, flows.excerpt.free_rows.end);
        [&mut *before, after].into_iter().for_each(|links| links.resize(end, Links::default()));
        [&mut *diagonal, grounds, holds, later, inverse_pivots].into_iter().for_each(|it| it.resize(end, 0.0));
        let (mut rounding, per_radius) = (0.0, radius.recip());
        let [[to_east, from_east], [to_south, from_south]] =
            flows.faces.each_ref().map(|faces| faces.pulls.each_ref().map(|it| &it[..flows.heads.len()]));
        for i in 1..end {
            let beside = flows.excerpt.beside[i].map(|it| it as usize);
            // Each is 1 if that neighbour is solved too, and 0 if it is on the rim.
            let counts = beside.map(|it| u32::from(it < end));
            let [north, west, east, south] = [0, 1, 2, 3].map(|side| beside[side] as u32 * counts[side]);
            let [of_north, of_west, of_east, of_south] = counts.map(f64::from);
            let [above, below] = [i - 1, i].map(|it| flows.below(it));
            let pulls = [above, of_west * to_east[beside[1]], of_north * to_south[beside[0]]];
            before[i] = Links { pulls, others: [west, north] };
            let pulls = [below, of_east * from_east[i], of_south * from_south[i]];
            after[i] = Links { pulls, others: [east, south] };
            later[i] = below + of_east * to_east[i] + of_south * to_south[i];
            let sides = [from_south[beside[0]], from_east[beside[1]], to_east[i], to_south[i]];
            let to_rim = ((1.0 - of_north) * sides[0] + (1.0 - of_west) * sides[1])
                + ((1.0 - of_east) * sides[2] + (1.0 - of_south) * sides[3]);
            let slope = flows.grounds[i] + (sides[0] + sides[1]) + (sides[2] + sides[3]) + (above + below);
            rounding += slope * flows.height(i);
            holds[i] = flows.residuals[i].abs() * per_radius;
            (diagonal[i], grounds[i]) = (slope + holds[i], flows.grounds[i] + to_rim + holds[i]);
        }
        f64::EPSILON / 4.0 * rounding
    }

    /// It must then be [factored](Self::factor) again.
    pub fn add_ground(&mut self, i: usize, ground: f64) {
        (self.diagonal[i], self.grounds[i]) = (self.diagonal[i] + ground, self.grounds[i] + ground);
    }

    pub fn factor(&mut self) {
        let Self { before, after, diagonal, later, inverse_pivots, .. } = self;
        for i in 1..diagonal.len() {
            let eliminated = |k: usize, j: usize| {
                let pull = before[i].pulls[k];
                (pull + COMPENSATION * (later[j] - pull)) * after[j].pulls[k] * inverse_pivots[j]
            };
            let [west, north] = before[i].others.map(|it| it as usize);
            let pivot = diagonal[i] - eliminated(2, north) - eliminated(1, west) - eliminated(0, i - 1);
            inverse_pivots[i] = pivot.max(f64::EPSILON * diagonal[i]).recip();
        }
    }

    /// Solves one row. Adds to `x`, and keeps `r` true.
    pub fn relax(&self, i: usize, x: &mut [f64], r: &mut [f64]) {
        let rise = std::mem::take(&mut r[i]) / self.diagonal[i];
        x[i] += rise;
        self.links(i).as_ref().iter().for_each(|link| r[link.other as usize] += link.pull * rise);
    }

    /// `left = r − A x`.
    pub fn leave(&self, r: &[f64], x: &[f64], left: &mut Vec<f64>) {
        left.resize(r.len(), 0.0);
        for i in 1..r.len() {
            left[i] = r[i] - self.product(i, |j| x[j]);
        }
    }

    /// The last row's is nobody's.
    #[inline(always)]
    fn next(&self, i: usize) -> usize {
        if i + 1 < self.diagonal.len() { i + 1 } else { 0 }
    }

    /// One row of `A x`.
    #[inline(always)]
    pub fn product(&self, i: usize, x: impl Fn(usize) -> f64) -> f64 {
        let pulled = |Links { pulls, others }: &Links, next: usize| {
            pulls[0] * x(next) + pulls[1] * x(others[0] as usize) + pulls[2] * x(others[1] as usize)
        };
        self.diagonal[i] * x(i) - pulled(&self.before[i], i - 1) - pulled(&self.after[i], self.next(i))
    }

    /// `z = (L U)⁻¹ r`, and `image = A z`.
    pub fn precondition_and_multiply(&self, r: &[f64], z: &mut [f64], image: &mut [f64]) {
        let end = r.len();
        let (before, after, pivots, diagonal) =
            (&self.before[..end], &self.after[..end], &self.inverse_pivots[..end], &self.diagonal[..end]);
        let (z, image) = (&mut z[..end], &mut image[..end]);
        let beside = |Links { pulls, others }: &Links, z: &[f64]| {
            pulls[2] * z[others[1] as usize] + pulls[1] * z[others[0] as usize]
        };
        // Each row waits for the last and for its neighbour along x, so those are added last.
        let mut last = 0.0;
        for i in 1..end {
            let (Links { pulls, others: [west, north] }, pivot) = (before[i], pivots[i]);
            let early = (r[i] + pulls[2] * z[north as usize]) * pivot;
            last = (early + pulls[0] * pivot * last) + pulls[1] * pivot * z[west as usize];
            z[i] = last;
        }
        last = 0.0;
        for i in (1..end).rev() {
            let (Links { pulls, others: [east, south] }, pivot) = (after[i], pivots[i]);
            let (early, of_east) = (pulls[2] * z[south as usize], z[east as usize]);
            image[i] = early + pulls[0] * last + pulls[1] * of_east;
            last = ((z[i] + early * pivot) + pulls[0] * pivot * last) + pulls[1] * pivot * of_east;
            z[i] = last;
        }
        for i in 1..end {
            image[i] = diagonal[i] * z[i] - image[i] - beside(&before[i], z) - before[i].pulls[0] * z[i - 1];
        }
    }
}

impl Cells for Factors {
    #[inline(always)]
    fn links(&self, i: usize) -> impl AsRef<[Link]> {
        let (before, after) = (&self.before[i], &self.after[i]);
        let ([west, north], [east, south]) = (before.others, after.others);
        let link = |other: u32, pull: f64, back: f64| Link { other, pull, mutual: lesser(pull, back) };
        let earlier = |j: u32, k: usize| link(j, self.after[j as usize].pulls[k], before.pulls[k]);
        let later = |j: u32, k: usize| link(j, self.before[j as usize].pulls[k], after.pulls[k]);
        // A link with no pull leads to nobody, who is a film.
        let upright = |j: usize, pull: f64| link(if pull > 0.0 { j as u32 } else { 0 }, pull, pull);
        let [above, below] = [upright(i.saturating_sub(1), before.pulls[0]), upright(self.next(i), after.pulls[0])];
        [earlier(north, 2), earlier(west, 1), above, below, later(east, 1), later(south, 2)]
    }

    fn grounds(&self) -> &[f64] {
        &self.grounds
    }

    fn diagonal(&self) -> &[f64] {
        &self.diagonal
    }
}
