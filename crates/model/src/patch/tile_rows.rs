//! A patch whose equations are the [`Tile`] of an aquifer, read by points as any other patch is.

use std::{
    ops::Range,
    sync::{Arc, OnceLock},
};

use freewheel_groundwater::{
    Exchange, Tile,
    scan::Beside,
    terms::Groundwater,
    tile::{Boundary, Equation, NO_COLUMN, Role, Rows, Withdrawal, Withdrawals},
};

use super::{
    Sparse,
    stencils::{Stack, Stencils},
};
use crate::{
    Entries, Grid, Ids, Patch, Pump,
    error::{ensure, invalid},
    kind::{Listed, Numbers, Terms},
};

#[derive(Debug)]
pub struct TileRows {
    pub(crate) tile: Arc<Tile>,
    pub(crate) withdrawals: Withdrawals,
    pub(crate) points: Arc<Points>,
    pub(super) is_linear: bool,
    /// A bit for each point, which is set if it has terms.
    nonlinear: OnceLock<Vec<u64>>,
    pub(super) expansion: OnceLock<Sparse>,
    pub(crate) listed: OnceLock<Listed>,
}

/// Which cell each point is. That takes a few numbers a column, and none a cell.
#[derive(Debug)]
pub(crate) struct Points {
    pub grid: Grid,
    /// Only its columns and its active cells count.
    tile: Arc<Tile>,
    /// The columns in order of points.
    order: Vec<u32>,
    /// How many points have rows, and how many there are.
    pub rows: u32,
    pub count: u32,
    beside: OnceLock<Arc<Beside>>,
}

impl Points {
    /// The place in `order` of a point's column.
    fn rank(&self, point: u32) -> usize {
        let first_points = &*self.tile.columns.first_points;
        self.order.partition_point(|&column| first_points[column as usize] <= point) - 1
    }

    fn active_layers(&self, column: usize) -> impl Iterator<Item = usize> {
        let roles = self.tile.roles[column..].iter().step_by(self.tile.columns.len());
        roles.enumerate().filter(|&(_, &role)| role != Role::Inactive as u8).map(|(layer, _)| layer)
    }

    /// A point's layer and column.
    pub fn locate(&self, point: u32) -> (usize, usize) {
        let column = self.order[self.rank(point)] as usize;
        let down = point - self.tile.columns.first_points[column];
        (self.active_layers(column).nth(down as usize).expect("there is such a point"), column)
    }

    pub fn cell(&self, point: u32) -> u32 {
        let (layer, column) = self.locate(point);
        (layer * self.tile.columns.len() + column) as u32
    }

    pub fn id(&self, point: u32) -> u64 {
        let (layer, column) = self.locate(point);
        let [row, x] = self.tile.columns.place(column);
        self.grid.top(row, x) + layer as u64
    }

    pub fn of_id(&self, id: u64) -> Option<usize> {
        let (tile, (row, x, layer)) = (&self.tile, self.grid.cell(id));
        let cell = layer as usize * tile.columns.len() + tile.columns.at([row, x])?;
        (*tile.roles.get(cell)? != Role::Inactive as u8).then(|| tile.point(cell) as usize)
    }

    pub fn ids(&self) -> Vec<u64> {
        let (tile, mut ids) = (&self.tile, vec![0; self.count as usize]);
        let tops = Vec::from_iter(tile.columns.places().map(|[row, x]| self.grid.top(row, x)));
        tile.for_each_active(|layer, column, point| ids[point] = tops[column] + layer as u64);
        ids
    }

    /// The row, the x and the points of each column in turn.
    pub fn places(&self) -> impl Iterator<Item = ([u32; 2], Range<u32>)> {
        let (places, first_points) = (Vec::from_iter(self.tile.columns.places()), &*self.tile.columns.first_points);
        let ends = self.order[1..].iter().map(|&next| first_points[next as usize]).chain([self.count]);
        self.order
            .iter()
            .zip(ends)
            .map(move |(&column, end)| (places[column as usize], first_points[column as usize]..end))
    }

    pub fn beside(&self) -> &Arc<Beside> {
        self.beside.get_or_init(|| Beside::new(&self.tile.columns).into())
    }
}

