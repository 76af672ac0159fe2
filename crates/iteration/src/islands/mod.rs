//! How the last resort keeps each island of a layered model at its level.
//!
//! It has no coarse level, so to bring a whole island anywhere through one pinned cell would take it very long. The blocks instead
//! learn each island's level by a [`Census`], and start there. [`Pins`] then only keep it from drifting.

mod census;
mod pins;

pub(crate) use census::Census;
use freewheel_model::{Patch, kind::groundwater::Term};
pub(crate) use pins::Pins;

/// The island of each own row, or 0. Empty if the block has no part of any.
fn labels(patch: &Patch) -> &[u32] {
    patch.remedy.as_ref().map_or(&[], |remedy| &remedy.islands)
}

/// The stored rows that are the pins of islands.
fn pinned_rows(patch: &Patch) -> impl Iterator<Item = usize> {
    let remedy = patch.remedy.iter().filter(|remedy| !remedy.islands.is_empty());
    remedy.flat_map(|remedy| remedy.pins.iter().map(|&pin| pin as usize))
}

fn terms(patch: &Patch, point: usize) -> impl Iterator<Item = Term> {
    patch.nonlinear_row(point).into_iter().flat_map(|(_, row)| Term::all(row))
}
