//! The outer loop of a nonlinear job: inexact Newton (Dembo, Eisenstat and Steihaug 1982), one run a step.
//!
//! A run solves the equations as linearised at its guess. Once its live residual has fallen far enough, a snapshot is
//! called and stored. If that is not certified, it is the next run's guess. So each step has a report of the true
//! residual, and is a checkpoint.

use freewheel_certificate::{Demand, Fence, Quantity, Residual};
use freewheel_iteration::Method;

use crate::{Live, Next, Purpose, Sighting, Strategy, hopeless::has_met_the_floor, supervisor::Verdict};

/// How far a step's live residual must fall. A step's set-up and snapshot cost as much as gaining some digits.
const FORCING: f64 = 1e-2;
/// A quick run may be over before its first estimate is heard. Then it is enough to be this far below its origin's.
const SURELY_ENOUGH: f64 = 1e-6;
/// Until news has gone round a few times, the live residual knows only of each block's own troubles.
const LEAST_ROUNDS: u64 = 3;
/// The residual need not fall at every step, least of all while switches are turning. But it must fall to this part...
const PROGRESS: f64 = 0.5;
/// ...of its least within so many.
const PATIENCE: u32 = 20;
/// Where a water table thins, the slopes are Picard's, and the steps may gain just enough to go on for ever. The last resort has the true
/// derivatives, and solves a model of one block and so many rows at once. So that is given up to it after so many steps above the floor.
const FEW_ROWS: u64 = 10_000;
/// With so few, each patch has most of the model however it is cut.
const VERY_FEW_ROWS: u64 = 256;
const MOST_STEPS_ON_FEW_ROWS: u32 = 30;
/// At the floor a lucky step may count as progress, but none falls to this part.
const STRIDE: f64 = 0.25;
/// A step from nearly singular slopes may overshoot enormously and still come back. Beyond this many times `‖b‖`, it is
/// the linear method that has broken down.
const BLOW_UP: f64 = 1e13;
/// At the floor one step's worst row may be a thousand times another's. This factor is borne, and as much again for each futile step.
const BAD_LUCK: f64 = 4.0;

/// Whether a step's end is no place to go on from.
fn has_blown_up(residual: &Residual) -> bool {
    !residual.is_finite() || residual.rhs_norm > 0.0 && residual.norm > BLOW_UP * residual.yardstick()
}

pub(crate) struct Newton {
    least_norm: f64,
    pub steps_above_the_floor: u32,
    pub futile_steps: u32,
    /// The norm after the latest stride, and the steps since.
    stride_norm: f64,
    pub steps_since_stride: u32,
    /// The least that fences round any step's end would have had.
    least_shift: f64,
    /// Whether only an open budget kept the last step's end from passing, and the gap that such a step must beat.
    awaits_budget: bool,
    least_gap: f64,
    /// The largest live residual of this step.
    peak: f64,
    /// Whether its linear method has stalled, and whether the last step's did.
    has_stalled: bool,
    had_stalled: bool,
}

impl<V: Copy + PartialEq> Strategy<V> {
    /// Whether the run is a step that should end now. To be called only with estimates from every block.
    pub fn has_stepped(&mut self) -> bool {
        let origin_norm = self.origin().map_or(self.live.rhs, |origin| origin.residual_norm);
        self.is_linearised() && self.newton.has_stepped(self.live, origin_norm)
    }

    /// Whether the next step is to start from this vector.
    pub(crate) fn ends_step(&self, sighting: &Sighting) -> bool {
        self.is_last_of_step(sighting) && !has_blown_up(&sighting.residual)
    }

    /// Whether a vector is a new attempt at the smallest residual that rounding allows. The end of each step is one. The nonlinear
    /// tiers take no steps, but at the floor each of their snapshots is as good as one.
    pub(crate) fn is_draw(&self, sighting: &Sighting) -> bool {
        self.ends_step(sighting) || self.stage.method == Method::NonlinearTiers && has_met_the_floor(&sighting.residual)
    }

    fn is_last_of_step(&self, sighting: &Sighting) -> bool {
        self.is_linearised() && sighting.purpose == Purpose::Finish
    }

    /// A level that is faintly held may close its budget step by step, under the rounding of the other rows.
    pub(crate) fn note_budget(&mut self, sighting @ Sighting { residual, .. }: &Sighting, demands: &[Demand]) {
        if self.ends_step(sighting) {
            let mut missed = demands.iter().filter(|demand| !residual.meets(**demand));
            let gap =
                missed.try_fold(0.0, |gap, it| (it.on == Quantity::Imbalance).then_some(it.size.computed.max(gap)));
            self.newton.note_gap(gap.filter(|&gap| gap > 0.0));
        }
    }

