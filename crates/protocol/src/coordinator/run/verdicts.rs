//! Judging a run by its snapshot, and what follows: it goes on, goes back, steps down to a safer method, or ends the job.

use freewheel_certificate::{Demand, Residual};
use freewheel_iteration::Method;

use super::Run;
use crate::{
    JobState, Report, Time,
    coordinator::{Coordinator, hopeless, newton, snapshot::Snapshot, supervisor::Verdict, target::Target},
    notice::Aim,
};

/// A method that stalls after gaining many digits has met rounding, and can gain more on the error that is left. It may
/// start again for as long as each start improves on the last by this factor.
const REFINEMENT_GAIN: f64 = 0.1;
/// Gauss-Seidel itself may be what drives a vector from the floor, so the job does not go to and fro for ever.
const MOST_POLISHINGS: u32 = 3;

impl Run {
    /// Ends the snapshot, and learns from it.
    pub fn judge(
        &mut self,
        now: Time,
        residual: &Residual,
        demands: &[Demand],
        fallback_norm: f64,
    ) -> Option<(Snapshot, Verdict)> {
        let snapshot = self.snapshot.take()?;
        self.timing.handle_end(now, snapshot.purpose, Some(residual.norm), &self.progress);
        self.job.shown_target = Target::shown_by(residual, demands).or(self.job.shown_target);
        if self.job.diagnosis.is_unpromising(self.is_last_method) {
            self.supervisor.hurry(self.order.method);
        }
        if self.order.polishes.is_some() && hopeless::has_left_the_floor(residual) {
            return Some((snapshot, Verdict::Scratched(residual.norm)));
        }
        // In mid-step the true residual may be far above the origin's. Going back would only begin the same step again.
        let fallback_norm = if self.is_linearised() { f64::INFINITY } else { fallback_norm };
        let verdict = self.supervisor.judge(residual, demands, fallback_norm);
        let is_going_well = matches!(verdict, Verdict::CarryOn | Verdict::Rewind | Verdict::Rough);
        if self.layout.nonlinear.is_none()
            && !hopeless::has_met_the_floor(residual)
            && (!is_going_well || self.supervisor.is_worried(self.progress.rounds))
        {
            self.job.diagnosis.handle_trouble();
        }
        Some((snapshot, self.job.diagnosis.inconsistency(demands).map_or(verdict, Verdict::Hopeless)))
    }
}

impl Coordinator {
    /// Follows the verdict on a snapshot that may be the last of a step of Newton's method, and is then stored if sound.
    pub(in crate::coordinator) fn follow_step(&mut self, now: Time, verdict: Verdict, is_last: bool, end: &Residual) {
        match verdict {
            Verdict::Hopeless(_) => self.follow(now, verdict),
            _ if is_last && !newton::has_blown_up(end) => self.step_on(now, end.norm),
            Verdict::CarryOn if is_last => self.follow(now, Verdict::Failed("diverged")),
            _ => self.follow(now, verdict),
        }
    }

    /// Starts the next step from its origin, whose residual has this norm.
    fn step_on(&mut self, now: Time, norm: f64) {
        let run = self.run.as_ref().expect("only a run takes steps");
        // Every other method would take the same steps.
        let last = self.methods_after(run.order, &run.layout).last().copied();
        let run = self.run.as_mut().expect("only a run takes steps");
        run.job.newton.sweeps = run.sweeps();
        if run.job.newton.goes_on(norm) {
            self.restart(now, None, true);
        } else if let Some(last) = last {
            run.note(now, format!("Newton's steps did not settle, so the job stepped down to {last}"));
            self.restart(now, Some(last), true);
        } else {
            self.give_up(now, "Newton's steps did not settle; the equations may have no solution".into());
        }
    }

