//! One step of `S dx/dt = b − A x` by the backward Euler method: `(A + S/Δt) x = b + (S/Δt) x₀`, for a diagonal `S`.

use serde::{Deserialize, Serialize};

use super::{Bounds, Zone};
use crate::{Layout, Result, error::ensure};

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
    #[serde(flatten)]
    pub zone: Zone,
    pub capacity: f64,
}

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
}
