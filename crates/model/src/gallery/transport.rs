//! Steady transport of a decaying solute through a layered aquifer, by upwind finite volumes: a nonsymmetric M-matrix.
//!
//! Each layer's flow comes from a stream function, so that water is conserved exactly. Its speed differs from layer to
//! layer.

use std::f64::consts::PI;

use libm::sin;
use serde::{Deserialize, Serialize};

use super::{Source, noise::Noise};
use crate::{
    BlockId, Grid, Layout, Patch, Result, SiteShare, Slab, error::ensure, partition::overlap, patch::TilePoints,
};

const LAYERS: u32 = 8;
const SPEEDS: [f64; LAYERS as usize] = [1.0, 0.7, 0.02, 1.5, 0.9, 0.01, 0.4, 0.2];
/// The meanders' wavelengths in cells.
const WAVELENGTHS: [u32; 2] = [23, 97];
/// Dispersion between layers.
const EXCHANGE: f64 = 0.002;
const DECAY: f64 = 1e-5;
/// The part of the top cells into which the solute leaks.
const SPILLS: f64 = 0.01;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum Flow {
    /// From west to east, but winding so much that it closes into eddies here and there. A cell's Péclet number is 20.
    #[default]
    Meanders,
    /// The same at a Péclet number of a fifth, so that dispersion rules.
    Seepage,
    /// From west to east with gentle bends, at a Péclet number of 1,000.
    Torrent,
    /// Round and round the middle, at a Péclet number of 20. Nothing leaves but by decay.
    Gyre,
}

impl Flow {
    pub const ALL: [Self; 4] = [Self::Meanders, Self::Seepage, Self::Torrent, Self::Gyre];

    /// In a layer, as a part of its speed.
    fn dispersion(self) -> f64 {
        match self {
            Self::Meanders | Self::Gyre => 0.05,
            Self::Seepage => 5.0,
            Self::Torrent => 0.001,
        }
    }

    /// The stream function at a corner of a cell. `waves` alone would drive flows of about the mean speed.
    fn stream(self, (row, column): (u32, u32), side: u32, waves: f64) -> f64 {
        let [row, column, side] = [row, column, side].map(f64::from);
        match self {
            Self::Meanders | Self::Seepage => row + 0.5 * waves,
            Self::Torrent => row + 0.15 * waves,
            Self::Gyre => sin(PI * row / side) * sin(PI * column / side) * (side / 2.0 + 0.15 * waves),
        }
    }
}

pub(super) struct Transport {
    pub side: u32,
    pub noise: Noise,
    pub flow: Flow,
    pub night: u32,
}

impl Transport {
    fn grid(&self) -> Grid {
        Grid { rows: self.side, columns: self.side, layers: LAYERS }
    }
}

impl Source for Transport {
    fn unknowns(&self) -> u64 {
        self.grid().cells()
    }

    fn layout(&self, sites: &[SiteShare], blocks: u32) -> Result<Layout> {
        let layout = Layout {
            symmetric: false,
            advective: self.flow != Flow::Seepage,
            ..Layout::tiled(self.grid(), sites, blocks, crate::DEFAULT_OVERLAP)?
        };
        Ok(Layout { overlap: overlap::for_tiles(&layout), ..layout })
    }

    fn fits(&self, layout: &Layout) -> Result<()> {
        ensure!(layout.grid == Some(self.grid()), "its grid has another shape");
        Ok(())
    }

    fn patch(&self, layout: &Layout, block: BlockId) -> Patch {
        let points = TilePoints::new(layout, block);
        let mut corners = points.stored();
        (corners.rows.end, corners.columns.end) = (corners.rows.end + 1, corners.columns.end + 1);
        let meanders = |layer: u32| {
            let mut stream = vec![0.0; corners.area() as usize];
            for length in WAVELENGTHS {
                let field = self.noise.field(u64::from(length << 8 | layer), &corners, &[length]);
                let height = f64::from(length) / 2.0;
                stream.iter_mut().zip(field).for_each(|(stream, wave)| *stream += height * wave);
            }
            stream
        };
        let meanders: Vec<_> = (0..LAYERS).map(meanders).collect();
        points.patch(|row, column, layer| {
            let speed = SPEEDS[layer as usize];
            let (dispersion, waves) = (self.flow.dispersion() * speed, &meanders[layer as usize]);
            let stream =
                |row, column| speed * self.flow.stream((row, column), self.side, waves[corners.index(row, column)]);
            let [north_west, north_east, south_west, south_east] =
                [(0, 0), (0, 1), (1, 0), (1, 1)].map(|(down, along)| stream(row + down, column + along));
            // For each face: whether a cell lies beyond it, the water that enters by it, and its dispersion.
            let faces = [
                (row > 0, north_west - north_east, dispersion),
                (column > 0, south_west - north_west, dispersion),
                (layer > 0, 0.0, EXCHANGE),
                (false, 0.0, 0.0),
                (layer + 1 < LAYERS, 0.0, EXCHANGE),
                (column + 1 < self.side, north_east - south_east, dispersion),
                (row + 1 < self.side, south_east - south_west, dispersion),
            ];
            // What enters from outside is clean, and as much water leaves as enters.
            let mut stencil =
                faces.map(|(inside, inflow, spread)| if inside { -inflow.max(0.0) - spread } else { 0.0 });
            let leaving = |&(inside, inflow, spread): &(bool, f64, f64)| inflow.max(0.0) + f64::from(inside) * spread;
            stencil[3] = DECAY + faces.iter().map(leaving).sum::<f64>();
            stencil
        })
    }

    fn rhs(&self, layout: &Layout, block: BlockId) -> Slab<f64> {
        let (points, tonight) = (TilePoints::new(layout, block), (u64::from(self.night) + 1) << 32);
        let spill = |row, column| (1.0 - self.noise.uniform(tonight, row, column) / SPILLS).max(0.0);
        points.stored_cells().map(|(row, column, layer)| if layer == 0 { spill(row, column) } else { 0.0 }).collect()
    }
}
