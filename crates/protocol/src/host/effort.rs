//! What a driver may learn of a task, so that a simulation can charge for it. No role decides anything by it.

use freewheel_iteration::{PART, Step};

use super::task::{Computed, Done, Stepped, Task};

/// What a [`Task`] turned out to be.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Effort {
    /// Generating a blob.
    Make,
    /// The step that ends with a unit's part of the coarser matrix.
    SetUp,
    /// A block's relaxation, or half a cycle of a unit above the blocks.
    Sweep,
    Freeze,
    Tally,
    Other,
}

impl Task {
    /// Runs it, and says what it was.
    pub fn run_metered(self) -> (Computed, Effort) {
        let computed = self.run();
        let effort = match &*computed.1 {
            Done::Made(..) => Effort::Make,
            Done::Stepped(Stepped { step: Step::Swept { .. }, .. }) => Effort::Sweep,
            Done::Stepped(it) if it.updates.iter().any(|update| update.channel.is_live()) => Effort::Sweep,
            Done::Stepped(it) if it.updates.iter().any(|update| update.channel == PART) => Effort::SetUp,
            Done::Froze(..) | Done::Held(..) => Effort::Freeze,
            Done::Tallied(..) => Effort::Tally,
            _ => Effort::Other,
        };
        (computed, effort)
    }
}
