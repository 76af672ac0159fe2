//! The 2-norm of the residual at which a snapshot is likely to pass, whatever the tolerance is of.
//!
//! The blocks estimate only that norm. A residual keeps its shape roughly as it falls, so each snapshot shows how the
//! other norms stand to it. This only times snapshots: a wrong target costs time, and nothing else.

use freewheel_certificate::{Criterion, Demand, Norm, Quantity, Residual, Size};
use freewheel_iteration::Method;

use crate::{Aim, Strategy, enclosing::TAILORED_AT};

/// Before any snapshot has shown the shape, the first is called at these relative residuals.
const FIRST_LOOK_AT_ERROR: f64 = 1e-4;
const FIRST_LOOK_AT_WITNESS: f64 = 1e-1;
/// The two residuals of a well-scaled system miss their limits by factors that are no further apart than this.
const ALIKE: f64 = 10.0;
/// A method is judged by the equilibrated residual where that misses by this factor more.
const FAR_BEHIND: f64 = 1e3;

#[derive(Clone, Copy, Debug)]
pub struct Target {
    pub norm: f64,
    /// False if a snapshot there is only meant to find the real target.
    pub is_known: bool,
}

impl Target {
    pub(crate) fn shown_by(residual: &Residual, demands: &[Demand]) -> Option<Self> {
        let to_gain = demands.iter().map(|demand| demand.size.computed / demand.limit).fold(0.0, f64::max);
        // No estimate is sure to fall below its rounding, though the worst rows may yet.
        let norm = (residual.norm / to_gain).max(residual.rounding_bound).min(residual.norm / to_gain.min(2.0));
        Some(Self { norm, is_known: true }).filter(|target| target.norm.is_finite())
    }
}

impl<V: Copy + PartialEq> Strategy<V> {
    /// Whether a snapshot has shown that the equilibrated residual will be the last to pass.
    pub fn awaits_small_rows(&self) -> bool {
        self.findings.best.is_some_and(|best| {
            let miss = |on| {
                let demand = self.criterion().demands(&best).find(|demand| demand.on == on);
                demand.map_or(0.0, |demand| best.at_most(demand.size) / demand.limit)
            };
            let given = miss(Quantity::Residual(self.tolerance.norm));
            miss(Quantity::Equilibrated) > if given > 1.0 { ALIKE * given } else { 1.0 }
        })
    }

    /// A would-be solution's residual, with the norm by which its method is judged. The rounding of a few huge rows would
    /// otherwise hide all that the others gain.
    pub(crate) fn gauged(&self, residual: &Residual) -> Residual {
        let weight = self.criterion().weight_of_equilibrated(residual) / FAR_BEHIND;
        let Size { computed, rounding } = residual.weighted(if self.layout.is_water_balance() { 0.0 } else { weight });
        if residual.is_finite() {
            Residual { norm: computed, rounding_bound: rounding, ..*residual }
        } else {
            *residual
        }
    }

    fn aims_at_the_floor(&self) -> bool {
        self.findings.best.zip(self.shown_target).is_some_and(|(best, target)| target.norm <= best.rounding_bound)
    }

    pub fn target(&self) -> Target {
        let Criterion { tolerance, start, amplification, .. } = self.criterion();
        let (rhs_norm, start) = (self.live.rhs, start.unwrap_or(0.0));
        let limit = tolerance.limit(self.live.scale, start);
        let fences_in_one_run = self.needs_fences() && self.stage.method == Method::NonlinearTiers;
        let first_look = match (self.stage.aim, tolerance.max_error, tolerance.norm) {
            // The estimates may be all rounding of the large rows, so only snapshots can follow the small ones.
            (Aim::Solution, None, _) if self.awaits_small_rows() && self.aims_at_the_floor() => {
                return Target { norm: limit, is_known: true };
            }
            (Aim::Solution, None, Norm::Two) => {
                // Live flows are only an estimate, and say nothing of a floor that rounding may set.
                let shown = self.shown_target.filter(|_| self.layout.is_water_balance() || self.awaits_small_rows());
                return shown.unwrap_or(Target { norm: limit, is_known: true });
            }
            (Aim::Solution, None, Norm::Max) => limit * (self.layout.active() as f64).sqrt(),
            (Aim::Solution, Some(_), _) if amplification.is_none() && self.can_tailor() || fences_in_one_run => {
                let usual = Target { norm: TAILORED_AT * rhs_norm, is_known: true };
                return self.shown_target.unwrap_or(usual);
            }
            (Aim::Solution, Some(_), _) => FIRST_LOOK_AT_ERROR * rhs_norm,
            (Aim::Fence { .. }, ..) if fences_in_one_run => {
                let floor = self.findings.best.map_or(0.0, |centre| centre.rounding_bound);
                return self.shown_target.unwrap_or(Target { norm: floor, is_known: true });
            }
            // Its steps end by themselves, and relaxation is looked at often enough.
            (Aim::Fence { .. }, ..) => 0.0,
            _ => FIRST_LOOK_AT_WITNESS * rhs_norm,
        };
        self.shown_target.unwrap_or(Target { norm: first_look, is_known: false })
    }
}
