//! Choosing the interpolation from the matrix.
//!
//! A cell between two coarse places collapses its stencil onto the line through them, and a cell between four solves
//! its own equation (Dendy, 1982). Two things are added, and on layered aquifers each decides between a cycle that
//! halves the error and one that stalls:
//!
//! - The cells of a vertical line find their weights together, by a tridiagonal solve (as in Schaffer, 1998). Layers
//!   that are tied to each other then get the same weights, and a clay follows the aquifers around it.
//! - A diagonal neighbour stands in for the coarse place beside it only as far as it is connected to that place, as
//!   two conductances in series would be. Plain collapsing interpolates ring across a thin oblique barrier.

use arrayvec::ArrayVec;

use crate::grid::{
    coarsening::{Interpolation, ONE, corner},
    kernels::{
        self, Term, at_least_zero,
        lines::{NOISE, factor_lines, inverse, solve_negated, upwards},
        vectorised,
    },
    storage::{BELOW, DIAGONAL, Offset, Stencil, plus},
};

#[derive(Clone, Copy)]
enum Line {
    WestToEast,
    NorthToSouth,
}

impl Line {
    fn far_corner(self) -> usize {
        match self {
            Self::WestToEast => corner(0, 1),
            Self::NorthToSouth => corner(1, 0),
        }
    }

    fn offset(self, along: isize, across: isize) -> Offset {
        match self {
            Self::WestToEast => [across, along, 0],
            Self::NorthToSouth => [along, across, 0],
        }
    }
}

/// The rows and columns that hold a level's boundary values. Their cells interpolate linearly, whatever the matrix
/// says.
#[derive(Default)]
pub(crate) struct RingLines {
    pub rows: Vec<usize>,
    pub columns: Vec<usize>,
}

pub(crate) fn interpolation(a: &Stencil<f64>, ring: &RingLines) -> Interpolation {
    let extent = a.extent();
    let mut chooser = Chooser { a, p: Interpolation::zeros(extent), scratch: vec![0.0; 6 * extent.run()] };
    for row in (0..=extent.rows).step_by(2) {
        if row < extent.rows {
            chooser.p.weights.run_mut(corner(0, 0), [row as isize, 0, 0]).fill(ONE);
            chooser.between_two([row as isize, 1, 0], Line::WestToEast);
            if ring.rows.contains(&row) {
                (1..extent.columns).step_by(2).for_each(|column| chooser.set(row, column, Line::WestToEast, ONE / 2));
            }
            if extent.columns.is_multiple_of(2) {
                chooser.set(row, extent.columns - 1, Line::WestToEast, ONE);
            }
        }
        let Some(row) = row.checked_sub(1) else { continue };
        if row + 1 < extent.rows {
            chooser.between_two([row as isize, 0, 0], Line::NorthToSouth);
            ring.columns.iter().for_each(|&column| chooser.set(row, column, Line::NorthToSouth, ONE / 2));
        } else {
            (0..extent.columns).step_by(2).for_each(|column| chooser.set(row, column, Line::NorthToSouth, ONE));
        }
        chooser.between_four([row as isize, 1, 0]);
        if row + 1 == extent.rows && extent.columns.is_multiple_of(2) {
            chooser.set_corner(row, extent.columns - 1);
        }
    }
    chooser.p
}

struct Chooser<'a> {
    a: &'a Stencil<f64>,
    p: Interpolation,
    scratch: Vec<f64>,
}

impl Chooser<'_> {
    fn set(&mut self, row: usize, column: usize, line: Line, far: i16) {
        for layer in 0..self.a.extent().layers {
            *self.p.weights.get_mut(corner(0, 0), row, column, layer) = ONE - far;
            *self.p.weights.get_mut(line.far_corner(), row, column, layer) = far;
        }
    }

    /// Makes the place where an odd last row meets an odd last column a coarse one.
    fn set_corner(&mut self, row: usize, column: usize) {
        for (plane, layer) in (0..4).flat_map(|plane| (0..self.a.extent().layers).map(move |layer| (plane, layer))) {
            *self.p.weights.get_mut(plane, row, column, layer) = if plane == corner(1, 1) { ONE } else { 0 };
        }
    }

    fn between_two(&mut self, at: Offset, line: Line) {
        let Self { a, p, scratch } = self;
        let [above, below, sink, near, far, sum] = runs_of(scratch, a.extent().run());
        let face = |at, offset| a.coupling(at, offset).expect("every stencil has faces");
        above.copy_from_slice(face(at, [0, 0, -1]));
        below.copy_from_slice(face(at, [0, 0, 1]));
        let level = (0..9).filter_map(|place| a.coupling(at, [place / 3 - 1, place % 3 - 1, 0]));
        sink.fill(0.0);
        level.for_each(|entries| kernels::add_multiple(sink, 1.0, entries));
        for (towards, side) in [(&mut *near, -1), (&mut *far, 1)] {
            towards.copy_from_slice(face(at, line.offset(side, 0)));
            for across in [-1, 1] {
                let Some(to_cell) = a.coupling(at, line.offset(side, across)) else { continue };
                add_in_series(towards, face(plus(at, line.offset(side, 0)), line.offset(0, across)), to_cell);
            }
        }
        collapse([above, below, sink, near, far], a.entries.run(DIAGONAL, at));
        solve_collapsed([above, below, sink, near, far], a.extent().stride());
        sum.fill(0.0);
        round_on(p.weights.run_mut(corner(0, 0), at), near, sum);
        round_on(p.weights.run_mut(line.far_corner(), at), far, sum);
    }

    fn between_four(&mut self, at: Offset) {
        let Self { a, p, scratch } = self;
        let (run, stride) = (a.extent().run(), a.extent().stride());
        let [ones, inverse_pivots, weights, sum, in_row, in_column] = runs_of(scratch, run);
        let below = a.entries.run(BELOW, at);
        ones.fill(1.0);
        sum.fill(0.0);
        factor_lines(inverse_pivots, a.entries.run(DIAGONAL, at), below, stride);
        for (south, east) in [(0, 0), (0, 1), (1, 0), (1, 1)] {
            let (down, across) = (2 * south as isize - 1, 2 * east as isize - 1);
            p.widen(in_row, corner(0, east), plus(at, [down, 0, 0]));
            p.widen(in_column, corner(south, 0), plus(at, [0, across, 0]));
            let neighbours = [([down, across, 0], &*ones), ([down, 0, 0], &*in_row), ([0, across, 0], &*in_column)];
            let term = |(offset, weights)| Some((a.coupling(at, offset)?, weights));
            let terms: ArrayVec<Term<f64>, 3> = neighbours.into_iter().filter_map(term).collect();
            kernels::sum_products(weights, &terms);
            solve_negated(weights, below, inverse_pivots, stride);
            round_on(p.weights.run_mut(corner(south, east), at), weights, sum);
        }
    }
}

