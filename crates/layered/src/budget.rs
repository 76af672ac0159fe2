//! The water budget: what enters and leaves the aquifer, by kind of boundary.

use std::{collections::BTreeMap, fmt};

use freewheel_model::Result;
use serde::{Deserialize, Serialize};

use crate::{Window, balance::Balance};

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum Exchange {
    #[serde(rename = "fixed heads")]
    FixedHeads,
    Recharge,
    Wells,
    Rivers,
    Drains,
    #[serde(rename = "general heads")]
    GeneralHeads,
    Storage,
    /// What a job's right-hand side has more than the model's.
    Edits,
}

/// Volumes for each unit of time, into the aquifer and out of it. Neither is negative.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Flow {
    pub inflow: f64,
    pub outflow: f64,
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Budget(pub BTreeMap<Exchange, Flow>);

impl Budget {
    pub fn merge(&mut self, other: Self) {
        for (exchange, Flow { inflow, outflow }) in other.0 {
            [inflow, -outflow].into_iter().for_each(|gain| self.include(exchange, gain));
        }
    }

    fn include(&mut self, exchange: Exchange, gain: f64) {
        let flow = self.0.entry(exchange).or_default();
        *if gain > 0.0 { &mut flow.inflow } else { &mut flow.outflow } += gain.abs();
    }
}

impl Window<'_> {
    /// Of the block's own cells, given their heads and the right-hand side that those were solved for.
    pub fn budget(&self, heads: &[f64], rhs: &[f64]) -> Result<Budget> {
        let (mut budget, mut balance, mut unused) = (Budget::default(), Balance::default(), Vec::new());
        for (point, (cell, (&head, &rhs))) in self.own_cells().zip(heads.iter().zip(rhs)).enumerate() {
            self.balance(cell, point, &mut balance)?;
            balance.sources.iter().for_each(|&(exchange, rate)| budget.include(exchange, rate));
            for (exchange, term) in balance.terms.iter().filter_map(|&(exchange, term)| Some((exchange?, term))) {
                budget.include(exchange, -balance.loss(term, head));
            }
            unused.clear();
            let edit = rhs - balance.store(&mut unused);
            if edit != 0.0 && self.is_active(cell) && self.at(&self.fields.fixed_head, cell).is_nan() {
                budget.include(Exchange::Edits, edit);
            }
        }
        Ok(budget)
    }
}

impl fmt::Display for Exchange {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.serialize(f)
    }
}
