//! Fills batches with rows and heads.

use multiversion::multiversion;

use super::{
    ABOVE, BATCH, Balances, Batched, Heads, OWN,
    ahead::Ahead,
    band::{Band, Selection, Sheet, Side},
    losses::Ledger,
    outer::add_to_diagonals,
};
use crate::tile::{Role, Tile, Withdrawals};

/// Of a band.
#[derive(Default)]
struct Sheets {
    east: Sheet<f64>,
    south: Sheet<f64>,
    below: Sheet<f64>,
    /// Each own column's conductance from its last cell above the layer to its next.
    upward: Sheet<f64>,
    heads: Sheet<f64>,
}

impl Tile {
    /// Calls `visit` until it has had every own cell. The tile must be an aquifer's own, and not a matrix's.
    pub fn for_each_balance(&self, withdrawals: &Withdrawals, rhs: &[f64], x: Heads, mut visit: impl FnMut(&Balances)) {
        let (mut batch, mut ledger) = (Balances::empty(self, withdrawals), Ledger::new(self, x.freeboard));
        let (mut sheets, mut ahead, mut last_rows) = (Sheets::default(), Ahead::default(), None);
        Band::for_each(self, x.own.len(), |band| {
            if last_rows.replace(band.rows.clone()) != Some(band.rows.clone()) {
                sheets.upward.room(band.columns.len()).fill(0.0);
            }
            sheets.enter(band, x);
            batch.outer.enter(band);
            ledger.enter(band);
            ahead.plan(band, [rhs, x.own], 2 * band.batches());
            for cells in band.selections() {
                ahead.fetch();
                gather(band, &sheets, &cells, rhs, x.own, &mut batch);
                add_to_diagonals(&batch.outer, &mut batch.entries[OWN]);
                if batch.has_any_terms {
                    ledger.sum(&cells, &mut batch);
                }
                ahead.fetch();
                visit(&batch);
            }
            carry_down(band.roles.values(), sheets.below.values(), sheets.upward.room(band.columns.len()));
        });
    }
}

impl Sheets {
    fn enter(&mut self, band: &Band, x: Heads) {
        self.east.unpack(&band.tile.east, band.cells());
        self.south.unpack(&band.tile.south, band.cells());
        self.below.unpack(&band.tile.below, band.cells());
        // No face leads to an inactive cell, so it may have any head.
        let points = band.points.values();
        self.heads.room(points.len()).iter_mut().zip(points).for_each(|(head, &point)| *head = x.at(point));
    }
}

#[multiversion(targets("x86_64+avx512f+avx512vl+avx512bw+avx512dq", "x86_64+avx2"))]
fn carry_down(roles: &[u8], below: &[f64], upward: &mut [f64]) {
    for ((upward, &role), &below) in upward.iter_mut().zip(roles).zip(below) {
        *upward = if role != Role::Inactive as u8 { below } else { *upward };
    }
}

#[multiversion(targets("x86_64+avx512f+avx512vl+avx512bw+avx512dq", "x86_64+avx2"))]
fn gather(band: &Band, sheets: &Sheets, cells: &Selection, rhs: &[f64], own: &[f64], batch: &mut Balances) {
    let Balances { points, entries, heads, .. } = batch;
    // Where a column has none to its west, the one before it has none to its east, and so no conductance there.
    cells.copy(&sheets.south, Side::North, &mut entries[0]);
    cells.copy(&sheets.east, Side::West, &mut entries[1]);
    for (entry, faces) in [(ABOVE, &sheets.upward), (4, &sheets.below), (5, &sheets.east), (6, &sheets.south)] {
        cells.copy(faces, Side::Here, &mut entries[entry]);
    }
    for (entry, side) in [(0, Side::North), (1, Side::West), (OWN, Side::Here), (5, Side::East), (6, Side::South)] {
        cells.copy(&sheets.heads, side, &mut heads[entry]);
    }
    let (mut roles, mut west) = (Batched::of(0), Batched::of(0));
    cells.copy(&band.roles, Side::Here, &mut roles);
    cells.copy(&band.points, Side::West, &mut west);
    cells.copy(&band.points, Side::Here, points);
    let head = |point: u32| own.get(point as usize).copied().unwrap_or(0.0);
    for (at, &point) in points[..cells.len].iter().enumerate() {
        (heads[ABOVE][at], heads[OWN + 1][at]) = (head(point.wrapping_sub(1)), head(point + 1));
        batch.rhs[at] = rhs[point as usize];
    }
    for at in 0..BATCH {
        let mut diagonal = 0.0;
        for entry in [0, 1, 2, 4, 5, 6] {
            let (conductance, head) = (entries[entry][at], heads[entry][at]);
            diagonal += conductance;
            (entries[entry][at], heads[entry][at]) = (-conductance, if conductance == 0.0 { 0.0 } else { head });
        }
        entries[OWN][at] = diagonal;
    }
    let mut has_any_terms = false;
    for at in 0..BATCH {
        batch.has_terms[at] = (roles[at] >= Role::Confined as u8) & ((at as u8) < cells.len as u8);
        batch.has_own_west[at] = west[at] < own.len() as u32;
        has_any_terms |= batch.has_terms[at];
    }
    (batch.len, batch.has_any_terms) = (cells.len, has_any_terms);
    batch.outer.read(cells, &roles);
}
