//! The province: the basin with a ragged coast, layers that end, hills, rivers and drains. bench/province.py defines it.
//!
//! The rest of the gallery makes equations. This makes only the *variables* of a layered model, as a user's Zarr store
//! would hold them, so that a model too large for anyone's disk can pass through the very same reading and assembly.

use std::str::FromStr;

use super::{
    aquifer::Aquifer,
    basin::{Basin, Climate, DEPTH},
    name::Options,
    noise::{Noise, exp},
};
use crate::{Error, Result, Tile, error::invalid};

/// How far from the middle each layer extends, where the edge of the box is at 1.
const REACH: [f64; DEPTH] = [1.02, 1.02, 0.95, 0.95, 0.78, 0.78, 0.58, 0.58];
const THICKNESS: [f64; DEPTH] = [90.0, 25.0, 8.0, 40.0, 12.0, 50.0, 20.0, 60.0];
const CLAYS: [usize; 3] = [2, 4, 6];

/// Written like `province:side=21400,seed=1,night=0,linear=false`.
pub struct Province {
    basin: Basin,
    /// Whether its rivers are general heads, which never lose contact.
    is_linear: bool,
}

/// The ground's surface at one place.
struct Surface {
    height: f64,
    cover: Cover,
}

#[derive(Clone, Copy, PartialEq)]
enum Cover {
    Sea,
    Coast,
    River,
    Land,
}

impl FromStr for Province {
    type Err = Error;

    fn from_str(text: &str) -> Result<Self> {
        let unknown = || invalid!("`{text}` is not written like province:side=200,seed=1");
        let mut options = Options::parse(text.strip_prefix("province:").ok_or_else(unknown)?)?;
        let side = options.take("side")?.filter(|side| (1..=50_000).contains(side)).ok_or_else(unknown)?;
        let (seed, night) = (options.take("seed")?.unwrap_or(1), options.take("night")?.unwrap_or(0));
        let is_linear = options.take("linear")?.unwrap_or(false);
        options.finish("province", "province:side=200,seed=1,night=0,linear=false")?;
        Ok(Self { basin: Basin { side, noise: Noise { seed }, climate: Climate::Arid, night }, is_linear })
    }
}

impl Province {
    /// The lengths along y, x and layer.
    pub fn shape(&self) -> [u64; 3] {
        [self.basin.side.into(), self.basin.side.into(), DEPTH as u64]
    }

    /// A variable's values on a window within the box: one for each place, or one for each cell in order of row number.
    pub fn variable(&self, name: &str, window: &Tile) -> Option<Vec<f64>> {
        let conductivities = || self.basin.cells(window).into_iter().map(|cell| cell.conductivity);
        let boundary = |level: &dyn Fn(Surface) -> Option<f64>| {
            let mut levels = vec![f64::NAN; window.area() as usize * DEPTH];
            for (column, surface) in levels.chunks_exact_mut(DEPTH).zip(self.surface(window)) {
                column[0] = level(surface).unwrap_or(f64::NAN);
            }
            levels
        };
        let under = |cover, depth| move |surface: Surface| (surface.cover == cover).then_some(surface.height - depth);
        Some(match name {
            "active" => {
                let column = |remoteness: f64| REACH.map(|reach| f64::from(remoteness < reach));
                Vec::from_iter(self.remoteness(window).into_iter().map(column)).into_flattened()
            }
            "top" => self.surface(window).into_iter().map(|surface| surface.height).collect(),
            "bottom" => self.bottoms(window),
            "k" => conductivities().collect(),
            "k_vertical" => conductivities().map(|k| Basin::ANISOTROPY * k).collect(),
            "recharge" => self.recharge(window),
            "general_head" => boundary(&|surface| match surface.cover {
                Cover::Coast => Some(0.0),
                _ => under(Cover::River, 1.0)(surface).filter(|_| self.is_linear),
            }),
            "river_stage" => boundary(&under(Cover::River, 1.0)),
            "river_bottom" => boundary(&under(Cover::River, 3.0)),
            "drain_elevation" => boundary(&under(Cover::Land, 0.0)),
            _ => return None,
        })
    }

