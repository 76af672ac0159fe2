//! Where a block's directions come from: the nearest matrix `B` that suits relaxation.
//!
//! Usually a direction is one cycle on the patch. But while a step waits long for somebody, the blocks that are not held
//! up relax `B z = r` among themselves, asynchronously, and that better `z` is their part of the next direction. `B` is
//! an M-matrix, so that converges under any delays, and the outer method is flexible, so any mix of parts will do.

use std::sync::Arc;

use freewheel_model::{Entries, Patch};
use freewheel_numerics::{Csr, algebraic::Multigrid};

use crate::{
    Channel, Start, Unit, Update,
    patches::rows_of,
    plain::{PlainBlock, Sweep},
};

/// A wait of this many idle moments is only a crossing or a slower block's turn.
const PATIENCE: u32 = 4;
/// A direction from a wait is of the same residual as the one before it, and may differ from that by little more than
/// rounding. Several in a row would magnify each other's errors, so this many ordinary ones must come between.
const STEPS_BETWEEN: u32 = 20;

pub(super) struct Preconditioner {
    given: Arc<Patch>,
    cycle: Option<Multigrid>,
    /// Made at the first long wait.
    relaxation: Option<PlainBlock>,
    idle_moments: u32,
    ordinary_steps_due: u32,
}

impl Preconditioner {
    pub fn new(given: Arc<Patch>) -> Self {
        Self { given, cycle: None, relaxation: None, idle_moments: 0, ordinary_steps_due: 0 }
    }

    /// The step has moved on, so the next wait is a new one unless this one has begun a direction.
    pub fn handle_progress(&mut self) {
        if self.idle_moments <= PATIENCE {
            self.idle_moments = 0;
        }
    }

    pub fn forget(&mut self) {
        (self.idle_moments, self.ordinary_steps_due) = (0, 0);
    }

    pub fn receive(&mut self, ring: Update) {
        self.relaxation.iter_mut().for_each(|block| block.receive(Update { channel: Channel::Ring, ..ring.clone() }));
    }

    /// Uses an idle moment. `residual` has a value for each stored row.
    pub fn look_ahead(&mut self, residual: &[f64], publish: &mut Vec<Update>) {
        self.idle_moments = self.idle_moments.saturating_add(1);
        if self.idle_moments <= PATIENCE {
            return;
        }
        let block = self
            .relaxation
            .get_or_insert_with(|| PlainBlock::new(Arc::new(diffusive_part(&self.given)), Sweep::Multigrid));
        if self.idle_moments == PATIENCE + 1 {
            block.begin(Start { rhs: Some(residual.to_vec().into()), ..Start::default() });
        }
        let mut said = Vec::new();
        block.step(&mut said);
        said.retain(|update| update.channel == Channel::Ring);
        publish.extend(said.into_iter().map(|ring| Update { channel: Channel::Interim, ..ring }));
    }

    /// Whether the latest direction came from a wait.
    pub fn has_strayed(&self) -> bool {
        self.ordinary_steps_due == STEPS_BETWEEN
    }

    /// Writes a direction into `z`, which holds zeros. Only its own rows count.
    pub fn direct(&mut self, source: &[f64], z: &mut [f64]) {
        let has_looked_ahead = std::mem::take(&mut self.idle_moments) > PATIENCE && self.ordinary_steps_due == 0;
        self.ordinary_steps_due =
            if has_looked_ahead { STEPS_BETWEEN } else { self.ordinary_steps_due.saturating_sub(1) };
        match self.relaxation.as_mut().filter(|_| has_looked_ahead) {
            Some(block) => z[..self.given.own_rows()].copy_from_slice(&block.values()),
            None => self
                .cycle
                .get_or_insert_with(|| Multigrid::new(rows_of(&diffusive_part(&self.given))))
                .correct(source, z),
        }
    }
}

/// Keeps the entries that pull against their diagonal, and raises that until it dominates them. A shifted Laplacian
/// becomes the Laplacian (Bayliss, Goldstein and Turkel, 1983), and central differences become upwind ones.
fn diffusive_part(patch: &Patch) -> Patch {
    let a = rows_of(patch);
    let mut part = Csr::with_capacity(a.width, a.height(), a.nonzeros());
    for i in 0..a.height() {
        let diagonal = a.entries(i).find(|&(j, _)| j == i).map_or(1.0, |(_, value)| value);
        let pulls = a.entries(i).filter(|&(_, value)| (value < 0.0) != (diagonal < 0.0));
        let pull: f64 = pulls.clone().map(|(_, value)| value.abs()).sum();
        pulls.for_each(|(j, value)| part.push(j as u32, value));
        part.push(i as u32, pull.max(diagonal.abs()).copysign(diagonal));
        part.end_row();
    }
    Patch { entries: Entries::sparse(part.starts, part.columns, part.values), terms: None, ..patch.clone() }
}
