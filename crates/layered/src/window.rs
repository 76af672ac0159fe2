//! The arrays around one block, and the block that they make.

use std::collections::BTreeMap;

use bytes::Bytes;
use freewheel_model::{
    BlockId, DrainedPart, Error, Grid, InitialHeads, Layout, Patch, Remedy, Result, Slab, Stencil, Tile, TilePoints,
    groundwater::{Balance, Exchange, IslandMark, IslandSearch, LoosePiece},
    kind::{Folding, groundwater::Groundwater},
};

use crate::{Aquifer, Intake, active, budget::Sources, ground::Ground, intake::Role, invalid, store::Field};

/// A row, a column and a layer.
pub(crate) type Cell = [u32; 3];

pub struct Window<'a> {
    aquifer: &'a Aquifer,
    pub(crate) grid: Grid,
    layout: &'a Layout,
    points: TilePoints<'a>,
    own_tile: Tile,
    /// The block's stored cells, and those that touch them.
    tile: Tile,
    pub(crate) ground: Ground<'a>,
    pub(crate) fields: Fields,
    pub(crate) wells: BTreeMap<Cell, Vec<f64>>,
    pub(crate) duration: Option<f64>,
}

/// A block as it is stored, and those of its pieces that may be parts of islands.
pub struct Stored {
    pub rows: Bytes,
    pub rhs: Bytes,
    pub loose_pieces: Vec<LoosePiece>,
}

/// Declares the variables of a window besides its ground. One that the model lacks is `None`, and so costs a cell nothing.
macro_rules! fields {
    ($($name:ident),+ $(,)?) => {
        pub(crate) struct Fields {
            $(pub $name: Option<Field<4>>),+
        }

        impl Fields {
            fn read(read: impl Fn(&str) -> Result<Option<Field<4>>>) -> Result<Self> {
                Ok(Self { $($name: read(stringify!($name))?),+ })
            }
        }
    };
}

fields! {
    initial_head, specific_storage, specific_yield, recharge, barrier_x, barrier_y,
    river_stage, river_conductance, river_bottom, drain_elevation, drain_conductance, general_head, general_head_conductance,
    evapotranspiration_rate, evapotranspiration_surface, evapotranspiration_depth,
}

impl<'a> Window<'a> {
    /// A time step's equations start from the model's initial heads, so that steps can share their rows. An [`Intake`]
    /// makes the right-hand side that starts from any others.
    pub fn read(aquifer: &'a Aquifer, layout: &'a Layout, block: BlockId) -> Result<Self> {
        let (grid, step) = (aquifer.grid(), layout.origin.as_ref().and_then(|origin| origin.step));
        let tile = aquifer.window_of(layout, block)?;
        let (duration, step) = (aquifer.duration(step)?, step.unwrap_or(0));
        let active = aquifer.mask(&tile)?;
        let (ground, fields) = (
            Ground::read(aquifer, layout, &tile, step, &active)?,
            Fields::read(|name| aquifer.field(name, &tile, step))?,
        );
        let wells = aquifer.wells_of(&aquifer.wells(step)?, layout, block, &tile, |cell| ground.at(cell).is_some())?;
        let points = active::points(layout, block, &active, &tile)?;
        let own_tile = layout.tile(block).expect("a block with a window is a tile").1.clone();
        let window = Self { aquifer, grid, layout, points, own_tile, tile, ground, fields, wells, duration };
        let takes_part = |row, column| (0..grid.layers).any(|layer| window.is_active([row, column, layer]));
        aquifer.check_recharge(&window.tile, step, takes_part)?;
        window.check_barriers()?;
        Ok(window)
    }

