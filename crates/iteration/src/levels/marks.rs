//! The marks that tell what holds the water in each cell, given heads that solve the equations.
//!
//! Each is the least value that can travel to the cell from any other, which a [flood](super::flood) finds. Where water comes to rest
//! depends on which cells are reached, and that on where water must overflow, so there are three floods.

use std::{cmp::Reverse, collections::BinaryHeap};

use freewheel_model::{
    Equation, Layout, Patch, Slab,
    groundwater::{FREEBOARD, Ties},
    kind::groundwater::{Beyond, Term},
};

use super::{
    Round, Survey,
    cliffs::{self, is_under_a_lid},
};

/// A face with this much water on both sides joins them, though nothing flows. A film that the tolerance leaves on a ridge is thinner.
const SUBMERGED: f64 = 1e-2;
/// A body of water that is this near to its level is at it.
const NEAR: f64 = 1e-5;
const UNMARKED: f64 = f64::INFINITY;
const HELD: f64 = -1.0;
const AT_AN_EDGE: f64 = -0.5;
const UNPUMPED: f64 = Layout::MAX_UNKNOWNS as f64;
const REACHED: f64 = f64::NEG_INFINITY;

#[derive(Clone, Copy)]
enum Mark {
    /// The level from which the cell's water has a way out. Any that is fed rises to it, by however faint a trace.
    Brink,
    /// [`REACHED`] if water from some source reaches the cell. Where it only fills a pond through an [inlet](bottoms_at), minus that level.
    Reached,
    /// Where the cell's water would come to rest from its initial head, with no sources.
    Rest,
    /// [`HELD`] if a boundary holds the body of water that the cell is in, or else [`AT_AN_EDGE`] if a cliff does. Neither goes down a cliff.
    Hold,
    /// The number of a free body's first pumped cell. With no pump, it is that of its first cell [under a lid](is_under_a_lid), plus [`UNPUMPED`].
    Body,
    /// Minus the number of its last cell whose anchor has carried water. In held water it is of one that has given some, and goes with the flow.
    LastAnchor,
}

/// Those of each flood.
const STAGES: [&[Mark]; 3] =
    [&[Mark::Brink, Mark::Hold], &[Mark::Reached], &[Mark::Rest, Mark::Body, Mark::LastAnchor]];

pub(super) struct Marks {
    survey: Survey,
    rhs: Slab<f64>,
    /// The surveyed head of every point.
    heads: Vec<f64>,
    /// For the own points, and for those beside them what this block offers.
    marks: Vec<[f64; 6]>,
    /// The own points that could have an anchor, each with its number, and the water that one has given it.
    anchorages: Vec<(u32, f64, f64)>,
    /// For each mark, the own points that have yet to pass it on, the least first (Barnes, Lehman and Mulla 2014).
    queues: [BinaryHeap<Reverse<(i64, u32)>>; 6],
}

/// What the marks come to, for a block's own rows.
#[derive(Default)]
pub(super) struct Settings {
    /// The head of each cell that no water reaches.
    pub still: Vec<(u32, f64)>,
    /// The least head of each cell that some does, unless it is well above that. A mere trace would leave it anywhere lower.
    pub floors: Vec<(u32, f64)>,
    /// For each row, the stage of its anchor. With none, that is infinite if the cell is still, and otherwise NaN.
    pub stages: Vec<f64>,
    pub astray_by: f64,
    /// The first cell that is anchored, or still and not dry.
    pub free_row: Option<u32>,
    /// Some such cell is on no island.
    pub has_free_hollow: bool,
}

impl Settings {
    fn note_free_water(&mut self, patch: &Patch, point: usize) {
        self.free_row.get_or_insert(point as u32);
        self.has_free_hollow |= !is_on_an_island(patch, point);
    }
}

