//! One level of a cycle, and the single pass over its memory that does all its work.
//!
//! With every core busy, a cycle waits for memory. So correcting, smoothing and taking the
//! residual follow each other down the grid, each a row behind the last, while those rows are still in the cache
//! (Douglas, Hu, Kowarschik, Rüde and Weiss, 2000).

use crate::grid::{
    coarsening::{Interpolation, RingLines},
    kernels::{
        self, Number,
        lines::{factor_lines, solve_lines},
    },
    storage::{BELOW, DIAGONAL, Extent, Field, Prefetch, Stencil, runs},
};

/// Levels with shorter runs tend to stay in the cache.
const PREFETCHED_RUN: usize = 320;

pub(crate) struct Level {
    pub a: Stencil<f32>,
    inverse_pivots: Field<f32>,
    pub x: Field<f32>,
    pub b: Field<f32>,
}

#[derive(Clone, Copy, Debug)]
pub(crate) struct Smoothing {
    pub sweeps: usize,
    /// Over-relaxation.
    pub omega: f32,
}

/// Takes each row of the residual that a pass leaves.
pub(crate) type Residuals<'a> = Option<&'a mut dyn FnMut(usize, &[f32])>;

impl Level {
    /// The cells on the `ring` hold boundary values.
    pub fn new(a: Stencil<f32>, ring: &RingLines) -> Self {
        let extent = a.extent();
        let inverse_pivots = inverse_pivots(&a, ring);
        Self { a, inverse_pivots, x: Field::zeros(extent, 1), b: Field::zeros(extent, 1) }
    }

    pub fn extent(&self) -> Extent {
        self.a.extent()
    }

    /// Adds a coarser level's `correction` to `x`, smooths, and hands over the residual.
    pub fn pass(
        &mut self,
        correction: Option<(&Interpolation, &Field<f32>)>,
        smoothing: Smoothing,
        mut residuals: Residuals,
    ) {
        let (rows, run) = (self.extent().rows, self.extent().run());
        let mut merged = correction.map_or_else(Vec::new, |(p, _)| p.scratch());
        let mut r = vec![0.0; 2 * run];
        let stages = 2 * smoothing.sweeps;
        for front in 0..=rows + stages {
            let behind = |lag: usize| front.checked_sub(lag).filter(|&row| row < rows);
            let mut ahead = Prefetch::default();
            if front + 2 < rows && run >= PREFETCHED_RUN {
                (0..self.a.planes).for_each(|plane| ahead.add(self.a.entries.row(plane, front + 1)));
                ahead.add(self.inverse_pivots.row(0, front + 1));
                ahead.add(self.b.row(0, front + 1));
                ahead.add(self.x.row(0, front + 2));
                correction.into_iter().for_each(|(p, _)| p.prefetch(&mut ahead, front + 2));
            }
            if let (Some(row), Some((p, coarse))) = (behind(0), correction) {
                p.prolong(self.x.row_mut(0, row), row, coarse, &mut merged);
            }
            for stage in 0..stages {
                ahead.part(stages);
                if let Some(row) = behind(stage + 1).filter(|row| row % 2 == stage % 2) {
                    self.relax(row, smoothing.omega, &mut r[..run]);
                }
            }
            if let (Some(row), Some(take)) = (behind(stages + 1), &mut residuals) {
                for (parity, r) in r.chunks_exact_mut(run).enumerate() {
                    self.a.residual(r, &self.b, &self.x, [row as isize, parity as isize, 0]);
                }
                take(row, &r);
            }
        }
    }

    /// Even rows hold two of the smoother's four colours, and odd rows the other two.
    fn relax(&mut self, row: usize, omega: f32, r: &mut [f32]) {
        for parity in [row as isize % 2, 1 - row as isize % 2] {
            let (at, stride) = ([row as isize, parity, 0], self.extent().stride());
            self.a.residual(r, &self.b, &self.x, at);
            let (below, inverse_pivots) = (self.a.entries.run(BELOW, at), self.inverse_pivots.run(0, at));
            solve_lines::<false>(self.x.run_mut(0, at), r, below, inverse_pivots, omega, stride);
        }
    }
}

/// The inverse pivots of each vertical line. Zero for cells that keep their values: inactive ones, padding and the `ring`.
pub(crate) fn inverse_pivots<T: Number>(a: &Stencil<T>, ring: &RingLines) -> Field<f32> {
    let extent = a.extent();
    let mut inverse_pivots = Field::zeros(extent, 1);
    let [mut diagonal, mut below, mut inverse] = [(); 3].map(|()| vec![0.0; extent.run()]);
    for at in runs(extent).filter(|at| !ring.rows.contains(&(at[0] as usize))) {
        kernels::convert(&mut diagonal, a.entries.run(DIAGONAL, at));
        kernels::convert(&mut below, a.entries.run(BELOW, at));
        factor_lines(&mut inverse, &diagonal, &below, extent.stride());
        kernels::convert(inverse_pivots.run_mut(0, at), &inverse);
    }
    for (row, layer) in (0..extent.rows).flat_map(|row| (0..extent.layers).map(move |layer| (row, layer))) {
        ring.columns.iter().for_each(|&column| *inverse_pivots.get_mut(0, row, column, layer) = 0.0);
    }
    inverse_pivots
}
