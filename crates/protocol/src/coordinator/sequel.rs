//! Letting the blocks begin the next time step while the last is still being tallied, stored and committed.
//!
//! A snapshot that is expected to certify a step names its *sequel*: the run that the next step will have if it does. Each
//! worker [begins that](crate::host) as soon as its blocks are frozen. Nothing is promised by this. The next step gets its
//! past, and its own snapshots, only once the last has its certificate. If the snapshot fails instead, the workers cannot
//! go back, so the step is given a new run from the vector that failed.

use freewheel_strategy::Subject;

use super::Coordinator;
use crate::{
    JobId, JobOptions, Membership, RunId, Time,
    notice::{Aim, Sequel},
};

impl Coordinator {
    /// Gives a sequel to the snapshot that has just been called, if it should have one. A job takes that chance only once.
    pub(super) fn offer_sequel(&mut self, id: JobId) -> Option<()> {
        let (run, job) = (self.runs.get(&id).filter(|run| run.job.sequel_of.is_none())?, self.job(id)?);
        // The workers may have left an earlier coordinator's run for its sequel, which would be taken for this one.
        let snapshot = run.snapshot.as_ref().filter(|_| run.order.run.0 >= self.first_number)?.order;
        let Membership { series, index } = job.member?;
        let next = self.member_job(Membership { series, index: index + 1 }).filter(|next| next.awaits_predecessor())?;
        // Any other tolerance takes further runs, or a snapshot of the guess.
        let is_plain = |JobOptions { tolerance, .. }| tolerance.max_error.is_none() && tolerance.reduction == 0.0;
        let is_last = snapshot.is_pressing && snapshot.subject == Subject::Iterate && run.order.aim == Aim::Solution;
        let keeps_set_up = (next.model, next.method, None) == (run.order.model, run.order.method, run.order.polishes)
            && next.matrix() == run.order.matrix;
        if !(is_last && keeps_set_up && run.order.halvings == 0 && is_plain(job.options) && is_plain(next.options)) {
            return None;
        }
        let (job, rhs) = (next.id, next.rhs.id);
        let sequel = Sequel { job, run: RunId(self.ledger.take_number()), rhs };
        let run = self.runs.get_mut(&id)?;
        (run.snapshot.as_mut()?.order.sequel, run.job.sequel_of) = (Some(sequel), Some(run.order.run));
        self.tracks.foretell(run.order.followed_by(sequel, snapshot.number));
        Some(())
    }

    /// Starts a job's run again if workers may have left it for a sequel that is not to be. Returns whether it did.
    pub(super) fn recall_from_sequel(&mut self, now: Time, id: JobId) -> bool {
        let Some(run) = self.runs.get_mut(&id) else { return false };
        let is_pending = run.snapshot.as_ref().is_some_and(|snapshot| snapshot.order.sequel.is_some());
        // An earlier coordinator's sequel is known only from what the workers say.
        let is_stranded = !is_pending && (run.job.sequel_of == Some(run.order.run) || run.progress.is_abandoned);
        if is_stranded {
            run.note(now, "went back to what was stored, since workers had moved on too soon".into());
            self.steer(now, id, |strategy| strategy.restart(false));
        }
        is_stranded
    }
}
