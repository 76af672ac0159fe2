//! The part of a frame that works on whole columns, and so is compiled once for each number of layers.

use bytemuck::{cast_slice, cast_slice_mut};

use super::{CoarseMatrix, Shape, border::Border, descent::Choices, points::Points};
use crate::grid::{
    Cell,
    cycle::{Finest, Level, Multigrid, Smoother},
    network::Column,
};

/// The first coarser level is too stiff for a channel between its lines, so its correction is stretched.
const OVERCORRECTION: f32 = 1.15;

/// [`Levels`] of any width. Vectors have a number for each slot.
pub(super) trait AnyLevels: Send {
    /// Restricts a new residual.
    fn restrict(&mut self, r: &[f32]);

    /// Takes the ring's slots of `r` as how far its cells have risen, and adds the effect to the residual.
    fn follow_ring(&mut self, r: &mut [f32]);

    /// One cycle that starts its coarsest level from `news`. Returns the squared residual that it leaves on the tile.
    fn cycle(&mut self, news: &[f32], x: &mut [f64], r: &mut [f32]) -> f64;

    /// `P news`.
    fn interpolate(&mut self, news: &[f32]) -> Vec<f32>;

    /// `Pᵀ(b − A x)` with the tile's parts of `A` and `b`, on the coarsest level.
    fn restricted_on_tile(&mut self, x: &[f64]) -> Vec<f64>;

    fn replace(&mut self, cells: &mut dyn Iterator<Item = (usize, Cell)>);

    /// Makes the coarser levels again, and returns the tile's part of the coarsest.
    fn rebuild(&mut self, points: &Points) -> CoarseMatrix;
}

pub(super) struct Levels<const N: usize> {
    pub finest: Finest<N>,
    /// Between sweeps, the first level's `b` is the restriction of the residual on the overlap.
    pub coarser: Multigrid<N>,
    /// That of the residual on the tile.
    pub own_residual: Vec<Column<N>>,
    pub choices: Choices<N>,
    pub border: Border<N>,
    /// The links from the ring inwards: the two columns, and the edge.
    pub inlets: Vec<[usize; 3]>,
    pub shape: Shape,
}

impl<const N: usize> AnyLevels for Levels<N> {
    fn restrict(&mut self, r: &[f32]) {
        let mut restricted = [&mut self.coarser.first().b[..], &mut self.own_residual];
        restricted.iter_mut().for_each(|restricted| restricted.fill(Column::ZERO));
        self.finest.restrict(cast_slice(r), restricted);
    }

    fn follow_ring(&mut self, r: &mut [f32]) {
        let (r, a): (&mut [Column<N>], _) = (cast_slice_mut(r), &self.finest.smoother.a);
        for &[outside, inside, edge] in &self.inlets {
            let inflow = a.conductance(edge) * r[outside];
            r[inside] += inflow;
            self.finest.p.restrict(inside, inflow, &mut self.coarser.first().b);
        }
    }

    fn cycle(&mut self, news: &[f32], x: &mut [f64], r: &mut [f32]) -> f64 {
        let b = &mut self.coarser.first().b;
        b.iter_mut().zip(&self.own_residual).for_each(|(b, &own)| *b = (*b + own) * OVERCORRECTION);
        self.coarser.bottom.load(cast_slice(news));
        self.coarser.solve();
        let Level { x: correction, b, .. } = self.coarser.first();
        let mut restricted = [&mut b[..], &mut self.own_residual];
        restricted.iter_mut().for_each(|restricted| restricted.fill(Column::ZERO));
        self.finest.correct(correction, x.as_chunks_mut().0, cast_slice_mut(r), restricted)
    }

    fn interpolate(&mut self, news: &[f32]) -> Vec<f32> {
        self.coarser.bottom.load(cast_slice(news));
        let mut moves = vec![0.0; N * self.finest.smoother.a.len()];
        self.finest.p.prolong_all(cast_slice_mut(&mut moves), self.coarser.interpolate());
        moves
    }

    fn restricted_on_tile(&mut self, x: &[f64]) -> Vec<f64> {
        let coarsest = self.coarser.restrict_to_bottom(&self.own_residual);
        let mut restricted = Vec::from_iter(coarsest.iter().map(|column| column.0.map(f64::from)));
        self.border.add_outflow(&mut restricted, &self.finest.smoother.a, x.as_chunks().0);
        restricted.into_flattened()
    }

    fn replace(&mut self, cells: &mut dyn Iterator<Item = (usize, Cell)>) {
        let Smoother { a, .. } = &mut self.finest.smoother;
        for (slot, cell) in cells {
            a.replace(slot / N, slot % N, cell);
        }
        self.finest.smoother.factor();
    }

    fn rebuild(&mut self, points: &Points) -> CoarseMatrix {
        let descent = self.choices.descend(&self.finest.smoother.a, &self.shape);
        (self.finest.p, self.coarser) = (descent.p, descent.coarser);
        CoarseMatrix::new(self.coarser.bottom.level.a(), &descent.on_rim, &self.shape, points)
    }
}
