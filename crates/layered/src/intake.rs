//! How a block takes in water: all that is needed to give it another night or time step without its aquifer.
//!
//! A right-hand side is a sum that has forgotten its parts. So a block's stored rows carry a small annex, which says what
//! each cell is, what it can store, and what its right-hand side would be with no recharge, no wells and no stored water.
//! From that a night's right-hand side comes out bit for bit as it would from a load.

use bytes::Bytes;
use freewheel_model::{
    BlockId, Layout, Patch, Result, Slab, Tile, TilePoints,
    groundwater::Reservoirs,
    kind::{
        Folding,
        groundwater::{Groundwater, Term},
    },
};
use serde::{Deserialize, Serialize};

use crate::{Stresses, invalid, window::Cell};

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
    rest: Vec<(u32, f64)>,
    /// By stored row: what is withdrawn from a water table. That can fail, so it is a term of its row.
    pumps: Vec<(u32, f64)>,
}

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
    pub rhs: Slab<f64>,
    pumps: Vec<(u32, f64)>,
}

impl Intake {
    pub(crate) fn new(tile: Tile, layers: u32) -> Self {
        let roles = vec![Role::Inactive; tile.area() as usize * layers as usize];
        Self { reservoirs: Reservoirs::default(), tile, layers, roles, rest: Vec::new(), pumps: Vec::new() }
    }

    /// To be told of each stored row in turn.
    #[inline]
    pub(crate) fn record(&mut self, cell: Cell, point: u32, role: Role, rest: f64, pumps: impl Iterator<Item = f64>) {
        let index = self.index(cell);
        self.roles[index] = role;
        self.rest.extend((rest != 0.0).then_some((point, rest)));
        self.pumps.extend(pumps.map(|rate| (point, rate)));
    }

    /// Of a block's stored rows.
    pub fn of(rows: &Bytes) -> Result<Self> {
        let is_whole = |it: &Self| it.tile.area().checked_mul(it.layers.into()) == Some(it.roles.len() as u64);
        let intake = Patch::annex(rows).and_then(|annex| postcard::from_bytes(&annex).ok()).filter(is_whole);
        intake.ok_or_else(|| invalid!("only a model that was loaded from Zarr can take stresses from there"))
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
        let role = |cell @ [row, column, _]: Cell| match self.tile.contains(row, column) {
            true => self.roles[self.index(cell)],
            false => Role::Inactive,
        };
        let surface = |row, column| (0..self.layers).find(|&layer| role([row, column, layer]) != Role::Inactive);
        let recharge = stresses.recharge(&self.tile, |row, column| surface(row, column).is_some())?;
        let wells =
            stresses.store.wells_of(&stresses.wells, layout, block, &self.tile, |cell| role(cell) != Role::Inactive)?;

        let points =
            TilePoints::of_active(layout, block, |row, column, layer| role([row, column, layer]) != Role::Inactive);
        let (mut rhs, mut pumps, mut rest) = (Vec::new(), Vec::new(), self.rest.iter().peekable());
        for (point, cell @ [row, column, layer]) in (0..).zip(points.stored_cells().map(Cell::from)) {
            let (role, mut sources) = (role(cell), 0.0);
            if role != Role::Fixed {
                let recharge = recharge(row, column).filter(|_| surface(row, column) == Some(layer));
                for rate in recharge.into_iter().chain(wells.get(&cell).into_iter().flatten().copied()) {
                    match role == Role::Convertible && rate < 0.0 && rate.is_finite() {
                        true => pumps.push((point, -rate)),
                        false => sources += rate,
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
        Ok(Night { rhs: rhs.into(), pumps })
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
        let lone =
            || invalid!("a new well pumps from a water table one cell wide; load the model again with that well");
        let (mut equations, mut terms) = (patch.equations(), Folding::new(&Groundwater));
        let mut pumps = night.pumps.iter().peekable();
        for point in 0..patch.stored_rows() {
            let given = equations.at(point).nonlinear.into_iter().flat_map(|(_, row)| Term::all(row));
            terms.push(|numbers| -> Result<()> {
                let mut has_extent = false;
                for term in given.filter(|term| !matches!(term, Term::Well { .. })) {
                    has_extent |= matches!(term, Term::Cell(_));
                    term.write(numbers);
                }
                while let Some(&(_, rate)) = pumps.next_if(|&&(at, _)| at as usize == point) {
                    has_extent.then_some(Term::Well { rate }).ok_or_else(lone)?.write(numbers);
                }
                Ok(())
            })?;
        }
        let terms = patch.terms.is_some().then(|| terms.finish());
        Ok(Self { pumps: night.pumps.clone(), ..self.clone() }.stored_with(&Patch { terms, ..patch }))
    }

    #[inline]
    fn index(&self, [row, column, layer]: Cell) -> usize {
        self.tile.index(row, column) * self.layers as usize + layer as usize
    }
}
