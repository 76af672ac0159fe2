//! Local solves: the true equations, solved on the columns where the frame's linear model misleads.
//!
//! That model is symmetric, so it lacks the part of a flow that a thin sheet of water carries downhill, and its coarse points were
//! chosen with every cell wet. No damping makes up for either. So after each cycle a *region* of columns is solved by Newton's
//! method, with the rest held. This is nonlinear elimination (Lanzkron, Rose and Wilkes, 1996).
//!
//! The region starts empty, and grows only while the block gains too slowly. At worst it becomes the whole patch, which is then
//! solved whatever the cycle does. Trouble that passes gets [`spots`] instead. journal/local-solves.md has the measurements.

mod choice;
mod columns;
mod excerpt;
mod flows;
mod linear;
mod newton;
mod progress;
mod region;
mod spots;

use std::{cell::RefCell, ops::Range};

use choice::Choice;
use freewheel_groundwater::{Tile, scan::Beside, tile::Withdrawals};
use newton::Newton;
use progress::{Progress, Verdict};
use region::Region;
use spots::Spots;

use crate::hierarchy::layered::Inflows;

/// A block is on hard ground once its region has this part of its columns.
const HARD_GROUND: f64 = 0.03;

thread_local! {
    /// All the blocks of a thread share it. Touching fresh memory would cost as much as the solves.
    static ROOM: RefCell<Newton> = RefCell::default();
}

/// The frame's equations, with this run's forcing.
pub(super) struct System<'a> {
    pub tile: &'a Tile,
    pub withdrawals: &'a Withdrawals,
    /// For each layer.
    pub b: &'a [Inflows],
    /// For each column: its neighbours, its first slot, and whether it lies inside the frame's ring.
    pub beside: &'a Beside,
    pub first_slots: &'a [u32],
    pub is_free: &'a [bool],
    pub width: usize,
}

impl System<'_> {
    fn slots(&self, column: usize) -> Range<usize> {
        self.first_slots[column] as usize..self.first_slots[column] as usize + self.width
    }
}

#[derive(Default)]
pub(super) struct LocalSolves {
    progress: Progress,
    region: Region,
    spots: Spots,
}

impl LocalSolves {
    /// The unknowns, to be kept through a cycle. Empty if there is nothing to solve.
    pub fn values(&self, x: &[f64]) -> Vec<f64> {
        if self.has_any() { x.to_vec() } else { Vec::new() }
    }

    pub fn has_any(&self) -> bool {
        !(self.region.parts.is_empty() && self.spots.region.parts.is_empty())
    }

    /// Whether the block has stagnated by its own fault in this run.
    pub fn has_had_a_setback(&self) -> bool {
        self.progress.setbacks > 0 && self.has_any()
    }

    /// How far a step may move a head, in the part that has most to mend.
    pub fn radius(&self) -> f64 {
        self.region
            .parts
            .iter()
            .max_by(|a, b| a.imbalance.total_cmp(&b.imbalance))
            .map_or(f64::INFINITY, |it| it.radius)
    }

    pub fn is_on_hard_ground(&self) -> bool {
        self.region.part_covered() > HARD_GROUND
    }

    pub fn covers(&self, column: usize) -> bool {
        self.region.covers(column) || self.spots.region.covers(column)
    }

    /// Solves each part of the region and each spot, from where the cycle has left it or from where it was `before`, whichever is better.
    /// `span` is about how far the unknowns differ across the frame.
    pub fn solve(&mut self, system: &System, x: &mut [f64], before: &[f64], span: f64) {
        let must_gain = self.has_had_a_setback();
        ROOM.with_borrow_mut(|newton| {
            for part in self.region.parts.iter_mut().chain(&mut self.spots.region.parts) {
                newton.solve(system, part, x, before, span, must_gain);
            }
        });
    }

    /// One that was made on other equations says nothing of the ground.
    pub fn excuse_sweep(&mut self) {
        self.progress.excuse();
    }

    /// Takes the residual that a sweep has left, its squared norm, and that of what news had added before it.
    pub fn note_sweep(&mut self, system: &System, x: &[f64], r: &[f32], residual_squared: f64, news_squared: f64) {
        ROOM.with_borrow_mut(|Newton { flows, .. }| {
            let mut choice = Choice { system, x, r, flows };
            self.spots.note_sweep(&mut choice, self.progress.has_stumbled(residual_squared, news_squared));
            let setbacks = match self.progress.judge(residual_squared, news_squared) {
                Verdict::CarryOn => return,
                Verdict::Slow => None,
                Verdict::AtFault { setbacks } => Some(setbacks),
            };
            if let Some(chosen) = choice.widen(&self.region, setbacks) {
                self.region = Region::new(system, x, chosen);
            }
        });
    }
}
