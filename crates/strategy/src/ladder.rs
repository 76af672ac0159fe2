//! What follows from a verdict on a method: the run goes on, goes back, steps down to a safer method, or ends the job.

use freewheel_certificate::Lopsided;
use freewheel_iteration::Method;

use crate::{
    Checkpoint, Next, Stage, Strategy, hopeless, inheritance::Inheritance, supervisor::Verdict, tailoring::Tailoring,
};

/// A method that stalls with a residual this far below `b` has met rounding, and can gain more on the error that is left.
const REFINED_BELOW: f64 = 1e-4;
/// It may start again for as long as each start improves on the last by this factor.
pub(crate) const REFINEMENT_GAIN: f64 = 0.1;
/// Gauss-Seidel itself may be what drives a vector from the floor, so the job does not go to and fro for ever.
const MOST_POLISHINGS: u32 = 3;
/// How often the nonlinear tiers may start again from a stored vector, before the job turns to Newton's steps.
const MOST_RECONCILIATIONS: u32 = 1;
/// With steps shorter than an eighth, the next method would be the quicker.
const MOST_HALVINGS: u8 = 3;

/// The second chances that a job has used.
#[derive(Default)]
pub(crate) struct Chances {
    /// A fault has come since the attempt began.
    pub is_upset: bool,
    /// Some method has diverged or stalled.
    pub has_failed: bool,
    /// Fences round a rough centre have stood too far apart.
    pub needs_finest_centre: bool,
    /// A shift that would have brought them well within the tolerance, or 0.
    pub ample_shift: f64,
    pub inheritance: Inheritance,
    /// A row of the centre whose water nothing holds. No other method would find fences round that.
    pub free_row: Option<u64>,
    /// One that dry cells cut off from water in the latest vector that was finite.
    pub pocket: Option<Lopsided>,
    pub has_polished_witness: bool,
    /// The last method may diverge once, since nothing follows it.
    is_reprieved: bool,
    /// The residual norm of the vector from which a stalled method last started again.
    refined_from: Option<f64>,
    pub polishings: u32,
    pub tailoring: Tailoring,
    reconciliations: u32,
    /// Some block of the vector that this run started from could not be found, and started from zero.
    is_guess_spoilt: bool,
}

impl Chances {
    /// For another attempt by the same method.
    pub fn renew(&mut self) {
        let Self { has_failed, inheritance, free_row, .. } = *self;
        *self = Self { has_failed, inheritance, free_row, ..Self::default() };
    }

    pub fn handle_run(&mut self) {
        self.is_guess_spoilt = false;
    }

    pub fn handle_new_aim(&mut self) {
        (self.is_reprieved, self.has_polished_witness) = (false, false);
    }
}

impl<V: Copy + PartialEq> Strategy<V> {
    /// Some block cannot go on by the run's method.
    pub fn handle_unsuited(&mut self) -> Next {
        if self.stage.method.restarts_after_a_loss() {
            self.news.push("went back to the best stored vector, since a fault had spoilt the live one".into());
            self.restart(false)
        } else if let Some(own) = self.stage.polishes.filter(|_| self.stage.aim.is_witness()) {
            self.change_method(own, false)
        } else {
            self.condemn(|it| it.step_down("does not suit this system"))
        }
    }

    /// Part of the vector that the run started from is lost.
    pub fn handle_spoilt_guess(&mut self) {
        self.chances.is_guess_spoilt = true;
    }

    /// The latest report may be of a vector that has diverged, so the message tells of the best.
    pub fn give_up(&self, mut why: String) -> Next {
        if !self.stage.aim.is_solution() {
            let proof = if self.stage.aim.is_witness() { "a witness" } else { "fences" };
            why = format!(
                "no bound on the error could be proved, for want of {proof}: {why}. A tolerance on the residual needs none"
            );
        }
        if let Some(best) = self.findings.best {
            why += &format!(
                ". The best relative residual was {:.1e}, largest in {}",
                best.relative(),
                self.layout.name_of(best.worst_row)
            );
            if let Some(equilibrated) = best.equilibrated.filter(|_| self.awaits_small_rows()) {
                why += &format!(
                    ", but {:.1e} with each row divided by its largest entry",
                    equilibrated.relative().computed
                );
            }
        }
        Next::GiveUp(why)
    }

