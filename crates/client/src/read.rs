//! Reading a stored vector block by block. Each block must have its hash, and the hashes the certificate's.

use std::{
    ops::Range,
    sync::{Arc, Mutex},
};

use freewheel_model::{BlockId, Draft, Hash, Layout, Slab, VectorWriter};
use futures::{StreamExt, stream};

use super::{Call, Client, Progress, blocks_at_once, holders::Holders};
use crate::{
    Error, Result, blocking,
    json::{Extent, Job, StoredVector, Which},
};

/// One of a job's vectors, wherever its blocks lie.
pub struct Reader {
    pub(super) job: Job,
    /// The one whose layout this is.
    pub(super) model: u64,
    /// As the worker that was asked has described it.
    pub(super) stored: StoredVector,
    pub(super) layout: Arc<Layout>,
    pub(super) values: Holders,
    pub(super) rows: Holders,
    pub(super) rhs: Holders,
    /// In a time step, the heads before it.
    pub(super) past: Option<Holders>,
    /// That of the gradient that was last written of it.
    pub(super) adjoint: tokio::sync::Mutex<Option<Arc<Reader>>>,
}

/// Takes positions within the range that is being read, and their values.
type Sink = Arc<dyn Fn(&[u64], &[f64]) -> Result<()> + Send + Sync>;

impl Client {
    pub async fn reader(&self, job: u64, which: Which) -> Result<Reader> {
        let stored: StoredVector = self.ask(Call::get(format!("/v1/jobs/{job}/vector")).query(which)).await?;
        let StoredVector { job, model, certified, hash, values, rows, rhs, past, .. } = stored.clone();
        let certificate = job.report.filter(|_| job.certified).map(|report| report.residual.vector_hash);
        if Hash::of_list(&values.blocks) != hash || (certified && certificate != Some(hash)) {
            return Err(Error::conflict(format!(
                "the stored vector of job {} is not the one that it reported",
                job.id
            )));
        }
        let layout = self.layout(model).await?;
        let (values, rows) = (Holders::new(self, &layout, values)?, Holders::new(self, &layout, rows)?);
        let past = past.map(|past| Holders::new(self, &layout, past)).transpose()?;
        let rhs = Holders::new(self, &layout, rhs)?;
        Ok(Reader { job, model, stored, values, rows, rhs, past, adjoint: Default::default(), layout })
    }
}

impl Reader {
    pub fn job(&self) -> &Job {
        &self.job
    }

    pub fn layout(&self) -> &Layout {
        &self.layout
    }

    pub fn is_certified(&self) -> bool {
        self.stored.certified
    }

    pub fn snapshot(&self) -> u64 {
        self.values.pinned().dataset
    }

    pub fn hash(&self) -> Hash {
        Hash::of_list(&self.values.pinned().blocks)
    }

    pub fn check_range(&self, range: &Range<u64>) -> Result<()> {
        let unknowns = self.layout.unknowns;
        let fits = range.start <= range.end && range.end <= unknowns;
        if fits { Ok(()) } else { Err(Error::invalid(format!("rows {range:?} are not within 0..{unknowns}"))) }
    }

    /// Reads a range that fits in memory. [`Self::save`] takes any. In both, a grid's inactive cells are 0.
    pub async fn values(&self, range: Range<u64>) -> Result<Vec<f64>> {
        self.check_range(&range)?;
        let window = Arc::new(Mutex::new(vec![0.0; (range.end - range.start) as usize]));
        let shared = window.clone();
        let sink = move |positions: &[u64], values: &[f64]| {
            let mut window = shared.lock().expect("no holder of the lock panics");
            positions.iter().zip(values).for_each(|(&at, &value)| window[at as usize] = value);
            Ok(())
        };
        self.read(range, Arc::new(sink), &Progress::default()).await?;
        Ok(std::mem::take(&mut *window.lock().expect("no holder of the lock panics")))
    }

    /// Fills a file of the range's length, and finishes it.
    pub async fn save(&self, range: Range<u64>, file: VectorWriter, progress: &Progress) -> Result<()> {
        let draft = self.fill(range, file, progress).await?;
        blocking(|| Ok(draft.finish()?)).await
    }

    /// The same, but the file does not get its name yet.
    pub async fn fill(&self, range: Range<u64>, file: VectorWriter, progress: &Progress) -> Result<Draft> {
        self.check_range(&range)?;
        let file = Arc::new(file);
        let shared = file.clone();
        self.read(range, Arc::new(move |positions, values| Ok(shared.write(positions, values)?)), progress).await?;
        blocking(|| Ok(Arc::into_inner(file).expect("every block is written").filled()?)).await
    }

    async fn read(&self, range: Range<u64>, sink: Sink, progress: &Progress) -> Result<()> {
        let meets = |&block: &BlockId| {
            let span = &self.layout.block(block).span;
            span.start.max(range.start) < span.end.min(range.end)
        };
        let mut blocks: Vec<_> = self.layout.block_ids().filter(meets).collect();
        // Spreads the reads over sites and workers.
        blocks.sort_by_key(|block| block.0.reverse_bits());
        let reads: Vec<_> = blocks.iter().map(|&block| self.read_block(block, range.clone(), sink.clone())).collect();
        let (mut reads, mut done, mut rows) = (stream::iter(reads).buffer_unordered(blocks_at_once()), 0, 0);
        while let Some(read) = reads.next().await {
            (done, rows) = (done + 1, rows + read?);
            progress.0(done, blocks.len());
        }
        // Only the blocks know how many of a range's cells are active, unless it is the whole vector.
        let is_whole = range == (0..self.layout.unknowns);
        let wanted = if is_whole { self.layout.active() } else { range.end - range.start };
        if rows != wanted && (is_whole || !self.layout.has_holes()) {
            return Err(Error::conflict(format!("the model's blocks do not cover rows {range:?} exactly once")));
        }
        Ok(())
    }

    /// Returns how many of the range's rows the block had.
    async fn read_block(&self, block: BlockId, range: Range<u64>, sink: Sink) -> Result<u64> {
        // Where the values lie is asked meanwhile, which saves a round trip to the block's site.
        let ids = tokio::select! {
            ids = self.rows.ids(block, Extent::Own) => ids?,
            never = self.values.look_ahead(block), if self.rows.full_tile(block).is_none() => match never {},
        };
        // A block's own rows are in order.
        let within = ids.partition_point(|&id| id < range.start)..ids.partition_point(|&id| id < range.end);
        let bytes = match within.len() {
            0 => return Ok(0),
            all if all == ids.len() => self.values.bytes(block).await?,
            _ => self.values.part(block, within.clone()).await?,
        };
        blocking(move || {
            let values = Slab::<f64>::from_bytes(bytes).filter(|values| values.len() == within.len());
            let values = values.ok_or_else(|| Error::conflict(format!("block {block} does not fit its rows")))?;
            let positions: Vec<_> = ids[within].iter().map(|id| id - range.start).collect();
            sink(&positions, &values).map(|()| positions.len() as u64)
        })
        .await
    }
}
