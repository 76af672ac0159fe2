//! What one fine column, or one link, adds to the conductances among its parents.
//!
//! A link of conductance `c` has the energy `c (Σ dₐ uₐ)²`, where `d` is the difference of its two ends' weights. With
//! the ground as one more parent the `dₐ` sum to zero, and that energy is `−Σ c dₐ d_b (uₐ − u_b)²` over pairs of
//! parents. So each pair gains a conductance of `−c dₐ d_b`.
//!
//! An upright link also makes links that slant, both sideways and down: they are a mass matrix on the vertical flow.
//! Each is the diagonal of a square of four cells, and half of it goes to each side of that square, which changes
//! nothing for heads that are level in either direction (compare Falgout and Schroder, 2014).

use crate::grid::network::Column;

/// Where a square of four cells has only one of its two diagonals, sharing that among the sides can halve its stiffness, and a
/// lens would overshoot. So this part of the difference between the diagonals is added to the halves.
const SKEW_STIFFENING: f32 = 0.25;

pub(super) struct Element<'a, const N: usize> {
    /// For each parent.
    pub below: &'a mut [Column<N>],
    pub ground: &'a mut [Column<N>],
    /// Its weight at one end of the next link, less that at the other.
    pub differences: &'a mut [Column<N>],
    pairs: &'a mut [Column<N>],
}

/// How many columns of numbers an element with so many parents needs.
pub(super) const fn room_for(parents: usize) -> usize {
    3 * parents + pair(parents, 0)
}

/// The number of a pair of parents, the later first.
const fn pair(a: usize, b: usize) -> usize {
    a * a.saturating_sub(1) / 2 + b
}

impl<'a, const N: usize> Element<'a, N> {
    /// The `room` must hold zeros.
    #[inline(always)]
    pub fn new(parents: usize, room: &'a mut [Column<N>]) -> Self {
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

    /// A level link, whose [`differences`](Self::differences) have been set.
    #[inline(always)]
    pub fn add_link(&mut self, of_deficits: Column<N>, conductance: Column<N>) {
        for a in 0..self.differences.len() {
            let flow = conductance * self.differences[a];
            self.ground[a] -= flow * of_deficits;
            for b in 0..a {
                self.pairs[pair(a, b)] -= flow * self.differences[b];
            }
        }
    }

    /// A column's links to ground and between its own cells. `present` is 1 for each cell that a parent has.
    #[inline(always)]
    pub fn add_upright(
        &mut self,
        weights: &[Column<N>],
        present: impl Fn(usize) -> Column<N>,
        deficit: Column<N>,
        ground: Column<N>,
        below: Column<N>,
    ) {
        let (sum, half) = (Column::ONE - deficit, below * 0.5);
        // Most of the work is for the links between a column's cells, and on real ground it often has only one.
        if !Column::ZERO.falls_below(below) {
            for (a, &weight) in weights.iter().enumerate().filter(|_| Column::ZERO.falls_below(ground)) {
                self.ground[a] += weight * (ground * sum);
                for (b, &other) in weights[..a].iter().enumerate() {
                    self.pairs[pair(a, b)] -= ground * weight * other;
                }
            }
            return;
        }
        let drained = below * (deficit.raised(1) - deficit);
        for (a, &upper_a) in weights.iter().enumerate() {
            let lower_a = upper_a.raised(1);
            self.ground[a] += upper_a * (ground * sum + (drained - drained.lowered(1)));
            self.below[a] += half * (upper_a * sum.raised(1) + lower_a * sum);
            for (b, &upper_b) in weights[..a].iter().enumerate() {
                let lower_b = upper_b.raised(1);
                let (step_a, step_b) = (upper_a - lower_a, upper_b - lower_b);
                let in_upper = Column::ZERO - half * (upper_a * step_b + upper_b * step_a);
                let in_lower = half * (lower_a * step_b + lower_b * step_a);
                let (from_a, from_b) = (half * upper_a * lower_b, half * upper_b * lower_a);
                let skew = (from_a - from_b).max(from_b - from_a) * SKEW_STIFFENING;
                // Where one corner of the square is absent, its half of the slanting link goes round the other.
                let (present_a, present_b) = (present(a), present(b));
                let round_a = from_a * (present_a.raised(1) - present_b);
                let round_b = from_b * (present_b.raised(1) - present_a);
                self.below[a] += skew + (round_a - round_b);
                self.below[b] += skew + (round_b - round_a);
                let (in_upper, in_lower) =
                    (in_upper + skew - (round_a + round_b), in_lower + skew + (round_a + round_b));
                self.pairs[pair(a, b)] += in_upper + in_lower.lowered(1) - ground * upper_a * upper_b;
            }
        }
    }
}
