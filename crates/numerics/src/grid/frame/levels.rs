//! The part of a frame that works on whole columns, and so is compiled once for each number of layers.

use bytemuck::{cast_slice, cast_slice_mut};

use super::{CoarseMatrix, Shape, border::Border, descent::Choices, grounding::Grounding, points::Points};
use crate::grid::{
    Cell,
    coarsening::Interpolation,
    cycle::{Finest, Level, Multigrid},
    network::{Column, Network},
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

    /// Sets the conductances of some slots on the finest level.
    fn replace(&mut self, cells: &[(usize, Cell)]);

    /// Restricts the changes in some slots' residuals. Returns what they add to its squared norm on the tile.
    fn follow_changes(&mut self, changes: &[(u32, [f32; 2])]) -> f64;

    /// Makes the coarser levels again from the finest one's links, with the ground that it had at set-up. Returns the
    /// tile's part of the coarsest.
    fn rebuild(&mut self, points: &Points) -> CoarseMatrix;

    /// Carries the finest level's ground down, with the residual `r`, and returns the tile's part of the coarsest.
    fn follow_ground(&mut self, r: &[f32], points: &Points) -> CoarseMatrix;
}

pub(super) struct Levels<const N: usize> {
    pub finest: Finest<N>,
    /// Between sweeps, the first level's `b` is the restriction of the residual on the overlap.
    pub coarser: Multigrid<N>,
    /// That of the residual on the tile.
    pub own_residual: Vec<Column<N>>,
    /// The tile's part of the coarsest level's conductances on its border.
    pub on_border: Network<N>,
    /// Absent until conductances are first replaced.
    pub grounding: Option<Grounding<N>>,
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

    fn replace(&mut self, cells: &[(usize, Cell)]) {
        let finest = &mut self.finest;
        let grounding =
            self.grounding.get_or_insert_with(|| Grounding::new(&finest.smoother.a, &self.coarser, &self.on_border));
        let mut touched = Touched::new(finest.smoother.a.len());
        for &(slot, cell) in cells {
            if finest.smoother.a.ground[slot / N].0[slot % N] != cell.ground {
                grounding.note(finest, slot / N);
            }
            finest.smoother.a.replace(slot / N, slot % N, cell, |i| touched.insert(i));
        }
        finest.smoother.factor(&touched.columns);
    }

    fn follow_changes(&mut self, changes: &[(u32, [f32; 2])]) -> f64 {
        let (Finest { smoother, p, is_own }, on_overlap) = (&self.finest, &mut self.coarser.first().b);
        let mut added = 0.0;
        for &(slot, [old, new]) in changes {
            let (i, layer) = (slot as usize / N, slot as usize % N);
            let restricted = match is_own[i] {
                true => &mut self.own_residual,
                false if self.shape.is_on_ring(smoother.a.plan.places[i]) => continue,
                false => &mut *on_overlap,
            };
            p.row(i).for_each(|(parent, weight)| restricted[parent].0[layer] += weight.0[layer] * (new - old));
            added += if is_own[i] { f64::from(new).powi(2) - f64::from(old).powi(2) } else { 0.0 };
        }
        added
    }

    fn rebuild(&mut self, points: &Points) -> CoarseMatrix {
        let (built, a) =
            (self.grounding.take().expect("links have been replaced").into_built(), &mut self.finest.smoother.a);
        let present = std::mem::replace(&mut a.ground, built);
        // The old levels go first, so that the new ones can have their memory.
        (self.finest.p, self.coarser.stages) = (Interpolation::for_columns(0), Vec::new());
        let descent = self.choices.descend(a, &self.shape);
        let grounding = self.grounding.insert(Grounding::new(a, &descent.coarser, &descent.on_border));
        for i in (0..present.len()).filter(|&i| present[i] != self.finest.smoother.a.ground[i]) {
            grounding.note(&self.finest, i);
        }
        (self.finest.smoother.a.ground, self.finest.p) = (present, descent.p);
        (self.coarser, self.on_border) = (descent.coarser, descent.on_border);
        CoarseMatrix::new(self.coarser.bottom.level.a(), &self.on_border, &self.shape, points)
    }

    fn follow_ground(&mut self, r: &[f32], points: &Points) -> CoarseMatrix {
        if let Some(grounding) = &mut self.grounding {
            let (finest, coarser) =
                ((&mut self.finest, cast_slice(r)), (&mut self.coarser, &mut self.own_residual[..]));
            grounding.follow(finest, coarser, &mut self.on_border, (&self.choices.stays, &self.shape));
        }
        CoarseMatrix::new(self.coarser.bottom.level.a(), &self.on_border, &self.shape, points)
    }
}

/// A list of columns with no repeats.
struct Touched {
    columns: Vec<u32>,
    bits: Vec<u64>,
}

impl Touched {
    fn new(count: usize) -> Self {
        Self { columns: Vec::new(), bits: vec![0; count.div_ceil(64)] }
    }

    #[inline(always)]
    fn insert(&mut self, i: usize) {
        let (word, bit) = (&mut self.bits[i / 64], 1 << (i % 64));
        if std::mem::replace(word, *word | bit) & bit == 0 {
            self.columns.push(i as u32);
        }
    }
}