impl Marks {
    pub fn new(patch: &Patch, survey: Survey, rhs: Slab<f64>, heads: Vec<f64>) -> Self {
        let marks = vec![[UNMARKED; 6]; patch.within[1] as usize];
        let (mut this, mut rows) =
            (Self { survey, rhs, heads, marks, anchorages: Vec::new(), queues: Default::default() }, patch.equations());
        let mut x = Vec::new();
        for point in 0..patch.own_rows() {
            let equation = rows.at(point);
            let [reached, rest, body] = this.own_marks(patch, point, equation, &mut x);
            let is_at_an_edge = body != HELD && this.has_cliff(None, equation, &mut x);
            let hold = match body {
                HELD => HELD,
                _ if is_at_an_edge => AT_AN_EDGE,
                _ => UNMARKED,
            };
            if body != HELD && body != UNMARKED {
                let is_moving = matches!(this.survey.round, Round::Move(_));
                this.anchorages.push((
                    point as u32,
                    body,
                    if is_moving { this.carried(point, equation, &mut x) } else { 0.0 },
                ));
            }
            let brink = this.own_brink(patch, point, equation);
            for (mark, value) in
                [(Mark::Brink, brink), (Mark::Reached, reached), (Mark::Rest, rest), (Mark::Hold, hold)]
            {
                this.lower(patch, mark, point as u32, value);
            }
        }
        this
    }

    /// Takes a neighbour's [offer](Self::offer).
    pub fn take(&mut self, patch: &Patch, stage: usize, points: &[u32], offer: &[f64]) {
        for (&point, values) in points.iter().zip(offer.chunks(STAGES[stage].len())) {
            STAGES[stage].iter().zip(values).for_each(|(&mark, &value)| self.lower(patch, mark, point, value));
        }
    }

    pub fn offer(&self, stage: usize, points: &[u32]) -> Slab<f64> {
        points
            .iter()
            .flat_map(|&point| STAGES[stage].iter().map(move |&mark| self.marks[point as usize][mark as usize]))
            .collect()
    }

    /// Carries every mark as far as it goes within the block.
    pub fn spread(&mut self, patch: &Patch, stage: usize) {
        let (mut rows, mut sills, mut x) = (patch.equations(), Vec::new(), Vec::new());
        if stage == STAGES.len() - 1 {
            self.number_bodies(patch);
        }
        // A cell that moving water may come to must not be taken for still.
        let metre = self.survey.metre;
        let freeboard = if let Round::Move(stride) = self.survey.round { -2.0 * stride } else { FREEBOARD * metre };
        for &mark in STAGES[stage] {
            // Most cells get the very value that is passed on, and need not queue for their turn.
            let mut next = Vec::new();
            while let Some((key, point)) = next.pop().or_else(|| Some(self.queues[mark as usize].pop()?.0)) {
                let (value, head) = (self.marks[point as usize][mark as usize], self.heads[point as usize]);
                if key != order(value) {
                    continue;
                }
                let (equation, brink) = (rows.at(point as usize), self.brink(point as usize));
                let head = if matches!(mark, Mark::Reached) { head.max(brink) } else { head };
                let is_held = self.marks[point as usize][Mark::Hold as usize] == HELD;
                equation.sills(&mut sills);
                for (entry, (&other, &sill)) in equation.columns.iter().zip(&sills).enumerate() {
                    let (known, beyond) = (self.marks[other as usize][mark as usize], self.heads[other as usize]);
                    let offered = match mark {
                        _ if known <= value => continue,
                        Mark::Brink => {
                            value.max(bottoms_at(entry, equation).map_or(sill, |[_, other]| other.min(sill)))
                        }
                        Mark::Rest => match bottoms_at(entry, equation) {
                            Some([_, other]) => value.max(other.max(self.kept_at(point as usize)).min(sill)),
                            None => value.max(sill),
                        },
                        Mark::Reached if value != REACHED && -value > sill => value,
                        Mark::Reached if value != REACHED => continue,
                        // The film may be too thin for any head to show.
                        Mark::Reached if brink >= sill => value,
                        Mark::Reached if head > sill + freeboard || head > sill && sill == bottom(equation) => value,
                        Mark::Reached if bottoms_at(entry, equation).is_some_and(|[own, _]| head > own + freeboard) => {
                            self.behind_an_inlet(head.min(sill), self.flow_to(entry, equation, &mut x))
                        }
                        Mark::Reached => continue,
                        Mark::Hold
                            if beyond - sill <= (head - beyond).max(0.0)
                                && self.has_cliff(Some(entry), equation, &mut x) =>
                        {
                            continue;
                        }
                        Mark::LastAnchor if is_held && self.flow_to(entry, equation, &mut x) > self.survey.noise => {
                            value
                        }
                        Mark::Body | Mark::LastAnchor if is_held => continue,
                        _ if head.min(beyond) > sill + SUBMERGED * metre => value,
                        _ if self.flow_to(entry, equation, &mut x).abs() > self.survey.noise => value,
                        _ => continue,
                    };
                    if order(offered) == key && (other as usize) < patch.own_rows() {
                        self.marks[other as usize][mark as usize] = offered;
                        next.push((key, other));
                    } else {
                        self.lower(patch, mark, other, offered);
                    }
                }
            }
        }
    }

