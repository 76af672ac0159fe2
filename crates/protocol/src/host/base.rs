//! When a block of a large job sends its mirror the [base](crate::Output::SendBase) of its result.

use std::time::Duration;

use freewheel_iteration::UnitId;

use super::{resident::Resident, task::Work, troupe::Troupe};
use crate::notice::Aim;

/// A block sends it once its residual is within this factor of having done its part. Sooner, more would be left to send at the
/// end. Later, the bases would not have arrived by then.
const NEARNESS: f64 = 100.0;
/// A worker that sweeps all its blocks sooner than this has so little to send that a base would save nothing.
const SHORTEST_ROUND: Duration = Duration::from_millis(80);

impl Troupe {
    pub(super) fn take_a_base(&mut self) -> Option<(UnitId, Work)> {
        let (run, ample) = (self.work.run, self.work.ample);
        // A time step's heads need not be stored at all.
        let is_for_a_result = run.aim == Aim::Solution && run.past.is_none() && run.levelling.is_none();
        (is_for_a_result && self.work.snapshot.is_none() && self.sweep() >= SHORTEST_ROUND).then_some(())?;
        let is_due = |it: &&mut Resident| {
            it.has_just_swept
                && !it.has_sent_base
                && it.progress.residual_squared < NEARNESS.powi(2) * ample.residual_squared * it.own_rows as f64
                && it.is_free(run.run)
        };
        let (resident, mirror) = self.residents.values_mut().filter(is_due).find_map(|it| {
            let mirror = it.duty.mirror.first()?;
            Some((it, mirror))
        })?;
        resident.has_sent_base = true;
        Some((resident.id, Work::TakeBase(resident.unit.take()?, mirror)))
    }
}
