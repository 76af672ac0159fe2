//! Local solves: the true equations, solved on the columns where the frame's linear model misleads.
//!
//! That model is symmetric, so it lacks the part of a flow that a thin sheet of water carries downhill, and its coarse points were
//! chosen with every cell wet. No damping makes up for either. So after each cycle a *region* of columns is solved by Newton's
//! method, with the rest held. This is nonlinear elimination (Lanzkron, Rose and Wilkes, 1996).
//!
//! The region starts empty, and grows only while the block gains too slowly. At worst it becomes the whole patch, which is then
//! solved whatever the cycle does. journal/local-solves.md has the measurements.

mod choice;
mod linear;
mod newton;
mod progress;
mod region;

use freewheel_numerics::grid::{Amendment, Place};
use newton::Newton;
use progress::{Progress, Verdict};
use region::Region;

use super::{shifting::Shifting, sites::Sites};
use crate::hierarchy::layered::cells::Cells;

/// A block is on hard ground once its region has this part of its columns.
const HARD_GROUND: f64 = 0.03;

/// The frame's equations, with this run's right-hand side.
#[derive(Clone, Copy)]
pub(super) struct System<'a> {
    pub sites: &'a Sites,
    pub cells: &'a Cells,
    pub rhs: &'a [f64],
    /// Of each column, unless it is on the ring.
    pub places: &'a [Option<Place>],
}

#[derive(Default)]
pub(super) struct LocalSolves {
    progress: Progress,
    region: Region,
    /// The trust radius of each of its parts.
    radii: Vec<f64>,
}

impl LocalSolves {
    /// The region's unknowns, to be kept through a cycle.
    pub fn values(&self, x: &[f64]) -> Vec<f64> {
        self.region.rows().map(|row| x[row.slot()]).collect()
    }

    pub fn is_on_hard_ground(&self) -> bool {
        self.region.part_covered() > HARD_GROUND
    }

    pub fn covers(&self, column: usize) -> bool {
        self.region.covers(column)
    }

    /// Solves each part of the region, from where the cycle has left it or from where it was `before`, whichever is better.
    /// `span` is about how far the unknowns differ across the frame.
    pub fn solve(&mut self, shifting: &mut Shifting, mut before: &[f64], span: f64) {
        for (part, radius) in self.region.parts.iter().zip(&mut self.radii) {
            let before = before.split_off(..part.rows.len()).expect("they are of this region");
            let solution = Newton::new(shifting.sites, part, shifting.frame.x, span).solve(before, radius);
            for (row, to) in part.rows.iter().zip(solution) {
                shifting.shift_slot(row.slot(), to, row.couplings(shifting.sites.sign));
            }
        }
    }

    /// Takes the squared norms of the residual that a sweep has left, and of what news had added before it.
    pub fn note_sweep(&mut self, system: System, frame: &Amendment, residual_squared: f64, news_squared: f64) {
        let setbacks = match self.progress.judge(residual_squared, news_squared) {
            Verdict::CarryOn => return,
            Verdict::Slow => None,
            Verdict::AtFault { setbacks } => Some(setbacks),
        };
        if let Some(chosen) = choice::widen(&self.region, system, frame, setbacks) {
            self.region = Region::new(system, chosen);
            self.radii = vec![f64::INFINITY; self.region.parts.len()];
        }
    }
}
