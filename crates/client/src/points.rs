//! Reading chosen values of a vector. Each is picked out where its block lies, so only those values travel.

use std::sync::Arc;

use freewheel_layered::memory_limit;
use freewheel_model::{BlockId, Layout, Outline, Slab, Zone};
use futures::{StreamExt, TryStreamExt, future::try_join_all, stream};

use super::{Client, Reader, blocks_at_once, holders::Holders};
use crate::{
    Error, Result,
    json::{Extent, MOST_VALUES, Model, Pinned, Which},
};

/// As JSON a value takes up to 56 bytes while it is made, so a small process reads fewer.
const MEMORY_PER_VALUE: u64 = 100;
/// Keeps a request well within what a worker accepts.
const MOST_PICKS: usize = 1 << 19;

impl Client {
    /// The result of a job, if there is one, as the state before a time step on this layout.
    pub async fn result_to_follow(&self, job: Option<u64>, layout: &Layout) -> Result<Option<Reader>> {
        let Some(job) = job else { return Ok(None) };
        let reader = self.reader(job, Which::default()).await?;
        if reader.layout.coordinates().zip(layout.coordinates()).is_some_and(|(theirs, own)| theirs != own) {
            return Err(Error::other_coordinates(job));
        }
        if reader.layout.has_blocks_like(layout) { Ok(Some(reader)) } else { Err(foreign(job)) }
    }

    /// For each value that these zones give, whether this model, which has these `rows`, has its cell.
    pub async fn are_active(
        &self,
        model: u64,
        layout: &Arc<Layout>,
        rows: Pinned,
        zones: &[Zone],
    ) -> Result<Vec<bool>> {
        let rows = &Holders::new(self, layout, rows)?;
        let find = |block, unknowns: Vec<_>| async move { locate(layout, rows, block, &unknowns, Some(model)).await };
        Ok(gather(layout, zones, find).await?.iter().map(Option::is_some).collect())
    }
}

fn foreign(job: u64) -> Error {
    Error::invalid(format!("job {job} is of another model, or of another cut"))
}

impl Reader {
    /// Refuses a grid whose axes were guessed, and names this cure.
    pub(super) async fn check_axes(&self, cure: &str) -> Result<()> {
        // A layered model says what its axes are, and of any other only its record tells.
        if self.layout.origin.is_some() {
            return Ok(());
        }
        let client = &self.values.client;
        let model = client.source_of_axes(client.model(&self.job.model.to_string()).await?, &self.layout).await?;
        if model.has_guessed_axes(&self.layout) { Err(Model::lacks_axes(cure)) } else { Ok(()) }
    }

    /// The values in each zone in turn, in order of unknown: on a grid by row, then column, then layer.
    /// An inactive cell has none.
    pub async fn zones(&self, zones: &[Zone]) -> Result<Vec<Option<f64>>> {
        if zones.iter().any(Zone::names_cells) {
            self.check_axes("give an `unknown`").await?;
        }
        gather(&self.layout, zones, |block, unknowns| async move { self.observed(block, &unknowns).await }).await
    }

    /// The same for a binary answer, in which an inactive cell is NaN.
    pub async fn zones_with_nan(&self, zones: &[Zone]) -> Result<Vec<f64>> {
        Ok(self.zones(zones).await?.into_iter().map(|value| value.unwrap_or(f64::NAN)).collect())
    }

    /// A value for each row that a block stores: its own, and the overlap from its neighbours.
    pub async fn on_patch(&self, block: BlockId, outline: &Outline) -> Result<Vec<f64>> {
        let foreign = || foreign(self.job.id);
        let overlap = outline.overlap.iter().map(|(owner, points)| async move {
            let ids: Vec<_> = points.iter().map(|&point| outline.ids[point as usize]).collect();
            let found = self.owned(*owner, &ids, None).await?;
            if found.len() == ids.len() { Ok(found) } else { Err(foreign()) }
        });
        let overlap = try_join_all(overlap.collect::<Vec<_>>());
        let (ids, own, overlap) =
            tokio::try_join!(self.rows.ids(block, Extent::Own), self.values.bytes(block), overlap)?;
        let own = Slab::<f64>::from_bytes(own).filter(|_| *ids == outline.ids[..outline.own_rows]);
        let mut values = own.ok_or_else(foreign)?.to_vec();
        values.resize(outline.ids.len(), f64::NAN);
        for ((_, points), found) in outline.overlap.iter().zip(overlap) {
            found.into_iter().for_each(|(at, value)| values[points[at] as usize] = value);
        }
        Ok(values)
    }

    /// Those of these unknowns that are active cells of the block: where each is in the list, and its value.
    pub(super) async fn observed(&self, block: BlockId, unknowns: &[u64]) -> Result<Vec<(usize, f64)>> {
        self.owned(block, unknowns, Some(self.model)).await
    }

