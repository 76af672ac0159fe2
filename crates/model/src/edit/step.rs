//! One step of `S dx/dt = b − A x` by the backward Euler method: `(A + S/Δt) x = b + (S/Δt) x₀`, for a diagonal `S`.

use serde::{Deserialize, Serialize};

use super::{Bounds, Editor, Zone};
use crate::{Layout, Patch, Result, error::ensure, groundwater::Balance};

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct TimeStep {
    pub duration: f64,
    /// `S`. Where zones overlap the last counts, and outside them all it is 0.
    pub storage: Vec<Capacity>,
}

/// The volume that each cell of a zone takes up when its head rises by one unit.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Capacity {
    // The derived reader, which takes its fields from among these. The trait's would leave them behind, to be refused as unknown.
    #[serde(flatten, deserialize_with = "Zone::deserialize")]
    pub zone: Zone,
    pub capacity: f64,
}

/// How far a solve may have left a cell from where it is held.
const AT_REST: f64 = 0.01;

/// A cell that is this near to its steady head has the same step whether it is fixed or free.
const UNMOVED: f64 = 1e-6;

/// `S/Δt`.
pub(super) struct Rates(Vec<(Bounds, f64)>);

impl TimeStep {
    pub(super) fn rates(&self, layout: &Layout) -> Result<Rates> {
        let Self { duration, storage } = self;
        ensure!(duration.is_finite() && *duration > 0.0, "a step's duration must be positive, not {duration}");
        ensure!(!storage.is_empty(), "a time step needs some storage");
        let rate = |&Capacity { zone, capacity }: &Capacity| {
            ensure!(capacity.is_finite() && capacity >= 0.0, "a capacity must be 0 or more, not {capacity}");
            Ok((zone.within(layout)?, capacity / duration))
        };
        storage.iter().rev().map(rate).collect::<Result<_>>().map(Rates).map_err(|flaw| flaw.within("the storage"))
    }
}

impl Rates {
    pub fn at(&self, unknown: u64) -> f64 {
        self.0.iter().find(|(bounds, _)| bounds.contains(unknown)).map_or(0.0, |&(_, rate)| rate)
    }

    pub fn zones(&self) -> &[(Bounds, f64)] {
        &self.0
    }
}

impl Editor<'_> {
    /// The values of a block's stored rows before a step, given the `result` that it follows and the model's own `rhs`.
    ///
    /// A fixed head counts as having been where it is fixed, so that it stays there whatever its storage. A cell that is
    /// fixed only for being at rest, whose entry is one bit less, has lost its faces, and so must be there already.
    pub fn past(&self, patch: &Patch, rhs: &[f64], mut result: Vec<f64>) -> Result<Vec<f64>> {
        ensure!(rhs.len() == patch.stored_rows(), "block {}'s right-hand side does not fit its rows", patch.block);
        let mut rows = patch.cursor();
        for (point, (value, b)) in result.iter_mut().zip(rhs).enumerate() {
            let is_fixed = match &self.fixed_heads {
                Some(fixed) => fixed.binary_search(&patch.ids[point]).is_ok(),
                None => self.is_of_aquifer() && Balance::is_row_of_fixed_head(rows.row(point).1),
            };
            if is_fixed {
                let held = b / patch.diagonal(point);
                // Only the load of an aquifer from tables sees to it that no free cell has such a row.
                let is_known = self.fixed_heads.is_some() || self.layout.origin.is_none();
                ensure!(
                    is_known || (*value - held).abs() <= UNMOVED,
                    "this edited copy does not record whether {} is a fixed head; take the step on the model that was loaded, \
                     and give the edits with it",
                    self.layout.name_of(patch.ids[point])
                );
                *value = held;
            } else if self.fixed_heads.is_none()
                && self.is_of_aquifer()
                && let &[entry] = rows.row(point).1
                && Balance::is_row_of_fixed_head(&[entry.next_up()])
            {
                let (cell, held) = (patch.ids[point], b / entry);
                ensure!(
                    (*value - held).abs() <= AT_REST,
                    "cell {cell} is joined to no boundary, so it is held at its initial head, {held:.3}, but the step \
                     finds it at {value:.3}; give its group that initial head, or a weak general head"
                );
            }
        }
        Ok(result)
    }
}
