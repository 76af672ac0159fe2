//! The terms of a batch that lead to no other free cell: boundaries, wells and storage.

use multiversion::multiversion;

use super::{
    BATCH, Batched,
    band::{Band, Selection, Sheet, Side},
    listed::{Listed, Presence, Visit},
};
use crate::{
    terms::{Extent, Term},
    tile::{FixedFace, Role, Tile, Withdrawals},
};

pub struct OuterTerms<'a> {
    tile: &'a Tile,
    layer: usize,
    pub extents: Extents,
    pub(super) table: Table,
    supports: Listed<'a, 2>,
    fixed_faces: Listed<'a, 7>,
    evapotranspiration: Listed<'a, 3>,
    boundaries: Listed<'a, 3>,
    withdrawals: Listed<'a, 1>,
    leaks: Listed<'a, 1>,
    held: Listed<'a, 1>,
    /// In a time step, the free cells that are confined, and those that are not.
    storing: [Presence; 2],
    /// Their `elastic`, `datum` and `pores`.
    stores: [Batched<f64>; 3],
    store_sheets: [Sheet<f64>; 3],
}

/// Where each cell of a batch lies.
#[derive(Clone, Copy)]
pub struct Extents {
    pub(super) bottom: Batched<f64>,
    thickness: Batched<f64>,
}

/// The same of a band.
#[derive(Default)]
pub(super) struct Table {
    bottom: Sheet<f64>,
    thickness: Sheet<f64>,
}

impl Extents {
    pub(super) const CONFINED: Self =
        Self { bottom: Batched::of(Extent::CONFINED.bottom), thickness: Batched::of(Extent::CONFINED.thickness) };

    #[inline(always)]
    pub fn at(&self, at: usize) -> Extent {
        Extent::new(self.bottom[at], self.thickness[at])
    }

    #[inline(always)]
    pub(super) fn read(&mut self, table: &Table, cells: &Selection, side: Side) {
        cells.copy(&table.bottom, side, &mut self.bottom);
        cells.copy(&table.thickness, side, &mut self.thickness);
    }
}

impl<'a> OuterTerms<'a> {
    pub(super) fn new(tile: &'a Tile, wells: &'a Withdrawals) -> Self {
        let Tile { supports, fixed_faces: fixed, evapotranspiration: roots, boundaries, leaks, held, layers, .. } =
            tile;
        let of_faces =
            [&fixed.head, &fixed.bottom, &fixed.thickness, &fixed.conductance, &fixed.near, &fixed.far, &fixed.wall];
        let of_boundaries = [&boundaries.conductance, &boundaries.stage, &boundaries.floor];
        Self {
            tile,
            layer: 0,
            extents: Extents::CONFINED,
            table: Table::default(),
            supports: Listed::new(&supports.cell, [&supports.conductance, &supports.level], *layers),
            fixed_faces: Listed::new(&fixed.cell, of_faces, *layers),
            evapotranspiration: Listed::new(&roots.cell, [&roots.rate, &roots.surface, &roots.depth], *layers),
            boundaries: Listed::new(&boundaries.cell, of_boundaries, *layers),
            withdrawals: Listed::new(&wells.cell, [&wells.rate], *layers),
            leaks: Listed::new(&leaks.cell, [&leaks.conductance], *layers),
            held: Listed::new(&held.cell, [&held.weight], *layers),
            storing: [Presence::NONE; 2],
            stores: [Batched::of(0.0); 3],
            store_sheets: Default::default(),
        }
    }

    pub(super) fn enter(&mut self, band: &Band) {
        let (table, [elastic, datum, pores]) = (self.tile.table(band.layer), &mut self.store_sheets);
        self.layer = band.layer;
        match table {
            Some(table) => {
                self.table.bottom.unpack(&table.bottom, band.columns.clone());
                self.table.thickness.unpack(&table.thickness, band.columns.clone());
            }
            None => self.extents = Extents::CONFINED,
        }
        if let Some(stores) = &self.tile.storage {
            elastic.copy(&stores.elastic[band.cells()]);
            datum.copy(&stores.datum[band.cells()]);
            table.inspect(|table| pores.copy(&table.pores[band.columns.clone()]));
        }
    }

    /// The cells have these roles.
    #[inline(always)]
    pub(super) fn read(&mut self, cells: &Selection, roles: &Batched<u8>) {
        let (layer, has_table) = (self.layer, self.tile.table(self.layer).is_some());
        if has_table {
            self.extents.read(&self.table, cells, Side::Here);
        }
        self.supports.read(layer, cells);
        self.fixed_faces.read(layer, cells);
        self.evapotranspiration.read(layer, cells);
        self.boundaries.read(layer, cells);
        self.withdrawals.read(layer, cells);
        self.leaks.read(layer, cells);
        self.held.read(layer, cells);
        if self.tile.storage.is_some() {
            for (sheet, values) in self.store_sheets.iter().zip(&mut self.stores).take(2 + usize::from(has_table)) {
                cells.copy(sheet, Side::Here, values);
            }
            let [confined, convertible] = &mut self.storing;
            for at in 0..BATCH {
                let is_cell = (at as u8) < cells.len as u8;
                convertible.flags[at] = is_cell & (roles[at] == Role::Convertible as u8);
                confined.flags[at] = is_cell & (roles[at] >= Role::Linear as u8) & !convertible.flags[at];
            }
            (confined.bits, convertible.bits) = (confined.flags.bits(), convertible.flags.bits());
        }
    }

