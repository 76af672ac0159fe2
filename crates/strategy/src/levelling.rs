//! Putting right the levels that no equation of a nonlinear aquifer holds. docs/free-levels.md has the rule.
//!
//! Which water is free shows only in a solution. So a vector that would pass, and may have some, is stored, and the next run begins with
//! a [`Survey`] of it, which sets the still water. That run's first snapshot mostly ends the job.
//!
//! Only a body of water whose wells balance takes more. It is moved to its initial head by an anchor. If that then carries water, the body
//! cannot stand there, and the nearest level at which it can is found by bisection, one run a step. A wrong step may leave a body
//! short of that, so a probe then shows that each can go no further.

use freewheel_certificate::{Norm, Residual};
use freewheel_iteration::{Method, Round, Survey};
use freewheel_model::Slab;
use serde::{Deserialize, Serialize};

use crate::{
    Aim, Checkpoint, Next, Strategy,
    hopeless::{has_met_the_floor, is_all_rounding},
    solving::from_scratch,
    strategy::SWITCHES_HAVE_TURNED,
};

/// Each stride of the bisection is this part of the last. With over a half, later strides can make up for a wrong one.
const NARROWING: f64 = 0.55;
/// This and the next two are in the survey's [`Survey::metre`].
const LAST_STRIDE: f64 = 1e-4;
const PROBE: f64 = 1e-2;
/// An anchor that still carries water after a stride so short is on a body that does not balance at all.
const HOPELESS_STRIDE: f64 = 1e-6;
/// A model whose cells and heads span less is taken to have a longer unit than the metre, up to the kilometre.
const LEAST_RELIEF: f64 = 10.0;
/// For each method.
const MOST_CALMINGS: usize = 4;
/// A run with a smaller relative residual is left to finish, for as long as it gains.
const NEARLY_SOLVED: f64 = 1e-6;
const MOST_SURVEYS: u8 = 200;
/// What a probe spills may be under the noise. So none is made after this many surveys, which are enough for three bisections.
const MOST_SURVEYS_TO_PROBE: u8 = 80;
/// The residuals of a body's cells may add up to a flow so many times their norm.
const NOISE: f64 = 100.0;
/// So many of Newton's steps that gain little are not left to go on, if the residual is mostly in rows that are held.
const FUTILE_STEPS: u32 = 12;

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Levelling<V> {
    /// These five are those of the [`Survey`].
    pub heads: V,
    pub round: Round,
    noise: f64,
    metre: Option<f64>,
    #[serde(default)]
    has_balanced_pocket: bool,
    search: Search,
    /// How many the job has made, with this one, and how many of them were to calm the method.
    surveys: u8,
    calmings: u8,
}

/// How far the job has come in moving bodies of water to their levels.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
enum Search {
    Direct,
    /// An anchor has carried water once. Two bodies may only have become one, so it tries again.
    Refused,
    Bisecting,
    /// Each body has been sent a little further, and its anchor should carry water.
    Probing,
    /// The present survey finds any whose anchor did not.
    Probed,
    /// There was none, and the bisection is resumed.
    Returning,
    /// Each body is as near as it can be.
    Done,
    /// A bisection found no level at all.
    Abandoned,
}

