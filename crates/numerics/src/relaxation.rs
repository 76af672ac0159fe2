//! Gauss-Seidel for a matrix so dominant that it needs no coarse level, such as PageRank's.
//!
//! The errors that outlast the rest there are those of one sign, which creep toward zero. So a row that is about to step
//! the same way as last time is over-relaxed, and any other is not: the rule of signs of Jacobs (1988). Along a chain or
//! round a cycle even that diverges, and two guards make it fall back on plain steps.

use crate::CsrView;

const OVER_RELAXATION: f64 = 1.4;
/// A row whose step is passed on within the sweep by more than this part would start a wave that grows as it goes.
const MOST_PASSED_ON: f64 = 0.95 / OVER_RELAXATION;
/// Rows are watched in runs of this many. A run is over-relaxed only while its squared residual is under a ceiling...
const RUN: usize = 1024;
/// ...which is at most this many times the least that it has had, and sinks by this factor a sweep...
const HEADROOM: f64 = 30.0;
const SINKING: f64 = 0.97;
/// ...and by this one when it is hit.
const PENALTY: f64 = 0.01;

pub struct Relaxation {
    /// Its rounding changes each step a little, but not where the steps lead.
    inverse_diagonal: Vec<f32>,
    /// The sign of each row's last residual, or 0 for a row that is never over-relaxed.
    signs: Vec<i8>,
    runs: Vec<Watch>,
}

#[derive(Clone, Copy)]
struct Watch {
    ceiling: f64,
    is_under: bool,
}

impl Relaxation {
    /// `None` if some diagonal is beyond the range of single precision.
    pub fn new(a: CsrView) -> Option<Self> {
        let (mut inverse_diagonal, mut by_rows, mut by_columns) = (Vec::new(), Vec::new(), vec![0.0f32; a.height()]);
        let mut rows_are_dominant = true;
        for i in 0..a.height() {
            let (mut diagonal, mut size, mut earlier) = (0.0, 0.0, 0.0);
            for (j, value) in a.entries(i) {
                let passed_on = if j < i { value.abs() } else { 0.0 };
                by_columns[j.min(i)] += passed_on as f32;
                (size, earlier) = (size + value.abs(), earlier + passed_on);
                diagonal = if j == i { value } else { diagonal };
            }
            rows_are_dominant &= size <= 2.0 * diagonal.abs();
            inverse_diagonal.push(diagonal.recip() as f32);
            by_rows.push(earlier as f32);
        }
        let passed_on = if rows_are_dominant { by_rows } else { by_columns };
        let sign =
            |(passed_on, inverse): (&f32, &f32)| i8::from(f64::from(passed_on * inverse.abs()) <= MOST_PASSED_ON);
        let signs = passed_on.iter().zip(&inverse_diagonal).map(sign).collect();
        let is_in_range = inverse_diagonal.iter().all(|inverse| inverse.is_normal());
        is_in_range.then_some(Self { inverse_diagonal, signs, runs: Vec::new() })
    }

    /// Forgets the residuals of another right-hand side.
    pub fn begin(&mut self) {
        self.runs.clear();
    }

    /// Returns the sum of the squared residuals that it met on the first `counted` rows, to the nearest run.
    pub fn sweep(&mut self, a: CsrView, b: &[f64], x: &mut [f64], counted: usize) -> f64 {
        self.runs.resize(a.height().div_ceil(RUN), Watch { ceiling: f64::INFINITY, is_under: false });
        let mut total = 0.0;
        for (first, watch) in (0..a.height()).step_by(RUN).zip(&mut self.runs) {
            let factors = [1.0, if watch.is_under { OVER_RELAXATION } else { 1.0 }];
            let mut residual_squared = 0.0;
            for i in first..a.height().min(first + RUN) {
                let residual = b[i] - a.dot(i, x);
                let agreement = self.signs[i] * (1 - 2 * i8::from(residual < 0.0));
                self.signs[i] *= agreement;
                x[i] += residual * (f64::from(self.inverse_diagonal[i]) * factors[usize::from(agreement > 0)]);
                residual_squared += residual * residual;
            }
            watch.note(residual_squared);
            total += if first < counted { residual_squared } else { 0.0 };
        }
        total
    }
}

impl Watch {
    fn note(&mut self, residual_squared: f64) {
        let was_under = std::mem::replace(&mut self.is_under, residual_squared < self.ceiling);
        if was_under {
            self.ceiling *= if self.is_under { SINKING } else { PENALTY };
        }
        self.ceiling = self.ceiling.min(HEADROOM * residual_squared);
    }
}
