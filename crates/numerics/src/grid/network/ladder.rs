//! The tridiagonal system of one column: each cell is tied to heads that are given, and to the cell below it.
//!
//! Nothing is ever subtracted, so single precision is enough at any contrast.

use super::{Column, TINY};

#[derive(Clone, Copy)]
pub(crate) struct Ladder<const N: usize> {
    pub below: Column<N>,
    /// Zero for a cell that is absent, or tied to nothing.
    pub inverse_pivots: Column<N>,
}

impl<const N: usize> Ladder<N> {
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

    /// The heads that these inflows raise. Both substitutions are prefix sums, which take log₂ N vector steps.
    #[inline(always)]
    pub fn heads(self, inflows: Column<N>) -> Column<N> {
        let ratios = self.below * self.inverse_pivots;
        let eliminated = by_doubling(
            ratios,
            inflows,
            #[inline(always)]
            |sums, ratios, steps| sums + (ratios * sums).lowered(steps),
        );
        by_doubling(
            ratios,
            eliminated * self.inverse_pivots,
            #[inline(always)]
            |sums, ratios, steps| sums + ratios * sums.raised(steps),
        )
    }
}

/// Applies `carry` over 1, 2, 4 and more layers, each time with the product of the ratios over so many.
#[inline(always)]
fn by_doubling<const N: usize>(
    mut ratios: Column<N>,
    mut sums: Column<N>,
    carry: impl Fn(Column<N>, Column<N>, usize) -> Column<N>,
) -> Column<N> {
    // Written out, so that each shift is a shuffle that is known when compiling. A loop would go through memory.
    macro_rules! over {
        ($($steps:literal),*) => {$(
            if $steps < N {
                sums = carry(sums, ratios, $steps);
                ratios = ratios * ratios.raised($steps);
            }
        )*};
    }
    over!(1, 2, 4, 8, 16);
    if 32 < N { carry(sums, ratios, 32) } else { sums }
}
