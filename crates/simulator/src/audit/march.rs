//! Judging the time steps that were certified and never stored, by the values that the workers were seen to freeze.

use std::{collections::BTreeMap, rc::Rc};

use bytes::Bytes;
use freewheel_model::{
    BlockId, Slab,
    statistics::{Statistic, Sums},
};
use freewheel_protocol::{JobRecord, Membership, SnapshotNumber};

use super::{Auditor, Breach, Promise, require, residual::Equations};
use crate::{Order, world::World};

/// The first that each block froze, since the last step that was stored.
pub(super) type FrozenValues = BTreeMap<SnapshotNumber, BTreeMap<BlockId, Bytes>>;

impl Auditor {
    pub(super) fn note_frozen(&mut self, snapshot: SnapshotNumber, block: BlockId, values: Bytes) {
        if !self.catalog.series.is_empty() {
            self.frozen.entry(snapshot).or_default().entry(block).or_insert(values);
        }
    }

    /// A step's sums are those of its interval's certified steps, each once.
    pub(super) fn judge_statistics(&mut self, job: &JobRecord, world: &World) -> Result<(), Breach> {
        let order = self.order_of(job);
        let (Some(weight), Some(Membership { series, index }), Some(_)) = (order.weight, job.member, job.result) else {
            return Ok(());
        };
        let blobs = job.sums().and_then(|sums| self.fetch(sums.id, world));
        let blobs = blobs.ok_or_else(|| Promise::Durable.broken(format!("no disk has the sums of job {}", job.id)))?;
        job.sums().map_or(Ok(()), |sums| self.judge_stored(sums, self.orders[&job.key].1, world))?;
        let steps = (0..=index).rev().map(|index| {
            let weight = self.order_at(Membership { series, index }).weight.expect("all steps have one");
            (weight, &self.results[&self.certified_members[&(series, index)]])
        });
        let steps = Vec::from_iter(steps.take_while(|(its, _)| its.interval == weight.interval));
        let total: f64 = steps.iter().map(|(weight, _)| weight.duration).sum();
        let [means, lowest] = [Statistic::Mean, Statistic::Lowest].map(|statistic| {
            let of = |blob: &Bytes| Slab::from(Sums::from_bytes(blob.clone()).expect("it is sound").of(statistic));
            Equations::of(&order).gather(&Vec::from_iter(blobs.iter().map(|blob| of(blob).bytes().clone())))
        });
        for (row, (found, least)) in means.into_iter().zip(lowest).enumerate().filter(|(_, (it, _))| !it.is_nan()) {
            let mean = steps.iter().map(|(weight, x)| weight.duration * x[row]).sum::<f64>() / total;
            let size = steps.iter().map(|(_, x)| x[row].abs()).fold(0.0, f64::max);
            let is_right = (found - mean).abs() <= 1e-13 * size
                && least == steps.iter().map(|(_, x)| x[row]).fold(f64::INFINITY, f64::min);
            require!(Certified, is_right, "step {index} has a mean of {found} in row {row}, and not {mean}");
        }
        self.count("statistics checked");
        Ok(())
    }

    fn order_at(&self, place: Membership) -> Rc<Order> {
        let mut attempts = (0..=self.catalog.series[&place.series].spec.attempt).rev();
        attempts.find_map(|attempt| self.order_with_key(&place.key(attempt))).expect("it was made or foreseen")
    }

    /// Goes through the steps that were committed with this one. They are the last snapshots up to its past.
    pub(super) fn judge_steps_before(&mut self, job: &JobRecord, world: &World) -> Result<(), Breach> {
        let (Some(Membership { series, index }), Some(past), Some(_)) = (job.member, job.past(), job.result) else {
            return Ok(());
        };
        let record = self.catalog.series[&series].clone();
        let is_unseen =
            |&earlier: &u32| record.spec.is_chain && !self.certified_members.contains_key(&(series, earlier));
        let unseen = Vec::from_iter((0..index).rev().take_while(is_unseen));
        if let Some(&index) = unseen.first() {
            self.judge_stored(past, self.orders[&self.order_at(Membership { series, index }).key].1, world)?;
        }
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
            let order = self.with_its_past(&self.order_at(Membership { series, index }));
            let x = Equations::of(&order).gather(&Vec::from_iter(blocks.into_values()));
            self.judge_tolerance(member.job, &x, &order)?;
            self.results.insert(member.job, x);
            self.certified_members.insert((series, index), member.job);
            self.count("steps certified and never stored");
        }
        Ok(())
    }
}
