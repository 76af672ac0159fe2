//! What is read of each member of a series: heads by index or by coordinates, and flows by zone or by system.

use std::ops::Range;

use base64::{Engine, prelude::BASE64_STANDARD};
use freewheel_layered::{Name, memory_limit};
use freewheel_model::{Hash, Layout, Span, Tile, Zone, groundwater::Exchange, limit};
use serde::{Deserialize, Serialize, de::Error as _};
use serde_json::Value;

use super::Well;
use crate::{Error, Result};

/// The most values that are read in one go.
pub const MOST_VALUES: usize = 8 << 20;

#[derive(Clone, Debug, PartialEq, Serialize)]
#[serde(untagged)]
pub enum Observation {
    /// The value of each of its unknowns.
    Zone(Zone),
    /// The head at some coordinates.
    Well(Well),
    Table(Table),
    Flow(Flow),
    Cells(Cells),
}

/// The head at each row of the model's own table.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Table {
    table: TableName,
    /// Of its rows. It is filled in when a series is begun.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub hash: Option<Hash>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
enum TableName {
    Observations,
}

/// What a kind of boundary gives the aquifer, less what it takes: in all, in a box of cells, or in each of some zones of an array.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Flow {
    pub flow: Exchange,
    #[serde(default, deserialize_with = "limit", skip_serializing_if = "Option::is_none")]
    system: Option<Name>,
    #[serde(default, deserialize_with = "limit", skip_serializing_if = "Option::is_none")]
    row: Option<Span>,
    #[serde(default, deserialize_with = "limit", skip_serializing_if = "Option::is_none")]
    column: Option<Span>,
    #[serde(default, deserialize_with = "limit", skip_serializing_if = "Option::is_none")]
    layer: Option<Span>,
    /// The path of a Zarr store.
    #[serde(default, deserialize_with = "limit", skip_serializing_if = "Option::is_none")]
    pub zones: Option<String>,
    #[serde(default, deserialize_with = "limit", skip_serializing_if = "Option::is_none")]
    zone: Option<Span>,
    /// Of that store. The cluster fills it in.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub hash: Option<Hash>,
}

/// Where a [`Flow`] is summed.
pub enum Reach<'a> {
    Everywhere,
    Box(Tile, Range<u32>),
    Zones(&'a str, Range<u64>),
}

/// Single unknowns in few bytes, so that a plan has room for many: the steps from each to the next.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Cells {
    cells: String,
}

/// Some observations that are known to fit a model.
#[derive(Debug, Default, Serialize, Deserialize)]
pub struct Fitted {
    pub observations: Vec<Observation>,
    /// How many they give.
    pub values: usize,
    /// The model's time steps.
    pub steps: u32,
}

/// Its keys say which it is meant to be, so a slip is named as that one's.
impl<'de> Deserialize<'de> for Observation {
    fn deserialize<D: serde::Deserializer<'de>>(from: D) -> Result<Self, D::Error> {
        let given = Value::deserialize(from)?;
        let parsed = match ["flow", "table", "cells", "x", "y"].into_iter().find(|key| given.get(key).is_some()) {
            Some("flow") => Flow::deserialize(given).map(Self::Flow),
            Some("table") => Table::deserialize(given).map(Self::Table),
            Some("cells") => Cells::deserialize(given).map(Self::Cells),
            Some(_) => Well::deserialize(given).map(Self::Well),
            None => serde_json::from_value(given).map(Self::Zone),
        };
        parsed.map_err(D::Error::custom)
    }
}

impl Observation {
    /// A packed cell may take one byte, and takes hundreds while it is read.
    pub fn check_room_to_unpack(all: &[Self]) -> Result<()> {
        const MEMORY_PER_CELL: u64 = 1 << 10;
        let counts = all.iter().map(|it| if let Self::Cells(cells) = it { cells.count() } else { 0 });
        let most = (memory_limit() / MEMORY_PER_CELL).min(MOST_VALUES as u64) as usize;
        match counts.fold(0, usize::saturating_add) <= most {
            true => Ok(()),
            false => Err(Error::invalid(format!("ask for at most {most} single cells at a time"))),
        }
    }

    pub fn zone(&self) -> Option<Zone> {
        if let Self::Zone(zone) = self { Some(*zone) } else { None }
    }

    /// The path of its array of zones.
    pub fn store_mut(&mut self) -> Option<&mut String> {
        if let Self::Flow(flow) = self { flow.zones.as_mut() } else { None }
    }
}

impl Flow {
    /// Also returns the place of its system.
    pub fn within(&self, layout: &Layout) -> Result<(Reach<'_>, Option<usize>)> {
        let &Self { flow, row, column, layer, zone, .. } = self;
        let (systems, cells) = (layout.legend.systems(flow), Zone { row, column, layer, unknown: None });
        let system = self.system.as_ref().map(|name| name.among(systems, &format!("system of {flow}"))).transpose()?;
        let reach = match (&self.zones, zone, cells.within(layout)?.cells.filter(|_| cells.names_cells())) {
            (None, None, None) => Reach::Everywhere,
            (None, None, Some((_, tile, layers))) => Reach::Box(tile, layers),
            (Some(path), Some(zone), None) => Reach::Zones(path, zone.within("zone", 1 << 53)?),
            _ => {
                return Err(Error::invalid(
                    "a flow takes both `zones` and `zone`, or else any of `row`, `column` and `layer`",
                ));
            }
        };
        Ok((reach, system))
    }
}

impl Cells {
    pub fn of(unknowns: &[u64]) -> Self {
        let steps = unknowns.iter().scan(0, |last, &it| Some(it.wrapping_sub(std::mem::replace(last, it)) as i64));
        Self { cells: BASE64_STANDARD.encode(postcard::to_stdvec(&Vec::from_iter(steps)).expect("they are numbers")) }
    }

    /// As its first bytes say, without unpacking it.
    fn count(&self) -> usize {
        let first = BASE64_STANDARD.decode(&self.cells.as_bytes()[..self.cells.len().min(16)]).unwrap_or_default();
        postcard::from_bytes(&first).unwrap_or(0)
    }

    pub fn zones(&self) -> Result<Vec<Zone>> {
        let steps = BASE64_STANDARD.decode(&self.cells).ok().and_then(|it| postcard::from_bytes::<Vec<i64>>(&it).ok());
        let zone = |last: &mut u64, step: i64| {
            *last = last.wrapping_add_signed(step);
            Some(Zone { unknown: Some(Span::One(*last)), ..Zone::default() })
        };
        Ok(steps.ok_or(Error::invalid("`cells` is for the cluster to fill in"))?.into_iter().scan(0, zone).collect())
    }
}
