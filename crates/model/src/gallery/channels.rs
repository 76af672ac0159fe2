//! Winding channels of gravel, a few cells wide, in a clay that is a million times less permeable, and faults that cut
//! them. A channel carries a head across many tiles while fitting between the lines of any coarse grid. Where it narrows
//! to a single cell it breaks into a string of separate bodies.

use super::{
    aquifer::{Aquifer, Cell},
    basin::{Basin, DEPTH},
    contrast::{CLAY, FORCING, GRAVEL, THICKNESS},
};
use crate::{Grid, Tile};

/// A channel follows the places where a smooth random field is this close to zero, and a fault does the same in another.
const CHANNEL_WIDTH: f64 = 0.06;
const FAULT_WIDTH: f64 = 0.012;
/// A fault leaves this part of the conductivity, in every layer but the top one.
const SEAL: f64 = 1e-4;

/// The basin gives the rivers, the recharge and the wells.
pub(super) struct Channels(pub Basin);

impl Aquifer for Channels {
    fn grid(&self) -> Grid {
        self.0.grid()
    }

    fn cells(&self, window: &Tile) -> Vec<Cell> {
        let mut cells = vec![Cell::default(); window.area() as usize * DEPTH];
        let faults = self.0.noise.field(20, window, &[149]);
        for layer in 0..DEPTH {
            let channels = self.0.noise.field(60 + layer as u64, window, &[23, 89]);
            for (place, column) in cells.chunks_exact_mut(DEPTH).enumerate() {
                let conductivity = if channels[place].abs() < CHANNEL_WIDTH { GRAVEL } else { CLAY };
                let seal = if layer > 0 && faults[place].abs() < FAULT_WIDTH { SEAL } else { 1.0 };
                column[layer] = Cell::of_layer(seal * conductivity, THICKNESS);
            }
        }
        self.0.add_rivers(window, &mut cells);
        cells
    }

    fn inflows(&self, window: &Tile) -> Vec<f64> {
        self.0.inflows_forced_by(FORCING, window)
    }
}
