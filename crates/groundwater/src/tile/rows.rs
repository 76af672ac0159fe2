//! A tile read as rows, one cell at a time and in scalars. It is the reference for the kernels, and serves the methods that
//! know nothing of aquifers.

use std::ops::Range;

use super::{NO_COLUMN, Role, Tile, WaterTable, Withdrawals};
use crate::{
    Packed,
    scan::Beside,
    terms::{Beyond, Extent, Term},
};

/// A cell's row of the matrix, with everything wet and switched on. Its entries come in the order north, west, above,
/// itself, below, east and south, without those that are 0.
#[derive(Clone, Copy, Debug, Default)]
pub struct Equation {
    length: usize,
    cells: [u32; 7],
    entries: [f64; 7],
    faces: [u8; 7],
    pub own: usize,
}

impl Equation {
    #[inline(always)]
    pub fn cells(&self) -> &[u32] {
        &self.cells[..self.length]
    }

    #[inline(always)]
    pub fn entries(&self) -> &[f64] {
        &self.entries[..self.length]
    }

    /// Which of the seven each entry is.
    #[inline(always)]
    pub fn faces(&self) -> &[u8] {
        &self.faces[..self.length]
    }

    #[inline(always)]
    fn push(&mut self, face: u8, cell: usize, entry: f64) {
        (self.cells[self.length], self.entries[self.length], self.faces[self.length]) = (cell as u32, entry, face);
        self.length += usize::from(entry != 0.0);
    }
}

