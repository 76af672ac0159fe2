//! Starting a run of a job, on the track that the queue has given it.

use std::sync::Arc;

use freewheel_model::Layout;
use freewheel_strategy::{Stage, Strategy};

use super::{JobSoFar, Run};
use crate::{
    Dataset, JobId, JobState, RunId, SetupId, Time, TrackId,
    coordinator::{
        Coordinator,
        sites::Sites,
        timing::Timing,
        vigil::{STUCK, Vigil},
    },
    notice::{Aim, Progress, RunOrder, Summing},
};

impl Coordinator {
    /// It takes over the track's latest run, if that is its own.
    pub(in crate::coordinator) fn start(&mut self, now: Time, id: JobId, track: TrackId, sites: &Sites) {
        if let Some(earlier) = self.job(id).filter(|job| job.capped_from.is_none()) {
            let layout = self.ledger.wanted.layouts[&earlier.model].clone();
            self.ledger.edit_job(id).expect("it was just there").cap_faces(&layout);
        }
        let job = self.job(id).expect("it was just chosen");
        let (layout, is_old) = (self.ledger.wanted.layouts[&job.model].clone(), id.0 < self.first_number);
        let inherited = self.tracks.latest_run_of(job).filter(|run| run.track == track);
        let (model, was_running) = (&self.ledger.wanted.models[&job.model], is_old && job.state != JobState::Queued);
        let stage =
            inherited.map_or(Stage::solving_by(job.method), |RunOrder { aim, method, polishes, halvings, .. }| Stage {
                halvings,
                aim,
                method,
                polishes,
            });
        let (tolerance, chosen) = (job.options.tolerance, job.options.method);
        let strategy = Strategy::new(layout.clone(), model.rows.hash, tolerance, chosen, job.findings(model), stage);
        let strategy = strategy.without(|method| sites.can_never_hold(&layout, method));
        let strategy = strategy.of_a_time_step(job.starts_from_a_past(&layout));
        let so_far = JobSoFar {
            strategy,
            clock: (now, job.elapsed_s),
            events: Vec::new(),
            stuck_after: STUCK,
            head_start_s: 0.0,
            sheddings: 0,
        };
        let order = inherited.unwrap_or_else(|| self.new_order(id, track, &so_far.strategy, false, so_far.clock.1));
        let me = self.me;
        let run = self.begin(now, order, layout, so_far);
        if inherited.is_some() {
            run.gaps = None;
        }
        if !run.is_linearised() {
            run.timing.earlier_s = run.job.clock.1;
        }
        if was_running {
            let how = if inherited.is_some() { "took the job over" } else { "resumed the job from what was stored" };
            run.note(now, format!("worker {me} became coordinator, and {how}"));
            run.job.strategy.handle_upset();
        }
        if inherited.is_none() {
            self.follow_last_step(now, id);
        }
    }

    /// Replaces the run with the one that its strategy has turned to.
    pub(super) fn start_again(&mut self, now: Time, id: JobId, set_up_anew: bool) {
        let last = self.runs.remove(&id).expect("only a run is replaced");
        let order = self.new_order(id, last.order.track, &last.job.strategy, set_up_anew, last.elapsed_s(now));
        let run = self.begin(now, order, last.layout, last.job);
        run.vigil.follow(last.vigil);
        if (order.method, order.aim) == (last.order.method, last.order.aim) && !run.is_linearised() {
            run.timing.earlier_s = last.timing.age_s(now);
        }
        if order.guess == last.order.guess {
            run.gaps = last.gaps;
        }
    }

    fn new_order(
        &mut self,
        id: JobId,
        track: TrackId,
        strategy: &Strategy<Dataset>,
        set_up_anew: bool,
        began_s: f64,
    ) -> RunOrder {
        let job = self.job(id).expect("only a known job runs");
        let (model, rows, rhs) = (job.model, self.ledger.wanted.models[&job.model].rows.id, job.rhs.id);
        let (past, submission, matrix) = (job.past().map(|past| past.id), job.submission, job.matrix());
        let summing = job
            .statistics
            .as_ref()
            .map(|it| Summing { duration: it.weight.duration, before: it.before.map(|it| it.id) });
        let is_sent_step = past.is_none()
            && self.ledger.wanted.is_step_from_its_guess(job)
            && self.ledger.wanted.layouts[&model].is_water_balance();
        let (sent_past, levelling) = (job.guess.filter(|_| is_sent_step).map(|it| it.id), strategy.levelling());
        let Stage { aim, method, polishes, halvings } = strategy.stage();
        let fits = |last: &RunOrder| {
            let is_same_matrix = (last.aim == Aim::WitnessByComparison) == (aim == Aim::WitnessByComparison);
            !last.is_vacant && is_same_matrix && (last.model, last.matrix, last.method) == (model, matrix, method)
        };
        let kept = self.tracks.latest(track).filter(|last| fits(last) && !set_up_anew && !strategy.is_linearised());
        let kept = kept.filter(|last| !self.tracks.is_spoilt(last));
        let setup = kept.map_or_else(|| SetupId(self.ledger.take_number()), |last| last.setup);
        let (run, guess) = (RunId(self.ledger.take_number()), strategy.guess().map(|guess| guess.id));
        RunOrder {
            track,
            is_vacant: false,
            job: id,
            submission,
            model,
            matrix,
            method,
            polishes,
            halvings,
            setup,
            run,
            rows,
            rhs,
            past,
            sent_past,
            guess,
            aim,
            levelling,
            summing,
            began_s,
        }
    }

    fn begin(&mut self, now: Time, order: RunOrder, layout: Arc<Layout>, job: JobSoFar) -> &mut Run {
        order.levelling.inspect(|it| tracing::debug!(round = ?it.round, "surveying the levels"));
        let bias = self.tracks.bias_for(&order);
        let (progress, timing, vigil) =
            (Progress::of(order.run), Timing::new(now, bias, order.method, &layout), Vigil::new(now));
        tracing::debug!(target: "timeline", "ordered run {}", order.run);
        self.tracks.order(now, order);
        let (snapshot, starving_since, gaps) = (None, None, Some(Vec::new()));
        let run = Run {
            order,
            layout,
            progress,
            has_been_underway: false,
            snapshot,
            march: None,
            has_marched: false,
            timing,
            vigil,
            starving_since,
            gaps,
            job,
        };
        self.runs.entry(order.job).insert_entry(run).into_mut()
    }
}
