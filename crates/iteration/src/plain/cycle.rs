//! What improves a patch in one sweep of plain relaxation, chosen from its rows.

use freewheel_numerics::{
    ConjugateResiduals, CsrView, Relaxation,
    algebraic::{Multigrid, is_dominant, is_dominant_by},
    compensated_residual,
};

use super::small_world;

/// A sweep cycles until the patch's residual has shrunk this much. One cycle does that on an easy matrix...
const REDUCTION: f64 = 0.3;
/// ...and on a hard one it stops here, which bounds both the sweep's length and its memory.
const MOST_CYCLES: usize = 10;
/// A residual under this part of its terms is near enough to their rounding to be worth computing again, with care.
const NEAR_ROUNDING: f64 = 1e3 * f64::EPSILON;

pub(super) enum Cycle {
    Relaxation(Box<Relaxation>),
    Multigrid(Box<Checked>),
}

/// Multigrid under conjugate residuals, so that a cycle that would diverge by itself cannot spoil a sweep.
pub(super) struct Checked {
    multigrid: Multigrid,
    krylov: ConjugateResiduals,
    diagonal: Vec<f64>,
    residual: Vec<f64>,
}

impl Cycle {
    pub fn new(a: CsrView, overlap: usize) -> Self {
        let relaxes =
            if overlap == 0 { is_dominant_by(small_world::DOMINANCE, a, false) } else { is_dominant(a, false) };
        if let Some(relaxation) = relaxes.then(|| Relaxation::new(a)).flatten() {
            return Self::Relaxation(Box::new(relaxation));
        }
        let (multigrid, krylov) = (Multigrid::new(a), ConjugateResiduals::default());
        let diagonal = (0..a.height()).map(|i| a.entries(i).find(|&(j, _)| j == i).map_or(0.0, |it| it.1)).collect();
        Self::Multigrid(Box::new(Checked { multigrid, krylov, diagonal, residual: vec![0.0; a.height()] }))
    }

    pub fn begin(&mut self) {
        if let Self::Relaxation(relaxation) = self {
            relaxation.begin();
        }
    }

    /// Returns the squared norm of the residual that it met on the first `own` rows.
    pub fn improve(&mut self, a: CsrView, b: &[f64], x: &mut [f64], own: usize) -> f64 {
        match self {
            Self::Relaxation(relaxation) => relaxation.sweep(a, b, x, own),
            Self::Multigrid(checked) => checked.improve(a, b, x, own),
        }
    }
}

impl Checked {
    fn improve(&mut self, a: CsrView, b: &[f64], x: &mut [f64], own: usize) -> f64 {
        let Self { multigrid, krylov, diagonal, residual } = self;
        a.residual(b, x, residual);
        let terms_squared: f64 = diagonal.iter().zip(&*x).map(|(entry, x)| (entry * x).powi(2)).sum();
        if squared(residual) < NEAR_ROUNDING.powi(2) * terms_squared {
            compensated_residual(a, b, x, residual);
        }
        let residual_squared = squared(&residual[..own]);
        krylov.improve(a, (x, residual), (REDUCTION, MOST_CYCLES), |r, z| multigrid.correct(r, z));
        residual_squared
    }
}

fn squared(values: &[f64]) -> f64 {
    values.iter().map(|value| value * value).sum()
}
