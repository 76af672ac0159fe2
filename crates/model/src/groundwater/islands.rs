//! Finding the *islands* of a layered grid: groups of cells whose level nothing holds, so that their heads mean nothing.
//!
//! The block that is being assembled labels its connected pieces as the cells go by (Hoshen and Kopelman, 1976). It keeps
//! only those that have no boundary of their own, each with the faces through which it leaves the block. Pieces that
//! share a face are one, and they are an island if none of their faces leads anywhere else.

use std::{collections::BTreeMap, ops::Range};

use serde::{Deserialize, Serialize};

use super::Balance;
use crate::{Stencil, Tile, inspection::Forest};

/// A connected group of free cells, none of which touches a boundary or stores water.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct LoosePiece {
    pub cells: u64,
    /// By row, column and layer.
    pub first_cell: [u32; 3],
    openings: Vec<Opening>,
}

/// A run of faces on the border between two tiles, through which water can pass.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
struct Opening {
    /// The axis that the faces cross, the row or column just beyond them on that axis, and the layer.
    line: [u32; 3],
    along: Range<u32>,
}

/// Is shown a tile's own cells in order of row, column and layer.
pub struct IslandSearch {
    tile: Tile,
    layers: usize,
    /// By column and layer: the label of the latest cell there, which is the one that the next cells may touch.
    labels: Vec<usize>,
    latest_label: usize,
    forest: Forest,
    /// By label: what has been found under it, and whether any of that is anchored.
    pieces: Vec<(LoosePiece, bool)>,
}

impl IslandSearch {
    pub fn new(tile: Tile, layers: u32) -> Self {
        let (labels, layers) = (vec![0; tile.columns.len() * layers as usize], layers as usize);
        Self { tile, layers, labels, latest_label: 0, forest: Forest::new(0), pieces: Vec::new() }
    }

    /// `balance` is the cell's finished equation, and `stencil` its row.
    #[inline]
    pub fn meet(&mut self, cell @ [row, column, layer]: [u32; 3], stencil: &Stencil, balance: &Balance) {
        if !balance.is_free() {
            return;
        }
        let [north, west, up, _, _, east, south] = stencil.map(|entry| entry != 0.0);
        let Tile { rows, columns } = &self.tile;
        let place = (column - columns.start) as usize * self.layers + layer as usize;
        let earlier = [
            (north && row > rows.start).then(|| self.labels[place]),
            (west && column > columns.start).then(|| self.labels[place - self.layers]),
            up.then_some(self.latest_label),
        ];
        let mut earlier = earlier.into_iter().flatten();
        let label = earlier.next().unwrap_or_else(|| {
            self.pieces.push((LoosePiece { cells: 0, first_cell: cell, openings: Vec::new() }, false));
            self.forest.add()
        });
        earlier.filter(|&other| other != label).for_each(|other| self.forest.join(label, other));
        (self.labels[place], self.latest_label) = (label, label);

        let (piece, is_anchored) = &mut self.pieces[label];
        piece.cells += 1;
        *is_anchored = *is_anchored || balance.is_anchored();
        let faces = [
            (north && row == rows.start, [0, row, layer], column),
            (south && row + 1 == rows.end, [0, row + 1, layer], column),
            (west && column == columns.start, [1, column, layer], row),
            (east && column + 1 == columns.end, [1, column + 1, layer], row),
        ];
        let open = faces.into_iter().filter(|&(is_open, ..)| is_open);
        piece.openings.extend(open.map(|(_, line, at)| Opening { line, along: at..at + 1 }));
    }

    pub fn loose_pieces(self) -> Vec<LoosePiece> {
        let pieces = joined(self.pieces, self.forest).into_values();
        pieces.filter(|(_, is_anchored)| !is_anchored).map(|(piece, _)| piece.with_runs_joined()).collect()
    }
}

impl LoosePiece {
    /// The islands that all the blocks' loose pieces make, the largest first.
    pub fn islands(pieces: Vec<Self>) -> Vec<Self> {
        let openings = pieces.iter().enumerate().flat_map(|(at, piece)| piece.openings.iter().map(move |it| (it, at)));
        let mut openings = Vec::from_iter(openings);
        openings.sort_by_key(|(opening, _)| (opening.line, opening.along.start));
        let (mut forest, mut shared_faces) = (Forest::new(pieces.len()), vec![0; pieces.len()]);
        for (position, &(opening, one)) in openings.iter().enumerate() {
            let overlaps = |(it, _): &&(&Opening, _)| it.line == opening.line && it.along.start < opening.along.end;
            for &(opposite, other) in openings[position + 1..].iter().take_while(overlaps) {
                forest.join(one, other);
                let faces = (opposite.along.start..opposite.along.end.min(opening.along.end)).len();
                shared_faces[one] += faces;
                shared_faces[other] += faces;
            }
        }
        // A face that no other loose piece has leads to an anchored one.
        let judge = |(piece, shared_faces): (Self, usize)| {
            let is_anchored = piece.openings.iter().map(|opening| opening.along.len()).sum::<usize>() > shared_faces;
            (Self { openings: Vec::new(), ..piece }, is_anchored)
        };
        let groups = joined(pieces.into_iter().zip(shared_faces).map(judge).collect(), forest).into_values();
        let mut islands = Vec::from_iter(groups.filter(|(_, is_anchored)| !is_anchored).map(|(island, _)| island));
        islands.sort_by_key(|island| (std::cmp::Reverse(island.cells), island.first_cell));
        islands
    }

    fn with_runs_joined(mut self) -> Self {
        self.openings.sort_by_key(|opening| (opening.line, opening.along.start));
        self.openings.dedup_by(|next, run| {
            let follows = next.line == run.line && next.along.start == run.along.end;
            run.along.end = if follows { next.along.end } else { run.along.end };
            follows
        });
        self
    }
}

/// One piece for each of the forest's trees, which is anchored if any of its parts is.
fn joined(parts: Vec<(LoosePiece, bool)>, mut forest: Forest) -> BTreeMap<usize, (LoosePiece, bool)> {
    let mut wholes = BTreeMap::<_, (LoosePiece, bool)>::new();
    for (label, (part, is_anchored)) in parts.into_iter().enumerate() {
        let empty = LoosePiece { cells: 0, first_cell: part.first_cell, openings: Vec::new() };
        let (whole, whole_is_anchored) = wholes.entry(forest.root(label)).or_insert((empty, false));
        (whole.cells, whole.first_cell) = (whole.cells + part.cells, whole.first_cell.min(part.first_cell));
        whole.openings.extend(part.openings);
        *whole_is_anchored |= is_anchored;
    }
    wholes
}
