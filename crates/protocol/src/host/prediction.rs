//! Starting a time step from where the heads are heading, and not from where they are.
//!
//! A block that solved the last step knows how its heads changed in it, and adds that change once more. Nothing is stored
//! or sent for this. A block that has lost that memory starts from the last heads, which costs only a few sweeps.

use freewheel_model::{Hash, Patch, Slab};

/// What a block remembers of the time step that it is solving, or has just solved.
pub(super) struct LastStep {
    pub past: Slab<f64>,
    /// The hash of the values that it last froze. If the next step goes on from those, this was the step before.
    pub frozen: Option<Hash>,
}

impl LastStep {
    /// A guess for the step that goes on from the heads which this one found.
    ///
    /// An island stays at its guess, so one that has just been cut off would repeat its last change for ever.
    pub fn predict(&self, heads: &[f64], patch: &Patch) -> Slab<f64> {
        let islands = patch.remedy.as_ref().map_or(&[][..], |remedy| &remedy.islands);
        let is_on_an_island = |row| islands.get(row).is_some_and(|&island: &u32| island != 0);
        let predict = |(row, (&now, before))| if is_on_an_island(row) { now } else { now + (now - before) };
        heads.iter().zip(self.past.iter().copied()).enumerate().map(predict).collect()
    }
}
