//! A system that has been cut: a layout, and any of its blocks on demand.

use std::sync::OnceLock;

use crate::{
    BlockId, BlockInfo, Cutting, Grid, Layout, Patch, Result, SiteShare, Slab, System, Vector, default_blocks,
    error::ensure,
    grid::Stencil,
    matrix::Matrix,
    parallel,
    partition::{GridCut, Groups, Owners, is_small_world, overlap, sited, small_world_blocks},
    patch::{GrownPoints, Partitioned, Ranges, TilePoints, layer_by_layer},
    remedy::{Prescription, is_advective},
};

/// Makes blocks for any number of threads at once. The same system and [`Cutting`] always give the same bytes.
pub struct Input {
    system: System,
    layout: Layout,
    prescription: Prescription,
    blocks: Blocks,
}

enum Blocks {
    /// Their points follow from the layout.
    Tiles,
    /// With the layout that they would have if they were upright.
    TurnedTiles(Box<Layout>),
    Ranges(Ranges),
    Irregular(Irregular),
}

struct Irregular {
    graph: Matrix,
    blocks: Groups,
    /// Kept, because a block's patch and each of its vectors need the same search.
    points: Vec<OnceLock<GrownPoints>>,
}

/// Every block of a system at once, in order of id.
#[derive(Clone, Debug)]
pub struct Parts {
    pub layout: Layout,
    pub patches: Vec<Patch>,
    pub rhs: Vec<Slab<f64>>,
}

impl System {
    /// Cuts the system into tiles if it is a grid, into runs of rows if it is a small world, and else by its graph.
    pub fn cut(&self, cutting: &Cutting) -> Result<Input> {
        let &Cutting { ref sites, blocks, overlap, workers, threads } = cutting;
        let blocks = blocks.unwrap_or_else(|| default_blocks(self.unknowns(), workers)).min(self.unknowns() as u32);
        match self.survey.grid.map(|grid| GridCut::choose(grid, blocks)) {
            Some(Some(cut)) => self.cut_into_tiles(cut, sites, blocks, overlap),
            None if overlap.unwrap_or(0) == 0 && is_small_world(&self.matrix, threads) => {
                // Between sites the link is the limit, and each block that uses a value gets its own copy.
                let suits_the_cache = cutting.blocks.is_none() && sites.len() == 1;
                let blocks = if suits_the_cache { small_world_blocks(self.unknowns(), workers) } else { blocks };
                self.cut_into_ranges(sites, blocks, threads)
            }
            _ => {
                let graph = self.graph(threads)?;
                self.cut_among(Owners::of_graph(&graph, sites, blocks, threads)?, graph, overlap, threads)
            }
        }
    }

    /// Cuts the system as told, given each row's block, all at one site.
    pub fn cut_by(&self, owners: &[u32], overlap: u32) -> Result<Input> {
        self.cut_by_at(owners, overlap, &Cutting::default().sites)
    }

    /// Cuts the system as told, given each row's block. The sites take consecutive blocks, by their shares.
    pub fn cut_by_at(&self, owners: &[u32], overlap: u32, sites: &[SiteShare]) -> Result<Input> {
        ensure!(
            owners.len() as u64 == self.unknowns(),
            "{} owners were given for {} rows",
            owners.len(),
            self.unknowns()
        );
        let threads = parallel::all_cores();
        self.cut_among(Owners::given(owners.to_vec(), sites)?, self.graph(threads)?, Some(overlap), threads)
    }

    /// Fills in what a layout says of the matrix.
    fn describe(&self, layout: Layout) -> (Layout, Prescription) {
        let (survey, nonlinear) = (&self.survey, self.terms.as_deref().map(|(_, nonlinear)| nonlinear.clone()));
        // What would remedy A need not suit the slopes.
        let prescription =
            if nonlinear.is_some() { Prescription::none(survey) } else { Prescription::of(&self.matrix, survey) };
        let layout = Layout {
            nonzeros: survey.nonzeros,
            symmetric: prescription.symmetric,
            closed: survey.symmetric && prescription.is_singular(),
            advective: !prescription.symmetric && is_advective(&self.matrix),
            has_dense_rows: 4 * survey.longest_row >= self.unknowns(),
            nonlinear,
            ..layout
        };
        (layout, prescription)
    }

