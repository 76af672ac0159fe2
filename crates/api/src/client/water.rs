//! Reading a layered model's result in a hydrologist's terms: heads with their coordinates, and the water budget.

use std::sync::Arc;

use freewheel_layered::{Stresses, Window};
use freewheel_model::groundwater::Budget;
use freewheel_model::{BlockId, Hash, Slab, Span, Zone};
use futures::{StreamExt, TryStreamExt, stream};

use super::{
    Assembly, Call, Client, Progress, ReadBy, Reader,
    assembly::{open, origin, rhs_of_step},
    blocks_at_once,
    transport::parse,
};
use crate::{
    Error, Result,
    json::{BlockBudget, Heads, Selection},
};

impl Client {
    pub async fn heads(&self, job: u64, selection: &Selection) -> Result<Heads> {
        self.ask(Call::post(format!("/v1/jobs/{job}/heads"), selection).slow()).await
    }
}

impl Reader {
    /// Each block's part is found from the same equations that made the block, and by default where it lies.
    pub async fn budget(&self, read_by: ReadBy, progress: &Progress) -> Result<Budget> {
        origin(&self.layout)?;
        let here = match read_by {
            ReadBy::Client => Some(Assembly::of_job(&self.job, &self.layout).await?),
            ReadBy::Workers => None,
        };
        let part = async |block| match &here {
            Some(assembly) => self.block_budget(assembly.clone(), block).await,
            None => {
                let call = Call::post("/v1/budgets", &BlockBudget { job: self.job.id, block }).slow();
                self.rows.ask(block, &call, |bytes| parse(&bytes).ok()).await
            }
        };
        let parts: Vec<_> = self.layout.block_ids().map(part).collect();
        let (mut parts, mut budget, mut done) = (stream::iter(parts).buffered(blocks_at_once()), Budget::default(), 0);
        while let Some(part) = parts.try_next().await? {
            budget.merge(part);
            done += 1;
            progress.0(done, self.layout.blocks.len());
        }
        // Last, so that it also catches a store that was written over while it was being read.
        self.check_stresses().await?;
        Ok(budget)
    }

    /// A budget is read from the store of the job's stresses, which may hold another night's by now.
    async fn check_stresses(&self) -> Result<()> {
        let origin = origin(&self.layout)?;
        let (store, hash) = match &self.job.stresses {
            Some(store) => (store, self.job.stresses_hash),
            // Every read of a sealed store has been checked already.
            None => (&origin.store, Stresses::hash_at_load(origin).filter(|_| !origin.is_sealed)),
        };
        let Some(hash) = hash else { return Ok(()) };
        if Stresses::hash(&self.rows.client.compare_copies(&self.layout, store).await?) != hash {
            return Err(Error::conflict(format!(
                "the recharge or the wells in {store} have changed since job {} took them; \
                 put them back to read its budget",
                self.job.id
            )));
        }
        Ok(())
    }

    pub(crate) async fn block_budget(&self, assembly: Arc<Assembly>, block: BlockId) -> Result<Budget> {
        let (heads, rhs) = tokio::try_join!(self.values.bytes(block), self.rhs.bytes(block))?;
        let past = if let Some(past) = &self.past { Slab::<f64>::from_bytes(past.bytes(block).await?) } else { None };
        let (pinned, job) = (self.rows.pinned().blob(block).hash, self.job.id);
        let budget = move |window: Window| {
            let vectors = Slab::<f64>::from_bytes(heads).zip(Slab::<f64>::from_bytes(rhs));
            let rows = window.stored()?.rows;
            let (heads, rhs) = vectors.filter(|_| Hash::of(&rows) == pinned).ok_or_else(|| {
                Error::conflict(format!(
                    "job {job} has other coefficients than its store: they were edited, or it has changed"
                ))
            })?;
            let rhs = past.map_or(Ok(rhs.clone()), |past| rhs_of_step(&rows, &rhs, &past))?;
            Ok(window.budget(&heads, &rhs)?)
        };
        assembly.with_window(block, budget).await
    }

    /// To be called where the store can be read.
    pub(crate) async fn heads(&self, selection: Selection) -> Result<Heads> {
        let origin = origin(&self.layout)?;
        let aquifer = open(&origin.store).await?;
        if !aquifer.has_grid_of(origin) {
            return Err(Error::conflict("the model's grid has changed since it was loaded"));
        }
        let windows = selection.windows(&aquifer)?;
        let span = |range: &std::ops::Range<u32>| Some(Span::Between(range.start.into(), range.end.into()));
        let zone = |[rows, columns, layers]: &[_; 3]| Zone {
            row: span(rows),
            column: span(columns),
            layer: span(layers),
            unknown: None,
        };
        let head = self.zones_where_active(&Vec::from_iter(windows.iter().map(zone))).await?;
        let mut heads = Heads { head, ..Heads::default() };
        for window in windows {
            let coordinates = [&aquifer.y.centres, &aquifer.x.centres, &aquifer.layers];
            for ((found, all), range) in
                [&mut heads.y, &mut heads.x, &mut heads.layer].into_iter().zip(coordinates).zip(window)
            {
                found.extend(&all[range.start as usize..range.end as usize]);
            }
        }
        Ok(heads)
    }
}
