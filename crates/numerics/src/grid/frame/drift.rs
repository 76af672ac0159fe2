//! When the residual that a frame keeps must be taken afresh.

/// It errs by about 1e-5 of the largest that it has been, and is trusted until its squared norm is this part of that.
const TRUSTED_FALL: f64 = 1e-7;
/// This bounds the harm of whatever the norm does not show, such as the rounding of `x`.
const TRUSTED_SWEEPS: u32 = 24;
/// A cell that is flung far and put back leaves its rounding behind, which the norm does not show either.
const TRUSTED_AMONG_SWITCHES: u32 = 10;

#[derive(Default)]
pub(super) struct Drift {
    largest_squared: f64,
    latest_squared: f64,
    sweeps: u32,
}

impl Drift {
    pub fn unknown() -> Self {
        Self { sweeps: TRUSTED_SWEEPS, ..Self::default() }
    }

    pub fn among_switches() -> Self {
        Self { sweeps: TRUSTED_SWEEPS - TRUSTED_AMONG_SWITCHES, ..Self::default() }
    }

    pub fn note_sweep(&mut self, residual_squared: f64) {
        self.largest_squared = self.largest_squared.max(residual_squared);
        (self.latest_squared, self.sweeps) = (residual_squared, self.sweeps + 1);
    }

    pub fn latest_squared(&self) -> f64 {
        self.latest_squared
    }

    pub fn is_too_large(&self) -> bool {
        self.sweeps >= TRUSTED_SWEEPS
            || !self.latest_squared.is_finite()
            || self.latest_squared < TRUSTED_FALL * self.largest_squared
    }
}
