//! Water budgets for the zones of an array, as MODFLOW's ZONEBUDGET gives them.

use std::{collections::BTreeMap, path::Path};

use freewheel_model::{Result, Shaped, Tile, groundwater::Exchange};
use serde::{Deserialize, Serialize};

use super::{Frame, Piece, Variable};
use crate::{
    Account,
    axis::coordinate,
    changes::are_same,
    invalid,
    store::{Store, wide},
};

const NAME: &str = "zone";

/// A whole number for each column of a model, or for each cell.
pub struct Zones {
    array: Array,
    /// 1 if all layers are alike.
    layers: u32,
    frame: Frame,
}

enum Array {
    Numpy(Shaped),
    /// With the variable's name.
    Zarr(Box<Store>, String),
}

/// The zones of a window, by layer, row and column: each number, and how often it comes in a row. So few bytes travel.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ZoneRuns {
    window: Tile,
    layers: u32,
    runs: Vec<(i64, u32)>,
}

#[derive(Debug, Default, Serialize, Deserialize)]
pub struct ZoneAccounts {
    /// Of each zone that has an active cell.
    pub zones: BTreeMap<i64, Account>,
    /// What flows from one zone to another.
    pub crossings: BTreeMap<[i64; 2], f64>,
}

impl Zones {
    /// A `.npy` file, or a Zarr store with a variable `zone`, or with only one.
    pub fn open(path: &str, frame: Frame) -> Result<Self> {
        let grid = frame.grid();
        if Path::new(path).extension().is_some_and(|extension| extension.eq_ignore_ascii_case("npy")) {
            let (array, whole) = (Shaped::open(path.as_ref())?, [grid.layers, grid.rows, grid.columns].map(u64::from));
            if array.shape != whole && array.shape != whole[1..] {
                let (found, plan) = (&array.shape, &whole[1..]);
                return Err(invalid!(
                    "{path} has the shape {found:?}; zones need {plan:?} by y and x, or {whole:?} by layer too"
                ));
            }
            return Ok(Self {
                layers: if array.shape == whole { grid.layers } else { 1 },
                array: Array::Numpy(array),
                frame,
            });
        } else if Path::new(path).is_file() && !path.ends_with(".zip") {
            return Err(invalid!("cannot read zones from {path}; give a .npy file or a Zarr store"));
        }
        let store = Store::open_beside(path, &frame.units)?;
        store.check_has_every_chunk()?;
        store.check_lengths(|dimension| dimension != "time")?;
        let name = match Vec::from_iter(store.data().filter(|name| !["dy", "dx"].contains(name)))[..] {
            _ if store.get(NAME).is_some() => NAME.to_owned(),
            [only] => only.to_owned(),
            _ => return Err(invalid!("{path} must have a variable {NAME}, or only one variable")),
        };
        let variable = store.require(&name)?;
        variable.check_axes(&["y", "x", "layer"])?;
        for (axis, centres) in [("y", &frame.centres[0]), ("x", &frame.centres[1]), ("layer", &frame.layers)] {
            let is_other = match (variable.length(axis), store.get(axis)) {
                (Some(_), Some(_)) => !are_same(&coordinate(&store, axis)?, centres),
                (length, _) => length.is_some_and(|length| length != centres.len() as u64),
            };
            if is_other {
                return Err(invalid!(
                    "the zones have another coordinate {axis} than the model; give them the same, in its order"
                ));
            }
        }
        let layers = variable.length("layer").map_or(1, |_| grid.layers);
        Ok(Self { array: Array::Zarr(store.into(), name), layers, frame })
    }

    /// Those that the block with this tile needs. A missing value is zone 0.
    pub fn around(&self, tile: &Tile) -> Result<ZoneRuns> {
        let window = self.frame.grid().around(tile, 1);
        match &self.array {
            Array::Numpy(array) => self.runs(window, |cell| array.at(&cell[3 - array.shape.len()..])),
            Array::Zarr(store, name) => {
                let axes = [("layer", 0..self.layers.into()), ("y", wide(&window.rows)), ("x", wide(&window.columns))];
                let (field, [top, left]) =
                    (store.require(name)?.read(axes)?, [window.rows.start, window.columns.start]);
                self.runs(window, |[layer, row, column]| field.at([layer, row - top as usize, column - left as usize]))
            }
        }
    }

