//! How much memory and disk a block takes. Admission and placement both go by these estimates, and by no others.
//!
//! They are meant to be a little high. `tests/test_room.py` holds them against what jobs use. If one is too low, workers drop
//! the work and [learn to take less of it](crate::Lesson).

use freewheel_iteration::{Method, Role};
use freewheel_model::{BlockId, Bulk, Grid, Layout};

/// A stored row has its number, its start and its right-hand side; an entry has a column and a value.
const ROW_BYTES: f64 = 20.0;
const ENTRY_BYTES: f64 = 12.0;
/// A cell of a symmetric grid on disk, as an aquifer's tile or as stencils. Most methods expand that to rows in memory.
const STENCIL_BYTES: f64 = 50.0;
/// Of that, a steady aquifer lacks what its cells store.
const STORAGE_BYTES: f64 = 16.0;
/// A water table and its boundaries take this much in each column of cells: in a tile, and as folded terms. Each further one
/// takes the last.
const TABLE_COLUMN_BYTES: f64 = 100.0;
const FOLDED_COLUMN_BYTES: f64 = 240.0;
const FURTHER_TABLE_BYTES: f64 = 32.0;
/// A cell under the tiers of a grid, which expand nothing: its tile and its vectors, and each of the slots that a frame has for it.
const CELL_BYTES: f64 = 65.0;
const SLOT_BYTES: f64 = 55.0;
/// What a column takes is slight beside its cells, unless it has only one (journal/bugs/J6-admission-counts-too-little.md).
const ONLY_LAYER_BYTES: f64 = 40.0;
/// A cell of a job's own matrix is held beside the model's. Among other layers and as the only one, that takes about so much.
const VARIED_BYTES: f64 = 16.0;
const VARIED_ONLY_LAYER_BYTES: f64 = 80.0;
/// So much more for a cell that is nonlinear, for each column of such cells, and for a cell of each water table but the first.
const NONLINEAR_BYTES: f64 = 20.0;
const TANGENT_COLUMN_BYTES: f64 = 135.0;
const TABLE_CELL_BYTES: f64 = 70.0;
/// The figures above were fitted to small models, and so cover what a worker takes whatever its load. A model with so many
/// unknowns spreads that thin (journal/ten-billion-cells.md).
const LARGE_UNKNOWNS: u64 = 100_000_000;
/// Its packed confined cells then count for so much less, and each unit above its grid's blocks for this part of its work.
const SAVED_BY_CONFINED_BYTES: f64 = 17.0;
const UPPER_PART: f64 = 0.55;
/// A river, a drain, a general head or evapotranspiration. With no sample, we reckon with one in each nonlinear column.
const BOUNDARY_BYTES: f64 = 25.0;
/// With no confined layer beneath it, water thins to sheets that take local solves.
const SHEET_COLUMN_BYTES: f64 = 50.0;
/// A grid that is not from Zarr may have come as a matrix, and is then held in two forms.
const SECOND_FORM_BYTES: f64 = 30.0;
/// Where layers end in every square, the bodies that they leave need coarse points, and a nonlinear cell takes so much more.
/// A few long edges leave next to none, so it goes by the cube of that part (journal/lean-frames.md).
const RAGGED_BYTES: f64 = 270.0;
/// The terms of any other nonlinear row, for each entry. It is also what a copy of the slopes takes, with room to spare.
const TERM_BYTES: f64 = 24.0;
/// A block keeps two lists of points for each neighbour and distance, however empty, and a few letters to and from each.
const LIST_BYTES: f64 = 48.0;
const LETTERS_BYTES: f64 = 2000.0;
/// A job may have its own right-hand side, a guess, a checkpoint and a result, all at once.
const JOB_VECTORS: f64 = 4.0;

/// What a method keeps beside the stored rows, for each entry of them.
fn working_bytes(method: Method) -> f64 {
    match method {
        Method::GaussSeidel => 6.0,
        Method::GridTiers => 24.0,
        Method::Tiers => 42.0,
        Method::Krylov => 110.0,
        _ => 62.0,
    }
}

#[derive(Clone, Copy)]
pub(crate) struct Footprint<'a> {
    pub layout: &'a Layout,
    entries_per_row: f64,
    varied_part: f64,
    is_large: bool,
}

impl<'a> Footprint<'a> {
    pub fn of(layout: &'a Layout) -> Self {
        // A grid's count is only a bound when it has holes, and its cells have six neighbours at most.
        let entries_per_row = if layout.has_holes() { 7.0 } else { layout.nonzeros as f64 / layout.unknowns as f64 };
        Self { layout, entries_per_row, varied_part: 0.0, is_large: layout.active() >= LARGE_UNKNOWNS }
    }

    /// For a job whose matrix is not the model's in so many blocks.
    pub fn varied_in(self, blocks: u32) -> Self {
        Self { varied_part: (f64::from(blocks) / self.layout.blocks.len() as f64).min(1.0), ..self }
    }

    /// Memory for each of these units, which are those of one site.
    pub fn memory_of_units(self, roles: &[&Role], method: Method) -> impl Iterator<Item = u64> {
        // Higher tiers weigh more because they cycle more often, but they hold no more points than a parent of blocks.
        let largest_parent =
            roles.iter().filter(|role| role.unit.tier == 1).map(|role| role.weight).fold(0.0, f64::max);
        let part = if self.is_large && matches!(method, Method::GridTiers | Method::NonlinearTiers) {
            UPPER_PART
        } else {
            1.0
        };
        roles.iter().map(move |role| match role.unit.block() {
            Some(block) => self.memory(block, method),
            None => self.memory_for_rows(part * role.weight.min(largest_parent), method),
        })
    }

