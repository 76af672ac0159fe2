//! How a system is cut into blocks and shared among sites: small enough for every worker to hold.

use std::{
    collections::{BTreeMap, BTreeSet},
    fmt,
    ops::Range,
};

use serde::{Deserialize, Deserializer, Serialize};

use crate::{
    Grid, Hash, Legend, Result, Tile,
    error::{ensure, invalid},
    kind::{Kind, Nonlinear, groundwater::Groundwater},
};

/// A block of unknowns. It keeps its id when it moves to another machine.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct BlockId(pub u32);

impl BlockId {
    pub fn index(self) -> usize {
        self.0 as usize
    }
}

impl fmt::Display for BlockId {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.0.fmt(f)
    }
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Layout {
    /// The length of a whole vector. On a grid that counts the inactive cells too: see [`active`](Self::active).
    pub unknowns: u64,
    /// For a grid with inactive cells, or a gallery's mesh, an upper bound.
    pub nonzeros: u64,
    /// Whether A equals its transpose, to rounding, once it is scaled by any [`Remedy`](crate::Remedy).
    pub symmetric: bool,
    /// Whether A is symmetric as given and every row sums to zero, so that no `x` changes the sum of the residuals.
    pub closed: bool,
    /// Whether most rows are pulled far harder than they pull back, as in transport by a flow.
    pub advective: bool,
    /// Whether many rows are unlike a balance of flows through conductances: their couplings have the sign of the
    /// diagonal, or outweigh it.
    pub non_diffusive: bool,
    /// Whether it is a grid whose ground is [full of lenses](crate::has_lenses).
    pub has_lenses: bool,
    /// Whether some row involves a quarter of all the unknowns.
    pub has_dense_rows: bool,
    /// Present if A is PageRank's: the identity, less this times a matrix whose columns each sum to 1 or are empty.
    pub damping: Option<f64>,
    /// Whether it was assembled from [an aquifer on any grid](crate::groundwater::Unstructured).
    pub is_aquifer: bool,
    /// Present if some rows have [`Terms`](crate::kind::Terms).
    pub nonlinear: Option<Nonlinear>,
    /// Present if the unknowns are the cells of a layered grid, and the blocks are tiles of it. The tiles are disjoint,
    /// and hold all the active cells.
    pub grid: Option<Grid>,
    /// Present if the grid was read from Zarr, which has its coordinates and its kinds of boundary.
    pub origin: Option<Origin>,
    /// Present instead of `grid` if the rows are cells of a grid, and the blocks are tiles of it, but the rows have numbers
    /// of their own. Then each patch lists its [`cells`](crate::Patch::cells).
    pub underlying: Option<Grid>,
    /// How many layers of its neighbours' rows are stored with each block.
    pub overlap: u32,
    /// The site that holds each share of the blocks. Up to format 6, one that took over a lost one's share was named twice.
    pub sites: Vec<String>,
    /// A site's blocks are consecutive, and blocks with close ids tend to be close in the system.
    pub blocks: Vec<BlockInfo>,
    /// Empty unless it has an `origin`.
    #[serde(default, deserialize_with = "if_stored")]
    pub legend: Legend,
    /// Whether it is an aquifer's adjoint, and so near to symmetric that multigrid on the grid should be tried.
    #[serde(default, deserialize_with = "if_stored")]
    pub is_adjoint: bool,
    /// How many blocks each share had when the system was cut, if they have been [shared out anew](Self::reshared) since.
    #[serde(default, deserialize_with = "if_stored")]
    pub cut: Vec<u32>,
    /// Whether it is an aquifer on any grid that is [fitted](Origin::FITTED). A layered model's origin says that.
    #[serde(default, deserialize_with = "if_stored")]
    pub is_fitted: bool,
    /// What tells a kind that is not built in from another of its name.
    #[serde(default, deserialize_with = "if_stored")]
    pub specimens: crate::kind::Specimens,
    #[serde(default, deserialize_with = "if_stored")]
    pub contents: crate::Contents,
}