fn runs_of<const N: usize>(scratch: &mut [f64], run: usize) -> [&mut [f64]; N] {
    let mut runs = scratch.chunks_exact_mut(run);
    std::array::from_fn(|_| runs.next().expect("the scratch is long enough"))
}

vectorised! {
    /// Adds the part of a diagonal neighbour's coupling to the cell that reaches the coarse place beside it.
    fn add_in_series(towards: &mut [f64], to_coarse: &[f64], to_cell: &[f64]) {
        for ((towards, &to_coarse), &to_cell) in towards.iter_mut().zip(to_coarse).zip(to_cell) {
            *towards += to_cell * if to_coarse <= to_cell { 1.0 } else { 2.0 * to_coarse / (to_coarse + to_cell) };
        }
    }

    /// Turns sums of couplings into the conductances of a ladder: up, down, to ground and to the two coarse places.
    fn collapse(runs: [&mut [f64]; 5], diagonal: &[f64]) {
        let n = diagonal.len();
        let [above, below, sink, near, far] = runs.map(|run| &mut run[..n]);
        for i in 0..n {
            let noise = NOISE * diagonal[i];
            sink[i] = at_least_zero(sink[i] + above[i] + below[i] - noise);
            (above[i], below[i]) = (at_least_zero(-above[i]), at_least_zero(-below[i]));
            // A cell with inactive cells on both sides must still follow a constant, so it borrows their places.
            let (to_near, to_far) = (at_least_zero(-near[i]), at_least_zero(-far[i]));
            let borrowed = if to_near + to_far > noise { 0.0 } else { noise };
            (near[i], far[i]) = (to_near + borrowed, to_far + borrowed);
        }
    }

    /// Replaces `near` and `far` by the ladder's potentials when that side is at 1. Nothing is ever subtracted, so the
    /// weights lie between 0 and 1 at any contrast.
    fn solve_collapsed(runs: [&mut [f64]; 5], stride: usize) {
        let n = runs[0].len();
        let [above, below, sink, near, far] = runs.map(|run| &mut run[..n]);
        for start in (0..n).step_by(stride) {
            if start > 0 {
                for run in [&mut *sink, &mut *near, &mut *far] {
                    let (upper, here) = run.split_at_mut(start);
                    let (here, upper) = (&mut here[..stride], &upper[start - stride..]);
                    let above = &above[start..][..stride];
                    (0..stride).for_each(|i| here[i] += above[i] * upper[i]);
                }
            }
            let [sink, near, far, below] =
                [&mut *sink, &mut *near, &mut *far, &mut *below].map(|run| &mut run[start..][..stride]);
            for i in 0..stride {
                let scale = inverse(sink[i] + near[i] + far[i] + below[i], 0.0);
                (sink[i], below[i]) = (sink[i] * scale, below[i] * scale);
                (near[i], far[i]) = (near[i] * scale, far[i] * scale);
            }
        }
        for run in [near, far] {
            upwards(run, stride, |here, next, start| {
                here.iter_mut().zip(next).zip(&below[start..]).for_each(|((here, next), below)| *here += below * next);
            });
        }
    }

    /// Rounds a cell's next weight so that the running `sum` of its weights is right to the nearest unit.
    fn round_on(rounded: &mut [i16], weights: &[f64], sum: &mut [f64]) {
        // Adding this leaves the nearest whole number in the low bits.
        const SHIFT: f64 = (3_u64 << 51) as f64;
        let units = |sum: f64| (sum * f64::from(ONE) + SHIFT).to_bits() as i16;
        for ((rounded, &weight), sum) in rounded.iter_mut().zip(weights).zip(sum) {
            let before = units(*sum);
            *sum += weight.clamp(-1.99, 1.99);
            *rounded = units(*sum).wrapping_sub(before);
        }
    }
}
