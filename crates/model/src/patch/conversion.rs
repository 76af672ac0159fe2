//! A grid's rows as the [`Tile`] of an aquifer: the door for grids that come as matrices, and for the blocks of formats 2 to 5.

use std::sync::Arc;

use freewheel_groundwater::{
    Exchange, Tile,
    scan::Beside,
    terms::{Beyond, Extent, Groundwater, Term},
    tile::{
        Boundary, Columns, Evapotranspiration, FixedFace, HeldCell, Role, Rows, Stores, Support, WaterTable,
        Withdrawal, Withdrawals,
    },
};

use crate::{Equation, Grid, Patch, Slab, kind::Kind};

/// A row's sum may be negative by this part of its diagonal, and be taken for a rounded zero.
const ROUNDING: f64 = 1e-12;
const NO_FLOOR: f64 = f64::NEG_INFINITY;

impl Patch {
    /// The same equations as a tile of this grid, and what is withdrawn from its water tables. `None` if they are no network of
    /// conductances, or have terms that no layered aquifer has.
    ///
    /// Terms and conductances keep their bits. What a linear row has on its diagonal besides its conductances becomes a leak,
    /// which is rounded, and may be a little under 0.
    pub fn tile(&self, grid: Grid) -> Option<(Arc<Tile>, Withdrawals)> {
        if let Some((tile, withdrawals)) = self.stored_tile() {
            return Some((tile.clone(), withdrawals.clone()));
        }
        self.terms.as_ref().is_none_or(|terms| terms.kind.name() == Groundwater.name()).then_some(())?;
        let mut draft = Draft::new(self, grid);
        let mut equations = self.equations();
        (0..self.stored_rows()).try_for_each(|point| draft.add(point, equations.at(point)))?;
        let cells = std::mem::take(&mut draft.cells);
        let (mut tile, withdrawals) = draft.finish();
        if self.cells.is_some() {
            let mut points = vec![0; tile.cells()];
            (0..).zip(&cells).for_each(|(point, &cell)| points[cell as usize] = point);
            tile.points = Some(points.into());
        }
        self.is_read_from(&tile, &withdrawals, &cells).then(|| (tile.into(), withdrawals))
    }

    /// Whether a tile gives these very terms, in any order.
    fn is_read_from(&self, tile: &Tile, withdrawals: &Withdrawals, cells: &[u32]) -> bool {
        let (beside, count) = (Beside::new(&tile.columns), tile.columns.len());
        let (mut rows, mut equations, mut read) = (Rows::new(tile, &beside, withdrawals), self.equations(), Vec::new());
        (0..self.stored_rows()).all(|point| {
            let Some((_, given)) = equations.at(point).nonlinear else { return true };
            let (layer, column) = (cells[point] as usize / count, cells[point] as usize % count);
            let row = rows.equation(layer, column);
            read.clear();
            rows.terms(layer, column, &row, |term| read.push(term));
            let is_read =
                |term: Term| read.iter().position(|&other| other == term).map(|at| read.swap_remove(at)).is_some();
            row.entries().len() == given.entries.len()
                && Term::all(given).filter(|term| !matches!(term, Term::Cell(_))).all(is_read)
                && read.iter().all(|term| matches!(term, Term::Cell(_)))
        })
    }
}

#[derive(Default)]
struct Draft {
    columns: Columns,
    beside: Vec<[u32; 4]>,
    /// Each point's cell.
    cells: Vec<u32>,
    roles: Vec<u8>,
    /// East, south and below.
    faces: [Vec<f64>; 3],
    tables: Vec<Option<Table>>,
    is_upstream: bool,
    is_negated: bool,
    held: Vec<HeldCell>,
    leaks: Vec<Boundary>,
    boundaries: Vec<Boundary>,
    evapotranspiration: Vec<Evapotranspiration>,
    supports: Vec<Support>,
    fixed_faces: Vec<FixedFace>,
    withdrawals: Vec<Withdrawal>,
    /// Elastic, and the datum.
    stores: Option<[Vec<f64>; 2]>,
}

#[derive(Clone)]
struct Table {
    extents: Vec<Extent>,
    /// Along x and along y.
    halves: [Vec<f64>; 2],
    walls: [Vec<f64>; 2],
    pores: Vec<f64>,
}

