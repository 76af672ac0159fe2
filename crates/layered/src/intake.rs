//! How a block takes in water: all that is needed to give it another night or time step without its aquifer.
//!
//! A right-hand side is a sum that has forgotten its parts. A block's tile says what each cell is, what it can store, and what its
//! right-hand side would be with no recharge, no wells and no stored water. Formats 2 to 5 kept that in an annex to their rows.

use std::collections::BTreeMap;

use bytes::Bytes;
use freewheel_model::{
    BlockId, Error, Layout, Patch, Pump, Result, StoredRhs, Tile, Variation,
    groundwater::{Balance, Budget, Exchange, Flow, Outlets, Reservoirs, tile},
};
use serde::Deserialize;

use crate::{
    Aquifer, Stresses, invalid,
    sources::{Items, Sources, Tap},
    wells::Wells,
    window::Cell,
};

/// The order of its fields is that of the annex.
#[derive(Clone, Debug, PartialEq, Deserialize)]
pub struct Intake {
    /// Empty unless the model is transient.
    pub reservoirs: Reservoirs,
    /// It holds the block's stored cells.
    tile: Tile,
    layers: u32,
    /// Of each of them, by row, column and layer.
    roles: Vec<Role>,
    /// By stored row, where it is not 0: what fixed heads and linear boundaries add to the right-hand side.
    pub(crate) rest: Vec<(u32, f64)>,
    /// What the model was loaded with.
    pub(crate) pumps: Vec<Pump>,
    pub(crate) own_rows: usize,
    pub(crate) stored_rows: usize,
    /// The own rows whose heads are fixed.
    pub(crate) fixed: Vec<u32>,
    /// The own rows' boundaries, unless a tile has them.
    pub(crate) outlets: Outlets,
    #[serde(skip)]
    is_of_tile: bool,
    /// The point of the highest active cell under each place of `tile`. An annex has none.
    #[serde(skip)]
    first_points: Vec<u32>,
    /// By stored row, what storage adds to the right-hand side where `rest` has nothing. It is empty in a steady model and in an annex.
    #[serde(skip)]
    pub(crate) rest_of_storage: Vec<f64>,
}

#[derive(Clone, Copy, Debug, PartialEq, Deserialize)]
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
    pub variation: Option<Variation>,
}

impl Night {
    pub fn rhs(&self) -> &[f64] {
        &self.rhs
    }

    pub fn pumps(&self) -> &[Pump] {
        &self.pumps
    }

    /// The same with the water that was in storage at these heads, of which there is one for each stored row.
    pub fn after_heads(self, intake: &Intake, past: &[f64]) -> Option<Self> {
        let sources = Sources { held: intake.reservoirs.hold(past.get(..intake.own_rows)?)?.to_vec(), ..self.sources };
        Some(Self { rhs: intake.reservoirs.rhs_after(&self.rhs, past)?.to_vec(), sources, ..self })
    }
}

impl Intake {
    /// Of a block's stored rows.
    pub fn of(rows: &Bytes) -> Result<Self> {
        let is_whole = |it: &Self| {
            it.tile.area().checked_mul(it.layers.into()) == Some(it.roles.len() as u64)
                && (it.own_rows..=it.roles.len()).contains(&it.stored_rows)
        };
        let intake = match Patch::annex(rows) {
            Some(annex) => postcard::from_bytes(&annex).ok().filter(is_whole),
            None => Self::of_tile(&Patch::decode(rows.clone())?),
        };
        intake.ok_or_else(Self::absent)
    }

    pub fn of_tile(patch: &Patch) -> Option<Self> {
        Self::for_forcings(patch).map(|it| Self { reservoirs: Reservoirs::of_tile(patch).unwrap_or_default(), ..it })
    }

