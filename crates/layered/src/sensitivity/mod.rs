//! Sensitivities of a steady model, by the adjoint method, one block at a time.
//!
//! Let the heads solve `f(h, p) = 0`, where `f` is what each cell loses in all, and let `Φ(h, p)` be an [`Objective`]. If the
//! *adjoint* `λ` solves `(∂f/∂h)ᵀ λ = ∂Φ/∂h`, then `dΦ/dp = ∂Φ/∂p − λᵀ ∂f/∂p` for every parameter at once. So `λ` is what the
//! objective gains by a unit of water that is given to a cell.

mod gradient;
mod objective;
mod ponds;

use std::sync::Arc;

use bytes::Bytes;
use freewheel_model::{
    JobRows, Layout, Multiplier, Patch, Remedy, Result, Slab, StoredRhs, TilePoints,
    groundwater::tile::{self, Adjoint, Gain, Role, Withdrawals},
};
pub use gradient::{Derivatives, Gradient, Parameter};
pub use objective::{Ends, Flow, Gauge, Gauges, Head, Objective, Weights};
pub use ponds::Pool;

use crate::{
    Aquifer, Change, Intake, invalid,
    sources::{Draw, Sources, Tap},
    window::Cell,
};

/// One block's equations in a job.
pub struct Forward {
    layout: Arc<Layout>,
    patch: JobRows,
    rhs: Slab<f64>,
    sources: Option<Sources>,
}

/// That of the adjoint equations of a model: a plain matrix on the same cells.
pub fn adjoint_layout(layout: &Layout) -> Layout {
    let has_table =
        layout.nonlinear.is_some() && layout.origin.iter().any(|it| it.variables.contains_key("convertible"));
    Layout { symmetric: !has_table, nonlinear: None, origin: None, is_adjoint: true, ..layout.clone() }
}

/// A model's store, as a job with these changes had it. Its stresses may since have been written over.
pub fn aquifer_of(layout: &Layout, multipliers: &[Multiplier], changes: &[Change]) -> Result<Aquifer> {
    let origin = layout.origin.as_ref().ok_or_else(Intake::absent)?;
    let mut aquifer = Aquifer::reopen_grid(origin)?;
    aquifer.multiply(&origin.multipliers)?;
    aquifer.changed(layout, multipliers, changes, &Default::default())
}

impl Forward {
    pub fn open(layout: Arc<Layout>, rows: Bytes, rhs: Bytes) -> Result<Self> {
        let (patch, rhs) = JobRows::open(rows, rhs)?;
        if patch.stored_tile().is_none()
            || patch.block.index() >= layout.blocks.len()
            || layout.tile(patch.block).is_none()
        {
            return Err(invalid!(
                "a model whose coefficients were edited, or that was stored before format 6, has no gradient; load it from Zarr"
            ));
        }
        Ok(Self { layout, patch, rhs: rhs.values, sources: rhs.annex.and_then(|annex| Sources::decode(&annex)) })
    }

    /// Whether its right-hand side says what it is made of.
    pub fn knows_its_wells(&self) -> bool {
        self.sources.is_some()
    }

    /// With the wells of the model's own right-hand side, but for those in whose place other numbers were uploaded.
    pub fn with_wells_of(self, loaded_rhs: Bytes) -> Self {
        let sources = StoredRhs::decode(loaded_rhs, self.rhs.len()).and_then(|loaded| {
            let mut sources = Sources::decode(&loaded.annex?)?;
            let items = sources.items.as_mut()?;
            for (at, tap) in items.wells.iter().enumerate() {
                let is_a_term = tap.rate < 0.0 && self.tile().0.role(self.cell_of(tap)?) == Role::Convertible;
                if !is_a_term && loaded.values.get(tap.point as usize) != self.rhs.get(tap.point as usize) {
                    items.edited_wells.insert(at, Draw::scaled(tap, 0.0));
                }
            }
            Some(sources)
        });
        Self { sources, ..self }
    }

    fn cell_of(&self, tap: &Tap) -> Option<usize> {
        self.cell(self.layout.grid?.cell(self.patch.ids.at(tap.point as usize)).into())
    }

    pub fn patch(&self) -> &Patch {
        &self.patch
    }

    fn tile(&self) -> (&tile::Tile, &Withdrawals) {
        self.patch.stored_tile().map(|(tile, withdrawals)| (&**tile, withdrawals)).expect("it was checked to be one")
    }

    /// The own cells, and those that lie within so many of them.
    fn window(&self, distance: u32) -> freewheel_model::Tile {
        self.layout
            .tile(self.patch.block)
            .map(|(grid, own)| grid.around(own, distance))
            .expect("it was checked to be one")
    }

    /// The tile's number for a cell, if it is an active one of its own.
    fn cell(&self, [row, x, layer]: Cell) -> Option<usize> {
        let (tile, _) = self.tile();
        let cell = layer as usize * tile.columns.len() + tile.columns.at([row, x])?;
        tile.roles.get(cell).filter(|&&role| role != Role::Inactive as u8).map(|_| cell)
    }

