//! What a driver may learn of a task, so that a simulation can charge for it. No role decides anything by it.

use freewheel_iteration::{PART, Step};

use super::task::{Computed, Done, Stepped, Task, Work};

/// What a [`Task`] turned out to be.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Effort {
    /// Generating a blob.
    Make,
    /// The step that ends with a unit's part of the coarser matrix.
    SetUp,
    /// A block's relaxation, or half a cycle of a unit above the blocks.
    Sweep,
    /// As dear as that, but it counts for none: a successor's, or the first half of a cycle.
    Relax,
    /// Starting a run.
    Begin,
    /// The same, as a successor.
    BeginLate,
    /// Copying a block's values for its mirror, ahead of the end.
    Base,
    Freeze,
    Tally,
    Other,
}

impl Task {
    /// Runs it, and says what it was.
    pub fn run_metered(self) -> (Computed, Effort) {
        let is_late = matches!(&*self.1, Work::Begin(it) if it.late);
        let computed = self.run();
        let effort = match &*computed.1 {
            Done::Made(..) => Effort::Make,
            Done::Stepped(Stepped { step: Step::Swept { .. }, .. }) => Effort::Sweep,
            Done::Stepped(Stepped { step: Step::Uncounted, .. }) => Effort::Relax,
            Done::Stepped(it) if it.updates.iter().any(|update| update.channel.is_live()) => Effort::Relax,
            Done::Begun(_) if is_late => Effort::BeginLate,
            Done::Begun(_) => Effort::Begin,
            Done::Stepped(it) if it.updates.iter().any(|update| update.channel == PART) => Effort::SetUp,
            Done::Froze(..) | Done::Held(..) => Effort::Freeze,
            Done::TookBase(..) => Effort::Base,
            Done::Tallied(..) => Effort::Tally,
            _ => Effort::Other,
        };
        (computed, effort)
    }
}
