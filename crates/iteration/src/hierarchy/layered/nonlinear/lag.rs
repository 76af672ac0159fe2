//! When to evaluate every row with terms again.
//!
//! Within its leeway a row is only nearly linear, so the residual that a frame keeps *lags* behind the true one, in
//! proportion to how far `x` has moved. Each full evaluation measures that proportion, and the next is due when the lag
//! is expected to be a good part of the residual. For drains, which are linear between their switches, it never is.

/// The lag may grow to this part of the residual.
const MOST_LAG: f64 = 0.25;
/// A rate that was measured elsewhere may be wrong here, so it is measured again after so many sweeps.
const MOST_SWEEPS: u32 = 8;
/// A rate that is too low makes a block believe that it has finished, so one low measurement only halves it.
const FADING: f64 = 0.5;

#[derive(Default)]
pub(super) struct Lag {
    /// For each unit of movement. Unknown at the start of a run.
    rate: Option<f64>,
    sweeps: u32,
}

impl Lag {
    /// To be asked once a sweep, with the norms of the movement since the rows were taken, and of the residual.
    pub fn is_too_large(&mut self, movement: f64, residual: f64) -> bool {
        self.sweeps += 1;
        self.rate.is_none_or(|rate| rate * movement > MOST_LAG * residual) || self.sweeps >= MOST_SWEEPS
    }

    /// Every row's residual has been taken afresh, with no measurement.
    pub fn note_fresh_start(&mut self) {
        self.sweeps = 0;
    }

    /// A full evaluation found a lag of this norm.
    pub fn note(&mut self, lag: f64, movement: f64) {
        let rate = if movement > 0.0 { lag / movement } else { 0.0 };
        *self = Self { rate: Some(rate.max(FADING * self.rate.unwrap_or(0.0))), sweeps: 0 };
    }
}
