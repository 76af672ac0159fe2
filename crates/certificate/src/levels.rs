//! What a tally sees of the levels that no equation holds. docs/free-levels.md has the rule for them.
//!
//! Any level solves the equations there, so the residual says nothing of it. A tally shows only whether a vector may have such water,
//! and the strategy then has a survey confirm it before it may be certified.

use freewheel_groundwater::tile::WaterTable;
use freewheel_model::{
    Equation, Patch,
    groundwater::{FREEBOARD, Ties, Verdict},
    kind::Row,
    kind::groundwater::{Beyond, Extent, Term},
};
use serde::{Deserialize, Serialize};

use crate::{Norm, Residual, sums::Sums, tolerance::USUAL};

/// A hollow that stands under its brink has its rain for its residuals. In some column those have a norm of at least this part of its rain.
const LEAST_SEEN: f64 = 0.1;
/// What trickles out through dry cells may be so many times the rounding of a row.
const ROUNDINGS: f64 = 1e3;
/// A pin that is this near to its level is at it, even in kilometres.
const NEAR: f64 = 1e-6;

#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct Levels {
    /// Some cell has no face that is always open to a cell before it, and no source that the tolerance can see.
    pub(crate) has_unfed_cell: bool,
    /// The least [supply](Ties::supply) of the cells with no such face, if the residuals of its block could hide it.
    pub(crate) faintest_supply: Option<f64>,
    /// At some face, the water on one side is under the sill, or may be so low that the flow is capped and does not answer to it.
    pub(crate) has_closed_face: bool,
    pub(crate) has_island: bool,
    /// Some island has no drain, or flows that balance at more than one level.
    pub has_free_island: bool,
    /// No boundary holds some separate part, and yet the load marked no island, as the first formats did not.
    pub has_unmarked_island: bool,
    /// Of those with a water table. It tells roughly what the unit of length is.
    pub thickest_cell: f64,
    /// The next four are from the blocks' [holdings](freewheel_model::groundwater::Holding).
    pub free_row: Option<u64>,
    pub has_free_hollow: bool,
    pub verdict: Option<Verdict>,
    /// The 2-norm of the residuals of the rows that are held.
    pub held_norm: f64,
    /// The 2-norm of the water that the pins of a linear aquifer would carry, of those that are away from their levels.
    pub pin_water: f64,
}

impl Levels {
    /// False if every cell is sure to be reached by water that has to leave somewhere, as where it rains on all.
    pub fn may_be_free(&self) -> bool {
        self.has_unfed_cell && (self.has_closed_face || self.has_island) || self.has_free_island
    }

    /// Takes in an own row of an aquifer. If it has terms, `x` has the head of each entry.
    #[inline(always)]
    pub(crate) fn include(&mut self, point: usize, equation: Equation, rhs: f64, x: &[f64], room: &mut Vec<f64>) {
        let is_tied = equation.nonlinear.is_none() && equation.columns.iter().any(|&column| (column as usize) < point);
        if !(is_tied || self.has_unfed_cell && self.has_closed_face) {
            self.examine(point, equation, rhs, x, room);
        }
    }

    #[inline(never)]
    fn examine(&mut self, point: usize, equation: Equation, rhs: f64, x: &[f64], sills: &mut Vec<f64>) {
        let (ties, row) = (Ties::of(equation, rhs), equation.nonlinear.map(|(_, row)| row));
        // The source of a cell that is dry, and has nothing beneath it, is too faint for the tolerance to see.
        self.has_unfed_cell |= row.is_some_and(|row| {
            x[row.own] < ties.bottom && Term::all(row).any(|term| matches!(term, Term::Support { .. }))
        });
        equation.sills(sills);
        let is_open_to_earlier = |(&column, &sill)| (column as usize) < point && sill == f64::NEG_INFINITY;
        if !equation.columns.iter().zip(&*sills).any(is_open_to_earlier) {
            // A tile reads these rows many at a time, and knows no more of them than this.
            let rained_on = equation.nonlinear.filter(|(_, row)| rhs > 0.0 && x[row.own] >= ties.bottom);
            self.include_supply(
                rained_on.map_or(ties.supply, |(kind, row)| rhs + kind.outer_loss(row, x).value().abs()),
            );
        }
        let is_closed = |own: f64| {
            x.iter().zip(&*sills).any(|(other, sill)| *sill < f64::INFINITY && own.min(*other) <= sill + FREEBOARD)
        };
        self.has_closed_face |= row.is_some_and(|row| is_closed(x[row.own]) || may_have_a_cap(row, x));
    }

