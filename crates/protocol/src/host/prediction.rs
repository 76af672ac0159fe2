//! Starting a time step from where the heads are heading, and not from where they are.
//!
//! A block that solved the last step knows how its heads changed in it, and adds that change once more. Nothing is stored
//! or sent for this. A block that has lost that memory starts from the last heads, which costs only a few sweeps.

use freewheel_model::{Hash, Slab};

/// What a block remembers of the time step that it is solving, or has just solved.
pub(super) struct LastStep {
    pub past: Slab<f64>,
    /// The hash of the values that it last froze. If the next step goes on from those, this was the step before.
    pub frozen: Option<Hash>,
}

impl LastStep {
    /// A guess for the step that goes on from the heads which this one found.
    pub fn predict(&self, heads: &[f64]) -> Slab<f64> {
        heads.iter().zip(&*self.past).map(|(now, before)| now + (now - before)).collect()
    }
}
