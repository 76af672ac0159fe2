//! The outer loop of a nonlinear job: inexact Newton (Dembo, Eisenstat and Steihaug 1982), one run a step.
//!
//! A run solves the equations as linearised at its guess. Once its live residual has fallen far enough, a snapshot is
//! called and stored. If that is not certified, it is the next run's guess. So each step has a report of the true
//! residual, and is a checkpoint.

use freewheel_certificate::Residual;
use freewheel_model::BlockId;

use crate::notice::Progress;

/// How far a step's live residual must fall. A step's set-up and snapshot cost as much as gaining some digits.
const FORCING: f64 = 1e-2;
/// A quick run may be over before its first estimate is heard. Then it is enough to be this far below its origin's.
const SURELY_ENOUGH: f64 = 1e-6;
/// Until news has gone round a few times, the live residual knows only of each block's own troubles.
const LEAST_ROUNDS: u64 = 3;
/// The residual need not fall at every step, least of all while switches are turning. But it must fall to this part...
const PROGRESS: f64 = 0.9;
/// ...of its least within so many.
const PATIENCE: u32 = 20;
/// At the floor a lucky step may count as progress, but none falls to this part.
const STRIDE: f64 = 0.25;
/// A step from nearly singular slopes may overshoot enormously and still come back. Beyond this many times `‖b‖`, it is
/// the linear method that has broken down.
const BLOW_UP: f64 = 1e13;
/// Units also move in peace, so a bad method must not be excused for ever.
const MOST_EXCUSES: u32 = 3;

/// Whether a step's end is no place to go on from.
pub(super) fn has_blown_up(residual: &Residual) -> bool {
    !residual.is_finite() || residual.rhs_norm > 0.0 && residual.norm > BLOW_UP * residual.rhs_norm
}

pub(super) struct Newton {
    least_norm: f64,
    pub futile_steps: u32,
    /// The norm after the latest stride, and the steps since.
    stride_norm: f64,
    pub steps_since_stride: u32,
    /// The sweeps of the steps before this one.
    pub sweeps: f64,
    /// The largest live residual of this step.
    peak: f64,
    /// Whether its linear method has stalled, and whether the last step's did.
    has_stalled: bool,
    had_stalled: bool,
    /// The blocks of its origin that have no copy, and so start where their kind would have them. Only the coordinator
    /// that began the step knows.
    gaps: Option<Vec<BlockId>>,
    /// Whether units may have had successors in this step.
    pub is_unsettled: bool,
    excuses: u32,
}

impl Newton {
    /// For a job that has made so many sweeps already.
    pub fn after(sweeps: f64) -> Self {
        Self {
            least_norm: f64::INFINITY,
            futile_steps: 0,
            stride_norm: f64::INFINITY,
            steps_since_stride: 0,
            sweeps,
            peak: 0.0,
            has_stalled: false,
            had_stalled: false,
            gaps: Some(Vec::new()),
            is_unsettled: false,
            excuses: 0,
        }
    }

    pub fn handle_run(&mut self) {
        (self.peak, self.has_stalled, self.is_unsettled) = (0.0, false, false);
    }

    /// Returns whether to take a step that diverged again. A move should not make one diverge, but a method is judged
    /// only by a step in which nothing moved.
    pub fn excuses_divergence(&mut self) -> bool {
        self.excuses += u32::from(self.is_unsettled);
        self.is_unsettled && self.excuses <= MOST_EXCUSES
    }

    /// Returns whether to end the step here. The slopes may be all but singular, with every switch off, and the next
    /// step's need not be. A second stall in a row is the method's fault.
    pub fn forgives_stall(&mut self) -> bool {
        self.has_stalled = !std::mem::take(&mut self.had_stalled);
        self.has_stalled
    }

    pub fn gaps(&self) -> &[BlockId] {
        self.gaps.as_deref().unwrap_or_default()
    }

    /// Another coordinator began this step.
    pub fn handle_inheritance(&mut self) {
        self.gaps = None;
    }

    /// Returns whether they may be other than when the step began.
    pub fn handle_gaps(&mut self, gaps: Vec<BlockId>) -> bool {
        self.gaps.replace(gaps) != self.gaps
    }

    /// Whether the step should end. To be called with progress from every block, and the residual of the origin if known.
    pub fn has_stepped(&mut self, progress: &Progress, origin_norm: Option<f64>) -> bool {
        let (estimate, origin_norm) =
            (progress.residual_squared.sqrt(), origin_norm.unwrap_or(progress.rhs_squared.sqrt()));
        self.peak = self.peak.max(estimate);
        let enough = (FORCING * self.peak).max(SURELY_ENOUGH * origin_norm);
        self.has_stalled || progress.rounds >= LEAST_ROUNDS && estimate <= enough
    }

    /// Notes the true residual at the end of a step, and says whether another is worth taking.
    pub fn goes_on(&mut self, norm: f64) -> bool {
        self.gaps = Some(Vec::new());
        self.had_stalled = self.has_stalled;
        self.futile_steps += 1;
        if norm < PROGRESS * self.least_norm {
            (self.least_norm, self.futile_steps) = (norm, 0);
        }
        self.steps_since_stride += 1;
        if norm < STRIDE * self.stride_norm {
            (self.stride_norm, self.steps_since_stride) = (norm, 0);
        }
        self.futile_steps < PATIENCE
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_step_that_diverges_is_taken_again_only_if_units_moved_in_it_and_not_for_ever() {
        let mut newton = Newton::after(0.0);
        let mut is_excused = |have_units_moved| {
            newton.handle_run();
            newton.is_unsettled |= have_units_moved;
            newton.excuses_divergence()
        };
        for _ in 0..MOST_EXCUSES {
            assert!(is_excused(true) && !is_excused(false));
        }
        assert!(!is_excused(true));
    }
}