    fn cut_into_tiles(&self, cut: GridCut, sites: &[SiteShare], blocks: u32, overlap: Option<u32>) -> Result<Input> {
        let (GridCut::Upright(grid) | GridCut::ByLayers(grid)) = cut;
        let (tiled, prescription) =
            self.describe(Layout::tiled(grid, sites, blocks, overlap.unwrap_or(crate::DEFAULT_OVERLAP))?);
        let upright = Layout { overlap: overlap.unwrap_or_else(|| overlap::for_tiles(&tiled)), ..tiled };
        let (layout, blocks) = match cut {
            GridCut::Upright(_) => (upright, Blocks::Tiles),
            GridCut::ByLayers(_) => (upright.clone().turned(), Blocks::TurnedTiles(Box::new(upright))),
        };
        Ok(Input { system: self.clone(), layout, prescription, blocks })
    }

    fn cut_into_ranges(&self, sites: &[SiteShare], blocks: u32, threads: usize) -> Result<Input> {
        let (sites, site_of_block) = sited(sites, blocks)?;
        let ranges = Ranges::new(&self.matrix, site_of_block.len(), threads);
        let info = |(block, site)| {
            let rows = ranges.rows(block);
            BlockInfo { site, rows: rows.len() as u32, span: rows.start.into()..rows.end.into(), tile: None }
        };
        let blocks = site_of_block.into_iter().enumerate().map(info).collect();
        let (layout, prescription) =
            self.describe(Layout { unknowns: self.unknowns(), sites, blocks, ..Layout::default() });
        // However long its hubs' rows are, the rest of it is no mesh.
        let damping = self.damping.filter(|_| prescription.is_empty() && self.terms.is_none());
        let layout = Layout { has_dense_rows: false, damping, ..layout };
        layout.validate()?;
        Ok(Input { system: self.clone(), layout, prescription, blocks: Blocks::Ranges(ranges) })
    }

    fn graph(&self, threads: usize) -> Result<Matrix> {
        if self.survey.symmetric_pattern { Ok(self.matrix.clone()) } else { self.matrix.symmetrised(threads) }
    }

    fn cut_among(&self, owners: Owners, graph: Matrix, overlap: Option<u32>, threads: usize) -> Result<Input> {
        let blocks = Groups::new(owners.block_of_row, owners.site_of_block.len(), threads);
        let info = |(block, &site)| {
            let rows = blocks.rows(block);
            let span = rows.first().zip(rows.last()).map_or(0..0, |(&first, &last)| first.into()..u64::from(last) + 1);
            BlockInfo { site, rows: rows.len() as u32, span, tile: None }
        };
        let (layout, prescription) = self.describe(Layout {
            unknowns: self.unknowns(),
            grid: None,
            overlap: overlap
                .unwrap_or_else(|| overlap::for_graph(Partitioned { graph: &graph, blocks: &blocks }, threads)),
            sites: owners.sites,
            blocks: owners.site_of_block.iter().enumerate().map(info).collect(),
            ..Layout::default()
        });
        layout.validate()?;
        let points = layout.block_ids().map(|_| OnceLock::new()).collect();
        Ok(Input {
            system: self.clone(),
            layout,
            prescription,
            blocks: Blocks::Irregular(Irregular { graph, blocks, points }),
        })
    }
}

impl Input {
    pub fn layout(&self) -> &Layout {
        &self.layout
    }

    pub fn system(&self) -> &System {
        &self.system
    }

    pub fn patch(&self, block: BlockId) -> Result<Patch> {
        let patch = self.rows(block)?;
        let terms = self.system.terms.as_deref().map(|(terms, _)| terms.gather(&patch.ids[..patch.stored_rows()]));
        Ok(Patch { remedy: self.prescription.remedy(&patch), terms, ..patch })
    }

    fn rows(&self, block: BlockId) -> Result<Patch> {
        let matrix = &self.system.matrix;
        match &self.blocks {
            Blocks::Tiles => Ok(self.tile(block)),
            Blocks::TurnedTiles(upright) => Ok(self.turned_tile(upright, block)),
            Blocks::Ranges(ranges) => ranges.patch(matrix, block),
            Blocks::Irregular(irregular) => {
                irregular.partitioned().patch(matrix, irregular.points(block, self.layout.overlap))
            }
        }
    }

