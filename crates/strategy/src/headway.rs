//! Noticing from the live residual, within 50 sweeps, that the nonlinear tiers have stopped gaining.
//!
//! Their residual may swing tenfold from one sweep to the next, whether they gain or go round a cycle. So it is averaged over
//! *spells*. A slow gain is put up with, since the methods that follow are slower still on the ground that causes it.

use crate::Live;

/// A spell has so many sweeps, and so many [laps](crate::Live::laps), which neither a paused worker nor a slow link can hurry.
const SWEEPS: f64 = 12.0;
const LAPS: u64 = 4;
/// The residual must fall by this factor within so many spells.
const LEAST_GAIN: f64 = 2.0;
const PATIENCE: u32 = 2;

#[derive(Default)]
pub(crate) struct Headway {
    /// Where the present spell began.
    start: Option<Live>,
    /// The latest lap, and the sum and the count of the residual's logarithms at this spell's laps.
    lap: u64,
    logarithms: (f64, f64),
    /// The geometric mean of the last spell that gained, and how many have passed since.
    to_beat: Option<f64>,
    futile_spells: u32,
}

impl Headway {
    /// Returns a spell's mean residual, if it ends now and the run has failed.
    pub fn observe(&mut self, live: Live, target: f64) -> Option<f64> {
        (live.laps > std::mem::replace(&mut self.lap, live.laps)).then_some(())?;
        let start = *self.start.get_or_insert(live);
        self.logarithms = (self.logarithms.0 + live.residual.ln(), self.logarithms.1 + 1.0);
        (live.laps >= start.laps + LAPS && live.sweeps >= start.sweeps + SWEEPS).then_some(())?;
        let (sum, count) = std::mem::take(&mut self.logarithms);
        let mean = (sum / count).exp();
        let has_gained = mean <= target || self.to_beat.is_none_or(|former| LEAST_GAIN * mean < former);
        (self.to_beat, self.futile_spells) =
            if has_gained { (Some(mean), 0) } else { (self.to_beat, self.futile_spells + 1) };
        self.start = Some(live);
        (self.futile_spells >= PATIENCE).then_some(mean)
    }
}