    pub(in crate::coordinator) fn follow(&mut self, now: Time, verdict: Verdict) {
        let run = self.run.as_ref().expect("only a run is judged");
        let (method, next) = (run.order.method, self.methods_after(run.order, &run.layout).first().copied());
        let stored_norm = self.job(run.order.job).and_then(|job| job.origin()).map(|origin| origin.residual_norm);
        let run = self.run.as_mut().expect("only a run is judged");
        let is_excused =
            verdict == Verdict::Failed("diverged") && run.is_linearised() && run.job.newton.excuses_divergence();
        let verdict = if is_excused { Verdict::Rewind } else { verdict };
        run.job.has_failed |= matches!(verdict, Verdict::Failed("diverged" | "stalled"));
        match (verdict, next) {
            (Verdict::CarryOn, _) => {}
            (Verdict::Rewind, _) => {
                run.note(now, "went back to the best stored vector, since a fault had spoilt the live one".into());
                self.restart(now, None, false);
            }
            (Verdict::Scratched(norm), _) => self.leave_polishing(now, norm),
            // From a spoilt vector it was no refinement, and could only reach the same floor again.
            (Verdict::Stalled, _) if run.has_lost_its_guess && run.job.refined_from.is_finite() => {
                run.note(now, format!("a part of its best vector had been lost, so the {method} method started again"));
                let norm = self.edit_running_job(now).report.map_or(f64::INFINITY, |report| report.residual.norm);
                self.start_over(now, method, 2.0 * norm);
            }
            (verdict @ (Verdict::Stalled | Verdict::Rough), _) => {
                if run.is_linearised() && run.job.newton.forgives_stall() {
                    return;
                }
                let gained = |&norm: &f64| {
                    norm < REFINEMENT_GAIN * run.job.refined_from.min(run.progress.rhs_squared.sqrt() * 1e-4)
                };
                let Some(norm) = stored_norm.filter(gained).filter(|_| !run.order.aim.is_witness()) else {
                    return match verdict {
                        Verdict::Rough => self.follow_roughness(now),
                        _ => self.follow(now, Verdict::Failed("stalled")),
                    };
                };
                run.job.refined_from = norm;
                run.note(
                    now,
                    format!("the {method} method reached its floor, so it started again from its best vector"),
                );
                self.restart(now, None, false);
            }
            (Verdict::Failed(how), Some(next)) => {
                run.note(now, format!("the {method} method {how}, so the job stepped down to {next}"));
                self.restart(now, Some(next), false);
            }
            (Verdict::Failed("diverged"), None) if !std::mem::replace(&mut run.job.reprieved, true) => {
                self.restart(now, None, false)
            }
            (Verdict::Failed(how), None) => {
                let best = self.ledger.wanted.jobs.get(&run.order.job).and_then(|job| job.best);
                let advice = run.job.diagnosis.likely_cause(best.map(|best| best.residual));
                self.give_up(now, format!("the {method} method {how}, and none is left to try; {advice}"));
            }
            (Verdict::Hopeless(why), _) => self.give_up(now, why),
        }
    }

    fn follow_roughness(&mut self, now: Time) {
        let run = self.run.as_mut().expect("only a run is judged");
        let news = format!("the {} method left some rows rough", run.order.method);
        run.job.polishings += 1;
        if run.job.polishings <= MOST_POLISHINGS {
            run.note(now, format!("{news}, so sweeps of gauss-seidel began to polish them"));
            self.polish(now);
        } else {
            run.note(now, format!("{news} again, so the job stepped down to gauss-seidel"));
            self.restart(now, Some(Method::GaussSeidel), false);
        }
    }

    fn leave_polishing(&mut self, now: Time, norm: f64) {
        let run = self.run.as_mut().expect("only a run is judged");
        let method = run.order.method_of_job();
        run.note(now, format!("the vector needed more than polishing, so the {method} method took it up again"));
        self.start_over(now, method, norm);
    }

    /// The checkpoint may have lost a block. Then no later one should have to beat what it once was, but only this `norm`.
    fn start_over(&mut self, now: Time, method: Method, norm: f64) {
        self.run.as_mut().expect("only a run is judged").job.refined_from = f64::INFINITY;
        if let Some(checkpoint) = self.edit_running_job(now).checkpoint.as_mut().filter(|_| norm.is_finite()) {
            checkpoint.residual_norm = norm;
        }
        self.restart(now, Some(method), false);
    }

    /// The latest report may be of a vector that has diverged, so the message tells of the best.
    pub(in crate::coordinator) fn give_up(&mut self, now: Time, mut why: String) {
        if let Some(aim) = self.run.as_ref().map(|run| run.order.aim).filter(|&aim| aim != Aim::Solution) {
            let proof = if aim.is_witness() { "a witness" } else { "fences" };
            why = format!(
                "no bound on the error could be proved, for want of {proof}: {why}. A tolerance on the residual needs none"
            );
        }
        let best = self.edit_running_job(now).best.map(|Report { residual, .. }| {
            format!(
                ". The best relative residual was {:.1e}, largest in row {}",
                residual.relative(),
                residual.worst_row
            )
        });
        self.end(now, JobState::NotCertified, Some(why + &best.unwrap_or_default()));
    }
}