    pub(crate) fn follow(&mut self, verdict: Verdict) -> Next {
        match verdict {
            Verdict::CarryOn => self.flee_wandering().unwrap_or(Next::CarryOn),
            Verdict::Diverged => self.condemn(Self::follow_divergence),
            Verdict::Stalled(norm) if self.chances.is_guess_spoilt && self.chances.refined_from.is_some() => {
                // From a spoilt vector it was no refinement, and could only reach the same floor again.
                let method = self.stage.method;
                self.news
                    .push(format!("a part of its best vector had been lost, so the {method} method started again"));
                self.start_over(method, 2.0 * norm)
            }
            Verdict::Stalled(_) if self.is_linearised() && self.newton.forgives_stall() => Next::CarryOn,
            Verdict::Stalled(norm) if self.is_swinging(norm) && self.can_brake() => self.condemn(Self::brake),
            Verdict::Stalled(_) => {
                self.refine().or_else(|| self.reconcile()).unwrap_or_else(|| self.condemn(|it| it.fail("stalled")))
            }
            Verdict::Crawling if self.stage.method == Method::NonlinearTiers => {
                self.reconcile().unwrap_or_else(|| self.condemn(|it| it.fail("stalled")))
            }
            Verdict::Crawling => self.condemn(|it| it.step_down("converged too slowly")),
            Verdict::Rough => self.refine().unwrap_or_else(|| self.polish()),
            Verdict::Scratched(norm) => self.leave_polishing(norm),
            Verdict::Hopeless(why) => {
                self.condemn(|it| it.disinherit().unwrap_or_else(|| it.give_up(it.blaming_a_pocket(why))))
            }
        }
    }

    fn blaming_a_pocket(&self, otherwise: String) -> String {
        self.chances.pocket.map_or(otherwise, |it| format!("it seems that {}", hopeless::cut_off(it, &self.layout)))
    }

    pub(crate) fn change_method(&mut self, method: Method, set_up_anew: bool) -> Next {
        if method == Method::GaussSeidel && self.stage.method != method {
            self.hand_down_to_last_resort();
        }
        self.begin(Stage { method, polishes: None, ..self.stage }, set_up_anew)
    }

    fn follow_divergence(&mut self) -> Next {
        if self.can_brake() {
            self.brake()
        } else if self.methods_left().is_empty() && !self.chances.is_reprieved {
            (self.chances.is_reprieved, self.chances.has_failed) = (true, true);
            self.restart(false)
        } else {
            self.fail("diverged")
        }
    }

    /// Whether a stall is a runaway that has yet to grow: it is above the residual of no guess at all, or it follows a
    /// runaway and is far from the floor.
    fn is_swinging(&self, norm: f64) -> bool {
        norm > self.live.rhs * if self.stage.halvings > 0 { REFINED_BELOW } else { 1.0 }
    }

    fn can_brake(&self) -> bool {
        self.stage.method == Method::Tiers && self.layout.symmetric && self.stage.halvings < MOST_HALVINGS
    }

    /// On a cut where the tiers only just cope, timing decides whether they run away. With short steps they do not.
    fn brake(&mut self) -> Next {
        self.news.push("the tiers method ran away, so it started again with shorter steps".into());
        self.chances.has_failed = true;
        self.begin(Stage { halvings: self.stage.halvings + 1, ..self.stage }, false)
    }

    fn fail(&mut self, how: &str) -> Next {
        self.chances.has_failed = true;
        self.start_elsewhere().or_else(|| self.settle_by_continuation()).unwrap_or_else(|| self.step_down(how))
    }

