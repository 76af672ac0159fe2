//! What one snapshot can show to be beyond every method, and what to tell the user then.

use freewheel_certificate::{Demand, Lopsided, Norm, Quantity, Residual};
use freewheel_model::Layout;

/// A residual within this factor of its rounding bound is of a vector whose bound will change no more.
const NEAR_THE_FLOOR: f64 = 10.0;
/// Sweeps of Gauss-Seidel would be slow to win back more than this.
const FAR_FROM_THE_FLOOR: f64 = 1e3;
/// A thousand rounds at the floor often bring a residual that is smaller by this factor than the best of the first few.
const REACH_OF_LUCK: f64 = 1.25;
/// The usual relative tolerance.
const SOLVED: f64 = 1e-8;
/// Two norms that differ by less than this part are of the same rows.
const ALL_BUT: f64 = 1e-3;
/// No head is so far from the datum, in any unit of length that is in use.
const ABSURD_HEAD: f64 = 1e8;

/// For a system in which no `x` changes the sum of the residuals.
pub(crate) fn inconsistency(residual: &Residual, demands: &[Demand]) -> Option<String> {
    let (rows, imbalance) = (residual.rows as f64, residual.imbalance);
    demands.iter().find_map(|demand| {
        let least = match demand.on {
            Quantity::Residual(Norm::Two) => imbalance.abs() / rows.sqrt() - 2.0 * demand.size.rounding,
            Quantity::Residual(Norm::Max) => imbalance.abs() / rows - 2.0 * demand.size.rounding,
            Quantity::Equilibrated | Quantity::Scaled | Quantity::Imbalance => return None,
            Quantity::Error | Quantity::Witness => {
                return Some("the system is singular, since every row sums to 0; fix a value somewhere".into());
            }
        };
        (least > demand.limit).then(|| {
            format!(
                "the system is singular and inconsistent: every column sums to 0 but b sums to {imbalance:.3e}, so no \
                 residual can be below {least:.1e}; balance the sources, or fix a value somewhere"
            )
        })
    })
}

pub(crate) fn lopsided(Lopsided { first_row, surplus, .. }: Lopsided, layout: &Layout) -> String {
    let (verb, limit) = if surplus < 0.0 { ("loses", "reach") } else { ("gets", "leave") };
    format!(
        "the system is singular and inconsistent, so it has no solution: the part of the aquifer that begins at {} {verb} {:.3e} more \
         water than can {limit} it; balance its sources, or give it a fixed or general head",
        layout.name_of(first_row),
        surplus.abs()
    )
}

pub(crate) fn cut_off(Lopsided { first_row, surplus, .. }: Lopsided, layout: &Layout) -> String {
    format!(
        "the system has no solution: the part of the aquifer that begins at {} is cut off by dry cells, and loses {:.3e} more water \
         than can reach it; pump less there, or make the cells of its wells convertible, so that they can fail",
        layout.name_of(first_row),
        surplus.abs()
    )
}

/// Whether the rest of the aquifer is solved, so that no further sweep would wet the cells around a pocket. An anchor that makes up its
/// lack only leaves them wetter. Rain that is trapped may yet reach it, however faint it is beside the rest.
pub(crate) fn stays_cut_off(pocket: Lopsided, residual: &Residual) -> bool {
    let is_the_lack = |norm: f64| (norm / pocket.surplus.abs() - 1.0).abs() < ALL_BUT;
    let is_anchored = is_the_lack(residual.norm) && is_the_lack(residual.levels().held_norm);
    let is_solved = residual.is_finite() && residual.relative() <= SOLVED || has_met_the_floor(residual);
    (is_solved || is_anchored) && residual.trapped_water() < (1.0 - ALL_BUT) * pocket.surplus.abs()
}

