//! A block's flows, from its tile, its forcing and its heads. They are the terms of the equations that were certified, so those
//! of each cell sum to its residual.

use std::collections::BTreeMap;

use freewheel_groundwater::{Tile as Ground, laws, tile::Role};
use freewheel_model::{Grid, Result, Slab, Tile, groundwater::Exchange};

use super::{
    Content, Piece, Variable,
    piece::{Raster, Tap},
};
use crate::{Intake, Vectors, budget::Solved, invalid, sources::Items};

const NOWHERE: u32 = u32::MAX;
/// Of the sizes of a right-hand side's parts. What they leave unexplained is no recharge unless it is more than this.
const ROUNDING: f64 = 8.0 * f64::EPSILON;

impl Intake {
    /// A piece for each of some windows within the block's own tile, which do not overlap. `around` has the unknowns and
    /// the heads of other blocks' cells beside those windows, if the content [needs them](Content::has_faces).
    pub fn pieces(
        &self,
        vectors: Vectors,
        grid: Grid,
        around: &[(u64, f64)],
        windows: &[Tile],
        content: &Content,
    ) -> Result<Vec<Piece>> {
        let solved = vectors.open(self).ok_or_else(Vectors::misfit)?;
        let outdated =
            || invalid!("an earlier release stored this model without what its flows need; load and solve it again");
        let ((tile, _), items) = solved.patch.stored_tile().zip(solved.sources.items.as_ref()).ok_or_else(outdated)?;
        let mut heads = vec![f64::NAN; tile.cells()];
        tile.for_each_point(|cell, point| heads[cell] = solved.heads.get(point).copied().unwrap_or(f64::NAN));
        for &(id, head) in around {
            let (row, x, layer) = grid.cell(id);
            let cell = tile.columns.at([row, x]).map(|column| layer as usize * tile.columns.len() + column);
            *cell.and_then(|cell| heads.get_mut(cell)).ok_or_else(Vectors::misfit)? = head;
        }
        let mut sheets = Sheets::new(tile, &heads, grid, windows, content);
        sheets.dense(Variable::Head, &heads);
        let has_any = |variables: &[Variable]| variables.iter().any(|&it| content.has(it));
        let has_given = has_any(&[Exchange::Recharge, Exchange::Wells, Exchange::Edits].map(Variable::Gain));
        let needs_surfaces = has_given || has_any(&[Variable::WaterTable, Variable::Dry]);
        let surfaces = if needs_surfaces { sheets.water_table() } else { Vec::new() };
        if content.has_faces() {
            sheets.faces()?;
        }
        sheets.boundaries(&solved, items);
        if has_given {
            sheets.given(&solved, items, &surfaces);
        }
        Ok(sheets.finish())
    }
}

/// The pieces of one block, while they are being made.
struct Sheets<'a> {
    tile: &'a Ground,
    /// By cell. It is NaN where there is none.
    heads: &'a [f64],
    grid: Grid,
    content: &'a Content,
    /// For each column, its piece or [`NOWHERE`], and its place there.
    spots: Vec<[u32; 2]>,
    pieces: Vec<Piece>,
    /// For each piece, the cells and the values of each variable that few cells have.
    lists: Vec<Vec<List>>,
}

struct List {
    of: (Variable, u16),
    cells: Vec<u32>,
    values: Vec<f64>,
}

impl<'a> Sheets<'a> {
    fn new(tile: &'a Ground, heads: &'a [f64], grid: Grid, windows: &[Tile], content: &'a Content) -> Self {
        let mut spots = vec![[NOWHERE, 0]; tile.columns.len()];
        let mut pieces = Vec::from_iter(windows.iter().map(|window| Piece::of_cells(grid, window, &[], [])));
        for (at, piece) in (0..).zip(&mut pieces) {
            for row in piece.window.rows.clone() {
                let (all, Tile { columns, .. }) = (tile.columns.of_row(row), &piece.window);
                let before = |x: u32| all.start + tile.columns.x[all.clone()].partition_point(|&it| it < x);
                for column in before(columns.start)..before(columns.end) {
                    spots[column] = [at, piece.window.index(row, tile.columns.x[column]) as u32];
                    piece.cells += heads[column..].iter().step_by(spots.len()).filter(|it| !it.is_nan()).count() as u64;
                }
            }
        }
        Self { tile, heads, grid, content, spots, lists: pieces.iter().map(|_| Vec::new()).collect(), pieces }
    }

    /// Takes a variable from an array over the tile's cells, or over its columns.
    fn dense(&mut self, variable: Variable, values: &[f64]) {
        if !self.content.has(variable) {
            return;
        }
        let layers = if variable.has_layers() { self.grid.layers as usize } else { 1 };
        let areas = self.pieces.iter().map(|piece| piece.window.area() as usize);
        let mut rasters = Vec::from_iter(areas.map(|area| (area, vec![variable.fill(); layers * area])));
        for (layer, values) in values.chunks(self.spots.len()).enumerate() {
            for (&[piece, place], &value) in self.spots.iter().zip(values) {
                if let Some((area, raster)) = rasters.get_mut(piece as usize) {
                    raster[layer * *area + place as usize] = value;
                }
            }
        }
        for (piece, (_, values)) in self.pieces.iter_mut().zip(rasters) {
            piece.rasters.push(Raster { variable, system: 0, cells: Slab::default(), values: values.into() });
        }
    }

