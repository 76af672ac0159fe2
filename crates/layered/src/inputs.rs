//! What a coupled model may set, and the store's own values of that and of the grid.

use freewheel_groundwater::laws::LEAST_WET;
use freewheel_model::{Result, Tile};
use serde::{Deserialize, Serialize};

use crate::{
    Aquifer,
    boundaries::KINDS,
    invalid, memory,
    store::{Field, wide},
    variables::{axes_of, changeable, is_boundary, is_stress},
};

/// A variable of the model, in one of its systems.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Input {
    pub variable: String,
    /// Its place and its name, if the model names any.
    pub system: Option<(u16, String)>,
    /// Those that its values lie along, the last being the fastest.
    pub axes: Vec<String>,
    /// Whether the store has other values for other steps.
    pub varies: bool,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Inputs {
    pub inputs: Vec<Input>,
    pub wells: Vec<String>,
    pub observations: Vec<String>,
}

/// Whether it is a stress or the storage.
pub(crate) fn is_input(name: &str) -> bool {
    is_stress(name) || is_boundary(name) || ["specific_storage", "specific_yield"].contains(&name)
}

fn places_of(variable: &str) -> Vec<&'static str> {
    ["layer", "y", "x", "well", "observation"].into_iter().filter(|it| axes_of(variable).contains(it)).collect()
}

impl Aquifer {
    pub fn inputs(&self) -> Result<Inputs> {
        let (systems, mut inputs) = (self.systems()?, Vec::new());
        for (name, stored) in changeable().filter(|it| is_input(it)).filter_map(|it| Some((it, self.store.get(it)?))) {
            let input = |system| Input {
                variable: name.into(),
                system,
                axes: places_of(name).into_iter().map(String::from).collect(),
                varies: stored.length("time").is_some(),
            };
            match KINDS.iter().find(|it| it.variables.contains(&name)).and_then(|it| systems.get(&it.exchange)) {
                Some(names) => inputs.extend((0..).zip(names.iter().cloned()).map(Some).map(input)),
                None => inputs.push(input(None)),
            }
        }
        let names = |kind| if self.has(&format!("{kind}_x")) { self.names_in(kind) } else { Ok(Vec::new()) };
        Ok(Inputs { inputs, wells: names("well")?, observations: names("observation")? })
    }

    /// Of a window by layer, row and column, or of a whole table. Besides the store's variables there are `area`, `active`
    /// as 1 or 0, and the `head`, `dry` and `water_table` that the model starts from.
    pub fn values_of(&self, name: &str, system: u16, step: u32, window: &Tile) -> Result<Vec<f64>> {
        if window.area() == 0 || self.grid().whole().intersection(window) != *window {
            return Err(invalid!("that window is not within the grid"));
        }
        self.duration(Some(step))?;
        let (time, axes) = (("time", u64::from(step)..u64::from(step) + 1), places_of(name));
        if let [table] = axes[..] {
            let count = self.length_of(table);
            let field = self.store.require(name)?.read([(table, 0..count), time])?;
            return Ok((0..count as usize).map(|at| field.at([at, 0])).collect());
        }
        let is_flat = axes.len() == 2 || name == "area";
        let layers = if is_flat { 1 } else { self.layers.len() };
        memory::check_all("that window", window.area().saturating_mul(32 * layers as u64))?;
        let read = |name: &str| {
            let dimension = KINDS.iter().find(|it| it.variables.contains(&name)).map_or("", |it| it.dimension);
            let system = (dimension, u64::from(system)..u64::from(system) + 1);
            let (y, x) = (wide(&window.rows), wide(&window.columns));
            self.store.require(name)?.read([("layer", 0..layers as u64), ("y", y), ("x", x), time.clone(), system])
        };
        let or = |name, absent| if self.has(name) { read(name) } else { Ok(Field::constant(absent)) };
        let shape = [layers, window.rows.len(), window.columns.len()];
        if name == "area" {
            return Ok(window.places().map(|(row, column)| self.area([row, column])).collect());
        } else if name == "active" {
            let active = or(name, 1.0)?;
            return Ok(each_cell(shape, |cell| f64::from(active.at(cell) > 0.0)));
        } else if !["head", "dry", "water_table"].contains(&name) {
            let field = read(name)?;
            return Ok(each_cell(shape, |cell| field.at(cell)));
        }
        let (active, fixed, initial) = (or("active", 1.0)?, or("fixed_head", f64::NAN)?, read("initial_head")?);
        let head = |cell| match fixed.at(cell) {
            fixed if active.at(cell) > 0.0 => {
                if fixed.is_nan() {
                    initial.at(cell)
                } else {
                    fixed
                }
            }
            _ => f64::NAN,
        };
        if name == "head" {
            return Ok(each_cell(shape, head));
        }
        let (convertible, top, bottom) = (or("convertible", 0.0)?, read("top")?, read("bottom")?);
        let is_dry = |cell @ [layer, row, column, ..]: [usize; 5]| {
            let top = if layer == 0 { top.at(cell) } else { bottom.at([layer - 1, row, column, 0, 0]) };
            convertible.at(cell) > 0.0 && head(cell) <= bottom.at(cell) + LEAST_WET * (top - bottom.at(cell))
        };
        if name == "dry" {
            return Ok(each_cell(shape, |cell| f64::from(is_dry(cell))));
        }
        Ok(each_cell([1, shape[1], shape[2]], |[_, row, column, ..]| {
            let wet = (0..layers).map(|layer| [layer, row, column, 0, 0]).filter(|&cell| !is_dry(cell));
            wet.map(head).find(|head| !head.is_nan()).unwrap_or(f64::NAN)
        }))
    }
}

fn each_cell([layers, rows, columns]: [usize; 3], value: impl Fn([usize; 5]) -> f64) -> Vec<f64> {
    let mut values = Vec::with_capacity(layers * rows * columns);
    for (layer, row) in (0..layers).flat_map(|layer| (0..rows).map(move |row| (layer, row))) {
        values.extend((0..columns).map(|column| value([layer, row, column, 0, 0])));
    }
    values
}
