//! Gauss-Seidel for a matrix so dominant that it needs no coarse level, such as PageRank's.
//!
//! The errors that outlast the rest there are those of one sign, which creep toward zero. So a row that is about to step
//! the same way as last time is over-relaxed, and any other is not: the rule of signs of Jacobs (1988). Over-relaxing
//! every row diverges on a directed graph.

use crate::CsrView;

const OVER_RELAXATION: f64 = 1.4;
/// Rows are judged in runs of this many. Where a run's residual has grown, it gets a plain sweep.
const RUN: usize = 256;

pub struct Relaxation {
    /// Its rounding changes each step a little, but not where the steps lead.
    inverse_diagonal: Vec<f32>,
    /// The sign of each row's last residual.
    was_negative: Vec<bool>,
    runs: Vec<Trend>,
}

#[derive(Clone, Copy, Default)]
struct Trend {
    residual_squared: f64,
    is_falling: bool,
}

impl Relaxation {
    /// `None` if some diagonal is beyond the range of single precision.
    pub fn new(a: CsrView) -> Option<Self> {
        let diagonal = |i| a.entries(i).find(|&(j, _)| j == i).map_or(0.0, |(_, value)| value);
        let inverse_diagonal: Vec<f32> = (0..a.height()).map(|i| diagonal(i).recip() as f32).collect();
        let (was_negative, runs) = (vec![false; a.height()], vec![Trend::default(); a.height().div_ceil(RUN)]);
        inverse_diagonal.iter().all(|inverse| inverse.is_normal()).then_some(Self {
            inverse_diagonal,
            was_negative,
            runs,
        })
    }

    /// Returns the sum of the squared residuals that it met on the first `counted` rows, to the nearest run.
    pub fn sweep(&mut self, a: CsrView, b: &[f64], x: &mut [f64], counted: usize) -> f64 {
        let mut total = 0.0;
        for (first, trend) in (0..a.height()).step_by(RUN).zip(&mut self.runs) {
            let factors = [if trend.is_falling { OVER_RELAXATION } else { 1.0 }, 1.0];
            let mut residual_squared = 0.0;
            for i in first..a.height().min(first + RUN) {
                let residual = b[i] - a.dot(i, x);
                let is_negative = residual.is_sign_negative();
                let turns = std::mem::replace(&mut self.was_negative[i], is_negative) != is_negative;
                x[i] += residual * (f64::from(self.inverse_diagonal[i]) * factors[usize::from(turns)]);
                residual_squared += residual * residual;
            }
            *trend = Trend { residual_squared, is_falling: residual_squared < trend.residual_squared };
            total += if first < counted { residual_squared } else { 0.0 };
        }
        total
    }
}
