//! Whether a block gains as a multigrid cycle should, and whose fault it is if not.

/// Progress is judged over so many sweeps.
const WINDOW: usize = 3;
/// A sweep that leaves this part of the residual is slow...
const SLOW: f64 = 0.5;
/// ...and one that leaves this part, for two windows, is a setback.
const STAGNANT: f64 = 0.75;
/// So many sweeps may be slow while the switches of a flooded start turn off.
const GRACE: usize = 9;
/// Behind a slow link every block gains slowly, but each sweep removes most of what the news brought. A block is at fault only if
/// it leaves this part of that.
const UNEXPLAINED: f64 = 0.5;

pub(super) enum Verdict {
    CarryOn,
    Slow,
    AtFault { setbacks: u32 },
}

#[derive(Default)]
pub(super) struct Progress {
    sweeps: usize,
    /// The squared residual at the ends of the last two windows, the later first.
    marks: [f64; 2],
    /// The sum over this window of the logarithm of what each sweep left over what its news brought.
    unexplained: f64,
    pub setbacks: u32,
}

impl Progress {
    pub fn excuse(&mut self) {
        self.sweeps += 1;
    }

    pub fn judge(&mut self, residual_squared: f64, news_squared: f64) -> Verdict {
        self.sweeps += 1;
        // The bound keeps one sweep with no news from deciding.
        self.unexplained += (residual_squared / news_squared).sqrt().min(4.0).ln();
        if !self.sweeps.is_multiple_of(WINDOW) {
            return Verdict::CarryOn;
        }
        let ([last, second_last], unexplained) = (self.marks, std::mem::take(&mut self.unexplained));
        self.marks = [residual_squared, last];
        let rate = |mark: f64, sweeps: usize| (residual_squared / mark).powf(0.5 / sweeps as f64);
        if !(rate(last, WINDOW) > SLOW) {
            Verdict::CarryOn
        } else if self.sweeps < GRACE || unexplained < WINDOW as f64 * UNEXPLAINED.ln() {
            Verdict::Slow
        } else {
            self.setbacks += u32::from(rate(second_last, 2 * WINDOW) > STAGNANT);
            Verdict::AtFault { setbacks: self.setbacks }
        }
    }
}
