//! Putting right the levels that no equation of a nonlinear aquifer holds. docs/free-levels.md has the rule.
//!
//! Which water is free shows only in a solution. So a vector that would pass, and may have some, is stored, and the next run begins with
//! a [`Survey`] of it. If that moves no head, the run shows the same vector again, and only then may it be certified. Otherwise the run
//! solves the equations with the water where the survey has put it, and its answer is surveyed in turn.

use freewheel_certificate::{Demand, Norm, Residual};
use freewheel_iteration::{Method, NEAR, Round, Scales, Survey};
use freewheel_model::{Slab, groundwater::Verdict};
use serde::{Deserialize, Serialize};

use crate::{
    Aim, Checkpoint, Next, Strategy,
    hopeless::{has_met_the_floor, is_all_rounding, lacks_only_budgets},
    solving::from_scratch,
    strategy::SWITCHES_HAVE_TURNED,
};

/// A model whose cells and heads span less is taken to have a longer unit than the metre, up to the kilometre.
const LEAST_RELIEF: f64 = 10.0;
/// For each method.
const MOST_CALMINGS: usize = 4;
/// A run with a smaller relative residual is left to finish, for as long as it gains.
const NEARLY_SOLVED: f64 = 1e-6;
/// So is one that has made fewer sweeps than hard ground may well need. A large model's first snapshot comes long before that.
const AMPLE_SWEEPS: f64 = 100.0;
const MOST_SURVEYS: u8 = 100;
/// After so many, a budget that stays open is left to the methods.
const MOST_FOR_BUDGETS: u8 = 16;
/// The usual tolerance. With heads that meet it, a survey's [`Scales::reach`] is the least. It grows with their residual, so that water
/// which a looser tolerance has only left a little off is not taken for loose.
const USUAL: f64 = 1e-8;
const REACH: [f64; 2] = [0.1, 100.0];
/// The residuals of a body's cells may add up to a flow so many times their norm.
const NOISE: f64 = 100.0;
/// So many of Newton's steps that gain little are not left to go on, if the residual is mostly in rows that are held.
const FUTILE_STEPS: u32 = 12;

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Levelling<V> {
    /// These four are those of the [`Survey`]. A record of format 11 or earlier has only the first, and leads to a survey that decides nothing.
    pub heads: V,
    #[serde(default, rename = "trust")]
    pub round: Round,
    #[serde(default)]
    leeway: Option<f64>,
    #[serde(default)]
    scales: Option<Scales>,
    /// How many the job has made, with this one, and how many of them were to calm the method.
    surveys: u8,
    calmings: u8,
}

/// Why a vector is to be surveyed.
#[derive(Clone, Copy, PartialEq)]
pub(crate) enum Cause {
    /// It would pass.
    Passing,
    /// It is a solution, but the method must go on from it with the water at its levels.
    Solved,
    /// The method has done all that it can. What is left is water that an anchor carries, or that reaches a cell which was still.
    HeldAmiss,
    /// The method gains no more, as when it stirs a pond that nothing holds.
    Restless,
}

impl<V> Levelling<V> {
    /// What a block begins with, given its own rows of the heads and of any past.
    pub fn survey(&self, heads: Slab<f64>, past: Option<Slab<f64>>) -> Survey {
        let anchors_still_cells = self.calmings > 0 && self.round != Round::Release;
        let scales = self.scales.unwrap_or(Scales { noise: 0.0, faint: 0.0, metre: 1.0, reach: REACH[0] });
        Survey { heads, past, round: self.round, leeway: self.leeway, scales, anchors_still_cells }
    }
}

/// Those of the survey that may confirm a vector with this residual.
pub fn scales_of_survey(residual: &Residual) -> Scales {
    // Tallies may be merged in any order, which shows in the last bits of their sums.
    let rounded = |it: f64| f64::from_bits((it.to_bits() >> 48 << 48) + (1 << 48));
    let relief = residual.levels().thickest_cell.max(residual.greatest_value - residual.least_value);
    // Where flows are faint, the usual tolerance is the floor of rounding. Such a residual is no looser one, however large beside them.
    let usual = (USUAL * residual.scale(Norm::Two)).max(residual.floor(Norm::Two)).max(f64::MIN_POSITIVE);
    Scales {
        noise: rounded(NOISE * (residual.norm + residual.rounding_bound)),
        faint: rounded(NOISE * (USUAL * residual.scale(Norm::Two) + residual.rounding_bound)),
        metre: (relief / LEAST_RELIEF).clamp(1e-3, 1.0),
        reach: rounded((REACH[0] * residual.norm / usual).min(REACH[1])).clamp(REACH[0], REACH[1]),
    }
}

