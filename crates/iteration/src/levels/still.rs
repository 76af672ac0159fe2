//! The levels of the water that is not pumped. That takes no solve, and so may be of any size.
//!
//! Where water comes to rest depends on which cells are reached, and that on where water must overflow, so there are three floods.

use std::ops::Range;

use freewheel_model::{
    Equation, Patch,
    groundwater::{FREEBOARD, Ties},
    kind::groundwater::{Beyond, Term},
};

use super::{
    NEAR, Round, SUBMERGED,
    cells::{Cells, bottom, is_on_an_island, terms},
    exact::Placing,
    marks::{Marks, UNMARKED},
};

/// The level from which the cell's water has a way out. Any that is fed rises to it, by however faint a trace.
const BRINK: usize = 0;
/// Minus the level of loose water that has risen over the cell.
const COVER: usize = 1;
/// [`REACHED`] if water from some source reaches the cell. Where it only fills a pond through an [inlet](bottoms_at), minus that level.
const REACH: usize = 2;
/// [`REACHED`] if that is so whatever the present heads are.
const SURE: usize = 3;
/// Where the cell's water would come to rest from its initial head, with no sources.
const REST: usize = 4;
const REACHED: f64 = f64::NEG_INFINITY;

/// Those of each flood.
pub(super) const STAGES: [Range<usize>; 3] = [BRINK..REACH, REACH..REST, REST..REST + 1];

pub(super) struct Still {
    pub marks: Marks<5>,
    /// The own points that have been solved exactly, in order.
    placed: Vec<(u32, Placing)>,
}

/// What a survey comes to, for a block's own rows.
#[derive(Default)]
pub(super) struct Settings {
    /// The head of each cell that no water reaches.
    pub still: Vec<(u32, f64)>,
    /// The least head of each cell that some does, unless it is well above that. A mere trace would leave it anywhere lower.
    pub floors: Vec<(u32, f64)>,
    /// The head that the exact solve gives each other cell that it has had. The method starts from those.
    pub moved: Vec<(u32, f64)>,
    /// For each row, the stage of its anchor. With none, that is infinite if the cell is still, and otherwise NaN.
    pub stages: Vec<f64>,
    /// The first cell that is still and not dry, or whose pumped water is anchored.
    pub free_row: Option<u32>,
    /// Some such cell is on no island.
    pub has_free_hollow: bool,
}

impl Settings {
    /// What is shown of a method's values.
    pub fn imposed_on(&self, mut heads: Vec<f64>) -> Vec<f64> {
        self.still.iter().for_each(|&(point, level)| heads[point as usize] = level);
        for &(point, floor) in &self.floors {
            heads[point as usize] = heads[point as usize].clamp(floor, f64::INFINITY);
        }
        heads
    }

    /// The same with the loose water moved too.
    pub fn applied_to(&self, heads: &[f64]) -> Vec<f64> {
        let mut heads = self.imposed_on(heads.to_vec());
        self.moved.iter().for_each(|&(point, head)| heads[point as usize] = head);
        heads
    }

    fn note_free_water(&mut self, patch: &Patch, point: usize) {
        self.free_row.get_or_insert(point as u32);
        self.has_free_hollow |= !is_on_an_island(patch, point);
    }
}

impl Still {
    /// The cells have the heads that the exact solve gave them.
    pub fn new(patch: &Patch, cells: &Cells, placed: Vec<(u32, Placing)>) -> Self {
        let (mut marks, mut rows, mut x) = (Marks::new(patch), patch.equations(), Vec::new());
        for point in 0..patch.own_rows() {
            let equation = rows.at(point);
            let ties = Ties::of(equation, cells.rhs[point]);
            let rest = cells.initial_head(patch, point).map_or(UNMARKED, |head| head.max(ties.bottom)).min(ties.outlet);
            let (mut brink, mut reach) = (ties.outlet, if ties.is_stirred() { REACHED } else { UNMARKED });
            for term in terms(equation) {
                if let Term::Upstream { beyond: beyond @ Beyond::Fixed(head), extent, .. } = term {
                    brink = brink.min(head.max(ties.bottom));
                    if head > extent.bottom {
                        reach = reach.min(behind_an_inlet(cells, head, -loss(cells, equation, beyond, &mut x)));
                    }
                }
            }
            let sure = if ties.is_stirred() && cells.survey.round == Round::Calm { REACHED } else { UNMARKED };
            for (mark, value) in [(BRINK, brink), (REACH, reach), (SURE, sure), (REST, rest)] {
                marks.lower(mark, point as u32, value);
            }
        }
        placed.iter().filter(|(_, it)| !it.is_still).for_each(|&(point, _)| marks.lower(REACH, point, REACHED));
        placed.iter().for_each(|&(point, it)| marks.lower(COVER, point, cover(cells, point as usize, it)));
        Self { marks, placed }
    }

