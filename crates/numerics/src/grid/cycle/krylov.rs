//! Flexible conjugate gradients (Notay, 2000) on one level, for as long as they pay.
//!
//! Coarse lines know nothing of geology, so here and there, as where two channels meet a fault, a cycle leaves one
//! error nearly untouched. Conjugate gradients remove such stragglers in a few steps, and only where there are any.

use crate::grid::{
    cycle::Level,
    kernels::{add_multiple, dot},
    storage::{Extent, Field, runs},
};

/// It stops at a step that gains less than this part of the most that any has, in energy...
const LEAST_GAIN: f64 = 0.12;
/// ...or after so many.
const MOST_STEPS: usize = 10;

pub(crate) struct Krylov {
    x: Field<f32>,
    /// The last direction of search, `A` times it, and their product.
    direction: Field<f32>,
    image: Field<f32>,
    curvature: f64,
    steps: usize,
    largest_gain: f64,
}

impl Krylov {
    pub fn new(extent: Extent) -> Self {
        let [x, direction, image] = [(); 3].map(|()| Field::zeros(extent, 1));
        Self { x, direction, image, curvature: 0.0, steps: 0, largest_gain: 0.0 }
    }

    /// Takes the level's `x` as the solution so far. From then on the level's `b` is the residual.
    pub fn start(&mut self, level: &mut Level, has_guess: bool) {
        std::mem::swap(&mut self.x, &mut level.x);
        if has_guess {
            runs(level.extent()).for_each(|at| level.a.residual(self.image.run_mut(0, at), &level.b, &self.x, at));
            std::mem::swap(&mut self.image, &mut level.b);
        }
        (self.steps, self.largest_gain) = (0, 0.0);
    }

    /// Takes the level's `x` as a suggestion. Returns whether another is wanted.
    pub fn step(&mut self, level: &mut Level) -> bool {
        let Level { a, x: z, b: r, .. } = level;
        if self.steps > 0 {
            let overlap = dot(z.all(), self.image.all()) / self.curvature;
            add_multiple(z.all_mut(), -overlap, self.direction.all());
        }
        std::mem::swap(z, &mut self.direction);
        a.multiply(&mut self.image, &self.direction);
        self.curvature = dot(self.direction.all(), self.image.all());
        if !(self.curvature > 0.0) {
            return false;
        }
        let length = dot(self.direction.all(), r.all()) / self.curvature;
        add_multiple(self.x.all_mut(), length, self.direction.all());
        add_multiple(r.all_mut(), -length, self.image.all());
        let gain = length * length * self.curvature;
        (self.steps, self.largest_gain) = (self.steps + 1, self.largest_gain.max(gain));
        self.steps < MOST_STEPS && gain > LEAST_GAIN * self.largest_gain
    }

    /// Leaves the solution in the level's `x`.
    pub fn finish(&mut self, level: &mut Level) {
        std::mem::swap(&mut self.x, &mut level.x);
    }
}