    /// Without the reservoirs, which only budgets and the water of earlier heads need.
    pub(crate) fn for_forcings(patch: &Patch) -> Option<Self> {
        let (tile, _) = patch.stored_tile()?;
        let (x, mut fixed) = (&*tile.columns.x, Vec::new());
        let around = Tile { rows: tile.columns.rows(), columns: *x.iter().min()?..x.iter().max()? + 1 };
        let (width, layers, area) = (around.columns.len(), tile.layers, around.area() as usize);
        let (mut roles, mut first_points) = (vec![Role::Inactive; area * layers], vec![0; area]);
        let (their_roles, their_points) = (&*tile.roles, &*tile.columns.first_points);
        let role_of: [_; 8] = std::array::from_fn(|it| Role::of(tile::Role::of(it.min(6) as u8)));
        let lines = roles.chunks_mut(width * layers).zip(first_points.chunks_mut(width));
        for (row, (roles, first_points)) in around.rows.clone().zip(lines) {
            for column in tile.columns.of_row(row) {
                let place = (x[column] - around.columns.start) as usize;
                first_points[place] = their_points[column];
                for (layer, role) in roles[place * layers..][..layers].iter_mut().enumerate() {
                    *role = role_of[usize::from(their_roles[layer * x.len() + column]) % 8];
                }
            }
        }

        let mut rest = Vec::new();
        for cell in tile.held.iter() {
            let point = tile.point(cell.cell as usize);
            rest.push((point, cell.weight * cell.head));
            fixed.extend(
                (tile.role(cell.cell as usize) == tile::Role::Fixed && point < patch.within[0]).then_some(point),
            );
        }
        rest.extend(tile.leaks.iter().map(|leak| (tile.point(leak.cell as usize), leak.conductance * leak.stage)));
        let mut rest_of_storage = Vec::new();
        if let Some(stores) = &tile.storage {
            let (elastic, datum) = (&*stores.elastic, &*stores.datum);
            // To add this zero changes no bit.
            rest_of_storage.resize(patch.stored_rows(), -0.0);
            tile.for_each_point(|cell, point| match tile.role(cell) {
                tile::Role::Confined => rest_of_storage[point] = -(elastic[cell] * datum[cell]),
                tile::Role::Convertible => rest_of_storage[point] = -datum[cell],
                _ => {}
            });
        }
        rest.sort_by_key(|&(point, _)| point);
        rest.dedup_by(|next, sum| (next.0 == sum.0).then(|| sum.1 += next.1).is_some());
        fixed.sort_unstable();
        Some(Self {
            reservoirs: Reservoirs::default(),
            tile: around,
            layers: tile.layers as u32,
            roles,
            rest,
            pumps: patch.pumps(),
            own_rows: patch.own_rows(),
            stored_rows: patch.stored_rows(),
            fixed,
            outlets: Outlets::default(),
            is_of_tile: true,
            first_points,
            rest_of_storage,
        })
    }

    /// What [`Self::of`] says of rows that have none.
    pub fn absent() -> Error {
        invalid!("only a model from Zarr whose coefficients were not edited has stresses and a budget")
    }

    /// For a time step this is its forcing, which lacks the water that was in storage.
    pub fn night(&self, layout: &Layout, block: BlockId, stresses: &Stresses) -> Result<Night> {
        self.night_in(layout, block, &stresses.store, stresses.step, &stresses.wells)
    }

    pub(crate) fn night_in(
        &self,
        layout: &Layout,
        block: BlockId,
        store: &Aquifer,
        step: u32,
        wells: &Wells,
    ) -> Result<Night> {
        let misfit = || invalid!("block {block} does not fit its layout; load the model again");
        let (grid, own) = layout.tile(block).ok_or_else(misfit)?;
        let stored = grid.around(own, layout.overlap);
        let counted = (!self.is_of_tile).then(|| self.count_points(own, &stored, layout.overlap).ok_or_else(misfit));
        let counted = counted.transpose()?;
        let first_points = counted.as_ref().unwrap_or(&self.first_points);
        let wells = store.wells_of(wells, layout, block, &stored, |cell| self.role(cell) != Role::Inactive)?;

        let (mut rhs, mut pumps, mut given) = (vec![0.0_f64; self.stored_rows], Vec::new(), [None::<Flow>; 2]);
        let mut sizes = BTreeMap::<u32, f64>::new();
        let mut supply = |cell: Cell, role: Role, point: u32, exchange: Exchange, rate: f64| {
            let b = &mut rhs[point as usize];
            if role == Role::Fixed {
                return Ok(());
            } else if !(rate + *b).is_finite() {
                return Err(store.refuse(cell, &exchange.overflow()));
            } else if role == Role::Isolated && rate != 0.0 {
                return Err(store.refuse(cell, "is joined to nothing, but gets or loses water; make it inactive"));
            } else if role == Role::Convertible && rate < 0.0 {
                pumps.push((point, exchange, -rate));
                return Ok(());
            }
            if exchange == Exchange::Wells {
                *sizes.entry(point).or_insert(b.abs()) += rate.abs();
            }
            *b += rate;
            if (point as usize) < self.own_rows {
                given[usize::from(exchange == Exchange::Wells)].get_or_insert_default().include(rate);
            }
            Ok(())
        };
        if let Some(depths) = store.field("recharge", &stored, step)? {
            let (Tile { rows, columns }, layers) = (stored.intersection(&self.tile), self.layers as usize);
            for row in rows {
                let first = self.tile.index(row, columns.start);
                let places = self.roles[first * layers..].chunks_exact(layers).zip(&first_points[first..]);
                for (column, (roles, &point)) in columns.clone().zip(places) {
                    let depth =
                        depths.at([(row - stored.rows.start) as usize, (column - stored.columns.start) as usize, 0, 0]);
                    if let Some(layer) = roles.iter().position(|&role| role != Role::Inactive) {
                        if depth.is_nan() && roles[layer] != Role::Fixed {
                            let claim = "has no value for its recharge; give 0 where there is none, as by \
                                         `.fillna(0)`, once you have checked that its y and x are the model's";
                            return Err(store.refuse([row, column, layer as u32], claim));
                        }
                        let rate = depth * store.area([row, column]);
                        supply([row, column, layer as u32], roles[layer], point, Exchange::Recharge, rate)?;
                    }
                }
            }
        }
        let mut items = Items::default();
        for (cell @ [row, column, layer], rates) in wells {
            let above =
                self.column(row, column)[..layer as usize].iter().filter(|&&role| role != Role::Inactive).count();
            for (well, rate) in rates {
                if !rate.is_finite() && self.role(cell) != Role::Fixed {
                    let claim =
                        format!("has wrong values for its wells: the rate of {} must be finite", store.a_well(well));
                    return Err(store.refuse(cell, &claim));
                }
                let point = first_points[self.tile.index(row, column)] + above as u32;
                supply(cell, self.role(cell), point, Exchange::Wells, rate)?;
                if (point as usize) < self.own_rows {
                    items.names.extend(store.well_name(well)?.map(|name| (well, name.into())));
                    items.wells.push(Tap {
                        point,
                        well,
                        rate: if self.role(cell) == Role::Fixed { 0.0 } else { rate },
                    });
                }
            }
        }
        for (point, sizes) in sizes {
            rhs[point as usize] = Balance::net(rhs[point as usize], sizes);
        }
        for &(point, rest) in &self.rest {
            *rhs.get_mut(point as usize).ok_or_else(misfit)? += rest;
        }
        rhs.iter_mut().zip(&self.rest_of_storage).for_each(|(b, rest)| *b += rest);
        pumps.sort_by_key(|pump| pump.0);
        let given =
            [Exchange::Recharge, Exchange::Wells].into_iter().zip(given).filter_map(|(name, it)| Some((name, it?)));
        let items = self.is_of_tile.then_some(items);
        Ok(Night {
            variation: None,
            rhs,
            sources: Sources { given: Budget(given.collect()), held: Vec::new(), items },
            pumps,
        })
    }