    /// Carries a mark as far as it goes within the block.
    pub fn spread(&mut self, patch: &Patch, cells: &Cells, mark: usize) {
        let (mut rows, mut sills, mut x) = (patch.equations(), Vec::new(), Vec::new());
        let freeboard = FREEBOARD * cells.survey.scales.metre;
        let placing =
            |point: usize| Some(self.placed[self.placed.binary_search_by_key(&(point as u32), |it| it.0).ok()?].1);
        self.marks.spread(mark, |marks, point, value, offers| {
            let (equation, brink) = (rows.at(point), brink(&marks[point], mark == SURE || is_of_a_solution(cells)));
            let value = if mark == COVER { placing(point).map_or(value, |it| cover(cells, point, it)) } else { value };
            let is_covered = marks[point][COVER] != UNMARKED && placing(point).is_none();
            let head = cells.heads[point].max(brink).max(if is_covered { -marks[point][COVER] } else { brink });
            // Nothing drains into a cell from under the level at which a source keeps it, not even by an inlet that lets none back.
            let kept_at = if marks[point][REACH] == REACHED { head - freeboard } else { -marks[point][REACH] };
            equation.sills(&mut sills);
            for (entry, (&other, &sill)) in equation.columns.iter().zip(&sills).enumerate() {
                let offered = match mark {
                    _ if marks[other as usize][mark] <= value => continue,
                    BRINK => value.max(bottoms_at(entry, equation).map_or(sill, |[_, other]| other.min(sill))),
                    COVER if -value > sill.max(cells.heads[other as usize]) => value,
                    SURE if brink >= sill => value,
                    COVER | SURE => continue,
                    REST => value.max(bottoms_at(entry, equation).map_or(sill, |[_, it]| it.max(kept_at).min(sill))),
                    _ if value != REACHED && -value > sill => value,
                    _ if value != REACHED => continue,
                    // The film may be too thin for any head to show.
                    _ if brink >= sill => value,
                    _ if head > sill + freeboard || head > sill && sill == bottom(equation) => value,
                    _ if bottoms_at(entry, equation).is_some_and(|[own, _]| head > own + freeboard) => {
                        behind_an_inlet(cells, head.min(sill), loss(cells, equation, Beyond::Entry(entry), &mut x))
                    }
                    _ => continue,
                };
                offers.push((other, offered));
            }
        });
    }

    /// Once the floods have ended.
    pub fn settings(&self, patch: &Patch, cells: &Cells) -> Settings {
        let mut settings = Settings { stages: vec![f64::NAN; patch.own_rows()], ..Settings::default() };
        let (mut rows, mut placed, metre) =
            (patch.equations(), self.placed.iter().peekable(), cells.survey.scales.metre);
        for (point, marks @ &[_, cover, reach, sure, rest]) in self.marks.values[..patch.own_rows()].iter().enumerate()
        {
            let placing = placed.next_if(|it| it.0 as usize == point).map(|it| it.1);
            let (head, floor) =
                (cells.heads[point], rest.max(brink(marks, sure == REACHED || is_of_a_solution(cells))));
            let level = (reach != REACHED && rest.is_finite()).then(|| rest.max(-reach));
            let level = match placing {
                // The flood's level is the rounder number.
                Some(it) => {
                    level.filter(|level| (level - head).abs() <= NEAR * metre / 10.0).or(it.is_still.then_some(head))
                }
                None => level,
            };
            let is_anchored = placing.is_some_and(|it| it.is_anchored);
            if let Some(level) = level {
                settings.still.push((point as u32, level));
                let is_anchored = is_anchored || cells.survey.anchors_still_cells || is_pin(patch, point);
                settings.stages[point] = if is_anchored { level } else { f64::INFINITY };
                if !settings.has_free_hollow && level > bottom(rows.at(point)) {
                    settings.note_free_water(patch, point);
                }
            } else if placing.is_some() {
                settings.moved.push((point as u32, head));
                if is_anchored {
                    settings.stages[point] = head;
                    if head > bottom(rows.at(point)) + SUBMERGED * metre {
                        settings.note_free_water(patch, point);
                    }
                }
            } else if -cover > head {
                settings.moved.push((point as u32, -cover));
            } else if floor.is_finite() && head < floor + SUBMERGED * metre {
                settings.floors.push((point as u32, floor));
            }
        }
        settings
    }
}

/// The [`COVER`] that spreads from a cell of the exact solve.
fn cover(cells: &Cells, point: usize, Placing { risen_by, rim, .. }: Placing) -> f64 {
    if risen_by > NEAR * cells.survey.scales.metre { -cells.heads[point].min(rim) } else { UNMARKED }
}

/// Other heads may show a hollow as fed that is not.
fn is_of_a_solution(cells: &Cells) -> bool {
    cells.survey.round == Round::Keep
}

/// The least head that a cell has if it is reached, and that can be trusted.
fn brink(marks: &[f64; 5], is_trusted: bool) -> f64 {
    if is_trusted && marks[BRINK] != UNMARKED { marks[BRINK] } else { f64::NEG_INFINITY }
}

/// The first mark of a cell that gets this `flow` from water at this `level`, through a face by which none could go back.
fn behind_an_inlet(cells: &Cells, level: f64, flow: f64) -> f64 {
    if flow > cells.survey.scales.noise { REACHED } else { -level }
}

/// What a cell loses to one other.
fn loss(cells: &Cells, equation: Equation, beyond: Beyond, x: &mut Vec<f64>) -> f64 {
    let Some((_, row)) = equation.nonlinear else { return 0.0 };
    x.clear();
    x.extend(equation.columns.iter().map(|&column| cells.heads[column as usize]));
    Term::all(row).filter(|term| term.beyond() == Some(beyond)).map(|term| term.flow(row, x).out.value()).sum()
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

fn is_pin(patch: &Patch, point: usize) -> bool {
    patch.remedy.as_ref().is_some_and(|remedy| remedy.pins.binary_search(&(point as u32)).is_ok())
}
