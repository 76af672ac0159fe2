//! Finding the wet solution, where the standard formulation has a dry one too.
//!
//! A face's conductance there vanishes with the wet thickness on either side. So a cell that an iteration has dried by
//! mistake draws no water from its neighbours, however high they stand, and is in balance. MODFLOW avoids that by coming down
//! from above in accurate steps. A method that takes rough steps must instead ask each dry cell whether it could be wet.

use super::{Beyond, Groundwater, HigherRoot, Kind, NEARLY_DRY, Presumption, Row, Term, own_extent};
use crate::kind::Claim;

/// The inflow from a neighbour, `2 t T (T − t) / (t + T)`, is greatest at this ratio of the wet thicknesses `t` and `T`.
const GREATEST_INFLOW: f64 = std::f64::consts::SQRT_2 - 1.0;
/// The head rises by this part of a cell's thickness to some neighbour, at the bottom of a steep pit. Where wells had dried cells that
/// could be wet, it was 0.3 or more. A large well in poor ground makes as steep a pit of cells that must be dry.
const STEEP_PIT: f64 = 0.15;
/// Where a water table runs out on a slope, the water beside a dry cell is shallower than this part of that cell's thickness.
const SHALLOW: f64 = 0.05;
/// In a thick cell that holds little water, a pit that could be wet may be far gentler. It is looked into for a rise, or for water,
/// of this part of the thickness, though a well in the cell would fail in ten times as much.
const FILM: f64 = 1e-4;
/// A grid's cell has so many neighbours in its layer, unless it is on the model's outline.
const SIDES: usize = 4;

/// For a dry cell under the standard formulation, about the head at which it would gain most from its neighbours.
pub(super) fn trial_head(row: Row, x: &[f64]) -> Option<f64> {
    let (head, own) = (x[row.own], own_extent(row)?);
    (head - own.bottom < NEARLY_DRY * own.thickness).then_some(())?;
    let height = GREATEST_INFLOW * (heads_beside(row, x).reduce(f64::max)? - own.bottom).min(own.thickness);
    Some(if height > NEARLY_DRY * own.thickness { own.bottom + height } else { head })
}

fn heads_beside(row: Row, x: &[f64]) -> impl Iterator<Item = f64> {
    Term::all(row).filter_map(|term| match term {
        Term::Face { beyond: Beyond::Entry(entry), .. } => Some(x[entry]),
        Term::Face { beyond: Beyond::Fixed(head), .. } => Some(head),
        _ => None,
    })
}

/// Whether the head is under the cell's bottom, though water stands above that on every side. Only a sink beneath can do that, such
/// as a well in confined rock, which never fails. At the foot of a cliff, where cells are dry every night, one side is lower.
fn is_in_a_pit(row: Row, x: &[f64]) -> bool {
    own_extent(row).is_some_and(|own| {
        let margin = NEARLY_DRY * own.thickness;
        x[row.own] < own.bottom - margin && heads_beside(row, x).all(|head| head > own.bottom + margin)
    })
}

/// Whether a boundary takes water from the cell though it is dry, as the sea does at the foot of a cliff.
fn has_an_outlet(row: Row, x: &[f64]) -> bool {
    Groundwater.outer_loss(row, x).value() > 0.0
}

/// Whether a drain or a river takes water from it. The sea has no floor.
fn has_a_drain(row: Row, x: &[f64]) -> bool {
    let has_a_floor = |term: &Term| matches!(term, Term::Boundary { floor, .. } if floor.is_finite());
    Term::all(row).filter(has_a_floor).any(|term| term.flow(row, x).out.value() > 0.0)
}

/// As [`is_in_a_pit`], where the pit is several cells wide, so that its lowest cell has dry ones beside it. The sea makes no pit of a coast's cell.
fn is_at_the_bottom_of_a_pit(row: Row, x: &[f64]) -> bool {
    is_in_a_steep_pit(row, x) && !has_an_outlet(row, x)
}

fn is_in_a_steep_pit(row: Row, x: &[f64]) -> bool {
    is_under_its_sides(row, x, NEARLY_DRY, STEEP_PIT)
}

/// Whether the head is under the cell's bottom by `depth`, and under every side, and one by `steepness`. Both are parts of its thickness.
fn is_under_its_sides(row: Row, x: &[f64], depth: f64, steepness: f64) -> bool {
    let (head, rises) = (x[row.own], || heads_beside(row, x).map(|beside| beside - x[row.own]));
    own_extent(row).is_some_and(|own| {
        head < own.bottom - depth * own.thickness
            && rises().all(|rise| rise >= 0.0)
            && rises().any(|rise| rise > steepness * own.thickness)
    })
}

/// Whether the head is under the cell's bottom, and water stands above that beside it, though it may be too thin for a [trial](trial_head).
fn is_sunk_beside_water(row: Row, x: &[f64]) -> bool {
    own_extent(row).is_some_and(|own| {
        x[row.own] < own.bottom && heads_beside(row, x).any(|head| head > own.bottom + FILM * own.thickness)
    })
}

/// Whether the cell holds more water than it did at the head `before`, however thin for its thickness.
pub(super) fn has_gained_water(row: Row, x: &[f64], before: f64) -> bool {
    own_extent(row).is_some_and(|own| x[row.own] - before.max(own.bottom) > FILM * own.thickness)
}

