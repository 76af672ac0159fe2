//! Gauss-Seidel for a matrix so dominant that it needs no coarse level, such as PageRank's.
//!
//! Rows of uneven length defeat the processor's guesses, so sweeps run on a rough copy of the matrix in [`Slices`]. They
//! improve a correction to a *base*, whose residual is exact, and every few sweeps the base catches up: iterative
//! refinement (Wilkinson, 1963).
//!
//! The errors that outlast the rest are those of one sign, which creep toward zero. So a row that is about to step the
//! same way as last time is over-relaxed, and any other is not: the rule of signs of Jacobs (1988). Round a cycle even
//! that diverges, and a [`Watch`] on each window of rows then falls back on plain steps.

mod slices;

use slices::Slices;

use crate::CsrView;

const OVER_RELAXATION: f32 = 1.4;
/// In this many sweeps the residual falls by less than the copy's rounding would allow.
const SWEEPS_ON_ONE_BASE: u32 = 8;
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
        let mut total = 0.0;
        for (window, watch) in self.watches.iter_mut().enumerate() {
            let factor = if watch.is_under { OVER_RELAXATION } else { 1.0 };
            let residual_squared = self.slices.sweep(window, factor, &mut self.correction) * self.unit * self.unit;
            watch.note(residual_squared);
            total += if window * Slices::WINDOW < counted { residual_squared } else { 0.0 };
        }
        for ((x, base), &z) in x[..a.height()].iter_mut().zip(&self.base).zip(&self.correction) {
            *x = base + self.unit * f64::from(z);
        }
        total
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

/// A window is over-relaxed only while its squared residual is under a ceiling, which never rises.
#[derive(Clone, Copy)]
struct Watch {
    ceiling: f64,
    is_under: bool,
}

impl Default for Watch {
    fn default() -> Self {
        Self { ceiling: f64::INFINITY, is_under: false }
    }
}

impl Watch {
    /// The ceiling is at most this many times the least squared residual so far...
    const HEADROOM: f64 = 30.0;
    /// ...and sinks by this factor with each bold sweep, and by this one when it is hit.
    const SINKING: f64 = 0.99;
    const PENALTY: f64 = 0.01;

    fn note(&mut self, residual_squared: f64) {
        if std::mem::replace(&mut self.is_under, residual_squared < self.ceiling) {
            self.ceiling *= if self.is_under { Self::SINKING } else { Self::PENALTY };
        }
        self.ceiling = self.ceiling.min(Self::HEADROOM * residual_squared);
    }
}
