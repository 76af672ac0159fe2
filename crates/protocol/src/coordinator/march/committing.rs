//! Committing a group of steps in one write, once its last heads and those before them are stored.

use super::{Passed, Step};
use crate::{
    JobId, JobState, Member, Report, Time,
    coordinator::{Coordinator, sites::Sites},
};

impl Coordinator {
    /// Returns the job that has taken over the run, if a group has been committed and the march goes on.
    pub(super) fn commit_group(&mut self, now: Time, id: JobId, sites: &Sites) -> Option<JobId> {
        let run = self.runs.get(&id).filter(|_| self.ledger.has_room_for_manifests())?;
        let steps = &run.march.as_ref()?.steps;
        let at = steps.iter().position(|step| step.order.ends_a_group)?;
        let receipts = |Step { order, passed, .. }: &Step| {
            Some(passed.as_ref()?.frozen.clone()).filter(|it| sites.have_stored(&run.layout, order.snapshot.into(), it))
        };
        let result = receipts(&steps[at])?;
        let past = if at > 0 { Some(receipts(&steps[at - 1])?) } else { None };
        let (of_sums, sums) = (steps[at].order.snapshot.sums(), steps[at].passed.as_ref()?.sums.clone());
        sums.iter().all(|sums| sites.have_stored(&run.layout, of_sums, sums)).then_some(())?;

        // Any events belong to the first step.
        self.edit_running_job(now, id);
        let mut run = self.runs.remove(&id)?;
        let mut march = run.march.take()?;
        let mut group = Vec::from_iter(march.steps.drain(..=at));
        let last = group.pop()?;
        let past = group
            .last()
            .zip(past)
            .map(|(step, past)| (step.record.id, self.ledger.pin(step.order.snapshot.into(), past)));
        self.pass_over(&group);
        let (ended, snapshot) = (last.record.id, last.order.snapshot);
        let result = self.ledger.pin(snapshot.into(), result);
        self.record_step(&last);
        let Passed { certificate, took, sweeps, .. } = last.passed?;
        let (residual, took_s) = (certificate.residual, took.as_secs_f64());
        let job = self.ledger.edit_job(ended)?;
        if let Some((before, past)) = past {
            (job.from_job, job.guess) = (Some(before), Some(past));
        }
        let (error_bound, detection_share) = (certificate.criterion.error_bound(&residual), run.detection_share());
        let (called_s, tallied_s, stored_s) = (took_s, took_s, Some(took_s));
        job.add_report(
            Report { snapshot, residual, error_bound, called_s, tallied_s, stored_s, sweeps, detection_share },
            None,
        );
        job.elapsed_s = took_s;
        let sums = sums.map(|sums| self.ledger.pin(of_sums, sums));
        self.record_certificate(ended, certificate, result, sums);
        self.note_outcome(ended);

        let next = march.steps.front_mut()?;
        self.record_step(next);
        next.is_recorded = true;
        let (id, order) = (next.record.id, run.order.followed_by(next.order, snapshot));
        self.link(id)?;
        self.tracks.order(now, order);
        self.start(now, id, order.track, sites);
        self.ledger.edit_job(id)?.state = JobState::Running;
        let successor = self.runs.get_mut(&id)?;
        (successor.march, successor.timing, successor.has_marched) = (Some(march), run.timing, true);
        successor.vigil.follow(run.vigil);
        Some(id)
    }

    fn record_step(&mut self, step: &Step) {
        if !step.is_recorded {
            self.admit_repeat(step.record.clone());
        }
    }

    /// Records as certified and deleted the steps that nobody wants.
    fn pass_over(&mut self, steps: &[Step]) {
        steps.iter().filter(|step| step.is_recorded).for_each(|step| self.ledger.delete_job(step.record.id));
        let Some(first) = steps.first().map(Step::place) else { return };
        let places = &mut self.edit_series(first.series).members[first.index as usize..];
        places
            .iter_mut()
            .zip(steps)
            .for_each(|(place, step)| *place = Some(Member { job: step.record.id, ..Member::SPARED }));
    }
}
