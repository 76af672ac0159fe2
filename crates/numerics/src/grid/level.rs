//! One level of a cycle, and the single pass over its memory that does all its work.
//!
//! With every core busy, the time of a cycle is the time to fetch the stencils. So correcting, smoothing and taking the
//! residual follow each other down the grid, each a row behind the last, while those rows are still in the cache
//! (Douglas, Hu, Kowarschik, Rüde and Weiss, 2000).

use super::{
    field::{Extent, Field},
    interpolation::Interpolation,
    kernels::{self, Number},
    pages::Pages,
    prefetch::Prefetch,
    stencil::{BELOW, DIAGONAL, Stencil, runs},
    weights::{Straight, factor_lines},
};

/// Levels with shorter runs tend to stay in the cache.
const PREFETCHED_RUN: usize = 320;

pub(super) struct Level<T> {
    pub a: Stencil<T>,
    inverse_pivots: Field<f32>,
    pub x: Field<T>,
    pub b: Field<T>,
}

#[derive(Clone, Copy, Debug)]
pub(super) struct Smoothing {
    pub sweeps: usize,
    /// Over-relaxation.
    pub omega: f64,
}

/// Takes each row of the residual that a pass leaves.
pub(super) type Residuals<'a, T> = Option<&'a mut dyn FnMut(usize, &[T])>;

impl<T: Number> Level<T> {
    /// The cells on the `ring` hold boundary values.
    pub fn new(a: Stencil<T>, ring: &Straight, pages: &mut Pages) -> Self {
        let extent = a.extent();
        let inverse_pivots = inverse_pivots(&a, ring, pages);
        Self { a, inverse_pivots, x: Field::zeros(extent, 1, pages), b: Field::zeros(extent, 1, pages) }
    }

    pub fn extent(&self) -> Extent {
        self.a.extent()
    }

    /// Adds a coarser level's `correction` to `x`, smooths, and hands over the residual.
    pub fn pass<C: Number>(
        &mut self,
        correction: Option<(&Interpolation, &Field<C>)>,
        smoothing: Smoothing,
        mut residuals: Residuals<T>,
    ) {
        let (rows, run) = (self.extent().rows, self.extent().run());
        let mut merged = correction.map_or_else(Vec::new, |(p, _)| p.scratch());
        let mut r = vec![T::default(); 2 * run];
        let stages = 2 * smoothing.sweeps;
        for front in 0..=rows + stages {
            let behind = |lag: usize| front.checked_sub(lag).filter(|&row| row < rows);
            let mut ahead = Prefetch::default();
            if front + 2 < rows && run >= PREFETCHED_RUN && crate::grid::multigrid::knob("PF", 3) & 2 == 2 {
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
                    self.relax(row, T::rounded(smoothing.omega), &mut r[..run]);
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
    fn relax(&mut self, row: usize, omega: T, r: &mut [T]) {
        for parity in [row as isize % 2, 1 - row as isize % 2] {
            let (at, stride) = ([row as isize, parity, 0], self.extent().stride());
            self.a.residual(r, &self.b, &self.x, at);
            let (below, inverse_pivots) = (self.a.entries.run(BELOW, at), self.inverse_pivots.run(0, at));
            kernels::solve_lines::<_, false>(self.x.run_mut(0, at), r, below, inverse_pivots, omega, stride);
        }
    }
}

/// Those of each vertical line. Zero for cells that keep their values: inactive ones, the padding, and the `ring`.
pub(super) fn inverse_pivots<T: Number>(a: &Stencil<T>, ring: &Straight, pages: &mut Pages) -> Field<f32> {
    let extent = a.extent();
    let mut inverse_pivots = Field::zeros(extent, 1, pages);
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
