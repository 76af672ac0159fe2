//! The water budget of each island of a layered model, by itself.
//!
//! The whole model's budget may be left open by a part of all its flows, and a small well on an island could hide under that. But
//! no water passes between an island and the rest, so its outer flows must balance each other, whatever the method did.

use std::collections::BTreeMap;

use freewheel_model::kind::Rounded;
use serde::{Deserialize, Serialize};

use crate::{Demand, Quantity, Size, flows::OPEN_BUDGET};

/// An island is at rest unless some flow is this many times its rounding.
const REAL_FLOW: f64 = 1e3;

/// By the islands' numbers. One with no flows takes no room.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct IslandBudgets(BTreeMap<u32, Budget>);

#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
struct Budget {
    gain: f64,
    /// How far that may be left from 0.
    allowance: f64,
    is_stirred: bool,
}

impl IslandBudgets {
    /// Adds a cell's outer flow, whose error must cover one rounding of its head.
    pub fn include(&mut self, island: u32, flow: Rounded) {
        let (gain, rounding) = (flow.value(), flow.error());
        let (allowance, is_stirred) = (OPEN_BUDGET * gain.abs() + rounding, gain.abs() > REAL_FLOW * rounding);
        self.0.entry(island).or_default().merge(Budget { gain, allowance, is_stirred });
    }

    pub fn merge(&mut self, other: &Self) {
        other.0.iter().for_each(|(&island, &budget)| self.0.entry(island).or_default().merge(budget));
    }

    /// Of the island that is furthest from closing its budget, if any fails to.
    pub fn unmet_demand(&self) -> Option<Demand> {
        let miss = |budget: &Budget| budget.gain.abs() / budget.allowance;
        let worst =
            self.0.values().filter(|it| it.is_stirred).max_by(|one, other| miss(one).total_cmp(&miss(other)))?;
        let size = Size { computed: worst.gain.abs(), rounding: 0.0 };
        Some(Demand { on: Quantity::Imbalance, size, limit: worst.allowance }).filter(|_| miss(worst) > 1.0)
    }
}

impl Budget {
    fn merge(&mut self, other: Self) {
        self.gain += other.gain;
        self.allowance += other.allowance;
        self.is_stirred |= other.is_stirred;
    }
}
