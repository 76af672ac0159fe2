//! Reading the tallies of a march, each against the values that passed in the step before.

use freewheel_certificate::Equations;

use super::{LONGEST_GROUP, MOST_FORCINGS_IN_A_GROUP, MOST_IN_A_GROUP, March, Passed, limit_of};
use crate::{
    JobId, Time,
    coordinator::{Coordinator, sites::Sites},
};

impl Coordinator {
    pub(super) fn judge_steps(&mut self, now: Time, id: JobId, sites: &Sites) {
        while self.judge_next_step(now, id, sites).is_some() {}
    }

    /// Returns `None` unless one more step has passed.
    fn judge_next_step(&mut self, now: Time, id: JobId, sites: &Sites) -> Option<()> {
        let (run, catalog) = (self.runs.get(&id)?, &self.ledger.wanted);
        let march = run.march.as_ref()?;
        let at = march.judged();
        let step = march.steps.get(at)?;
        let tallied = sites.tally(&run.layout, step.order.snapshot)?;

        let (job, manifests) = (&step.record, &catalog.manifests);
        let (past, sums_before) = match at.checked_sub(1) {
            Some(before) => march.steps[before].passed.as_ref().map(|it| (&it.frozen, it.sums.as_ref()))?,
            None => (&manifests[&catalog.jobs[&id].past()?.id], run.order.sums_before().map(|it| &manifests[&it])),
        };
        let rhs = Equations::rhs_hashes(&manifests[&job.rhs.id], Some(past));
        let residual = tallied.tally.residual(&run.layout, &manifests[&run.order.rows], &rhs);
        let sums = step.order.summing.map(|it| tallied.sums_after(it.before.and(sums_before)).ok_or(())).transpose();
        let (Ok(residual), Ok(sums)) = (residual, sums) else { return self.stop_march(now, id, None).and(None) };
        tracing::debug!(target: "timeline", "summed {} to {:.1e}", step.order.snapshot, residual.relative());
        let criterion = job.findings(&catalog.models[&job.model]).criterion(job.options.tolerance);
        let may_be_answer = !run.job.strategy.is_unlevelled(&residual)
            && catalog.flaw_of_early_rows(job.model, Some(&residual)).is_none();
        let nearness = criterion.demands(&residual).map(|it| it.size.computed / it.limit).fold(0.0, f64::max);
        let Some(certificate) = criterion.certify(residual).filter(|_| may_be_answer) else {
            return self.stop_march(now, id, Some(nearness)).and(None);
        };

        let (frozen, sweeps) = (
            tallied.tally.frozen().values().copied().collect(),
            tallied.sweeps as f64 / run.layout.blocks.len() as f64,
        );
        let (series, limit) = (step.place().series, limit_of(&certificate)?);
        self.marches_of(series)?.note_pass(residual.norm / limit);
        let run = self.runs.get_mut(&id)?;
        run.restart_clock(now);
        let march = run.march.as_mut()?;
        let took = now - std::mem::replace(&mut march.judged_at, now);
        march.steps[at].passed = Some(Passed { certificate, frozen, sums, took, sweeps });
        (march.limit, march.usual) = (limit, took.max(march.usual * 7 / 8));
        march.close_group_if_full(now, at);
        tracing::debug!(target: "timeline", "ended");
        Some(())
    }
}

impl March {
    fn close_group_if_full(&mut self, now: Time, last: usize) {
        let (most, began) = self.group;
        let earlier = self.steps.range(..last).rev().take_while(|step| !step.order.ends_a_group);
        let is_full = earlier.clone().count() + 1 >= most
            || earlier.filter(|step| step.is_recorded).count() + 1 >= MOST_FORCINGS_IN_A_GROUP
            || now >= began + LONGEST_GROUP;
        if is_full || self.steps[last].order.ends_a_group {
            self.end_group_at(last);
            self.group = (if is_full { MOST_IN_A_GROUP.min(2 * most) } else { most }, now);
        }
    }
}