/// `radius` is a bound on the error that has been proved of another vector.
pub(crate) fn below_rounding(residual: &Residual, demands: &[Demand], radius: Option<f64>) -> Option<String> {
    let is_beyond = |Demand { size, limit, .. }: &&Demand| {
        size.rounding > *limit && size.computed <= NEAR_THE_FLOOR * size.rounding
    };
    let demand = demands.iter().find(is_beyond)?;
    let least = 2.0 * demand.size.rounding;
    let furthest = residual.least_value.abs().max(residual.greatest_value.abs());
    let advice = match demand.on {
        // A looser tolerance would only certify such heads.
        Quantity::Residual(_) if residual.may_have_run_away() && furthest > ABSURD_HEAD => {
            return Some(
                "some heads have run away until rounding in float64 hides their flows, so the equations may have no \
                 solution. If dry cells shut water in or out, use upstream weighting"
                    .into(),
            );
        }
        Quantity::Residual(norm) if residual.scale(norm) > least => {
            format!("a relative tolerance of {:.0e} or more can be certified", least / residual.scale(norm))
        }
        Quantity::Residual(_) => format!("an absolute tolerance of {least:.0e} or more can be certified"),
        Quantity::Error => {
            advice_on_error((demand.size.computed + demand.size.rounding).min(radius.unwrap_or(f64::MAX)))
        }
        Quantity::Equilibrated | Quantity::Scaled | Quantity::Imbalance | Quantity::Witness => {
            return Some("the matrix is too near to singular for float64".into());
        }
    };
    Some(format!("rounding in float64 alone may exceed the tolerance; {advice}"))
}

/// Whether a residual is below its own rounding, and the two together still miss by more than luck is likely to make up.
pub(crate) fn is_beyond_luck(residual: &Residual, mut demands: impl Iterator<Item = Demand>) -> bool {
    let is_missed = |Demand { size, limit, .. }| {
        size.computed <= size.rounding && size.computed / REACH_OF_LUCK + size.rounding > limit
    };
    has_met_the_floor(residual) && demands.any(|demand| matches!(demand.on, Quantity::Residual(_)) && is_missed(demand))
}

/// From a bound that has been `proved`. The next job's may be twice as large, and the figure is rounded.
pub(crate) fn advice_on_error(proved: f64) -> String {
    format!("an error of {:.0e} or more can be certified", 3.0 * proved)
}

/// Whether the 2-norm is as small as its rounding, so that only a demand on the worst rows can still be met.
pub(crate) fn has_met_the_floor(residual: &Residual) -> bool {
    is_all_rounding(residual) && residual.relative_to_rhs() < 1e-6
}

pub(crate) fn is_all_rounding(residual: &Residual) -> bool {
    residual.is_finite() && residual.norm <= NEAR_THE_FLOOR * residual.rounding_bound
}

pub(crate) fn has_left_the_floor(residual: &Residual) -> bool {
    !(residual.norm <= FAR_FROM_THE_FLOOR * residual.rounding_bound)
}

pub(crate) fn is_within_polishing(residual: &Residual) -> bool {
    !has_left_the_floor(residual) && residual.relative_to_rhs() < 1e-6
}

pub(crate) fn lacks_only_budgets(residual: &Residual, demands: &[Demand]) -> bool {
    demands.iter().filter(|demand| !residual.meets(**demand)).map(|it| it.on == Quantity::Imbalance).min() == Some(true)
}

/// Whether only the equilibrated residual misses, and is small. Multigrid may have left the rounding of large rows in small ones.
/// At the floor, those are also what a bound on the error waits for.
pub(crate) fn lacks_little_in_small_rows(residual: &Residual, demands: &[Demand]) -> bool {
    let is_of_small_rows = |on| on == Quantity::Equilibrated || on == Quantity::Error && has_met_the_floor(residual);
    let missed = demands.iter().filter(|demand| !residual.meets(**demand)).map(|demand| demand.on);
    missed.map(is_of_small_rows).min() == Some(true)
        && residual.equilibrated.is_some_and(|it| it.relative().computed < 1e-6)
}
