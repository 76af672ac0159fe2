//! What the cells of a batch lose by their terms.

use freewheel_numerics::kind::{Rounded, Summing};
use multiversion::multiversion;

use super::{BATCH, Balances, Batched, Losses, OWN, selection::Selection};
use crate::{
    terms::{Beyond, Extent, NEARLY_DRY, Term},
    tile::{Tile, WaterTable, Withdrawals},
};

const CONFINED: f64 = f64::NEG_INFINITY;
/// The entries that are sides, in the order of [`Columns::beside`](crate::tile::Columns::beside).
const SIDES: [usize; 4] = [0, 1, 5, 6];

pub struct Ledger<'a> {
    tile: &'a Tile,
    withdrawals: &'a Withdrawals,
    freeboard: f64,
    own: Box<Cells>,
    /// By entry, whether each cell's face follows the water table.
    follows_table: [Batched<bool>; 7],
    sides: Box<[Side; 4]>,
    sums: Box<Sums>,
}

#[derive(Clone, Copy)]
struct Cells {
    bottom: Batched<f64>,
    thickness: Batched<f64>,
}

/// One side of each cell.
#[derive(Clone, Copy)]
struct Side {
    beyond: Cells,
    near: Batched<f64>,
    far: Batched<f64>,
    wall: Batched<f64>,
    flows: Batched<Rounded>,
}

/// Each cell's losses so far.
struct Sums {
    all: Summings,
    at_zero: Summings,
    outer: Summings,
    level: Batched<f64>,
    /// NaN if there is none.
    past_head: Batched<f64>,
}

/// A [`Summing`] for each cell, with each of its parts in an array.
#[derive(Clone, Copy)]
struct Summings([Batched<f64>; 4]);

impl<'a> Ledger<'a> {
    pub fn new(tile: &'a Tile, withdrawals: &'a Withdrawals, freeboard: f64) -> Self {
        let (ones, follows_table) = ([1.0; BATCH], [[false; BATCH]; 7]);
        let side =
            Side { beyond: Cells::CONFINED, near: ones, far: ones, wall: ones, flows: [Rounded::default(); BATCH] };
        let sums = Sums {
            all: Summings::EMPTY,
            at_zero: Summings::EMPTY,
            outer: Summings::EMPTY,
            level: ones,
            past_head: ones,
        };
        let (own, sides, sums) = (Box::new(Cells::CONFINED), Box::new([side; 4]), Box::new(sums));
        Self { tile, withdrawals, freeboard, own, follows_table, sides, sums }
    }

    pub fn sum(&mut self, cells: &Selection, batch: &Balances, losses: &mut Losses) {
        let (tile, table, heads) = (self.tile, self.tile.table(cells.layer), &batch.heads[OWN]);
        (losses.falls_short, losses.is_awash) = ([false; BATCH], [true; BATCH]);
        match table {
            Some(table) => self.read_sides(table, cells, batch, &mut losses.is_awash),
            None => (*self.own, self.follows_table) = (Cells::CONFINED, [[false; BATCH]; 7]),
        }
        losses.has_closed_side = losses.is_awash[..batch.len].contains(&false);
        let (own, sums) = (&*self.own, &mut *self.sums);
        let mut has_fixed_face = [false; BATCH];
        cells.for_each_listed(tile, &tile.fixed_faces.cell, |at, _| has_fixed_face[at] = true);
        begin(sums, own, &self.follows_table, &has_fixed_face);

        cells.for_each_listed(tile, &tile.supports.cell, |at, item| {
            sums.add_outer(at, tile.supports.get(item).term(), own.at(at), heads[at]);
            losses.is_awash[at] = false;
        });
        for (entry, side) in SIDES.into_iter().zip(self.sides.iter()).filter(|_| table.is_some()) {
            add_faces(sums, &side.flows, &self.follows_table[entry]);
        }
        cells.for_each_listed(tile, &tile.fixed_faces.cell, |at, item| {
            sums.add_outer(at, tile.fixed_faces.get(item).term(tile.is_upstream), own.at(at), heads[at]);
            losses.is_awash[at] = false;
        });
        cells.for_each_listed(tile, &tile.evapotranspiration.cell, |at, item| {
            sums.add_outer(at, tile.evapotranspiration.get(item).term(), own.at(at), heads[at]);
        });
        cells.for_each_listed(tile, &tile.boundaries.cell, |at, item| {
            sums.add_outer(at, tile.boundaries.get(item).term(), own.at(at), heads[at]);
        });
        if let Some(stores) = &tile.storage {
            cells.for_each(|at, column| {
                let term = stores.term(tile.layer(cells.layer).start + column, table, column);
                sums.add_outer(at, term, own.at(at), heads[at]);
            });
        }
        cells.for_each_listed(tile, &self.withdrawals.cell, |at, item| {
            let withdrawal = self.withdrawals.get(item);
            sums.add_outer(at, withdrawal.term(), own.at(at), heads[at]);
            let is_nearly_dry = heads[at] - own.bottom[at] < NEARLY_DRY * own.thickness[at];
            losses.falls_short[at] |= withdrawal.rate > 0.0 && is_nearly_dry;
        });
        finish(sums, batch, &self.follows_table, own, losses);
    }

