//! Bounding the error of one vector, the *centre*: by fences if the system is nonlinear, and else by a tailored witness.
//!
//! The job first solves, and stores the centre as its checkpoint. The run then turns aside to solve for the fence above and
//! the one below, or for the witness. Last, the centre is frozen again, and ends the job as any certified snapshot does.
//! Each stage follows from the job's record, so a new coordinator carries on from there.

use freewheel_certificate::{Clearance, Demand, Enclosure, Fence, Norm, Quantity, Residual, Side};

use super::{
    Coordinator, hopeless, newton, premises::SEEKING_WITNESS, run::Run, sites::Sites, supervisor::Verdict,
    timing::Purpose,
};
use crate::{Checkpoint, Enclosing, Time, notice::Aim};

/// The relative residual of a witness's centre. Nothing is known yet of what would be enough, so it is the usual tolerance.
pub(super) const TAILORED_AT: f64 = 1e-8;
/// A centre may be worse by this factor for each of Newton's steps that has gained little.
const LENIENCE: f64 = 1.3;
/// After so many of them, a fence is sought twice as far out.
const UNLUCKY_STEPS: u32 = 10;

impl Run {
    /// Only a quick method can afford digits that a loose bound would not need, and only on the witness's own set-up.
    pub fn can_tailor(&self) -> bool {
        let is_plain = self.job.diagnosis.dominance().is_some_and(|matrix| !matrix.has_like_signs);
        is_plain && self.layout.nonlinear.is_none() && self.order.method.lets_blocks_rest() && !self.is_troubled()
    }
}

impl Coordinator {
    /// What the running job should be seeking, if it has a centre. Once that is bounded, what it sought last.
    pub(super) fn aim_around_centre(&self) -> Option<Aim> {
        let run = self.run.as_ref()?;
        let job = self.job(run.order.job)?;
        let (Enclosing { shift, above, .. }, centre) = (job.enclosing?, job.checkpoint?.vector.id);
        let side = if above.is_none() { Side::Above } else { Side::Below };
        Some(match run.layout.nonlinear {
            Some(_) => Aim::Fence { fence: Fence { side, shift }, centre },
            None => Aim::TailoredWitness { unit: shift, centre },
        })
    }

    /// Whether the running job asks for a bound that only fences can give.
    pub(super) fn needs_fences(&self) -> bool {
        self.run.as_ref().is_some_and(|run| {
            let has_no_margin = run.layout.nonlinear.as_ref().is_some_and(|nonlinear| nonlinear.margin <= 0.0);
            has_no_margin && self.criterion(run.order.job).tolerance.max_error.is_some()
        })
    }

    /// What a vector must meet to be the centre, of a job that wants one.
    pub(super) fn demands_on_centre(&self, residual: &Residual) -> Option<Vec<Demand>> {
        let run = self.run.as_ref().filter(|run| run.order.aim == Aim::Solution)?;
        let criterion = self.criterion(run.order.job);
        let on_centre = if self.needs_fences() {
            // At the floor each step is a new draw. Fences stand further from a worse centre, and are as sound.
            let demand = Fence::demand_on_centre(residual);
            Demand { limit: demand.limit * LENIENCE.powf(run.job.newton.steps_since_stride.into()), ..demand }
        } else {
            criterion.tolerance.max_error.filter(|_| criterion.amplification.is_none() && run.can_tailor())?;
            let limit = (TAILORED_AT * residual.rhs_norm).max(2.0 * residual.rounding_bound);
            Demand { on: Quantity::Residual(Norm::Two), size: residual.size(Norm::Two), limit }
        };
        Some(criterion.demands(residual).filter(|demand| demand.on != Quantity::Error).chain([on_centre]).collect())
    }

    /// The checkpoint, which has this residual, is to be the centre.
    pub(super) fn begin_enclosing(&mut self, now: Time, centre: &Residual) {
        let run = self.run.as_mut().expect("only a run has a centre");
        let (shift, news) = match run.job.diagnosis.dominance().filter(|_| run.layout.nonlinear.is_none()) {
            Some(matrix) => (centre.tailoring_unit(matrix), SEEKING_WITNESS),
            None => (
                Fence::shift_around(centre),
                "began to solve for a fence on each side of the answer, which bound its error",
            ),
        };
        run.note(now, news.into());
        self.edit_running_job(now).enclosing = Some(Enclosing { shift, origin: None, above: None, enclosure: None });
        self.follow_the_record(now);
    }