    fn tile(&self, block: BlockId) -> Patch {
        let (matrix, points) = (&self.system.matrix, TilePoints::new(&self.layout, block));
        points.patch(|row, column, layer| stencil(matrix, points.grid.faces(row, column, layer)))
    }

    fn turned_tile(&self, upright: &Layout, block: BlockId) -> Patch {
        let (matrix, points) = (&self.system.matrix, TilePoints::new(upright, block));
        let Grid { rows, columns, layers } = points.grid;
        let as_given = Grid { rows: layers, columns: rows, layers: columns };
        let patch = points.patch(|row, column, layer| {
            let [above, north, west, own, east, south, below] = stencil(matrix, as_given.faces(layer, row, column));
            [north, west, above, own, below, east, south]
        });
        patch.by_layers(points.grid)
    }

    /// A value for each stored row.
    pub fn rhs(&self, block: BlockId) -> Slab<f64> {
        self.gather(&self.system.rhs, block)
    }

    /// A vector's value for each stored row. The block's own rows come first.
    ///
    /// # Panics
    /// If the vector is too short, which [`Vector::open_for`] rules out.
    pub fn gather(&self, vector: &Vector, block: BlockId) -> Slab<f64> {
        vector.gather(&self.stored_ids(block))
    }

    /// The row numbers of a block's own rows.
    pub fn own_ids(&self, block: BlockId) -> Vec<u64> {
        let mut ids = self.stored_ids(block);
        ids.truncate(self.layout.block(block).rows as usize);
        ids
    }

    /// Every block at once, for a system that fits in memory.
    pub fn parts(&self) -> Result<Parts> {
        let cut = |block| Ok((self.patch(block)?, self.rhs(block)));
        let threads = parallel::all_cores().min(self.system.matrix.rows() / parallel::CHUNK);
        let (patches, rhs) = parallel::try_map(threads, self.layout.block_ids(), cut)?.into_iter().unzip();
        Ok(Parts { layout: self.layout.clone(), patches, rhs })
    }

    fn stored_ids(&self, block: BlockId) -> Vec<u64> {
        match &self.blocks {
            Blocks::Tiles => {
                let points = TilePoints::new(&self.layout, block);
                let mut ids = points.ids();
                ids.truncate(points.within()[self.layout.overlap as usize] as usize);
                ids
            }
            Blocks::TurnedTiles(upright) => {
                let points = TilePoints::new(upright, block);
                let (ids, within) = (points.ids(), points.within());
                let stored = layer_by_layer(&within[..within.len() - 1], points.grid);
                stored.into_iter().map(|point| points.grid.by_layers(ids[point as usize])).collect()
            }
            Blocks::Ranges(ranges) => ranges.rows(block.index()).map(u64::from).collect(),
            Blocks::Irregular(irregular) => {
                irregular.points(block, self.layout.overlap).stored().iter().map(|&row| row.into()).collect()
            }
        }
    }
}

/// The entries of a cell's row at its [faces](Grid::faces).
#[inline]
fn stencil(matrix: &Matrix, faces: [u64; 7]) -> Stencil {
    let mut stencil = [0.0; 7];
    let mut slots = faces.iter().zip(&mut stencil);
    for (column, value) in matrix.row(faces[3] as u32) {
        *slots.find(|(face, _)| **face == u64::from(column)).expect("the matrix is a grid").1 = value;
    }
    stencil
}

impl Irregular {
    fn partitioned(&self) -> Partitioned<'_> {
        Partitioned { graph: &self.graph, blocks: &self.blocks }
    }

    fn points(&self, block: BlockId, overlap: u32) -> &GrownPoints {
        self.points[block.index()].get_or_init(|| self.partitioned().points(block, overlap))
    }
}

impl Parts {
    /// Puts a whole vector together from each block's values on its own rows. Any that follow those are ignored.
    pub fn assemble<V: std::ops::Deref<Target = [f64]>>(&self, by_block: &[V]) -> Vec<f64> {
        assert_eq!(by_block.len(), self.patches.len(), "every block gives its values");
        let mut whole = vec![0.0; self.layout.unknowns as usize];
        for (patch, values) in self.patches.iter().zip(by_block) {
            patch.ids.iter().zip(&values[..patch.own_rows()]).for_each(|(&id, &value)| whole[id as usize] = value);
        }
        whole
    }
}
