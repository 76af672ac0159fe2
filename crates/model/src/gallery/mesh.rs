//! The basin's ground on an unstructured mesh: quadtrees refined around wells, with hanging nodes and two-point fluxes
//! as in MODFLOW-USG (Panday et al. 2013), and with the unknowns in random order.
//!
//! A block is a tile of parcels. Its patch is cut from the small system of the parcels around it, by the same search
//! as for any matrix.

use super::{
    Source,
    aquifer::{ANISOTROPY, Aquifer, CELL_AREA, CELL_WIDTH},
    basin::{Basin, DEPTH, PUMPED_LAYER},
    quadtree::{CELLS, LARGEST, Quadtree, SIDE, Square},
};
use crate::{
    BlockId, BlockInfo, Grid, Layout, Patch, Result, SiteShare, Slab, Tile,
    error::ensure,
    groundwater::{Direction, Face},
    matrix::Matrix,
    partition::{Groups, overlap, tiles},
    patch::Partitioned,
};

/// How many of the basin's cells lie along a parcel. The mesh then has as many unknowns as the basin.
const BASIN_CELLS: u32 = 16;
const SCALE: u32 = SIDE / BASIN_CELLS;

pub(super) struct Mesh {
    basin: Basin,
    /// One place for each parcel, and one layer for each of its unknowns.
    parcels: Grid,
}

/// The system of some parcels, numbered in the order of their row numbers. Rows at its edge are incomplete.
struct Neighbourhood {
    ids: Vec<u64>,
    matrix: Matrix,
    rhs: Vec<f64>,
    blocks: Groups,
}

impl Mesh {
    pub fn new(basin: Basin) -> Self {
        let side = basin.side.div_ceil(BASIN_CELLS);
        let parcels = Grid { rows: side, columns: side, layers: (CELLS * DEPTH) as u32 };
        Self { basin: Basin { side: side.saturating_mul(BASIN_CELLS), ..basin }, parcels }
    }

    /// A layout without a grid records no tiles, but they follow from how many blocks each site has.
    fn tiles(&self, layout: &Layout) -> Result<Vec<Tile>> {
        Ok(tiles(self.parcels, &layout.shares(), layout.blocks.len() as u32, false)?
            .1
            .into_iter()
            .map(|(_, tile)| tile)
            .collect())
    }

    fn well(&self, row: u32, column: u32) -> (u32, u32) {
        let bits = self.basin.noise.bits(50 * 16, row.into(), column.into());
        (bits as u32 % SIDE, (bits >> 32) as u32 % SIDE)
    }

    fn neighbourhood(&self, layout: &Layout, block: BlockId) -> Neighbourhood {
        let tiles = self.tiles(layout).expect("the layout fits");
        let window = self.parcels.around(&tiles[block.index()], ((layout.overlap + 1) * LARGEST).div_ceil(SIDE));
        let per_parcel = self.parcels.layers as usize;
        let mut parcel_owners = vec![0; window.area() as usize];
        for (owner, tile) in (0..).zip(&tiles) {
            tile.intersection(&window)
                .places()
                .for_each(|(row, column)| parcel_owners[window.index(row, column)] = owner);
        }

        let in_order =
            window.places().flat_map(|(row, column)| self.parcels.top(row, column)..self.parcels.top(row, column + 1));
        let shuffled = in_order.map(|unknown| self.basin.noise.shuffle(unknown, self.parcels.cells()));
        let mut ids: Vec<(u64, usize)> = shuffled.zip(0..).collect();
        ids.sort_unstable();
        let mut rank = vec![0; ids.len()];
        (0..).zip(&ids).for_each(|(position, &(_, unknown))| rank[unknown] = position);

        let mut entries = Vec::new();
        let inflows = self.assemble(&window, |row, column, value| entries.push((rank[row], rank[column], value)));
        Neighbourhood {
            matrix: Matrix::from_entries(ids.len(), entries.iter().copied(), 1).expect("there is room for one block"),
            rhs: ids.iter().map(|&(_, unknown)| inflows[unknown]).collect(),
            blocks: Groups::new(
                ids.iter().map(|&(_, unknown)| parcel_owners[unknown / per_parcel]).collect(),
                tiles.len(),
                1,
            ),
            ids: ids.into_iter().map(|(id, _)| id).collect(),
        }
    }

