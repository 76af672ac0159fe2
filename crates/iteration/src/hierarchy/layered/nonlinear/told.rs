//! What the tier above was last told of a frame's links, and whether new ones are worth telling.
//!
//! One revision makes every unit above it build its levels again, and the other sites' tops too. Among thousands of blocks some
//! cell is always drying, and the tops would do nothing else. But links that are too stiff only shorten the coarse steps, so the
//! tiers above can keep theirs unless they are too soft anywhere, or far too stiff.

use freewheel_numerics::grid::CoarseMatrix;

use crate::hierarchy::Entries;

/// A point's sideways links may grow by this factor.
const MOST_GROWTH: f64 = 1.25;
/// All its links together may shrink to this part, and so may the sideways ones alone at this part of the points.
const LEAST_LEFT: f64 = 0.4;
const MOST_SHRUNK: f64 = 0.02;

/// Each has a value for each coarse point.
pub(super) struct Told {
    pub ground: Vec<f64>,
    pub sideways: Vec<f64>,
    upright: Vec<f64>,
}

impl Told {
    pub fn new(matrix: &CoarseMatrix, points: usize) -> Self {
        let [sideways, upright] = matrix.sideways_and_upright(points);
        Self { ground: matrix.ground(points), sideways, upright }
    }

    /// The matrix as the tier above should hold it. What the switches add to its ground travels with each share, and is left out.
    pub fn entries(&self, matrix: &CoarseMatrix) -> Entries {
        let (mut entries, mut diagonals) = (matrix.entries(self.ground.len()), self.ground.clone());
        entries.retain(|&(i, j, _)| i != j);
        entries.iter().for_each(|&(i, _, value)| diagonals[i as usize] -= value);
        entries.extend((0..).zip(diagonals).map(|(i, diagonal)| (i, i, diagonal)));
        entries
    }

    /// For a revision, which may take ground away but adds none.
    pub fn followed_by(&self, matrix: &CoarseMatrix) -> Self {
        let mut new = Self::new(matrix, self.ground.len());
        new.ground.iter_mut().zip(&self.ground).for_each(|(new, old)| *new = new.min(*old));
        new
    }

    pub fn is_outdated_by(&self, new: &Self) -> bool {
        let points = || 0..self.ground.len();
        let all = |of: &Self, i: usize| of.sideways[i] + of.upright[i];
        let is_wrong =
            |i: usize| new.sideways[i] > MOST_GROWTH * self.sideways[i] || all(new, i) < LEAST_LEFT * all(self, i);
        let shrunk = points().filter(|&i| new.sideways[i] < LEAST_LEFT * self.sideways[i]).count();
        points().any(is_wrong) || shrunk as f64 > MOST_SHRUNK * points().len() as f64
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn one_cell_that_dries_over_a_wet_one_is_not_worth_telling_but_one_that_wets_again_is() {
        let with_dry = |dry: usize, upright: f64| {
            let sideways = (0..200).map(|i| if i < dry { 1e-6 } else { 1.0 }).collect();
            Told { ground: vec![0.0; 200], sideways, upright: vec![upright; 200] }
        };
        assert!(!with_dry(0, 10.0).is_outdated_by(&with_dry(1, 10.0)));
        assert!(with_dry(1, 10.0).is_outdated_by(&with_dry(0, 10.0)));
        assert!(with_dry(0, 10.0).is_outdated_by(&with_dry(20, 10.0)));
        assert!(with_dry(0, 0.0).is_outdated_by(&with_dry(1, 0.0)));
    }
}
