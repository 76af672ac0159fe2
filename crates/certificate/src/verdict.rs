//! The verdict: does a residual meet a tolerance, in exact arithmetic and for anyone who recomputes it?

use freewheel_groundwater::laws::NEAR_DATUM;
use serde::{Deserialize, Serialize};

use crate::{Amplification, Enclosure, Norm, Residual, Size, Tolerance};

/// The worst of many rows is far further from its floor than their norm is. At a head of 1,000 m this is 0.02 micrometres.
const ROUNDINGS_A_ROW: f64 = 1e4;

/// A tolerance, and what has been proved so far that bears on it.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Criterion {
    pub tolerance: Tolerance,
    /// The starting residual is [at least](Residual::at_least) this.
    pub start: Option<f64>,
    pub amplification: Option<Amplification>,
    pub enclosure: Option<Enclosure>,
}

/// A residual that meets a criterion. [`Criterion::certify`] is the only way to make one.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
#[non_exhaustive]
pub struct Certificate {
    pub residual: Residual,
    pub criterion: Criterion,
}

/// A size that must be within a limit, rounding included.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Demand {
    pub on: Quantity,
    pub size: Size,
    pub limit: f64,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Quantity {
    Residual(Norm),
    /// The same norm of the [equilibrated](crate::Equilibrated) residual.
    Equilibrated,
    /// Each row's residual over its diagonal, where the tolerance has given way to rounding.
    Scaled,
    /// The sum of the residuals of a water balance, likewise.
    Imbalance,
    Error,
    /// The residual of a witness, or of a fence.
    Witness,
}

impl From<Tolerance> for Criterion {
    fn from(tolerance: Tolerance) -> Self {
        Self { tolerance, start: None, amplification: None, enclosure: None }
    }
}

impl Criterion {
    pub fn certify(self, residual: Residual) -> Option<Certificate> {
        let passes = self.tolerance.validate().is_ok() && self.demands(&residual).all(|demand| residual.meets(demand));
        let criterion = Self { tolerance: self.settled_by(&residual), ..self };
        passes.then_some(Certificate { residual, criterion })
    }

    pub fn demands(&self, residual: &Residual) -> impl Iterator<Item = Demand> + use<> {
        let tolerance @ Tolerance { norm, max_error, .. } = self.settled_by(residual);
        let limit = tolerance.limit(residual.scale(norm), self.start.unwrap_or(0.0));
        let on_residual = Demand { on: Quantity::Residual(norm), size: residual.size(norm), limit };
        let on_error = max_error.map(|limit| Demand { on: Quantity::Error, size: self.error(residual), limit });
        // The floor is one norm over all rows, and the rounding of a few huge ones must not excuse the others.
        let on_each_row = (tolerance.absolute > self.tolerance.absolute).then(|| residual.at_its_own_floor());
        let on_budget = on_each_row.and_then(|_| residual.closing_its_budget(tolerance.relative));
        let on_islands = residual.outer_flows.and_then(|flows| flows.islands.unmet_demand(self.tolerance));
        let named = self.tolerance.limit(0.0, self.start.unwrap_or(0.0));
        let is_relative = tolerance.limits_residual() && residual.at_most(residual.size(norm)) > named;
        tolerance
            .limits_residual()
            .then_some(on_residual)
            .into_iter()
            .chain(self.on_equilibrated(residual))
            .chain(on_each_row)
            .chain(on_budget)
            .chain(on_islands)
            .chain(residual.unmet_by_a_part(self.tolerance, is_relative))
            .chain(on_error)
    }

    fn settled_by(&self, residual: &Residual) -> Tolerance {
        self.tolerance.settled_by(residual, self.start.unwrap_or(0.0))
    }

    /// What is relative is asked of the equilibrated system too. An absolute tolerance is in the rows' own units, and is enough.
    fn on_equilibrated(&self, residual: &Residual) -> Option<Demand> {
        let Tolerance { relative, absolute, reduction, norm, .. } = self.settled_by(residual);
        // A reduction leaves no more than it would from a guess of zero, unless the guess was worse than that.
        let start = (self.start.unwrap_or(0.0) / residual.scale(norm)).max(1.0);
        let relative = relative.max(reduction * start);
        let is_absolute = residual.at_most(residual.size(norm)).min(relative * residual.scale(norm)) <= absolute;
        residual.when_equilibrated(relative, norm).filter(|_| relative < 1.0 && !is_absolute)
    }

    /// How many times more the residual as given may be than the equilibrated one, or 0 if nothing is asked of that.
    /// A method is steered by it, and no verdict rests on it.
    pub fn weight_of_equilibrated(&self, residual: &Residual) -> f64 {
        let reach = |demand: Demand| demand.limit.max(demand.size.rounding);
        let both = self.demands(residual).next().zip(self.on_equilibrated(residual));
        both.map(|(given, equilibrated)| reach(given) / reach(equilibrated)).filter(|it| it.is_finite()).unwrap_or(0.0)
    }

    /// No unknown is further than this from the exact solution.
    pub fn error_bound(&self, residual: &Residual) -> Option<f64> {
        Some(residual.at_most(self.error(residual))).filter(|bound| residual.is_finite() && bound.is_finite())
    }

    fn error(&self, residual: &Residual) -> Size {
        let unbounded = Size { computed: f64::INFINITY, rounding: 0.0 };
        let enclosed = self.enclosure.map(|enclosure| enclosure.error(residual));
        let amplified = self.amplification.map(|amplification| amplification.error(residual));
        let by_size = |one: &Size, other: &Size| residual.at_most(*one).total_cmp(&residual.at_most(*other));
        enclosed.into_iter().chain(amplified).min_by(by_size).unwrap_or(unbounded)
    }
}

impl Residual {
    /// Asks that every unknown be within so many roundings of the value that would satisfy its own row.
    fn at_its_own_floor(&self) -> Demand {
        let least = if self.outer_flows.is_some() { NEAR_DATUM } else { 0.0 };
        let furthest = self.least_value.abs().max(self.greatest_value.abs()).max(least);
        let rounding = self.scaled.rounding.max(f64::EPSILON * furthest);
        Demand { on: Quantity::Scaled, size: self.scaled, limit: ROUNDINGS_A_ROW * rounding }
    }

    pub fn meets(&self, demand: Demand) -> bool {
        self.is_finite() && self.at_most(demand.size) <= demand.limit
    }
}
