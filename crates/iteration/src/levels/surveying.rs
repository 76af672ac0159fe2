//! A block's part in a survey, from its neighbours' heads to their anchors.

use freewheel_model::{Patch, Slab, groundwater::Verdict};

use super::{
    Round, Survey,
    cells::Cells,
    exact::{self, Gathered, Placing, Solution},
    flood::Flood,
    gather::Gather,
    loose::{self, Chosen, Loose},
    marks::Marks,
    still::{self, Settings, Still},
};
use crate::{
    Update,
    channels::{ANCHORS, EXCERPTS, FLOODS, MOVED, SURVEYED, VERDICT},
    spread::Spread,
};

pub(super) struct Surveying {
    cells: Cells,
    stage: Stage,
    /// It also keeps what has come for the method meanwhile.
    heads: Spread,
    floods: [Flood; FLOODS.len()],
    /// How many of those have ended.
    flooded: usize,
    excerpts: Gather<Gathered, Solution>,
    moved: Spread,
    verdict: Gather<f64, f64>,
    anchors: Spread,
    unsolved_row: Option<u64>,
}

enum Stage {
    Hearing,
    FindingLoose(Loose),
    /// With the block's excerpt until that is sent, and its cells.
    Solving(Option<exact::Excerpt>, Vec<Chosen>),
    HearingMoves(Vec<(u32, Placing)>),
    FindingStill(Still),
    Judging(Settings),
    HearingAnchors(Settings),
}

/// How a survey ends.
pub(super) struct Surveyed {
    pub verdict: Verdict,
    pub settings: Settings,
    /// Stored rows, and their stages.
    pub anchors: Vec<(u32, f64)>,
    /// See [`Holding::rows`](freewheel_model::groundwater::Holding::rows).
    pub held_rows: Slab<u32>,
    pub updates: Vec<Update>,
}

impl Surveying {
    pub fn new(patch: &Patch, blocks: usize, rhs: Slab<f64>, survey: Survey) -> Self {
        Self {
            stage: Stage::Hearing,
            heads: Spread::on(SURVEYED, patch, survey.heads.to_vec()),
            floods: FLOODS.map(|channels| Flood::new(patch, blocks, channels)),
            flooded: 0,
            excerpts: Gather::new(patch.block, blocks, EXCERPTS),
            moved: Spread::on(MOVED, patch, Vec::new()),
            verdict: Gather::new(patch.block, blocks, VERDICT),
            anchors: Spread::on(ANCHORS, patch, Vec::new()),
            unsolved_row: None,
            cells: Cells { survey, rhs, heads: Vec::new() },
        }
    }

    pub fn receive(&mut self, patch: &Patch, update: Update) {
        match self.floods.iter_mut().find(|flood| flood.channels.contains(&update.channel)) {
            Some(flood) => _ = flood.receive(patch, update),
            None if EXCERPTS.contains(&update.channel) => _ = self.excerpts.receive(update),
            None if VERDICT.contains(&update.channel) => _ = self.verdict.receive(update),
            None if update.channel == MOVED => self.moved.receive(patch, update),
            None if update.channel == ANCHORS => self.anchors.receive(patch, update),
            None => self.heads.receive(patch, update),
        }
    }

    pub fn is_waiting(&self) -> bool {
        match self.stage {
            Stage::Hearing => self.heads.is_waiting(),
            Stage::FindingLoose(_) | Stage::FindingStill(_) => !self.floods[self.flooded].has_news,
            Stage::Solving(..) => self.excerpts.is_waiting(),
            Stage::HearingMoves(_) => self.moved.is_waiting(),
            Stage::Judging(_) => self.cells.survey.leeway.is_some() && self.verdict.is_waiting(),
            Stage::HearingAnchors(_) => self.anchors.is_waiting(),
        }
    }