    fn runs(&self, window: Tile, at: impl Fn([usize; 3]) -> f64) -> Result<ZoneRuns> {
        let mut runs = Vec::<(i64, u32)>::new();
        for layer in 0..self.layers as usize {
            for (row, column) in window.places() {
                let value = at([layer, row as usize, column as usize]);
                let zone = value as i64;
                if (zone as f64 != value || zone.unsigned_abs() >= 1 << 53) && !value.is_nan() {
                    let Frame { layers, centres: [y, x], .. } = &self.frame;
                    let (layer, y, x) = (layers[layer], y[row as usize], x[column as usize]);
                    return Err(invalid!(
                        "the cell at layer {layer}, y {y:?}, x {x:?} has the zone {value:?}; give whole numbers of at most 15 digits"
                    ));
                }
                match runs.last_mut() {
                    Some((last, count)) if *last == zone => *count += 1,
                    _ => runs.push((zone, 1)),
                }
            }
        }
        Ok(ZoneRuns { window, layers: self.layers, runs })
    }
}

impl ZoneRuns {
    /// The accounts of the cells of a piece that has all its flows, and of the faces that follow them.
    pub fn account(&self, piece: &Piece, around: &Tile, layers: u32) -> Result<ZoneAccounts> {
        let (window, count) = (&self.window, self.runs.iter().map(|run| u64::from(run.1)).sum::<u64>());
        if window != around || ![1, layers].contains(&self.layers) || count != window.area() * u64::from(self.layers) {
            return Err(invalid!("the zones do not fit their block"));
        }
        let zones =
            Vec::from_iter(self.runs.iter().flat_map(|&(zone, count)| std::iter::repeat_n(zone, count as usize)));
        let stride = if self.layers == 1 { 0 } else { window.area() as usize };
        let zone_of = |[row, column, layer]: [u32; 3]| zones[layer as usize * stride + window.index(row, column)];
        let dense = |variable| piece.rasters.iter().find(|it| it.variable == variable).map_or(&[][..], |it| &it.values);
        let (heads, faces, area) = (dense(Variable::Head), Variable::FACES.map(dense), piece.window.area() as usize);

        let (mut all, mut last) = (ZoneAccounts::default(), None);
        let cells = (0..layers).flat_map(|layer| piece.window.places().map(move |(row, column)| [row, column, layer]));
        for (cell, at) in cells.enumerate().filter(|&(cell, _)| !heads[cell].is_nan()) {
            let zone = zone_of(at);
            if last.replace(zone) != Some(zone) {
                all.zones.entry(zone).or_default();
            }
            for (axis, flow) in faces.iter().map(|flows| flows[cell]).enumerate().filter(|&(_, flow)| flow != 0.0) {
                let passed = heads[cell..].iter().step_by(area).skip(1).take_while(|head| axis == 2 && head.is_nan());
                let mut next = at;
                next[axis] += 1 + passed.count() as u32;
                if let Some(other) = Some(zone_of(next)).filter(|&other| other != zone) {
                    *all.crossings.entry(if flow > 0.0 { [zone, other] } else { [other, zone] }).or_default() +=
                        flow.abs();
                }
            }
        }
        for raster in &piece.rasters {
            let Variable::Gain(exchange) = raster.variable else { continue };
            let system = if exchange == Exchange::Storage { 0 } else { raster.system.into() };
            let (zones, mut rates) =
                (Vec::from_iter(raster.cells.iter().map(|&it| zone_of(piece.locate(it)))), raster.values.iter());
            for run in zones.chunk_by(i64::eq) {
                let flow = all.zones.entry(run[0]).or_default().system(exchange, system);
                rates.by_ref().take(run.len()).for_each(|&rate| flow.include(rate));
            }
        }
        all.zones.values_mut().for_each(Account::add_systems);
        Ok(all)
    }
}

impl ZoneAccounts {
    pub fn merge(&mut self, other: Self) {
        other.zones.into_iter().for_each(|(zone, account)| self.zones.entry(zone).or_default().merge(account));
        other.crossings.into_iter().for_each(|(pair, flow)| *self.crossings.entry(pair).or_default() += flow);
    }
}
