//! Going through time steps without waiting to be told.
//!
//! A worker says when its blocks are *ready*: they are under their share of the tolerance. Once its lead has called the
//! step, it freezes them, takes those very values for the next step's past, and begins that. Tallies follow behind. To its
//! lead and the coordinator it stays in the run that was ordered, which is that of the first step yet to be committed.

use std::{collections::BTreeSet, sync::Arc};

use freewheel_model::BlockId;

use super::{Host, shelf::Shelf, troupe::Troupe};
use crate::{
    BlobName, SnapshotNumber, Time,
    notice::{Ample, Duty, MarchOrder, Progress, RunOrder, RunsByTrack},
    post::Mailbox,
};

/// After so many rounds a step is shown as it is. It may be at a floor that passes, and otherwise needs supervision.
const MOST_ROUNDS: u64 = 100;

/// This worker's part in a march.
pub(super) struct Marching {
    pub order: Arc<MarchOrder>,
    /// Those of the steps, for its own blocks.
    pub forcings: BTreeSet<BlobName>,
}

impl Host {
    pub fn hear_calls(&mut self, calls: &RunsByTrack) {
        for (track, &run) in calls {
            if let Some(troupe) = self.troupes.get_mut(track).filter(|it| it.called < run) {
                troupe.called = run;
                troupe.heed_call();
            }
        }
    }

    /// The time steps that need no more sweeps here.
    pub(super) fn ready_runs(&self) -> RunsByTrack {
        self.running().filter(|it| it.is_ready()).map(|it| (it.work.run.track, it.work.run.run)).collect()
    }
}

impl Troupe {
    /// The run that its lead has ordered.
    pub fn ordered(&self) -> RunOrder {
        self.ahead_of.unwrap_or(self.work.run)
    }

    /// The only snapshot of a march is that of the step which this worker is in, once that has been called.
    pub fn heed_call(&mut self) {
        let run = self.work.run.run;
        if self.march.is_some() || self.ahead_of.is_some() {
            self.work.snapshot =
                self.march.as_ref().filter(|_| run <= self.called).and_then(|it| it.order.snapshot_of(run));
        }
    }

    /// Whether a snapshot's values and its sums are to be stored, unless it is over.
    pub fn keeps(&self, snapshot: SnapshotNumber) -> Option<[bool; 2]> {
        let steps = self
            .march
            .iter()
            .flat_map(|it| &it.order.steps)
            .map(|step| (step.snapshot, [step.keep, step.ends_a_group]));
        let mut all = steps.chain(self.work.snapshot.map(|order| (order.number, [order.keep; 2])));
        all.find(|&(number, _)| number == snapshot).map(|(_, keep)| keep)
    }

    pub fn next_forcing(&self, block: BlockId) -> Option<BlobName> {
        let march = self.march.as_ref()?;
        let dataset = march.order.after(self.work.run.run)?.rhs;
        let first = BlobName { dataset, block, hash: Default::default() };
        march.forcings.range(first..).next().copied().filter(|name| (name.dataset, name.block) == (dataset, block))
    }

    fn is_ready(&self) -> bool {
        let (run, ample) = (self.work.run, self.work.ample);
        if !run.is_of_a_time_step() || self.residents.is_empty() {
            return false;
        } else if self.work.snapshot.is_some() {
            return true;
        }
        let (mut sum, mut rows) = (Progress::of(run.run), 0);
        for resident in self.residents.values() {
            // The next border would take the place of the last in the post, so that must have been used.
            let has_swept = resident.id.block().is_none() || resident.progress.blocks > 0 && !resident.owes_a_tally();
            if resident.progress.run != run.run || !has_swept {
                return false;
            }
            sum.include(&resident.progress);
            sum.residual_squared += resident.disturbance_squared();
            rows += resident.own_rows;
        }
        let share = Ample::SLACK.powi(2) * rows as f64;
        let is_under_its_share = sum.estimate_squared() < share * ample.residual_squared
            && !(sum.equilibrated.residual_squared > share * ample.equilibrated_squared);
        rows == 0 || is_under_its_share || sum.rounds > MOST_ROUNDS
    }

    /// Does nothing until there is a next step, and every unit here has done its part in freezing this one.
    pub fn go_ahead(&mut self, now: Time, mailbox: &mut Mailbox, shelf: &mut Shelf) -> Option<()> {
        let (run, snapshot) = (self.work.run, self.work.snapshot?);
        let next = *self.march.as_ref()?.order.after(run.run)?;
        let seeks_accord =
            self.snapshot_heard.is_none_or(|(it, at)| it != snapshot.number || now < at + snapshot.patience);
        let mut duties = Vec::new();
        for id in Vec::from_iter(self.residents.keys().copied()) {
            duties.push(match id.block() {
                Some(block) => {
                    let cut = self.residents[&id].cut.as_ref();
                    let cut = cut.filter(|cut| cut.snapshot == snapshot.number && !cut.owes_sums)?;
                    (Some(self.next_forcing(block)?.hash), [Some(cut.values.clone()?), cut.sums.clone()])
                }
                None if seeks_accord && !self.residents.get_mut(&id)?.seek_accord(snapshot.number) => return None,
                None => (None, [None, None]),
            });
        }
        for (resident, (rhs, blobs)) in self.residents.values_mut().zip(duties) {
            let [past, sums_before] = blobs.each_ref().map(|blob| blob.as_ref().map(|it| it.name));
            blobs.into_iter().flatten().for_each(|it| shelf.handle_loaded(it.name, it.bytes));
            let duty = Duty { late: false, rhs, past, sums_before, guess: past, centre: None, ..resident.duty };
            resident.renew(duty, mailbox);
        }
        (self.ahead_of, self.work.run) = (Some(self.ordered()), run.followed_by(next, snapshot.number));
        self.effort = Progress::of(next.run);
        self.heed_call();
        tracing::debug!(target: "timeline", "went ahead");
        Some(())
    }

    /// Whether it has gone on from this run. Any that is ordered in place of a march has a higher number than all its steps.
    pub fn has_left(&self, RunOrder { setup, run, .. }: RunOrder) -> bool {
        self.ahead_of.is_some() && setup == self.work.run.setup && run < self.work.run.run
    }
}
