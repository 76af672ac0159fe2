//! Flexible conjugate gradients (Notay, 2000) on one level, for as long as they pay.
//!
//! Here and there, as where two channels meet a fault, a cycle leaves one error nearly untouched. Conjugate gradients
//! remove such stragglers in a few steps, and only where there are any.

use super::Level;
use crate::grid::{
    network::{Column, Network},
    vectorised,
};

/// It stops at a step that gains less than this part of the most that any has, in energy...
const LEAST_GAIN: f64 = 0.12;
/// ...or after so many.
const MOST_STEPS: usize = 10;

pub(crate) struct Krylov<const N: usize> {
    x: Vec<Column<N>>,
    /// The last direction of search, `A` times it, and their product.
    direction: Vec<Column<N>>,
    image: Vec<Column<N>>,
    curvature: f64,
    steps: usize,
    largest_gain: f64,
}

impl<const N: usize> Krylov<N> {
    pub fn new(columns: usize) -> Self {
        let [x, direction, image] = [(); 3].map(|()| vec![Column::ZERO; columns]);
        Self { x, direction, image, curvature: 0.0, steps: 0, largest_gain: 0.0 }
    }

    /// Takes the level's `x` as the solution so far. From then on the level's `b` is the residual.
    pub fn start(&mut self, level: &mut Level<N>, has_guess: bool) {
        std::mem::swap(&mut self.x, &mut level.x);
        if has_guess {
            multiply(level.a(), &self.x, &mut self.image);
            add_multiple(&mut level.b, -1.0, &self.image);
        }
        (self.steps, self.largest_gain) = (0, 0.0);
    }

    /// Takes the level's `x` as a suggestion. Returns whether another is wanted.
    pub fn step(&mut self, level: &mut Level<N>) -> bool {
        let Level { smoother, x: z, b: r } = level;
        if self.steps > 0 {
            let overlap = dot(z, &self.image) / self.curvature;
            add_multiple(z, -overlap, &self.direction);
        }
        std::mem::swap(z, &mut self.direction);
        multiply(&smoother.a, &self.direction, &mut self.image);
        self.curvature = dot(&self.direction, &self.image);
        if !(self.curvature > 0.0) {
            return false;
        }
        let length = dot(&self.direction, r) / self.curvature;
        add_multiple(&mut self.x, length, &self.direction);
        add_multiple(r, -length, &self.image);
        let gain = length * length * self.curvature;
        (self.steps, self.largest_gain) = (self.steps + 1, self.largest_gain.max(gain));
        self.steps < MOST_STEPS && gain > LEAST_GAIN * self.largest_gain
    }

    /// Leaves the solution in the level's `x`.
    pub fn finish(&mut self, level: &mut Level<N>) {
        std::mem::swap(&mut self.x, &mut level.x);
    }
}

vectorised! {
    fn multiply<const N: usize>(a: &Network<N>, x: &[Column<N>], image: &mut [Column<N>]) {
        for (i, image) in image.iter_mut().enumerate() {
            *image = a.outflow(i, |j| x[j]);
        }
    }

    fn dot<const N: usize>(a: &[Column<N>], b: &[Column<N>]) -> f64 {
        let mut sums = [0.0; N];
        for (a, &b) in a.iter().zip(b) {
            a.add_products(b, &mut sums);
        }
        sums.iter().sum()
    }

    /// `y += factor x`.
    fn add_multiple<const N: usize>(y: &mut [Column<N>], factor: f64, x: &[Column<N>]) {
        for (y, &x) in y.iter_mut().zip(x) {
            *y += x * factor as f32;
        }
    }
}
