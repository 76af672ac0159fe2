//! Noticing from the live residual, which is free, that a multilevel method has stopped gaining as one should.
//!
//! Snapshots for status are kept to a small share of the work, so they may be a hundred sweeps apart, and a verdict needs
//! two. A method that suits its system gains a digit in a few sweeps, so far fewer can show that it does not.
//!
//! The method's rate is judged in [laps](crate::Live::laps), which neither a paused worker nor a slow link can hurry.
//! What that rate will cost is judged in rounds, and not in sweeps, of which a block that waits for news makes any number.

use crate::Live;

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
/// While a cell leaves an unstable balance, the residual may swell for fifty laps. It then falls, no sooner for a new start.
const SLOW_WINDOWS_IF_NONLINEAR: u32 = 25;
/// Unless its residual moves by less than this part in a window, for then it stands still.
const STILL: f64 = 0.01;
/// A vector is worth storing if it is this much better than the last that was.
const WORTH_KEEPING: f64 = 0.1;

#[derive(Default)]
pub(crate) struct Pace {
    /// Where the present window began.
    mark: Option<Live>,
    /// How many windows in a row have been slow.
    slow_windows: u32,
    /// How many of the latest of those have stood still.
    still_windows: u32,
    is_too_slow: bool,
    /// The live residual when a vector was last asked for, and whether that is still awaited.
    kept_at: Option<f64>,
    wants_vector: bool,
    /// The live residual at the latest call of a snapshot, if the method had been too slow for long enough by then.
    crawled_at: Option<f64>,
}

impl Pace {
    /// A method that `can_be_replaced` by a better-suited one is judged. Any other only has its work stored.
    pub fn observe(&mut self, live: Live, target: f64, can_be_replaced: bool) {
        self.watch(live, target, can_be_replaced, SLOW_WINDOWS);
    }

    /// For the nonlinear tiers, which can be started again.
    pub fn observe_nonlinear(&mut self, live: Live, target: f64) {
        self.watch(live, target, true, SLOW_WINDOWS_IF_NONLINEAR);
    }

    fn watch(&mut self, live: Live, target: f64, can_be_replaced: bool, patience: u32) {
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
        self.still_windows = if is_slow && (gain - 1.0).abs() < STILL { self.still_windows + 1 } else { 0 };
        let was_too_slow = self.is_too_slow;
        self.is_too_slow = self.slow_windows >= patience || self.still_windows >= SLOW_WINDOWS;

        // The method may be about to diverge, and then only a stored vector keeps what it has gained.
        let has_gained = self.kept_at.is_none_or(|kept_at| residual < WORTH_KEEPING * kept_at);
        if is_slow && has_gained || can_be_replaced && self.is_too_slow && !was_too_slow {
            (self.wants_vector, self.kept_at) = (true, Some(residual));
        }
    }

    pub fn wants_vector(&self) -> bool {
        self.wants_vector
    }

    pub fn handle_call(&mut self, is_to_be_stored: bool) {
        self.crawled_at = self.mark.filter(|_| is_to_be_stored && self.is_too_slow).map(|live| live.residual);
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