    /// Goes on by at most one stage.
    pub fn step(&mut self, patch: &Patch, publish: &mut Vec<Update>) -> Option<Surveyed> {
        if self.is_waiting() {
            return None;
        }
        let cells = &mut self.cells;
        self.stage = match &mut self.stage {
            Stage::Hearing if !self.heads.has_spoken() => {
                self.heads.speak(patch, publish);
                return None;
            }
            Stage::Hearing => {
                cells.heads = self.heads.on_every_point(patch);
                Stage::FindingLoose(Loose::new(patch, cells))
            }
            Stage::FindingLoose(loose) => {
                let (stage, flood) = (self.flooded, &mut self.floods[self.flooded]);
                take(patch, flood, &mut loose.marks, &loose::STAGES[stage]);
                loose.spread(patch, cells, stage);
                flood.answer(patch, |it| loose.marks.offer(loose::STAGES[stage].clone(), it), publish).then_some(())?;
                self.flooded += 1;
                let (excerpt, bodies) = (self.flooded == loose::STAGES.len()).then(|| loose.excerpt(patch, cells))?;
                Stage::Solving(Some(excerpt), bodies)
            }
            Stage::Solving(excerpt, bodies) => {
                let own = || exact::join(Ok(Vec::from_iter(excerpt.take())), Ok(Vec::new()));
                let solution = self.excerpts.step(own, exact::join, |all| Solution::of(all, &cells.survey), publish)?;
                let place = |cell @ &Chosen { point, .. }: &Chosen| {
                    let (row, head) = (patch.ids.at(point as usize), &mut cells.heads[point as usize]);
                    Some((point, solution.place(patch.block, cell, row, head)?))
                };
                let placed = bodies.iter().filter_map(place).collect();
                self.unsolved_row = solution.unsolved_row;
                if solution.is_empty() {
                    Stage::FindingStill(Still::new(patch, cells, placed))
                } else {
                    self.moved.own = cells.heads[..patch.own_rows()].to_vec();
                    self.moved.speak(patch, publish);
                    Stage::HearingMoves(placed)
                }
            }
            Stage::HearingMoves(placed) => {
                cells.heads = self.moved.on_every_point(patch);
                Stage::FindingStill(Still::new(patch, cells, std::mem::take(placed)))
            }
            Stage::FindingStill(still) => {
                let (stage, flood) = (self.flooded - loose::STAGES.len(), &mut self.floods[self.flooded]);
                take(patch, flood, &mut still.marks, &still::STAGES[stage]);
                still::STAGES[stage].clone().for_each(|mark| still.spread(patch, cells, mark));
                flood.answer(patch, |it| still.marks.offer(still::STAGES[stage].clone(), it), publish).then_some(())?;
                self.flooded += 1;
                Stage::Judging((self.flooded == FLOODS.len()).then(|| still.settings(patch, cells))?)
            }
            Stage::Judging(settings) => {
                let Survey { heads, leeway, scales, .. } = &cells.survey;
                if let Some(leeway) = leeway {
                    let moves =
                        || settings.applied_to(heads).into_iter().zip(&**heads).map(|(to, from)| (to - from).abs());
                    let furthest = self.verdict.step(|| moves().fold(0.0, f64::max), f64::max, |it| it, publish)?;
                    if furthest <= leeway * scales.metre {
                        let verdict = self.unsolved_row.map_or(Verdict::Confirmed, Verdict::Unsolved);
                        let (settings, (anchors, held_rows, updates)) = (std::mem::take(settings), Default::default());
                        return Some(Surveyed { verdict, settings, anchors, held_rows, updates });
                    }
                }
                self.anchors.own = std::mem::take(&mut settings.stages);
                self.anchors.speak(patch, publish);
                Stage::HearingAnchors(std::mem::take(settings))
            }
            Stage::HearingAnchors(settings) => {
                let settings = std::mem::take(settings);
                return Some(self.finish(patch, settings));
            }
        };
        None
    }

    fn finish(&mut self, patch: &Patch, settings: Settings) -> Surveyed {
        let (stages, mut rows) = (self.anchors.on_every_point(patch), patch.cursor());
        let anchors = (0..).zip(stages[..patch.stored_rows()].iter().copied()).filter(|it| it.1.is_finite()).collect();
        let is_held = |&row: &u32| match self.cells.survey.round {
            Round::Release => stages[row as usize].is_finite(),
            _ => rows.row(row as usize).0.iter().any(|&it| !stages[it as usize].is_nan()),
        };
        let held_rows = patch.shell(0).filter(is_held).collect();
        Surveyed { verdict: Verdict::Unchecked, settings, anchors, held_rows, updates: self.heads.others().collect() }
    }
}

fn take<const N: usize>(patch: &Patch, flood: &Flood, marks: &mut Marks<N>, stage: &std::ops::Range<usize>) {
    flood.offers(patch).for_each(|(points, offer)| marks.take(stage.clone(), points, offer));
}