pub struct Rows<'a> {
    tile: &'a Tile,
    withdrawals: &'a Withdrawals,
    beside: &'a Beside,
    roles: &'a [u8],
    faces: [&'a Packed; 3],
    /// The cells of each list.
    listed: [&'a [u32]; 7],
    /// For each layer, its water table and where each list was last read.
    layers: Vec<(Option<&'a WaterTable>, [usize; 7])>,
}

const HELD: usize = 0;
const LEAKS: usize = 1;
const BOUNDARIES: usize = 2;
const EVAPOTRANSPIRATION: usize = 3;
const SUPPORTS: usize = 4;
const FIXED_FACES: usize = 5;
const WITHDRAWALS: usize = 6;

impl<'a> Rows<'a> {
    pub fn new(tile: &'a Tile, beside: &'a Beside, withdrawals: &'a Withdrawals) -> Self {
        let Tile { held, leaks, boundaries, evapotranspiration, supports, fixed_faces, .. } = tile;
        Self {
            tile,
            withdrawals,
            beside,
            roles: &tile.roles,
            faces: [&tile.east, &tile.south, &tile.below],
            listed: [
                &held.cell,
                &leaks.cell,
                &boundaries.cell,
                &evapotranspiration.cell,
                &supports.cell,
                &fixed_faces.cell,
                &withdrawals.cell,
            ],
            layers: (0..tile.layers).map(|layer| (tile.table(layer), [0; 7])).collect(),
        }
    }

    /// That of a cell which has an equation here.
    #[inline]
    pub fn equation(&mut self, layer: usize, column: usize) -> Equation {
        let (tile, count, [east, south, below]) = (self.tile, self.beside.count(), self.faces);
        let (cell, beside, mut row) = (layer * count + column, self.beside.of(column), Equation::default());
        let side = |side: usize| Some(beside[side]).filter(|&it| it != NO_COLUMN).map(|it| layer * count + it as usize);
        let is_active = |cell: &usize| self.roles[*cell] != Role::Inactive as u8;
        let above = (0..layer).rev().map(|layer| layer * count + column).find(is_active);
        for (face, other, conductances) in [(0, side(0), south), (1, side(1), east), (2, above, below)] {
            other.into_iter().for_each(|other| row.push(face, other, -conductances.at(other)));
        }
        row.own = row.length;
        row.push(3, cell, 1.0);
        let beneath = (layer + 1..tile.layers).map(|layer| layer * count + column).find(is_active);
        for (face, other, conductances) in [(4, beneath, below), (5, side(2), east), (6, side(3), south)] {
            other.into_iter().for_each(|other| row.push(face, other, -conductances.at(cell)));
        }
        row.entries[row.own] = 0.0;
        let mut diagonal = row.entries().iter().fold(0.0, |sum, entry| sum - entry);
        let role = Role::ALL[usize::from(self.roles[cell])];
        if role.has_terms() {
            self.find(FIXED_FACES, layer, cell).for_each(|at| diagonal += tile.fixed_faces.conductance.at(at));
            let ramps = &tile.evapotranspiration;
            self.find(EVAPOTRANSPIRATION, layer, cell)
                .for_each(|at| diagonal += ramps.rate.at(at) / ramps.depth.at(at));
            self.find(BOUNDARIES, layer, cell).for_each(|at| diagonal += tile.boundaries.conductance.at(at));
        } else if role == Role::Linear {
            self.find(LEAKS, layer, cell).for_each(|at| diagonal += tile.leaks.conductance.at(at));
        } else {
            self.find(HELD, layer, cell).for_each(|at| diagonal += tile.held.weight.at(at));
        }
        if let Some(stores) = tile.storage.as_ref().filter(|_| role.is_free()) {
            let table = self.layers[layer].0.filter(|_| role == Role::Convertible);
            diagonal += stores.elastic[cell] + table.map_or(0.0, |table| table.pores[column]);
        }
        row.entries[row.own] = diagonal;
        if tile.is_negated {
            row.entries = row.entries.map(|entry| -entry);
        }
        row
    }

    /// Calls `visit` with each term of a cell that [has any](Role::has_terms).
    #[inline]
    pub fn terms(&mut self, layer: usize, column: usize, row: &Equation, mut visit: impl FnMut(Term)) {
        let (tile, first, table) = (self.tile, layer * self.beside.count(), self.layers[layer].0);
        let (cell, fixed_faces) = (first + column, self.find(FIXED_FACES, layer, first + column));
        let own = table.map_or(Extent::new(f64::NEG_INFINITY, 1.0), |table| table.extent(column));
        let is_convertible = |extent: Extent| extent.bottom > f64::NEG_INFINITY;
        let sides = (0..row.length).filter(|&entry| !(2..=4).contains(&row.faces[entry]));
        let mut thinning = sides
            .filter_map(|entry| Some((entry, table?, row.cells[entry] as usize - first)))
            .filter(|&(_, table, other)| is_convertible(own) || is_convertible(table.extent(other)))
            .peekable();
        if is_convertible(own) || thinning.peek().is_some() || !fixed_faces.is_empty() {
            visit(Term::Cell(own));
        }
        self.find(SUPPORTS, layer, cell).for_each(|at| visit(tile.supports.get(at).term()));
        for (entry, table, other) in thinning {
            let (beyond, extent) = (Beyond::Entry(entry), table.extent(other));
            visit(if tile.is_upstream {
                Term::Upstream { beyond, extent, conductance: -row.entries[entry] }
            } else {
                let is_along_x = matches!(row.faces[entry], 1 | 5);
                let (halves, walls) =
                    if is_along_x { (&table.half_x, &*table.wall_east) } else { (&table.half_y, &*table.wall_south) };
                let wall = walls.get(column.min(other)).copied().unwrap_or(0.0);
                Term::Face { beyond, extent, near: halves.at(column), far: halves.at(other), wall }
            });
        }
        fixed_faces.for_each(|at| visit(tile.fixed_faces.get(at).term(tile.is_upstream)));
        self.find(EVAPOTRANSPIRATION, layer, cell).for_each(|at| visit(tile.evapotranspiration.get(at).term()));
        self.find(BOUNDARIES, layer, cell).for_each(|at| visit(tile.boundaries.get(at).term()));
        if let Some(stores) = &tile.storage {
            visit(stores.term(cell, table, column));
        }
        self.find(WITHDRAWALS, layer, cell).for_each(|at| visit(self.withdrawals.get(at).term()));
    }

    /// Where a cell comes in a list. It is quickest if each layer's cells are asked for in order.
    #[inline(always)]
    fn find(&mut self, list: usize, layer: usize, cell: usize) -> Range<usize> {
        let (cells, last, cell) = (self.listed[list], &mut self.layers[layer].1[list], cell as u32);
        let is_before = |at: usize| cells.get(at).is_some_and(|&other| other < cell);
        *last += usize::from(is_before(*last));
        if is_before(*last) || (*last > 0 && !is_before(*last - 1)) {
            *last = cells.partition_point(|&other| other < cell);
        }
        *last..*last + cells[*last..].iter().take_while(|&&other| other == cell).count()
    }
}
