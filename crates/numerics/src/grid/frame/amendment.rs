//! Changing a frame's equations between sweeps, as a nonlinear system does.

use super::Frame;
use crate::grid::Cell;

/// Changes to a frame's finest level. They cost in proportion to their number.
pub struct Amendment<'a> {
    /// Whoever changes this must change the residual to match.
    pub x: &'a mut [f64],
    r: &'a mut [f32],
    /// Slots, and their residuals before and after a change.
    changes: Vec<(u32, [f32; 2])>,
    /// New conductances for some slots.
    pub cells: Vec<(usize, Cell)>,
}

impl Amendment<'_> {
    #[inline]
    pub fn residual(&self, slot: usize) -> f32 {
        self.r[slot]
    }

    /// Starts to bring a slot's value and its residual into the cache.
    #[inline(always)]
    pub fn prefetch(&self, slot: usize) {
        crate::prefetch(self.x.as_ptr().wrapping_add(slot));
        crate::prefetch(self.r.as_ptr().wrapping_add(slot));
    }

    #[inline]
    pub fn set_residual(&mut self, slot: usize, residual: f32) {
        self.changes.push((slot as u32, [std::mem::replace(&mut self.r[slot], residual), residual]));
    }
}

impl Frame {
    /// Only the smoother follows the new conductances. Returns what has been added to the squared residual on the tile.
    pub fn amend(&mut self, change: impl FnOnce(&mut Amendment)) -> f64 {
        let mut amendment = Amendment { x: &mut self.x, r: &mut self.r, changes: Vec::new(), cells: Vec::new() };
        change(&mut amendment);
        let Amendment { changes, cells, .. } = amendment;
        self.coarse = self.points.values(&self.x);
        self.levels.replace(&cells);
        self.levels.follow_changes(&changes)
    }

    /// Makes the coarser levels and the coarse matrix again from the present links, with the ground that they had at set-up. It
    /// costs as much as several sweeps, and the frame must then [follow the ground](Self::follow_ground). The coarse points
    /// stay, and so do the weights on the border, which must remain the same as the neighbours'.
    pub fn follow_links(&mut self) {
        self.matrix = self.levels.rebuild(&self.points);
        self.levels.restrict(&self.r);
    }

    /// Makes the coarser levels and the coarse matrix follow the present ground.
    pub fn follow_ground(&mut self) {
        self.matrix = self.levels.follow_ground(&self.r, &self.points);
    }

    /// `û`.
    pub fn coarse_values(&self) -> &[f64] {
        &self.coarse
    }

    /// `Pᵀ(b − A x)`, with the tile's parts of `A` and `b`.
    pub fn restricted_residual(&mut self) -> Vec<f64> {
        self.points.gather(&self.levels.restricted_on_tile(&self.x))
    }

    /// Sets each value to a weighted mean of the coarse values, if it follows any. The residual must then be taken afresh.
    pub fn interpolate(&mut self, u: &[f64]) {
        let sums = self.levels.interpolate(&self.points.scatter(|point| u[point] as f32));
        let weights = self.levels.interpolate(&self.points.scatter(|_| 1.0));
        for ((x, sum), weight) in self.x.iter_mut().zip(sums).zip(weights).filter(|&(_, weight)| weight.is_normal()) {
            *x = f64::from(sum / weight);
        }
    }

    /// Takes the ring's present values for its detail, until the neighbours say otherwise.
    pub fn keep_ring(&mut self) {
        self.ring.keep(&self.coarse, &self.x);
    }
}
