//! Judging the time steps that were certified and never stored, by the values that the workers were seen to freeze.

use std::collections::BTreeMap;

use bytes::Bytes;
use freewheel_model::BlockId;
use freewheel_protocol::{JobRecord, Membership, SnapshotNumber};

use super::{Auditor, Breach, Promise, require, residual::Equations};

/// The first that each block froze, since the last step that was stored.
pub(super) type FrozenValues = BTreeMap<SnapshotNumber, BTreeMap<BlockId, Bytes>>;

impl Auditor {
    pub(super) fn note_frozen(&mut self, snapshot: SnapshotNumber, block: BlockId, values: Bytes) {
        if !self.catalog.series.is_empty() {
            self.frozen.entry(snapshot).or_default().entry(block).or_insert(values);
        }
    }

    /// Goes through the steps that were committed with this one. They are the last snapshots up to its past.
    pub(super) fn judge_steps_before(&mut self, job: &JobRecord) -> Result<(), Breach> {
        let (Some(Membership { series, index }), Some(past), Some(_)) = (job.member, job.past(), job.result) else {
            return Ok(());
        };
        let record = self.catalog.series[&series].clone();
        let is_unseen =
            |&earlier: &u32| record.spec.is_chain && !self.certified_members.contains_key(&(series, earlier));
        let unseen = Vec::from_iter((0..index).rev().take_while(is_unseen));
        let later = self.frozen.split_off(&SnapshotNumber(past.id.0 + 1));
        let frozen = std::mem::replace(&mut self.frozen, later);
        require!(Certified, frozen.len() >= unseen.len(), "steps {unseen:?} passed, and were not all solved");

        for (index, blocks) in Vec::from_iter(unseen.into_iter().zip(frozen.into_values().rev())).into_iter().rev() {
            let member = record.member(index).filter(|it| it.is_certified() && it.is_deleted);
            let member = member.ok_or_else(|| Promise::Durable.broken(format!("step {index} was left out")))?;
            let is_wanted = match record.spec.conduct.as_ref().map(|conduct| &conduct.keep) {
                Some(freewheel_protocol::Keep::Steps(kept)) => kept.contains(&index),
                _ => true,
            };
            require!(Durable, !is_wanted, "step {index} was to be kept, and was never stored");
            let keys = (0..=record.spec.attempt).rev().map(|attempt| Membership { series, index }.key(attempt));
            let order = keys.into_iter().find_map(|key| self.order_with_key(&key)).expect("it was made or foreseen");
            let order = self.with_its_past(&order);
            let x = Equations::of(&order).gather(&Vec::from_iter(blocks.into_values()));
            self.judge_tolerance(member.job, &x, &order)?;
            self.results.insert(member.job, x);
            self.certified_members.insert((series, index), member.job);
            self.count("steps certified and never stored");
        }
        Ok(())
    }
}