impl Draft {
    fn new(patch: &Patch, grid: Grid) -> Self {
        let ids = patch.cells();
        let mut tops = Vec::from_iter((0..).zip(ids.iter()).map(|(point, &id)| (id / u64::from(grid.layers), point)));
        tops.dedup_by_key(|top| top.0);
        tops.sort_unstable();
        tops.dedup_by_key(|top| top.0);
        let row_of = |&(place, _): &(u64, u32)| (place / u64::from(grid.columns)) as u32;
        let rows = row_of(&tops[0])..row_of(&tops[tops.len() - 1]) + 1;
        let columns = Columns {
            first_row: rows.start,
            starts: (rows.start..=rows.end).map(|row| tops.partition_point(|top| row_of(top) < row) as u32).collect(),
            x: tops.iter().map(|&(place, _)| (place % u64::from(grid.columns)) as u32).collect(),
            first_points: tops.iter().map(|&(_, point)| point).collect(),
        };
        let (count, mut last) = (columns.len(), ([u32::MAX; 2], 0));
        let cell = |&id: &u64| {
            let (row, x, layer) = grid.cell(id);
            if last.0 != [row, x] {
                last = ([row, x], columns.at([row, x]).expect("every point has a column"));
            }
            (layer as usize * count + last.1) as u32
        };
        let cells = Vec::from_iter(ids.iter().map(cell));
        let layers = cells.iter().max().map_or(0, |&last| last as usize / count + 1);
        let mut roles = vec![Role::Inactive as u8; layers * count];
        cells.iter().for_each(|&cell| roles[cell as usize] = Role::Halo as u8);
        let coupled = |&point: &usize| patch.has_terms(point) || patch.cursor().row(point).0.len() > 1;
        Self {
            beside: columns.beside(),
            columns,
            cells,
            faces: [(); 3].map(|()| vec![0.0; roles.len()]),
            roles,
            tables: vec![None; layers],
            is_negated: (0..patch.stored_rows()).find(coupled).is_some_and(|point| patch.diagonal(point) < 0.0),
            ..Self::default()
        }
    }

    fn add(&mut self, point: usize, Equation { columns, entries, nonlinear }: Equation) -> Option<()> {
        let (cell, count, sign) = (self.cells[point], self.columns.len(), if self.is_negated { -1.0 } else { 1.0 });
        let (layer, column) = (cell as usize / count, cell as usize % count);
        // For each entry, its axis and its column.
        let (mut ways, mut diagonal, mut links) = ([(0, 0); 7], 0.0, 0.0);
        (columns.len() <= ways.len()).then_some(())?;
        for ((&other, &entry), way) in columns.iter().zip(entries).zip(&mut ways) {
            let (other, conductance) = (self.cells[other as usize], -sign * entry);
            let beyond = other as usize % count;
            let side = self.beside[column].iter().position(|&it| it as usize == beyond);
            *way = (side.map_or(2, |side| usize::from(side % 3 == 0)), beyond);
            if other == cell {
                diagonal = -conductance;
            } else {
                (conductance >= 0.0).then_some(())?;
                let face = &mut self.faces[way.0][cell.min(other) as usize];
                *face = if *face == 0.0 { conductance } else { face.midpoint(conductance) };
                links += conductance;
            }
        }
        let Some((_, row)) = nonlinear else {
            let (role, conductance) = (if columns.len() == 1 { Role::Fixed } else { Role::Linear }, diagonal - links);
            if role == Role::Fixed {
                self.held.push(HeldCell { cell, weight: diagonal, head: 0.0 });
            } else if conductance != 0.0 {
                let exchange = Exchange::GeneralHeads as u8;
                self.leaks.push(Boundary { cell, conductance, stage: 0.0, floor: NO_FLOOR, exchange, system: 0 });
            }
            self.roles[cell as usize] = role as u8;
            return (role == Role::Fixed || conductance >= -ROUNDING * diagonal).then_some(());
        };
        (!self.is_negated).then_some(())?;
        self.roles[cell as usize] = Role::Confined as u8;
        for term in Term::all(row) {
            match term {
                Term::Cell(extent) => self.place(layer, column, extent),
                Term::Boundary { conductance, stage, floor: NO_FLOOR, label }
                    if label == (Exchange::Storage as u8).into() =>
                {
                    self.store(cell, conductance, stage);
                }
                Term::Boundary { conductance, stage, floor, label } => {
                    self.boundaries.push(Boundary {
                        cell,
                        conductance,
                        stage,
                        floor,
                        exchange: label as u8,
                        system: 0,
                    });
                }
                Term::Face { beyond: Beyond::Entry(entry), extent, near, far, wall } => {
                    let (axis, other) = Some(ways[entry]).filter(|way| way.0 < 2)?;
                    let table = self.table(layer);
                    (table.extents[other], table.walls[axis][column.min(other)]) = (extent, wall);
                    (table.halves[axis][column], table.halves[axis][other]) = (near, far);
                }
                Term::Upstream { beyond: Beyond::Entry(entry), extent, .. } => {
                    (self.table(layer).extents[ways[entry].1], self.is_upstream) = (extent, true);
                }
                Term::Face { beyond: Beyond::Fixed(head), extent: Extent { bottom, thickness }, near, far, wall } => {
                    let own = Extent::of(row)?.thickness;
                    let conductance = 1.0 / (near / own + far / thickness + 2.0 * wall / (own + thickness));
                    self.fixed_faces.push(FixedFace { cell, head, bottom, thickness, conductance, near, far, wall });
                }
                Term::Upstream { beyond: Beyond::Fixed(head), extent: Extent { bottom, thickness }, conductance } => {
                    let (near, far, wall) = (1.0, 1.0, 0.0);
                    self.fixed_faces.push(FixedFace { cell, head, bottom, thickness, conductance, near, far, wall });
                    self.is_upstream = true;
                }
                Term::Store { extent, elastic, pores, past } => {
                    self.place(layer, column, extent);
                    self.store(cell, elastic, past);
                    self.table(layer).pores[column] = pores;
                }
                Term::Well { rate } => {
                    self.withdrawals.push(Withdrawal { cell, rate, exchange: Exchange::Wells as u8 })
                }
                Term::Evapotranspiration { rate, surface, depth } => {
                    self.evapotranspiration.push(Evapotranspiration { cell, rate, surface, depth });
                }
                Term::Support { conductance, level } => self.supports.push(Support { cell, conductance, level }),
                Term::Fall { .. } => return None,
            }
        }
        Some(())
    }

