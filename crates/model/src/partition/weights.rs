//! What each square of a census is expected to add to the cost of the tile that it falls in.

use super::{Census, bisection::Piece};
use crate::Tile;

pub(super) struct Weights {
    all: Tile,
    /// Row by row. Positive exactly where a square is occupied.
    weights: Vec<f32>,
}

impl Weights {
    /// What each square would cost by itself.
    pub fn new(census: &Census) -> Self {
        Self { all: census.whole(), weights: census.squares.iter().map(|&count| census.cost(count) as f32).collect() }
    }

    /// Each row of some squares.
    pub fn lines(&self, squares: &Tile) -> impl Iterator<Item = &[f32]> {
        self.all.lines(squares).map(|line| &self.weights[line])
    }

    /// Moves the weight of each tile some of the way towards its cost.
    pub fn learn(&mut self, pieces: &[Piece], rate: f64) {
        let weight = |piece: &Piece| self.lines(&piece.squares).flatten().map(|&weight| f64::from(weight)).sum();
        let weights: Vec<f64> = pieces.iter().map(weight).collect();
        let ratios = Vec::from_iter(pieces.iter().zip(&weights).map(|(piece, weight)| piece.cost / weight));
        let mut sorted = ratios.clone();
        let usual = *sorted.select_nth_unstable_by(pieces.len() / 2, f64::total_cmp).1;
        for (piece, ratio) in pieces.iter().zip(ratios) {
            // A tile that is far dearer than its weight was badly cut, which says little about its squares.
            let factor = (1.0 + rate * ((ratio / usual).min(1.5) - 1.0)) as f32;
            for line in self.all.lines(&piece.squares) {
                self.weights[line].iter_mut().for_each(|weight| *weight *= factor);
            }
        }
    }
}
