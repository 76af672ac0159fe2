//! A true cube: as deep as it is wide, with a log-normal conductivity that prefers no direction. The head is held on
//! the western face, and every cell has a source.

use super::{
    aquifer::{Aquifer, Cell},
    noise::{Noise, exp},
};
use crate::{Grid, Tile};

const WAVELENGTHS: [u32; 3] = [3, 11, 47];
const LOG_SPREAD: f64 = 2.0;
const FACE_CONDUCTANCE: f64 = 2.0;

pub(super) struct Cube {
    pub side: u32,
    pub noise: Noise,
    pub night: u32,
}

impl Aquifer for Cube {
    const WIDTH: f64 = 1.0;
    const ANISOTROPY: f64 = 1.0;

    fn grid(&self) -> Grid {
        Grid { rows: self.side, columns: self.side, layers: self.side }
    }

    fn cells(&self, window: &Tile) -> Vec<Cell> {
        let depth = self.side as usize;
        let mut logs = vec![0.0; window.area() as usize * depth];
        for length in WAVELENGTHS {
            // Trilinear noise is plane noise, interpolated between planes.
            let plane = |plane: u32| self.noise.field(u64::from(length) << 32 | u64::from(plane), window, &[length]);
            let planes: Vec<_> = (0..self.side / length + 2).map(plane).collect();
            for (place, column) in logs.chunks_exact_mut(depth).enumerate() {
                for (layer, log) in (0..).zip(column) {
                    let (above, t) = ((layer / length) as usize, f64::from(layer % length) / f64::from(length));
                    *log += (1.0 - t) * planes[above][place] + t * planes[above + 1][place];
                }
            }
        }
        let scale = LOG_SPREAD * (1.5 / WAVELENGTHS.len() as f64).sqrt();
        let cells = window.places().zip(logs.chunks_exact(depth)).flat_map(|((_, column), logs)| {
            let bed = if column == 0 { FACE_CONDUCTANCE } else { 0.0 };
            logs.iter().map(move |log| exp(scale * log)).map(move |k| Cell { conductivity: k, thickness: 1.0, bed })
        });
        cells.collect()
    }

    fn inflows(&self, window: &Tile) -> Vec<f64> {
        // Sources nearly balance sinks, or a large cube's heads would grow until rounding hid a residual of 1e-8.
        let tonight = (u64::from(self.night) + 1) << 16;
        let source = move |row, column, layer: u32| self.noise.uniform(tonight + u64::from(layer), row, column) - 0.48;
        window.places().flat_map(|(row, column)| (0..self.side).map(move |layer| source(row, column, layer))).collect()
    }
}
