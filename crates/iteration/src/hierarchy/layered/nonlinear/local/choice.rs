//! Which columns a slow block adds to its region: those that are *steep*, and those that have most residual.

use freewheel_numerics::grid::{Amendment, Place};

use super::{
    System,
    linear::{OWN, SIDEWAYS, solve_column},
    region::{Evaluator, Map, Region},
};

/// A column is steep if its true derivatives differ from its symmetric slopes by this part of those. On even ground, that is
/// where the head drops across a cell by four times this part of the depth of water.
const STEEP_SKEW: f64 = 0.075;
/// So many columns round a steep one go with it.
const MARGIN: u32 = 2;
/// The *worst* columns are this part of them all, and this many times more with each setback...
const WORST_PART: f64 = 1e-3;
const GROWTH: f64 = 3.0;
/// ...unless they have less than this part of the very worst's residual.
const LEAST_OF_WORST: f32 = 0.03;
/// So many columns round them go with them, and so many more with each setback.
const MARGIN_OF_WORST: u32 = 3;
const WIDENING: u32 = 2;
/// A cycle in single precision levels off some hundreds of roundings from the answer, and that is no trouble.
const FLOOR: f64 = 1e3;

/// Whether each column is in the wider region, unless there is nothing to add. A block that is at fault has had some `setbacks`.
pub(super) fn widen(region: &Region, system: System, frame: &Amendment, setbacks: Option<u32>) -> Option<Vec<bool>> {
    let worst = worst_columns(system, frame, setbacks.unwrap_or(0));
    let is_new = |column: &usize| system.places[*column].is_some() && !region.covers(*column);
    let mut seeds = Vec::new();
    // Looking at every column costs two sweeps, so it waits until a steep one is among the worst.
    if !steep_columns(system, frame.x, worst.iter().copied().filter(is_new)).is_empty() {
        let steep = steep_columns(system, frame.x, (0..system.places.len()).filter(is_new));
        seeds.extend(steep.into_iter().map(|column| (column, MARGIN)));
    }
    if let Some(setbacks) = setbacks {
        seeds.extend(worst.into_iter().map(|column| (column, MARGIN_OF_WORST + WIDENING * setbacks)));
    }
    (!seeds.is_empty()).then_some(())?;
    let is_near = near(system.places, &seeds);
    let columns = || is_near.iter().enumerate();
    let has_grown = columns().any(|(column, &is_near)| is_near && !region.covers(column));
    has_grown.then(|| columns().map(|(column, &is_near)| is_near || region.covers(column)).collect())
}

fn worst_columns(system: System, frame: &Amendment, setbacks: u32) -> Vec<usize> {
    let sizes = frame.residuals().chunks(system.sites.width).map(|column| column.iter().map(|r| r.abs()).sum::<f32>());
    let mut sizes = Vec::from_iter(sizes.enumerate().filter(|&(column, _)| system.places[column].is_some()));
    let Some(&(column, largest)) = sizes.iter().max_by(|a, b| a.1.total_cmp(&b.1)) else { return Vec::new() };
    let (slots, mut equations) = (system.sites.slots_of(column), system.sites.equations());
    let roundings = slots.filter_map(|slot| system.sites.at(slot)).map(|site| equations.single(site).rounding(frame.x));
    if f64::from(largest) <= FLOOR * roundings.sum::<f64>() {
        return Vec::new();
    }
    let most = ((2.0 + WORST_PART * sizes.len() as f64) * GROWTH.powf(setbacks.into())) as usize;
    sizes.retain(|&(_, size)| size >= LEAST_OF_WORST * largest);
    if sizes.len() > most {
        sizes.select_nth_unstable_by(most, |a, b| b.1.total_cmp(&a.1));
    }
    sizes.into_iter().take(most).map(|(column, _)| column).collect()
}

fn steep_columns(system: System, x: &[f64], among: impl Iterator<Item = usize>) -> Vec<usize> {
    let (sites, mut equations) = (system.sites, system.sites.equations());
    let mut has_steep_row = vec![false; system.places.len()];
    for column in among {
        let mut rows = sites.slots_of(column).filter_map(|slot| sites.at(slot));
        has_steep_row[column] = rows.any(|site| equations.single(site).is_skewed(x, STEEP_SKEW));
    }
    if !has_steep_row.contains(&true) {
        return Vec::new();
    }
    // A film that is tied to a thick aquifer does no harm. So each cell's skew is weighed against all that holds it.
    let (candidates, mut evaluator, mut steep) =
        (Region::new(system, has_steep_row), Evaluator::new(sites), Vec::new());
    for rows in candidates.parts.iter().flat_map(|part| part.columns.iter().map(|column| &part.rows[column.rows()])) {
        let (mut links, mut skews) = (Vec::new(), Vec::new());
        for row in rows {
            let (mut slopes, derivatives) = (evaluator.slopes(row, x), evaluator.derivatives(row, x));
            slopes[OWN] = 0.0;
            slopes[OWN] = row.least_slope() - slopes.iter().sum::<f64>();
            skews.push(SIDEWAYS.iter().map(|&face| (derivatives[face] - slopes[face]).abs()).sum());
            links.push(slopes);
        }
        solve_column(&mut links, &mut skews);
        steep.extend(skews.iter().any(|&skew| skew > STEEP_SKEW).then(|| rows[0].slot() / sites.width));
    }
    steep
}

/// Whether each column is within its margin of some seed.
fn near(places: &[Option<Place>], seeds: &[(usize, u32)]) -> Vec<bool> {
    let (map, mut reach) = (Map::new(places), vec![0; places.len()]);
    seeds.iter().for_each(|&(column, margin)| reach[column] = (margin + 1).max(reach[column]));
    for (column, beside) in map.columns().chain(map.columns().rev()) {
        let of_others = beside.into_iter().flatten().map(|other| reach[other].saturating_sub(1));
        reach[column] = of_others.fold(reach[column], u32::max);
    }
    reach.into_iter().map(|reach| reach > 0).collect()
}