impl TileRows {
    /// Of a tile of this grid, which has so many points `within` each distance, and its columns in this order of them.
    pub(super) fn open(
        (tile, order): (Tile, Vec<u32>),
        withdrawals: Withdrawals,
        grid: Grid,
        within: &[u32],
    ) -> Result<Self, &'static str> {
        let tile = Arc::new(tile);
        tile.check_withdrawals(&withdrawals)?;
        let is_inside = grid.cells() <= crate::Layout::MAX_UNKNOWNS
            && tile.layers <= grid.layers as usize
            && tile.columns.rows().end <= grid.rows
            && tile.columns.x.iter().all(|&x| x < grid.columns);
        is_inside.then_some(()).ok_or("its cells are outside its grid")?;
        let (rows, count) = (within[within.len() - 2], within[within.len() - 1]);
        let points = Points { grid, tile: tile.clone(), order, rows, count, beside: OnceLock::new() };
        Ok(Self::new(tile, withdrawals, points.into()))
    }

    fn new(tile: Arc<Tile>, withdrawals: Withdrawals, points: Arc<Points>) -> Self {
        let (nonlinear, expansion, listed) = Default::default();
        let is_linear = tile.roles.iter().fold(0, |most, &role| role.max(most)) < Role::Confined as u8;
        Self { tile, withdrawals, points, is_linear, nonlinear, expansion, listed }
    }

    pub(crate) fn cursor(&self) -> TileCursor<'_> {
        TileCursor {
            points: &self.points,
            roles: &self.tile.roles,
            first_points: &self.tile.columns.first_points,
            beside: self.points.beside(),
            rows: Rows::new(&self.tile, self.points.beside(), &self.withdrawals),
            rank: 0,
            first: 0,
            cells: Vec::new(),
            read: (0, Equation::default()),
            columns: [0; 7],
            terms: Vec::new(),
        }
    }

    #[inline]
    pub(crate) fn has_terms(&self, point: usize) -> bool {
        let bits = self.nonlinear.get_or_init(|| {
            let mut bits = vec![0; (self.points.count as usize).div_ceil(64)];
            let roles = &*self.tile.roles;
            self.tile.for_each_point(|cell, point| {
                bits[point / 64] |= u64::from(roles[cell] >= Role::Confined as u8) << (point % 64)
            });
            bits
        });
        bits[point / 64] >> (point % 64) & 1 == 1
    }

    /// In order of points.
    pub(crate) fn pumps(&self) -> Vec<Pump> {
        let pump = |it: Withdrawal| {
            (self.tile.point(it.cell as usize), Exchange::of(it.exchange).expect("it was checked"), it.rate)
        };
        let mut pumps = Vec::from_iter(self.withdrawals.iter().map(pump));
        pumps.sort_by_key(|pump| pump.0);
        pumps
    }

    /// `None` unless they are all rates from its water tables.
    pub(crate) fn with_pumps(&self, pumps: &[Pump]) -> Option<Self> {
        let withdrawal = |&(point, exchange, rate): &Pump| {
            (point < self.points.rows).then(|| Withdrawal {
                cell: self.points.cell(point),
                rate,
                exchange: exchange as u8,
            })
        };
        let withdrawals = Withdrawals::from(pumps.iter().map(withdrawal).collect::<Option<Vec<_>>>()?).unpacked();
        self.tile.check_withdrawals(&withdrawals).ok()?;
        Some(Self::new(self.tile.clone(), withdrawals, self.points.clone()))
    }

    pub(super) fn with_tile(&self, tile: Arc<Tile>) -> Self {
        Self::new(tile, Withdrawals::default(), self.points.clone())
    }

    /// With a general head in each of some rows, which is as strong as the row's diagonal. One with a stage gives the row terms.
    pub(super) fn with_general_heads(&self, rows: impl Iterator<Item = (u32, Option<f64>)>) -> Self {
        let (mut cursor, mut tile) = (self.cursor(), Tile::clone(&self.tile));
        let (mut held, mut roles) = (Vec::from_iter(tile.held.iter()), None::<Vec<u8>>);
        let (mut leaks, mut boundaries) = (Vec::from_iter(tile.leaks.iter()), Vec::new());
        for (point, stage) in rows {
            let (cell, conductance, floor) = (self.points.cell(point), cursor.diagonal(point), f64::NEG_INFINITY);
            let exchange = Exchange::FixedHeads as u8;
            let boundary = Boundary { cell, conductance, stage: stage.unwrap_or(0.0), floor, exchange, system: 0 };
            match (stage, tile.role(cell as usize)) {
                (_, Role::Confined | Role::Convertible) => boundaries.push(boundary),
                (None, Role::Linear) => leaks.push(boundary),
                (None, _) => held.iter_mut().filter(|it| it.cell == cell).for_each(|it| it.weight *= 2.0),
                (Some(_), _) => {
                    roles.get_or_insert_with(|| tile.roles.to_vec())[cell as usize] = Role::Confined as u8;
                    boundaries.push(boundary);
                }
            }
        }
        if let Some(roles) = roles {
            held.retain(|it| roles[it.cell as usize] != Role::Confined as u8);
            // Their stages stay in the right-hand side.
            let moved = leaks.extract_if(.., |it| roles[it.cell as usize] == Role::Confined as u8);
            boundaries.extend(moved.map(|leak| Boundary { stage: 0.0, ..leak }));
            tile.roles = roles.into();
        }
        if !boundaries.is_empty() {
            tile.boundaries = Vec::from_iter(tile.boundaries.iter().chain(boundaries)).into();
        }
        (tile.held, tile.leaks) = (held.into(), leaks.into());
        Self::new(tile.into(), self.withdrawals.clone(), self.points.clone())
    }

    /// About the sum of the squares of the entries in each `group` of the own rows. A column counts whole in each that it meets.
    pub(super) fn squares(&self, own_rows: usize, group: usize) -> Vec<f64> {
        let (of_columns, first_points) = (self.tile.squares_by_column(), &*self.tile.columns.first_points);
        let columns = self.points.order.iter().map(|&it| (first_points[it as usize] as usize, of_columns[it as usize]));
        let (mut columns, mut last) = (columns.peekable(), 0.0);
        let sum = |first: usize| {
            let mut sum = if columns.peek().is_some_and(|&(point, _)| point == first) { 0.0 } else { last };
            while let Some((_, square)) = columns.next_if(|&(point, _)| point < own_rows.min(first + group)) {
                (sum, last) = (sum + square, square);
            }
            sum
        };
        (0..own_rows).step_by(group).map(sum).collect()
    }

    pub(super) fn expand(&self) -> Sparse {
        let (mut cursor, most) = (self.cursor(), 7 * self.points.rows as usize);
        let (mut starts, mut columns, mut values) = (vec![0], Vec::with_capacity(most), Vec::with_capacity(most));
        for point in 0..self.points.rows {
            let row = cursor.row(point);
            columns.extend_from_slice(row.0);
            values.extend_from_slice(row.1);
            starts.push(columns.len() as u32);
        }
        Sparse { starts: starts.into(), columns: columns.into(), values: values.into() }
    }

    /// The same cells as the stencils of a matrix, with other values in the place of those of the expanded rows.
    pub(super) fn with_values(&self, values: &[f64]) -> Option<Stencils> {
        let (points, mut ranks) = (&self.points, vec![0; self.points.order.len()]);
        (points.grid.layers <= Stack::MOST_LAYERS).then_some(())?;
        (0..).zip(&points.order).for_each(|(rank, &column)| ranks[column as usize] = rank);
        let stack = |(&column, ([row, x], cells)): (&u32, ([u32; 2], Range<u32>))| Stack {
            top: points.grid.top(row, x),
            layers: points.active_layers(column as usize).fold(0, |bits, layer| bits | 1 << layer),
            points: [cells.start, cells.end],
            beside: points
                .beside()
                .of(column as usize)
                .map(|other| ranks.get(other as usize).copied().unwrap_or(other)),
        };
        let (mut cursor, mut values) = (self.cursor(), values.iter());
        let stencil = |point| {
            let mut stencil = [0.0; 7];
            cursor.row(point);
            cursor
                .read
                .1
                .faces()
                .iter()
                .zip(&mut values)
                .for_each(|(&face, &value)| stencil[usize::from(face)] = value);
            stencil
        };
        Stencils::fold(points.order.iter().zip(points.places()).map(stack).collect(), (0..points.rows).map(stencil))
            .ok()
    }
}

