//! One cell's equation: what flows out through its faces and its boundaries balances what its wells and recharge bring.
//!
//! Every flow but that between two confined cells is first written as a [`Term`]. If all of a confined cell's terms turn
//! out to be linear they are folded into its row, so that a confined model is a plain linear system.

use super::{Cell, Direction, Exchange, Face, Flaw, Flow, Formulation, Reservoir, Storage, Stress};
use crate::kind::{
    Row,
    groundwater::{Beyond, Extent, Fall, Term, Upper},
};

/// The floor of a boundary that never switches off.
const NO_FLOOR: f64 = f64::NEG_INFINITY;
/// Of their sizes. Each is rounded as it is written, converted, multiplied by an area and added.
const ROUNDING_OF_SOURCES: f64 = 16.0 * f64::EPSILON;

/// A cell's equation while it is being made. One serves for cell after cell, which saves allocating.
///
/// For each cell: [`begin`](Self::begin), cross its faces, [`meet`](Self::meet) its stresses, and [`end`](Self::end).
#[derive(Default)]
pub struct Balance {
    formulation: Formulation,
    cell: Cell,
    /// How much more the cell would lose for each unit that its head rose, were everything wet and switched on.
    diagonal: f64,
    /// The flows that depend on heads. Those to other free cells are no exchange.
    terms: Vec<(Option<Exchange>, Term)>,
    /// The flows that do not.
    sources: Vec<(Exchange, f64)>,
    /// Whether water passes to and from a cell beneath, whatever their heads.
    is_tied_beneath: bool,
    /// The lowest level at which water can leave the cells that its top leads to.
    lowest_outlet: f64,
}

impl Balance {
    pub fn new(formulation: Formulation) -> Self {
        Self { formulation, ..Self::default() }
    }

    /// The row of a cell whose head is fixed says just that, whatever faces and stresses follow.
    #[inline]
    pub fn begin(&mut self, cell: Cell) {
        self.terms.clear();
        self.sources.clear();
        (self.cell, self.diagonal, self.is_tied_beneath) = (cell, 0.0, false);
        self.lowest_outlet = f64::INFINITY;
    }

    /// Begins a cell that takes no part. Where it has a row at all, that holds it at 0.
    pub fn begin_inactive(&mut self) {
        self.begin(Cell { fixed_head: Some(0.0), ..Cell::default() });
    }

    pub fn is_free(&self) -> bool {
        self.cell.fixed_head.is_none()
    }

    /// Returns the neighbour's entry in the row, or 0 if it has none. `entry` is the place that it would have there.
    #[inline(always)]
    pub fn cross(&mut self, face: &Face, other: &Cell, entry: usize) -> f64 {
        let conductance = face.conductance(&self.cell, other);
        if !self.is_free() || conductance == 0.0 {
            return 0.0;
        }
        // Most faces lie between free, confined cells, and need only their entry.
        if self.cell.is_convertible || other.is_convertible || other.fixed_head.is_some() {
            self.add_face_term(*face, *other, entry, conductance);
        }
        self.diagonal += conductance;
        if other.fixed_head.is_some() { 0.0 } else { -conductance }
    }

    /// The same for all the faces that the cell shares with one neighbour, which share its entry too.
    pub fn cross_all(&mut self, faces: impl Iterator<Item = Face>, other: &Cell, entry: usize) -> f64 {
        let (terms_before, mut sum, mut plain) = (self.terms.len(), 0.0, 0.0);
        for face in faces {
            let (terms, coupling) = (self.terms.len(), self.cross(&face, other, entry));
            sum += coupling;
            plain -= if self.terms.len() == terms { coupling } else { 0.0 };
        }
        // An entry that a term names has no flow of its own. So the other faces need a term too: one that no head changes.
        if self.terms.len() > terms_before && plain > 0.0 {
            let (beyond, extent) = (Beyond::Entry(entry), Extent::new(f64::NEG_INFINITY, plain));
            self.terms.push((None, Term::Face { beyond, extent, near: 0.0, far: 1.0, wall: 0.0 }));
        }
        sum
    }

