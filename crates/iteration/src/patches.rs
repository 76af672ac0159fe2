//! What every method asks of a patch: its rows as a matrix, and which of its neighbours a unit is.

use freewheel_model::{Patch, Sparse};
use freewheel_numerics::CsrView;

use crate::UnitId;

pub(crate) fn rows_of(patch: &Patch) -> CsrView<'_> {
    let Sparse { starts, columns, values } = patch.sparse();
    CsrView { width: patch.ids.len(), starts, columns, values }
}

pub(crate) fn neighbour_index(patch: &Patch, unit: UnitId) -> Option<usize> {
    patch.neighbours.binary_search_by_key(&unit.block()?, |neighbour| neighbour.block).ok()
}
