//! Handing a block's own values to the neighbours whose patches cover them, as every method does with a starting guess.

use freewheel_model::Patch;

/// The own values that lie on a neighbour's overlap and ring.
pub(crate) fn guess_for(patch: &Patch, neighbour: usize, own: Option<&[f64]>) -> Vec<f64> {
    let points = patch.neighbours[neighbour].exports.iter().flat_map(|points| points.iter());
    own.map_or_else(Vec::new, |own| points.map(|&point| own[point as usize]).collect())
}

/// Whether these values could have come from a neighbour's [`guess_for`].
pub(crate) fn is_guess(patch: &Patch, neighbour: usize, values: &[f64]) -> bool {
    values.is_empty() || values.len() == patch.neighbours[neighbour].imports.iter().map(|points| points.len()).sum()
}

/// Writes what [`guess_for`] gave a neighbour into `x`, which has a value for each point.
pub(crate) fn take_guess(patch: &Patch, neighbour: usize, guess: &[f64], x: &mut [f64]) {
    let points = patch.neighbours[neighbour].imports.iter().flat_map(|points| points.iter());
    points.zip(guess).for_each(|(&point, &value)| x[point as usize] = value);
}
