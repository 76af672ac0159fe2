//! How a block takes in water: all that is needed to give it another night or time step without its aquifer.
//!
//! A right-hand side is a sum that has forgotten its parts. So a block's stored rows carry a small annex, which says what
//! each cell is, what it can store, and what its right-hand side would be with no recharge, no wells and no stored water.
//! From that a night's right-hand side comes out bit for bit as it would from a load. The annex also lists the block's
//! boundaries, for its [water budget](Intake::budget).

use bytes::Bytes;
use freewheel_model::{
    BlockId, Error, Layout, Patch, Result, Tile, TilePoints,
    groundwater::{Balance, Exchange, Outlets, Reservoirs},
    kind::{
        Folding,
        groundwater::{Groundwater, Term},
    },
};
use serde::{Deserialize, Serialize};

use crate::{Stresses, budget::Sources, invalid, window::Cell};

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Intake {
    /// Empty unless the model is transient. They come first, where [`Reservoirs::of`] looks for them.
    pub reservoirs: Reservoirs,
    /// The block's stored cells.
    tile: Tile,
    layers: u32,
    /// Of each of them, by row, column and layer.
    roles: Vec<Role>,
    /// By stored row, where it is not 0: what fixed heads and linear boundaries add to the right-hand side.
    pub(crate) rest: Vec<(u32, f64)>,
    /// By stored row: what is withdrawn from a water table. That can fail, so it is a term of its row.
    pub(crate) pumps: Vec<Pump>,
    pub(crate) own_rows: usize,
    pub(crate) stored_rows: usize,
    /// The own rows whose heads are fixed.
    pub(crate) fixed: Vec<u32>,
    /// The own rows' boundaries, and apart from those their pumps, which a night may change.
    pub(crate) outlets: Outlets,
    pub(crate) pump_outlets: Outlets,
}

/// A stored row, whether it is a well or negative recharge that draws on it, and the rate.
type Pump = (u32, Exchange, f64);

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) enum Role {
    Inactive,
    /// Recharge and wells do not change its head.
    Fixed,
    /// It is joined to nothing, so it can take no water.
    Isolated,
    Confined,
    Convertible,
}

/// One night's or one time step's part in a block's equations.
pub struct Night {
    pub(crate) rhs: Vec<f64>,
    pub(crate) sources: Sources,
    pub(crate) pumps: Vec<Pump>,
}

impl Night {
    pub fn rhs(&self) -> &[f64] {
        &self.rhs
    }

    /// The stored form of its right-hand side.
    pub fn stored(&self) -> Bytes {
        self.sources.stored_with(&self.rhs)
    }

    /// The same with the water that was in storage at these heads, of which there is one for each stored row.
    pub fn stored_after_heads(self, intake: &Intake, past: &[f64]) -> Option<Bytes> {
        let held = intake.holds(past.get(..intake.own_rows)?)?.to_vec();
        Some(Sources { held, ..self.sources }.stored_with(&intake.reservoirs.rhs_after(&self.rhs, past)?))
    }
}

impl Intake {
    pub(crate) fn new(points: &TilePoints, layers: u32) -> Self {
        let tile = points.stored();
        Self {
            reservoirs: Reservoirs::default(),
            roles: vec![Role::Inactive; tile.area() as usize * layers as usize],
            tile,
            layers,
            rest: Vec::new(),
            pumps: Vec::new(),
            own_rows: points.own_rows(),
            stored_rows: points.stored_rows(),
            fixed: Vec::new(),
            outlets: Outlets::default(),
            pump_outlets: Outlets::default(),
        }
    }

    /// To be told of each stored row in turn.
    #[inline]
    pub(crate) fn record(&mut self, cell: Cell, point: u32, role: Role, rest: f64, balance: &Balance) {
        let index = self.index(cell);
        self.roles[index] = role;
        self.rest.extend((rest != 0.0).then_some((point, rest)));
        self.pumps.extend(balance.withdrawals().map(|(exchange, rate)| (point, exchange, rate)));
        if (point as usize) < self.own_rows {
            self.fixed.extend((role == Role::Fixed).then_some(point));
            balance.note_outlets(point, &mut self.outlets, &mut self.pump_outlets);
        }
    }

    /// Of a block's stored rows.
    pub fn of(rows: &Bytes) -> Result<Self> {
        let is_whole = |it: &Self| {
            it.tile.area().checked_mul(it.layers.into()) == Some(it.roles.len() as u64)
                && (it.own_rows..=it.roles.len()).contains(&it.stored_rows)
        };
        let intake = Patch::annex(rows).and_then(|annex| postcard::from_bytes(&annex).ok()).filter(is_whole);
        intake.ok_or_else(Self::absent)
    }

    /// What [`Self::of`] says of rows that have none.
    pub fn absent() -> Error {
        invalid!("only a model from Zarr whose coefficients were not edited has stresses and a budget")
    }

