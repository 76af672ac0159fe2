//! Cutting a system: choosing the kind of block that suits it, and drawing up the layout.

use std::sync::{Arc, OnceLock};

use super::{Blocks, Input, Irregular};
use crate::{
    BlockInfo, Census, Cutting, Grid, Layout, Result, SiteShare, System, Tile,
    embedding::{Embedding, VACANT},
    error::ensure,
    has_lenses,
    matrix::Matrix,
    parallel,
    partition::{GridCut, Groups, Owners, are_needles, is_small_world, overlap, sited, small_world_blocks},
    patch::{Partitioned, Ranges},
    remedy::{Prescription, is_advective, is_diffusive},
};

impl System {
    /// Cuts the system into tiles if it is a grid, with or without its inactive cells, into runs of rows if it is a small world, and else by its graph.
    pub fn cut(&self, cutting: &Cutting) -> Result<Input> {
        self.cut_to_suit(cutting).map(|input| Input { layout: cutting.place(input.layout), ..input })
    }

    fn cut_to_suit(&self, cutting: &Cutting) -> Result<Input> {
        let &Cutting { ref sites, overlap, workers, threads, .. } = cutting;
        let blocks = cutting.blocks_for(self.unknowns()).min(self.unknowns() as u32);
        let grid_cut = self.survey.grid.map(|grid| GridCut::choose(grid, blocks));
        if let Some(embedding) = self.embedding(grid_cut, blocks, threads)? {
            return self
                .cut_embedded(embedding, &Cutting { blocks: cutting.blocks.map(|_| blocks), ..cutting.clone() });
        }
        match grid_cut {
            Some(Some(GridCut::Upright(grid))) => self.cut_into_tiles(grid, blocks, cutting),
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
            closed: survey.symmetric && prescription.is_all_closed(),
            advective: !prescription.symmetric && is_advective(&self.matrix),
            non_diffusive: !is_diffusive(&self.matrix),
            has_dense_rows: 4 * survey.longest_row >= self.unknowns(),
            is_aquifer: self.is_aquifer,
            is_fitted: self.is_fitted,
            specimens: self.specimens(),
            nonlinear,
            ..layout
        };
        (layout, prescription)
    }

    fn cut_into_tiles(&self, grid: Grid, blocks: u32, cutting: &Cutting) -> Result<Input> {
        let (tiled, least_overlap) =
            self.for_hard_ground(Layout::of_grid(grid, &cutting.sites, blocks)?, None, cutting)?;
        let (tiled, prescription) = self.describe(tiled);
        let cells =
            |window: &Tile| window.places().flat_map(|(row, column)| grid.top(row, column)..grid.top(row, column + 1));
        let has_lenses = has_lenses(grid, |window| Ok(self.diagonals(cells(window).map(|cell| cell as u32))))?;
        let overlap = cutting.overlap.unwrap_or_else(|| overlap::for_tiles(&tiled).max(least_overlap));
        let layout = Layout { overlap, has_lenses, ..tiled };
        layout.validate()?;
        Ok(Input { system: self.clone(), layout, prescription, blocks: Blocks::Tiles })
    }

    /// A nonlinear aquifer needs the nonlinear tiers, however finely it is cut. Returns tiles that suit those, and the least overlap.
    fn for_hard_ground(&self, tiled: Layout, census: Option<&Census>, cutting: &Cutting) -> Result<(Layout, u32)> {
        let has_same_tiles =
            |it: &Layout| it.blocks.iter().map(|it| &it.tile).eq(tiled.blocks.iter().map(|it| &it.tile));
        if !(self.is_aquifer && self.terms.is_some()) || cutting.stored.as_deref().is_some_and(has_same_tiles) {
            return Ok((tiled, 0));
        }
        tiled.on_coarse_lines(census, cutting).map(|tiled @ Layout { overlap, .. }| (tiled, overlap))
    }

    /// Each row's cell, if the user gave it or it can be found, and the rows are not simply numbered as a grid's cells are.
    fn embedding(&self, cut: Option<Option<GridCut>>, blocks: u32, threads: usize) -> Result<Option<Arc<Embedding>>> {
        let found = match cut {
            _ if self.embedding.is_some() => return Ok(self.embedding.clone().filter(|it| !it.is_mostly_empty())),
            Some(Some(GridCut::ByLayers(grid))) => Some(Embedding::by_layers(&self.matrix, grid, threads)?),
            Some(_) => None,
            None => Embedding::recognise(&self.matrix, &self.survey, threads).filter(|embedding| {
                let layers = embedding.grid.layers;
                !are_needles(self.unknowns() / u64::from(layers), layers, blocks)
            }),
        };
        Ok(found.map(Arc::new))
    }

    fn cut_embedded(&self, embedding: Arc<Embedding>, cutting: &Cutting) -> Result<Input> {
        let census = embedding.census(cutting.threads)?;
        let (tiled, least_overlap) =
            self.for_hard_ground(Layout::of_census(&census, cutting)?, Some(&census), cutting)?;
        let renumbered = |block: &BlockInfo| {
            let span = embedding.span(block.tile.as_ref().expect("each block is a tile"));
            BlockInfo { span, ..block.clone() }
        };
        let blocks = parallel::map(cutting.threads, &tiled.blocks, renumbered);
        let (layout, prescription) =
            self.describe(Layout { unknowns: self.unknowns(), grid: None, underlying: tiled.grid, blocks, ..tiled });
        // A matrix that has turned out not to be symmetric needs less overlap.
        let overlap =
            cutting.overlap.unwrap_or_else(|| layout.overlap.min(overlap::for_tiles(&layout)).max(least_overlap));
        let has_lenses = has_lenses(embedding.grid, |window| Ok(self.diagonals(embedding.rows_in(window))))?;
        let layout = Layout { overlap, has_lenses, ..layout };
        layout.validate()?;
        Ok(Input { system: self.clone(), layout, prescription, blocks: Blocks::Embedded(embedding) })
    }

    /// The size of the diagonal entry of each of some cells' rows, or 0 if it has no other or the cell is vacant.
    fn diagonals(&self, rows: impl IntoIterator<Item = u32>) -> Vec<f64> {
        let is_coupled = |row| row != VACANT && self.matrix.row(row).count() > 1;
        rows.into_iter().map(|row| if is_coupled(row) { self.matrix.get(row, row).abs() } else { 0.0 }).collect()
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