    /// Memory for a block while a job runs by this method.
    pub fn memory(self, block: BlockId, method: Method) -> u64 {
        let (layout, rows) = (self.layout, self.stored_rows(block));
        // Its overlap is made of blocks that are about its own size.
        let neighbours = (rows / f64::from(layout.block(block).rows)).min(layout.blocks.len() as f64);
        let for_each = 2.0 * (f64::from(layout.overlap) + 1.0) * LIST_BYTES + LETTERS_BYTES;
        self.memory_for_rows(rows, method).saturating_add((neighbours * for_each) as u64)
    }

    /// The same for any unit that does as much work as so many rows.
    fn memory_for_rows(self, rows: f64, method: Method) -> u64 {
        let Layout { origin, nonlinear, .. } = self.layout;
        let Bulk { tables, ragged_part } = self.layout.legend.bulk;
        let of_boundaries = |usual: f32| BOUNDARY_BYTES * f64::from(self.layout.contents.boundaries.unwrap_or(usual));
        let in_frames = |Grid { layers, .. }| {
            let slots = if layers <= 8 { layers.next_power_of_two() } else { layers.next_multiple_of(4) };
            let second_form = if origin.is_none() { SECOND_FORM_BYTES } else { 0.0 };
            let varied = if layers == 1 && origin.is_some() { VARIED_ONLY_LAYER_BYTES } else { VARIED_BYTES };
            CELL_BYTES + SLOT_BYTES * f64::from(slots) / f64::from(layers) + second_form + varied * self.varied_part
        };
        let bytes = match (method, self.layout.any_grid()) {
            (Method::NonlinearTiers, Some(grid)) => {
                let of_column = TANGENT_COLUMN_BYTES + of_boundaries(1.0);
                let of_column = of_column + if tables >= grid.layers { SHEET_COLUMN_BYTES } else { 0.0 };
                let of_tables = TABLE_CELL_BYTES * f64::from(tables.saturating_sub(1)) / f64::from(grid.layers);
                let of_bodies = RAGGED_BYTES * f64::from(ragged_part).clamp(0.0, 1.0).powi(3);
                let confined_part = 1.0 - f64::from(tables.min(grid.layers)) / f64::from(grid.layers);
                let saved =
                    if self.is_large && self.layout.contents.are_packed { SAVED_BY_CONFINED_BYTES } else { 0.0 };
                let of_cell = NONLINEAR_BYTES - saved * confined_part;
                in_frames(grid) + of_cell + of_column / self.cells_in_a_column(grid) + of_tables + of_bodies
            }
            (Method::GridTiers, Some(grid)) if nonlinear.is_none() => {
                let more = if grid.layers == 1 && origin.is_some() { ONLY_LAYER_BYTES } else { 0.0 };
                in_frames(grid) + more + of_boundaries(0.0) / self.cells_in_a_column(grid)
            }
            _ => self.row_bytes() + self.entries_per_row * working_bytes(method),
        };
        (rows * bytes) as u64
    }

    /// One copy of a block's rows and right-hand side.
    pub fn model_on_disk(self, block: BlockId) -> u64 {
        let Layout { symmetric, nonlinear, origin, .. } = self.layout;
        let terms = if origin.is_some() { TABLE_COLUMN_BYTES } else { FOLDED_COLUMN_BYTES };
        let terms = if nonlinear.is_some() { terms } else { 0.0 };
        let tiled = self.layout.any_grid().filter(|_| *symmetric);
        let is_steady = nonlinear.is_some() && origin.as_ref().is_some_and(|origin| origin.step.is_none());
        let in_tile = |grid: Grid| {
            let tables = f64::from(self.layout.legend.bulk.tables.saturating_sub(1)) / f64::from(grid.layers);
            let more = if is_steady { FURTHER_TABLE_BYTES * tables - STORAGE_BYTES } else { 0.0 };
            STENCIL_BYTES + more + terms / self.cells_in_a_column(grid)
        };
        let row_bytes = tiled.map_or(self.row_bytes(), in_tile);
        (self.stored_rows(block) * row_bytes) as u64
    }

    /// One copy of a block of each of a job's vectors.
    pub fn job_on_disk(self, block: BlockId) -> u64 {
        (self.stored_rows(block) * JOB_VECTORS * size_of::<f64>() as f64) as u64
    }

    /// Active ones.
    fn cells_in_a_column(self, grid: Grid) -> f64 {
        (f64::from(grid.layers) * f64::from(1.0 - self.layout.contents.absent_part)).max(1.0)
    }

    fn row_bytes(self) -> f64 {
        let terms = if self.layout.nonlinear.is_some() { TERM_BYTES } else { 0.0 };
        ROW_BYTES + self.entries_per_row * (ENTRY_BYTES + terms)
    }

    /// Its own rows and its overlap. A block that is no tile is taken for a square of eight layers.
    fn stored_rows(self, block: BlockId) -> f64 {
        let (layout, info) = (self.layout, self.layout.block(block));
        let rows = f64::from(info.rows);
        let growth = match layout.any_grid().zip(info.tile.as_ref()) {
            Some((grid, tile)) => grid.around(tile, layout.overlap).area() as f64 / tile.area() as f64,
            None => (1.0 + 2.0 * f64::from(layout.overlap) / (rows / 8.0).sqrt()).powi(2),
        };
        (rows * growth).min(layout.unknowns as f64)
    }
}
