//! Nonlinear systems. A block either relaxes their rows as they are, or is [`Linearised`] for one step of Newton's method.

pub(crate) mod frozen_slopes;
mod linearised;

use freewheel_model::Patch;
pub(crate) use linearised::Linearised;

use crate::Start;

/// The guess for the own rows, or else where their kind would have them start.
pub(crate) fn first_values(patch: &Patch, start: &Start) -> Vec<f64> {
    let unguessed = |point| patch.nonlinear_row(point).map_or(0.0, |(kind, row)| kind.start(row));
    start.guess.as_deref().map_or_else(|| (0..patch.own_rows()).map(unguessed).collect(), <[f64]>::to_vec)
}

/// The slope for each of the patch's entries, and the residual of each stored row.
fn linearise(patch: &Patch, b: &[f64], x: &[f64]) -> (Vec<f64>, Vec<f64>) {
    let (mut slopes, mut near) = (patch.values.to_vec(), Vec::new());
    let (starts, columns) = (&*patch.starts, &*patch.columns);
    let residual = |(point, b): (usize, &f64)| {
        let span = starts[point] as usize..starts[point + 1] as usize;
        let (unknowns, slopes) = (columns[span.clone()].iter().map(|&j| x[j as usize]), &mut slopes[span]);
        let Some((kind, row)) = patch.nonlinear_row(point) else {
            return b - unknowns.zip(slopes).map(|(x, entry)| x * *entry).sum::<f64>();
        };
        near.clear();
        near.extend(unknowns);
        slopes.fill(0.0);
        kind.slopes(row, &near, slopes);
        // The linear methods are promised finite entries and a diagonal, whatever a kind makes of a wild origin.
        if slopes[row.own] == 0.0 || !slopes.iter().all(|slope| slope.is_finite()) {
            slopes.copy_from_slice(row.entries);
        }
        b - kind.value(row, &near).value()
    };
    let residual = b.iter().enumerate().map(residual).collect();
    (slopes, residual)
}

/// Nonlinear Gauss-Seidel. Relaxes some rows in turn, and returns the sum of the squared residuals that it met.
pub(crate) fn relax(patch: &Patch, b: &[f64], x: &mut [f64], rows: impl Iterator<Item = usize>) -> f64 {
    let (mut residual_squared, mut near, mut room) = (0.0, Vec::new(), Vec::new());
    for i in rows {
        let (columns, entries) = patch.row(i);
        near.clear();
        near.extend(columns.iter().map(|&j| x[j as usize]));
        let (value, residual) = if let Some((kind, row)) = patch.nonlinear_row(i) {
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
