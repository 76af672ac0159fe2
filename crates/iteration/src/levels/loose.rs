//! Finds the *loose* water that is pumped, and what it could spill into or be fed by. That is what is [solved exactly](super::exact).
//!
//! A cell's *hold* is the most that its flows would answer, if its head moved, along the best single way to a boundary. It is *pinned*
//! if that is far more than the residuals near it, upwards and downwards, and otherwise loose. Only the laws of flow are asked, so no kind
//! of term needs a case of its own.

use std::ops::Range;

use freewheel_model::{Patch, groundwater::Ties, inspection::Forest};

use super::{
    NEAR, SUBMERGED,
    cells::{Cell, Cells},
    exact::{Body, Excerpt, Flow, INFLOW},
    laws::{Law, Link},
    marks::{Marks, UNMARKED},
};

/// The residuals of cells in other blocks may add this many times as much to those of the cells in this one.
const MARGIN: f64 = 100.0;
/// A drain is faint if the tolerance cannot see it, and it has less than this part of its cell's conductances.
const FAINT_DRAIN: f64 = 1e-6;
/// Cells that no water reaches are taken in up to this many metres above the level that the pumped water has or wants.
const HEADROOM: f64 = 1.0;

/// Minus the hold against rising, and against falling.
const RISING: usize = 0;
const FALLING: usize = 1;
/// 0 if a trace from some source could run to the cell.
const FED: usize = 2;
/// The level from which water could run from it to a boundary.
const SPILL: usize = 3;
/// Minus the flow that the residuals around it leave in doubt.
const DOUBT: usize = 4;
/// Minus the level of some loose water that is pumped. It comes from a chosen cell beside this one, or from one that this could feed.
const BESIDE: usize = 5;
const ABOVE: usize = 6;

/// Those of each flood.
pub(super) const STAGES: [Range<usize>; 3] = [RISING..DOUBT, DOUBT..BESIDE, BESIDE..ABOVE + 1];

pub(super) struct Loose {
    pub marks: Marks<7>,
    /// For each own point, how far its head is above its bottom or any lower level that it is pumped from, and the size of its residual.
    depths: Vec<f64>,
    residuals: Vec<f64>,
    /// The own points that are pumped, or have a river, a general head or a very faint drain.
    pumped: Vec<u32>,
    /// How many of the floods have begun.
    begun: usize,
}

/// An own point that is to be solved exactly.
pub(super) struct Chosen {
    pub point: u32,
    /// The place of its body in the block's excerpt.
    pub body: u32,
    /// The level from which water could run from it to a boundary.
    pub rim: f64,
}

impl Loose {
    pub fn new(patch: &Patch, cells: &Cells) -> Self {
        let (marks, mut reader) = (Marks::new(patch), cells.reader(patch));
        let mut this = Self { marks, depths: Vec::new(), residuals: Vec::new(), pumped: Vec::new(), begun: 1 };
        for point in 0..patch.own_rows() {
            let cell @ Cell { head, rhs, links, equation, .. } = reader.at(point);
            let outer = || links.iter().filter(|it| it.other.is_none());
            // A support has no water to give. If it held a film up, that would seem to hold up the pond beside it.
            let real = || outer().filter(|it| !matches!(it.law, Law::Support { .. }));
            for mark in [RISING, FALLING] {
                let hold: f64 =
                    real().map(|it| it.law.response([head, it.beyond], 0, cells.moves(mark == RISING))).sum();
                this.marks.lower(mark, point as u32, as_mark(hold.min(most_doubt(cells))));
            }
            let is_given = |it: &Link| it.law.loss(head, it.beyond)[0] < 0.0;
            let ties = Ties::of(equation, rhs);
            if ties.is_stirred() || real().any(is_given) {
                this.marks.lower(FED, point as u32, 0.0);
            }
            let outlet = |it: &Link| match it.law {
                Law::Ramp { .. } | Law::Support { .. } => UNMARKED,
                Law::Boundary { .. } | Law::Store { .. } => it.law.level(),
                _ => it.law.sill().max(it.beyond),
            };
            this.marks.lower(SPILL, point as u32, outer().map(outlet).fold(UNMARKED, f64::min));
            // A boundary that is too faint to pin its water still sets the level, and only an exact solve shows where.
            // Any other drain holds loose water at its brink.
            let faint = (cells.survey.scales.faint / cells.survey.scales.metre).min(FAINT_DRAIN * cell.conductance);
            let sets_level = |it: &Link| match it.law {
                Law::Boundary { conductance, stage, floor } => {
                    floor < stage || 0.0 < conductance && conductance < faint
                }
                _ => false,
            };
            this.pumped.extend((cell.is_pumped() || outer().any(sets_level)).then_some(point as u32));
            let loss: f64 = links.iter().map(|it| it.law.loss(head, it.beyond)[0]).sum();
            let rounding = f64::EPSILON * cell.conductance * (head.abs() + cells.survey.scales.metre);
            // The exact solve takes a well that so nearly matches its inflow to be balanced. So the difference must not pin it.
            this.residuals.push((rhs - loss).abs() + rounding + 2.0 * INFLOW / MARGIN * cell.pumping());
            // Evapotranspiration may reach under a dry cell, and pump the water there.
            let feet = links.iter().filter(|it| matches!(it.law, Law::Ramp { .. })).map(|it| it.law.level());
            this.depths.push((head - feet.fold(ties.bottom, f64::min)) / cells.survey.scales.metre);
        }
        this
    }

