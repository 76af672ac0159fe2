//! Model problems of any size. Every coefficient is a pure function of a seed and a place, so each block is made by
//! itself, where it will be stored, and comes out the same every time.

mod aquifer;
mod basin;
mod name;
mod noise;

pub use basin::Climate;
use serde::{Deserialize, Serialize};

use self::{aquifer::Aquifer, basin::Basin, noise::Noise};
use crate::{
    BlockId, DEFAULT_OVERLAP, Layout, Parts, Patch, Result, SiteShare, Slab, default_blocks, error::ensure,
    partition::overlap,
};

/// A model problem, written like `basin:side=1732,seed=1,climate=arid,night=0`. Only the side must be given.
///
/// A night changes recharge and pumping, and so b, but never A.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "lowercase", deny_unknown_fields)]
pub enum Gallery {
    /// Eight layers of aquifers and clays, with gravel channels, faults, rivers and wells.
    Basin { side: u32, seed: u64, climate: Climate, night: u32 },
}

impl Gallery {
    /// The arid basin on its first night.
    pub fn basin(side: u32, seed: u64) -> Self {
        Self::Basin { side, seed, climate: Climate::Arid, night: 0 }
    }

    /// The same matrix with another night's right-hand side.
    pub fn on_night(&self, night: u32) -> Self {
        let mut model = self.clone();
        let Self::Basin { night: tonight, .. } = &mut model;
        *tonight = night;
        model
    }

    pub fn same_matrix(&self, other: &Self) -> bool {
        self.on_night(0) == other.on_night(0)
    }

    pub fn validate(&self) -> Result<()> {
        let Self::Basin { side, .. } = self;
        ensure!((1..=50_000).contains(side), "a model's side must be between 1 and 50000, not {side}");
        Ok(())
    }

    pub fn unknowns(&self) -> u64 {
        self.aquifer().grid().cells()
    }

    /// Cuts the model into so many blocks, or into a number that suits its size.
    pub fn layout(&self, sites: &[SiteShare], blocks: Option<u32>) -> Result<Layout> {
        self.validate()?;
        let blocks = blocks.unwrap_or_else(|| default_blocks(self.unknowns(), sites.len()));
        let layout = Layout::tiled(self.aquifer().grid(), sites, blocks, DEFAULT_OVERLAP)?;
        Ok(Layout { overlap: overlap::for_tiles(&layout), ..layout })
    }

    /// Checks that a valid layout is one that [`patch`](Self::patch) and [`rhs`](Self::rhs) can follow.
    pub fn fits(&self, layout: &Layout) -> Result<()> {
        self.validate()?;
        ensure!(layout.grid == Some(self.aquifer().grid()), "the stored model does not have the shape of {self}");
        Ok(())
    }

    /// One block's rows. The layout must [fit](Self::fits), but may have any overlap.
    pub fn patch(&self, layout: &Layout, block: BlockId) -> Patch {
        aquifer::patch(&*self.aquifer(), layout, block)
    }

    /// One block's right-hand side: a value for each stored row.
    pub fn rhs(&self, layout: &Layout, block: BlockId) -> Slab<f64> {
        aquifer::rhs(&*self.aquifer(), layout, block)
    }

    /// Every block at once, for a model that fits in memory.
    pub fn parts(&self, layout: &Layout) -> Parts {
        let patches = layout.block_ids().map(|block| self.patch(layout, block)).collect();
        Parts {
            layout: layout.clone(),
            patches,
            rhs: layout.block_ids().map(|block| self.rhs(layout, block)).collect(),
        }
    }

    fn aquifer(&self) -> Box<dyn Aquifer> {
        let Self::Basin { side, seed, climate, night } = *self;
        Box::new(Basin { side, noise: Noise { seed }, climate, night })
    }
}
