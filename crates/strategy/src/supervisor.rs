//! Judging a method by its snapshots.
//!
//! A top that is paused can raise the residual twentyfold, and the run gets over it. So a method is judged only over a stretch
//! in which nothing was upset, and by *rounds*, which pass only as news goes to and fro. Whether a verdict counts against the
//! method is for [`calm`](crate::calm) to say.
//!
//! A snapshot shows the moment at which it was called. It may be judged much later, once it is stored.

use freewheel_certificate::{Demand, Norm, Quantity, Residual};
use freewheel_iteration::Method;

use crate::hopeless;

/// Growth by this factor is divergence.
pub(crate) const RUINOUS_GROWTH: f64 = 1e4;
/// At the floor that rounding sets, snapshots differ by as much as this.
const JITTER: f64 = 100.0;
/// A sum of residuals that is under this part of their norm may fall by chance.
const TELLING_SUM: f64 = 0.1;
/// Any less, and a method that would take hours is kept on for its sum alone.
const SUM_MUST_FALL: f64 = 0.9;
const ROUNDS_TO_STAY_ROUGH: u64 = 6;
const ROUNDS_TO_DIVERGE: u64 = 8;
/// Rounding that is this part of `‖b‖` comes from a vector that has run away, not from a tolerance that is too tight.
const OVERSIZED_ROUNDING: f64 = 1e-2;

/// A residual that stands still, with its worst in one place, is given this part of the usual patience.
const STANDSTILL: f64 = 1.0 / 8.0;
/// It stands still if this many snapshots show it to move at less than half the least rate that would do.
const STILL_SNAPSHOTS: u32 = 3;
const SHORT_PATIENCE: u64 = 100;
/// That of the last method, whose stall ends the job.
const LAST_PATIENCE: u64 = 1000;
/// So many snapshots, each below the one before, do not fall by chance.
const FALLING_SNAPSHOTS: u32 = 6;
/// A norm that changes by no more than this part does not move at all.
const MOTIONLESS: f64 = 1e-7;

fn is_oversized(residual: &Residual) -> bool {
    residual.rhs_norm > 0.0 && residual.rounding_bound > OVERSIZED_ROUNDING * residual.yardstick()
}

/// Whether a vector is so large that its computed residual says nothing.
pub(crate) fn is_swamped(residual: &Residual) -> bool {
    is_oversized(residual) && residual.rounding_bound > residual.norm
}

/// By what factor they miss what is asked of them.
fn miss_of_worst_rows(demands: &[Demand]) -> f64 {
    let of_worst_rows = demands.iter().filter(|demand| demand.on != Quantity::Residual(Norm::Two));
    of_worst_rows.map(|demand| demand.size.computed / demand.limit).fold(0.0, f64::max)
}

#[derive(Clone, Debug, PartialEq)]
pub(crate) enum Verdict {
    CarryOn,
    /// It has stopped getting better, at a residual of this norm.
    Stalled(f64),
    /// It gains so slowly that the next method would be done sooner.
    Crawling,
    /// The 2-norm can fall no further, and the worst rows have stopped falling too.
    Rough,
    /// It was being polished, and is now too far from the floor for that, with a residual of this norm.
    Scratched(f64),
    /// The residual has grown ruinously.
    Diverged,
    /// No method will do it.
    Hopeless(String),
}

/// The residual must fall by `factor` in `rounds`.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Patience {
    rounds: u64,
    factor: f64,
}

impl Patience {
    pub const SHORTEST: Self = Self { rounds: 60, factor: 0.3 };
    /// For rounds that each cost far more than a sweep.
    const FEW_ROUNDS: Self = Self { rounds: 20, factor: 0.5 };

    /// For a method that is sure to converge. So long a stretch tells a ragged crawl from one that would take for ever.
    const LONGEST: Self = Self { rounds: 100_000, factor: 0.5 };

    /// For a system that most likely has no solution, or none that this method will find.
    pub fn if_unpromising(method: Method) -> Self {
        // A round of the Krylov method is five of its steps.
        if method == Method::Krylov { Self::FEW_ROUNDS } else { Self { rounds: 100, factor: 0.7 } }
    }

    fn at_most(self, other: Self) -> Self {
        Self { rounds: self.rounds.min(other.rounds), factor: self.factor.min(other.factor) }
    }

    /// The fewer methods are left to try, the less the next is likely to do better.
    pub fn with_methods_left(left: usize) -> Self {
        match left {
            0 => Self { rounds: LAST_PATIENCE, factor: 0.99 },
            1..=3 => Self { rounds: 200, factor: 0.9 },
            _ => Self::SHORTEST,
        }
    }
}

