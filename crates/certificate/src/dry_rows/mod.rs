//! Telling rows that must be dry from those that an iteration has dried, where no single row shows which they are.
//!
//! A doubt sends the whole job to Newton's steps from above. So the block first takes those steps itself, on the rows around.
//! The sink under a pit takes as much whether that is wet or dry, so the values farther off hardly depend on it, and are held.
//! This decides only whether to seek another solution, and never what the residual is.

mod around;
mod system;

use around::{dry_again, fills_freely, fills_with_other_blocks};
use freewheel_model::kind::{HigherRoot, Presumption};

use crate::rows::Rows;

/// A block looks into so many edges at a snapshot. More are sampled.
const MOST: usize = 16;

/// A block's rows of which something is only [presumed](Presumption).
#[derive(Default)]
pub(crate) struct Presumed {
    /// The bottom of each, and what it says unless it is seen to dry again.
    pits: Vec<(u32, HigherRoot)>,
    /// Each row at the edge of the water, and whether it is at a coast.
    edges: Vec<(u32, bool)>,
    /// Those of them that are the bottom of a dip inland.
    dips: Vec<u32>,
}

impl Presumed {
    /// Returns what the row says in any case.
    pub fn note(&mut self, row: u32, says: HigherRoot, presumption: Option<Presumption>) -> HigherRoot {
        match presumption {
            Some(Presumption::Fills { or_else }) => {
                self.pits.push((row, says));
                return or_else;
            }
            Some(Presumption::StaysDry { is_at_a_coast, is_in_a_dip }) => {
                self.edges.push((row, is_at_a_coast));
                self.dips.extend((is_in_a_dip && !is_at_a_coast).then_some(row));
            }
            None => {}
        }
        says
    }

    /// What the block says, given what its rows say in any case.
    pub fn judge(&self, rows: &Rows, mut said: HigherRoot) -> HigherRoot {
        if said == HigherRoot::Likely {
            return said;
        }
        if !dry_again(rows, self.pits.iter().map(|&(bottom, _)| bottom)) {
            said = self.pits.iter().fold(said, |said, &(_, pit)| said.join(pit));
        }
        if said != HigherRoot::Likely
            && (sample(&self.edges).any(|&(row, is_at_a_coast)| fills_freely(rows, row, is_at_a_coast))
                || sample(&self.dips).any(|&row| fills_with_other_blocks(rows, row)))
        {
            said = HigherRoot::Likely;
        }
        said
    }
}

fn sample<T>(all: &[T]) -> impl Iterator<Item = &T> {
    all.iter().step_by(all.len().div_ceil(MOST).max(1))
}
