//! Solving round the worst columns for a few sweeps, whenever a block stumbles.
//!
//! A lens that loses its last drain and floods holds up the whole job, and is over before a region would have grown round it.

use std::collections::VecDeque;

use super::{choice::Choice, region::Region};

/// A spot is solved in so many sweeps.
const LIFE: usize = 3;

#[derive(Default)]
pub(super) struct Spots {
    /// The worst columns after each of the last sweeps, or none if the block did not stumble.
    seeds: VecDeque<Vec<u32>>,
    pub region: Region,
}

impl Spots {
    pub fn note_sweep(&mut self, choice: &mut Choice, has_stumbled: bool) {
        let old = (self.seeds.len() == LIFE).then(|| self.seeds.pop_front()).flatten().unwrap_or_default();
        let new = if has_stumbled { choice.worst_columns(0) } else { Vec::new() };
        let has_changed = old != new;
        self.seeds.push_back(new);
        if has_changed {
            self.region = Region::new(choice.system, choice.x, choice.round(self.seeds.iter().flatten().copied()));
        }
    }
}
