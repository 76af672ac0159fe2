//! A block of a layered aquifer: named arrays over its window, which holds its own cells, its overlap and a halo.
//!
//! A *column* is a place with an active cell. Columns are numbered row by row, and the cell in a layer of one is
//! `layer * columns + column`. So each layer is one run of every array, and kernels take their lanes across places. The large
//! arrays are [`Packed`], so a layer takes next to nothing where it is absent.
//!
//! A cell's equation is `losses(h) + withdrawals(h) = b`. The tile has what the losses need. The right-hand side `b` and the
//! [`Withdrawals`] are the *forcing*, which changes from job to job. [`Rows`] is the plain reading of all this, one cell at
//! a time, and says what each array means in [terms](crate::terms).

mod adjoint;
mod assembly;
pub mod balances;
mod check;
mod columns;
mod difference;
mod elasticity;
mod flows;
mod format;
mod links;
mod lists;
mod relisting;
mod rows;
mod runs;
mod stacks;

use std::ops::Range;

pub use adjoint::Adjoint;
pub use assembly::{At, Ground, Presence};
pub use columns::{Columns, NO_COLUMN};
pub use flows::Gain;
use freewheel_numerics::Slab;
pub use links::Links;
pub use lists::*;
pub use rows::{Equation, Rows};
pub use stacks::Stacks;

use crate::{
    Exchange, Packed, Reservoir,
    terms::{Extent, Term},
};

#[derive(Clone, Debug, Default, PartialEq)]
pub struct Tile {
    pub columns: Columns,
    /// Down to the deepest with an active cell.
    pub layers: usize,
    /// Each cell's [`Role`].
    pub roles: Slab<u8>,
    /// Each cell's conductance to the next along x, to the next along y, and to the nearest active cell beneath, with both wet
    /// through. It is 0 unless both heads are free, and one of the two has an equation here.
    pub east: Packed,
    pub south: Packed,
    pub below: Packed,
    /// One for each layer with a convertible cell, from the top down.
    pub tables: Vec<WaterTable>,
    /// Whether a side of a convertible cell is as wet as the cell with the higher head. If not, the wet parts conduct in series.
    pub is_upstream: bool,
    pub held: HeldCells,
    /// The boundaries of [linear](Role::Linear) cells. Each loses `conductance · h`, and `conductance · stage` is in `b`.
    pub leaks: Boundaries,
    /// Those of other cells. Each loses `conductance · (max(h, floor) − stage)`.
    pub boundaries: Boundaries,
    pub evapotranspiration: Evapotranspirations,
    pub supports: Supports,
    pub fixed_faces: FixedFaces,
    /// Present in a time step.
    pub storage: Option<Stores>,
    /// Only for a grid that came as a matrix: whether its rows and `b` have the opposite sign, as MODFLOW's do.
    pub is_negated: bool,
    /// Only for such a grid, if it has numbers of its own: each cell's point.
    pub points: Option<Slab<u32>>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
#[repr(u8)]
pub enum Role {
    Inactive,
    /// It is active, and its equation is in another tile only.
    Halo,
    /// Its head is given. It is among the [held](Tile::held) cells, and its neighbours have it as a boundary.
    Fixed,
    /// It is joined to nothing, and is held likewise.
    Isolated,
    /// It is confined, and all its flows are linear.
    Linear,
    /// It is confined, but has a boundary that switches or a convertible cell beside it.
    Confined,
    Convertible,
}

/// Where the cells of one layer lie, by column. A side follows the water table if either of its cells has a finite bottom.
#[derive(Clone, Debug, Default, PartialEq)]
pub struct WaterTable {
    pub layer: usize,
    /// −∞ unless the cell is convertible.
    pub bottom: Packed,
    /// This and the next two are positive, and are 1 where they do not matter.
    pub thickness: Packed,
    /// The resistance from the middle of a cell to a side, along x and along y, for a unit of wet thickness. Upstream
    /// weighting reads neither.
    pub half_x: Packed,
    pub half_y: Packed,
    /// Likewise that of a barrier in the side to the east, and to the south. Each is empty if it would be all 0.
    pub wall_east: Slab<f64>,
    pub wall_south: Slab<f64>,
    /// The specific yield times the area, over the time step. It is empty in a steady model.
    pub pores: Slab<f64>,
}

/// What each cell stores in one time step, for each unit of its duration.
#[derive(Clone, Debug, Default, PartialEq)]
pub struct Stores {
    /// The volume that it takes in for each unit by which its head rises, while it is wet through.
    pub elastic: Slab<f64>,
    /// A confined cell loses `elastic · (h − datum)`, and a convertible one what it holds less `datum`. A linear cell's is 0.
    pub datum: Slab<f64>,
}

impl Role {
    const ALL: [Self; 7] =
        [Self::Inactive, Self::Halo, Self::Fixed, Self::Isolated, Self::Linear, Self::Confined, Self::Convertible];

