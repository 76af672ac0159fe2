//! Bounding the error of one vector, the *centre*: by fences if the system is nonlinear, and else by a tailored witness.
//!
//! The job first solves, and stores the centre as its checkpoint. The run then turns aside to solve for the fence above and
//! the one below, or for the witness. Last, the centre is frozen again, and ends the job as any certified snapshot does.
//! The fences are stored too, and stay with the result, so that its bound can be proved again.
//! Each stage follows from the job's findings, so a new driver carries on from there.

use freewheel_certificate::{Clearance, Demand, Enclosure, Fence, Norm, Quantity, Residual, Side};
use freewheel_iteration::Method;

use crate::{
    Aim, Checkpoint, Enclosing, Next, Sighting, Strategy, hopeless,
    solving::from_scratch,
    supervisor::Verdict,
    tailoring::{TAILORING, limit_on_centre},
    witness::SEEKING_WITNESS,
};

/// The relative residual of a witness's centre. Nothing is known yet of what would be enough, so it is the usual tolerance.
pub(crate) const TAILORED_AT: f64 = 1e-8;
/// The nonlinear tiers come quickly within this factor of the floor, and then linger. So they first try a centre that is so rough.
const ROUGHNESS: f64 = 32.0;
/// A centre may be worse by this factor for each [draw](Strategy::is_draw) that has gained little.
const LENIENCE: f64 = 1.3;
/// After so many of them, a fence is sought twice as far out.
const UNLUCKY_DRAWS: u32 = 10;
/// The same round a job's first centre. If its fences then stand too far apart, it has another try.
const FEW_UNLUCKY_DRAWS: u32 = 1;
/// Fences stand apart in proportion to their shift. That try takes a centre which would put them at this part of what is allowed.
/// Should they not, a third waits for the finest.
const AMPLE: f64 = 0.25;

const SEEKING_FENCES: &str = "began to solve for a fence on each side of the answer, which bound its error";

impl<V: Copy + PartialEq> Strategy<V> {
    /// Part of the centre, of a fence, or of the heads that are being surveyed, is no longer stored. It can be found again, so the job does not wait for it.
    pub fn abandon_centre(&mut self) -> Next {
        if self.stage.aim.is_solution() {
            self.findings.levelling = None;
            return self.restart(false);
        }
        self.news.push("went back to solving, since part of the answer whose error it was bounding was lost".into());
        self.findings.enclosing = None;
        self.reconsider()
    }

    /// Only a quick method can afford digits that a loose bound would not need, and only on the witness's own set-up.
    pub(crate) fn can_tailor(&self) -> bool {
        self.is_its_own_comparison() && self.stage.method.lets_blocks_rest() && !self.is_troubled()
    }

    fn is_its_own_comparison(&self) -> bool {
        self.layout.nonlinear.is_none() && self.diagnosis.dominance().is_some_and(|matrix| !matrix.has_like_signs)
    }

    /// Whether the job asks for a bound that only fences can give.
    pub(crate) fn needs_fences(&self) -> bool {
        let has_no_margin = self.layout.nonlinear.as_ref().is_some_and(|nonlinear| nonlinear.margin <= 0.0);
        has_no_margin && self.tolerance.max_error.is_some()
    }

    /// By what factor the next centre may miss the floor.
    fn roughness(&self) -> f64 {
        if self.stage.method == Method::NonlinearTiers && !self.chances.needs_finest_centre { ROUGHNESS } else { 1.0 }
    }

    /// Whether this vector is to be the centre however rough its worst row is. At the floor that is a matter of luck, and may
    /// not matter. So Newton's steps try fences as soon as they stop gaining, and again once a vector is fine enough, or
    /// before they are given up.
    fn makes_do_with(&self, residual: &Residual) -> bool {
        let is_first_try = !self.chances.needs_finest_centre && self.newton.steps_since_stride > 0;
        let shift = Fence::shift_around(residual);
        let is_promising = is_first_try && !self.newton.is_unlucky(shift) || shift <= self.chances.ample_shift;
        self.is_linearised()
            && (is_promising && hopeless::has_met_the_floor(residual)
                || self.newton.is_on_its_last_step() && hopeless::is_within_polishing(residual))
    }

