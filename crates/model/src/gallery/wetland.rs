//! The basin under a wet climate, made nonlinear. Its top layer holds a water table, ditches drain it wherever it comes
//! near the surface, and rivers leak at a fixed rate once it falls below their beds.

use super::{
    Source,
    aquifer::{ANISOTROPY, Aquifer, CELL_AREA, CELL_WIDTH, Squares},
    basin::{Basin, DEPTH},
    noise::exp,
};
use crate::{
    BlockId, Layout, Patch, Result, SiteShare, Slab,
    error::ensure,
    groundwater::{Cell, Stress},
    kind::{Kind, Nonlinear, groundwater::Groundwater},
    patch::TilePoints,
};

/// A drainage resistance of 100 days.
const DITCH: f64 = CELL_AREA / 100.0;
const DITCH_DEPTH: f64 = 1.0;
const RIVER_DEPTH: f64 = 0.5;
/// The top layer's bottom lies this far below the rivers.
const BASE_DEPTH: f64 = 12.0;
/// How far the land stands above the rivers, on average.
const RELIEF: f64 = 2.5;

pub(super) struct Wetland(pub Basin);

impl Source for Wetland {
    fn unknowns(&self) -> u64 {
        self.0.unknowns()
    }

    fn layout(&self, sites: &[SiteShare], blocks: u32) -> Result<Layout> {
        let nonlinear = Some(Nonlinear { kind: Groundwater.name().into(), margin: 0.0 });
        Ok(Layout { nonlinear, ..self.0.layout(sites, blocks)? })
    }

    fn fits(&self, layout: &Layout) -> Result<()> {
        ensure!(layout.nonlinear.is_some(), "it is linear");
        self.0.fits(layout)
    }

    fn patch(&self, layout: &Layout, block: BlockId) -> Patch {
        let points = TilePoints::new(layout, block);
        let window = points.grid.around(&points.stored(), 1);
        let (cells, stages) = (self.0.cells(&window), self.0.stages(&window));
        let hills = self.0.noise.field(30, &window, &[7, 29, 113]);
        let land = Vec::from_iter(stages.iter().zip(hills).map(|(stage, hill)| stage + RELIEF * exp(0.5 * hill)));
        let ground = |[row, column, layer]: [u32; 3]| {
            let place = window.index(row, column);
            let cell = cells[place * DEPTH + layer as usize];
            if layer > 0 {
                return cell.ground(CELL_AREA, ANISOTROPY);
            }
            // However thick the top layer is here, it resists water on its way down as much as the basin's does.
            let (top, bottom) = (land[place], stages[place] - BASE_DEPTH);
            let confined = cell.ground(CELL_AREA, ANISOTROPY * (top - bottom) / cell.thickness);
            Cell { top, bottom, is_convertible: true, ..confined }
        };
        let outlet = |place: usize| match (cells[place * DEPTH].bed, stages[place]) {
            (0.0, _) => Stress::Drain { elevation: land[place] - DITCH_DEPTH, conductance: DITCH },
            (conductance, stage) => Stress::River { stage, conductance, bottom: stage - RIVER_DEPTH },
        };
        let boundary = |[row, column, layer]: [u32; 3]| (layer == 0).then(|| outlet(window.index(row, column)));
        Squares { width: CELL_WIDTH, cell: ground, boundary }.patch(&points)
    }

    fn rhs(&self, layout: &Layout, block: BlockId) -> Slab<f64> {
        let points = TilePoints::new(layout, block);
        points.in_order(&self.0.forcings(1.0, &points.stored()))
    }
}
