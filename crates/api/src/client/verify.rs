//! Recomputing a residual from what is stored. Blocks are checked where they lie, and only their borders travel.

use std::collections::BTreeMap;

use axum::http::Method;
use bytes::Bytes;
use freewheel_certificate::{Equations, Tally, Territory};
use freewheel_model::BlockId;
use futures::{StreamExt, stream};

use super::{Call, Progress, Reader, blocks_at_once};
use crate::{
    Error, Result,
    json::{Check, Checked, Verification},
};

type Borders = BTreeMap<BlockId, Bytes>;

impl Reader {
    pub async fn verify(&self, progress: &Progress) -> Result<Verification> {
        let tally = self.tally(progress).await?;
        let rhs = Equations::rhs_hashes(&self.rhs.pinned().blocks, self.past.as_ref().map(|it| &*it.pinned().blocks));
        let residual = tally.residual(&self.layout, &self.rows.pinned().blocks, &rhs).map_err(void)?;
        if !residual.is_finite() {
            return Err(void("the residual is not finite"));
        }
        let (job, snapshot) = (&self.job, self.snapshot());
        let latest = job.report.map(|report| (report.snapshot, report.residual.relative_residual));
        let mut reports = job.history.iter().map(|it| (it.snapshot, it.relative_residual)).chain(latest);
        let reported = reports.find(|&(number, _)| number == snapshot).map(|(_, relative)| relative);
        let unreported = || void(format_args!("job {} has kept no report of snapshot {snapshot} to compare", job.id));
        let reported = reported.ok_or_else(unreported)?;
        // Each block's sums are the same to the bit, but they may be merged in another order.
        let agrees = (residual.relative() - reported).abs() <= 1e-9 * reported;
        // A result is held to the rule that certified it.
        let mut judged = residual.excusing_gaps();
        judged.equilibrated.take_if(|_| job.report.is_some_and(|it| it.residual.equilibrated_residual.is_none()));
        let passes = !self.certified || job.criterion().certify(judged).is_some();
        Ok(Verification {
            job: job.id,
            snapshot,
            verified: agrees && passes && residual.vector_hash == self.hash(),
            residual: residual.into(),
            reported_relative_residual: Some(reported),
            limit: job.limit(&residual.into()),
            error_bound: job.criterion().error_bound(&residual),
        })
    }

    /// Each block is asked twice: for the borders that it sends, and then, given its neighbours', for its tally.
    async fn tally(&self, progress: &Progress) -> Result<Tally> {
        let (blocks, mut done) = (self.layout.blocks.len(), 0);
        let (mut borders, mut tally) = (vec![Borders::new(); blocks], Tally::default());
        for with_borders in [false, true] {
            let given = std::mem::replace(&mut borders, vec![Borders::new(); blocks]);
            let mut given: Vec<_> = self.layout.block_ids().zip(given).collect();
            // Spreads the checks over sites and workers.
            given.sort_by_key(|(block, _)| block.0.reverse_bits());
            let checks: Vec<_> =
                given.into_iter().map(|(block, it)| self.check(block, with_borders.then_some(it))).collect();
            let mut checks = stream::iter(checks).buffer_unordered(blocks_at_once());
            while let Some(checked) = checks.next().await {
                match checked? {
                    (from, Checked::Borders(sent)) => {
                        for (to, border) in sent {
                            let received = borders.get_mut(to.index()).ok_or_else(|| void("a border has no block"))?;
                            received.insert(from, border);
                        }
                    }
                    (_, Checked::Tally(part)) => tally.merge(&part).map_err(void)?,
                }
                done += 1;
                progress.0(done / 2, blocks);
            }
        }
        Ok(tally)
    }

    async fn check(&self, block: BlockId, borders: Option<Borders>) -> Result<(BlockId, Checked)> {
        let (rows, rhs, values) =
            (self.rows.pinned().blob(block), self.rhs.pinned().blob(block), self.values.pinned().blob(block));
        let (territory, is_water_balance) = (Territory::of(&self.layout, block), self.layout.is_water_balance());
        let (past, face_rule) = (self.past.as_ref().map(|past| past.pinned().blob(block)), self.face_rule);
        let check =
            postcard::to_stdvec(&Check { territory, is_water_balance, face_rule, rows, rhs, past, values, borders })
                .expect("a check has a binary form");
        let call = Call::new(Method::POST, "/v1/checks").bulk(check.into());
        Ok((block, self.rows.ask(block, &call, |bytes| postcard::from_bytes(&bytes).ok()).await?))
    }
}

fn void(why: impl std::fmt::Display) -> Error {
    Error::conflict(format!("the check is void: {why}"))
}
