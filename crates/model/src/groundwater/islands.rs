//! Finding the *islands* of a layered grid: groups of cells whose level nothing holds, and which are therefore pinned.
//!
//! A block labels the connected pieces of its tile in one pass (Hoshen and Kopelman, 1976). It keeps
//! only those that have no boundary of their own, each with the faces through which it leaves the block. Pieces that
//! share a face are one, and they are an island if none of their faces leads anywhere else.
//!
//! Drains and evapotranspiration do not count as boundaries here. See [`DrainedPart`](crate::DrainedPart). Nor do rivers, if more is taken
//! at any head than they can give.

use std::{
    collections::{BTreeMap, BTreeSet},
    ops::Range,
};

use freewheel_groundwater::scan::Beside;
use serde::{Deserialize, Serialize};

use super::{
    Flow,
    tile::{self, NO_COLUMN, Role, Rows},
};
use crate::{
    ClosedPart, Grid, Patch, Tile,
    inspection::Forest,
    kind::groundwater::{BALANCE, Extent, Term},
};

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
    /// The most that its rivers can give, and what its sources give at any head.
    most_from_rivers: f64,
    sure_gain: f64,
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

/// The connected pieces of a block's own cells.
pub struct IslandSearch<'a> {
    patch: &'a Patch,
    tile: &'a tile::Tile,
    /// By cell: whether it trades water both ways with something other than a free cell, and so holds its level.
    are_anchored: Vec<bool>,
    /// The same, but for rivers, which give only so much.
    are_moored: Vec<bool>,
}

const NO_LABEL: u32 = u32::MAX;

impl<'a> IslandSearch<'a> {
    /// # Panics
    /// Unless the patch is stored as a tile.
    pub fn new(patch: &'a Patch) -> Self {
        let (tile, _) = patch.stored_tile().expect("only a tile is searched");
        let mut are_anchored = vec![false; tile.cells()];
        let boundaries =
            || tile.leaks.iter().chain(tile.boundaries.iter()).filter(|it| it.conductance > 0.0 && it.floor < it.stage);
        let unlimited = boundaries().filter(|it| it.floor == f64::NEG_INFINITY);
        for cell in unlimited.map(|it| it.cell).chain(tile.fixed_faces.cell.iter().copied()) {
            are_anchored[cell as usize] = true;
        }
        let pores = tile.tables.iter().map(|table| (tile.layer(table.layer).start, &table.pores));
        for (first, stores) in pores.chain(tile.storage.iter().map(|stores| (0, &stores.elastic))) {
            are_anchored[first..].iter_mut().zip(&**stores).for_each(|(is_anchored, &it)| *is_anchored |= it > 0.0);
        }
        let are_moored = are_anchored.clone();
        boundaries().for_each(|it| are_anchored[it.cell as usize] = true);
        Self { patch, tile, are_anchored, are_moored }
    }

    pub fn is_anchored(&self, cell: usize) -> bool {
        self.are_anchored[cell]
    }

    /// Each own cell's label, unless its head is fixed, and each label's piece, unless that is anchored.
    fn label(&self, beside: &Beside) -> (Vec<u32>, Vec<Option<usize>>) {
        let (tile, count, own_rows) = (self.tile, beside.count(), self.patch.within[0]);
        let roles = &*tile.roles;
        let own =
            Vec::from_iter(tile.columns.first_points.iter().enumerate().filter(|it| *it.1 < own_rows).map(|it| it.0));
        let (mut labels, mut forest, mut anchored) = (vec![NO_LABEL; tile.cells()], Forest::new(0), Vec::new());
        // For each column, the label that leads down into its next active cell.
        let (mut above, mut last) = (vec![NO_LABEL; count], [NO_LABEL; 3]);
        for first in (0..tile.layers).map(|layer| layer * count) {
            let [east, south, below] = [&tile.east, &tile.south, &tile.below].map(|it| it.part(first..first + count));
            for &column in own.iter().filter(|&&column| roles[first + column] > Role::Fixed as u8) {
                let (cell, [north, west, ..]) = (first + column, beside.of(column));
                let across = |other: u32, faces: &[f64]| match first + other as usize {
                    cell if other != NO_COLUMN && faces[other as usize] != 0.0 => labels[cell],
                    _ => NO_LABEL,
                };
                let label =
                    Some(across(west, &east)).filter(|&it| it != NO_LABEL).unwrap_or_else(|| forest.add() as u32);
                let touching = [label, across(north, &south), above[column]];
                if std::mem::replace(&mut last, touching) != touching {
                    touching[1..]
                        .iter()
                        .filter(|&&it| it != NO_LABEL)
                        .for_each(|&it| forest.join(label as usize, it as usize));
                }
                (labels[cell], above[column]) = (label, if below[column] != 0.0 { label } else { NO_LABEL });
                anchored.extend((self.are_moored[cell] && anchored.last() != Some(&label)).then_some(label));
            }
        }
        let mut pieces = Vec::from_iter((0..forest.add()).map(|label| Some(forest.root(label))));
        let anchored = BTreeSet::from_iter(anchored.into_iter().map(|label| pieces[label as usize]));
        pieces.iter_mut().filter(|piece| anchored.contains(piece)).for_each(|piece| *piece = None);
        (labels, pieces)
    }

