//! The cells' centres and widths along `x` or `y`, which may rise or fall.

use std::ops::Range;

use freewheel_model::Result;

use crate::{invalid, store::Store};

pub struct Axis {
    pub centres: Vec<f64>,
    pub(crate) widths: Vec<f64>,
    /// How far single precision may have moved an edge.
    slack: f64,
}

impl Axis {
    pub(crate) fn read(store: &Store, name: &str) -> Result<Self> {
        let centres = coordinate(store, name)?;
        let widths = store.get(&format!("d{name}")).map(|widths| widths.list(name, centres.len() as u64));
        Self::new(name, centres, widths.transpose()?)
    }

    /// Without `widths` the cells must be even.
    pub fn new(name: &str, centres: Vec<f64>, widths: Option<Vec<f64>>) -> Result<Self> {
        if centres.is_empty() || !centres.is_sorted_by(|a, b| a < b) && !centres.is_sorted_by(|a, b| a > b) {
            return Err(invalid!("{name} must rise or fall all the way"));
        }
        let (count, steps) = (centres.len(), centres.windows(2).map(|pair| (pair[1] - pair[0]).abs()));
        let mean = steps.clone().sum::<f64>() / (count - 1) as f64;
        // Single precision rounds a map's coordinates to as much as a metre. The ends must still give the width to a thousandth.
        let is_single = centres.iter().all(|&centre| f64::from(centre as f32) == centre);
        let largest = centres[0].abs().max(centres[count - 1].abs()) as f32;
        let rounding = f64::from(largest.next_up() - largest);
        let is_on_line =
            |(at, centre): (usize, &f64)| ((centre - centres[0]).abs() - at as f64 * mean).abs() <= rounding;
        let is_even = steps.clone().all(|step| (step - mean).abs() <= 1e-6 * mean)
            || is_single
                && rounding <= mean * (1e-3 * (count - 1) as f64).min(0.25)
                && centres.iter().enumerate().all(is_on_line);
        let widths = match widths {
            Some(widths) => widths.iter().map(|width| width.abs()).collect(),
            None if count > 1 && is_even => vec![mean; count],
            None => {
                return Err(invalid!("{name} is not evenly spaced, so give the cells' widths as a coordinate d{name}"));
            }
        };
        if widths.len() != count || !widths.iter().all(|width| width.is_normal()) {
            return Err(invalid!("every d{name} must be a width"));
        }
        // Whole metres are held exactly, and then the centres and the widths agree.
        let misfits = steps.zip(widths.windows(2)).map(|(step, widths)| (step - (widths[0] + widths[1]) / 2.0).abs());
        let is_rounded = is_single && misfits.fold(0.0, f64::max) > 0.0;
        let axis = Self { centres, widths, slack: if is_rounded { rounding } else { 0.0 } };
        axis.check_touching(name).map(|()| axis)
    }

    /// Flows are worked out from the widths, and wells are placed by the centres, so the two must tell of one grid.
    fn check_touching(&self, name: &str) -> Result<()> {
        let steps = self.widths.windows(2).map(|widths| (widths[0] + widths[1]) / 2.0);
        let neighbours = self.centres.windows(2).map(|pair| [pair[0], pair[1]]).zip(steps.clone());
        // Rounding does not add up, so what passes for it between neighbours must not between the ends.
        let ends = ([self.centres[0], self.centres[self.centres.len() - 1]], steps.sum());
        for (centres, by_widths) in neighbours.chain([ends]) {
            let step = (centres[1] - centres[0]).abs();
            // A map's coordinates may have been rounded to a few decimals or none, or held in single precision.
            let single = f64::from(f32::EPSILON) * centres[0].abs().max(centres[1].abs());
            let is_unit = |unit: &f64| centres.iter().all(|it| (it / unit - (it / unit).round()).abs() < 1e-4);
            let rounding = [1.0, 0.1, 0.01, 0.001].into_iter().find(is_unit).map_or(single, |unit| single.max(unit));
            if (step - by_widths).abs() > (0.01 * by_widths + rounding).min(0.25 * by_widths) {
                return Err(invalid!(
                    "the centres at {name} {:?} and {:?} are {step:?} apart, but by d{name} they would be {by_widths:?}; \
                     correct d{name}, or drop it if the cells are even",
                    centres[0],
                    centres[1]
                ));
            }
        }
        Ok(())
    }

    /// The cell that holds a place. One on an edge belongs to the cell with the higher coordinate.
    pub fn holding(&self, place: f64) -> Option<u32> {
        let (count, rises) = (self.centres.len(), self.centres[0] <= self.centres[self.centres.len() - 1]);
        let after = self.centres.partition_point(|&centre| (centre < place) == rises);
        let beyond = |cell: usize| (place - self.centres[cell]).abs() - self.widths[cell] * (0.5 + 1e-9);
        let near = after.saturating_sub(1)..count.min(after + 1);
        let holders = near.clone().filter(|&cell| beyond(cell) <= self.slack.min(0.01 * self.widths[cell]));
        let higher = holders.max_by(|&a, &b| self.centres[a].total_cmp(&self.centres[b]));
        // Centres that were rounded leave gaps between cells that touch.
        let nearer = || near.clone().min_by(|&a, &b| beyond(a).total_cmp(&beyond(b))).filter(|_| near.len() == 2);
        higher.or_else(nearer).map(|cell| cell as u32)
    }
}

/// Both ends are included, and so is a coordinate that only rounding has taken past one.
pub fn between(coordinates: &[f64], [one, other]: [f64; 2]) -> Range<u32> {
    let stands_for = |coordinate: f64, end: f64| {
        // Whole metres are held exactly, and stand for nothing else.
        let is_rounded = || (end as f32).to_string() != coordinate.to_string();
        (coordinate - end).abs() <= 1e-12 * coordinate.abs() || f64::from(end as f32) == coordinate && is_rounded()
    };
    let is_within =
        |&it: &f64| (one.min(other)..=one.max(other)).contains(&it) || stands_for(it, one) || stands_for(it, other);
    let ends = coordinates.iter().position(is_within).zip(coordinates.iter().rposition(is_within));
    ends.map_or(0..0, |(first, last)| first as u32..last as u32 + 1)
}

pub(crate) fn coordinate(store: &Store, name: &str) -> Result<Vec<f64>> {
    const LONGEST: u64 = 1 << 24;
    if store.get(name).is_some_and(|variable| variable.dimensions.is_empty()) {
        return Err(invalid!(
            "{name} is a single value and no dimension, as after `.sel({name}=…)`; if the grid is to have only that one, \
             use `.expand_dims(\"{name}\")`"
        ));
    }
    let variable = store.get(name).and_then(|variable| Some((variable, variable.length(name)?)));
    let (variable, length) = variable.ok_or_else(|| invalid!("the dataset has no coordinate {name}"))?;
    let values = if length <= LONGEST { variable.list(name, length)? } else { Vec::new() };
    if values.is_empty() || !values.iter().all(|value| value.is_finite()) {
        return Err(invalid!("the coordinate {name} must have from 1 to {LONGEST} finite numbers"));
    }
    Ok(values)
}
