//! Recomputing a residual, the bound that fences give and the survey of free levels, from what is stored. Blocks are checked where they lie, and only their borders travel.

use std::collections::BTreeMap;

use axum::http::Method;
use bytes::Bytes;
use freewheel_certificate::{Clearance, Enclosure, Equations, Fence, Residual, Side, Tally, Territory};
use freewheel_iteration::Repetition;
use freewheel_model::{BlockId, Hash, kind::groundwater::FaceRule};
use freewheel_strategy::scales_of_survey;
use futures::{StreamExt, stream};

use super::{Call, Progress, Reader, blocks_at_once};
use crate::{
    Error, Result,
    json::{Check, Checked, Verification, Which},
};

type Borders = BTreeMap<BlockId, Bytes>;

impl Reader {
    pub async fn verify(&self, progress: &Progress) -> Result<Verification> {
        if self.stored.format != freewheel_node::FORMAT {
            return Err(Error::invalid(Check::OF_ANOTHER_BUILD));
        }
        let tally = self.tally(None, progress).await?;
        let rhs = self.rhs_hashes();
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
        let mut criterion = job.criterion();
        let mut is_bound_true = true;
        if self.stored.has_fences {
            let (below, above) =
                (self.clearance(Side::Below, progress).await?, self.clearance(Side::Above, progress).await?);
            let recorded = [criterion.error_bound(&residual), job.report.and_then(|report| report.error_bound)];
            criterion.enclosure = below.zip(above).and_then(|(below, above)| Enclosure::between(below, above));
            let proved = criterion.error_bound(&residual);
            is_bound_true = recorded.iter().all(|it| it.zip(proved).is_some_and(|(told, proved)| proved <= told));
        }
        let passes = !self.stored.certified || is_bound_true && criterion.certify(judged).is_some();
        // Only a solution shows which water is free, and only under the present laws.
        let is_solution =
            self.stored.face_rule == FaceRule::Capped && (self.stored.certified || criterion.certify(judged).is_some());
        let may_be_free = is_solution && self.layout.nonlinear.is_some() && residual.levels().may_be_free();
        let levels_confirmed = if may_be_free { Some(self.confirm_levels(&residual).await?) } else { None };
        let passes = passes && !(self.stored.confirms_levels && levels_confirmed == Some(false));
        Ok(Verification {
            job: job.id,
            snapshot,
            verified: agrees && passes && residual.vector_hash == self.hash(),
            residual: residual.into(),
            reported_relative_residual: Some(reported),
            limit: job.limit(&residual.into()),
            error_bound: criterion.error_bound(&residual),
            levels_confirmed,
        })
    }

    /// Whether the rule of free levels leaves every head where it is. Each block is asked again for as long as it has news.
    async fn confirm_levels(&self, residual: &Residual) -> Result<bool> {
        let (blocks, scales) = (self.layout.blocks.len(), scales_of_survey(residual));
        let mut repetition = Repetition::new(blocks);
        while let due = repetition.due()
            && !due.is_empty()
        {
            let turn = |(block, received)| {
                self.ask(Check { survey: Some((blocks as u32, scales, received)), ..self.check(block, None) })
            };
            let mut turns = stream::iter(Vec::from_iter(due.into_iter().map(turn))).buffer_unordered(blocks_at_once());
            while let Some(turn) = turns.next().await {
                let (from, Checked::Surveyed(sent, verdict)) = turn? else {
                    return Err(void("a block did not survey"));
                };
                repetition.take(from, (sent, verdict));
            }
        }
        Ok(repetition.is_confirmed())
    }

    fn rhs_hashes(&self) -> Vec<Hash> {
        Equations::rhs_hashes(&self.rhs.pinned().blocks, self.past.as_ref().map(|it| &*it.pinned().blocks))
    }

    /// What the vector that is kept as this result's fence proves, if it is one.
    async fn clearance(&self, side: Side, progress: &Progress) -> Result<Option<Clearance>> {
        let fence = self.rows.client.reader(self.job.id, Which { fence: Some(side), ..Which::default() }).await?;
        let tally = self.tally(Some((side, &fence)), progress).await?;
        let pinned = [&*self.rows.pinned().blocks, &self.rhs_hashes(), &self.values.pinned().blocks];
        Ok(tally.fence(&self.layout, Fence::found(side), pinned).map_err(void)?.1)
    }

    /// Of this vector, or of a fence beside it.
    ///
    /// Each block is asked twice: for the borders that it sends, and then, given its neighbours', for its tally.
    async fn tally(&self, fence: Option<(Side, &Self)>, progress: &Progress) -> Result<Tally> {
        let (blocks, mut done) = (self.layout.blocks.len(), 0);
        let (mut borders, mut tally) = (vec![Borders::new(); blocks], Tally::default());
        for with_borders in [false, true] {
            let given = std::mem::replace(&mut borders, vec![Borders::new(); blocks]);
            let mut given: Vec<_> = self.layout.block_ids().zip(given).collect();
            // Spreads the checks over sites and workers.
            given.sort_by_key(|(block, _)| block.0.reverse_bits());
            let checks: Vec<_> = given
                .into_iter()
                .map(|(block, it)| self.ask(Check { borders: with_borders.then_some(it), ..self.check(block, fence) }))
                .collect();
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
                    (_, Checked::Surveyed(..)) => return Err(void("a block did not tally")),
                }
                done += 1;
                progress.0(done / 2, blocks);
            }
        }
        Ok(tally)
    }

    fn check(&self, block: BlockId, fence: Option<(Side, &Self)>) -> Check {
        let (rows, rhs, values) =
            (self.rows.pinned().blob(block), self.rhs.pinned().blob(block), self.values.pinned().blob(block));
        let (values, centre) =
            fence.map_or((values, None), |(side, fence)| (fence.values.pinned().blob(block), Some((side, values))));
        let (territory, is_water_balance) = (Territory::of(&self.layout, block), self.layout.is_water_balance());
        let (past, face_rule) = (self.past.as_ref().map(|past| past.pinned().blob(block)), self.stored.face_rule);
        Check {
            territory,
            is_water_balance,
            face_rule,
            rows,
            rhs,
            past,
            values,
            borders: None,
            centre,
            resets_lone_cells: self.stored.resets_lone_cells,
            survey: None,
        }
    }

    async fn ask(&self, check: Check) -> Result<(BlockId, Checked)> {
        let (block, check) = (check.rows.block, postcard::to_stdvec(&check).expect("a check has a binary form"));
        let call = Call::new(Method::POST, "/v1/checks").bulk(check.into());
        Ok((block, self.rows.ask(block, &call, |bytes| postcard::from_bytes(&bytes).ok()).await?))
    }
}

fn void(why: impl std::fmt::Display) -> Error {
    Error::conflict(format!("the check is void: {why}"))
}
