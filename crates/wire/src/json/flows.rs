//! Water budgets as users get them, and what is asked of the workers that find flows.

use std::collections::BTreeMap;

use freewheel_layered::{
    Account,
    results::{Content, Geometry, ZoneAccounts, ZoneRuns},
};
use freewheel_model::{
    BlockId, Grid, Legend, Origin, Tile,
    groundwater::{Exchange, Flow},
};
use serde::{Deserialize, Serialize};

use super::BlockBudget;
use crate::Result;

/// What enters and leaves the aquifer, by kind of boundary.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Budget(pub BTreeMap<Exchange, BudgetLine>);

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct BudgetLine {
    pub inflow: f64,
    pub outflow: f64,
    /// Each system's part, if the model names any.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub systems: Vec<SystemFlow>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct SystemFlow {
    pub name: String,
    pub inflow: f64,
    pub outflow: f64,
}

#[derive(Clone, Debug, Serialize)]
pub struct ZoneBudget {
    pub zone: i64,
    pub boundaries: Budget,
    /// What it gets from each other zone, and gives it.
    pub zones: BTreeMap<i64, Flow>,
}

/// Asks for one block's pieces.
#[derive(Debug, Serialize, Deserialize)]
pub struct GetFlows {
    pub of: BlockBudget,
    pub content: Content,
    pub windows: Vec<Tile>,
    /// The unknowns and the heads just outside its tile.
    pub around: Vec<(u64, f64)>,
}

#[derive(Debug, Serialize, Deserialize)]
pub struct ZoneOrder {
    pub job: u64,
    pub snapshot: u64,
    pub blocks: Vec<(BlockId, ZoneRuns)>,
}

#[derive(Debug, Serialize, Deserialize)]
pub struct GetFrame {
    pub origin: Origin,
    pub grid: Grid,
}

#[derive(Debug, Serialize, Deserialize)]
pub struct GetGeometry {
    pub origin: Origin,
    pub window: Tile,
    pub is_last: bool,
}

impl Budget {
    pub fn of(Account { budget, systems }: Account, legend: &Legend) -> Self {
        let line = |(exchange, Flow { inflow, outflow })| {
            let flows = systems.get(&exchange).into_iter().flatten().copied().chain(std::iter::repeat(Flow::default()));
            let named = legend.systems(exchange).iter().cloned().zip(flows);
            let systems = named.map(|(name, Flow { inflow, outflow })| SystemFlow { name, inflow, outflow }).collect();
            (exchange, BudgetLine { inflow, outflow, systems })
        };
        Self(budget.0.into_iter().map(line).collect())
    }
}

impl ZoneBudget {
    pub fn all(ZoneAccounts { zones, crossings }: ZoneAccounts, legend: &Legend) -> Vec<Self> {
        let mut borders = BTreeMap::<i64, BTreeMap<i64, Flow>>::new();
        for ([from, to], flow) in crossings {
            borders.entry(from).or_default().entry(to).or_default().outflow = flow;
            borders.entry(to).or_default().entry(from).or_default().inflow = flow;
        }
        let of = |(zone, account)| Self {
            zone,
            boundaries: Budget::of(account, legend),
            zones: borders.remove(&zone).unwrap_or_default(),
        };
        zones.into_iter().map(of).collect()
    }
}

impl GetGeometry {
    pub fn read(&self) -> Result<Geometry> {
        Ok(Geometry::read(&self.origin, &self.window, self.is_last)?)
    }
}