    fn step_down(&mut self, how: &str) -> Next {
        if let Some(next) = self.disinherit() {
            return next;
        }
        let method = self.stage.method;
        let Some(&next) = self.methods_left().first() else {
            let mut advice = self.blaming_a_pocket(self.diagnosis.likely_cause(self.findings.best, &self.layout));
            if let Some(radius) = self.chances.tailoring.radius {
                advice += &format!("; {}", hopeless::advice_on_error(radius));
            }
            return self.give_up(format!("the {method} method {how}, and none is left to try; {advice}"));
        };
        self.news.push(format!("the {method} method {how}, so the job stepped down to {next}"));
        self.change_method(next, false)
    }

    /// Iterative refinement: the same method starts again from its best vector, if that is far better than its last start.
    fn refine(&mut self) -> Option<Next> {
        let (origin, method) = (self.vector_to_refine()?, self.stage.method);
        self.chances.refined_from = Some(origin.residual_norm);
        self.news.push(format!("the {method} method reached its floor, so it started again from its best vector"));
        Some(self.restart(false))
    }

    pub(crate) fn vector_to_refine(&self) -> Option<Checkpoint<V>> {
        let to_beat = self.chances.refined_from.unwrap_or(f64::INFINITY).min(REFINED_BELOW * self.live.rhs);
        self.origin().filter(|origin| !self.stage.aim.is_witness() && origin.residual_norm < REFINEMENT_GAIN * to_beat)
    }

    pub(crate) fn can_reconcile(&self) -> bool {
        let has_chances = self.chances.reconciliations < MOST_RECONCILIATIONS;
        self.stage.method == Method::NonlinearTiers && self.stage.aim.is_solution() && has_chances
    }

    /// Nothing proves that the nonlinear tiers converge. A run from a stored vector takes all its slopes afresh, and is far cheaper
    /// than Newton's steps.
    fn reconcile(&mut self) -> Option<Next> {
        (self.can_reconcile() && self.origin().is_some()).then(|| {
            self.chances.reconciliations += 1;
            self.news.push("the nonlinear-tiers method stood still, so it started again from its best vector".into());
            self.restart(false)
        })
    }

    /// A run of Gauss-Seidel from the best stored vector. The job keeps its method, in case more than polish is needed.
    fn polish(&mut self) -> Next {
        let method = self.stage.method;
        let news = format!("the {method} method left some rows rough");
        self.chances.polishings += 1;
        if self.chances.polishings <= MOST_POLISHINGS {
            self.begin_polishing(&news)
        } else if self.methods_left().is_empty() {
            self.condemn(|it| it.fail("stalled"))
        } else {
            self.condemn(|it| {
                it.news.push(format!("{news} again, so the job stepped down to gauss-seidel"));
                it.change_method(Method::GaussSeidel, false)
            })
        }
    }

    pub(crate) fn begin_polishing(&mut self, why: &str) -> Next {
        self.news.push(format!("{why}, so sweeps of gauss-seidel began to polish them"));
        self.begin(Stage { method: Method::GaussSeidel, polishes: Some(self.stage.method), ..self.stage }, false)
    }

    fn leave_polishing(&mut self, norm: f64) -> Next {
        let method = self.stage.polishes.unwrap_or(self.stage.method);
        // What lacked a block was never polished.
        self.chances.polishings = self.chances.polishings.saturating_sub(self.chances.is_guess_spoilt.into());
        self.news.push(format!("the vector needed more than polishing, so the {method} method took it up again"));
        self.start_over(method, norm)
    }

    /// The checkpoint may have lost a block. Then no later one should have to beat what it once was, but only this `norm`.
    fn start_over(&mut self, method: Method, norm: f64) -> Next {
        self.chances.refined_from = None;
        if let Some(checkpoint) = self.findings.checkpoint.as_mut().filter(|_| norm.is_finite()) {
            checkpoint.residual_norm = norm;
        }
        self.change_method(method, false)
    }
}