    /// Only the round that may end the job fills hollows. The others cannot tell which are fed.
    fn own_brink(&self, patch: &Patch, point: usize, equation: Equation) -> f64 {
        if self.survey.round != Round::Keep {
            return UNMARKED;
        }
        // A pocket that is neither overdrawn nor balanced gets more than its wells take, and must run over.
        let is_outdone = self.has_faint_well(patch, point, equation) && !self.survey.has_balanced_pocket;
        let rhs = if is_outdone { 0.0 } else { self.rhs[point] };
        terms(equation).fold(Ties::of(equation, rhs).outlet, |outlet, term| match term {
            Term::Upstream { beyond: Beyond::Fixed(head), .. } => outlet.min(head.max(bottom(equation))),
            _ => outlet,
        })
    }

    /// One that never fails, and that the heads do not show. A load has summed an island's already.
    fn has_faint_well(&self, patch: &Patch, point: usize, equation: Equation) -> bool {
        (-self.survey.noise..0.0).contains(&self.rhs[point])
            && bottom(equation) == f64::NEG_INFINITY
            && !is_on_an_island(patch, point)
    }

    /// The least head that a cell has if it is reached.
    fn brink(&self, point: usize) -> f64 {
        Some(self.marks[point][Mark::Brink as usize]).filter(|&it| it != UNMARKED).unwrap_or(f64::NEG_INFINITY)
    }

    /// The level at which some source keeps a cell. Nothing drains into it from under that, not even by an inlet that lets none back.
    fn kept_at(&self, point: usize) -> f64 {
        match self.marks[point][Mark::Reached as usize] {
            REACHED => self.heads[point].max(self.brink(point)) - FREEBOARD * self.survey.metre,
            filled => -filled,
        }
    }

    /// Once the floods have ended.
    pub fn settings(&self, patch: &Patch) -> Settings {
        let mut settings = Settings { stages: vec![f64::NAN; patch.own_rows()], ..Settings::default() };
        let (mut rows, mut x) = (patch.equations(), Vec::new());
        for (point, &[_, reached, rest, ..]) in self.marks[..patch.own_rows()].iter().enumerate() {
            let (head, floor) = (self.heads[point], rest.max(self.brink(point)));
            if reached != REACHED && rest.is_finite() {
                let rest = rest.max(-reached);
                settings.still.push((point as u32, rest));
                let is_anchored = self.survey.anchors_still_cells || is_pin(patch, point);
                settings.stages[point] = if is_anchored { rest } else { f64::INFINITY };
                if !settings.has_free_hollow && rest > bottom(rows.at(point)) {
                    settings.note_free_water(patch, point);
                }
            } else if let Some((stage, astray_by)) = self.anchor(patch, point, rows.at(point), &mut x) {
                (settings.stages[point], settings.astray_by) = (stage, settings.astray_by.max(astray_by));
                settings.note_free_water(patch, point);
            } else if floor.is_finite() && head < floor + SUBMERGED * self.survey.metre {
                settings.floors.push((point as u32, floor));
            }
        }
        settings
    }

