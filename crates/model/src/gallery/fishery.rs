//! A boat at sea, as a Markov decision process. Each day it heads north, west, east or south, but a gust may carry it
//! downwind instead. Fuel costs most against the wind, and the catch lies in scattered shoals that move from night to night.

use super::{
    Source,
    noise::{Noise, exp},
};
use crate::{
    BlockId, Grid, Layout, Patch, Result, SiteShare, Slab,
    error::ensure,
    kind::{
        Kind, Nonlinear, Terms,
        decision::{Decision, write_action},
    },
    partition::overlap,
    patch::TilePoints,
};

/// Where north, west, east and south lie in a stencil. Opposite ones sum to 6.
const HEADINGS: [usize; 4] = [0, 1, 5, 6];
const STAY: usize = 3;

pub(super) struct Fishery {
    pub side: u32,
    pub noise: Noise,
    pub night: u32,
    /// `1 / (1 − discount)`, in days.
    pub horizon: u32,
}

impl Fishery {
    fn grid(&self) -> Grid {
        Grid { rows: self.side, columns: self.side, layers: 1 }
    }

    fn discount(&self) -> f64 {
        1.0 - 1.0 / f64::from(self.horizon)
    }
}

impl Source for Fishery {
    fn unknowns(&self) -> u64 {
        self.grid().cells()
    }

    fn layout(&self, sites: &[SiteShare], blocks: u32) -> Result<Layout> {
        let nonlinear = Some(Nonlinear { kind: Decision.name().into(), margin: 1.0 - self.discount() });
        let tiled = Layout::tiled(self.grid(), sites, blocks, crate::DEFAULT_OVERLAP)?;
        let layout = Layout { symmetric: false, nonlinear, ..tiled };
        Ok(Layout { overlap: overlap::for_tiles(&layout), ..layout })
    }

    fn fits(&self, layout: &Layout) -> Result<()> {
        ensure!(layout.grid == Some(self.grid()) && layout.nonlinear.is_some(), "its grid has another shape");
        Ok(())
    }

    fn patch(&self, layout: &Layout, block: BlockId) -> Patch {
        let (points, grid) = (TilePoints::new(layout, block), self.grid());
        let patch = points.patch(|row, column, _| {
            let mut stencil = grid.faces(row, column, 0).map(|to| if to == u64::MAX { 0.0 } else { -0.25 });
            stencil[STAY] = 1.0 / self.discount();
            stencil
        });
        let window = points.stored();
        let [southward, eastward] = [40, 41].map(|stream| self.noise.field(stream, &window, &[17, 67, 263]));
        let terms = Terms::tabulate(&Decision, patch.stored_rows(), |point, terms| {
            let (row, column, _) = grid.cell(patch.ids[point]);
            let (faces, here) = (grid.faces(row, column, 0), window.index(row, column));
            // A boat that makes for the shore stays where it is.
            let entry = |heading: usize| {
                let to = if faces[heading] == u64::MAX { faces[STAY] } else { faces[heading] };
                faces.iter().filter(|&&other| other < to).count()
            };
            let winds = [-southward[here], -eastward[here], eastward[here], southward[here]];
            let strongest = (0..4).max_by(|&a, &b| winds[a].total_cmp(&winds[b])).expect("there are four");
            let gust = 0.05 + 0.4 * winds[strongest] / (1.0 + winds[strongest]);
            terms.push(self.discount());
            for (heading, wind) in HEADINGS.into_iter().zip(winds) {
                let outcomes = [(entry(heading), 1.0 - gust), (entry(HEADINGS[strongest]), gust)];
                write_action(-0.2 * exp(-0.5 * wind), outcomes.into_iter(), terms);
            }
        });
        Patch { terms: Some(terms), ..patch }
    }

    fn rhs(&self, layout: &Layout, block: BlockId) -> Slab<f64> {
        let points = TilePoints::new(layout, block);
        let shoals = self.noise.field(100 + u64::from(self.night), &points.stored(), &[5, 23, 97]);
        points.in_order(&Vec::from_iter(shoals.into_iter().map(exp)))
    }
}
