//! The residual of the *equilibrated* system, in which each row is divided by the size of its largest entry.
//!
//! A few rows that are written large, such as values fixed by a penalty, may be all of `‖b‖`. Then `‖r‖ ≤ rtol · ‖b‖` asks
//! nothing of the others. With `D` for those largest entries, `‖D⁻¹ r‖ ≤ rtol · ‖D⁻¹ b‖` asks the same however the rows are scaled.

use serde::{Deserialize, Serialize};

use crate::{
    Demand, Norm, Quantity, Residual, Size, Tolerance,
    norm::SumOfSquares,
    sums::{BATCH, lower, raise, reduce},
};

/// No method is sure to bring the residual nearer than this factor to its bound on rounding.
const FLOOR: f64 = 10.0;
/// A vector that has run away makes its own rounding. So rounding excuses nothing while this part of `‖D⁻¹ b‖∞` may be unmet.
const MOST_UNMET: f64 = 1e-7;
/// `b` is *swamped* if it lies in rows that are this many times larger than the typical one.
const SWAMPED: f64 = 10.0;
/// The equilibrated residual then decides alone, and would leave up to a hundred times the error that both together leave
/// of the same system well scaled. So up to this factor more is asked of it, while that is as far again above its rounding.
const MOST_EXTRA: f64 = 1e3;
/// An aquifer's rows are all in one unit, and a stiff boundary adds to its outer flows only the water that it passes. There
/// the equilibrated residual only guards tight ground from being overlooked, and may be this many times the tolerance.
const SLACK_OF_AQUIFERS: f64 = 100.0;

/// `D⁻¹ r` and `D⁻¹ b`, in both norms.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Equilibrated {
    pub two: Sizes,
    pub max: Sizes,
    /// The largest part of any row of `D⁻¹ b` that the row's residual and rounding may amount to.
    pub unmet: f64,
    /// The geometric mean of `D`, roughly.
    pub typical_entry: f64,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Sizes {
    pub residual: Size,
    pub rhs: f64,
}

impl Equilibrated {
    pub fn sizes(&self, norm: Norm) -> Sizes {
        match norm {
            Norm::Two => self.two,
            Norm::Max => self.max,
        }
    }

    /// The 2-norm and its bound on rounding, over `‖D⁻¹ b‖₂` unless that is 0.
    pub fn relative(&self) -> Size {
        let (Size { computed, rounding }, rhs) =
            (self.two.residual, if self.two.rhs > 0.0 { self.two.rhs } else { 1.0 });
        Size { computed: computed / rhs, rounding: rounding / rhs }
    }

    pub(crate) fn is_finite(&self) -> bool {
        [self.two.residual.computed, self.two.residual.rounding, self.two.rhs].iter().all(|size| size.is_finite())
    }
}

impl Tolerance {
    /// What it asks of an aquifer's `‖D⁻¹ r‖₂`, from estimates of the outer flows, of `‖D⁻¹ b‖₂` and of the rounding. That is infinite
    /// if it cannot be told without a snapshot. It only times snapshots, and no verdict rests on it.
    pub fn equilibrated_limit(self, outer_flows: f64, rhs: f64, rounding: f64) -> f64 {
        let is_plain = self.norm == Norm::Two && self.reduction == 0.0 && self.relative * outer_flows > self.absolute;
        if is_plain && rhs > 0.0 {
            (SLACK_OF_AQUIFERS * self.relative * rhs).max(FLOOR * rounding)
        } else {
            f64::INFINITY
        }
    }
}

impl Residual {
    /// What a relative tolerance asks of the equilibrated residual. That gives way to rounding, so the residual as given
    /// alone decides which tolerances float64 can meet.
    pub(crate) fn when_equilibrated(&self, relative: f64, norm: Norm) -> Option<Demand> {
        let equilibrated @ Equilibrated { two, max, unmet, typical_entry } = self.equilibrated?;
        let Sizes { residual: size, rhs } = equilibrated.sizes(norm);
        let swamping = self.rhs_norm / two.rhs / typical_entry;
        let extra = (swamping / SWAMPED).min(MOST_EXTRA).min(relative * rhs / (MOST_EXTRA * size.rounding)).max(1.0);
        let asked = relative * rhs * if self.outer_flows.is_some() { SLACK_OF_AQUIFERS } else { extra.recip() };
        // All of an aquifer's `b` may lie under stiff drains that are idle, and so be tiny. But its levels tell if it has run away.
        let floor = if self.is_in_place() || unmet <= MOST_UNMET * max.rhs { FLOOR * size.rounding } else { 0.0 };
        Some(Demand { on: Quantity::Equilibrated, size, limit: asked.max(floor) })
    }
}

/// The same of some rows, in a form that can be merged.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub(crate) struct EquilibratedSums {
    /// Both are of the residual, its rounding and `b`.
    squares: [SumOfSquares; 3],
    largest: [f64; 3],
    unmet: f64,
    /// The sum of the binary exponents of `D`, as they are stored.
    exponents: u64,
}

impl EquilibratedSums {
    /// Takes a batch's residuals, their rounding and `b`.
    #[inline(always)]
    pub fn include(&mut self, columns: [&[f64]; 3], largest_entries: &[f64]) {
        let (mut weights, mut parts) = ([0.0; BATCH], [[0.0; BATCH]; 3]);
        for (weight, entry) in weights.iter_mut().zip(largest_entries) {
            *weight = entry.max(f64::MIN_POSITIVE).recip();
            self.exponents += entry.to_bits() >> 52;
        }
        for (at, parts) in parts.iter_mut().enumerate() {
            parts
                .iter_mut()
                .zip(columns[at])
                .zip(&weights)
                .for_each(|((part, given), weight)| *part = given.abs() * weight);
            raise(&mut self.largest[at], self.squares[at].include_all(parts));
        }
        let [residuals, roundings, unmet] = &mut parts;
        (0..BATCH).for_each(|row| lower(&mut unmet[row], residuals[row] + roundings[row]));
        self.unmet = reduce(unmet, self.unmet, std::convert::identity, raise);
    }

    pub fn merge(&mut self, other: Self) {
        for at in 0..3 {
            self.squares[at].merge(other.squares[at]);
            raise(&mut self.largest[at], other.largest[at]);
        }
        raise(&mut self.unmet, other.unmet);
        self.exponents = self.exponents.saturating_add(other.exponents);
    }

    pub fn norms(self, rows: u64) -> Equilibrated {
        let sizes = |[computed, rounding, rhs]: [f64; 3]| Sizes { residual: Size { computed, rounding }, rhs };
        let typical_entry = f64::from_bits(((u128::from(self.exponents) << 52) / u128::from(rows.max(1))) as u64);
        Equilibrated {
            two: sizes(self.squares.map(SumOfSquares::root)),
            max: sizes(self.largest),
            unmet: self.unmet,
            typical_entry,
        }
    }
}

#[inline(always)]
pub(crate) fn largest_entry(entries: &[f64]) -> f64 {
    let mut largest = 0.0;
    entries.iter().for_each(|entry| raise(&mut largest, entry.abs()));
    largest
}