    #[inline]
    pub fn meet(&mut self, stress: Stress) -> Result<(), Flaw> {
        let (exchange, area) = (stress.exchange(), self.cell.area);
        if !self.is_free() {
            return Ok(());
        }
        stress.check().map_err(|advice| format!("has wrong values for its {exchange}: {advice}"))?;
        match stress.continuous(self.cell.thickness()) {
            Stress::Recharge { rate } | Stress::Evapotranspiration { rate, .. } if !(rate * area).is_finite() => {
                return Err(exchange.overflow());
            }
            Stress::Recharge { rate } => self.supply(exchange, rate * area),
            Stress::Well { rate } => self.supply(exchange, rate),
            Stress::River { stage, conductance, bottom } => self.bound(exchange, conductance, stage, bottom),
            Stress::Drain { elevation, conductance } => self.bound(exchange, conductance, elevation, elevation),
            Stress::GeneralHead { head, conductance } => self.bound(exchange, conductance, head, NO_FLOOR),
            Stress::Evapotranspiration { rate: 0.0, .. } => self.supply(exchange, 0.0),
            Stress::Evapotranspiration { rate, surface, depth } => {
                self.diagonal += rate * area / depth;
                self.terms.push((Some(exchange), Term::Evapotranspiration { rate: rate * area, surface, depth }));
            }
            Stress::Storage(storage) => self.store(storage),
        }
        Ok(())
    }

    /// Whether these entries are such as [`end`](Self::end) gives a fixed head: one power of two.
    pub(crate) fn is_row_of_fixed_head(entries: &[f64]) -> bool {
        let mut entries = entries.iter().filter(|&&entry| entry != 0.0);
        entries.next().is_some_and(|&entry| libm::frexp(entry).0 == 0.5) && entries.next().is_none()
    }

    /// Returns the row's own entry. A cell that nothing holds would make the system singular, so it is held at 0.
    #[inline]
    pub fn end(&mut self) -> Result<f64, Flaw> {
        if !self.is_free() {
            self.diagonal = self.cell.weight_of_fixed_head();
        }
        if !self.diagonal.is_finite() {
            return Err("has a conductance or a storage that overflows".into());
        } else if self.diagonal != 0.0 {
            return Ok(self.diagonal);
        } else if self.has_sources() {
            return Err("is joined to nothing, but gets or loses water; make it inactive".into());
        }
        self.terms.clear();
        Ok(1.0)
    }

    /// Whether, with the faces that it has crossed, no other cell defines its head when it is dry.
    #[inline]
    pub fn may_need_support(&self) -> bool {
        let is_tied = self.cell.is_tied_to_confined && self.formulation != Formulation::Perched;
        self.cell.is_convertible && !self.is_tied_beneath && !is_tied
    }

    /// Tells it of a level down to which a cell that is tied to it through tops and bottoms can lose water. A support that
    /// stood any higher would feed that outlet from nowhere. Water that falls freely ties no cells.
    #[inline]
    pub fn keep_support_under(&mut self, outlet: f64) {
        if self.formulation != Formulation::Perched && outlet.is_finite() {
            self.lowest_outlet = self.lowest_outlet.min(outlet);
        }
    }

    /// What a cell's sources come to, from their sum and the sum of their sizes. If they cancel but for rounding, that is nothing:
    /// a right-hand side forgets its parts, so an island's budget would take the remainder for a well.
    #[inline]
    pub fn net(sum: f64, sizes: f64) -> f64 {
        if sizes.is_finite() && sum.abs() <= ROUNDING_OF_SOURCES * sizes { 0.0 } else { sum }
    }

