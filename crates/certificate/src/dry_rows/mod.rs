//! Telling rows that must be dry from those that an iteration has dried, where no single row shows which they are.
//!
//! A doubt sends the whole job to Newton's steps from above. So the block first takes those steps itself, on the rows around.
//! The sink under a pit takes as much whether that is wet or dry, so the values farther off hardly depend on it, and are held.
//! A pit that the block cannot see well enough, or has not the time for, keeps its doubt.
//! This decides only whether to seek another solution, and never what the residual is.

mod around;
mod system;
mod view;

use around::{dips_dry_again, dry_again, fills_freely};
use freewheel_model::kind::{HigherRoot, Presumption};
pub(crate) use view::View;

/// A block makes so many trials of edges at a snapshot, and as many of dips. More edges are sampled, and more dips are tried together.
const MOST: usize = 16;

/// A block's rows of which something is only [presumed](Presumption).
#[derive(Default)]
pub(crate) struct Presumed {
    /// The bottom of each, and what it says unless it is seen to dry again.
    pits: Vec<(u32, HigherRoot)>,
    /// Each row at the edge of the water, and whether it is at a coast.
    edges: Vec<(u32, bool)>,
    /// The bottom of each gentle pit.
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
            Some(Presumption::FillsGently) => self.dips.push(row),
            Some(Presumption::StaysDry { is_at_a_coast }) => self.edges.push((row, is_at_a_coast)),
            Some(Presumption::BeyondTrial) => return HigherRoot::Likely,
            None => {}
        }
        says
    }

    /// What the block says, given what its rows say in any case.
    pub fn judge(&self, view: View, mut said: HigherRoot) -> HigherRoot {
        if said == HigherRoot::Likely {
            return said;
        }
        if !dry_again(view, self.pits.iter().map(|&(bottom, _)| bottom)) {
            said = self.pits.iter().fold(said, |said, &(_, pit)| said.join(pit));
        }
        for dips in self.dips.chunks(self.dips.len().div_ceil(MOST).max(1)) {
            if said != HigherRoot::Likely {
                said = match dips_dry_again(view, dips) {
                    Some(true) => said,
                    Some(false) => HigherRoot::Likely,
                    None => said.join(HigherRoot::InAPit),
                };
            }
        }
        if said != HigherRoot::Likely
            && sample(&self.edges).any(|&(row, is_at_a_coast)| fills_freely(view, row, is_at_a_coast))
        {
            said = HigherRoot::Likely;
        }
        said
    }
}

fn sample<T>(all: &[T]) -> impl Iterator<Item = &T> {
    all.iter().step_by(all.len().div_ceil(MOST).max(1))
}
