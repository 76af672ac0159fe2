//! The water budget of each island of a layered model, by itself.
//!
//! The whole model's budget may be left open by a part of all its flows, and a small well on an island could hide under that. But
//! no water passes between an island and the rest, so its outer flows must balance each other, whatever the method did.

use std::collections::BTreeMap;

use freewheel_model::{
    DrainedPart, Patch,
    groundwater::Flow,
    kind::{Rounded, groundwater::Term},
};
use serde::{Deserialize, Serialize};

use crate::{Demand, Quantity, Size, flows::OPEN_BUDGET};

/// An island is at rest unless some flow is this many times its rounding.
const REAL_FLOW: f64 = 1e3;

/// By the islands' numbers. One with no flows takes no room.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct IslandBudgets {
    budgets: BTreeMap<u32, Budget>,
    /// Those that are drained have none. Each has what its sources give and take, and whether it is away from its level.
    drained: BTreeMap<u32, (Flow, bool)>,
}

#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
struct Budget {
    gain: f64,
    /// How far that may be left from 0.
    allowance: f64,
    is_stirred: bool,
}

impl IslandBudgets {
    /// With no flows yet, but with all that there is to say of the block's drained islands at these heads.
    pub fn of(patch: &Patch, rhs: &[f64], heads: &[f64]) -> Self {
        let Some(remedy) = patch.remedy.as_ref().filter(|it| !it.drained.is_empty()) else { return Self::default() };
        let (sources, mut rows) = (DrainedPart::sources(patch, rhs, &remedy.islands), patch.equations());
        let mut drained = BTreeMap::new();
        for (point, (island, &head)) in remedy.islands.iter().zip(heads).enumerate() {
            let Some((part, &sources)) = remedy.drained.get(island).zip(sources.get(island)) else { continue };
            let mut terms = rows.at(point).nonlinear.into_iter().flat_map(|(_, row)| Term::all(row));
            let stays_dry = terms.any(
                |term| matches!(term, Term::Cell(cell) if head.max(part.level) <= cell.bottom + DrainedPart::NEAR),
            );
            drained.entry(*island).or_insert((sources, false)).1 |=
                !stays_dry && (head - part.level).abs() > DrainedPart::NEAR;
        }
        Self { drained, ..Self::default() }
    }

    /// Whether one that is drained is away from its level, though its flows balance.
    pub fn is_any_astray(&self) -> bool {
        self.drained.values().any(|&(sources, is_away)| is_away && sources.balances())
    }

    /// Adds a cell's outer flow, whose error must cover one rounding of its head.
    pub fn include(&mut self, island: u32, flow: Rounded) {
        let (gain, rounding) = (flow.value(), flow.error());
        let (allowance, is_stirred) = (OPEN_BUDGET * gain.abs() + rounding, gain.abs() > REAL_FLOW * rounding);
        self.budgets.entry(island).or_default().merge(Budget { gain, allowance, is_stirred });
    }

    pub fn merge(&mut self, other: &Self) {
        other.budgets.iter().for_each(|(&island, &budget)| self.budgets.entry(island).or_default().merge(budget));
        for (&island, &(Flow { inflow, outflow }, is_away)) in &other.drained {
            let (sum, is_any_away) = self.drained.entry(island).or_default();
            *sum = Flow { inflow: sum.inflow + inflow, outflow: sum.outflow + outflow };
            *is_any_away |= is_away;
        }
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
