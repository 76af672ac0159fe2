//! A block of any method, on a nonlinear aquifer some of whose levels no equation may hold. docs/free-levels.md has the rule.
//!
//! No method knows of this. In an ordinary run each island's pin is an *anchor*: a general head that is added to the
//! method's equations, and that carries no water if the island's flows balance. In a run with a [`Survey`], the blocks first find out together
//! which cells no water reaches, and which bodies of water nothing holds. They anchor those bodies, and show those cells at their
//! levels whatever the method makes of them.

mod cliffs;
mod flood;
mod marks;
mod surveying;

use std::sync::Arc;

use freewheel_model::{Patch, Slab, groundwater::Holding};
use marks::Settings;
use serde::{Deserialize, Serialize};
use surveying::{Surveyed, Surveying};

use crate::{
    Readiness, Start, Step, Unit, Update,
    channels::{ANCHORS, FLOODS, SURVEYED},
};

/// What a levelling run begins with. Every block, and every successor, has its part of the very same vectors.
#[derive(Clone, Debug)]
pub struct Survey {
    /// For each own row.
    pub heads: Slab<f64>,
    /// In a time step, the heads before it. They take the place of the initial heads.
    pub past: Option<Slab<f64>>,
    pub round: Round,
    /// A flow that is no larger may come only of the heads' residual.
    pub noise: f64,
    /// The sources of some pocket cancel. No block can tell that of those which are under the noise.
    pub has_balanced_pocket: bool,
    /// About a metre in the model's unit, or less. The small lengths of the rule are parts of it.
    pub metre: f64,
    /// Every still cell is anchored too. That takes a new set-up, and is for a method that does not come to rest on them.
    pub anchors_still_cells: bool,
}

/// What a levelling run does with the bodies of water whose wells balance.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum Round {
    /// As the next, but the heads are no solution yet. The run is only to rid the method of what nothing holds.
    Calm,
    /// Anchors each where it stands.
    Keep,
    /// Moves each anchor by this much: back if it has carried water, and otherwise towards the initial head, but not past it.
    Move(f64),
    /// Lets go of those whose anchors carried water. The heads are no solution, so it cannot tell which cells will be still.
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
    surveying: Option<Box<Surveying>>,
    settings: Settings,
    held_rows: Slab<u32>,
}

impl Levelled {
    pub fn new(patch: Arc<Patch>, blocks: usize, make: impl Fn(Arc<Patch>) -> Box<dyn Unit> + Send + 'static) -> Self {
        let (anchors, surveying, settings, held_rows) = Default::default();
        Self {
            inner: make(patch.clone()),
            make: Box::new(make),
            patch,
            blocks,
            anchors,
            is_outdated: false,
            surveying,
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
        (self.surveying, self.settings) = (None, settings);
        self.inner.begin(start);
    }

    fn follow(&mut self, Surveyed { start, settings, anchors, held_rows, updates }: Surveyed) {
        let survey = start.survey.expect("the run has been surveyed");
        let guess = start.guess.map(|guess| settings.imposed_on(guess.to_vec()).into());
        let settings = if survey.round == Round::Release { Settings::default() } else { settings };
        self.held_rows = held_rows;
        self.begin_method(Start { guess, survey: None, ..start }, anchors, settings);
        updates.into_iter().for_each(|update| self.inner.receive(update));
    }
}

impl Settings {
    fn imposed_on(&self, mut heads: Vec<f64>) -> Vec<f64> {
        self.still.iter().for_each(|&(point, level)| heads[point as usize] = level);
        for &(point, floor) in &self.floors {
            heads[point as usize] = heads[point as usize].clamp(floor, f64::INFINITY);
        }
        heads
    }
}

impl Unit for Levelled {
    fn begin(&mut self, mut start: Start) {
        if let Some(patch) = start.patch.take().filter(|patch| !Arc::ptr_eq(patch, &self.patch)) {
            (self.patch, self.is_outdated) = (patch, true);
        }
        match start.survey.clone() {
            Some(survey) => self.surveying = Some(Surveying::new(&self.patch, self.blocks, start, survey).into()),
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
        match &mut self.surveying {
            Some(surveying) => surveying.receive(&self.patch, update),
            None if matches!(update.channel, SURVEYED | ANCHORS) || FLOODS.as_flattened().contains(&update.channel) => {
            }
            None => self.inner.receive(update),
        }
    }

    fn readiness(&self) -> Readiness {
        match &self.surveying {
            Some(surveying) if surveying.is_waiting() => Readiness::Stale,
            Some(_) => Readiness::Urgent,
            None => self.inner.readiness(),
        }
    }

    fn discord(&self) -> f64 {
        self.inner.discord()
    }

    fn disturbance(&mut self) -> Option<f64> {
        if self.surveying.is_some() { None } else { self.inner.disturbance() }
    }

    fn step(&mut self, publish: &mut Vec<Update>) -> Step {
        let Some(surveying) = &mut self.surveying else { return self.inner.step(publish) };
        if let Some(surveyed) = surveying.step(&self.patch, publish) {
            self.follow(surveyed);
        }
        Step::Preparing
    }

    fn seek_accord(&mut self, occasion: u64) -> bool {
        self.surveying.is_some() || self.inner.seek_accord(occasion)
    }

    fn values(&mut self) -> Vec<f64> {
        match &self.surveying {
            Some(surveying) => surveying.heads().to_vec(),
            None => self.settings.imposed_on(self.inner.values()),
        }
    }

    fn holding(&self) -> Holding {
        Holding {
            rows: self.held_rows.clone(),
            astray_by: self.settings.astray_by,
            free_row: self.settings.free_row,
            has_free_hollow: self.settings.has_free_hollow,
            is_pending: self.surveying.is_some(),
        }
    }
}