    #[inline(always)]
    pub fn of(number: u8) -> Self {
        Self::ALL[usize::from(number)]
    }

    /// Whether the cell's equation is a balance of flows.
    #[inline(always)]
    pub fn is_free(self) -> bool {
        self as u8 >= Self::Linear as u8
    }

    #[inline(always)]
    pub fn has_terms(self) -> bool {
        self as u8 >= Self::Confined as u8
    }
}

impl WaterTable {
    #[inline(always)]
    pub fn extent(&self, column: usize) -> Extent {
        Extent::new(self.bottom.at(column), self.thickness.at(column))
    }
}

impl Stores {
    /// That of a cell which has terms, and lies in this column of its layer's water table, if there is one.
    #[inline(always)]
    fn term(&self, cell: usize, table: Option<&WaterTable>, column: usize) -> Term {
        let (elastic, datum) = (self.elastic[cell], self.datum[cell]);
        match table.filter(|table| table.bottom.at(column) > f64::NEG_INFINITY) {
            Some(table) => {
                Term::Store { extent: table.extent(column), elastic, pores: table.pores[column], past: datum }
            }
            None => {
                let label = (Exchange::Storage as u8).into();
                Term::Boundary { conductance: elastic, stage: datum, floor: f64::NEG_INFINITY, label }
            }
        }
    }
}

impl Tile {
    /// The length of an array over cells.
    pub fn cells(&self) -> usize {
        self.layers * self.columns.len()
    }

    /// The cells of one layer.
    #[inline]
    pub fn layer(&self, layer: usize) -> Range<usize> {
        layer * self.columns.len()..(layer + 1) * self.columns.len()
    }

    #[inline(always)]
    pub fn role(&self, cell: usize) -> Role {
        Role::of(self.roles[cell])
    }

    /// A cell's layer and column.
    #[inline]
    pub fn locate(&self, cell: usize) -> [usize; 2] {
        [cell / self.columns.len(), cell % self.columns.len()]
    }

    /// The [point](Self::for_each_point) of one active cell.
    pub fn point(&self, cell: usize) -> u32 {
        let [_, column] = self.locate(cell);
        let above =
            self.roles[column..cell].iter().step_by(self.columns.len()).filter(|&&role| role != Role::Inactive as u8);
        self.points
            .as_ref()
            .map_or_else(|| self.columns.first_points[column] + above.count() as u32, |points| points[cell])
    }

    pub fn table(&self, layer: usize) -> Option<&WaterTable> {
        self.tables.iter().find(|table| table.layer == layer)
    }

    /// Calls `visit` with each active cell and its *point*: its place in the block's vectors, such as `b`, where the own
    /// cells come first and the halo last. The cells come in order.
    #[inline(always)]
    pub fn for_each_point(&self, mut visit: impl FnMut(usize, usize)) {
        let count = self.columns.len();
        self.for_each_active(
            #[inline(always)]
            |layer, column, point| visit(layer * count + column, point),
        );
    }

    /// The same, with each cell's layer and column.
    #[inline(always)]
    pub fn for_each_active(&self, mut visit: impl FnMut(usize, usize, usize)) {
        let (points, mut next) = (self.points.as_deref(), self.columns.first_points.to_vec());
        for layer in 0..self.layers {
            let cells = self.layer(layer);
            for (column, (&role, next)) in self.roles[cells.clone()].iter().zip(&mut next).enumerate() {
                if role != Role::Inactive as u8 {
                    visit(layer, column, points.map_or(*next, |points| points[cells.start + column]) as usize);
                    *next += 1;
                }
            }
        }
    }

    /// What stores a free cell's water, in a time step.
    #[inline]
    pub fn reservoir(&self, layer: usize, column: usize) -> Option<Reservoir> {
        let cell = layer * self.columns.len() + column;
        let elastic = self.storage.as_ref().filter(|_| self.role(cell).is_free())?.elastic[cell];
        let table = (self.role(cell) == Role::Convertible).then(|| self.table(layer)).flatten();
        Some(Reservoir { elastic, water_table: table.map(|table| (table.extent(column), table.pores[column])) })
    }

    /// A vector by points as an array over cells, with 0 where it has no value.
    pub fn by_cell(&self, by_point: &[f64]) -> Vec<f64> {
        let mut values = vec![0.0; self.cells()];
        self.for_each_point(|cell, point| values[cell] = by_point.get(point).copied().unwrap_or(0.0));
        values
    }

    /// The first so many points' values, from an array over cells.
    pub fn by_point(&self, by_cell: &[f64], points: usize) -> Vec<f64> {
        let mut values = vec![0.0; points];
        self.for_each_point(|cell, point| {
            if let Some(value) = values.get_mut(point) {
                *value = by_cell[cell];
            }
        });
        values
    }
}
