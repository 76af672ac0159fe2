//! Finding the *islands* of a layered grid: groups of cells whose level nothing holds, and which are therefore pinned.
//!
//! The block that is being assembled labels its connected pieces as the cells go by (Hoshen and Kopelman, 1976). It keeps
//! only those that have no boundary of their own, each with the faces through which it leaves the block. Pieces that
//! share a face are one, and they are an island if none of their faces leads anywhere else.
//!
//! Drains and evapotranspiration do not count as boundaries here. See [`DrainedPart`](crate::DrainedPart).

use std::{collections::BTreeMap, ops::Range};

use serde::{Deserialize, Serialize};

use super::{Balance, Flow};
use crate::{ClosedPart, Grid, Stencil, Tile, inspection::Forest, kind::groundwater::BALANCE};

/// A connected group of free cells, none of which touches a boundary or stores water.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct LoosePiece {
    pub cells: u64,
    /// By row, column and layer.
    pub first_cell: [u32; 3],
    /// The least rectangle around it.
    around: Tile,
    /// The pin goes in the cell with the lowest initial head, and among such in the one that is tied most firmly to the others. This is
    /// how firmly, in a number that is exact in JSON, and that cell.
    firmest: (u32, [u32; 3]),
    /// That cell's initial head, or its bottom if it is dry there.
    level: Height,
    /// The lowest head above which a drain or evapotranspiration takes water from it.
    sill: Option<Height>,
    /// What its recharge and wells give and take, and whether any of the latter would fail as its cell dried.
    flows: Flow,
    may_dry: bool,
    /// Of a whole island: the first cells of its pieces.
    #[serde(skip)]
    seeds: Vec<[u32; 3]>,
    openings: Vec<Opening>,
}

/// A head as its bits, which are exact in JSON.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
struct Height(u64);

impl Height {
    fn of(head: f64) -> Self {
        Self(head.to_bits())
    }

    fn head(self) -> f64 {
        f64::from_bits(self.0)
    }

    fn lower(self, other: Self) -> Self {
        std::cmp::min_by(self, other, |one, other| one.head().total_cmp(&other.head()))
    }
}

/// What the blocks are told of an island, once it is known to be one.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct IslandMark {
    /// The cell by which a [`Remedy`](crate::Remedy) holds it. That is only advice to the method, so an island whose flows do
    /// not balance, on this night or on another, is never certified for it.
    pub pin: Option<[u32; 3]>,
    /// A cell of each piece into which the blocks cut it.
    pub seeds: Vec<[u32; 3]>,
    around: Tile,
    drained_level: Option<Height>,
}

impl IslandMark {
    /// Its level, if it is drained. Then it has a pin only if its flows balanced at the load.
    pub fn drained_level(&self) -> Option<f64> {
        self.drained_level.map(Height::head)
    }

    /// Whether it may have cells there.
    pub fn meets(&self, tile: &Tile) -> bool {
        self.around.intersection(tile).area() > 0
    }

    pub fn part(&self, grid: Grid) -> ClosedPart {
        let Tile { rows, columns } = self.around.clone();
        let run = |row| grid.span(&Tile { rows: row..row + 1, columns: columns.clone() });
        ClosedPart { rows_sum_to_zero: true, runs: rows.map(run).collect() }
    }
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

    /// `balance` is the cell's finished equation, `stencil` its row, and `initial_head` gives that or what stands for it.
    #[inline]
    pub fn meet(
        &mut self,
        cell @ [row, column, layer]: [u32; 3],
        stencil: &Stencil,
        balance: &Balance,
        initial_head: impl FnOnce() -> f64,
    ) {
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
            self.pieces.push((LoosePiece::empty(cell), false));
            self.forest.add()
        });
        earlier.filter(|&other| other != label).for_each(|other| self.forest.join(label, other));
        (self.labels[place], self.latest_label) = (label, label);

        let (piece, is_anchored) = &mut self.pieces[label];
        *is_anchored = *is_anchored || balance.is_anchored();
        if *is_anchored {
            return;
        }
        piece.absorb(LoosePiece::of_cell(cell, balance, initial_head()));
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
    fn empty(first_cell @ [row, column, _]: [u32; 3]) -> Self {
        let (around, firmest) = (Tile { rows: row..row + 1, columns: column..column + 1 }, (0, first_cell));
        Self {
            cells: 0,
            first_cell,
            around,
            firmest,
            level: Height::default(),
            sill: None,
            flows: Flow::default(),
            may_dry: false,
            seeds: Vec::new(),
            openings: Vec::new(),
        }
    }

    fn of_cell(cell: [u32; 3], balance: &Balance, initial_head: f64) -> Self {
        // The logarithm keeps any units within single precision, and the bits of positive numbers are in order.
        let firmness = (libm::log2(balance.firmness(initial_head)) as f32 + 2048.0).max(0.0).to_bits();
        let level = Height::of(initial_head.max(balance.bottom()));
        let sill = balance.sill().map(Height::of);
        let (flows, may_dry) = (balance.full_sources(), balance.withdrawals().next().is_some());
        Self { cells: 1, firmest: (firmness, cell), level, sill, flows, may_dry, ..Self::empty(cell) }
    }

    fn absorb(&mut self, part: Self) {
        let hull = |one: &Range<u32>, other: &Range<u32>| one.start.min(other.start)..one.end.max(other.end);
        let (Tile { rows, columns }, Flow { inflow, outflow }) = (&self.around, self.flows);
        self.around = Tile { rows: hull(rows, &part.around.rows), columns: hull(columns, &part.around.columns) };
        // JSON has no infinity.
        let sum = |one: f64, other: f64| (one + other).min(f64::MAX);
        self.flows = Flow { inflow: sum(inflow, part.flows.inflow), outflow: sum(outflow, part.flows.outflow) };
        if self.cells == 0 || (-part.level.head(), part.firmest) > (-self.level.head(), self.firmest) {
            (self.level, self.firmest) = (part.level, part.firmest);
        }
        self.sill = self.sill.into_iter().chain(part.sill).reduce(Height::lower);
        (self.cells, self.first_cell) = (self.cells + part.cells, self.first_cell.min(part.first_cell));
        self.may_dry |= part.may_dry;
        self.seeds.extend(part.seeds);
        self.openings.extend(part.openings);
    }

    pub fn is_drained(&self) -> bool {
        self.sill.is_some()
    }

    /// Of an island. Any night may balance one that is drained. A lone cell's own row holds it, and a water table that is overdrawn falls until its wells fail.
    pub fn mark(&self) -> Option<IslandMark> {
        let mark = |pin, drained_level| IslandMark {
            pin,
            seeds: self.seeds.clone(),
            around: self.around.clone(),
            drained_level,
        };
        if let Some(sill) = self.sill {
            return Some(mark(self.flows.balances().then_some(self.firmest.1), Some(self.level.lower(sill))));
        }
        let runs_dry = self.may_dry && self.flows.outflow > (1.0 + BALANCE) * self.flows.inflow;
        let pin = (!runs_dry).then_some(self.firmest.1);
        (self.cells > 1).then(|| mark(pin, None))
    }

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
            (Self { seeds: vec![piece.first_cell], openings: Vec::new(), ..piece }, is_anchored)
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
        let empty = LoosePiece::empty(part.first_cell);
        let (whole, whole_is_anchored) = wholes.entry(forest.root(label)).or_insert((empty, false));
        whole.absorb(part);
        *whole_is_anchored |= is_anchored;
    }
    wholes
}
