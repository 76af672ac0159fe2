//! Layered grids, and the rectangles that they are cut into.

use std::{collections::BTreeMap, ops::Range};

use serde::{Deserialize, Serialize};

/// Cell (row, column, layer) is unknown `(row * columns + column) * layers + layer`, and is coupled only to the six
/// cells that share a face with it. An inactive cell keeps its number, but no block has a row for it, and it reads as 0.
/// Above and below a cell are the nearest active cells of its column, so a coupling may pass through inactive ones.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Grid {
    pub rows: u32,
    pub columns: u32,
    pub layers: u32,
}

/// A rectangle of a grid, through all its layers.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Tile {
    pub rows: Range<u32>,
    pub columns: Range<u32>,
}

/// A cell's row of A, in order of row number: north, west, above, itself, below, east, south. Zero where uncoupled.
pub type Stencil = [f64; 7];

impl Grid {
    /// Saturates, so that a hostile grid is merely too large.
    pub fn cells(&self) -> u64 {
        self.whole().area().saturating_mul(self.layers.into())
    }

    pub fn whole(&self) -> Tile {
        Tile { rows: 0..self.rows, columns: 0..self.columns }
    }

    /// The row number of the top cell at a place.
    pub fn top(&self, row: u32, column: u32) -> u64 {
        (u64::from(row) * u64::from(self.columns) + u64::from(column)) * u64::from(self.layers)
    }

    /// The row, column and layer of an unknown.
    #[inline]
    pub fn cell(&self, unknown: u64) -> (u32, u32, u32) {
        let (layers, columns) = (u64::from(self.layers), u64::from(self.columns));
        ((unknown / layers / columns) as u32, (unknown / layers % columns) as u32, (unknown % layers) as u32)
    }

    /// The places within `distance` of a tile.
    pub fn around(&self, tile: &Tile, distance: u32) -> Tile {
        let grown = |range: &Range<u32>, end: u32| {
            range.start.saturating_sub(distance)..range.end.saturating_add(distance).min(end)
        };
        Tile { rows: grown(&tile.rows, self.rows), columns: grown(&tile.columns, self.columns) }
    }

    /// The shortest range of row numbers that holds a tile.
    pub(crate) fn span(&self, tile: &Tile) -> Range<u64> {
        self.top(tile.rows.start, tile.columns.start)..self.top(tile.rows.end - 1, tile.columns.end)
    }

    /// How many entries A has if every face is open.
    pub(crate) fn full_nonzeros(&self) -> u64 {
        let faces = |length: u32| self.cells() - self.cells() / u64::from(length);
        self.cells() + 2 * (faces(self.rows) + faces(self.columns) + faces(self.layers))
    }

    /// The row numbers that a cell's [`Stencil`] refers to, with `u64::MAX` for those outside the grid.
    pub(crate) fn faces(&self, row: u32, column: u32, layer: u32) -> [u64; 7] {
        let cell = self.top(row, column) + u64::from(layer);
        let (east, south) = (self.top(0, 1), self.top(1, 0));
        let back = |inside: bool, step: u64| if inside { cell - step } else { u64::MAX };
        let on = |inside: bool, step: u64| if inside { cell + step } else { u64::MAX };
        [
            back(row > 0, south),
            back(column > 0, east),
            back(layer > 0, 1),
            cell,
            on(layer + 1 < self.layers, 1),
            on(column + 1 < self.columns, east),
            on(row + 1 < self.rows, south),
        ]
    }
}

impl Tile {
    pub fn area(&self) -> u64 {
        self.rows.len() as u64 * self.columns.len() as u64
    }

    /// Every (row, column), in order of row number.
    pub fn places(&self) -> impl Iterator<Item = (u32, u32)> + use<> {
        let columns = self.columns.clone();
        self.rows.clone().flat_map(move |row| columns.clone().map(move |column| (row, column)))
    }

    /// Where a place comes in [`places`](Self::places).
    #[inline]
    pub fn index(&self, row: u32, column: u32) -> usize {
        (row - self.rows.start) as usize * self.columns.len() + (column - self.columns.start) as usize
    }

    /// Where each row of a part of this tile comes in its [`places`](Self::places).
    pub(crate) fn lines(&self, part: &Tile) -> impl Iterator<Item = Range<usize>> + use<> {
        let (all, columns) = (self.clone(), part.columns.clone());
        part.rows.clone().map(move |row| all.index(row, columns.start)..all.index(row, columns.end))
    }

    #[inline]
    pub fn contains(&self, row: u32, column: u32) -> bool {
        self.rows.contains(&row) && self.columns.contains(&column)
    }

    /// The larger of the distances in rows and in columns. Zero inside.
    pub fn distance(&self, row: u32, column: u32) -> u32 {
        let gap = |range: &Range<u32>, at: u32| range.start.saturating_sub(at).max((at + 1).saturating_sub(range.end));
        gap(&self.rows, row).max(gap(&self.columns, column))
    }

    /// Whether no two of some tiles share a place, and none is empty.
    pub fn are_disjoint<'a>(tiles: impl IntoIterator<Item = &'a Tile>) -> bool {
        let edges = |tile: &'a Tile| [(tile.rows.start, true, tile), (tile.rows.end, false, tile)];
        let mut edges = Vec::from_iter(tiles.into_iter().flat_map(edges));
        // Sweeps from north to south, and keeps the ranges of columns that are taken. Tiles end before others begin.
        edges.sort_unstable_by_key(|&(row, begins, _)| (row, begins));
        let mut taken = BTreeMap::new();
        edges.into_iter().all(|(_, begins, tile @ Tile { columns, .. })| {
            if !begins {
                return taken.remove(&columns.start).is_some();
            }
            let is_clear = taken.range(..columns.end).next_back().is_none_or(|(_, &end)| end <= columns.start);
            taken.insert(columns.start, columns.end);
            is_clear && tile.area() > 0
        })
    }

    /// The least tile that holds both.
    pub fn hull(&self, other: &Tile) -> Tile {
        let joint = |a: &Range<u32>, b: &Range<u32>| a.start.min(b.start)..a.end.max(b.end);
        Tile { rows: joint(&self.rows, &other.rows), columns: joint(&self.columns, &other.columns) }
    }

    /// The places in both, which may be none.
    pub fn intersection(&self, other: &Tile) -> Tile {
        let common = |a: &Range<u32>, b: &Range<u32>| a.start.max(b.start)..a.end.min(b.end);
        Tile { rows: common(&self.rows, &other.rows), columns: common(&self.columns, &other.columns) }
    }
}