    /// A fence must be found to within half its shift, which should be no harder than the centre was allowed to be.
    fn least_shift(&self, centre: &Residual) -> f64 {
        (self.roughness() - 1.0) * 2.0 * Fence::demand_on_centre(centre).limit
    }

    /// What the job should be seeking, if it has a centre. Once that is bounded, what it sought last.
    pub(crate) fn aim_around_centre(&self) -> Option<Aim<V>> {
        let (Enclosing { shift, above, .. }, centre) = (self.findings.enclosing?, self.findings.checkpoint?.vector);
        let side = if above.is_none() { Side::Above } else { Side::Below };
        Some(match self.layout.nonlinear {
            Some(_) => Aim::Fence { fence: Fence { side, shift }, centre },
            None => Aim::TailoredWitness { unit: shift, centre },
        })
    }

    /// What a vector must meet to be the centre, if the job wants one.
    pub(crate) fn demands_on_centre(&self, residual: &Residual) -> Option<Vec<Demand>> {
        let on_centre = if !self.stage.aim.is_solution() {
            return None;
        } else if self.needs_fences() {
            // Fences stand further from a worse centre, and are as sound.
            let (demand, lenience) =
                (Fence::demand_on_centre(residual), LENIENCE.powf(self.newton.steps_since_stride.into()));
            let as_it_is = if self.makes_do_with(residual) { Fence::shift_around(residual) } else { 0.0 };
            Demand { limit: as_it_is.max(demand.limit * lenience.max(self.roughness())), ..demand }
        } else if self.needs_amplification() && self.can_tailor()
            || self.chances.tailoring.is_wanted && self.is_its_own_comparison()
        {
            Demand {
                on: Quantity::Residual(Norm::Two),
                size: residual.size(Norm::Two),
                limit: limit_on_centre(residual),
            }
        } else {
            return None;
        };
        let on_residual = self.criterion().demands(residual).filter(|demand| demand.on != Quantity::Error);
        Some(on_residual.chain([on_centre]).collect())
    }

    /// The checkpoint, which has this residual, is to be the centre.
    pub(crate) fn begin_enclosing(&mut self, centre: &Residual) -> Next {
        let (shift, news) = match self.diagnosis.dominance().filter(|_| self.layout.nonlinear.is_none()) {
            Some(matrix) if self.chances.tailoring.is_wanted => (centre.tailoring_unit(matrix), TAILORING),
            Some(matrix) => (centre.tailoring_unit(matrix), SEEKING_WITNESS),
            None => (Fence::shift_around(centre).max(self.least_shift(centre)), SEEKING_FENCES),
        };
        self.news.push(news.into());
        if shift > self.chances.ample_shift {
            self.chances.ample_shift = 0.0;
        }
        (self.chances.tailoring.is_wanted, self.chances.free_row) = (false, centre.levels().free_row);
        let (origin, above, enclosure, fence_above, fence_below) = Default::default();
        self.findings.enclosing = Some(Enclosing { shift, origin, above, enclosure, fence_above, fence_below });
        self.reconsider()
    }

    /// If the witness does not bound a centre closely enough, the job goes on by its amplification, as any later one does.
    pub(crate) fn handle_witness(&mut self, enclosure: Option<Enclosure>) -> Next {
        let least = &mut self.chances.tailoring.radius;
        *least = enclosure.map(|it| it.radius).into_iter().chain(*least).reduce(f64::min);
        let enclosure = enclosure.filter(|&enclosure| is_within(enclosure, self.tolerance.max_error));
        let enclosing = self.findings.enclosing.filter(|_| enclosure.is_some());
        self.findings.enclosing = enclosing.map(|enclosing| Enclosing { enclosure, ..enclosing });
        self.reconsider()
    }

    /// Whether the next run starts from this vector. The fence above is where the search for the other begins.
    pub(crate) fn is_origin_of_fence(&self, sighting: &Sighting) -> bool {
        sighting.clearance.map_or(self.ends_step(sighting), |clearance| clearance.side == Side::Above)
    }