    /// Carries the marks of one flood as far as they go within the block.
    pub fn spread(&mut self, patch: &Patch, cells: &Cells, stage: usize) {
        let is_new = std::mem::replace(&mut self.begun, stage + 1) == stage;
        match stage {
            0 => self.spread_holds(patch, cells),
            1 => self.spread_doubts(patch, cells, is_new),
            _ => self.choose(patch, cells, is_new),
        }
    }

    fn spread_holds(&mut self, patch: &Patch, cells: &Cells) {
        let mut reader = cells.reader(patch);
        for mark in STAGES[0].clone() {
            self.marks.spread(mark, |marks, point, value, offers| {
                let Cell { head, links, .. } = reader.at(point);
                for (other, it) in faces(links).filter(|&(other, _)| marks[other as usize][mark] > value) {
                    let offered = match mark {
                        SPILL => it.law.sill(),
                        FED if may_run(cells, it.law, [head, it.beyond], 0) => value,
                        FED => continue,
                        _ => as_mark(it.law.response([head, it.beyond], 1, cells.moves(mark == RISING))),
                    };
                    offers.push((other, value.max(offered)));
                }
            });
        }
    }

    /// What seems to flow through the narrowest place on a way out may be only the sum of the residuals behind it. The cells there have the same hold.
    fn spread_doubts(&mut self, patch: &Patch, cells: &Cells, is_new: bool) {
        let (depths, noise, mut rows) = (&self.depths, most_doubt(cells), patch.cursor());
        if is_new {
            let holds = Vec::from_iter(self.marks.values.iter().zip(depths).map(|(it, &depth)| hold(it, depth)));
            let (weak, mut forest) = (|| (0..holds.len()).filter(|&it| holds[it] < noise), Forest::new(holds.len()));
            for point in weak() {
                let alike = rows.row(point).0.iter().filter(|&&it| holds.get(it as usize) == Some(&holds[point]));
                alike.for_each(|&other| forest.join(point, other as usize));
            }
            let mut sums = vec![0.0; holds.len()];
            weak().for_each(|point| sums[forest.root(point)] += self.residuals[point]);
            weak().for_each(|it| self.marks.lower(DOUBT, it as u32, -(MARGIN * sums[forest.root(it)]).min(noise)));
        }
        self.marks.spread(DOUBT, |marks, point, value, offers| {
            if is_loose(&marks[point], depths[point]) {
                offers.extend(rows.row(point).0.iter().map(|&other| (other, value)));
            }
        });
    }

    fn choose(&mut self, patch: &Patch, cells: &Cells, is_new: bool) {
        let mut reader = cells.reader(patch);
        for &point in self.pumped.iter().filter(|_| is_new) {
            let marks = &self.marks.values[point as usize];
            if marks[FED] != UNMARKED && is_loose(marks, self.depths[point as usize]) {
                let cell = reader.at(point as usize);
                self.marks.lower(BESIDE, point, -(cell.head.max(cell.wanted()) + HEADROOM * cells.survey.scales.metre));
            }
        }
        while let Some((point, _)) = self.marks.next(BESIDE).or_else(|| self.marks.next(ABOVE)) {
            let Some(value) = self.choice(cells, point) else { continue };
            let Cell { head, links, .. } = reader.at(point);
            for (other, it) in faces(links) {
                self.marks.lower(BESIDE, other, value);
                if may_run(cells, it.law, [head, it.beyond], 1) {
                    self.marks.lower(ABOVE, other, value);
                }
            }
        }
    }

    /// The mark by which an own point is chosen, if it is. A film is, though it be pinned, since no float64 head shows what it carries.
    fn choice(&self, cells: &Cells, point: usize) -> Option<f64> {
        let (marks, depth) = (&self.marks.values[point], self.depths[point]);
        let when = |is_so: bool, mark: usize| if is_so { marks[mark] } else { UNMARKED };
        let value = when(is_loose(marks, depth), BESIDE).min(when(depth < SUBMERGED, ABOVE));
        (value != UNMARKED && (marks[FED] != UNMARKED || cells.heads[point] <= -value)).then_some(value)
    }

