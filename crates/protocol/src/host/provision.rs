//! What a large block can get ready for its first snapshot while it waits for the tiers to set up.
//!
//! Most of a first freeze is otherwise the first touch of the pages that its values go to (journal/ten-seconds.md).

use std::sync::{Mutex, OnceLock};

use freewheel_iteration::UnitId;
use freewheel_model::{Patch, Trimmer};

use super::{task::Work, troupe::Troupe};

/// A smaller block's freeze is too short to matter.
const FEWEST_ROWS: usize = 100_000;

/// Kept for as long as its block's set-up.
#[derive(Default)]
pub(super) struct Provision {
    trimmer: OnceLock<Trimmer>,
    /// Touched memory, as large as the block's values.
    reserve: Mutex<Vec<f64>>,
}

impl Provision {
    pub fn make(&self, patch: &Patch) {
        self.trimmer(patch);
        *self.reserve.lock().unwrap() = vec![1.0; patch.own_rows()];
    }

    pub fn trimmer(&self, patch: &Patch) -> &Trimmer {
        self.trimmer.get_or_init(|| Trimmer::new(patch))
    }

    /// Leaves that memory to whatever is made next.
    pub fn release(&self) {
        *self.reserve.lock().unwrap() = Vec::new();
    }
}

impl Troupe {
    pub(super) fn provide(&mut self) -> Option<(UnitId, Work)> {
        let run = self.work.run.run;
        let resident = self.residents.values_mut().find(|it| {
            !it.is_provided && it.own_rows >= FEWEST_ROWS && it.is_set_up && it.progress.sweeps == 0 && it.is_free(run)
        })?;
        resident.is_provided = true;
        Some((resident.id, Work::Provide(resident.provision.clone(), resident.equations.as_ref()?.patch.clone())))
    }
}
