//! The water budget of each island of an aquifer, by itself.
//!
//! A tolerance is a part of all the model's flows, and a small well on an island could hide under that. But no water passes between an
//! island and the rest, so its outer flows must balance each other, whatever the method did. The flows between its cells are not summed,
//! so their rounding, which grows with the datum, excuses nothing.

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

use crate::{Demand, Levels, Quantity, Size, Tolerance, flows::OPEN_BUDGET, tolerance::USUAL};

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
    /// What its wells in water tables ask, and the most that those and all its other outlets can take.
    asked: f64,
    most_taken: f64,
    /// By its rivers.
    most_given: f64,
    /// The sum of its outer flows at these heads, and of their bounds on rounding.
    gain: f64,
    rounding: f64,
    /// How far its outlets are from taking nothing, or all that they can. Only between those do they hold its level.
    grip: f64,
}

/// What the islands' budgets come to.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct Islands {
    /// The one that is furthest from having a solution.
    lopsided: Option<Lopsided>,
    /// The gain and the allowance of the one whose budget is furthest from closing, if any is open.
    pub open: Option<[f64; 2]>,
}

/// An island that no heads can balance.
#[derive(Clone, Copy, Debug)]
pub struct Lopsided {
    pub first_row: u64,
    /// What it gains at best. That is negative if it is overdrawn.
    pub surplus: f64,
    turnover: f64,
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
        let stirred = || self.0.values().filter(|it| !it.is_held && it.turnover() > 0.0);
        let gaps = stirred().map(|it| [it.gain.abs(), it.allowance() + trickle]);
        let part = |it: &Lopsided| it.surplus.abs() / it.turnover;
        Islands {
            lopsided: stirred().map(Budget::at_best).max_by(|one, other| part(one).total_cmp(&part(other))),
            open: gaps.filter(|[gap, most]| gap > most).max_by(|[a, b], [c, d]| (a / b).total_cmp(&(c / d))),
        }
    }
}

impl Islands {
    /// An island's sources must balance to the relative tolerance of their own sizes. No absolute one excuses them.
    pub fn without_solution(&self, tolerance: Tolerance) -> Option<Lopsided> {
        let part = tolerance.relative.max(tolerance.reduction).max(USUAL);
        self.lopsided.filter(|it| it.surplus.abs() > part * it.turnover)
    }

    /// Under the tolerance as the user gave it.
    pub fn unmet_demand(&self, tolerance: Tolerance) -> Option<Demand> {
        let looser = (tolerance.relative.max(tolerance.reduction) / OPEN_BUDGET).max(1.0);
        let open = self.open.map(|[gap, allowance]| [gap, (looser * allowance).max(tolerance.absolute)]);
        let [computed, limit] =
            self.without_solution(tolerance).map(|it| [it.surplus.abs(), USUAL * it.turnover]).or(open)?;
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
        let (mut cell, mut gain) = (Self::default(), Rounded::exact(rhs));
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
                cell.most_given += term.most_given();
                cell.grip += loss.value().min(most - loss.value()).max(0.0);
                (gain, cell.most_taken) = (gain - loss, cell.most_taken + most);
            }
        }
        let has_only_rivers = cell.most_given > 0.0 && cell.most_given.is_finite();
        cell.is_held = Ties::of(equation, rhs).is_held && !has_only_rivers;
        Self { gain: gain.value(), rounding: gain.error(), ..cell }
    }

    fn merge(&mut self, other: Self) {
        self.first_row = self.first_row.min(other.first_row);
        self.is_held |= other.is_held;
        self.sources += other.sources;
        self.asked += other.asked;
        self.most_taken += other.most_taken;
        self.most_given += other.most_given;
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

    fn at_best(&self) -> Lopsided {
        let Flow { inflow, outflow } = self.sources;
        let surplus = (inflow - outflow - self.most_taken).max(0.0).min(inflow - outflow + self.most_given);
        Lopsided { first_row: self.first_row, surplus, turnover: (inflow + outflow).max(f64::MIN_POSITIVE) }
    }

    fn may_be_free(&self) -> bool {
        let with_wells = Flow { outflow: self.sources.outflow + self.asked, ..self.sources };
        let is_loose = self.sources.inflow > 0.0 && self.gain.abs().max(self.grip) <= self.allowance();
        !self.is_drained || with_wells.balances() || is_loose
    }
}