pub(crate) struct Supervisor {
    patience: Patience,
    /// The method has few rounds, but only for as long as this holds: a better vector may bring the tolerance within reach.
    pub is_a_long_shot: bool,
    /// The method is proved to converge on this matrix. No short stretch tells a ragged crawl from a stall, so it gets the
    /// longest patience, unless its residual does not move at all, or is near the floor.
    pub is_sure_to_converge: bool,
    /// The method can come to rest with its blocks at odds, where its live residual shows nothing amiss.
    pub may_rest_astray: bool,
    /// See [`hopeless::lacks_little_in_small_rows`].
    pub lacks_little: bool,
    /// See [`Layout::closed`](freewheel_model::Layout::closed).
    is_closed: bool,
    /// Gauss-Seidel sweeps may follow this method.
    can_be_polished: bool,
    /// Where the stretch being judged began.
    anchor: Option<Anchor>,
    /// The size of the residuals' sum when the stretch began.
    imbalance: f64,
    standstill: Option<Standstill>,
    descent: Option<Descent>,
    /// The norm at which a stretch last began anew, since its first snapshot had been lucky.
    forgiven_at: f64,
    /// By what factor the latest snapshot missed a demand on the worst rows, if its 2-norm had met the floor.
    roughness: Option<Anchor>,
    /// The round since which every snapshot has shown ruinous growth.
    grown_at: Option<u64>,
    /// Whether there has been an upset since the call of the last snapshot that was judged.
    upset: bool,
    call: Call,
}

/// When the latest snapshot was called.
#[derive(Default)]
struct Call {
    rounds: u64,
    upset_since: bool,
}

#[derive(Clone, Copy)]
struct Anchor {
    norm: f64,
    rounds: u64,
}

struct Standstill {
    since: Anchor,
    worst_row: u64,
    snapshots: u32,
}

/// The latest snapshots, each below the one before.
struct Descent {
    from: Anchor,
    latest: f64,
    snapshots: u32,
}

impl Supervisor {
    pub fn new(patience: Patience, is_closed: bool, can_be_polished: bool) -> Self {
        Self {
            patience,
            is_a_long_shot: false,
            is_sure_to_converge: false,
            may_rest_astray: false,
            lacks_little: false,
            is_closed,
            can_be_polished,
            anchor: None,
            imbalance: 0.0,
            standstill: None,
            descent: None,
            forgiven_at: f64::INFINITY,
            roughness: None,
            grown_at: None,
            upset: false,
            call: Call::default(),
        }
    }

    pub fn is_at_the_floor(&self) -> bool {
        self.roughness.is_some()
    }

    pub fn handle_upset(&mut self) {
        (self.upset, self.call.upset_since) = (true, true);
    }

    pub fn hurry(&mut self, patience: Patience) {
        self.patience = self.patience.at_most(patience);
    }

    fn patience(&self) -> Patience {
        if self.is_a_long_shot { self.patience.at_most(Patience::FEW_ROUNDS) } else { self.patience }
    }

    pub fn handle_call(&mut self, rounds: u64) {
        self.call = Call { rounds, upset_since: false };
    }

    /// Whether a verdict may be near, so that there had better be a vector to go on from.
    pub fn is_worried(&self, rounds: u64) -> bool {
        let is_nearly_still = self.standstill.as_ref().is_some_and(|still| still.snapshots + 1 >= STILL_SNAPSHOTS);
        is_nearly_still
            || self.roughness.is_some()
            || self.anchor.is_some_and(|anchor| rounds >= anchor.rounds + self.patience().rounds / 3)
    }

