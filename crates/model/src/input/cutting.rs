//! Cutting a system: choosing the kind of block that suits it, and drawing up the layout.

use std::sync::OnceLock;

use super::{Blocks, Input, Irregular};
use crate::{
    BlockInfo, Cutting, Grid, Layout, Result, SiteShare, System, Tile,
    error::ensure,
    has_lenses,
    matrix::Matrix,
    parallel,
    partition::{GridCut, Groups, Owners, is_small_world, overlap, sited, small_world_blocks},
    patch::{Partitioned, Ranges},
    remedy::{Prescription, is_advective, is_diffusive},
};

impl System {
    /// Cuts the system into tiles if it is a grid, into runs of rows if it is a small world, and else by its graph.
    pub fn cut(&self, cutting: &Cutting) -> Result<Input> {
        let &Cutting { ref sites, overlap, workers, threads, .. } = cutting;
        let blocks = cutting.blocks_for(self.unknowns()).min(self.unknowns() as u32);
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
            non_diffusive: !is_diffusive(&self.matrix),
            has_dense_rows: 4 * survey.longest_row >= self.unknowns(),
            is_aquifer: self.is_aquifer,
            nonlinear,
            ..layout
        };
        (layout, prescription)
    }

    fn cut_into_tiles(&self, cut: GridCut, sites: &[SiteShare], blocks: u32, overlap: Option<u32>) -> Result<Input> {
        let (GridCut::Upright(grid) | GridCut::ByLayers(grid)) = cut;
        let (tiled, prescription) =
            self.describe(Layout::tiled(grid, sites, blocks, overlap.unwrap_or(crate::DEFAULT_OVERLAP))?);
        let row_of = |cell| if matches!(cut, GridCut::ByLayers(_)) { grid.by_layers(cell) } else { cell };
        let has_lenses = has_lenses(grid, |window| Ok(self.diagonals_in(grid, window, row_of)))?;
        let upright = Layout { overlap: overlap.unwrap_or_else(|| overlap::for_tiles(&tiled)), has_lenses, ..tiled };
        let (layout, blocks) = match cut {
            GridCut::Upright(_) => (upright, Blocks::Tiles),
            GridCut::ByLayers(_) => (upright.clone().turned(), Blocks::TurnedTiles(Box::new(upright))),
        };
        Ok(Input { system: self.clone(), layout, prescription, blocks })
    }

    /// The size of each cell's diagonal entry, or 0 if it has no other.
    fn diagonals_in(&self, grid: Grid, window: &Tile, row_of: impl Fn(u64) -> u64) -> Vec<f64> {
        let cells = window.places().flat_map(|(row, column)| grid.top(row, column)..grid.top(row, column + 1));
        let diagonal = |row: u32| self.matrix.get(row, row).abs() * f64::from(self.matrix.row(row).count() > 1);
        cells.map(|cell| diagonal(row_of(cell) as u32)).collect()
    }

    fn cut_into_ranges(&self, sites: &[SiteShare], blocks: u32, threads: usize) -> Result<Input> {
        let (sites, site_of_block) = sited(sites, blocks)?;
        let ranges = Ranges::new(&self.matrix, site_of_block.len(), threads);
        let info = |(block, site)| {
            let rows = ranges.rows(block);
            BlockInfo::new(site, rows.len() as u32, rows.start.into()..rows.end.into())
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
            BlockInfo::new(site, rows.len() as u32, span)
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