    /// A cell's piece, and its number there.
    #[inline]
    fn spot(&self, [layer, column]: [usize; 2]) -> Option<(usize, u32)> {
        let [piece, place] = self.spots[column];
        Some((piece as usize, layer as u32 * self.pieces.get(piece as usize)?.window.area() as u32 + place))
    }

    #[inline]
    fn list(&mut self, variable: Variable, system: u16, at: [usize; 2], value: f64) {
        let Some((piece, cell)) = self.spot(at).filter(|_| self.content.has(variable)) else { return };
        let lists = &mut self.lists[piece];
        let at = lists.iter().rposition(|list| list.of == (variable, system)).unwrap_or_else(|| {
            lists.push(List { of: (variable, system), cells: Vec::new(), values: Vec::new() });
            lists.len() - 1
        });
        lists[at].cells.push(cell);
        lists[at].values.push(value);
    }

    fn gain(&mut self, exchange: Exchange, cell: usize, rate: f64) {
        self.list(Variable::Gain(exchange), 0, self.tile.locate(cell), rate);
    }

    /// Returns the highest active cell of each column.
    fn water_table(&mut self) -> Vec<usize> {
        let (tile, heads) = (self.tile, self.heads);
        let (mut levels, mut surfaces) = (vec![f64::NAN; self.spots.len()], vec![usize::MAX; self.spots.len()]);
        for layer in (0..tile.layers).rev() {
            let table = tile.table(layer);
            for (column, cell) in tile.layer(layer).enumerate().filter(|&(_, cell)| !heads[cell].is_nan()) {
                surfaces[column] = cell;
                if table
                    .is_some_and(|it| heads[cell] <= it.bottom.at(column) + laws::LEAST_WET * it.thickness.at(column))
                {
                    self.list(Variable::Dry, 0, [layer, column], 1.0);
                } else {
                    levels[column] = heads[cell];
                }
            }
        }
        self.dense(Variable::WaterTable, &levels);
        surfaces
    }

    /// A fixed head gives its cell whatever leaves by the cell's faces.
    fn faces(&mut self) -> Result<()> {
        let (tile, flows) = (self.tile, self.tile.face_flows(self.heads));
        Variable::FACES.into_iter().zip(&flows).for_each(|(variable, flows)| self.dense(variable, flows));
        let beside = if tile.held.cell.is_empty() { Vec::new() } else { tile.columns.beside() };
        for cell in tile.held.cell.iter().map(|&cell| cell as usize).filter(|&cell| tile.role(cell) == Role::Fixed) {
            let before = flows.iter().zip(tile.neighbours(&beside, cell));
            let losses = before.map(|(flows, before)| flows[cell] - before.map_or(0.0, |before| flows[before]));
            self.gain(Exchange::FixedHeads, cell, losses.sum());
        }
        let mut faces =
            self.pieces.iter().flat_map(|it| &it.rasters).filter(|it| Variable::FACES.contains(&it.variable));
        match faces.any(|raster| raster.values.iter().fold(false, |any, flow| any | flow.is_nan())) {
            true => Err(invalid!("a block lacks the head beyond one of its faces")),
            false => Ok(()),
        }
    }

    /// All that depends on a cell's own head.
    fn boundaries(&mut self, solved: &Solved, items: &Items) {
        let (tile, heads, mut pumped) = (self.tile, self.heads, BTreeMap::<usize, [f64; 2]>::new());
        let (_, withdrawals) = solved.patch.stored_tile().expect("it has a tile");
        let content = self.content;
        tile.for_each_gain_of(
            |exchange| exchange != Exchange::FixedHeads && content.has(Variable::Gain(exchange)),
            withdrawals,
            |cell| Some(heads[cell]).filter(|head| !head.is_nan()),
            |it| {
                if it.exchange == Exchange::Wells {
                    pumped.entry(it.cell).or_default()[0] += it.rate;
                }
                self.list(Variable::Gain(it.exchange), it.system, tile.locate(it.cell), it.rate);
            },
        );
        for it in tile.supports.iter().filter(|it| heads[it.cell as usize] < it.level) {
            let cell = it.cell as usize;
            self.list(Variable::Support, 0, tile.locate(cell), it.conductance * (it.level - heads[cell]));
        }
        for &(point, exchange, rate) in &items.made_good {
            let cell = self.cell_of(solved, point);
            self.gain(Exchange::Edits, cell, rate);
            self.gain(exchange, cell, -rate);
            pumped.entry(cell).or_default()[0] -= if exchange == Exchange::Wells { rate } else { 0.0 };
        }
        if content.has(Variable::Gain(Exchange::Wells)) {
            self.wells(solved, items, pumped);
        }
        if !solved.held.is_empty() && self.content.has(Variable::Gain(Exchange::Storage)) {
            self.storage(&solved.held);
        }
    }