    /// Once the floods have ended: the chosen cells, contracted, and the same one by one.
    pub fn excerpt(&self, patch: &Patch, cells: &Cells) -> (Excerpt, Vec<Chosen>) {
        let chosen =
            Vec::from_iter((0..patch.own_rows() as u32).filter(|&it| self.choice(cells, it as usize).is_some()));
        let (place, mut reader) = (|point: u32| chosen.binary_search(&point).ok(), cells.reader(patch));
        let is_firm = |point: usize, other: u32, it: Link| {
            let heads @ [head, beyond] = [cells.heads[point], it.beyond];
            let residuals = self.residuals[point] + self.residuals.get(other as usize).unwrap_or(&0.0);
            head.min(beyond) - it.law.sill() > (head - beyond).abs().max(SUBMERGED * cells.survey.scales.metre)
                && (0..2).all(|end| it.law.response(heads, end, cells.moves(true)) > 4.0 * residuals)
        };
        let mut forest = Forest::new(chosen.len());
        for (at, &point) in chosen.iter().enumerate() {
            for (other, it) in faces(reader.at(point as usize).links).filter(|&(other, _)| other > point) {
                place(other).filter(|_| is_firm(point as usize, other, it)).inspect(|&to| forest.join(at, to));
            }
        }
        let (labels, count) = forest.labels();
        let (mut bodies, mut flows, mut all) = (Vec::<Body>::new(), Vec::new(), Vec::new());
        // A body may sink past the feet of its shallow cells, which then leave it. Only the deepest holds it up.
        let mut supports = vec![None::<Flow>; count];
        for (&point, &label) in chosen.iter().zip(&labels) {
            let (cell, id) = (reader.at(point as usize), patch.ids.at(point as usize));
            let marks = &self.marks.values[point as usize];
            let body = Body::of(id, &cell, marks[FED] != UNMARKED);
            all.push(Chosen { point, body: label, rim: marks[SPILL] });
            match bodies.get_mut(label as usize) {
                Some(known) => known.merge(body),
                None => bodies.push(body),
            }
            for &it @ Link { law, other, beyond } in cell.links {
                let is_firm = other.is_some_and(|other| is_firm(point as usize, other, it));
                let to = other.map(|other| patch.ids.at(other as usize));
                let flow = Flow { body: label, from: id, to, law, heads: [cell.head, beyond], is_firm };
                match law {
                    _ if other.and_then(place).is_some_and(|to| labels[to] == label) => {}
                    Law::Support { .. } => {
                        let depth =
                            |it: &Flow| if let Law::Support { level, .. } = it.law { it.heads[0] - level } else { 0.0 };
                        let deepest = &mut supports[label as usize];
                        *deepest = Some(deepest.filter(|it| depth(it) >= depth(&flow)).unwrap_or(flow));
                    }
                    _ => flows.push(flow),
                }
            }
        }
        flows.extend(supports.into_iter().flatten());
        let own = self.marks.values[..patch.own_rows()].iter().enumerate();
        let unfed = own.filter(|(_, it)| it[FED] == UNMARKED && it[ABOVE] != UNMARKED).map(|it| patch.ids.at(it.0));
        (Excerpt { block: patch.block, bodies, flows, unfed: unfed.collect() }, all)
    }
}

fn faces(links: &[Link]) -> impl Iterator<Item = (u32, Link)> {
    links.iter().filter_map(|&link| Some((link.other?, link)))
}

/// Whether a trace could run through a face from one of its ends.
fn may_run(cells: &Cells, law: Law, mut heads: [f64; 2], end: usize) -> bool {
    let metre = cells.survey.scales.metre;
    let is_submerged = heads[0].min(heads[1]) - law.sill() > SUBMERGED * metre;
    heads[end] += NEAR * metre;
    is_submerged || law.loss(heads[0], heads[1])[0] * [1.0, -1.0][end] > 0.0
}

/// No flow that is larger is in doubt.
fn most_doubt(cells: &Cells) -> f64 {
    cells.survey.scales.noise.max(cells.survey.scales.faint)
}

fn as_mark(hold: f64) -> f64 {
    if hold > 0.0 { -hold } else { UNMARKED }
}

/// A dry cell has no water that could fall.
fn hold(marks: &[f64; 7], depth: f64) -> f64 {
    let falling = if depth <= NEAR / 2.0 { f64::NEG_INFINITY } else { marks[FALLING] };
    (-marks[RISING].max(falling)).max(0.0)
}

fn is_loose(marks: &[f64; 7], depth: f64) -> bool {
    hold(marks, depth) < -marks[DOUBT]
}