    /// Gives each entry of the parcels' system and returns its right-hand side, numbered by parcel, square and layer.
    fn assemble(&self, window: &Tile, mut entry: impl FnMut(usize, usize, f64)) -> Vec<f64> {
        let in_cells = |range: &std::ops::Range<u32>| range.start * BASIN_CELLS..range.end * BASIN_CELLS;
        let land = Tile { rows: in_cells(&window.rows), columns: in_cells(&window.columns) };
        let (cells, inflows) = (self.basin.cells(&land), self.basin.inflows(&land));
        let under = |square: Square| land.index(square.top / SCALE, square.left / SCALE) * DEPTH;
        let width = |square: Square| CELL_WIDTH * f64::from(square.size) / f64::from(SCALE);
        let ground = |square, layer: usize| cells[under(square) + layer].ground(width(square).powi(2), ANISOTROPY);
        let plan = Plan::new(window, |row, column| self.well(row, column));

        let mut rhs = Vec::with_capacity(plan.squares.len() * DEPTH);
        for (index, &square) in plan.squares.iter().enumerate() {
            // How many of the basin's cells it covers.
            let (cover, beside) = (width(square).powi(2) / CELL_AREA, plan.beside(square));
            for layer in 0..DEPTH {
                let own = ground(square, layer);
                let sideways = beside.iter().map(|&other| {
                    let (theirs, widths) = (plan.squares[other], [square, plan.squares[other]].map(width));
                    let (size, distances) = (widths[0].min(widths[1]), widths.map(|width| width / 2.0));
                    let face = Face { direction: Direction::AlongX, size, distances, wall: 0.0 };
                    (other * DEPTH + layer, face.conductance(&own, &ground(theirs, layer)))
                });
                let upright = [-1, 1].into_iter().filter_map(|step| {
                    let other = layer.checked_add_signed(step as isize).filter(|&other| other < DEPTH)?;
                    let theirs = ground(square, other);
                    Some((index * DEPTH + other, Face::between_layers(step, &own, &theirs).conductance(&own, &theirs)))
                });
                let mut diagonal = cover * cells[under(square) + layer].bed;
                for (other, link) in sideways.chain(upright) {
                    entry(index * DEPTH + layer, other, -link);
                    diagonal += link;
                }
                entry(index * DEPTH + layer, index * DEPTH + layer, diagonal);
                rhs.push(cover * inflows[under(square) + layer]);
            }
        }
        for (row, column) in window.places() {
            let (y, x) = self.well(row, column);
            let square = plan.square_at(row * SIDE + y, column * SIDE + x).expect("a well is in its parcel");
            let idleness = self.basin.noise.uniform((102 + 3 * u64::from(self.basin.night)) * 16, row, column);
            rhs[square * DEPTH + PUMPED_LAYER] -= 20.0 / (0.05 + idleness);
        }
        rhs
    }
}

/// The squares of some parcels, placed in the whole mesh.
struct Plan<'a> {
    window: &'a Tile,
    trees: Vec<Quadtree>,
    squares: Vec<Square>,
}

impl<'a> Plan<'a> {
    fn new(window: &'a Tile, well: impl Fn(u32, u32) -> (u32, u32)) -> Self {
        let trees: Vec<_> = window.places().map(|(row, column)| Quadtree::towards(well(row, column))).collect();
        let squares = window.places().zip(&trees).flat_map(|((row, column), tree)| {
            tree.squares.iter().map(move |&square| Square {
                top: row * SIDE + square.top,
                left: column * SIDE + square.left,
                ..square
            })
        });
        Self { window, squares: squares.collect(), trees }
    }

