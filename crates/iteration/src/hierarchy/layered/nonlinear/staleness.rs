//! How far a frame's slopes have moved from those that its coarser levels follow.
//!
//! One drain among a hundred hardly matters to those levels, but one by itself holds a whole region. So changes are weighed
//! against their surroundings: the same layer of the same square of the coarsest level.

use std::ops::Range;

/// The levels are stale once the changes in any square come to this part of what they follow there.
const MOST_CHANGE: f32 = 0.5;
/// A cell has outgrown the levels once it has this many times what they follow, unless that is still this part of its square's mean.
const MOST_GROWTH: f32 = 4.0;
const NEGLIGIBLE: f32 = 0.1;

/// The tile's columns in one row of one square.
#[derive(Clone, Copy)]
pub(super) struct Stretch {
    pub ends: [u32; 2],
    pub square: u32,
}

/// Of one kind of conductance, in one layer.
pub(super) struct Staleness {
    /// What the levels follow, for each column. It is 0 where a cell does not count.
    pub followed: Vec<f32>,
    squares: Vec<Square>,
    /// Levels that are too stiff are only slow, but those that are too soft overshoot. One cell that was dry when they were built
    /// can do that, if it is a coarse point, and no sum would show it.
    pub is_outgrown: bool,
}

/// Sums over a square.
#[derive(Clone, Copy, Default)]
struct Square {
    cells: f32,
    followed: f32,
    /// Of the sizes of the changes since, if there have been any.
    changed: Option<f32>,
}

impl Stretch {
    #[inline(always)]
    pub fn columns(self) -> Range<usize> {
        self.ends[0] as usize..self.ends[1] as usize
    }
}

/// For a conductance that changes: how much further it now is from what is followed, and how far it has outgrown that.
#[inline(always)]
pub(super) fn change(followed: f32, old: f32, new: f32) -> [f32; 2] {
    [(new - followed).abs() - (old - followed).abs(), new - MOST_GROWTH * followed]
}

impl Staleness {
    /// It must then [follow](Self::follow).
    pub fn new(stretches: &[Stretch], columns: usize, counts: impl Fn(usize) -> bool) -> Self {
        let count = stretches.iter().map(|stretch| stretch.square as usize + 1).max().unwrap_or(0);
        let mut squares = vec![Square { changed: Some(0.0), ..Square::default() }; count];
        for stretch in stretches {
            squares[stretch.square as usize].cells += stretch.columns().filter(|&it| counts(it)).count() as f32;
        }
        Self { followed: vec![0.0; columns], squares, is_outgrown: false }
    }

    /// The levels now follow the present conductances.
    #[inline]
    pub fn follow(&mut self, stretches: &[Stretch], conductance: impl Fn(usize) -> f32) {
        self.squares.iter_mut().filter(|square| square.changed.is_some()).for_each(|square| square.followed = 0.0);
        for stretch in stretches {
            let square = &mut self.squares[stretch.square as usize];
            if square.changed.is_some() {
                stretch.columns().for_each(|column| self.followed[column] = conductance(column));
                square.followed += self.followed[stretch.columns()].iter().sum::<f32>();
            }
        }
        self.squares.iter_mut().for_each(|square| square.changed = None);
        self.is_outgrown = false;
    }

    /// Notes both numbers of the [`change`] in each column of a stretch.
    #[inline(always)]
    pub fn note(&mut self, stretch: Stretch, further: &[f32], growths: &[f32]) {
        let square = &mut self.squares[stretch.square as usize];
        *square.changed.get_or_insert(0.0) += further.iter().sum::<f32>();
        let is_outgrown = |&growth: &f32| growth * square.cells > NEGLIGIBLE * square.followed;
        self.is_outgrown |= growths.iter().fold(false, |any, growth| any | is_outgrown(growth));
    }

    pub fn is_too_large(&self) -> bool {
        self.squares.iter().any(|square| square.changed > Some(MOST_CHANGE * square.followed))
    }
}
