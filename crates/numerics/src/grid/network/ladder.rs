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
        let (mut inverse_pivots, mut from_above) = (Column::ZERO, 0.0);
        for layer in 0..N {
            let held = tied.0[layer] + from_above;
            let pivot = held + below.0[layer];
            inverse_pivots.0[layer] = if pivot > TINY { 1.0 / pivot } else { 0.0 };
            from_above = held * (below.0[layer] * inverse_pivots.0[layer]);
        }
        Self { below, inverse_pivots }
    }

    /// The heads that these inflows raise. Both substitutions are prefix sums, which take log₂ N vector steps.
    #[inline(always)]
    pub fn heads(self, inflows: Column<N>) -> Column<N> {
        let ratios = self.below * self.inverse_pivots;
        let eliminated = by_doubling(ratios, inflows, |sums, ratios, steps| sums + (ratios * sums).lowered(steps));
        by_doubling(ratios, eliminated * self.inverse_pivots, |sums, ratios, steps| sums + ratios * sums.raised(steps))
    }
}

/// Applies `carry` over 1, 2, 4 and more layers, each time with the product of the ratios over so many.
#[inline(always)]
fn by_doubling<const N: usize>(
    mut ratios: Column<N>,
    mut sums: Column<N>,
    carry: impl Fn(Column<N>, Column<N>, usize) -> Column<N>,
) -> Column<N> {
    for doubling in 0..N.ilog2() {
        sums = carry(sums, ratios, 1 << doubling);
        ratios = ratios * ratios.raised(1 << doubling);
    }
    sums
}
