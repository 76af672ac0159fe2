//! Changing a frame's equations between sweeps, as a nonlinear system does.

use super::{Frame, levels::AnyLevels};
use crate::grid::Cell;

/// Changes are handed on so many at a time, while the columns that they touch are still in the cache.
const AT_ONCE: usize = 1024;

/// Changes to a frame's finest level. They cost in proportion to their number.
pub struct Amendment<'a> {
    /// Whoever changes this must change the residual to match.
    pub x: &'a mut [f64],
    r: &'a mut [f32],
    levels: &'a mut dyn AnyLevels,
    /// Slots, and their residuals before and after a change.
    changes: Vec<(u32, [f32; 2])>,
    /// New conductances for some slots.
    cells: Vec<(usize, Cell)>,
    /// What the changes that have been handed on add to the squared residual on the tile.
    added: f64,
}

impl Amendment<'_> {
    #[inline]
    pub fn residuals(&self) -> &[f32] {
        self.r
    }

    #[inline]
    pub fn set_residual(&mut self, slot: usize, residual: f32) {
        self.changes.push((slot as u32, [std::mem::replace(&mut self.r[slot], residual), residual]));
        if self.changes.len() == AT_ONCE {
            self.hand_on_changes();
        }
    }

    /// Only the smoother follows new conductances, until the coarser levels are asked to.
    #[inline]
    pub fn set_cell(&mut self, slot: usize, cell: Cell) {
        self.cells.push((slot, cell));
        if self.cells.len() == AT_ONCE {
            self.hand_on_cells();
        }
    }

    fn hand_on_changes(&mut self) {
        self.added += self.levels.follow_changes(&self.changes);
        self.changes.clear();
    }

    fn hand_on_cells(&mut self) {
        self.levels.replace(&self.cells);
        self.cells.clear();
    }
}

impl Frame {
    /// Returns what has been added to the squared residual on the tile.
    pub fn amend(&mut self, change: impl FnOnce(&mut Amendment)) -> f64 {
        let (changes, cells) = (Vec::with_capacity(AT_ONCE), Vec::with_capacity(AT_ONCE));
        let mut amendment =
            Amendment { x: &mut self.x, r: &mut self.r, levels: &mut *self.levels, changes, cells, added: 0.0 };
        change(&mut amendment);
        amendment.hand_on_changes();
        amendment.hand_on_cells();
        let added = amendment.added;
        self.coarse = self.points.values(&self.x);
        added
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

    pub fn x(&self) -> &[f64] {
        &self.x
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

    /// Puts the ring where its detail and the present coarse values have it. A cycle moves it by the frame's own weights, which
    /// differ from those that the detail was taken by once the links or the ground have changed.
    pub fn place_ring(&mut self) {
        self.ring.set(&self.coarse, &mut self.x, &mut self.r);
        self.levels.follow_ring(&mut self.r);
    }

    /// Takes the ring's present values for its detail, until the neighbours say otherwise.
    pub fn keep_ring(&mut self) {
        self.ring.keep(&self.coarse, &self.x);
    }
}