    async fn owned(&self, block: BlockId, unknowns: &[u64], active_in: Option<u64>) -> Result<Vec<(usize, f64)>> {
        let mut found = Vec::new();
        for located in locate(&self.layout, &self.rows, block, unknowns, active_in).await?.chunks(MOST_PICKS) {
            let (places, positions): (Vec<_>, Vec<_>) = located.iter().copied().unzip();
            found.extend(places.into_iter().zip(self.values.pick(block, positions.into()).await?.to_vec()));
        }
        Ok(found)
    }
}

/// Those of these unknowns that the block owns: where each is in the list, and where among the block's rows.
async fn locate(
    layout: &Layout,
    rows: &Holders,
    block: BlockId,
    unknowns: &[u64],
    active_in: Option<u64>,
) -> Result<Vec<(usize, u32)>> {
    let is_in_tile = |&at: &usize| {
        layout.tile(block).is_none_or(|(grid, tile)| {
            let (row, column, _) = grid.cell(unknowns[at]);
            tile.contains(row, column)
        })
    };
    let mut found = Vec::new();
    for places in Vec::from_iter((0..unknowns.len()).filter(is_in_tile)).chunks(MOST_PICKS) {
        let asked = Vec::from_iter(places.iter().map(|&at| unknowns[at]));
        let positions = places.iter().copied().zip(rows.positions(block, &asked, active_in).await?);
        found.extend(positions.filter_map(|(at, position)| Some((at, position?))));
    }
    Ok(found)
}

/// Something for each unknown of these zones that a block has. `find` is given the unknowns that may be a block's, and
/// answers with places in that list.
async fn gather<T: Clone, F: Future<Output = Result<Vec<(usize, T)>>>>(
    layout: &Layout,
    zones: &[Zone],
    find: impl Fn(BlockId, Vec<u64>) -> F,
) -> Result<Vec<Option<T>>> {
    let most = MOST_VALUES.min((memory_limit() / MEMORY_PER_VALUE) as usize);
    let bounds = zones.iter().map(|zone| zone.within(layout)).collect::<Result<Vec<_>, _>>()?;
    let unknowns = Vec::from_iter(bounds.iter().flat_map(|bounds| bounds.unknowns()).take(most + 1));
    if unknowns.len() > most {
        return Err(Error::invalid(format!("ask for at most {most} values at a time")));
    }
    let mut all = Vec::with_capacity(unknowns.len());
    // A search takes some eighty bytes for each unknown.
    for some in unknowns.chunks(MOST_PICKS.min(most.div_ceil(16)).max(1)) {
        all.extend(search(layout, some.to_vec(), &find).await?);
    }
    Ok(all)
}

async fn search<T: Clone, F: Future<Output = Result<Vec<(usize, T)>>>>(
    layout: &Layout,
    mut unknowns: Vec<u64>,
    find: impl Fn(BlockId, Vec<u64>) -> F,
) -> Result<Vec<Option<T>>> {
    let mut order: Vec<_> = (0..unknowns.len()).collect();
    order.sort_unstable_by_key(|&at| unknowns[at]);
    unknowns.sort_unstable();

    let search = |block| {
        let span = &layout.block(block).span;
        let [first, end] = [span.start, span.end].map(|end| unknowns.partition_point(|&unknown| unknown < end));
        let (candidates, find) = (&unknowns[first..end], &find);
        async move { Ok::<_, Error>((first, find(block, candidates.to_vec()).await?)) }
    };
    // A tile's span holds whole rows of the grid, so on a wide one most blocks that it suggests are far to the side.
    let columns = layout.grid.map(|grid| {
        let columns = unknowns.iter().map(|&unknown| grid.cell(unknown).1);
        columns.fold((u32::MAX, 0), |(first, last), column| (first.min(column), last.max(column)))
    });
    let is_near = |&block: &BlockId| {
        let both = columns.zip(layout.tile(block));
        both.is_none_or(|((first, last), (_, tile))| tile.columns.start <= last && first < tile.columns.end)
    };
    let searches: Vec<_> = layout.block_ids().filter(is_near).map(search).collect();
    let mut searches = stream::iter(searches).buffer_unordered(blocks_at_once());
    let mut all = vec![None; order.len()];
    while let Some((first, found)) = searches.try_next().await? {
        found.into_iter().for_each(|(at, it)| all[order[first + at]] = Some(it));
    }
    if all.iter().any(Option::is_none) && !layout.may_have_inactive_cells() {
        return Err(Error::conflict("the model's blocks do not have all of those rows"));
    }
    Ok(all)
}
