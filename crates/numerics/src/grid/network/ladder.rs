//! The tridiagonal system of one column: each cell is tied to heads that are given, and to the cell below it.
//!
//! Nothing is ever subtracted, so single precision is enough at any contrast. Absent layers only add zeros, so frames of
//! different widths get the same bits.

use super::{Column, TINY, in_lanes};

/// The body for each step of 1, 2, 4 and more layers. Written out, so that each shift is a shuffle that is known when
/// compiling. A loop would go through memory.
macro_rules! by_doubling {
    (|$steps:ident| $body:expr) => { by_doubling!($steps, $body, 1, 2, 4, 8, 16, 32) };
    ($steps:ident, $body:expr, $($each:literal),*) => {$(
        if const { $each < N } {
            let $steps: usize = $each;
            $body;
        }
    )*};
}
pub(crate) use by_doubling;

/// It is solved by cyclic reduction: each step takes every cell's two neighbours out of its equation, so that it is linked to
/// cells twice as far away. So there is nothing to factor beforehand, and no layer waits for another. But each step waits for
/// the last, so it is quickest if a [batch](BATCH) of columns all take each step in turn.
#[derive(Clone, Copy)]
pub(crate) struct Ladder<const N: usize> {
    pub tied: Column<N>,
    pub below: Column<N>,
}

pub(crate) const BATCH: usize = 16;

/// The parts of its inflow that each cell passes down and up, and over how many layers.
#[derive(Clone, Copy)]
pub(crate) struct Step<const N: usize>([Column<N>; 2], usize);

impl<const N: usize> Ladder<N> {
    pub const ABSENT: Self = Self { tied: Column::ZERO, below: Column::ZERO };

    #[inline(always)]
    pub fn reduce(&mut self, steps: usize) -> Step<N> {
        let above = self.below.lowered(steps);
        let inverse = Column::ONE / (self.tied + (self.below + above)).nonzero();
        let step = Step([self.below * inverse, above * inverse], steps);
        (self.tied, self.below) = (step.pass_on(self.tied), self.below * step.0[0].raised(steps));
        step
    }

    /// What the inflows must be multiplied by after the last step. It is zero for a cell that is absent, or tied to nothing.
    #[inline(always)]
    pub fn resistance(&self) -> Column<N> {
        Column([TINY; N]).less_than(self.tied) / self.tied.nonzero()
    }

    /// The heads that these inflows raise.
    pub fn heads(mut self, mut inflows: Column<N>) -> Column<N> {
        in_lanes::<N, _>(
            #[inline(always)]
            move || {
                by_doubling!(|steps| inflows = self.reduce(steps).pass_on(inflows));
                inflows * self.resistance()
            },
        )
    }

    /// Turns each one's inflows into its heads.
    #[inline(always)]
    pub fn solve_all(batch: &mut [(Self, Column<N>)]) {
        by_doubling!(|steps| for (ladder, inflows) in &mut *batch {
            *inflows = ladder.reduce(steps).pass_on(*inflows);
        });
        for (ladder, inflows) in batch {
            *inflows = *inflows * ladder.resistance();
        }
    }
}

impl<const N: usize> Step<N> {
    #[inline(always)]
    pub fn pass_on(self, inflows: Column<N>) -> Column<N> {
        let Self([down, up], steps) = self;
        inflows + ((down * inflows).lowered(steps) + (up * inflows).raised(steps))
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