impl<V: Copy + PartialEq> Strategy<V> {
    /// The survey that the present run begins with.
    pub fn levelling(&self) -> Option<Levelling<V>> {
        self.findings.levelling.filter(|_| self.stage.aim.is_solution())
    }

    /// Whether a vector of the present run must not be certified, however small its residual.
    pub fn is_unlevelled(&self, residual: &Residual) -> bool {
        let levels = residual.levels();
        match self.findings.levelling {
            // A centre was judged before it became one.
            _ if !self.stage.aim.is_solution() => false,
            None => levels.may_be_free() || is_on_its_way(residual),
            Some(_) => levels.verdict != Some(Verdict::Confirmed),
        }
    }

    pub(crate) fn cause_to_survey(&self, residual: &Residual, demands: &[Demand]) -> Option<Cause> {
        match demands.iter().all(|&demand| residual.meets(demand)) {
            _ if is_on_its_way(residual) => None,
            true => self.is_unlevelled(residual).then_some(Cause::Passing),
            // More is asked now than when it was surveyed, and the run would only go on showing it.
            false if residual.levels().verdict.is_some_and(|it| it < Verdict::Unchecked) => Some(Cause::Solved),
            false if self.is_held_amiss(residual) && self.has_trickle_gathered(residual) => Some(Cause::Restless),
            false if self.is_held_amiss(residual) || gap_at_an_anchor(residual).is_some() => Some(Cause::HeldAmiss),
            false if has_floated_off(residual) && self.is_unlevelled(residual) => Some(Cause::Solved),
            false if lacks_only_budgets(residual, demands) && self.may_close_a_budget(residual) => Some(Cause::Solved),
            false => self.is_restless(residual).then_some(Cause::Restless),
        }
    }

    /// Whether a survey may do so, where all else passes. The norm cannot see the faint rain that should fill a hollow, nor the faint
    /// flow through an anchor that was set by rougher heads. So the method would never mend either.
    fn may_close_a_budget(&self, residual: &Residual) -> bool {
        let may_be_anchored = residual.levels().free_row.is_some() && has_met_the_floor(residual);
        let is_worth_another = |it: Levelling<V>| it.round != Round::Keep || may_be_anchored;
        self.stage.aim.is_solution()
            && residual.levels().may_be_free()
            && self.findings.levelling.is_none_or(|it| it.surveys < MOST_FOR_BUDGETS && is_worth_another(it))
    }

    fn is_held_amiss(&self, residual: &Residual) -> bool {
        let (held, free) = (residual.levels().held_norm, free_norm(residual));
        // Until then, the anchor may only be taking up the residuals of the other cells.
        let is_far_above = held >= free * (2.0 * (residual.rows as f64).sqrt()).max(4.0 * NOISE);
        let has_converged = is_far_above || free <= 4.0 * residual.rounding_bound;
        held > 3.0 * free
            && (has_converged
                || self.is_worried()
                || self.pace.condemns(free)
                || self.newton.futile_steps >= FUTILE_STEPS)
    }

    /// The method's dry cells pass their trickle on to an outlet, but those that are shown do not. With anchors, neither do.
    fn has_trickle_gathered(&self, residual: &Residual) -> bool {
        self.findings.levelling.is_some_and(|it| it.round == Round::Keep && it.calmings == 0)
            && residual.levels().held_norm <= residual.total_trickle()
    }

    fn is_restless(&self, residual: &Residual) -> bool {
        // A pond that drains over a ridge does so ever more slowly, and the tiers' snapshots are too far apart to wait for a second.
        let may_be_draining = self.stage.method == Method::NonlinearTiers
            && self.findings.levelling.is_none()
            && self.live.sweeps >= AMPLE_SWEEPS
            && residual.relative() > NEARLY_SOLVED;
        let is_stuck = may_be_draining || self.findings.best.is_some_and(|best| residual.norm > best.norm / 2.0);
        // Blocks that each have all of a pond in their patches may each be at rest, at levels of their own.
        let is_near = self.least_norm(residual) < SWITCHES_HAVE_TURNED * residual.scale(Norm::Two)
            || self.is_worried() && !self.is_linearised();
        let may_calm = self.findings.levelling.is_none_or(|it| match it.round {
            Round::Calm | Round::Release => {
                usize::from(it.calmings) < MOST_CALMINGS * (self.ladder.len() - self.methods_left().len())
            }
            Round::Keep => it.calmings == 0,
        });
        let is_adrift = self.findings.levelling.is_none()
            && residual.levels().has_free_island
            && residual.levels().held_norm == 0.0;
        (is_stuck && is_near || self.pace.condemns(residual.norm) || is_adrift)
            && may_calm
            && !residual.may_have_run_away()
            && residual.levels().may_be_free()
            && !has_met_the_floor(residual)
    }

