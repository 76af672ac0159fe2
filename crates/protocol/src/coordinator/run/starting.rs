//! Choosing the next job, and starting a run of it.

use std::{sync::Arc, time::Duration};

use freewheel_model::Layout;
use freewheel_strategy::{Stage, Strategy};

use super::{JobSoFar, Run};
use crate::{
    Dataset, JobId, JobState, RunId, SetupId, Time,
    coordinator::{
        Coordinator,
        sites::Sites,
        timing::Timing,
        vigil::{STUCK, Vigil},
    },
    notice::{Aim, Progress, RunOrder},
};

/// How long a new coordinator waits to hear whether a run is under way, before it starts one.
const HEARING: Duration = Duration::from_millis(1500);

impl Coordinator {
    /// Jobs run in order. One that is not yet acknowledged may start meanwhile, if nothing else is waiting.
    pub(super) fn next_job(&self, sites: &Sites) -> Option<JobId> {
        let current = self.run.as_ref().map(|run| run.order.job);
        let recorded =
            self.ledger.wanted.jobs.values().filter(|job| !job.state.has_ended() && !job.awaits_predecessor());
        let first = recorded.min_by_key(|job| (job.state == JobState::Queued && Some(job.id) != current, job.id));
        first.map(|job| job.id).or_else(|| {
            let (&id, draft) = self.drafts.jobs.iter().find(|(_, draft)| !draft.record.awaits_predecessor())?;
            // A guess that is still on its way would be taken for lost.
            let (layout, guess) = (&self.ledger.wanted.layouts[&draft.record.model], draft.record.guess);
            let awaited = guess.filter(|guess| draft.needs.contains(&guess.id) && current != Some(id));
            awaited.is_none_or(|guess| sites.stored(layout, guess.id, draft.wait.since).is_some()).then_some(id)
        })
    }

    pub(super) fn start(&mut self, now: Time, id: JobId, sites: &Sites) {
        let job = self.job(id).expect("it was just chosen");
        let (layout, inherited) = (
            self.ledger.wanted.layouts[&job.model].clone(),
            self.latest_run
                .filter(|run| (run.job, run.model, run.past) == (id, job.model, job.past().map(|past| past.id))),
        );
        let is_old = id.0 < self.first_number;
        if is_old && inherited.is_none() && sites.unreachable(&layout).is_some() && now < self.took_office + HEARING {
            return;
        }
        let (model, was_running) = (&self.ledger.wanted.models[&job.model], is_old && job.state != JobState::Queued);
        let stage = inherited.map_or(Stage::solving_by(job.method), |RunOrder { aim, method, polishes, .. }| Stage {
            aim,
            method,
            polishes,
        });
        let (tolerance, chosen) = (job.options.tolerance, job.options.method);
        let strategy = Strategy::new(layout.clone(), model.rows.hash, tolerance, chosen, job.findings(model), stage);
        let strategy = strategy.without(|method| sites.can_never_hold(&layout, method));
        let so_far = JobSoFar { strategy, clock: (now, job.elapsed_s), events: Vec::new(), stuck_after: STUCK };
        let order = inherited.unwrap_or_else(|| self.new_order(id, &so_far.strategy, false, so_far.clock.1));
        let me = self.me;
        let run = self.begin(now, order, layout, so_far);
        if inherited.is_some() {
            run.gaps = None;
        }
        if was_running {
            let how = if inherited.is_some() { "took the job over" } else { "resumed the job from what was stored" };
            run.note(now, format!("worker {me} became coordinator, and {how}"));
            run.job.strategy.handle_upset();
        }
    }

    /// Replaces the run with the one that its strategy has turned to.
    pub(super) fn start_again(&mut self, now: Time, set_up_anew: bool) {
        let last = self.run.take().expect("only a run is replaced");
        let order = self.new_order(last.order.job, &last.job.strategy, set_up_anew, last.elapsed_s(now));
        let run = self.begin(now, order, last.layout, last.job);
        if order.guess == last.order.guess {
            run.gaps = last.gaps;
        }
    }

    fn new_order(&mut self, id: JobId, strategy: &Strategy<Dataset>, set_up_anew: bool, began_s: f64) -> RunOrder {
        let job = self.job(id).expect("only a known job runs");
        let (model, rows, rhs) = (job.model, self.ledger.wanted.models[&job.model].rows.id, job.rhs.id);
        let past = job.past().map(|past| past.id);
        let Stage { aim, method, polishes } = strategy.stage();
        let matrix = |model, aim| (model, aim == Aim::WitnessByComparison);
        let fits = |last: &RunOrder| (matrix(last.model, last.aim), last.method) == (matrix(model, aim), method);
        let kept = self.latest_run.filter(|last| fits(last) && !set_up_anew && !strategy.is_linearised());
        let setup = kept.map_or_else(|| SetupId(self.ledger.take_number()), |last| last.setup);
        let (run, guess) = (RunId(self.ledger.take_number()), strategy.guess().map(|guess| guess.id));
        RunOrder { job: id, model, method, polishes, setup, run, rows, rhs, past, guess, aim, began_s }
    }

    fn begin(&mut self, now: Time, order: RunOrder, layout: Arc<Layout>, job: JobSoFar) -> &mut Run {
        let bias = self.learnt_bias.filter(|(setup, _)| *setup == order.setup).map(|(_, bias)| bias);
        let (progress, timing, vigil) =
            (Progress::of(order.run), Timing::new(now, bias, order.method, layout.blocks.len()), Vigil::new(now));
        tracing::debug!(target: "timeline", "ordered run {}", order.run);
        self.latest_run = Some(order);
        self.run.insert(Run { order, layout, progress, snapshot: None, timing, vigil, gaps: Some(Vec::new()), job })
    }
}
