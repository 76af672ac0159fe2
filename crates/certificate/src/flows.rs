//! What a relative tolerance is relative to in a groundwater model: the *outer flows*.
//!
//! There `b` holds conductances times heads. So `‖b‖` grows with the model's height above its datum, and would let the same
//! tolerance ask less of the same aquifer. A cell's outer flow is its net gain from wells, recharge, boundaries, fixed
//! heads and storage, which is its residual without the flows to other cells. That is the same whatever the datum.
//!
//! A linear row loses `−aᵢⱼ (xᵢ − xⱼ)` to each other cell, which leaves `bᵢ − xᵢ Σⱼ aᵢⱼ`. So nothing more need be stored,
//! and edits and time steps are accounted for by themselves.
//!
//! The flows set a limit, so each is counted at the least size that its rounding allows.

use freewheel_model::{Equation, Patch, kind::Rounded};
use serde::{Deserialize, Serialize};

use crate::{Equations, norm::SumOfSquares, sums::raise};

/// Norms of the cells' outer flows, with one vector's heads.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct OuterFlows {
    pub norm: f64,
    pub largest: f64,
}

/// The same of some rows, in a form that can be merged.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub(crate) struct FlowSums {
    squares: SumOfSquares,
    largest: f64,
}

impl FlowSums {
    /// Over a block's own rows, which have these heads.
    pub fn of(patch: &Patch, rhs: &[f64], heads: &[f64]) -> Self {
        let (mut sums, mut level, mut rows) = (Self::default(), Vec::new(), patch.equations());
        for (point, (&rhs, &head)) in rhs.iter().zip(heads).enumerate() {
            let Equation { entries, nonlinear, .. } = rows.at(point);
            let flow = match nonlinear {
                None => linear_flow(entries, rhs, head),
                Some((kind, row)) => {
                    level.clear();
                    level.resize(entries.len(), head);
                    Rounded::exact(rhs) - kind.outer_loss(row, &level)
                }
            };
            sums.squares.include(flow.least_size());
            raise(&mut sums.largest, flow.least_size());
        }
        sums
    }

    pub fn merge(&mut self, other: Self) {
        self.squares.merge(other.squares);
        raise(&mut self.largest, other.largest);
    }

    pub fn norms(self) -> OuterFlows {
        OuterFlows { norm: self.squares.root(), largest: self.largest }
    }
}

/// A sum of k terms is off by at most k ε/2 times their magnitudes (Higham 2002, §3.1), and this allows more than twice that.
#[inline(always)]
fn linear_flow(entries: &[f64], rhs: f64, head: f64) -> Rounded {
    let (sum, size) = entries.iter().fold((0.0, 0.0), |(sum, size), entry| (sum + entry, size + entry.abs()));
    let each = f64::EPSILON * (rhs.abs() + size * head.abs()) + f64::MIN_POSITIVE;
    Rounded::within(rhs - sum * head, (entries.len() + 2) as f64 * each)
}

impl Equations {
    /// Says whether the rows are a [water balance](freewheel_model::Layout::is_water_balance), whose tallies have outer flows.
    pub fn balancing_water(self, is_water_balance: bool) -> Self {
        Self { is_water_balance, ..self }
    }

    pub fn is_water_balance(&self) -> bool {
        self.is_water_balance
    }

    /// This block's part of the squared norm of the outer flows, if its own rows had these heads.
    pub fn outer_flows_squared(&self, heads: &[f64]) -> f64 {
        FlowSums::of(&self.patch, &self.rhs, heads).norms().norm.powi(2)
    }
}
