//! Reading a layered model's result in a hydrologist's terms: the water budget, and the wells that fell short.

use freewheel_layered::Account;
use freewheel_model::BlockId;
use futures::{StreamExt, TryStreamExt, stream};

use super::{Call, Client, Progress, Reader, assembly::origin, transport::parse};
use crate::{
    Result,
    json::{BlockBudget, BlockShortfall, Budget, Job, Shortfall, Which},
};

/// Each takes a round trip and a few milliseconds, so only the client's sockets limit this.
const PARTS_AT_ONCE: usize = 256;

impl Client {
    /// The wells of a job's result that got less than they asked for, if there are any.
    pub async fn shortfall_of(&self, job: &Job) -> Result<Option<Shortfall>> {
        if !job.certified || job.failing_cells() == Some(0) && job.inactive_wells.is_none() {
            return Ok(None);
        }
        let shortfall = self.reader(job.id, Which::default()).await?.shortfall(Shortfall::MOST_LISTED).await?;
        Ok(Some(shortfall).filter(|it| it.count > 0))
    }
}

impl Reader {
    /// Each block's part is summed where it lies, from what is stored with it. The model's store is not read.
    pub async fn budget(&self, progress: &Progress) -> Result<Budget> {
        origin(&self.layout)?;
        let part = async |block| -> Result<Account> {
            let call = Call::post("/v1/budgets", &self.stored(block)).slow();
            self.rows.ask_home_first(block, &call, |bytes| parse(&bytes).ok()).await
        };
        let parts: Vec<_> = self.layout.block_ids().map(part).collect();
        // In order, so that the sums are the same to the bit each time.
        let (mut parts, mut budget, mut done) = (stream::iter(parts).buffered(PARTS_AT_ONCE), Account::default(), 0);
        while let Some(part) = parts.try_next().await? {
            budget.merge(part);
            done += 1;
            progress.0(done, self.layout.blocks.len());
        }
        Ok(Budget::of(budget, &self.layout.legend))
    }

    pub fn stored(&self, block: BlockId) -> BlockBudget {
        let [rows, rhs, heads] = [&self.rows, &self.rhs, &self.values].map(|it| it.pinned().blob(block));
        let past = self.past.as_ref().map(|past| past.pinned().blob(block));
        let sums = self.stored.sums.as_ref().filter(|it| block.index() < it.blocks.len()).map(|it| it.blob(block));
        BlockBudget { model: self.model, rows, rhs, heads, past, sums, face_rule: self.stored.face_rule }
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
        let inactive = self.stored.inactive_wells.as_ref().map(|wells| Shortfall::of_inactive(wells, &self.layout));
        let (mut parts, mut all) = (stream::iter(parts).buffered(PARTS_AT_ONCE), inactive.unwrap_or_default());
        while let Some(part) = parts.try_next().await? {
            all.merge(part);
            if all.wells.len() / 2 > most {
                all = all.listing(most);
            }
        }
        Ok(all.listing(most))
    }
}
