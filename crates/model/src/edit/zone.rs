//! Some of a system's unknowns, named in a few numbers.

use std::{ops::Range, str::FromStr};

use serde::{Deserialize, Serialize};

use super::written::{ByName, limit};
use crate::{
    Error, Grid, Layout, Result, Tile,
    error::{ensure, invalid},
};

/// One index, or all from the first up to but not including the second. They count from 0.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
#[serde(untagged)]
pub enum Span {
    One(u64),
    Between(u64, u64),
}

/// The unknowns that meet every limit that is given. Only a grid has rows, columns and layers.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields, default, remote = "Self", expecting = "a zone by name: its row, column, layer or unknown")]
pub struct Zone {
    #[serde(deserialize_with = "limit", skip_serializing_if = "Option::is_none")]
    pub row: Option<Span>,
    #[serde(deserialize_with = "limit", skip_serializing_if = "Option::is_none")]
    pub column: Option<Span>,
    #[serde(deserialize_with = "limit", skip_serializing_if = "Option::is_none")]
    pub layer: Option<Span>,
    #[serde(deserialize_with = "limit", skip_serializing_if = "Option::is_none")]
    pub unknown: Option<Span>,
}

impl<'de> Deserialize<'de> for Zone {
    fn deserialize<D: serde::Deserializer<'de>>(given: D) -> Result<Self, D::Error> {
        Self::deserialize(ByName(given))
    }
}

impl Serialize for Zone {
    fn serialize<S: serde::Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        Self::serialize(self, serializer)
    }
}

/// A zone that is known to lie within a system.
#[derive(Clone, Debug)]
pub struct Bounds {
    pub unknowns: Range<u64>,
    /// On a grid: the grid, and the zone's rectangle and layers.
    pub cells: Option<(Grid, Tile, Range<u32>)>,
}

impl Span {
    /// Among so many of whatever has this name.
    pub fn within(self, name: &str, length: u64) -> Result<Range<u64>> {
        range(name, Some(self), length)
    }
}

impl Zone {
    pub fn names_cells(&self) -> bool {
        self.row.or(self.column).or(self.layer).is_some()
    }

    pub fn within(&self, layout: &Layout) -> Result<Bounds> {
        let unknowns = range("unknown", self.unknown, layout.unknowns)?;
        let Some(grid) = layout.grid else {
            ensure!(
                !self.names_cells(),
                "this model is not a grid, so it has no rows, columns or layers; give an `unknown`"
            );
            return Ok(Bounds { unknowns, cells: None });
        };
        let side = |name, span, length: u32| range(name, span, length.into()).map(|it| it.start as u32..it.end as u32);
        let tile =
            Tile { rows: side("row", self.row, grid.rows)?, columns: side("column", self.column, grid.columns)? };
        let span = grid.span(&tile);
        Ok(Bounds {
            unknowns: unknowns.start.max(span.start)..unknowns.end.min(span.end),
            cells: Some((grid, tile, side("layer", self.layer, grid.layers)?)),
        })
    }
}

fn range(name: &str, span: Option<Span>, length: u64) -> Result<Range<u64>> {
    let range = match span {
        None => 0..length,
        Some(Span::One(index)) => index..index.saturating_add(1),
        Some(Span::Between(start, end)) => start..end,
    };
    match range {
        Range { start, end } if start >= end => Err(invalid!("{name} [{start}, {end}] is empty; the end is left out")),
        Range { end, .. } if end > length => Err(invalid!("there is no {name} {}; the {length} count from 0", end - 1)),
        range => Ok(range),
    }
}

impl Bounds {
    #[inline]
    pub fn contains(&self, unknown: u64) -> bool {
        self.unknowns.contains(&unknown)
            && self.cells.as_ref().is_none_or(|(grid, tile, layers)| {
                let (row, column, layer) = grid.cell(unknown);
                tile.rows.contains(&row) && tile.columns.contains(&column) && layers.contains(&layer)
            })
    }

    /// Every unknown, in order. No place is visited that lies before the first or after the last.
    pub fn unknowns(&self) -> Box<dyn Iterator<Item = u64> + '_> {
        let Some((grid, tile, layers)) = &self.cells else { return Box::new(self.unknowns.clone()) };
        let under = move |(row, column)| layers.clone().map(move |layer| grid.top(row, column) + u64::from(layer));
        let Some(last) = self.unknowns.clone().next_back() else { return Box::new(std::iter::empty()) };
        let [(first_row, first_column, _), (last_row, last_column, _)] =
            [self.unknowns.start, last].map(|it| grid.cell(it));
        let places = (first_row.max(tile.rows.start)..tile.rows.end.min(last_row + 1)).flat_map(move |row| {
            let start = tile.columns.start.max(if row == first_row { first_column } else { 0 });
            let end = tile.columns.end.min(if row == last_row { last_column + 1 } else { u32::MAX });
            (start..end).map(move |column| (row, column))
        });
        Box::new(places.flat_map(under).filter(|unknown| self.unknowns.contains(unknown)))
    }

    /// False only if none of its cells lies in this tile.
    pub(super) fn may_meet(&self, tile: Option<&Tile>) -> bool {
        self.cells.as_ref().zip(tile).is_none_or(|((_, own, _), tile)| own.intersection(tile).area() > 0)
    }
}

/// Reads a zone such as `row=0:100,column=7,layer=3`.
impl FromStr for Zone {
    type Err = Error;

    fn from_str(text: &str) -> Result<Self> {
        let advice = || invalid!("write a zone as row=0:100,column=7,layer=3 or as unknown=500:508");
        let (mut zone, index) = (Self::default(), |text: &str| text.trim().parse().map_err(|_| advice()));
        for limit in text.split(',') {
            let (name, span) = limit.split_once('=').ok_or_else(advice)?;
            let given = match name.trim() {
                "row" => &mut zone.row,
                "column" => &mut zone.column,
                "layer" => &mut zone.layer,
                "unknown" => &mut zone.unknown,
                _ => return Err(advice()),
            };
            ensure!(given.is_none(), "a zone has one {}; give a range, or several zones", name.trim());
            *given = Some(match span.split_once(':') {
                Some((start, end)) => Span::Between(index(start)?, index(end)?),
                None => Span::One(index(span)?),
            });
        }
        Ok(zone)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn one_unknown_of_a_vast_grid_is_found_without_a_walk_over_the_rest() {
        let grid = Grid { rows: 1 << 24, columns: 1 << 24, layers: 2 };
        let bounds = Bounds { unknowns: 1 << 48..(1 << 48) + 1, cells: Some((grid, grid.whole(), 0..2)) };
        assert_eq!(Vec::from_iter(bounds.unknowns()), [1 << 48]);
    }

    #[test]
    fn a_zone_lists_just_the_unknowns_that_it_contains() {
        let grid = Grid { rows: 4, columns: 5, layers: 3 };
        for (start, end) in (0..=60).flat_map(|start| (0..=60).map(move |end| (start, end))) {
            let bounds = Bounds { unknowns: start..end, cells: Some((grid, Tile { rows: 1..3, columns: 1..4 }, 1..3)) };
            assert!(bounds.unknowns().eq((0..60).filter(|&it| bounds.contains(it))), "{bounds:?}");
        }
    }
}
