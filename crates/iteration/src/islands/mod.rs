//! How the last resort and Newton's steps keep each island of a layered model at its level.
//!
//! The last resort has no coarse level, so to bring a whole island anywhere through one pinned cell would take it very long. The blocks instead
//! learn each island's level by a [`Census`], and start there. [`Pins`] then only keep it from drifting. Newton's steps start there too, and
//! have the census choose a pin for each [drained](freewheel_model::DrainedPart) island that needs one.

mod census;
mod pins;
mod resting;
mod supports;

pub(crate) use census::{Census, Counted};
use freewheel_model::{
    Patch,
    kind::groundwater::{Extent, Term},
};
pub(crate) use pins::Pins;
pub(crate) use resting::Resting;
use supports::supported;
pub(crate) use supports::{is_left_at_rest, lift_onto_supports};

/// The island of each own row, or 0. Empty if the block has no part of any.
fn labels(patch: &Patch) -> &[u32] {
    patch.remedy.as_ref().map_or(&[], |remedy| &remedy.islands)
}

fn drained_level(patch: &Patch, island: u32) -> Option<f64> {
    Some(patch.remedy.as_ref()?.drained.get(&island)?.level)
}

/// What a block with no guess shows of its own rows until its census is complete. An island at rest solves its equations at
/// any level, so a snapshot would certify it wherever it was shown.
pub(crate) fn pending_census(patch: &Patch, mut values: Vec<f64>) -> Vec<f64> {
    for (point, (value, &island)) in values.iter_mut().zip(labels(patch)).enumerate() {
        *value = drained_level(patch, island).map_or(*value, |level| supported(patch, point, level));
    }
    values
}

/// The stored rows that are the pins of islands.
fn pinned_rows(patch: &Patch) -> impl Iterator<Item = usize> {
    let remedy = patch.remedy.iter().filter(|remedy| !remedy.islands.is_empty());
    remedy.flat_map(|remedy| remedy.pins.iter().map(|&pin| pin as usize))
}

fn extent(patch: &Patch, point: usize) -> Option<Extent> {
    Extent::of(patch.nonlinear_row(point)?.1)
}

fn terms(patch: &Patch, point: usize) -> impl Iterator<Item = Term> {
    patch.nonlinear_row(point).into_iter().flat_map(|(_, row)| Term::all(row))
}