/// A layout of formats 2 to 6 ends after its blocks, or a byte later.
fn if_stored<'de, D: Deserializer<'de>, T: Deserialize<'de> + Default>(from: D) -> std::result::Result<T, D::Error> {
    if from.is_human_readable() { T::deserialize(from) } else { Ok(T::deserialize(from).unwrap_or_default()) }
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct BlockInfo {
    /// An index into [`Layout::sites`].
    pub site: u16,
    /// How many rows the block owns. Never zero.
    pub rows: u32,
    /// What a sweep of it costs, as a number of rows. It is `rows`, unless inactive cells make some rows dearer than others.
    pub cost: u32,
    /// A range of row numbers that holds them all: the shortest, unless they are scattered over the whole system.
    pub span: Range<u64>,
    pub tile: Option<Tile>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Origin {
    /// The path of the Zarr folder.
    pub store: String,
    pub is_sealed: bool,
    /// Each of its variables, with its hash. That of an unsealed store is known only once a load has hashed its files.
    pub variables: BTreeMap<String, Option<Hash>>,
    /// The hash of its cells' centres and widths, and its layers' numbers. Another night's stresses must fit these.
    pub plan: Hash,
    pub layers: Vec<f64>,
    /// Which of its time steps this is, and, if its right-hand side starts from a job's heads, that job.
    pub step: Option<u32>,
    pub after: Option<u64>,
    /// What its conductivities are multiplied by, if they are not the store's own.
    #[serde(default)]
    pub multipliers: Vec<Multiplier>,
}

impl Origin {
    /// The variable of a model that `import` has fitted to MODFLOW's heads for its own values.
    pub const FITTED: &str = "fitted_to_modflow";

    pub fn is_fitted(&self) -> bool {
        self.variables.contains_key(Self::FITTED)
    }

    /// The refusal of any other values for such a model.
    pub fn misfit() -> crate::Error {
        crate::Error::Invalid(format!(
            "`import` fitted this model's dry cells or thin water to MODFLOW's heads, so with other values it would not \
             give those. Change the MODFLOW model and import it again, or import it with `--own-equations`. To keep those \
             cells and faces as they are, drop its {}",
            Self::FITTED
        ))
    }
}

/// A factor on the conductivities of some cells of a layered model, both horizontal and vertical.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Multiplier {
    pub tile: Tile,
    pub layers: Range<u32>,
    pub factor: f64,
    /// A further factor for each cell: the path of a Zarr store with the variable `multiplier`, and that variable's hash.
    pub field: Option<(String, Option<Hash>)>,
}

impl BlockInfo {
    pub(crate) fn new(site: u16, rows: u32, span: Range<u64>) -> Self {
        Self { site, rows, cost: rows, span, tile: None }
    }

    /// A tile with so many active cells. Too many for a block are left for [`Layout::validate`] to refuse.
    pub(crate) fn of_tile(site: u16, cells: u64, grid: Grid, tile: Tile) -> Self {
        let block = Self::new(site, u32::try_from(cells).unwrap_or(u32::MAX), grid.span(&tile));
        Self { tile: Some(tile), ..block }
    }
}

/// What a job on a layered model takes from Zarr, in place of what was loaded with the model.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Forcing {
    /// The recharge and the wells of another store, and their hash once the sites have compared their copies.
    Stresses(String, Option<Box<Hash>>),
    /// Those of this time step of its own store. The water that was in storage before it is added by the blocks.
    TimeStep(u32),
}

impl Layout {
    /// Whether it is of a [fitted](Origin::FITTED) aquifer, layered or not.
    pub fn takes_no_other_values(&self) -> bool {
        self.is_fitted || self.origin.as_ref().is_some_and(Origin::is_fitted)
    }

    pub const MAX_OVERLAP: u32 = 64;
    pub const MAX_BLOCKS: u32 = 1 << 20;
    pub const MAX_UNKNOWNS: u64 = 1 << 48;
    /// The most points in a patch. Few enough that a grid's entries can be counted in 32 bits.
    pub const MAX_POINTS: u64 = 1 << 29;

    pub fn block(&self, id: BlockId) -> &BlockInfo {
        &self.blocks[id.index()]
    }

    /// The grid and a block's tile of it, if the unknowns are the cells of one.
    pub fn tile(&self, id: BlockId) -> Option<(Grid, &Tile)> {
        self.grid.zip(self.block(id).tile.as_ref())
    }

    /// The grid that the blocks are tiles of, whether or not the rows are numbered as its cells are.
    pub fn any_grid(&self) -> Option<Grid> {
        self.grid.or(self.underlying)
    }

    pub fn any_tile(&self, id: BlockId) -> Option<(Grid, &Tile)> {
        self.any_grid().zip(self.block(id).tile.as_ref())
    }

    /// How many unknowns have a row: all but a grid's inactive cells.
    pub fn active(&self) -> u64 {
        self.blocks.iter().map(|block| u64::from(block.rows)).sum()
    }

    /// Whether it is of a grid that has inactive cells.
    pub fn has_holes(&self) -> bool {
        self.active() < self.unknowns
    }

    /// An aquifer on any grid has rows for its inactive cells, so only its blocks can tell.
    pub fn may_have_inactive_cells(&self) -> bool {
        self.is_aquifer || self.has_holes()
    }

