//! The flows between some cells and their boundaries that depend on the cells' heads, kept apart from the rows.
//!
//! A linear row has forgotten which part of its diagonal is a river, and the terms of a nonlinear one are nearly all
//! faces. These few numbers give the same flows to a water budget, which then need not read the rows.

use serde::{Deserialize, Serialize};

use super::{Budget, Exchange};
use crate::{
    JobRows, Pump,
    kind::{
        Kind, Row,
        groundwater::{Extent, FaceRule, Groundwater, Term},
    },
};

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Outlets {
    /// Each one's row, what it leads to, and how many numbers it has.
    outlets: Vec<(u32, Exchange, u8)>,
    /// For each in turn, the terms of a row that has nothing else, without the zeros at their end.
    numbers: Vec<f64>,
}

/// What is taken from the water table in one row.
pub struct Withdrawal {
    pub point: u32,
    pub boundary: Exchange,
    pub asked: f64,
    pub got: f64,
}

impl Outlets {
    /// Those of some withdrawals that are from a block's own rows. `None` if one is from no water table.
    pub fn of_pumps(patch: &JobRows, pumps: &[Pump]) -> Option<Self> {
        let (mut outlets, mut equations) = (Self::default(), None);
        for &(point, exchange, rate) in pumps.iter().filter(|pump| (pump.0 as usize) < patch.own_rows()) {
            // A tile's cursor would first list the neighbours of every column.
            let of_row =
                || Extent::of(equations.get_or_insert_with(|| patch.equations()).at(point as usize).nonlinear?.1);
            outlets.push(point, exchange, patch.extent_in_tile(point).or_else(of_row)?, Term::Well { rate });
        }
        Some(outlets)
    }

    /// Adds a term that leads to no free cell. `extent` is that of the row's own cell.
    fn push(&mut self, point: u32, exchange: Exchange, extent: Extent, term: Term) {
        let start = self.numbers.len();
        if term.needs_extent() {
            Term::Cell(extent).write(&mut self.numbers);
        }
        term.write(&mut self.numbers);
        let length = self.numbers[start..].iter().rposition(|&number| number != 0.0).map_or(0, |last| last + 1);
        self.numbers.truncate(start + length);
        self.outlets.push((point, exchange, length as u8));
    }

    /// Adds their flows at these heads to a budget. Returns `None` if they are damaged, or the heads are too few.
    pub fn account(&self, heads: &[f64], rule: FaceRule, budget: &mut Budget) -> Option<()> {
        self.for_each(heads, |_, exchange, row, head| {
            budget.include(exchange, -rule.kind().outer_loss(row, &[head]).value())
        })
    }

    /// The withdrawals that get less than their rates, but for negative recharge. `None` as for [`Self::account`].
    pub fn short_wells(&self, heads: &[f64]) -> Option<Vec<Withdrawal>> {
        let mut short = Vec::new();
        self.for_each(heads, |point, boundary, row, head| {
            if boundary != Exchange::Recharge
                && Groundwater.falls_short(row, head)
                && let Some(Term::Well { rate }) = Term::all(row).last()
            {
                short.push(Withdrawal {
                    point,
                    boundary,
                    asked: rate,
                    got: Groundwater.outer_loss(row, &[head]).value(),
                });
            }
        })?;
        Some(short)
    }

    /// Gives each one's row number, what it leads to, a row that has only it, and the head there.
    fn for_each(&self, heads: &[f64], mut visit: impl FnMut(u32, Exchange, Row, f64)) -> Option<()> {
        let (mut numbers, mut terms) = (&self.numbers[..], Vec::new());
        for &(point, exchange, length) in &self.outlets {
            terms.clear();
            terms.extend(numbers.split_off(..usize::from(length))?);
            terms.resize(terms.len().next_multiple_of(Term::WIDTH), 0.0);
            let row = Row { entries: &[1.0], own: 0, terms: &terms };
            Groundwater.check(row).ok()?;
            visit(point, exchange, row, *heads.get(point as usize)?);
        }
        Some(())
    }
}
