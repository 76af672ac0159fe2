//! Calling a snapshot when one is due, and settling its terms. A mistake here costs time, but cannot make a result wrong.

use std::time::Duration;

use freewheel_certificate::{Criterion, Norm, Tolerance};
use freewheel_strategy::Purpose;

use super::{Coordinator, run::Run, sites::Sites, snapshot::Snapshot};
use crate::{
    JobId, Time,
    notice::{Aim, SnapshotOrder, Subject},
};

/// Once a method has failed, a verdict on the next is worth more of the workers' time.
const TROUBLED_STATUS_SHARE: f64 = 0.06;
/// Allowed for the tiers to reach an accord, besides a few crossings and sweeps.
const ACCORD_S: f64 = 0.3;

impl Coordinator {
    pub(super) fn call_snapshot(&mut self, now: Time, id: JobId, sites: &Sites) -> Option<()> {
        let (criterion, options, is_draft) =
            (self.criterion(id)?, self.job(id)?.options, self.drafts.jobs.contains_key(&id));
        let run =
            self.runs.get_mut(&id).filter(|run| run.all_have_swept() && sites.unreachable(&run.layout).is_none())?;
        let subject = run.job.strategy.subject();
        let round_trip = sites.longest_round_trip(&run.layout);
        // From the call until the blocks have frozen.
        let lead_s = round_trip.as_secs_f64() + run.progress.sweep_s / 2.0;
        let target = run.job.strategy.target();
        run.timing.equilibrated_limit = run.equilibrated_limit(options.tolerance);
        if target.is_known && run.order.method.lets_blocks_rest() {
            let limit = if run.job.strategy.lets_blocks_rest() { target.norm } else { 0.0 };
            run.timing.aim_at(limit, run.layout.active());
        }
        let status_share =
            run.timing.named_share(now, &options).or(run.job.strategy.is_in_doubt().then_some(TROUBLED_STATUS_SHARE));
        let checkpoint_interval = checkpoint_interval(self.checkpoint_interval, options.time_limit_s);
        let due = run.timing.purpose(now, &run.progress, target.norm, lead_s, status_share, checkpoint_interval);
        let is_last_chance = options.time_limit_s.filter(|_| status_share != Some(0.0)).is_some_and(|limit| {
            run.timing.is_last_chance(now, &run.progress, lead_s, run.seconds_left(now, limit), limit)
        });
        let purpose = match (subject, due) {
            (Subject::Guess | Subject::Centre | Subject::Matrix, _) => Purpose::Status,
            _ if run.job.strategy.has_stepped() => Purpose::Finish,
            (_, Some(Purpose::Finish)) if !target.is_known => Purpose::Status,
            (_, None | Some(Purpose::Status)) if is_last_chance || run.job.strategy.wants_checkpoint() => {
                Purpose::Checkpoint
            }
            (_, due) => due?,
        };
        if !run.has_room_for(purpose, criterion) || is_draft && purpose != Purpose::Finish {
            return None;
        }

        let is_of_iterate = subject == Subject::Iterate;
        if is_of_iterate {
            run.timing.handle_call(now, purpose, lead_s);
            run.job.strategy.handle_call(purpose);
        }
        let is_wanted = purpose != Purpose::Status || options.audit || run.job.strategy.is_worried();
        let order = SnapshotOrder {
            number: self.ledger.take_snapshot_number(run.order.summing.is_some()),
            keep: is_of_iterate && is_wanted,
            noise: if is_of_iterate { run.noise(options.tolerance, target.norm) } else { 0.0 },
            is_pressing: purpose == Purpose::Finish && run.timing.is_confident() && !run.is_linearised(),
            patience: 2 * round_trip + Duration::from_secs_f64(ACCORD_S + (2.0 * run.progress.sweep_s).min(5.0)),
            subject,
        };
        tracing::debug!(target: "timeline", "called {} for {purpose:?}", order.number);
        let heard_everywhere = now + round_trip / 2;
        run.snapshot =
            Some(Snapshot { order, heard_everywhere, is_doubtful: false, purpose, called_at: now, tallied: None });
        Some(())
    }
}

/// A job that runs out of time should have a recent vector to offer.
fn checkpoint_interval(usual: Duration, time_limit_s: Option<f64>) -> Duration {
    let share_of_limit = time_limit_s.and_then(|limit| Duration::try_from_secs_f64(limit / 4.0).ok());
    share_of_limit.map_or(usual, |share| share.min(usual))
}

impl Run {
    /// There is one snapshot at a time. One that is expected to pass replaces one that is not, unless that one has
    /// passed after all.
    fn has_room_for(&self, purpose: Purpose, criterion: Criterion) -> bool {
        let Some(snapshot) = &self.snapshot else { return true };
        let passes = |residual| self.order.aim != Aim::Solution || criterion.certify(residual).is_some();
        let has_passed = snapshot.tallied.as_ref().is_some_and(|tallied| passes(tallied.sighting.residual));
        purpose == Purpose::Finish && snapshot.purpose != Purpose::Finish && !has_passed
    }

    pub(super) fn equilibrated_limit(&self, tolerance: Tolerance) -> f64 {
        let sizes = self.progress.equilibrated;
        let [flows, rhs, rounding] =
            [self.progress.scale_squared, sizes.rhs_squared, sizes.rounding_squared].map(f64::sqrt);
        if self.order.aim == Aim::Solution { tolerance.equilibrated_limit(flows, rhs, rounding) } else { f64::INFINITY }
    }

    /// What trimming may add to each row's residual. Its effect is known only on the 2-norm of a symmetric system.
    pub(super) fn noise(&self, tolerance: Tolerance, limit: f64) -> f64 {
        let is_plain = self.order.aim == Aim::Solution && tolerance.norm == Norm::Two && tolerance.max_error.is_none();
        // To round up the head of a dry cell would wet it, and still water would be uneven.
        let is_known = is_plain
            && self.order.levelling.is_none()
            && self.layout.symmetric
            && !self.job.strategy.awaits_small_rows();
        if is_known { self.timing.noise(limit) / (self.layout.active() as f64).sqrt() } else { 0.0 }
    }
}