    fn place(&mut self, layer: usize, column: usize, extent: Extent) {
        self.table(layer).extents[column] = extent;
        if extent.bottom.is_finite() {
            self.roles[layer * self.columns.len() + column] = Role::Convertible as u8;
        }
    }

    fn store(&mut self, cell: u32, elastic: f64, datum: f64) {
        let [elastics, data] = self.stores.get_or_insert_with(|| [(); 2].map(|()| vec![0.0; self.roles.len()]));
        (elastics[cell as usize], data[cell as usize]) = (elastic, datum);
    }

    fn table(&mut self, layer: usize) -> &mut Table {
        let count = self.columns.len();
        self.tables[layer].get_or_insert_with(|| Table {
            extents: vec![Extent::new(f64::NEG_INFINITY, 1.0); count],
            halves: [(); 2].map(|()| vec![1.0; count]),
            walls: [(); 2].map(|()| vec![0.0; count]),
            pores: vec![0.0; count],
        })
    }

    fn finish(self) -> (Tile, Withdrawals) {
        let table = |(layer, table): (usize, Option<Table>)| {
            let Table { extents, halves, walls, pores } = table?;
            let [half_x, half_y] = halves.map(Into::into);
            let [wall_east, wall_south] =
                walls.map(|walls| if walls.iter().all(|&wall| wall == 0.0) { Slab::default() } else { walls.into() });
            let bottom = extents.iter().map(|extent| extent.bottom).collect();
            let thickness = extents.iter().map(|extent| extent.thickness).collect();
            let pores = if self.stores.is_some() { pores.into() } else { Slab::default() };
            Some(WaterTable { layer, bottom, thickness, half_x, half_y, wall_east, wall_south, pores })
        };
        let [east, south, below] = self.faces.map(Into::into);
        let tile = Tile {
            columns: self.columns,
            layers: self.tables.len(),
            roles: self.roles.into(),
            east,
            south,
            below,
            tables: self.tables.into_iter().enumerate().filter_map(table).collect(),
            is_upstream: self.is_upstream,
            held: self.held.into(),
            leaks: self.leaks.into(),
            boundaries: self.boundaries.into(),
            evapotranspiration: self.evapotranspiration.into(),
            supports: self.supports.into(),
            fixed_faces: self.fixed_faces.into(),
            storage: self.stores.map(|[elastic, datum]| Stores { elastic: elastic.into(), datum: datum.into() }),
            is_negated: self.is_negated,
            points: None,
        };
        (tile, self.withdrawals.into())
    }
}
