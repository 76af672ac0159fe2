//! The part of a frame that works on whole columns, and so is compiled once for each number of layers.

use bytemuck::{cast_slice, cast_slice_mut};

use super::{CoarseMatrix, Shape, border::Border, points::Points};
use crate::grid::{
    Cell,
    coarsening::{galerkin, weights},
    cycle::{Bottom, Finest, Krylov, Level, Multigrid, Smoother, Smoothing, Stage, add_multiple},
    knob,
    network::{Column, Network},
};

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

    fn coarse_matrix(&self, shape: &Shape, points: &Points) -> CoarseMatrix;

    fn replace(&mut self, cells: &mut dyn Iterator<Item = (usize, Cell)>);

    fn rebuild(&mut self, shape: &Shape);
}

pub(super) struct Levels<const N: usize> {
    pub finest: Finest<N>,
    /// Between sweeps, the first level's `b` is the restriction of the residual on the overlap.
    pub coarser: Multigrid<N>,
    /// That of the residual on the tile.
    pub own_residual: Vec<Column<N>>,
    pub present: Vec<Column<N>>,
    /// For each level but the coarsest, which of its columns are on the next.
    pub stays: Vec<Vec<bool>>,
    pub on_lines: Vec<bool>,
    pub border: Border<N>,
    pub shape: Shape,
    pub over: f32,
    pub on_tile: Network<N>,
}

/// A network's coarsenings, down to the frame's coarsest level.
pub(super) struct Descent<const N: usize> {
    pub p: crate::grid::coarsening::Interpolation<N>,
    pub coarser: Multigrid<N>,
    pub stays: Vec<Vec<bool>>,
    /// For each of the coarsest columns, its number on the finest level.
    pub origins: Vec<u32>,
    pub on_tile: Network<N>,
}

impl<const N: usize> Descent<N> {
    /// `coarsen` is given each level's depth, and its columns' numbers on the finest level.
    pub fn new(
        finest: &Network<N>,
        present: &[Column<N>],
        shape: &Shape,
        on_lines: &[bool],
        coarsen: impl Fn(usize, &[u32], &Network<N>, &[Column<N>]) -> weights::Coarsening<N>,
    ) -> Self {
        let (mut networks, mut interpolations, mut stays) = (Vec::<Network<N>>::new(), Vec::new(), Vec::new());
        let (mut origins, mut coarser_present) = (Vec::from_iter(0..finest.len() as u32), None::<Vec<_>>);
        let mut on_tile: Option<Network<N>> = None;
        for depth in 0..shape.depth() {
            let (a, present) = (networks.last().unwrap_or(finest), coarser_present.as_deref().unwrap_or(present));
            let coarsening = coarsen(depth, &origins, a, present);
            let mut is_kept = vec![false; a.len()];
            coarsening.kept.iter().for_each(|&i| is_kept[i as usize] = true);
            origins = coarsening.kept.iter().map(|&i| origins[i as usize]).collect();
            let present = Vec::from_iter(coarsening.kept.iter().map(|&i| present[i as usize]));
            let tile = on_tile.is_none().then_some(shape);
            on_tile = Some(galerkin::coarser(on_tile.as_ref().unwrap_or(finest), &coarsening, &present, tile));
            networks.push(galerkin::coarser(a, &coarsening, &present, None));
            interpolations.push(coarsening.p);
            stays.push(is_kept);
            coarser_present = Some(present);
        }
        if knob("STATS", 0.0) > 0.0 {
            eprintln!("{} {:?} of {}", finest.len(), Vec::from_iter(networks.iter().map(|a| a.len())), shape.area() / 256);
        }
        let bottom = Level::new(networks.pop().expect("a frame has a coarser level"), Smoothing { sweeps: knob("BOTTOM", 2.0) as usize, omega: 1.0 });
        let is_private = |&i: &usize| !on_lines[origins[i] as usize] && !shape.touches(bottom.a().plan.places[i]);
        let private = (0..origins.len()).filter(is_private).collect();
        let bottom = Bottom::new(bottom, private);
        let p = interpolations.remove(0);
        // The first coarser level is too large to visit often, but one visit is too few. The second fits in the cache,
        // so it is solved well.
        let stage = |((a, p), depth): ((Network<N>, _), usize)| Stage {
            krylov: (depth == knob("KRYLOV", 2.0) as usize).then(|| Krylov::new(a.len())),
            level: Level::new(a, Smoothing { sweeps: knob(&format!("S{depth}"), 1.0) as usize, omega: knob(&format!("O{depth}"), if depth < 3 { 1.3 } else { 1.0 }) }),
            p,
            asks_twice: knob(&format!("W{depth}"), f32::from(depth == 1)) > 0.0,
        };
        let stages = networks.into_iter().zip(interpolations).zip(1..).map(stage).collect();
        Self { p, coarser: Multigrid { stages, bottom }, stays, origins, on_tile: on_tile.unwrap() }
    }
}

impl<const N: usize> AnyLevels for Levels<N> {
    fn restrict(&mut self, r: &[f32]) {
        let mut restricted = [&mut self.coarser.first().b[..], &mut self.own_residual];
        restricted.iter_mut().for_each(|restricted| restricted.fill(Column::ZERO));
        self.finest.restrict(cast_slice(r), restricted);
    }

    fn follow_ring(&mut self, r: &mut [f32]) {
        let (r, a): (&mut [Column<N>], _) = (cast_slice_mut(r), &self.finest.smoother.a);
        for i in a.plan.ring() {
            for (j, conductance) in a.links(i).filter(|&(j, _)| !self.shape.is_on_ring(a.plan.places[j])) {
                let inflow = conductance * r[i];
                r[j] += inflow;
                self.finest.p.restrict(j, inflow, &mut self.coarser.first().b);
            }
        }
    }

    fn cycle(&mut self, news: &[f32], x: &mut [f64], r: &mut [f32]) -> f64 {
        let b = &mut self.coarser.first().b;
        add_multiple(b, 1.0, &self.own_residual);
        b.iter_mut().for_each(|b| *b = *b * self.over);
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

    fn coarse_matrix(&self, shape: &Shape, points: &Points) -> CoarseMatrix {
        CoarseMatrix::cut_from(&self.on_tile, shape, points)
    }

    fn replace(&mut self, cells: &mut dyn Iterator<Item = (usize, Cell)>) {
        let Smoother { a, .. } = &mut self.finest.smoother;
        for (slot, cell) in cells {
            a.replace(slot / N, slot % N, cell);
        }
        self.finest.smoother.factor();
    }

    fn rebuild(&mut self, shape: &Shape) {
        let coarsen = |depth: usize, _: &[u32], a: &Network<N>, present: &[Column<N>]| {
            weights::coarsen(a, present, shape, weights::Keep::Only(&self.stays[depth]))
        };
        let descent = Descent::new(&self.finest.smoother.a, &self.present, shape, &self.on_lines, coarsen);
        (self.finest.p, self.coarser, self.on_tile) = (descent.p, descent.coarser, descent.on_tile);
    }
}
