//! What a stored row says about the level of the water in its cell: what feeds it, what drains it, and what it must rise over.
//!
//! docs/free-levels.md has the rule that is made of these.

use serde::{Deserialize, Serialize};

use crate::{
    Equation,
    kind::groundwater::{Beyond, Extent, Fall, NEARLY_DRY, Term, Upper},
};

const BOTTOMLESS: f64 = f64::NEG_INFINITY;
/// A linear row whose entries sum to no more than this part of their sizes has no boundary.
const ROUNDING: f64 = 16.0 * f64::EPSILON;

/// A cell's ties to everything but other free cells. None depends on any head.
#[derive(Clone, Copy, Debug)]
pub struct Ties {
    /// The most water that is put into it, or is taken out whatever its head. A general head or storage has no limit.
    pub supply: f64,
    /// At some head, something gives it water as it falls and takes water as it rises.
    pub is_held: bool,
    /// The lowest head above which something takes water from it.
    pub outlet: f64,
    /// It is dry at this head.
    pub bottom: f64,
    /// The least head at which its wells take all that they ask.
    pub least_for_wells: f64,
}

impl Ties {
    /// The conductance of a linear row's boundaries.
    pub fn leak(entries: &[f64]) -> f64 {
        let sum: f64 = entries.iter().sum();
        if sum.abs() > ROUNDING * entries.iter().map(|it| it.abs()).sum::<f64>() { sum } else { 0.0 }
    }

    /// The most that a face to a fixed head can give a cell. No more comes once the cell is empty.
    pub fn over_a_ledge(term: Term, own: Extent) -> f64 {
        if own.bottom.is_finite() { (-term.outer_loss(own, own.bottom).value()).max(0.0) } else { f64::INFINITY }
    }

    pub fn is_stirred(&self) -> bool {
        self.supply > 0.0
    }

    pub fn of(Equation { entries, nonlinear, .. }: Equation, rhs: f64) -> Self {
        let (mut source, mut has_boundary, mut stores, mut outlet) = (rhs, false, false, f64::INFINITY);
        // A river gives no more once the water is under its bed, nor a fixed head once it is under a lip or a cliff. There they are as rain.
        let (mut most_leaked, mut lifts) = (0.0, false);
        let extent = nonlinear.and_then(|(_, row)| Extent::of(row)).unwrap_or(Extent::new(BOTTOMLESS, 1.0));
        if nonlinear.is_none() {
            has_boundary = Self::leak(entries) > 0.0;
        }
        for term in nonlinear.into_iter().flat_map(|(_, row)| Term::all(row)) {
            match term {
                Term::Boundary { conductance: 0.0, .. }
                | Term::Well { rate: 0.0 }
                | Term::Evapotranspiration { rate: 0.0, .. }
                | Term::Store { elastic: 0.0, pores: 0.0, .. } => {}
                Term::Boundary { stage, floor, .. } if floor >= stage => outlet = outlet.min(stage),
                Term::Boundary { floor, .. } if floor > BOTTOMLESS => {
                    (most_leaked, outlet) = (most_leaked + term.most_given(), outlet.min(floor));
                }
                Term::Boundary { .. } => has_boundary = true,
                // Under `PERCHED` a confined cell lifts water at any head, so nothing near it need be level. But it holds no level.
                Term::Fall { beyond, fall: Fall { upper: Upper::Confined { .. }, .. }, .. } => {
                    (lifts, has_boundary) = (true, has_boundary || matches!(beyond, Beyond::Fixed(_)));
                }
                Term::Evapotranspiration { surface, depth, .. } => outlet = outlet.min(surface - depth),
                Term::Well { .. } => outlet = outlet.min(extent.bottom),
                Term::Store { extent, past, .. } => {
                    (source, stores, outlet) = (source + past, true, outlet.min(extent.bottom));
                }
                _ => {
                    if let Some((Beyond::Fixed(head), sill)) = sill_of(term, extent.bottom) {
                        outlet = outlet.min(sill);
                        let is_a_ledge = extent.bottom.is_finite() && sill > extent.bottom;
                        if head > sill && is_a_ledge && !matches!(term, Term::Upstream { .. }) {
                            most_leaked += Self::over_a_ledge(term, extent);
                        } else {
                            has_boundary |= head > sill;
                        }
                    }
                }
            }
        }
        let is_endless = has_boundary || lifts || stores && source != 0.0;
        Self {
            supply: if is_endless { f64::INFINITY } else { source.abs() + most_leaked },
            is_held: has_boundary || lifts || stores || most_leaked > 0.0,
            outlet: if has_boundary || lifts || source < 0.0 { BOTTOMLESS } else { outlet },
            bottom: extent.bottom,
            least_for_wells: extent.bottom + NEARLY_DRY * extent.thickness,
        }
    }
}

impl Equation<'_> {
    /// Sets each entry's *sill*: the level that water must stand above to pass between that cell and this one.
    pub fn sills(&self, sills: &mut Vec<f64>) {
        sills.clear();
        sills.resize(self.entries.len(), f64::INFINITY);
        if let Some((_, row)) = self.nonlinear {
            let bottom = Extent::of(row).map_or(BOTTOMLESS, |own| own.bottom);
            for face in Term::all(row).filter_map(|term| sill_of(term, bottom)) {
                if let (Beyond::Entry(entry), sill) = face {
                    sills[entry] = sills[entry].min(sill);
                }
            }
        }
        let unnamed =
            sills.iter_mut().zip(self.entries).filter(|(sill, entry)| **sill == f64::INFINITY && **entry != 0.0);
        unnamed.for_each(|(sill, _)| *sill = BOTTOMLESS);
    }
}

/// Of a face, in a cell with this bottom.
fn sill_of(term: Term, bottom: f64) -> Option<(Beyond, f64)> {
    match term {
        Term::Face { beyond, extent, .. } | Term::Upstream { beyond, extent, .. } => {
            Some((beyond, bottom.max(extent.bottom)))
        }
        Term::Fall { beyond, fall, .. } => Some((beyond, fall.lip)),
        _ => None,
    }
}

/// Water climbs over a sill only if it stands this much higher, so that a lake whose stage is a ridge's very height stays
/// behind it whatever the rounding. It is a length, and small in any usual unit.
pub const FREEBOARD: f64 = 1e-5;

/// What a block has done about the levels that no equation holds, in the values that it shows.
#[derive(Clone, Debug, Default)]
pub struct Holding {
    /// The own rows whose residuals no method will lower: those that are anchored or set, and those beside one that is set.
    pub rows: crate::Slab<u32>,
    /// An own row whose water it has set or anchored, since nothing holds it.
    pub free_row: Option<u32>,
    /// Some such water is on no island.
    pub has_free_hollow: bool,
    pub verdict: Verdict,
}

/// What a survey has found of the very values that a block shows. Of several, the last in this order counts.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Verdict {
    /// The rule moves no head, in any block.
    Confirmed,
    /// The same, but the loose water that has this row could not be solved.
    Unsolved(u64),
    #[default]
    Unchecked,
    /// It has yet to finish its survey.
    Pending,
}