    /// Judges the latest snapshot, which did not pass. `fallback_norm` is about that of the vector that a rewind
    /// would go back to, and `radius` any bound on the error that has been proved of another.
    pub fn judge(
        &mut self,
        residual: &Residual,
        demands: &[Demand],
        fallback_norm: f64,
        radius: Option<f64>,
    ) -> Verdict {
        let (norm, imbalance) = (residual.norm, residual.imbalance.abs());
        let has_grown_from = |former: f64| !residual.is_finite() || norm > RUINOUS_GROWTH * former;
        let Call { rounds, upset_since } = self.call;
        let here = Anchor { norm, rounds };
        if std::mem::replace(&mut self.upset, upset_since) {
            (self.grown_at, self.standstill, self.descent, self.roughness) = (None, None, None, None);
            self.imbalance = imbalance;
            let former = self.anchor.replace(here).map_or(0.0, |anchor| anchor.norm);
            return if has_grown_from(fallback_norm.max(former)) { Verdict::Diverged } else { Verdict::CarryOn };
        }
        if !residual.is_finite() {
            return Verdict::Diverged;
        }
        if let Some(why) = hopeless::inconsistency(residual, demands).filter(|_| self.is_closed) {
            return Verdict::Hopeless(why);
        }
        if let Some(why) = hopeless::below_rounding(residual, demands, radius) {
            return if is_oversized(residual) { Verdict::Diverged } else { Verdict::Hopeless(why) };
        }
        if self.can_be_polished && self.stays_rough(residual, demands) {
            return Verdict::Rough;
        }
        // A method's own floor may lie a little above that of rounding, and is polished all the same.
        let is_polishable = self.can_be_polished && (hopeless::is_within_polishing(residual) || self.lacks_little);
        let stalled =
            if is_polishable && miss_of_worst_rows(demands) > 1.0 { Verdict::Rough } else { Verdict::Stalled(norm) };
        let may_crawl = self.is_sure_to_converge && hopeless::has_left_the_floor(residual);
        // Otherwise a short patience needs no cutting.
        let is_cut_short =
            self.patience().rounds >= SHORT_PATIENCE || self.may_rest_astray && hopeless::has_left_the_floor(residual);
        if self.stands_still(here, residual.worst_row, may_crawl) && is_cut_short {
            return if norm > RUINOUS_GROWTH * fallback_norm { Verdict::Diverged } else { stalled };
        }
        if self.anchor.is_none_or(|anchor| rounds < anchor.rounds) {
            (self.anchor, self.imbalance) = (Some(here), imbalance);
        }
        let anchor = self.anchor.unwrap_or(here);
        let passed = rounds.saturating_sub(anchor.rounds);
        // Near the floor a dead band that lets a change through makes a brief spike. Only growth that lasts is divergence.
        self.grown_at = has_grown_from(anchor.norm).then(|| self.grown_at.unwrap_or(rounds));
        let grown_for =
            self.grown_at.map(|at| if norm > residual.yardstick() { passed } else { rounds.saturating_sub(at) });
        // Where blocks sweep at unequal rates their values do not meet at the borders, so one snapshot's norm may be ten
        // times the next's. In a balance of flows those residuals cancel, and the sum goes on falling as the values do.
        let Patience { rounds: most_rounds, factor } = if may_crawl { Patience::LONGEST } else { self.patience() };
        let has_norm_fallen = norm < factor * anchor.norm;
        let has_sum_fallen = (TELLING_SUM * norm..factor.min(SUM_MUST_FALL) * self.imbalance).contains(&imbalance);
        let is_descending = self.descends(here, most_rounds / 2, factor) && most_rounds >= LAST_PATIENCE;
        if has_norm_fallen || has_sum_fallen {
            self.anchor = Some(Anchor { norm: if has_norm_fallen { norm } else { anchor.norm }, rounds });
            self.imbalance = imbalance;
        } else if grown_for >= Some(ROUNDS_TO_DIVERGE) {
            return Verdict::Diverged;
        } else if passed >= most_rounds && grown_for.is_none() {
            if norm > JITTER * anchor.norm {
                return Verdict::Diverged;
            }
            // Each new beginning must be lower than the last, or a residual that rises and falls would go on for ever.
            if !(is_descending && norm < factor * self.forgiven_at) {
                return stalled;
            }
            (self.anchor, self.imbalance, self.forgiven_at) = (Some(here), imbalance, norm);
        }
        Verdict::CarryOn
    }

    /// Whether the norm has fallen at every snapshot for so many rounds, and by this factor in all.
    fn descends(&mut self, here: Anchor, rounds: u64, factor: f64) -> bool {
        self.descent.take_if(|descent| here.norm >= descent.latest);
        let descent = self.descent.get_or_insert(Descent { from: here, latest: here.norm, snapshots: 0 });
        (descent.latest, descent.snapshots) = (here.norm, descent.snapshots + 1);
        let has_lasted = descent.snapshots >= FALLING_SNAPSHOTS && here.rounds >= descent.from.rounds + rounds;
        has_lasted && here.norm < factor * descent.from.norm
    }

    /// Multigrid spreads the rounding of large rows over small ones, which a few sweeps of Gauss-Seidel put right.
    fn stays_rough(&mut self, residual: &Residual, demands: &[Demand]) -> bool {
        self.keeps_missing(demands, hopeless::has_met_the_floor(residual))
    }

    /// The same for polishing, which may drift off the floor, and for a witness, whose floor may be any part of `b`.
    pub fn stays_rough_near_the_floor(&mut self, residual: &Residual, demands: &[Demand]) -> bool {
        self.keeps_missing(demands, !hopeless::has_left_the_floor(residual))
    }

    fn keeps_missing(&mut self, demands: &[Demand], is_at_the_floor: bool) -> bool {
        let (miss, rounds) = (miss_of_worst_rows(demands), self.call.rounds);
        let is_rough = miss > 1.0 && is_at_the_floor;
        self.roughness.take_if(|former| !is_rough || miss < former.norm / 2.0);
        is_rough && rounds >= self.roughness.get_or_insert(Anchor { norm: miss, rounds }).rounds + ROUNDS_TO_STAY_ROUGH
    }

    /// A front that is being swept downstream keeps its norm too, but not its place.
    fn stands_still(&mut self, here: Anchor, worst_row: u64, may_crawl: bool) -> bool {
        let Patience { rounds, factor } = self.patience();
        let band = if may_crawl { MOTIONLESS } else { (1.0 - factor) * STANDSTILL / 2.0 };
        self.standstill
            .take_if(|still| still.worst_row != worst_row || !((here.norm / still.since.norm - 1.0).abs() <= band));
        let still = self.standstill.get_or_insert(Standstill { since: here, worst_row, snapshots: 0 });
        still.snapshots += 1;
        let lasted = here.rounds.saturating_sub(still.since.rounds) as f64;
        still.snapshots >= STILL_SNAPSHOTS && lasted >= STANDSTILL * rounds as f64
    }
}