    /// The wells that pump from one water table share what it yields, which `pumped` has, by their rates.
    fn wells(&mut self, solved: &Solved, items: &Items, mut pumped: BTreeMap<usize, [f64; 2]>) {
        let taps = Vec::from_iter(items.wells.iter().map(|tap| (tap, self.cell_of(solved, tap.point))));
        for &(tap, cell) in taps.iter().filter(|(tap, cell)| self.can_fail(*cell, tap.rate)) {
            pumped.entry(cell).or_default()[1] += tap.rate;
        }
        for (tap, cell) in taps {
            let Some((piece, number)) = self.spot(self.tile.locate(cell)) else { continue };
            let part = if self.can_fail(cell, tap.rate) { pumped[&cell][0] / pumped[&cell][1] } else { 1.0 };
            let piece = &mut self.pieces[piece];
            piece.taps.push(Tap { cell: number, well: tap.well, rate: part * tap.rate });
            piece.well_names.extend(items.names.get(&tap.well).map(|name| (tap.well, name.clone())));
        }
    }

    fn storage(&mut self, held: &[f64]) {
        let (tile, heads, variable) = (self.tile, self.heads, Variable::Gain(Exchange::Storage));
        tile.for_each_active(|layer, column, point| {
            let is_wanted = self.spots[column][0] != NOWHERE;
            let Some((reservoir, &held)) =
                is_wanted.then(|| tile.reservoir(layer, column)).flatten().zip(held.get(point))
            else {
                return;
            };
            let head = heads[layer * self.spots.len() + column];
            let mut released = held - reservoir.holds(head);
            if let Some((extent, pores)) = reservoir.water_table.filter(|&(_, pores)| pores > 0.0) {
                let root = (pores * pores + 2.0 * reservoir.elastic * held / extent.thickness).sqrt();
                let fall =
                    (2.0 * held / (pores + root)).min(extent.thickness) - extent.wet_part(head) * extent.thickness;
                self.list(variable, 1, [layer, column], pores * fall);
                released -= pores * fall;
            }
            self.list(variable, 0, [layer, column], released);
        });
    }

    /// What is in the right-hand side: wells that cannot fail, edits, and recharge, which is what nothing else there explains.
    fn given(&mut self, solved: &Solved, items: &Items, surfaces: &[usize]) {
        let (tile, mut explained) = (self.tile, vec![[0.0; 2]; surfaces.len()]);
        let mut explain = |cell: usize, part: f64| {
            let [_, column] = tile.locate(cell);
            if surfaces[column] == cell {
                explained[column] = [explained[column][0] + part, explained[column][1] + part.abs()];
            }
        };
        let wells = items.wells.iter().map(|tap| (Exchange::Wells, tap.point, tap.rate));
        for (exchange, point, rate) in
            wells.chain(items.edits.iter().map(|&(point, rate)| (Exchange::Edits, point, rate)))
        {
            let cell = self.cell_of(solved, point);
            if exchange == Exchange::Edits || !self.can_fail(cell, rate) {
                self.gain(exchange, cell, rate);
                explain(cell, rate);
            }
        }
        if !(self.content.has(Variable::Gain(Exchange::Recharge))
            && solved.sources.given.0.contains_key(&Exchange::Recharge))
        {
            return;
        }
        tile.leaks.iter().for_each(|leak| explain(leak.cell as usize, leak.conductance * leak.stage));
        let points =
            || surfaces.iter().copied().zip(&*tile.columns.first_points).filter(|&(cell, _)| cell != usize::MAX);
        for (stores, (cell, &point)) in tile.storage.iter().cycle().zip(points()) {
            let weight = if tile.role(cell) == Role::Convertible { 1.0 } else { stores.elastic[cell] };
            explain(cell, -(weight * stores.datum[cell]));
            explain(cell, solved.sources.held.get(point as usize).copied().unwrap_or(0.0));
        }
        for (cell, &point) in points().filter(|&(cell, _)| tile.role(cell).is_free()) {
            let at @ [_, column] = tile.locate(cell);
            let recharge = solved.rhs.values[point as usize] - explained[column][0];
            if recharge.abs() > ROUNDING * explained[column][1] {
                self.list(Variable::Gain(Exchange::Recharge), 0, at, recharge);
            }
        }
    }

    fn can_fail(&self, cell: usize, rate: f64) -> bool {
        self.tile.role(cell) == Role::Convertible && rate < 0.0
    }

    fn cell_of(&self, solved: &Solved, point: u32) -> usize {
        let (row, x, layer) = self.grid.cell(solved.patch.cell(point as usize));
        layer as usize * self.spots.len() + self.tile.columns.at([row, x]).expect("a point has a column")
    }

    fn finish(mut self) -> Vec<Piece> {
        for (piece, lists) in self.pieces.iter_mut().zip(self.lists) {
            piece.rasters.extend(lists.into_iter().map(|List { of: (variable, system), cells, values }| Raster {
                variable,
                system,
                cells: cells.into(),
                values: values.into(),
            }));
        }
        self.pieces
    }
}
