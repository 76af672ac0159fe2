//! The basin as real ones are: a ragged outline with islands, a rising bedrock, and layers that pinch out.

use super::{
    aquifer::{Aquifer, Cell},
    basin::{Basin, DEPTH, RIVER_BED},
};
use crate::{Grid, Tile};

/// A layer that has pinched out keeps this much of its thickness, as in MODFLOW models, so that water can cross it.
const THINNEST: f64 = 1e-3;
const SHORE_HEAD: f64 = 50.0;

pub(super) struct Ragged(pub Basin);

/// What lies at one place.
struct Ground {
    /// How many layers, from the top, are active.
    depth: usize,
    /// Heads are held along every western shore, so no island is left without an outlet.
    on_shore: bool,
}

impl Ragged {
    fn ground(&self, window: &Tile) -> Vec<Ground> {
        let Basin { side, noise, .. } = self.0;
        let wider = self.grid().around(window, 1);
        let bays = noise.field(30, &wider, &[3, 13, side / 17 + 1, side / 5 + 1]);
        let is_land = |row: u32, column: u32| {
            let from_centre = |at: u32| (2.0 * f64::from(at) + 1.0) / f64::from(side) - 1.0;
            let (y, x) = (from_centre(row), from_centre(column));
            x * x + y * y < 0.8 + 0.2 * bays[wider.index(row, column)]
        };
        let ground = |((row, column), bedrock): ((u32, u32), f64)| match is_land(row, column) {
            false => Ground { depth: 0, on_shore: false },
            true => Ground {
                depth: ((8.0 + 2.5 * bedrock) as usize).clamp(1, DEPTH),
                on_shore: column == 0 || !is_land(row, column - 1),
            },
        };
        window.places().zip(noise.field(31, window, &[29, 173])).map(ground).collect()
    }
}

impl Aquifer for Ragged {
    const HAS_INACTIVE_CELLS: bool = true;

    fn grid(&self) -> Grid {
        self.0.grid()
    }

    fn depths(&self, window: &Tile) -> Vec<u32> {
        self.ground(window).into_iter().map(|ground| ground.depth as u32).collect()
    }

    fn cells(&self, window: &Tile) -> Vec<Cell> {
        let mut cells = self.0.cells(window);
        for layer in 1..DEPTH {
            let lenses = self.0.noise.field(32 + layer as u64, window, &[23, 131]);
            for (column, lens) in cells.chunks_exact_mut(DEPTH).zip(lenses) {
                column[layer].thickness *= (0.8 + lens).clamp(THINNEST, 1.0);
            }
        }
        for (column, ground) in cells.chunks_exact_mut(DEPTH).zip(self.ground(window)) {
            column[ground.depth..].fill(Cell::default());
            column[0].bed += if ground.on_shore { RIVER_BED } else { 0.0 };
        }
        cells
    }

    fn inflows(&self, window: &Tile) -> Vec<f64> {
        let mut inflows = self.0.inflows(window);
        for (column, ground) in inflows.chunks_exact_mut(DEPTH).zip(self.ground(window)) {
            column[0] += if ground.on_shore { RIVER_BED * SHORE_HEAD } else { 0.0 };
        }
        inflows
    }
}