    /// Appends the row's terms, unless it is linear, and returns its right-hand side.
    #[inline]
    pub fn write(&self, numbers: &mut Vec<f64>) -> f64 {
        if let Some(head) = self.cell.fixed_head {
            return self.diagonal * head;
        }
        // From +0, since a plain sum of nothing is −0, which takes room when it is stored.
        let sum = self.sources.iter().fold(0.0, |sum, (_, rate)| sum + rate);
        let sources = Self::net(sum, self.sources.iter().map(|(_, rate)| rate.abs()).sum());
        if let Some(inflow) = self.folded() {
            return sources + inflow;
        }
        // Even a cell with no face at its side has its extent, since another night may bring it a well.
        let needs_extent = self.cell.is_convertible || self.terms.iter().any(|(_, term)| term.needs_extent());
        let first = needs_extent.then_some(Term::Cell(self.cell.extent())).into_iter().chain(self.support());
        first.chain(self.terms.iter().map(|&(_, term)| term)).for_each(|term| term.write(numbers));
        sources
    }

    /// The rates of the withdrawals that are terms.
    #[inline]
    pub fn withdrawals(&self) -> impl Iterator<Item = (Exchange, f64)> {
        self.terms.iter().filter_map(|&(exchange, term)| match term {
            Term::Well { rate } => Some((exchange?, rate)),
            _ => None,
        })
    }

    /// Whether the cell that has just ended is joined to nothing.
    #[inline]
    pub fn is_isolated(&self) -> bool {
        self.diagonal == 0.0
    }

    /// What the cell gains at this head from each thing that is not a free cell.
    pub(super) fn gains(&self, head: f64) -> impl Iterator<Item = (Exchange, f64)> {
        let by_terms = self.terms.iter().filter_map(move |&(exchange, term)| Some((exchange?, -self.loss(term, head))));
        self.sources.iter().copied().chain(by_terms)
    }

    /// The withdrawals that the cell cannot give in full at this head: what each is for, asks and gets.
    pub(super) fn shortfalls(&self, head: f64) -> impl Iterator<Item = (Exchange, f64, f64)> {
        let all =
            self.withdrawals().map(move |(exchange, rate)| (exchange, rate, self.loss(Term::Well { rate }, head)));
        all.filter(|(_, asked, got)| got < asked)
    }

    pub(super) fn has_sources(&self) -> bool {
        let withdraws = self.terms.iter().any(|(_, term)| matches!(term, Term::Well { .. }));
        withdraws || self.sources.iter().any(|&(_, rate)| rate != 0.0)
    }

    /// The most that anything but a free cell or a source can give it as it falls. If that is anything, it holds the cell's level.
    pub(super) fn most_given(&self) -> f64 {
        let of_term = |&(exchange, term): &(Option<_>, Term)| match term {
            Term::Boundary { .. } | Term::Well { .. } | Term::Evapotranspiration { .. } | Term::Store { .. } => {
                term.most_given()
            }
            _ => exchange.map_or(0.0, |_| f64::INFINITY),
        };
        self.terms.iter().map(of_term).sum()
    }

    /// What its sources give at any head.
    pub(super) fn sure_gain(&self) -> f64 {
        self.sources.iter().map(|&(_, rate)| rate).sum()
    }

    /// The head above which a drain or evapotranspiration takes water from it, if it has any.
    pub(super) fn sill(&self) -> Option<f64> {
        self.terms.iter().filter_map(|(_, term)| term.sill()).reduce(f64::min)
    }

    /// What its recharge and wells give and take, with every well at its full rate.
    pub(super) fn full_sources(&self) -> Flow {
        let mut flows = Flow::default();
        self.sources.iter().for_each(|&(_, rate)| flows.include(rate));
        self.withdrawals().for_each(|(_, rate)| flows.include(-rate));
        flows
    }

