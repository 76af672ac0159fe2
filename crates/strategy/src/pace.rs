//! Noticing from the live residual, which is free, that a multilevel method has stopped gaining as one should.
//!
//! Snapshots for status are kept to a small share of the work, so they may be a hundred sweeps apart, and a verdict needs
//! two. A method that suits its system gains a digit in a few sweeps, so far fewer can show that it does not.
//!
//! The method's rate is judged in [laps](crate::Live::laps), which neither a paused worker nor a slow link can hurry.
//! What that rate will cost is judged in rounds, and not in sweeps, of which a block that waits for news makes any number.

use crate::{Live, headway::Headway};

/// The live residual is compared with what it was so many laps before.
const WINDOW: u64 = 4;
/// Until news has gone round a few times, it knows only of each block's own troubles.
const FIRST_LAP: u64 = 3;
/// A window is slow if it gains less than this factor...
const LEAST_GAIN: f64 = 10.0;
/// ...and at that rate the target is further off than this many rounds, which is about what the algebraic method costs in all.
const WORTH_CHANGING: f64 = 150.0;
/// One slow window may be chance.
const SLOW_WINDOWS: u32 = 2;
/// A vector is worth storing if it is this much better than the last that was.
const WORTH_KEEPING: f64 = 0.1;

#[derive(Default)]
pub(crate) struct Pace {
    /// Where the present window began.
    mark: Option<Live>,
    /// How many windows in a row have been slow.
    slow_windows: u32,
    /// The live residual when the method was last found too slow, unless it has since done better.
    too_slow_at: Option<f64>,
    headway: Headway,
    /// The live residual when a vector was last asked for, and whether that is still awaited.
    kept_at: Option<f64>,
    wants_vector: bool,
    /// The live residual at the latest call of a snapshot, if the method had been too slow for long enough by then.
    crawled_at: Option<f64>,
}

impl Pace {
    /// A method that `can_be_replaced` by a better-suited one is judged. Any other only has its work stored.
    pub fn observe(&mut self, live: Live, target: f64, can_be_replaced: bool) {
        let Live { laps, rounds, residual, .. } = live;
        if laps < FIRST_LAP {
            return;
        }
        let before = *self.mark.get_or_insert(live);
        if laps < before.laps + WINDOW {
            return;
        }
        let gain = before.residual / residual;
        let rounds_to_go = (rounds as f64 - before.rounds as f64) * (residual / target).ln() / gain.ln().max(0.0);
        let is_slow = gain < LEAST_GAIN && rounds_to_go > WORTH_CHANGING;
        (self.mark, self.slow_windows) = (Some(live), if is_slow { self.slow_windows + 1 } else { 0 });
        let was_too_slow = self.too_slow_at.is_some();
        self.too_slow_at = (self.slow_windows >= SLOW_WINDOWS).then_some(residual);

        // The method may be about to diverge, and then only a stored vector keeps what it has gained.
        let has_gained = self.kept_at.is_none_or(|kept_at| residual < WORTH_KEEPING * kept_at);
        if is_slow && has_gained || can_be_replaced && self.too_slow_at.is_some() && !was_too_slow {
            (self.wants_vector, self.kept_at) = (true, Some(residual));
        }
    }

    /// The nonlinear tiers are held only to making [`Headway`].
    pub fn observe_nonlinear(&mut self, live: Live, target: f64) {
        // A verdict stands until the snapshot that it asks for has been called.
        self.too_slow_at = self.headway.observe(live, target).or(self.too_slow_at.filter(|_| self.wants_vector));
        self.wants_vector = self.too_slow_at.is_some();
    }

    pub fn wants_vector(&self) -> bool {
        self.wants_vector
    }

    pub fn handle_call(&mut self, is_to_be_stored: bool) {
        self.crawled_at = self.too_slow_at.filter(|_| is_to_be_stored);
        self.wants_vector &= !is_to_be_stored;
    }

    /// What was seen before a fault, or during one, is not held against the method.
    pub fn handle_upset(&mut self) {
        *self = Self { kept_at: self.kept_at, ..Self::default() };
    }

    /// The live residual is only an estimate, so the snapshot, whose residual has this norm, must bear it out.
    pub fn condemns(&self, norm: f64) -> bool {
        self.crawled_at.is_some_and(|estimate| LEAST_GAIN * norm > estimate)
    }
}