    /// The stage of a cell's anchor if it is to have one, and how far that is from its initial head, unless it has carried water.
    fn anchor(&self, patch: &Patch, point: usize, equation: Equation, x: &mut Vec<f64>) -> Option<(f64, f64)> {
        let [_, _, _, hold, body, last_anchor] = self.marks[point];
        let (stride, carried) = match self.survey.round {
            Round::Move(stride) if self.may_be_anchored(point, equation, x) && !self.is_held(point, equation) => {
                (stride, self.carried(point, equation, x))
            }
            _ => (0.0, 0.0),
        };
        // An anchor that carries water has pushed its body against an outlet, which then seems to hold it. Or two bodies have
        // become one, which keeps only its first, and any that has flooded that one and is to step back.
        let (is_free, number) = (hold != HELD && body != UNMARKED, patch.ids.at(point) as f64);
        let is_first = is_free && body % UNPUMPED == number;
        // A cell that only lags behind the first is no anchor, though it seems to give a little.
        let has_flooded = carried > 0.0
            && (hold == AT_AN_EDGE || carried > SUBMERGED * self.survey.metre * patch.diagonal(point))
            && equation.columns.iter().all(|&it| patch.ids.at(it as usize) as f64 != body % UNPUMPED);
        (if is_free { is_first || has_flooded } else { carried != 0.0 }).then_some(())?;
        let (head, least) = (self.heads[point], Ties::of(equation, self.rhs[point]).least_for_wells);
        let least = terms(equation).fold(least, |least, term| match term {
            Term::Evapotranspiration { surface, depth, .. } if head > surface - depth / 2.0 => least.max(surface),
            _ => least,
        });
        let full = equation.nonlinear.map_or(0.0, |(kind, row)| kind.start(row));
        // An island that was stored without its initial heads has been put at its level by its pin.
        let wanted = self
            .initial_head(patch, point)
            .unwrap_or(if is_on_an_island(patch, point) { head } else { full })
            .max(least);
        // With the water that it carried, the last stage follows from the head.
        let last = head + carried / patch.diagonal(point);
        // If that water came from a later body's anchor, it is that one which must give way.
        let is_pushed = if is_first { -last_anchor > body } else { carried < 0.0 && -last_anchor % UNPUMPED > number };
        let stage = if carried == 0.0 || is_pushed {
            wanted.clamp(last - stride, last + stride)
        } else {
            (last - stride.copysign(carried)).max(least)
        };
        let astray_by = Some((wanted - stage).abs())
            .filter(|&by| carried == 0.0 && by > NEAR * self.survey.metre + self.survey.noise / patch.diagonal(point));
        Some((stage, astray_by.unwrap_or(0.0)))
    }

