//! Gauss-Seidel for a matrix so dominant that it needs no coarse level, such as PageRank's.
//!
//! Rows of uneven length defeat the processor's guesses, so sweeps run on a rough copy of the matrix in [`Slices`]. They
//! improve a correction to a *base*, whose residual is exact, and every few sweeps the base catches up: iterative
//! refinement (Wilkinson, 1963). A ring costs more to exchange than the rows do to relax, so a sweep makes several
//! passes, over those windows of rows that still need them.
//!
//! The errors that outlast the first pass are those of one sign, which creep toward zero. So a row that is about to step
//! the same way as last time is over-relaxed, and any other is not: the rule of signs of Jacobs (1988). Round a cycle even
//! that diverges, and a [`Watch`] on each window then falls back on plain steps.

mod inflow;
mod slices;

pub use inflow::Inflow;
use slices::Slices;

use crate::CsrView;

const OVER_RELAXATION: f32 = 1.4;
const MOST_PASSES: u32 = 5;
/// A window is left alone once it meets this part of the squared residual that the mean window met at first.
const ENOUGH: f64 = 0.05;
/// In this many sweeps the residual falls by less than the copy's rounding would allow.
const SWEEPS_ON_ONE_BASE: u32 = 6;
/// A correction or a step of this many units has come from outside, and needs a new base.
const FAR: f32 = 1e4;

pub struct Relaxation {
    slices: Slices,
    watches: Vec<Watch>,
    /// For each column.
    base: Vec<f64>,
    correction: Vec<f32>,
    /// The matrix times the base.
    image: Vec<f64>,
    /// Of the correction: about the largest step that relaxation would have made from the base when it was new.
    unit: f64,
    sweeps_left: u32,
}

impl Relaxation {
    /// `None` if the matrix is too wide, or some diagonal too extreme, for the rough copy.
    pub fn new(a: CsrView) -> Option<Self> {
        let slices = Slices::new(a, OVER_RELAXATION)?;
        let (base, correction, (watches, image)) = (vec![0.0; a.width], slices.vector(), Default::default());
        Some(Self { slices, watches, base, correction, image, unit: 1.0, sweeps_left: 0 })
    }

    /// Forgets another run.
    pub fn begin(&mut self) {
        (self.watches, self.sweeps_left) = (Vec::new(), 0);
    }

    /// Returns about the sum of the squared residuals that it met on the first `counted` rows. Both `b` and `x` may
    /// have changed since the last sweep.
    pub fn sweep(&mut self, a: CsrView, b: &[f64], x: &mut [f64], counted: usize) -> f64 {
        if !(self.sweeps_left > 0 && self.follow(x) && self.slices.set_residual(b, &self.image, self.unit) < FAR) {
            self.rebase(a, b, x);
        }
        self.sweeps_left -= 1;
        self.watches.resize(self.slices.windows(), Watch::default());
        for (window, watch) in self.watches.iter_mut().enumerate() {
            watch.first_squared = self.slices.pass(window, 1.0, &mut self.correction);
            watch.last_squared = watch.first_squared;
        }
        let first_squared = |watches: &[Watch]| watches.iter().map(|watch| watch.first_squared).sum::<f64>();
        let enough = ENOUGH * first_squared(&self.watches) / self.watches.len() as f64;
        for _ in 1..MOST_PASSES {
            for (window, watch) in self.watches.iter_mut().enumerate().filter(|(_, it)| it.last_squared > enough) {
                watch.judge(self.slices.pass(window, watch.factor(), &mut self.correction));
            }
        }
        for ((x, base), &z) in x[..a.height()].iter_mut().zip(&self.base).zip(&self.correction) {
            *x = base + self.unit * f64::from(z);
        }
        first_squared(&self.watches[..counted.div_ceil(Slices::WINDOW)]) * self.unit * self.unit
    }

    /// Takes in whatever others have changed in `x`. False if that is far from the base.
    fn follow(&mut self, x: &[f64]) -> bool {
        let (scale, mut is_near) = (self.unit.recip(), true);
        for ((z, x), base) in self.correction.iter_mut().zip(x).zip(&self.base) {
            *z = ((x - base) * scale) as f32;
            is_near &= z.abs() < FAR;
        }
        is_near
    }

    fn rebase(&mut self, a: CsrView, b: &[f64], x: &[f64]) {
        self.image.clear();
        if x.iter().all(|&x| x == 0.0) {
            self.image.resize(a.height(), 0.0);
        } else {
            self.image.extend((0..a.height()).map(|i| a.dot(i, x)));
        }
        // In units of the largest residual, the steps fit in single precision.
        let largest = b.iter().zip(&self.image).map(|(b, image)| (b - image).abs()).fold(f64::MIN_POSITIVE, f64::max);
        let longest = self.slices.set_residual(b, &self.image, largest);
        self.unit = largest;
        if !(0.01..100.0).contains(&longest) {
            self.unit = (largest * f64::from(longest)).max(f64::MIN_POSITIVE);
            self.slices.set_residual(b, &self.image, self.unit);
        }
        self.base.copy_from_slice(x);
        self.correction[..x.len()].fill(0.0);
        self.sweeps_left = SWEEPS_ON_ONE_BASE;
    }
}

/// Each time that a window's residual grows within a sweep, it goes twice as long without over-relaxing. From one sweep
/// to the next it may grow for no worse reason than late news.
#[derive(Clone, Copy, Default)]
struct Watch {
    first_squared: f64,
    last_squared: f64,
    strikes: u32,
    plain_passes: u32,
}

impl Watch {
    fn factor(&self) -> f32 {
        if self.plain_passes == 0 { OVER_RELAXATION } else { 1.0 }
    }

    fn judge(&mut self, met_squared: f64) {
        self.last_squared = met_squared;
        if self.plain_passes > 0 {
            self.plain_passes -= 1;
        } else if met_squared > self.first_squared {
            self.strikes += 1;
            self.plain_passes = MOST_PASSES.saturating_mul(2u32.saturating_pow(self.strikes));
        }
    }
}
