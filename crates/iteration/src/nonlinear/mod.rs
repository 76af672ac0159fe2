//! Nonlinear systems. A block relaxes their rows as they are, or is [`Linearised`] for one step of Newton's method, or
//! as a last resort solves its own patch by [`Continuation`].
//!
//! On a grid the tiers need none of these: see the layered hierarchy.

mod continuation;
pub(crate) mod frozen_slopes;
mod linearised;

pub(crate) use continuation::Continuation;
use freewheel_model::{Equation, Patch};
use freewheel_numerics::Csr;
pub(crate) use linearised::Linearised;

use crate::{Start, patches::rows_of};

/// The guess for the own rows, or else where their kind would have them start.
pub(crate) fn first_values(patch: &Patch, start: &Start) -> Vec<f64> {
    if let Some(guess) = &start.guess {
        return guess.to_vec();
    }
    let mut equations = patch.equations();
    let unguessed = |point| equations.at(point).nonlinear.map_or(0.0, |(kind, row)| kind.start(row));
    (0..patch.own_rows()).map(unguessed).collect()
}

/// The same, but such that no row starts under another and drags it down.
pub(crate) fn flooded_values(patch: &Patch, start: &Start) -> Vec<f64> {
    let values = first_values(patch, start);
    if start.guess.is_some() {
        return values;
    }
    let level = values.iter().copied().fold(f64::NEG_INFINITY, f64::max);
    let flooded = |point| patch.nonlinear_row(point).map_or(level, |(kind, row)| kind.start_under(row, level));
    (0..patch.own_rows()).map(flooded).collect()
}

/// The slopes of the stored rows, less those that are zero, and the rows' residuals.
fn linearise(patch: &Patch, b: &[f64], x: &[f64]) -> (Csr, Vec<f64>) {
    let (a, mut near, mut slopes) = (rows_of(patch), Vec::new(), Vec::new());
    let mut all_slopes = Csr::with_capacity(a.width, a.height(), a.nonzeros());
    let residual = |(point, b): (usize, &f64)| {
        let (columns, entries) = a.row(point);
        let (entries, value) = match patch.nonlinear_row(point) {
            None => (entries, a.dot(point, x)),
            Some((kind, row)) => {
                near.clear();
                near.extend(columns.iter().map(|&j| x[j as usize]));
                slopes.clear();
                slopes.resize(near.len(), 0.0);
                kind.slopes(row, &near, &mut slopes);
                // The linear methods are promised finite entries and a diagonal, whatever a kind makes of a wild origin.
                let are_sound = slopes[row.own] != 0.0 && slopes.iter().all(|slope| slope.is_finite());
                (if are_sound { &slopes[..] } else { entries }, kind.value(row, &near).value())
            }
        };
        all_slopes.push_wanted(columns.len(), columns.iter().zip(entries).map(|(&j, &slope)| (j, slope, slope != 0.0)));
        all_slopes.end_row();
        b - value
    };
    let residual = b.iter().enumerate().map(residual).collect();
    (all_slopes, residual)
}

/// Nonlinear Gauss-Seidel. Relaxes some rows in turn, and returns the sum of the squared residuals that it met.
pub(crate) fn relax(patch: &Patch, b: &[f64], x: &mut [f64], rows: impl Iterator<Item = usize>) -> f64 {
    let (mut residual_squared, mut near, mut room) = (0.0, Vec::new(), Vec::new());
    // A block that only fills a wait must not expand its tile, which would take more memory than the tiers do.
    let mut equations = (!patch.entries.is_expanded()).then(|| patch.equations());
    for i in rows {
        let Equation { columns, entries, nonlinear } = match &mut equations {
            Some(equations) => equations.at(i),
            None => Equation { columns: patch.row(i).0, entries: patch.row(i).1, nonlinear: patch.nonlinear_row(i) },
        };
        near.clear();
        near.extend(columns.iter().map(|&j| x[j as usize]));
        let (value, residual) = if let Some((kind, row)) = nonlinear {
            room.resize(near.len(), 0.0);
            kind.relax(row, b[i], &near, &mut room)
        } else {
            let own = columns.iter().position(|&j| j as usize == i).expect("every row has a diagonal");
            let residual = b[i] - near.iter().zip(entries).map(|(x, entry)| x * entry).sum::<f64>();
            (x[i] + residual / entries[own], residual)
        };
        x[i] = value;
        residual_squared += residual * residual;
    }
    residual_squared
}
