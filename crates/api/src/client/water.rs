//! Reading a layered model's result in a hydrologist's terms: heads with their coordinates, the water budget, and the wells that fell short.

use freewheel_model::{Span, Zone, groundwater::Budget};
use futures::{StreamExt, TryStreamExt, stream};

use super::{
    Call, Client, Progress, Reader,
    assembly::{origin, reopen_grid},
    transport::parse,
};
use crate::{
    Result,
    json::{BlockBudget, BlockShortfall, Heads, Job, Selection, Shortfall, Which},
};

/// Each takes a round trip and a few milliseconds, so only the client's sockets limit this.
const PARTS_AT_ONCE: usize = 256;
/// Keeps a request well within what a worker accepts.
const WELLS_AT_ONCE: usize = 50_000;

impl Client {
    /// The wells of a job's result that got less than they asked for, if there are any.
    pub async fn shortfall_of(&self, job: &Job) -> Result<Option<Shortfall>> {
        if !job.certified || job.failing_cells() == Some(0) && job.inactive_wells.is_none() {
            return Ok(None);
        }
        let shortfall = self.reader(job.id, Which::default()).await?.shortfall(Shortfall::MOST_LISTED).await?;
        Ok(Some(shortfall).filter(|it| it.count > 0))
    }

    pub async fn heads(&self, job: u64, selection: &Selection) -> Result<Heads> {
        let ask = |selection: &Selection| self.ask(Call::post(format!("/v1/jobs/{job}/heads"), selection).slow());
        if selection.wells.is_empty() {
            return ask(selection).await;
        }
        let mut all = Heads::default();
        for wells in selection.wells.chunks(WELLS_AT_ONCE) {
            let Heads { y, x, layer, head } = ask(&Selection { wells: wells.into(), ..*selection }).await?;
            all.y.extend(y);
            all.x.extend(x);
            all.layer.extend(layer);
            all.head.extend(head);
        }
        Ok(all)
    }
}

impl Reader {
    /// Each block's part is summed where it lies, from what is stored with it. The model's store is not read.
    pub async fn budget(&self, progress: &Progress) -> Result<Budget> {
        origin(&self.layout)?;
        let part = async |block| -> Result<Budget> {
            let [rows, rhs, heads] = [&self.rows, &self.rhs, &self.values].map(|it| it.pinned().blob(block));
            let past = self.past.as_ref().map(|past| past.pinned().blob(block));
            let call = Call::post(
                "/v1/budgets",
                &BlockBudget { model: self.model, rows, rhs, heads, past, face_rule: self.face_rule },
            )
            .slow();
            self.rows.ask_home_first(block, &call, |bytes| parse(&bytes).ok()).await
        };
        let parts: Vec<_> = self.layout.block_ids().map(part).collect();
        // In order, so that the sums are the same to the bit each time.
        let (mut parts, mut budget, mut done) = (stream::iter(parts).buffered(PARTS_AT_ONCE), Budget::default(), 0);
        while let Some(part) = parts.try_next().await? {
            budget.merge(part);
            done += 1;
            progress.0(done, self.layout.blocks.len());
        }
        Ok(budget)
    }

    /// Lists at most so many. Each block's are found where it lies, so only they travel.
    pub async fn shortfall(&self, most: usize) -> Result<Shortfall> {
        let part = async |block| -> Result<Shortfall> {
            let [rows, rhs, heads] = [&self.rows, &self.rhs, &self.values].map(|it| it.pinned().blob(block));
            let call =
                Call::post("/v1/shortfalls", &BlockShortfall { model: self.model, rows, rhs, heads, most }).slow();
            self.rows.ask_home_first(block, &call, |bytes| parse(&bytes).ok()).await
        };
        let can_dry =
            self.layout.is_water_balance() && self.layout.nonlinear.is_some() && self.job.failing_cells() != Some(0);
        let parts: Vec<_> = self.layout.block_ids().filter(|_| can_dry).map(part).collect();
        let inactive = self.inactive_wells.as_ref().map(|wells| Shortfall::of_inactive(wells, self.layout.grid));
        let (mut parts, mut all) = (stream::iter(parts).buffered(PARTS_AT_ONCE), inactive.unwrap_or_default());
        while let Some(part) = parts.try_next().await? {
            all.merge(part);
            if all.wells.len() / 2 > most {
                all = all.listing(most);
            }
        }
        Ok(all.listing(most))
    }

    /// To be called where the store can be read.
    pub(crate) async fn heads(&self, selection: Selection) -> Result<Heads> {
        let aquifer = reopen_grid(origin(&self.layout)?).await?;
        let windows = selection.windows(&aquifer)?;
        let span = |range: &std::ops::Range<u32>| Some(Span::Between(range.start.into(), range.end.into()));
        let zone = |[rows, columns, layers]: &[_; 3]| Zone {
            row: span(rows),
            column: span(columns),
            layer: span(layers),
            unknown: None,
        };
        let head = self.zones(&Vec::from_iter(windows.iter().map(zone))).await?;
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