    /// Follows the verdict on a vector, unless that is the end of a step.
    pub(crate) fn follow_step(&mut self, verdict: Verdict, sighting: &Sighting) -> Next {
        if self.is_draw(sighting) {
            self.newton.note_draw(sighting.residual.norm);
            self.newton.steps_above_the_floor += u32::from(!has_met_the_floor(&sighting.residual));
            self.newton.least_shift = self.newton.least_shift.min(Fence::shift_around(&sighting.residual));
        }
        match verdict {
            Verdict::Hopeless(_) => self.follow(verdict),
            _ if self.ends_step(sighting) => self.flee_overshoot(&sighting.residual).unwrap_or_else(|| self.step_on()),
            // It has blown up. To forgive it a stall would only call for the same vector again.
            Verdict::CarryOn | Verdict::Stalled(_) if self.is_last_of_step(sighting) => self.follow(Verdict::Diverged),
            _ => self.follow(verdict),
        }
    }

    /// Starts the next step from its origin.
    fn step_on(&mut self) -> Next {
        let few = if self.layout.blocks.len() == 1 { FEW_ROWS } else { VERY_FEW_ROWS };
        let is_small_aquifer = self.layout.is_water_balance() && self.layout.active() <= few;
        let can_step_down = is_small_aquifer && self.stage.aim.is_solution() && !self.methods_left().is_empty();
        let creeps = can_step_down && self.newton.steps_above_the_floor >= MOST_STEPS_ON_FEW_ROWS;
        match self.newton.goes_on() && !creeps {
            true => self.restart(true),
            // Another start would cost more than all of the last resort.
            false if can_step_down && self.layout.active() <= VERY_FEW_ROWS => self.condemn(Self::turn_to_last_resort),
            false => self.condemn(Self::leave_steps),
        }
    }

    /// Newton's steps have no safeguard, and their slopes are wrong behind a capped face and on dry ground. So where an aquifer's job
    /// cannot step down, it keeps its method, and the last resort polishes what the steps could not settle.
    pub(crate) fn settle_by_continuation(&mut self) -> Option<Next> {
        let is_last_chance = self.is_linearised() && self.methods_left().is_empty();
        (is_last_chance && self.layout.is_water_balance() && self.stage.aim.is_solution()).then(|| {
            self.hand_down_to_last_resort();
            self.begin_polishing("Newton's steps did not settle in some rows")
        })
    }

    fn leave_steps(&mut self) -> Next {
        self.start_elsewhere().or_else(|| self.settle_by_continuation()).unwrap_or_else(|| self.turn_to_last_resort())
    }

    fn turn_to_last_resort(&mut self) -> Next {
        match self.methods_left().last().copied() {
            // Every method but the last would take the same steps.
            Some(last) => {
                self.news.push(format!("Newton's steps did not settle, so the job stepped down to {last}"));
                self.change_method(last, true)
            }
            None => self.give_up("Newton's steps did not settle; the equations may have no solution".into()),
        }
    }
}

impl Default for Newton {
    fn default() -> Self {
        Self {
            least_norm: f64::INFINITY,
            steps_above_the_floor: 0,
            futile_steps: 0,
            stride_norm: f64::INFINITY,
            steps_since_stride: 0,
            least_shift: f64::INFINITY,
            awaits_budget: false,
            least_gap: f64::INFINITY,
            peak: 0.0,
            has_stalled: false,
            had_stalled: false,
        }
    }
}

impl Newton {
    pub fn handle_run(&mut self) {
        (self.peak, self.has_stalled) = (0.0, false);
    }

    /// Returns whether to end the step here. The slopes may be all but singular, with every switch off, and the next
    /// step's need not be. A second stall in a row is the method's fault.
    pub fn forgives_stall(&mut self) -> bool {
        self.has_stalled = !std::mem::take(&mut self.had_stalled);
        self.has_stalled
    }

    fn has_stepped(&mut self, live: Live, origin_norm: f64) -> bool {
        self.peak = self.peak.max(live.residual);
        // Such an origin's residual may be all rounding, and the step could only stall in going so far below it.
        let surely_enough = if self.awaits_budget { FORCING } else { SURELY_ENOUGH };
        let enough = (FORCING * self.peak).max(surely_enough * origin_norm);
        self.has_stalled || live.rounds >= LEAST_ROUNDS && live.residual <= enough
    }

    /// Whether another step is likely to give fences a far smaller shift than this.
    pub fn is_unlucky(&self, shift: f64) -> bool {
        shift > self.least_shift * BAD_LUCK.powf((1 + self.steps_since_stride).into())
    }

    pub fn is_on_its_last_step(&self) -> bool {
        self.futile_steps + 1 >= PATIENCE
    }

    /// At the end of a step, says whether another is worth taking.
    fn goes_on(&mut self) -> bool {
        self.had_stalled = self.has_stalled;
        self.futile_steps < PATIENCE
    }

    fn note_gap(&mut self, gap: Option<f64>) {
        self.awaits_budget = gap.is_some();
        if let Some(gap) = gap.filter(|&gap| gap < PROGRESS * self.least_gap) {
            (self.least_gap, self.futile_steps) = (gap, 0);
        }
    }

    /// Notes the norm of a true residual.
    fn note_draw(&mut self, norm: f64) {
        self.futile_steps += 1;
        if norm < PROGRESS * self.least_norm {
            (self.least_norm, self.futile_steps) = (norm, 0);
        }
        self.steps_since_stride += 1;
        if norm < STRIDE * self.stride_norm {
            (self.stride_norm, self.steps_since_stride) = (norm, 0);
        }
    }
}