    pub(crate) fn include_supply(&mut self, supply: f64) {
        self.has_unfed_cell |= supply == 0.0;
        self.faintest_supply = Some(self.faintest_supply.map_or(supply, |least| least.min(supply)));
    }

    /// Once all of a block's rows are in these sums.
    pub(crate) fn end_block(sums: &mut Sums) {
        let hidden = most_hidden(sums.residual.root(), sums.largest_rounding);
        sums.levels.faintest_supply.take_if(|least| *least > hidden || sums.levels.has_unfed_cell);
    }

    /// Once all blocks are in. A residual that is still large, or that a loose tolerance allows, makes no rain faint.
    pub(crate) fn at_the_usual_tolerance(self, residual: &Residual) -> Self {
        let hidden = most_hidden(USUAL * residual.scale(Norm::Two), residual.largest_rounding);
        Self { has_unfed_cell: self.has_unfed_cell || self.faintest_supply.is_some_and(|it| it <= hidden), ..self }
    }

    pub(crate) fn include_pin(&mut self, conductance: f64, height: f64) {
        if height.abs() > NEAR {
            self.pin_water = self.pin_water.hypot(conductance * height);
        }
    }

    pub(crate) fn merge(&mut self, other: Self) {
        self.pin_water = self.pin_water.hypot(other.pin_water);
        self.has_unfed_cell |= other.has_unfed_cell;
        other.faintest_supply.inspect(|&it| self.include_supply(it));
        self.has_closed_face |= other.has_closed_face;
        self.thickest_cell = self.thickest_cell.max(other.thickest_cell);
        self.free_row = self.free_row.into_iter().chain(other.free_row).min();
        self.has_free_hollow |= other.has_free_hollow;
        self.verdict = self.verdict.max(other.verdict);
        self.held_norm = self.held_norm.hypot(other.held_norm);
    }
}

fn may_have_a_cap(row: Row, x: &[f64]) -> bool {
    Extent::of(row).is_some_and(|own| {
        Term::all(row)
            .any(|term| matches!(term.beyond(), Some(Beyond::Entry(it)) if term.may_be_capped(own, x[row.own], x[it])))
    })
}

/// The largest source that residuals with this norm, and a row with this rounding, could hide.
fn most_hidden(norm: f64, rounding: f64) -> f64 {
    norm / LEAST_SEEN + ROUNDINGS * rounding
}

pub(crate) fn thickest_cell(patch: &Patch) -> f64 {
    let thicker =
        |most: f64, it: Extent| if it.bottom.is_finite() & (it.thickness > most) { it.thickness } else { most };
    if let Some((tile, _)) = patch.stored_tile() {
        let (mut lanes, mut rooms) = ([0.0; 1024], (Vec::new(), Vec::new()));
        for WaterTable { bottom, thickness, .. } in &tile.tables {
            for some in (0..bottom.len()).step_by(lanes.len()).map(|first| first..bottom.len().min(first + 1024)) {
                let extents = bottom.read(some.clone(), &mut rooms.0).iter().zip(thickness.read(some, &mut rooms.1));
                for (most, (&bottom, &thickness)) in lanes.iter_mut().zip(extents) {
                    *most = thicker(*most, Extent::new(bottom, thickness));
                }
            }
        }
        return lanes.into_iter().fold(0.0, f64::max);
    }
    let mut equations = patch.equations();
    let rows = (0..patch.own_rows()).filter(|&row| patch.has_terms(row));
    rows.filter_map(|row| Extent::of(equations.at(row).nonlinear?.1)).fold(0.0, thicker)
}
