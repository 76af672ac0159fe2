//! A block of any method, on a nonlinear aquifer some of whose levels no equation may hold. docs/free-levels.md has the rule.
//!
//! No method knows of this. In an ordinary run each island's pin is an *anchor*: a general head that is added to the
//! method's equations, and that carries no water if the island's flows balance. A run with a [`Survey`] first applies the rule to a stored vector:
//!
//! 1. The blocks find the [loose] water that is pumped, and one of them solves that [exactly](exact).
//! 2. They find the levels of the [still] water.
//! 3. If that has moved no head, they show the stored vector again, as confirmed. No other may be certified.
//! 4. Otherwise they anchor the loose water and run the method, and show the still cells at their levels whatever it makes of them.
//!
//! A survey depends on that vector alone. So a fault can only cost a round, and anybody can [repeat] it.

mod cells;
mod exact;
mod flood;
mod gather;
mod laws;
mod loose;
mod marks;
mod repeat;
mod still;
mod surveying;

use std::sync::Arc;

use freewheel_model::{
    Patch, Slab,
    groundwater::{Holding, Verdict},
};
pub use repeat::{Messages, Repetition, repeat_survey};
use serde::{Deserialize, Serialize};
use still::Settings;
use surveying::{Surveyed, Surveying};

use crate::{Readiness, Start, Step, Unit, Update, channels::is_of_a_survey};

/// In metres: a head that the rule would move by no more than this is at its level.
pub const NEAR: f64 = 1e-4;
/// A face with this much water on both sides joins them. A film that the tolerance leaves on a ridge is thinner.
const SUBMERGED: f64 = 1e-2;

/// What a levelling run begins with. Every block, and every successor, has its part of the very same vectors.
#[derive(Clone, Debug)]
pub struct Survey {
    /// For each own row.
    pub heads: Slab<f64>,
    /// In a time step, the heads before it. They take the place of the initial heads.
    pub past: Option<Slab<f64>>,
    pub round: Round,
    /// Present if the heads meet the tolerance. They are confirmed if none moves by more than so many metres.
    pub leeway: Option<f64>,
    pub scales: Scales,
    /// Every still cell is anchored too. That takes a new set-up, and is for a method that does not come to rest on them.
    pub anchors_still_cells: bool,
}

/// What a survey counts as small. All follow from the residual of its heads.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Scales {
    /// A flow that is no larger may come only of that residual.
    pub noise: f64,
    /// One that is no larger than this is lost on a method that stops at the usual tolerance.
    pub faint: f64,
    /// About a metre in the model's unit, or less. The small lengths of the rule are parts of it.
    pub metre: f64,
    /// In those: how far a head is moved to see what holds it.
    pub reach: f64,
}

/// How far the surveyed heads can be trusted to show where water reaches.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum Round {
    /// They are a solution.
    Keep,
    /// They are none yet, so a hollow is filled only if it is fed at any heads. The run is only to rid the method of what nothing holds.
    Calm,
    /// Something was held amiss, so the still cells are let go.
    #[default]
    Release,
}

type MakeUnit = Box<dyn Fn(Arc<Patch>) -> Box<dyn Unit> + Send>;

pub(crate) struct Levelled {
    patch: Arc<Patch>,
    blocks: usize,
    make: MakeUnit,
    /// The method's block, and the anchors that it was made with.
    inner: Box<dyn Unit>,
    anchors: Vec<(u32, f64)>,
    /// Whether it was made with other terms than the patch has.
    is_outdated: bool,
    phase: Phase,
    settings: Settings,
    held_rows: Slab<u32>,
}

enum Phase {
    Surveying(Box<Surveying>, Box<Start>),
    Solving,
    /// The survey has moved nothing, so the method is not run. `true` once the block has said that it has nothing to do.
    Showing(Slab<f64>, Verdict, bool),
}

impl Levelled {
    pub fn new(patch: Arc<Patch>, blocks: usize, make: impl Fn(Arc<Patch>) -> Box<dyn Unit> + Send + 'static) -> Self {
        let (anchors, settings, held_rows) = Default::default();
        Self {
            inner: make(patch.clone()),
            make: Box::new(make),
            patch,
            blocks,
            anchors,
            is_outdated: false,
            phase: Phase::Solving,
            settings,
            held_rows,
        }
    }

    /// Anchors and forcings change only the terms, so a new block says in its set-up just what the old one did.
    fn begin_method(&mut self, start: Start, anchors: Vec<(u32, f64)>, settings: Settings) {
        if std::mem::take(&mut self.is_outdated) || anchors != self.anchors {
            let patch = if anchors.is_empty() { self.patch.clone() } else { self.patch.anchored(&anchors).into() };
            if anchors != self.anchors || !self.inner.take_terms(&patch) {
                (self.inner, self.anchors) = ((self.make)(patch), anchors);
            }
        }
        (self.phase, self.settings) = (Phase::Solving, settings);
        self.inner.begin(start);
    }