    fn own_marks(&self, patch: &Patch, point: usize, equation: Equation, x: &mut Vec<f64>) -> [f64; 3] {
        let (ties, noise) = (Ties::of(equation, self.rhs[point]), self.survey.noise);
        let rest = self.initial_head(patch, point).map_or(UNMARKED, |head| head.max(ties.bottom)).min(ties.outlet);
        let is_outlet = |term| match term {
            Term::Boundary { stage, floor, .. } => floor >= stage || self.heads[point] > stage,
            _ => matches!(term, Term::Support { .. }) || matches!(term.beyond(), Some(Beyond::Fixed(_))),
        };
        let (drained, pumped) = (self.loss(equation, is_outlet, x).abs(), self.pumped(point, equation, x));
        let (mut asked, mut is_throttled) = (0.0, false);
        for (term, rate) in terms(equation).filter_map(|term| Some((term, full_rate(term)?))) {
            self.gather(equation, x);
            let taken = equation.nonlinear.map_or(0.0, |(_, row)| term.flow(row, x).out.value());
            (asked, is_throttled) = (asked + rate, is_throttled || taken.min(rate - taken) > noise);
        }
        let was_anchored = pumped > 0.0 || is_under_a_lid(equation) || is_pin(patch, point);
        let body = if self.is_held(point, equation) || drained > noise || is_throttled {
            HELD
        } else if was_anchored && self.survey.round == Round::Release && self.carried(point, equation, x) != 0.0 {
            // It cannot stand where it was put, and must be left to find what holds it.
            HELD
        } else if pumped > noise
            || is_on_an_island(patch, point) && pumped > asked / 2.0
            || self.survey.has_balanced_pocket && self.has_faint_well(patch, point, equation)
        {
            patch.ids.at(point) as f64
        } else if is_under_a_lid(equation) {
            patch.ids.at(point) as f64 + UNPUMPED
        } else {
            UNMARKED
        };
        let fixed_inlets = terms(equation).filter_map(|term| match term {
            Term::Upstream { beyond: beyond @ Beyond::Fixed(head), extent, .. } if head > extent.bottom => {
                Some(self.behind_an_inlet(head, -self.loss(equation, |term| term.beyond() == Some(beyond), x)))
            }
            _ => None,
        });
        match fixed_inlets.fold(UNMARKED, f64::min) {
            REACHED => [REACHED, rest, HELD],
            filled => [if ties.is_stirred { REACHED } else { filled }, rest, body],
        }
    }

    fn is_held(&self, point: usize, equation: Equation) -> bool {
        self.heads[point] > Ties::of(equation, self.rhs[point]).held_above + NEAR * self.survey.metre
    }

    /// Whether the flow to an entry, or to any, is [over a cliff](cliffs::is_one).
    fn has_cliff(&self, to: Option<usize>, equation: Equation, x: &mut Vec<f64>) -> bool {
        let Some((_, row)) = equation.nonlinear else { return false };
        self.gather(equation, x);
        let mut faces = Term::all(row).filter(|term| to.is_none_or(|to| term.beyond() == Some(Beyond::Entry(to))));
        faces.any(|term| cliffs::is_one(term, row, x, self.survey.noise))
    }

    /// Once it is known what is held. Water at an edge comes after that below it, unless its own anchor has pushed it there.
    /// It is still free if it only falls into itself.
    fn number_bodies(&mut self, patch: &Patch) {
        for (point, number, carried) in std::mem::take(&mut self.anchorages) {
            let number = match self.marks[point as usize][Mark::Hold as usize] {
                HELD => {
                    self.lower(patch, Mark::LastAnchor, point, if carried > 0.0 { -number } else { UNMARKED });
                    continue;
                }
                AT_AN_EDGE if carried <= 0.0 => number + 2.0 * UNPUMPED,
                _ => number,
            };
            self.lower(patch, Mark::Body, point, number);
            self.lower(patch, Mark::LastAnchor, point, if carried == 0.0 { UNMARKED } else { -number });
        }
    }

    fn may_be_anchored(&self, point: usize, equation: Equation, x: &mut Vec<f64>) -> bool {
        is_under_a_lid(equation) || self.pumped(point, equation, x) > 0.0
    }

    /// The first mark of a cell that gets this `flow` from water at this `level`, through a face by which none could go back.
    fn behind_an_inlet(&self, level: f64, flow: f64) -> f64 {
        if flow > self.survey.noise { REACHED } else { -level }
    }

