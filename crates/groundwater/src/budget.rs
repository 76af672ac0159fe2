//! The water budget: what enters and leaves the aquifer, by kind of boundary.

use std::{collections::BTreeMap, fmt};

use serde::{Deserialize, Serialize};

use crate::{Flaw, terms::BALANCE};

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
    Evapotranspiration,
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

impl Exchange {
    /// The one that is stored as this number.
    #[inline]
    pub fn of(number: u8) -> Option<Self> {
        use Exchange::*;
        let all = [FixedHeads, Recharge, Wells, Rivers, Drains, GeneralHeads, Storage, Evapotranspiration, Edits];
        all.get(usize::from(number)).copied()
    }

    /// What is said of a cell whose area makes its rate infinite.
    pub fn overflow(self) -> Flaw {
        format!("has a rate of {self} that overflows; write NaN where there are no data")
    }
}

impl Budget {
    pub fn merge(&mut self, other: Self) {
        for (exchange, Flow { inflow, outflow }) in other.0 {
            [inflow, -outflow].into_iter().for_each(|gain| self.include(exchange, gain));
        }
    }

    pub fn include(&mut self, exchange: Exchange, gain: f64) {
        self.0.entry(exchange).or_default().include(gain);
    }
}

impl Flow {
    pub fn balances(self) -> bool {
        (self.inflow - self.outflow).abs() <= BALANCE * self.inflow.min(self.outflow)
    }

    #[inline]
    pub fn include(&mut self, gain: f64) {
        *if gain > 0.0 { &mut self.inflow } else { &mut self.outflow } += gain.abs();
    }
}

impl std::ops::AddAssign for Flow {
    fn add_assign(&mut self, Self { inflow, outflow }: Self) {
        *self = Self { inflow: self.inflow + inflow, outflow: self.outflow + outflow };
    }
}

impl fmt::Display for Exchange {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.serialize(f)
    }
}
