//! The arrays around one block, and the block that they make.

use std::collections::BTreeMap;

use bytes::Bytes;
use freewheel_model::{
    BlockId, Error, Grid, Layout, Patch, Result, Slab, Tile, TilePoints,
    groundwater::Balance,
    kind::{Terms, groundwater::Groundwater},
};

use crate::{Aquifer, Intake, active, intake::Role, invalid, store::Field};

/// A row, a column and a layer.
pub(crate) type Cell = [u32; 3];

pub struct Window<'a> {
    pub(crate) aquifer: &'a Aquifer,
    pub(crate) grid: Grid,
    layout: &'a Layout,
    points: TilePoints<'a>,
    /// The block's stored cells, and those that touch them.
    tile: Tile,
    pub(crate) fields: Fields,
    pub(crate) wells: BTreeMap<Cell, Vec<f64>>,
    pub(crate) duration: Option<f64>,
    /// The head of each stored row before a time step, unless it is the first.
    past: Option<Vec<f64>>,
}

/// Declares the variables of a window, each with the value that it has if the model lacks it.
macro_rules! fields {
    ($($name:ident = $absent:expr),+ $(,)?) => {
        pub(crate) struct Fields {
            $(pub $name: Field<4>),+
        }

        impl Fields {
            fn read(read: impl Fn(&str) -> Result<Option<Field<4>>>) -> Result<Self> {
                Ok(Self { $($name: read(stringify!($name))?.unwrap_or(Field::constant($absent))),+ })
            }
        }
    };
}

const NONE: f64 = f64::NAN;

fields! {
    top = NONE, bottom = NONE, k = NONE, k_vertical = NONE, active = 1.0, convertible = 0.0,
    initial_head = NONE, specific_storage = NONE, specific_yield = NONE,
    fixed_head = NONE, recharge = NONE, barrier_x = NONE, barrier_y = NONE,
    river_stage = NONE, river_conductance = NONE, river_bottom = NONE,
    drain_elevation = NONE, drain_conductance = NONE,
    general_head = NONE, general_head_conductance = NONE,
    evapotranspiration_rate = NONE, evapotranspiration_surface = NONE, evapotranspiration_depth = NONE,
}

impl<'a> Window<'a> {
    /// `past` has a head for each of the block's stored rows, if the layout is of a time step that follows another.
    pub fn read(aquifer: &'a Aquifer, layout: &'a Layout, block: BlockId, past: Option<Vec<f64>>) -> Result<Self> {
        let (grid, step) = (aquifer.grid(), layout.origin.as_ref().and_then(|origin| origin.step));
        let tile = aquifer.window_of(layout, block)?;
        let (duration, step) = (aquifer.duration(step)?, step.unwrap_or(0));
        let mut fields = Fields::read(|name| aquifer.field(name, &tile, step))?;
        if !aquifer.has("k_vertical") {
            fields.k_vertical = fields.k.clone();
        }
        let is_active = active::is_active(&fields.active, &tile);
        let wells = aquifer
            .wells_of(&aquifer.wells(step)?, layout, block, &tile, move |[y, x, layer]| is_active(y, x, layer))?;
        let points = active::points(layout, block, &fields.active, &tile)?;
        let window = Self { aquifer, grid, layout, points, tile, fields, wells, duration, past };
        let takes_part = |row, column| (0..grid.layers).any(|layer| window.is_active([row, column, layer]));
        aquifer.check_recharge(&window.tile, step, takes_part)?;
        window.check()?;
        Ok(window)
    }

    /// The block's rows as they are stored, and its right-hand side.
    pub fn stored(&self) -> Result<(Bytes, Slab<f64>)> {
        let mut intake = self.duration.is_none().then(|| Intake::new(self.points.stored(), self.grid.layers));
        let (patch, rhs) = self.assemble_telling(|cell, point, balance| {
            let Some(intake) = &mut intake else { return };
            intake.record(cell, point as u32, self.role(cell, balance), balance.unstressed(), balance.withdrawals());
        })?;
        Ok((intake.map_or_else(|| patch.encode(), |intake| intake.stored_with(&patch)), rhs))
    }

    /// The block's rows and its right-hand side.
    pub fn assemble(&self) -> Result<(Patch, Slab<f64>)> {
        self.assemble_telling(|_, _, _| {})
    }

    fn assemble_telling(&self, mut tell: impl FnMut(Cell, usize, &Balance)) -> Result<(Patch, Slab<f64>)> {
        let (mut balance, mut flaw) = (Balance::new(self.aquifer.formulation), Ok(()));
        let (mut rhs, mut starts, mut numbers) = (Vec::new(), vec![0], Vec::new());
        let patch = self.points.patch(|row, column, layer| {
            let mut stencil = [0.0; 7];
            if flaw.is_ok() {
                flaw = self.balance([row, column, layer], rhs.len(), &mut balance).map(|made| stencil = made);
            }
            tell([row, column, layer], rhs.len(), &balance);
            rhs.push(balance.write(&mut numbers));
            starts.push(numbers.len() as u64);
            stencil
        });
        flaw?;
        if self.layout.nonlinear.is_none() && !numbers.is_empty() {
            return Err(invalid!("the model has changed since it was loaded"));
        }
        let terms = Terms { kind: &Groundwater, starts: starts.into(), numbers: numbers.into() };
        Ok((Patch { terms: self.layout.nonlinear.is_some().then_some(terms), ..patch }, rhs.into()))
    }

    fn role(&self, cell: Cell, balance: &Balance) -> Role {
        if !balance.is_free() {
            Role::Fixed
        } else if balance.is_isolated() {
            Role::Isolated
        } else if self.at(&self.fields.convertible, cell) > 0.0 {
            Role::Convertible
        } else {
            Role::Confined
        }
    }

    #[inline]
    pub(crate) fn at(&self, field: &Field<4>, [row, column, layer]: Cell) -> f64 {
        let (row, column) = (row - self.tile.rows.start, column - self.tile.columns.start);
        field.at([row as usize, column as usize, layer as usize, 0])
    }

    pub(crate) fn is_active(&self, cell: Cell) -> bool {
        self.at(&self.fields.active, cell) > 0.0
    }

    /// `point` is the cell's place among the stored rows.
    pub(crate) fn past_head(&self, cell: Cell, point: usize) -> f64 {
        self.past.as_ref().map_or_else(|| self.at(&self.fields.initial_head, cell), |past| past[point])
    }

    /// The block's own cells, in order of unknown.
    pub(crate) fn own_cells(&self) -> impl Iterator<Item = Cell> {
        self.points.stored_cells().take(self.points.own_rows()).map(Cell::from)
    }

    pub(crate) fn refuse(&self, cell: Cell, claim: &str) -> Error {
        self.aquifer.refuse(cell, claim)
    }

    /// What a cell's neighbours rely on. Its own boundaries are checked as they are met.
    fn check(&self) -> Result<()> {
        for cell in cells(&self.tile, self.grid).filter(|&cell| self.is_active(cell)) {
            self.ground(cell).check().map_err(|flaw| self.refuse(cell, flaw))?;
            if [&self.fields.barrier_x, &self.fields.barrier_y].into_iter().any(|barrier| self.at(barrier, cell) < 0.0)
            {
                return Err(self.refuse(cell, "has a negative barrier"));
            }
        }
        Ok(())
    }
}

fn cells(tile: &Tile, grid: Grid) -> impl Iterator<Item = Cell> + use<> {
    tile.places().flat_map(move |(row, column)| (0..grid.layers).map(move |layer| [row, column, layer]))
}