pub struct TileCursor<'a> {
    points: &'a Points,
    roles: &'a [u8],
    first_points: &'a [u32],
    beside: &'a Beside,
    rows: Rows<'a>,
    /// The column that was last read, as its place in order of points, and its first point.
    rank: usize,
    first: u32,
    /// For each of its points, the layer, and the points that lie to the north, west, east and south if any do.
    cells: Vec<(u32, [u32; 4])>,
    /// The row that was last read, after its layer.
    read: (usize, Equation),
    columns: [u32; 7],
    terms: Vec<f64>,
}

impl TileCursor<'_> {
    #[inline]
    pub(super) fn row(&mut self, point: u32) -> (&[u32], &[f64]) {
        if point.wrapping_sub(self.first) as usize >= self.cells.len() {
            self.seek(point);
        }
        let (layer, [north, west, east, south]) = self.cells[(point - self.first) as usize];
        self.read = (layer as usize, self.rows.equation(layer as usize, self.points.order[self.rank] as usize));
        let (row, across) = (&self.read.1, [north, west, point.wrapping_sub(1), point, point + 1, east, south]);
        self.columns.iter_mut().zip(row.faces()).for_each(|(column, &face)| *column = across[usize::from(face)]);
        (&self.columns[..row.entries().len()], row.entries())
    }

    /// The same, and the numbers of its terms.
    #[inline]
    pub(crate) fn row_with_terms(&mut self, point: u32) -> (&[u32], &[f64], &[f64]) {
        self.row(point);
        let ((layer, row), column) = (&self.read, self.points.order[self.rank] as usize);
        self.terms.clear();
        if self.roles[layer * self.beside.count() + column] >= Role::Confined as u8 {
            self.rows.terms(*layer, column, row, |term| term.write(&mut self.terms));
        }
        (&self.columns[..row.entries().len()], row.entries(), &self.terms)
    }

    pub(super) fn diagonal(&mut self, point: u32) -> f64 {
        self.row(point);
        self.read.1.entries()[self.read.1.own]
    }

    fn seek(&mut self, point: u32) {
        let is_next = !self.cells.is_empty() && point - self.first.min(point) == self.cells.len() as u32;
        self.rank = if is_next { self.rank + 1 } else { self.points.rank(point) };
        let (column, count) = (self.points.order[self.rank] as usize, self.beside.count());
        let sides = self.beside.of(column).map(|other| if other == NO_COLUMN { column } else { other as usize });
        let mut across = sides.map(|other| self.first_points[other]);
        self.first = self.first_points[column];
        self.cells.clear();
        for (layer, roles) in (0..).zip(self.roles.chunks_exact(count)) {
            if roles[column] != Role::Inactive as u8 {
                self.cells.push((layer, across));
            }
            across = std::array::from_fn(|side| across[side] + u32::from(roles[sides[side]] != Role::Inactive as u8));
        }
    }
}

impl Patch {
    /// The ids, the entries and the terms that a tile gives a patch, once `order` has checked it.
    pub(super) fn parts_of_tile(
        tile: Tile,
        order: fn(&Tile, &[u32]) -> Result<Vec<u32>, &'static str>,
        withdrawals: Withdrawals,
        grid: Grid,
        within: &[u32],
        is_nonlinear: bool,
    ) -> crate::Result<(Ids, Entries, Option<Terms>)> {
        let rows = Arc::new(
            order(&tile, within)
                .and_then(|order| TileRows::open((tile, order), withdrawals, grid, within))
                .map_err(|flaw| invalid!("{flaw}"))?,
        );
        ensure!(is_nonlinear || rows.is_linear, "the model has changed since it was loaded");
        let terms = is_nonlinear.then(|| Terms { kind: &Groundwater, numbers: Numbers::Tile(rows.clone()) });
        Ok((Ids::of_tile(rows.points.clone()), Entries::Tile(rows), terms))
    }
}