/// Whether a thin water table ends here, with the heads falling away beyond.
fn is_where_the_water_runs_out(row: Row, x: &[f64]) -> bool {
    own_extent(row).is_some_and(|own| {
        heads_beside(row, x).all(|head| head < own.bottom + SHALLOW * own.thickness)
            && heads_beside(row, x).any(|head| head < x[row.own])
    })
}

/// In a time step. A well's grade goes up by one each time that what the sides could give it, over its rate, grows by √2.
fn fallen(row: Row, rhs: f64, x: &mut [f64]) -> HigherRoot {
    let rate: f64 = Term::all(row).map(|term| if let Term::Well { rate } = term { rate } else { 0.0 }).sum();
    // This leaves the cell at its trial head.
    let can_rise_alone = Groundwater.under_higher_root(row, rhs, x).is_some();
    if !(can_rise_alone || rate > 0.0) {
        return HigherRoot::Absent;
    }
    let faces = Term::all(row).filter(|term| matches!(term, Term::Face { .. }));
    let inflow: f64 = faces.map(|term| (-term.flow(row, x).out.value()).max(0.0)).sum();
    let grade = (2.0 * (inflow / rate).log2()).ceil() as u32;
    let claim = if !can_rise_alone && grade > 0 { Claim::Hidden } else { Claim::Plain };
    HigherRoot::Fallen { grades: 1 << grade.min(u8::BITS - 1), claim, wells: (rate > 0.0).into() }
}

/// Whether the cell was dry before the time step, and no water beside it has risen since.
pub(super) fn had_its_chance(row: Row, x: &[f64], past: &[f64]) -> bool {
    let Some(own) = own_extent(row) else { return false };
    let has_risen = |(now, before): (f64, f64)| now - before.max(own.bottom) > NEARLY_DRY * own.thickness;
    trial_head(row, past).is_some() && !heads_beside(row, x).zip(heads_beside(row, past)).any(has_risen)
}

/// The trial holds the cells above and beneath where they are, though they would rise with this one. So in a model of several
/// layers it loses to them all that it gains, and to fail it proves nothing.
pub(super) fn higher_root(row: Row, rhs: f64, x: &mut [f64]) -> HigherRoot {
    let Some(trial) = trial_head(row, x) else { return HigherRoot::Absent };
    if Term::all(row).any(|term| matches!(term, Term::Store { .. })) {
        return if trial > x[row.own] { fallen(row, rhs, x) } else { HigherRoot::Absent };
    }
    let pit = if is_at_the_bottom_of_a_pit(row, x) { HigherRoot::InAPit } else { HigherRoot::Absent };
    if !(trial > x[row.own]) {
        return if is_sunk_beside_water(row, x) { HigherRoot::Possible.join(pit) } else { pit };
    }
    let has_failed_well = Term::all(row).any(|term| matches!(term, Term::Well { rate } if rate > 0.0));
    let (is_surrounded, is_drained) = (is_in_a_pit(row, x), has_an_outlet(row, x));
    // Wet, a cell there would drain those that feed it. Accurate steps from above leave its like dry too, so they would be no cure.
    let is_at_an_edge = !is_surrounded && (is_drained || is_where_the_water_runs_out(row, x));
    if has_failed_well
        || (is_surrounded && !is_drained)
        || (!is_at_an_edge && Groundwater.under_higher_root(row, rhs, x).is_some())
    {
        HigherRoot::Likely
    } else {
        HigherRoot::Possible.join(pit)
    }
}

/// Time steps, failed wells and cells that could rise alone inland are judged by [`higher_root`] alone.
pub(super) fn presumption(row: Row, rhs: f64, x: &mut [f64]) -> Option<Presumption> {
    let has_water_beside = trial_head(row, x)? > x[row.own];
    let is_another_case =
        |term| matches!(term, Term::Store { .. }) || matches!(term, Term::Well { rate } if rate > 0.0);
    (!Term::all(row).any(is_another_case)).then_some(())?;
    let (is_surrounded, is_drained) = (is_in_a_pit(row, x), has_an_outlet(row, x));
    let is_at_an_edge = !is_surrounded && (is_drained || is_where_the_water_runs_out(row, x));
    let is_sunk = (is_surrounded && has_water_beside) || is_in_a_steep_pit(row, x);
    let is_at_a_bottom = is_at_the_bottom_of_a_pit(row, x);
    let is_in_a_dip = is_under_its_sides(row, x, 0.0, FILM);
    // A dip on the outline that no boundary drains is a pit like any other.
    let is_at_a_coast = heads_beside(row, x).count() < SIDES && (is_drained || !is_in_a_dip);
    // Only the sea is trusted to keep a cell dry beside water, since it does so every night at the foot of a cliff.
    if is_drained && has_water_beside && (!is_at_a_coast || has_a_drain(row, x)) {
        return Some(Presumption::BeyondTrial);
    }
    let otherwise =
        if is_in_a_dip && !is_at_a_coast { Presumption::FillsGently } else { Presumption::StaysDry { is_at_a_coast } };
    // This moves the cell's own head, so it comes last.
    if Groundwater.under_higher_root(row, rhs, x).is_some() {
        (is_at_an_edge && !is_at_a_bottom).then_some(otherwise)
    } else if is_sunk && !is_drained {
        Some(Presumption::Fills { or_else: if has_water_beside { HigherRoot::Possible } else { HigherRoot::Absent } })
    } else if is_at_a_coast {
        (is_sunk && has_water_beside).then_some(otherwise)
    } else {
        (is_sunk || is_in_a_dip).then_some(otherwise)
    }
}
