//! Model problems of any size. Every coefficient is a pure function of a seed and a place, so each block is made by
//! itself, where it will be stored, and comes out the same every time.

mod aquifer;
mod basin;
mod channels;
mod contrast;
mod cube;
mod fishery;
mod mesh;
mod name;
mod noise;
mod province;
mod quadtree;
mod ragged;
mod transport;
mod web;
mod wetland;
mod whole;

pub use basin::Climate;
pub use province::Province;
use serde::{Deserialize, Serialize};
pub use transport::Flow;
pub use web::Web;

use self::{
    basin::Basin, channels::Channels, contrast::Contrast, cube::Cube, fishery::Fishery, mesh::Mesh, noise::Noise,
    ragged::Ragged, transport::Transport, wetland::Wetland,
};
use crate::{BlockId, Census, Cutting, Layout, Parts, Patch, Result, SiteShare, Slab, error::ensure};

/// A model problem, written like `basin:side=1732,seed=1,climate=arid,night=0`. Only the side must be given.
///
/// The linear ones but `transport` are symmetric and positive definite. A night changes the sources, and so b,
/// but never A.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "lowercase", deny_unknown_fields)]
pub enum Gallery {
    /// Eight layers of aquifers and clays, with gravel channels, faults, rivers and wells. 8 side² unknowns.
    Basin { side: u32, seed: u64, climate: Climate, night: u32 },
    /// The basin with a ragged outline, inactive cells and layers that pinch out. 8 side² cells, about half of them active.
    Ragged { side: u32, seed: u64, night: u32 },
    /// Eight layers of gravel bodies in a clay that is a million times tighter. 8 side² unknowns.
    Contrast { side: u32, seed: u64, night: u32 },
    /// The basin on a refined, unstructured mesh, in shuffled order. 8 side² unknowns, the side rounded up to 16.
    Mesh { side: u32, seed: u64, night: u32 },
    /// A heterogeneous cube. side³ unknowns.
    Cube { side: u32, seed: u64, night: u32 },
    /// The basin with a water table, and with ditches and rivers that switch off. Nonlinear. 8 side² unknowns.
    Wetland { side: u32, seed: u64, night: u32 },
    /// A Markov decision process whose discount is `1 − 1 / horizon`. Nonlinear. side² unknowns.
    Fishery { side: u32, seed: u64, horizon: u32, night: u32 },
    /// A solute carried by a flow through eight layers, by upwind differences. 8 side² unknowns.
    Transport { side: u32, seed: u64, flow: Flow, night: u32 },
    /// Eight layers of thin gravel channels in a clay that is a million times tighter, cut by faults. 8 side² unknowns.
    Channels { side: u32, seed: u64, night: u32 },
}

/// A model that makes its own blocks.
trait Source {
    fn unknowns(&self) -> u64;
    fn layout(&self, sites: &[SiteShare], blocks: u32) -> Result<Layout>;
    /// For a grid with inactive cells, which is cut by this instead.
    fn census(&self, _threads: usize) -> Result<Option<Census>> {
        Ok(None)
    }
    fn fits(&self, layout: &Layout) -> Result<()>;
    fn patch(&self, layout: &Layout, block: BlockId) -> Patch;
    fn rhs(&self, layout: &Layout, block: BlockId) -> Slab<f64>;
}

impl Gallery {
    pub const NAMES: [&str; 9] =
        ["basin", "ragged", "contrast", "channels", "mesh", "cube", "transport", "wetland", "fishery"];

    /// The arid basin on its first night.
    pub fn basin(side: u32, seed: u64) -> Self {
        Self::Basin { side, seed, climate: Climate::Arid, night: 0 }
    }

    /// The same matrix with another night's right-hand side.
    pub fn on_night(&self, night: u32) -> Self {
        let mut model = self.clone();
        let (Self::Basin { night: tonight, .. }
        | Self::Ragged { night: tonight, .. }
        | Self::Contrast { night: tonight, .. }
        | Self::Channels { night: tonight, .. }
        | Self::Mesh { night: tonight, .. }
        | Self::Transport { night: tonight, .. }
        | Self::Wetland { night: tonight, .. }
        | Self::Fishery { night: tonight, .. }
        | Self::Cube { night: tonight, .. }) = &mut model;
        *tonight = night;
        model
    }

    /// Whether its blocks are stored as [tiles](crate::Patch::stored_tile).
    pub fn is_layered_aquifer(&self) -> bool {
        !matches!(self, Self::Mesh { .. } | Self::Fishery { .. } | Self::Transport { .. })
    }