    /// `marks` are those of all the model's islands, which are known only once every block has been made without them.
    pub fn stored(&self, marks: &[IslandMark]) -> Result<Stored> {
        let (mut intake, mut sources) = (Intake::new(&self.points, self.grid.layers), Sources::default());
        let mut search = IslandSearch::new(self.own_tile.clone(), self.grid.layers);
        let may_be_free = self.layout.nonlinear.is_some() && self.fields.initial_head.is_some();
        let mut initial_heads = Vec::new();
        let (patch, rhs) = self.assemble_telling(|cell, point, stencil, balance| {
            let (mut rest, is_own) = (balance.unstressed(), point < intake.own_rows);
            if is_own {
                search.meet(cell, stencil, balance, || self.level_on_an_island(cell));
                if may_be_free {
                    // That of a cell with storage is never asked for, and would take room.
                    initial_heads.push(self.initial_head(cell).filter(|_| !balance.is_anchored()).unwrap_or(f64::NAN));
                }
            }
            if self.duration.is_some() {
                let reservoir = balance.reservoir();
                let held = reservoir.map_or(0.0, |reservoir| reservoir.holds(self.at(&self.fields.initial_head, cell)));
                rest -= held;
                sources.held.extend(is_own.then_some(held));
                intake.reservoirs.push(reservoir.unwrap_or_default());
            }
            for &(exchange, rate) in balance.sources() {
                // The only other source is evapotranspiration at a rate of 0.
                if is_own && matches!(exchange, Exchange::Recharge | Exchange::Wells) {
                    sources.given.include(exchange, rate);
                }
            }
            intake.record(cell, point as u32, self.role(cell, balance), rest, balance);
        })?;
        Ok(Stored {
            rows: intake.stored_with(&Patch { remedy: self.remedy(&patch, marks, initial_heads), ..patch }),
            rhs: sources.stored_with(&rhs),
            loose_pieces: search.loose_pieces(),
        })
    }

    /// A block that no island [meets](IslandMark::meets) has the same one with the marks as without.
    fn remedy(&self, patch: &Patch, marks: &[IslandMark], mut initial_heads: Vec<f64>) -> Option<Remedy> {
        if marks.is_empty() {
            return Remedy { initial_heads: InitialHeads::new(initial_heads), ..Remedy::default() }.if_needed();
        }
        let cells = || (0..).zip(self.points.stored_cells().map(Cell::from));
        let pins = BTreeMap::from_iter(marks.iter().filter_map(|mark| Some((mark.pin?, mark))));
        let here = Vec::from_iter(cells().filter_map(|(point, cell)| Some((point, cell, *pins.get(&cell)?))));
        let seeds = (1..).zip(marks).flat_map(|(island, mark)| mark.seeds.iter().map(move |&seed| (seed, island)));
        let seeds = BTreeMap::from_iter(seeds);
        let own_seeds = cells().take(patch.own_rows()).filter_map(|(point, cell)| Some((point, *seeds.get(&cell)?)));
        let islands = flood(patch, own_seeds.collect());
        if self.layout.nonlinear.is_some() && !islands.is_empty() {
            initial_heads.resize(islands.len(), f64::NAN);
            for ((point, cell), _) in cells().zip(&islands).filter(|&(_, &island)| island > 0) {
                initial_heads[point as usize] = self.level_on_an_island(cell);
            }
        }
        let bottom = |cell| self.ground.at(cell).filter(|it| it.is_convertible).map_or(f64::MIN, |it| it.bottom);
        let remedy = Remedy {
            pins: here.iter().map(|&(point, ..)| point).collect(),
            levels: here
                .iter()
                .map(|&(_, cell, mark)| {
                    mark.drained_level().unwrap_or_else(|| self.level_on_an_island(cell).max(bottom(cell)))
                })
                .collect(),
            parts: here.iter().map(|(.., mark)| mark.part(self.grid)).collect(),
            drained: DrainedPart::all(&islands, |island| marks[island as usize - 1].drained_level()),
            islands: islands.into(),
            initial_heads: InitialHeads::new(initial_heads),
            ..Remedy::default()
        };
        remedy.if_needed()
    }

    /// A cell's initial head, or with none the top of its column.
    fn level_on_an_island(&self, cell @ [row, column, layer]: Cell) -> f64 {
        let top = || (0..=layer).find_map(|layer| Some(self.ground.at([row, column, layer])?.top));
        self.initial_head(cell).or_else(top).expect("the cell is active")
    }

