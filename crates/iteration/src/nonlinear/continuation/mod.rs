//! The last resort for a nonlinear system that is no contraction: each block solves its own patch, against its
//! neighbours' latest values, by pseudo-transient continuation (Kelley and Keyes 1998).
//!
//! Newton's method may go round in circles where many switches turn together. So the block instead lets its unknowns
//! settle as they would in time, by implicit steps. A step that cannot be solved is tried again with more *inertia*,
//! which makes it shorter, but only in the rows that were to blame. Each step that is solved lowers the inertia, until
//! the steps are Newton's own.
//!
//! A steady state that is unstable is never reached that way. So a block that has not settled now and then tries a
//! *leap*: Newton's method with no inertia, under a line search. `journal/hard-aquifers.md` has what else was tried.

mod step;

use freewheel_model::Patch;
use step::{Size, Step};

/// Inertia is measured against a row's diagonal entry in `A`.
const FIRST_INERTIA: f64 = 1e-3;
/// It keeps the derivatives from being singular where every switch is off.
const LEAST_INERTIA: f64 = 1e-14;
/// The inertia of a row that was to blame rises by this factor, and into this range.
const SETBACK: f64 = 5.0;
const AFTER_A_SETBACK: [f64; 2] = [1e-4, 1e3];
/// A row is to blame if its residual stayed at this part of the worst.
const BLAME: f64 = 0.1;
/// A step is solved when this part of its residual is left, and a leap when this part is.
const STEP_REDUCTION: f64 = 0.1;
const LEAP_REDUCTION: f64 = 1e-3;
/// How many of Newton's iterations each may take, and how many are spent on steps between two leaps.
const STEP_ITERATIONS: u32 = 8;
const LEAP_ITERATIONS: u32 = 30;
const BETWEEN_LEAPS: u32 = 100;
/// A sweep is one iteration, or on a small patch as many as would take about as long on this many rows.
const ROWS_OF_A_SWEEP: usize = 10_000;

#[derive(Default)]
pub(crate) struct Continuation {
    /// For each stored row.
    inertia: Vec<f64>,
    attempt: Option<Attempt>,
    since_leap: u32,
}

/// A step or a leap that is under way. The block's own values change only once it has succeeded.
struct Attempt {
    is_leap: bool,
    /// A value for each point of the patch. Those on the ring stay as they were when it began.
    past: Vec<f64>,
    trial: Vec<f64>,
    first_residual: f64,
    iterations: u32,
    /// Each row's residuals in the last iterations, summed.
    unrest: Vec<f64>,
}

impl Continuation {
    /// Improves the stored rows of `x`, and returns the squared norm of the residual that is left on the own ones.
    pub fn sweep(&mut self, patch: &Patch, b: &[f64], x: &mut [f64]) -> f64 {
        self.inertia.resize(patch.stored_rows(), FIRST_INERTIA);
        for _ in 0..(ROWS_OF_A_SWEEP / patch.stored_rows()).clamp(1, STEP_ITERATIONS as usize) {
            let mut attempt = self.attempt.take().unwrap_or_else(|| self.begin(patch, b, x));
            let inertia = if attempt.is_leap { vec![LEAST_INERTIA; self.inertia.len()] } else { self.inertia.clone() };
            if attempt.iterate(patch, b, &inertia) {
                x[..patch.stored_rows()].copy_from_slice(&attempt.trial[..patch.stored_rows()]);
                self.handle_success(&attempt);
            } else if attempt.iterations < attempt.most_iterations() {
                self.attempt = Some(attempt);
            } else {
                self.handle_failure(&attempt);
            }
        }
        Step::new(patch, b, x, &self.inertia).size(x, patch.own_rows()).residual.powi(2)
    }

    fn begin(&mut self, patch: &Patch, b: &[f64], x: &[f64]) -> Attempt {
        let (rows, is_leap) = (patch.stored_rows(), self.since_leap >= BETWEEN_LEAPS);
        let first_residual = Step::new(patch, b, x, &self.inertia).size(x, rows).residual;
        Attempt { is_leap, past: x.to_vec(), trial: x.to_vec(), first_residual, iterations: 0, unrest: vec![0.0; rows] }
    }

    fn handle_success(&mut self, attempt: &Attempt) {
        let relief = match attempt.iterations {
            _ if attempt.is_leap => f64::INFINITY,
            ..=3 => 3.0,
            _ => 1.5,
        };
        self.inertia.iter_mut().for_each(|inertia| *inertia = (*inertia / relief).max(LEAST_INERTIA));
        self.count(attempt);
    }

    fn handle_failure(&mut self, attempt: &Attempt) {
        let ([least, most], worst) = (AFTER_A_SETBACK, attempt.unrest.iter().fold(0.0, |worst, it| it.max(worst)));
        // A row that has overflowed is to blame too.
        let blamed = self.inertia.iter_mut().zip(&attempt.unrest).filter(|&(_, &unrest)| !(unrest < BLAME * worst));
        if !attempt.is_leap {
            blamed.for_each(|(inertia, _)| *inertia = (*inertia * SETBACK).clamp(least, most));
        }
        self.count(attempt);
    }

    fn count(&mut self, attempt: &Attempt) {
        self.since_leap = if attempt.is_leap { 0 } else { self.since_leap + attempt.iterations };
    }
}

impl Attempt {
    fn most_iterations(&self) -> u32 {
        if self.is_leap { LEAP_ITERATIONS } else { STEP_ITERATIONS }
    }

    /// Makes one of Newton's iterations, and returns whether that has solved it.
    fn iterate(&mut self, patch: &Patch, b: &[f64], inertia: &[f64]) -> bool {
        let (rows, is_late) = (patch.stored_rows(), self.iterations + 2 >= STEP_ITERATIONS);
        let (mut step, trial) = (Step::new(patch, b, &self.past, inertia), &mut self.trial);
        self.iterations += 1;
        if self.is_leap {
            step.search_along_newton(trial);
        } else {
            // Solving each row by itself takes it across its own switches, of which Newton's method sees nothing.
            if self.iterations == 1 {
                step.relax(trial);
            }
            let correction = step.newton(trial);
            (0..rows).for_each(|row| trial[row] = step.restrain(row, trial[row], trial[row] + correction[row]));
            if is_late {
                (0..rows).for_each(|row| self.unrest[row] += step.residual(row, trial).value().abs());
            }
            step.relax(trial);
        }
        let Size { residual, rounding } = step.size(trial, rows);
        let reduction = if self.is_leap { LEAP_REDUCTION } else { STEP_REDUCTION };
        // The rounding of a trial that has run away would excuse any residual.
        residual <= (reduction * self.first_residual).max(rounding.min(self.first_residual))
    }
}
