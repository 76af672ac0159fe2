//! Flexible conjugate gradients (Notay, 2000) on one level, for as long as they pay.
//!
//! Coarse lines know nothing of geology, so here and there, as where two channels meet a fault, a cycle leaves one error
//! nearly untouched. Conjugate gradients remove such stragglers in a few steps, and only where there are any.

use super::{
    field::{Extent, Field},
    kernels::{Number, add_multiple, dot},
    level::Level,
    pages::Pages,
    stencil::runs,
};

#[derive(Clone, Copy, Debug)]
pub(super) struct Patience {
    /// It stops at a step that is less than this fraction of the longest so far, in the energy norm...
    pub reduction: f64,
    /// ...or after so many.
    pub steps: usize,
}

pub(super) struct Krylov<T> {
    patience: Patience,
    x: Field<T>,
    /// The last direction of search, `A` times it, and their product.
    direction: Field<T>,
    image: Field<T>,
    curvature: f64,
    steps: usize,
    largest_gain: f64,
}

pub static STEPS: std::sync::atomic::AtomicUsize = std::sync::atomic::AtomicUsize::new(0);

impl<T: Number> Krylov<T> {
    pub fn new(extent: Extent, patience: Patience, pages: &mut Pages) -> Self {
        let [x, direction, image] = [(); 3].map(|()| Field::zeros(extent, 1, pages));
        Self { patience, x, direction, image, curvature: 0.0, steps: 0, largest_gain: 0.0 }
    }

    /// Takes the level's `x` as the solution so far. From then on the level's `b` is the residual.
    pub fn start(&mut self, level: &mut Level<T>, has_guess: bool) {
        std::mem::swap(&mut self.x, &mut level.x);
        if has_guess {
            runs(level.extent()).for_each(|at| level.a.residual(self.image.run_mut(0, at), &level.b, &self.x, at));
            std::mem::swap(&mut self.image, &mut level.b);
        }
        (self.steps, self.largest_gain) = (0, 0.0);
    }

    /// Takes the level's `x` as a suggestion. Returns whether another is wanted.
    pub fn step(&mut self, level: &mut Level<T>) -> bool {
        STEPS.fetch_add(1, std::sync::atomic::Ordering::Relaxed);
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
        self.steps < self.patience.steps && gain > self.patience.reduction.powi(2) * self.largest_gain
    }

    /// Leaves the solution in the level's `x`.
    pub fn finish(&mut self, level: &mut Level<T>) {
        std::mem::swap(&mut self.x, &mut level.x);
    }
}
