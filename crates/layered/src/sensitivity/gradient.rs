//! An objective's derivatives by the numbers of a block's own cells, from the heads and the adjoint.

use std::ops::Range;

use freewheel_model::{
    Grid, Hash, Layout, Result, Slab, Tile,
    groundwater::{
        Exchange,
        tile::{Adjoint, Gain, Role},
    },
};
use serde::{Deserialize, Serialize};
use serde_json::{Value, json};

use super::{Forward, Weights};
use crate::{
    Aquifer, Change,
    ground::Ground,
    results::{Piece, Variable},
    sources::{Draw, Items, Tap},
};

/// What a gradient is by. But for pumping, each is the store's variable of that name.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Parameter {
    K,
    KY,
    KVertical,
    Recharge,
    /// What a further well in the cell asks for.
    Pumping,
    RiverConductance,
    DrainConductance,
    GeneralHeadConductance,
}

/// All that is needed, besides a job, to write its gradient.
#[derive(Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Gradient {
    /// The adjoint job, and its `vector_hash`.
    pub adjoint: (u64, Hash),
    pub objective: f64,
    /// Without those of heads, which act only through the adjoint.
    pub weights: Weights,
    /// Those that are wanted, and all that the job has.
    pub parameters: Vec<Parameter>,
    pub had: Vec<Parameter>,
    /// See [`Pool::of_shared_ponds`](super::Pool::of_shared_ponds).
    #[serde(default)]
    pub ponds: Vec<u64>,
}

/// A block's derivatives: for each parameter and each of its systems, one for each own row.
pub struct Derivatives {
    grid: Grid,
    ids: Slab<u64>,
    values: Vec<(Parameter, u16, Vec<f64>)>,
}

impl Gradient {
    /// What its store says of it.
    pub fn attributes(&self) -> [(&'static str, Value); 3] {
        let Self { adjoint: (job, hash), objective, .. } = self;
        [("objective", json!(objective)), ("adjoint_job", json!(job)), ("adjoint_hash", json!(hash))]
    }
}

impl Derivatives {
    /// Of a window within the block's tile.
    pub fn piece(&self, window: &Tile) -> Piece {
        let position = |row, column| self.ids.partition_point(|&id| id < self.grid.top(row, column));
        let Tile { rows, columns } = window.clone();
        let lines = Vec::from_iter(rows.map(|row| position(row, columns.start)..position(row, columns.end)));
        fn picked<T: Copy>(all: &[T], lines: &[Range<usize>]) -> Vec<T> {
            Vec::from_iter(lines.iter().map(|line| &all[line.clone()])).concat()
        }
        let values = Vec::from_iter(self.values.iter().map(|(by, system, all)| (*by, *system, picked(all, &lines))));
        let variables = values.iter().map(|(by, system, values)| (Variable::By(*by), *system, &**values));
        Piece::of_cells(self.grid, window, &picked(&self.ids, &lines), variables)
    }
}

impl Parameter {
    pub const ALL: [Self; 8] = [
        Self::K,
        Self::KY,
        Self::KVertical,
        Self::Recharge,
        Self::Pumping,
        Self::RiverConductance,
        Self::DrainConductance,
        Self::GeneralHeadConductance,
    ];

    /// Those that a model has, once these changes are made.
    pub fn of(layout: &Layout, changes: &[Change]) -> Vec<Self> {
        let loaded = layout.origin.iter().flat_map(|origin| origin.variables.keys());
        let names = loaded.chain(changes.iter().map(|change| &change.variable));
        let is_had =
            |it: &Self| matches!(it, Self::Recharge | Self::Pumping) || names.clone().any(|name| name == it.name());
        Self::ALL.into_iter().filter(is_had).collect()
    }

    pub fn name(self) -> &'static str {
        match self {
            Self::K => "k",
            Self::KY => "k_y",
            Self::KVertical => "k_vertical",
            Self::Recharge => "recharge",
            Self::Pumping => "pumping",
            Self::RiverConductance => "river_conductance",
            Self::DrainConductance => "drain_conductance",
            Self::GeneralHeadConductance => "general_head_conductance",
        }
    }

    pub fn is_conductivity(self) -> bool {
        matches!(self, Self::K | Self::KY | Self::KVertical)
    }

    /// The boundary whose conductance it is.
    pub fn exchange(self) -> Option<Exchange> {
        match self {
            Self::RiverConductance => Some(Exchange::Rivers),
            Self::DrainConductance => Some(Exchange::Drains),
            Self::GeneralHeadConductance => Some(Exchange::GeneralHeads),
            _ => None,
        }
    }
}

/// The heads and the adjoint, as arrays over a tile's cells.
struct Fields<'a> {
    forward: &'a Forward,
    weights: Weights,
    heads: Vec<f64>,
    adjoint: Vec<f64>,
    places: Vec<[u32; 2]>,
}

/// A vector's values in a block's own rows, and then its unknowns and values just outside the tile.
type WithRim<'a> = (&'a [f64], &'a [(u64, f64)]);