    /// The stored form of a patch, with this as its annex.
    pub(crate) fn stored_with(&self, patch: &Patch) -> Bytes {
        patch.encode_with_annex(&postcard::to_stdvec(self).expect("it is plain data"))
    }

    /// For a time step this is its forcing, which lacks the water that was in storage.
    pub fn night(&self, layout: &Layout, block: BlockId, stresses: &Stresses) -> Result<Night> {
        let stored = layout.tile(block).map(|(grid, own)| (grid.around(own, layout.overlap), grid.layers));
        if stored != Some((self.tile.clone(), self.layers)) {
            return Err(invalid!("block {block} does not fit its layout; load the model again"));
        }
        let role = |cell| self.role(cell);
        let surface = |row, column| (0..self.layers).find(|&layer| role([row, column, layer]) != Role::Inactive);
        let recharge = stresses.recharge(&self.tile, |row, column| surface(row, column).is_some())?;
        let wells =
            stresses.store.wells_of(&stresses.wells, layout, block, &self.tile, |cell| role(cell) != Role::Inactive)?;

        let points =
            TilePoints::of_active(layout, block, |row, column, layer| role([row, column, layer]) != Role::Inactive);
        let (mut rhs, mut pumps, mut rest) = (Vec::new(), Vec::new(), self.rest.iter().peekable());
        let mut parts = Sources::default();
        for (point, cell @ [row, column, layer]) in (0..).zip(points.stored_cells().map(Cell::from)) {
            let (role, mut sources) = (role(cell), 0.0);
            if role != Role::Fixed {
                let recharge = recharge(row, column).filter(|_| surface(row, column) == Some(layer));
                let wells = wells.get(&cell).into_iter().flatten().map(|&rate| (Exchange::Wells, rate));
                for (exchange, rate) in recharge.map(|rate| (Exchange::Recharge, rate)).into_iter().chain(wells) {
                    if role == Role::Convertible && rate < 0.0 && rate.is_finite() {
                        pumps.push((point, exchange, -rate));
                        continue;
                    }
                    sources += rate;
                    if (point as usize) < self.own_rows {
                        parts.given.include(exchange, rate);
                    }
                }
            }
            if !sources.is_finite() {
                return Err(stresses.store.refuse(cell, "must have a finite recharge and finite wells"));
            } else if role == Role::Isolated && sources != 0.0 {
                return Err(stresses
                    .store
                    .refuse(cell, "gets or loses water, but is joined to nothing; make it inactive"));
            }
            let rest = rest.next_if(|&&(at, _)| at == point).map_or(0.0, |&(_, rest)| rest);
            rhs.push(sources + rest);
        }
        Ok(Night { rhs, sources: parts, pumps })
    }

    /// Whether the block's rows serve for this night as they are.
    pub fn suits(&self, night: &Night) -> bool {
        self.pumps == night.pumps
    }

    /// The block's stored rows, with this night's wells as their terms.
    pub fn rows_for(&self, night: &Night, rows: Bytes) -> Result<Bytes> {
        if self.suits(night) {
            return Ok(rows);
        }
        let patch = Patch::decode(rows)?;
        let lone = || {
            invalid!(
                "a new well pumps from a water table one cell wide, which an earlier version stored; load the model again"
            )
        };
        let (mut equations, mut terms) = (patch.equations(), Folding::new(&Groundwater, patch.stored_rows()));
        let (mut pumps, mut pump_outlets) = (night.pumps.iter().peekable(), Outlets::default());
        for point in 0..patch.stored_rows() {
            let given = equations.at(point).nonlinear.into_iter().flat_map(|(_, row)| Term::all(row));
            terms.push(|numbers| -> Result<()> {
                let mut extent = None;
                for term in given.filter(|term| !matches!(term, Term::Well { .. })) {
                    if let Term::Cell(own) = term {
                        extent = Some(own);
                    }
                    term.write(numbers);
                }
                while let Some(&(at, exchange, rate)) = pumps.next_if(|&&(at, ..)| at as usize == point) {
                    let (extent, well) = (extent.ok_or_else(lone)?, Term::Well { rate });
                    well.write(numbers);
                    if point < self.own_rows {
                        pump_outlets.push(at, exchange, extent, well);
                    }
                }
                Ok(())
            })?;
        }
        let terms = patch.terms.is_some().then(|| terms.finish());
        Ok(Self { pumps: night.pumps.clone(), pump_outlets, ..self.clone() }.stored_with(&Patch { terms, ..patch }))
    }

    #[inline]
    pub(crate) fn role(&self, cell @ [row, column, _]: Cell) -> Role {
        if self.tile.contains(row, column) { self.roles[self.index(cell)] } else { Role::Inactive }
    }

    #[inline]
    fn index(&self, [row, column, layer]: Cell) -> usize {
        self.tile.index(row, column) * self.layers as usize + layer as usize
    }
}
