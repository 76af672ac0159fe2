//! Bounding the error of a nonlinear system that is no contraction, by a fence on each side of its answer.
//!
//! The job first goes on until its residual is all rounding, and that checkpoint is the *centre*. The run then turns aside
//! to solve for the fence above, and then for the one below. Last, the centre is frozen again, and ends the job as any
//! certified snapshot does. Each stage follows from the job's record, so a new coordinator carries on from there.

use freewheel_certificate::{Clearance, Demand, Enclosure, Fence, Quantity, Residual, Side};

use super::{Coordinator, newton, sites::Sites, supervisor::Verdict, timing::Purpose};
use crate::{Checkpoint, Enclosing, JobRecord, Time, notice::Aim};

impl JobRecord {
    /// The fence that it should be seeking, or the last one if it has both.
    pub(super) fn fence(&self) -> Option<Aim> {
        let (Enclosing { shift, above, .. }, centre) = (self.enclosing?, self.checkpoint?.vector.id);
        let side = if above.is_none() { Side::Above } else { Side::Below };
        Some(Aim::Fence { fence: Fence { side, shift }, centre })
    }
}

impl Coordinator {
    /// Whether the running job asks for a bound that only fences can give.
    pub(super) fn needs_fences(&self) -> bool {
        self.run.as_ref().is_some_and(|run| {
            let has_no_margin = run.layout.nonlinear.as_ref().is_some_and(|nonlinear| nonlinear.margin <= 0.0);
            has_no_margin && self.criterion(run.order.job).tolerance.max_error.is_some()
        })
    }

    /// What a vector must meet to be the centre, of a job that has none yet.
    pub(super) fn demands_on_centre(&self, residual: &Residual) -> Option<Vec<Demand>> {
        let order = self.run.as_ref()?.order;
        let on_residual = self.criterion(order.job).demands(residual).filter(|demand| demand.on != Quantity::Error);
        (order.aim == Aim::Solution && self.needs_fences())
            .then(|| on_residual.chain([Fence::demand_on_centre(residual)]).collect())
    }

    /// The checkpoint, which has this residual, is to be the centre.
    pub(super) fn begin_enclosing(&mut self, now: Time, centre: &Residual) {
        let run = self.run.as_mut().expect("only a run has a centre");
        run.note(now, "began to solve for a fence on each side of the answer, which bound its error".into());
        let shift = Fence::shift_around(centre);
        self.edit_running_job(now).enclosing = Some(Enclosing { shift, origin: None, above: None, enclosure: None });
        self.follow_the_record(now);
    }

    /// A centre can be found again, so a job does not wait for one that is lost.
    pub(super) fn abandon_lost_centre(&mut self, now: Time, sites: &Sites) {
        let Some(run) = &mut self.run else { return };
        if let Aim::Fence { centre, .. } = run.order.aim
            && !sites.missing(&run.layout, &[centre]).is_empty()
        {
            run.note(now, "went back to solving, since part of the answer to be fenced in was lost".into());
            self.edit_running_job(now).enclosing = None;
        }
    }

    pub(super) fn conclude_fence(&mut self, now: Time, sites: &Sites, fence: Fence) -> Option<()> {
        let run = self.run.as_ref()?;
        let snapshot = run.snapshot.as_ref()?;
        let (trial, clearance) = snapshot.tallied.as_ref().map(|tallied| (tallied.residual, tallied.clearance))?;
        let is_last_of_step = run.is_linearised() && snapshot.purpose == Purpose::Finish;
        let ends_step = is_last_of_step && !newton::has_blown_up(&trial);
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
            None => self.follow_step(now, verdict, is_last_of_step, &trial),
        }
        Some(())
    }

    fn handle_clearance(&mut self, now: Time, clearance: Clearance) -> Option<()> {
        let job = self.edit_running_job(now);
        let (limit, enclosing) = (job.options.tolerance.max_error?, job.enclosing.as_mut()?);
        match enclosing.above {
            None => enclosing.above = Some(clearance),
            Some(above) => match Enclosure::between(clearance, above) {
                Some(enclosure) if enclosure.radius <= limit => enclosing.enclosure = Some(enclosure),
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
