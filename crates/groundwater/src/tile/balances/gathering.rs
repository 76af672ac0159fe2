//! Fills batches with rows and heads, from one band of the tile at a time, which stays in the cache for all its layers.

use std::ops::Range;

use freewheel_numerics::prefetch;
use multiversion::multiversion;

use super::{
    ABOVE, BATCH, Balances, Batched, Heads, Losses, OWN,
    losses::Ledger,
    selection::{Run, Selection},
};
use crate::{
    Packed,
    tile::{Role, Tile, Withdrawals},
};

const ROWS_IN_A_BAND: u32 = 16;
const INACTIVE: u8 = Role::Inactive as u8;

impl Tile {
    /// Calls `visit` until it has had every own cell. The tile must be an aquifer's own, and not a matrix's.
    pub fn for_each_balance(&self, withdrawals: &Withdrawals, rhs: &[f64], x: Heads, mut visit: impl FnMut(&Balances)) {
        assert!(self.points.is_none() && !self.is_negated);
        let (beside, rows, starts) = (self.columns.beside(), self.columns.rows(), &*self.columns.starts);
        let start_of = |row: u32| starts[(row.clamp(rows.start, rows.end) - rows.start) as usize] as usize;
        let (mut batch, mut ledger, mut spare) = (Balances::empty(), Ledger::new(self, withdrawals, x.freeboard), None);
        for first in rows.clone().step_by(ROWS_IN_A_BAND as usize) {
            let runs = Run::all(self, &beside, start_of(first)..start_of(first + ROWS_IN_A_BAND), x.own.len());
            if runs.is_empty() {
                continue;
            }
            let mut band = Band::new(self, start_of(first.saturating_sub(1))..start_of(first + ROWS_IN_A_BAND + 1));
            for layer in 0..self.layers {
                band.place_heads(x);
                for_each_selection(self, layer, &runs, |cells| {
                    band.gather(cells, rhs, x.own, &mut batch);
                    add_to_diagonals(self, cells, &mut batch.entries[OWN]);
                    spare = spare.take().or(batch.terms.take());
                    if batch.has_terms[..batch.len].contains(&true) {
                        let mut losses = spare.take().unwrap_or_else(Losses::empty);
                        ledger.sum(cells, &batch, &mut losses);
                        batch.terms = Some(losses);
                    }
                    visit(&batch);
                });
                band.leave(layer);
            }
        }
    }
}

/// Deals the active cells of some runs into batches.
fn for_each_selection(tile: &Tile, layer: usize, runs: &[Run], mut visit: impl FnMut(&Selection)) {
    let (roles, mut cells) = (&tile.roles[tile.layer(layer)], Selection { layer, runs: Vec::new() });
    for run in runs {
        let mut start = run.columns.start;
        while let Some(skipped) = roles[start..run.columns.end].iter().position(|&role| role != INACTIVE) {
            start += skipped;
            let most = &roles[start..run.columns.end.min(start + BATCH - cells.len())];
            let length = if most.contains(&INACTIVE) {
                most.iter().take_while(|&&it| it != INACTIVE).count()
            } else {
                most.len()
            };
            cells.push(run.part(start..start + length));
            start += length;
            if cells.len() == BATCH {
                visit(&cells);
                cells.runs.clear();
            }
        }
    }
    if cells.len() > 0 {
        visit(&cells);
    }
}

/// Some rows of columns and one more on each side, in one layer after another.
struct Band<'a> {
    tile: &'a Tile,
    columns: Range<usize>,
    /// The point of each one's highest active cell that is not above the layer.
    points: Vec<u32>,
    /// That cell's conductance to the cell above it.
    upward: Vec<f64>,
    heads: Vec<f64>,
}

impl<'a> Band<'a> {
    fn new(tile: &'a Tile, columns: Range<usize>) -> Self {
        let (points, zeros) = (tile.columns.first_points[columns.clone()].to_vec(), vec![0.0; columns.len()]);
        Self { tile, columns, points, upward: zeros.clone(), heads: zeros }
    }

    /// No face leads to an inactive cell, so it may have any head.
    fn place_heads(&mut self, Heads { own, outside, .. }: Heads) {
        for (head, &point) in self.heads.iter_mut().zip(&self.points) {
            *head = *own.get(point as usize).or_else(|| outside.get(point as usize - own.len())).unwrap_or(&0.0);
        }
    }

    fn leave(&mut self, layer: usize) {
        let first = self.tile.layer(layer).start;
        let cells = first + self.columns.start..first + self.columns.end;
        descend(&self.tile.roles[cells.clone()], &self.tile.below.part(cells), &mut self.points, &mut self.upward);
    }