/// Why a vector is to be surveyed.
#[derive(Clone, Copy, PartialEq)]
pub(crate) enum Cause {
    /// It would pass.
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
        let Self { round, noise, has_balanced_pocket, .. } = *self;
        Survey { heads, past, round, noise, has_balanced_pocket, metre: self.metre(), anchors_still_cells }
    }

    fn metre(&self) -> f64 {
        self.metre.unwrap_or(1.0)
    }

    fn next(&self, cause: Cause, astray_by: f64) -> (Round, Search) {
        use {Cause::*, Round::*, Search::*};
        match (cause, self.round, self.search) {
            (Solved, Keep, search) => (Move(astray_by), search),
            (Solved | HeldAmiss, Move(stride), Probing) => (Move(NARROWING * stride), Probed),
            (Solved | HeldAmiss, Move(_), Probed) if astray_by > 0.0 => {
                (Move(astray_by.max(PROBE * self.metre())), Bisecting)
            }
            (Solved | HeldAmiss, Move(stride), Probed) => (Move(NARROWING * stride), Returning),
            (Solved, Move(stride), search @ (Bisecting | Returning)) if stride > LAST_STRIDE * self.metre() => {
                (Move(NARROWING * stride), search)
            }
            (Solved, Move(_), Bisecting) if astray_by > 0.0 && self.surveys < MOST_SURVEYS_TO_PROBE => {
                (Move(PROBE * self.metre()), Probing)
            }
            (Solved, _, Bisecting | Returning) => (Keep, Done),
            (Solved, _, search) => (Keep, search),
            (HeldAmiss, Move(_), Direct) => (Release, Refused),
            (HeldAmiss, Move(stride), search) if stride > HOPELESS_STRIDE * self.metre() => {
                (Move(NARROWING * stride), if search == Returning { Returning } else { Bisecting })
            }
            (HeldAmiss, Move(_), _) => (Release, Abandoned),
            (HeldAmiss, Calm | Keep, search @ (Direct | Refused)) if astray_by > 0.0 => (Move(astray_by), search),
            // The pin of a still island is never let go. It carries the trickle from the dry cells, until those are set.
            (HeldAmiss, Release, search) if self.surveys > 0 => (Calm, search),
            // A body that is let go may end anywhere.
            (HeldAmiss, _, Done) => (Release, Refused),
            (HeldAmiss, _, search) => (Release, search),
            (Restless, _, search) => (Calm, search),
        }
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
            Some(Levelling { round, search, .. }) => {
                let has_searched = matches!(search, Search::Done | Search::Abandoned);
                round != Round::Keep || levels.is_pending || levels.astray_by > 0.0 && !has_searched
            }
        }
    }

    pub(crate) fn cause_to_survey(&self, residual: &Residual, would_pass: bool) -> Option<Cause> {
        match would_pass {
            _ if is_on_its_way(residual) => None,
            true => self.is_unlevelled(residual).then_some(Cause::Solved),
            false if self.is_held_amiss(residual) && self.has_trickle_gathered(residual) => Some(Cause::Restless),
            false if self.is_held_amiss(residual) || gap_at_an_anchor(residual).is_some() => Some(Cause::HeldAmiss),
            false if has_floated_off(residual) && self.is_unlevelled(residual) => Some(Cause::Solved),
            false => self.is_restless(residual).then_some(Cause::Restless),
        }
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
            && residual.relative() > NEARLY_SOLVED;
        let is_stuck = may_be_draining || self.findings.best.is_some_and(|best| residual.norm > best.norm / 2.0);
        // Blocks that each have all of a pond in their patches may each be at rest, at levels of their own.
        let is_near = self.least_norm(residual) < SWITCHES_HAVE_TURNED * residual.scale(Norm::Two)
            || self.is_worried() && !self.is_linearised();
        let may_calm = self.findings.levelling.is_none_or(|it| match it.round {
            Round::Calm | Round::Release => {
                usize::from(it.calmings) < MOST_CALMINGS * (self.ladder.len() - self.methods_left().len())
            }
            Round::Keep | Round::Move(_) => it.calmings == 0,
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
        let noise = match cause {
            Cause::HeldAmiss => {
                let carried = residual.worst_residual.abs().min(gap_at_an_anchor(residual).unwrap_or(f64::INFINITY));
                (NOISE * (free_norm(residual) + residual.rounding_bound)).min(carried / 2.0)
            }
            Cause::Restless => 3.0 * self.least_norm(residual) + NOISE * residual.rounding_bound,
            Cause::Solved => NOISE * (residual.norm + residual.rounding_bound),
        };
        let relief = residual.levels().thickest_cell.max(residual.greatest_value - residual.least_value);
        let metre = Some((relief / LEAST_RELIEF).clamp(1e-3, 1.0));
        let (round, search, has_balanced_pocket) = (Round::Release, Search::Direct, residual.has_balanced_pocket());
        let none = Levelling { heads, round, noise, metre, has_balanced_pocket, search, surveys: 0, calmings: 0 };
        let last = self.findings.levelling.take().unwrap_or(none);
        if last.surveys >= MOST_SURVEYS {
            return self.condemn(|it| it.give_up("the water that nothing holds did not come to rest".into()));
        }
        let (surveys, calmings) = (last.surveys + 1, last.calmings + u8::from(cause == Cause::Restless));
        let (round, search) = last.next(cause, residual.levels().astray_by);
        self.findings.levelling = Some(match (cause, last.round) {
            // Those need better heads than these, so the same is made again, with the still cells anchored.
            (Cause::Restless, Round::Keep | Round::Move(_)) => Levelling { surveys, calmings, ..last },
            _ => Levelling { round, search, surveys, calmings, ..none },
        });
        // The residual will rise if any water is moved, and that is no fault of the method's.
        self.findings.checkpoint = Some(Checkpoint { vector: heads, residual_norm: from_scratch(residual) });
        self.findings.best = None;
        let needs_finest_centre = self.chances.needs_finest_centre;
        self.chances.renew();
        self.chances.needs_finest_centre = needs_finest_centre;
        self.turn_to(Aim::Solution)
    }
}

/// Whether some block has yet to do its part, as a successor may that still shows its guess.
fn is_on_its_way(residual: &Residual) -> bool {
    let levels = residual.levels();
    levels.is_pending || levels.pin_water > NOISE * (residual.norm + residual.rounding_bound)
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
