//! The part of a frame that works on whole columns, and so is compiled once for each number of layers.

use bytemuck::{cast_slice, cast_slice_mut};

use super::{
    CoarseMatrix, Shape, Slopes, Take, border::Border, descent::Choices, grounding::Grounding, points::Points,
};
use crate::grid::{
    Cell,
    coarsening::{Interpolation, Rim},
    cycle::{Finest, Level, Multigrid, Restricted},
    network::Column,
    vectorised,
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

    /// The same, with residuals and slopes that are taken afresh. Without `news` there is no cycle.
    fn take(&mut self, news: Option<&[f32]>, x: &mut [f64], r: &mut [f32], take: Take) -> f64;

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
    pub on_border: Rim<N>,
    /// Absent until conductances are first replaced.
    pub grounding: Option<Grounding<N>>,
    pub choices: Choices,
    pub border: Border<N>,
    /// The links from the ring inwards: the two columns, and the edge.
    pub inlets: Vec<[usize; 3]>,
    pub shape: Shape,
}

impl<const N: usize> Levels<N> {
    fn solve_coarser(&mut self, news: &[f32]) {
        let (b, own): (&mut [f32], &[f32]) =
            (cast_slice_mut(&mut self.coarser.first().b), cast_slice(&self.own_residual));
        b.iter_mut().zip(own).for_each(|(b, &own)| *b = (*b + own) * OVERCORRECTION);
        self.coarser.bottom.load(cast_slice(news));
        self.coarser.solve();
    }
}

fn cleared<const N: usize>(mut restricted: Restricted<N>) -> Restricted<N> {
    restricted.iter_mut().for_each(|restricted| restricted.fill(Column::ZERO));
    restricted
}

impl<const N: usize> AnyLevels for Levels<N> {
    fn restrict(&mut self, r: &[f32]) {
        let mut restricted = cleared([&mut self.coarser.first().b, &mut self.own_residual]);
        for band in &self.finest.a.plan.bands {
            self.finest.restrict(band.free(), cast_slice(r), &mut restricted);
        }
    }

    fn follow_ring(&mut self, r: &mut [f32]) {
        follow_ring(&self.finest, &self.inlets, cast_slice_mut(r), &mut self.coarser.first().b);
    }

    fn cycle(&mut self, news: &[f32], x: &mut [f64], r: &mut [f32]) -> f64 {
        self.solve_coarser(news);
        let Level { x: correction, b, .. } = self.coarser.first();
        let restricted = &mut cleared([b, &mut self.own_residual]);
        self.finest.correct(correction, x.as_chunks_mut().0, cast_slice_mut(r), restricted)
    }

    fn take(&mut self, news: Option<&[f32]>, x: &mut [f64], r: &mut [f32], take: Take) -> f64 {
        news.into_iter().for_each(|news| self.solve_coarser(news));
        let (mut before, mut changes, mut squared) = (Vec::new(), Vec::new(), 0.0);
        let (bands, top) = (self.finest.a.plan.bands.len(), *self.shape.reach()[0].start());
        // These are moved out, so that the levels are free to be read if the ground changes for the first time.
        let first = self.coarser.first();
        let (coarse, mut b) = (std::mem::take(&mut first.x), std::mem::take(&mut first.b));
        let mut restricted = cleared([&mut b, &mut self.own_residual]);
        let mut correction = news.map(|_| self.finest.correction(&coarse, cast_slice(r)));
        for band in 0..bands + 2 {
            if let Some(correction) = correction.as_mut().filter(|_| band < bands) {
                self.finest.add(correction, band, x.as_chunks_mut().0, cast_slice(r));
            }
            let Some(band) = band.checked_sub(2) else { continue };
            let (row, band, a) = (top + band as u32, self.finest.a.plan.bands[band], &mut self.finest.a);
            a.ground[band.all()].clone_into(&mut before);
            let [ground, below, level] = [&mut a.ground, &mut a.below, &mut a.edges].map(|it| cast_slice_mut(it));
            take(row, x, r, Slopes { ground, below, level });
            a.review(band.all(), &before, &mut changes);
            for (i, ground) in changes.drain(..) {
                let new = || Grounding::new(&self.finest.a, &self.coarser, &self.on_border);
                self.grounding.get_or_insert_with(new).note(&self.finest, i);
                self.finest.a.ground[i] = ground;
            }
            squared += self.finest.restrict(band.free(), cast_slice(r), &mut restricted);
        }
        let first = self.coarser.first();
        (first.x, first.b) = (coarse, b);
        squared
    }