    fn gather(&self, cells: &Selection, rhs: &[f64], own: &[f64], batch: &mut Balances) {
        let (tile, layer, first) = (self.tile, self.tile.layer(cells.layer), self.columns.start);
        let [east, south, below] = [&tile.east, &tile.south, &tile.below].map(|faces| (layer.start, faces));
        let next = layer.start + cells.runs.last().map_or(0, |(run, _)| run.columns.end);
        let next = [east, south, below].map(|(_, faces)| faces.memory_of(&(next..next + 2 * BATCH)));
        for (entry, faces, side) in
            [(0, south, Some(0)), (1, east, Some(1)), (4, below, None), (5, east, None), (6, south, None)]
        {
            cells.unpack(faces, side, 0.0, &mut batch.entries[entry]);
        }
        cells.copy((first, &self.upward), None, 0.0, &mut batch.entries[ABOVE]);
        for (entry, side) in [(0, Some(0)), (1, Some(1)), (OWN, None), (5, Some(2)), (6, Some(3))] {
            cells.copy((first, &self.heads), side, 0.0, &mut batch.heads[entry]);
        }
        let (mut roles, mut west) = ([INACTIVE; BATCH], [0; BATCH]);
        cells.copy((0, &tile.roles[layer]), None, INACTIVE, &mut roles);
        cells.copy((0, &tile.columns.first_points), Some(1), u32::MAX, &mut west);
        cells.copy((first, &self.points), None, 0, &mut batch.points);
        (batch.len, batch.has_terms) = (cells.len(), roles.map(|role| role >= Role::Confined as u8));
        batch.has_own_west = west.map(|point| point < own.len() as u32);
        let head = |point: u32| own.get(point as usize).copied().unwrap_or(0.0);
        // A line has eight cells. It fetches a little faster than it reads, since it passes over the overlap.
        for (line, points) in batch.points[..batch.len].chunks(6).enumerate() {
            next.iter().for_each(|faces| prefetch(faces.as_ptr().wrapping_add(64 * line)));
            for (at, &point) in (6 * line..).zip(points) {
                (batch.heads[ABOVE][at], batch.heads[OWN + 1][at]) = (head(point.wrapping_sub(1)), head(point + 1));
                batch.rhs[at] = rhs[point as usize];
            }
        }
        as_entries(&mut batch.entries, &mut batch.heads);
    }
}

#[multiversion(targets("x86_64+avx2"))]
fn descend(roles: &[u8], below: &[f64], points: &mut [u32], upward: &mut [f64]) {
    for (((point, upward), &role), &below) in points.iter_mut().zip(upward).zip(roles).zip(below) {
        (*point, *upward) = (*point + u32::from(role != INACTIVE), if role != INACTIVE { below } else { *upward });
    }
}

/// Turns conductances into entries, and sums the diagonal from them.
#[multiversion(targets("x86_64+avx2"))]
fn as_entries(entries: &mut [Batched<f64>; 7], heads: &mut [Batched<f64>; 7]) {
    let mut diagonals = [0.0; BATCH];
    for entry in (0..7).filter(|&entry| entry != OWN) {
        for ((value, head), diagonal) in entries[entry].iter_mut().zip(&mut heads[entry]).zip(&mut diagonals) {
            (*diagonal, *head) = (*diagonal + *value, if *value == 0.0 { 0.0 } else { *head });
            *value = -*value;
        }
    }
    entries[OWN] = diagonals;
}

fn add_to_diagonals(tile: &Tile, cells: &Selection, diagonals: &mut Batched<f64>) {
    let ramps = &tile.evapotranspiration;
    let mut add = |listed: &[u32], amounts: &Packed, divisors: Option<&Packed>| {
        let amount = |item: usize| divisors.map_or(amounts.at(item), |divisors| amounts.at(item) / divisors.at(item));
        cells.for_each_listed(tile, listed, |at, item| diagonals[at] += amount(item));
    };
    add(&tile.fixed_faces.cell, &tile.fixed_faces.conductance, None);
    add(&ramps.cell, &ramps.rate, Some(&ramps.depth));
    add(&tile.boundaries.cell, &tile.boundaries.conductance, None);
    add(&tile.leaks.cell, &tile.leaks.conductance, None);
    add(&tile.held.cell, &tile.held.weight, None);
    let (Some(stores), first, table) = (&tile.storage, tile.layer(cells.layer).start, tile.table(cells.layer)) else {
        return;
    };
    cells.for_each(|at, column| {
        let role = tile.role(first + column);
        let pores = table.filter(|_| role == Role::Convertible).map_or(0.0, |table| table.pores[column]);
        diagonals[at] += if role.is_free() { stores.elastic[first + column] + pores } else { 0.0 };
    });
}
