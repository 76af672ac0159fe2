//! How far a frame's slopes have moved from those that its coarser levels follow.
//!
//! One drain among a hundred hardly matters to those levels, but one by itself holds a whole region. So changes are weighed
//! against their surroundings: the same layer of the same square of the coarsest level.

/// The levels are stale once the changes in any square come to this part of what they follow there.
const MOST_CHANGE: f32 = 0.5;
/// A row has outgrown the levels once it has this many times what they follow, unless that is still this part of its square's mean.
const MOST_GROWTH: f32 = 4.0;
const NEGLIGIBLE: f32 = 0.1;

/// Of one kind of conductance, in one layer.
pub(super) struct Staleness {
    /// What the levels follow, for each row.
    followed: Vec<f32>,
    squares: Vec<Square>,
    /// Levels that are too stiff are only slow, but those that are too soft overshoot. One cell that was dry when they were built
    /// can do that, if it is a coarse point, and no sum would show it.
    pub is_outgrown: bool,
}

/// Sums over a square.
#[derive(Clone, Copy, Default)]
struct Square {
    rows: f32,
    followed: f32,
    /// Of the sizes of the changes since.
    changed: f32,
}

impl Staleness {
    pub fn new(rows: usize, squares: usize) -> Self {
        Self { followed: vec![0.0; rows], squares: vec![Square::default(); squares], is_outgrown: false }
    }

    /// The levels now follow these conductances. A row that has no square does not count.
    #[inline]
    pub fn follow(&mut self, squares: impl Iterator<Item = Option<u32>>, conductances: impl Iterator<Item = f32>) {
        self.squares.fill(Square::default());
        self.is_outgrown = false;
        for ((followed, square), conductance) in self.followed.iter_mut().zip(squares).zip(conductances) {
            let Some(square) = square.map(|square| &mut self.squares[square as usize]) else { continue };
            (square.rows, square.followed, *followed) = (square.rows + 1.0, square.followed + conductance, conductance);
        }
    }

    /// Notes a change in the `k`-th row.
    #[inline]
    pub fn note(&mut self, k: usize, square: u32, old: f32, new: f32) {
        let (square, followed) = (&mut self.squares[square as usize], self.followed[k]);
        square.changed += (new - followed).abs() - (old - followed).abs();
        self.is_outgrown |= (new - MOST_GROWTH * followed) * square.rows > NEGLIGIBLE * square.followed;
    }

    pub fn is_too_large(&self) -> bool {
        self.squares.iter().any(|square| square.changed > MOST_CHANGE * square.followed)
    }
}