    pub(crate) fn initial_head(&self, cell: Cell) -> Option<f64> {
        Some(self.at(&self.fields.initial_head, cell)).filter(|head| head.is_finite())
    }

    /// The block's rows and its right-hand side.
    pub fn assemble(&self) -> Result<(Patch, Slab<f64>)> {
        self.assemble_telling(|_, _, _, _| {})
    }

    fn assemble_telling(&self, mut tell: impl FnMut(Cell, usize, &Stencil, &Balance)) -> Result<(Patch, Slab<f64>)> {
        let (mut balance, mut flaw) = (Balance::new(self.aquifer.formulation), Ok(()));
        let rows = self.points.stored_rows();
        let (mut rhs, mut terms) = (Vec::with_capacity(rows), Folding::new(&Groundwater, rows));
        let patch = self.points.patch(|row, column, layer| {
            let mut stencil = [0.0; 7];
            if flaw.is_ok() {
                flaw = self.balance([row, column, layer], &mut balance).map(|made| stencil = made);
            }
            tell([row, column, layer], rhs.len(), &stencil, &balance);
            rhs.push(terms.push(|numbers| balance.write(numbers)));
            stencil
        });
        flaw?;
        if self.layout.nonlinear.is_none() && !terms.is_linear() {
            return Err(invalid!("the model has changed since it was loaded"));
        }
        Ok((Patch { terms: self.layout.nonlinear.is_some().then(|| terms.finish()), ..patch }, rhs.into()))
    }

    fn role(&self, cell: Cell, balance: &Balance) -> Role {
        if !balance.is_free() {
            Role::Fixed
        } else if balance.is_isolated() {
            Role::Isolated
        } else if self.ground.at(cell).is_some_and(|cell| cell.is_convertible) {
            Role::Convertible
        } else {
            Role::Confined
        }
    }

    /// NaN if the model lacks the variable.
    #[inline(always)]
    pub(crate) fn at(&self, field: &Option<Field<4>>, [row, column, layer]: Cell) -> f64 {
        let (row, column) = (row - self.tile.rows.start, column - self.tile.columns.start);
        field.as_ref().map_or(f64::NAN, |field| field.at([row as usize, column as usize, layer as usize, 0]))
    }

    #[inline]
    pub(crate) fn is_active(&self, cell: Cell) -> bool {
        self.ground.at(cell).is_some()
    }

    pub(crate) fn refuse(&self, cell: Cell, claim: &str) -> Error {
        self.aquifer.refuse(cell, claim)
    }

    fn check_barriers(&self) -> Result<()> {
        for barriers in [&self.fields.barrier_x, &self.fields.barrier_y].into_iter().filter(|it| it.is_some()) {
            let negative =
                cells(&self.tile, self.grid).find(|&cell| self.at(barriers, cell) < 0.0 && self.is_active(cell));
            negative.map_or(Ok(()), |cell| Err(self.refuse(cell, "has a negative barrier")))?;
        }
        Ok(())
    }
}

/// Gives each own row the label of the seed that it is joined to, or 0. With no seeds there are no labels.
fn flood(patch: &Patch, mut seeds: Vec<(u32, u32)>) -> Vec<u32> {
    let mut labels = vec![0; if seeds.is_empty() { 0 } else { patch.own_rows() }];
    let mut rows = patch.cursor();
    while let Some((point, label)) = seeds.pop() {
        if let Some(own @ 0) = labels.get_mut(point as usize) {
            *own = label;
            seeds.extend(rows.row(point as usize).0.iter().map(|&other| (other, label)));
        }
    }
    labels
}

fn cells(tile: &Tile, grid: Grid) -> impl Iterator<Item = Cell> + use<> {
    tile.places().flat_map(move |(row, column)| (0..grid.layers).map(move |layer| [row, column, layer]))
}
