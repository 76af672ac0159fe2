//! A block's part in a survey: it learns its neighbours' heads, floods the marks, and learns their anchors.

use freewheel_model::{Patch, Slab};

use super::{
    Round, Survey,
    flood::Flood,
    marks::{Marks, Settings},
};
use crate::{
    Start, Update,
    channels::{ANCHORS, FLOODS, SURVEYED},
    spread::Spread,
};

pub(super) struct Surveying {
    pub start: Start,
    survey: Survey,
    /// It also keeps what has come for the method meanwhile.
    heads: Spread,
    floods: [Flood; FLOODS.len()],
    /// Which of those is under way.
    stage: usize,
    marks: Option<Marks>,
    anchors: Spread,
    settings: Option<Settings>,
}

/// What the method is to begin with.
pub(super) struct Surveyed {
    pub start: Start,
    pub settings: Settings,
    /// Stored rows, and their stages.
    pub anchors: Vec<(u32, f64)>,
    /// See [`Holding::rows`](freewheel_model::groundwater::Holding::rows).
    pub held_rows: Slab<u32>,
    pub updates: Vec<Update>,
}

impl Surveying {
    pub fn new(patch: &Patch, blocks: usize, start: Start, survey: Survey) -> Self {
        let (heads, anchors) = (Spread::on(SURVEYED, patch, survey.heads.to_vec()), Spread::on(ANCHORS, patch, vec![]));
        let floods = FLOODS.map(|channels| Flood::new(patch, blocks, channels));
        Self { start, survey, heads, floods, stage: 0, marks: None, anchors, settings: None }
    }

    pub fn heads(&self) -> &[f64] {
        &self.survey.heads
    }

    pub fn receive(&mut self, patch: &Patch, update: Update) {
        match self.floods.iter_mut().find(|flood| flood.channels.contains(&update.channel)) {
            Some(flood) => _ = flood.receive(patch, update),
            None if update.channel == ANCHORS => self.anchors.receive(patch, update),
            None => self.heads.receive(patch, update),
        }
    }

    pub fn is_waiting(&self) -> bool {
        match self.settings {
            Some(_) => self.anchors.is_waiting(),
            None => self.heads.is_waiting() || !self.floods[self.stage].has_news,
        }
    }

    pub fn step(&mut self, patch: &Patch, publish: &mut Vec<Update>) -> Option<Surveyed> {
        if !self.heads.has_spoken() {
            self.heads.speak(patch, publish);
        } else if !self.is_waiting() {
            match self.settings.take() {
                None => self.flood(patch, publish),
                Some(settings) => return Some(self.finish(patch, settings)),
            }
        }
        None
    }

    fn flood(&mut self, patch: &Patch, publish: &mut Vec<Update>) {
        let rhs: Slab<f64> = self.start.rhs.clone().expect("a block begins with a right-hand side");
        let new = || Marks::new(patch, self.survey.clone(), rhs, self.heads.on_every_point(patch));
        let marks = self.marks.get_or_insert_with(new);
        for (stage, flood) in self.floods.iter_mut().enumerate().skip(self.stage) {
            self.stage = stage;
            flood.offers(patch).for_each(|(points, offer)| marks.take(patch, stage, points, offer));
            marks.spread(patch, stage);
            if !flood.answer(patch, |points| marks.offer(stage, points), publish) {
                return;
            }
        }
        let settings = self.settings.insert(marks.settings(patch));
        self.anchors.own = std::mem::take(&mut settings.stages);
        self.anchors.speak(patch, publish);
        self.marks = None;
    }

    fn finish(&mut self, patch: &Patch, settings: Settings) -> Surveyed {
        let (stages, mut rows) = (self.anchors.on_every_point(patch), patch.cursor());
        let anchors = (0..).zip(stages[..patch.stored_rows()].iter().copied()).filter(|it| it.1.is_finite()).collect();
        let is_held = |&row: &u32| match self.survey.round {
            Round::Release => stages[row as usize].is_finite(),
            _ => rows.row(row as usize).0.iter().any(|&it| !stages[it as usize].is_nan()),
        };
        let held_rows = patch.shell(0).filter(is_held).collect();
        Surveyed { start: self.start.clone(), settings, anchors, held_rows, updates: self.heads.others().collect() }
    }
}
