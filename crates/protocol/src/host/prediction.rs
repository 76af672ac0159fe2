//! Starting a time step from where the heads are heading, and with the flows that the last one had.
//!
//! A block that solved the last steps knows how its heads changed in them. Nothing is stored or sent for this. A block that has lost
//! that memory starts from the last heads and gauges its flows anew, which costs only a few sweeps.

use freewheel_iteration::Trend;
use freewheel_model::{Hash, Slab};

/// What a block remembers of the time step that it is solving, or has just solved.
pub(super) struct LastStep {
    past: Slab<f64>,
    /// The hash of the values that it last froze. If the next step goes on from those, this was the step before.
    pub frozen: Option<Hash>,
    trend: Trend,
    /// Its squared outer flows when they were last gauged or tallied, in this step or an earlier one, and the forcing then.
    pub flows: Option<(f64, Hash)>,
    /// The squared residual that was last said to be ample, or 0.
    pub ample_squared: f64,
    /// That of heads of zero when it was last found, or 0.
    rhs_squared: f64,
}

impl LastStep {
    /// The step that goes on from the `past`, after any `last` that found those heads. With that comes a guess, if one is wanted.
    pub fn new(past: Slab<f64>, last: Option<Self>, is_guess_wanted: bool) -> (Self, Option<Slab<f64>>) {
        let Some(mut last) = last else {
            let trend = Trend::default();
            return (Self { past, frozen: None, trend, flows: None, ample_squared: 0.0, rhs_squared: 0.0 }, None);
        };
        let guess = is_guess_wanted.then(|| last.trend.extend(&past, &last.past));
        (Self { past, frozen: None, ..last }, guess)
    }

    /// Once the flows are known, this is only the scale by which a run is seen to diverge, and an earlier step's will do.
    pub fn rhs_squared(&mut self, find: impl FnOnce() -> f64) -> f64 {
        if self.flows.is_none() || self.rhs_squared == 0.0 {
            self.rhs_squared = find();
        }
        self.rhs_squared
    }
}
