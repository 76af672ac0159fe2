//! What can be written of a result, by name.

use std::{collections::BTreeSet, str::FromStr, sync::Arc};

use freewheel_model::{Origin, groundwater::Exchange, statistics::Statistic};
use serde::{Deserialize, Serialize};

use crate::sensitivity::{Gradient, Parameter};

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Variable {
    Head,
    WaterTable,
    Dry,
    FlowY,
    FlowX,
    FlowDown,
    /// What a kind of boundary gives each cell.
    Gain(Exchange),
    Support,
    /// The derivative of an objective.
    By(Parameter),
    /// Through the steps of an interval, up to this one.
    OfHead(Statistic),
    OfDepth(Statistic),
}

/// Which variables are wanted.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Content {
    /// All that the model has.
    Flows,
    Only(Vec<Variable>),
    Gradient(Arc<Gradient>),
}

use Variable::*;

/// Each one's name and meaning, and the variable that a model must have for it to be among its flows.
#[rustfmt::skip]
const VARIABLES: [(Variable, &str, &str, &str); 24] = [
    (Head, "head", "hydraulic head", "k"),
    (WaterTable, "water_table", "head in the highest cell that is not dry", "k"),
    (Dry, "dry", "whether the cell is dry", "k"),
    (FlowY, "flow_y", "flow to the next cell along y", "k"),
    (FlowX, "flow_x", "flow to the next cell along x", "k"),
    (FlowDown, "flow_down", "flow to the next active cell beneath", "k"),
    (Gain(Exchange::FixedHeads), "fixed_head_flow", "inflow that holds a fixed head", "fixed_head"),
    (Gain(Exchange::Recharge), "recharge_flow", "inflow from recharge", "recharge"),
    (Gain(Exchange::Wells), "well_flow", "inflow from wells", "well_rate"),
    (Gain(Exchange::Rivers), "river_flow", "inflow from rivers", "river_stage"),
    (Gain(Exchange::Drains), "drain_flow", "inflow from drains", "drain_elevation"),
    (Gain(Exchange::GeneralHeads), "general_head_flow", "inflow from general heads", "general_head"),
    (Gain(Exchange::Storage), "storage_flow", "inflow from storage", "specific_storage"),
    (Gain(Exchange::Evapotranspiration), "evapotranspiration_flow", "inflow from evapotranspiration", "evapotranspiration_rate"),
    (Gain(Exchange::Edits), "edit_flow", "inflow from a scenario's edits", ""),
    (Support, "support_flow", "inflow that holds up the head of a dry cell", "convertible"),
    (OfHead(Statistic::Mean), "head_mean", "mean head in the interval so far", ""),
    (OfHead(Statistic::Lowest), "head_min", "lowest head in the interval so far", ""),
    (OfHead(Statistic::Highest), "head_max", "highest head in the interval so far", ""),
    (OfHead(Statistic::Trend), "head_trend", "rate at which the head rose in the interval so far", ""),
    (OfDepth(Statistic::Mean), "depth_mean", "mean depth to water in the interval so far", ""),
    (OfDepth(Statistic::Lowest), "depth_min", "least depth to water in the interval so far", ""),
    (OfDepth(Statistic::Highest), "depth_max", "greatest depth to water in the interval so far", ""),
    (OfDepth(Statistic::Trend), "depth_trend", "rate at which the depth to water grew in the interval so far", ""),
];

impl Variable {
    pub const WELL_FLOW: Self = Gain(Exchange::Wells);
    /// By axis.
    pub const FACES: [Self; 3] = [FlowY, FlowX, FlowDown];
    pub const STATISTICS: [Self; 8] = {
        use Statistic::*;
        [
            OfHead(Mean),
            OfHead(Lowest),
            OfHead(Highest),
            OfHead(Trend),
            OfDepth(Mean),
            OfDepth(Lowest),
            OfDepth(Highest),
            OfDepth(Trend),
        ]
    };

    pub fn name(self) -> &'static str {
        self.entry().1
    }

    /// The one with this name in an export. Unlike parsing, this knows those of gradients.
    pub(crate) fn stored_as(name: &str) -> Option<Self> {
        name.parse().ok().or_else(|| Parameter::ALL.into_iter().find(|it| it.name() == name).map(By))
    }

    pub fn long_name(self) -> &'static str {
        self.entry().2
    }

    pub fn has_layers(self) -> bool {
        !matches!(self, WaterTable | By(Parameter::Recharge) | OfDepth(_))
    }

    /// The boundary along whose systems it lies, if the model names any.
    pub fn systems(self) -> Option<Exchange> {
        match self {
            Gain(exchange) => Some(exchange),
            By(parameter) => parameter.exchange(),
            _ => None,
        }
    }

    /// Its value where no block gives it one.
    pub fn fill(self) -> f64 {
        if matches!(self, Head | WaterTable | By(_) | OfHead(_) | OfDepth(_)) { f64::NAN } else { 0.0 }
    }

    fn entry(self) -> (Self, &'static str, &'static str, &'static str) {
        if let By(parameter) = self {
            return (self, parameter.name(), "derivative of the objective by this parameter", "");
        }
        VARIABLES.into_iter().find(|entry| entry.0 == self).expect("all are listed")
    }
}

impl FromStr for Variable {
    type Err = String;

    fn from_str(name: &str) -> Result<Self, String> {
        let found = VARIABLES.into_iter().find(|entry| entry.1 == name);
        found.map(|entry| entry.0).ok_or_else(|| format!("choose from {}", VARIABLES.map(|entry| entry.1).join(", ")))
    }
}

impl Default for Content {
    fn default() -> Self {
        Self::Only(vec![Head])
    }
}

impl Content {
    /// Then no block's rows need be read.
    pub fn is_heads(&self) -> bool {
        *self == Self::default()
    }

    pub fn has(&self, variable: Variable) -> bool {
        if let Self::Only(wanted) = self { wanted.contains(&variable) } else { true }
    }

    /// Whether it names any statistic, which only some results have.
    pub fn needs_statistics(&self) -> bool {
        matches!(self, Self::Only(wanted) if wanted.iter().any(|it| Variable::STATISTICS.contains(it)))
    }

    /// Whether a block needs the heads around it.
    pub fn has_faces(&self) -> bool {
        [FlowY, FlowX, FlowDown, Gain(Exchange::FixedHeads)].into_iter().any(|it| self.has(it))
    }

    /// Those to be written for this model, given those that its blocks have `found`.
    pub fn variables(&self, origin: Option<&Origin>, found: impl IntoIterator<Item = Variable>) -> Vec<Variable> {
        let mut seen = BTreeSet::new();
        if let Self::Only(wanted) = self {
            return wanted.iter().copied().filter(|&it| seen.insert(it)).collect();
        } else if let Self::Gradient(gradient) = self {
            return gradient.parameters.iter().copied().map(By).collect();
        }
        let is_had = |&(variable, .., cause): &(Variable, &str, &str, &str)| {
            origin.is_some_and(|it| {
                it.variables.contains_key(cause) && (variable != Gain(Exchange::Storage) || it.step.is_some())
            })
        };
        seen.extend(VARIABLES.into_iter().filter(is_had).map(|entry| entry.0).chain(found));
        seen.into_iter().collect()
    }
}