    pub fn is_empty(&self) -> bool {
        self.tile.storage.is_none()
            && self.supports.rounds().is_empty()
            && self.fixed_faces.rounds().is_empty()
            && [&self.evapotranspiration, &self.boundaries].iter().all(|it| it.rounds().is_empty())
            && [&self.withdrawals, &self.leaks, &self.held].iter().all(|it| it.rounds().is_empty())
    }

    /// Calls `visit` with a place, whether it has a term, and that term. A loop over them can run in vector instructions, if `visit`
    /// is inlined and does not branch on any number. A linear cell has its stages in `b`.
    #[inline(always)]
    pub fn for_each(&self, mut visit: impl FnMut(usize, bool, Term)) {
        self.visit_all(Visit::InLanes, &mut visit);
    }

    /// The same, for only the terms that there are at some places.
    #[inline(always)]
    pub fn for_each_at(&self, places: u128, mut visit: impl FnMut(usize, bool, Term)) {
        self.visit_all(Visit::OneByOne(places), &mut visit);
    }

    #[inline(always)]
    fn visit_all(&self, how: Visit, visit: &mut impl FnMut(usize, bool, Term)) {
        for list in [&self.leaks, &self.held] {
            list.visit(how, |[conductance]| general_head(conductance, 0.0), visit);
        }
        self.visit_before_sides(how, visit);
        self.visit_after_sides(how, visit);
    }

    /// This and the next are in the order of a row's terms.
    #[inline(always)]
    pub(super) fn visit_before_sides(&self, how: Visit, visit: &mut impl FnMut(usize, bool, Term)) {
        self.supports.visit(how, |[conductance, level]| Term::Support { conductance, level }, visit);
    }

    #[inline(always)]
    pub(super) fn visit_after_sides(&self, how: Visit, visit: &mut impl FnMut(usize, bool, Term)) {
        let face = |[head, bottom, thickness, conductance, near, far, wall]: [f64; 7]| {
            FixedFace { cell: 0, head, bottom, thickness, conductance, near, far, wall }.term(self.tile.is_upstream)
        };
        // The search for a cap is a loop.
        self.fixed_faces.visit(if let Visit::InLanes = how { Visit::OneByOne(u128::MAX) } else { how }, face, visit);
        let roots = |[rate, surface, depth]: [f64; 3]| Term::Evapotranspiration { rate, surface, depth };
        self.evapotranspiration.visit(how, roots, visit);
        let boundary = |[conductance, stage, floor]: [f64; 3]| Term::Boundary { conductance, stage, floor, label: 0.0 };
        self.boundaries.visit(how, boundary, visit);
        let ([confined, convertible], [elastic, datum, pores]) = (&self.storing, &self.stores);
        confined.visit(how, |at| general_head(elastic[at], datum[at]), visit);
        let store =
            |at| Term::Store { extent: self.extents.at(at), elastic: elastic[at], pores: pores[at], past: datum[at] };
        convertible.visit(how, store, visit);
        self.withdrawals.visit(how, |[rate]| Term::Well { rate }, visit);
    }
}

#[inline(always)]
fn general_head(conductance: f64, stage: f64) -> Term {
    Term::Boundary { conductance, stage, floor: f64::NEG_INFINITY, label: 0.0 }
}

/// In the order of [`Rows::equation`](crate::tile::Rows::equation).
#[multiversion(targets("x86_64+avx512f+avx512vl+avx512bw+avx512dq", "x86_64+avx2"))]
pub(super) fn add_to_diagonals(terms: &OuterTerms, diagonals: &mut Batched<f64>) {
    #[inline(always)]
    fn add(diagonals: &mut Batched<f64>, presence: &Presence, amount: impl Fn(usize) -> f64) {
        for at in 0..if presence.bits == 0 { 0 } else { BATCH } {
            let amount = amount(at);
            diagonals[at] += if presence.flags[at] { amount } else { 0.0 };
        }
    }
    for it in terms.fixed_faces.rounds() {
        add(diagonals, &it.presence, |at| it.fields[3][at]);
    }
    for it in terms.evapotranspiration.rounds() {
        add(diagonals, &it.presence, |at| it.fields[0][at] / it.fields[2][at]);
    }
    for it in terms.boundaries.rounds() {
        add(diagonals, &it.presence, |at| it.fields[0][at]);
    }
    for it in terms.leaks.rounds().iter().chain(terms.held.rounds()) {
        add(diagonals, &it.presence, |at| it.fields[0][at]);
    }
    let ([confined, convertible], [elastic, _, pores]) = (&terms.storing, &terms.stores);
    add(diagonals, confined, |at| elastic[at]);
    add(diagonals, convertible, |at| elastic[at] + pores[at]);
}
