//! What a gradient is of: a sum over heads and flows, in the model's own coordinates.

use std::ops::Range;

use freewheel_model::{
    Layout, Result, Tile,
    groundwater::{Exchange, tile::Gain},
    limit, no_gap,
};
use serde::{Deserialize, Serialize};

use crate::{Aquifer, Borehole, Opening, invalid, window::Cell};

/// Each head or flow adds `weight · value`, or if it was `observed`, `(weight · (value − observed))²` as in PEST.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
#[serde(deny_unknown_fields, default)]
pub struct Objective {
    pub heads: Vec<Head>,
    pub flows: Vec<Flow>,
}

/// In a `layer`, or in a screen.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Head {
    pub x: f64,
    pub y: f64,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub layer: Option<f64>,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub screen_top: Option<f64>,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub screen_bottom: Option<f64>,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub name: Option<String>,
    #[serde(default, deserialize_with = "no_gap", skip_serializing_if = "Option::is_none")]
    pub weight: Option<f64>,
    #[serde(default, deserialize_with = "no_gap", skip_serializing_if = "Option::is_none")]
    pub observed: Option<f64>,
}

/// What one kind of boundary gives to the cells whose centres lie in a window, less what it takes from them.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Flow {
    pub boundary: Exchange,
    #[serde(default, deserialize_with = "limit", skip_serializing_if = "Option::is_none")]
    pub system: Option<String>,
    #[serde(default, deserialize_with = "limit", skip_serializing_if = "Option::is_none")]
    pub x: Option<Ends>,
    #[serde(default, deserialize_with = "limit", skip_serializing_if = "Option::is_none")]
    pub y: Option<Ends>,
    #[serde(default, deserialize_with = "limit", skip_serializing_if = "Option::is_none")]
    pub layer: Option<Ends>,
    pub name: Option<String>,
    #[serde(default, deserialize_with = "no_gap", skip_serializing_if = "Option::is_none")]
    pub weight: Option<f64>,
    #[serde(default, deserialize_with = "no_gap", skip_serializing_if = "Option::is_none")]
    pub observed: Option<f64>,
}

/// Both are included.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
#[serde(untagged, expecting = "a number, or a list of two")]
pub enum Ends {
    One(f64),
    Two([f64; 2]),
}

/// An objective's heads and flows, by cell.
pub struct Gauges {
    /// The cells of each head, and their shares in it.
    pub heads: Vec<Vec<(Cell, f64)>>,
    pub flows: Vec<Gauge>,
}

/// A `Flow`, by rows, columns and layers.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Gauge {
    exchange: Exchange,
    system: Option<u16>,
    pub tile: Tile,
    layers: Range<u32>,
}

/// An objective's derivatives by what it is made of.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Weights {
    pub heads: Vec<(Cell, f64)>,
    pub flows: Vec<(Gauge, f64)>,
    /// By the logarithm of a cell's conductivity, which sets its share in the head of a screen.
    pub screens: Vec<(Cell, f64)>,
}

impl Objective {
    pub const MOST_HEADS: usize = 50_000;
    pub const MOST_FLOWS: usize = 2_000;

    pub fn len(&self) -> usize {
        self.heads.len() + self.flows.len()
    }

    pub fn is_empty(&self) -> bool {
        self.len() == 0
    }

    /// All that can be checked without the model.
    pub fn check(&self) -> Result<()> {
        if self.is_empty() {
            return Err(invalid!("a gradient must be of at least one head or flow"));
        } else if self.heads.len() > Self::MOST_HEADS || self.flows.len() > Self::MOST_FLOWS {
            let (heads, flows) = (Self::MOST_HEADS, Self::MOST_FLOWS);
            return Err(invalid!(
                "a gradient takes at most {heads} heads and {flows} flows; add up those of several parts"
            ));
        }
        self.heads.iter().try_for_each(|head| head.borehole().map(drop))
    }

    /// Of the heads, and then of the flows.
    pub fn names(&self) -> impl Iterator<Item = String> {
        let heads = self.heads.iter().enumerate().map(|(at, it)| it.name.clone().unwrap_or(format!("head_{at}")));
        heads.chain(self.flows.iter().enumerate().map(|(at, it)| it.name.clone().unwrap_or(format!("flow_{at}"))))
    }

