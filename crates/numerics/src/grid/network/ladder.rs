//! The tridiagonal system of one column: each cell is tied to heads that are given, and to the cell below it.
//!
//! Nothing is ever subtracted, so single precision is enough at any contrast. Absent layers only add zeros, so frames of
//! different widths get the same bits.

use super::{Column, TINY};

/// The body for each step of 1, 2, 4 and more layers. Written out, so that each shift is a shuffle that is known when
/// compiling. A loop would go through memory.
macro_rules! by_doubling {
    (|$steps:ident| $body:expr) => { by_doubling!($steps, $body, 1, 2, 4, 8, 16, 32) };
    ($steps:ident, $body:expr, $($each:literal),*) => {$(
        if $each < N {
            let $steps: usize = $each;
            $body;
        }
    )*};
}

/// It is solved by cyclic reduction: each step takes every cell's two neighbours out of its equation, so that it is linked to
/// cells twice as far away. So there is nothing to factor beforehand, and no layer waits for another.
#[derive(Clone, Copy)]
pub(crate) struct Ladder<const N: usize> {
    /// For each step, the parts of its inflow that a cell passes down and up.
    parts: [[Column<N>; 2]; 6],
    /// Zero for a cell that is absent, or tied to nothing.
    resistance: Column<N>,
}

impl<const N: usize> Ladder<N> {
    #[inline(always)]
    pub fn new(mut tied: Column<N>, mut below: Column<N>) -> Self {
        let mut parts = [[Column::ZERO; 2]; 6];
        by_doubling!(|steps| parts[steps.ilog2() as usize] = reduce(&mut tied, &mut below, steps));
        Self { parts, resistance: resistance(tied) }
    }

    /// The heads that these inflows raise.
    #[inline(always)]
    pub fn heads(&self, mut inflows: Column<N>) -> Column<N> {
        by_doubling!(|steps| inflows = passed_on(inflows, self.parts[steps.ilog2() as usize], steps));
        inflows * self.resistance
    }
}

/// One step, which returns its parts.
#[inline(always)]
fn reduce<const N: usize>(tied: &mut Column<N>, below: &mut Column<N>, steps: usize) -> [Column<N>; 2] {
    let above = below.lowered(steps);
    let inverse = Column::ONE / (*tied + (*below + above)).nonzero();
    let parts = [*below * inverse, above * inverse];
    (*tied, *below) = (passed_on(*tied, parts, steps), *below * parts[0].raised(steps));
    parts
}

#[inline(always)]
fn passed_on<const N: usize>(inflows: Column<N>, [down, up]: [Column<N>; 2], steps: usize) -> Column<N> {
    inflows + ((down * inflows).lowered(steps) + (up * inflows).raised(steps))
}

#[inline(always)]
fn resistance<const N: usize>(tied: Column<N>) -> Column<N> {
    Column([TINY; N]).less_than(tied) / tied.nonzero()
}

pub(crate) const BATCH: usize = 16;

/// Several columns, each with one inflow. One step waits for the last, so they all take each step in turn.
pub(crate) struct Ladders<const N: usize> {
    tied: [Column<N>; BATCH],
    below: [Column<N>; BATCH],
    inflows: [Column<N>; BATCH],
}

impl<const N: usize> Ladders<N> {
    #[inline(always)]
    pub fn new() -> Self {
        Self { tied: [Column::ZERO; BATCH], below: [Column::ZERO; BATCH], inflows: [Column::ZERO; BATCH] }
    }

    #[inline(always)]
    pub fn set(&mut self, k: usize, tied: Column<N>, below: Column<N>, inflows: Column<N>) {
        (self.tied[k], self.below[k], self.inflows[k]) = (tied, below, inflows);
    }

    /// Those of the first so many.
    #[inline(always)]
    pub fn heads(&mut self, count: usize) -> &[Column<N>] {
        let (tied, below, inflows) = (&mut self.tied[..count], &mut self.below[..count], &mut self.inflows[..count]);
        by_doubling!(|steps| for k in 0..count {
            inflows[k] = passed_on(inflows[k], reduce(&mut tied[k], &mut below[k], steps), steps);
        });
        for k in 0..count {
            inflows[k] = inflows[k] * resistance(tied[k]);
        }
        inflows
    }
}

/// The same by Gaussian elimination, for a column that is solved so often that it pays to keep its pivots.
#[derive(Clone, Copy)]
pub(crate) struct Factored<const N: usize> {
    pub below: Column<N>,
    /// Zero for a cell that is absent, or tied to nothing.
    pub inverse_pivots: Column<N>,
}

impl<const N: usize> Factored<N> {
    #[inline(always)]
    pub fn new(tied: Column<N>, below: Column<N>) -> Self {
        // Each layer waits for the one above, so all that can be is done outside this loop.
        let (mut pivots, mut from_above) = ((tied + below).nonzero(), 0.0);
        for layer in 0..N {
            pivots.0[layer] += from_above;
            from_above = (tied.0[layer] + from_above) * (below.0[layer] / pivots.0[layer]);
        }
        Self { below, inverse_pivots: Column([TINY; N]).less_than(pivots) / pivots }
    }

    /// Both substitutions are prefix sums.
    #[inline(always)]
    #[allow(unused_assignments, reason = "the last step needs no further ratios")]
    pub fn heads(self, mut sums: Column<N>) -> Column<N> {
        let mut ratios = self.below * self.inverse_pivots;
        by_doubling!(|steps| (sums, ratios) = (sums + (ratios * sums).lowered(steps), ratios * ratios.raised(steps)));
        (sums, ratios) = (sums * self.inverse_pivots, self.below * self.inverse_pivots);
        by_doubling!(|steps| (sums, ratios) = (sums + ratios * sums.raised(steps), ratios * ratios.raised(steps)));
        sums
    }
}
