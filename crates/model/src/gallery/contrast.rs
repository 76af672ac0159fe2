//! Bodies of gravel in clay, a million times less permeable, with nothing in between. Many touch no river, and each of
//! those gives the matrix an eigenvalue near zero.

use super::{
    aquifer::{Aquifer, Cell},
    basin::{Basin, DEPTH},
};
use crate::{Grid, Tile};

pub(super) const GRAVEL: f64 = 1e3;
pub(super) const CLAY: f64 = 1e-3;
pub(super) const THICKNESS: f64 = 20.0;
/// Clay takes in little. With the basin's recharge, heads would grow until rounding hid a residual of 1e-8.
pub(super) const FORCING: f64 = 1e-2;

/// The basin gives the rivers, the recharge and the wells.
pub(super) struct Contrast(pub Basin);

impl Aquifer for Contrast {
    fn grid(&self) -> Grid {
        self.0.grid()
    }

    fn cells(&self, window: &Tile) -> Vec<Cell> {
        let mut cells = vec![Cell::default(); window.area() as usize * DEPTH];
        for layer in 0..DEPTH {
            let facies = self.0.noise.field(40 + layer as u64, window, &[5, 17, 59]);
            for (column, facies) in cells.chunks_exact_mut(DEPTH).zip(facies) {
                column[layer] = Cell::of_layer(if facies > 0.6 { GRAVEL } else { CLAY }, THICKNESS);
            }
        }
        self.0.add_rivers(window, &mut cells);
        cells
    }

    fn inflows(&self, window: &Tile) -> Vec<f64> {
        self.0.inflows_forced_by(FORCING, window)
    }
}