    /// Visits each boundary, with its cell's place.
    fn for_each_gain(&self, heads: &[f64], mut visit: impl FnMut(Gain, Cell)) {
        let (tile, withdrawals) = self.tile();
        let places = Vec::from_iter(tile.columns.places());
        let with_place = |gain: Gain| {
            let [layer, column] = tile.locate(gain.cell);
            visit(gain, [places[column][0], places[column][1], layer as u32]);
        };
        tile.for_each_gain(withdrawals, |cell| Some(heads[cell]), with_place);
    }

    /// The own cells' part in each flow, given their heads, unless none of them has such a boundary.
    pub fn gauge(&self, heads: &[f64], gauges: &[Gauge]) -> Vec<Option<f64>> {
        let (own, mut flows) = (self.window(0), vec![None; gauges.len()]);
        self.for_each_gain(&self.tile().0.by_cell(heads), |gain, cell| {
            let counting = gauges.iter().zip(&mut flows).filter(|(gauge, _)| gauge.counts(&gain, cell));
            counting
                .filter(|_| own.contains(cell[0], cell[1]))
                .for_each(|(_, flow)| *flow.get_or_insert(0.0) += gain.rate);
        });
        flows
    }

    /// The stored right-hand side of the adjoint equations, and before it their rows if those are wanted. There is a head for every point.
    pub fn adjoint(&self, heads: &[f64], weights: &Weights, wants_rows: bool) -> Result<Vec<Bytes>> {
        let (tile, withdrawals) = self.tile();
        let heads = tile.by_cell(heads);
        let adjoint = Adjoint::new(tile, withdrawals, &heads);
        let rhs = self.adjoint_rhs(&adjoint, &heads, &weights.within(&self.window(self.layout.overlap)))?;
        Ok(wants_rows.then(|| self.adjoint_rows(&adjoint).encode()).into_iter().chain([rhs]).collect())
    }

    /// That right-hand side, if no weight is on the block's cells. It then needs no heads.
    pub fn rhs_if_untouched(&self, weights: &Weights) -> Option<Bytes> {
        let is_untouched = weights.within(&self.window(self.layout.overlap)) == Weights::default();
        is_untouched.then(|| StoredRhs::encode(&vec![0.0; self.patch.stored_rows()], &[], &[], None))
    }

    fn adjoint_rhs(&self, adjoint: &Adjoint, heads: &[f64], weights: &Weights) -> Result<Bytes> {
        let (tile, mut rhs) = (self.tile().0, vec![0.0; heads.len()]);
        weights
            .heads
            .iter()
            .filter_map(|&(cell, it)| Some((self.cell(cell)?, it)))
            .for_each(|(cell, it)| rhs[cell] += it);
        if !weights.flows.is_empty() {
            self.for_each_gain(heads, |gain, cell| rhs[gain.cell] += weights.of_gain(&gain, cell) * gain.derivative);
        }
        rhs.iter_mut().enumerate().filter(|(cell, b)| **b != 0.0 && adjoint.is_held(*cell)).for_each(|(_, b)| *b = 0.0);
        let rhs = tile.by_point(&rhs, self.patch.stored_rows());
        if let Some(remedy) = &self.patch.remedy {
            let is_adrift =
                |(island, &b): (&u32, &f64)| b != 0.0 && *island > 0 && !remedy.drained.contains_key(island);
            if let Some(point) = remedy.islands.iter().zip(&rhs).position(is_adrift) {
                let (grid, _) = self.layout.tile(self.patch.block).expect("it was checked to be one");
                return Err(invalid!(
                    "the head at {} has no gradient, since nothing holds the level of the water there; leave it out, or give \
                     that island a boundary",
                    self.layout.describe(grid.cell(self.patch.ids.at(point)).into())
                ));
            }
        }
        Ok(StoredRhs::encode(&rhs, &[], &[], None))
    }

    fn adjoint_rows(&self, adjoint: &Adjoint) -> Patch {
        let (tile, layout, all) = (self.tile().0, adjoint_layout(&self.layout), self.window(self.layout.overlap + 1));
        let (count, mut columns) = (tile.columns.len(), vec![None; all.area() as usize]);
        tile.columns.places().enumerate().for_each(|(column, [row, x])| columns[all.index(row, x)] = Some(column));
        let is_active = |row, x, layer| {
            let role = columns[all.index(row, x)].and_then(|column| tile.roles.get(layer as usize * count + column));
            role.is_some_and(|&role| role != Role::Inactive as u8)
        };
        let stencil =
            |row, x, layer| adjoint.stencil(layer as usize, columns[all.index(row, x)].expect("it is active"));
        let patch = TilePoints::of_active(&layout, self.patch.block, is_active).patch(stencil);
        // Only in a linear model is an island sure to be without a level, whatever the job. All of a matrix's blocks have a remedy, or none.
        let pins = self.patch.remedy.as_ref().map_or_else(Slab::default, |it| it.pins.clone());
        Patch { remedy: self.layout.nonlinear.is_none().then(|| Remedy { pins, ..Remedy::default() }), ..patch }
    }
}