    fn initial_head(&self, patch: &Patch, point: usize) -> Option<f64> {
        match &self.survey.past {
            Some(past) => Some(past[point]),
            None => patch.remedy.as_ref()?.initial_head(point),
        }
    }

    /// What the cell's wells and its evapotranspiration take.
    fn pumped(&self, point: usize, equation: Equation, x: &mut Vec<f64>) -> f64 {
        self.loss(equation, |term| full_rate(term).is_some(), x) - self.rhs[point].min(0.0)
    }

    /// The water that an anchor must have given the cell, or 0 if that is only noise.
    fn carried(&self, point: usize, equation: Equation, x: &mut Vec<f64>) -> f64 {
        self.gather(equation, x);
        let loss = match equation.nonlinear {
            Some((kind, row)) => kind.value(row, x).value(),
            None => equation.entries.iter().zip(&*x).map(|(entry, x)| entry * x).sum(),
        };
        Some(loss - self.rhs[point]).filter(|water| water.abs() > self.survey.noise).unwrap_or(0.0)
    }

    fn flow_to(&self, entry: usize, equation: Equation, x: &mut Vec<f64>) -> f64 {
        self.loss(equation, |term| term.beyond() == Some(Beyond::Entry(entry)), x)
    }

    /// What the cell loses by some of its terms.
    fn loss(&self, equation: Equation, counts: impl Fn(Term) -> bool, x: &mut Vec<f64>) -> f64 {
        let Some((_, row)) = equation.nonlinear else { return 0.0 };
        self.gather(equation, x);
        Term::all(row).filter(|&term| counts(term)).map(|term| term.flow(row, x).out.value()).sum()
    }

    fn gather(&self, equation: Equation, x: &mut Vec<f64>) {
        x.clear();
        x.extend(equation.columns.iter().map(|&column| self.heads[column as usize]));
    }

    fn lower(&mut self, patch: &Patch, mark: Mark, point: u32, value: f64) {
        let known = &mut self.marks[point as usize][mark as usize];
        if value < *known {
            *known = value;
            if (point as usize) < patch.own_rows() {
                self.queues[mark as usize].push(Reverse((order(value), point)));
            }
        }
    }
}

/// An integer that sorts as the number does.
fn order(value: f64) -> i64 {
    let bits = value.to_bits() as i64;
    if bits < 0 { bits ^ i64::MAX } else { bits }
}

fn terms(equation: Equation<'_>) -> impl Iterator<Item = Term> {
    equation.nonlinear.into_iter().flat_map(|(_, row)| Term::all(row))
}

/// Of a term that takes no more than so much, however high the head. While it does, it holds no level.
fn full_rate(term: Term) -> Option<f64> {
    match term {
        Term::Well { rate } | Term::Evapotranspiration { rate, .. } => Some(rate),
        _ => None,
    }
}

fn bottom(equation: Equation) -> f64 {
    if let Some(Term::Cell(own)) = terms(equation).next() { own.bottom } else { f64::NEG_INFINITY }
}

/// The own cell's and the other's, if the face to an entry has upstream weighting. That conducts while the cell with the higher head is wet,
/// even if the other is dry. So under its sill it is an *inlet*: water passes one way, down through the dry cell into whatever lies beneath.
fn bottoms_at(entry: usize, equation: Equation) -> Option<[f64; 2]> {
    terms(equation).find_map(|term| match term {
        Term::Upstream { beyond, extent, .. } if beyond == Beyond::Entry(entry) => {
            Some([bottom(equation), extent.bottom])
        }
        _ => None,
    })
}

fn is_on_an_island(patch: &Patch, point: usize) -> bool {
    patch.remedy.as_ref().is_some_and(|remedy| remedy.islands.get(point).is_some_and(|&island| island > 0))
}

fn is_pin(patch: &Patch, point: usize) -> bool {
    patch.remedy.as_ref().is_some_and(|remedy| remedy.pins.binary_search(&(point as u32)).is_ok())
}