    /// For each of those, given their values: what it adds to the objective, and the derivative of that by its value.
    pub fn parts(&self, values: &[f64]) -> Vec<[f64; 2]> {
        let heads = self.heads.iter().map(|it| (it.weight, it.observed));
        let part =
            |((weight, observed), value): ((Option<f64>, Option<f64>), &f64)| match (weight.unwrap_or(1.0), observed) {
                (weight, None) => [weight * value, weight],
                (weight, Some(observed)) => {
                    [(weight * (value - observed)).powi(2), 2.0 * weight * (weight * (value - observed))]
                }
            };
        heads.chain(self.flows.iter().map(|it| (it.weight, it.observed))).zip(values).map(part).collect()
    }

    pub fn gauges(&self, aquifer: &Aquifer, layout: &Layout) -> Result<Gauges> {
        self.check()?;
        let boreholes = self.heads.iter().map(Head::borehole).collect::<Result<Vec<_>>>()?;
        let flows = self.flows.iter().map(|flow| flow.gauge(aquifer, layout)).collect::<Result<_>>()?;
        Ok(Gauges { heads: aquifer.taps(&boreholes)?, flows })
    }
}

impl Head {
    pub fn borehole(&self) -> Result<Borehole> {
        let opening = match (self.layer, self.screen_top, self.screen_bottom) {
            (Some(layer), None, None) => Opening::Layer(layer),
            (None, Some(top), Some(bottom)) => Opening::Screen { top, bottom },
            _ => {
                let Self { y, x, .. } = self;
                return Err(invalid!(
                    "the head at y {y:?}, x {x:?} needs a layer, or else a screen_top and a screen_bottom"
                ));
            }
        };
        Ok(Borehole { name: self.name.clone(), y: self.y, x: self.x, opening })
    }
}

impl Flow {
    fn gauge(&self, aquifer: &Aquifer, layout: &Layout) -> Result<Gauge> {
        use Exchange::*;
        let exchange = self.boundary;
        if !matches!(exchange, Rivers | Drains | GeneralHeads | FixedHeads | Evapotranspiration) {
            return Err(invalid!(
                "a flow is of rivers, drains, general heads, fixed heads or evapotranspiration, and not of {exchange}"
            ));
        }
        let ends = |ends: Option<Ends>| match ends {
            None => [f64::MIN, f64::MAX],
            Some(Ends::One(end)) => [end; 2],
            Some(Ends::Two(ends)) => ends,
        };
        let [rows, columns, layers] = aquifer.between([self.y, self.x, self.layer].map(ends));
        if [&rows, &columns, &layers].into_iter().any(Range::is_empty) {
            return Err(invalid!("no cell has its centre in the window of a flow of {exchange}"));
        }
        let systems = layout.legend.systems(exchange);
        let system = |name: &String| match systems.iter().position(|it| it == name) {
            Some(at) => Ok(at as u16),
            None => Err(invalid!("the model's {exchange} have no system {name:?}; theirs are {systems:?}")),
        };
        Ok(Gauge {
            exchange,
            system: self.system.as_ref().map(system).transpose()?,
            tile: Tile { rows, columns },
            layers,
        })
    }
}

impl Gauge {
    /// Whether it counts what this boundary gives to this cell.
    #[inline]
    pub(super) fn counts(&self, &Gain { exchange, system, .. }: &Gain, [row, column, layer]: Cell) -> bool {
        exchange == self.exchange
            && self.system.is_none_or(|own| own == system)
            && self.tile.contains(row, column)
            && self.layers.contains(&layer)
    }
}

impl Weights {
    pub fn add(&mut self, other: &Self, factor: f64) {
        self.heads.extend(other.heads.iter().map(|&(cell, weight)| (cell, factor * weight)));
        self.flows.extend(other.flows.iter().map(|(gauge, weight)| (gauge.clone(), factor * weight)));
        self.screens.extend(other.screens.iter().map(|&(cell, weight)| (cell, factor * weight)));
    }

    /// Those that concern the cells of a tile.
    pub fn within(&self, tile: &Tile) -> Self {
        let cells = |all: &[(Cell, f64)]| all.iter().copied().filter(|([y, x, _], _)| tile.contains(*y, *x)).collect();
        let flows = self.flows.iter().filter(|(gauge, _)| gauge.tile.intersection(tile).area() > 0).cloned().collect();
        Self { heads: cells(&self.heads), flows, screens: cells(&self.screens) }
    }

    /// By what this boundary gives to this cell.
    #[inline]
    pub(super) fn of_gain(&self, gain: &Gain, cell: Cell) -> f64 {
        self.flows.iter().filter(|(gauge, _)| gauge.counts(gain, cell)).map(|(_, weight)| weight).sum()
    }
}
