//! The water budget of each island of a layered model, by itself.
//!
//! The whole model's budget may be left open by a part of all its flows, and a small well on an island could hide under that. But
//! no water passes between an island and the rest, so its outer flows must balance each other, whatever the method did.

use std::collections::BTreeMap;

use freewheel_model::{DrainedPart, Patch, groundwater::Flow, kind::Rounded};
use serde::{Deserialize, Serialize};

use crate::{Demand, Levels, Quantity, Size, flows::OPEN_BUDGET};

/// An island is at rest unless some flow is this many times its rounding.
const REAL_FLOW: f64 = 1e3;

/// By the islands' numbers. One with no flows takes no room.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct IslandBudgets {
    budgets: BTreeMap<u32, Budget>,
    /// Those that are drained have none. Each has what its sources give and take.
    drained: BTreeMap<u32, Flow>,
    has_undrained: bool,
}

#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
struct Budget {
    gain: f64,
    /// How far that may be left from 0.
    allowance: f64,
    is_stirred: bool,
}

impl IslandBudgets {
    /// With no flows yet, but with the sources of the block's drained islands.
    pub fn of(patch: &Patch, rhs: &[f64]) -> Self {
        let Some(remedy) = patch.remedy.as_ref().filter(|_| patch.terms.is_some()) else { return Self::default() };
        let mut drained = DrainedPart::sources(patch, rhs, &remedy.islands);
        let has_undrained = drained.len() > remedy.drained.len();
        drained.retain(|island, _| remedy.drained.contains_key(island));
        Self { drained, has_undrained, ..Self::default() }
    }

    /// Adds what the islands of a nonlinear aquifer say of its levels. Those of a linear one are pinned where they belong.
    pub fn bearing_on(&self, levels: Levels) -> Levels {
        let has_free_island = self.has_undrained || self.drained.values().any(|sources| sources.balances());
        Levels { has_island: !self.drained.is_empty(), has_free_island, ..levels }
    }

    /// Adds a cell's outer flow, whose error must cover one rounding of its head.
    pub fn include(&mut self, island: u32, flow: Rounded) {
        let (gain, rounding) = (flow.value(), flow.error());
        let (allowance, is_stirred) = (OPEN_BUDGET * gain.abs() + rounding, gain.abs() > REAL_FLOW * rounding);
        self.budgets.entry(island).or_default().merge(Budget { gain, allowance, is_stirred });
    }

    pub fn merge(&mut self, other: &Self) {
        other.budgets.iter().for_each(|(&island, &budget)| self.budgets.entry(island).or_default().merge(budget));
        for (&island, &Flow { inflow, outflow }) in &other.drained {
            let sum = self.drained.entry(island).or_default();
            *sum = Flow { inflow: sum.inflow + inflow, outflow: sum.outflow + outflow };
        }
        self.has_undrained |= other.has_undrained;
    }

    /// Of the island that is furthest from closing its budget, if any fails to.
    pub fn unmet_demand(&self) -> Option<Demand> {
        let miss = |budget: &Budget| budget.gain.abs() / budget.allowance;
        let worst =
            self.budgets.values().filter(|it| it.is_stirred).max_by(|one, other| miss(one).total_cmp(&miss(other)))?;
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
