//! What one fine column, or one link, adds to the conductances among its parents.
//!
//! A link of conductance `c` has the energy `c (Σ dₐ uₐ)²`, where `d` is the difference of its two ends' weights. With
//! the ground as one more parent the `dₐ` sum to zero, and that energy is `−Σ c dₐ d_b (uₐ − u_b)²` over pairs of
//! parents. So each pair gains a conductance of `−c dₐ d_b`.
//!
//! An upright link also makes links that slant, both sideways and down: they are a mass matrix on the vertical flow.
//! Each is the diagonal of a square of four cells, and half of it goes to each side of that square, which changes
//! nothing for heads that are level in either direction (compare Falgout and Schroder, 2014).

use crate::grid::network::{Column, Layers};

/// Where a square of four cells has only one of its two diagonals, sharing that among the sides can halve its stiffness, and a
/// lens would overshoot. So this part of the difference between the diagonals is added to the halves.
const SKEW_STIFFENING: f32 = 0.25;

/// For a number of parents that is not known when compiling.
pub(super) const ANY: usize = 0;

/// Among `P` parents.
pub(super) struct Element<'a, const N: usize, const P: usize> {
    /// For each parent.
    pub below: &'a mut [Column<N>],
    pub ground: &'a mut [Column<N>],
    /// Its weight at one end of the next link, less that at the other.
    pub differences: &'a mut [Column<N>],
    pairs: &'a mut [Column<N>],
}

/// How many columns of numbers an element with so many parents needs.
#[inline(always)]
pub(super) const fn room_for(parents: usize) -> usize {
    3 * parents + pair(parents, 0)
}

/// The number of a pair of parents, the later first.
#[inline(always)]
const fn pair(a: usize, b: usize) -> usize {
    a * a.saturating_sub(1) / 2 + b
}

/// The body for each parent, or each pair with the later first. Unless `P` is [`ANY`] it is written out, and the element can stay in registers.
macro_rules! each {
    ($count:expr, |$a:ident| $body:expr) => {
        if const { P == ANY || N > 8 } {
            for $a in 0..$count {
                $body;
            }
        } else {
            each!(@[0, 1, 2, 3, 4], $count, |$a| $body);
        }
    };
    ($count:expr, |$a:ident, $b:ident| $body:expr) => {
        if const { P == ANY || N > 8 } {
            for $a in 1..$count {
                for $b in 0..$a {
                    $body;
                }
            }
        } else {
            each!(@[1 0, 2 0, 2 1, 3 0, 3 1, 3 2, 4 0, 4 1, 4 2, 4 3], $count, |$a, $b| $body);
        }
    };
    (@[$($k:literal),*], $count:expr, |$a:ident| $body:expr) => {
        $(if const { $k < P } && $k < $count { let $a: usize = $k; $body; })*
    };
    (@[$($k:literal $l:literal),*], $count:expr, |$a:ident, $b:ident| $body:expr) => {
        $(if const { $k < P } && $k < $count { let ($a, $b): (usize, usize) = ($k, $l); $body; })*
    };
}

impl<'a, const N: usize, const P: usize> Element<'a, N, P> {
    /// The `room` must hold zeros.
    #[inline(always)]
    pub fn new(parents: usize, room: &'a mut [Column<N>]) -> Self {
        const { assert!(P <= 5) };
        let (below, room) = room.split_at_mut(parents);
        let (ground, room) = room.split_at_mut(parents);
        let (differences, pairs) = room.split_at_mut(parents);
        Self { below, ground, differences, pairs }
    }

    /// The conductance between two parents, the later first.
    #[inline(always)]
    pub fn pair(&self, a: usize, b: usize) -> Column<N> {
        self.pairs[pair(a, b)]
    }

    /// Sets the [`differences`](Self::differences) to the weights at a link's near end. A copy of the slice would keep them out of registers.
    #[inline(always)]
    pub fn start_link(&mut self, weights: &[Column<N>]) {
        each!(self.differences.len(), |a| self.differences[a] = weights[a]);
    }

    /// A level link, whose [`differences`](Self::differences) have been set.
    #[inline(always)]
    pub fn add_link(&mut self, of_deficits: Column<N>, conductance: Column<N>) {
        let Self { ground, differences, pairs, .. } = self;
        each!(differences.len(), |a| ground[a] -= conductance * differences[a] * of_deficits);
        each!(differences.len(), |a, b| pairs[pair(a, b)] -= conductance * differences[a] * differences[b]);
    }

    /// A column's links to ground and between its own cells. `present` gives the cells that a parent has.
    #[inline(always)]
    pub fn add_upright(
        &mut self,
        weights: &[Column<N>],
        present: impl Fn(usize) -> Layers,
        deficit: Column<N>,
        ground: Column<N>,
        below: Column<N>,
    ) {
        let (sum, half) = (Column::ONE - deficit, below * 0.5);
        // Most of the work is for the links between a column's cells, and on real ground it often has only one.
        if !Column::ZERO.falls_below(below) {
            if Column::ZERO.falls_below(ground) {
                each!(weights.len(), |a| self.ground[a] += weights[a] * (ground * sum));
                each!(weights.len(), |a, b| self.pairs[pair(a, b)] -= ground * weights[a] * weights[b]);
            }
            return;
        }
        let drained = below * (deficit.raised(1) - deficit);
        each!(weights.len(), |a| {
            self.ground[a] += weights[a] * (ground * sum + (drained - drained.lowered(1)));
            self.below[a] += half * (weights[a] * sum.raised(1) + weights[a].raised(1) * sum);
        });
        each!(weights.len(), |a, b| {
            let (upper_a, upper_b) = (weights[a], weights[b]);
            let (lower_a, lower_b) = (upper_a.raised(1), upper_b.raised(1));
            let (step_a, step_b) = (upper_a - lower_a, upper_b - lower_b);
            let in_upper = Column::ZERO - half * (upper_a * step_b + upper_b * step_a);
            let in_lower = half * (lower_a * step_b + lower_b * step_a);
            let (from_a, from_b) = (half * upper_a * lower_b, half * upper_b * lower_a);
            let skew = (from_a - from_b).max(from_b - from_a) * SKEW_STIFFENING;
            // Where one corner of the square is absent, its half of the slanting link goes round the other.
            let (present_a, present_b) = (present(a).ones(), present(b).ones());
            let round_a = from_a * (present_a.raised(1) - present_b);
            let round_b = from_b * (present_b.raised(1) - present_a);
            self.below[a] += skew + (round_a - round_b);
            self.below[b] += skew + (round_b - round_a);
            let (in_upper, in_lower) = (in_upper + skew - (round_a + round_b), in_lower + skew + (round_a + round_b));
            self.pairs[pair(a, b)] += in_upper + in_lower.lowered(1) - ground * upper_a * upper_b;
        });
    }
}
