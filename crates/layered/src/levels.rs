//! What sets the level of a block's water where no boundary does: its initial heads, and the pins of its islands.

use std::{cell::OnceCell, collections::BTreeMap};

use freewheel_model::{
    DrainedPart, Error, InitialHeads, Layout, Patch, Remedy, Result, Tile,
    groundwater::{IslandMark, IslandSearch, LoosePiece, tile::Role},
};

use crate::{Aquifer, Intake, Night, store::Compact, window::Cell};

/// The variables that [`Levels`] are found from.
pub(crate) const VARIABLES: [&str; 3] = ["initial_head", "top", "bottom"];

/// Of a block's window. Most blocks need none of the arrays, so each is read when it is first asked for.
pub(crate) struct Levels<'a> {
    pub aquifer: &'a Aquifer,
    pub layout: &'a Layout,
    pub window: Tile,
    pub fields: [OnceCell<Option<Compact<4>>>; 3],
    /// Why one of them could not be read.
    pub flaw: OnceCell<Error>,
}

impl Levels<'_> {
    /// Of one of the [`VARIABLES`]. NaN if there is none.
    #[inline]
    fn at(&self, variable: usize, [row, column, layer]: Cell) -> f64 {
        let read = || self.aquifer.field(VARIABLES[variable], &self.window, 0);
        let field = self.fields[variable].get_or_init(|| read().map_err(|it| _ = self.flaw.set(it)).ok().flatten());
        let index = [row - self.window.rows.start, column - self.window.columns.start, layer, 0];
        field.as_ref().map_or(f64::NAN, |field| field.at(index.map(|it| it as usize)))
    }

    #[inline]
    pub fn initial_head(&self, cell: Cell) -> Option<f64> {
        Some(self.at(0, cell)).filter(|head| head.is_finite())
    }

    /// Unless something that it was found from could not be read.
    fn vouch<T>(&mut self, found: T) -> Result<T> {
        self.flaw.take().map_or(Ok(found), Err)
    }

    /// A block's rows with what sets the levels that nothing holds, and their loose pieces.
    pub fn marked(mut self, patch: Patch, night: &Night, marks: &[IslandMark]) -> Result<(Patch, Vec<LoosePiece>)> {
        let search = IslandSearch::new(&patch);
        let own = self.layout.tile(patch.block).expect("a block with a window is a tile").1;
        let loose_pieces = search.loose_pieces(own, night.rhs(), |cell| self.on_an_island(&patch, cell));
        let mut initial_heads = Vec::new();
        if self.layout.nonlinear.is_some() && self.aquifer.has("initial_head") {
            // That of a cell with storage is never asked for, and would take room.
            initial_heads = self.initial_heads(&patch, |cell| !search.is_anchored(cell));
            initial_heads.truncate(patch.own_rows());
        }
        let remedy = self.remedy(&patch, marks, initial_heads);
        self.vouch((Patch { remedy, ..patch }, loose_pieces))
    }

    /// With the water that is in storage at the start, if the model has any.
    pub fn after_initial_heads(&mut self, patch: &Patch, intake: &Intake, night: Night) -> Result<Night> {
        if patch.stored_tile().is_none_or(|(tile, _)| tile.storage.is_none()) {
            return Ok(night);
        }
        let past = self.initial_heads(patch, |_| true).into_iter().map(|it| if it.is_nan() { 0.0 } else { it });
        self.vouch(night.after_heads(intake, &Vec::from_iter(past)).expect("there is one for each stored row"))
    }

    /// For each stored row. It is NaN where there is none, or where the tile's cell is not wanted.
    fn initial_heads(&self, patch: &Patch, is_wanted: impl Fn(usize) -> bool) -> Vec<f64> {
        let mut heads = vec![f64::NAN; patch.stored_rows()];
        for_each_stored(patch, |point, index, cell| {
            if is_wanted(index) {
                heads[point] = self.initial_head(cell).unwrap_or(f64::NAN);
            }
        });
        heads
    }

    /// A block that no island [meets](IslandMark::meets) has the same one with the marks as without.
    fn remedy(&self, patch: &Patch, marks: &[IslandMark], mut initial_heads: Vec<f64>) -> Option<Remedy> {
        if marks.is_empty() {
            return Remedy { initial_heads: InitialHeads::new(initial_heads), ..Remedy::default() }.if_needed();
        }
        let mut cells = vec![[0; 3]; patch.stored_rows()];
        for_each_stored(patch, |point, _, cell| cells[point] = cell);
        let cells = || (0..).zip(cells.iter().copied());
        let pins = BTreeMap::from_iter(marks.iter().filter_map(|mark| Some((mark.pin?, mark))));
        let here = Vec::from_iter(cells().filter_map(|(point, cell)| Some((point, cell, *pins.get(&cell)?))));
        let seeds = (1..).zip(marks).flat_map(|(island, mark)| mark.seeds.iter().map(move |&seed| (seed, island)));
        let seeds = BTreeMap::from_iter(seeds);
        let own_seeds = cells().take(patch.own_rows()).filter_map(|(point, cell)| Some((point, *seeds.get(&cell)?)));
        let islands = flood(patch, own_seeds.collect());
        if self.layout.nonlinear.is_some() && !islands.is_empty() {
            initial_heads.resize(islands.len(), f64::NAN);
            for ((point, cell), _) in cells().zip(&islands).filter(|&(_, &island)| island > 0) {
                initial_heads[point as usize] = self.on_an_island(patch, cell);
            }
        }
        let (tile, _) = patch.stored_tile().expect("it is a tile");
        let bottom = |[row, x, layer]: Cell| {
            let bottom = tile.table(layer as usize).zip(tile.columns.at([row, x])).map(|(it, at)| it.bottom.at(at));
            bottom.filter(|it| it.is_finite()).unwrap_or(f64::MIN)
        };
        let level = |&(_, cell, mark): &(_, _, &IslandMark)| {
            mark.drained_level().unwrap_or_else(|| self.on_an_island(patch, cell).max(bottom(cell)))
        };
        let remedy = Remedy {
            pins: here.iter().map(|&(point, ..)| point).collect(),
            levels: here.iter().map(level).collect(),
            parts: here.iter().map(|(.., mark)| mark.part(self.aquifer.grid())).collect(),
            drained: DrainedPart::all(&islands, |island| marks[island as usize - 1].drained_level()),
            islands: islands.into(),
            initial_heads: InitialHeads::new(initial_heads),
            ..Remedy::default()
        };
        remedy.if_needed()
    }

    /// A cell's initial head, or with none the top of its column.
    fn on_an_island(&self, patch: &Patch, cell @ [row, x, layer]: Cell) -> f64 {
        self.initial_head(cell).unwrap_or_else(|| {
            let (tile, _) = patch.stored_tile().expect("it is a tile");
            let column = tile.columns.at([row, x]).expect("the cell is active");
            let is_active = |&it: &u32| tile.role(tile.layer(it as usize).start + column) != Role::Inactive;
            match (0..layer).find(is_active).unwrap_or(layer) {
                0 => self.at(1, [row, x, 0]),
                surface => self.at(2, [row, x, surface - 1]),
            }
        })
    }
}

/// Visits each stored row's point, its cell in the tile, and that cell in the grid.
fn for_each_stored(patch: &Patch, mut visit: impl FnMut(usize, usize, Cell)) {
    let (tile, _) = patch.stored_tile().expect("it is a tile");
    let (places, rows) = (Vec::from_iter(tile.columns.places()), patch.stored_rows());
    tile.for_each_active(|layer, column, point| {
        if point < rows {
            let [row, x] = places[column];
            visit(point, layer * places.len() + column, [row, x, layer as u32]);
        }
    });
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
