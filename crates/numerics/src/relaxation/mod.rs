//! Gauss-Seidel for a matrix so dominant that it needs no coarse level, such as PageRank's.
//!
//! Rows of uneven length defeat the processor's guesses, so sweeps run on a rough copy of the matrix in [`Slices`]. They
//! improve a correction to a *base*, whose residual is exact, and every few sweeps the base catches up: iterative
//! refinement (Wilkinson, 1963). A ring costs more to exchange than the rows do to relax, so a sweep makes two passes.
//!
//! The errors that outlast the rest are those of one sign, which creep toward zero. So a row that is about to step the
//! same way as last time is over-relaxed, and any other is not: the rule of signs of Jacobs (1988). Round a cycle even
//! that diverges, and a [`Watch`] on each window of rows then falls back on plain steps.

mod slices;

use slices::Slices;

use crate::CsrView;

const OVER_RELAXATION: f32 = 1.4;
/// In this many sweeps the residual falls by less than the copy's rounding would allow.
const SWEEPS_ON_ONE_BASE: u32 = 6;
/// A correction this many times the largest step from its base has been moved from outside, and needs a new one.
const FAR: f32 = 1e4;

pub struct Relaxation {
    slices: Slices,
    watches: Vec<Watch>,
    /// For each column. The correction is in units of the largest step that relaxation would make from the base.
    base: Vec<f64>,
    correction: Vec<f32>,
    unit: f64,
    sweeps_left: u32,
}

impl Relaxation {
    /// `None` if the matrix is too wide, or some diagonal too extreme, for the rough copy.
    pub fn new(a: CsrView) -> Option<Self> {
        let slices = Slices::new(a, OVER_RELAXATION)?;
        let (base, correction) = (vec![0.0; a.width], slices.vector());
        Some(Self { slices, watches: Vec::new(), base, correction, unit: 1.0, sweeps_left: 0 })
    }

    /// Forgets another right-hand side.
    pub fn begin(&mut self) {
        (self.watches, self.sweeps_left) = (Vec::new(), 0);
    }

    /// Returns about the sum of the squared residuals that it met on the first `counted` rows.
    pub fn sweep(&mut self, a: CsrView, b: &[f64], x: &mut [f64], counted: usize) -> f64 {
        if self.sweeps_left == 0 || !self.follow(x) {
            self.rebase(a, b, x);
        }
        self.sweeps_left -= 1;
        self.watches.resize(self.slices.windows(), Watch::default());
        for (window, watch) in self.watches.iter_mut().enumerate() {
            watch.first_squared = self.slices.pass(window, watch.factor(), &mut self.correction);
        }
        for (window, watch) in self.watches.iter_mut().enumerate() {
            watch.judge(self.slices.pass(window, watch.factor(), &mut self.correction));
        }
        for ((x, base), &z) in x[..a.height()].iter_mut().zip(&self.base).zip(&self.correction) {
            *x = base + self.unit * f64::from(z);
        }
        let counted = self.watches.iter().take(counted.div_ceil(Slices::WINDOW));
        counted.map(|watch| watch.first_squared).sum::<f64>() * self.unit * self.unit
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
        // The base's own memory holds the residual for a moment.
        let residual = &mut self.base[..a.height()];
        a.residual(b, x, residual);
        self.unit = self.slices.set_residual(residual);
        self.base.copy_from_slice(x);
        self.correction[..x.len()].fill(0.0);
        self.sweeps_left = SWEEPS_ON_ONE_BASE;
    }
}

/// Each time that a window's residual grows between two passes on the same ring, it goes twice as long without
/// over-relaxing. From one sweep to the next it may grow for no worse reason than late news.
#[derive(Clone, Copy, Default)]
struct Watch {
    first_squared: f64,
    strikes: u32,
    plain_sweeps: u32,
}

impl Watch {
    fn factor(&self) -> f32 {
        if self.plain_sweeps == 0 { OVER_RELAXATION } else { 1.0 }
    }

    fn judge(&mut self, second_squared: f64) {
        if self.plain_sweeps > 0 {
            self.plain_sweeps -= 1;
        } else if second_squared > self.first_squared {
            self.strikes += 1;
            self.plain_sweeps = 2u32.saturating_pow(self.strikes);
        }
    }
}