    /// The `first_points` of an annex, unless the `stored` places have other cells than the block.
    fn count_points(&self, own: &Tile, stored: &Tile, overlap: u32) -> Option<Vec<u32>> {
        let mut counts = vec![0; overlap as usize + 1];
        let within_shell = |(row, column)| {
            let count = &mut counts[own.distance(row, column) as usize];
            let depth = self.column(row, column).iter().filter(|&&role| role != Role::Inactive).count();
            std::mem::replace(count, *count + depth as u32)
        };
        let (in_shells, mut points) =
            (Vec::from_iter(stored.places().map(within_shell)), vec![0; self.tile.area() as usize]);
        let starts = Vec::from_iter(counts.iter().scan(0, |sum, count| Some(std::mem::replace(sum, *sum + count))));
        for ((row, column), point) in stored.places().zip(in_shells).filter(|&((row, x), _)| self.tile.contains(row, x))
        {
            points[self.tile.index(row, column)] = point + starts[own.distance(row, column) as usize];
        }
        ([counts[0], counts.iter().sum()].map(|it| it as usize) == [self.own_rows, self.stored_rows]).then_some(points)
    }

    /// A night's stored form. An older model's keeps its bytes, by which a step that is submitted again is known for the same.
    pub fn stored(&self, night: &Night) -> Bytes {
        let annex = night.sources.encode();
        if !self.is_of_tile && self.suits(night) {
            return StoredRhs::encode_as_format_5(&night.rhs, &annex);
        }
        StoredRhs::encode(&night.rhs, &night.pumps, &annex, night.variation.as_ref())
    }

    /// Whether a night withdraws what the model was loaded with.
    pub fn suits(&self, night: &Night) -> bool {
        self.pumps == night.pumps
    }

    #[inline]
    pub(crate) fn role(&self, [row, column, layer]: Cell) -> Role {
        self.column(row, column).get(layer as usize).copied().unwrap_or(Role::Inactive)
    }

    #[inline]
    fn column(&self, row: u32, column: u32) -> &[Role] {
        let layers = self.layers as usize;
        if self.tile.contains(row, column) {
            &self.roles[self.tile.index(row, column) * layers..][..layers]
        } else {
            &[]
        }
    }
}

impl Role {
    #[inline]
    fn of(role: tile::Role) -> Self {
        match role {
            tile::Role::Inactive | tile::Role::Halo => Self::Inactive,
            tile::Role::Fixed => Self::Fixed,
            tile::Role::Isolated => Self::Isolated,
            tile::Role::Linear | tile::Role::Confined => Self::Confined,
            tile::Role::Convertible => Self::Convertible,
        }
    }
}