impl Forward {
    pub(super) fn by_cell(&self, (own, around): WithRim) -> Vec<f64> {
        let (mut values, grid) = (self.tile().0.by_cell(own), self.layout.grid.expect("it was checked to be one"));
        let around = around.iter().filter_map(|&(id, value)| Some((self.cell(grid.cell(id).into())?, value)));
        around.for_each(|(cell, value)| values[cell] = value);
        values
    }

    /// From the heads and the adjoint.
    pub fn gradient(
        &self,
        aquifer: &Aquifer,
        vectors: [WithRim; 2],
        Gradient { weights, parameters, had, ponds, .. }: &Gradient,
    ) -> Result<Derivatives> {
        let (tile, grid) = (self.tile().0, self.layout.grid.expect("it was checked to be one"));
        let [mut heads, mut adjoint] = vectors.map(|vector| self.by_cell(vector));
        tile.held.cell.iter().for_each(|&cell| adjoint[cell as usize] = 0.0);
        // The faces of a fixed head carry what its given value drives, and a result has that only within its tolerance.
        let fixed = tile.held.iter().filter(|it| tile.role(it.cell as usize) == Role::Fixed);
        fixed.for_each(|it| heads[it.cell as usize] = it.head);
        let (weights, places) = (weights.within(&self.window(1)), tile.columns.places().collect());
        let fields = Fields { forward: self, weights, heads, adjoint, places };
        let needs_ground = parameters.iter().any(|it| it.is_conductivity());
        let by_axis = if needs_ground { fields.by_conductivity(aquifer)? } else { Vec::new() };
        // `k` stands in for whichever of the others the model lacks.
        let of_axes = [Parameter::KY, Parameter::K, Parameter::KVertical];
        let of_axes = of_axes.map(|it| if had.contains(&it) { it } else { Parameter::K });

        let mut cells = vec![0; self.patch.own_rows()];
        tile.for_each_point(|cell, point| cells.get_mut(point).into_iter().for_each(|it| *it = cell));
        let (own, mut all) = (|| cells.iter().copied(), Vec::new());
        for &parameter in parameters {
            let systems = parameter.exchange().map_or(1, |it| self.layout.legend.systems(it).len().max(1));
            for system in 0..systems as u16 {
                let values = match (parameter, parameter.exchange()) {
                    (Parameter::Recharge, _) => fields.by_recharge(aquifer, &cells, ponds),
                    (Parameter::Pumping, _) => own().map(|cell| 0.0 - fields.worth(cell, true)).collect(),
                    (_, Some(exchange)) => fields.by_conductance(exchange, system),
                    (_, None) => {
                        let part = |cell: usize, axis: usize| {
                            if of_axes[axis] == parameter { by_axis[cell][axis] } else { 0.0 }
                        };
                        own().map(|cell| part(cell, 0) + part(cell, 1) + part(cell, 2)).collect()
                    }
                };
                all.push((parameter, system, values));
            }
        }
        Ok(Derivatives { grid, ids: self.patch.ids.listed().split_to(cells.len()), values: all })
    }
}