    fn square_at(&self, y: u32, x: u32) -> Option<usize> {
        let (row, column) = (y / SIDE, x / SIDE);
        let parcel = (self.window.distance(row, column) == 0).then(|| self.window.index(row, column))?;
        Some(parcel * CELLS + self.trees[parcel].square_at(y % SIDE, x % SIDE))
    }

    /// The squares that share some of an edge with this one.
    fn beside(&self, Square { top, left, size }: Square) -> Vec<usize> {
        let north_and_south =
            [top.wrapping_sub(1), top + size].into_iter().flat_map(|y| (left..left + size).map(move |x| (y, x)));
        let west_and_east =
            [left.wrapping_sub(1), left + size].into_iter().flat_map(|x| (top..top + size).map(move |y| (y, x)));
        let mut squares: Vec<_> =
            north_and_south.chain(west_and_east).filter_map(|(y, x)| self.square_at(y, x)).collect();
        squares.dedup();
        squares
    }
}

impl Neighbourhood {
    fn partitioned(&self) -> Partitioned<'_> {
        Partitioned { graph: &self.matrix, blocks: &self.blocks }
    }
}

impl Source for Mesh {
    fn unknowns(&self) -> u64 {
        self.parcels.cells()
    }

    fn layout(&self, sites: &[SiteShare], blocks: u32) -> Result<Layout> {
        let (names, tiles) = tiles(self.parcels, sites, blocks, false)?;
        let like_the_basin = Layout::tiled(self.basin.grid(), sites, tiles.len() as u32, 0)?;
        let unknowns = self.unknowns();
        let block = |(site, tile): (u16, Tile)| {
            let rows = u32::try_from(tile.area() * u64::from(self.parcels.layers)).unwrap_or(u32::MAX);
            BlockInfo::new(site, rows, 0..unknowns)
        };
        let layout = Layout {
            is_adjoint: false,
            is_fitted: false,
            specimens: Default::default(),
            contents: Default::default(),
            cut: Vec::new(),
            legend: Default::default(),
            unknowns,
            // A planar graph has fewer than six edges a vertex.
            nonzeros: 9 * unknowns,
            symmetric: true,
            closed: false,
            advective: false,
            non_diffusive: false,
            has_lenses: false,
            has_dense_rows: false,
            damping: None,
            is_aquifer: false,
            nonlinear: None,
            grid: None,
            origin: None,
            underlying: None,
            overlap: overlap::for_tiles(&like_the_basin).min(overlap::DEFAULT_OVERLAP),
            sites: names,
            blocks: tiles.into_iter().map(block).collect(),
        };
        layout.validate().map(|()| layout)
    }

    fn fits(&self, layout: &Layout) -> Result<()> {
        let rows = self.tiles(layout)?.into_iter().map(|tile| tile.area() * u64::from(self.parcels.layers));
        let same_rows = rows.eq(layout.blocks.iter().map(|block| u64::from(block.rows)));
        ensure!(layout.grid.is_none() && same_rows, "its blocks are not those of this mesh");
        Ok(())
    }

    fn patch(&self, layout: &Layout, block: BlockId) -> Patch {
        let near = self.neighbourhood(layout, block);
        let points = near.partitioned().points(block, layout.overlap);
        let patch = near.partitioned().patch(&near.matrix, &points).expect("a valid layout's blocks are small enough");
        Patch { ids: patch.ids.iter().map(|&row| near.ids[row as usize]).collect(), ..patch }
    }

    fn rhs(&self, layout: &Layout, block: BlockId) -> Slab<f64> {
        let near = self.neighbourhood(layout, block);
        near.partitioned().points(block, layout.overlap).stored().iter().map(|&row| near.rhs[row as usize]).collect()
    }
}
