//! The arrays around one block, and the block that they make.

use std::collections::BTreeMap;

use bytes::Bytes;
use freewheel_model::{
    BlockId, DrainedPart, Grid, InitialHeads, Layout, Patch, Remedy, Result, Slab, TilePoints,
    groundwater::{
        IslandMark, IslandSearch, LoosePiece,
        tile::{Ground as _, Presence},
    },
};

use crate::{Aquifer, Intake, Night, active, ground::Ground};

/// A row, a column and a layer.
pub(crate) type Cell = [u32; 3];

pub struct Window<'a> {
    aquifer: &'a Aquifer,
    grid: Grid,
    layout: &'a Layout,
    block: BlockId,
    step: Option<u32>,
    points: TilePoints<'a>,
    ground: Ground<'a>,
}

/// A block as it is stored, and those of its pieces that may be parts of islands.
pub struct Stored {
    pub rows: Bytes,
    pub rhs: Bytes,
    pub loose_pieces: Vec<LoosePiece>,
    pub intake: Intake,
}

impl<'a> Window<'a> {
    /// A time step's equations start from the model's initial heads, so that steps can share their rows. An [`Intake`]
    /// makes the right-hand side that starts from any others.
    pub fn read(aquifer: &'a Aquifer, layout: &'a Layout, block: BlockId) -> Result<Self> {
        Self::of_step(aquifer, layout, block, layout.origin.as_ref().and_then(|origin| origin.step))
    }

    /// With the boundaries of any step, but as long as the layout's.
    pub(crate) fn of_step(aquifer: &'a Aquifer, layout: &'a Layout, block: BlockId, step: Option<u32>) -> Result<Self> {
        let (grid, tile) = (aquifer.grid(), aquifer.window_of(layout, block)?);
        let ground = Ground::read(aquifer, layout, &tile, step)?;
        Ok(Self {
            aquifer,
            grid,
            layout,
            block,
            step,
            points: active::points(layout, block, &ground.active, &tile)?,
            ground,
        })
    }

    /// `marks` are those of all the model's islands, which are known only once every block has been made without them.
    pub fn stored(&self, marks: &[IslandMark]) -> Result<Stored> {
        let (patch, intake, night) = self.parts()?;
        let (patch, loose_pieces) = self.marked(patch, &night, marks);
        Ok(Stored { rows: patch.encode(), rhs: intake.stored(&night), loose_pieces, intake })
    }

    /// Its rows with what sets the levels that nothing holds, and their loose pieces.
    pub(crate) fn marked(&self, patch: Patch, night: &Night, marks: &[IslandMark]) -> (Patch, Vec<LoosePiece>) {
        let search = IslandSearch::new(&patch);
        let own = self.layout.tile(self.block).expect("a block with a window is a tile").1;
        let loose_pieces = search.loose_pieces(own, night.rhs(), |cell| self.level_on_an_island(cell));
        let mut initial_heads = Vec::new();
        if self.layout.nonlinear.is_some() && self.ground.has_initial_heads() {
            // That of a cell with storage is never asked for, and would take room.
            initial_heads = self.initial_heads(&patch, |cell| !search.is_anchored(cell));
            initial_heads.truncate(patch.own_rows());
        }
        (Patch { remedy: self.remedy(&patch, marks, initial_heads), ..patch }, loose_pieces)
    }

    /// The block's rows and its right-hand side.
    pub fn assemble(&self) -> Result<(Patch, Slab<f64>)> {
        self.parts().map(|(patch, _, night)| (patch, night.rhs.into()))
    }

    /// With nothing withdrawn.
    pub(crate) fn rows(&self) -> Result<Patch> {
        self.points.aquifer(&self.ground, self.aquifer.formulation, |cell, flaw| self.aquifer.refuse(cell, flaw))
    }

    fn parts(&self) -> Result<(Patch, Intake, Night)> {
        let (Self { aquifer, layout, block, .. }, patch) = (self, self.rows()?);
        let (mut intake, step) = (Intake::of_tile(&patch).expect("it is a tile"), self.step.unwrap_or(0));
        let night = intake.night_in(layout, *block, aquifer, step, &aquifer.wells_to_load(step)?)?;
        let night = self.after_initial_heads(&patch, &intake, night);
        intake.pumps.clone_from(&night.pumps);
        Ok((patch.loaded_with(&night.pumps)?, intake, night))
    }

    /// With the water that is in storage at the start, if the model has any.
    pub(crate) fn after_initial_heads(&self, patch: &Patch, intake: &Intake, night: Night) -> Night {
        if patch.stored_tile().is_none_or(|(tile, _)| tile.storage.is_none()) {
            return night;
        }
        let past = self.initial_heads(patch, |_| true).into_iter().map(|it| if it.is_nan() { 0.0 } else { it });
        night.after_heads(intake, &Vec::from_iter(past)).expect("there is one for each stored row")
    }

    /// For each stored row. It is NaN where there is none, or where the tile's cell is not wanted.
    fn initial_heads(&self, patch: &Patch, is_wanted: impl Fn(usize) -> bool) -> Vec<f64> {
        let (tile, _) = patch.stored_tile().expect("it is a tile");
        let (places, mut heads) = (Vec::from_iter(tile.columns.places()), vec![f64::NAN; patch.stored_rows()]);
        tile.for_each_active(|layer, column, point| {
            if point < heads.len() && is_wanted(layer * places.len() + column) {
                let [row, x] = places[column];
                heads[point] = self.ground.initial_head([row, x, layer as u32]).unwrap_or(f64::NAN);
            }
        });
        heads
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
        let bottom = |cell| self.ground.dry_level(cell).unwrap_or(f64::MIN);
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
        let surface =
            || (0..=layer).map(|layer| [row, column, layer]).find(|&it| self.ground.presence(it) == Presence::Active);
        self.ground.initial_head(cell).unwrap_or_else(|| self.ground.top(surface().expect("the cell is active")))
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