    #[inline(never)]
    fn add_face_term(&mut self, face: Face, other: Cell, entry: usize, conductance: f64) {
        let (own, beyond) = (self.cell, other.fixed_head.map_or(Beyond::Entry(entry), Beyond::Fixed));
        let is_upper = face.direction == Direction::Below;
        let (upper, lower) = if is_upper { (own, other) } else { (other, own) };
        let thins = !face.is_vertical() && (own.is_convertible || other.is_convertible);
        let falls = face.is_vertical() && self.formulation == Formulation::Perched && lower.is_convertible;
        self.is_tied_beneath |= is_upper && !falls;
        let term = if thins && self.formulation == Formulation::Newton {
            Term::Upstream { beyond, extent: other.extent(), conductance }
        } else if thins {
            let [near, far, wall] = face.resistances(&own, &other);
            Term::Face { beyond, extent: other.extent(), near, far, wall }
        } else if falls {
            let (top, lip, thickness_below) = (lower.top, upper.bottom, lower.thickness());
            let upper = if upper.is_convertible { Upper::Convertible } else { Upper::Confined { thickness_below } };
            Term::Fall { beyond, is_upper, fall: Fall { conductance, top, lip, upper } }
        } else if let Some(head) = other.fixed_head {
            boundary(Exchange::FixedHeads, conductance, head, NO_FLOOR)
        } else {
            return;
        };
        self.terms.push((other.fixed_head.map(|_| Exchange::FixedHeads), term));
    }

    /// What holds the cell's head when it is dry, if nothing else does. At its level the cell gives no water to anything.
    fn support(&self) -> Option<Term> {
        if !self.may_need_support() {
            return None;
        }
        let (conductance, level) = self.cell.support(self.formulation);
        let mut level = self.lowest_outlet.min(level);
        for &(_, term) in &self.terms {
            level = level.min(match term {
                Term::Boundary { conductance: 0.0, .. } => continue,
                Term::Boundary { floor: NO_FLOOR, .. } => return None,
                Term::Boundary { stage, .. } => stage,
                Term::Evapotranspiration { surface, depth, .. } => surface - depth,
                Term::Fall { is_upper: true, fall, .. } => fall.top,
                _ => continue,
            });
        }
        Some(Term::Support { conductance, level })
    }

    /// What the terms add to the right-hand side, if the row is linear.
    #[inline]
    fn folded(&self) -> Option<f64> {
        if self.is_isolated() {
            return Some(0.0);
        } else if self.cell.is_convertible {
            return None;
        }
        let folded = |(_, term): &(_, Term)| match *term {
            Term::Boundary { conductance, stage, floor: NO_FLOOR, .. } => Some(conductance * stage),
            _ => None,
        };
        self.terms.iter().map(folded).sum()
    }

    /// A withdrawal from a water table is a term, since it must fail as the cell dries.
    #[inline]
    fn supply(&mut self, exchange: Exchange, rate: f64) {
        if rate < 0.0 && self.cell.is_convertible {
            self.terms.push((Some(exchange), Term::Well { rate: -rate }));
        } else {
            self.sources.push((exchange, rate));
        }
    }

    #[inline]
    fn bound(&mut self, exchange: Exchange, conductance: f64, stage: f64, floor: f64) {
        self.diagonal += conductance;
        self.terms.push((Some(exchange), boundary(exchange, conductance, stage, floor)));
    }

    fn store(&mut self, storage: Storage) {
        let reservoir @ Reservoir { elastic, water_table } = storage.reservoir(&self.cell);
        let Some((extent, pores)) = water_table else {
            return self.bound(Exchange::Storage, elastic, storage.past_head, NO_FLOOR);
        };
        let past = reservoir.holds(storage.past_head);
        self.terms.push((Some(Exchange::Storage), Term::Store { extent, elastic, pores, past }));
        self.diagonal += elastic + pores;
    }

    /// What the cell loses at this head by a term that leads to no other free cell.
    fn loss(&self, term: Term, head: f64) -> f64 {
        let mut terms = Vec::new();
        Term::Cell(self.cell.extent()).write(&mut terms);
        term.flow(Row { entries: &[1.0], own: 0, terms: &terms }, &[head]).out.value()
    }
}

/// The label tells apart boundaries whose numbers are alike, so that a budget cannot mistake one for another.
fn boundary(exchange: Exchange, conductance: f64, stage: f64, floor: f64) -> Term {
    Term::Boundary { conductance, stage, floor, label: exchange as u8 as f64 }
}