    /// The true norm, or the blocks' own if that is less. In a step of Newton's theirs is only of the slopes.
    fn least_norm(&self, residual: &Residual) -> f64 {
        if self.is_linearised() { residual.norm } else { residual.norm.min(self.live.residual) }
    }

    /// Begins a run with a survey of these heads.
    pub(crate) fn survey(&mut self, cause: Cause, heads: V, residual: &Residual) -> Next {
        if let (Cause::Passing, Some(Verdict::Unsolved(row))) = (cause, residual.levels().verdict) {
            return self.give_up(format!(
                "nothing holds the level of the pumped water in {}, and it could not be solved for, being too intricate or its flows too faint; give that water a drain or a general head",
                self.layout.name_of(row)
            ));
        }
        let last = self.findings.levelling.take();
        let (surveys, calmings) = last.map_or((0, 0), |it| (it.surveys, it.calmings));
        if surveys >= MOST_SURVEYS {
            return self.condemn(|it| it.give_up("the water that nothing holds did not come to rest".into()));
        }
        let (surveys, calmings) = (surveys + 1, calmings + u8::from(cause == Cause::Restless));
        let (mut scales, last_round) = (scales_of_survey(residual), last.map(|it| it.round));
        let round = match cause {
            Cause::Passing | Cause::Solved => Round::Keep,
            Cause::HeldAmiss => {
                // The pin of a still island is never let go. It carries the trickle from the dry cells, until those are set.
                if last_round == Some(Round::Release) { Round::Calm } else { Round::Release }
            }
            Cause::Restless => {
                scales.noise = 3.0 * self.least_norm(residual) + NOISE * residual.rounding_bound;
                Round::Calm
            }
        };
        // Still water is set exactly at least once.
        let leeway = (cause == Cause::Passing).then_some(if last_round == Some(Round::Keep) { NEAR } else { 0.0 });
        self.findings.levelling = Some(match last {
            // That round needs better heads than these, so the same is made again, with the still cells anchored.
            Some(last) if cause == Cause::Restless && last.round == Round::Keep => {
                Levelling { surveys, calmings, ..last }
            }
            _ => Levelling { heads, round, leeway, scales: Some(scales), surveys, calmings },
        });
        // The residual will rise if any water is moved, and that is no fault of the method's.
        self.findings.checkpoint = Some(Checkpoint { vector: heads, residual_norm: from_scratch(residual) });
        self.findings.best = None;
        let needs_finest_centre = self.chances.needs_finest_centre;
        self.chances.renew();
        self.chances.needs_finest_centre = needs_finest_centre;
        // Steps that wander call for survey after survey, which must not keep the job from its last resort.
        let (steps, next) = (self.newton.steps_above_the_floor, self.turn_to(Aim::Solution));
        self.newton.steps_above_the_floor = steps;
        next
    }
}

/// Whether some block has yet to do its part, as a successor may that still shows its guess.
fn is_on_its_way(residual: &Residual) -> bool {
    let levels = residual.levels();
    levels.verdict == Some(Verdict::Pending) || levels.pin_water > NOISE * (residual.norm + residual.rounding_bound)
}

/// Whether an island balances at a level so far off that its rounding keeps it from passing. Only a survey will bring it back.
fn has_floated_off(residual: &Residual) -> bool {
    residual.levels().has_free_island && residual.may_have_run_away() && is_all_rounding(residual)
}

/// What leaves an island's budget open, if an anchor may be carrying that under the rounding of the rest of the model.
fn gap_at_an_anchor(residual: &Residual) -> Option<f64> {
    residual.open_island().filter(|gap| has_met_the_floor(residual) && residual.levels().held_norm > gap / 2.0)
}

/// The 2-norm of the residuals of the rows that are not held, as far as a difference of squares can tell it.
fn free_norm(residual: &Residual) -> f64 {
    residual.norm * (1.0 - (residual.levels().held_norm / residual.norm).powi(2)).max(1e-14).sqrt()
}