impl Fields<'_> {
    /// What the objective gains by a unit of a cell's recharge or wells. A withdrawal takes only a part of that from a cell that is nearly dry.
    #[inline]
    fn worth(&self, cell: usize, is_withdrawn: bool) -> f64 {
        let tile = self.forward.tile().0;
        let may_fail = is_withdrawn && tile.role(cell) == Role::Convertible;
        self.adjoint[cell] * if may_fail { tile.part_withdrawn(cell, self.heads[cell]) } else { 1.0 }
    }

    /// What it gains by a unit that a boundary gives to a cell, which a gauge may count besides.
    fn worth_of(&self, cell: usize, exchange: Exchange, system: u16) -> f64 {
        let gain = Gain { cell, exchange, system, rate: 1.0, derivative: 0.0 };
        self.adjoint[cell] + self.weights.of_gain(&gain, self.at(cell))
    }

    fn at(&self, cell: usize) -> [u32; 3] {
        let [row, x] = self.places[cell % self.places.len()];
        [row, x, (cell / self.places.len()) as u32]
    }

    /// `cells` are those of the own rows. Rain on a dry column or a pond would run off by faces that are shut now, so it has no derivative.
    fn by_recharge(&self, aquifer: &Aquifer, cells: &[usize], ponds: &[u64]) -> Vec<f64> {
        let ((tile, withdrawals), mut values) = (self.forward.tile(), vec![0.0; cells.len()]);
        let negative = withdrawals.iter().filter(|it| it.exchange == Exchange::Recharge as u8);
        let negative = Vec::from_iter(negative.map(|it| it.cell as usize));
        let adjoint = self.forward.layout.nonlinear.is_some().then(|| Adjoint::new(tile, withdrawals, &self.heads));
        let ponds = adjoint.as_ref().map(|it| self.forward.ponds(it, &self.heads, ponds));
        let is_dry = |cell, point: usize| {
            let is_dry = |it: &Adjoint| it.is_held(cell) || it.is_empty(cell) && self.forward.rhs[point] == 0.0;
            tile.role(cell).is_free() && adjoint.as_ref().is_some_and(is_dry)
        };
        for (&point, &place) in tile.columns.first_points.iter().zip(&self.places) {
            if let Some(&cell) = cells.get(point as usize) {
                let is_withdrawn = negative.binary_search(&cell).is_ok();
                let is_shut_in = is_dry(cell, point as usize) || ponds.as_ref().is_some_and(|it| it[point as usize]);
                let worth = if is_shut_in && !is_withdrawn { f64::NAN } else { self.worth(cell, is_withdrawn) };
                values[point as usize] = aquifer.area(place) * worth;
            }
        }
        values
    }

    fn by_conductance(&self, exchange: Exchange, system: u16) -> Vec<f64> {
        let (tile, mut values) = (self.forward.tile().0, vec![0.0; self.forward.patch.own_rows()]);
        let all = tile.leaks.iter().chain(tile.boundaries.iter());
        for it in all.filter(|it| (it.exchange, it.system) == (exchange as u8, system)) {
            let cell = it.cell as usize;
            if let Some(value) = values.get_mut(tile.point(cell) as usize) {
                *value += self.worth_of(cell, exchange, system) * (it.stage - self.heads[cell].max(it.floor));
            }
        }
        values
    }

    /// By cell: along y, along x and vertically.
    fn by_conductivity(&self, aquifer: &Aquifer) -> Result<Vec<[f64; 3]>> {
        let window = self.forward.window(1);
        let ground = Ground::read(aquifer, &self.forward.layout, &window, None)?;
        let (tile, mut by_logarithm) = (self.forward.tile().0, vec![[0.0; 3]; self.heads.len()]);
        let visit = |axis: usize, cells @ [from, to]: [usize; 2], elasticities: [f64; 2]| {
            let worth = match cells.map(|cell| tile.role(cell) == Role::Fixed) {
                [true, _] => self.worth_of(to, Exchange::FixedHeads, 0),
                [_, true] => -self.worth_of(from, Exchange::FixedHeads, 0),
                _ => self.adjoint[to] - self.adjoint[from],
            };
            cells.into_iter().zip(elasticities).for_each(|(cell, it)| by_logarithm[cell][axis] += worth * it);
        };
        let conductivities = tile
            .for_each_elasticity(&ground, |[row, x]| window.contains(row, x), &self.heads, visit)
            .map_err(|(at, flaw)| aquifer.refuse(at, &flaw))?;

        let observed = self.weights.screens.iter().filter_map(|&(cell, it)| Some((self.forward.cell(cell)?, it)));
        for (cell, derivative) in observed.chain(self.by_screens_of_wells(aquifer)?) {
            // A screen is shared by the geometric mean of the two.
            by_logarithm[cell][..2].iter_mut().for_each(|it| *it += derivative / 2.0);
        }
        by_logarithm.as_flattened_mut().iter_mut().zip(conductivities.as_flattened()).for_each(|(it, k)| *it /= k);
        Ok(by_logarithm)
    }

    /// A cell that conducts better draws a greater share of a well that is screened in several. These are by the logarithm of that.
    fn by_screens_of_wells(&self, aquifer: &Aquifer) -> Result<Vec<(usize, f64)>> {
        let tile = self.forward.tile().0;
        let mut taps = Vec::from_iter(self.forward.sources.iter().flat_map(|it| &it.items).flat_map(Items::draws));
        taps.sort_by_key(|(tap, _)| tap.well);
        let mut derivatives = Vec::new();
        for taps in taps.chunk_by(|one, other| one.0.well == other.0.well).filter(|taps| taps.len() > 1) {
            let with_worth = |(tap, draw): &(Tap, Draw)| {
                let cell = self.forward.cell_of(tap)?;
                Some((cell, tap.rate, draw.factor * self.worth(cell, draw.is_withdrawn)))
            };
            let cells = Vec::from_iter(taps.iter().filter_map(with_worth));
            if taps.iter().all(|(tap, draw)| tap.rate * draw.factor == 0.0) {
                continue;
            } else if let Some(&(cell, ..)) = cells.iter().find(|(cell, ..)| tile.role(*cell) == Role::Fixed) {
                let claim = "is a fixed head in the screen of a well, so there is no gradient by conductivity; shorten the screen";
                return Err(aquifer.refuse(self.at(cell), claim));
            }
            let whole: f64 = cells.iter().map(|(_, rate, _)| rate).sum();
            let mean = cells.iter().map(|(_, rate, worth)| rate * worth).sum::<f64>() / whole;
            derivatives.extend(cells.iter().map(|&(cell, rate, worth)| (cell, rate * (worth - mean))));
        }
        Ok(derivatives)
    }
}
