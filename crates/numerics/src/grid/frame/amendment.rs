//! Changing a frame's equations between sweeps, as a nonlinear system does.

use super::{Follower, Frame};

impl Frame {
    /// Changes `x`. The residuals must then be [taken](Self::take_afresh).
    pub fn amend(&mut self, change: impl FnOnce(&mut [f64])) {
        self.make_vectors();
        change(&mut self.x);
        self.coarse = self.points.values(&self.x);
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
        self.levels.follow_ground(&self.r, &mut self.matrix);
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

    /// The cells whose detail it [imports](Self::import) from a neighbour, and those whose detail it exports.
    pub fn followers(&self, neighbour: usize) -> [&[Follower]; 2] {
        self.ring.followers(neighbour)
    }

    /// Takes the ring's present values for its detail, until the neighbours say otherwise.
    pub fn keep_ring(&mut self) {
        self.keep_ring_at(|_| true);
    }

    /// The same, in some of its slots.
    pub fn keep_ring_at(&mut self, is_kept: impl Fn(u32) -> bool) {
        self.ring.keep(&self.coarse, &self.x, is_kept);
    }
}