    fn read_sides(&mut self, table: &WaterTable, cells: &Selection, batch: &Balances, is_awash: &mut Batched<bool>) {
        self.own.read(table, cells, None);
        for (direction, (side, entry)) in self.sides.iter_mut().zip(SIDES).enumerate() {
            let (halves, walls) = if matches!(entry, 1 | 5) {
                (&table.half_x, &table.wall_east)
            } else {
                (&table.half_y, &table.wall_south)
            };
            side.beyond.read(table, cells, Some(direction));
            if !self.tile.is_upstream {
                cells.unpack((0, halves), None, 1.0, &mut side.near);
                cells.unpack((0, halves), Some(direction), 1.0, &mut side.far);
            }
            match walls.is_empty() {
                true => side.wall.fill(0.0),
                false => cells.copy((0, walls), (entry < OWN).then_some(direction), 0.0, &mut side.wall),
            }
            let (entries, heads) = (&batch.entries[entry], [&batch.heads[OWN], &batch.heads[entry]]);
            let follows_table = &mut self.follows_table[entry];
            let is_unusual = survey(side, &self.own, entries, heads, self.freeboard, follows_table, is_awash);
            set_usual_flows(side, &self.own, heads, self.tile.is_upstream.then_some(entries));
            if !self.tile.is_upstream && is_unusual.contains(&true) {
                for at in (0..batch.len).filter(|&at| is_unusual[at]) {
                    side.flows[at] = side.face(at, side.wall[at]).loss(self.own.at(at), heads[0][at], heads[1][at]);
                }
            }
        }
    }
}

impl Cells {
    const CONFINED: Self = Self { bottom: [CONFINED; BATCH], thickness: [1.0; BATCH] };

    fn read(&mut self, table: &WaterTable, cells: &Selection, side: Option<usize>) {
        cells.unpack((0, &table.bottom), side, CONFINED, &mut self.bottom);
        cells.unpack((0, &table.thickness), side, 1.0, &mut self.thickness);
    }

    #[inline(always)]
    fn at(&self, at: usize) -> Extent {
        Extent::new(self.bottom[at], self.thickness[at])
    }
}

impl Side {
    #[inline(always)]
    fn face(&self, at: usize, wall: f64) -> Term {
        Term::Face {
            beyond: Beyond::Entry(0),
            extent: self.beyond.at(at),
            near: self.near[at],
            far: self.far[at],
            wall,
        }
    }
}

/// Each cell's head, and the head beyond one of its faces.
type Pair<'a> = [&'a Batched<f64>; 2];

/// Returns which faces have a barrier or may be capped.
#[multiversion(targets("x86_64+avx2"))]
fn survey(
    side: &Side,
    own: &Cells,
    entries: &Batched<f64>,
    [heads, others]: Pair,
    freeboard: f64,
    follows_table: &mut Batched<bool>,
    is_awash: &mut Batched<bool>,
) -> Batched<bool> {
    let mut is_unusual = [false; BATCH];
    for at in 0..BATCH {
        let (here, there, head, other) = (own.at(at), side.beyond.at(at), heads[at], others[at]);
        let follows = ((here.bottom > CONFINED) | (there.bottom > CONFINED)) & (entries[at] != 0.0);
        let is_clear = |head: f64, cell: Extent| (head > cell.bottom + freeboard) & !cell.is_sealed(head);
        let are_clear = is_clear(head, here) & is_clear(other, here) & is_clear(head, there) & is_clear(other, there);
        let may_be_capped = side.face(at, 0.0).may_be_capped(here, head, other);
        is_awash[at] &= !follows | are_clear & !may_be_capped;
        follows_table[at] = follows;
        is_unusual[at] = follows & ((side.wall[at] != 0.0) | may_be_capped);
    }
    is_unusual
}