    pub(crate) fn judge_fence(&mut self, sighting: &Sighting, fence: Fence, stored: impl Fn() -> V) -> Next {
        let (trial, demand) = (&sighting.residual, fence.demand(&sighting.residual));
        if self.is_origin_of_fence(sighting) {
            self.enclosing().origin = Some(Checkpoint { vector: stored(), residual_norm: trial.norm });
        }
        let verdict = self.supervise(trial, &[demand], from_scratch(trial));
        // The centre's residual was a lucky draw, and the floor is too high for a fence so near.
        let is_last_try = self.chances.needs_finest_centre || self.chances.free_row.is_some();
        let draws = if is_last_try { UNLUCKY_DRAWS } else { FEW_UNLUCKY_DRAWS };
        let is_unlucky =
            self.is_draw(sighting) && self.newton.futile_steps >= draws && hopeless::has_met_the_floor(trial);
        let is_failing = verdict != Verdict::CarryOn || trial.meets(demand) || self.newton.is_on_its_last_step();
        match sighting.clearance {
            Some(clearance) => self.handle_clearance(clearance, stored()),
            None if is_failing && self.chances.free_row.is_some() => self.reject_centre(self.what_parts_fences()),
            None if trial.meets(demand) => {
                self.reject_centre("a larger right-hand side does not raise every unknown".into())
            }
            None if is_unlucky => {
                self.enclosing().shift = 2.0 * fence.shift;
                self.reconsider()
            }
            None => self.follow_step(verdict, sighting),
        }
    }

    fn handle_clearance(&mut self, clearance: Clearance, fence: V) -> Next {
        let is_first_try = self.is_linearised() && !self.chances.needs_finest_centre;
        let may_be_finer = self.roughness() > 1.0 || is_first_try || self.chances.ample_shift > 0.0;
        match self.enclosing().above.map(|above| (above, Enclosure::between(clearance, above))) {
            None => (self.enclosing().above, self.enclosing().fence_above) = (Some(clearance), Some(fence)),
            Some((_, Some(found))) if is_within(found, self.tolerance.max_error) => {
                (self.enclosing().enclosure, self.enclosing().fence_below) = (Some(found), Some(fence))
            }
            Some((_, found)) if may_be_finer && self.chances.free_row.is_none() => {
                let part = found.zip(self.tolerance.max_error).map_or(0.0, |(found, limit)| limit / found.radius);
                self.chances.ample_shift = if is_first_try { AMPLE * part * self.enclosing().shift } else { 0.0 };
                self.news.push("went back to solving, since fences need a finer answer to stand close enough".into());
                (self.chances.needs_finest_centre, self.findings.enclosing) = (true, None);
            }
            Some((_, Some(Enclosure { radius, .. }))) => {
                let why = format!("{}; {}", self.what_parts_fences(), hopeless::advice_on_error(radius));
                return self.reject_centre(why);
            }
            Some((above, None)) => return self.reject_centre(out_of_reach(&self.layout, above)),
        }
        self.reconsider()
    }

    fn what_parts_fences(&self) -> String {
        match self.chances.free_row {
            Some(row) => format!(
                "nothing holds the level of the water in {}, so other levels solve the equations too",
                self.layout.name_of(row)
            ),
            None => "rounding in float64 keeps them too far apart".into(),
        }
    }

    /// No fences will do for this centre, so another attempt would have to find another.
    fn reject_centre(&mut self, why: String) -> Next {
        self.findings.enclosing = None;
        self.condemn(|it| it.give_up(why))
    }

    pub(crate) fn enclosing(&mut self) -> &mut Enclosing<V> {
        self.findings.enclosing.as_mut().expect("only a job that has a centre encloses it")
    }
}

/// With room for the slack that a verdict adds to every size.
fn is_within(enclosure: Enclosure, limit: Option<f64>) -> bool {
    limit.is_some_and(|limit| 1.001 * enclosure.radius <= limit)
}

fn out_of_reach(layout: &freewheel_model::Layout, above: Clearance) -> String {
    format!(
        "the equation of {} may jump near the answer, or rise with another unknown, as it does in groundwater \
         where the head drops by more than the water is deep",
        layout.name_of(above.least_reaching_row)
    )
}
