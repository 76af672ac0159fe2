//! The basin: eight layers of cells 100 m wide, five aquifers and three leaky clays, with buried gravel channels,
//! sealing faults, rivers, uneven recharge and a few very busy wells. Units are metres and days.

use serde::{Deserialize, Serialize};

use super::{
    aquifer::{Aquifer, CELL_AREA, Cell},
    noise::{Noise, exp},
};
use crate::{Grid, Tile};

pub(super) const DEPTH: usize = LAYERS.len();
pub(super) const RIVER_BED: f64 = 500.0;
pub(super) const PUMPED_LAYER: usize = 3;

/// Thickness, geometric mean of horizontal conductivity, and the spread of its logarithm.
const LAYERS: [(f64, f64, f64); 8] = [
    (15.0, 10.0, 1.5),
    (25.0, 25.0, 1.5),
    (8.0, 1e-2, 2.0),
    (40.0, 30.0, 1.5),
    (12.0, 1e-3, 2.0),
    (50.0, 15.0, 1.5),
    (20.0, 1e-4, 2.0),
    (60.0, 5.0, 1.5),
];

/// How much of the surface is river. An arid basin is the harder: little holds its heads in place.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum Climate {
    #[default]
    Arid,
    Wet,
}

pub(super) struct Basin {
    pub side: u32,
    pub noise: Noise,
    pub climate: Climate,
    pub night: u32,
}

impl Basin {
    pub fn add_rivers(&self, window: &Tile, cells: &mut [Cell]) {
        for (column, bed) in cells.chunks_exact_mut(DEPTH).zip(self.beds(window)) {
            column[0].bed = bed;
        }
    }

    /// The inflows, with recharge and pumping multiplied by `forcing`.
    pub fn inflows_forced_by(&self, forcing: f64, window: &Tile) -> Vec<f64> {
        let mut inflows = self.forcings(forcing, window);
        for ((column, bed), stage) in inflows.chunks_exact_mut(DEPTH).zip(self.beds(window)).zip(self.stages(window)) {
            column[0] += bed * stage;
        }
        inflows
    }

    /// The level that a river would have at each place.
    pub fn stages(&self, window: &Tile) -> Vec<f64> {
        self.noise.field(22, window, &[409, 1601]).into_iter().map(|stage| 50.0 + 10.0 * stage).collect()
    }

    /// Recharge and pumping alone, multiplied by `forcing`.
    pub fn forcings(&self, forcing: f64, window: &Tile) -> Vec<f64> {
        let tonight = 100 + 3 * u64::from(self.night);
        let recharges = self.noise.field(tonight, window, &[37, 307]);
        let mut inflows = vec![0.0; window.area() as usize * DEPTH];
        for (place, (row, column)) in window.places().enumerate() {
            inflows[place * DEPTH] = forcing * 1e-4 * CELL_AREA * exp(recharges[place]);
            if self.noise.uniform(23 * 16, row, column) < 2e-4 {
                let idleness = self.noise.uniform((tonight + 1) * 16, row, column);
                inflows[place * DEPTH + PUMPED_LAYER] = forcing * -20.0 / (0.002 + idleness);
            }
        }
        inflows
    }

    /// The conductance of the river bed at each place. A river also runs along the western edge.
    fn beds(&self, window: &Tile) -> impl Iterator<Item = f64> {
        let width = match self.climate {
            Climate::Arid => 0.002,
            Climate::Wet => 0.03,
        };
        let rivers = self.noise.field(21, window, &[157, 613]).into_iter().zip(window.places());
        rivers.map(move |(river, (_, column))| if river.abs() < width || column == 0 { RIVER_BED } else { 0.0 })
    }
}

impl Aquifer for Basin {
    fn grid(&self) -> Grid {
        Grid { rows: self.side, columns: self.side, layers: DEPTH as u32 }
    }

    fn cells(&self, window: &Tile) -> Vec<Cell> {
        let mut cells = vec![Cell::default(); window.area() as usize * DEPTH];
        let faults = self.noise.field(20, window, &[701]);
        for (layer, (thickness, mean, spread)) in LAYERS.into_iter().enumerate() {
            let logs = self.noise.field(layer as u64, window, &[3, 11, 47, 191]);
            let channels = self.noise.field(10 + layer as u64, window, &[61, 233]);
            for (place, column) in cells.chunks_exact_mut(DEPTH).enumerate() {
                let mut k = mean * exp(spread * logs[place]);
                if mean >= 1.0 && channels[place].abs() < 0.04 {
                    k *= 50.0;
                }
                if layer >= 3 && faults[place].abs() < 0.004 {
                    k *= 1e-4;
                }
                column[layer] = Cell::of_layer(k, thickness);
            }
        }
        self.add_rivers(window, &mut cells);
        cells
    }

    fn inflows(&self, window: &Tile) -> Vec<f64> {
        self.inflows_forced_by(1.0, window)
    }
}
