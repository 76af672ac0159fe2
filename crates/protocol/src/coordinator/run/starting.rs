//! Choosing the next job, and starting a run of it: the first, or another by the same method or a safer one.

use std::{sync::Arc, time::Duration};

use freewheel_iteration::Method;
use freewheel_model::Layout;

use super::{JobSoFar, Run};
use crate::{
    JobId, JobState, RunId, SetupId, Time,
    coordinator::{
        Coordinator,
        diagnosis::Diagnosis,
        newton::Newton,
        sites::Sites,
        supervisor::{Patience, Supervisor},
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
        let recorded = self.ledger.wanted.jobs.values().filter(|job| !job.state.has_ended());
        let first = recorded.min_by_key(|job| (job.state == JobState::Queued && Some(job.id) != current, job.id));
        first.map(|job| job.id).or_else(|| {
            let (&id, draft) = self.drafts.jobs.first_key_value()?;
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
            self.latest_run.filter(|run| (run.job, run.model) == (id, job.model)),
        );
        let is_old = id.0 < self.first_number;
        if is_old && inherited.is_none() && sites.unreachable(&layout).is_some() && now < self.took_office + HEARING {
            return;
        }
        let so_far = JobSoFar {
            clock: (now, job.elapsed_s),
            events: Vec::new(),
            stuck_after: STUCK,
            reprieved: false,
            refined_from: f64::INFINITY,
            polishings: 0,
            shown_target: None,
            diagnosis: Diagnosis::default(),
            has_failed: false,
            newton: Newton::after(0.0),
        };
        let (method, was_running) = (job.method, is_old && job.state != JobState::Queued);
        let order = inherited.unwrap_or_else(|| self.new_order(id, method, Aim::Solution, false, so_far.clock.1));
        self.begin(now, order, layout, so_far);
        if let (Some(run), Some(_)) = (&mut self.run, inherited) {
            run.job.newton.handle_inheritance();
        }
        if let (Some(run), true) = (&mut self.run, was_running) {
            let how = if inherited.is_some() { "took the job over" } else { "resumed the job from what was stored" };
            run.note(now, format!("worker {} became coordinator, and {how}", self.me));
            run.supervisor.handle_upset();
        }
    }

    /// A new run from the best stored vector, by this method or else the same one.
    pub(in crate::coordinator) fn restart(&mut self, now: Time, method: Option<Method>, set_up_anew: bool) {
        let run = self.run.take().expect("only a run is restarted");
        let RunOrder { job, aim, polishes, .. } = run.order;
        let order = self.new_order(job, method.unwrap_or(run.order.method), aim, set_up_anew, run.elapsed_s(now));
        self.begin(now, RunOrder { polishes: polishes.filter(|_| method.is_none()), ..order }, run.layout, run.job);
    }

    /// A run of Gauss-Seidel from the best stored vector. The job keeps its method, in case more than polish is needed.
    pub(super) fn polish(&mut self, now: Time) {
        let run = self.run.take().expect("only a run is polished");
        let RunOrder { job, aim, method, .. } = run.order;
        let order = self.new_order(job, Method::GaussSeidel, aim, false, run.elapsed_s(now));
        self.begin(now, RunOrder { polishes: Some(method), ..order }, run.layout, run.job);
    }

    /// A new run with another aim. What the methods did on one matrix says nothing of another.
    pub(in crate::coordinator) fn turn_to(&mut self, now: Time, aim: Aim) {
        let run = self.run.take().expect("only a run is turned");
        let chosen = self.job(run.order.job).and_then(|job| job.options.method);
        let method = match run.order.aim {
            Aim::WitnessByComparison => chosen.unwrap_or_else(|| Method::ladder(&run.layout)[0]),
            _ => run.order.method,
        };
        let order = self.new_order(run.order.job, method, aim, false, run.elapsed_s(now));
        let newton = Newton::after(run.sweeps());
        self.begin(now, order, run.layout, JobSoFar { reprieved: false, shown_target: None, newton, ..run.job });
    }

    fn new_order(&mut self, id: JobId, method: Method, aim: Aim, set_up_anew: bool, began_s: f64) -> RunOrder {
        let job = self.job(id).expect("only a known job runs");
        let (model, rows, rhs) = (job.model, self.ledger.wanted.models[&job.model].rows.id, job.rhs.id);
        let guess = job.best_guess();
        let set_up_anew = set_up_anew || method.linearises(&self.ledger.wanted.layouts[&model]);
        let guess = guess.filter(|_| !aim.is_witness());
        let matrix = |model, aim| (model, aim == Aim::WitnessByComparison);
        let fits = |last: &RunOrder| (matrix(last.model, last.aim), last.method) == (matrix(model, aim), method);
        let kept = self.latest_run.filter(|last| fits(last) && !set_up_anew);
        let setup = kept.map_or_else(|| SetupId(self.ledger.take_number()), |last| last.setup);
        RunOrder {
            job: id,
            model,
            method,
            polishes: None,
            setup,
            run: RunId(self.ledger.take_number()),
            rows,
            rhs,
            guess,
            aim,
            began_s,
        }
    }

    fn begin(&mut self, now: Time, order: RunOrder, layout: Arc<Layout>, mut job: JobSoFar) {
        job.newton.handle_run();
        let later = self.methods_after(order, &layout);
        let can_be_polished =
            later.contains(&Method::GaussSeidel) && order.aim == Aim::Solution && layout.nonlinear.is_none();
        // A flow that goes round in circles needs a coarse level, so nothing slow is put up with while one is left to try.
        let is_impatient = layout.advective && layout.nonlinear.is_none() && later.contains(&Method::Tiers);
        let patience = if is_impatient { Patience::SHORTEST } else { Patience::with_methods_left(later.len()) };
        let is_last_method = later.is_empty();
        let supervisor = Supervisor::new(patience, layout.closed, can_be_polished);
        let bias = self.learnt_bias.filter(|(setup, _)| *setup == order.setup).map(|(_, bias)| bias);
        let (progress, timing, vigil) =
            (Progress::of(order.run), Timing::new(now, bias, layout.blocks.len()), Vigil::new(now));
        tracing::debug!(target: "timeline", "ordered run {}", order.run);
        self.latest_run = Some(order);
        self.run = Some(Run {
            order,
            layout,
            progress,
            snapshot: None,
            timing,
            supervisor,
            is_last_method,
            has_lost_its_guess: false,
            vigil,
            job,
        });
    }

    pub(super) fn methods_after(&self, order: RunOrder, layout: &Layout) -> Vec<Method> {
        let is_chosen = self.job(order.job).is_some_and(|job| job.options.method.is_some());
        Method::ladder(layout)
            .into_iter()
            .skip_while(|&method| method != order.method)
            .skip(1)
            .filter(|_| !is_chosen)
            .collect()
    }
}