/// As if no face had a barrier or a cap. Faces are weighted upstream if their `entries` are given.
#[multiversion(targets("x86_64+avx2"))]
fn set_usual_flows(side: &mut Side, own: &Cells, [heads, others]: Pair, entries: Option<&Batched<f64>>) {
    if let Some(entries) = entries {
        for at in 0..BATCH {
            let face =
                Term::Upstream { beyond: Beyond::Entry(0), extent: side.beyond.at(at), conductance: -entries[at] };
            side.flows[at] = face.uncapped_loss(own.at(at), heads[at], others[at]);
        }
    } else {
        for at in 0..BATCH {
            side.flows[at] = side.face(at, 0.0).uncapped_loss(own.at(at), heads[at], others[at]);
        }
    }
}

/// A cell's terms may begin with its extent, which loses nothing but is counted.
#[multiversion(targets("x86_64+avx2"))]
fn begin(sums: &mut Sums, own: &Cells, follows_table: &[Batched<bool>; 7], has_fixed_face: &Batched<bool>) {
    (sums.all, sums.past_head) = (Summings::EMPTY, [f64::NAN; BATCH]);
    for at in 0..BATCH {
        let has_face = SIDES.into_iter().fold(has_fixed_face[at], |has, entry| has | follows_table[entry][at]);
        sums.all.include_if(at, has_face | (own.bottom[at] > CONFINED), Rounded::default());
        sums.level[at] = Term::Cell(own.at(at)).level();
    }
    (sums.at_zero, sums.outer) = (sums.all, sums.all);
}

/// Between equal heads a face passes exactly nothing.
#[multiversion(targets("x86_64+avx2"))]
fn add_faces(sums: &mut Sums, flows: &Batched<Rounded>, are_present: &Batched<bool>) {
    for at in 0..BATCH {
        sums.all.include_if(at, are_present[at], flows[at]);
        sums.at_zero.include_if(at, are_present[at], Rounded::default());
    }
}

/// Adds the faces that follow no water table, which come last.
#[multiversion(targets("x86_64+avx2"))]
fn finish(sums: &mut Sums, batch: &Balances, follows_table: &[Batched<bool>; 7], own: &Cells, losses: &mut Losses) {
    let (mut is_level, heads) = ([true; BATCH], &batch.heads[OWN]);
    for entry in (0..7).filter(|&entry| entry != OWN) {
        let (entries, others, mut are_present) = (&batch.entries[entry], &batch.heads[entry], [false; BATCH]);
        (0..BATCH).for_each(|at| are_present[at] = !follows_table[entry][at] & (entries[at] != 0.0));
        if are_present[..batch.len].iter().fold(false, |any, it| any | it) {
            let mut flows = [Rounded::default(); BATCH];
            for at in 0..BATCH {
                flows[at] = (Rounded::exact(heads[at]) - others[at]) * -entries[at];
                is_level[at] &= !are_present[at] | (heads[at] == others[at]);
            }
            add_faces(sums, &flows, &are_present);
        }
    }
    for at in 0..BATCH {
        (losses.value[at], losses.value_at_zero[at]) = (sums.all.at(at).total(), sums.at_zero.at(at).total());
        losses.outer_loss[at] = sums.outer.at(at).total();
        let start = if sums.past_head[at].is_nan() { sums.level[at] } else { sums.past_head[at] };
        losses.start[at] = if start.is_finite() { start } else { 0.0 };
        losses.may_be_at_rest[at] = is_level[at] & (!losses.is_awash[at] | sums.all.at(at).is_of_zeros());
        losses.is_wet[at] = heads[at] >= own.bottom[at];
    }
}

impl Sums {
    #[inline(always)]
    fn add_outer(&mut self, at: usize, term: Term, own: Extent, head: f64) {
        let loss = term.outer_loss(own, head);
        self.all.include_if(at, true, loss);
        self.outer.include_if(at, true, loss);
        self.at_zero.include_if(at, true, term.outer_loss(own, 0.0));
        self.level[at] = self.level[at].max(term.level());
        self.past_head[at] = term.past_head().unwrap_or(self.past_head[at]);
    }
}

impl Summings {
    const EMPTY: Self = Self([[0.0; BATCH]; 4]);

    #[inline(always)]
    fn at(&self, at: usize) -> Summing {
        Summing::from([self.0[0][at], self.0[1][at], self.0[2][at], self.0[3][at]])
    }

    #[inline(always)]
    fn include_if(&mut self, at: usize, is_present: bool, term: Rounded) {
        let mut sum = self.at(at);
        sum.include_if(is_present, term);
        [self.0[0][at], self.0[1][at], self.0[2][at], self.0[3][at]] = sum.into();
    }
}