    /// About 0 in the middle of the land and 1 at its coast, with bays and islands at every scale.
    fn remoteness(&self, window: &Tile) -> Vec<f64> {
        let Basin { side, noise, .. } = self.basin;
        let [rows, columns] = [&window.rows, &window.columns].map(|span| span.start + 1..span.end + 1);
        let moved = Tile { rows, columns };
        let (bays, coves) =
            (noise.field(30, &moved, &[side / 5 + 1, side / 17 + 1]), noise.field(31, &moved, &[5, 19, 71]));
        let side = f64::from(side);
        let from_middle = |at: u32| (2.0 * f64::from(at) - side) / side;
        let remoteness = |((row, column), (bay, cove)): ((u32, u32), (f64, f64))| {
            libm::hypot(from_middle(row), from_middle(column)) - (0.1 * bay + 20.0 / side * cove)
        };
        window.places().zip(bays.into_iter().zip(coves)).map(remoteness).collect()
    }

    fn surface(&self, window: &Tile) -> Vec<Surface> {
        let Basin { side, noise, .. } = self.basin;
        let around = self.basin.grid().around(window, 1);
        let remoteness = self.remoteness(&around);
        let is_land = |row, column| around.contains(row, column) && remoteness[around.index(row, column)] < REACH[0];
        let valleys = noise.field(21, window, &[157, 613]);
        let (hills, bumps) = (noise.field(22, window, &[409, 1601]), noise.field(24, window, &[7, 29]));
        let surface = |(place, (row, column)): (usize, (u32, u32))| {
            let valley = valleys[place].abs();
            let beside =
                [(row.wrapping_sub(1), column), (row + 1, column), (row, column.wrapping_sub(1)), (row, column + 1)];
            let cover = if !is_land(row, column) {
                Cover::Sea
            } else if !beside.into_iter().all(|(row, column)| is_land(row, column)) {
                Cover::Coast
            } else if valley < 0.01 {
                Cover::River
            } else {
                Cover::Land
            };
            let rise = ((REACH[0] - remoteness[around.index(row, column)]) * f64::from(side) / 300.0).clamp(0.0, 1.0);
            let height = 2.0 + rise * (40.0 + 10.0 * hills[place] + 14.0 * valley) + 0.3 * bumps[place].powi(2);
            Surface { height, cover }
        };
        window.places().enumerate().map(surface).collect()
    }

    fn bottoms(&self, window: &Tile) -> Vec<f64> {
        let (noise, surface) = (self.basin.noise, self.surface(window));
        let (mut bottoms, mut depths) = (vec![0.0; surface.len() * DEPTH], vec![0.0; surface.len()]);
        for (layer, usual) in THICKNESS.into_iter().enumerate() {
            let swells = noise.field(40 + layer as u64, window, &[83, 347]);
            let pinches = CLAYS.contains(&layer).then(|| noise.field(50 + layer as u64, window, &[43, 181]));
            for (place, depth) in depths.iter_mut().enumerate() {
                let left = pinches.as_ref().map_or(1.0, |pinches| (1.0 + pinches[place]).clamp(0.01, 1.0));
                *depth += usual * exp(0.2 * swells[place]) * left;
                bottoms[place * DEPTH + layer] = surface[place].height - *depth;
            }
        }
        bottoms
    }

    fn recharge(&self, window: &Tile) -> Vec<f64> {
        let rains = self.basin.noise.field(100 + 3 * u64::from(self.basin.night), window, &[37, 307]);
        let recharge =
            |(rain, remoteness): (f64, f64)| if remoteness < REACH[0] { 3e-4 * exp(0.6 * rain) } else { 0.0 };
        rains.into_iter().zip(self.remoteness(window)).map(recharge).collect()
    }
}