    /// If the witness does not bound a centre closely enough, the job goes on by its amplification, as any later one does.
    pub(super) fn handle_witness(&mut self, now: Time, enclosure: Option<Enclosure>) {
        self.run.as_mut().expect("only a run finds a witness").snapshot = None;
        let job = self.edit_running_job(now);
        let enclosure = enclosure.filter(|enclosure| is_within(*enclosure, job.options.tolerance.max_error));
        job.enclosing =
            job.enclosing.filter(|_| enclosure.is_some()).map(|enclosing| Enclosing { enclosure, ..enclosing });
        self.follow_the_record(now);
    }

    /// A centre can be found again, so a job does not wait for one that is lost.
    pub(super) fn abandon_lost_centre(&mut self, now: Time, sites: &Sites) {
        let Some(run) = &mut self.run else { return };
        if let Some(centre) = run.order.aim.centre()
            && !sites.missing(&run.layout, &[centre]).is_empty()
        {
            run.note(now, "went back to solving, since part of the answer whose error it was bounding was lost".into());
            self.edit_running_job(now).enclosing = None;
        }
    }

    pub(super) fn conclude_fence(&mut self, now: Time, sites: &Sites, fence: Fence) -> Option<()> {
        let run = self.run.as_ref()?;
        let snapshot = run.snapshot.as_ref()?;
        let (trial, clearance) = snapshot.tallied.as_ref().map(|tallied| (tallied.residual, tallied.clearance))?;
        let is_last_of_step = run.is_linearised() && snapshot.purpose == Purpose::Finish;
        let ends_step = is_last_of_step && !newton::has_blown_up(&trial);
        // The centre's residual was a lucky draw, and the floor is too high for a fence so near.
        let is_unlucky =
            ends_step && run.job.newton.futile_steps >= UNLUCKY_STEPS && hopeless::has_met_the_floor(&trial);
        // The fence above is where the search for the other begins.
        if clearance.map_or(ends_step, |clearance| clearance.side == Side::Above) {
            let origin = Checkpoint { vector: self.store_snapshot(sites)?, residual_norm: trial.norm };
            self.edit_running_job(now).enclosing.as_mut()?.origin = Some(origin);
        }
        let demand = fence.demand(&trial);
        let verdict = self.run.as_mut()?.judge(now, &trial, &[demand], 10.0 * trial.rhs_norm)?.1;
        // There is no report to write, but watchers should see that time passes.
        self.edit_running_job(now);
        match clearance {
            Some(clearance) => self.handle_clearance(now, clearance)?,
            None if trial.meets(demand) => {
                self.give_up(now, "a larger right-hand side does not raise every unknown".into());
            }
            None if is_unlucky => {
                self.edit_running_job(now).enclosing.as_mut()?.shift = 2.0 * fence.shift;
                self.follow_the_record(now);
            }
            None => self.follow_step(now, verdict, is_last_of_step, &trial),
        }
        Some(())
    }

    fn handle_clearance(&mut self, now: Time, clearance: Clearance) -> Option<()> {
        let job = self.edit_running_job(now);
        let (limit, enclosing) = (job.options.tolerance.max_error, job.enclosing.as_mut()?);
        match enclosing.above {
            None => enclosing.above = Some(clearance),
            Some(above) => match Enclosure::between(clearance, above) {
                Some(enclosure) if is_within(enclosure, limit) => enclosing.enclosure = Some(enclosure),
                found => {
                    self.follow(now, Verdict::Hopeless(shortfall(found, above)));
                    return Some(());
                }
            },
        }
        self.follow_the_record(now);
        Some(())
    }
}

/// With room for the slack that a verdict adds to every size.
fn is_within(enclosure: Enclosure, limit: Option<f64>) -> bool {
    limit.is_some_and(|limit| 1.001 * enclosure.radius <= limit)
}

fn shortfall(found: Option<Enclosure>, above: Clearance) -> String {
    match found {
        // The shift depends on the centre, and may be twice as large another time.
        Some(Enclosure { radius, .. }) => format!(
            "rounding in float64 keeps them too far apart; an error of {:.0e} or more can be certified",
            3.0 * radius
        ),
        None => format!(
            "the equation of row {} may jump near the answer, or rise with another unknown, as it does in groundwater \
             where the head drops by more than the water is deep",
            above.least_reaching_row
        ),
    }
}