    pub fn same_matrix(&self, other: &Self) -> bool {
        self.on_night(0) == other.on_night(0)
    }

    pub fn validate(&self) -> Result<()> {
        let (name, side, ..) = self.common();
        let longest = if matches!(self, Self::Cube { .. }) { 2_500 } else { 50_000 };
        ensure!((1..=longest).contains(&side), "{name}'s side must be between 1 and {longest}, not {side}");
        ensure!(!matches!(self, Self::Fishery { horizon: ..2, .. }), "the horizon must be 2 days or more");
        Ok(())
    }

    pub fn unknowns(&self) -> u64 {
        self.source().unknowns()
    }

    /// Cuts the model into so many blocks, or into a number that suits its size, without making any of them.
    pub fn layout(&self, sites: &[SiteShare], blocks: Option<u32>) -> Result<Layout> {
        self.cut(&Cutting { sites: sites.into(), blocks, workers: sites.len(), ..Cutting::default() })
    }

    /// The same, with every choice.
    pub fn cut(&self, cutting: &Cutting) -> Result<Layout> {
        self.validate()?;
        let source = self.source();
        let layout = match source.census(cutting.threads)? {
            Some(census) => Layout::of_census(&census, cutting)?,
            None => source.layout(&cutting.sites, cutting.blocks_for(self.unknowns()))?,
        };
        let layout = cutting.place(Layout { overlap: cutting.overlap.unwrap_or(layout.overlap), ..layout });
        layout.validate().map(|()| layout)
    }

    /// Checks that a valid layout is one that [`patch`](Self::patch) and [`rhs`](Self::rhs) can follow.
    pub fn fits(&self, layout: &Layout) -> Result<()> {
        self.validate()?;
        let may_have_holes = matches!(self, Self::Ragged { .. });
        ensure!(may_have_holes || !layout.has_holes(), "the stored model is not {self}: it has inactive cells");
        self.source().fits(layout).map_err(|error| error.within(format_args!("the stored model is not {self}")))
    }

    /// One block's rows. The layout must [fit](Self::fits), but may have any overlap.
    pub fn patch(&self, layout: &Layout, block: BlockId) -> Patch {
        self.source().patch(layout, block)
    }

    /// One block's right-hand side: a value for each stored row. Only the mesh needs its matrix to find them.
    pub fn rhs(&self, layout: &Layout, block: BlockId) -> Slab<f64> {
        self.source().rhs(layout, block)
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

    /// The name, the side, the seed and the night.
    fn common(&self) -> (&'static str, u32, u64, u32) {
        match *self {
            Self::Basin { side, seed, night, .. } => ("basin", side, seed, night),
            Self::Ragged { side, seed, night } => ("ragged", side, seed, night),
            Self::Contrast { side, seed, night } => ("contrast", side, seed, night),
            Self::Channels { side, seed, night } => ("channels", side, seed, night),
            Self::Mesh { side, seed, night } => ("mesh", side, seed, night),
            Self::Cube { side, seed, night } => ("cube", side, seed, night),
            Self::Wetland { side, seed, night } => ("wetland", side, seed, night),
            Self::Fishery { side, seed, night, .. } => ("fishery", side, seed, night),
            Self::Transport { side, seed, night, .. } => ("transport", side, seed, night),
        }
    }

    fn source(&self) -> Box<dyn Source> {
        let (_, side, seed, night) = self.common();
        let basin = Basin { side, noise: Noise { seed }, climate: Climate::Arid, night };
        match *self {
            Self::Basin { climate, .. } => Box::new(Basin { climate, ..basin }),
            Self::Ragged { .. } => Box::new(Ragged(basin)),
            Self::Contrast { .. } => Box::new(Contrast(basin)),
            Self::Channels { .. } => Box::new(Channels(basin)),
            Self::Mesh { .. } => Box::new(Mesh::new(basin)),
            Self::Cube { .. } => Box::new(Cube { side, noise: basin.noise, night }),
            Self::Wetland { .. } => Box::new(Wetland(Basin { climate: Climate::Wet, ..basin })),
            Self::Fishery { horizon, .. } => Box::new(Fishery { side, noise: basin.noise, night, horizon }),
            Self::Transport { flow, .. } => Box::new(Transport { side, noise: basin.noise, flow, night }),
        }
    }
}