    fn follow(&mut self, mut start: Start, Surveyed { verdict, settings, anchors, held_rows, updates }: Surveyed) {
        let survey = start.survey.take().expect("the run has been surveyed");
        self.held_rows = held_rows;
        if verdict != Verdict::Unchecked {
            (self.phase, self.settings) = (Phase::Showing(survey.heads, verdict, false), settings);
            return;
        }
        // A later guess, as at each of Newton's steps, has had the moves already.
        let guess = start.guess.map(|it| {
            if it == survey.heads { settings.applied_to(&it) } else { settings.imposed_on(it.to_vec()) }.into()
        });
        let settings = if survey.round == Round::Release { Settings::default() } else { settings };
        self.begin_method(Start { guess, ..start }, anchors, settings);
        updates.into_iter().for_each(|update| self.inner.receive(update));
    }

    fn is_solving(&self) -> bool {
        matches!(self.phase, Phase::Solving)
    }
}

impl Unit for Levelled {
    fn begin(&mut self, mut start: Start) {
        if let Some(patch) = start.patch.take().filter(|patch| !Arc::ptr_eq(patch, &self.patch)) {
            (self.patch, self.is_outdated) = (patch, true);
        }
        match start.survey.clone() {
            Some(survey) => {
                let rhs = start.rhs.clone().expect("a block begins with a right-hand side");
                self.phase =
                    Phase::Surveying(Surveying::new(&self.patch, self.blocks, rhs, survey).into(), start.into());
            }
            None => {
                let pins = Vec::from_iter(self.patch.remedy.iter().flat_map(|remedy| remedy.levels()));
                self.held_rows = pins.iter().map(|pin| pin.0).filter(|&row| row < self.patch.within[0]).collect();
                self.begin_method(start, pins, Settings::default());
            }
        }
    }

    fn announce(&self, guess: Option<&[f64]>, publish: &mut Vec<Update>) {
        self.inner.announce(guess, publish);
    }

    fn receive(&mut self, update: Update) {
        match &mut self.phase {
            Phase::Surveying(surveying, _) => surveying.receive(&self.patch, update),
            Phase::Solving if !is_of_a_survey(update.channel) => self.inner.receive(update),
            _ => {}
        }
    }

    fn readiness(&self) -> Readiness {
        match &self.phase {
            Phase::Surveying(surveying, _) if surveying.is_waiting() => Readiness::Stale,
            Phase::Showing(.., true) => Readiness::Stale,
            Phase::Solving => self.inner.readiness(),
            _ => Readiness::Urgent,
        }
    }

    fn discord(&self) -> f64 {
        if self.is_solving() { self.inner.discord() } else { 0.0 }
    }

    fn equilibrated(&self) -> crate::Equilibrated {
        self.inner.equilibrated()
    }

    fn disturbance(&mut self) -> Option<f64> {
        if self.is_solving() { self.inner.disturbance() } else { None }
    }

    fn aim_at(&mut self, ample: f64) {
        self.inner.aim_at(ample);
    }

    fn acknowledge(&mut self, publish: &mut Vec<Update>) {
        self.inner.acknowledge(publish);
    }

    fn step(&mut self, publish: &mut Vec<Update>) -> Step {
        match &mut self.phase {
            Phase::Solving => self.inner.step(publish),
            Phase::Surveying(surveying, start) => {
                if let Some(surveyed) = surveying.step(&self.patch, publish) {
                    let start = std::mem::take(&mut **start);
                    self.follow(start, surveyed);
                }
                Step::Preparing
            }
            Phase::Showing(.., has_said) => {
                *has_said = true;
                Step::Swept { residual_squared: 0.0 }
            }
        }
    }

    fn seek_accord(&mut self, occasion: u64) -> bool {
        !self.is_solving() || self.inner.seek_accord(occasion)
    }

    fn values(&mut self) -> Vec<f64> {
        match &self.phase {
            Phase::Surveying(_, start) => start.survey.iter().flat_map(|it| it.heads.iter().copied()).collect(),
            Phase::Showing(heads, ..) => heads.to_vec(),
            Phase::Solving => self.settings.imposed_on(self.inner.values()),
        }
    }

    fn holding(&self) -> Holding {
        Holding {
            rows: self.held_rows.clone(),
            free_row: self.settings.free_row,
            has_free_hollow: self.settings.has_free_hollow,
            verdict: match self.phase {
                Phase::Surveying(..) => Verdict::Pending,
                Phase::Showing(_, verdict, _) => verdict,
                Phase::Solving => Verdict::Unchecked,
            },
        }
    }
}