    /// `own` is where the block lies, and `initial_head` gives that of a cell or what stands for it.
    pub fn loose_pieces(&self, own: &Tile, rhs: &[f64], initial_head: impl Fn([u32; 3]) -> f64) -> Vec<LoosePiece> {
        let (tile, beside) = (self.tile, &**self.patch.beside().expect("only a tile is searched"));
        let (labels, roots) = self.label(beside);
        if roots.iter().all(Option::is_none) {
            return Vec::new();
        }
        let (_, withdrawals) = self.patch.stored_tile().expect("only a tile is searched");
        let (mut rows, mut pieces, mut terms) = (Rows::new(tile, beside, withdrawals), BTreeMap::new(), Vec::new());
        let mut rivers = BTreeMap::<usize, (f64, f64)>::new();
        for it in tile.boundaries.iter().filter(|it| it.conductance > 0.0 && it.floor < it.stage) {
            if let Some(&Some(root)) = roots.get(labels[it.cell as usize] as usize) {
                let (most, stage) = rivers.entry(root).or_insert((0.0, it.stage));
                (*most, *stage) = (*most + it.conductance * (it.stage - it.floor), stage.min(it.stage));
            }
        }
        tile.for_each_active(|layer, at, point| {
            let index = layer * beside.count() + at;
            let Some(&Some(root)) = roots.get(labels[index] as usize) else { return };
            let [row, column] = tile.columns.place(at);
            // Most pieces with a river are mainland, and only their sums are wanted.
            let is_inside = |own: &Range<u32>, at: u32| own.start < at && at + 1 < own.end;
            if is_inside(&own.rows, row)
                && is_inside(&own.columns, column)
                && rivers.contains_key(&root)
                && let Some(LoosePiece { sure_gain, .. }) = pieces.get_mut(&root)
            {
                return *sure_gain += rhs[point];
            }
            let equation = rows.equation(layer, at);
            terms.clear();
            if tile.role(index).has_terms() {
                rows.terms(layer, at, &equation, |term| terms.push(term));
            }
            let (cell, is_free) = ([row, column, layer as u32], tile.role(index).is_free());
            let extent = tile.table(layer).map_or(Extent::new(f64::NEG_INFINITY, 1.0), |table| table.extent(at));
            let [diagonal, sources] = if is_free { [equation.entries()[equation.own], rhs[point]] } else { [0.0; 2] };
            let mut part = LoosePiece::of_cell(cell, extent, [diagonal, sources, initial_head(cell)], &terms);
            let faces = [
                (0, row == own.rows.start, [0, row, cell[2]], column),
                (6, row + 1 == own.rows.end, [0, row + 1, cell[2]], column),
                (1, column == own.columns.start, [1, column, cell[2]], row),
                (5, column + 1 == own.columns.end, [1, column + 1, cell[2]], row),
            ];
            let open =
                faces.into_iter().filter(|(face, is_on_border, ..)| *is_on_border && equation.faces().contains(face));
            part.openings.extend(open.map(|(.., line, at)| Opening { line, along: at..at + 1 }));
            pieces.entry(root).or_insert_with(|| LoosePiece::empty(cell)).absorb(part);
        });
        for (root, (most, stage)) in rivers {
            pieces.entry(root).and_modify(|piece| {
                (piece.most_from_rivers, piece.sill, piece.around) =
                    (most.min(f64::MAX), Some(Height::of(stage)), own.clone());
            });
        }
        pieces.into_values().map(LoosePiece::with_runs_joined).collect()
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
            most_from_rivers: 0.0,
            sure_gain: 0.0,
            seeds: Vec::new(),
            openings: Vec::new(),
        }
    }

    fn of_cell(cell: [u32; 3], extent: Extent, [diagonal, sources, initial_head]: [f64; 3], terms: &[Term]) -> Self {
        // The logarithm keeps any units within single precision, and the bits of positive numbers are in order.
        let firmness = (libm::log2(diagonal * extent.wet_part(initial_head)) as f32 + 2048.0).max(0.0).to_bits();
        let level = Height::of(initial_head.max(extent.bottom));
        let sill = terms.iter().filter_map(|term| term.sill()).reduce(f64::min).map(Height::of);
        let (mut flows, mut may_dry) = (Flow::default(), false);
        flows.include(sources);
        for term in terms {
            if let Term::Well { rate } = term {
                flows.include(-rate);
                may_dry = true;
            }
        }
        Self {
            cells: 1,
            firmest: (firmness, cell),
            level,
            sill,
            flows,
            may_dry,
            sure_gain: sources,
            ..Self::empty(cell)
        }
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
        self.most_from_rivers = sum(self.most_from_rivers, part.most_from_rivers);
        self.sure_gain = sum(self.sure_gain, part.sure_gain).max(f64::MIN);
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
            let balances = self.flows.balances() && self.most_from_rivers == 0.0;
            return Some(mark(balances.then_some(self.firmest.1), Some(self.level.lower(sill))));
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
        islands.retain(|it| it.most_from_rivers == 0.0 || is_overdrawn(it.sure_gain, it.most_from_rivers));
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

/// Whether a part loses more at any head than its rivers can give.
pub(super) fn is_overdrawn(sure_gain: f64, most_from_rivers: f64) -> bool {
    sure_gain + (1.0 + BALANCE) * most_from_rivers < 0.0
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