    pub fn block_ids(&self) -> impl Iterator<Item = BlockId> + use<> {
        (0..self.blocks.len() as u32).map(BlockId)
    }

    pub fn site_of(&self, id: BlockId) -> &str {
        &self.sites[usize::from(self.block(id).site)]
    }

    pub fn blocks_at<'a>(&'a self, site: &'a str) -> impl Iterator<Item = BlockId> + 'a {
        self.block_ids().filter(move |&id| self.site_of(id) == site)
    }

    /// Each site once.
    pub fn distinct_sites(&self) -> BTreeSet<&str> {
        self.sites.iter().map(String::as_str).collect()
    }

    /// Whether each row is known to be a cell's balance of water, so that a relative tolerance is of the outer flows.
    pub fn is_water_balance(&self) -> bool {
        self.is_aquifer
            || self.origin.is_some()
            || self.nonlinear.as_ref().is_some_and(|nonlinear| nonlinear.kind == Groundwater.name())
    }

    /// Whether the blocks are as large and lie at the same sites, as those of a model and of its edits do.
    /// They may own other unknowns all the same, which only their rows can tell.
    pub fn is_cut_like(&self, other: &Self) -> bool {
        self.sites == other.sites && self.blocks == other.blocks
    }

    /// Checks a layout that came from elsewhere. One that passes cannot make its users panic.
    pub fn validate(&self) -> Result<()> {
        let Self { unknowns, overlap, .. } = *self;
        ensure!((1..=Self::MAX_UNKNOWNS).contains(&unknowns), "a system cannot have {unknowns} unknowns");
        ensure!(overlap <= Self::MAX_OVERLAP, "an overlap of {overlap} is too wide; use {} or less", Self::MAX_OVERLAP);
        ensure!(self.blocks.len() <= Self::MAX_BLOCKS as usize, "use at most {} blocks", Self::MAX_BLOCKS);
        ensure!(self.damping.is_none_or(|damping| (0.0..1.0).contains(&damping)), "a damping is from 0 to under 1");
        ensure!(self.grid.is_none() || self.underlying.is_none(), "a grid cannot be numbered in two ways");
        let grid = self.any_grid();
        ensure!(self.blocks.is_sorted_by_key(|block| block.site), "a site's blocks must be consecutive");
        let as_cut: u64 = self.cut.iter().copied().map(u64::from).sum();
        ensure!(self.cut.is_empty() || as_cut == self.blocks.len() as u64, "its shares do not add up to its blocks");
        for (id, block) in self.blocks.iter().enumerate() {
            let (rows, span) = (u64::from(block.rows), &block.span);
            ensure!(usize::from(block.site) < self.sites.len(), "block {id} is at a site that the layout lacks");
            ensure!(rows > 0 && block.cost > 0, "block {id} has no rows");
            ensure!(rows <= Self::MAX_POINTS, "block {id} has {rows} rows, which is too many; use more blocks");
            ensure!(
                span.end <= unknowns && span.end.saturating_sub(span.start) >= rows,
                "block {id} cannot have {rows} of {unknowns} rows within {span:?}"
            );
            ensure!(block.tile.is_none() || grid.is_some(), "block {id} is a tile, but there is no grid");
        }
        let rows = self.active();
        let may_have_holes = self.grid.is_some() && rows > 0;
        ensure!(
            rows == unknowns || may_have_holes,
            "the blocks have {rows} rows in all, but the system has {unknowns}"
        );
        grid.map_or(Ok(()), |grid| self.validate_tiles(grid))
    }

    fn validate_tiles(&self, grid: Grid) -> Result<()> {
        let most = if self.underlying.is_some() { Self::MAX_UNKNOWNS } else { self.unknowns };
        ensure!((self.unknowns..=most).contains(&grid.cells()), "{grid:?} cannot hold {} unknowns", self.unknowns);
        for (id, block) in self.blocks.iter().enumerate() {
            let tile = block.tile.as_ref().ok_or_else(|| invalid!("block {id} of a grid has no tile"))?;
            let layers = u64::from(grid.layers);
            ensure!(
                tile.intersection(&grid.whole()) == *tile
                    && tile.area() * layers >= u64::from(block.rows)
                    && (self.underlying.is_some() || grid.span(tile) == block.span),
                "block {id}'s tile does not match its rows"
            );
            ensure!(
                grid.around(tile, self.overlap + 1).area() * layers <= Self::MAX_POINTS,
                "block {id} is too large with its overlap; use more blocks"
            );
        }
        ensure!(
            Tile::are_disjoint(self.blocks.iter().filter_map(|block| block.tile.as_ref())),
            "two tiles share a cell"
        );
        Ok(())
    }
}
