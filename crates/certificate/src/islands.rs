//! The budget of each island that a load has marked. Nothing but its outlets holds its level, so more is asked of it than of any
//! [other part](crate::parts), and it may show that the level is free.

use std::collections::BTreeMap;

use freewheel_model::{
    Equation, Patch,
    groundwater::{Flow, Ties},
    kind::{
        Rounded,
        groundwater::{Beyond, Term},
    },
};
use serde::{Deserialize, Serialize};

use crate::{Demand, Levels, Quantity, Size, Tolerance, flows::OPEN_BUDGET};

/// By the islands' numbers.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct IslandBudgets(BTreeMap<u32, Budget>);

#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
struct Budget {
    first_row: u64,
    is_drained: bool,
    /// An edit has given it a boundary or storage, so it balances at some level whatever its sources.
    is_held: bool,
    /// What it gets and gives at any head.
    sources: Flow,
    /// What its wells in water tables ask.
    asked: f64,
    /// The sum of its outer flows at these heads, and of their bounds on rounding.
    gain: f64,
    rounding: f64,
    /// How far its outlets are from taking nothing, or all that they can. Only between those do they hold its level.
    grip: f64,
}

/// What the islands' budgets come to.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct Islands {
    /// The gain and the allowance of the one whose budget is furthest from closing, if any is open.
    pub open: Option<[f64; 2]>,
}

impl IslandBudgets {
    /// Of a block's own rows, which have these heads.
    pub fn of(patch: &Patch, rhs: &[f64], heads: &[f64]) -> Self {
        let mut all = Self::default();
        let Some(remedy) = patch.remedy.as_ref().filter(|remedy| !remedy.islands.is_empty()) else { return all };
        let (mut equations, mut room) = (patch.equations(), Vec::new());
        for (point, &island) in remedy.islands.iter().enumerate().filter(|&(_, &island)| island > 0) {
            let (first_row, is_drained) = (patch.ids.at(point), remedy.drained.contains_key(&island));
            let cell = Budget::of_cell(equations.at(point), rhs[point], heads[point], &mut room);
            all.include(island, Budget { first_row, is_drained, ..cell });
        }
        all
    }

    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    pub fn merge(&mut self, other: &Self) {
        other.0.iter().for_each(|(&island, &budget)| self.include(island, budget));
    }

    fn include(&mut self, island: u32, part: Budget) {
        self.0.entry(island).and_modify(|sum| sum.merge(part)).or_insert(part);
    }

    /// Adds what the islands of a nonlinear aquifer say of its levels.
    pub fn bearing_on(&self, levels: Levels) -> Levels {
        Levels {
            has_island: self.0.values().any(|it| it.is_drained),
            has_free_island: self.0.values().any(Budget::may_be_free),
            ..levels
        }
    }

    /// The `trickle` through sealed cells may leave any of them open.
    pub fn judge(&self, trickle: f64) -> Islands {
        let stirred = self.0.values().filter(|it| !it.is_held && it.turnover() > 0.0);
        let gaps = stirred.map(|it| [it.gain.abs(), it.allowance() + trickle]);
        Islands { open: gaps.filter(|[gap, most]| gap > most).max_by(|[a, b], [c, d]| (a / b).total_cmp(&(c / d))) }
    }
}

impl Islands {
    /// Under the tolerance as the user gave it.
    pub fn unmet_demand(&self, tolerance: Tolerance) -> Option<Demand> {
        let looser = (tolerance.relative.max(tolerance.reduction) / OPEN_BUDGET).max(1.0);
        let [computed, allowance] = self.open?;
        let limit = (looser * allowance).max(tolerance.absolute);
        (computed > limit).then_some(Demand { on: Quantity::Imbalance, size: Size { computed, rounding: 0.0 }, limit })
    }
}

impl Budget {
    fn of_cell(
        equation @ Equation { entries, nonlinear, .. }: Equation,
        rhs: f64,
        head: f64,
        x: &mut Vec<f64>,
    ) -> Self {
        let (mut cell, mut gain, mut most_given) = (Self::default(), Rounded::exact(rhs), 0.0);
        cell.sources.include(rhs);
        if let Some((_, row)) = nonlinear {
            x.clear();
            x.resize(entries.len(), head);
            for term in Term::all(row).filter(|term| !matches!(term.beyond(), Some(Beyond::Entry(_)))) {
                let loss = term.flow(row, x).out;
                let most = match term {
                    Term::Well { rate } | Term::Evapotranspiration { rate, .. } => rate,
                    Term::Boundary { conductance, .. } if conductance > 0.0 => f64::INFINITY,
                    _ => 0.0,
                };
                if let Term::Well { rate } = term {
                    cell.asked += rate;
                }
                most_given += term.most_given();
                cell.grip += loss.value().min(most - loss.value()).max(0.0);
                gain = gain - loss;
            }
        }
        let has_only_rivers = most_given > 0.0 && most_given < f64::INFINITY;
        cell.is_held = Ties::of(equation, rhs).is_held && !has_only_rivers;
        Self { gain: gain.value(), rounding: gain.error(), ..cell }
    }

    fn merge(&mut self, other: Self) {
        self.first_row = self.first_row.min(other.first_row);
        self.is_held |= other.is_held;
        self.sources += other.sources;
        self.asked += other.asked;
        self.gain += other.gain;
        self.rounding += other.rounding;
        self.grip += other.grip;
    }

    fn turnover(&self) -> f64 {
        self.sources.inflow + self.sources.outflow + self.asked
    }

    /// How far its gain may be left from 0.
    fn allowance(&self) -> f64 {
        OPEN_BUDGET * self.turnover() + self.rounding
    }

    fn may_be_free(&self) -> bool {
        let with_wells = Flow { outflow: self.sources.outflow + self.asked, ..self.sources };
        let is_loose = self.sources.inflow > 0.0 && self.gain.abs().max(self.grip) <= self.allowance();
        !self.is_drained || with_wells.balances() || is_loose
    }
}
