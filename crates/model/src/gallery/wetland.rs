//! The basin under a wet climate, made nonlinear. Its top layer holds a water table, ditches drain it wherever it comes
//! near the surface, and rivers leak at a fixed rate once it falls below their beds.

use super::{
    Source,
    aquifer::{Aquifer, CELL_AREA},
    basin::{Basin, DEPTH, TOP_THICKNESS},
};
use crate::{
    BlockId, Layout, Patch, Result, SiteShare, Slab,
    error::ensure,
    kind::{
        Kind, Nonlinear, Terms,
        groundwater::{Beyond, Extent, Groundwater, Term},
    },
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
        let (patch, points) = (self.0.patch(layout, block), TilePoints::new(layout, block));
        let (grid, window) = (points.grid, points.grid.around(&points.stored(), 1));
        let (cells, stages) = (self.0.cells(&window), self.0.stages(&window));
        let hills = self.0.noise.field(30, &window, &[7, 29, 113]);
        let place = |point: u32| {
            let place = patch.ids[point as usize] / DEPTH as u64;
            window.index((place / u64::from(grid.columns)) as u32, (place % u64::from(grid.columns)) as u32)
        };
        let relief = |place: usize| RELIEF * super::noise::exp(0.5 * hills[place]);
        let extent =
            |place: usize| Extent { bottom: stages[place] - BASE_DEPTH, thickness: BASE_DEPTH + relief(place) };
        // Of half a cell, for each metre that is wet.
        let resistance = |place: usize| TOP_THICKNESS / (2.0 * cells[place * DEPTH].across);

        let terms = Terms::tabulate(&Groundwater, patch.stored_rows(), |point, terms| {
            if point % DEPTH != 0 {
                return;
            }
            let here = place(point as u32);
            Term::Cell(extent(here)).write(terms);
            for (entry, there) in patch.row(point).0.iter().map(|&column| place(column)).enumerate() {
                if there != here {
                    let (beyond, near, far) = (Beyond::Entry(entry), resistance(here), resistance(there));
                    Term::Face { beyond, extent: extent(there), near, far, wall: 0.0 }.write(terms);
                }
            }
            let (bed, ditch) = (cells[here * DEPTH].bed, stages[here] + relief(here) - DITCH_DEPTH);
            let (conductance, stage, floor) =
                if bed > 0.0 { (bed, stages[here], stages[here] - RIVER_DEPTH) } else { (DITCH, ditch, ditch) };
            Term::Boundary { conductance, stage, floor, label: 0.0 }.write(terms);
        });
        Patch { terms: Some(terms), ..patch }
    }

    fn rhs(&self, layout: &Layout, block: BlockId) -> Slab<f64> {
        let points = TilePoints::new(layout, block);
        points.in_order(&self.0.forcings(1.0, &points.stored()))
    }
}