    fn interpolate(&mut self, news: &[f32]) -> Vec<f32> {
        self.coarser.bottom.load(cast_slice(news));
        let mut moves = vec![0.0; N * self.finest.a.len()];
        self.finest.p.prolong_all(cast_slice_mut(&mut moves), self.coarser.interpolate());
        moves
    }

    fn restricted_on_tile(&mut self, x: &[f64]) -> Vec<f64> {
        let coarsest = self.coarser.restrict_to_bottom(&self.own_residual);
        let mut restricted = Vec::from_iter(coarsest.iter().map(|column| column.0.map(f64::from)));
        self.border.add_outflow(&mut restricted, &self.finest.a, x.as_chunks().0);
        restricted.into_flattened()
    }

    fn replace(&mut self, cells: &[(usize, Cell)]) {
        let new = || Grounding::new(&self.finest.a, &self.coarser, &self.on_border);
        let grounding = self.grounding.get_or_insert_with(new);
        for &(slot, cell) in cells {
            if self.finest.a.ground[slot / N].0[slot % N] != cell.ground {
                grounding.note(&self.finest, slot / N);
            }
            self.finest.a.replace(slot / N, slot % N, cell);
        }
    }

    fn follow_changes(&mut self, changes: &[(u32, [f32; 2])]) -> f64 {
        let (Finest { a, p, is_own, .. }, on_overlap) = (&self.finest, &mut self.coarser.first().b);
        let mut added = 0.0;
        for &(slot, [old, new]) in changes {
            let (i, layer) = (slot as usize / N, slot as usize % N);
            let restricted = match is_own[i] {
                true => &mut self.own_residual,
                false if self.shape.is_on_ring(a.plan.places[i]) => continue,
                false => &mut *on_overlap,
            };
            p.row(i).for_each(|(parent, weight)| restricted[parent].0[layer] += weight.0[layer] * (new - old));
            added += if is_own[i] { f64::from(new).powi(2) - f64::from(old).powi(2) } else { 0.0 };
        }
        added
    }

    fn rebuild(&mut self, points: &Points) -> CoarseMatrix {
        let a = &mut self.finest.a;
        let built = self.grounding.take().map_or_else(|| a.ground.clone(), Grounding::into_built);
        let present = std::mem::replace(&mut a.ground, built);
        // The old levels go first, so that the new ones can have their memory.
        (self.finest.p, self.coarser.stages) = (Interpolation::for_columns(0), Vec::new());
        let descent = self.choices.descend(a, &self.shape);
        let grounding = self.grounding.insert(Grounding::new(a, &descent.coarser, &descent.on_border));
        for i in (0..present.len()).filter(|&i| present[i] != self.finest.a.ground[i]) {
            grounding.note(&self.finest, i);
        }
        (self.finest.a.ground, self.finest.p) = (present, descent.p);
        (self.coarser, self.on_border) = (descent.coarser, descent.on_border);
        CoarseMatrix::new(&self.coarser.bottom.level.a, &self.on_border, &self.shape, points)
    }

    fn follow_ground(&mut self, r: &[f32], points: &Points) -> CoarseMatrix {
        if let Some(grounding) = &mut self.grounding {
            let (finest, coarser) =
                ((&mut self.finest, cast_slice(r)), (&mut self.coarser, &mut self.own_residual[..]));
            grounding.follow(finest, coarser, &mut self.on_border, (&self.choices.stays, &self.shape));
        }
        CoarseMatrix::new(&self.coarser.bottom.level.a, &self.on_border, &self.shape, points)
    }
}

vectorised! {
    fn follow_ring<const N: usize>(finest: &Finest<N>, inlets: &[[usize; 3]], r: &mut [Column<N>], restricted: &mut [Column<N>]) {
        for &[outside, inside, edge] in inlets {
            let inflow = finest.a.edges[edge] * r[outside];
            r[inside] += inflow;
            finest.p.rows().restrict(inside, inflow, restricted);
        }
    }
}
